//! The index of due times yields each database when its time has come, and costs nothing before.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::index::Names;
use roost_format::{DatabaseRecord, Format, Stored, TxId, keys};
use roost_layout::{self as layout, seed};
use roost_node::{Config, Failure, ListedAsDue, Node, WantedAsDue};
use roost_sim::check::Moment;
use roost_sim::world::{Machine, Verb, WALL_CLOCK_S};
use roost_sim::{Fleet, Unanswered};

use crate::damage::REMOVE;
use crate::stage::{Stage, config, name, play, play_seeds, seconds};

fn ms_in(fleet: &Fleet, time: Duration) -> u64 {
    (Duration::from_secs_f64(WALL_CLOCK_S) + fleet.sim.now() + time).as_millis() as u64
}

async fn take(fleet: &Fleet, prefix: &str, wait: Duration) -> Result<Vec<ListedAsDue>, Unanswered> {
    let names = Names { prefix: prefix.into(), is_exact: false };
    let wanted =
        WantedAsDue { tenant: name(0).into(), names, limit: 100, ahead: Duration::ZERO, wait };
    let via = fleet.sim.dice().pick(&fleet.running());
    fleet.call(via, async move |node: Node| node.listed_as_due(wanted).await).await
}

/// Enters a due time as a look would, for a name that has no database.
fn set(fleet: &Fleet, database: usize, due_ms: u64) {
    let listed = ListedAsDue { name: name(database), due_ms, txid: TxId(0) };
    let node = fleet.node(fleet.sim.dice().pick(&fleet.running())).unwrap();
    node.correct_listing(&listed, TxId(0), Some(due_ms));
}

/// Takes and clears timers until it has had so many, each once. Returns how late each was, in milliseconds.
async fn work(fleet: &Fleet, count: usize) -> Vec<u64> {
    let (mut late_ms, began) = (BTreeMap::new(), fleet.sim.now());
    while late_ms.len() < count {
        assert!(fleet.sim.now() < began + seconds(300), "only {} came due", late_ms.len());
        for listed in take(fleet, "e", seconds(5)).await.unwrap() {
            let late =
                ms_in(fleet, Duration::ZERO).checked_sub(listed.due_ms).expect("it is early");
            assert_eq!(late_ms.insert(listed.name.clone(), late), None, "{listed:?}");
            fleet.node(fleet.running()[0]).unwrap().correct_listing(&listed, listed.txid, None);
        }
    }
    late_ms.into_values().collect()
}

/// Adds a sleeper whose record has a due time.
fn seed_sleeper(stage: &Stage, database: usize, due_ms: Option<u64>) {
    let mut objects = seed::objects(Format::V5, &name(database), &[], || stage.sim.dice().bits());
    let mut record = DatabaseRecord::decode(&objects[0].1).unwrap();
    record.additions_mut().unwrap().folded.due_ms = due_ms;
    objects[0].1 = record.encode();
    stage.bucket.preload(objects);
}

#[test]
fn timers_come_on_time_whether_they_were_set_long_or_only_a_moment_before() {
    play(3, Config { catalogue_spill_at: 16, ..config() }, async |stage| {
        let set_all = async {
            stage.sim.sleep(seconds(2)).await;
            for database in 0..600 {
                let ahead = [0, 200, 3000, 11_000, 25_000, 90_000][database % 6];
                set(&stage, database, ms_in(&stage, Duration::from_millis(ahead)));
                stage.sim.sleep(Duration::from_millis(50)).await;
            }
        };
        let (late_ms, ()) = join(work(&stage, 600), set_all).await;
        assert!(late_ms.iter().all(|&it| it < 150), "{late_ms:?}");
        assert!(stage.times(Moment::TimersSpilled) > 2);
        stage.sim.sleep(seconds(5)).await;
        stage.running().into_iter().for_each(|machine| stage.crash(machine));
        stage.grow(1).await;
        assert_eq!(take(&stage, "", seconds(10)).await, Ok(vec![]));
    });
}

#[test]
fn future_timers_are_not_read_and_nothing_is_once_nobody_asks() {
    play_seeds(1, 2, config(), async |stage| {
        let soon_ms = ms_in(&stage, seconds(100));
        (0..20_000).for_each(|it| set(&stage, it, soon_ms + if it < 300 { 0 } else { 86_400_000 }));
        stage.sim.sleep(seconds(10)).await;
        let reads = async |work: futures::future::LocalBoxFuture<'_, ()>, selector| {
            let requests = stage.bucket.requests_during(work).await;
            requests
                .iter()
                .filter(|it| it.verb == Verb::Get && layout::selects(selector, &it.key))
                .count()
        };
        let idle = async { assert_eq!(take(&stage, "e", seconds(60)).await, Ok(vec![])) };
        assert_eq!(reads(Box::pin(idle), keys::TIMER_RUNS).await, 0);
        let busy = async { assert!(work(&stage, 300).await.iter().all(|&it| it < 500)) };
        assert!(reads(Box::pin(busy), keys::TIMER_RUNS).await <= 3);
        stage.sim.sleep(seconds(70)).await;
        assert_eq!(reads(Box::pin(stage.sim.sleep(seconds(100))), layout::INDEX).await, 0);
    });
}

#[test]
fn a_timer_goes_to_one_worker_at_a_time_and_outlives_the_keeper() {
    play(3, config(), async |stage| {
        let keeper = stage.keeper_of_the_index().await;
        set(&stage, 7, ms_in(&stage, seconds(5)));
        let taken = join_all(["e", "e", "e", "e8"].map(|it| take(&stage, it, seconds(7)))).await;
        assert_eq!(taken.into_iter().flat_map(Result::unwrap).count(), 1);
        stage.crash(keeper);
        let (again, took) = stage.timed(take(&stage, "e", seconds(30))).await;
        assert!(again.unwrap()[0].name == name(7) && took < seconds(5), "{took:?}");
    });
}

#[test]
fn timers_that_the_index_has_lost_are_an_error_until_an_upgrade_finds_them_and_a_restore_keeps_them()
 {
    play_seeds(1, 0, Config { catalogue_spill_at: 1, ..config() }, async |stage| {
        let due_ms = ms_in(&stage, seconds(1));
        (0..20).for_each(|it| seed_sleeper(&stage, it, (it % 2 == 0).then_some(due_ms)));
        stage.grow(2).await;
        set(&stage, 0, due_ms);
        stage.sim.sleep(seconds(5)).await;
        stage.bucket.tamper(&stage.bucket.keys(keys::TIMER_RUNS)[0], REMOVE);
        stage.sim.sleep(seconds(10)).await;
        let taken = take(&stage, "e1", seconds(5)).await;
        assert!(matches!(taken, Err(Unanswered::Failed(Failure::Damaged(_)))), "{taken:?}");
        stage.upgrade().await;
        stage.sim.sleep(seconds(2)).await;
        work(&stage, 10).await;
        assert_eq!(take(&stage, "e", seconds(10)).await, Ok(vec![]));

        let (backup, restored) = (stage.on_an_empty_bucket(), stage.on_an_empty_bucket());
        stage.back_up(Machine(9), &backup, false, seconds(600)).await.unwrap().unwrap();
        backup.restore(None, &restored, seconds(600)).await.unwrap().unwrap();
        restored.start(Machine(20));
        stage.until(|| restored.node(Machine(20)).is_some_and(|node| node.is_ready())).await;
        work(&restored, 10).await;
    });
}

#[test]
fn a_timer_that_was_handed_out_while_the_keepers_clocks_had_leapt_comes_again() {
    play(1, config(), async |stage| {
        let due_ms = ms_in(&stage, seconds(100));
        set(&stage, 7, due_ms);
        assert_eq!(take(&stage, "e", seconds(5)).await, Ok(vec![]));
        stage.host(stage.running()[0]).unwrap().leap(seconds(40 * 86_400));
        while ms_in(&stage, Duration::ZERO) < due_ms {
            take(&stage, "e", seconds(1)).await.ok();
        }
        assert_eq!(take(&stage, "e", seconds(10)).await.unwrap().len(), 1);
    });
}

//! What successors read and when: each thing once, a database at a time, and before the seal if they can.

use futures::FutureExt;
use futures::future::{join, join_all};
use roost_format::Format;
use roost_layout as layout;
use roost_node::Config;
use roost_sim::Process;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, BucketRequest, Cut, Machine, Verb};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, play, play_seeds, seconds};

const DATABASES: usize = 12;
/// More than a record holds.
const LAYER: Effect = Effect::Blob { bytes: 400_000 };

fn drowsy() -> Config {
    Config { sleep_after: seconds(20), rebalance: false, ..config() }
}

fn reads_of(selector: &str, requests: &[BucketRequest]) -> Vec<String> {
    let is_one = |it: &&BucketRequest| it.verb == Verb::Get && layout::selects(selector, &it.key);
    requests.iter().filter(is_one).map(|it| it.key.clone()).collect()
}

async fn give_layers(stage: &Stage, databases: usize) {
    join_all((0..databases).map(|database| stage.write(database, LAYER))).await;
    join_all((0..databases).map(|database| stage.until_asleep(database))).await;
}

/// Every database has a layer, and commits in packs. Returns the first one's owner, and a client of another node.
async fn in_use(stage: &Stage) -> (Machine, Manner) {
    give_layers(stage, DATABASES).await;
    stage.keep_writing(DATABASES, seconds(8), Manner::DOGGED).await;
    let owner = stage.owner(0);
    (owner, Manner::once_via(stage.all_but(owner)[0]))
}

#[test]
fn a_log_that_is_larger_than_the_cache_of_blocks_is_read_once() {
    const DATABASES: usize = 100;
    play_seeds(1, 1, Config { cache_bytes: 48 << 20, ..config() }, async |stage| {
        for _ in 0..10 {
            let blob = Effect::Blob { bytes: 14_000 };
            join_all((0..DATABASES).map(|database| stage.write(database, blob))).await;
            stage.sim.sleep(seconds(3)).await;
        }
        stage.crash(Machine(0));
        stage.start(Machine(0));
        stage.until(|| stage.times(Moment::SealFinished) == 1).await;
        let in_turns = async {
            for first in (0..DATABASES).step_by(5) {
                join_all((first..first + 5).map(|database| stage.write(database, ROW))).await;
            }
        };
        let reads = reads_of(layout::PACKS, &stage.bucket.requests_during(in_turns).await).len();
        let index_and_blocks = |key: &String| 1 + stage.bucket.bytes(key).len().div_ceil(512 << 10);
        let needed: usize = stage.bucket.keys(layout::PACKS).iter().map(index_and_blocks).sum();
        assert!((25..=needed).contains(&reads), "{reads} of {needed}");
    });
}

#[test]
fn when_reads_are_short_the_first_databases_do_not_wait_for_the_records_of_the_last() {
    const DATABASES: usize = 60;
    play_seeds(1, 1, Config { bucket_reads_per_s: 15.0, ..drowsy() }, async |stage| {
        give_layers(&stage, DATABASES).await;
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.crash(Machine(0));
        stage.wipe(Machine(0));
        stage.start(Machine(0));
        stage.sim.sleep(seconds(6)).await;
        let read = async |database| stage.timed(stage.run(database, &["SELECT 1"])).await.1;
        let mut waits = join_all((0..DATABASES).map(&read)).await;
        waits.sort();
        assert!(waits[DATABASES / 5] < waits[DATABASES - 1] * 2 / 5, "{waits:?}");
    });
}

#[test]
fn the_successors_of_a_silent_node_have_only_its_last_pack_left_to_read() {
    play(4, drowsy(), async |stage| {
        let (victim, manner) = in_use(&stage).await;
        let _silence = stage.host(victim).unwrap().freeze(None);
        let all = stage.bucket.requests_during(stage.audit.next(Moment::SealBegun)).await;
        assert!(!reads_of(layout::PACKS, &all).is_empty());
        let frozen = stage.bucket.keys(layout::PACKS);
        let rest = stage.bucket.requests_during(stage.write_all(DATABASES, manner)).await;
        assert_eq!(reads_of(layout::RECORDS, &rest), [""; 0]);
        assert!(reads_of(layout::PACKS, &rest).iter().all(|key| !frozen.contains(key)));
        stage.read_back(DATABASES).await;
    });
}

fn drafting() -> Config {
    Config { format: Format::V4, ..drowsy() }
}

/// The packs that a node has written of another's log.
fn last_packs(stage: &Stage) -> Vec<String> {
    let is_its_holders = |key: &String| {
        let term = layout::term_of(key).unwrap();
        key.rsplit('/').next().unwrap().starts_with(&term.to_string())
    };
    stage.bucket.keys(layout::PACKS).into_iter().filter(|key| !is_its_holders(key)).collect()
}

#[test]
fn the_last_pack_of_a_silent_node_is_written_and_read_before_its_seal_begins() {
    play(4, drafting(), async |stage| {
        let (victim, manner) = in_use(&stage).await;
        let _silence = stage.host(victim).unwrap().freeze(None);
        stage.audit.next(Moment::SealBegun).await;
        let drafts = last_packs(&stage);
        let rest = stage.bucket.requests_during(stage.write_all(DATABASES, manner)).await;
        assert_eq!(reads_of(layout::PACKS, &rest), [""; 0]);
        assert!(drafts.len() == 1 && last_packs(&stage) == drafts);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn the_last_pack_that_was_drafted_for_a_false_alarm_is_deleted() {
    play(4, drafting(), async |stage| {
        let (suspect, _) = in_use(&stage).await;
        let pause = stage.host(suspect).unwrap().freeze(None);
        stage.sim.sleep(ROUND_TRIP * 16).await;
        assert_eq!(last_packs(&stage).len(), 1);
        drop(pause);
        stage.sim.sleep(seconds(2)).await;
        assert_eq!((last_packs(&stage).len(), stage.times(Moment::SealBegun)), (0, 0));
    });
}

#[test]
fn commits_that_follow_the_draft_of_the_last_pack_are_kept() {
    play(4, drafting(), async |stage| {
        let (victim, manner) = in_use(&stage).await;
        let _cut = stage.network.split(&[victim], &stage.running(), Cut::Silent);
        let pause = stage.host(victim).unwrap().freeze(None);
        stage.sim.sleep(ROUND_TRIP * 15).await;
        drop(pause);
        stage.clients.write(&name(0), ROW, Manner::once_via(victim)).await.unwrap();
        let _silence = stage.host(victim).unwrap().freeze(None);
        stage.write_all(DATABASES, manner).await;
        assert_eq!(last_packs(&stage).len(), 2);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn successors_read_ahead_although_a_look_takes_longer_than_a_probe() {
    play(4, drowsy(), async |stage| {
        let slow = BucketFault::SlowRoute { by: ROUND_TRIP * 5, over: seconds(1) };
        let _slow = stage.bucket.inject(None, slow);
        let (victim, _) = in_use(&stage).await;
        let _silence = stage.host(victim).unwrap().freeze(None);
        let early = stage.bucket.requests_during(stage.audit.next(Moment::SealBegun)).await;
        assert!(!reads_of(layout::PACKS, &early).is_empty());
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_sweep_takes_no_reads_from_the_clients_of_its_failover() {
    const WANTED: usize = 110;
    const ALL: usize = 120;
    let config = Config { bucket_reads_per_s: 2.5, sleep_after: seconds(9000), ..config() };
    play_seeds(1, 1, config, async |stage| {
        for database in 0..ALL {
            stage.write(database, ROW).await;
        }
        stage.crash(Machine(0));
        stage.start(Machine(0));
        let failover = stage.bucket.requests_during(stage.write_all(WANTED, Manner::DOGGED));
        let (requests, took) = stage.timed(failover).await;
        assert!(took > seconds(45), "the sweep was not due after {took:?}");
        let is_unwanted =
            |key: &&String| (WANTED..ALL).any(|it| key.ends_with(&format!("/{}", name(it))));
        assert_eq!(reads_of(layout::RECORDS, &requests)[..WANTED].iter().find(is_unwanted), None);
        stage.until(|| stage.times(Moment::Swept) == 1).await;
    });
}

#[test]
fn what_was_read_for_a_false_alarm_does_not_hide_later_commits() {
    play(4, Config { cache_bytes: 16 << 20, ..drowsy() }, async |stage| {
        let (suspect, manner) = in_use(&stage).await;
        let pause = stage.host(suspect).unwrap().freeze(None);
        let meanwhile = stage.bucket.requests_during(stage.sim.sleep(ROUND_TRIP * 16)).await;
        drop(pause);
        assert!(!reads_of(layout::RECORDS, &meanwhile).is_empty());
        let kept = stage.audit.record(&name(0));
        stage.write(0, LAYER).await;
        stage.keep_writing(DATABASES, seconds(8), manner).await;
        assert_ne!(stage.audit.record(&name(0)), kept);
        assert_eq!(stage.times(Moment::SealBegun), 0);
        stage.crash(suspect);
        stage.write_all(DATABASES, manner).await;
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_drain_swaps_its_record_once_and_its_successors_miss_no_page() {
    play(4, drowsy(), async |stage| {
        let (leaver, manner) = in_use(&stage).await;
        let cold_pages = || -> f64 {
            let of = |machine| stage.metric(machine, "roost_cold_pages_total");
            stage.all_but(leaver).into_iter().map(of).sum()
        };
        let before = cold_pages();
        let load = stage.keep_writing(DATABASES, seconds(3), manner);
        let ((), longest) = join(stage.drain(leaver), load).await;
        assert!(longest < ROUND_TRIP * 8, "{longest:?}");
        assert_eq!([Moment::SealBegun, Moment::SealFinished].map(|it| stage.times(it)), [0, 1]);
        stage.read_back(DATABASES).await;
        assert_eq!(cold_pages(), before);
    });
}

#[test]
fn peers_finish_a_drain_that_dies_before_its_only_swap() {
    play(4, drowsy(), async |stage| {
        let (leaver, manner) = in_use(&stage).await;
        let (drainer, first_seal) = (stage.clone(), stage.audit.next(Moment::SealPlaced));
        stage.sim.spawn(Process::WORLD, None, async move { drainer.drain(leaver).await }.boxed());
        let die = async {
            stage.crash(first_seal.await);
            assert_eq!(stage.times(Moment::SealBegun), 0);
        };
        join(die, stage.keep_writing(DATABASES, seconds(4), manner)).await;
        assert_eq!([Moment::SealBegun, Moment::SealFinished].map(|it| stage.times(it)), [1, 1]);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_drain_whose_last_renewal_is_in_doubt_swaps_to_sealing_first() {
    play(4, drowsy(), async |stage| {
        let (leaver, manner) = in_use(&stage).await;
        let stall = stage.bucket.inject(Some(leaver), BucketFault::StallUnder(layout::TERMS));
        stage.keep_writing(DATABASES, seconds(3), manner).await;
        let heal = async {
            stage.sim.sleep(seconds(3)).await;
            assert!(stage.times(Moment::SealPlaced) == 0 || stage.times(Moment::SealBegun) == 1);
            drop(stall);
        };
        join(stage.drain(leaver), heal).await;
        stage.write_all(DATABASES, manner).await;
        assert_eq!(stage.times(Moment::SealBegun), 1);
        stage.read_back(DATABASES).await;
    });
}

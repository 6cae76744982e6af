//! What can go wrong because a log's slots take each other's places.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use roost_format::Ring;
use roost_format::bundle::{Index, Label};
use roost_layout as layout;
use roost_node::{Account, Config, Failure, Inspector};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Climate, Machine, Refuser, Requests};

use crate::damage::{REMOVE, expect_damage, replace_the_node};
use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, play, seconds, sleepy};

/// Every write of the bad spell lands unheard, so a round later every condition is out of date.
#[test]
fn a_spell_of_lost_replies_costs_no_term_when_the_ring_comes_round() {
    play(3, Config { ring: Ring::of(128), ..config() }, async |stage| {
        stage.write_all(6, Manner::DOGGED).await;
        stage.bucket.set_climate(Climate { lost_replies: 1.0, ..Climate::steady(ROUND_TRIP) });
        stage.sim.sleep(seconds(12)).await;
        stage.bucket.set_climate(Climate::steady(ROUND_TRIP));
        // This puts the rings out of step, as they are in any fleet. A stall of all accuses nobody.
        stage.keep_writing(1, seconds(20), Manner::DOGGED).await;
        stage.sim.sleep(seconds(150)).await;
        assert!(stage.times(Moment::CellReused) > 128);
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

#[test]
fn a_spell_of_lost_replies_holds_up_no_commit_when_the_ring_comes_round() {
    play(1, config(), async |stage| {
        stage.write_all(1, Manner::DOGGED).await;
        stage.bucket.set_climate(Climate { lost_replies: 1.0, ..Climate::steady(ROUND_TRIP) });
        stage.sim.sleep(seconds(12)).await;
        stage.bucket.set_climate(Climate::steady(ROUND_TRIP));
        stage.sim.sleep(seconds(5)).await;
        let longest = stage.keep_writing(1, seconds(200), Manner::DOGGED).await;
        assert!(stage.times(Moment::CellReused) > 64);
        assert!(longest < ROUND_TRIP * 4, "{longest:?}");
    });
}

#[test]
fn a_log_that_has_filled_its_ring_goes_on_once_a_pack_is_published() {
    play(1, Config { ring: Ring::of(40), ..config() }, async |stage| {
        stage.keep_writing(2, seconds(10), Manner::DOGGED).await;
        let stall = stage.bucket.inject(None, BucketFault::StallUnder(layout::PACKS));
        let end_the_stall = async {
            stage.sim.sleep(seconds(40)).await;
            drop(stall);
        };
        let writing = stage.keep_writing(2, seconds(50), Manner::DOGGED);
        let (longest, ()) = futures::join!(writing, end_the_stall);
        assert!(longest > seconds(10), "the ring never filled: {longest:?}");
        assert_eq!(stage.times(Moment::SealBegun), 0);
        stage.read_back(2).await;
    });
}

#[test]
fn damage_to_a_segment_that_was_packed_long_ago_stops_nothing() {
    play(2, config(), async |stage| {
        stage.write_all(4, Manner::DOGGED).await;
        let old = stage.bucket.used_cells(layout::LOG);
        stage.keep_writing(4, seconds(10), Manner::DOGGED).await;
        assert_eq!(stage.times(Moment::CellReused), 0);
        old.iter().for_each(|key| stage.bucket.tamper(key, |_| Some(b"nonsense".to_vec())));
        stage.keep_writing(4, seconds(100), Manner::DOGGED).await;
        assert!(old.iter().all(|key| stage.bucket.bytes(key) != b"nonsense"));
        assert_eq!(stage.times(Moment::SealBegun), 0);
        stage.read_back(4).await;
    });
}

/// The owner trusts an old read lease, since its clock stood still, and its packs get through while its
/// segments do not. A successor that found the write would answer with an idempotency record from the old epoch.
#[test]
fn a_write_that_ran_after_the_last_segment_stays_out_of_the_packs() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let owner = stage.owner(0);
        let host = stage.host(owner).unwrap();
        let _no_log = stage.bucket.inject(Some(owner), BucketFault::StallUnder(layout::LOG));
        let paused = (host.freeze(None), host.stop_clock());
        stage.sim.sleep(stage.config.lease * 2).await;
        drop(paused);
        let replace_the_owner = async {
            stage.sim.sleep(seconds(8)).await;
            stage.crash(owner);
            stage.grow(1).await;
        };
        futures::join!(stage.write(0, ROW), replace_the_owner);
        stage.read_back(1).await;
    });
}

/// The keys of the only log's segments, oldest first.
fn segments(stage: &Stage) -> Vec<String> {
    let mut keys = stage.bucket.used_cells(layout::LOG);
    keys.sort_by_key(|key| match Label::of(&stage.bucket.bytes(key)) {
        Ok(Label::Segment(_, slot)) => slot,
        other => panic!("{other:?}"),
    });
    keys
}

async fn go_round(stage: &Stage) {
    stage.write_all(4, Manner::DOGGED).await;
    stage.until(|| stage.times(Moment::CellReused) > 8).await;
}

/// The oldest segments are in the cells that the owner would have used next.
#[test]
fn a_damaged_label_of_the_last_round_stops_nothing_when_its_owner_dies() {
    for place in [0, 8] {
        play(1, Config { ring: Ring::of(64), ..config() }, move |stage| async move {
            go_round(&stage).await;
            stage.write(0, ROW).await;
            let flip = |mut bytes: Vec<u8>| {
                bytes[place] ^= 1;
                Some(bytes)
            };
            let harm =
                || segments(&stage)[..20].iter().for_each(|it| stage.bucket.tamper(it, flip));
            replace_the_node(&stage, harm).await;
            stage.read_back(4).await;
        });
    }
}

#[test]
fn a_logs_last_segments_are_missed_until_they_are_put_back() {
    play(1, Config { ring: Ring::of(64), ..config() }, async |stage| {
        go_round(&stage).await;
        let _no_pack =
            stage.bucket.inject(Some(stage.owner(0)), BucketFault::StallUnder(layout::PACKS));
        stage.write(0, ROW).await;
        let mut backups = Vec::new();
        let remove_from_the_commit_on = || {
            let has_no_commit =
                |key: &String| Index::decode(&stage.bucket.bytes(key)).unwrap().runs.is_empty();
            for key in segments(&stage).into_iter().skip(32).skip_while(has_no_commit) {
                backups.push((key.clone(), stage.bucket.bytes(&key)));
                stage.bucket.tamper(&key, |_| None);
            }
        };
        replace_the_node(&stage, remove_from_the_commit_on).await;
        expect_damage(&stage, layout::LOG).await;
        for (key, backup) in backups {
            stage.bucket.tamper(&key, |_| Some(backup));
        }
        stage.sim.sleep(seconds(5)).await;
        stage.read_back(4).await;
    });
}

#[test]
fn a_logs_last_segments_are_missed_before_it_has_gone_round() {
    play(1, config(), async |stage| {
        stage.run(0, &["CREATE TABLE t (x)"]).await;
        stage.sim.sleep(seconds(10)).await;
        let earlier = segments(&stage).len();
        stage.run(0, &["INSERT INTO t VALUES (1)"]).await;
        assert_eq!(stage.times(Moment::CellReused), 0);
        let remove_the_later =
            || segments(&stage)[earlier..].iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
        replace_the_node(&stage, remove_the_later).await;
        stage.start(Machine(0));
        stage.until(|| stage.has_settled()).await;
        match stage.sql(0, &["SELECT count(*) FROM t"]).await {
            Ok(found) => {
                let count = found["response"]["result"]["rows"][0][0]["value"].as_str().unwrap();
                assert_eq!(count, "1", "an acknowledged row is gone");
            }
            Err(error) => assert!(matches!(error, Unanswered::Failed(Failure::Damaged(_)))),
        }
    });
}

#[test]
fn a_cell_whose_only_write_failed_is_not_missed() {
    play(1, Config { ring: Ring::of(40), ..config() }, async |stage| {
        let refused = BucketFault::Errors(Requests::Under(layout::LOG), Refuser::Policy);
        let refused = stage.bucket.inject(None, refused);
        stage.sim.sleep(seconds(2)).await;
        drop(refused);
        stage.write(0, ROW).await;
        stage.sim.sleep(seconds(15)).await;
        assert_eq!(stage.times(Moment::CellReused), 0);
        replace_the_node(&stage, || ()).await;
        stage.read_back(1).await;
    });
}

fn remove_the_oldest_segments(stage: &Stage) {
    segments(stage)[..20].iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
}

/// A peer cannot tell their cells from those of new segments, but the owner can.
#[test]
fn needless_segments_that_were_removed_are_not_missed_when_their_owner_shuts_down() {
    play(1, Config { ring: Ring::of(64), ..config() }, async |stage| {
        go_round(&stage).await;
        stage.write(0, ROW).await;
        let owner = stage.owner(0);
        remove_the_oldest_segments(&stage);
        stage.drain(owner).await;
        stage.crash(owner);
        stage.grow(1).await;
        stage.export(0).await.unwrap();
        stage.read_back(4).await;
    });
}

#[test]
fn nor_are_they_when_a_renewal_is_under_way_as_it_shuts_down() {
    play(1, Config { ring: Ring::of(64), ..config() }, async |stage| {
        go_round(&stage).await;
        stage.write(0, ROW).await;
        let (owner, term) = (stage.owner(0), stage.bucket.keys(layout::TERMS).remove(0));
        // The bucket has the renewal, and its reply is on the way back.
        let before = stage.bucket.bytes(&term);
        while stage.bucket.bytes(&term) == before {
            stage.sim.sleep(ROUND_TRIP / 20).await;
        }
        remove_the_oldest_segments(&stage);
        stage.drain(owner).await;
        stage.crash(owner);
        stage.grow(1).await;
        stage.export(0).await.unwrap();
    });
}

/// A known issue: the bucket is just as it would be had new segments landed there and been removed.
#[test]
#[should_panic(expected = "a database that lacks nothing is stopped")]
fn nor_are_they_when_it_crashes() {
    play(1, Config { ring: Ring::of(64), ..config() }, async |stage| {
        go_round(&stage).await;
        stage.write(0, ROW).await;
        replace_the_node(&stage, || remove_the_oldest_segments(&stage)).await;
        let is_stopped =
            matches!(stage.export(0).await, Err(Unanswered::Failed(Failure::Damaged(_))));
        assert!(!is_stopped, "a database that lacks nothing is stopped");
    });
}

/// No segment can be put back, since the slots that are called lost never had one.
#[test]
fn a_database_that_a_loss_stops_for_good_can_be_saved_from_the_bucket() {
    play(1, Config { ring: Ring::of(64), ..config() }, async |stage| {
        go_round(&stage).await;
        stage.write(0, ROW).await;
        replace_the_node(&stage, || remove_the_oldest_segments(&stage)).await;
        expect_damage(&stage, layout::LOG).await;
        let export = |inspector: Inspector| async move {
            assert!(inspector.state(&name(0)).await.is_err());
            let state = inspector.state_however_old(&name(0)).await.unwrap().unwrap();
            let chunks: Vec<_> = inspector.file(&state).await.unwrap().try_collect().await.unwrap();
            Bytes::from(chunks.concat())
        };
        let file = stage.inspect(Machine(9), 1000.0, export).await;
        stage.import(Account::own(&name(0)), "restore", &file).await.unwrap();
        stage.read_back(1).await;
    });
}

/// A known issue: see journal/bugs/log_is_not_by_epoch.md.
#[test]
#[should_panic(expected = "two epochs share a prefix")]
fn each_epoch_of_a_database_is_logged_under_a_prefix_of_its_own() {
    play(1, sleepy(), async |stage| {
        let mut epochs = Vec::new();
        for _ in 0..2 {
            let requests = stage.bucket.requests_during(stage.write(0, ROW)).await;
            let segment = requests.iter().rfind(|it| layout::selects(layout::LOG, &it.key));
            let prefix = segment.unwrap().key.rsplit_once('/').unwrap().0.to_owned();
            epochs.push((stage.audit.record(&name(0)).unwrap().epoch, prefix));
            stage.until_asleep(0).await;
        }
        assert_ne!(epochs[0].0, epochs[1].0);
        assert_ne!(epochs[0].1, epochs[1].1, "two epochs share a prefix");
    });
}

const ROOM: &str = "roost_ring_free_slots";

/// Crashes every node, and returns how long it takes until all the databases are back.
async fn restart_all(stage: &Stage) -> Duration {
    stage.write_all(12, Manner::DOGGED).await;
    let machines = stage.running();
    machines.iter().for_each(|&machine| stage.crash(machine));
    machines.iter().for_each(|&machine| drop(stage.start(machine)));
    stage.write_all(12, Manner::DOGGED).await
}

#[test]
fn a_fleet_that_restarts_again_and_again_is_back_soon_each_time() {
    play(4, Config { bucket_writes_per_s: 500.0, ..config() }, async |stage| {
        for _ in 0..3 {
            let took = restart_all(&stage).await;
            assert!(took < seconds(5), "{took:?}");
        }
        stage.read_back(12).await;
    });
}

/// Its three rings would take its bucket half a minute.
#[test]
fn a_fleet_with_few_writes_serves_before_its_rings_are_full_and_fills_them_later() {
    play(3, Config { bucket_writes_per_s: 50.0, ..config() }, async |stage| {
        for _ in 0..3 {
            let old = stage.bucket.keys(layout::LOG);
            let new = || stage.bucket.keys(layout::LOG).into_iter().filter(|it| !old.contains(it));
            restart_all(&stage).await;
            assert!(new().count() < 50 * 10, "{}", new().count());
        }
        let are_full = || stage.running().into_iter().all(|it| stage.metric(it, ROOM) > 400.0);
        assert!(stage.sim.eventually(seconds(600), are_full).await);
        stage.read_back(12).await;
    });
}

/// Its log passes the cells that were filled before it began, and the owner dies at some point of the first round.
#[test]
fn the_removal_of_a_young_logs_last_segments_is_noticed_wherever_it_has_got_to() {
    for writes in [10, 70, 150, 400] {
        play(1, Config { bucket_writes_per_s: 60.0, ..config() }, move |stage| async move {
            stage.write(0, ROW).await;
            replace_the_node(&stage, || ()).await;
            for _ in 0..writes {
                stage.write(0, ROW).await;
            }
            let cells = || {
                let keys = stage.bucket.used_cells(layout::LOG).into_iter();
                Vec::from_iter(keys.map(|key| (stage.bucket.bytes(&key), key)))
            };
            let before = cells();
            stage.write(0, ROW).await;
            let remove_the_last = || {
                let last = cells().into_iter().filter(|it| !before.contains(it));
                last.for_each(|(_, key)| stage.bucket.tamper(&key, REMOVE));
            };
            replace_the_node(&stage, remove_the_last).await;
            expect_damage(&stage, layout::LOG).await;
        });
    }
}

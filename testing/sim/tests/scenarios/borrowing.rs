//! A claim that leaves a dead term's commits where they are. They must stay there until a record holds them.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::keys;
use roost_layout as layout;
use roost_node::{Config, Inspector};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Climate, Cut, InForce, Machine, Requests, Verb};

use crate::damage::{REMOVE, expect_damage};
use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, forgetful, name, pipeline, play, play_seeds, seconds,
};
use crate::upgrade::of_format_4;

/// It goes to an overflow object, and its checkpoint needs a layer.
const LARGE: Effect = Effect::Blob { bytes: 300_000 };

fn borrowing() -> Config {
    Config { borrow_from: (0, Duration::ZERO), ..config() }
}

/// No checkpoint can end until the result is dropped.
async fn borrow(stage: &Stage) -> InForce {
    let no_layers = stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::LAYERS)));
    stage.write(0, LARGE).await;
    stage.crash(stage.owner(0));
    stage.write(0, ROW).await;
    assert_eq!(lenders(stage), 1);
    no_layers
}

fn lenders(stage: &Stage) -> usize {
    stage.audit.record(&name(0)).unwrap().borrowed.len()
}

async fn until_swept(stage: &Stage) {
    stage.until(|| stage.bucket.keys(layout::OVERFLOW).is_empty()).await;
    assert_eq!(lenders(stage), 0);
    stage.read_back(1).await;
}

#[test]
fn a_log_is_swept_only_once_its_borrower_has_made_a_checkpoint_which_is_due_at_once() {
    play(2, Config { sleep_after: seconds(9000), ..borrowing() }, async |stage| {
        let no_layers = borrow(&stage).await;
        stage.sim.sleep(seconds(60)).await;
        assert_eq!(stage.times(Moment::Swept), 0);
        drop(no_layers);
        until_swept(&stage).await;
    });
}

#[test]
fn a_busy_database_borrows_what_it_would_have_to_spill() {
    play(2, Config { part_bytes: 256 << 10, ..config() }, async |stage| {
        let hang = BucketFault::Hang(Requests::Under(layout::LAYERS));
        let no_layers = stage.bucket.inject(None, hang);
        stage.write(0, LARGE).await;
        join_all((0..40).map(|_| stage.write(0, ROW))).await;
        stage.crash(stage.owner(0));
        stage.write(0, ROW).await;
        assert_eq!(lenders(&stage), 1);
        drop(no_layers);
        until_swept(&stage).await;
    });
}

#[test]
fn no_record_is_of_a_later_version_than_its_fleet() {
    play(2, borrowing(), async |stage| {
        let _no_layers = borrow(&stage).await;
        let version = |key: &str| stage.bucket.bytes(key)[4];
        let (record, fleet) = (version(&keys::database(&name(0))), version(keys::FLEET));
        assert!(record <= fleet, "an earlier build would still start");
    });
}

#[test]
fn owners_that_die_in_a_row_borrow_from_each_other_and_a_sweep_takes_all_of_it_in() {
    play(4, borrowing(), async |stage| {
        let no_layers = borrow(&stage).await;
        stage.crash(stage.owner(0));
        stage.write(0, LARGE).await;
        assert_eq!(lenders(&stage), 2);
        let replay = |inspector: Inspector| async move { inspector.check_database(&name(0)).await };
        let verdict = stage.inspect(Machine(9), 1000.0, replay).await;
        assert_eq!(verdict.damaged, []);
        stage.crash(stage.owner(0));
        drop(no_layers);
        stage.until_asleep(0).await;
        assert_eq!(stage.audit.record(&name(0)).unwrap().txid, verdict.state.unwrap().record.txid);
        until_swept(&stage).await;
    });
}

/// It has not heard that it is sealed, and a release that is overtaken frees its overflow objects.
#[test]
fn a_sealed_owner_whose_release_loses_to_a_borrower_deletes_nothing() {
    play(2, Config { sleep_after: seconds(1), ..borrowing() }, async |stage| {
        stage.write(0, LARGE).await;
        let (owner, others) = (stage.owner(0), stage.all_but(stage.owner(0)));
        let stall = |on, prefix| stage.bucket.inject(Some(on), BucketFault::StallUnder(prefix));
        let (no_swap, no_layers) =
            (stall(owner, layout::RECORDS), stall(others[0], layout::LAYERS));
        stage.audit.next(Moment::LayerWritten).await;
        let unaware = (
            [stall(owner, layout::LOG), stall(owner, layout::TERMS)],
            stage.network.split(&[owner], &others, Cut::Silent),
        );
        let wake = stage.request(others[0], pipeline(0, r#"{"requests":[]}"#));
        join(wake, stage.until(|| lenders(&stage) == 1)).await.0.unwrap();
        drop(no_swap);
        stage.sim.sleep(seconds(3)).await;
        assert!(!stage.bucket.keys(layout::OVERFLOW).is_empty());
        drop((unaware, no_layers));
        until_swept(&stage).await;
    });
}

/// No checkpoint is due of a database that is not open, and nobody asks for it again.
#[test]
fn the_sweep_wakes_a_database_whose_claim_borrowed_and_then_served_nothing() {
    play(2, borrowing(), async |stage| {
        stage.write(0, LARGE).await;
        stage.until_asleep(0).await;
        stage.write(0, LARGE).await;
        let (owner, next) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        stage.crash(owner);
        let denied = stage.bucket.inject(None, BucketFault::DeniesKeys(layout::LAYERS));
        stage.request(next, pipeline(0, r#"{"requests":[]}"#)).await.unwrap_err();
        assert_eq!(lenders(&stage), 1);
        drop(denied);
        until_swept(&stage).await;
    });
}

/// A third database's record is lost, so the log is kept, and what has been deleted is erased from it.
#[test]
fn erasing_a_neighbour_from_a_lenders_log_spares_what_is_borrowed() {
    play(3, Config { sleep_after: seconds(9000), ..borrowing() }, async |stage| {
        stage.write_all(20, Manner::DOGGED).await;
        let neighbours = Vec::from_iter((1..20).filter(|&it| stage.owner(it) == stage.owner(0)));
        stage.write(neighbours[0], LARGE).await;
        stage.bucket.tamper(&keys::database(&name(neighbours[1])), REMOVE);
        let no_layers = borrow(&stage).await;
        let overflows = || stage.bucket.keys(layout::OVERFLOW).len();
        let before = overflows();
        stage.delete(neighbours[0]).await.unwrap();
        stage.sim.sleep(seconds(300)).await;
        stage.until(|| overflows() < before).await;
        assert_eq!(lenders(&stage), 1);
        stage.crash(stage.owner(0));
        drop(no_layers);
        stage.read_back(1).await;
    });
}

#[test]
fn borrowed_commits_that_are_lost_stop_the_database_until_it_is_deleted() {
    for kind in [keys::overflow, keys::packs, keys::term] {
        play(3, borrowing(), move |stage| async move {
            let no_layers = borrow(&stage).await;
            let lender = stage.audit.record(&name(0)).unwrap().borrowed[0].term;
            stage.crash(stage.owner(0));
            let prefix = kind(lender);
            let mut lost = stage.bucket.keys(&prefix[..=prefix.find('/').unwrap()]);
            lost.retain(|key| key.starts_with(&prefix));
            lost.iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
            drop(no_layers);
            expect_damage(&stage, &prefix).await;
            stage.delete(0).await.unwrap();
            assert_eq!(lenders(&stage), 0);
        });
    }
}

#[test]
fn an_export_has_what_was_borrowed_and_a_deletion_gives_it_up() {
    for is_deleted in [false, true] {
        play(2, borrowing(), move |stage| async move {
            stage.write(0, LARGE).await;
            stage.crash(stage.owner(0));
            if is_deleted {
                stage.delete(0).await.unwrap();
            } else {
                assert!(stage.export(0).await.unwrap().len() > 300_000);
            }
            assert_eq!((stage.times(Moment::Borrowed), lenders(&stage)), (1, 0));
            stage.until(|| stage.bucket.keys(layout::OVERFLOW).is_empty()).await;
        });
    }
}

#[test]
fn a_claim_on_a_fast_link_borrows_nothing() {
    play(2, forgetful(config()), async |stage| {
        stage.write(0, Effect::Blob { bytes: 2_000_000 }).await;
        stage.crash(stage.owner(0));
        stage.write(0, ROW).await;
        assert_eq!([Moment::Inherited, Moment::Borrowed].map(|it| stage.times(it)), [1, 0]);
    });
}

#[test]
fn many_middling_logs_are_borrowed_on_a_narrow_link_and_not_on_a_wide_one() {
    const DATABASES: usize = 120;
    for (link_bytes_per_s, does_borrow) in [(4e6, true), (1e9, false)] {
        play_seeds(1, 2, config(), move |stage| async move {
            join_all((0..DATABASES).map(|it| stage.write(it, Effect::Blob { bytes: 100_000 })))
                .await;
            stage.sim.sleep(seconds(10)).await;
            stage.bucket.set_climate(Climate { link_bytes_per_s, ..Climate::steady(ROUND_TRIP) });
            stage.crash(stage.owner(0));
            stage.write_all(DATABASES, Manner::DOGGED).await;
            assert_eq!(stage.times(Moment::Borrowed) > 0, does_borrow);
        });
    }
}

/// Prints the figures of journal/format-4.md: what a failover costs if every claim borrows, and as it is.
#[test]
#[ignore = "it measures, and judges nothing"]
fn always_borrowing_against_replaying_into_the_record() {
    const DATABASES: usize = 300;
    for (bytes, link_bytes_per_s) in [(1_000, 1e9), (100_000, 1e9), (100_000, 4e6), (400_000, 40e6)]
    {
        for config in [config(), borrowing()] {
            let always = config.borrow_from.0 == 0;
            let config = Config { bucket_writes_per_s: 130.0, bucket_reads_per_s: 200.0, ..config };
            play(3, of_format_4(config), move |stage| async move {
                for first in (0..DATABASES).step_by(10) {
                    join_all((first..first + 10).map(|it| stage.write(it, Effect::Blob { bytes })))
                        .await;
                }
                stage.write_all(DATABASES, Manner::DOGGED).await;
                stage.sim.sleep(seconds(10)).await;
                stage
                    .bucket
                    .set_climate(Climate { link_bytes_per_s, ..Climate::steady(ROUND_TRIP) });
                stage.crash(stage.owner(0));
                let (mut back, mut slowest) = Default::default();
                let failover = async {
                    back = stage.write_all(DATABASES, Manner::DOGGED).await;
                    slowest = stage.keep_writing(DATABASES, seconds(10), Manner::DOGGED).await;
                };
                let requests = stage.bucket.requests_during(failover).await;
                let is_of_a_database = |key: &str| {
                    [layout::RECORDS, layout::LAYERS].iter().any(|it| layout::selects(it, key))
                };
                let writes = requests
                    .iter()
                    .filter(|it| it.verb == Verb::Put && is_of_a_database(&it.key))
                    .count();
                println!(
                    "FIGURE {bytes} B, {link_bytes_per_s} B/s, always {always}: back in {back:.2?}, then {slowest:.2?}, {writes} writes, {} borrowed",
                    stage.times(Moment::Borrowed)
                );
            });
        }
    }
}

#[test]
fn with_a_history_it_borrows_only_what_would_add_much_to_its_record() {
    for (bytes, borrowed) in [(1_000, 0), (2_000_000, 1)] {
        play(2, of_format_4(config()), move |stage| async move {
            stage.write(0, Effect::Blob { bytes }).await;
            stage.crash(stage.owner(0));
            stage.write(0, ROW).await;
            let times = [Moment::Inherited, Moment::Borrowed].map(|it| stage.times(it));
            assert_eq!(times, [1, borrowed], "{bytes} bytes");
            stage.until(|| lenders(&stage) == 0).await;
            stage.read_back(1).await;
        });
    }
}

//! A write that rests on another waits for it. Each story holds the first one up.

use std::time::Duration;

use futures::future::{join, join_all, join3};
use roost_format::Format;
use roost_layout as layout;
use roost_node::Config;
use roost_sim::check::Moment;
use roost_sim::clients::Effect;
use roost_sim::world::{BucketFault, Climate, Requests};

use crate::damage::replace_the_node;
use crate::stage::{ROUND_TRIP, ROW, Stage, config, play, seconds};

/// Runs `first`, and soon afterwards `second`. For a while `fault` holds up the first, and the second must not end.
async fn expect_to_wait(
    stage: &Stage,
    fault: BucketFault,
    first: impl Future,
    second: impl Future,
) {
    let (fault, healed_at) = (stage.bucket.inject(None, fault), stage.sim.now() + seconds(3));
    let heal = async {
        stage.sim.sleep(healed_at - stage.sim.now()).await;
        drop(fault);
    };
    let second = async {
        stage.sim.sleep(3 * ROUND_TRIP).await;
        second.await;
        assert!(stage.sim.now() > healed_at, "it did not wait");
    };
    join3(heal, first, second).await;
}

/// The earlier commit is too large to be copied into the later one's segment.
#[test]
fn a_commit_that_has_landed_waits_for_the_one_before_it() {
    for bytes in [30_000, 100_000, 200_000] {
        play(1, config(), move |stage| async move {
            stage.write(0, ROW).await;
            let hang = BucketFault::Hang(Requests::WritesOver { bytes: bytes / 2 });
            let large = stage.write(0, Effect::Blob { bytes });
            expect_to_wait(&stage, hang, large, stage.write(0, ROW)).await;
            stage.read_back(1).await;
        });
    }
}

/// The audit fails the run if a record has a commit that no log has.
#[test]
fn a_checkpoint_waits_for_the_commits_that_it_holds() {
    play(1, Config { cache_bytes: 8 << 20, ..config() }, async |stage| {
        stage.write(0, ROW).await;
        let writes = join_all((0..40).map(|_| stage.write(0, Effect::Blob { bytes: 100_000 })));
        let checkpointed = stage.audit.next(Moment::Checkpointed);
        let export = async {
            stage.sim.sleep(ROUND_TRIP).await;
            stage.export(0).await.unwrap()
        };
        expect_to_wait(
            &stage,
            BucketFault::StallWritesUnder(layout::LOG),
            join(writes, export),
            checkpointed,
        )
        .await;
    });
}

/// In format 5 it waits for a note of its own in the log too.
#[test]
fn a_deletion_waits_for_the_commits_before_it() {
    play(1, Config { format: Format::V4, ..config() }, async |stage| {
        stage.write(0, ROW).await;
        stage.sim.sleep(seconds(5)).await;
        let delete = join(stage.delete(0), async {
            stage.sim.sleep(seconds(2)).await;
            assert_eq!(stage.times(Moment::Replaced), 0);
        });
        let stall = BucketFault::StallWritesUnder(layout::LOG);
        expect_to_wait(&stage, stall, stage.write(0, ROW), delete).await;
        assert_eq!(stage.times(Moment::Replaced), 1);
    });
}

#[test]
fn a_fork_waits_for_the_note_by_which_a_backup_finds_it() {
    play(1, Config { format: Format::V5, ..config() }, async |stage| {
        stage.write(0, ROW).await;
        let (stall, forked) =
            (BucketFault::StallWritesUnder(layout::FORKS), stage.audit.next(Moment::Replaced));
        expect_to_wait(&stage, stall, stage.fork(0, 1), forked).await;
    });
}

/// The audit fails the run if a segment goes into a cell that the term's record lists as unwritten.
#[test]
fn a_young_log_waits_for_its_record_to_vouch_for_its_cells() {
    play(1, Config { bucket_writes_per_s: 60.0, lease: seconds(300), ..config() }, async |stage| {
        stage.write(0, ROW).await;
        replace_the_node(&stage, || ()).await;
        stage.write(0, ROW).await;
        let stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(layout::TERMS));
        stage.bucket.set_climate(Climate::steady(ROUND_TRIP / 20));
        let heal = async {
            stage.sim.sleep(seconds(90)).await;
            drop(stall);
        };
        let write = async {
            let mut longest = Duration::ZERO;
            for _ in 0..500 {
                longest = longest.max(stage.timed(stage.write(0, ROW)).await.1);
            }
            longest
        };
        let ((), longest) = join(heal, write).await;
        assert!(longest > seconds(10), "the log never reached those cells: {longest:?}");
    });
}

#[test]
fn a_deletion_waits_for_its_epochs_entry_in_the_catalogue() {
    play(1, Config { format: Format::V5, ..config() }, async |stage| {
        let (stall, deleted) =
            (BucketFault::StallWritesUnder(layout::CATALOGUE), stage.audit.next(Moment::Replaced));
        let delete = async {
            stage.write(0, ROW).await;
            stage.delete(0).await.unwrap();
        };
        expect_to_wait(&stage, stall, delete, deleted).await;
    });
}

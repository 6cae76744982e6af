//! No layer or record outgrows one object, so a store with a limit on size can hold any database.

use futures::future::join;
use futures::stream;
use roost_format::keys;
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Failure, Node, Request};
use roost_sim::check::Moment;
use roost_sim::clients::Effect;
use roost_sim::world::{BucketFault, Climate, Refuser, Requests};

use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, name, pipeline, play, seconds, with_and_without_history,
};
use crate::upgrade::of_format_4;

/// It is stored twice, and so is more than the bucket takes as one object.
const LARGE: Effect = Effect::Blob { bytes: 2_700_000 };

fn small_parts() -> Config {
    Config { part_bytes: 1 << 20, ..config() }
}

/// To just above the size of an overflow object.
fn limit_objects(stage: &Stage) {
    stage.bucket.set_climate(Climate { max_object_bytes: 5 << 20, ..Climate::steady(ROUND_TRIP) });
}

/// Leaves a commit in a dead node's log that is too large for a record.
async fn die_in_debt(stage: &Stage) {
    limit_objects(stage);
    stage.write(0, LARGE).await;
    stage.crash(stage.owner(0));
    assert_eq!(stage.times(Moment::LayerWritten), 0);
}

/// With a history a claim borrows such a commit, and spills it only once five owners have died in a row.
async fn leave_a_debt_to_spill(stage: &Stage) {
    die_in_debt(stage).await;
    if stage.history_lasts().is_zero() {
        return;
    }
    let refusal = BucketFault::Errors(Requests::Under(layout::LAYERS), Refuser::Policy);
    let _no_checkpoints = stage.bucket.inject(None, refusal);
    for _ in 0..4 {
        stage.grow(1).await;
        stage.write(0, ROW).await;
        stage.crash(stage.owner(0));
    }
    assert_eq!(stage.audit.record(&name(0)).unwrap().borrowed.len(), 4);
}

fn has_orphans(stage: &Stage) -> bool {
    let record = stage.audit.record(&name(0)).unwrap();
    stage.bucket.keys(layout::LAYERS).iter().any(|key| !record.names_key(key))
}

#[test]
fn checkpoints_and_merges_write_a_large_layer_in_parts_and_delete_them_all() {
    play(2, Config { sleep_after: seconds(5), ..small_parts() }, async |stage| {
        limit_objects(&stage);
        for _ in 0..2 {
            stage.write(0, LARGE).await;
            stage.until_asleep(0).await;
        }
        assert_eq!((stage.times(Moment::LayerInParts), stage.times(Moment::LayersMerged)), (2, 1));
        stage.until(|| !has_orphans(&stage)).await;
        stage.read_back(1).await;
    });
}

#[test]
fn a_claim_spills_a_replay_that_is_too_large_for_a_record() {
    for config in with_and_without_history(small_parts()) {
        play(2, config, async |stage| {
            leave_a_debt_to_spill(&stage).await;
            let ((), waited) = stage.timed(stage.write(0, ROW)).await;
            assert!(waited < seconds(8), "{waited:?}");
            assert_eq!(stage.times(Moment::Spilled), 1);
            stage.read_back(1).await;
        });
    }
}

#[test]
fn with_a_history_it_borrows_them_and_serves_although_no_layer_can_be_written() {
    play(3, of_format_4(small_parts()), async |stage| {
        die_in_debt(&stage).await;
        let stall = stage.bucket.inject(None, BucketFault::StallUnder(layout::LAYERS));
        let ((), waited) = stage.timed(stage.write(0, ROW)).await;
        assert!(waited < seconds(8), "{waited:?}");
        assert_eq!(stage.times(Moment::Borrowed), 1);
        stage.sim.sleep(seconds(45)).await;
        // Its checkpoint's objects land, and lose to those of whoever comes next.
        stage.crash(stage.owner(0));
        drop(stall);
        stage.until(|| has_orphans(&stage)).await;
        stage.sim.sleep(seconds(400)).await;
        assert!(!has_orphans(&stage));
        stage.read_back(1).await;
    });
}

#[test]
fn a_sweep_spills_too() {
    play(2, small_parts(), async |stage| {
        die_in_debt(&stage).await;
        stage.until(|| stage.times(Moment::Swept) > 0).await;
        assert_eq!((stage.times(Moment::Settled), stage.times(Moment::Spilled)), (1, 1));
        stage.read_back(1).await;
    });
}

#[test]
fn a_small_claim_writes_no_layer() {
    play(2, config(), async |stage| {
        stage.write(0, Effect::Blob { bytes: 1_000_000 }).await;
        stage.crash(stage.owner(0));
        stage.write(0, ROW).await;
        assert_eq!(stage.times(Moment::LayerWritten), 0);
    });
}

#[test]
fn a_spill_goes_whose_writer_died_before_naming_it() {
    play(3, small_parts(), async |stage| {
        die_in_debt(&stage).await;
        let kill = async { stage.crash(stage.audit.next(Moment::LayerWritten).await) };
        join(kill, stage.write(0, ROW)).await;
        assert!(has_orphans(&stage));
        stage.until(|| !has_orphans(&stage)).await;
        stage.read_back(1).await;
    });
}

#[test]
fn a_spill_goes_that_lost_its_race_with_another() {
    for config in with_and_without_history(small_parts()) {
        play(3, config, async |stage| {
            leave_a_debt_to_spill(&stage).await;
            // The claim is still uploading when the sweep begins.
            let stall = stage.bucket.inject(None, BucketFault::StallUnder(layout::LAYERS));
            let heal = async {
                stage.sim.sleep(seconds(45)).await;
                drop(stall);
            };
            join(heal, stage.write(0, ROW)).await;
            stage.until(|| has_orphans(&stage)).await;
            stage.sim.sleep(seconds(400)).await;
            assert_eq!(stage.times(Moment::Spilled), 1);
            assert!(!has_orphans(&stage));
            stage.read_back(1).await;
        });
    }
}

#[test]
fn an_import_spills_the_idempotency_records_that_it_carries_over_and_they_still_answer() {
    play(1, small_parts(), async |stage| {
        let node = stage.running()[0];
        let keyed = |number: usize| Request {
            idempotency_key: Some(number.to_string()),
            ..pipeline(0, LARGE_REPLY)
        };
        let mut replies = Vec::new();
        for number in 0..10 {
            replies.push(stage.request(node, keyed(number)).await.unwrap());
        }
        let file = stream::iter([Ok::<_, Failure>(roost_format::empty_database().to_vec().into())]);
        let import = async |node: Node| {
            node.import(&Account::own(&name(0)), Caller::ANY_WRITER, None, file).await
        };
        stage.call(node, import).await.unwrap();

        assert_eq!(stage.times(Moment::Spilled), 1);
        assert!(stage.bucket.bytes(&keys::database(&name(0))).len() < 10_000);
        for (number, reply) in replies.into_iter().enumerate() {
            assert_eq!(stage.request(node, keyed(number)).await.unwrap(), reply);
        }
    });
}

const LARGE_REPLY: &str = r#"{"requests":[
    {"type":"sequence","sql":"CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES (1)"},
    {"type":"execute","stmt":{"sql":"SELECT randomblob(200000)"}},
    {"type":"close"}]}"#;

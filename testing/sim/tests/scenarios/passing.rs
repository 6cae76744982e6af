//! Which requests wait for the log: a quick read does not wait for others' commits, unless it may be a look.

use std::time::Duration;

use futures::future::join;
use roost_layout as layout;
use roost_node::{Config, Request};
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::BucketFault::StallUnder;
use roost_sim::world::{Cut, Machine};
use serde_json::{Value, json};

use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, name, pipeline, play, play_with_each_read, seconds,
    with_quick_reads,
};

const OVERFLOWS: Effect = Effect::Blob { bytes: 400_000 };

/// How many writes a read shows, and how long it takes.
async fn read(stage: &Stage, manner: Manner) -> (u64, Duration) {
    let (state, wait) = stage.timed(stage.clients.read(&name(0), false, manner)).await;
    (state.unwrap().writes, wait)
}

#[test]
fn a_read_waits_for_its_witness_at_most_and_not_for_the_later_commits_of_others() {
    play_with_each_read(3, config(), async |stage| {
        stage.write(0, ROW).await;
        let end = stage.sim.now() + seconds(3);
        let write = async || {
            while stage.sim.now() < end {
                stage.write(0, ROW).await;
            }
        };
        let reads = async {
            while stage.sim.now() < end {
                let (_, wait) = read(&stage, Manner::DOGGED).await;
                // A witness also waits for the beat of a busy log.
                assert!(wait < (stage.witness_wait() * 3 / 2).max(ROUND_TRIP / 5), "{wait:?}");
            }
        };
        join(join(write(), write()), reads).await;
        stage.read_back(1).await;
    });
}

#[test]
fn a_commit_is_passed_over_neither_for_long_nor_by_a_strict_read() {
    for (pause, strict) in [(seconds(2), false), (ROUND_TRIP, true)] {
        play(2, with_quick_reads(config()), move |stage| async move {
            stage.write(0, ROW).await;
            let stall = stage.bucket.inject(None, StallUnder(layout::OVERFLOW));
            let reads = async {
                stage.sim.sleep(ROUND_TRIP).await;
                assert_eq!(read(&stage, Manner::DOGGED).await.0, 1);
                stage.sim.sleep(pause).await;
                let heal = async {
                    stage.sim.sleep(seconds(1)).await;
                    drop(stall);
                };
                let ((writes, _), ()) =
                    join(read(&stage, Manner { strict, ..Manner::DOGGED }), heal).await;
                assert_eq!(writes, 2);
            };
            join(stage.write(0, OVERFLOWS), reads).await;
        });
    }
}

#[test]
fn a_default_read_passes_over_no_commit() {
    play(2, config(), async |stage| {
        stage.write(0, ROW).await;
        let stall = stage.bucket.inject(None, StallUnder(layout::OVERFLOW));
        let heal = async {
            stage.sim.sleep(seconds(1)).await;
            drop(stall);
        };
        let reads = async {
            stage.sim.sleep(ROUND_TRIP).await;
            assert_eq!(read(&stage, Manner::DOGGED).await.0, 2);
        };
        join(stage.write(0, OVERFLOWS), join(reads, heal)).await;
    });
}

#[test]
fn a_look_finds_a_commit_that_was_made_just_before_its_deadline() {
    // So short that a commit's deadline comes before its passing would otherwise end.
    let hasty = Config { patience: Duration::from_millis(800), ..config() };
    play_with_each_read(1, hasty, async |stage| {
        stage.write(0, ROW).await;
        let stall = stage.bucket.inject(None, StallUnder(layout::OVERFLOW));
        let once = Manner::once_via(stage.owner(0));
        assert_eq!(stage.clients.write(&name(0), OVERFLOWS, once).await, None);
        assert_eq!(stage.sim.times_reached("client: told to look"), 1);
        let heal = async {
            stage.sim.sleep(ROUND_TRIP).await;
            drop(stall);
        };
        assert_eq!(join(read(&stage, Manner::DOGGED), heal).await.0.0, 2);
        stage.read_back(1).await;
    });
}

fn statement(sql: &str) -> Request {
    pipeline(0, json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]}).to_string())
}

async fn result(stage: &Stage, via: Machine, request: Request) -> Value {
    let mut reply: Value =
        serde_json::from_slice(&stage.request(via, request).await.unwrap()).unwrap();
    reply["results"][0]["response"]["result"].take()
}

#[test]
fn a_statement_that_changes_nothing_waits_for_the_log_but_commits_only_if_it_has_a_key() {
    play_with_each_read(2, config(), async |stage| {
        let create = "CREATE TABLE IF NOT EXISTS t(x)";
        stage.run(0, &[create]).await;
        let mut txid = 1;
        for via in stage.running() {
            for idempotency_key in [None, Some(format!("{via:?}"))] {
                txid += u64::from(idempotency_key.is_some());
                let request = Request { idempotency_key, ..statement(create) };
                let send = async move |node: roost_node::Node| node.respond(request).await;
                let (response, wait) = stage.timed(stage.call(via, send)).await;
                assert_eq!(response.unwrap().txid.unwrap().0, txid);
                assert!((ROUND_TRIP..ROUND_TRIP * 3 / 2).contains(&wait), "{wait:?}");
            }
        }
    });
}

#[test]
fn a_keyless_statement_that_changes_nothing_is_recorded_if_an_earlier_attempt_is_in_doubt() {
    play_with_each_read(2, config(), async |stage| {
        stage.run(0, &["CREATE TABLE t(x)"]).await;
        let (owner, other) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let txid = async || {
            let account = roost_node::Account::own(&name(0));
            let describe =
                move |node: roost_node::Node| async move { node.describe(&account).await };
            stage.call(owner, describe).await.unwrap().unwrap().txid
        };
        let (before, delete) = (txid().await, || statement("DELETE FROM t WHERE x = 1"));
        result(&stage, other, delete()).await;
        assert_eq!(txid().await, before);

        // For all that the router knows, the attempt whose answer is lost has yet to arrive.
        let lost_answers = stage.network.cut(owner, other, Cut::Refused);
        let heal = async {
            stage.sim.sleep(ROUND_TRIP * 3 / 2).await;
            drop(lost_answers);
        };
        join(result(&stage, other, delete()), heal).await;
        assert_eq!(txid().await, before.next());
    });
}

//! Reads of a sleeping database that make no claim.

use std::time::Duration;

use futures::future::join_all;
use roost_layout as layout;
use roost_node::{Caller, Request};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::Verb;
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, ROW, Stage, name, pipeline, play, play_with_each_read, sleepy};

const SLACK: Duration = Duration::from_millis(60);
const COLD: &str = "SELECT count(*) FROM blobs WHERE data = copy";

async fn put_to_sleep(stage: &Stage, effect: Effect) {
    stage.write(0, effect).await;
    stage.until_asleep(0).await;
    // Until its node has heard of the release.
    stage.sim.sleep(ROUND_TRIP * 2).await;
}

/// How many writes it shows.
async fn glance(stage: &Stage) -> u64 {
    stage.clients.glance(&name(0), false, Manner::DOGGED).await.unwrap().writes
}

async fn record_writes(stage: &Stage, work: impl Future<Output = ()>) -> usize {
    let requests = stage.bucket.requests_during(work).await;
    let is_swap = |verb, key| verb == Verb::Put && layout::selects(layout::RECORDS, key);
    requests.iter().filter(|it| is_swap(it.verb, &it.key)).count()
}

async fn ask(stage: &Stage, sql: &[&str], read_only: bool) -> Value {
    let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let body = json!({"requests": Vec::from_iter(sql.iter().map(execute))}).to_string();
    let request =
        Request { caller: Caller { read_only, ..Caller::ANY_WRITER }, ..pipeline(0, body) };
    let reply = stage.request(stage.running()[0], request).await.unwrap();
    let reply: Value = serde_json::from_slice(&reply).unwrap();
    reply["results"][sql.len() - 1]["response"]["result"]["rows"][0][0]["value"].clone()
}

#[test]
fn one_read_of_a_sleeper_takes_a_round_trip_and_no_write_and_a_second_wakes_it() {
    play_with_each_read(3, sleepy(), async |stage| {
        put_to_sleep(&stage, ROW).await;
        for swaps in [0, 1] {
            let read = async {
                let (writes, took) = stage.timed(glance(&stage)).await;
                // A read that has woken its database then waits for a witness, as any owner's does.
                let most = ROUND_TRIP + stage.witness_wait() * swaps as u32 + SLACK;
                assert!(writes == 1 && took < most, "{writes}, {took:?}");
            };
            assert_eq!(record_writes(&stage, read).await, swaps);
        }
    });
}

#[test]
fn a_read_and_then_a_commit_take_three_round_trips() {
    play(3, sleepy(), async |stage| {
        put_to_sleep(&stage, ROW).await;
        let wake = async {
            glance(&stage).await;
            stage.write(0, ROW).await;
        };
        let ((), took) = stage.timed(wake).await;
        assert!(took < ROUND_TRIP * 3 + SLACK, "{took:?}");
    });
}

#[test]
fn only_a_caller_that_cannot_commit_reads_the_layers_without_a_claim() {
    for (read_only, swaps) in [(true, 0), (false, 1)] {
        play(2, sleepy(), move |stage| async move {
            put_to_sleep(&stage, Effect::Blob { bytes: 1 << 20 }).await;
            let read = async { assert_eq!(ask(&stage, &[COLD], read_only).await, "1") };
            assert_eq!(record_writes(&stage, read).await, swaps);
        });
    }
}

#[test]
fn a_read_that_needs_an_owner_gets_one() {
    const COUNT: &str = "SELECT count(*) FROM chain";
    for sql in [&["SELECT roost_epoch()"][..], &["SELECT roost_owner()"], &["BEGIN", COUNT]] {
        play(1, sleepy(), move |stage| async move {
            put_to_sleep(&stage, ROW).await;
            assert!(ask(&stage, sql, false).await.is_string());
            assert!(stage.audit.owner(&name(0)).is_some(), "{sql:?}");
        });
    }
}

#[test]
fn reads_that_come_together_wake_the_database() {
    play_with_each_read(2, sleepy(), async |stage| {
        put_to_sleep(&stage, ROW).await;
        let (_, took) = stage.timed(join_all((0..10).map(|_| glance(&stage)))).await;
        assert!(took < ROUND_TRIP * 2 + stage.witness_wait() + SLACK, "{took:?}");
        assert_eq!(
            stage.running().iter().map(|&it| stage.metric(it, "roost_glances_total")).sum::<f64>(),
            0.0
        );
    });
}

#[test]
fn a_kept_record_that_has_changed_since_loses_its_claim() {
    play(
        1,
        roost_node::Config { sleep_after: Duration::from_secs(60), ..sleepy() },
        async |stage| {
            stage.write_all(20, Manner::DOGGED).await;
            for database in 0..20 {
                stage.until_asleep(database).await;
            }
            stage.sim.sleep(ROUND_TRIP * 2).await;
            let first = stage.running()[0];
            for database in 0..20 {
                stage.clients.glance(&name(database), false, Manner::DOGGED).await;
            }
            assert_eq!(stage.metric(first, "roost_glances_total"), 20.0);
            // It is the home of some of them for a while, and changes those behind the first node's back.
            let second = stage.grow(1).await[0];
            stage.write_all(20, Manner::DOGGED).await;
            assert!((0..20).any(|database| stage.owner(database) == second));
            stage.drain(second).await;
            stage.crash(second);
            for database in 0..20 {
                let read = stage.clients.glance(&name(database), false, Manner::DOGGED).await;
                assert_eq!(read.unwrap().writes, 2);
            }
        },
    );
}

#[test]
fn a_read_of_a_dead_owners_database_shows_the_commits_in_its_log() {
    play(2, sleepy(), async |stage| {
        put_to_sleep(&stage, ROW).await;
        stage.write(0, ROW).await;
        stage.crash(stage.owner(0));
        stage.audit.next(Moment::SealFinished).await;
        stage.sim.sleep(ROUND_TRIP * 2).await;
        assert_eq!(glance(&stage).await, 2);
    });
}

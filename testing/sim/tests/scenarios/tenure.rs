//! When a lease begins and ends, and when a timer comes: neither sooner nor later than its client was told.

use std::time::Duration;

use futures::future::join;
use roost_format::index::Names;
use roost_format::{Fence, Format};
use roost_node::world::Host as _;
use roost_node::{Account, Caller, Config, DueQuery, Failure, Leasing, Request};
use roost_sim::world::{BucketFault, Machine};
use serde_json::Value;

use crate::repeats::{NEW, batch, told};
use crate::stage::{ROUND_TRIP, Stage, name, pipeline, play, seconds, sleepy, with_quick_reads};
use crate::steps::in_format_5;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS t(x)";
const INSERT: &str = "INSERT INTO t VALUES (1)";
const TTL: Duration = Duration::from_secs(30);

fn taking(ttl: Duration) -> Leasing {
    Leasing::Take("run".parse().unwrap(), ttl)
}

fn bearing(leasing: Leasing, request: Request) -> Request {
    Request { leasing: Some(Box::new(leasing)), ..request }
}

/// The fence in the reply, or the code of the refusal.
async fn ask(stage: &Stage, leasing: Leasing) -> Result<Fence, String> {
    let request = bearing(leasing, pipeline(0, r#"{"requests":[]}"#));
    match stage.ask(async |node| node.respond(request).await).await {
        Ok(response) => Ok(*response.fence.unwrap()),
        Err(Failure::BadRequest { code, .. }) => Err(code),
        Err(other) => panic!("{other:?}"),
    }
}

fn first_value(reply: &Value) -> &Value {
    &reply["results"][0]["response"]["result"]["step_results"][0]["rows"][0][0]["value"]
}

#[test]
fn a_request_that_takes_a_lease_reads_only_after_the_last_holders_transaction() {
    play(1, in_format_5(), async |stage| {
        stage.must(&[CREATE]).await;
        let fence = ask(&stage, taking(seconds(5))).await.unwrap();
        stage.sim.sleep(seconds(5)).await;
        let begin = bearing(Leasing::Under(fence), batch(None, NEW, &["BEGIN", INSERT]));
        let baton = stage.send(&begin).await.unwrap()["baton"].take();
        let count = bearing(taking(TTL), batch(None, NEW, &["SELECT count(*) FROM t"]));
        let commit = async {
            stage.sim.sleep(ROUND_TRIP).await;
            assert_eq!(told(&stage.send(&batch(None, &baton, &["COMMIT"])).await), "ok");
        };
        let (counted, ()) = join(stage.send(&count), commit).await;
        assert_eq!(first_value(&counted.unwrap()), "1");
    });
}

#[test]
fn a_lease_that_lapses_unseen_before_a_sleep_is_not_held_after_it() {
    play(1, Config { format: Format::V5, ..sleepy() }, async |stage| {
        ask(&stage, taking(seconds(5))).await.unwrap();
        for _ in 0..6 {
            stage.must(&[CREATE, INSERT]).await;
            stage.sim.sleep(seconds(1)).await;
        }
        stage.until_asleep(0).await;
        assert_eq!(first_value(&stage.must(&["SELECT roost_lease('run')"]).await), "lapsed");
    });
}

#[test]
fn a_renewal_for_longer_than_the_grant_holds_for_that_long_after_a_failover() {
    play(2, in_format_5(), async |stage| {
        let fence = ask(&stage, taking(seconds(5))).await.unwrap();
        ask(&stage, Leasing::Renew(fence, 10 * TTL)).await.unwrap();
        stage.replace_the_owner(0).await;
        stage.must(&[CREATE]).await;
        stage.sim.sleep(TTL).await;
        assert_eq!(ask(&stage, taking(TTL)).await, Err("LEASE_HELD".into()));
    });
}

#[test]
fn a_renewal_waits_for_a_witness_even_where_reads_do_not() {
    play(1, with_quick_reads(in_format_5()), async |stage| {
        let fence = ask(&stage, taking(TTL)).await.unwrap();
        let _stall = stage.bucket.inject(None, BucketFault::Stall);
        assert_eq!(
            stage.sim.within(seconds(3), ask(&stage, Leasing::Renew(fence, TTL))).await,
            None
        );
    });
}

#[test]
fn a_timer_does_not_come_with_an_earlier_one_of_its_database() {
    play(1, in_format_5(), async |stage| {
        let now_ms = || stage.host(Machine(0)).unwrap().wall_clock().as_millis();
        let timers = [("a", now_ms() + 10_000), ("b", now_ms() + 14_000)];
        stage.must(&["CREATE TABLE roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)"]).await;
        for (timer, due_ms) in timers {
            stage
                .must(&[&format!("INSERT INTO roost_timers VALUES ('{timer}', {due_ms}, 0)")])
                .await;
        }
        for (timer, due_ms) in timers {
            let query =
                DueQuery { names: Names::default(), limit: 100, wait: seconds(60), ttl: TTL };
            let payer = Account::own(&name(1));
            let due = stage
                .ask(async move |node| node.due(&payer, (Caller::ANY_WRITER, None), query).await);
            let due = due.await.unwrap();
            assert_eq!(Vec::from_iter(due.iter().map(|it| &*it.name)), [timer]);
            assert!(now_ms() >= due_ms);
        }
    });
}

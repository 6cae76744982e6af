//! Timers and tails, over HTTP and on real processes. The simulator has their times and faults.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::harness::{Call, Fleet, Issuer, until};

const CREATE: &str =
    "CREATE TABLE roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)";
const SET: &str = "REPLACE INTO roost_timers VALUES ('remind', 5, 'hello')";
const DELETE: &str = "DELETE FROM roost_timers";

fn ask(fleet: &Fleet, node: usize, query: &str) -> Call {
    Call::post(fleet.address(node), &format!("/due?{query}"), String::new())
}

/// Asks until it has been given a timer of so many databases.
async fn collect(call: impl Fn(&str) -> Call, count: usize) -> BTreeMap<String, Value> {
    let mut given = BTreeMap::new();
    until("the timers have come due", async || {
        for timer in call("wait=2s&ttl=1h").executed().await.json()["due"].as_array().unwrap() {
            given.insert(timer["db"].as_str().unwrap().to_owned(), timer.clone());
        }
        given.len() >= count
    })
    .await;
    given
}

#[tokio::test]
async fn a_timer_and_a_dead_run_come_due_after_every_node_is_killed_and_wiped() {
    let mut fleet = Fleet::start(2).await;
    assert_eq!(ask(&fleet, 0, "").executed().await.json(), json!({"due": []}));
    fleet.db(0, "a").run(&[CREATE, SET]).await;
    let begin = fleet.db(1, "b").call(&["CREATE TABLE t(x)"]).header("Roost-Lease", "run; ttl=1s");
    assert_eq!(begin.executed().await.status, 200);
    for node in 0..2 {
        fleet.kill_and_wipe(node).await;
    }
    fleet.start_node(0).await;

    let given = collect(|query| ask(&fleet, 0, query), 2).await;
    let (timer, run) = (&given["a"], &given["b"]);
    let fence = timer["fence"].as_str().unwrap();
    let fields = json!({"db": "a", "name": "remind", "due_ms": 5, "payload": "hello", "attempt": timer["attempt"], "fence": fence});
    assert_eq!(*timer, fields);
    assert_eq!((&run["name"], &run["lease"]), (&json!("run"), &json!(true)));

    fleet.db(0, "a").run(&[SET]).await;
    let finish = |fence| fleet.db(0, "a").call(&[DELETE]).header("Roost-Fence", fence);
    assert_eq!(finish(fence).executed().await.refusal(), (409, "FENCED".into()));
    let again = collect(|query| ask(&fleet, 0, query), 1).await;
    assert_eq!(finish(again["a"]["fence"].as_str().unwrap()).executed().await.status, 200);
}

#[tokio::test]
async fn a_token_is_handed_only_its_own_timers() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let admin = issuer.token("--admin").await;
    for name in ["acme.a", "acme.ab", "acme.b", "zeta.a"] {
        assert_eq!(
            fleet.db(0, name).call(&[CREATE, SET]).token(&admin).executed().await.status,
            200
        );
    }
    for (flags, query) in
        [("--prefix acme. --read-only", ""), ("--prefix acme.", "prefix=z"), ("--metrics", "")]
    {
        let reply = ask(&fleet, 0, query).token(&issuer.token(flags).await).executed().await;
        assert_eq!(reply.refusal(), (403, "FORBIDDEN".into()), "{flags}");
    }
    assert_eq!(ask(&fleet, 0, "").send().await.refusal().0, 401);
    for (flags, expected) in [
        ("--db acme.a", &["acme.a"][..]),
        ("--prefix acme.", &["acme.ab", "acme.b"]),
        ("--admin", &["zeta.a"]),
    ] {
        let token = issuer.token(flags).await;
        let given = collect(|query| ask(&fleet, 0, query).token(&token), expected.len()).await;
        assert_eq!(Vec::from_iter(given.keys()), expected, "{flags}");
    }
}

#[tokio::test]
async fn what_is_wrong_about_a_timer_or_a_tail_is_refused() {
    let fleet = Fleet::start(1).await;
    for bad in ["limit=0", "limit=1001", "wait=5", "wait=1h", "ttl=0s", "ttl=2d", "cursor=a"] {
        assert_eq!(
            ask(&fleet, 0, bad).send().await.refusal(),
            (400, "BAD_REQUEST".into()),
            "{bad}"
        );
    }
    assert_eq!(fleet.get(0, "/due").await.status, 405);
    let dated =
        fleet.db(0, "a").call(&[CREATE, "INSERT INTO roost_timers VALUES ('a', date(), 0)"]);
    assert_eq!(dated.executed().await.refusal(), (400, "BAD_TIMER".into()));
    let lease = json!({"name": "roost_timers", "ttl": "5s"}).to_string();
    let lease = Call::post(fleet.address(0), "/db/a/lease", lease);
    assert_eq!(lease.send().await.refusal(), (400, "BAD_REQUEST".into()));

    let after = ("Roost-After-Txid", "0");
    for headers in [
        &[("Roost-After-Txid", "-1")][..],
        &[("Roost-Wait", "5s")],
        &[after, ("Roost-Wait", "5")],
        &[after, ("Roost-Wait", "1h")],
        &[after, ("Roost-Lease", "run; ttl=5s")],
    ] {
        let read = fleet.db(0, "a").call(&["SELECT 1"]);
        let read = headers.iter().fold(read, |read, (name, value)| read.header(name, value));
        assert_eq!(read.send().await.refusal(), (400, "BAD_HEADER".into()), "{headers:?}");
    }
}

#[tokio::test]
async fn a_tail_follows_a_database_from_before_it_exists() {
    let fleet = Fleet::start(2).await;
    let tail = |after: &str, wait| {
        let read = fleet.db(1, "a").call(&["SELECT x FROM t"]);
        read.header("Roost-After-Txid", after).header("Roost-Wait", wait)
    };
    assert_eq!(tail("0", "100ms").executed().await.refusal(), (404, "NO_SUCH_DATABASE".into()));
    let mut after = "0".to_owned();
    for (count, statements) in [
        (1, &["CREATE TABLE t(x)", "INSERT INTO t VALUES ('a')"][..]),
        (2, &["INSERT INTO t VALUES ('b')"]),
    ] {
        let (writer, reader) = (fleet.db(0, "a"), tail(&after, "5m"));
        let (reply, _) = tokio::join!(reader.executed(), writer.run(statements));
        after = reply.headers["roost-txid"].to_str().unwrap().to_owned();
        assert_eq!(reply.column().len(), count);
    }
    assert_eq!(tail(&after, "100ms").executed().await.headers["roost-txid"], after);
}

//! `GET /changes`, over HTTP and on real processes.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::harness::{Call, Fleet, Issuer, until};

fn ask(fleet: &Fleet, node: usize, query: &str) -> Call {
    Call::get(fleet.address(node), &format!("/changes?{query}"))
}

/// Follows the feed until `is_done` says so of the last entry of each database.
async fn follow(
    call: impl Fn(&str) -> Call,
    start: &Value,
    is_done: impl Fn(&BTreeMap<String, Value>) -> bool,
) -> BTreeMap<String, Value> {
    let (mut cursor, mut seen) = (start["cursor"].clone(), BTreeMap::<String, Value>::new());
    until("the feed has shown it all", async || {
        let query = format!("wait=2s&limit=2&cursor={}", cursor.as_str().unwrap());
        let page = call(&query).executed().await.json();
        for change in page["changes"].as_array().unwrap() {
            let last = seen.entry(change["db"].as_str().unwrap().into()).or_default();
            if change["txid"].as_u64() >= last["txid"].as_u64() {
                *last = change.clone();
            }
        }
        cursor = page["cursor"].clone();
        is_done(&seen)
    })
    .await;
    seen
}

#[tokio::test]
async fn a_cursor_outlasts_every_node_and_misses_no_commit_fork_or_deletion() {
    let mut fleet = Fleet::start(2).await;
    let start = ask(&fleet, 0, "wait=30s").executed().await.json();
    assert_eq!(start["changes"], Value::Array(vec![]));
    for name in ["a", "b", "c"] {
        fleet.db(0, name).create_notes().await;
    }
    fleet.fork(1, "a", "d").executed().await.json();
    fleet.delete(0, "b").executed().await.json();
    fleet.db(1, "c").run(&["INSERT INTO notes VALUES ('last')"]).await;
    let txid = fleet.get(0, "/db/c").await.json()["txid"].clone();
    for node in 0..2 {
        fleet.kill_and_wipe(node).await;
    }
    fleet.start_node(0).await;

    // Whatever the dead nodes had not entered waits for their sweep.
    let has_all = |seen: &BTreeMap<String, Value>| {
        seen.len() == 4 && seen["b"]["deleted"] == true && seen["c"]["txid"] == txid
    };
    let seen = follow(|query| ask(&fleet, 0, query), &start, has_all).await;
    assert_eq!(seen["d"]["deleted"], false);

    let foreign = ask(&fleet, 0, "cursor=0000000000000001-0-0-").executed().await;
    assert_eq!(foreign.refusal(), (410, "CURSOR_EXPIRED".into()));
    for bad in ["cursor=7", "limit=0", "limit=10001", "wait=5", "wait=1h", "after=a"] {
        assert_eq!(
            ask(&fleet, 0, bad).send().await.refusal(),
            (400, "BAD_REQUEST".into()),
            "{bad}"
        );
    }
    assert_eq!(ask(&fleet, 0, "prefix=.roost").send().await.refusal(), (400, "BAD_NAME".into()));
}

#[tokio::test]
async fn a_token_is_shown_only_its_own_databases() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let admin = issuer.token("--admin").await;
    let start = ask(&fleet, 0, "").token(&admin).executed().await.json();
    for name in ["acme.a", "acme.ab", "acme.b", "zeta.a"] {
        fleet.db(0, name).call(&["CREATE TABLE t (x)"]).token(&admin).executed().await.column();
    }
    follow(|query| ask(&fleet, 0, query).token(&admin), &start, |seen| seen.len() == 4).await;
    let all = format!("cursor={}", start["cursor"].as_str().unwrap());
    for (flags, prefix, expected) in [
        ("--prefix acme. --read-only", "", Some(&["acme.a", "acme.ab", "acme.b"][..])),
        ("--prefix acme.", "acme.a", Some(&["acme.a", "acme.ab"])),
        ("--prefix acme.", "zeta", None),
        ("--db acme.a", "a", Some(&["acme.a"])),
        ("--db acme.a", "acme.ab", None),
        ("--metrics", "", None),
    ] {
        let call = ask(&fleet, 0, &format!("{all}&prefix={prefix}"));
        let reply = call.token(&issuer.token(flags).await).executed().await;
        let Some(expected) = expected else {
            assert_eq!(reply.refusal(), (403, "FORBIDDEN".into()), "{flags}");
            continue;
        };
        let page = reply.json();
        let names = Vec::from_iter(page["changes"].as_array().unwrap().iter().map(|it| &it["db"]));
        assert_eq!(names, expected, "{flags}");
    }
    assert_eq!(ask(&fleet, 0, &all).send().await.refusal().0, 401);
}

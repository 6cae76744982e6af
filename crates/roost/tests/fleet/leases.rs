//! Leases and fences over HTTP and WebSockets. The simulator has their times and faults.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Call, Fleet, Socket};

const INSERT: &str = "INSERT INTO notes VALUES ('a')";

fn lease(fleet: &Fleet, node: usize, body: Value) -> Call {
    Call::post(fleet.address(node), "/db/a/lease", body.to_string())
}

async fn state(fleet: &Fleet) -> Value {
    fleet.get(0, "/db/a/lease?name=run").await.json()["state"].take()
}

#[tokio::test]
async fn a_lease_is_taken_renewed_and_released_through_any_node() {
    let fleet = Fleet::start(2).await;
    assert_eq!(state(&fleet).await, "free");
    assert_eq!(fleet.get(0, "/db/a").await.status, 404, "a look creates nothing");
    let take = |node| lease(&fleet, node, json!({"name": "run", "ttl": "5m"}));
    let granted = take(0).key("k").executed().await.json();
    assert_eq!(take(1).key("k").executed().await.json(), granted);
    assert_eq!(take(1).executed().await.refusal(), (409, "LEASE_HELD".into()));
    assert_eq!(state(&fleet).await, "held");
    for (node, ttl) in [(0, "5m"), (1, "5m"), (1, "0s")] {
        let body = json!({"name": "run", "ttl": ttl, "fence": granted["fence"]});
        assert_eq!(lease(&fleet, node, body).executed().await.json(), granted);
    }
    assert_eq!(state(&fleet).await, "free");

    fleet.db(0, "a").create_notes().await;
    let insert = |node| fleet.db(node, "a").call(&[INSERT]);
    let saved = insert(0).header("Roost-Lease", "run; ttl=5m").executed().await;
    let fence = saved.headers["roost-fence"].to_str().unwrap();
    for node in 0..2 {
        let stale = insert(node).header("Roost-Fence", granted["fence"].as_str().unwrap());
        assert_eq!(stale.executed().await.refusal(), (409, "FENCED".into()));
        assert_eq!(insert(node).header("Roost-Fence", fence).executed().await.status, 200);
    }
    insert(1).header("Roost-Fence", fence).header("Roost-Lease", "run;ttl=0s").executed().await;
    assert_eq!((state(&fleet).await, fleet.db(0, "a").notes().await.len()), ("free".into(), 4));
}

#[tokio::test]
async fn a_sockets_fence_holds_for_all_its_calls() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let take = || lease(&fleet, 0, json!({"name": "run", "ttl": "1ns"}));
    let granted = take().executed().await.json();
    let fence = [("Roost-Fence", granted["fence"].as_str().unwrap())];
    let mut socket = Socket::connect_with(fleet.address(0), "a", &fence).await.greeted().await;
    for sql in [INSERT, "BEGIN", INSERT] {
        socket.run(0, sql).await.unwrap();
    }
    assert_eq!(take().executed().await.status, 200);
    assert_eq!(socket.run(0, "COMMIT").await, Err("FENCED".into()));
    assert_eq!(socket.run(1, INSERT).await, Err("FENCED".into()));
    assert_eq!(fleet.db(0, "a").notes().await.len(), 1);
}

#[tokio::test]
async fn what_is_wrong_about_a_lease_is_refused() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let fence = format!("{}.run", "0".repeat(32));
    for body in [
        json!({"name": "run"}),
        json!({"name": "run", "ttl": 30}),
        json!({"name": "run", "ttl": "30"}),
        json!({"name": "run", "ttl": "0s"}),
        json!({"name": "run", "ttl": "25h"}),
        json!({"name": "", "ttl": "30s"}),
        json!({"name": "r".repeat(129), "ttl": "30s"}),
        json!({"name": "run", "ttl": "30s", "fence": "7"}),
        json!({"name": "other", "ttl": "30s", "fence": fence}),
        json!({"name": "run", "ttl": "30s", "wait": "1s"}),
    ] {
        let refusal = lease(&fleet, 0, body.clone()).send().await.refusal();
        assert_eq!(refusal, (400, "BAD_REQUEST".into()), "{body}");
    }
    assert_eq!(fleet.get(0, "/db/a/lease").await.refusal(), (400, "BAD_REQUEST".into()));
    let insert = || fleet.db(0, "a").call(&[INSERT]);
    for call in [
        insert().header("Roost-Lease", "run"),
        insert().header("Roost-Lease", "run; ttl=30s; wait=1s"),
        insert().header("Roost-Fence", ""),
        insert().header("Roost-Fence", &fence).header("Roost-Lease", "other; ttl=30s"),
        insert().header("Roost-Fence", &fence).header("Roost-Fence", &fence),
        Call::new(Method::DELETE, fleet.address(0), "/db/a").header("Roost-Fence", &fence),
    ] {
        assert_eq!(call.send().await.refusal(), (400, "BAD_HEADER".into()));
    }
    assert_eq!((state(&fleet).await, fleet.db(0, "a").notes().await), ("free".into(), vec![]));
}

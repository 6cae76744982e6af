//! Any node takes any request.

use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::{Call, Fleet};

#[tokio::test]
async fn a_write_through_one_node_is_read_through_all() {
    let fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    for writer in 0..3 {
        fleet.db(writer, "a").run(&[&format!("INSERT INTO notes VALUES ({writer})")]).await;
        for reader in 0..3 {
            let db = fleet.db(reader, "a");
            assert_eq!(db.notes().await.len(), writer + 1);
            let strict = db.call(&["SELECT body FROM notes"]).header("Roost-Read", "strict");
            assert_eq!(strict.executed().await.column().len(), writer + 1);
        }
    }
}

#[tokio::test]
async fn concurrent_writers_through_all_nodes_see_one_serial_database() {
    let fleet = Fleet::start(3).await;
    fleet.db(0, "a").run(&["CREATE TABLE counter AS SELECT 0 AS n"]).await;
    let increment = async |turn: usize| {
        let db = fleet.db(turn % 3, "a");
        db.run(&["UPDATE counter SET n = n + 1 RETURNING n"]).await[0].parse().unwrap()
    };
    let mut seen: Vec<usize> = join_all((0..90).map(increment)).await;
    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter(1..=90));
}

#[tokio::test]
async fn every_node_describes_a_database_alike() {
    let fleet = Fleet::start(3).await;
    assert_eq!(fleet.get(1, "/db/a").await.refusal(), (404, "NO_SUCH_DATABASE".into()));
    fleet.db(0, "a").create_notes().await;
    let epoch = fleet.db(0, "a").run(&["SELECT roost_epoch()"]).await.remove(0);
    let described = fleet.get(0, "/db/a").await.json();
    assert_eq!((&described["name"], &described["txid"]), (&json!("a"), &json!(1)));
    assert_eq!(described["epoch"].to_string(), epoch);
    assert!(described["owner"].is_string() && described["size_bytes"].as_u64() > Some(0));
    for node in 1..3 {
        assert_eq!(fleet.get(node, "/db/a").await.json(), described);
    }
}

#[tokio::test]
async fn every_endpoint_answers() {
    let fleet = Fleet::start(1).await;
    for path in ["/health", "/ready", "/fleet", "/db/a/v2", "/db/a/v3"] {
        assert_eq!(fleet.get(0, path).await.status, 200, "{path}");
    }
    let post = |path, body: Value| Call::post(fleet.address(0), path, body.to_string());
    let stmt = json!({ "sql": "SELECT 7" });
    let requests = json!({ "requests": [{ "type": "execute", "stmt": stmt }] });
    let pipeline = post("/db/a/v2/pipeline", requests).executed().await;
    assert_eq!(pipeline.column(), ["7"]);
    assert_eq!(pipeline.headers["content-type"], "application/json");

    let batch = json!({ "baton": null, "batch": { "steps": [{ "stmt": stmt }] } });
    let cursor = post("/db/a/v3/cursor", batch).executed().await;
    let kind = |line| serde_json::from_str::<Value>(line).unwrap()["type"].clone();
    let kinds: Vec<Value> = cursor.text.lines().skip(1).map(kind).collect();
    assert_eq!(kinds, ["step_begin", "row", "step_end"]);
}

#[tokio::test]
async fn megabytes_pass_through_any_node_both_ways() {
    let fleet = Fleet::start(2).await;
    fleet.db(0, "a").create_notes().await;
    let (_, other) = fleet.owner_and_other("a").await;
    let text = "0123456789".repeat(400_000);
    let args = [json!({ "type": "text", "value": text })];
    let stmt = json!({ "sql": "INSERT INTO notes VALUES (?) RETURNING body", "args": args });
    let body = json!({ "requests": [{ "type": "execute", "stmt": stmt }] }).to_string();
    assert!(fleet.db(other, "a").post(body).executed().await.column() == [text]);
}

#[tokio::test]
async fn one_http2_connection_carries_thousands_of_requests_and_survives_their_cancellation() {
    let fleet = Fleet::start(2).await;
    let client = reqwest::Client::builder().tls_certs_only([]).no_proxy().http2_prior_knowledge();
    let client = client.build().unwrap();
    let select = async |n: usize| {
        let url = format!("http://{}/db/d{}/v3/pipeline", fleet.address(0), n % 50);
        let stmt = json!({ "sql": format!("SELECT {n}") });
        let body = json!({ "requests": [{ "type": "execute", "stmt": stmt }] }).to_string();
        client.post(url).body(body).send().await.unwrap().text().await.unwrap()
    };
    select(0).await;
    let abandon = |n| tokio::time::timeout(std::time::Duration::ZERO, select(n));
    let (replies, _) =
        tokio::join!(join_all((0..3000).map(select)), join_all((0..3000).map(abandon)));
    for (n, reply) in replies.iter().enumerate() {
        assert!(reply.contains(&format!("\"{n}\"")), "{reply}");
    }
}

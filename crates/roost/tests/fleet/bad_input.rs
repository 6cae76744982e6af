//! Bad input gets a clear error, changes nothing and stops no node.

use reqwest::Method;
use roost_bucket::{Callers, Fault};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Call, Fleet};

const INSERT: &str = r#"{"type": "execute", "stmt": {"sql": "INSERT INTO notes VALUES ('x')"}}"#;

/// Attacks the database `a` through its owner and through another node.
async fn changes_nothing(attack: impl AsyncFn(&Fleet, usize)) {
    let fleet = Fleet::start(2).await;
    fleet.db(0, "a").create_notes().await;
    let before = fleet.get(0, "/db/a").await.json();
    for node in 0..2 {
        attack(&fleet, node).await;
    }
    for node in 0..2 {
        assert_eq!(fleet.db(node, "a").notes().await, [""; 0]);
        assert_eq!(fleet.get(node, "/db/a").await.json(), before);
    }
}

fn pipeline(requests: &[&str]) -> String {
    format!(r#"{{"requests": [{}]}}"#, requests.join(","))
}

#[tokio::test]
async fn a_bad_body_is_refused_whole() {
    let nested = r#"{"type": "not", "cond": "#.repeat(50_000);
    let bodies = [
        Vec::new(),
        b"\xff\xfe not even text".to_vec(),
        b"[]".to_vec(),
        "[".repeat(1 << 20).into(),
        format!(r#"{{"requests": [{INSERT}"#).into(),
        format!(r#"{{"baton": "forged", "requests": [{INSERT}]}}"#).into(),
        format!(r#"{{"baton": 7, "requests": [{INSERT}]}}"#).into(),
        pipeline(&[INSERT, r#"{"type": "explode"}"#]).into(),
        pipeline(&[INSERT, r#"{"type": "execute"}"#]).into(),
        pipeline(&[INSERT, r#"{"type": "execute", "stmt": {"sql": "SELECT ?", "args": [{"type": "integer", "value": "x"}]}}"#]).into(),
        pipeline(&[INSERT, &format!(r#"{{"type": "batch", "batch": {{"steps": [{{"condition": {nested}"#)]).into(),
    ];
    changes_nothing(async |fleet, node| {
        for body in &bodies {
            let reply = fleet.db(node, "a").post(body.clone()).send().await;
            assert_eq!(reply.refusal().0, 400, "{:.80}", String::from_utf8_lossy(body));
        }
    })
    .await;
}

#[tokio::test]
async fn a_bad_body_creates_no_database() {
    let fleet = Fleet::start(1).await;
    assert_eq!(fleet.db(0, "a").post("{").send().await.refusal().0, 400);
    assert_eq!(fleet.get(0, "/db/a").await.status, 404);
}

#[tokio::test]
async fn a_bad_path_method_header_or_size_has_a_code_of_its_own() {
    changes_nothing(async |fleet, node| {
        let (address, db) = (fleet.address(node), fleet.db(node, "a"));
        let to = |path: &str| Call::post(address, path, pipeline(&[INSERT]));
        let insert = || db.post(pipeline(&[INSERT]));
        let calls = [
            (to("/db/.a/v3/pipeline"), 400, "BAD_NAME"),
            (to("/db/a%2Fb/v3/pipeline"), 400, "BAD_NAME"),
            (to(&format!("/db/{}/v3/pipeline", "a".repeat(129))), 400, "BAD_NAME"),
            (to("/db/v2/pipeline"), 404, "MISSING_NAME"),
            (to("/db/a/v4/pipeline"), 404, "NOT_FOUND"),
            (to("/db/a/v3/pipeline/more"), 404, "NOT_FOUND"),
            (Call::get(address, "/db/a/v3-protobuf"), 404, "NOT_FOUND"),
            (Call::new(Method::PUT, address, "/db/a/v3/pipeline"), 405, "METHOD_NOT_ALLOWED"),
            (insert().key(""), 400, "BAD_HEADER"),
            (insert().key(&"k".repeat(1000)), 400, "BAD_HEADER"),
            (insert().key("one").key("two"), 400, "BAD_HEADER"),
            (insert().header("Roost-Read", "stricct"), 400, "BAD_HEADER"),
            (db.post(pipeline(&[INSERT]) + &" ".repeat(32 << 20)), 413, "BODY_TOO_LARGE"),
        ];
        for (call, status, code) in calls {
            assert_eq!(call.send().await.refusal(), (status, code.into()));
        }
    })
    .await;
}

#[tokio::test]
async fn a_parameter_header_or_body_that_would_not_be_heeded_is_refused() {
    changes_nothing(async |fleet, node| {
        let address = fleet.address(node);
        let delete = |path| Call::new(Method::DELETE, address, path);
        let insert = || fleet.db(node, "a").post(pipeline(&[INSERT]));
        let bad_requests = [
            delete("/db/a?txid=0"),
            delete("/db/a").body(r#"{"txid": 0}"#),
            delete("/db/a").body(vec![b' '; 100_000]),
            delete("/quarantine/all?sender=x"),
            Call::post(address, "/db/a/fork?txid=0", r#"{"to": "b"}"#),
            Call::post(address, "/db/a/restore?to=b", r#"{"txid": 1}"#),
            Call::post(address, "/db/a/v3/pipeline?txid=0", pipeline(&[INSERT])),
            Call::post(address, "/tenants/a/recount?prefix=b", ""),
            Call::new(Method::PUT, address, "/tenants/a/suspension").body(r#"{"for": "1h"}"#),
            Call::get(address, "/db/a/file?tx=0"),
            Call::get(address, "/db/a/history?txid=0"),
            Call::get(address, "/db/a?aftertxid=9"),
            Call::get(address, "/db/a?after_txid=9&after_txid=0"),
            Call::get(address, "/db?prefix=b&prefix=a"),
        ];
        let bad_headers = [
            delete("/db/a").header("If-Match", "\"0\""),
            delete("/db/a").header("If-None-Match", "*"),
            delete("/db/a").header("Roost-Txid", "0"),
            insert().header("Roost-NotAfter", "1"),
            insert().header("Roost-Not-After", "99999999999").header("Roost-Not-After", "1"),
            Call::get(address, "/tenants").header("Roost-Read", "strict"),
        ];
        let calls = (bad_requests.map(|call| (call, "BAD_REQUEST")).into_iter())
            .chain(bad_headers.map(|call| (call, "BAD_HEADER")));
        for (number, (call, code)) in calls.enumerate() {
            assert_eq!(call.send().await.refusal(), (400, code.into()), "call {number}");
        }
        for harmless in ["/db/a?_=123", "/health?from=balancer"] {
            assert_eq!(Call::get(address, harmless).body("{}").send().await.status, 200);
        }
    })
    .await;
}

#[tokio::test]
async fn a_statement_never_runs_without_the_condition_that_it_was_given() {
    let stmt = json!({"sql": "INSERT INTO notes VALUES ('x')"});
    let not_ok = |step: u32| json!({"type": "not", "cond": {"type": "ok", "step": step}});
    let never = json!({"type": "or", "conds": []});
    let batch = |step| json!({"type": "batch", "batch": {"steps": [step]}});
    let requests = [
        batch(json!({"stmt": stmt, "condition": not_ok(5)})),
        batch(json!({"stmt": stmt, "condition": not_ok(0)})),
        batch(json!({"stmt": stmt, "condition": {"type": "is_autocommit", "cond": never}})),
        batch(json!({"stmt": stmt, "conditon": never})),
        batch(json!({"stmt": {"sql": stmt["sql"], "condition": never}})),
        json!({"type": "batch", "batch": {"steps": [{"stmt": stmt}], "condition": never}}),
        json!({"type": "execute", "stmt": stmt, "condition": never}),
    ];
    let mut bodies = requests.map(|request| json!({"requests": [request]})).to_vec();
    bodies.push(json!({"requests": [batch(json!({"stmt": stmt}))], "txid": 0}));
    changes_nothing(async |fleet, node| {
        for body in &bodies {
            let reply = fleet.db(node, "a").post(body.to_string()).send().await;
            assert_eq!(reply.refusal(), (400, "BAD_REQUEST".into()), "{body}");
        }
    })
    .await;
}

#[tokio::test]
async fn bad_sql_is_answered_with_an_error_and_changes_no_data() {
    let statements = [
        "SELEKT",
        "INSERT INTO nowhere VALUES (1)",
        "INSERT INTO notes VALUES ('x'); INSERT INTO notes VALUES ('y')",
        "INSERT INTO notes VALUES ('x'), (abs(-9223372036854775808))",
        "ATTACH '/etc/passwd' AS other",
        "SELECT load_extension('libc.so.6')",
        "UPDATE sqlite_schema SET sql = ''",
        "SELECT zeroblob(2000000000)",
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT zeroblob(99999) FROM n",
    ];
    // The txid may move, since even a failed write leaves its reply on record for a repeat.
    let fleet = Fleet::start(2).await;
    fleet.db(0, "a").create_notes().await;
    for db in [fleet.db(0, "a"), fleet.db(1, "a")] {
        for sql in statements {
            let reply = db.call(&[sql]).executed().await;
            assert!(reply.sql_error().is_some(), "{sql}: {:.200}", reply.text);
        }
        assert_eq!(db.notes().await, [""; 0]);
        let schema = db.run(&["SELECT sql FROM sqlite_schema"]).await;
        assert_eq!(schema, ["CREATE TABLE notes (body TEXT)"]);
    }
}

#[tokio::test]
async fn garbage_and_half_requests_on_either_port_cost_only_their_connection() {
    let body = pipeline(&[INSERT]);
    let head = "POST /db/a/v3/pipeline HTTP/1.1\r\nhost: x";
    let garbage = [
        vec![0xff; 4096],
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &[0xff; 64]].concat(),
        format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len() + 1).into(),
        format!("{head}\r\ntransfer-encoding: chunked\r\n\r\n{:x}\r\n{body}\r\nzz", body.len())
            .into(),
        format!("{head}\r\nx: {}", "y".repeat(100_000)).into(),
        // What a peer might say, but without the TLS that it would say it in.
        [&b"roost\r\n\x01\x01\0\0\0\0\0\0\0\0\x04\0\0\0"[..], &[0xff; 4]].concat(),
    ];
    changes_nothing(async |fleet, node| {
        let view = fleet.get(node, "/fleet").await.json();
        let peer_port = view["nodes"][node]["address"].as_str().unwrap();
        for address in [&fleet.address(node).to_string(), peer_port] {
            for bytes in &garbage {
                // The node may hang up at any point.
                let mut stream = TcpStream::connect(address).await.unwrap();
                stream.write_all(bytes).await.ok();
                stream.shutdown().await.ok();
                stream.read_to_end(&mut Vec::new()).await.ok();
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_body_that_is_too_large_for_its_node_is_refused_for_good_unless_a_copy_may_have_applied()
{
    let fleet = Fleet::start_with_flags(1, &["--memory-mb=256", "--cache-mb=128"]).await;
    let db = fleet.db(0, "a");
    db.create_notes().await;
    let large = |count| {
        db.post(format!(r#"{{"requests":[{}]}}"#, vec![r#"{"type":"close"}"#; count].join(",")))
    };
    let insert = || db.call(&["INSERT INTO notes(body) VALUES ('small')"]);
    for (count, code) in [(400_000, "TOO_LARGE_FOR_NODE"), (1_900_000, "BODY_TOO_LARGE")] {
        for _ in 0..2 {
            let refusal = large(count).key(code).send().await.refusal();
            assert_eq!(refusal, (413, code.to_owned()));
        }
        assert_ne!(insert().key(code).send().await.status, 200);
    }
    insert().key("used").executed().await;
    assert_eq!(large(1_900_000).key("used").send().await.status, 504);
    assert_eq!(db.notes().await, ["small"]);
}

#[tokio::test]
async fn the_rest_of_such_a_body_is_not_left_to_lie_while_its_key_is_bound() {
    let fleet = Fleet::start_with_flags(1, &["--memory-mb=256", "--cache-mb=128"]).await;
    fleet.db(0, "a").create_notes().await;
    fleet.bucket.control().inject(Callers::All, Fault::Stall).await.unwrap();
    let (mut stream, body) =
        (TcpStream::connect(fleet.address(0)).await.unwrap(), vec![0; 32 << 20]);
    let head = "POST /db/a/v3/pipeline HTTP/1.1\r\nhost: localhost\r\nidempotency-key: k\r\n";
    let head = format!("{head}content-length: {}\r\n\r\n", body.len());
    stream.write_all(head.as_bytes()).await.unwrap();
    // Its owner is waited for longer than this.
    let sent = tokio::time::timeout(std::time::Duration::from_secs(8), stream.write_all(&body));
    sent.await.expect("nobody reads it").unwrap();
}

//! Requests that arrive in good standing and take effect later, and clients that only take up room.

use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use futures::SinkExt;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::harness::{Call, Fleet, Issuer, PATIENCE, Socket, execute, until};

/// An HTTP/1 connection, on which a request can be sent in parts.
struct Plain(BufReader<TcpStream>);

impl Plain {
    async fn connect(node: SocketAddr) -> Self {
        Self(BufReader::new(TcpStream::connect(node).await.unwrap()))
    }

    async fn send(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.write_all(bytes.as_ref()).await.unwrap();
    }

    /// Returns once the node has admitted the request, and asks for its body.
    async fn begin(node: SocketAddr, line: &str, token: &str, body_bytes: usize) -> Self {
        let mut plain = Self::connect(node).await;
        let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {body_bytes}");
        plain.send(format!("{line} HTTP/1.1\r\n{headers}\r\nExpect: 100-continue\r\n\r\n")).await;
        assert_eq!(plain.status().await, Some(100));
        plain
    }

    /// Reads one reply. `None` if the connection is closed instead.
    async fn status(&mut self) -> Option<u16> {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            let read = timeout(PATIENCE, self.0.read_line(&mut head)).await.unwrap();
            read.ok().filter(|&bytes| bytes > 0)?;
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        self.0.read_exact(&mut body).await.unwrap();
        head.split(' ').nth(1)?.parse().ok()
    }
}

#[tokio::test]
async fn a_revoked_admin_changes_no_rule_with_a_body_that_it_held_back() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let stolen = issuer.token("--admin --subject stolen").await;
    let mut held = Plain::begin(fleet.address(0), "PUT /tenants/a/quota", &stolen, 2).await;
    fleet.operate(&format!("token revoke {stolen}")).await.ok();
    held.send("{}").await;
    assert_eq!(held.status().await, Some(401));
    assert_eq!(fleet.get(0, "/tenants").await.json()["tenants"], json!([]));
}

#[tokio::test]
async fn a_revoked_token_has_nothing_asked_of_an_owner_with_a_body_that_is_too_large() {
    let (issuer, flags) = (Issuer::new().await, &["--memory-mb=256", "--cache-mb=128"]);
    let fleet = Fleet::start_with_keys_and_flags(1, &issuer, flags).await;
    let (stolen, body) = (issuer.token("--db a --subject stolen").await, vec![0; 32 << 20]);
    let line = "POST /db/a/v3/pipeline";
    let mut held = Plain::begin(fleet.address(0), line, &stolen, body.len()).await;
    fleet.operate(&format!("token revoke {stolen}")).await.ok();
    held.send(body).await;
    assert_eq!(held.status().await, Some(401));
}

#[tokio::test]
async fn no_route_finishes_a_request_whose_key_was_removed_before_its_body_came() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let token = issuer.token("--admin").await;
    fleet.db(0, "a").call(&["CREATE TABLE notes (body)"]).token(&token).executed().await.column();
    let file = fleet.get(0, "/db/a/file").await.bytes;
    let requests = [
        ("PUT /db/b/file", &file[..]),
        ("POST /db/a/fork", br#"{"to":"c"}"#),
        ("POST /db/a/v3/pipeline", br#"{"requests":[]}"#),
        ("PUT /tenants/a/quota", b"{}"),
    ];
    let mut held = Vec::new();
    for (line, body) in requests {
        held.push(Plain::begin(fleet.address(0), line, &token, body.len()).await);
    }
    fs::write(issuer.keys_file(), "").unwrap();
    until("the key to go", async || fleet.get(0, "/fleet").await.status == 401).await;
    for (mut held, (line, body)) in held.into_iter().zip(requests) {
        held.send(body).await;
        assert_eq!(held.status().await, Some(401), "{line}");
    }
}

#[tokio::test]
async fn two_tenants_of_one_database_have_keys_of_their_own() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let (db, admin) = (fleet.db(0, "a"), issuer.token("--admin").await);
    db.call(&["CREATE TABLE notes (body)"]).token(&admin).executed().await.column();
    for holder in ["one", "two", "one --subject agent", "two --subject agent"] {
        for life in ["1h", "2h"] {
            let token =
                issuer.token(&format!("--db a --expires-in {life} --tenant {holder}")).await;
            let write = db.call(&["INSERT INTO notes VALUES ('x')"]).key("turn-1");
            write.token(&token).executed().await.column();
        }
    }
    let count = db.call(&["SELECT count(*) FROM notes"]).token(&admin);
    assert_eq!(count.executed().await.column(), ["4"]);
}

/// With no subject, a token of another scope may be a renewal or another tenant's.
#[tokio::test]
async fn a_key_under_another_scope_is_neither_applied_again_nor_taken_for_a_repeat() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let (db, admin) = (fleet.db(0, "a.b"), issuer.token("--admin").await);
    db.call(&["CREATE TABLE notes (body)"]).token(&admin).executed().await.column();
    for (holder, is_answered, rows) in [
        ("--db a.b", true, "1"),
        ("--db a.b --expires-in 2h", true, "1"),
        ("--prefix a.", false, "1"),
        // It acts as the database's own tenant, but has another scope.
        ("--admin", false, "1"),
        ("--db a.b", true, "1"),
        ("--db a.b --subject ann", true, "2"),
        ("--prefix a. --subject ann", true, "2"),
    ] {
        let write = db.call(&["INSERT INTO notes VALUES ('x')"]).key("turn-1");
        let reply = write.token(&issuer.token(holder).await).executed().await;
        let count = db.call(&["SELECT count(*) FROM notes"]).token(&admin);
        assert_eq!(count.executed().await.column(), [rows], "{holder}");
        if is_answered {
            reply.column();
        } else {
            assert_eq!(reply.refusal(), (400, "IDEMPOTENCY_KEY_REUSED".into()));
        }
    }
}

#[tokio::test]
async fn a_token_that_is_renewed_with_another_scope_keeps_its_transaction() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let (narrow, wide) = (issuer.token("--db a.b").await, issuer.token("--prefix a.").await);
    let db = fleet.db(0, "a.b");
    let begin = db.stream(None, &["BEGIN", "CREATE TABLE notes (body)"]).token(&narrow);
    let baton = begin.executed().await.baton();
    let commit =
        async |token| db.stream(Some(&baton), &["COMMIT"]).key("k").token(token).executed().await;
    let committed = commit(&wide).await;
    committed.column();
    assert_eq!(commit(&narrow).await.text, committed.text);
}

#[tokio::test]
async fn requests_that_waited_for_a_node_through_a_long_pause_are_not_run() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let mut pooled = Plain::connect(fleet.address(0)).await;
    pooled.send("GET /health HTTP/1.1\r\n\r\n").await;
    assert_eq!(pooled.status().await, Some(200));

    fleet.freeze(0);
    let mut in_backlog = Plain::connect(fleet.address(0)).await;
    let insert = json!({ "type": "execute", "stmt": { "sql": "INSERT INTO notes VALUES ('x')" } });
    let body = json!({ "requests": [insert] }).to_string();
    let headers = format!("Idempotency-Key: one\r\nContent-Length: {}", body.len());
    pooled.send(format!("POST /db/a/v3/pipeline HTTP/1.1\r\n{headers}\r\n\r\n{body}")).await;
    in_backlog.send("DELETE /db/a HTTP/1.1\r\nIdempotency-Key: two\r\n\r\n").await;
    // All that a key's record has to spare, after a request's own time.
    sleep(Duration::from_secs(10)).await;
    fleet.signal(0, Signal::CONT);

    for mut waited in [pooled, in_backlog] {
        assert!(matches!(waited.status().await, Some(503) | None));
        assert_eq!(waited.status().await, None);
    }
    assert!(fleet.db(0, "a").notes().await.is_empty());
}

#[tokio::test]
async fn a_sockets_write_that_waited_through_a_long_pause_is_not_run() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let mut socket = Socket::open(fleet.address(0), "a").await;

    fleet.freeze(0);
    let write = socket.send(execute(0, "INSERT INTO notes VALUES ('x')")).await;
    socket.wire.flush().await.unwrap();
    sleep(Duration::from_secs(10)).await;
    fleet.signal(0, Signal::CONT);

    let refusal = socket.response(write).await.unwrap_err();
    if refusal != "1001" {
        assert_eq!((&*refusal, socket.next().await), ("RETRY", Err(1001)));
    }
    assert!(fleet.db(0, "a").notes().await.is_empty());
}

#[tokio::test]
async fn an_operators_order_that_waited_through_a_long_pause_is_not_carried_out() {
    let fleet = Fleet::start(1).await;
    fleet.operate("tenant suspend a").await.ok();

    fleet.freeze(0);
    let mut orders = Vec::new();
    for path in ["/tenants/a/suspension", "/quarantine/all"] {
        let mut order = Plain::connect(fleet.address(0)).await;
        order.send(format!("DELETE {path} HTTP/1.1\r\n\r\n")).await;
        orders.push(order);
    }
    sleep(Duration::from_secs(10)).await;
    fleet.signal(0, Signal::CONT);

    for mut order in orders {
        let status = order.status().await;
        assert!(matches!(status, Some(503) | None), "{status:?}");
        assert_eq!(order.status().await, None);
    }
    assert_eq!(fleet.get(0, "/tenants").await.json()["tenants"][0]["suspended"], true);
}

#[tokio::test]
async fn an_error_does_not_send_a_long_request_back() {
    let fleet = Fleet::start(1).await;
    let (node, long) = (fleet.address(0), "\x7f".repeat(50_000));
    for call in [
        fleet.db(0, "a").post(json!({ "requests": long }).to_string()),
        Call::new(Method::PUT, node, "/tenants/a/quota").body(json!({ "bytes": long }).to_string()),
        Call::get(node, &format!("/db/{}", "!".repeat(50_000))),
    ] {
        let reply = call.executed().await;
        assert!(reply.status == 400 && reply.bytes.len() < 4000, "{}", reply.bytes.len());
    }
}

#[tokio::test]
async fn strangers_who_hold_all_that_connections_may_get_no_tenants_long_request_cut() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys_and_flags(1, &issuer, &["--memory-mb=256"]).await;
    let mut strangers = Vec::new();
    for _ in 0..200 {
        let mut stranger = Plain::connect(fleet.address(0)).await;
        // HTTP/2's preface, its settings, and a head that does not end.
        stranger.send(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await;
        _ = stranger.0.write_all(b"\0\0\x01\x01\0\0\0\0\x01\x82").await;
        strangers.push(stranger);
    }
    let (token, body) = (issuer.token("--db a").await, r#"{"requests":[]}"#);
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: 20000");
    for _ in 0..10 {
        let mut calm = Plain::connect(fleet.address(0)).await;
        calm.send(format!("POST /db/a/v3/pipeline HTTP/1.1\r\n{headers}\r\n\r\n{body:20000}"))
            .await;
        assert_eq!(calm.status().await, Some(200));
    }
}

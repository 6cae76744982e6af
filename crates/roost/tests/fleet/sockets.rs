//! Hrana over WebSocket.

use std::time::Duration;

use futures::{SinkExt, StreamExt};
use rustix::process::Signal;
use serde_json::json;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::harness::{Call, Fleet, Issuer, Socket, execute, until};

fn insert(body: impl std::fmt::Display) -> String {
    format!("INSERT INTO notes VALUES ('{body}')")
}

async fn with_notes(size: usize) -> Fleet {
    let fleet = Fleet::start(size).await;
    fleet.db(0, "a").create_notes().await;
    fleet
}

/// Sends a lone `BEGIN` whose close arrives `delay` after the node has the owner's reply, but before the pong.
async fn is_a_begin_with_a_slow_close_refused(socket: &mut Socket, delay: Duration) -> bool {
    let begin = socket.send(execute(0, "BEGIN")).await;
    socket.wire.flush().await.unwrap();
    socket.send(json!({"type": "close_stream", "stream_id": 0})).await;
    assert!(socket.wire.next().await.unwrap().unwrap().is_ping());
    tokio::time::sleep(delay).await;
    let begun = socket.response(begin).await;
    begun.inspect_err(|code| assert_eq!(*code, "STATEMENT_WITHOUT_EFFECT")).is_err()
}

#[tokio::test]
async fn the_answer_to_a_lone_begin_waits_for_a_close_that_is_on_its_way() {
    let fleet = with_notes(1).await;
    let mut socket = Socket::open(fleet.address(0), "a").await;
    // This shows the node that the client answers pings.
    socket.run(1, "BEGIN").await.unwrap();
    socket.run(1, "ROLLBACK").await.unwrap();
    assert!(is_a_begin_with_a_slow_close_refused(&mut socket, Duration::from_secs(1)).await);
    socket.ask(json!({"type": "open_stream", "stream_id": 2})).await.unwrap();
    socket.run(2, "SELECT 1").await.unwrap();
}

#[tokio::test]
async fn a_lone_begin_fails_by_itself_however_slow_its_sockets_first_pong_is() {
    let fleet = with_notes(1).await;
    for delay in [Duration::ZERO, Duration::from_secs(1)] {
        let mut socket = Socket::open(fleet.address(0), "a").await;
        assert!(is_a_begin_with_a_slow_close_refused(&mut socket, delay).await);
        socket.ask(json!({"type": "open_stream", "stream_id": 2})).await.unwrap();
        socket.run(2, "SELECT 1").await.unwrap();
    }
}

#[tokio::test]
async fn every_kind_of_request_is_answered() {
    let fleet = with_notes(1).await;
    let mut socket = Socket::open(fleet.address(0), "a").await;
    assert_eq!(socket.hello(None).await["type"], "hello_ok");
    let stored = json!({"sql_id": 7, "args": [{"type": "text", "value": "ü\n"}]});
    let steps = json!([
        {"stmt": stored},
        {"stmt": {"sql_id": 8}},
        {"stmt": {"sql": "SELECT body FROM notes"}, "condition": {"type": "error", "step": 1}},
    ]);
    let requests = [
        json!({"type": "store_sql", "sql_id": 7, "sql": "INSERT INTO notes VALUES (?)"}),
        json!({"type": "describe", "stream_id": 0, "sql_id": 7}),
        json!({"type": "sequence", "stream_id": 0, "sql": "BEGIN; DELETE FROM notes"}),
        json!({"type": "batch", "stream_id": 0, "batch": {"steps": steps}}),
        json!({"type": "get_autocommit", "stream_id": 0}),
        json!({"type": "open_cursor", "stream_id": 0, "cursor_id": 3, "batch": {"steps": steps}}),
        // It is closed before the requests that use it have run.
        json!({"type": "close_sql", "sql_id": 7}),
        json!({"type": "fetch_cursor", "cursor_id": 3, "max_count": 4}),
        json!({"type": "fetch_cursor", "cursor_id": 3, "max_count": 100}),
        json!({"type": "close_cursor", "cursor_id": 3}),
        execute(0, "COMMIT"),
        json!({"type": "close_stream", "stream_id": 0}),
    ];
    let (mut ids, mut responses) = (Vec::new(), Vec::new());
    for request in &requests {
        ids.push(socket.send(request.clone()).await);
    }
    for (request, id) in requests.iter().zip(ids) {
        let response = socket.response(id).await.unwrap();
        assert_eq!(response["type"], request["type"]);
        responses.push(response);
    }
    assert_eq!(responses[1]["result"]["params"].as_array().unwrap().len(), 1);
    assert_eq!(responses[3]["result"]["step_errors"][1]["code"], "SQL_NOT_FOUND");
    assert_eq!(responses[4]["is_autocommit"], false);
    let kinds = |at: usize| {
        let entries = responses[at]["entries"].as_array().unwrap();
        json!([
            entries.iter().map(|entry| &entry["type"]).collect::<Vec<_>>(),
            responses[at]["done"]
        ])
    };
    assert_eq!(kinds(7), json!([["step_begin", "step_end", "step_error", "step_begin"], false]));
    assert_eq!(kinds(8), json!([["row", "row", "step_end"], true]));
    assert_eq!(socket.run(1, "SELECT body FROM notes").await.unwrap(), ["ü\n", "ü\n"]);
    assert_eq!(socket.run(0, "SELECT 1").await.unwrap_err(), "STREAM_CLOSED");
}

#[tokio::test]
async fn pipelined_writes_keep_their_order_and_share_commits() {
    let fleet = with_notes(1).await;
    let mut socket = Socket::open(fleet.address(0), "a").await;
    let (bodies, mut ids): (Vec<_>, _) = ((0..3000).map(|n| n.to_string()).collect(), Vec::new());
    for body in &bodies {
        ids.push(socket.send(execute(0, &insert(body))).await);
    }
    for id in ids {
        socket.response(id).await.unwrap();
    }
    assert_eq!(fleet.db(0, "a").notes().await, bodies);
    assert!(fleet.get(0, "/db/a").await.json()["txid"].as_u64().unwrap() < 1000);
}

#[tokio::test]
async fn a_stream_that_waits_its_turn_holds_up_no_other() {
    let fleet = with_notes(1).await;
    let mut socket = Socket::open(fleet.address(0), "a").await;
    socket.run(0, "BEGIN IMMEDIATE").await.unwrap();
    let second = socket.send(execute(1, &insert("second"))).await;
    socket.run(0, &insert("first")).await.unwrap();
    socket.run(0, "COMMIT").await.unwrap();
    socket.response(second).await.unwrap();
    assert_eq!(fleet.db(0, "a").notes().await, ["first", "second"]);
}

#[tokio::test]
async fn a_failover_is_a_delay_but_an_open_transaction_is_lost() {
    let mut fleet = with_notes(3).await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let mut socket = Socket::open(fleet.address(other), "a").await;
    socket.run(0, &insert("before")).await.unwrap();
    socket.run(1, "BEGIN").await.unwrap();
    socket.run(1, &insert("lost")).await.unwrap();

    fleet.kill_and_wipe(owner).await;
    socket.run(0, &insert("after")).await.unwrap();
    for sql in [&insert("not in autocommit"), "COMMIT"] {
        assert_eq!(socket.run(1, sql).await.unwrap_err(), "TRANSACTION_LOST");
    }
    assert_eq!(socket.run(1, "SELECT body FROM notes").await.unwrap(), ["before", "after"]);
}

#[tokio::test]
async fn a_socket_that_breaks_lets_go_of_its_transactions() {
    let fleet = with_notes(2).await;
    let (_, other) = fleet.owner_and_other("a").await;
    // Were they left to time out, these would soon be all that a database may have.
    for _ in 0..150 {
        let mut socket = Socket::open(fleet.address(other), "a").await;
        socket.run(0, "BEGIN").await.unwrap();
    }
}

#[tokio::test]
async fn a_drain_lets_a_transaction_end_and_then_says_farewell() {
    let mut fleet = with_notes(2).await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let mut idle = Socket::open(fleet.address(other), "a").await;
    let mut busy = Socket::open(fleet.address(other), "a").await;
    busy.run(0, "BEGIN").await.unwrap();
    busy.run(0, &insert("kept")).await.unwrap();

    fleet.signal(other, Signal::TERM);
    assert_eq!(idle.next().await, Err(1001));
    busy.run(0, "COMMIT").await.unwrap();
    assert_eq!(busy.next().await, Err(1001));
    drop((idle, busy));
    assert!(fleet.exits_cleanly(other).await);
    assert_eq!(fleet.db(owner, "a").notes().await, ["kept"]);
}

#[tokio::test]
async fn a_client_that_breaks_the_protocol_is_told_how() {
    let fleet = with_notes(1).await;
    let request = |request| json!({"type": "request", "request_id": 9, "request": request});
    let reopen = request(json!({"type": "open_stream", "stream_id": 0})).to_string();
    for (is_greeted, message, code) in [
        (false, Message::text(reopen.clone()), 1002),
        (false, Message::text(" ".repeat(20_000)), 1009),
        (true, Message::text(reopen), 1002),
        (true, Message::text(r#"{"type": "goodbye"}"#), 1007),
        (true, Message::binary(vec![1]), 1003),
        (true, Message::text(" ".repeat((32 << 20) + 1)), 1009),
    ] {
        let mut socket = match is_greeted {
            true => Socket::open(fleet.address(0), "a").await,
            false => Socket::connect(fleet.address(0), "a").await,
        };
        socket.wire.send(message).await.unwrap();
        assert_eq!(socket.next().await, Err(code));
    }

    let handshake = || {
        let call = Call::get(fleet.address(0), "/db/a/").header("Upgrade", "websocket");
        call.header("Sec-WebSocket-Key", "AAAAAAAAAAAAAAAAAAAAAA==")
            .header("Sec-WebSocket-Version", "13")
    };
    let unknown = handshake().header("Sec-WebSocket-Protocol", "chat").send().await;
    assert_eq!(unknown.refusal(), (400, "BAD_HEADER".into()));
    let foreign = handshake().header("Origin", "https://example.com").send().await;
    assert_eq!(foreign.refusal(), (403, "FORBIDDEN".into()));
}

#[tokio::test]
async fn large_messages_pass_both_ways() {
    let fleet = with_notes(1).await;
    let mut socket = Socket::open(fleet.address(0), "a").await;
    let text = "0123456789ü".repeat(500_000);
    let stmt = json!({"sql": "SELECT ?", "args": [{"type": "text", "value": text}]});
    let response = socket.ask(json!({"type": "execute", "stream_id": 0, "stmt": stmt})).await;
    assert!(response.unwrap()["result"]["rows"][0][0]["value"] == text);
}

#[tokio::test]
async fn a_socket_can_do_only_what_its_latest_token_allows() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let mut stranger = Socket::connect(fleet.address(0), "a").await;
    let answer = stranger.hello(Some(&issuer.token("--db b").await)).await;
    assert_eq!((&answer["error"]["code"], stranger.next().await), (&json!("FORBIDDEN"), Err(1008)));

    let mut socket = Socket::connect(fleet.address(0), "a").await;
    let renew = async |socket: &mut Socket, flags: &str| {
        let token = issuer.token(&format!("--db a {flags}")).await;
        assert_eq!(socket.hello(Some(&token)).await["type"], "hello_ok");
    };
    renew(&mut socket, "--expires-in 1h").await;
    for stream in 0..3 {
        socket.ask(json!({"type": "open_stream", "stream_id": stream})).await.unwrap();
    }
    socket.run(0, "CREATE TABLE notes (body)").await.unwrap();
    socket.run(0, "BEGIN").await.unwrap();

    renew(&mut socket, "--expires-in 3s").await;
    let has_expired = async || socket.run(1, "SELECT 'a'").await == Err("TOKEN_EXPIRED".into());
    until("the token to expire", has_expired).await;
    renew(&mut socket, "--expires-in 2h").await;
    socket.run(0, &insert("kept")).await.unwrap();
    socket.run(0, "COMMIT").await.unwrap();

    socket.run(0, "BEGIN").await.unwrap();
    socket.run(0, &insert("lost")).await.unwrap();
    renew(&mut socket, "--read-only").await;
    assert_eq!(socket.run(0, "COMMIT").await.unwrap_err(), "BATON_INVALID");
    assert_eq!(socket.run(2, &insert("refused")).await.unwrap_err(), "SQLITE_READONLY");
    assert_eq!(socket.run(2, "SELECT body FROM notes").await.unwrap(), ["kept"]);
}

#[tokio::test]
async fn a_socket_with_no_token_can_make_the_node_hold_next_to_nothing() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let mut stranger = Socket::connect(fleet.address(0), "a").await;
    // Nearly all that a hello may have, and then pings, whose pongs have to be kept too.
    let unfinished = Frame::message(vec![b' '; 16_000], OpCode::Data(Data::Text), false);
    stranger.wire.feed(Message::Frame(unfinished)).await.unwrap();
    for _ in 0..100 {
        stranger.wire.feed(Message::Ping(vec![0; 125].into())).await.unwrap();
    }
    stranger.wire.flush().await.unwrap();
    while let Some(Ok(message)) = stranger.wire.next().await {
        if let Message::Close(Some(farewell)) = message {
            return assert_eq!(farewell.reason, "too much came before a hello");
        }
    }
    panic!("there was no farewell");
}

#[tokio::test]
async fn a_message_that_its_node_can_never_hold_is_not_told_to_come_again() {
    let fleet = Fleet::start_with_flags(1, &["--memory-mb=256", "--cache-mb=128"]).await;
    let mut socket = Socket::open(fleet.address(0), "a").await;
    socket.wire.send(Message::text(" ".repeat(31 << 20))).await.unwrap();
    assert_eq!(socket.next().await, Err(1009));
}

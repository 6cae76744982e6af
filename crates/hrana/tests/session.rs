//! What a socket does about calls that fail, and about its bounds.

use roost_hrana::socket::{Call, ClientMessage, CloseCode, Farewell, Refusal, Session};
use serde_json::{Value, json};

/// A session with stream 0 open.
fn session() -> Session {
    let mut session = Session::default();
    send(&mut session, json!({"type": "open_stream", "stream_id": 0})).unwrap();
    session.poll_answer().unwrap();
    session
}

fn send(session: &mut Session, request: Value) -> Result<(), Farewell> {
    let text = json!({"type": "request", "request_id": 0, "request": request}).to_string();
    let Ok(ClientMessage::Request(id, request)) = ClientMessage::parse(&text) else { panic!() };
    session.handle_request(id, request)
}

fn execute(session: &mut Session, sql: &str) {
    send(session, json!({"type": "execute", "stream_id": 0, "stmt": {"sql": sql}})).unwrap();
}

/// The baton `held` is one that holds a transaction.
fn answer(session: &mut Session, call: &Call, baton: Option<&str>) {
    let count = body(call)["requests"].as_array().unwrap().len();
    let results = vec![json!({"type": "ok", "response": {"type": "execute"}}); count];
    let reply = json!({"baton": baton, "results": results}).to_string();
    session.handle_outcome(call.stream, Ok(reply.into()), |baton| baton == "held");
}

fn body(call: &Call) -> Value {
    serde_json::from_slice(&call.body).unwrap()
}

/// The code of each error, and the type of each response.
fn answers(session: &mut Session) -> Vec<String> {
    let answers = std::iter::from_fn(|| session.poll_answer());
    let gist = |answer: Value| {
        answer["error"]["code"].as_str().or(answer["response"]["type"].as_str()).unwrap().to_owned()
    };
    answers.map(|answer| gist(serde_json::from_slice(&answer).unwrap())).collect()
}

fn in_transaction() -> Session {
    let mut session = session();
    execute(&mut session, "BEGIN");
    let call = session.poll_call().unwrap();
    answer(&mut session, &call, Some("held"));
    answers(&mut session);
    session
}

fn assert_releases(session: &mut Session) {
    let call = session.poll_call().unwrap();
    assert_eq!(body(&call), json!({"baton": "held", "requests": [{"type": "close"}]}));
    answer(session, &call, None);
    assert!(call.is_release && session.poll_call().is_none() && session.is_quiet());
}

#[test]
fn a_stream_that_is_opened_with_its_first_statement_is_answered_with_it_and_once() {
    for fails in [false, true] {
        let mut session = Session::default();
        send(&mut session, json!({"type": "open_stream", "stream_id": 0})).unwrap();
        execute(&mut session, "SELECT 1");
        let call = session.poll_call().unwrap();
        assert!(session.poll_answer().is_none());
        execute(&mut session, "SELECT 2");
        if fails {
            session.handle_outcome(call.stream, Err(Refusal::new("RETRY", "")), |_| false);
            assert!(session.poll_call().is_none());
            assert_eq!(answers(&mut session), ["open_stream", "RETRY", "STREAM_CLOSED"]);
        } else {
            answer(&mut session, &call, Some("free"));
            let call = session.poll_call().unwrap();
            answer(&mut session, &call, Some("free"));
            assert_eq!(answers(&mut session), ["open_stream", "execute", "execute"]);
        }
    }
}

#[test]
fn nothing_runs_behind_a_begin_that_was_not_answered() {
    for code in ["RETRY", "OVERLOADED", "OUTCOME_UNKNOWN"] {
        let mut session = session();
        execute(&mut session, "BEGIN");
        let call = session.poll_call().unwrap();
        execute(&mut session, "DELETE FROM t");
        session.handle_outcome(call.stream, Err(Refusal::new(code, "")), |_| false);
        assert!(session.poll_call().is_none());
        assert_eq!(answers(&mut session), [code, "STREAM_CLOSED"]);
    }
}

#[test]
fn a_call_that_fails_ends_its_transaction_and_its_stream_still_closes() {
    let mut session = in_transaction();
    execute(&mut session, "COMMIT");
    send(&mut session, json!({"type": "close_stream", "stream_id": 0})).unwrap();
    let call = session.poll_call().unwrap();
    session.handle_outcome(call.stream, Err(Refusal::new("OVERLOADED", "")), |_| false);
    assert_releases(&mut session);
    assert_eq!(answers(&mut session), ["OVERLOADED", "close_stream"]);
}

#[test]
fn a_closing_socket_answers_what_has_begun_and_refuses_the_rest() {
    let mut session = in_transaction();
    execute(&mut session, "DELETE FROM t");
    let call = session.poll_call().unwrap();
    execute(&mut session, "COMMIT");
    session.abandon();
    answer(&mut session, &call, Some("held"));
    assert_releases(&mut session);
    assert_eq!(answers(&mut session), ["RETRY", "execute"]);
}

#[test]
fn a_closing_socket_blames_a_begin_only_if_nothing_but_a_close_was_behind_it() {
    for (behind, expected) in
        [(Some("COMMIT"), &["RETRY", "execute"][..]), (None, &["STATEMENT_WITHOUT_EFFECT"])]
    {
        let mut session = session();
        execute(&mut session, "BEGIN");
        let call = session.poll_call().unwrap();
        behind.into_iter().for_each(|sql| execute(&mut session, sql));
        send(&mut session, json!({"type": "close_stream", "stream_id": 0})).unwrap();
        session.abandon();
        let place = json!({"request": 0, "step": 0});
        let reply = json!({
            "baton": "held",
            "unkept": {"state": "transaction", "place": place, "has_committed": false},
            "results": [{"type": "ok", "response": {"type": "execute"}}],
        });
        session.handle_outcome(call.stream, Ok(reply.to_string().into()), |_| true);
        assert_eq!(answers(&mut session), expected);
    }
}

#[test]
fn a_stream_that_holds_nothing_closes_without_a_call() {
    let mut session = session();
    execute(&mut session, "SELECT 1");
    let call = session.poll_call().unwrap();
    answer(&mut session, &call, Some("free"));
    send(&mut session, json!({"type": "close_stream", "stream_id": 0})).unwrap();
    assert!(session.poll_call().is_none());
    assert_eq!(answers(&mut session), ["execute", "close_stream"]);
    assert_eq!(session.memory_bytes(), 0);
}

#[test]
fn a_cursor_that_is_left_unread_is_forgotten() {
    let mut session = session();
    let open =
        json!({"type": "open_cursor", "stream_id": 0, "cursor_id": 0, "batch": {"steps": []}});
    send(&mut session, open).unwrap();
    let call = session.poll_call().unwrap();
    session.handle_outcome(call.stream, Ok("{\"baton\":\"free\"}\n{}\n{}\n".into()), |_| false);
    for periods in [1, 1, 2] {
        (0..periods).for_each(|_| session.expire_cursors());
        send(&mut session, json!({"type": "fetch_cursor", "cursor_id": 0, "max_count": 1}))
            .unwrap();
        assert!(session.poll_call().is_none());
    }
    let fetched = "fetch_cursor";
    assert_eq!(answers(&mut session), ["open_cursor", fetched, fetched, "CURSOR_CLOSED"]);
}

#[test]
fn streams_requests_and_stored_sql_are_bounded() {
    let mut session = session();
    for id in 1..=256 {
        send(&mut session, json!({"type": "open_stream", "stream_id": id})).unwrap();
    }
    assert_eq!(answers(&mut session)[254..], ["open_stream", "TOO_MANY_STREAMS"]);

    for id in 0..2 {
        let store = json!({"type": "store_sql", "sql_id": id, "sql": " ".repeat(1 << 20)});
        send(&mut session, store).unwrap();
    }
    assert_eq!(answers(&mut session), ["store_sql", "SQL_STORE_TOO_LARGE"]);
    let steps = vec![json!({"stmt": {"sql_id": 0}}); 100_000];
    let bomb = json!({"type": "batch", "stream_id": 0, "batch": {"steps": steps}});
    assert_eq!(send(&mut session, bomb).unwrap_err().code, CloseCode::TooLarge);

    for _ in 0..1024 {
        assert!(session.has_room());
        execute(&mut session, "SELECT 1");
    }
    assert!(!session.has_room());
}

#[test]
fn the_close_of_a_provisional_transaction_succeeds_only_if_its_owner_says_so() {
    let closed = |result| Ok(json!({"baton": null, "results": [result]}).to_string().into());
    for (outcome, told) in [
        (closed(json!({"type": "ok", "response": {"type": "close"}})), "close_stream"),
        (closed(json!({"type": "error", "error": {}})), "TRANSACTION_LOST"),
        (Err(Refusal::new("RETRY", "")), "TRANSACTION_LOST"),
    ] {
        let mut session = session();
        execute(&mut session, "BEGIN IMMEDIATE");
        let call = session.poll_call().unwrap();
        let results = [json!({"type": "ok", "response": {"type": "execute"}})];
        let begun = json!({"baton": "held", "notice": "provisional", "results": results});
        session.handle_outcome(call.stream, Ok(begun.to_string().into()), |_| true);
        send(&mut session, json!({"type": "close_stream", "stream_id": 0})).unwrap();
        let call = session.poll_call().unwrap();
        assert_eq!(answers(&mut session), ["execute"]);
        session.handle_outcome(call.stream, outcome, |_| false);
        assert!(session.poll_call().is_none());
        assert_eq!(answers(&mut session), [told]);
    }
}

#[test]
fn the_close_of_a_provisional_transaction_fails_even_after_a_statement_has_told_of_its_loss() {
    let mut session = session();
    execute(&mut session, "SELECT 1");
    let call = session.poll_call().unwrap();
    let results = [json!({"type": "error", "error": {"code": "TRANSACTION_LOST"}})];
    let lost = json!({"baton": "lost", "notice": "provisional", "results": results});
    session.handle_outcome(call.stream, Ok(lost.to_string().into()), |_| false);
    send(&mut session, json!({"type": "close_stream", "stream_id": 0})).unwrap();
    assert!(session.poll_call().is_none());
    assert_eq!(answers(&mut session), ["TRANSACTION_LOST"; 2]);
}

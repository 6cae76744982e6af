//! The clients against a scripted node, over real sockets.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::history::{Failure, Op, Outcome, Role};

/// One pipeline as the node received it.
#[derive(Clone, Debug, PartialEq)]
struct Received {
    key: Option<String>,
    body: String,
}

/// Given all that has arrived, chooses the status and results for the last of it.
type Script = fn(&[Received]) -> (u16, Value);

const NO_REPLY: u16 = 0;

type Log = Arc<Mutex<Vec<Received>>>;

/// Sends a second of writes to one database, which wakes first.
fn run_against(write: &str, script: Script) -> (History, Vec<Received>) {
    run_with_clients("", write, script)
}

/// `clients` is the workload's `[clients]` table. The database's home is the second node.
fn run_with_clients(clients: &str, write: &str, script: Script) -> (History, Vec<Received>) {
    let workload = Workload::parse(&format!(
        "name = 'test'\nseed = 1\nwarmup_s = 0\nduration_s = 1\nfleet.nodes = 2\n\
         [clients]\n{clients}\n\
         [[group]]\nname = 'one'\nstored = 1\nactive = 1\nwrites_per_s = 50\nwrite_mix.{write} = 1\n\
         size_kb = {{ min = 20, median = 20, max = 20 }}\n\
         payload_bytes = {{ min = 100, median = 200, max = 400 }}"
    ));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let log = Log::default();
    let start_node = |name: &'static str| {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, log) = (listener.local_addr().unwrap(), log.clone());
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(name, socket, script, log.clone()));
            }
        });
        Node { name: name.into(), address }
    };

    let nodes = ["a", "b"].map(start_node).into();
    let options = Options {
        nodes,
        tokens: Tokens::default(),
        start: Instant::now(),
        part: Part::WHOLE,
        threads: Some(2),
    };
    let history = run(&workload.unwrap(), &options, &Progress::default()).unwrap();
    (history, log.lock().unwrap().clone())
}

async fn serve(name: &'static str, socket: TcpStream, script: Script, log: Log) -> Result<()> {
    socket.set_nodelay(true)?;
    let mut connection = h2::server::handshake(socket).await?;
    while let Some((request, mut sender)) = connection.accept().await.transpose()? {
        let log = log.clone();
        tokio::spawn(async move {
            let wants_route = request.headers().contains_key("roost-route");
            let key = request.headers().get("idempotency-key");
            let key = key.map(|key| key.to_str().unwrap().to_owned());
            let (mut stream, mut body) = (request.into_body(), String::new());
            while let Some(chunk) = stream.data().await.transpose()? {
                stream.flow_control().release_capacity(chunk.len())?;
                body.push_str(std::str::from_utf8(&chunk)?);
            }
            let (status, results) = if body.is_empty() {
                (200, Value::Null)
            } else {
                let mut log = log.lock().unwrap();
                log.push(Received { key, body });
                script(&log)
            };
            if status == NO_REPLY {
                std::future::pending::<()>().await;
            }
            let mut response = http::Response::builder().status(status).body(())?;
            if wants_route {
                response.headers_mut().insert("roost-route", format!("{name} b").try_into()?);
            }
            let reply = Bytes::from(json!({"baton": "b", "results": results}).to_string());
            anyhow::Ok(sender.send_response(response, false)?.send_data(reply, true)?)
        });
    }
    Ok(())
}

/// Results that are well formed for the last pipeline.
fn success(log: &[Received]) -> (u16, Value) {
    success_from("b", log)
}

fn success_from(owner: &str, log: &[Received]) -> (u16, Value) {
    let one = json!({"type": "integer", "value": "1"});
    let head = json!({"rows": [[one, one, one, {"type": "text", "value": owner}, one]]});
    let ok = |result: &Value| json!({"type": "ok", "response": {"result": result}});
    if log.last().unwrap().body.contains(r#""batch""#) {
        (200, json!([ok(&json!({"step_results": [head, head, head, null]}))]))
    } else {
        (200, json!([ok(&head), ok(&head)]))
    }
}

fn times_last_was_sent(log: &[Received]) -> usize {
    log.iter().filter(|received| Some(*received) == log.last()).count()
}

#[test]
fn a_write_is_sent_again_to_another_node_with_the_same_key_and_bytes() {
    let (history, log) = run_against("append", |log| match times_last_was_sent(log) {
        1 if log.last().unwrap().key.is_some() => (504, Value::Null),
        _ => success(log),
    });
    let database = &history.databases[0];
    let writes = database.requests.iter().filter(|request| request.op.is_write()).count();
    assert_eq!(log.iter().filter(|received| received.key.is_some()).count(), 2 * writes);
    assert_eq!(database.failed_attempts.len(), writes);
    for failed in &database.failed_attempts {
        let outcome = database.requests[failed.request as usize].outcome;
        assert!(matches!(outcome, Outcome::Answered { node, owner: 1, .. } if node != failed.node));
        assert_eq!((failed.failure, failed.commits), (Failure::OutcomeUnknown, true));
    }
}

#[test]
fn a_lost_transaction_starts_over_under_new_keys() {
    let (history, log) = run_against("interactive", |log| {
        let is_commit = |one: &Received| one.body.contains("COMMIT") && !one.body.contains("batch");
        if log.iter().position(is_commit) == Some(log.len() - 1) {
            let error = json!({"message": "lost", "code": "TRANSACTION_LOST"});
            return (200, json!([{"type": "error", "error": error}]));
        }
        success(log)
    });
    let database = &history.databases[0];
    let count = |op| database.requests.iter().filter(|request| request.op == op).count();
    assert_eq!(count(Op::Head), count(Op::Interactive) + database.failed_attempts.len());
    assert!(database.requests.iter().all(|request| request.seen().is_some()));
    let keys: Vec<_> = log.iter().filter_map(|received| received.key.as_ref()).collect();
    assert_eq!(keys.iter().collect::<std::collections::BTreeSet<_>>().len(), keys.len());
}

#[test]
fn a_reply_from_an_unknown_owner_is_invalid() {
    let (history, _) = run_against("append", |log| success_from("stranger", log));
    let database = &history.databases[0];
    assert!(database.requests.iter().all(|request| request.outcome == Outcome::Invalid));
    assert!(database.complaints[0].text.contains("stranger"));
}

#[test]
fn a_server_error_is_recorded_and_not_tried_again() {
    let (history, log) = run_against("append", |_| (500, Value::Null));
    let database = &history.databases[0];
    assert_eq!(log.len(), database.requests.len());
    assert!(database.requests.iter().all(|request| request.outcome == Outcome::Invalid));
    assert_eq!(database.requests[0].role, Role::Wake);
    assert!(database.complaints[0].text.starts_with("500"));
}

#[test]
fn routed_clients_go_to_the_home_once_a_reply_has_named_it() {
    for (clients, expected) in [("routed = true", vec![1]), ("", vec![0, 1])] {
        let (history, _) = run_with_clients(clients, "append", success);
        let nodes =
            history.databases[0].requests[1..].iter().map(|request| match request.outcome {
                Outcome::Answered { node, .. } => node,
                other => panic!("{other:?}"),
            });
        assert_eq!(Vec::from_iter(std::collections::BTreeSet::from_iter(nodes)), expected);
    }
}

#[test]
fn an_attempt_lasts_as_long_as_the_workload_says() {
    let (history, _) = run_with_clients("attempt_s = 3.5", "append", |log| match log.len() {
        1 => (NO_REPLY, Value::Null),
        _ => success(log),
    });
    let database = &history.databases[0];
    let failed = &database.failed_attempts[0];
    assert_eq!(failed.failure, Failure::TimedOut);
    assert!(failed.ended.since(database.requests[0].due).as_secs_f64() >= 3.5);
}

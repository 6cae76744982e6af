//! One stream of a WebSocket, whose calls go straight to the engine.

use std::sync::Arc;

use roost_engine::baton_holds_connection;
use roost_hrana::socket::{ClientMessage, MissedPong, Refusal, Session};
use serde_json::{Value, json};

use crate::harness::{TestDatabase, execute, offload, outcome};

pub struct Socket {
    pub db: Arc<TestDatabase>,
    session: Session,
    stream: i32,
    /// What becomes of each of its pings.
    pub missed_pong: Option<MissedPong>,
}

impl Socket {
    pub fn new(db: &Arc<TestDatabase>) -> Self {
        let mut socket =
            Self { db: db.clone(), session: Session::default(), stream: 0, missed_pong: None };
        socket.push(json!({"type": "open_stream"}));
        socket.session.poll_answer();
        socket
    }

    /// Closes its stream, and opens another.
    pub async fn reopen(&mut self) {
        self.send(&[json!({"type": "close_stream"})], 1).await;
        self.stream += 1;
        self.send(&[json!({"type": "open_stream"})], 1).await;
    }

    /// As [`Self::send`], with each outcome in the form of [`outcome`].
    pub async fn all(&mut self, sql: &[&str], per_call: usize) -> Vec<String> {
        let requests = Vec::from_iter(sql.iter().map(|sql| execute(sql)));
        self.send(&requests, per_call).await.iter().map(outcome).collect()
    }

    /// The client sends them all without reading an answer. They reach the node `per_call` at a time.
    pub async fn send(&mut self, requests: &[Value], per_call: usize) -> Vec<Value> {
        for arrived in requests.chunks(per_call) {
            arrived.iter().for_each(|request| self.push(request.clone()));
            self.make_calls(&[]).await;
        }
        self.answers()
    }

    /// `meanwhile` reaches the node while the call for `requests` is under way.
    pub async fn send_during(&mut self, requests: &[Value], meanwhile: &[Value]) -> Vec<Value> {
        requests.iter().for_each(|request| self.push(request.clone()));
        self.make_calls(meanwhile).await;
        self.answers()
    }

    async fn make_calls(&mut self, mut meanwhile: &[Value]) {
        while let Some(call) = self.session.poll_call() {
            std::mem::take(&mut meanwhile).iter().for_each(|request| self.push(request.clone()));
            let body = serde_json::from_slice(&call.body).unwrap();
            let request = self.db.parse(call.endpoint, &body);
            let outcome = self.db.opened.execute(&request, self.db.new_key(), &offload).await;
            let outcome = outcome.map(|executed| self.db.publish(executed));
            let outcome = outcome.map_err(|error| Refusal::new("RETRY", error.to_string()));
            if let Some(missed) = self.missed_pong.filter(|_| call.may_precede_close) {
                self.session.handle_missed_pong(call.stream, missed);
            }
            self.session.handle_outcome(call.stream, outcome, baton_holds_connection);
        }
    }

    fn answers(&mut self) -> Vec<Value> {
        let answers = std::iter::from_fn(|| self.session.poll_answer());
        answers.map(|answer| serde_json::from_slice(&answer).unwrap()).collect()
    }

    fn push(&mut self, mut request: Value) {
        request["stream_id"] = self.stream.into();
        let text = json!({"type": "request", "request_id": 0, "request": request}).to_string();
        let Ok(ClientMessage::Request(id, request)) = ClientMessage::parse(&text) else {
            panic!("{text} is no request");
        };
        self.session.handle_request(id, request).unwrap();
    }
}

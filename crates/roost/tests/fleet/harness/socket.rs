//! Hrana over somebody else's WebSocket, one message at a time.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};
use tokio_tungstenite::{WebSocketStream, client_async};

use super::PATIENCE;

pub struct Socket {
    pub wire: WebSocketStream<TcpStream>,
    next_id: u64,
    /// Responses that came before they were asked for.
    early: BTreeMap<u64, Value>,
}

pub fn execute(stream: i32, sql: &str) -> Value {
    json!({"type": "execute", "stream_id": stream, "stmt": {"sql": sql}})
}

impl Socket {
    pub async fn connect(node: SocketAddr, name: &str) -> Self {
        Self::connect_with(node, name, &[]).await
    }

    pub async fn connect_with(node: SocketAddr, name: &str, headers: &[(&str, &str)]) -> Self {
        let request = ClientRequestBuilder::new(format!("ws://{node}/db/{name}/").parse().unwrap());
        let request = request.with_sub_protocol("hrana3-protobuf").with_sub_protocol("hrana3");
        let request =
            headers.iter().fold(request, |it, &(name, value)| it.with_header(name, value));
        let connection = TcpStream::connect(node).await.unwrap();
        let (wire, reply) = client_async(request, connection).await.unwrap();
        assert_eq!(reply.headers()["sec-websocket-protocol"], "hrana3");
        Self { wire, next_id: 0, early: BTreeMap::new() }
    }

    /// Greeted, and with streams 0 and 1 open.
    pub async fn open(node: SocketAddr, name: &str) -> Self {
        Self::connect(node, name).await.greeted().await
    }

    pub async fn greeted(mut self) -> Self {
        assert_eq!(self.hello(None).await["type"], "hello_ok");
        for stream in 0..2 {
            self.ask(json!({"type": "open_stream", "stream_id": stream})).await.unwrap();
        }
        self
    }

    pub async fn hello(&mut self, token: Option<&str>) -> Value {
        let hello = json!({"type": "hello", "jwt": token}).to_string();
        self.wire.send(hello.into()).await.unwrap();
        self.next().await.unwrap()
    }

    /// It is only buffered, so that all leave together when a response is waited for.
    pub async fn send(&mut self, request: Value) -> u64 {
        self.next_id += 1;
        let message = json!({"type": "request", "request_id": self.next_id, "request": request});
        self.wire.feed(message.to_string().into()).await.unwrap();
        self.next_id
    }

    /// The error is its code, or the code that the socket was closed with first.
    pub async fn response(&mut self, id: u64) -> Result<Value, String> {
        while !self.early.contains_key(&id) {
            let message = self.next().await.map_err(|code| code.to_string())?;
            self.early.insert(message["request_id"].as_u64().unwrap(), message);
        }
        let mut message = self.early.remove(&id).unwrap();
        match message["error"]["code"].as_str() {
            Some(code) => Err(code.to_owned()),
            None => Ok(message["response"].take()),
        }
    }

    pub async fn ask(&mut self, request: Value) -> Result<Value, String> {
        let id = self.send(request).await;
        self.response(id).await
    }

    /// The first column of the statement's rows.
    pub async fn run(&mut self, stream: i32, sql: &str) -> Result<Vec<String>, String> {
        let response = self.ask(execute(stream, sql)).await?;
        let rows = response["result"]["rows"].as_array().unwrap();
        Ok(rows.iter().map(|row| row[0]["value"].as_str().unwrap().to_owned()).collect())
    }

    /// The next message, or the code of the farewell.
    pub async fn next(&mut self) -> Result<Value, u16> {
        self.wire.flush().await.ok();
        loop {
            match timeout(PATIENCE, self.wire.next()).await.unwrap().unwrap().unwrap() {
                Message::Text(text) => return Ok(serde_json::from_str(&text).unwrap()),
                Message::Close(farewell) => return Err(farewell.unwrap().code.into()),
                _ => {}
            }
        }
    }
}

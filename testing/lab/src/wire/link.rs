//! One HTTP/2 connection to one node, made again whenever it breaks.
//!
//! A stalled fleet leaves hundreds of thousands of requests outstanding, far more than a process
//! may have sockets, so each is a stream on a shared connection.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::uri::Authority;
use http::{HeaderName, HeaderValue, Method, Response, StatusCode, Uri};
use roost_format::DatabaseName;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::{Error, Reply, Route, route};
use crate::history::Failure;

const STREAM_WINDOW_BYTES: u32 = 16 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
const MAX_FRAME_BYTES: u32 = 1 << 20;
const MAX_REPLY_BYTES: usize = 1 << 30;

/// Late frames of this many abandoned streams are dropped quietly.
const REMEMBERED_RESETS: usize = 100_000;

/// After a failure to connect, attempts fail at once for this long.
const REDIAL_AFTER: Duration = Duration::from_millis(50);

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const ROOST_READ: HeaderName = HeaderName::from_static("roost-read");

pub struct Link {
    address: SocketAddr,
    authority: Authority,
    state: Mutex<State>,
}

enum State {
    Down { redial_at: Instant },
    Up(SendRequest<Bytes>),
}

/// A pipeline for one database.
pub struct Message<'a> {
    pub database: &'a DatabaseName,
    /// The whole of an `Authorization` header.
    pub token: Option<&'a HeaderValue>,
    pub key: Option<&'a HeaderValue>,
    pub wants_route: bool,
    pub reads: Option<&'static str>,
    pub body: Bytes,
}

impl Link {
    pub fn new(address: SocketAddr) -> Self {
        let authority = address.to_string().parse().expect("an address is an authority");
        Self { address, authority, state: Mutex::new(State::Down { redial_at: Instant::now() }) }
    }

    pub async fn send(&self, message: Message<'_>, deadline: Instant) -> Result<Reply, Error> {
        let response = self.exchange(message, deadline).await.map_err(Error::Failed)?;
        let header = response.headers().get(route::HEADER);
        let route = header.and_then(|header| Route::parse(header.to_str().ok()?));
        Ok(Reply { route, ..Reply::parse(response.status(), response.body())? })
    }

    /// Sends a pipeline, and leaves the reply unread.
    pub async fn exchange(
        &self,
        message: Message<'_>,
        deadline: Instant,
    ) -> Result<Response<Vec<u8>>, Failure> {
        let mut sender = self.sender(deadline).await?;
        let response = self.post(&mut sender, message).map_err(|_| Failure::Broken)?;
        let reply = timeout_at(deadline, receive(response)).await.map_err(|_| Failure::TimedOut)?;
        reply.map_err(|_| Failure::Broken)
    }

    pub async fn is_ready(&self, deadline: Instant) -> bool {
        let Ok(mut sender) = self.sender(deadline).await else { return false };
        let request = self.request(Method::GET, "/ready".into());
        let Ok((response, _)) = sender.send_request(request, true) else { return false };
        let reply = timeout_at(deadline, receive(response)).await;
        matches!(reply, Ok(Ok(reply)) if reply.status() == StatusCode::OK)
    }

    fn post(
        &self,
        sender: &mut SendRequest<Bytes>,
        message: Message,
    ) -> Result<ResponseFuture, h2::Error> {
        let path = ["/db/", message.database.as_str(), "/v3/pipeline"].concat();
        let mut request = self.request(Method::POST, path);
        request.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(token) = message.token {
            request.headers_mut().insert(AUTHORIZATION, token.clone());
        }
        if let Some(key) = message.key {
            request.headers_mut().insert(IDEMPOTENCY_KEY, key.clone());
        }
        if let Some(reads) = message.reads {
            request.headers_mut().insert(ROOST_READ, HeaderValue::from_static(reads));
        }
        if message.wants_route {
            request.headers_mut().insert(route::HEADER, HeaderValue::from_static("wanted"));
        }
        let (response, mut stream) = sender.send_request(request, false)?;
        stream.send_data(message.body, true)?;
        Ok(response)
    }

    fn request(&self, method: Method, path: String) -> http::Request<()> {
        let uri = Uri::builder().scheme("http").authority(self.authority.clone());
        let mut request = http::Request::new(());
        *request.method_mut() = method;
        *request.uri_mut() = uri.path_and_query(path).build().expect("names are safe in a path");
        request
    }

    async fn sender(&self, deadline: Instant) -> Result<SendRequest<Bytes>, Failure> {
        // Whoever holds the lock dials, and the others wait for that connection.
        let connected = async {
            let mut state = self.state.lock().await;
            match &*state {
                State::Up(sender) => {
                    if let Ok(sender) = sender.clone().ready().await {
                        return Some(sender);
                    }
                }
                State::Down { redial_at } if Instant::now() < *redial_at => return None,
                State::Down { .. } => {}
            }
            // Boxed, or every outstanding request would carry room for a handshake.
            let sender = Box::pin(dial(self.address)).await.ok();
            let down = State::Down { redial_at: Instant::now() + REDIAL_AFTER };
            *state = sender.clone().map_or(down, State::Up);
            sender
        };
        timeout_at(deadline, connected).await.ok().flatten().ok_or(Failure::Unreachable)
    }
}

async fn dial(address: SocketAddr) -> anyhow::Result<SendRequest<Bytes>> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let (sender, connection) = h2::client::Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_reset_streams(REMEMBERED_RESETS)
        .max_local_error_reset_streams(None)
        .enable_push(false)
        .handshake(socket)
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

async fn receive(response: ResponseFuture) -> anyhow::Result<Response<Vec<u8>>> {
    let (head, mut stream) = response.await?.into_parts();
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await {
        let chunk = chunk?;
        anyhow::ensure!(body.len() + chunk.len() <= MAX_REPLY_BYTES, "the reply is too long");
        stream.flow_control().release_capacity(chunk.len())?;
        body.extend_from_slice(&chunk);
    }
    Ok(Response::from_parts(head, body))
}

//! One client's connection: HTTP/1.1, or HTTP/2 if it starts with that preface.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use http::header::CONNECTION;
use http::request::Parts;
use http::{HeaderName, HeaderValue, Request, StatusCode};
use http_body_util::{BodyExt, Either};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use roost_node::Ruling;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::http2::{Http2, PREFACE, Service};
use super::read_buffer::{Counted, ReadBuffer};
use super::tls::{Stream, Tls};
use super::turns::{Executor, Turns};
use crate::authorize::authorizer::Authorizer;
use crate::authorize::request::{Candidate, Judged};
use crate::authorize::socket;
use crate::base::body::{Broken, RequestBody};
use crate::base::connections::Connection;
use crate::base::limits::MAX_HEAD_BYTES;
use crate::base::reply::Reply;

/// A connection that starts no request in one whole such period is closed. That one rule, with no
/// timer for each request, ends idle clients, those that dribble headers and those that never read.
/// It is longer than load balancers' idle timeouts, so that they close first and never race us.
const IDLE_PERIOD: Duration = Duration::from_secs(90);
/// How long the requests of a closing connection have to finish.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(60);

/// On a refusal, the two ends of the connection as this node sees them. A client that sees the same
/// two knows that no proxy stands between, and so that no other copy of its request can have run.
static ROOST_CONNECTION: HeaderName = HeaderName::from_static("roost-connection");

pub struct Client {
    /// The client's address, and then the node's.
    pub ends: [SocketAddr; 2],
    pub connection: Arc<Connection>,
    pub authorizer: Arc<Authorizer>,
    pub turns: Arc<Turns>,
    pub closing: CancellationToken,
}

impl Service for Client {
    type Candidate = Candidate;
    type Request = Judged;

    fn screen(&self, head: &Parts) -> Option<Candidate> {
        self.authorizer.screen(head, &self.connection)
    }

    fn weigh(&self, candidate: &mut Candidate, body: Option<&[u8]>, behind: Duration) -> Ruling {
        self.authorizer.weigh(candidate, body, behind)
    }

    fn hold(candidate: &mut Candidate, bytes: usize) {
        candidate.hold(bytes);
    }

    fn poll_call(candidate: &mut Candidate, context: &mut Context<'_>) -> Poll<()> {
        candidate.poll_call(context)
    }

    fn receive(&self, head: Parts, candidate: Option<Candidate>) -> Judged {
        self.authorizer.receive(head, candidate, &self.connection)
    }

    async fn answer(&self, request: Judged, body: RequestBody) -> Option<Reply> {
        let mut reply = self.authorizer.answer(request, body).await?;
        if reply.status().is_client_error() || reply.status().is_server_error() {
            reply.headers_mut().insert(&ROOST_CONNECTION, describe_ends(&self.ends));
        }
        Some(reply)
    }
}

impl Client {
    pub async fn serve_tls(self: &Arc<Self>, tls: &Tls, stream: TcpStream) {
        let accepted = tokio::select! {
            accepted = self.turns.read(&self.connection, Box::pin(tls.accept(stream, &self.connection))) => accepted,
            () = self.closing.cancelled() => return,
            () = self.connection.cut().cancelled() => return,
        };
        match accepted {
            Ok(stream) => self.serve(stream).await,
            Err(error) => tracing::debug!(%error, "a client's TLS handshake failed"),
        }
    }

    pub async fn serve(self: &Arc<Self>, mut stream: impl Stream) {
        let Self { connection, authorizer, turns, closing, .. } = &**self;
        let start = tokio::select! {
            biased;
            start = turns.read(connection, Box::pin(read_start(&mut stream))) => start,
            () = self.until_unwanted() => return,
            () = connection.cut().cancelled() => return,
        };
        let Ok(start) = start else { return };
        if start == PREFACE {
            connection.cut().run_until_cancelled(Box::pin(self.serve_http2(stream))).await;
            return;
        }
        let http = turns.read(connection, Box::pin(self.serve_http1(start, stream)));
        let served = connection.cut().run_until_cancelled(http).await;
        Box::pin(connection.tie.handle_close(&authorizer.node)).await;
        let upgrade = connection.upgrade.lock().take();
        if let (Some(()), Some(upgrade)) = (served, upgrade) {
            connection.note_multiplexing();
            let socket = socket::serve(upgrade, authorizer, connection, closing);
            turns.read(connection, Box::pin(socket)).await;
        }
    }

    /// Returns once the connection is idle, or the node takes no more requests on it.
    async fn until_unwanted(&self) {
        let idle = async {
            sleep(IDLE_PERIOD).await;
            while self.connection.take_use() {
                sleep(IDLE_PERIOD).await;
            }
        };
        self.closing.run_until_cancelled(idle).await;
        // After a pause it would only be refused.
        if self.connection.pauses() == self.authorizer.node.pauses() {
            Box::pin(self.connection.tie.until_free(|| self.connection.requests() > 0)).await;
        }
    }

    async fn serve_http2(self: &Arc<Self>, stream: impl Stream) {
        let executor = Executor(self.turns.clone(), self.connection.clone());
        let mut unwanted = pin!(self.until_unwanted());
        let opened = tokio::select! {
            biased;
            opened = Box::pin(Http2::open(stream, self.clone(), executor)) => opened,
            () = &mut unwanted => None,
        };
        let Some(mut http) = opened else { return };
        tokio::select! {
            biased;
            () = http.run() => return,
            () = unwanted => {}
        }
        http.begin_closing();
        timeout(CLOSING_TIMEOUT, http.run()).await.ok();
    }

    async fn serve_http1(&self, start: Vec<u8>, stream: impl Stream) {
        let buffer = &ReadBuffer::new(&self.connection);
        let service = service_fn(|request: Request<Incoming>| {
            buffer.end_head();
            let (head, body) = request.into_parts();
            let request = self.receive(head, None);
            async move {
                let answer =
                    self.answer(request, Either::Left(body.map_err(|_| Broken).boxed())).await;
                let mut reply = answer.expect("only HTTP/2 has streams to refuse");
                if reply.status() == StatusCode::SWITCHING_PROTOCOLS {
                    buffer.end();
                } else if !buffer.end_request()
                    || self.connection.tie.is_between_transactions() && self.closing.is_cancelled()
                {
                    self.connection.tie.undo();
                    reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(reply)
            }
        });
        let mut builder = http1::Builder::new();
        builder.max_buf_size(MAX_HEAD_BYTES).header_read_timeout(None);
        let stream = TokioIo::new(Counted(stream, buffer.clone(), start));
        let mut http = pin!(builder.serve_connection(stream, service).with_upgrades());
        let ended = tokio::select! {
            biased;
            ended = &mut http => ended,
            () = self.until_unwanted() => {
                http.as_mut().graceful_shutdown();
                timeout(CLOSING_TIMEOUT, http).await.unwrap_or(Ok(()))
            }
        };
        if let Err(error) = ended {
            tracing::debug!(%error, "a client's connection failed");
        }
    }
}

fn describe_ends(ends: &[SocketAddr; 2]) -> HeaderValue {
    // A listener on `[::]` sees an IPv4 client under a mapped address, which the client does not.
    let [from, to] = ends.map(|end| SocketAddr::new(end.ip().to_canonical(), end.port()));
    format!("{from} {to}").try_into().expect("two addresses and a space")
}

/// Reads as far as it takes to tell whether a connection begins with HTTP/2's preface.
async fn read_start(stream: impl AsyncRead + Unpin) -> io::Result<Vec<u8>> {
    let (mut stream, mut start) = (stream.take(PREFACE.len() as u64), Vec::new());
    while PREFACE.starts_with(&start) && stream.read_buf(&mut start).await? > 0 {}
    Ok(start)
}

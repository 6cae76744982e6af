//! Client connections: HTTP/1.1, or HTTP/2 for a client that starts with its preface.

use std::io::{self, Cursor};
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use http::header::CONNECTION;
use http::{HeaderName, HeaderValue, Request, StatusCode, Version};
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use roost_host::Listener;
use roost_node::{Account, Node};
use roost_protocol::pauses::LOOK_EVERY;
use roost_protocol::scheduler::tuning::memory::LOOK_AT_SOCKETS_EVERY;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::TcpStream;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::cork::Corked;
use super::frames::PREFACE;
use super::http2::{Meter, Metered};
use super::read_buffer::{Counted, ReadBuffer};
use super::refusals::SlowToRefuse;
use super::sieve::Flood;
use super::tls::{Stream, Tls};
use super::turns::{Executor, Turns};
use crate::authorize::authorizer::Authorizer;
use crate::authorize::guard::Guard;
use crate::authorize::origins::Origin;
use crate::authorize::socket;
use crate::base::connections::{Connection, Connections};
use crate::base::limits::{MAX_STREAMS, STREAM_WINDOW_BYTES};

/// A connection that starts no request in one whole such period is closed. That one rule, with no
/// timer for each request, ends idle clients, those that dribble headers and those that never read.
/// It is longer than load balancers' idle timeouts, so that they close first and never race us.
const IDLE_PERIOD: Duration = Duration::from_secs(90);
/// How long the requests of a closing connection have to finish.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(60);

/// How long connections from before a pause stay open, so that the requests in them are told of it.
const REFUSING_PERIOD: Duration = Duration::from_secs(1);

const MAX_HEAD_BYTES: u32 = 64 << 10;
/// The largest that there is, so that bodies which have to wait hold up no others. What they take in
/// is [charged](crate::base::body::unread_bytes) or [suspected](super::http2).
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;

/// On a refusal, the two ends of the connection as this node sees them. A client that sees the same
/// two knows that no proxy stands between, and so that no other copy of its request can have run.
static ROOST_CONNECTION: HeaderName = HeaderName::from_static("roost-connection");

pub struct Server {
    closing: CancellationToken,
    tasks: TaskTracker,
}

impl Server {
    pub fn start(
        listener: Listener,
        node: Node,
        guard: Guard,
        origins: Vec<Origin>,
        tls: Option<Tls>,
    ) -> Self {
        let (closing, tasks) = (CancellationToken::new(), TaskTracker::new());
        tokio::spawn(look_for_pauses(node.clone()));
        let authorizer = Arc::new(Authorizer::new(node, guard, origins));
        tokio::spawn(
            closing.clone().run_until_cancelled_owned(look_for_deficits(authorizer.clone())),
        );
        let accept = accept(listener, tls, authorizer, closing.clone(), tasks.clone());
        tasks.spawn(closing.clone().run_until_cancelled_owned(accept));
        Self { closing, tasks }
    }

    /// Takes no more requests, and waits for the replies to those under way.
    pub async fn finish(self) {
        self.closing.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}

fn threads() -> usize {
    tokio::runtime::Handle::current().metrics().num_workers()
}

/// It outlasts the listener, or the requests that a stopping node finishes would seem to follow a pause.
async fn look_for_pauses(node: Node) {
    loop {
        node.pauses();
        sleep(LOOK_EVERY).await;
    }
}

/// On behalf of idle sockets, which then need no timers for it.
async fn look_for_deficits(authorizer: Arc<Authorizer>) {
    loop {
        sleep(LOOK_AT_SOCKETS_EVERY).await;
        authorizer.deficit.send_if_modified(|()| authorizer.node.memory().is_in_deficit());
    }
}

/// The connections that were made between two of the node's long [pauses](roost_protocol::pauses).
///
/// After a pause nothing tells how old their bytes are, so the node refuses their requests, and they
/// are closed. Those that waited in the listener's backlog are as old, so a new generation begins
/// only once all of those have been taken.
struct Generation {
    pauses: u16,
    closing: CancellationToken,
}

async fn accept(
    listener: Listener,
    tls: Option<Tls>,
    authorizer: Arc<Authorizer>,
    closing: CancellationToken,
    tasks: TaskTracker,
) {
    let account = Account::own(&"read-buffers".parse().expect("a valid name"));
    let memory = authorizer.node.memory().holder(&account);
    let connections = Connections::new(listener.max_connections(), memory);
    let (turns, flood) = (Turns::new(threads()), Flood::new(threads()));
    let generation_after = |pauses| Generation { pauses, closing: closing.child_token() };
    let mut generation = generation_after(authorizer.node.pauses());
    let (mut last_pauses, mut taken_since) = (generation.pauses, 0);
    let mut looks = interval(LOOK_EVERY);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let pauses = authorizer.node.pauses();
        if pauses != last_pauses {
            tracing::warn!(
                "this process was paused, so it refuses the requests that waited for it"
            );
            (last_pauses, taken_since) = (pauses, 0);
        }
        if pauses != generation.pauses
            && (taken_since > Listener::MAX_BACKLOG || !listener.has_backlog())
        {
            let old = std::mem::replace(&mut generation, generation_after(pauses));
            tokio::spawn(async move {
                sleep(REFUSING_PERIOD).await;
                old.closing.cancel();
            });
        }
        let (stream, permit) = tokio::select! {
            accepted = listener.accept() => accepted,
            _ = looks.tick() => continue,
        };
        taken_since += 1;
        // This fails only if the client has gone already.
        let (Ok(from), Ok(to)) = (stream.peer_addr(), stream.local_addr()) else { continue };
        let client = Client {
            ends: [from, to],
            connection: connections.add(from.ip(), generation.pauses),
            authorizer: authorizer.clone(),
            turns: turns.clone(),
            flood: flood.clone(),
            // A token of its own, because every poll of a token takes that token's lock.
            closing: generation.closing.child_token(),
        };
        let tls = tls.clone();
        tasks.spawn(async move {
            match tls {
                None => client.serve(stream, false).await,
                // Boxed, so that its size is not added to that of plain connections.
                Some(tls) => Box::pin(client.serve_tls(&tls, stream)).await,
            }
            drop(permit);
        });
    }
}

struct Client {
    /// The client's address, and then the node's.
    ends: [SocketAddr; 2],
    connection: Arc<Connection>,
    authorizer: Arc<Authorizer>,
    turns: Arc<Turns>,
    flood: Arc<Flood>,
    closing: CancellationToken,
}

impl Client {
    async fn serve_tls(&self, tls: &Tls, stream: TcpStream) {
        let accepted = tokio::select! {
            accepted = self.turns.read(&self.connection, Box::pin(tls.accept(stream, &self.connection))) => accepted,
            () = self.closing.cancelled() => return,
            () = self.connection.cut().cancelled() => return,
        };
        match accepted {
            Ok(stream) => self.serve(stream, true).await,
            Err(error) => tracing::debug!(%error, "a client's TLS handshake failed"),
        }
    }

    async fn serve(&self, stream: impl Stream, is_encrypted: bool) {
        let Self { connection, authorizer, closing, .. } = self;
        let meter = Meter::new(connection, is_encrypted);
        let http = Box::pin(meter.drive(self.serve_http(stream, &meter)));
        let served = connection.cut().run_until_cancelled(self.turns.read(connection, http)).await;
        let upgrade = connection.upgrade.lock().take();
        if let (Some(()), Some(upgrade)) = (served, upgrade) {
            connection.note_multiplexing();
            let socket = meter.drive(socket::serve(upgrade, authorizer, connection, closing));
            self.turns.read(connection, Box::pin(socket)).await;
        }
    }

    async fn serve_http(&self, stream: impl Stream, meter: &Meter) {
        let Self { connection, authorizer, closing, .. } = self;
        let buffer = ReadBuffer::new(connection);
        let socket = Corked::new(Counted(Metered(stream, meter.clone()), buffer.clone()));
        let ends = Arc::new(self.ends);
        let service = service_fn(|request: Request<_>| {
            buffer.end_head();
            let is_http2 = request.version() == Version::HTTP_2;
            if is_http2 {
                buffer.end();
                socket.note_multiplexing();
                connection.note_multiplexing();
            }
            let received = authorizer.receive(request, connection);
            let (authorizer, buffer, ends) = (authorizer.clone(), buffer.clone(), ends.clone());
            async move {
                let mut reply = authorizer.answer(received).await?;
                if reply.status().is_client_error() || reply.status().is_server_error() {
                    reply.headers_mut().insert(&ROOST_CONNECTION, describe_ends(&ends));
                }
                if reply.status() == StatusCode::SWITCHING_PROTOCOLS {
                    buffer.end();
                } else if !is_http2 && !buffer.end_request() {
                    reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, h2::Error>(reply)
            }
        });
        let idle = async {
            sleep(IDLE_PERIOD).await;
            while connection.take_use() {
                sleep(IDLE_PERIOD).await;
            }
        };
        let mut stop = pin!(closing.run_until_cancelled(idle));
        let start = tokio::select! {
            biased;
            start = read_start(socket.clone()) => start,
            _ = &mut stop => return,
        };
        let Ok(start) = start else { return };
        let is_http2 = start == PREFACE;
        let stream = tokio::io::join(Cursor::new(start).chain(socket.clone()), socket.clone());
        if is_http2 {
            let builder = http2_builder(Executor(self.turns.clone(), connection.clone()));
            let stream = SlowToRefuse::new(stream, connection, meter.clone(), self.flood.clone());
            let http = pin!(builder.serve_connection(TokioIo::new(stream), service));
            drive(&socket, http, stop, |http| http.graceful_shutdown()).await;
        } else {
            let mut builder = http1::Builder::new();
            builder.max_buf_size(MAX_HEAD_BYTES as usize).header_read_timeout(None);
            let http =
                pin!(builder.serve_connection(TokioIo::new(stream), service).with_upgrades());
            drive(&socket, http, stop, |http| http.graceful_shutdown()).await;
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

/// Runs `http` until it ends, or until `stop` does and the requests that are under way then have.
async fn drive<H: Future<Output = hyper::Result<()>>>(
    socket: &Corked<impl Stream>,
    mut http: Pin<&mut H>,
    stop: impl Future,
    shut_down: impl FnOnce(Pin<&mut H>),
) {
    tokio::select! {
        biased;
        ended = socket.drive(&mut http) => {
            if let Err(error) = ended {
                tracing::debug!(%error, "a client's connection failed");
            }
            return;
        }
        _ = stop => {}
    }
    shut_down(http.as_mut());
    timeout(CLOSING_TIMEOUT, socket.drive(http)).await.ok();
}

fn http2_builder(executor: Executor) -> http2::Builder<Executor> {
    let mut builder = http2::Builder::new(executor);
    builder
        // Each of its entries could keep a whole read buffer in memory.
        .header_table_size(0)
        .max_header_list_size(MAX_HEAD_BYTES)
        .max_concurrent_streams(MAX_STREAMS)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        // Clients that time out together reset their streams together. That is no attack, and
        // closing the connection would fail all the others too. The second count is for a
        // connection's whole life. What either kind of reset holds is charged by the `Meter`.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .max_local_error_reset_streams(Some(MAX_STREAMS as usize));
    builder
}

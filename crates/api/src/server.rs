//! Client connections: HTTP/1.1, or HTTP/2 for a client that starts with its preface.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use http::header::CONNECTION;
use http::{HeaderValue, Request, StatusCode, Version};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use parking_lot::Mutex;
use roost_host::Listener;
use roost_node::Node;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::access::Guard;
use crate::cork::Corked;
use crate::handler::Handler;
use crate::read_buffer::{self, Counted, ReadBuffer};
use crate::socket::Upgrade;
use crate::streams::ConnectionStreams;
use crate::tls::Tls;

/// A connection that starts no request in one whole such period is closed. That one rule, with no
/// timer for each request, ends idle clients, those that dribble headers and those that never read.
/// It is longer than load balancers' idle timeouts, so that they close first and never race us.
const IDLE_PERIOD: Duration = Duration::from_secs(90);
/// How long the requests of a closing connection have to finish.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(60);

const MAX_HEAD_BYTES: u32 = 64 << 10;
/// A proxy may put all its clients on one connection, and in a failover they all wait at once.
const MAX_STREAMS: u32 = 1 << 17;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

/// A client's connection, plain or TLS.
trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for T {}

pub struct Server {
    closing: CancellationToken,
    tasks: TaskTracker,
}

/// Whose a connection is, and what keeps it from counting as idle.
#[derive(Clone)]
pub struct Activity(Arc<Signs>);

struct Signs {
    client: IpAddr,
    was_used: AtomicBool,
    /// Shared with each transfer that is under way.
    transfers: Arc<()>,
    /// What the connection is to become, once HTTP has finished with it.
    upgrade: Mutex<Option<Upgrade>>,
}

impl Activity {
    fn new(client: IpAddr) -> Self {
        let (was_used, transfers, upgrade) = Default::default();
        Self(Arc::new(Signs { client, was_used, transfers, upgrade }))
    }

    pub fn client(&self) -> IpAddr {
        self.0.client
    }

    pub fn note(&self) {
        self.0.was_used.store(true, Relaxed);
    }

    /// For work that may take many minutes, and has time limits of its own.
    pub fn begin_transfer(&self) -> impl Send + use<> {
        self.0.transfers.clone()
    }

    pub fn become_socket(&self, upgrade: Upgrade) {
        *self.0.upgrade.lock() = Some(upgrade);
    }

    /// Whether there has been any since the last call.
    fn take(&self) -> bool {
        self.0.was_used.swap(false, Relaxed) || Arc::strong_count(&self.0.transfers) > 1
    }
}

impl Server {
    pub fn start(listener: Listener, node: Node, guard: Guard, tls: Option<Tls>) -> Self {
        let (closing, tasks) = (CancellationToken::new(), TaskTracker::new());
        let handler = Arc::new(Handler::new(node, guard));
        let accept = accept(listener, tls, handler, closing.clone(), tasks.clone());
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

async fn accept(
    listener: Listener,
    tls: Option<Tls>,
    handler: Arc<Handler>,
    closing: CancellationToken,
    tasks: TaskTracker,
) {
    loop {
        let (stream, permit) = listener.accept().await;
        // This fails only if the client has gone already.
        let Ok(client) = stream.peer_addr().map(|address| address.ip()) else { continue };
        // A token of its own, because every poll of a token takes that token's lock.
        let (tls, handler, closing) = (tls.clone(), handler.clone(), closing.child_token());
        tasks.spawn(async move {
            match tls {
                None => serve(stream, client, handler, closing).await,
                // Boxed, so that its size is not added to that of plain connections.
                Some(tls) => Box::pin(serve_tls(&tls, stream, client, handler, closing)).await,
            }
            drop(permit);
        });
    }
}

async fn serve_tls(
    tls: &Tls,
    stream: TcpStream,
    client: IpAddr,
    handler: Arc<Handler>,
    closing: CancellationToken,
) {
    match closing.run_until_cancelled(tls.accept(stream)).await {
        Some(Ok(stream)) => serve(stream, client, handler, closing).await,
        Some(Err(error)) => tracing::debug!(%error, "a client's TLS handshake failed"),
        None => {}
    }
}

async fn serve(
    stream: impl Stream,
    client: IpAddr,
    handler: Arc<Handler>,
    closing: CancellationToken,
) {
    let activity = Activity::new(client);
    serve_http(stream, &handler, &activity, &closing).await;
    let upgrade = activity.0.upgrade.lock().take();
    if let Some(upgrade) = upgrade {
        Box::pin(upgrade.serve(&handler, &closing)).await;
    }
}

async fn serve_http(
    stream: impl Stream,
    handler: &Arc<Handler>,
    activity: &Activity,
    closing: &CancellationToken,
) {
    let streams = ConnectionStreams::new(handler.streams.clone());
    let buffer = ReadBuffer::new(&read_buffer::holder(handler.node.memory()));
    let socket = Corked::new(Counted(stream, buffer.clone()));
    let service = service_fn(|request: Request<_>| {
        activity.note();
        buffer.end_head();
        let stream = (request.version() == Version::HTTP_2).then(|| {
            buffer.end();
            socket.note_multiplexing();
            streams.open()
        });
        let (handler, activity, buffer) = (handler.clone(), activity.clone(), buffer.clone());
        async move {
            let mut reply = handler.handle(request, &activity).await;
            if reply.status() == StatusCode::SWITCHING_PROTOCOLS {
                buffer.end();
            } else if stream.is_none() && !buffer.end_request() {
                reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(match stream {
                Some(stream) => stream.until_sent(reply),
                None => reply,
            })
        }
    });
    let idle = async {
        sleep(IDLE_PERIOD).await;
        while activity.take() {
            sleep(IDLE_PERIOD).await;
        }
    };

    let protocols = protocols();
    let mut connection =
        pin!(protocols.serve_connection_with_upgrades(TokioIo::new(socket.clone()), service));
    tokio::select! {
        biased;
        ended = socket.drive(&mut connection) => {
            if let Err(error) = ended {
                tracing::debug!(%error, "a client's connection failed");
            }
            return;
        }
        () = streams.overflow() => return,
        () = closing.cancelled() => {}
        () = idle => {}
    }
    connection.as_mut().graceful_shutdown();
    timeout(CLOSING_TIMEOUT, socket.drive(connection)).await.ok();
}

fn protocols() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(MAX_HEAD_BYTES as usize).header_read_timeout(None);
    builder
        .http2()
        .max_header_list_size(MAX_HEAD_BYTES)
        .max_concurrent_streams(MAX_STREAMS)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        // Clients that time out together reset their streams together. That is no attack, and
        // closing the connection would fail all the others too.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .max_local_error_reset_streams(None);
    builder
}

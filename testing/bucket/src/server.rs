//! The listening socket and the threads behind it.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::{FutureExt, TryFutureExt};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{self, Runtime};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::bucket::Bucket;
use crate::s3::Front;
use crate::{BucketConfig, Control, Members, Settings, control, spread};

const REQUEST_THREADS_MAX: usize = 4;
const DISK_THREADS_MAX: usize = 64;
/// A whole fleet connects in the same instant. The kernel may cap this further.
const BACKLOG: u32 = 16_384;
/// Each of thousands of connections keeps a buffer that may grow to this size.
const CONNECTION_BUFFER_BYTES: usize = 128 << 10;
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// Space that no new object has wanted for this long goes back to the file system.
const RECLAIM_AFTER: Duration = Duration::from_secs(3);
const RECLAIM_EVERY: Duration = Duration::from_millis(500);

/// A bucket inside this process, on threads of its own. Dropping it stops it.
pub struct Server {
    address: SocketAddr,
    bucket: Arc<Bucket>,
    runtime: Option<Runtime>,
}

impl Server {
    /// Serves the objects in `data`, which is created if need be. Port 0 picks a free port.
    pub async fn start(
        listen: SocketAddr,
        data: &Path,
        config: BucketConfig,
    ) -> anyhow::Result<Self> {
        Self::start_member(Self::bind(listen)?, data, config, Members::alone(listen)).await
    }

    /// Takes a port. Members must know each other's before any of them starts.
    pub fn bind(address: SocketAddr) -> anyhow::Result<TcpSocket> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).with_context(|| format!("listening on {address}"))?;
        Ok(socket)
    }

    /// Serves its share of a bucket that is spread over `members`.
    pub async fn start_member(
        socket: TcpSocket,
        data: &Path,
        config: BucketConfig,
        members: Members,
    ) -> anyhow::Result<Self> {
        let data = data.to_owned();
        spawn_blocking(move || Self::start_blocking(socket, &data, config, members)).await?
    }

    pub(crate) fn start_blocking(
        socket: TcpSocket,
        data: &Path,
        config: BucketConfig,
        members: Members,
    ) -> anyhow::Result<Self> {
        let bucket = Arc::new(Bucket::open(data, config, members)?);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(cores.min(REQUEST_THREADS_MAX))
            .max_blocking_threads(DISK_THREADS_MAX)
            .thread_name("bucket")
            .enable_all()
            .build()?;
        let listener = listen(&runtime, socket)?;
        let address = listener.local_addr()?;
        runtime.spawn(reclaim(bucket.clone()));
        runtime.spawn(accept(listener, bucket.clone()));
        Ok(Self { address, bucket, runtime: Some(runtime) })
    }

    pub(crate) fn also_listen(&self, address: SocketAddr) -> anyhow::Result<()> {
        let runtime = self.runtime.as_ref().expect("present until stopped");
        let listener = listen(runtime, Self::bind(address)?)?;
        runtime.spawn(accept(listener, self.bucket.clone()));
        Ok(())
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// What an S3 client wants as its endpoint.
    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn set_settings(&self, settings: Settings) {
        *self.bucket.settings.write() = settings;
    }

    pub fn control(&self) -> Control {
        Control::new(self.address)
    }

    /// Drops the requests in flight, and returns once the port and the directory are free again.
    pub async fn stop(mut self) {
        let runtime = self.runtime.take();
        _ = spawn_blocking(move || drop(runtime)).await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            // Its threads are joined, since glibc can crash in detaching one that is ending (glibc bug 19951).
            // Tokio refuses to wait for them on a thread that runs tasks, as this one may.
            _ = std::thread::spawn(|| drop(runtime)).join();
        }
    }
}

fn listen(runtime: &Runtime, socket: TcpSocket) -> std::io::Result<TcpListener> {
    let _entered = runtime.enter();
    socket.listen(BACKLOG)
}

/// Out of descriptors, new connections wait in the backlog while the old ones are served.
async fn accept(listener: TcpListener, bucket: Arc<Bucket>) {
    let front = Front::new(bucket.clone());
    loop {
        if bucket.room_for_connections.is_full() {
            bucket.tally.own_failure("out of file descriptors for connections");
        }
        let place = bucket.room_for_connections.place().await;
        match listener.accept().await {
            Ok((stream, _)) => {
                _ = tokio::spawn(serve(stream, front.clone(), bucket.clone(), place))
            }
            Err(error) => {
                bucket.tally.own_failure(format_args!("accepting a connection: {error}"));
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn serve(stream: TcpStream, front: Front, bucket: Arc<Bucket>, _place: OwnedSemaphorePermit) {
    let route = service_fn(|request| match request.uri().path() {
        control::PATH => control::serve(bucket.clone(), request.into_body()).map(Ok).boxed(),
        spread::PATH => spread::serve(bucket.clone(), request.into_body()).map(Ok).boxed(),
        _ => {
            let reply = match bucket.spread.other_holder(request.uri()) {
                Some(holder) => bucket.clone().relay(holder, request),
                None => front.serve(request),
            };
            reply.map_ok(|reply| bucket.room_for_connections.close_if_crowded(reply)).boxed()
        }
    });
    // Whatever goes wrong here is the caller's affair: it hung up, or does not speak HTTP.
    _ = stream.set_nodelay(true);
    _ = http1::Builder::new()
        .max_buf_size(CONNECTION_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), route)
        .await;
}

async fn reclaim(bucket: Arc<Bucket>) {
    loop {
        sleep(RECLAIM_EVERY).await;
        let bucket = bucket.clone();
        _ = spawn_blocking(move || bucket.store.reclaim(RECLAIM_AFTER)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[tokio::test]
    async fn a_server_that_is_dropped_waits_for_its_threads() {
        let (any_port, data) = (([127, 0, 0, 1], 0).into(), tempfile::tempdir().unwrap());
        let config = BucketConfig::inject_nothing();
        let server = Server::start(any_port, data.path(), config).await.unwrap();
        let (say, steps) = channel();
        server.runtime.as_ref().unwrap().spawn_blocking(move || {
            say.send("began").unwrap();
            std::thread::sleep(Duration::from_millis(200));
            say.send("ended").unwrap();
        });
        assert_eq!(steps.recv(), Ok("began"));
        drop(server);
        assert_eq!(steps.try_recv(), Ok("ended"));
    }
}

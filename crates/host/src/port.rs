//! A listening socket, opened in two steps.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const BACKLOG: u32 = 4096;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

/// An address that is ours but still refuses connections. A node learns at once that its port is
/// taken, and while it starts its callers go elsewhere instead of waiting in the backlog.
pub struct Port(TcpSocket);

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket_for(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self(socket))
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    pub fn listen(self, max_connections: usize) -> io::Result<Listener> {
        let room = Arc::new(Semaphore::new(max_connections));
        Ok(Listener { socket: self.0.listen(BACKLOG)?, room, max_connections })
    }
}

pub struct Listener {
    socket: TcpListener,
    room: Arc<Semaphore>,
    max_connections: usize,
}

impl Listener {
    /// No more connections than this wait to be accepted, though kernels keep a few more than asked.
    pub const MAX_BACKLOG: usize = 2 * BACKLOG as usize;

    pub fn max_connections(&self) -> usize {
        self.max_connections
    }

    /// Whether a connection may be waiting. It asks the kernel, since the runtime's news can be old.
    pub fn has_backlog(&self) -> bool {
        let mut socket = [PollFd::new(&self.socket, PollFlags::IN)];
        poll(&mut socket, Some(&Timespec::default())) != Ok(0)
    }

    /// The next connection, which counts towards the limit until its permit is dropped.
    /// Errors, such as running out of files, are waited out.
    pub async fn accept(&self) -> (TcpStream, OwnedSemaphorePermit) {
        let permit = self.room.clone().acquire_owned().await.expect("it is never closed");
        loop {
            match self.socket.accept().await {
                Ok((stream, _)) => {
                    // This fails only if the caller has already gone, which the first read will show.
                    stream.set_nodelay(true).ok();
                    return (stream, permit);
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        }
    }
}

pub(crate) fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

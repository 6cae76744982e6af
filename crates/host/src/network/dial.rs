//! Opening a peer connection, from either end.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use roost_node::world::CallError;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

use super::frame::{self, HELLO};
use super::key::{PeerKey, PeerStream};
use crate::port::socket_for;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HELLO_TIMEOUT: Duration = Duration::from_secs(2);
/// The kernel's own probe, which frees an idle connection whose other end vanished without a word.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(300);

/// The kernel accepts connections even for a frozen process, and a TLS caller is done before the
/// callee has accepted it. Waiting for the peer's hello keeps calls in either case "not sent"
/// instead of "may have arrived".
pub async fn dial(address: &str, source: IpAddr, key: &PeerKey) -> Result<PeerStream, CallError> {
    let not_sent = |error: io::Error| {
        tracing::debug!(address, %error, "cannot reach a peer");
        CallError::NotSent
    };
    let connected = timeout(CONNECT_TIMEOUT, connect(address, source)).await;
    let socket = match connected.unwrap_or_else(|late| Err(late.into())) {
        Ok(socket) => socket,
        Err(error) if is_refusal(&error) => return Err(CallError::Refused),
        Err(error) => return Err(not_sent(error)),
    };
    greet(socket, key, End::Caller)
        .await
        .map_err(|error| if is_refusal(&error) { CallError::Refused } else { not_sent(error) })
}

/// A name counts as refusing only if all of its addresses do.
async fn connect(address: &str, source: IpAddr) -> io::Result<TcpStream> {
    let mut failure = None;
    for target in lookup_host(address).await? {
        let socket = socket_for(target)?;
        if !source.is_unspecified() && source.is_ipv4() == target.is_ipv4() {
            socket.bind(SocketAddr::new(source, 0))?;
        }
        match socket.connect(target).await {
            // Dialling a dead port on this machine can pick that very port as the source.
            Ok(stream) if stream.local_addr()? == target => {
                failure.get_or_insert(io::ErrorKind::ConnectionRefused.into());
            }
            Ok(stream) => return Ok(stream),
            Err(error) if failure.as_ref().is_none_or(is_refusal) => failure = Some(error),
            Err(_) => {}
        }
    }
    Err(failure.unwrap_or_else(|| io::ErrorKind::AddrNotAvailable.into()))
}

fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ConnectionRefused
}

pub enum End {
    Caller,
    Callee,
}

pub async fn greet(socket: TcpStream, key: &PeerKey, end: End) -> io::Result<PeerStream> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
    // Otherwise megabytes of a large message would queue in the kernel, where nothing can pass them.
    #[cfg(target_os = "linux")]
    options.set_tcp_notsent_lowat(4 * frame::PART_BYTES as u32).ok();

    let exchange = async {
        let mut stream = match end {
            End::Caller => key.connect(socket).await?,
            End::Callee => key.accept(socket).await?,
        };
        key.exchange_proofs(&mut stream).await?;
        stream.write_all(&HELLO).await?;
        stream.flush().await?;
        let mut theirs = [0; HELLO.len()];
        stream.read_exact(&mut theirs).await?;
        if theirs == HELLO { Ok(stream) } else { Err(frame::garbage("a peer of another version")) }
    };
    timeout(HELLO_TIMEOUT, exchange).await?
}

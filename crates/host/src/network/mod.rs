//! Calls between nodes.
//!
//! A node keeps one TLS connection to each peer that it calls, and all its calls share it. Messages
//! that are ready together are written together.
//! Large messages travel in parts, and small ones pass between the parts. Both may be compressed.

mod connection;
mod dial;
mod frame;
mod inbox;
mod key;
mod outbox;
mod proof;
mod server;

use std::net::IpAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use roost_node::world::{BoxFuture, CallError, Network, PublicKey, Registry, Runtime};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use self::connection::Connection;
pub use self::frame::MAX_MESSAGE_BYTES;
pub use self::key::{PeerKey, PeerStream};
use self::proof::Prover;
pub use self::server::PeerServer;
use crate::Handles;

const TICK: Duration = Duration::from_millis(500);
const MAX_PEERS: usize = 4096;

/// A peer is listed from the start of a dial until that fails or its connection ends.
type Peers = Mutex<FxHashMap<String, Peer>>;

#[derive(Clone)]
enum Peer {
    Dialling(Shared<oneshot::Receiver<Result<Arc<Connection>, CallError>>>),
    Connected(Arc<Connection>),
}

/// The real [`Network`].
pub struct TcpNetwork {
    peers: Arc<Peers>,
    source: IpAddr,
    prover: OnceLock<Arc<Prover>>,
    key: OnceLock<PeerKey>,
    runtime: Handle,
}

impl TcpNetwork {
    /// Connections come from the address `source`, unless that is unspecified.
    pub fn new(source: IpAddr, handles: &Handles) -> Self {
        let (peers, runtime) = (Arc::default(), handles.handle(Runtime::Requests).clone());
        runtime.spawn(watch(Arc::downgrade(&peers)));
        Self { peers, source, prover: OnceLock::new(), key: OnceLock::new(), runtime }
    }

    /// A network with this one's address and key, and none of its connections or threads.
    pub fn twin_on(&self, handles: &Handles) -> Self {
        Self { key: self.key.clone(), ..Self::new(self.source, handles) }
    }

    /// Until there is one, nothing is sent.
    pub fn key(&self) -> Option<PeerKey> {
        self.key.get().cloned()
    }

    fn peer(&self, address: &str) -> Option<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(address) {
            return Some(peer.clone());
        }
        if peers.len() >= MAX_PEERS {
            return None;
        }
        let key = self.key()?;
        let (report, dialled) = oneshot::channel();
        let peer = Peer::Dialling(dialled.shared());
        peers.insert(address.to_owned(), peer.clone());
        self.runtime.spawn(connect(
            self.peers.clone(),
            address.to_owned(),
            self.source,
            key,
            report,
        ));
        Some(peer)
    }
}

impl Network for TcpNetwork {
    fn set_registry(&self, registry: Arc<dyn Registry>) -> Option<PublicKey> {
        Some(self.prover.get_or_init(|| Arc::new(Prover::new(registry))).public_key())
    }

    fn set_key(&self, key: &[u8; 32]) {
        let key = PeerKey::with_prover(key, self.prover.get().cloned());
        assert!(self.key.set(key).is_ok(), "a network serves one node");
    }

    fn call(&self, address: &str, message: Bytes) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let peer = self.peer(address);
        Box::pin(async move {
            let connection = match peer.ok_or(CallError::NotSent)? {
                Peer::Connected(connection) => connection,
                Peer::Dialling(dialled) => dialled.await.map_err(|_| CallError::NotSent)??,
            };
            connection.call(message).await
        })
    }
}

/// One connection's whole life. Its peer is unlisted before any caller hears of a failure, so
/// that a retry dials afresh.
async fn connect(
    peers: Arc<Peers>,
    address: String,
    source: IpAddr,
    key: PeerKey,
    report: oneshot::Sender<Result<Arc<Connection>, CallError>>,
) {
    let stream = match dial::dial(&address, source, &key).await {
        Ok(stream) => stream,
        Err(error) => {
            peers.lock().remove(&address);
            report.send(Err(error)).ok();
            return;
        }
    };
    let connection = Arc::new(Connection::new(&stream));
    peers.lock().insert(address.clone(), Peer::Connected(connection.clone()));
    report.send(Ok(connection.clone())).ok();

    let reason = connection.run(stream).await;
    tracing::debug!(address, %reason, "the connection to a peer ended");
    peers.lock().remove(&address);
    connection.close();
}

/// One timer for all connections, so that a large fleet costs no more wake-ups than a small one.
async fn watch(peers: Weak<Peers>) {
    loop {
        tokio::time::sleep(TICK).await;
        let Some(peers) = peers.upgrade() else { return };
        let peers: Vec<Peer> = peers.lock().values().cloned().collect();
        for peer in peers {
            if let Peer::Connected(connection) = peer {
                connection.tick();
            }
        }
    }
}

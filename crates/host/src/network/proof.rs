//! The second step of a greeting, in which each end proves that it is a node of the fleet.
//!
//! [TLS](super::key) shows only that the other end has read the bucket. So each end then sends a *proof*: its own
//! public key, where that is registered in the bucket, and its signature of a value that TLS derives from this
//! one connection. A proof is useless on any other connection, so nobody can repeat it or stand in the middle.
//! Each end looks the other's key up, and answers with one byte that says whether it found it.

use std::io;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use roost_node::world::{KeyEntry, PublicKey, Registry};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsStream;

use super::frame::garbage;
use super::key::PeerStream;

/// The TLS application protocols (ALPN) by which both ends agree to send proofs, the better one first.
pub const PROTOCOLS: [&[u8]; 2] = [WITH_COMPRESSION, PROTOCOL];
/// The only one that `aa27ec44` knows.
const PROTOCOL: &[u8] = b"roost-proof-1";
/// The same, and either end may send compressed [frames](super::frame).
const WITH_COMPRESSION: &[u8] = b"roost-proof-2";
/// Sent by a process whose key is not yet registered.
const NO_ENTRY: KeyEntry = [0; 16];
const SIGNATURE_BYTES: usize = 64;

/// One process's own key pair. The private half is never stored.
pub struct Prover {
    pair: Ed25519KeyPair,
    registry: Arc<dyn Registry>,
}

impl Prover {
    pub fn new(registry: Arc<dyn Registry>) -> Self {
        Self { pair: Ed25519KeyPair::generate().expect("the system has randomness"), registry }
    }

    pub fn public_key(&self) -> PublicKey {
        self.pair.public_key().as_ref().try_into().expect("32 bytes")
    }

    /// Fails with `ConnectionRefused` if the two ends are not both registered in each other's bucket. To a
    /// node, that is the same as an address where nothing listens.
    pub async fn exchange(&self, stream: &mut PeerStream) -> io::Result<()> {
        let (ours, theirs) = challenges(stream).map_err(io::Error::other)?;
        let own_entry = self.registry.own_entry();
        let (entry, signature) = (own_entry.unwrap_or(NO_ENTRY), self.pair.sign(&ours));
        stream.write_all(&[&entry[..], &self.public_key(), signature.as_ref()].concat()).await?;
        stream.flush().await?;

        let (entry, key): (KeyEntry, PublicKey) = (read(stream).await?, read(stream).await?);
        let signature: [u8; SIGNATURE_BYTES] = read(stream).await?;
        let verified = UnparsedPublicKey::new(&ED25519, key).verify(&theirs, &signature);
        verified.map_err(|_| garbage("a peer does not hold the key that it showed"))?;
        let is_found = entry != NO_ENTRY
            && self.registry.has(entry, key).await.ok_or(io::ErrorKind::ResourceBusy)?;
        stream.write_u8(is_found.into()).await?;
        stream.flush().await?;

        let are_we_found = stream.read_u8().await? == 1;
        if is_found && !are_we_found && own_entry.is_some() {
            self.registry.note_disowned_by(entry);
        }
        if is_found && are_we_found { Ok(()) } else { Err(io::ErrorKind::ConnectionRefused.into()) }
    }
}

pub fn takes_compressed(stream: &PeerStream) -> bool {
    stream.get_ref().1.alpn_protocol() == Some(WITH_COMPRESSION)
}

/// What this end signs, and what the other does. They differ, so that a proof cannot be sent back to its maker.
fn challenges(stream: &PeerStream) -> Result<([u8; 32], [u8; 32]), rustls::Error> {
    let of = |end: &[u8]| match stream {
        TlsStream::Client(it) => {
            it.get_ref().1.export_keying_material([0; 32], PROTOCOL, Some(end))
        }
        TlsStream::Server(it) => {
            it.get_ref().1.export_keying_material([0; 32], PROTOCOL, Some(end))
        }
    };
    let (caller, callee) = (of(b"caller")?, of(b"callee")?);
    Ok(if matches!(stream, TlsStream::Client(_)) { (caller, callee) } else { (callee, caller) })
}

async fn read<const N: usize>(stream: &mut PeerStream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

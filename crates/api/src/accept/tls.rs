//! TLS for clients.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use roost_host::saved::{self, BadPem};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::io::InspectReader;

use crate::base::connections::{Connection, Held};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The library gathers a handshake's message up to this size, and a client may begin one at any time.
/// It gathers as much for a client that is not reading.
const MESSAGE_BYTES: usize = 64 << 10;
/// An honest client sends no more than this, which is a record and a read, before some of it is data.
const RECORD_BYTES: usize = 24 << 10;
/// The library's buffer, once it has nothing in it.
const IDLE_BUFFER_BYTES: usize = 4 << 10;
/// What it may have besides: a record that has not ended, and data that has not been taken.
const BUFFERS_BYTES: usize = 38 << 10;
/// Its keys, and its empty buffer.
const IDLE_BYTES: usize = 10 << 10;

/// A client's connection, plain or TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for T {}

#[derive(Debug, thiserror::Error)]
pub enum BadCertificate {
    #[error("in the certificate's file, {0}")]
    ChainFile(BadPem),
    #[error("in the key's file, {0}")]
    KeyFile(BadPem),
    #[error("the certificate's file holds no certificate in PEM")]
    NoCertificate,
    #[error("the key's file holds no unencrypted private key in PEM")]
    NoKey,
    #[error("the key is not the first certificate's, or is of an unknown kind ({0})")]
    Unusable(#[from] rustls::Error),
}

/// Clones share their certificate.
#[derive(Clone)]
pub struct Tls(Arc<RwLock<TlsAcceptor>>);

impl Tls {
    /// `chain` starts with the node's own certificate.
    pub fn new(chain: &[u8], key: &[u8]) -> Result<Self, BadCertificate> {
        Ok(Self(Arc::new(RwLock::new(acceptor(chain, key)?))))
    }

    /// Connections that are open carry on.
    pub fn replace(&self, chain: &[u8], key: &[u8]) -> Result<(), BadCertificate> {
        let acceptor = acceptor(chain, key)?;
        *self.0.write() = acceptor;
        Ok(())
    }

    /// `connection` is charged for a message during the handshake, and whenever one may be being gathered.
    pub(crate) async fn accept<S: Stream>(
        &self,
        stream: S,
        connection: &Arc<Connection>,
    ) -> io::Result<impl Stream + use<S>> {
        let _handshake = connection.hold(MESSAGE_BYTES - IDLE_BYTES - BUFFERS_BYTES);
        let intake = Arc::new(Mutex::new(Intake::new(connection)));
        let handshake = self.0.read().accept(Watched(stream, intake.clone()));
        let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        Ok(InspectReader::new(stream, move |_| intake.lock().handle_data()))
    }
}

/// What the library may be keeping of the bytes that it has read. It reads only when it has no data
/// left to give, and then into the free end of its one buffer.
struct Intake {
    latest_bytes: usize,
    /// Of the read that brought the last data. What followed that data may still be in the buffer.
    left_bytes: usize,
    /// Since the last data.
    gathered_bytes: usize,
    /// What that comes to, beyond an idle buffer.
    buffer_bytes: usize,
    is_blocked: bool,
    held: Held,
    suspected: Held,
}

impl Intake {
    fn new(connection: &Arc<Connection>) -> Self {
        let (latest_bytes, left_bytes, gathered_bytes, buffer_bytes, is_blocked) =
            Default::default();
        let (held, suspected) = (connection.hold(0), connection.suspect(0));
        Self { latest_bytes, left_bytes, gathered_bytes, buffer_bytes, is_blocked, held, suspected }
    }

    fn handle_read(&mut self, bytes: usize) {
        (self.latest_bytes, self.gathered_bytes) = (bytes, self.gathered_bytes + bytes);
        self.buffer_bytes = BUFFERS_BYTES;
        self.charge();
    }

    fn handle_data(&mut self) {
        (self.left_bytes, self.gathered_bytes) = (self.latest_bytes, 0);
        self.charge();
    }

    fn handle_wait(&mut self, free_bytes: usize) {
        // A vector that has grown may be half empty.
        let buffer_bytes = 2 * (self.left_bytes + self.gathered_bytes + free_bytes);
        self.buffer_bytes = buffer_bytes.saturating_sub(2 * IDLE_BUFFER_BYTES).min(BUFFERS_BYTES);
        self.charge();
    }

    fn handle_write(&mut self, is_blocked: bool) {
        self.is_blocked = is_blocked;
        self.charge();
    }

    /// A stranger pays for the most that the library could be keeping. A tenant is only suspected.
    fn charge(&mut self) {
        let gathering =
            usize::from(self.gathered_bytes > RECORD_BYTES) + usize::from(self.is_blocked);
        let (held_bytes, suspected_bytes) = match self.held.connection().is_strangers() {
            true => (IDLE_BYTES + BUFFERS_BYTES, 0),
            false => (0, IDLE_BYTES + self.buffer_bytes),
        };
        self.held.resize(held_bytes + gathering * MESSAGE_BYTES);
        self.suspected.resize(suspected_bytes);
    }
}

struct Watched<S>(S, Arc<Mutex<Intake>>);

impl<S: Stream> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let free_bytes = buffer.remaining();
        let polled = Pin::new(&mut self.0).poll_read(context, buffer);
        match polled {
            Poll::Ready(_) => self.1.lock().handle_read(free_bytes - buffer.remaining()),
            Poll::Pending => self.1.lock().handle_wait(free_bytes),
        }
        polled
    }
}

impl<S: Stream> AsyncWrite for Watched<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.0).poll_write_vectored(context, slices);
        self.1.lock().handle_write(written.is_pending());
        written
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

fn acceptor(chain: &[u8], key: &[u8]) -> Result<TlsAcceptor, BadCertificate> {
    let chain = saved::pem(chain).map_err(BadCertificate::ChainFile)?;
    let key = saved::pem(key).map_err(BadCertificate::KeyFile)?;
    let (chain, key) = (chain.as_bytes(), key.as_bytes());
    let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<Vec<_>, _>>().ok();
    let chain = chain.filter(|chain| !chain.is_empty()).ok_or(BadCertificate::NoCertificate)?;
    let key = PrivateKeyDer::from_pem_slice(key).or(Err(BadCertificate::NoKey))?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use roost_memory::{Ledger, Use};
    use rustls::crypto::cipher::OutboundPlainMessage;
    use rustls::{
        ClientConfig, ConnectionTrafficSecrets, ContentType, ProtocolVersion, RootCertStore,
    };
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::base::connections::tests::{connections, suspected_bytes};

    type Client = tokio_rustls::client::TlsStream<tokio::io::DuplexStream>;

    async fn connect(connection: &Arc<Connection>) -> (Client, impl Stream) {
        connection.belongs_to(&"tenant".parse().unwrap());
        let made = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
        let (chain, key) = (made.cert.pem(), made.signing_key.serialize_pem());
        let tls = Tls::new(chain.as_bytes(), key.as_bytes()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(Arc::new(default_provider()));
        let config = config.with_safe_default_protocol_versions().unwrap();
        let mut config = config.with_root_certificates(roots).with_no_client_auth();
        config.enable_secret_extraction = true;

        let (near, far) = tokio::io::duplex(1 << 20);
        let client = TlsConnector::from(Arc::new(config)).connect("node".try_into().unwrap(), near);
        tokio::try_join!(client, tls.accept(far, connection)).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_suspected_of_buffers_only_while_it_may_have_filled_them() {
        let connection = connections(&Ledger::new(1 << 30), 10)();
        let (mut client, mut server) = connect(&connection).await;
        let mut suspected_after = async |bytes, tail: &[u8]| {
            let mut data = vec![0; bytes];
            client.write_all(&data).await.unwrap();
            client.get_mut().0.write_all(tail).await.unwrap();
            server.read_exact(&mut data).await.unwrap();
            assert_eq!(
                suspected_bytes(&connection) - IDLE_BYTES,
                BUFFERS_BYTES,
                "more data may be waiting"
            );
            assert!(timeout(HANDSHAKE_TIMEOUT, server.read_u8()).await.is_err());
            suspected_bytes(&connection) - IDLE_BYTES
        };
        suspected_after(100_000, b"").await;
        assert!(suspected_after(300, b"").await < 1000);
        // One byte of a record keeps the buffer as large as it has grown.
        assert!(suspected_after(16_000, b"\x17").await > 16_000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_message_that_is_begun_after_the_handshake_is_charged_and_data_is_not() {
        let ledger = Ledger::new(1 << 30);
        let connection = connections(&ledger, 10)();
        let (mut client, mut server) = connect(&connection).await;
        let mut data = vec![0; 100_000];
        client.write_all(&data).await.unwrap();
        server.read_exact(&mut data).await.unwrap();
        assert_eq!(ledger.held_bytes(Use::Requests), 0);

        let (mut wire, client) = client.into_inner();
        let suite = client.negotiated_cipher_suite().unwrap().tls13().unwrap();
        let (next, secrets) = client.dangerous_extract_secrets().unwrap().tx;
        let ConnectionTrafficSecrets::Aes256Gcm { key, iv } = secrets else { panic!("{suite:?}") };
        let mut encrypter = suite.aead_alg.encrypter(key, iv);
        let mut record = |sequence, piece: &[u8]| {
            let (typ, version) = (ContentType::Handshake, ProtocolVersion::TLSv1_2);
            let plain = OutboundPlainMessage { typ, version, payload: piece.into() };
            encrypter.encrypt(plain, sequence).unwrap().encode()
        };
        // The cipher insists on beginning with the first.
        record(0, b"");
        // A change of keys that says it has 65,520 bytes.
        data[..4].copy_from_slice(b"\x18\x00\xff\xf0");
        for (sequence, piece) in (next..).zip(data[..64_000].chunks(16_000)) {
            wire.write_all(&record(sequence, piece)).await.unwrap();
        }
        assert!(timeout(HANDSHAKE_TIMEOUT, server.read_u8()).await.is_err());
        assert!(ledger.held_bytes(Use::Requests) >= 64_000);
    }

    #[test]
    fn an_encrypted_connection_is_charged_for_its_buffers_until_it_shows_a_token() {
        let ledger = Ledger::new(1 << 30);
        let connection = connections(&ledger, 10)();
        let mut intake = Intake::new(&connection);
        intake.handle_wait(IDLE_BUFFER_BYTES);
        assert_eq!(ledger.held_bytes(Use::Requests), IDLE_BYTES + BUFFERS_BYTES);
        connection.belongs_to(&"tenant".parse().unwrap());
        intake.handle_write(false);
        assert_eq!(ledger.held_bytes(Use::Requests), 0);
        intake.handle_write(true);
        assert_eq!(ledger.held_bytes(Use::Requests), MESSAGE_BYTES);
    }

    #[test]
    fn very_many_idle_connections_of_a_tenant_are_not_cut_near_the_limit() {
        let ledger = Ledger::new(256 << 20);
        ledger.handle_resident(500 << 20, 512 << 20);
        let connect = connections(&ledger, 10_000);
        let idle = Vec::from_iter((0..1500).map(|_| {
            let connection = connect();
            connection.belongs_to(&"calm".parse().unwrap());
            let mut intake = Intake::new(&connection);
            intake.handle_read(300);
            intake.handle_data();
            intake.handle_wait(IDLE_BUFFER_BYTES);
            let as_http2 = connection.hold(32 << 10);
            (connection, intake, as_http2)
        }));
        assert!(idle.iter().all(|(connection, ..)| !connection.cut().is_cancelled()));
    }
}

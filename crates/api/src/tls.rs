//! TLS for clients.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::io::InspectReader;

use crate::connections::Connection;
use crate::server::Stream;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The library gathers a handshake's message up to this size, and a client may begin one at any time.
const MESSAGE_BYTES: usize = 64 << 10;
/// An honest client sends no more than this, which is a record and a read, before some of it is data.
const RECORD_BYTES: usize = 24 << 10;

#[derive(Debug, thiserror::Error)]
pub enum BadCertificate {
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
        let _handshake = connection.hold(MESSAGE_BYTES);
        // The bytes that have come since the last data, and their charge.
        let gathered = Arc::new(Mutex::new((0, connection.hold(0))));
        let update = move |count: &dyn Fn(usize) -> usize| {
            let (bytes, held) = &mut *gathered.lock();
            *bytes = count(*bytes);
            held.resize(if *bytes > RECORD_BYTES { MESSAGE_BYTES } else { 0 });
        };
        let reset = update.clone();
        let stream = InspectReader::new(stream, move |read| update(&|bytes| bytes + read.len()));
        let handshake = self.0.read().accept(stream);
        let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        Ok(InspectReader::new(stream, move |_| reset(&|_| 0)))
    }
}

fn acceptor(chain: &[u8], key: &[u8]) -> Result<TlsAcceptor, BadCertificate> {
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
    use roost_protocol::scheduler::memory::{Ledger, Use};
    use rustls::crypto::cipher::OutboundPlainMessage;
    use rustls::{
        ClientConfig, ConnectionTrafficSecrets, ContentType, ProtocolVersion, RootCertStore,
    };
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::connections::tests::connections;

    #[tokio::test(start_paused = true)]
    async fn a_message_that_is_begun_after_the_handshake_is_charged_and_data_is_not() {
        let made = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
        let (chain, key) = (made.cert.pem(), made.signing_key.serialize_pem());
        let tls = Tls::new(chain.as_bytes(), key.as_bytes()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(Arc::new(default_provider()));
        let config = config.with_safe_default_protocol_versions().unwrap();
        let mut config = config.with_root_certificates(roots).with_no_client_auth();
        config.enable_secret_extraction = true;

        let (ledger, (near, far)) = (Ledger::new(1 << 30), tokio::io::duplex(1 << 20));
        let connection = connections(&ledger, 10)();
        let client = TlsConnector::from(Arc::new(config)).connect("node".try_into().unwrap(), near);
        let (mut client, mut server) =
            tokio::try_join!(client, tls.accept(far, &connection)).unwrap();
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
}

//! How nodes know each other: TLS 1.3, in which both ends prove that they hold the fleet's key.
//!
//! Every node derives the same Ed25519 key from the secret in the bucket, presents it bare
//! (RFC 7250) and accepts no other. So there is no certificate to issue, and no clock is trusted.
//! That keeps out whoever cannot read the bucket. A [proof](super::proof) then keeps out whoever cannot write it.

use std::io;
use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::frame::garbage;
use super::proof::{PROTOCOLS, Prover};

/// Left to itself, rustls asks the kernel for 4 KiB at a time.
const READ_BYTES: usize = 16 << 10;

pub type PeerStream = TlsStream<BufReader<TcpStream>>;

/// Cheap to clone.
#[derive(Clone)]
pub struct PeerKey {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    prover: Option<Arc<Prover>>,
}

impl PeerKey {
    /// The shared key alone, which neither gives nor asks for a proof.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self::with_prover(seed, None)
    }

    pub(super) fn with_prover(seed: &[u8; 32], prover: Option<Arc<Prover>>) -> Self {
        Self::try_new(seed, prover)
            .expect("any 32 bytes are a key, and the algorithms are built in")
    }

    fn try_new(
        seed: &[u8; 32],
        prover: Option<Arc<Prover>>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..default_provider()
        });
        let pkcs8 = Ed25519KeyPair::from_seed_unchecked(seed)?.to_pkcs8v1()?;
        let private = PrivatePkcs8KeyDer::from(pkcs8.as_ref().to_vec());
        let private = provider.key_provider.load_private_key(private.into())?;
        let public = CertificateDer::from(private.public_key().ok_or("no public key")?.to_vec());
        let ours = Arc::new(CertifiedKey::new(vec![public.clone()], private));
        let algorithms = provider.signature_verification_algorithms;
        let only_ours = Arc::new(OnlyKey { public, algorithms });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(only_ours.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                ours.clone(),
            )));
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(only_ours)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(ours)));
        // Connections are few and last long, so each can afford a whole handshake.
        (client.resumption, server.send_tls13_tickets) = (Resumption::disabled(), 0);
        client.alpn_protocols = prover.iter().flat_map(|_| PROTOCOLS.map(Vec::from)).collect();
        server.alpn_protocols.clone_from(&client.alpn_protocols);
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into(), prover })
    }

    /// Fails if this end has a key of its own, and the other does not prove one.
    pub(super) async fn exchange_proofs(&self, stream: &mut PeerStream) -> io::Result<()> {
        let Some(prover) = &self.prover else { return Ok(()) };
        if stream.get_ref().1.alpn_protocol().is_none_or(|agreed| !PROTOCOLS.contains(&agreed)) {
            return Err(garbage("a peer has no key of its own"));
        }
        prover.exchange(stream).await
    }

    pub async fn connect(&self, socket: TcpStream) -> io::Result<PeerStream> {
        let name = ServerName::from(socket.peer_addr()?.ip());
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        Ok(self.connector.connect(name, socket).await?.into())
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<PeerStream> {
        Ok(self.acceptor.accept(BufReader::with_capacity(READ_BYTES, socket)).await?.into())
    }
}

/// The same test for a caller and for a callee.
#[derive(Debug)]
struct OnlyKey {
    public: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

type Verdict = Result<HandshakeSignatureValid, Error>;

impl OnlyKey {
    fn check_key(&self, presented: &CertificateDer<'_>) -> Result<(), Error> {
        if *presented == self.public { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }

    fn check_signature(&self, message: &[u8], signature: &DigitallySignedStruct) -> Verdict {
        let public = self.public.as_ref().into();
        verify_tls13_signature_with_raw_key(message, &public, signature, &self.algorithms)
    }
}

/// What rustls's two traits have in common.
macro_rules! signature_methods {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Verdict {
            self.check_signature(message, signature)
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Verdict {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for OnlyKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(presented).map(|()| ServerCertVerified::assertion())
    }

    signature_methods!();
}

impl ClientCertVerifier for OnlyKey {
    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(presented).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    signature_methods!();
}

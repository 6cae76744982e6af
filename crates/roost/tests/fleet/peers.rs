//! Strangers at a node's peer port.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use futures::future::join_all;
use roost_format::{FleetRecord, Member, Stored, TermId, TermRecord, keys};
use roost_host::{Handles, TcpNetwork};
use roost_node::world::{BoxFuture, CallError, KeyEntry, Network, PublicKey, Registry};
use roost_node::{Caller, Subject};
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::crypto::aws_lc_rs::sign::any_eddsa_type;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::harness::{Fleet, Issuer};

/// A hello, and then the frame of a ping.
const PING: &[u8] = b"roost\r\n\x04\x04\0\0\0\0\0\0\0\0\0\0\0\0";

async fn peer_address(fleet: &Fleet, node: usize) -> String {
    let nodes = fleet.get(0, "/fleet").await.json()["nodes"].take();
    let entry = nodes.as_array().unwrap().iter().find(|entry| entry["name"] == format!("n{node}"));
    entry.unwrap()["address"].as_str().unwrap().to_owned()
}

/// Unlike a node of another fleet, an attacker does not care whom it has reached.
#[derive(Debug)]
struct TrustAnyone;

impl ServerCertVerifier for TrustAnyone {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

/// Pings a node, which must not answer. Returns the key that the node showed, and why it refused.
async fn intrude(address: &str, key: CertifiedKey) -> (CertificateDer<'static>, String) {
    let config = ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(TrustAnyone))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.into())));
    let socket = TcpStream::connect(address).await.unwrap();
    let handshake = TlsConnector::from(Arc::new(config)).connect("a".try_into().unwrap(), socket);
    let mut stream = handshake.await.unwrap();
    let shown = stream.get_ref().1.peer_certificates().unwrap()[0].clone();
    stream.write_all(PING).await.ok();
    (shown, stream.read_u8().await.unwrap_err().to_string())
}

#[tokio::test]
async fn a_stranger_is_not_heard_with_no_key_its_own_or_the_public_half_of_the_fleets() {
    let fleet = Fleet::start(1).await;
    let address = peer_address(&fleet, 0).await;
    let made = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let private = any_eddsa_type(&made.serialize_der().into()).unwrap();
    let own = CertificateDer::from(private.public_key().unwrap().to_vec());

    let (fleets, why) = intrude(&address, CertifiedKey::new(vec![own], private.clone())).await;
    assert!(why.contains("UnknownCA"), "{why}");
    let (_, why) = intrude(&address, CertifiedKey::new(vec![fleets], private.clone())).await;
    assert!(why.contains("DecryptError"), "{why}");
    let (_, why) = intrude(&address, CertifiedKey::new(Vec::new(), private)).await;
    assert!(why.contains("CertificateRequired"), "{why}");

    let (mut bare, mut heard) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
    bare.write_all(PING).await.unwrap();
    bare.read_to_end(&mut heard).await.ok();
    assert!(!heard.starts_with(b"roost"));
}

#[tokio::test]
async fn strangers_that_stall_are_soon_cut_off_and_keep_no_peer_out() {
    let mut fleet = Fleet::start(2).await;
    let address = peer_address(&fleet, 0).await;
    let mut stallers = Vec::new();
    // More than a node lets wait at once.
    for _ in 0..600 {
        let mut staller = TcpStream::connect(&address).await.unwrap();
        staller.write_all(b"\x16\x03\x01\x3f\xff\x01").await.unwrap();
        stallers.push(staller);
    }
    fleet.kill_and_wipe(1).await;
    fleet.start_node(1).await;
    for name in ["a", "b", "c", "d"] {
        fleet.db(0, name).create_notes().await;
        assert!(fleet.db(1, name).notes().await.is_empty());
    }
    let ends = stallers.iter_mut().map(|staller| staller.read_u8());
    let ends = timeout(Duration::from_secs(30), join_all(ends)).await.unwrap();
    assert!(ends.iter().all(Result::is_err));
}

async fn key_from_the_bucket(fleet: &Fleet, purpose: &str) -> [u8; 32] {
    let record = FleetRecord::decode(&fleet.objects().get(keys::FLEET).await.unwrap()).unwrap();
    blake3::derive_key(purpose, &record.secret)
}

/// Claims a node's entry, and believes any peer.
struct Claiming(KeyEntry);

impl Registry for Claiming {
    fn own_entry(&self) -> Option<KeyEntry> {
        Some(self.0)
    }

    fn has(&self, _: KeyEntry, _: PublicKey) -> BoxFuture<'static, Option<bool>> {
        Box::pin(async { Some(true) })
    }

    fn note_disowned_by(&self, _: KeyEntry) {}
}

async fn only_member(fleet: &Fleet) -> Member {
    let objects = fleet.objects();
    let record = objects.get(&objects.keys(keys::TERMS).await[0]).await.unwrap();
    TermRecord::decode(&record).unwrap().member
}

#[tokio::test]
async fn a_peer_is_answered_only_once_it_has_written_to_the_bucket() {
    let fleet = Fleet::start(1).await;
    let (objects, shared) = (fleet.objects(), key_from_the_bucket(&fleet, "roost peer").await);
    let node = only_member(&fleet).await;
    let [keyless, own_key] =
        [(); 2].map(|()| TcpNetwork::new([127, 0, 0, 1].into(), &Handles::shared()));
    let entry = (u128::from(node.term.0) << 64 | u128::from(node.started_ms)).to_be_bytes();
    let public = own_key.set_registry(Arc::new(Claiming(entry))).unwrap();
    let call = async |network: &TcpNetwork| network.call(&node.address, "hello".into()).await;

    // An open term with no registration, as an earlier release left, opens no other way in.
    let stored = objects.get(&objects.keys(keys::TERMS).await[0]).await.unwrap();
    let mut term = TermRecord::decode(&stored).unwrap();
    term.member.term = TermId(7);
    objects.set(&keys::term(TermId(7)), Some(term.encode().into())).await;
    keyless.set_key(&shared);
    let ping_from_term_7 = Bytes::from_static(&[7, 7, 8, 0]);
    assert_eq!(keyless.call(&node.address, ping_from_term_7).await, Err(CallError::NotSent));
    assert_eq!(call(&keyless).await, Err(CallError::NotSent));
    own_key.set_key(&shared);
    assert_eq!(call(&own_key).await, Err(CallError::Refused));

    let digest = blake3::keyed_hash(&shared, &public).to_hex();
    objects.set(&keys::peer_key(node.term, node.started_ms, &digest), Some(Vec::new())).await;
    assert!(call(&own_key).await.is_ok());
}

#[tokio::test]
async fn a_baton_signed_with_the_buckets_secret_reaches_no_other_callers_transaction() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let (writer, reader) = (issuer.token("--db a").await, issuer.token("--db a --read-only").await);
    let db = fleet.db(0, "a");
    let baton = db.call(&["BEGIN", "CREATE TABLE t(x)"]).token(&writer).executed().await.baton();

    let bytes = URL_SAFE_NO_PAD.decode(&baton).unwrap();
    let (signed, _mac) = bytes.split_last_chunk::<16>().unwrap();
    let key = key_from_the_bucket(&fleet, "roost baton").await;
    let sign = |read_only| {
        let caller = Caller { subject: Subject::NOBODY, read_only, ..Caller::ANY_WRITER };
        let mac = blake3::keyed_hash(&key, &[b"a/", &caller.to_bytes()[..], signed].concat());
        URL_SAFE_NO_PAD.encode([signed, &mac.as_bytes()[..16]].concat())
    };
    assert_eq!(sign(false), baton);
    let taken = db.stream(Some(&sign(true)), &["ROLLBACK"]).token(&reader).executed().await;
    assert_eq!(taken.refusal().1, "BATON_INVALID");
    let commit = db.stream(Some(&baton), &["COMMIT"]).token(&writer).executed().await;
    assert_eq!((commit.status, commit.sql_error()), (200, None));
}

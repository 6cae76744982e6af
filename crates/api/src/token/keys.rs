//! The keys that sign and verify tokens, in the PEM files that OpenSSL and JWT libraries use.

use std::fmt;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use roost_host::saved::{self, BadPem, PemBlock};
use roost_node::Signer;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivatePkcs8KeyDer, SubjectPublicKeyInfoDer};

use super::{BadToken, Claims};

/// A forged token that names no key costs a verification for each.
const MAX_KEYS: usize = 8;
const MAX_TOKEN_BYTES: usize = 4096;
/// In DER, an Ed25519 public key is this and its 32 bytes (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadKey {
    #[error("it holds no Ed25519 private key in PEM; `roost token keygen` makes one")]
    NotPrivate,
    #[error("it holds something other than Ed25519 public keys in PEM, at line {0}")]
    NotPublic(usize),
    #[error(transparent)]
    Pem(#[from] BadPem),
    #[error("it holds a private key, which no node should have; give the public one")]
    Private,
    #[error("it holds over {MAX_KEYS} keys; remove those that are no longer used")]
    TooMany,
}

/// A public key. It is shown by its first bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyId([u8; 32]);

impl KeyId {
    /// What a node knows the key as.
    pub fn signer(&self) -> Signer {
        Signer(*self.0.first_chunk().expect("32 bytes"))
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..6].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

pub struct SigningKey {
    pkcs8: Vec<u8>,
    id: KeyId,
}

impl SigningKey {
    pub fn generate() -> Self {
        // The first version of PKCS #8, because OpenSSL does not read the second.
        let pkcs8 = Ed25519KeyPair::generate().and_then(|pair| pair.to_pkcs8v1());
        Self::from_pkcs8(pkcs8.expect("the system has randomness").as_ref()).expect("we made it")
    }

    pub fn from_pem(pem: &[u8]) -> Result<Self, BadKey> {
        let pem = saved::pem(pem)?;
        let der = PrivatePkcs8KeyDer::from_pem_slice(pem.as_bytes()).or(Err(BadKey::NotPrivate))?;
        Self::from_pkcs8(der.secret_pkcs8_der())
    }

    fn from_pkcs8(pkcs8: &[u8]) -> Result<Self, BadKey> {
        let pair = Ed25519KeyPair::from_pkcs8(pkcs8).or(Err(BadKey::NotPrivate))?;
        let id = KeyId(pair.public_key().as_ref().try_into().expect("32 bytes"));
        Ok(Self { pkcs8: pkcs8.to_vec(), id })
    }

    pub fn id(&self) -> KeyId {
        self.id
    }

    pub fn private_pem(&self) -> String {
        pem("PRIVATE KEY", &self.pkcs8)
    }

    pub fn public_pem(&self) -> String {
        pem("PUBLIC KEY", &[PUBLIC_KEY_PREFIX, &self.id.0].concat())
    }

    pub fn sign(&self, claims: &Claims) -> String {
        let mut header = Header::new(Algorithm::EdDSA);
        header.kid = Some(self.id.to_string());
        let key = EncodingKey::from_ed_der(&self.pkcs8);
        // Or a thief could work out the ids of tokens that are yet to be made, and revoke those.
        let mut nonce = [0; 12];
        aws_lc_rs::rand::fill(&mut nonce).expect("the system has randomness");
        let mut claims = serde_json::json!(claims);
        claims["jti"] = STANDARD.encode(nonce).into();
        jsonwebtoken::encode(&header, &claims, &key).expect("the key was checked when it was read")
    }
}

/// Our keys fit on one of PEM's lines.
fn pem(label: &str, der: &[u8]) -> String {
    format!("-----BEGIN {label}-----\n{}\n-----END {label}-----\n", STANDARD.encode(der))
}

fn public_key(block: Result<PemBlock, BadPem>) -> Result<KeyId, BadKey> {
    let PemBlock { line, text } = block?;
    if text.contains("PRIVATE KEY-----") {
        return Err(BadKey::Private);
    }
    let der = SubjectPublicKeyInfoDer::from_pem_slice(text.as_bytes()).ok();
    let key = der.and_then(|der| der.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok());
    key.map(KeyId).ok_or(BadKey::NotPublic(line))
}

/// The keys whose tokens a fleet accepts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PublicKeys(Vec<KeyId>);

impl PublicKeys {
    /// Any number of keys, one after another. Text between them is ignored.
    pub fn from_pem(pem: &[u8]) -> Result<Self, BadKey> {
        let keys = saved::pem_blocks(pem).into_iter().map(public_key);
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        if keys.len() > MAX_KEYS { Err(BadKey::TooMany) } else { Ok(Self(keys)) }
    }

    /// Those of these keys that are still whole in a file, whatever else is wrong with it.
    #[must_use]
    pub fn still_in(&self, pem: &[u8]) -> Self {
        let whole = Vec::from_iter(saved::pem_blocks(pem).into_iter().flat_map(public_key));
        Self(self.0.iter().copied().filter(|key| whole.contains(key)).collect())
    }

    pub fn ids(&self) -> &[KeyId] {
        &self.0
    }

    /// Who signed a token, and what it says. Its times are not checked.
    pub fn verify(&self, token: &str) -> Result<(KeyId, Claims), BadToken> {
        if token.len() > MAX_TOKEN_BYTES {
            return Err(BadToken::Malformed);
        }
        let header = jsonwebtoken::decode_header(token).or(Err(BadToken::Malformed))?;
        if header.crit.is_some() {
            return Err(BadToken::Malformed);
        }
        // The header's name for a key only saves trying the others. No key is ever taken from it.
        let named = self.0.iter().position(|key| Some(key.to_string()) == header.kid);
        let candidates = named.map_or(&self.0[..], |at| &self.0[at..=at]);

        let mut signature_only = Validation::new(Algorithm::EdDSA);
        signature_only.required_spec_claims.clear();
        (signature_only.validate_exp, signature_only.validate_aud) = (false, false);
        for key in candidates {
            match jsonwebtoken::decode(token, &DecodingKey::from_ed_der(&key.0), &signature_only) {
                Ok(signed) => return Ok((*key, Claims::from_json(signed.claims)?)),
                Err(error) => match error.kind() {
                    ErrorKind::InvalidSignature => {}
                    ErrorKind::InvalidAlgorithm => return Err(BadToken::WrongAlgorithm),
                    _ => return Err(BadToken::Malformed),
                },
            }
        }
        Err(BadToken::UnknownSigner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example in RFC 8410, section 10.
    const PRIVATE: &str = "-----BEGIN PRIVATE KEY-----\n\
        MC4CAQAwBQYDK2VwBCIEINTuctv5E1hK1bbY8fdp+K06/nwoy/HU++CXqI9EdVhC\n\
        -----END PRIVATE KEY-----\n";
    const PUBLIC: &str = "-----BEGIN PUBLIC KEY-----\n\
        MCowBQYDK2VwAyEAGb9ECWmEzf6FQbrBZ9w7lshQhqowtrbLDFw4rXAxZuE=\n\
        -----END PUBLIC KEY-----\n";

    #[test]
    fn keys_are_in_the_standard_form() {
        let key = SigningKey::from_pem(PRIVATE.as_bytes()).unwrap();
        assert_eq!((&*key.private_pem(), &*key.public_pem()), (PRIVATE, PUBLIC));
        assert_eq!(SigningKey::generate().private_pem().len(), PRIVATE.len());
    }

    #[test]
    fn a_file_of_public_keys_holds_nothing_else_but_comments() {
        let read = |pem: String| PublicKeys::from_pem(pem.as_bytes()).map(|keys| keys.0.len());
        assert_eq!(read(format!("# old\n{PUBLIC}\n# new\n{PUBLIC}")), Ok(2));
        assert_eq!(read(format!("{PUBLIC}{PRIVATE}")), Err(BadKey::Private));
        assert_eq!(read(PUBLIC.replace("K2Vw", "K2Vu")), Err(BadKey::NotPublic(1)));
        assert_eq!(read(PUBLIC[..60].to_owned()), Err(BadPem::Broken(1).into()));
        assert_eq!(read(PUBLIC.repeat(MAX_KEYS + 1)), Err(BadKey::TooMany));
    }
}

//! Tokens: JWTs signed with Ed25519. A node holds only public keys, so it can make none.

mod claims;
mod keys;

pub use claims::{Claims, Mode, Reads, Scope, UnixTime};
pub use keys::{BadKey, KeyId, PublicKeys, SigningKey};
use roost_format::TokenId;

/// What revocation and quarantine know a token as. The signature is left out, so that its holder
/// could not pass for another by spelling that differently.
pub fn id_of(token: &str) -> TokenId {
    let (signed, _signature) = token.rsplit_once('.').unwrap_or_default();
    TokenId(*blake3::hash(signed.as_bytes()).as_bytes().first_chunk().expect("32 bytes"))
}

/// Why a token is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    #[error("the token is not a JWT; `roost token create` makes one")]
    Malformed,
    #[error("the token's algorithm is not EdDSA, and no other is accepted")]
    WrongAlgorithm,
    #[error("the token is not signed by any of the fleet's keys; get a new one")]
    UnknownSigner,
    #[error("the token's key is not in force on this node, which cannot use its file of keys: {0}")]
    BadKeysFile(String),
    #[error("the token's claims are wrong: {0}")]
    BadClaims(String),
    #[error("the token has expired; get a new one")]
    Expired,
    #[error("the token is not valid yet; check the clock of the machine that made it")]
    Early,
    #[error("this fleet takes no token that is good for over {0} s; get one that expires sooner")]
    TooLongLived(u64),
    #[error(
        "this fleet was restored from a backup, which cannot know the tokens that were revoked since; \
         get a token whose `iat` is after the restore"
    )]
    BeforeRestore,
}

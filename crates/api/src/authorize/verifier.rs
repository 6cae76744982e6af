//! Checking a token's signature once, and its key and its times on every use.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use roost_format::{Sender, SettingsRecord};
use roost_node::{Signer, Subject};

use crate::base::access::Access;
use crate::token::{BadToken, Claims, KeyId, PublicKeys, UnixTime, id_of};

/// Any node may see all of a fleet's live tokens, and their successors while they are renewed.
const MAX_REMEMBERED: usize = 200_000;

pub struct Verifier {
    keys: RwLock<Arc<PublicKeys>>,
    /// The signers that it has had, and has no longer.
    removed: RwLock<HashSet<Signer>>,
    /// Why the file of keys cannot be used as it now is.
    fault: RwLock<Option<String>>,
    /// Returns once any change to the file of keys that is overdue has been applied.
    catch_up: OnceLock<Box<dyn Fn() + Send + Sync>>,
    settings: RwLock<SettingsRecord>,
    /// By a hash, so that memory holds no token and a lookup's time tells nothing of one. Only
    /// signed tokens get in, so a stranger cannot push the others out.
    signed: Cache<blake3::Hash, Arc<Signed>>,
}

struct Signed {
    key: KeyId,
    claims: Claims,
    subject: Subject,
    sender: Sender,
}

impl Verifier {
    pub fn new(keys: PublicKeys) -> Self {
        let (keys, removed) = (RwLock::new(Arc::new(keys)), RwLock::default());
        Self {
            keys,
            removed,
            fault: RwLock::default(),
            catch_up: OnceLock::new(),
            settings: RwLock::default(),
            signed: Cache::new(MAX_REMEMBERED),
        }
    }

    /// Has `catch_up` called before each use of the keys. It is told once.
    pub fn catch_up_by(&self, catch_up: impl Fn() + Send + Sync + 'static) {
        assert!(self.catch_up.set(Box::new(catch_up)).is_ok());
    }

    pub fn set_settings(&self, settings: SettingsRecord) {
        *self.settings.write() = settings;
    }

    /// The tokens of keys that stay are not verified again, so a rotation causes no rush.
    pub fn set_keys(&self, keys: PublicKeys) {
        let (mut current, mut removed) = (self.keys.write(), self.removed.write());
        removed.extend(current.ids().iter().map(KeyId::signer));
        removed.retain(|&signer| keys.ids().iter().all(|key| key.signer() != signer));
        *current = Arc::new(keys);
        *self.fault.write() = None;
    }

    /// For a file of keys that cannot be used, and now holds `pem`. No key is added. Any key that is no longer
    /// whole in it is dropped, since the edit that broke the file may have been meant to remove that key.
    /// Tokens of other keys are refused with the `fault`. Returns the keys that are left.
    pub fn handle_bad_file(&self, pem: &[u8], fault: String) -> PublicKeys {
        let left = self.keys.read().still_in(pem);
        self.set_keys(left.clone());
        *self.fault.write() = Some(fault);
        left
    }

    /// A key that is merely unknown here may be a new one, which another node has been given first.
    pub fn was_removed(&self, signer: Signer) -> bool {
        self.catch_up.get().inspect(|catch_up| catch_up());
        self.removed.read().contains(&signer)
    }

    pub fn verify(&self, token: &str, now: UnixTime) -> Result<Access, BadToken> {
        self.catch_up.get().inspect(|catch_up| catch_up());
        self.check(token, now).map_err(|refusal| match (refusal, &*self.fault.read()) {
            (BadToken::UnknownSigner, Some(fault)) => BadToken::BadKeysFile(fault.clone()),
            (refusal, _) => refusal,
        })
    }

    fn check(&self, token: &str, now: UnixTime) -> Result<Access, BadToken> {
        let hash = blake3::hash(token.as_bytes());
        let signed = match self.signed.get(&hash) {
            Some(signed) => signed,
            None => {
                let keys = self.keys.read().clone();
                let (key, claims) = keys.verify(token)?;
                let subject = Subject::of(claims.tenant.as_ref(), claims.subject.as_deref());
                let signed =
                    Arc::new(Signed { key, claims, subject, sender: Sender::Token(id_of(token)) });
                self.signed.insert(hash, signed.clone());
                signed
            }
        };
        let &Signed { ref key, ref claims, subject, sender } = &*signed;
        if !self.keys.read().ids().contains(key) {
            return Err(BadToken::UnknownSigner);
        }
        claims.check_time(now)?;
        let SettingsRecord { max_token_life, tokens_from_s, .. } = *self.settings.read();
        max_token_life.iter().try_for_each(|&max_life| claims.check_life(max_life, now))?;
        if claims.issued.map_or(0, |issued| issued.0) < tokens_from_s {
            return Err(BadToken::BeforeRestore);
        }
        Ok(Access::new(claims, subject, sender, key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::token::{Mode, Scope, SigningKey};

    #[test]
    fn a_tokens_id_cannot_be_told_from_its_claims() {
        let json = serde_json::json!({ "admin": true, "access": "rw", "exp": 10 });
        let (key, claims) = (SigningKey::generate(), Claims::from_json(json).unwrap());
        assert_ne!(id_of(&key.sign(&claims)), id_of(&key.sign(&claims)));
    }

    #[test]
    fn a_remembered_token_still_expires_and_still_goes_with_its_key() {
        let key = SigningKey::generate();
        let verifier = Verifier::new(PublicKeys::from_pem(key.public_pem().as_bytes()).unwrap());
        let token = key.sign(&Claims {
            scope: Scope::Admin,
            mode: Mode::ReadWrite,
            reads: None,
            issued: None,
            tenant: None,
            subject: None,
            not_before: None,
            expires: UnixTime(10),
        });
        let refusal = |now| verifier.verify(&token, UnixTime(now)).err();
        assert_eq!((refusal(9), verifier.signed.len()), (None, 1));
        assert_eq!(refusal(10), Some(BadToken::Expired));
        verifier.set_keys(PublicKeys::default());
        assert_eq!(refusal(9), Some(BadToken::UnknownSigner));
    }
}

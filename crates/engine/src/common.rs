//! What all the databases of a node share.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_format::{DatabaseName, Fingerprint};
use roost_protocol::quarantine::Holds;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::allowance::Allowances;
use crate::caller::Caller;
use crate::limits::Limits;
use crate::outside::Environment;

pub(crate) struct Common {
    pub env: Arc<dyn Environment>,
    /// The name of the node, which owns every database that is open here.
    pub node: String,
    pub baton_key: BatonKey,
    pub hasher: Hasher,
    /// `None` while nothing is in quarantine.
    pub holds: Mutex<Option<Arc<Holds>>>,
    pub limits: Limits,
    pub allowances: Arc<Allowances>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Hasher {
    seed: u64,
}

impl Hasher {
    pub fn new(seed: u64) -> Self {
        Self { seed }
    }

    /// Of `text` after those that gave `before`. A list of one text is known by that text's fingerprint.
    pub fn chain(self, before: Fingerprint, text: &[u8]) -> Fingerprint {
        Fingerprint(xxh3_64_with_seed(text, self.seed ^ before.0))
    }

    pub fn of(self, text: &str) -> Fingerprint {
        self.chain(Fingerprint::default(), text.as_bytes())
    }
}

pub struct BatonKey([u8; 32]);

impl BatonKey {
    pub fn new(key: [u8; 32]) -> Self {
        Self(key)
    }

    pub fn mac(&self, name: &DatabaseName, caller: Caller, signed: &[u8]) -> u128 {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        // No name has a slash, so no other name and baton give these bytes.
        hasher.update(name.as_str().as_bytes()).update(b"/");
        hasher.update(&caller.to_bytes()).update(signed);
        u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes"))
    }
}

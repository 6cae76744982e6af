//! `settings`: what belongs to the whole fleet, and outlasts its secret.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{unwrap, wrap};
use crate::{Damage, Stored};

/// The object has a version of its own, because builds that do not know it never read it.
const VERSION: u8 = 1;
/// The same body as version 1, with [`SettingsRecord::is_provisional`] set.
const PROVISIONAL_VERSION: u8 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsRecord {
    /// Rises with each change that may loosen a setting. Within one edition, settings only get stricter.
    pub edition: u64,
    /// How far back a database can be restored.
    pub retain: Duration,
    /// Whether an operator's command has set `retain`. Until then, a node with no flag asks for the default.
    pub is_retain_chosen: bool,
    pub requires_tokens: bool,
    pub max_token_life: Option<Duration>,
    /// Tokens that were made before this time, in seconds since 1970, are refused. With 0, none is.
    pub tokens_from_s: u64,
    /// Seeds the hashes by which quarantine knows SQL and files.
    pub fingerprint_seed: u64,
    /// What this fleet's backups know it by. A restore draws a new one.
    pub lineage: [u8; 32],
    /// In a backup on which no node has started: the original's `lineage`.
    pub backup_of: Option<[u8; 32]>,
    /// An earlier release stored these from the flags of the first nodes that it upgraded, and others may
    /// have had stricter ones. No node starts on them until an operator has stated all three settings.
    #[serde(skip)]
    pub is_provisional: bool,
}

impl SettingsRecord {
    /// A backup's `tokens_from_s`. The first node that starts there puts the time in its place.
    pub const FROM_THE_RESTORE: u64 = u64::MAX;
}

impl Stored for SettingsRecord {
    const KIND: [u8; 4] = *b"stng";

    fn encode(&self) -> Bytes {
        let version = if self.is_provisional { PROVISIONAL_VERSION } else { VERSION };
        wrap(Self::KIND, version, self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        match unwrap(Self::KIND, VERSION, bytes) {
            Err(Damage::Newer(version @ PROVISIONAL_VERSION)) => {
                Ok(Self { is_provisional: true, ..unwrap(Self::KIND, version, bytes)? })
            }
            decoded => decoded,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_keeps_its_bytes() {
        let settings = SettingsRecord {
            edition: 2,
            retain: Duration::from_secs(3),
            is_retain_chosen: false,
            requires_tokens: true,
            max_token_life: Some(Duration::from_secs(4)),
            tokens_from_s: 5,
            fingerprint_seed: 6,
            lineage: [7; 32],
            backup_of: Some([8; 32]),
            is_provisional: false,
        };
        let fields = [2, 3, 0, 0, 1, 1, 4, 0, 5, 6];
        let mut bytes = [&b"stng\x01"[..], &fields, &[7; 32], &[1], &[8; 32]].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        assert_eq!(settings.encode(), bytes);
        assert_eq!(SettingsRecord::decode(&bytes), Ok(settings));
    }

    #[test]
    fn version_2_is_provisional() {
        let settings = SettingsRecord { edition: 3, is_provisional: true, ..Default::default() };
        assert!(settings.encode().starts_with(b"stng\x02\x03"));
        assert_eq!(SettingsRecord::decode(&settings.encode()), Ok(settings));
        let later = wrap(SettingsRecord::KIND, 3, &settings);
        assert_eq!(SettingsRecord::decode(&later), Err(Damage::Newer(3)));
    }
}

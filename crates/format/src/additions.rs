//! What format 5 adds to a database's record.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one database's contents, whatever name they are stored under. It is 128 random bits, drawn when
/// the database is created or takes format 5, and again at every deletion, import, fork and restore.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Identity(pub [u8; 16]);

impl Identity {
    pub fn drawn(mut random: impl FnMut() -> u64) -> Self {
        let mut bytes = [0; 16];
        bytes.as_chunks_mut().0.fill_with(|| random().to_le_bytes());
        Self(bytes)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Rises whenever one of Roost's own SQL functions changes its result for some arguments, since an index may store that.
pub const FUNCTIONS_VERSION: u32 = 1;

/// The fields that only a record of format 5 has. Every swap carries them over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Additions {
    pub identity: Identity,
    /// The [version](FUNCTIONS_VERSION) with which its indexes are known to agree, or zero.
    pub functions_version: u32,
    pub folded: crate::Folded,
}

impl Additions {
    /// For a database that is new, has just been deleted, or comes from an earlier format.
    pub fn new(identity: Identity) -> Self {
        Self { identity, functions_version: 0, folded: crate::Folded::default() }
    }

    /// For a database whose contents an import, a fork or a restore replaces. Any field that this
    /// does not reset outlasts the contents.
    pub fn replace_contents(&mut self, identity: Identity) {
        (self.identity, self.functions_version) = (identity, 0);
        self.folded.replace_contents();
    }
}

impl crate::DatabaseRecord {
    /// Whether an index may hold results of an earlier release's SQL functions.
    pub fn has_unchecked_indexes(&self) -> bool {
        self.additions().is_none_or(|it| it.functions_version < FUNCTIONS_VERSION)
    }

    /// None are recorded before format 5.
    pub fn disputes(&self) -> crate::Disputes {
        self.additions().map(|it| it.folded.disputes.clone()).unwrap_or_default()
    }

    /// Does nothing before format 5.
    pub fn note_indexes_checked(&mut self) {
        self.life.additions.iter_mut().for_each(|it| it.functions_version = FUNCTIONS_VERSION);
    }
}

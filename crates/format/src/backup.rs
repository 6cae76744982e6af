//! `backup/`: whose backup a prefix is, and which of that fleet's sleepers it has. No node reads these.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Stored;

/// `backup/<number>`. Each is a hash of a database's name and of its record's version in the original's bucket.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopiedRecords(pub Vec<[u8; 16]>);

impl Stored for CopiedRecords {
    const KIND: [u8; 4] = *b"bkup";
}

/// `backup/source`: where the fleet is that writes this backup.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupSource {
    /// Its bucket and prefix, as a URL.
    pub location: String,
    /// A hash of the address by which the last run reached its store.
    pub store: u64,
    /// That store's date on its `fleet`.
    pub fleet_date: Option<Duration>,
    /// It refuses the tokens from before this time, in seconds since 1970, because it was restored itself.
    /// Its list of revocations may lack those, so a fleet that is restored from here never accepts them.
    pub tokens_from_s: u64,
}

impl Stored for BackupSource {
    const KIND: [u8; 4] = *b"bsrc";
}

//! `backup/<number>`: which of another fleet's sleeping databases a backup has. No node reads these.

use serde::{Deserialize, Serialize};

use crate::Stored;

/// Each is a hash of a database's name and of its record's version in the original's bucket.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopiedRecords(pub Vec<[u8; 16]>);

impl Stored for CopiedRecords {
    const KIND: [u8; 4] = *b"bkup";
}

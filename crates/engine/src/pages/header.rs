//! What SQLite keeps in a database's header.

use std::ops::{AddAssign, Sub};

use serde::{Deserialize, Serialize};

/// The count of the changes to a schema. In one database's history it never comes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SchemaCookie([u8; 4]);

impl SchemaCookie {
    pub fn of(header: &[u8]) -> Self {
        Self(field(header, 40))
    }
}

/// The count of the commits that changed a page. It wraps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCounter(pub u32);

impl ChangeCounter {
    pub const ONE: Self = Self(1);

    pub fn of(header: &[u8]) -> Self {
        Self(u32::from_be_bytes(field(header, 24)))
    }
}

impl AddAssign for ChangeCounter {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl Sub for ChangeCounter {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

/// The size of the database, which each commit sets.
pub fn page_count(header: &[u8]) -> u32 {
    u32::from_be_bytes(field(header, 28))
}

/// Whether `auto_vacuum` is `FULL` or `INCREMENTAL`.
pub fn has_auto_vacuum(header: &[u8]) -> bool {
    field(header, 52) != [0; 4]
}

/// Whether the database has never had a schema, and no pragma has stored a value.
pub fn is_blank(header: &[u8]) -> bool {
    header[32..92].iter().all(|&byte| byte == 0)
}

fn field(header: &[u8], offset: usize) -> [u8; 4] {
    *header[offset..].first_chunk().expect("a header has 100 bytes")
}

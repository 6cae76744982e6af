//! SQLite's pages.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Every entity has pages of this size.
pub const PAGE_BYTES: usize = 4096;

/// One version of one page. Shared, and never changed once shared.
pub type Page = Arc<[u8; PAGE_BYTES]>;

/// A page's number. As in SQLite, the first is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageNo(pub u32);

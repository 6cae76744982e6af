//! The parts of a node's insides that `roost-tools` needs to read and write a bucket as a node does.
//! No other crate should use them.

pub use crate::policy::FirstRead;
pub use crate::runtime::purpose::Purpose;
pub use crate::storage::record::{Creation, read_creation, read_record, replay};
pub use crate::storage::store::{PAGE_KEYS, Store, Written};
pub use crate::wal::recovery::{Reading, Unreadable};

pub mod secret {
    pub use crate::settings::secret::{first_settings, of_backup};
}

pub mod settings {
    pub use crate::settings::{cutoff_to_bequeath, read, read_unless_lost};
}

/// Whoever makes a fleet of format 5 calls `found` before it writes `fleet`, and `fill` once the records are there.
pub mod catalogue {
    pub use crate::storage::catalogue::filling::{fill, found};
}

/// The same, after the catalogue's. Its `fill` is [`Inspector::fill_index`](crate::Inspector::fill_index).
pub mod index {
    pub use crate::storage::index::making::{Past, found};
}

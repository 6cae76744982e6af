//! The bytes in the bucket: every key's name and every object's layout. No I/O.

mod ids;
pub mod keys;
mod name;
mod page;

pub use ids::{Epoch, Slot, TermId, TxId};
pub use name::{BadName, EntityName};
pub use page::{PAGE_BYTES, Page, PageNo};

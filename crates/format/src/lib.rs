//! The bytes in the bucket: every key's name and every object's layout. No I/O.

mod changes;
mod compress;
mod entity;
mod envelope;
mod ids;
pub mod keys;
mod name;
mod page;
mod receipt;
pub mod seed;
mod segment;
mod term;

pub use changes::{BadChanges, Changes, ChangesBuilder};
pub use entity::{EntityRecord, Layer};
pub use envelope::{Damage, Stored};
pub use ids::{Epoch, Slot, TermId, TxId};
pub use name::{BadName, EntityName};
pub use page::{PAGE_BYTES, PackedPage, Page, PageNo};
pub use receipt::{Age, Receipt, ReceiptBlock, RequestKey};
pub use segment::{Commit, SlotContent};
pub use term::{FleetRecord, Member, TermRecord, TermState};

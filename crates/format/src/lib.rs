//! The bytes in the bucket: every key's name and every object's layout. No I/O.

mod btree;
pub mod bundle;
mod changes;
mod commit;
mod compress;
mod crash;
mod entity;
mod envelope;
mod ids;
pub mod keys;
mod layer;
mod name;
mod page;
mod receipt;
mod ring;
mod seal_note;
pub mod seed;
mod superseded;
mod term;

pub use changes::{BadChanges, Changes, ChangesBuilder, MAX_CHANGED_PAGES, MAX_CHANGES_BYTES};
pub use commit::{Commit, LogRecord, Overflow};
pub use crash::{
    Activity, Crash, CrashId, CrashRecord, CrashState, Evidence, Fingerprint, Sender, SenderSet,
    SqlPrint,
};
pub use entity::{EntityRecord, MAX_INLINE_BYTES, RecordHead};
pub use envelope::{Damage, Stored, is_intact};
pub use ids::{Epoch, Slot, TermId, TxId};
pub use layer::{LayerId, LayerIndex, LayerRef, NewLayer, PART_BYTES, PartId};
pub use name::{BadName, EntityName};
pub use page::{PAGE_BYTES, PackedPage, Page, PageNo, empty_database};
pub use receipt::{Age, MAX_REPLY_BYTES, Receipt, ReceiptBlock, RequestKey};
pub use ring::{Cell, Ring};
pub use seal_note::{Reason, SealNote};
pub use superseded::Superseded;
pub use term::{FleetRecord, Loss, Member, PackId, PackRef, TermRecord, TermState};

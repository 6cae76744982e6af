//! The bytes in the bucket: every key's name and every object's layout. No I/O.

mod archive;
mod backup;
mod btree;
pub mod bundle;
mod changes;
mod cipher;
mod commit;
mod compress;
mod crash;
mod database;
mod envelope;
mod forks;
mod history;
mod idempotency;
mod ids;
mod key_table;
pub mod keys;
mod layer;
mod layer_map;
mod life;
mod lines;
mod moment;
mod name;
mod object;
mod page;
mod placement;
mod policy;
mod remedy;
mod restored;
mod ring;
mod seal_note;
mod search;
pub mod seed;
mod settings;
mod summary;
mod superseded;
mod tenant;
mod term;
pub mod v1;

pub use archive::{ArchiveCutoff, ArchiveId, ArchivedRun, NewArchive};
pub use backup::{BackupSource, CopiedRecords};
pub use changes::{BadChanges, Changes, ChangesBuilder, MAX_CHANGED_PAGES, MAX_CHANGES_BYTES};
pub use cipher::{Secret, TAG_BYTES};
pub use commit::{Commit, CommitCipher, LogRecord, Overflow, PackedCommit, Stamp};
pub use crash::{
    Activity, Crash, CrashId, CrashRecord, CrashState, Evidence, Fingerprint, Sender, SenderSet,
    SqlPrint, TokenId,
};
pub use database::{
    Borrowed, CreationMarker, DatabaseRecord, MAX_INLINE_BYTES, RecordHead, Verdicts,
};
pub use envelope::{Damage, Format, Stored, appended, is_intact};
pub use forks::{ForkId, Forks, PinUse};
pub use history::{Closed, History, Manifest, Run, RunRef, Span, StoredRun, WrittenBy};
pub use idempotency::{
    Age, IdempotencyBlock, IdempotencyRecord, KeyScope, MAX_REPLY_BYTES, RequestKey, Step,
};
pub use ids::{Epoch, Slot, TermId, TxId};
pub use key_table::ReplyPlace;
pub use layer::{LayerId, LayerIndex, LayerRef, NewLayer};
pub use life::Life;
pub use lines::{LINE_BYTES, Lines};
pub use moment::{BadTime, DoubtedTimes, Moment, Point, Timestamp};
pub use name::{BadName, DatabaseName};
pub use object::{AtHome, NewObject, NewSection, ObjectRef, PART_BYTES, PartId, SectionRef};
pub use page::{PAGE_BYTES, PackedPage, Page, PageNo, empty_database};
pub use placement::{Assignment, PlacementRecord, Seat, Unit};
pub use policy::{EditIntent, OperatorReplies, OperatorReply, PolicyRecord, Quota, Rules};
pub use remedy::remedy;
pub use restored::EPOCH_LEAD;
pub use ring::{Cell, Ring};
pub use seal_note::{Reason, SealNote};
pub use search::{DeferredSearch, SearchId, Subject};
pub use settings::SettingsRecord;
pub use summary::{Quiet, Summary};
pub use superseded::Superseded;
pub use tenant::Tenant;
pub use term::{FleetRecord, Loss, Member, PackId, PackRef, TermRecord, TermState};

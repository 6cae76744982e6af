//! The bytes in the bucket: every key's name and every object's layout. No I/O.

mod additions;
mod archive;
pub mod backup;
pub mod bundle;
pub mod catalogue;
mod changes;
mod cipher;
mod commit;
mod compress;
mod crash;
mod database;
mod disputes;
mod earlier;
mod entries;
mod envelope;
mod forks;
mod history;
mod idempotency;
mod ids;
pub mod index;
mod key_table;
pub mod keys;
mod layer;
mod layer_map;
mod leases;
mod life;
mod lines;
mod moment;
mod name;
mod object;
mod offs;
mod page;
mod placement;
mod policy;
mod remedy;
mod restored;
mod ring;
mod seal_note;
mod search;
mod settings;
mod summary;
mod superseded;
pub mod table;
mod tenant;
mod term;
mod timers;
pub mod v1;
mod will;

pub use additions::{Additions, FUNCTIONS_VERSION, Identity};
pub use archive::{ArchiveCutoff, ArchiveId, ArchivedRun, NewArchive};
pub use backup::BackupSource;
pub use changes::{BadChanges, Changes, ChangesBuilder, MAX_CHANGED_PAGES, MAX_CHANGES_BYTES};
pub use cipher::{Secret, TAG_BYTES};
pub use commit::{Commit, CommitCipher, LogRecord, MAX_ENTRY_BYTES, Overflow, PackedCommit, Stamp};
pub use compress::{compress_for_transit, decompress_from_transit};
pub use crash::{
    Activity, Crash, CrashId, CrashRecord, CrashState, Evidence, Fingerprint, Sender, SenderSet,
    SqlPrint, TokenId,
};
pub use database::{
    Borrowed, CreationMarker, DatabaseRecord, MAX_INLINE_BYTES, RecordHead, Verdicts,
};
pub use disputes::{Disputes, TwoTimes};
pub use entries::{Entry, Folded, LostKeys};
pub use envelope::{Damage, Format, Stored, appended, is_intact};
pub use forks::{FORK_NOTES_LAST, ForkId, Forks, PinUse};
pub use history::{Closed, History, Manifest, Run, RunRef, Span, StoredRun, WrittenBy};
pub use idempotency::{
    Age, Annex, IdempotencyBlock, IdempotencyRecord, KeyScope, MAX_REPLY_BYTES, RequestKey, Shown,
    Step,
};
pub use ids::{Epoch, Slot, TermId, TxId};
pub use key_table::ReplyPlace;
pub use layer::{LayerId, LayerIndex, LayerRef, NewLayer};
pub use leases::{
    BadLease, Fence, GrantId, LONGEST_TTL, Lease, LeaseName, MAX_LEASES, Tenure, put_lease,
};
pub use life::Life;
pub use lines::{LINE_BYTES, Lines};
pub use moment::{BadTime, DoubtedTimes, Moment, Point, Timestamp};
pub use name::{BadName, DatabaseName};
pub use object::{AtHome, NewObject, NewSection, ObjectRef, PART_BYTES, PartId, SectionRef};
pub use offs::{EndedBy, UnusedOff};
pub use page::{PAGE_BYTES, PackedPage, Page, PageNo, empty_database};
pub use placement::{Assignment, PlacementRecord, Seat, Unit};
pub use policy::{EditIntent, OperatorReplies, OperatorReply, PolicyRecord, Quota, Rules};
pub use remedy::remedy;
pub use restored::{EPOCH_LEAD, Home, Incarnation};
pub use ring::{Cell, Ring};
pub use seal_note::{Reason, SealNote};
pub use search::{DeferredSearch, SearchId, Subject};
pub use settings::SettingsRecord;
pub use summary::{Quiet, Summary};
pub use superseded::Superseded;
pub use tenant::{Account, Tenant};
pub use term::{
    Clients, FleetRecord, Incumbency, Loss, Member, PackId, PackRef, Side, TermRecord, TermState,
};
pub use timers::{Handed, Handout, TIMERS_TABLE, TimerChange, Timers, Waiting};
pub use will::{CopyKey, Heirs, Sheet, Will};

//! One database's storage: its pages at each transaction, and how they get to the bucket and back.
//!
//! A database's state is its layers, then the pages in its record, then any commits that the record
//! has borrowed, then the commits of its epoch in its owner's log. A [`Timeline`] owns all of that
//! for one epoch.
//!
//! ```text
//! Claim ──► Timeline ──► append       a commit goes to the log                          state
//! (replay,      │──────► image        the pages as of the last checkpoint               state
//!  borrow       │──────► checkpoint   commits go to the record, and on to layers        checkpoint, compaction
//!  or spill)    └──────► replace      other contents take the place of all that         replacement
//! ```
//!
//! From format 4 on, a checkpoint and a replacement also keep the earlier states (`history`), until
//! they are older than the retention (`expiry`) by the store's own `clock`. Those of databases that are
//! about to sleep share objects (`archives`).
//!
//! This module knows nothing of tenants, quotas, SQL or clients' requests, and `tests/layers.rs`
//! keeps it so. An `Account` passes through only as the label by which the scheduler queues and
//! charges work.
//!
//! Invariants:
//! - A record holds only commits that are durable in a log, and names only layers that have landed.
//! - A record changes only by compare-and-swap, and by one task at a time: the claim, and after it
//!   whoever holds the database's maintenance lock.
//! - A record that a will lists is swapped only by its heir, or once that is sealed too (`heirs`).
//! - A log may drop a commit only once a swap has shown that the record no longer needs it.
//! - A layer is deleted only after a swap of the deleter's own has ruled out every reference to it.
//!   A term publishes a GC intent before it writes or drops one, so a crash leaves none unfound.

pub(crate) mod archives;
mod backend;
mod checkpoint;
mod claim;
mod clock;
mod compaction;
pub(crate) mod deferred;
mod existence;
mod expiry;
pub(crate) mod failing;
mod fork_notes;
mod forks;
mod gc;
mod heirs;
mod history;
mod inheritance;
mod key_tables;
mod life;
pub(crate) mod marker;
pub(crate) mod orphans;
mod pins;
mod replacement;
mod replay;
mod sheets;
mod slices;
mod spill;
mod state;
mod wanted_pins;
mod writer;
mod written;

pub(crate) use self::backend::Backend;
pub(crate) use self::checkpoint::{Checkpointed, Then};
pub(crate) use self::claim::{Claim, Claimed, release_unowned};
pub(crate) use self::compaction::{ExpiredReplies, keeps_returned_pages};
pub(crate) use self::existence::{
    announce_deletion_if, announce_in_front, withdraw_deletion, withdraw_from_front,
};
pub(crate) use self::expiry::Expired;
pub(crate) use self::gc::GcIntent;
pub(crate) use self::heirs::{choose_heirs, copied_record, oldest_stand_in};
pub(crate) use self::pins::Pins;
pub(crate) use self::replacement::NewContents;
pub(crate) use self::replay::{NotReplayed, inherit, inherit_if_it_fits};
pub(crate) use self::slices::inherit_in_slices;
pub(crate) use self::spill::Spill;
pub(crate) use self::state::{Footprint, NextBase, Timeline};
pub(crate) use self::wanted_pins::PinChange;
pub(crate) use self::writer::{Contradicted, Writer};

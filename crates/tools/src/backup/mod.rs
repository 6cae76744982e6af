//! Backups: copying a running fleet into a series of immutable generations, reading one, and restoring one.
//!
//! [`roost_format::backup`] has the layout. These hold however a run ends, and beside other runs:
//!
//! - **The original is only read.**
//! - **A run changes nothing that a restore sees, until it writes its manifest.** It does that last, after
//!   all that the manifest names has been read back.
//! - **Each database in a generation is whole, and as it was at one transaction.**
//! - **A generation has every database that existed throughout its run**, under whatever name. See [`renames`].
//! - **Only a complete generation prunes**, so each last sound copy stays. [`prune`] says why that is safe beside other runs.
//! - **An object is written again only if it fails a check that the original passes.**

mod database;
mod generation;
mod layers;
mod prune;
mod renames;
mod restore;
mod run;
mod source;
mod start;
mod survey;
mod target;
mod view;

use roost_format::DatabaseName;
use roost_node::toolkit::Purpose;
use roost_node::{Address, Damaged, Inspector};

pub use self::generation::{Generation, generations, is_unrestored_backup};
pub use self::restore::{Restore, Restored};
pub use self::start::start_node;
pub use self::view::View;

const WHY: Purpose<'_> = Purpose::Cleanup;
/// How many generations a new backup keeps.
pub const DEFAULT_KEEP: u32 = 7;

pub struct Backup<'a> {
    pub original: &'a Inspector,
    pub address: Address,
    pub target: Inspector,
    /// Trust nothing that earlier runs have written: read it all, and copy again what is damaged.
    pub checks_all: bool,
    /// How many generations to keep from now on. `None` leaves that as it is.
    pub keep: Option<u32>,
}

/// Why a backup or a restore has not finished.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stopped {
    NoFleet,
    /// The target has this key, and is no backup of this fleet.
    TargetInUse(String),
    /// The target is a fleet in which no node has run, as the backups of earlier releases are.
    TargetHasNoGenerations,
    /// The target is the backup of a fleet that this one is a copy of, or the other way round. That has this
    /// location, perhaps in another store.
    OtherSource(String),
    /// A generation has been restored in the target, which is therefore a fleet of its own.
    TargetServed,
    /// What was written to the target reads back otherwise.
    TargetGarbles(Damaged),
    /// The run lasted so long that it may have lost track of a renamed database.
    TooSlow,
    /// The backup has no generation of this number, or with `None` no generation at all.
    NoGeneration(Option<u64>),
    /// A run has pruned the generation of this number while it was being read.
    Pruned(u64),
    /// In the original, or for a restore in the backup.
    Unreadable(Damaged),
}

impl From<Damaged> for Stopped {
    fn from(damaged: Damaged) -> Self {
        Self::Unreadable(damaged)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Totals {
    pub generation: u64,
    pub copied: u64,
    pub unchanged: u64,
    pub deleted: u64,
    /// The generation has the last copy of each. If there is none, the database is damaged there too.
    pub unreadable: u64,
    pub written_bytes: u64,
    /// How many generations the run has removed.
    pub pruned: u64,
    /// The fleet has format 4, and went on replacing databases during each of the run's later listings.
    pub may_lack_a_rename: bool,
}

/// What a backup or a restore tells of as it goes.
pub enum Event {
    Progress { databases: u64, written_bytes: u64 },
    Unreadable(DatabaseName, Damaged),
}

//! Copying a fleet's databases into another prefix while it runs. No node runs any of this.
//!
//! The target is a fleet in which no node has run: every database is asleep, and there are no logs.
//! These hold however a run ends, and beside other runs:
//!
//! - **The original is only read.**
//! - **Each database in the target is whole, and as it was at one transaction.** Its record is swapped
//!   only after all that it names has been written and read back, and never for an earlier state.
//! - **A database that is renamed during a run stays in the target**, under one name or both. See [`passes`] and [`spared`].
//! - **An object in the target is replaced only if it fails a check that the original passes.**
//! - **No node starts there until a first run has finished.** From then on one can start at any time,
//!   since the original may be lost in the middle of a later run.
//! - **Nothing that a node has written there is replaced.**

mod copied;
mod database;
mod layers;
mod passes;
mod sameness;
mod source;
mod spared;
mod target;

use std::pin::pin;

use bytes::Bytes;
use futures::future::{Either, select};
use roost_format::{DatabaseName, EPOCH_LEAD, Epoch, keys};

use self::database::Outcome;
use self::passes::copy_all;
pub use self::source::Address;
use self::target::Target;
use crate::inspector::Inspector;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::world::Condition;

const WHY: Purpose<'_> = Purpose::Cleanup;

pub struct Backup {
    pub original: Inspector,
    pub address: Address,
    pub target: Inspector,
    /// Trust nothing that earlier runs have written: read it all, and copy again what is damaged.
    pub checks_all: bool,
}

/// Why a backup has not finished.
#[derive(Debug, PartialEq, Eq)]
pub enum Stopped {
    NoFleet,
    /// The target has this key, and is no backup of this fleet.
    TargetInUse(String),
    /// The target is the backup of a fleet that this one is a copy of, or the other way round. That has this
    /// location, perhaps in another store.
    OtherSource(String),
    /// A node has run in the target, which is therefore a fleet of its own.
    TargetServed,
    /// What was written to the target reads back otherwise.
    TargetGarbles(Damaged),
    /// In the original.
    Unreadable(Damaged),
}

impl From<Damaged> for Stopped {
    fn from(damaged: Damaged) -> Self {
        Self::Unreadable(damaged)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Totals {
    pub copied: u64,
    pub unchanged: u64,
    pub deleted: u64,
    /// Deleted databases whose copies stay, since an unreadable one may be a fork of them.
    pub deletions_held_back: u64,
    /// The target keeps its last copy of each. If it has none, the database is damaged there too.
    pub unreadable: u64,
    pub written_bytes: u64,
}

/// What a backup tells of as it goes.
pub enum Event {
    Progress(Totals),
    Unreadable(DatabaseName, Damaged),
}

impl Backup {
    /// Afterwards the target has every commit that was acknowledged before the original's [`Inspector`]
    /// was made. Each request is tried until its bucket answers.
    pub async fn run(&self, tell: impl FnMut(Event)) -> Result<Totals, Stopped> {
        let target = Target::begin(self).await?;
        self.lead_unused_names().await;
        let totals = match select(pin!(target.until_served()), pin!(copy_all(self, tell))).await {
            Either::Left(_) => return Err(Stopped::TargetServed),
            Either::Right((totals, _)) => totals?,
        };
        target.finish().await?;
        Ok(totals)
    }

    /// The original may go on to create names that the target lacks, and their epochs must not come again.
    async fn lead_unused_names(&self) {
        let key = keys::fleet_jump(self.first_epoch().await);
        self.target.store.write(WHY, &key, Bytes::new(), Condition::Absent).await;
    }

    /// The epoch after which the target's new names begin.
    async fn first_epoch(&self) -> Epoch {
        Epoch(self.original.store.unused_epoch().await.0 + EPOCH_LEAD)
    }
}

impl Totals {
    fn count(&mut self, name: &DatabaseName, outcome: &Outcome) {
        match outcome {
            _ if name.is_internal() => {}
            Outcome { exists: true, written_bytes: 0, .. } => self.unchanged += 1,
            Outcome { exists: true, .. } => self.copied += 1,
            Outcome { existed, .. } => self.deleted += u64::from(*existed),
        }
    }
}

//! Copying a fleet's databases into another prefix while it runs. No node runs any of this.
//!
//! The target is a fleet in which no node has run: every database is asleep, and there are no logs.
//! These hold however a run ends, and beside other runs:
//!
//! - **The original is only read.**
//! - **Each database in the target is whole, and as it was at one transaction.** Its record is swapped
//!   only after all that it names has been written and read back, and never for an earlier state.
//! - **An object in the target is replaced only if it fails a check that the original passes.**
//! - **No node starts there until a first run has finished.** From then on one can start at any time,
//!   since the original may be lost in the middle of a later run.
//! - **Nothing that a node has written there is replaced.**

mod copied;
mod database;
mod layers;
mod sameness;
mod target;

use std::pin::pin;

use bytes::Bytes;
use futures::future::{Either, join, select};
use futures::{Stream, StreamExt, stream};
use roost_format::{Damage, DatabaseName, Epoch, keys};
use rustc_hash::FxHashMap;

use self::copied::{Copied, Fingerprint};
use self::database::{Copier, EPOCH_LEAD, Outcome};
use self::target::Target;
use crate::inspector::{Inspector, Names};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::store::PAGE_KEYS;
use crate::world::{Condition, Version};

const WHY: Purpose<'_> = Purpose::Cleanup;
const DATABASES_AT_ONCE: usize = 256;
/// A busy log's packs last only seconds, so a read must not wait longer than this for the command's own rate limit.
const QUEUED_FOR_S: f64 = 0.25;

pub struct Backup {
    pub original: Inspector,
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
        let target = Target::begin(&self.original, &self.target).await?;
        self.lead_unused_names().await;
        let totals = match select(pin!(target.until_served()), pin!(self.copy_all(tell))).await {
            Either::Left(_) => return Err(Stopped::TargetServed),
            Either::Right((totals, _)) => totals?,
        };
        target.finish().await?;
        Ok(totals)
    }

    /// The original may go on to create names that the target lacks, and their epochs must not come again.
    async fn lead_unused_names(&self) {
        let key = keys::fleet_jump(Epoch(self.original.store.unused_epoch().await.0 + EPOCH_LEAD));
        self.target.store.write(WHY, &key, Bytes::new(), Condition::Absent).await;
    }

    async fn copy_all(&self, mut tell: impl FnMut(Event)) -> Result<Totals, Stopped> {
        let earlier = Copied::read(&self.target).await;
        let known = |print| earlier.find(print).filter(|_| !self.checks_all);
        let copier = &Copier::new(self, known(Fingerprint::OBJECTS_ARE_WHOLE).is_none());
        let copy = |(name, fingerprint): (DatabaseName, Option<Fingerprint>)| async move {
            let outcome = match fingerprint.and_then(known) {
                Some(exists) => Ok(Outcome { exists, fingerprint, ..Outcome::default() }),
                None => Box::pin(copier.copy(&name)).await,
            };
            (name, outcome)
        };
        let (mut totals, mut next) = (Totals::default(), earlier.begin_next(&self.target));
        let paced = (self.original.store.reads.share() * QUEUED_FOR_S) as usize;
        let (mut names, mut at_once) = (self.names().boxed(), paced.clamp(1, DATABASES_AT_ONCE));
        // Databases that changed faster than they were read are tried again, with fewer sharing the link.
        while at_once > 0 {
            let (mut copies, mut outrun) =
                (names.map(copy).buffer_unordered(at_once).boxed(), Vec::new());
            at_once /= 2;
            while let Some((name, outcome)) = copies.next().await {
                match outcome {
                    Ok(outcome) => {
                        totals.count(&name, &outcome);
                        outcome.fingerprint.inspect(|&print| next.add(print, outcome.exists));
                    }
                    Err(Stopped::Unreadable(it))
                        if it.damage == Damage::Changing && at_once > 0 =>
                    {
                        outrun.push((name, None));
                    }
                    Err(Stopped::Unreadable(damaged)) => {
                        totals.unreadable += 1;
                        tell(Event::Unreadable(name, damaged));
                    }
                    Err(stopped) => return Err(stopped),
                }
                tell(Event::Progress(totals));
            }
            names = stream::iter(outrun).boxed();
        }
        if totals.unreadable == 0 {
            next.add(Fingerprint::OBJECTS_ARE_WHOLE, true);
        }
        next.finish().await;
        Ok(totals)
    }

    /// Those of both sides. A name has no fingerprint if a record is missing, or a store lists no versions.
    fn names(&self) -> impl Stream<Item = (DatabaseName, Option<Fingerprint>)> + Send {
        let page = move |after: Option<Option<DatabaseName>>| async move {
            let after = after?;
            let [original, target] =
                [&self.original, &self.target].map(|it| list(it, after.as_ref()));
            let ((wanted, originals), (held, copies)) = join(original, target).await;
            let page = wanted.union(held, self.original.layout().await);
            let next = (!page.is_last).then(|| page.names.last().cloned());
            let with_print = move |name| {
                let key = keys::database(&name);
                let versions = originals.get(&key).zip(copies.get(&key));
                let print = versions.map(|(original, copy)| Fingerprint::of(&name, original, copy));
                (name, print)
            };
            Some((stream::iter(Vec::from_iter(page.names.into_iter().map(with_print))), next))
        };
        stream::unfold(Some(None), page).flatten()
    }
}

/// The next names of one side, and the versions of their records by key.
async fn list(
    side: &Inspector,
    after: Option<&DatabaseName>,
) -> (Names, FxHashMap<String, Version>) {
    let key = after.map(keys::database);
    let records = side.store.list_objects(WHY, keys::DATABASES, key.as_deref(), PAGE_KEYS);
    let (names, records) = join(side.names(after), records).await;
    (names, records.into_iter().filter_map(|it| Some((it.key, it.version?))).collect())
}

impl Totals {
    fn count(&mut self, name: &DatabaseName, outcome: &Outcome) {
        self.written_bytes += outcome.written_bytes;
        match outcome {
            _ if name.is_internal() => {}
            Outcome { exists: true, written_bytes: 0, .. } => self.unchanged += 1,
            Outcome { exists: true, .. } => self.copied += 1,
            Outcome { existed, .. } => self.deleted += u64::from(*existed),
        }
    }
}

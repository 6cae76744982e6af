//! Copying a fleet's databases into another prefix while it runs. No node runs any of this.
//!
//! The target is a fleet in which no node has run: every database is asleep, and there are no logs.
//! These hold however a run ends, and beside other runs:
//!
//! - **The original is only read.**
//! - **Each database in the target is whole, and as it was at one transaction.** Its record is swapped
//!   only after all that it names has been written and read back, and never for an earlier state.
//! - **No node starts there until a first run has finished.** From then on one can start at any time,
//!   since the original may be lost in the middle of a later run.
//! - **Nothing that a node has written there is replaced.**

mod copied;
mod database;
mod layers;
mod target;

use std::pin::pin;

use futures::future::{Either, join, select};
use futures::{Stream, StreamExt, stream};
use roost_format::{DatabaseName, keys};
use rustc_hash::FxHashMap;

use self::copied::{Copied, Fingerprint};
use self::database::{Copier, Outcome};
use self::target::Target;
use crate::inspector::Inspector;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::store::PAGE_KEYS;

const WHY: Purpose<'_> = Purpose::Cleanup;
const DATABASES_AT_ONCE: usize = 256;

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
        let totals = match select(pin!(target.until_served()), pin!(self.copy_all(tell))).await {
            Either::Left(_) => return Err(Stopped::TargetServed),
            Either::Right((totals, _)) => totals?,
        };
        target.finish().await?;
        Ok(totals)
    }

    async fn copy_all(&self, mut tell: impl FnMut(Event)) -> Result<Totals, Stopped> {
        let (earlier, copier) = (Copied::read(&self.target).await, Copier::new(self));
        let copy = |(name, print): (DatabaseName, Option<Fingerprint>)| {
            let known = print.filter(|_| !self.checks_all).and_then(|it| earlier.find(it));
            let copier = &copier;
            async move {
                let outcome = match known {
                    Some(exists) => Ok(Outcome { exists, is_asleep: true, ..Outcome::default() }),
                    None => Box::pin(copier.copy(&name)).await,
                };
                (name, print, outcome)
            }
        };
        let mut copies = self.names().map(copy).buffer_unordered(DATABASES_AT_ONCE).boxed();
        let (mut totals, mut next) = (Totals::default(), earlier.begin_next(&self.target));
        while let Some((name, print, outcome)) = copies.next().await {
            match outcome {
                Ok(outcome) => {
                    totals.count(&name, &outcome);
                    if let Some(print) = print.filter(|_| outcome.is_asleep) {
                        next.add(print, outcome.exists);
                    }
                }
                Err(Stopped::Unreadable(damaged)) => {
                    totals.unreadable += 1;
                    tell(Event::Unreadable(name, damaged));
                }
                Err(stopped) => return Err(stopped),
            }
            tell(Event::Progress(totals));
        }
        next.finish().await;
        Ok(totals)
    }

    /// A name has no fingerprint if its record is missing, or the store lists no versions.
    fn names(&self) -> impl Stream<Item = (DatabaseName, Option<Fingerprint>)> + Send {
        let page = move |after: Option<Option<DatabaseName>>| async move {
            let (after, store) = (after?, &self.original.store);
            let key = after.as_ref().map(keys::database);
            let records = store.list_objects(WHY, keys::DATABASES, key.as_deref(), PAGE_KEYS);
            let (page, records) = join(self.original.names(after.as_ref()), records).await;
            let versions: FxHashMap<_, _> =
                records.into_iter().filter_map(|it| Some((it.key, it.version?))).collect();
            let next = (!page.is_last).then(|| page.names.last().cloned());
            let with_print = move |name| {
                let version = versions.get(&keys::database(&name));
                let print = version.map(|version| Fingerprint::of(&name, version));
                (name, print)
            };
            Some((stream::iter(Vec::from_iter(page.names.into_iter().map(with_print))), next))
        };
        stream::unfold(Some(None), page).flatten()
    }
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

//! Reading dead terms' records from the [sheets](roost_format::Sheet) of their wills, many with one request.
//!
//! A wake does not know whose a database was until it has read its record. So a term counts the records that name
//! each dead owner, and after a few it reads that will's indexes. The wakes that are still queued for their
//! own records then take copies instead.
//!
//! **Safety rests on none of it.** A copy is what a read would once have given. A claim is conditional on its
//! version, and an heir [takes it at most once](super::inheritance).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_format::bundle::{Index, Label};
use roost_format::{CopyKey, DatabaseName, DatabaseRecord, Sheet, TermId, TxId, Will, keys};
use roost_protocol::scheduler::Account;
use roost_protocol::shares::Shares;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::backend::Backend;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::{Tasks, until};
use crate::world::{Instant, Runtime, Version};

/// By then the dead term's sweep has dropped them.
const KEPT: Duration = Duration::from_secs(30);

pub(crate) struct Sheets {
    backend: Arc<Backend>,
    /// The term's.
    tasks: Tasks,
    state: Mutex<State>,
    opened: Notify,
}

#[derive(Default)]
struct State {
    /// How many records have named each dead term, and since when.
    sightings: BTreeMap<TermId, (usize, Instant)>,
    /// Each with its serial number. It is given out once, so a wake that loses its swap reads the bucket next.
    copies: FxHashMap<DatabaseName, (Arc<Opened>, TxId, CopyKey)>,
}

struct Opened {
    sheet: Sheet,
    index: Shares,
    at: Instant,
}

impl Sheets {
    pub(super) fn new(backend: Arc<Backend>, tasks: Tasks) -> Arc<Self> {
        Arc::new(Self { backend, tasks, state: Mutex::default(), opened: Notify::new() })
    }

    /// For each record that is found to name a term which is over.
    pub fn note_record_of(self: &Arc<Self>, dead: TermId) {
        let sightings = &mut self.state.lock().sightings;
        let (count, _) = sightings.entry(dead).or_insert((0, self.tasks.now()));
        *count += 1;
        if *count == self.backend.config.wills.sheets_after {
            self.tasks.spawn(Runtime::Requests, self.clone().open_all(dead));
        }
    }

    /// The roster will not do: it may have only a peer's word, or keys that have been dropped since.
    async fn open_all(self: Arc<Self>, dead: TermId) {
        if self.backend.cluster.format() >= roost_format::Format::V5
            && let Some((record, _)) = self.backend.cluster.read_term(dead).await
        {
            join_all(record.will.sheets.iter().map(|&sheet| self.open(sheet, &record.will))).await;
        }
    }

    async fn open(&self, sheet: Sheet, will: &Will) {
        let (key, head) = (keys::pack(sheet.pack.id), Some(0..sheet.pack.head_bytes));
        let head = self.backend.store.get(Purpose::InTurn, &key, head).await;
        let index = head.and_then(|head| Index::decode(&head.bytes).ok());
        let Some(index) = index.filter(|it| it.label == Label::Sheet(sheet.pack.id)) else {
            return;
        };
        let opened =
            Arc::new(Opened { sheet, index: Shares::new(index.runs), at: self.tasks.now() });
        let copies = opened.index.runs().filter_map(|run| {
            Some((
                run.name.clone(),
                (opened.clone(), run.first, *will.copy_keys.get(&run.first.0)?),
            ))
        });
        self.state.lock().copies.extend(copies);
        self.opened.notify_waiters();
    }

    pub async fn until_there_is_a_copy(&self, name: &DatabaseName) {
        until(&self.opened, || self.state.lock().copies.contains_key(name).then_some(())).await;
    }

    /// `None` if anything is wrong with it. The record itself is then read.
    pub async fn take(&self, account: &Account) -> Option<(DatabaseRecord, Version)> {
        let (opened, serial, key) = self.state.lock().copies.remove(&account.database)?;
        let share = opened.index.of(&account.database).find(|it| it.run.first == serial)?;
        let bytes = self.backend.pieces.read(account, opened.sheet.pack.id, &share).await.ok()?;
        let copy = share.run.records(bytes).ok()?.into_iter().next()?;
        let (record, version) = copy.copied_record(&key.in_sheet(&opened.sheet.key)).ok()?;
        Some((record, Version(version)))
    }

    /// Call it now and then.
    pub fn expire(&self, now: Instant) {
        let State { sightings, copies } = &mut *self.state.lock();
        sightings.retain(|_, (_, since)| now - *since < KEPT);
        copies.retain(|_, (opened, ..)| now - opened.at < KEPT);
    }
}

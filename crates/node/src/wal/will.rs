//! A term's [will](roost_format::Will), as its holder keeps it.
//!
//! **No record is swapped while a published will lists it, or one that may yet be published.** A seal and a
//! renewal are swaps of the same object, so a withdrawal that has been published comes before any seal.
//! Whoever lists a record or withdraws it holds the database's maintenance lock, as whoever swaps it does.
//!
//! The sheets are only a cache. One is dropped once nothing in it is listed, and is written anew when there are
//! too many. A copy has its database's keys, so the renewal that withdraws a record also drops its copy's key.

use std::time::Duration;

use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::bundle::{self, Label};
use roost_format::{CopyKey, DatabaseName, DatabaseRecord, LogRecord, PackRef, Sheet, keys};
use roost_protocol::packs::{PackSize, next_merge};
use roost_protocol::placement::range_of;
use rustc_hash::FxHashMap;

use super::shelf::own_pack;
use super::{Wal, pack};
use crate::runtime::purpose::Purpose;
use crate::storage::store::Written;
use crate::world::{Condition, Instant, Version};

/// A record is not listed again so soon after a swap of it was expected.
const SWAP_EXPECTED: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Bequests(Mutex<State>);

#[derive(Default)]
struct State {
    entries: FxHashMap<DatabaseName, Entry>,
    sheets: Vec<Sheet>,
    /// The numbers of sheets that the term's record does not name from some revision on, each after that revision.
    unnamed: Vec<(u64, u64)>,
}

enum Entry {
    /// With the number of the sheet that has its copy, and the copy's size.
    Listed { serial: u64, key: CopyKey, copy: Option<(u64, u64)> },
    /// From this revision of the term's record on.
    Withdrawn { revision: u64, until: Instant },
}

impl Wal {
    /// Whether the database is neither in the will with a copy, nor about to be swapped.
    pub fn may_bequeath(&self, name: &DatabaseName) -> bool {
        let entries = &self.bequests.0.lock().entries;
        matches!(entries.get(name), None | Some(Entry::Listed { copy: None, .. }))
    }

    /// Lists the record that is in the bucket. False if a swap of it is expected.
    pub fn bequeath(&self, record: &DatabaseRecord) -> bool {
        let (entries, serial) = (&mut self.bequests.0.lock().entries, record.serial);
        let entry = entries.entry(record.name.clone()).or_insert_with(|| {
            let key = CopyKey::from_random(self.tasks.secret());
            self.lease.amend(|term| {
                term.will.bequests.insert(serial, range_of(&record.name));
                term.will.copy_keys.insert(serial, key);
            });
            Entry::Listed { serial, key, copy: None }
        });
        matches!(entry, Entry::Listed { .. })
    }

    /// Has the next ordinary renewal withdraw the database, and tells whether it is out of the will by now.
    pub fn expect_swap(&self, name: &DatabaseName) -> bool {
        self.begin_withdrawal(name).is_none_or(|revision| self.lease.has_published(revision))
    }

    /// Must come before every swap of an open database's record. It waits for a renewal, unless one was
    /// [expected](Self::expect_swap) or the database is not listed.
    pub async fn withdraw(&self, name: &DatabaseName) {
        let revision = self.begin_withdrawal(name).filter(|_| !broken!(ASwapOutrunsItsWithdrawal));
        if let Some(revision) = revision {
            self.lease.hasten(revision).await;
        }
    }

    fn begin_withdrawal(&self, name: &DatabaseName) -> Option<u64> {
        let entries = &mut self.bequests.0.lock().entries;
        let entry = entries.get_mut(name)?;
        let revision = match *entry {
            Entry::Listed { serial, .. } => self.lease.amend(|term| {
                term.will.bequests.remove(&serial);
                term.will.copy_keys.remove(&serial);
            }),
            Entry::Withdrawn { revision, .. } => revision,
        };
        *entry = Entry::Withdrawn { revision, until: self.tasks.now() + SWAP_EXPECTED };
        Some(revision)
    }

    /// Returns the numbers of the sheets to [drop](Self::drop_sheets), once their copies have been made again.
    /// No sheet may be on its way meanwhile.
    pub fn review_sheets(&self) -> Vec<u64> {
        let (State { entries, sheets, unnamed }, now) =
            (&mut *self.bequests.0.lock(), self.tasks.now());
        let gone = unnamed.extract_if(.., |(revision, _)| self.lease.has_published(*revision));
        self.packs.lock().retire(&Vec::from_iter(gone.map(|(_, number)| number)));
        let mut listed_bytes = FxHashMap::<u64, u64>::default();
        entries.retain(|_, entry| match *entry {
            Entry::Listed { copy, .. } => {
                if let Some((number, bytes)) = copy {
                    *listed_bytes.entry(number).or_default() += bytes;
                }
                true
            }
            Entry::Withdrawn { revision, until } => {
                now < until || !self.lease.has_published(revision)
            }
        });
        let numbers = sheets.iter().map(|sheet| sheet.pack.id.number);
        let (kept, mut needless): (Vec<_>, Vec<_>) =
            numbers.partition(|it| listed_bytes.contains_key(it));
        let size = |number| PackSize { live_bytes: listed_bytes[number], is_overdue: false };
        let sizes = Vec::from_iter(kept.iter().map(size));
        let merged = next_merge(self.cluster.config.packs, &sizes, &[]);
        needless.extend(merged.into_iter().map(|place| kept[place]));
        for entry in entries.values_mut() {
            if let Entry::Listed { copy, .. } = entry {
                copy.take_if(|(number, _)| needless.contains(number));
            }
        }
        needless
    }

    /// Writes copies of records that have been [listed](Self::bequeath). It may be given up at any point.
    pub async fn add_sheet(&self, records: Vec<(DatabaseRecord, Version)>) {
        let (key, mut copies) = (self.tasks.secret(), Vec::new());
        for (record, Version(version)) in records {
            let own = match self.bequests.0.lock().entries.get(&record.name) {
                Some(&Entry::Listed { key, .. }) => key,
                _ => continue,
            };
            copies.push(LogRecord::copy_of(&record, &version, &own.in_sheet(&key)));
            self.tasks.yield_now().await;
        }
        pack::lay_out(&self.cluster, self.id, &mut copies, |copy| copy);
        let id = own_pack(self.id, self.packs.lock().issue());
        self.bequests.0.lock().unnamed.push((0, id.number));
        let bytes = bundle::encode(Label::Sheet(id), copies.iter());
        let pack = PackRef { id, head_bytes: bundle::head_bytes(&bytes).expect("just encoded") };
        let size = |it: LogRecord| (it.txid.0, it.stored_bytes() as u64, it.name);
        let copies = Vec::from_iter(copies.into_iter().map(size));
        let (store, place) = (&self.cluster.store, keys::pack(id));
        if let Written::Lost(_) =
            store.write(Purpose::Upkeep, &place, bytes, Condition::Absent).await
        {
            return self.give_up("a pack's key was taken");
        }

        let State { entries, sheets, unnamed } = &mut *self.bequests.0.lock();
        unnamed.retain(|&(_, number)| number != id.number);
        let sheet = Sheet { pack, key };
        sheets.push(sheet);
        for (copied, bytes, name) in copies {
            if let Some(Entry::Listed { serial, copy, .. }) = entries.get_mut(&name)
                && *serial == copied
            {
                *copy = Some((id.number, bytes));
            }
        }
        self.lease.amend(|term| term.will.sheets.push(sheet));
    }

    pub fn drop_sheets(&self, numbers: &[u64]) {
        let State { sheets, unnamed, .. } = &mut *self.bequests.0.lock();
        sheets.retain(|sheet| !numbers.contains(&sheet.pack.id.number));
        let revision = self.lease.amend(|term| {
            term.will.sheets.retain(|sheet| !numbers.contains(&sheet.pack.id.number));
        });
        unnamed.extend(numbers.iter().map(|&number| (revision, number)));
    }
}

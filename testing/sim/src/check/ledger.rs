//! The bucket's contents, decoded, and what could be recovered from them alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use roost_format::bundle::{Index, Label, Run};
use roost_format::catalogue::{Entries, Head};
use roost_format::keys::Shard;
use roost_format::table::Row;
use roost_format::{
    ArchiveCutoff, ArchiveId, Borrowed, Cell, Damage, DatabaseName, DatabaseRecord, DeferredSearch,
    DoubtedTimes, Epoch, Format, LayerRef, LogRecord, PlacementRecord, Slot, Stored, TermId,
    TermRecord, TermState, TxId, keys,
};
use roost_layout::{self as layout, cell_of, records_in, term_of};

/// One write or deletion that has taken effect.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "only one is held at a time")]
pub enum Change<'a> {
    Database(DatabaseRecord),
    Birth(DatabaseName),
    Jump,
    CatalogueHead(Head),
    CatalogueRun(&'a str),
    IndexHead(roost_format::index::Head),
    Batch(u64, roost_format::index::Batch),
    TimerRun(&'a str),
    Term(TermRecord),
    Segment(TermId, Cell, Slot, Index),
    /// What a cell is given before its term begins. A copy may land at any later time.
    Placeholder(TermId, Cell),
    Seal(TermId, Cell),
    Pack(&'a str, Index),
    Sheet(&'a str),
    Layer(&'a str),
    Overflow(&'a str),
    Member(TermId),
    /// The fleet's record or its crashes, on which no data depends.
    Fleet,
    /// Nor on the homes that are chosen by load.
    Placement,
    Search,
    DoubtedTimes,
    Archive(ArchiveId),
    Cutoff(ArchiveId),
    /// A copy of this revision.
    Rules(u64),
    Deletion(&'a str),
}

impl<'a> Change<'a> {
    pub fn of_write(key: &'a str, bytes: &[u8]) -> Result<Self, Damage> {
        let term = || term_of(key).ok_or(Damage::Misplaced);
        Ok(match layout::kind_of(key) {
            Some(layout::RECORDS) => Self::Database(Stored::decode(bytes)?),
            Some(layout::MARKERS) => Self::Birth(keys::name_of(key).ok_or(Damage::Misplaced)?),
            Some(layout::JUMPS) => Self::Jump,
            Some(layout::CATALOGUE) => match keys::catalogue_run_of(key) {
                Some(_) => Self::CatalogueRun(key),
                None => Self::CatalogueHead(Stored::decode(bytes)?),
            },
            Some(layout::INDEX) => match keys::batch_of(key) {
                Some(number) => Self::Batch(number, layout::batch_in(number, bytes)?),
                None if keys::run_of(keys::TIMER_RUNS, key).is_some() => Self::TimerRun(key),
                None => Self::IndexHead(Stored::decode(bytes)?),
            },
            Some(layout::TERMS) => Self::Term(Stored::decode(bytes)?),
            Some(layout::LOG) => {
                let (term, cell) = cell_of(key).ok_or(Damage::Misplaced)?;
                let index = Index::decode(bytes)?;
                match index.label {
                    Label::Seal => Self::Seal(term, cell),
                    _ if layout::is_placeholder(key, bytes) => Self::Placeholder(term, cell),
                    Label::Segment(its, slot) if its == term => {
                        Self::Segment(term, cell, slot, index)
                    }
                    _ => return Err(Damage::Misplaced),
                }
            }
            Some(layout::PACKS) => match Index::decode(bytes)? {
                Index { label: Label::Sheet(_), .. } => Self::Sheet(key),
                index => Self::Pack(key, index),
            },
            Some(layout::LAYERS) => Self::Layer(key),
            Some(layout::OVERFLOW) => Self::Overflow(key),
            Some(layout::MEMBERS) => Self::Member(term()?),
            Some(layout::FLEET | layout::POLICY | layout::SETTINGS) => Self::Fleet,
            Some(layout::RULES) if key == keys::OPERATOR_REPLIES => Self::Fleet,
            Some(layout::RULES) => Self::Rules(keys::revision_of(key).ok_or(Damage::Misplaced)?),
            Some(layout::PLACEMENT) => PlacementRecord::decode(bytes).map(|_| Self::Placement)?,
            Some(layout::ARCHIVES) => match keys::archive_of(key) {
                Some(id) => Self::Archive(id),
                None => Self::Cutoff(ArchiveCutoff::decode(bytes)?.0),
            },
            Some(layout::SEARCHES) => DeferredSearch::decode(bytes).map(|_| Self::Search)?,
            Some(layout::CLOCKS) => {
                let is_sound =
                    |&it: &DoubtedTimes| it.from < it.to && keys::doubted_times(it) == key;
                match keys::doubted_times_of(key).filter(is_sound) {
                    Some(_) if bytes.is_empty() => Self::DoubtedTimes,
                    _ => return Err(Damage::Misplaced),
                }
            }
            Some(layout::FORKS) if keys::fork_note_of(key).is_some() => Self::Jump,
            Some(layout::HOME | layout::INCARNATION) => Self::Fleet,
            Some(layout::HEIRS) => TermRecord::decode(bytes).map(|_| Self::Fleet)?,
            None if key.starts_with(keys::BACKUP) => Self::Fleet,
            _ => return Err(Damage::Misplaced),
        })
    }
}

pub struct Bundle {
    pub runs: Vec<Run>,
    /// Those of its records that point to overflow objects.
    pub pointers: Vec<LogRecord>,
}

#[derive(Default)]
pub struct Ledger {
    /// A record that has an heir is here as the claim that it counts as, and in `bequeathed` as it is stored.
    pub databases: BTreeMap<DatabaseName, DatabaseRecord>,
    pub bequeathed: BTreeMap<DatabaseName, DatabaseRecord>,
    pub births: BTreeSet<DatabaseName>,
    pub catalogue_heads: BTreeMap<Shard, Head>,
    pub catalogue_runs: BTreeMap<String, Bytes>,
    /// The greatest entry that any head has had for each name.
    pub vouched: Entries,
    /// The first epoch of each database that was claimed in format 5.
    pub catalogued_from: BTreeMap<DatabaseName, Epoch>,
    pub index: super::index::Indexed,
    pub terms: BTreeMap<TermId, TermRecord>,
    pub sealed_at: BTreeMap<TermId, Duration>,
    pub members: BTreeSet<TermId>,
    pub segments: BTreeMap<(TermId, Slot), Bundle>,
    pub ever_landed: BTreeSet<(TermId, Slot)>,
    /// The slot of the segment that each cell holds.
    pub cells: BTreeMap<(TermId, Cell), Slot>,
    pub placeholders: BTreeSet<(TermId, Cell)>,
    /// For each term, the cells that no record of it has yet vouched for.
    pub unvouched: BTreeMap<TermId, BTreeSet<Cell>>,
    pub seals: BTreeSet<(TermId, Cell)>,
    pub packs: BTreeMap<String, Bundle>,
    pub sheets: BTreeSet<String>,
    pub layers: BTreeMap<String, Bytes>,
    /// The keys that each record's history names.
    pub histories: BTreeMap<DatabaseName, BTreeSet<String>>,
    pub overflow: BTreeMap<String, Bytes>,
    pub archives: BTreeSet<ArchiveId>,
    pub cutoff: Option<ArchiveId>,
    /// The latest revision of the rules that has a copy.
    pub copied_rules: u64,
}

impl Ledger {
    pub fn apply(&mut self, change: Change<'_>, bytes: &Bytes, now: Duration) {
        let bundle = |index: Index| Bundle {
            pointers: records_in(&index, bytes).filter(|it| it.overflow().is_some()).collect(),
            runs: index.runs.into_iter().map(|(run, _)| run).collect(),
        };
        match change {
            Change::Database(record) => {
                if record.format() >= Format::V5 && record.owner.is_some() {
                    self.catalogued_from.entry(record.name.clone()).or_insert(record.epoch);
                }
                self.histories.insert(
                    record.name.clone(),
                    self.history_of(&record).unwrap_or_default().all(),
                );
                if !record.is_inherited() {
                    self.bequeathed.remove(&record.name);
                }
                self.databases.insert(record.name.clone(), record);
            }
            Change::Birth(name) => drop(self.births.insert(name)),
            Change::CatalogueHead(head) => {
                for (name, &entry) in &head.names.recent {
                    let own = self.vouched.entry(name.clone()).or_insert(entry);
                    *own = own.raise(entry);
                }
                self.catalogue_heads.insert(head.part, head);
            }
            Change::CatalogueRun(key) => {
                drop(self.catalogue_runs.insert(key.to_owned(), bytes.clone()))
            }
            Change::IndexHead(head) => self.index.take_head(head),
            Change::Batch(number, batch) => drop(self.index.batches.insert(number, batch)),
            Change::TimerRun(key) => drop(self.index.runs.insert(key.to_owned(), bytes.clone())),
            Change::Term(record) => {
                if record.state == TermState::Sealed {
                    self.sealed_at.entry(record.member.term).or_insert(now);
                }
                if record.state == TermState::Open {
                    let unwritten = BTreeSet::from_iter(record.unwritten.iter().copied());
                    let first = || unwritten.clone();
                    let unvouched = self.unvouched.entry(record.member.term).or_insert_with(first);
                    unvouched.retain(|cell| unwritten.contains(cell));
                }
                self.terms.insert(record.member.term, record);
            }
            Change::Segment(term, cell, slot, index) => {
                self.empty(term, cell);
                self.ever_landed.insert((term, slot));
                self.cells.insert((term, cell), slot);
                self.segments.insert((term, slot), bundle(index));
            }
            Change::Placeholder(term, cell) => drop(self.placeholders.insert((term, cell))),
            Change::Seal(term, cell) => {
                self.empty(term, cell);
                self.seals.insert((term, cell));
            }
            Change::Pack(key, index) => drop(self.packs.insert(key.to_owned(), bundle(index))),
            Change::Sheet(key) => drop(self.sheets.insert(key.to_owned())),
            Change::Layer(key) => drop(self.layers.insert(key.to_owned(), bytes.clone())),
            Change::Overflow(key) => drop(self.overflow.insert(key.to_owned(), bytes.clone())),
            Change::Member(term) => drop(self.members.insert(term)),
            Change::Archive(id) => drop(self.archives.insert(id)),
            Change::Cutoff(last) => self.cutoff = Some(last),
            Change::Rules(revision) => self.copied_rules = self.copied_rules.max(revision),
            Change::Fleet
            | Change::Jump
            | Change::Placement
            | Change::Search
            | Change::DoubtedTimes => {}
            Change::Deletion(key) => {
                if let Some((term, cell)) = cell_of(key) {
                    self.empty(term, cell);
                }
                if let Some(term) = keys::term_of_member(key) {
                    self.members.remove(&term);
                }
                if let Some(id) = keys::archive_of(key) {
                    self.archives.remove(&id);
                }
                self.catalogue_runs.remove(key);
                self.index.runs.remove(key);
                self.packs.remove(key);
                self.sheets.remove(key);
                self.layers.remove(key);
                self.overflow.remove(key);
            }
        }
    }

    fn empty(&mut self, term: TermId, cell: Cell) {
        if let Some(slot) = self.cells.remove(&(term, cell)) {
            self.segments.remove(&(term, slot));
        }
        self.seals.remove(&(term, cell));
        self.placeholders.remove(&(term, cell));
    }

    /// The error is the key of a manifest that cannot be read.
    pub fn history_of(&self, record: &DatabaseRecord) -> Result<layout::Named, String> {
        layout::keys_in_history(record, |key| self.layers.get(key))
    }

    pub fn has_expired(&self, archive: &ArchiveId) -> bool {
        Some(*archive) <= self.cutoff
    }

    pub fn is_sealed(&self, term: TermId) -> bool {
        self.sealed_at.contains_key(&term)
    }

    pub fn is_fenced(&self, term: TermId) -> bool {
        self.terms.get(&term).is_some_and(|record| record.state >= TermState::Fenced)
    }

    pub fn segments_from(
        &self,
        term: TermId,
        first: Slot,
    ) -> impl Iterator<Item = (Slot, &Bundle)> {
        let segments = self.segments.range((term, first)..=(term, Slot(u64::MAX)));
        segments.map(|((_, slot), segment)| (*slot, segment))
    }

    /// The last transaction that a successor would find, if every node died now.
    pub fn recoverable(&self, name: &DatabaseName) -> TxId {
        let Some(database) = self.databases.get(name) else { return TxId(0) };
        let mut txid = database.txid;
        for &Borrowed { term, epoch, last } in &database.borrowed {
            txid = self.end_of_run(term, name, epoch, txid);
            if txid != last {
                return txid;
            }
        }
        database.owner.map_or(txid, |owner| self.end_of_run(owner, name, database.epoch, txid))
    }

    /// The last of the commits that follow `txid` in a term's log with no gap.
    fn end_of_run(&self, term: TermId, name: &DatabaseName, epoch: Epoch, txid: TxId) -> TxId {
        let Some(term) = self.terms.get(&term) else { return txid };
        let packs = term.packs.iter().filter_map(|pack| self.packs.get(&keys::pack(pack.id)));
        // Once the term is fenced, only the slots that its sealer could not read are read again.
        let is_read = |slot: Slot| {
            term.state < TermState::Fenced || term.losses.iter().any(|loss| loss.slot == slot)
        };
        let tail = self.segments_from(term.member.term, term.watermark);
        let tail = tail.filter_map(|(slot, segment)| is_read(slot).then_some(segment));
        let bundles: Vec<_> = packs.chain(tail).collect();
        let runs = bundles.iter().flat_map(|bundle| &bundle.runs);
        let runs = runs.filter(|run| run.epoch == epoch && run.name == *name);
        let spans: BTreeSet<_> = runs.map(|run| (run.first, run.last)).collect();
        let extend = |end: TxId, (first, last): (TxId, TxId)| {
            if first <= end.next() { end.max(last) } else { end }
        };
        let pointers = bundles.iter().flat_map(|bundle| &bundle.pointers);
        let dangling = pointers.filter(|pointer| {
            (pointer.epoch, &pointer.name) == (epoch, name)
                && pointer.txid > txid
                && self.objects_of(term.member.term, pointer).is_none()
        });
        let end = spans.into_iter().fold(txid, extend);
        dangling.map(|pointer| TxId(pointer.txid.0 - 1)).fold(end, TxId::min)
    }

    /// What a pointer in `term`'s log points to, if all of it is there.
    pub fn objects_of(&self, term: TermId, pointer: &LogRecord) -> Option<Vec<Bytes>> {
        let object = |number| self.overflow.get(&keys::overflow_object(term, number)).cloned();
        pointer.overflow()?.objects().map(object).collect()
    }

    /// Whether a record that is in the bucket now depends on this object.
    pub fn refers_to(&self, key: &str) -> bool {
        let term = term_of(key).and_then(|term| self.terms.get(&term));
        match layout::kind_of(key) {
            Some(layout::LAYERS) => self.databases.values().any(|database| {
                let mut parts = database.layers.iter().flat_map(LayerRef::parts);
                parts.any(|part| keys::part(&database.name, part) == key)
                    || self.histories[&database.name].contains(key)
                    || keys::part_of(&database.name, key)
                        .is_some_and(|it| database.forks().keeps(it.layer))
            }),
            // Whether a commit that is still needed points to it shows in what is `recoverable`.
            Some(layout::OVERFLOW) => false,
            Some(layout::FORKS) => false,
            Some(layout::PACKS) => term.is_some_and(|term| {
                let sheets = term.will.sheets.iter().map(|sheet| &sheet.pack);
                term.packs.iter().chain(sheets).any(|pack| keys::pack(pack.id) == key)
            }),
            // Until the seal ends, even a needless segment is the condition of the next write.
            Some(layout::LOG) => term.is_some_and(|term| {
                term.state != TermState::Sealed
                    || term.seals.iter().any(|&slot| term.key_of(slot) == key)
            }),
            Some(layout::MEMBERS) => {
                term.is_some_and(|t| t.state != TermState::Sealed || !t.packs.is_empty())
            }
            Some(layout::RULES) => keys::revision_of(key).is_none_or(|it| it >= self.copied_rules),
            Some(layout::SEARCHES) => false,
            Some(layout::CATALOGUE) => keys::catalogue_run_of(key).is_none_or(|(part, id)| {
                self.catalogue_heads[&part].names.runs.iter().any(|run| run.id == id)
            }),
            Some(layout::INDEX) => self.index.refers_to(key),
            Some(layout::ARCHIVES) => keys::archive_of(key).is_none_or(|it| !self.has_expired(&it)),
            _ => true,
        }
    }
}

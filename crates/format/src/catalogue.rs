//! `catalogue/<part>/`: every name that has had a record, with an epoch that it has reached, and the terms that
//! may own databases.
//!
//! The catalogue has one *part* for each [`Shard`], and each is a [table](crate::table). Every [`Head`] is created
//! before `fleet` bears format 5, so a missing head is damage, and never means that the part is empty.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keys::Shard;
use crate::table::{Row, Rows, Table, pack, raise_in, unpack};
use crate::{Damage, DatabaseName, DatabaseRecord, Epoch, Stored, TermId};

/// What the catalogue vouches for about one name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// A record of this epoch has been in the bucket, so one of an earlier epoch is an older copy.
    pub epoch: Epoch,
    /// Forks may share the database's layers.
    pub has_lent: bool,
}

impl Entry {
    /// For a record that has been in the bucket.
    pub fn of(record: &DatabaseRecord) -> Self {
        Self { epoch: record.epoch, has_lent: record.pins().next().is_some() }
    }
}

impl Row for Entry {
    type Key = DatabaseName;
    const BLOCK: [u8; 4] = *b"cblk";

    fn raise(self, other: Self) -> Self {
        Self { epoch: self.epoch.max(other.epoch), has_lent: self.has_lent || other.has_lent }
    }
}

pub type Entries = Rows<Entry>;

/// Changes to one part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub names: Entries,
    pub begun: BTreeSet<TermId>,
    /// Terms that are sealed.
    pub ended: BTreeSet<TermId>,
}

impl Batch {
    pub fn digest(&self) -> u64 {
        let bytes = postcard::to_io(self, Vec::new()).expect("writing to memory cannot fail");
        xxhash_rust::xxh3::xxh3_64(&bytes)
    }

    pub fn of_name(name: &DatabaseName, entry: Entry) -> Self {
        Self { names: [(name.clone(), entry)].into(), ..Self::default() }
    }

    pub fn add(&mut self, other: &Self) {
        other
            .names
            .iter()
            .for_each(|(name, &entry)| raise_in(&mut self.names, name.clone(), entry));
        self.begun.extend(&other.begun);
        self.ended.extend(&other.ended);
    }

    pub fn changes(&self) -> usize {
        self.names.len() + self.begun.len() + self.ended.len()
    }

    /// Whether all of it belongs in that part.
    pub fn is_for(&self, part: Shard) -> bool {
        self.names.keys().all(|name| Shard::of_name(name) == part)
            && self.begun.union(&self.ended).all(|&term| Shard::of_term(term) == part)
    }
}

/// The one mutable object of a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub part: Shard,
    /// Rises with every swap, so that no version comes twice.
    #[serde(deserialize_with = "crate::ids::count")]
    pub revision: u64,
    /// False until the names from before the catalogue have been entered.
    pub is_complete: bool,
    /// The terms that have joined, and are not known to be sealed.
    pub terms: BTreeSet<TermId>,
    pub names: Table<Entry>,
}

impl Head {
    pub fn new(part: Shard, revision: u64, is_complete: bool) -> Self {
        Self { part, revision, is_complete, terms: BTreeSet::new(), names: Table::default() }
    }

    /// The next version, or `None` if the batch would add nothing.
    pub fn with(&self, batch: &Batch) -> Option<Self> {
        let mut next = self.clone();
        next.names.add(&batch.names);
        next.terms = &(&self.terms | &batch.begun) - &batch.ended;
        (next != *self).then(|| Self { revision: self.revision + 1, ..next })
    }
}

impl Stored for Head {
    const KIND: [u8; 4] = *b"ctlg";

    fn encode(&self) -> Bytes {
        pack(Self::KIND, self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        let head: Self = unpack(Self::KIND, bytes)?;
        let is_sound = head.names.runs.len() <= 2 && head.names.is_sound();
        is_sound.then_some(head).ok_or(Damage::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::table::{RunId, RunWriter};

    fn name(number: u64) -> DatabaseName {
        format!("agent-{number:08}").parse().unwrap()
    }

    fn entry(epoch: u64, has_lent: bool) -> Entry {
        Entry { epoch: Epoch(epoch), has_lent }
    }

    #[test]
    fn a_run_gives_each_name_its_greatest_entry_from_one_block() {
        let mut writer = RunWriter::new(RunId { revision: 1, number: 2 }, 1000);
        for number in (2..2000).step_by(2) {
            writer.push(name(number), entry(number, false));
            writer.push(name(number), entry(1, true));
        }
        let (run, bytes) = writer.finish();
        assert_eq!((run.entries, run.block_count()), (999, 4));
        let read = |block, place: Range<u64>| {
            run.read(block, &bytes[place.start as usize..place.end as usize])
        };
        for number in 0..2002 {
            let entries = run.block_of(&name(number)).map(|it| read(it, run.place(it)).unwrap());
            let found = entries.into_iter().flatten().find(|it| it.0 == name(number));
            let is_there = (2..2000).contains(&number) && number % 2 == 0;
            assert_eq!(found, is_there.then(|| (name(number), entry(number, true))));
        }
        assert_eq!(read(0, run.place(1)), Err(Damage::Misplaced));
    }

    #[test]
    fn a_head_takes_no_new_version_for_what_it_has() {
        let batch = |epoch| Batch::of_name(&name(0), entry(epoch, false));
        let head = Head::new(Shard::of_name(&name(0)), 0, true).with(&batch(5)).unwrap();
        assert_eq!((head.with(&batch(4)), head.with(&batch(5))), (None, None));
        assert_eq!(head.with(&batch(6)).unwrap().names.entry(&name(0)), Some(entry(6, false)));
    }
}

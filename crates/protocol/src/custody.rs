//! Who holds a commit: the log, or its database's record.
//!
//! A commit leaves a log only on positive evidence that a record holds it, or that it was never
//! durable. That something was not found is no such evidence. A claim lands before the first commit
//! of its epoch is sent, so for every commit in a log there is a record of that epoch or a later
//! one. If the bucket shows anything else, the bucket is wrong, and the log may be the only copy.

use std::collections::{BTreeMap, BTreeSet};

use roost_format::{
    Damage, DatabaseName, DatabaseRecord, Epoch, Superseded, TermId, TermRecord, TxId,
};

/// The newest commit that a log holds of each database.
#[derive(Default)]
pub struct Newest(BTreeMap<DatabaseName, Logged>);

/// A commit's place in its database's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Logged {
    pub epoch: Epoch,
    pub txid: TxId,
}

impl Newest {
    pub fn note(&mut self, name: &DatabaseName, epoch: Epoch, txid: TxId) {
        let logged = Logged { epoch, txid };
        let newest = self.0.entry(name.clone()).or_insert(logged);
        *newest = logged.max(*newest);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&DatabaseName, Logged)> {
        self.0.iter().map(|(name, &logged)| (name, logged))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Custody {
    /// The record has moved past the commit, and does not depend on the log for it or any before it.
    Record,
    /// The record still names the log's term as its owner, in the commit's epoch.
    Log,
    /// A later epoch has begun, whose claim has left the commit in the log.
    Borrowed,
}

impl Custody {
    /// `logged` is in the log of `term`, and `record` was read after it was seen there.
    pub fn of(
        logged: Logged,
        term: TermId,
        record: Option<&DatabaseRecord>,
    ) -> Result<Self, Damage> {
        let record = record.ok_or(Damage::Missing)?;
        if record.borrowed.iter().any(|it| it.term == term) {
            return Ok(Self::Borrowed);
        }
        // Otherwise whoever began a later epoch took in all that was durable of this one.
        if record.epoch > logged.epoch {
            return Ok(Self::Record);
        }
        match record.owner {
            _ if record.epoch < logged.epoch => Err(Damage::Older),
            Some(owner) if owner == term => Ok(Self::Log),
            // An owner releases a database only with all of its commits.
            None if record.txid >= logged.txid => Ok(Self::Record),
            // The epoch was begun twice, so one claim was made on an older copy of the record.
            _ => Err(Damage::Older),
        }
    }
}

/// An owner's account of the records that it has written, by which an older copy of one can be told.
#[derive(Default)]
pub struct Serials {
    next: u64,
    in_use: BTreeSet<u64>,
    wakes: u64,
}

impl Serials {
    /// For a record that is about to be sent. It counts as in use from now, since it may land at any time.
    pub fn issue(&mut self) -> u64 {
        let serial = self.next;
        self.next += 1;
        self.in_use.insert(serial);
        serial
    }

    /// The bucket has shown another record in that one's place.
    pub fn retire(&mut self, serial: u64) {
        self.in_use.remove(&serial);
    }

    /// A claim has won.
    pub fn count_wake(&mut self) {
        self.wakes += 1;
    }

    pub fn publish_in(&self, term: &mut TermRecord) {
        term.superseded = Superseded::all_but(self.in_use.iter().copied(), self.next);
        term.wakes = self.wakes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_record_that_has_moved_past_a_commit_takes_it_from_the_log() {
        let (term, other) = (TermId(1), TermId(2));
        let logged = Logged { epoch: Epoch(5), txid: TxId(20) };
        assert_eq!(Custody::of(logged, term, None), Err(Damage::Missing));
        for (epoch, owner, txid, custody) in [
            (6, Some(other), 20, Ok(Custody::Record)),
            // The commit came after a gap.
            (6, None, 15, Ok(Custody::Record)),
            (5, None, 20, Ok(Custody::Record)),
            (5, Some(term), 10, Ok(Custody::Log)),
            (5, Some(term), 20, Ok(Custody::Log)),
            (5, None, 19, Err(Damage::Older)),
            (5, Some(other), 25, Err(Damage::Older)),
            (4, None, 10, Err(Damage::Older)),
            (4, Some(term), 10, Err(Damage::Older)),
        ] {
            let unused = DatabaseRecord::unused("a".parse().unwrap());
            let record = DatabaseRecord { epoch: Epoch(epoch), owner, txid: TxId(txid), ..unused };
            assert_eq!(Custody::of(logged, term, Some(&record)), custody, "{record:?}");
        }
    }
}

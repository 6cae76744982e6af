//! What a term's record says of the database records that its log no longer continues.
//!
//! A database's state is its record plus the later commits in its owner's log. The log drops a commit
//! once a newer record holds it, so an older record, put back or copied too early, would meet a log
//! with nothing to add, and pass for the whole truth. So whoever drops commits from a log also says,
//! in the same write, which records relied on them. There are two who do:
//!
//! - **The owner**, after a checkpoint. It numbers the records that it writes, and publishes the
//!   [serial numbers](crate::DatabaseRecord::serial) of those that it has not replaced.
//! - **The sweeper**, which has seen to it that no database with commits in the log names the term
//!   any more. It lists those databases.

use serde::{Deserialize, Serialize};

use crate::{DatabaseName, DatabaseRecord, Epoch, TermId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded {
    /// Nothing is known of a record whose serial number is this or higher.
    next_serial: u64,
    /// The serial numbers still in use, each as its distance from the one before, which is
    /// about a byte for each open database.
    in_use: Vec<u64>,
    /// Sorted.
    swept: Vec<Fingerprint>,
}

type Fingerprint = [u8; 8];

impl Superseded {
    /// Every serial number below `next_serial` but those `in_use`, which ascend.
    pub fn all_but(in_use: impl IntoIterator<Item = u64>, next_serial: u64) -> Self {
        let mut before = 0;
        let distance = |serial| serial - std::mem::replace(&mut before, serial);
        Self { next_serial, in_use: in_use.into_iter().map(distance).collect(), swept: Vec::new() }
    }

    /// Adds every record of these databases, in these epochs.
    pub fn add_swept<'a>(
        &mut self,
        term: TermId,
        databases: impl Iterator<Item = (&'a DatabaseName, Epoch)>,
    ) {
        self.swept.extend(databases.map(|(name, epoch)| fingerprint(term, name, epoch)));
        self.swept.sort_unstable();
        self.swept.dedup();
    }

    /// Whether `record`, whose owner is the term that this came from, is known to have been replaced.
    pub fn includes(&self, record: &DatabaseRecord) -> bool {
        let Some(term) = record.owner else { return false };
        let mut serial = 0_u64;
        let mut in_use = self.in_use.iter().map(|&distance| {
            serial = serial.saturating_add(distance);
            serial
        });
        (record.serial < self.next_serial && !in_use.any(|serial| serial == record.serial))
            || self.swept.binary_search(&fingerprint(term, &record.name, record.epoch)).is_ok()
    }
}

/// Cryptographic, or a client could choose a name that makes another's database look out of date.
fn fingerprint(term: TermId, name: &DatabaseName, epoch: Epoch) -> Fingerprint {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&term.0.to_le_bytes()).update(&epoch.0.to_le_bytes());
    *hasher.update(name.as_str().as_bytes()).finalize().as_bytes().first_chunk().expect("32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERM: TermId = TermId(7);

    fn record(name: &str, epoch: u64, serial: u64) -> DatabaseRecord {
        let unused = DatabaseRecord::unused(name.parse().unwrap());
        DatabaseRecord { owner: Some(TERM), epoch: Epoch(epoch), serial, ..unused }
    }

    #[test]
    fn a_serial_number_is_superseded_if_it_was_issued_and_is_not_in_use() {
        let superseded = Superseded::all_but([0, 2, 3], 6);
        let serials = (0..8).filter(|&serial| superseded.includes(&record("a", 1, serial)));
        assert_eq!(serials.collect::<Vec<_>>(), [1, 4, 5]);
    }

    /// A claim that was in flight when its node died may land after the sweep.
    #[test]
    fn a_sweep_supersedes_only_the_epoch_that_had_commits() {
        let (mut superseded, swept) = (Superseded::default(), record("a", 1, 0));
        superseded.add_swept(TERM, [(&swept.name, swept.epoch)].into_iter());
        assert!(superseded.includes(&swept));
        assert!(
            !superseded.includes(&record("a", 2, 0)) && !superseded.includes(&record("b", 1, 0))
        );
    }
}

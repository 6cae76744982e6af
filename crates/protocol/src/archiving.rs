//! Whose history goes into the next [archive](roost_format::ArchiveId), and when that is written.
//!
//! An archive is written ahead of the checkpoints that will name it, so none waits for it. If it is late,
//! they keep the history in their records. Usually its databases are about to fall asleep. On a node that
//! is pressed for memory any may be checkpointed often, and its history would fill its record and the memory.

use std::cmp::Reverse;
use std::time::Duration;

use crate::maintenance::{Standing, nearly_asleep};

/// As large as a pack.
const ARCHIVE_BYTES: usize = 16 << 20;
/// More is worth an object of its own, whose bytes also go as soon as its database is deleted.
const LARGEST_HISTORY_BYTES: usize = 2 << 20;
/// While a database stays in use, less is not worth a run, since a reader needs a request for each.
const SMALLEST_EARLY_RUN_BYTES: u64 = 4 << 10;
/// Nor is less than one part in this many of what it owes, so that few runs come between two checkpoints.
const EARLY_RUN_OF_OWED: u64 = 8;
/// An archive is begun this long before the first of its databases is due to sleep.
const TIME_TO_LAND: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct ArchiveLimits {
    /// An archive costs a write and a deletion, and saves each database a visit.
    pub fewest_databases: usize,
    /// A database is expected to sleep once it has been idle for this part of the time before a sleep.
    pub idle_part: f64,
}

impl Default for ArchiveLimits {
    fn default() -> Self {
        Self { fewest_databases: 16, idle_part: 0.8 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    pub sleep_after: Duration,
    /// The node has lately had to give memory back.
    pub is_pressed: bool,
}

/// A database that is expected to be checkpointed soon.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<T> {
    pub database: T,
    pub sleeps_in: Duration,
    /// The history that its release would leave in its record.
    pub bytes: usize,
}

impl ArchiveLimits {
    pub fn candidate<T>(
        self,
        database: T,
        it: &Standing,
        outlook: Outlook,
    ) -> Option<Candidate<T>> {
        let Outlook { sleep_after, is_pressed } = outlook;
        let (bytes, sleeps_at) = (
            it.unarchived_bytes,
            if is_pressed { nearly_asleep(sleep_after) } else { sleep_after },
        );
        let is_expected = it.may_sleep && it.idle.div_duration_f64(sleeps_at) >= self.idle_part
            || is_pressed
                && bytes as u64 >= SMALLEST_EARLY_RUN_BYTES.max(it.owed_bytes / EARLY_RUN_OF_OWED);
        let is_in_time = it.idle < sleep_after && !it.is_in_maintenance;
        let sleeps_in = if is_pressed { Duration::ZERO } else { sleeps_at.saturating_sub(it.idle) };
        (is_expected && is_in_time && (1..=LARGEST_HISTORY_BYTES).contains(&bytes))
            .then_some(Candidate { database, sleeps_in, bytes })
    }

    /// Takes out those whose archive should be written now: none, if it can wait for more.
    pub fn next_archive<T>(self, candidates: &mut Vec<Candidate<T>>) -> Vec<Candidate<T>> {
        candidates.sort_by_key(|it| (it.sleeps_in, Reverse(it.bytes)));
        let mut bytes = 0;
        let last = candidates.iter().position(|it| {
            bytes += it.bytes;
            bytes >= ARCHIVE_BYTES
        });
        let is_due = candidates.len() >= self.fewest_databases
            && candidates.first().is_some_and(|it| it.sleeps_in <= TIME_TO_LAND);
        match last {
            Some(last) => candidates.drain(..=last).collect(),
            None if is_due => std::mem::take(candidates),
            None => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen_if(is_pressed: bool, count: u64, first_sleeps_in_s: u64, bytes: usize) -> Vec<u64> {
        let (limits, sleep_after) = (ArchiveLimits::default(), Duration::from_secs(60));
        let candidate = |rank| {
            let idle = sleep_after - Duration::from_millis(first_sleeps_in_s * 1000 + rank);
            let it =
                Standing { idle, may_sleep: true, unarchived_bytes: bytes, ..Standing::default() };
            limits.candidate(rank, &it, Outlook { sleep_after, is_pressed })
        };
        let candidates = &mut (0..count).rev().filter_map(candidate).collect();
        limits.next_archive(candidates).iter().map(|it| it.database).collect()
    }

    fn chosen(count: u64, first_sleeps_in_s: u64, bytes: usize) -> Vec<u64> {
        chosen_if(false, count, first_sleeps_in_s, bytes)
    }

    #[test]
    fn databases_in_use_are_archived_only_for_their_memory() {
        assert_eq!(chosen_if(false, 40, 55, 50_000).len(), 0);
        assert_eq!(chosen_if(true, 40, 55, 50_000).len(), 40);
        assert_eq!(chosen_if(true, 40, 55, 2_000).len(), 0);
    }

    #[test]
    fn an_archive_waits_until_it_is_full_or_its_first_database_is_about_to_sleep() {
        assert_eq!(chosen(40, 5, 1000).len(), 0);
        assert_eq!(chosen(40, 1, 1000).len(), 40);
        assert_eq!(chosen(40, 5, 1 << 20), Vec::from_iter(0..16));
    }

    #[test]
    fn few_databases_and_large_histories_get_none() {
        assert_eq!(chosen(15, 1, 1000).len(), 0);
        assert_eq!(chosen(40, 1, 3 << 20).len(), 0);
    }
}

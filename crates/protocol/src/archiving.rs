//! Whose history goes into the next [archive](roost_format::ArchiveId), and when that is written.
//!
//! An archive is written shortly before its databases fall asleep, so no release waits for it. One that
//! is late, or whose database commits again, is not used, and the release keeps the history in the record.

use std::time::Duration;

/// As large as a pack.
const ARCHIVE_BYTES: usize = 16 << 20;
/// More is worth an object of its own, whose bytes also go as soon as its database is deleted.
const LARGEST_HISTORY_BYTES: usize = 2 << 20;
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

/// A database that is [expected to sleep](ArchiveLimits::expects_to_sleep).
#[derive(Clone, Copy, Debug)]
pub struct Candidate<T> {
    pub database: T,
    pub sleeps_in: Duration,
    /// The history that its release would leave in its record.
    pub bytes: usize,
}

impl ArchiveLimits {
    pub fn expects_to_sleep(self, idle: Duration, sleep_after: Duration) -> bool {
        idle < sleep_after && idle.div_duration_f64(sleep_after) >= self.idle_part
    }

    /// Takes out those whose archive should be written now: none, if it can wait for more.
    pub fn next_archive<T>(self, candidates: &mut Vec<Candidate<T>>) -> Vec<Candidate<T>> {
        candidates.retain(|it| it.bytes <= LARGEST_HISTORY_BYTES);
        candidates.sort_by_key(|it| it.sleeps_in);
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

    fn chosen(count: u64, first_sleeps_in_s: u64, bytes: usize) -> Vec<u64> {
        let sleeps_in = |rank| Duration::from_millis(first_sleeps_in_s * 1000 + rank);
        let candidate = |database| Candidate { database, sleeps_in: sleeps_in(database), bytes };
        let candidates = &mut (0..count).rev().map(candidate).collect();
        ArchiveLimits::default().next_archive(candidates).iter().map(|it| it.database).collect()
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

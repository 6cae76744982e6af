//! Which deferred transactions go on to write, and so should have the writer's turn *reserved*.
//!
//! A transaction that reads first loses to any writer that commits before its own first write. On a file
//! that window is the time that its client takes. Here the read's reply also waits for the bucket, for a
//! hundred times as long. So the transaction has the turn while its reply is held, and for as long again.
//! After that any writer takes the turn from it, and it goes on as a reader. A reservation changes only
//! the order of events, and never what a statement does.
//!
//! It would delay writers in vain for a transaction that only reads. So a database remembers, by their
//! first queries, what its latest deferred transactions did.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

/// A transaction that has read for this long gets no more reservations.
const RESERVED_FOR: Duration = Duration::from_secs(2);
/// A query counts as a writer's until so many of its transactions in a row have only read.
const READERS_IN_A_ROW: i8 = 8;
const QUERIES: usize = 16;

/// The first query of a transaction that may write, and has not tried to yet.
#[derive(Clone, Copy, Debug)]
pub struct Opening {
    query: u16,
    at: Duration,
}

impl Opening {
    pub fn new(sql: &[u8], now: Duration) -> Self {
        Self { query: xxh3_64(sql) as u16, at: now }
    }
}

/// Each query's credit is positive if a writer began with it, negative if only readers did, and zero if unknown.
#[derive(Default)]
pub struct Habits([(u16, i8); QUERIES]);

impl Habits {
    fn credit(&self, opening: Opening) -> i8 {
        let (query, credit) = self.0[usize::from(opening.query) % QUERIES];
        if query == opening.query { credit } else { 0 }
    }

    /// Whether the transaction should wait in line for its reservation, as other writers do.
    pub fn expects_a_write(&self, opening: Opening) -> bool {
        self.credit(opening) > 0
    }

    /// Whether it should keep the turn after a step, or take it if that is free.
    pub fn may_reserve(&self, opening: Opening, now: Duration) -> bool {
        // A query with its values written into it is new each time, so it is judged by the others.
        let is_likely = match self.credit(opening) {
            0 => self.0.iter().map(|&(_, credit)| i32::from(credit)).sum::<i32>() >= 0,
            credit => credit > 0,
        };
        is_likely && now < opening.at + RESERVED_FOR
    }

    /// The transaction has tried to write, or has ended without.
    pub fn note(&mut self, opening: Opening, wrote: bool) {
        let credit = match self.credit(opening) {
            _ if wrote => READERS_IN_A_ROW,
            ..=1 => -1,
            credit => credit - 1,
        };
        self.0[usize::from(opening.query) % QUERIES] = (opening.query, credit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_is_judged_by_its_own_transactions_or_else_by_the_others() {
        let now = Duration::ZERO;
        let [list, find, new] = [1, 2, 3].map(|query| Opening { query, at: now });
        let mut habits = Habits::default();
        let judge = |habits: &Habits, it| (habits.may_reserve(it, now), habits.expects_a_write(it));
        assert_eq!(judge(&habits, list), (true, false));
        habits.note(list, false);
        assert_eq!([list, new].map(|it| judge(&habits, it)), [(false, false); 2]);
        habits.note(find, true);
        assert_eq!(
            [list, find, new].map(|it| judge(&habits, it)),
            [(false, false), (true, true), (true, false)]
        );
        assert!(!habits.may_reserve(find, RESERVED_FOR));
        (0..READERS_IN_A_ROW).for_each(|_| habits.note(find, false));
        assert_eq!(judge(&habits, find), (false, false));
    }
}

//! Which of a script's statements share a request.
//!
//! A request has limits on its time, its reply and the pages that it changes. A script whose
//! statements each keep within those must not fail because several were sent together. So only
//! statements that are expected to do little are batched, and a batch grows only while they do.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use super::split;

const MAX_STATEMENTS: usize = 1000;
const MAX_BYTES: usize = 256 << 10;
const GROWTH: usize = 4;
/// [`GROWTH`] times this is still well within a request's time.
const QUICK: Duration = Duration::from_secs(1);
/// A batch with less text than this for each row that it changes is doing bulk work.
const BYTES_PER_CHANGE: u64 = 4;

#[derive(Default)]
pub struct Batch {
    /// Each with the line on which it ends.
    pub statements: Vec<(usize, String)>,
    bytes: usize,
    limit: usize,
    /// Hashes of the `UPDATE`s and `DELETE`s so far, without their literals.
    shapes: HashSet<u64>,
}

impl Batch {
    /// Whether `sql` needs a request of its own.
    pub fn goes_alone(&mut self, sql: &str) -> bool {
        let has = |words: &[&str]| {
            split::tokens(sql).any(|token| words.iter().any(|it| token.eq_ignore_ascii_case(it)))
        };
        match split::first_word(sql).as_str() {
            "begin" | "commit" | "end" | "rollback" | "savepoint" | "release" => false,
            "create" => has(&["index", "select"]),
            "insert" | "replace" => has(&["select", "returning", "randomblob", "zeroblob"]),
            // Its text does not show what it costs, so batches grow again from the first of its kind.
            "update" | "delete" => has(&["returning"]) || self.shapes.insert(shape(sql)),
            _ => true,
        }
    }

    pub fn push(&mut self, line: usize, sql: &str) {
        self.statements.push((line, sql.into()));
        self.bytes += sql.len();
    }

    pub fn is_full(&self) -> bool {
        self.statements.len() >= self.limit || self.bytes >= MAX_BYTES
    }

    /// Empties it, and sizes the next by how this one went.
    pub fn finish(&mut self, took: Duration, changes: u64) {
        let (count, bytes) = (self.statements.drain(..).len(), std::mem::take(&mut self.bytes));
        let was_light = took < QUICK && changes * BYTES_PER_CHANGE <= bytes as u64;
        self.limit = if was_light { MAX_STATEMENTS.min(count * GROWTH) } else { count / 2 };
    }
}

fn shape(sql: &str) -> u64 {
    let is_literal = |token: &&str| token.starts_with(|c: char| c == '\'' || c.is_ascii_digit());
    let mut hasher = DefaultHasher::new();
    split::tokens(sql).filter(|it| !is_literal(it)).for_each(|token| token.hash(&mut hasher));
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_bulk_work_and_the_first_update_of_a_kind_go_alone() {
        let mut batch = Batch::default();
        for (sql, alone) in [
            ("INSERT INTO t VALUES ('select')", false),
            ("insert into t select * from u", true),
            ("INSERT INTO t VALUES (1) RETURNING *", true),
            ("CREATE UNIQUE INDEX i ON t (a)", true),
            ("SELECT 1", true),
            ("UPDATE t SET a = 'x' WHERE id = 1", true),
            ("UPDATE t SET a = 'y' WHERE id = 22", false),
            ("UPDATE t SET a = 'y'", true),
        ] {
            assert_eq!(batch.goes_alone(sql), alone, "{sql}");
        }
    }

    #[test]
    fn batches_grow_only_while_they_are_quick_and_change_little() {
        let sizes = |took_each: Duration, changes_each: u64| {
            let mut batch = Batch::default();
            [(); 7].map(|()| {
                while batch.statements.is_empty() || !batch.is_full() {
                    batch.push(1, "DELETE FROM t WHERE a = 1");
                }
                let count = batch.statements.len();
                batch.finish(took_each * count as u32, changes_each * count as u64);
                count
            })
        };
        assert_eq!(sizes(Duration::ZERO, 1), [1, 4, 16, 64, 256, 1000, 1000]);
        assert_eq!(sizes(Duration::from_millis(300), 1), [1, 4, 2, 8, 4, 2, 8]);
        assert_eq!(sizes(Duration::ZERO, 5000), [1; 7]);
    }
}

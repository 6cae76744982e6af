//! What a connection has done to the table of timers since its commits were last published.
//!
//! The authorizer says whether a statement can write the table, through any trigger or foreign key. A change of
//! schema shows in the file's header. Either way the table is read again, which finds every row whose values differ.
//! The update hook adds the rows that were written with the values that they had, since those are set anew too.

use std::ffi::CStr;
use std::ops::RangeInclusive;

use roost_format::TIMERS_TABLE;

use super::{Kind, Ran, SavepointOp};

/// Beyond so many, only the range of the rowids is kept.
const MOST_ROWIDS: usize = 4096;

pub fn is_timers(schema: &CStr, table: &CStr) -> bool {
    table.to_bytes().eq_ignore_ascii_case(TIMERS_TABLE.as_bytes()) && schema == c"main"
}

#[derive(Debug, Default)]
pub struct TimerWrites {
    /// A statement that can write the table has been compiled. Such a statement is never cached.
    is_compiled: bool,
    /// A cached one may have become so, since SQLite has compiled one again as it ran.
    may_be_cached: bool,
    /// One that drops or alters the table has.
    pub has_dropped_or_altered: bool,
    /// Of the rows that were inserted or updated, in order.
    rowids: Vec<i64>,
    /// From the least to the greatest of them.
    span: Option<RangeInclusive<i64>>,
    has_overflowed: bool,
    /// How many there were when the open transaction began.
    began_at: usize,
    /// The same for each open savepoint, with the hash of its name.
    savepoints: Vec<(u64, usize)>,
}

impl TimerWrites {
    pub fn handle_compiled(&mut self, is_running: bool) {
        self.is_compiled = true;
        self.may_be_cached |= is_running;
    }

    pub fn handle_row(&mut self, rowid: i64) {
        let (least, greatest) = self.span.take().map_or((rowid, rowid), RangeInclusive::into_inner);
        self.span = Some(least.min(rowid)..=greatest.max(rowid));
        self.has_overflowed |= self.rowids.len() == MOST_ROWIDS;
        self.rowids.extend((!self.has_overflowed).then_some(rowid));
    }

    /// For a statement that starts in autocommit, and so may begin a transaction.
    pub fn handle_autocommit(&mut self) {
        self.began_at = self.rowids.len();
        self.savepoints.clear();
    }

    pub fn handle_rollback(&mut self) {
        self.undo(self.began_at);
    }

    /// Follows savepoints. The rows of a statement that fails in a transaction stay, since SQLite may keep some.
    pub fn handle_success(&mut self, ran: Ran) {
        let (Kind::Savepoint(op), Some(name)) = (ran.kind, ran.usage.savepoint) else { return };
        if op == SavepointOp::Open {
            self.savepoints.push((name, self.rowids.len()));
        } else if let Some(depth) = self.savepoints.iter().rposition(|it| it.0 == name) {
            if op == SavepointOp::RollBack {
                self.undo(self.savepoints[depth].1);
            }
            self.savepoints.truncate(depth + usize::from(op == SavepointOp::RollBack));
        }
    }

    fn undo(&mut self, count: usize) {
        self.rowids.truncate(count);
        self.has_overflowed &= count == MOST_ROWIDS;
    }

    /// Whether a row has been written in a transaction that has committed. That may have changed no page.
    pub fn has_committed_a_row(&self, is_autocommit: bool) -> bool {
        if is_autocommit { !self.rowids.is_empty() } else { self.began_at > 0 }
    }

    /// Forgets what the request has committed, which is all unless it leaves a transaction that `has_write_lock`.
    pub fn end_request(&mut self, has_write_lock: bool) {
        let count = if has_write_lock { self.began_at } else { self.rowids.len() };
        self.rowids.drain(..count);
        self.savepoints.iter_mut().for_each(|it| it.1 = it.1.saturating_sub(count));
        self.began_at = 0;
        if !has_write_lock {
            (self.is_compiled, self.has_dropped_or_altered, self.has_overflowed) =
                Default::default();
            (self.rowids, self.span) = Default::default();
        }
    }

    pub fn may_be_any(&self) -> bool {
        self.is_compiled || self.may_be_cached
    }

    pub fn span(&self) -> Option<RangeInclusive<i64>> {
        self.span.clone()
    }

    pub fn has(&self, rowid: i64) -> bool {
        self.span.as_ref().is_some_and(|span| span.contains(&rowid))
            && (self.has_overflowed || self.rowids.contains(&rowid))
    }
}

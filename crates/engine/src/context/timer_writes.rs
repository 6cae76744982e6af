//! What a connection has done to the table of timers since its commits were last published.
//!
//! The authorizer says whether a statement can write the table, through any trigger or foreign key. A change of
//! schema shows in the file's header. Either way the table is read again, which finds every row whose values differ.
//! The update hook adds the rows that were written with the values that they had, since those are set anew too.
//! The hook knows the table only by its name, so a statement that drops or alters it counts as writing every row.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ops::RangeInclusive;

use roost_format::TIMERS_TABLE;

use super::{Kind, Ran, SavepointOp};

/// A block is 64 adjacent rowids. So many take about 2 MB. Of further rows only the range is kept.
const MOST_BLOCKS: usize = 1 << 16;

pub fn is_timers(schema: &CStr, table: &CStr) -> bool {
    table.to_bytes().eq_ignore_ascii_case(TIMERS_TABLE.as_bytes()) && schema == c"main"
}

/// Rows that were inserted or updated.
#[derive(Debug, Default)]
pub struct WrittenRows {
    /// A bit for each rowid, by the number of its block.
    blocks: BTreeMap<i64, u64>,
    /// From the least rowid to the greatest.
    span: Option<RangeInclusive<i64>>,
    /// Some found no room in `blocks`, so all in the `span` count.
    has_overflowed: bool,
    /// The table was dropped or altered, so no hook need have seen the rows that it has now.
    pub are_all: bool,
}

impl WrittenRows {
    pub fn is_empty(&self) -> bool {
        self.span.is_none() && !self.are_all
    }

    pub fn span(&self) -> Option<RangeInclusive<i64>> {
        self.span.clone()
    }

    /// Apart from what [`Self::are_all`] says.
    pub fn has(&self, rowid: i64) -> bool {
        let (block, bit) = place_of(rowid);
        self.blocks.get(&block).is_some_and(|bits| bits & bit != 0)
            || self.has_overflowed && self.span.as_ref().is_some_and(|span| span.contains(&rowid))
    }

    fn widen_to(&mut self, rowid: i64) {
        let (least, greatest) = self.span.take().map_or((rowid, rowid), RangeInclusive::into_inner);
        self.span = Some(least.min(rowid)..=greatest.max(rowid));
    }

    /// Returns how many blocks both had.
    fn absorb(&mut self, mut other: Self) -> usize {
        let apart = self.blocks.len() + other.blocks.len();
        if self.blocks.len() < other.blocks.len() {
            std::mem::swap(&mut self.blocks, &mut other.blocks);
        }
        for (block, bits) in other.blocks {
            *self.blocks.entry(block).or_default() |= bits;
        }
        other.span.iter().flat_map(|it| [*it.start(), *it.end()]).for_each(|it| self.widen_to(it));
        self.has_overflowed |= other.has_overflowed;
        self.are_all |= other.are_all;
        apart - self.blocks.len()
    }
}

fn place_of(rowid: i64) -> (i64, u64) {
    (rowid >> 6, 1 << (rowid & 63))
}

#[derive(Debug, Default)]
pub struct TimerWrites {
    /// A statement that can write the table has been compiled. Such a statement is never cached.
    is_compiled: bool,
    /// A cached one may have become so, since SQLite has compiled one again as it ran.
    may_be_cached: bool,
    committed: WrittenRows,
    /// Of the open transaction, before its first savepoint.
    open: WrittenRows,
    /// The same from each open savepoint on, with the hash of its name.
    savepoints: Vec<(u64, WrittenRows)>,
    /// In all of those.
    block_count: usize,
}

impl TimerWrites {
    pub fn handle_compiled(&mut self, is_running: bool) {
        self.is_compiled = true;
        self.may_be_cached |= is_running;
    }

    pub fn handle_row(&mut self, rowid: i64) {
        let ((block, bit), has_room) = (place_of(rowid), self.block_count < MOST_BLOCKS);
        let rows = self.latest();
        rows.widen_to(rowid);
        if let Some(bits) = rows.blocks.get_mut(&block) {
            *bits |= bit;
        } else if has_room {
            rows.blocks.insert(block, bit);
            self.block_count += 1;
        } else {
            rows.has_overflowed = true;
        }
    }

    /// The connection is in autocommit, so all that has not been rolled back is committed.
    pub fn handle_autocommit(&mut self) {
        self.release(0);
        self.block_count -= self.committed.absorb(std::mem::take(&mut self.open));
    }

    pub fn handle_rollback(&mut self) {
        (self.open, self.savepoints) = Default::default();
        self.block_count = self.committed.blocks.len();
    }

    /// Follows savepoints, and changes of the table itself. The rows of a statement that fails in a transaction
    /// stay, since SQLite may keep some.
    pub fn handle_success(&mut self, ran: Ran) {
        self.latest().are_all |= ran.writes && ran.usage.drops_or_alters_timers;
        let (Kind::Savepoint(op), Some(name)) = (ran.kind, ran.usage.savepoint) else { return };
        if op == SavepointOp::Open {
            self.savepoints.push((name, WrittenRows::default()));
        } else if let Some(depth) = self.savepoints.iter().rposition(|it| it.0 == name) {
            if op == SavepointOp::RollBack {
                let undone = self.savepoints.drain(depth..);
                self.block_count -= undone.map(|it| it.1.blocks.len()).sum::<usize>();
                self.savepoints.push((name, WrittenRows::default()));
            } else {
                self.release(depth);
            }
        }
    }

    fn release(&mut self, depth: usize) {
        for (_, rows) in self.savepoints.split_off(depth) {
            self.block_count -= self.latest().absorb(rows);
        }
    }

    fn latest(&mut self) -> &mut WrittenRows {
        self.savepoints.last_mut().map_or(&mut self.open, |it| &mut it.1)
    }

    /// As of the last [`Self::handle_autocommit`]. They may have changed no page.
    pub fn committed(&self) -> &WrittenRows {
        &self.committed
    }

    /// Forgets what the request has committed. `has_write_lock` is of the transaction that it leaves open.
    pub fn end_request(&mut self, has_write_lock: bool) {
        self.block_count -= std::mem::take(&mut self.committed).blocks.len();
        self.is_compiled &= has_write_lock;
    }

    pub fn may_be_any(&self) -> bool {
        self.is_compiled || self.may_be_cached
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn committed(rowids: impl Iterator<Item = i64>) -> TimerWrites {
        let mut writes = TimerWrites::default();
        rowids.for_each(|rowid| writes.handle_row(rowid));
        writes.handle_autocommit();
        writes
    }

    #[test]
    fn a_million_rows_are_told_from_their_neighbours() {
        let writes = committed((-1_000_000..1_000_000).step_by(2).chain([i64::MIN, i64::MAX]));
        assert!((-1_000_000..1_000_000).all(|it| writes.committed().has(it) == (it % 2 == 0)));
        assert!(writes.committed().has(i64::MIN) && writes.committed().has(i64::MAX));
    }

    #[test]
    fn no_row_is_missed_once_there_is_no_room_and_the_room_comes_back() {
        let rowids = || (0..2 * MOST_BLOCKS as i64).map(|it| it * 64);
        let mut writes = committed(rowids());
        assert!(rowids().all(|it| writes.committed().has(it)));
        assert_eq!(writes.committed().blocks.len(), MOST_BLOCKS);
        writes.end_request(false);
        assert!(writes.block_count == 0 && writes.committed().is_empty());
    }
}

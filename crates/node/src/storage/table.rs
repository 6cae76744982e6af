//! Reading, swapping and spilling a [table](roost_format::table) in the bucket.
//!
//! Any number of writers may spill at once. Each writes a run under a random key, and may name it only in a head
//! that still has the runs which it merged. So one wins, and the others' runs are garbage. A run is deleted only
//! after the deleter's own swap has ruled out that any head will name it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::table::{Row, Run, RunId, RunWriter, Table};
use roost_format::{Damage, Stored, keys};

use super::store::{Store, Written};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::world::{Condition, Object, Version};

/// A head that cannot spill, because a run is damaged, takes no more than this.
const MOST_RECENT: usize = 1 << 16;
/// A bucket that refuses deletes must not hold up entries. The next spill tries again.
const DELETIONS_WAITED_FOR: Duration = Duration::from_secs(3);
/// Merging this many rows takes about a millisecond.
const ROWS_PER_TURN: u64 = 4096;

/// An object that holds a table.
pub(crate) trait Head: Stored + Clone + Send + Sync {
    type Row: Row;

    fn belongs_at(&self, key: &str) -> bool;
    fn revision(&self) -> u64;
    fn table(&self) -> &Table<Self::Row>;
    /// Raises the revision, for a change to the table.
    fn revise(&mut self) -> &mut Table<Self::Row>;
}

type Key<H> = <<H as Head>::Row as Row>::Key;

/// A head as it was in the bucket.
pub(crate) struct Seen<H> {
    pub head: H,
    bytes: Bytes,
    version: Version,
}

/// Where a table lies, and what this process saw there last. That only saves round trips.
pub(crate) struct StoredTable<H> {
    key: String,
    /// Of its runs.
    folder: String,
    spill_at: usize,
    seen: Mutex<Option<Arc<Seen<H>>>>,
}

impl<H: Head> StoredTable<H> {
    pub fn new(key: String, folder: String, spill_at: usize) -> Self {
        Self { key, folder, spill_at, seen: Mutex::default() }
    }

    pub fn last_seen(&self) -> Option<Arc<Seen<H>>> {
        self.seen.lock().clone()
    }

    fn remember(&self, seen: Seen<H>) -> Arc<Seen<H>> {
        self.seen.lock().insert(Arc::new(seen)).clone()
    }

    pub async fn read(&self, store: &Store, why: Purpose<'_>) -> Result<Arc<Seen<H>>, Damaged> {
        let key = &self.key;
        // Most reads find the head that the last one found, and it takes a millisecond to decode.
        let decode = |bytes: &Bytes| match self.last_seen() {
            Some(seen) if seen.bytes == *bytes => Ok(Either::Left(seen)),
            _ => H::decode(bytes).map(Either::Right),
        };
        let found = store.get_checked(why, key, None, decode).await;
        let (Object { bytes, version, .. }, decoded) =
            found.ok_or_else(|| Damaged::at(key)(Damage::Missing))?;
        let head = match decoded.map_err(Damaged::at(key))? {
            Either::Left(seen) if seen.version == version => return Ok(seen),
            Either::Left(seen) => seen.head.clone(),
            Either::Right(head) if head.belongs_at(key) => head,
            Either::Right(_) => return Err(Damaged::at(key)(Damage::Misplaced)),
        };
        Ok(self.remember(Seen { head, bytes, version }))
    }

    /// Swaps in what `change` makes of the head, and tries again until that wins. False if it makes nothing of it.
    pub async fn swap(
        &self,
        store: &Store,
        why: Purpose<'_>,
        change: impl Fn(&H) -> Option<H>,
    ) -> Result<bool, Damaged> {
        // A swap on the last version that was seen usually wins. But only a fresh read shows that none is needed.
        let mut guess = self.last_seen();
        loop {
            let is_fresh = guess.is_none();
            let seen = match guess.take() {
                Some(seen) => seen,
                None => self.read(store, why).await?,
            };
            let head = match change(&seen.head) {
                Some(head) => head,
                None if is_fresh => return Ok(false),
                None => continue,
            };
            let (bytes, when) = (head.encode(), Condition::Matches(seen.version.clone()));
            if let Written::Won(version) = store.write(why, &self.key, bytes.clone(), when).await {
                self.remember(Seen { head, bytes, version });
                return Ok(true);
            }
        }
    }

    /// For before rows are added. Fails if the head has too many, and cannot spill.
    pub async fn make_room(&self, store: &Store, why: Purpose<'_>) -> Result<(), Damaged> {
        if self.last_seen().is_some_and(|seen| seen.head.table().recent.len() > MOST_RECENT) {
            self.read(store, why).await?;
            self.spill(store, why).await?;
        }
        Ok(())
    }

    /// Moves the head's recent rows to a run, if it had enough when it was last seen. Returns whether it swapped the head.
    pub async fn spill(&self, store: &Store, why: Purpose<'_>) -> Result<bool, Damaged> {
        let seen = self.last_seen().filter(|seen| seen.head.table().recent.len() >= self.spill_at);
        let Some(Seen { head: earlier, .. }) = seen.as_deref() else { return Ok(false) };
        let (table, merged) = (earlier.table(), earlier.table().runs_to_merge());
        let most_rows = table.recent.len() as u64 + merged.iter().map(|it| it.entries).sum::<u64>();
        let id = RunId { revision: earlier.revision(), number: store.tasks.random() };
        let (mut writer, is_lowest) = (RunWriter::new(id, most_rows), merged == table.runs);
        let write = |key, row: H::Row| {
            if !(is_lowest && row.is_tombstone()) {
                writer.push(key, row);
            }
        };
        let whole = Vec::from_iter(merged.iter().map(|run| 0..run.block_count()));
        match self.merge(store, why, table, whole, write).await {
            Ok(()) => {}
            // Another writer may have spilled twice, and deleted a run.
            Err(_) if self.read(store, why).await?.head.table().runs != table.runs => {
                return Ok(false);
            }
            Err(damaged) => return Err(damaged),
        }
        let (run, bytes) = writer.finish();
        store.write(why, &keys::run(&self.folder, id), bytes, Condition::Absent).await;
        let name_it = |head: &H| {
            let mut next = (head.table().runs == table.runs).then(|| head.clone())?;
            next.revise().spill(table, run.clone());
            Some(next)
        };
        let has_won = self.swap(store, why, name_it).await?;
        if has_won {
            let deletion = self.delete_older_runs(store, why, earlier);
            store.tasks.within(DELETIONS_WAITED_FOR, deletion).await;
        }
        Ok(has_won)
    }

    /// Shows `see` the greatest row of each key, in order, among the recent rows and these `blocks` of the first runs.
    /// It holds only a few blocks at a time.
    pub async fn merge(
        &self,
        store: &Store,
        why: Purpose<'_>,
        table: &Table<H::Row>,
        blocks: Vec<Range<usize>>,
        mut see: impl FnMut(Key<H>, H::Row),
    ) -> Result<(), Damaged> {
        let mut recent = table.recent.iter().peekable();
        let mut readers = Vec::new();
        for (run, unread) in table.runs.iter().zip(blocks) {
            let key = keys::run(&self.folder, run.id);
            readers.push(RunReader { store, why, key, run, unread, rows: Vec::new() });
        }
        for count in 1.. {
            for reader in &mut readers {
                reader.fill().await?;
            }
            let in_runs = readers.iter().filter_map(|reader| Some(&reader.rows.last()?.0));
            let Some(key) = in_runs.chain(recent.peek().map(|it| it.0)).min().cloned() else {
                break;
            };
            let in_runs = readers.iter_mut().filter_map(|it| it.rows.pop_if(|it| it.0 == key));
            let rows =
                in_runs.map(|it| it.1).chain(recent.next_if(|it| *it.0 == key).map(|it| *it.1));
            let row = rows.reduce(Row::raise).expect("one of them has the key");
            see(key, row);
            if count % ROWS_PER_TURN == 0 {
                store.tasks.yield_now().await;
            }
        }
        Ok(())
    }

    /// The same for the table as it is now, with the blocks that `pick` takes of each run. It may begin again. Returns the head.
    pub async fn visit(
        &self,
        store: &Store,
        why: Purpose<'_>,
        pick: impl Fn(&Run<H::Row>) -> Range<usize>,
        mut see: impl FnMut(Key<H>, H::Row),
    ) -> Result<Arc<Seen<H>>, Damaged> {
        let mut seen = self.read(store, why).await?;
        loop {
            let table = seen.head.table();
            let blocks = Vec::from_iter(table.runs.iter().map(&pick));
            let Err(damaged) = self.merge(store, why, table, blocks, &mut see).await else {
                return Ok(seen);
            };
            // Two spills may have deleted the run meanwhile.
            let before = std::mem::replace(&mut seen, self.read(store, why).await?);
            if before.head.table().runs == seen.head.table().runs {
                return Err(damaged);
            }
        }
    }

    /// For a spill of `earlier` that has won. The runs of that head stay until the next spill, for readers that know no others.
    ///
    /// Every other run from before that head's revision has been dropped, or was merged from runs that the head no longer
    /// has, so that no swap can name it. One of that revision or a later one may be the next spill's, and is left alone.
    async fn delete_older_runs(&self, store: &Store, why: Purpose<'_>, earlier: &H) {
        let is_garbage = |id: RunId| {
            (id.revision < earlier.revision() || broken!(ASpillDeletesLaterRuns))
                && earlier.table().runs.iter().all(|run| run.id != id)
        };
        let mut listed = store.list(why, &self.folder, None).await;
        listed.retain(|key| keys::run_of(&self.folder, key).is_some_and(is_garbage));
        store.delete(why, &listed).await;
    }
}

/// Goes through a run in order of key.
struct RunReader<'a, R: Row> {
    store: &'a Store,
    why: Purpose<'a>,
    key: String,
    run: &'a Run<R>,
    unread: Range<usize>,
    /// Those that have been read and not taken, with the next one last.
    rows: Vec<(R::Key, R)>,
}

impl<R: Row> RunReader<'_, R> {
    /// One read takes blocks until it has this much, which is decoded in a few milliseconds.
    const READ_BYTES: u64 = 512 << 10;

    /// Afterwards it has no rows only at its end.
    async fn fill(&mut self) -> Result<(), Damaged> {
        let (run, first) = (self.run, self.unread.start);
        if self.rows.is_empty() && !self.unread.is_empty() {
            let start = run.place(first).start;
            let fits = |&block: &usize| run.place(block).start - start < Self::READ_BYTES;
            let end = first + self.unread.clone().take_while(fits).count();
            let decode = |bytes: &Bytes| {
                let blocks = (first..end).map(|block| {
                    let place = run.place(block);
                    let within = (place.start - start) as usize..(place.end - start) as usize;
                    run.read(block, bytes.get(within).ok_or(Damage::Checksum)?)
                });
                blocks.collect::<Result<Vec<_>, _>>()
            };
            let span = start..run.place(end - 1).end;
            let blocks = self.store.read_range(self.why, &self.key, span, decode).await?;
            (self.rows, self.unread.start) = (blocks.into_iter().flatten().rev().collect(), end);
        }
        Ok(())
    }
}

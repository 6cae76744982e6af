//! A sorted table in the bucket: its recent rows, which lie in a *head* that is swapped, and at most two immutable
//! sorted *runs*, which that head names. Each part of the [catalogue](crate::catalogue) is one, and so are the
//! [index](crate::index)'s timers.
//!
//! A row only ever rises. So changes can be applied in any order and any number of times, and the truth about a
//! key is the [greatest](Row::raise) of its rows in the head and the runs.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Damage;
use crate::compress::{compress, decompress};
use crate::envelope::{Format, parse, unwrap, wrap};

/// A head moves its recent rows to a run once it has so many. Every wake reads one head.
pub const SPILL_AT: usize = 512;
/// A smaller run is merged whole, since a second one would cost each look-up a read.
const LEAST_LOWER_SPILLS: u64 = 16;
const LEAST_BLOCK_ENTRIES: u64 = 256;
/// Far more than a head or a block of a table with a billion keys unpacks to.
const MAX_UNPACKED_BYTES: usize = 256 << 20;

/// What a table holds for one key.
pub trait Row: Copy + Debug + Eq + Serialize + DeserializeOwned + Send + Sync {
    type Key: Clone + Debug + Ord + Serialize + DeserializeOwned + Send + Sync;
    /// The kind of a block's envelope.
    const BLOCK: [u8; 4];
    /// A run's index has each block's first key, so a large run has larger blocks and not more of them.
    const MOST_BLOCKS: u64 = 1024;

    #[must_use]
    fn raise(self, other: Self) -> Self;

    /// Whether it only hides lesser rows, and so is not needed in the lowest run.
    fn is_tombstone(self) -> bool {
        false
    }
}

pub type Rows<R> = BTreeMap<<R as Row>::Key, R>;

pub fn raise_in<R: Row>(rows: &mut Rows<R>, key: R::Key, row: R) {
    let own = rows.entry(key).or_insert(row);
    *own = own.raise(row);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Table<R: Row> {
    /// What is in no run yet.
    pub recent: Rows<R>,
    /// A copy of what the last spill moved to a run. With it, a reader who knows only the runs from before that
    /// spill still finds everything, and so can read the head and the runs side by side.
    pub spilled: Rows<R>,
    /// The newest run before that spill.
    spilled_onto: Option<RunId>,
    /// Newest first.
    pub runs: Vec<Run<R>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId {
    /// The revision of the head that its writer had read. It is named first by a swap of a head which still has the
    /// same runs as that one, or never.
    pub revision: u64,
    /// Random, so that racing writers never meet.
    pub number: u64,
}

/// A reference to a run, with the run's index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Run<R: Row> {
    pub id: RunId,
    #[serde(deserialize_with = "crate::ids::count")]
    pub entries: u64,
    /// Each block's first key, and where the block ends.
    blocks: Vec<(R::Key, u64)>,
}

impl<R: Row> Default for Table<R> {
    fn default() -> Self {
        Self { recent: Rows::new(), spilled: Rows::new(), spilled_onto: None, runs: Vec::new() }
    }
}

impl<R: Row> Table<R> {
    /// What the head itself says of a key. The runs may say more.
    pub fn entry(&self, key: &R::Key) -> Option<R> {
        self.recent.get(key).into_iter().chain(self.spilled.get(key)).copied().reduce(R::raise)
    }

    /// Whether this head and those earlier `runs` together have every row.
    pub fn continues(&self, runs: &[Run<R>]) -> bool {
        let newest = runs.first().map(|run| run.id);
        newest == self.newest_run() || newest == self.spilled_onto
    }

    fn newest_run(&self) -> Option<RunId> {
        self.runs.first().map(|run| run.id)
    }

    pub(crate) fn add(&mut self, rows: &Rows<R>) {
        for (key, &row) in rows {
            if self.entry(key).is_none_or(|own| own.raise(row) != own) {
                raise_in(&mut self.recent, key.clone(), row);
            }
        }
    }

    /// The runs that a spill must merge with the recent rows.
    ///
    /// Each spill rewrites the upper run, and now and then the lower one too. That writes the fewest bytes if the
    /// upper run grows to the geometric mean of the lower one and two spills.
    pub fn runs_to_merge(&self) -> &[Run<R>] {
        let [.., lower] = &self.runs[..] else { return &[] };
        let upper = &self.runs[..self.runs.len() - 1];
        let spill = self.recent.len() as u64;
        let above = spill + upper.iter().map(|run| run.entries).sum::<u64>();
        let limit = lower.entries.saturating_mul(2 * spill).isqrt();
        if lower.entries < LEAST_LOWER_SPILLS * spill || above >= limit {
            &self.runs
        } else {
            upper
        }
    }

    /// Puts `run` in place of what was merged from the `earlier` table, which has the same runs.
    pub fn spill(&mut self, earlier: &Self, run: Run<R>) {
        assert_eq!(self.runs, earlier.runs, "a spill loses to any other spill");
        self.recent.retain(|key, row| {
            earlier.recent.get(key) != Some(row) && !roost_breaks::broken!(ASpillDropsLaterEntries)
        });
        (self.spilled, self.spilled_onto) = (earlier.recent.clone(), self.newest_run());
        self.runs.splice(..earlier.runs_to_merge().len(), [run]);
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.runs.iter().all(Run::is_sound)
    }
}

impl<R: Row> Run<R> {
    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    pub fn first_key(&self, block: usize) -> &R::Key {
        &self.blocks[block].0
    }

    /// The block that has the key, if any has.
    pub fn block_of(&self, key: &R::Key) -> Option<usize> {
        self.blocks.partition_point(|(first, _)| first <= key).checked_sub(1)
    }

    /// The blocks that may have keys from `first` to `last`, in an order that `by` gives and that agrees with the keys'.
    pub fn blocks_between<B: Ord + ?Sized>(
        &self,
        (first, last): (&B, &B),
        by: impl Fn(&R::Key) -> &B,
    ) -> Range<usize> {
        let before = self.blocks.partition_point(|(key, _)| by(key) < first);
        before.saturating_sub(1)..self.blocks.partition_point(|(key, _)| by(key) <= last)
    }

    /// Where the block lies among the run's bytes.
    pub fn place(&self, block: usize) -> Range<u64> {
        block.checked_sub(1).map_or(0, |before| self.blocks[before].1)..self.blocks[block].1
    }

    /// The rows of a block, in order of key.
    pub fn read(&self, block: usize, bytes: &[u8]) -> Result<Vec<(R::Key, R)>, Damage> {
        let (id, rows): (RunId, Vec<(R::Key, R)>) = unpack(R::BLOCK, bytes)?;
        if id != self.id || rows.first().map(|it| &it.0) != Some(self.first_key(block)) {
            return Err(Damage::Misplaced);
        }
        rows.is_sorted_by(|a, b| a.0 < b.0).then_some(rows).ok_or(Damage::Malformed)
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.blocks.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1)
            && self.blocks.last().is_none_or(|last| last.1 < 1 << 40)
    }
}

/// Builds a run from rows that come in order of key.
pub struct RunWriter<R: Row> {
    run: Run<R>,
    block_entries: usize,
    block: Vec<(R::Key, R)>,
    bytes: Vec<u8>,
}

impl<R: Row> RunWriter<R> {
    pub fn new(id: RunId, most_entries: u64) -> Self {
        Self {
            run: Run { id, entries: 0, blocks: Vec::new() },
            block_entries: most_entries.div_ceil(R::MOST_BLOCKS).max(LEAST_BLOCK_ENTRIES) as usize,
            block: Vec::new(),
            bytes: Vec::new(),
        }
    }

    /// A key may come several times in a row.
    pub fn push(&mut self, key: R::Key, row: R) {
        if let Some((_, last)) = self.block.last_mut().filter(|last| last.0 == key) {
            *last = last.raise(row);
            return;
        }
        if self.block.len() >= self.block_entries {
            self.close_block();
        }
        self.block.push((key, row));
    }

    pub fn finish(mut self) -> (Run<R>, Bytes) {
        self.close_block();
        (self.run, self.bytes.into())
    }

    fn close_block(&mut self) {
        let block = std::mem::take(&mut self.block);
        let Some((first, _)) = block.first() else { return };
        self.bytes.extend_from_slice(&pack(R::BLOCK, &(self.run.id, &block)));
        self.run.entries += block.len() as u64;
        self.run.blocks.push((first.clone(), self.bytes.len() as u64));
    }
}

/// An envelope whose body is compressed.
pub(crate) fn pack(kind: [u8; 4], body: &impl Serialize) -> Bytes {
    let plain = postcard::to_io(body, Vec::new()).expect("writing to memory cannot fail");
    wrap(kind, Format::V5 as u8, &Bytes::from(compress(&plain)))
}

pub(crate) fn unpack<T: DeserializeOwned>(kind: [u8; 4], bytes: &[u8]) -> Result<T, Damage> {
    let packed: Bytes = unwrap(kind, Format::V5 as u8, bytes)?;
    parse(&decompress(&packed, MAX_UNPACKED_BYTES)?)
}

//! A sealer's way through a log. What it does next, and what it has found, is asked of the real [`Tail`].
//!
//! The real window is too wide to explore, so one slot here stands for a block of real ones. A
//! segment is in the last slot of its block, and the sealer fills the rest with seals.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use roost_format::bundle::{self, Segment};
use roost_format::{
    Age, Commit, Epoch, IdempotencyRecord, LogRecord, RequestKey, Ring, Slot, TermId, TxId,
};
use roost_protocol::log::{READ_LEASE, READ_LEASE_WHEN_BUSY};
use roost_protocol::seal::Tail;

use super::cells::{Cells, Content};
use super::{SLOTS, WINDOW};
use crate::set::Set;

const BLOCK: u64 = roost_protocol::log::WINDOW / WINDOW as u64;
const TERM: TermId = TermId(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Scan {
    /// How many cells the sealer takes the ring to have.
    pub ring: u8,
    pub watermark: u8,
    pub sighted: Option<u8>,
    pub seen: [Option<Content>; SLOTS + WINDOW],
    /// The segments that state the shorter trust of a busy log.
    pub busy: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Findings {
    pub open: Set,
    pub seals: Set,
    pub used_to: u8,
    pub commits: Set,
    /// How long the sealer must wait after it saw the newest segment.
    pub wait_ms: u16,
}

impl Scan {
    pub fn new(watermark: u8, sighted: Option<u8>) -> Self {
        Self {
            ring: super::RING as u8,
            watermark,
            sighted,
            seen: Default::default(),
            busy: Set::EMPTY,
        }
    }

    /// Puts a seal in the slot, or else reads what is there.
    pub fn take(&mut self, slot: usize, cells: &mut Cells) {
        if cells.is_free(slot) {
            cells[slot] = Some(Content::Seal);
        }
        self.seen[slot] = cells[slot];
    }

    pub fn findings(&self) -> Findings {
        thread_local!(static KNOWN: RefCell<HashMap<Scan, Findings>> = RefCell::default());
        KNOWN.with_borrow_mut(|known| *known.entry(*self).or_insert_with(|| self.ask_tail()))
    }

    fn ask_tail(&self) -> Findings {
        let last_of = |block: u64| Slot((block + 1) * BLOCK - 1);
        let sighted = self.sighted.map(|block| last_of(block.into()));
        let ring = Ring::of(u16::from(self.ring) * BLOCK as u16);
        let mut tail = Tail::new(TERM, ring, Slot(u64::from(self.watermark) * BLOCK), sighted);
        for (block, content) in (0..).zip(self.seen) {
            let Some(content) = content else { continue };
            let last = last_of(block);
            (block * BLOCK..last.0).for_each(|n| tail.handle_content(Slot(n), &bundle::seal()));
            let bytes = match content {
                Content::Seal => bundle::seal(),
                Content::Segment(its_block, commits) => {
                    let segment = Segment {
                        slot: last_of(its_block.into()),
                        witnessed: Vec::new(),
                        read_lease_ms: trust(self.busy, its_block.into()).as_millis() as u16,
                        records: commits.iter().map(|n| record(n, Vec::new())).collect(),
                    };
                    segment.encode(TERM)
                }
            };
            tail.handle_content(last, &bytes);
        }
        let block_of = |slot: Slot| (slot.0 / BLOCK) as usize;
        let blocks = |slots: Vec<Slot>| {
            slots
                .into_iter()
                .filter(|&slot| slot == last_of(slot.0 / BLOCK))
                .map(block_of)
                .collect()
        };
        Findings {
            open: blocks(tail.open_slots()),
            seals: blocks(tail.seals()),
            used_to: block_of(tail.used_to()) as u8,
            commits: tail.records().map(number_of).collect(),
            wait_ms: tail.read_lease_outlasted().as_millis() as u16,
        }
    }
}

/// What a segment states, and so how long its owner trusts it.
pub fn trust(busy: Set, slot: usize) -> Duration {
    if busy.contains(slot) { READ_LEASE_WHEN_BUSY } else { READ_LEASE }
}

/// The real record for a model's commit.
pub fn record(number: usize, changes: Vec<u8>) -> LogRecord {
    let idempotency_record = IdempotencyRecord::new(RequestKey([0; 16]), 0, "".into());
    let commit = Commit::new(Age::default(), idempotency_record, changes.into());
    let name = "database".parse().expect("a valid name");
    LogRecord::new(name, Epoch(1), TxId(number as u64 + 1), &commit)
}

pub fn number_of(record: &LogRecord) -> usize {
    record.txid.0 as usize - 1
}

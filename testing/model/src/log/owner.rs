//! What an owner knows of its log: the real `Log` with its pace, and its choice of what to carry, left open.

use crate::set::Set;

/// The commits are those of one database, numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Owner<const SLOTS: usize> {
    segments: [Set; SLOTS],
    next_slot: u8,
    landed_to: u8,
    /// The commits in the segments that are known to have landed.
    pub landed: Set,
}

impl<const SLOTS: usize> Default for Owner<SLOTS> {
    fn default() -> Self {
        Self { segments: [Set::EMPTY; SLOTS], next_slot: 0, landed_to: 0, landed: Set::EMPTY }
    }
}

impl<const SLOTS: usize> Owner<SLOTS> {
    /// The commits that were sent to each slot so far.
    pub fn segments(&self) -> &[Set] {
        &self.segments[..self.next_slot()]
    }

    pub fn next_slot(&self) -> usize {
        self.next_slot.into()
    }

    pub fn landed_to(&self) -> usize {
        self.landed_to.into()
    }

    pub fn is_within(&self, window: usize) -> bool {
        self.next_slot() < self.landed_to() + window
    }

    pub fn send(&mut self, commits: Set) {
        self.segments[self.next_slot()] = commits;
        self.next_slot += 1;
    }

    pub fn handle_landed(&mut self, slot: usize) {
        self.landed |= self.segments[slot];
        self.landed_to = self.landed_to.max(slot as u8 + 1);
    }

    pub fn durable(&self) -> Set {
        self.landed.before_gap()
    }

    /// The least that the next pack holds: what was sent below its watermark, landed or not.
    pub fn packable(&self) -> Set {
        self.segments[..self.landed_to()].iter().flat_map(|commits| commits.iter()).collect()
    }
}

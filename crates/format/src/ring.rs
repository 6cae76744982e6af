//! Where a log's slots are kept. They go round a ring of keys, each taking the place of one that a
//! pack has made needless, so that a segment costs one write and no delete.

use std::fmt;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::Slot;

/// How many keys a term's log has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ring(NonZeroU16);

/// One of those keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell(pub u16);

impl Ring {
    pub const fn of(cells: u16) -> Self {
        Self(NonZeroU16::new(cells).expect("a ring has cells"))
    }

    pub fn cells(self) -> u64 {
        self.0.get().into()
    }

    pub fn cell(self, slot: Slot) -> Cell {
        Cell((slot.0 % self.cells()) as u16)
    }

    /// Where a log begins. The round before it is of placeholders, so that no cell is ever empty.
    pub fn first_slot(self) -> Slot {
        Slot(self.cells())
    }

    /// The first slot that would take the place of one at or above the watermark.
    pub fn end(self, watermark: Slot) -> Slot {
        Slot(watermark.0 + self.cells())
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

//! A log's ring in the bucket.

use std::ops::{Index, IndexMut};

use super::RING;
use crate::set::Set;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    /// Its slot and its commits.
    Segment(u8, Set),
    Seal,
}

/// Indexed by slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cells([Option<Content>; RING]);

impl Cells {
    /// Whether a write to the slot can succeed. Its condition names some version of what an earlier
    /// round put there, or nothing, and here it is always the right one.
    pub fn is_free(&self, slot: usize) -> bool {
        self[slot]
            .is_none_or(|held| matches!(held, Content::Segment(its, _) if usize::from(its) < slot))
    }

    /// What a look can report: any segment that is there, or none.
    pub fn sightings(&self) -> impl Iterator<Item = Option<u8>> {
        let slots = self.0.into_iter().filter_map(|held| match held? {
            Content::Segment(slot, _) => Some(slot),
            Content::Seal => None,
        });
        slots.map(Some).chain([None])
    }
}

impl Index<usize> for Cells {
    type Output = Option<Content>;

    fn index(&self, slot: usize) -> &Self::Output {
        &self.0[slot % RING]
    }
}

impl IndexMut<usize> for Cells {
    fn index_mut(&mut self, slot: usize) -> &mut Self::Output {
        &mut self.0[slot % RING]
    }
}

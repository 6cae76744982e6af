//! The transfers that a database is kept awake for, and the layers that they read and write.

use std::sync::Arc;

use super::gc::GcIntent;
use crate::cluster::admin::Pin;
use crate::storage::image::Image;
use crate::storage::store::LATE_WRITES;
use crate::world::Instant;

/// Transfers that began between the same two checkpoints share one.
const MAX_PINS: usize = 64;

#[derive(Default)]
pub(super) struct Pins {
    /// Each is an image, whose layers are not deleted while it is held, and the time at which it ends.
    open: Vec<(Arc<Image>, Instant)>,
    uploads: Option<Uploads>,
}

/// Other nodes are writing layers under this epoch, and may die before those are named. They can be
/// told from orphans only once the epoch is over, which is when this is dropped.
struct Uploads {
    gc_intent: GcIntent,
    unaccounted: usize,
    last_heard: Instant,
}

impl Drop for Uploads {
    fn drop(&mut self) {
        if self.unaccounted > 0 {
            self.gc_intent.search_at(self.last_heard + LATE_WRITES);
        }
    }
}

impl Pins {
    /// False if there are too many.
    pub fn begin(&mut self, image: &Arc<Image>, now: Instant) -> bool {
        if self.extend(Pin::to(&image.record), now) {
            return true;
        }
        let has_room = self.open.len() < MAX_PINS;
        self.open.extend(has_room.then(|| (image.clone(), now + Pin::LASTS)));
        has_room
    }

    /// False if it is over.
    pub fn extend(&mut self, pin: Pin, now: Instant) -> bool {
        self.uploads.iter_mut().for_each(|uploads| uploads.last_heard = now);
        let found = self.open.iter_mut().find(|(image, _)| Pin::to(&image.record) == pin);
        found.map(|(_, end)| *end = now + Pin::LASTS).is_some()
    }

    pub fn expect_layers(&mut self, gc_intent: GcIntent, now: Instant) {
        let none_yet = || Uploads { gc_intent, unaccounted: 0, last_heard: now };
        self.uploads.get_or_insert_with(none_yet).unaccounted += 1;
    }

    /// One upload's layers have all been named.
    pub fn account_for_layers(&mut self) {
        self.uploads
            .iter_mut()
            .for_each(|uploads| uploads.unaccounted = uploads.unaccounted.saturating_sub(1));
    }

    /// Returns whether any is left.
    pub fn expire(&mut self, now: Instant) -> bool {
        self.open.retain(|&(_, end)| now < end);
        !self.open.is_empty()
    }
}

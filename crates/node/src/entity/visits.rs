//! The transfers that an entity is kept awake for, and the layers that they read and write.

use std::sync::Arc;

use super::image::Image;
use super::janitor::Errand;
use crate::fleet::whole::Visit;
use crate::store::LATE_WRITES;
use crate::world::Instant;

/// Transfers that began between the same two checkpoints share one.
const MAX_VISITS: usize = 64;

#[derive(Default)]
pub(super) struct Visits {
    /// Each is an image, whose layers are not deleted while it is held, and the time at which it ends.
    open: Vec<(Arc<Image>, Instant)>,
    uploads: Option<Uploads>,
}

/// Other nodes are writing layers under this epoch, and may die before those are named. They can be
/// told from orphans only once the epoch is over, which is when this is dropped.
struct Uploads {
    errand: Errand,
    unaccounted: usize,
    last_heard: Instant,
}

impl Drop for Uploads {
    fn drop(&mut self) {
        if self.unaccounted > 0 {
            self.errand.search_at(self.last_heard + LATE_WRITES);
        }
    }
}

impl Visits {
    /// False if there are too many.
    pub fn begin(&mut self, image: &Arc<Image>, now: Instant) -> bool {
        if self.extend(Visit::to(&image.record), now) {
            return true;
        }
        let has_room = self.open.len() < MAX_VISITS;
        self.open.extend(has_room.then(|| (image.clone(), now + Visit::LASTS)));
        has_room
    }

    /// False if it is over.
    pub fn extend(&mut self, visit: Visit, now: Instant) -> bool {
        self.uploads.iter_mut().for_each(|uploads| uploads.last_heard = now);
        let found = self.open.iter_mut().find(|(image, _)| Visit::to(&image.record) == visit);
        found.map(|(_, end)| *end = now + Visit::LASTS).is_some()
    }

    pub fn expect_layers(&mut self, errand: Errand, now: Instant) {
        let none_yet = || Uploads { errand, unaccounted: 0, last_heard: now };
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

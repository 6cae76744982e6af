//! The transfers that a database is kept awake for, and the layers that they read and write.

use std::sync::Arc;
use std::time::Duration;

use roost_format::RequestKey;

use super::gc::GcIntent;
use crate::cluster::admin::Pin;
use crate::storage::image::Image;
use crate::storage::store::LATE_WRITES;
use crate::world::Instant;

/// Transfers that began between the same two checkpoints share one.
const MAX_PINS: usize = 64;
/// A transfer that never ends must not keep the history for ever.
const LONGEST_HOLD: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Pins {
    open: Vec<Held>,
    uploads: Option<Uploads>,
}

struct Held {
    /// Its layers are not deleted while it is held.
    image: Arc<Image>,
    began: Instant,
    until: Instant,
    /// The key of the replacement that it is for, unless any other transfer has it too.
    only_for: Option<RequestKey>,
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
    pub fn begin(
        &mut self,
        image: &Arc<Image>,
        only_for: Option<RequestKey>,
        now: Instant,
    ) -> bool {
        if let Some(held) = self.renew(Pin::to(&image.record), now) {
            held.only_for.take_if(|key| Some(*key) != only_for);
            return true;
        }
        let has_room = self.open.len() < MAX_PINS;
        let until = now + Pin::LASTS;
        self.open.extend(has_room.then(|| Held {
            image: image.clone(),
            began: now,
            until,
            only_for,
        }));
        has_room
    }

    /// False if it is over.
    pub fn extend(&mut self, pin: Pin, now: Instant) -> bool {
        self.renew(pin, now).is_some()
    }

    fn renew(&mut self, pin: Pin, now: Instant) -> Option<&mut Held> {
        self.uploads.iter_mut().for_each(|uploads| uploads.last_heard = now);
        let held = self.open.iter_mut().find(|it| Pin::to(&it.image.record) == pin)?;
        held.until = now + Pin::LASTS;
        Some(held)
    }

    /// How long the expiry of history should be put off.
    pub(super) fn held_for(&self, now: Instant) -> Duration {
        longest_hold(self.open.iter(), now)
    }

    /// The same, if a checkpoint were to end the pin on the `current` record. Transfers that follow each
    /// other share that pin for as long as there is none, and together may last for ever.
    pub(super) fn held_after_a_checkpoint(&self, current: Pin, now: Instant) -> Duration {
        let is_shared_too_long =
            |it: &&Held| Pin::to(&it.image.record) == current && now - it.began > Pin::LASTS;
        longest_hold(self.open.iter().filter(|it| !is_shared_too_long(it)), now)
    }

    pub fn end_for(&mut self, key: RequestKey) {
        self.open.retain(|it| it.only_for != Some(key));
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
        self.open.retain(|it| now < it.until);
        !self.open.is_empty()
    }
}

fn longest_hold<'a>(pins: impl Iterator<Item = &'a Held>, now: Instant) -> Duration {
    pins.map(|it| now - it.began).max().unwrap_or_default().min(LONGEST_HOLD)
}

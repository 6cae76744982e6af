//! Records that have lately been read with no claim, each with its version: for a [glance](super::glance),
//! or ahead of a [succession](super::succession).
//!
//! They answer nothing. The next request for one claims it by a swap on that version, which saves a read,
//! and loses if the record has changed.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_format::{DatabaseName, DatabaseRecord};
use roost_memory::{Charge, Holder, Use};
use rustc_hash::FxHashMap;

use crate::cluster::messages::Released;
use crate::tenants::memory::image_bytes;
use crate::world::{Instant, Version};

/// Keeping them only saves time, so they get this part of the ledger at most.
const PART_OF_MEMORY: usize = 32;

#[derive(Default)]
pub(super) struct Glanced(Mutex<Records>);

#[derive(Default)]
struct Records {
    by_name: FxHashMap<DatabaseName, Kept>,
    bytes: usize,
}

struct Kept {
    record: Arc<DatabaseRecord>,
    version: Version,
    until: Instant,
    memory: Charge,
}

impl Glanced {
    /// Unless there is no room.
    pub fn keep(
        &self,
        holder: &Holder,
        record: &Arc<DatabaseRecord>,
        version: &Version,
        until: Instant,
    ) {
        let bytes = image_bytes(record).max(record.inline_bytes());
        let mut records = self.0.lock();
        if records.bytes + bytes > holder.ledger_bytes() / PART_OF_MEMORY || !holder.has_plenty() {
            return;
        }
        let Ok(memory) = holder.try_charge(Use::Databases, bytes) else { return };
        let kept = Kept { record: record.clone(), version: version.clone(), until, memory };
        let replaced = records.by_name.insert(record.name.clone(), kept);
        records.bytes = records.bytes + bytes - replaced.map_or(0, |it| it.memory.bytes());
    }

    pub fn take(&self, name: &DatabaseName) -> Option<Released> {
        let mut records = self.0.lock();
        let Kept { record, version, memory, .. } = records.by_name.remove(name)?;
        records.bytes -= memory.bytes();
        Some(Released { record: Arc::unwrap_or_clone(record), version })
    }

    /// Call it now and then.
    pub fn expire(&self, now: Instant) {
        let Records { by_name, bytes } = &mut *self.0.lock();
        by_name.retain(|_, kept| now < kept.until);
        *bytes = by_name.values().map(|kept| kept.memory.bytes()).sum();
    }
}

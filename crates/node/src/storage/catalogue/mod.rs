//! The catalogue in the bucket: a second witness of every name, so that a record which has been removed or set
//! back is damage, and never passes for an unused name or for the latest state.
//!
//! [`roost_format::catalogue`] has its layout. This module reads it ([`look_up`]), changes it ([`enter`], [`spill`]),
//! and makes it ([`found`], [`mend_and_fill`]). It needs no node. `cluster::vouching` decides who changes it, and when.
//!
//! Invariants:
//! - An entry is made only after a record of its epoch has been in the bucket. So the catalogue may lag behind the
//!   records, and never leads them.
//! - No node replaces a head that it cannot read. Only an operator's [`mend_and_fill`] gives up what a damaged part held.
//!   Until then the feed [stands in](stand_in) for it.

pub(crate) mod filling;
mod reading;
pub(crate) mod stand_in;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use roost_format::Format;
use roost_format::catalogue::{Batch, Entry, Head};
use roost_format::keys::{self, Shard};
use roost_format::table::Table;

pub(crate) use self::filling::{found, mend_and_fill, unlisted_names};
pub(crate) use self::reading::{
    ALL_NAMES, Testimony, look_up, look_up_for, look_up_since, read_part, terms, visit, warm_up,
};
use super::store::Store;
use super::table::{self, StoredTable};
use crate::config::Config;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::world::Instant;

type Seen = table::Seen<Head>;

impl table::Head for Head {
    type Row = Entry;

    fn belongs_at(&self, key: &str) -> bool {
        key == keys::catalogue_head(self.part)
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn table(&self) -> &Table<Entry> {
        &self.names
    }

    fn revise(&mut self) -> &mut Table<Entry> {
        self.revision += 1;
        &mut self.names
    }
}

/// What this process knows of the catalogue. Every answer rests on a fresh read of a head.
pub(crate) struct Catalogue {
    exists: AtomicBool,
    parts: Vec<StoredTable<Head>>,
    /// When the last read of each that [many share](look_up_since) was begun. It is locked during that read.
    shared_reads: [tokio::sync::Mutex<Option<Instant>>; Shard::COUNT as usize],
    stand_in: stand_in::StandIn,
}

impl Catalogue {
    pub fn new(config: &Config) -> Self {
        let part = |part| {
            let (head, folder) = (keys::catalogue_head(part), keys::catalogue_part(part));
            StoredTable::new(head, folder, config.catalogue_spill_at)
        };
        let shared_reads = std::array::from_fn(|_| Default::default());
        let parts = Shard::all().map(part).collect();
        Self { exists: false.into(), parts, shared_reads, stand_in: Default::default() }
    }

    /// For a format that `fleet` has been seen to bear.
    pub fn note_format(&self, format: Format) {
        self.exists.fetch_or(format >= Format::V5, Ordering::Relaxed);
    }

    pub fn exists(&self) -> bool {
        self.exists.load(Ordering::Relaxed)
    }

    /// Whether the part's head, when it was last read, vouched for the names from before the catalogue too.
    pub fn is_complete(&self, part: Shard) -> bool {
        self.last_seen(part).is_some_and(|seen| seen.head.is_complete)
    }

    fn part(&self, part: Shard) -> &StoredTable<Head> {
        &self.parts[part.index()]
    }

    fn last_seen(&self, part: Shard) -> Option<Arc<Seen>> {
        self.part(part).last_seen()
    }
}

async fn read_head(store: &Store, why: Purpose<'_>, part: Shard) -> Result<Arc<Seen>, Damaged> {
    store.catalogue.part(part).read(store, why).await
}

/// Returns once the part has the batch, with whether that took a write. [`spill`] should follow.
pub(crate) async fn enter(
    store: &Store,
    why: Purpose<'_>,
    part: Shard,
    batch: &Batch,
) -> Result<bool, Damaged> {
    let part = store.catalogue.part(part);
    part.make_room(store, why).await?;
    part.swap(store, why, |head| head.with(batch)).await
}

/// See [`StoredTable::spill`].
pub(crate) async fn spill(store: &Store, why: Purpose<'_>, part: Shard) -> Result<bool, Damaged> {
    store.catalogue.part(part).spill(store, why).await
}

//! Keeping down the size of a record that ends an epoch.
//!
//! A claim's record takes in every commit that it replays, and a replacement's every idempotency record that is
//! still live. Usually that is little, and costs no write but the swap. If it is too much for one
//! object, the excess goes to a layer first, as it would at a checkpoint.
//!
//! **Why no search for [orphans](super::orphans) deletes that layer before it is named.** The layer
//! bears the epoch that the swap ends, and a random number far above that epoch's revisions, as an
//! import's layers do. The epoch's own owner spares such numbers. Anyone else deletes the layer only
//! after a swap of its own has taken the record to a later epoch, in a record that does not name it.
//! Our swap is conditional on a version from before that, and so can no longer land. The random
//! number also keeps racing claimants apart.
//!
//! **Why it is not left behind.** The writer's term publishes a GC intent before the first
//! part is sent. Unless the swap is known to have won, the term searches once every write has landed
//! or never will, and if it dies first its sweep does. The writer may not simply delete the layer on
//! losing: a copy of its swap may have landed, and been built upon.

use roost_format::{DatabaseRecord, IdempotencyBlock, LayerId, NewLayer};

use super::gc::GcIntent;
use super::key_tables;
use super::writer::Writer;
use crate::config::Config;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::LATE_WRITES;

/// A history of more parts than this is written before the layer is built. One object for both would save a
/// round trip, but needs a second copy of each in memory.
const MOST_PARTS_BEHIND: usize = 2;

/// A layer that is in the bucket, and that a swap is about to name.
pub(crate) struct Spill {
    layer: NewLayer,
    idempotency_records: Vec<IdempotencyBlock>,
    unnamed: Unnamed,
}

/// Has the database searched for orphans if it is dropped while it holds the GC intent.
struct Unnamed {
    gc_intent: Option<GcIntent>,
    tasks: Tasks,
}

impl Drop for Unnamed {
    fn drop(&mut self) {
        self.gc_intent
            .iter()
            .for_each(|gc_intent| gc_intent.search_at(self.tasks.now() + LATE_WRITES));
    }
}

impl Spill {
    /// The margin is for the encoding, which `inline_bytes` does not count.
    pub fn is_needed(record: &DatabaseRecord, config: &Config) -> bool {
        record.inline_bytes() + record.history().inline_bytes() > config.part_bytes as usize / 4 * 3
    }

    /// Moves the idempotency records and the colder pages of an oversized record to a new layer, on top of
    /// its others. The record must still bear the epoch that is ending.
    pub async fn write(
        writer: &Writer,
        why: Purpose<'_>,
        record: &mut DatabaseRecord,
    ) -> Option<Self> {
        if !Self::is_needed(record, &writer.backend.config) {
            return None;
        }
        Self::force(writer, why, record).await
    }

    /// The same for a replacement's record. That has every live reply, however many were behind
    /// [key tables](key_tables), so its layer gets one as a checkpoint's would.
    pub(super) async fn write_with_key_table(
        writer: &Writer,
        why: Purpose<'_>,
        record: &mut DatabaseRecord,
    ) -> Option<Self> {
        let (config, blocks) = (&writer.backend.config, &record.idempotency_records);
        if !Self::is_needed(record, config) || !key_tables::is_worthwhile(config, blocks) {
            return Self::write(writer, why, record).await;
        }
        let table = key_tables::build(&writer.tasks, blocks.clone()).await;
        Self::write_layer(writer, why, record, Some(table)).await
    }

    /// As [`Self::write`], for a record of any size.
    pub(super) async fn force(
        writer: &Writer,
        why: Purpose<'_>,
        record: &mut DatabaseRecord,
    ) -> Option<Self> {
        Self::write_layer(writer, why, record, None).await
    }

    async fn write_layer(
        writer: &Writer,
        why: Purpose<'_>,
        record: &mut DatabaseRecord,
        key_table: Option<Vec<IdempotencyBlock>>,
    ) -> Option<Self> {
        let Writer { backend, tasks, gc, .. } = writer;
        let (pages, idempotency_records) =
            (record.spill().unwrap_or_default(), std::mem::take(&mut record.idempotency_records));
        let gc_intent = gc.begin(&record.name).await;
        let unnamed = Unnamed { gc_intent: Some(gc_intent.clone()), tasks: tasks.clone() };
        if record.history().inline_bytes() > MOST_PARTS_BEHIND * backend.config.part_bytes as usize
        {
            Self::write_history(writer, why, &gc_intent, record).await;
        }
        let (id, secret) = (LayerId::drawn(record.epoch, 0), tasks.secret());
        let mut layer =
            NewLayer::with_key_table(id, secret, pages, idempotency_records.clone(), key_table)
                .in_parts_of(backend.config.part_bytes);
        loop {
            layer.reference.id = LayerId::drawn(record.epoch, tasks.random());
            let unflushed = record.history().clone();
            let object = backend.flush_behind(record, &mut layer);
            if writer.write_object(&gc_intent, why, &object).await {
                break;
            }
            record.set_history(unflushed);
        }
        record.layers.insert(0, layer.reference);
        Some(Self { layer, idempotency_records, unnamed })
    }

    /// Moves the record's inline history to an object of its own, which is named as the layer is.
    async fn write_history(
        writer: &Writer,
        why: Purpose<'_>,
        gc_intent: &GcIntent,
        record: &mut DatabaseRecord,
    ) {
        loop {
            let mut history = record.history().clone();
            let id = LayerId::drawn(record.epoch, writer.tasks.random());
            let object = writer.backend.flush_alone(&mut history, id);
            if writer.write_object(gc_intent, why, &object).await {
                return record.set_history(history);
            }
        }
    }

    /// The swap has won. Returns the layer, and the idempotency records in it.
    pub fn named(mut self) -> (NewLayer, Vec<IdempotencyBlock>) {
        self.unnamed.gc_intent = None;
        (self.layer, self.idempotency_records)
    }
}

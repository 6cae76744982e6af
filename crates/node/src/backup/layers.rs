//! Putting layers into a backup. Each is read back there before it counts as written.

use futures::future::try_join_all;
use roost_format::{AtHome, DatabaseName, DatabaseRecord, LayerId, LayerRef, keys};
use tokio::sync::Semaphore;

use super::{Stopped, WHY};
use crate::inspector::Inspector;
use crate::request::Damaged;
use crate::storage::store::Written;
use crate::world::Condition;

/// Each holds a part, or a few reads of a layer that is being checked.
const TRANSFERS_AT_ONCE: usize = 96;
/// A reply may be garbled where the object is sound.
const COPY_TRIES: usize = 3;

pub(super) struct Layers<'a> {
    original: &'a Inspector,
    target: &'a Inspector,
    transfers: Semaphore,
}

impl<'a> Layers<'a> {
    pub fn new(original: &'a Inspector, target: &'a Inspector) -> Self {
        Self { original, target, transfers: Semaphore::new(TRANSFERS_AT_ONCE) }
    }

    pub async fn check(&self, name: &DatabaseName, layer: &LayerRef) -> Result<(), Damaged> {
        let _turn = self.transfers.acquire().await;
        self.target.check_layer(name, layer).await
    }

    /// Copies a layer byte for byte, under the same keys unless it is on loan. Returns its size.
    pub async fn copy(&self, name: &DatabaseName, layer: &LayerRef) -> Result<u64, Stopped> {
        let most_bytes = layer.first_part_bytes().unwrap_or_else(|| layer.most_bytes());
        let ((home, object), own, mut tries) = (layer.at_home(name), layer.as_own(), 1..COPY_TRIES);
        loop {
            let copies = object.parts().zip(own.parts()).map(|(from, to)| {
                self.copy_part(keys::part(&home, from), keys::part(name, to), most_bytes)
            });
            let sizes = try_join_all(copies).await?;
            let Err(damaged) = self.check(name, &own).await else { return Ok(sizes.iter().sum()) };
            let _turn = self.transfers.acquire().await;
            self.original.check_layer(name, layer).await?;
            tries.next().ok_or(Stopped::TargetGarbles(damaged))?;
        }
    }

    async fn copy_part(&self, from: String, to: String, most_bytes: u64) -> Result<u64, Damaged> {
        let _turn = self.transfers.acquire().await;
        let read = || self.original.store.range(WHY, &from, 0..most_bytes);
        let bytes = read().await?;
        let write = |when| self.target.store.write(WHY, &to, bytes.clone(), when);
        // What is there may be right, and be named by another run. It yields only to two reads that agree.
        if let Written::Lost(other) = write(Condition::Absent).await
            && read().await? == bytes
        {
            write(Condition::of(other)).await;
        }
        Ok(bytes.len() as u64)
    }

    /// Moves most of a record that its log has made too large to a new layer. Returns that layer's size.
    pub async fn spill(&self, record: &mut DatabaseRecord) -> Result<u64, Stopped> {
        let Inspector { tasks, store, .. } = self.target;
        let id = LayerId::drawn(record.epoch, tasks.random());
        let secret = record.life.is_some().then(|| tasks.secret());
        let Some(layer) = record.spill_if_oversized(id, secret) else { return Ok(0) };
        store.write_layer(WHY, &record.name, &layer).await;
        self.check(&record.name, &layer.reference).await.map_err(Stopped::TargetGarbles)?;
        Ok(layer.parts().map(|(_, bytes)| bytes.len() as u64).sum())
    }
}

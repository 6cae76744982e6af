//! Layers that are opened ahead of the claim that will need them.
//!
//! A layer never changes, so one that is kept here is good for any later record that names it, whoever
//! asked for it and whatever has happened since. Every claim looks here first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use roost_format::{Age, DatabaseName, DatabaseRecord, IdempotencyBlock};
use roost_memory::Charge;
use roost_protocol::misses::Urgency;
use roost_protocol::scheduler::Account;
use serde::{Deserialize, Serialize};

use super::Storage;
use super::layer::{Layer, has_live_idempotency_records};
use crate::request::Damaged;
use crate::world::Instant;

/// Several times as long as a handover takes.
const KEPT: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub account: Account,
    /// The database's record, with only its layers and its age.
    pub outline: DatabaseRecord,
    /// Otherwise only their heads are read.
    pub with_pages: bool,
}

/// A layer, and the idempotency records in its head.
pub(crate) type Opened = (Arc<Layer>, Vec<IdempotencyBlock>);

#[derive(Default)]
pub(crate) struct WarmLayers(Mutex<BTreeMap<DatabaseName, Warm>>);

struct Warm {
    since: Instant,
    layers: Vec<Opened>,
    _memory: [Charge; 2],
}

impl WarmLayers {
    /// Call it now and then.
    pub fn expire(&self, now: Instant) {
        self.0.lock().retain(|_, warm| now - warm.since < KEPT);
    }

    fn take(&self, name: &DatabaseName) -> Vec<Opened> {
        self.0.lock().remove(name).map(|warm| warm.layers).unwrap_or_default()
    }
}

impl Storage {
    /// Opens the layers of a record, with no read for those that are warm. Idempotency records that have
    /// expired by `age` are not read, and nor is a map that the record has.
    pub fn open_layers(
        self: &Arc<Self>,
        account: &Account,
        record: &DatabaseRecord,
        age: Age,
    ) -> impl Future<Output = Result<Vec<Opened>, Damaged>> + use<> {
        let mut warm = self.warm_layers.take(&account.database);
        try_join_all(record.layers.iter().map(|&reference| {
            let found = warm.iter().position(|(layer, _)| layer.reference == reference);
            let (found, storage, account) =
                (found.map(|at| warm.swap_remove(at)), self.clone(), account.clone());
            let needs_no_head = found.is_none() && !has_live_idempotency_records(&reference, age);
            let index = needs_no_head.then(|| record.index_of(&reference)).flatten();
            async move {
                if let Some(index) = index {
                    return Ok((
                        Layer::wake_by_map(&storage, &account, reference, index),
                        Vec::new(),
                    ));
                }
                match found.map(|(layer, kept)| (layer.paid_for_by(&account), kept)) {
                    Some(opened) if has_live_idempotency_records(&reference, age) => Ok(opened),
                    Some((layer, _)) => Ok((layer, Vec::new())),
                    None => Layer::wake(&storage, &account, reference, age).await,
                }
            }
        }))
    }

    /// Whether the layers were opened within `limit`. Their pages get what is left of it, and go on
    /// coming afterwards.
    pub async fn warm(
        self: &Arc<Self>,
        wanted: &Wanted,
        memory: [Charge; 2],
        limit: Duration,
    ) -> bool {
        let (Wanted { account, outline, with_pages }, end) = (wanted, self.tasks.now() + limit);
        let opened =
            self.tasks.within(limit, self.open_layers(account, outline, outline.age)).await;
        let Some(Ok(opened)) = opened else { return false };
        let layers: Vec<_> = opened.iter().map(|(layer, _)| layer.clone()).collect();
        let warm = Warm { since: self.tasks.now(), layers: opened, _memory: memory };
        self.warm_layers.0.lock().insert(account.database.clone(), warm);
        if *with_pages && self.caches.disk.is_working() {
            layers.iter().for_each(|layer| self.prefetcher.add(layer, Urgency::Now));
            let is_missing_some = || layers.iter().any(|layer| self.prefetcher.is_busy_with(layer));
            while is_missing_some() && self.tasks.now() < end {
                self.tasks.sleep(LOOK_EVERY).await;
            }
        }
        true
    }
}

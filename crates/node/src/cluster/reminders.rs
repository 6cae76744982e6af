//! Telling the index's keeper at once of timers that are near, since a batch takes seconds to reach the bucket.
//!
//! A reminder is only a hint. One that is lost makes its timer a few seconds late.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::Stored;
use roost_format::index::{Batch, Timer};
use roost_format::table::Rows;

use super::Cluster;
use super::indexing::{ask_keeper, keeper};
use super::keepers::Queue;
use super::messages::Message;
use crate::world::Runtime;

/// Longer than a batch usually takes.
pub(super) const NEAR: Duration = Duration::from_secs(10);
const LEAST_GAP: Duration = Duration::from_millis(25);
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Reminders(Mutex<Queue<Batch>>);

/// By the fleet's clock, in milliseconds since 1970.
pub(super) fn ms_in(cluster: &Cluster, time: Duration) -> u64 {
    cluster.store.clock.timers_ms() + time.as_millis() as u64
}

pub(super) fn send(cluster: &Arc<Cluster>, timers: &Rows<Timer>) {
    if timers.is_empty() || !cluster.store.catalogue.exists() {
        return;
    }
    let until_ms = ms_in(cluster, NEAR);
    let near = timers.iter().take_while(|((due_ms, _), _)| *due_ms < until_ms);
    let add = |own: &mut Batch| own.add_timers(near.map(|(key, &timer)| (key.clone(), timer)));
    if cluster.reminders.0.lock().add(add).1 {
        cluster.tasks.spawn(Runtime::Requests, keep_sending(cluster.clone()));
    }
}

async fn keep_sending(cluster: Arc<Cluster>) {
    let queue = &cluster.reminders.0;
    let next = || queue.lock().next();
    while next().is_some() {
        let batch = queue.lock().take();
        match keeper(&cluster) {
            Some(keeper) => {
                let message = Message::Remind(batch.encode());
                _ = ask_keeper::<()>(&cluster, &keeper, &message, PATIENCE).await;
            }
            None => cluster.agenda.remind(&cluster, batch.timers),
        }
        cluster.tasks.sleep(LEAST_GAP).await;
    }
}

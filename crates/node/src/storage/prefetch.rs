//! Bringing the rest of a database's layers to the disk, behind the requests that run on it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_protocol::misses::Urgency;
use roost_protocol::scheduler::tuning::bucket::{AFTERMATH, AFTERMATH_BYTES_PER_S, BACKLOG_TIME};
use tokio::sync::Notify;

use super::Storage;
use super::layer::Layer;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::until;
use crate::world::Instant;

/// What can wait goes one read at a time, so that on a narrow bucket it takes one request's share.
const URGENT_READS: usize = 8;
/// Beyond this a span is not prefetched, and is fetched when it is missed.
const MAX_QUEUED: usize = 100_000;

#[derive(Default)]
pub(crate) struct Prefetcher {
    now: Queue,
    later: Queue,
}

#[derive(Default)]
struct Queue {
    spans: Mutex<VecDeque<(Weak<Layer>, Range<usize>)>>,
    added: Notify,
    last_failover: Mutex<Option<Instant>>,
}

impl Prefetcher {
    /// A failover has brought a database here. Its successors would all fetch gigabytes just when the
    /// bucket and their own threads have the most to do for clients, so what can wait does.
    pub fn make_way(&self, now: Instant) {
        *self.later.last_failover.lock() = Some(now);
    }

    pub(super) fn add(&self, layer: &Arc<Layer>, urgency: Urgency) {
        let queue = if urgency == Urgency::Now { &self.now } else { &self.later };
        let missing = layer.missing_spans().into_iter().map(|span| (Arc::downgrade(layer), span));
        let mut spans = queue.spans.lock();
        let room = MAX_QUEUED - spans.len();
        spans.extend(missing.take(room));
        queue.added.notify_waiters();
    }
}

pub(crate) async fn prefetch(storage: Arc<Storage>) {
    let Prefetcher { now, later } = &storage.prefetcher;
    let urgent = join_all((0..URGENT_READS).map(|_| now.work(&storage, Urgency::Now)));
    join(urgent, later.work(&storage, Urgency::Later)).await;
}

impl Queue {
    async fn work(&self, storage: &Storage, urgency: Urgency) {
        loop {
            let (wanted, span) = until(&self.added, || self.spans.lock().pop_front()).await;
            while self.is_within(BACKLOG_TIME, storage.tasks.now()) {
                // Unevenly, so that the successors do not all begin together.
                storage.tasks.sleep_about(BACKLOG_TIME * 2).await;
            }
            let Some(layer) = wanted.upgrade() else { continue };
            let Some(span) = layer.missing_of(span) else { continue };
            let (began, place) = (storage.tasks.now(), layer.place(span.clone()));
            let why = match urgency {
                Urgency::Now => Purpose::Background(&layer.account),
                Urgency::Later => Purpose::Cleanup,
            };
            if !layer.prefetch(span, why).await {
                self.spans.lock().retain(|(other, _)| !other.ptr_eq(&wanted));
            }
            drop(layer);
            if self.is_within(AFTERMATH, began) {
                let takes = (place.end - place.start) as f64 / AFTERMATH_BYTES_PER_S;
                storage
                    .tasks
                    .sleep(began + Duration::from_secs_f64(takes) - storage.tasks.now())
                    .await;
            }
        }
    }

    fn is_within(&self, of_failover: Duration, now: Instant) -> bool {
        self.last_failover.lock().is_some_and(|last| now - last < of_failover)
    }
}

//! Bringing the rest of an entity's layers to the disk, behind the requests that run on it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_protocol::misses::Urgency;
use tokio::sync::Notify;

use super::layer::Layer;
use crate::node::Shared;
use crate::store::Purpose;
use crate::tasks::until;
use crate::world::Instant;

/// What can wait goes one read at a time, so that on a narrow bucket it takes one request's share.
const URGENT_READS: usize = 8;
/// Beyond this a span is not prefetched, and is fetched when it is missed.
const MAX_QUEUED: usize = 100_000;
/// How long the requests that piled up in a failover take to run, once their entity is claimed.
const BACKLOG_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Prefetcher {
    now: Queue,
    later: Queue,
}

#[derive(Default)]
struct Queue {
    spans: Mutex<VecDeque<(Weak<Layer>, Range<usize>)>>,
    added: Notify,
    held_until: Mutex<Instant>,
}

impl Prefetcher {
    /// A failover has brought an entity here. Its heirs would all fetch gigabytes just when the
    /// bucket and their own threads have the most to do for clients, so what can wait does.
    pub(super) fn make_way(&self, now: Instant) {
        *self.later.held_until.lock() = now + BACKLOG_TIME;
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

pub(crate) async fn prefetch(node: Arc<Shared>) {
    let Prefetcher { now, later } = &node.prefetcher;
    let urgent = join_all((0..URGENT_READS).map(|_| now.work(&node, Purpose::Upkeep)));
    join(urgent, later.work(&node, Purpose::Cleanup)).await;
}

impl Queue {
    async fn work(&self, node: &Shared, why: Purpose) {
        loop {
            let (wanted, span) = until(&self.added, || self.spans.lock().pop_front()).await;
            while node.tasks.now() < *self.held_until.lock() {
                // Unevenly, so that the heirs do not all begin together.
                node.tasks.sleep_about(BACKLOG_TIME * 2).await;
            }
            if let Some(layer) = wanted.upgrade()
                && !layer.prefetch(span, why).await
            {
                self.spans.lock().retain(|(other, _)| !other.ptr_eq(&wanted));
            }
        }
    }
}

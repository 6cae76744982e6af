//! Bringing the rest of an entity's layers to the disk, behind the requests that run on it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};

use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_protocol::misses::Urgency;
use tokio::sync::Notify;

use super::layer::Layer;
use crate::node::Shared;
use crate::store::Purpose;
use crate::tasks::until;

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
}

impl Prefetcher {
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
    let urgent = join_all((0..URGENT_READS).map(|_| now.work(Purpose::Upkeep)));
    join(urgent, later.work(Purpose::Cleanup)).await;
}

impl Queue {
    async fn work(&self, why: Purpose) {
        loop {
            let (wanted, span) = until(&self.added, || self.spans.lock().pop_front()).await;
            if let Some(layer) = wanted.upgrade()
                && !layer.prefetch(span, why).await
            {
                self.spans.lock().retain(|(other, _)| !other.ptr_eq(&wanted));
            }
        }
    }
}

//! How many bytes a node may [load](super::load) at once, and the loads that no client's read has taken along.
//!
//! Loads in flight are bounded by memory, and by the speed that large transfers have lately had. On a
//! narrow route they slow each other, so few are allowed, and clients' reads stay small.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_format::DatabaseName;
use roost_protocol::misses::Urgency;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::bucket::{
    BACKLOG_TIME, PREFETCH_IN_FLIGHT, READS_ARE_SHORT,
};
use tokio::sync::Notify;

use super::Storage;
use super::layer::Layer;
use crate::config::Config;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::until;
use crate::world::Instant;

/// What can wait goes one read at a time, so that on a narrow bucket it takes one request's share.
const URGENT_READS: usize = 8;
/// Beyond this a span is not prefetched, and is fetched when it is missed.
const MAX_QUEUED: usize = 100_000;
/// If a miss takes this long, a failover has no time for several in a row. Loads then make way only on a full link.
const SLOW_MISS: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(crate) struct Prefetcher {
    now: Queue,
    later: Queue,
    last_failover: Mutex<Option<Instant>>,
    loading_bytes: Arc<Mutex<u64>>,
    max_loading_bytes: u64,
}

#[derive(Default)]
struct Queue {
    spans: Mutex<VecDeque<(Weak<Layer>, Range<usize>)>>,
    added: Notify,
}

/// The right to have so many bytes on their way to the disk.
pub(super) struct Allowance {
    pub bytes: u64,
    loading_bytes: Arc<Mutex<u64>>,
}

impl Drop for Allowance {
    fn drop(&mut self) {
        *self.loading_bytes.lock() -= self.bytes;
    }
}

impl Prefetcher {
    pub(super) fn new(config: &Config) -> Self {
        Self {
            now: Queue::default(),
            later: Queue::default(),
            last_failover: Mutex::default(),
            loading_bytes: Arc::default(),
            max_loading_bytes: config.load_bytes(),
        }
    }

    /// A failover is bringing a database here. Its successors would all fetch gigabytes just when the
    /// bucket and their own threads have the most to do for clients, so what can wait does.
    pub fn make_way(&self, now: Instant) {
        *self.last_failover.lock() = Some(now);
    }

    pub(super) fn add(&self, layer: &Arc<Layer>, urgency: Urgency) {
        let queue = if urgency == Urgency::Now { &self.now } else { &self.later };
        queue.extend(layer.missing_spans().map(|span| (Arc::downgrade(layer), span)).collect());
    }

    /// Makes urgent what is queued for a database, whose claim may still be under way.
    pub fn hurry(&self, name: &DatabaseName) {
        let is_of_it = |(layer, _): &&(Weak<Layer>, _)| {
            layer.upgrade().is_some_and(|layer| layer.account.database == *name)
        };
        let spans = Vec::from_iter(self.later.spans.lock().iter().filter(is_of_it).cloned());
        self.now.extend(spans);
    }

    /// Whether some of the layer is being loaded, or is about to be.
    pub(super) fn is_busy_with(&self, layer: &Arc<Layer>) -> bool {
        let is_it = |(queued, _): &(Weak<Layer>, _)| queued.as_ptr() == Arc::as_ptr(layer);
        self.now.spans.lock().iter().any(is_it) || layer.is_loading()
    }

    pub(super) fn largest_load(&self) -> u64 {
        self.max_loading_bytes / 4
    }

    /// `fits` is told how many bytes are loading already.
    fn allow(&self, bytes: u64, fits: impl FnOnce(u64) -> bool) -> Option<Allowance> {
        let mut loading = self.loading_bytes.lock();
        (*loading == 0 || *loading + bytes <= self.max_loading_bytes).then_some(())?;
        fits(*loading).then(|| {
            *loading += bytes;
            Allowance { bytes, loading_bytes: self.loading_bytes.clone() }
        })
    }
}

impl Storage {
    /// For a load that takes the place of a client's smaller read.
    pub(super) fn allow_beside_a_read(&self, bytes: u64) -> Option<Allowance> {
        // A failover's reads all come before any has shown how wide the route is.
        let must_wait = self.is_making_way() && self.store.wait_for_reads() < READS_ARE_SHORT;
        (!must_wait && self.caches.disk.is_working()).then_some(())?;
        self.prefetcher.allow(bytes, |loading| self.route_carries(loading + bytes))
    }

    /// Whether the link is full, or a failover may be about to fill it, while requests are still to be had.
    pub(super) fn is_short_of_bytes(&self) -> bool {
        self.store.wait_for_reads().is_zero() && (self.store.is_congested() || self.is_making_way())
    }

    fn is_making_way(&self) -> bool {
        let last = *self.prefetcher.last_failover.lock();
        let is_recent = last.is_some_and(|last| self.tasks.now() - last < BACKLOG_TIME);
        is_recent && self.store.link().round_trip < SLOW_MISS || self.store.is_rationed()
    }

    /// A load that is refused costs a request later, so bytes may take as long as a token does.
    fn route_carries(&self, bytes: u64) -> bool {
        let (least, most) = PREFETCH_IN_FLIGHT;
        self.store.time_to_move(bytes) <= self.store.wait_for_reads().clamp(least, most)
    }
}

pub(crate) async fn prefetch(storage: Arc<Storage>) {
    let Prefetcher { now, later, .. } = &storage.prefetcher;
    let urgent = join_all((0..URGENT_READS).map(|_| now.work(&storage, Urgency::Now)));
    join(urgent, later.work(&storage, Urgency::Later)).await;
}

fn purpose(storage: &Storage, account: &Account, urgency: Urgency) -> fn(&Account) -> Purpose<'_> {
    let is_inherited = || matches!(storage.for_client(account), Purpose::Recovery(_));
    match urgency {
        // Behind a failover's other reads it would wait for seconds, in which each chunk took a read of its own.
        Urgency::Now if is_inherited() && !storage.store.is_rationed() => {
            |it| Purpose::Recovery(it)
        }
        Urgency::Now => |it| Purpose::Background(it),
        Urgency::Later => |_| Purpose::Cleanup,
    }
}

impl Queue {
    fn extend(&self, more: Vec<(Weak<Layer>, Range<usize>)>) {
        if !more.is_empty() {
            let mut spans = self.spans.lock();
            let room = MAX_QUEUED - spans.len();
            spans.extend(more.into_iter().take(room));
            self.added.notify_waiters();
        }
    }

    async fn work(&self, storage: &Storage, urgency: Urgency) {
        let Storage { prefetcher, tasks, caches, .. } = storage;
        loop {
            until(&self.added, || self.spans.lock().front().map(|_| ())).await;
            if urgency == Urgency::Later {
                storage.after_failovers().await;
            }
            while urgency == Urgency::Later && storage.is_making_way() {
                // Unevenly, so that the successors do not all begin together.
                tasks.sleep_about(BACKLOG_TIME * 2).await;
            }
            let Some((wanted, span)) = self.spans.lock().pop_front() else { continue };
            while let Some(layer) = wanted.upgrade().filter(|_| caches.disk.is_working())
                && let Some(missing) = layer.missing_of(span.clone())
            {
                let place = layer.place(missing.clone());
                let bytes = place.end - place.start;
                let fits = |loading| {
                    loading == 0
                        || urgency == Urgency::Now
                        || storage.route_carries(loading + bytes)
                };
                if let Some(allowance) = prefetcher.allow(bytes, fits) {
                    let why = purpose(storage, &layer.account, urgency);
                    if !layer.prefetch(missing, allowance, why).await {
                        self.spans.lock().retain(|(other, _)| !other.ptr_eq(&wanted));
                    }
                    break;
                }
                drop(layer);
                tasks.sleep(LOOK_EVERY).await;
            }
        }
    }
}

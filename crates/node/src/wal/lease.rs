//! A term's record as its holder keeps it. Each renewal publishes the packs and the watermark, and one
//! that fails means that the term is being sealed.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{Format, Stored, TermRecord, keys};
use roost_protocol::log::RING;
use tokio::sync::{Notify, Semaphore};

use super::Wal;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::{unless, until};
use crate::storage::store::Written;
use crate::world::{Condition, Instant, Version};

/// Some stores refuse to write one key more often. Those take tens of milliseconds over a write, so their
/// logs never use two sevenths of the ring in this time. A log that does must have its watermark sooner.
const MIN_GAP: Duration = Duration::from_secs(1);

pub(crate) struct Lease {
    state: Mutex<State>,
    changed: Notify,
    renewed: Notify,
    /// Held while a renewal is in flight.
    renewing: Semaphore,
}

struct State {
    /// What the next renewal will say.
    next: TermRecord,
    published: (TermRecord, Version),
    /// When the record may be written again.
    rested_at: Instant,
}

impl Lease {
    pub fn new(record: &TermRecord, version: Version) -> Self {
        let published = (record.clone(), version);
        let state = State { next: record.revised(), published, rested_at: Instant::default() };
        Self {
            state: Mutex::new(state),
            changed: Notify::new(),
            renewed: Notify::new(),
            renewing: Semaphore::new(1),
        }
    }

    /// Leaves the change to the next renewal, and returns the revision that will have it.
    pub fn amend(&self, change: impl FnOnce(&mut TermRecord)) -> u64 {
        let next = &mut self.state.lock().next;
        change(next);
        next.revision
    }

    /// Returns once the revision is published.
    pub async fn hasten(&self, revision: u64) {
        if self.state.lock().next.revision == revision {
            self.changed.notify_one();
        }
        until(&self.renewed, || self.has_published(revision).then_some(())).await;
    }

    /// Waits for a renewal that is in flight, and lets no other begin. [`Self::published`] is then final.
    pub async fn stop_renewing(&self) {
        let _last = self.renewing.acquire().await;
        self.renewing.close();
    }

    /// Whether no renewal can land any more: none will be sent, and every one that was is known to have won.
    pub fn is_frozen(&self) -> bool {
        let state = self.state.lock();
        self.renewing.is_closed() && state.next.revision == state.published.0.revision + 1
    }

    pub fn rested_at(&self) -> Instant {
        self.state.lock().rested_at
    }

    pub fn has_published(&self, revision: u64) -> bool {
        self.state.lock().published.0.revision >= revision
    }

    pub fn published(&self) -> (TermRecord, Version) {
        self.state.lock().published.clone()
    }
}

/// How often packs are rolled. The lease is renewed with each, or a little later without one.
pub(super) fn period(lease: Duration) -> Duration {
    (lease * 3 / 10).clamp(MIN_GAP, Duration::from_secs(3))
}

pub(super) async fn keep(wal: Arc<Wal>) {
    let (lease, cluster, key) = (&wal.lease, &wal.cluster, keys::term(wal.id));
    let gap = || MIN_GAP.min(wal.log.gap() * RING.cells() as u32 * 2 / 7);
    loop {
        wal.tasks.sleep(gap()).await;
        unless(lease.changed.notified(), wal.tasks.sleep(period(cluster.config.lease))).await;
        let Ok(_renewing) = lease.renewing.acquire().await else { return };
        let is_format_5 = cluster.format() >= Format::V5;
        let record = {
            let next = &mut lease.state.lock().next;
            if is_format_5 {
                next.incumbency.renewed_ms = wal.tasks.wall_clock().as_millis() as u64;
            }
            std::mem::replace(next, next.revised())
        };
        let when = Condition::Matches(lease.state.lock().published.1.clone());
        let version = match cluster.store.write(Purpose::Lease, &key, record.encode(), when).await {
            Written::Won(won) => won,
            Written::Lost(_) => return wal.tasks.end(),
        };
        cluster.roster.learn(record.clone());
        lease.state.lock().published = (record, version);
        lease.state.lock().rested_at = wal.tasks.now() + gap();
        lease.renewed.notify_waiters();
    }
}

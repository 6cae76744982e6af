//! Reading [the store's clock](roost_protocol::store_clock), from the dates on a term's own objects.

use std::time::Duration;

use parking_lot::RwLock;
use roost_breaks::broken;
use roost_format::{Stored, TermRecord, Timestamp, keys};
use roost_protocol::store_clock::Reading;
use tokio_util::sync::CancellationToken;

use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
use crate::wal::Wal;
use crate::world::{Instant, Object};

/// A wrong clock's stamps are off by as long as the last reading took. So one that took longer than this
/// is not kept for the usual time, and is followed by another after this long.
const SLOW_READING: Duration = Duration::from_secs(3);

pub(crate) struct StoreClock {
    tasks: Tasks,
    reading: RwLock<Option<Reading>>,
    /// Cancelled by the first reading. No commit may be stamped before that.
    pub is_set: CancellationToken,
}

impl StoreClock {
    pub(super) fn new(tasks: Tasks) -> Self {
        Self { tasks, reading: RwLock::default(), is_set: CancellationToken::new() }
    }

    /// Until it is set, this is the node's own clock.
    pub fn now(&self) -> Timestamp {
        let wall = self.tasks.wall_clock().into();
        self.reading.read().map_or(wall, |reading| reading.stamp(self.tasks.now(), wall))
    }

    /// A time that has certainly passed, whatever this node's clocks do.
    pub fn passed(&self) -> Timestamp {
        if broken!(ExpiryTrustsTheWallClock) {
            return self.tasks.wall_clock().into();
        }
        self.reading.read().map_or(Timestamp::UNKNOWN, |reading| reading.date)
    }

    /// Runs for as long as the term, which began to write its entry among the members at `began`.
    pub async fn follow(
        &self,
        store: &Store,
        wal: &Wal,
        every: impl Fn() -> Duration,
        mut began: Instant,
    ) {
        let mut written = store.get(Purpose::Lease, &keys::member(wal.id), None).await;
        loop {
            if let Some(Object { date, .. }) = written {
                if date.is_none() && !self.is_set.is_cancelled() {
                    tracing::warn!(
                        "the bucket dates no object, so history expires by this node's clock"
                    );
                }
                let date = date.unwrap_or_else(|| self.tasks.wall_clock()).into();
                *self.reading.write() = Some(Reading { date, began, ended: self.tasks.now() });
                self.is_set.cancel();
                let is_vague = self.tasks.now() - began > SLOW_READING;
                let pause =
                    if is_vague { SLOW_READING } else { began + every() - self.tasks.now() };
                self.tasks.sleep(pause).await;
            }
            began = self.tasks.now();
            let revision = wal.lease.amend(|_| {});
            wal.lease.hasten(revision).await;
            // A cache on the way may give an older copy, with its older date.
            let is_fresh = |object: &Object| {
                TermRecord::decode(&object.bytes).is_ok_and(|record| record.revision >= revision)
            };
            written = store.get(Purpose::Upkeep, &keys::term(wal.id), None).await.filter(is_fresh);
        }
    }
}

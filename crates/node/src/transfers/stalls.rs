//! When a transfer gives up on the bucket. It may take any time, for as long as it makes progress.

use std::pin::pin;
use std::time::Duration;

use roost_protocol::scheduler::Account;

use super::Transfers;
use crate::request::Failure;
use crate::runtime::metrics::Verb;
use crate::world::Instant;

/// The longest that a download waits for the bucket's next bytes, or for its client to take some.
pub(super) const STALLED: Duration = Duration::from_secs(60);
/// A large transfer is costly to begin again. So for each MiB it outlasts this much more of a stall.
const STALL_PER_MIB: Duration = Duration::from_secs(2);
/// An upload shows no progress until a whole part has landed. While nothing suggests a fault it may be
/// crawling, beside its own copies, so it has this long for each MiB.
const CRAWL_PER_MIB: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(super) fn stalled() -> Failure {
    Failure::retry("Reading the database stalled")
}

/// How much later than a small transfer one of so many bytes gives up.
pub(super) fn allowance(bytes: usize) -> Duration {
    STALL_PER_MIB * (bytes >> 20) as u32
}

impl Transfers {
    /// By when the bucket must first answer a transfer. A transfer that is past its request's deadline
    /// has come so far by making progress, and gets a new one.
    pub(super) fn first_answer_due(&self, arrived: Instant) -> Instant {
        self.frontend.deadline_runs_from(arrived) + self.config.patience
    }

    /// Fails if no background read for `account` has moved by the time `due`, or later for as long
    /// as a file of `file_bytes` is worth waiting for.
    pub(super) async fn while_reading<T>(
        &self,
        account: &Account,
        due: Option<Instant>,
        file_bytes: usize,
        work: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        let limit = STALLED.min(self.config.patience + allowance(file_bytes));
        let (watch, began) = (self.store.headways.watch(account, Verb::Get), self.tasks.now());
        let (mut work, mut due) = (pin!(work), due.unwrap_or(began + limit));
        loop {
            if let Some(done) = self.tasks.within(due - self.tasks.now(), &mut work).await {
                return Ok(done);
            }
            let moved_at = watch.get().moved_at;
            due = moved_at + limit;
            if moved_at < began || due <= self.tasks.now() {
                return Err(stalled());
            }
        }
    }

    /// Fails if no background write for `account` has landed for too long. So many `layers` share the
    /// route, and have as long together as they would have one after another.
    pub(super) async fn while_writing<T>(
        &self,
        account: &Account,
        layer_bytes: usize,
        layers: impl Fn() -> usize,
        work: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        let (watch, began) = (self.store.headways.watch(account, Verb::Put), self.tasks.now());
        let log_position = || self.service.term().map(|term| term.wal.log.landed_to());
        let (mut work, mut log, patience) =
            (pin!(work), (log_position(), began), self.config.patience);
        loop {
            if let Some(done) = self.tasks.within(LOOK_EVERY, &mut work).await {
                return Ok(done);
            }
            let (now, headway, position) = (self.tasks.now(), watch.get(), log_position());
            if position != log.0 {
                log = (position, now);
            }
            let is_refused = headway.failed_at.is_some_and(|at| now - at < patience / 4);
            let may_be_crawling = now - log.1 < patience && !is_refused;
            let per_mib = if may_be_crawling { CRAWL_PER_MIB } else { STALL_PER_MIB };
            let limit = (patience + per_mib * (layer_bytes >> 20) as u32) * layers() as u32;
            if now - began.max(headway.moved_at) >= limit {
                return Err(Failure::retry("The bucket is too slow"));
            }
        }
    }
}

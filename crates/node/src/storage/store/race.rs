//! Sending a small read two or three times at once, and taking the first answer.
//!
//! A wake is three round trips in a row, and its second is the slowest of the claim and the reads
//! beside it. A hedged copy is sent only after a slow round trip, so it shortens the tail and leaves
//! the median alone. A copy from the start shortens both, and a read costs a twelfth of a write.
//!
//! It is sent only while the node has reads and bandwidth to spare, and the bucket's delays vary
//! enough for it to gain something. journal/wakes.md has the figures.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roost_protocol::hedging::Latencies;
use roost_protocol::scheduler::Account;

use super::Store;
use crate::world::{Instant, Runtime};

/// The most that a read's further copies fetch together. A larger read's time depends more on its bytes than on luck.
const MAX_RACED_BYTES: u64 = 320 << 10;
const MOST_COPIES: usize = 3;
/// A third copy saves one wake a few milliseconds. A [peek](roost_protocol::peeks) in its place saves several reads as much.
const MOST_COPIES_BESIDE_PEEKS: usize = 2;
/// On a store that answers sooner, a megabyte's bytes take about as long as the round trip.
const QUICK_READ: Duration = Duration::from_millis(20);
/// A read that is dropped takes its connection with it, so one that is not needed has this long to end.
const LINGER: Duration = Duration::from_secs(1);

/// The latest reads that could be raced, and what they say of the next.
#[derive(Default)]
pub(super) struct Races {
    latencies: Latencies,
    extra_copies: usize,
    is_quick: bool,
}

impl Races {
    fn handle_read(&mut self, sent: Instant, took: Duration) {
        if let Some(trace) = self.latencies.record(sent, took) {
            self.extra_copies = trace.copies_at_once(MOST_COPIES) - 1;
            self.is_quick = trace.median() < QUICK_READ;
        }
    }
}

/// The copies of a read that have not ended.
struct Copies<'a, T: Send + 'static> {
    store: &'a Store,
    account: &'a Account,
    running: FuturesUnordered<BoxFuture<'static, T>>,
}

impl<T: Send + 'static> Drop for Copies<'_, T> {
    fn drop(&mut self) {
        // One that may still be waiting for its token is dropped, and saves that.
        if !self.running.is_empty() && !self.store.is_holding_back(self.account) {
            let (running, tasks) = (std::mem::take(&mut self.running), self.store.tasks.clone());
            let finish = async move { _ = tasks.within(LINGER, running.count()).await };
            self.store.tasks.spawn(Runtime::Requests, finish);
        }
    }
}

impl Store {
    /// The first answer to `read`, which fetches about `bytes` for a client of `account`.
    pub async fn race<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        bytes: u64,
        read: impl Fn(Arc<Self>, Account) -> F,
    ) -> T {
        let copy = || read(self.clone(), account.clone());
        let mut copies = Copies { store: self, account, running: FuturesUnordered::new() };
        if bytes <= MAX_RACED_BYTES && self.has_reads_to_spare() {
            let (store, first, sent) = (self.clone(), copy(), self.tasks.now());
            let note = move |_: &T| store.races.lock().handle_read(sent, store.tasks.now() - sent);
            copies.running.push(first.inspect(note).boxed());
            let fitting = (MAX_RACED_BYTES / bytes.max(1)) as usize;
            // A look for an object's existence is a creation's, and those are the slowest commits.
            let gives_way = bytes > 0 && self.reads.rate.lock().are_peeks_short();
            let most = if gives_way { MOST_COPIES_BESIDE_PEEKS } else { MOST_COPIES };
            let extra_copies = self.races.lock().extra_copies.min(fitting).min(most - 1);
            copies.running.extend((0..extra_copies).map(|_| copy().boxed()));
        } else {
            copies.running.push(copy().boxed());
        }
        copies.running.next().await.expect("there is a first copy")
    }

    /// The first answer to a small `read` for which all the databases of a failover are waiting.
    pub async fn race_for_a_failover<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        read: impl Fn() -> F,
    ) -> T {
        let has_tokens = self.reads.rate.lock().has_tokens_to_spare(self.tasks.now());
        let count = if has_tokens { MOST_COPIES } else { 1 };
        let running = (0..count).map(|_| read().boxed()).collect();
        let mut copies = Copies { store: self, account: &self.own_account, running };
        copies.running.next().await.expect("there is a first copy")
    }

    /// Whether a small read beside a large one would save time, and hold up no other.
    pub fn is_racing(&self) -> bool {
        let gains = |races: &Races| races.extra_copies > 0 || races.is_quick;
        self.has_reads_to_spare() && gains(&self.races.lock())
    }

    /// If not, a client's read may have to wait for a token, or for room on the link.
    pub fn has_reads_to_spare(&self) -> bool {
        let has_tokens = self.reads.rate.lock().has_tokens_to_spare(self.tasks.now());
        has_tokens && self.in_flight.link.lock().has_room_to_spare()
    }
}

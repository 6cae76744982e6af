//! Sending a small read twice at once, and taking the first answer.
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
use roost_protocol::scheduler::Account;

use super::Store;
use crate::world::Runtime;

/// A larger read's time depends more on its bytes than on luck.
const MAX_RACED_BYTES: u64 = 256 << 10;
/// The least that a second copy must be expected to save.
const WORTHWHILE_GAIN: Duration = Duration::from_millis(8);
const READS_AVERAGED: u32 = 32;
/// A read that is dropped takes its connection with it, so one that is not needed has this long to end.
const LINGER: Duration = Duration::from_secs(1);

/// How much sooner the quicker of two reads ends than one alone, on average.
#[derive(Default)]
pub(super) struct RaceGain {
    last_read: Option<Duration>,
    mean: Duration,
}

impl RaceGain {
    /// The lesser of two draws is below their mean by half of their difference.
    fn handle_read(&mut self, took: Duration) {
        if let Some(last) = self.last_read.replace(took) {
            self.mean =
                (self.mean * (READS_AVERAGED - 1) + took.abs_diff(last) / 2) / READS_AVERAGED;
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
            let note = move |_: &T| store.race_gain.lock().handle_read(store.tasks.now() - sent);
            copies.running.push(first.inspect(note).boxed());
            if self.race_gain.lock().mean >= WORTHWHILE_GAIN {
                copies.running.push(copy().boxed());
            }
        } else {
            copies.running.push(copy().boxed());
        }
        copies.running.next().await.expect("there is a first copy")
    }

    fn has_reads_to_spare(&self) -> bool {
        let has_tokens = self.reads.rate.lock().has_tokens_to_spare(self.tasks.now());
        has_tokens && !self.in_flight.link.lock().is_congested()
    }
}

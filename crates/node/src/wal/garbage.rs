//! Deleting the packs and overflow objects that a term no longer needs.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_format::keys;

use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;

const ROUND: Duration = Duration::from_millis(500);
/// A late copy of a write can bring back an object that was deleted, so now and then we look.
const STRAGGLERS_EVERY: Duration = Duration::from_secs(120);

/// Objects that a term numbers from zero as it writes them.
#[derive(Clone, Default)]
pub(super) struct Series {
    pub written: u64,
    /// A swap of this term's has ruled out every reference to the others below `written`.
    pub needed: BTreeSet<u64>,
}

impl Series {
    /// For an object that is about to be written. It is needed until it is [retired](Self::retire).
    pub fn issue(&mut self) -> u64 {
        self.needed.insert(self.written);
        self.written += 1;
        self.written - 1
    }

    pub fn retire(&mut self, numbers: &[u64]) {
        self.needed.retain(|number| !numbers.contains(number));
    }

    fn is_garbage(&self, number: u64) -> bool {
        number < self.written && !self.needed.contains(&number)
    }
}

/// Follows `series`, whose objects are under `prefix`, for as long as the term lasts.
pub(super) async fn collect(
    store: &Store,
    tasks: &Tasks,
    prefix: String,
    key_of: impl Fn(u64) -> String,
    series: impl Fn() -> Series,
) {
    let (mut collected, mut looked) = (Series::default(), tasks.now());
    loop {
        tasks.sleep(ROUND).await;
        let now = series();
        let candidates = collected.needed.iter().copied().chain(collected.written..now.written);
        let garbage: Vec<_> = candidates.filter(|&it| now.is_garbage(it)).map(&key_of).collect();
        // Each has had its turn when it was written, so they cannot be written faster than they go.
        store.delete(Purpose::Upkeep, &garbage).await;

        if now.written > 0 && tasks.now() - looked >= STRAGGLERS_EVERY {
            looked = tasks.now();
            let mut stragglers = store.list(Purpose::Cleanup, &prefix, None).await;
            stragglers.retain(|key| {
                keys::number_of(key).is_some_and(|it| key_of(it) == *key && now.is_garbage(it))
            });
            store.delete(Purpose::Cleanup, &stragglers).await;
        }
        collected = now;
    }
}

//! The idempotency record that lists a database's callers with an unused `PRAGMA foreign_keys = OFF`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_engine::{Caller, KeysNews};
use roost_format::{Age, IdempotencyRecord, RequestKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::request::Failure;

/// This keeps the record's block small enough to be [unpacked](super::finder) with no wait.
const MAX_CALLERS: usize = 400;
/// It leaves most of a record's lifetime for renewals that fail.
const RENEWED_AFTER: Duration = Duration::from_secs(120);

/// What takes a caller off the list.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Until {
    /// Its only unused `OFF` is on an open stream, which may yet use it.
    UseOrOn,
    /// That stream has closed, or there are several. To count them would cost a commit for every `OFF`.
    On,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct UnusedOffs {
    by_caller: BTreeMap<u128, Until>,
    recorded: Age,
}

impl UnusedOffs {
    pub fn key() -> RequestKey {
        RequestKey::of_unused_offs()
    }

    /// A deletion or an import empties the record's reply, and so the list.
    pub fn from_record(record: &IdempotencyRecord) -> Self {
        Self {
            recorded: Age(Duration::from_secs(record.request)),
            ..Self::from_list(&record.reply)
        }
    }

    /// From the reply of such a record, which is what a life keeps.
    pub fn from_list(list: &[u8]) -> Self {
        Self { by_caller: serde_json::from_slice(list).unwrap_or_default(), ..Self::default() }
    }

    pub fn record_at(&mut self, now: Age) -> IdempotencyRecord {
        self.recorded = now;
        let reply = serde_json::to_vec(&self.by_caller).expect("JSON takes numbers as keys");
        IdempotencyRecord::new(Self::key(), now.0.as_secs(), reply.into())
    }

    /// Should a node of the previous release take the database over in a rolling deploy, this makes
    /// it refuse the caller's `DROP TABLE`, which would cascade there.
    pub fn record_for_older_nodes(caller: Caller, now: Age) -> IdempotencyRecord {
        let key = RequestKey::of_client(hash(caller).to_le_bytes());
        IdempotencyRecord::new(key, now.0.as_secs(), Bytes::from_static(b"false"))
    }

    pub fn has(&self, caller: Caller) -> bool {
        self.by_caller.contains_key(&hash(caller))
    }

    pub fn is_empty(&self) -> bool {
        self.by_caller.is_empty()
    }

    pub fn needs_renewal(&self, Age(now): Age) -> bool {
        !self.by_caller.is_empty() && now.saturating_sub(self.recorded.0) > RENEWED_AFTER
    }

    /// Fails if the list would be too long. To forget another caller instead could lose its rows.
    pub fn after(&self, caller: Caller, news: KeysNews) -> Result<Self, Failure> {
        let mut next = self.clone();
        let is_ended = |&until: &Until| news.said_on || news.used_off && until == Until::UseOrOn;
        let earlier = next.by_caller.remove(&hash(caller)).filter(|it| !is_ended(it));
        let until = match (earlier, news.left_off) {
            (None, true) if !news.abandoned_off => Some(Until::UseOrOn),
            (_, true) => Some(Until::On),
            (_, false) => earlier,
        };
        next.by_caller.extend(until.map(|it| (hash(caller), it)));
        if next.by_caller.len() > MAX_CALLERS {
            let message = format!(
                "Not executed: {MAX_CALLERS} other callers have left foreign keys off in this \
                database. Send PRAGMA foreign_keys = OFF in one script with the writes that need it."
            );
            return Err(Failure::bad_request("PRAGMA_WITHOUT_EFFECT", &message));
        }
        Ok(next)
    }
}

fn hash(caller: Caller) -> u128 {
    xxh3_128(&caller.to_bytes())
}

//! Sending one copy of a large write by way of a peer.
//!
//! An upload shows no progress, so on a narrow link it takes most of a minute to [prove](super::sprint) that a
//! route swallows large writes. A client cannot wait for that, and need not: any copy of a conditional write
//! is as good as another, whoever sends it. So one race that a peer has won is reason enough. With
//! less than that the bucket may be narrow for all, and one more copy would slow the others.
//!
//! The peer's word stands in for nothing. The write counts as won only once this node has read from the
//! bucket that the object has the version which the peer reports.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use roost_protocol::health::ROUND;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::retry::Cost;
use super::{Store, Written};
use crate::runtime::metrics::{Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::world::{BoxFuture, Condition, Progress, Version};

/// On a fast link, a node whose route is at fault has handed over by then.
const EARLIEST: Duration = Duration::from_secs(7);
const PAUSE: Duration = Duration::from_secs(1);
/// For other nodes. Each holds a few megabytes at most.
const CARRIED_AT_ONCE: usize = 4;

/// Has a peer make a write. Returns the object's version, if the peer says that it won.
pub(crate) type Carrier = Box<dyn Fn(Parcel) -> BoxFuture<'static, Option<Version>> + Send + Sync>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    key: String,
    replaces: Option<Version>,
    bytes: Bytes,
    /// Of all of that, since its receiver writes it to the bucket.
    checksum: u64,
}

impl Parcel {
    fn new(key: &str, bytes: &Bytes, when: &Condition) -> Self {
        let replaces = match when {
            Condition::Absent => None,
            Condition::Matches(version) => Some(version.clone()),
        };
        let parcel = Self { key: key.to_owned(), replaces, bytes: bytes.clone(), checksum: 0 };
        Self { checksum: parcel.hash(), ..parcel }
    }

    fn hash(&self) -> u64 {
        let address = format!("{:?}", (&self.key, self.replaces.as_ref().map(|it| &it.0)));
        xxh3_64_with_seed(&self.bytes, xxh3_64(address.as_bytes()))
    }
}

pub(super) struct Detours {
    /// One at a time, or they would crowd a link that is only narrow.
    outgoing: Semaphore,
    incoming: Semaphore,
    is_route_in_doubt: AtomicBool,
}

impl Default for Detours {
    fn default() -> Self {
        let [outgoing, incoming] = [1, CARRIED_AT_ONCE].map(Semaphore::new);
        Self { outgoing, incoming, is_route_in_doubt: false.into() }
    }
}

impl Store {
    pub fn set_carrier(&self, carrier: Carrier) {
        self.carrier.get_or_init(|| carrier);
    }

    /// Whether there is any evidence that a peer's route does better than this node's.
    pub fn set_route_in_doubt(&self, is_in_doubt: bool) {
        self.detours.is_route_in_doubt.store(is_in_doubt, Ordering::Relaxed);
    }

    /// Runs beside a write, of which `copies` have been sent. Returns only if a peer's copy has won.
    pub(super) async fn detour(
        &self,
        why: Purpose<'_>,
        (key, bytes, when): (&str, &Bytes, &Condition),
        copies: &AtomicUsize,
    ) -> Written {
        let Some(carrier) = self.carrier.get() else { return std::future::pending().await };
        // A write that is still waiting for its turn is not overdue.
        while copies.load(Ordering::Relaxed) == 0 {
            self.tasks.sleep(ROUND).await;
        }
        self.tasks.sleep(EARLIEST).await;
        loop {
            let _only = self.detours.outgoing.acquire().await;
            // A bucket that throttles asks for fewer requests, by whatever route.
            if self.detours.is_route_in_doubt.load(Ordering::Relaxed) && !self.writes.is_throttled()
            {
                copies.fetch_add(1, Ordering::Relaxed);
                if let Some(version) = carrier(Parcel::new(key, bytes, when)).await
                    && self.get(why, key, Some(0..1)).await.is_some_and(|it| it.version == version)
                {
                    tracing::debug!(key, "a peer has made a write that was overdue");
                    return Written::Won(version);
                }
                self.tasks.sleep(PAUSE).await;
            }
            self.tasks.sleep(ROUND).await;
        }
    }

    /// For a peer. It is one attempt, and goes behind this node's own clients.
    pub async fn carry(&self, parcel: Parcel) -> Option<Version> {
        let _room = self.detours.incoming.try_acquire().ok()?;
        let Parcel { key, replaces, bytes, .. } =
            Some(parcel).filter(|it| it.hash() == it.checksum)?;
        let when = replaces.map_or(Condition::Absent, Condition::Matches);
        let why = Purpose::Background(&self.own_account);
        let cost = Cost::new(Trip::For(why, Verb::Put), self.place(&key), 1, bytes.len() as u64);
        self.writes.take(cost.place, why.priority(), self.payer(why), 1).await;
        let (permit, progress) = (self.permit(why, cost.bytes).await, Progress::default());
        let write = self.write_once(why.runtime(), &key, &bytes, &when, progress.clone());
        match self.attempt(permit, cost, &progress, write).await.ok()?.0 {
            Written::Won(version) => Some(version),
            Written::Lost(_) => None,
        }
    }
}

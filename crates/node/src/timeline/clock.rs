//! Reading [the store's clock](crate::storage::clock) from the dates on a term's own objects, and holding it
//! against the clocks of this node and its peers.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_format::{Format, Stored, TermRecord, Timestamp, keys};
use roost_protocol::store_clock::{ALLOWED_ERROR, Reading};
use roost_protocol::timers::Now;

use super::backend::Backend;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::wal::Wal;
use crate::world::{Instant, Object};

/// A wrong clock's stamps are off by as long as the last reading took. So one that took longer than this
/// is not kept for the usual time, and is followed by another after this long.
const SLOW_READING: Duration = Duration::from_secs(3);
/// Between two readings, however many requests ask for one. Each swaps the term's record.
const LEAST_PAUSE: Duration = Duration::from_millis(500);
const PEERS_ASKED: usize = 3;

impl Backend {
    pub fn now_for_timers(&self) -> Now {
        Now { steady: self.tasks.now().since_origin(), ms: self.clock.timers_ms() }
    }

    /// Runs for as long as the term, which began to write its entry among the members at `began`.
    pub async fn follow_store_clock(&self, wal: &Wal, mut began: Instant) {
        let Self { tasks, store, clock, .. } = self;
        clock.begin_term();
        let mut written = store.get(Purpose::Lease, &keys::member(wal.id), None).await;
        let mut was_disputed = false;
        loop {
            if let Some(Object { date, .. }) = written {
                if date.is_none() && clock.passed() == Timestamp::UNKNOWN {
                    tracing::warn!(
                        "the bucket dates no object, so history expires by this node's clock"
                    );
                }
                let date = date.unwrap_or_else(|| tasks.wall_clock()).into();
                let reading = Reading { date, began, ended: tasks.now() };
                clock.take(store, reading).await;
                let is_vague = reading.ended - began > SLOW_READING;
                if !is_vague && self.has_a_clock_that_agrees(reading).await {
                    clock.vouch_for(reading);
                }
                if !std::mem::replace(&mut was_disputed, clock.is_disputed()) && was_disputed {
                    tracing::warn!(
                        bucket = %date,
                        "no node's clock is known to agree with the bucket's, so times near a commit name no state"
                    );
                }
                let every = self.cluster.retain().look_every();
                let pause = if is_vague { SLOW_READING } else { began + every - tasks.now() };
                let wanted = async {
                    clock.wanted.notified().await;
                    tasks.sleep(reading.ended + LEAST_PAUSE - tasks.now()).await;
                };
                unless(wanted, tasks.sleep(pause)).await;
            }
            began = tasks.now();
            let revision = wal.lease.amend(|_| {});
            wal.lease.hasten(revision).await;
            // A cache on the way may give an older copy, with its older date.
            let is_fresh = |object: &Object| {
                TermRecord::decode(&object.bytes).is_ok_and(|record| record.revision >= revision)
            };
            written = store.get(Purpose::Upkeep, &keys::term(wal.id), None).await.filter(is_fresh);
        }
    }

    /// Peers are asked only if this node's own clock does not.
    async fn has_a_clock_that_agrees(&self, reading: Reading) -> bool {
        let Self { tasks, cluster, .. } = self;
        if reading.agrees(tasks.now(), tasks.wall_clock().into()) {
            return true;
        }
        let mut peers = cluster.neighbours();
        peers.retain(|_| cluster.format() >= Format::V5);
        peers.sort_by_cached_key(|_| tasks.random());
        let mut answers = FuturesUnordered::new();
        for peer in peers.iter().take(PEERS_ASKED) {
            answers.push(async {
                let relay = peer.route().relay;
                ask::<Timestamp>(cluster, &peer.member, relay.as_deref(), &Message::WallClock).await
            });
        }
        let one_agrees = async {
            while !answers.next().await?.is_ok_and(|time| reading.agrees(tasks.now(), time)) {}
            Some(())
        };
        // A later answer would make a fast clock look right.
        tasks.within(ALLOWED_ERROR / 4, one_agrees).await.flatten().is_some()
    }
}

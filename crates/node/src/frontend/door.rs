//! The first decision about a client's SQL: whether it begins now, waits here for a place in its
//! owner's window, or is [surplus](roost_protocol::scheduler::shedding).
//!
//! A host begins an [`Attempt`] as soon as it has a request's head. Nothing here needs a task or a timer,
//! so a host can hold a backlog for little more than the cost of reading it. The HTTP server and the
//! simulator's clients both come this way.

use std::future::poll_fn;
use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_engine::continues_a_stream;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::cpu::Lane;
use roost_protocol::scheduler::memory::{Charge, Ledger, Use};
use roost_protocol::scheduler::shedding::{Unanswered, Waste};
use roost_protocol::scheduler::tuning::cpu::{
    HELD_PER_THREAD, LONGEST_WAIT, OVERLOAD_MEMORY, RETRIES_HELD_PER_THREAD,
    SHARE_UNANSWERED_EVERY, SHARED_AT_ONCE, SHARING_PAUSE_PER_PEER, TARGET_WAIT,
};
use rustc_hash::FxBuildHasher;
use tokio::sync::Notify;

use crate::cluster::Cluster;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::runtime::scheduler::{Place, Queued, Throttle};
use crate::runtime::tasks::until;
use crate::world::Instant;

pub(crate) struct Door {
    cluster: Arc<Cluster>,
    memory: Arc<Ledger>,
    waste: Mutex<Waste>,
    unanswered: Mutex<Unanswered>,
    /// What this node has added to that, and has yet to tell its peers.
    unshared: Mutex<Vec<u64>>,
    has_unshared: Notify,
    /// Some owner has lately had too much, or there is a flood. At other times nothing is judged.
    overload: Spell,
    flood: Spell,
}

/// When a state ends, in milliseconds. Every request reads it, so it has no lock.
#[derive(Default)]
struct Spell(AtomicU64);

impl Spell {
    fn is_on(&self, now: Instant) -> bool {
        (now.since_origin().as_millis() as u64) < self.0.load(Relaxed)
    }

    fn renew(&self, now: Instant) {
        self.0.store((now + OVERLOAD_MEMORY).since_origin().as_millis() as u64, Relaxed);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Begin,
    /// For its body, if that has not come, and otherwise [for a place](Attempt::hold). A host may
    /// begin it all the same, and it then waits in its task.
    Wait,
    /// The host must refuse it, and do no more for it.
    Surplus,
}

/// One copy of a request. If it is dropped before [`Attempt::end`], it counts towards a flood.
pub struct Attempt {
    door: Option<Arc<Door>>,
    key_hash: Option<u64>,
    /// What will be remembered if it goes unanswered.
    traces: [Option<u64>; 3],
    /// From when it has been judged with its body.
    arrival: Option<Arrival>,
    /// The lane that it must wait for.
    narrowed: Option<(Arc<Throttle>, Lane)>,
    held: Option<(Queued, Charge)>,
}

/// What a request brings from the door.
pub struct Arrival {
    pub(super) at: Instant,
    pub(super) is_retry: bool,
    pub(super) place: Option<Place>,
}

impl Door {
    pub fn new(cluster: Arc<Cluster>, memory: Arc<Ledger>) -> Arc<Self> {
        let (waste, unanswered, unshared, has_unshared, overload, flood) = Default::default();
        Arc::new(Self {
            cluster,
            memory,
            waste,
            unanswered,
            unshared,
            has_unshared,
            overload,
            flood,
        })
    }

    pub fn begin_attempt(self: &Arc<Self>, key: Option<&[u8]>) -> Attempt {
        let (door, key_hash) = (Some(self.clone()), key.map(|key| FxBuildHasher.hash_one(key)));
        Attempt { door, key_hash, traces: [None; 3], arrival: None, narrowed: None, held: None }
    }

    pub fn is_judging(&self) -> bool {
        self.overload.is_on(self.cluster.tasks.now())
    }

    /// The lane of retries is always narrowed, so that one shows no overload.
    pub fn note_narrowed(&self, lane: Lane, now: Instant) {
        if lane != Lane::Retry {
            self.note_overload(now);
        }
    }

    fn note_overload(&self, now: Instant) {
        if !self.overload.is_on(now) {
            *self.unanswered.lock() = Unanswered::new(self.cluster.config.threads, now);
        }
        self.overload.renew(now);
    }

    fn note_unanswered(&self, hash: u64) {
        if self.unanswered.lock().add(hash) {
            let mut unshared = self.unshared.lock();
            if unshared.len() < SHARED_AT_ONCE {
                unshared.push(hash);
                self.has_unshared.notify_waiters();
            }
        }
    }

    /// A node that knows of no overload judges nothing, and so has no use for a peer's `hashes`.
    pub fn learn_unanswered(&self, hashes: &[u64]) {
        if self.is_judging() {
            let mut unanswered = self.unanswered.lock();
            hashes.iter().for_each(|&hash| _ = unanswered.add(hash));
        }
    }

    /// Tells every peer which requests have gone unanswered here. A load balancer sends each attempt to
    /// another node, so in a large fleet nearly all retries would otherwise pass for new requests.
    ///
    /// A message that is lost, or that an earlier build refuses, only lets a retry pass for new once more.
    pub async fn share_unanswered(self: Arc<Self>) {
        let (cluster, tasks) = (&self.cluster, &self.cluster.tasks);
        loop {
            let take =
                || Some(std::mem::take(&mut *self.unshared.lock())).filter(|it| !it.is_empty());
            let message = Message::Unanswered(until(&self.has_unshared, take).await);
            let view = cluster.roster.view();
            let peers = (view.ring.iter()).filter(|peer| {
                peer.member.address != cluster.config.address && peer.is_reachable()
            });
            let told = join_all(peers.map(|peer| ask::<()>(cluster, &peer.member, None, &message)));
            let pause = SHARE_UNANSWERED_EVERY.max(SHARING_PAUSE_PER_PEER * view.ring.len() as u32);
            join(tasks.within(LONGEST_WAIT, told), tasks.sleep(pause)).await;
        }
    }
}

impl Attempt {
    /// It is judged again once its `body` has come. A step of a transaction always begins, because all
    /// the requests that are held may be waiting for that transaction to end. No step is ever remembered
    /// as unanswered, so a retry that is known by its key can be found surplus without its body.
    ///
    /// A host that is `behind` in reading finds requests whose clients are about to leave, and so only seems
    /// to have room for them. If it began those it would never catch up. So in a flood it first sheds
    /// every retry, then all that comes for an account whose requests have gone unanswered, and at last
    /// all that would have to wait for a place.
    pub fn judge(&mut self, account: &Account, body: Option<&[u8]>, behind: Duration) -> Ruling {
        let Some(door) = self.door.as_ref().filter(|_| self.arrival.is_none()) else {
            return Ruling::Begin;
        };
        let (Cluster { roster, config, tasks, .. }, hash) = (&*door.cluster, FxBuildHasher);
        let now = tasks.now();
        if !door.overload.is_on(now) || body.is_some_and(continues_a_stream) {
            return Ruling::Begin;
        }
        let was_unanswered = |hash| door.unanswered.lock().has(hash);
        // An account is known by one hash for any of its requests, and by another for those that were held back.
        let sender = hash.hash_one(account);
        let held_sender = !sender;
        let request = self.key_hash.or_else(|| Some(hash.hash_one(body?)));
        let request = request.map(|request| hash.hash_one((sender, request)));
        let is_known = request.is_some_and(was_unanswered);
        // A node that is short of CPU is flooded by far fewer retries than it would take to count as a flood.
        if is_known && behind > LONGEST_WAIT {
            door.flood.renew(now);
        }
        let is_flooded = door.flood.is_on(now);
        if is_flooded && body.is_none() && !is_known {
            return Ruling::Wait;
        }
        let view = roster.view();
        let Some(home) = view.home(&account.database) else { return Ruling::Begin };
        // What a calm tenant sends again, as after a failover, must not queue behind the retries of others.
        let is_retry = is_known && was_unanswered(held_sender);
        let lane = home.throttle.narrowed_lane(account, is_retry, now);
        let room = if is_retry { RETRIES_HELD_PER_THREAD } else { HELD_PER_THREAD };
        let room = (room * config.threads).div_ceil(view.peers.len());
        let is_stale = is_known && behind > TARGET_WAIT
            || behind > 3 * TARGET_WAIT && was_unanswered(sender)
            || behind > LONGEST_WAIT && lane.is_some();
        let ruling = match lane {
            _ if is_flooded && is_stale => Ruling::Surplus,
            Some(lane) if is_flooded && home.throttle.holds_its_part(lane, account, room) => {
                Ruling::Surplus
            }
            Some(lane) => {
                door.note_narrowed(lane, now);
                self.narrowed = Some((home.throttle.clone(), lane));
                Ruling::Wait
            }
            None => Ruling::Begin,
        };
        if body.is_some() {
            if !is_retry && (is_flooded || lane.is_some()) {
                self.traces = [request, Some(sender), lane.and(Some(held_sender))];
            }
            self.arrival = Some(Arrival { is_retry, ..Arrival::at(now) });
        }
        ruling
    }

    /// Queues for a place, and charges the account for the `bytes` that the host keeps meanwhile.
    /// If it cannot spare those, the request is not held, and must wait for memory in a task.
    pub fn hold(&mut self, account: &Account, bytes: usize) {
        let (Some(door), Some((throttle, lane))) = (&self.door, &self.narrowed) else {
            return;
        };
        let holder = door.memory.holder(account);
        if holder.can_spare(bytes) {
            let queued = throttle.join(&door.cluster.tasks, *lane, account, false);
            self.held = Some((queued, holder.charge(Use::Requests, bytes)));
        }
    }

    /// Ready once it is held no longer. Its place is one that others want, so it must then begin at once.
    pub fn poll_place(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let (Some((queued, _)), Some(arrival)) = (&mut self.held, &mut self.arrival) {
            arrival.place = ready!(queued.poll_unpin(context)).ok();
            self.held = None;
        }
        Poll::Ready(())
    }

    /// See [`Arrival::unless_it_waits`].
    pub fn unless_it_waits<T>(
        &mut self,
        work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = T> {
        self.held = None;
        Arrival::unless_it_waits(self.arrival.as_mut(), work)
    }

    /// For when the request is given to the node. `None` if nothing has happened at the door.
    pub fn take_arrival(&mut self) -> Option<Arrival> {
        self.held = None;
        self.arrival.take()
    }

    /// The node has answered, and the client was still waiting.
    pub fn end(mut self) {
        self.door = None;
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let Some(door) = &self.door else { return };
        self.traces.into_iter().flatten().for_each(|hash| door.note_unanswered(hash));
        let now = door.cluster.tasks.now();
        if door.waste.lock().add(door.cluster.config.threads, now) {
            door.note_overload(now);
            door.flood.renew(now);
        } else if self.narrowed.is_some() {
            // Or the retries would be forgotten while they still wait, and all be let through at once.
            door.note_overload(now);
        }
    }
}

impl Arrival {
    pub(super) fn at(at: Instant) -> Self {
        Self { at, is_retry: false, place: None }
    }

    /// Keeps a request's place through `work`, unless that waits. One tenant's wait for memory, or for
    /// its rate, must not fill a window that others share.
    pub(super) fn unless_it_waits<T>(
        mut arrival: Option<&mut Self>,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = T> {
        poll_fn(move |context| {
            let polled = work.as_mut().poll(context);
            if let Some(arrival) = arrival.take().filter(|_| polled.is_pending()) {
                arrival.place = None;
            }
            polled
        })
    }
}

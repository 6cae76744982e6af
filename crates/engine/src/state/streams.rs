//! A database's requests in flight, and its streams that hold a connection.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use roost_format::{PAGE_BYTES, Tenant, TermId, TxId};
use roost_memory::{Charge, Holder, Reclaimable, Use};
use tokio::sync::oneshot;

use crate::error::{BadRequest, ExecuteError};
use crate::limits::Limits;
use crate::pages::Footprint;
use crate::request::baton::StreamId;
use crate::request::{Owes, RequestId};
use crate::vfs::Connection;

/// How many ended streams are remembered. Forgetting one is safe: if its last request wrote, the
/// node has the reply, and if not, a repeat is rightly told that nothing was committed.
const MAX_ENDED: usize = 32;
const MAX_REMEMBERED_REPLY_BYTES: usize = 512 << 10;
/// See [`Held::excused_until`].
const LONGEST_EXCUSE: Duration = Duration::from_secs(1);

/// What a repeat of a request is told.
#[derive(Clone)]
pub struct Answer {
    pub reply: Bytes,
    pub saw: Option<TxId>,
    pub shown: Option<TxId>,
    pub is_lost: bool,
    pub owes: Owes,
}

/// A stream's latest request.
pub struct Latest {
    pub request: RequestId,
    pub answer: Answer,
    pub ended: Duration,
    pub ended_transaction: bool,
    /// How many copies of the answer have yet to be sent. Until then its client cannot go on.
    pub withheld: usize,
    pub was_sent: bool,
}

pub struct Held {
    pub opened_by: RequestId,
    /// [Whose](crate::Caller::to_bytes) it is.
    pub caller: [u8; 17],
    /// That of the only baton which continues the stream.
    pub sequence: u64,
    pub transaction_began: Option<Duration>,
    pub is_of_rust_client: bool,
    /// The [door](crate::Request::note_door) of its latest request.
    pub door: Option<TermId>,
    pub has_temp_objects: bool,
    /// Its token is.
    pub is_read_only: bool,
    /// `None` while a request has it.
    pub connection: Option<Connection>,
    pub latest: Latest,
    /// Once a reply has left, its client has as long as the request took before it counts as idle for
    /// a [reservation](crate::pages::Habits).
    pub excused_until: Duration,
    /// For the pages that it keeps in memory after others have written.
    pub snapshot: Charge,
}

impl Held {
    fn tenant(&self) -> &Tenant {
        &self.snapshot.holder().account().tenant
    }

    fn idle_for(&self, now: Duration) -> Option<Duration> {
        let since = if self.latest.withheld > 0 { now } else { self.latest.ended };
        self.connection.is_some().then(|| now.saturating_sub(since))
    }

    /// Its connection, if that has the writer's turn and waits for nobody but its client.
    fn idle_writer(&self, now: Duration) -> Option<&Connection> {
        let Latest { withheld, was_sent, ended, .. } = self.latest;
        let is_leaving = withheld > 0 || !was_sent && now < ended + LONGEST_EXCUSE;
        (self.connection.as_ref())
            .filter(|it| !is_leaving && now >= self.excused_until && it.context().view.has_turn())
    }

    fn has_expired(&self, now: Duration, limits: &Limits) -> bool {
        self.idle_for(now).is_some_and(|idle| match self.transaction_began {
            Some(began) => {
                idle >= limits.transaction_idle || now >= began + limits.transaction_time
            }
            None => idle >= limits.temp_idle,
        })
    }
}

/// What is known of a request.
pub enum Found {
    InFlight(oneshot::Receiver<Answer>),
    Answered(Answer),
    /// It is new, and this is its stream's connection if the stream has one.
    New(Option<Connection>),
}

#[derive(Default)]
pub struct Streams {
    /// Each with its repeats, which wait for its answer.
    in_flight: BTreeMap<RequestId, Vec<oneshot::Sender<Answer>>>,
    held: BTreeMap<StreamId, Held>,
    ended: VecDeque<(StreamId, Latest, Charge)>,
    /// The requests that opened the latest streams to end with a commit, and when those ended.
    committed: VecDeque<(RequestId, Duration)>,
    /// The latest that were ended for their memory, so that their clients can be told why.
    reclaimed: VecDeque<StreamId>,
}

impl Streams {
    /// `stream` is the held stream that the baton names, and the baton's sequence number. A new
    /// request is in flight from now until [`Self::land`].
    pub fn admit(
        &mut self,
        request: RequestId,
        stream: Option<(StreamId, u64)>,
        now: Duration,
        limits: &Limits,
    ) -> Result<Found, ExecuteError> {
        if let Some(repeats) = self.in_flight.get_mut(&request) {
            let (sender, receiver) = oneshot::channel();
            repeats.retain(|repeat| !repeat.is_closed());
            repeats.push(sender);
            return Ok(Found::InFlight(receiver));
        }
        if let Some(answer) = self.answer_again(request, now) {
            return Ok(Found::Answered(answer));
        }
        let found = match stream {
            Some((id, sequence)) => self.resume(request, id, sequence, now, limits)?,
            None => self.start(request)?,
        };
        if let Found::New(_) = found {
            self.in_flight.insert(request, Vec::new());
        }
        Ok(found)
    }

    pub fn is_held_for_another(&self, stream: StreamId, caller: [u8; 17]) -> bool {
        self.held.get(&stream).is_some_and(|held| held.caller != caller)
    }

    /// Returns the stream if no request has it and `is_abandoned` says so of its sequence number. It is to
    /// be closed outside the database's lock.
    pub fn abandon(&mut self, id: StreamId, is_abandoned: impl Fn(u64) -> bool) -> Option<Held> {
        self.held.get(&id).filter(|it| it.connection.is_some() && is_abandoned(it.sequence))?;
        self.held.remove(&id)
    }

    /// If libSQL's Rust client has a transaction open on the stream.
    pub fn door_of(&self, id: StreamId) -> Option<TermId> {
        let held = self.held.get(&id)?;
        held.door.filter(|_| held.is_of_rust_client && held.transaction_began.is_some())
    }

    /// For a repeat of a held stream's latest request. Its client may only now get the baton, so
    /// the stream's idle time begins anew.
    pub fn answer_again(&mut self, request: RequestId, now: Duration) -> Option<Answer> {
        let latest = self.latest(request)?;
        latest.ended = now;
        Some(latest.answer.clone())
    }

    /// If the request is a held stream's latest.
    pub fn latest(&mut self, request: RequestId) -> Option<&mut Latest> {
        self.held.values_mut().map(|held| &mut held.latest).find(|it| it.request == request)
    }

    /// A copy of the request that `arrived` then has had its answer, or has given up.
    pub fn note_sent(&mut self, request: RequestId, arrived: Duration, now: Duration) {
        let Some(held) = self.held.values_mut().find(|it| it.latest.request == request) else {
            return;
        };
        held.latest.withheld = held.latest.withheld.saturating_sub(1);
        (held.latest.ended, held.latest.was_sent) = (now, true);
        let excuse = now.saturating_sub(arrived).min(LONGEST_EXCUSE);
        held.excused_until = held.excused_until.max(now + excuse);
    }

    /// With no answer, one of the request's repeats runs in its place.
    pub fn land(&mut self, request: RequestId, answer: Option<&Answer>) {
        let repeats = self.in_flight.remove(&request).unwrap_or_default();
        for (repeat, answer) in repeats.into_iter().zip(answer.into_iter().cycle()) {
            // A repeat that has been dropped needs no answer.
            let _ = repeat.send(answer.clone());
        }
    }

    /// For one more stream of `tenant`'s. When the table is full, the tenant that holds the most is
    /// refused, or loses its idlest stream. That is returned, to be closed outside the database's lock.
    pub fn make_room(
        &mut self,
        tenant: &Tenant,
        read_only: bool,
        limits: &Limits,
    ) -> Result<Option<Held>, ExecuteError> {
        let mut counts = BTreeMap::<&Tenant, usize>::new();
        self.held.values().for_each(|held| *counts.entry(held.tenant()).or_default() += 1);
        let (own, room) =
            (counts.get(tenant).copied().unwrap_or(0), limits.held_streams_per_database);
        // Readers leave half the room, or they could keep their tenant's writers from opening a transaction.
        if read_only && own >= room.div_ceil(2) {
            return Err(ExecuteError::Busy);
        }
        if self.held.len() < room {
            return Ok(None);
        }
        // Nor may the readers of many tenants together keep a writer out.
        let readers = self.held.values().filter(|held| held.is_read_only).count();
        let ends_a_reader = !read_only && readers > room.div_ceil(2);
        let idle = (self.held.iter())
            .filter(|(_, held)| held.connection.is_some() && (held.is_read_only || !ends_a_reader));
        let ranked =
            idle.map(|(&id, held)| (counts[held.tenant()], Reverse(held.latest.ended), id));
        match ranked.max() {
            Some((count, _, id)) if ends_a_reader || count > own + 1 => Ok(self.held.remove(&id)),
            _ => Err(ExecuteError::Busy),
        }
    }

    pub fn hold(&mut self, id: StreamId, held: Held) {
        self.held.insert(id, held);
    }

    pub fn remove(&mut self, id: StreamId) -> Option<Held> {
        self.held.remove(&id)
    }

    /// Keeps the last answer of a stream that no longer holds a connection, if there is room.
    pub fn remember(&mut self, id: StreamId, latest: Latest, holder: &Holder) {
        if latest.answer.reply.len() > MAX_REMEMBERED_REPLY_BYTES {
            return;
        }
        let Ok(memory) = holder.try_charge(Use::Writes, latest.answer.reply.len()) else { return };
        if self.ended.len() == MAX_ENDED {
            self.ended.pop_front();
        }
        self.ended.push_back((id, latest, memory));
    }

    /// For a stream that has ended with a commit. Any other may be begun again under the same key.
    pub fn note_commit(&mut self, opened_by: RequestId, now: Duration) {
        self.committed.truncate(MAX_ENDED - 1);
        self.committed.push_front((opened_by, now));
    }

    pub fn idle(&self, now: Duration) -> Vec<(StreamId, Reclaimable)> {
        let offer = |(&id, held): (&StreamId, &Held)| {
            let context = held.connection.as_ref()?.context();
            let kept = context.kept_memory.as_ref()?;
            let (holder, bytes) = (kept.holder().clone(), kept.bytes() + held.snapshot.bytes());
            Some((id, Reclaimable { holder, bytes, idle: held.idle_for(now)?, is_promised: false }))
        };
        self.held.iter().filter_map(offer).collect()
    }

    /// Returns the stream, to be closed outside the database's lock.
    pub fn reclaim(&mut self, id: StreamId) -> Option<Held> {
        self.held.get(&id)?.connection.as_ref()?;
        self.reclaimed.truncate(MAX_ENDED - 1);
        self.reclaimed.push_front(id);
        self.held.remove(&id)
    }

    pub fn was_reclaimed(&self, id: StreamId) -> bool {
        self.reclaimed.contains(&id)
    }

    pub fn has_open_transactions(&self) -> bool {
        self.held.values().any(|held| held.transaction_began.is_some())
    }

    /// Whether an interactive transaction has the writer's turn. Of one that is running, that is not known.
    pub fn may_have_the_turn(&self) -> bool {
        self.held.values().any(|held| {
            held.transaction_began.is_some()
                && held.connection.as_ref().is_none_or(|idle| idle.context().view.has_turn())
        })
    }

    pub fn has_idle_writer(&self, now: Duration) -> bool {
        self.held.values().any(|held| held.idle_writer(now).is_some())
    }

    pub fn end_idle_reservation(&mut self, now: Duration) {
        if let Some(idle) = self.held.values().find_map(|held| held.idle_writer(now)) {
            idle.context().view.end_reservation();
        }
    }

    pub fn has_temp_objects(&self) -> bool {
        self.held.values().any(|held| held.has_temp_objects)
    }

    /// Returns what expired, to be closed outside the database's lock.
    pub fn expire(&mut self, now: Duration, limits: &Limits) -> Vec<Held> {
        self.ended.retain(|(_, latest, _)| now < latest.ended + limits.transaction_idle);
        self.committed.retain(|&(_, ended)| now < ended + limits.transaction_idle);
        self.remove_where(|held| held.has_expired(now, limits))
    }

    /// As [`Self::expire`], for the oldest readers, while snapshots keep too many pages in memory
    /// that the database at `head` has no more use for. The others are charged for what they keep.
    pub fn evict_old_readers(&mut self, head: Footprint, limits: &Limits) -> Vec<Held> {
        let footprint = |held: &Held| held.connection.as_ref()?.context().view.footprint();
        let is_old = |footprint: &Footprint| footprint.pages_written < head.pages_written;
        let readers = self.held.values_mut();
        let readers = readers.filter_map(|held| Some((footprint(held).filter(is_old)?, held)));
        let mut readers = Vec::from_iter(readers);
        readers.sort_unstable_by_key(|&(footprint, _)| footprint);
        let old = Vec::from_iter(readers.iter().map(|&(footprint, _)| footprint));
        for (at, (_, reader)) in readers.iter_mut().enumerate() {
            let added = Footprint::pages(&old[..=at]) - Footprint::pages(&old[..at]);
            reader.snapshot.resize(added as usize * PAGE_BYTES);
        }
        let max_pages = (limits.snapshot_bytes_per_database / PAGE_BYTES) as u64;
        let mut by_tenant = BTreeMap::<Tenant, Vec<Footprint>>::new();
        for (footprint, reader) in readers {
            by_tenant.entry(reader.tenant().clone()).or_default().push(footprint);
        }
        self.remove_where(|held| {
            let (Some(own), Some(all)) = (footprint(held), by_tenant.get(held.tenant())) else {
                return false;
            };
            Footprint::pages(&all[all.partition_point(|&other| other < own)..]) > max_pages
        })
    }

    /// As [`Self::expire`], for the stream that a waiting writer is held up by.
    pub fn evict_idle_writer(&mut self, now: Duration, limits: &Limits) -> Vec<Held> {
        self.remove_where(|held| {
            held.idle_for(now).is_some_and(|idle| idle >= limits.blocking_transaction_idle)
                && held.connection.as_ref().is_some_and(|idle| idle.context().view.has_turn())
        })
    }

    fn remove_where(&mut self, doomed: impl Fn(&Held) -> bool) -> Vec<Held> {
        self.held.extract_if(.., |_, held| doomed(held)).map(|(_, held)| held).collect()
    }

    fn start(&self, request: RequestId) -> Result<Found, ExecuteError> {
        // The client has had its reply and gone on, so nobody waits for this late copy. If it ran,
        // it could keep the writer's turn until it was evicted.
        let is_late = self.held.values().any(|held| held.opened_by == request)
            || self.committed.iter().any(|&(opened_by, _)| opened_by == request);
        if is_late { Err(ExecuteError::Busy) } else { Ok(Found::New(None)) }
    }

    fn resume(
        &mut self,
        request: RequestId,
        id: StreamId,
        sequence: u64,
        now: Duration,
        limits: &Limits,
    ) -> Result<Found, BadRequest> {
        let latest = match self.held.get_mut(&id) {
            Some(held) if held.sequence == sequence && held.has_expired(now, limits) => {
                self.held.remove(&id);
                return Ok(Found::New(None));
            }
            Some(held) if held.sequence == sequence && held.connection.is_some() => {
                return Ok(Found::New(held.connection.take()));
            }
            Some(held) => &held.latest,
            None => match self.ended.iter().find(|(ended, ..)| *ended == id) {
                Some((_, latest, _)) => latest,
                None => return Ok(Found::New(None)),
            },
        };
        // The body has the baton, so a COMMIT that is sent again is known by that, under any key.
        let is_same_end = latest.ended_transaction && latest.request.body_hash == request.body_hash;
        if latest.request == request || is_same_end {
            return Ok(Found::Answered(latest.answer.clone()));
        }
        // This must not pass for a lost transaction: the baton's first use may have committed.
        Err(BadRequest {
            code: "BATON_REUSED",
            message: "this baton has been used already; send the one from the latest reply, or \
                repeat the request with its Idempotency-Key"
                .to_owned(),
        })
    }
}

//! The owner's side of a term's log: what goes into which slot, and what that proves.
//!
//! Segments leave at a steady pace without waiting for each other, and each also carries some earlier
//! records that are not yet known to have landed. A commit thus waits for the fastest of several
//! writes, and a write that stalls or fails delays it little. [`pace`] decides how often, and which.
//!
//! Slots go round a [`Ring`]. One may be used only once the published watermark has passed the slot
//! whose place it takes.

mod pace;

use std::collections::{BTreeMap, VecDeque};
use std::slice;
use std::time::Duration;

use roost_breaks::broken;
use roost_format::bundle::Segment;
use roost_format::{DatabaseName, LogRecord, Ring, Slot};
use rustc_hash::FxHashSet;

pub use self::pace::SLOWEST_GAP;
use self::pace::{Pace, USUAL_GAP};
use crate::Instant;
use crate::beat::{Beat, Tempo};
use crate::health::Wait;
use crate::progress::{ProgressClock, Reading};
use crate::read_lease::max_age;
use crate::scheduler::bucket::LinkState;

/// The owner never uses a slot more than this far past the newest that it knows has landed, so a
/// sealer knows when it has taken every slot that could still be used.
pub const WINDOW: u64 = 32;

/// A node that fences a log without its record takes the ring to have this size, so it cannot grow within
/// a format. A log that is faster than it allows has its watermark published more often instead.
pub const RING: Ring = Ring::of(512);

/// As much of a ring as its owner may fill. A window is kept clear, because an earlier build that fences
/// a log without its record sets nothing aside. The smaller rings of tests cannot spare one.
pub fn fillable(ring: Ring) -> Ring {
    if ring.cells() < RING.cells() { ring } else { Ring::of((ring.cells() - WINDOW) as u16) }
}

/// Each segment names this many of those before it.
const WITNESSED: usize = 16;

/// The longest that a sealer waits after seeing the newest segment.
pub const READ_LEASE_OUTLASTED: Duration = Duration::from_secs(2);
/// The longest read lease. The difference is for clocks that run at different rates.
pub const READ_LEASE: Duration = Duration::from_millis(1800);
/// A busy log has its next read lease long before this, so it asks for less, and is sealed sooner.
pub const READ_LEASE_WHEN_BUSY: Duration = Duration::from_millis(900);

/// A read lease that has had this much of its time is renewed by an empty segment, which no load can
/// make slow, and that is tried again at the interval.
const HEARTBEAT_NINTHS: u32 = 4;
const HEARTBEAT_RETRY: Duration = Duration::from_millis(250);

/// The most that a segment holds of copies that are not overdue.
const CARRIED_BYTES: usize = 1 << 20;
/// Riders are rationed so that the room that the tail has left would last until the next renewal of the lease.
const TAIL_ROOM_LASTS: Duration = Duration::from_secs(1);
/// A write that has taken this long is taken for lost, and its copies count as in flight no more.
const GIVEN_UP: Duration = Duration::from_secs(3);
const SEGMENT_BYTES: usize = 4 << 20;
/// A record is overdue after a slow round trip, and the time that its copies' bytes need at this speed.
const RESEND_BYTES_PER_S: f64 = 20e6;

/// The gap is at least this part of the time for which segments have been leaving with none of them
/// landing. So a bucket that slows down gets about so many at a time, and one that stalls ever fewer.
const SEGMENTS_IN_FLIGHT: u32 = 12;

/// What a commit's client has already waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waited {
    Nothing,
    /// An earlier step of its transaction, for this long.
    Step(Duration),
    /// Its database's wake.
    Claim,
}

/// `T` is the caller's tag on a record, handed back when the record is durable.
pub struct Log<T> {
    ring: Ring,
    /// The published watermark, and when it was last published.
    watermark: (Slot, Instant),
    /// See [`Self::stop_before`].
    unfilled: Option<Slot>,
    /// The latest slots that were the first to land some record.
    witnessed: VecDeque<Slot>,
    /// In order of appending.
    pending: Vec<Pending<T>>,
    next_sequence: u64,
    /// Sent, and not known to have landed.
    flights: BTreeMap<Slot, Flight>,
    next_slot: Slot,
    /// One past the newest slot that is known to have landed.
    landed_to: Slot,
    /// A read that trusts no clock waits until `landed_to` has come this far.
    wanted_to: Slot,
    /// When the newest segment that landed was first sent.
    read_lease: Option<Instant>,
    /// When the read lease ends.
    lease_expiry: Instant,
    /// The same for the newest segment that was sent.
    stated_expiry: Instant,
    last_sent: Option<Instant>,
    last_heartbeat: Option<Instant>,
    /// For how much of a [`READ_LEASE`] this node answers. It is all of it, unless the node's lease is short.
    usable_lease: Duration,
    progress: ProgressClock,
    link: LinkState,
    pace: Pace,
    beat: Beat,
    /// The bytes of copies in each slot from the watermark on that has any, and their sum. A seal has to
    /// read them all, so the sum has a limit.
    tail_copies: VecDeque<(Slot, usize)>,
    tail_copy_bytes: usize,
}

struct Pending<T> {
    sequence: u64,
    record: LogRecord,
    tag: T,
    sends: u32,
    /// How many of those have not failed.
    live_sends: u32,
    first_sent: Option<Instant>,
    last_sent: Instant,
    resend_at: Instant,
    /// It is in the bucket, but an earlier record of its database is not.
    landed: bool,
}

struct Flight {
    first_sent: Instant,
    last_sent: Instant,
    sequences: Vec<u64>,
    segment: Segment,
    copy_bytes: usize,
    writes_under_way: u32,
}

impl Flight {
    fn holds<T>(&self, pending: &Pending<T>) -> bool {
        self.sequences.binary_search(&pending.sequence).is_ok()
    }
}

#[derive(Debug)]
pub enum Step {
    /// Write this, and report with `handle_landed` or `handle_failed`.
    Send(Segment),
    /// Nothing can be sent before then.
    Pace(Instant),
    /// Nothing is due before then, but something new could go at once.
    Idle(Instant),
}

impl<T> Log<T> {
    pub fn new(ring: Ring, now: Instant) -> Self {
        assert!(
            ring.cells() > WINDOW,
            "a full ring must leave a landed slot for the watermark to pass"
        );
        Self {
            ring,
            watermark: (Slot(0), now),
            unfilled: None,
            witnessed: VecDeque::new(),
            pending: Vec::new(),
            next_sequence: 0,
            flights: BTreeMap::new(),
            next_slot: Slot(0),
            landed_to: Slot(0),
            wanted_to: Slot(0),
            read_lease: None,
            lease_expiry: now,
            stated_expiry: now,
            last_sent: None,
            last_heartbeat: None,
            usable_lease: READ_LEASE,
            progress: ProgressClock::default(),
            link: LinkState::default(),
            pace: Pace::new(None),
            beat: Beat::default(),
            tail_copies: VecDeque::new(),
            tail_copy_bytes: 0,
        }
    }

    /// The slots before `first` count as landed and packed, but give no read lease.
    pub fn beginning_at(self, first: Slot) -> Self {
        Self { watermark: (first, self.watermark.1), next_slot: first, landed_to: first, ..self }
    }

    /// Has the log make the fewest writes with which 99 commits in 100 take no longer than `target`.
    pub fn aiming_at(self, target: Option<Duration>) -> Self {
        Self { pace: Pace::new(target), ..self }
    }

    /// Times the heartbeats for a node that must stop answering within `period` of being cut off.
    pub fn leased_for(self, period: Duration) -> Self {
        Self { usable_lease: READ_LEASE.min(max_age(period)), ..self }
    }

    /// A database's records must be appended in order.
    pub fn append(&mut self, record: LogRecord, tag: T) {
        self.pending.push(Pending {
            sequence: self.next_sequence,
            record,
            tag,
            sends: 0,
            live_sends: 0,
            first_sent: None,
            last_sent: Instant::default(),
            resend_at: Instant::default(),
            landed: false,
        });
        self.next_sequence += 1;
        self.pace.count_commit();
    }

    /// Tells the [`Beat`] of the record that has just been appended. True if the log should be polled again at once.
    pub fn handle_arrival(&mut self, now: Instant, waited: Waited) -> bool {
        let before = if let Waited::Step(time) = waited { time } else { Duration::ZERO };
        self.beat.handle_arrival(now, before) | (waited == Waited::Claim && self.beat.hurry())
    }

    /// Asks for a segment that is first sent after now. It has landed once `landed_to` reaches the result.
    pub fn want_segment(&mut self) -> Slot {
        self.want_landed_to(self.next_slot.next());
        self.wanted_to
    }

    /// Has segments sent, at the log's usual pace, until `landed_to` reaches `slot`.
    pub fn want_landed_to(&mut self, slot: Slot) {
        self.wanted_to = self.wanted_to.max(slot);
    }

    /// `budget_gap` is the least time between segments that the scheduler allows.
    pub fn poll(&mut self, now: Instant, budget_gap: Duration) -> Step {
        self.pace.budget_gap = budget_gap;
        let caution = self.caution(now).min(SLOWEST_GAP);
        let least_gap = budget_gap.max(caution);
        let gap = if self.is_quiet() { self.pace.gap_when_quiet() } else { self.pace.gap() };
        // Without a read lease a log tries as often as a busy one that has no target, since its watchers
        // now count its silence.
        let has_lapsed = self.read_lease.is_some_and(|sent| now - sent >= READ_LEASE);
        let gap = if has_lapsed { gap.min(USUAL_GAP) } else { gap }.max(least_gap);
        let after = |last: Option<Instant>, wait| last.map_or(now, |last| last + wait);
        let next_beat = after(self.last_sent, gap);

        if self.next_slot.0 >= self.landed_to.0 + WINDOW {
            return if now < next_beat { Step::Pace(next_beat) } else { self.resend(now) };
        }
        if self.room() == 0 {
            return Step::Pace(now + gap.max(HEARTBEAT_RETRY));
        }
        // Under a short lease, heartbeats leave sooner by what the node may not use, so that they have
        // as long to land. Where they cannot, more of them are under way.
        let (usable, unusable) = (self.usable_lease, READ_LEASE - self.usable_lease);
        let heartbeat_gap =
            HEARTBEAT_RETRY.mul_f64(usable.div_duration_f64(READ_LEASE)).max(least_gap * 2);
        let stale = self.read_lease.map_or(now, |sent| {
            sent + (renewal_due(sent, self.lease_expiry - sent) - sent).saturating_sub(unusable)
        });
        let heartbeat = stale.max(after(self.last_heartbeat, heartbeat_gap));
        if now >= heartbeat {
            self.last_heartbeat = Some(now);
            return self.send(&[], now);
        }
        let is_wanted = self.landed_to < self.wanted_to || has_lapsed;
        if self.pending.is_empty() && !is_wanted {
            return Step::Idle(heartbeat);
        }
        let (last_sent, usual_wait) = (self.last_sent.unwrap_or(now), self.usual_wait());
        let planned = self.beat.plan(Tempo { last_sent, gap, least_gap: caution, usual_wait });
        let next_beat = after(self.last_sent, planned.max(caution));
        if now < next_beat {
            return Step::Pace(next_beat);
        }
        let chosen = self.choose(now);
        if is_wanted || chosen.iter().any(|&index| self.needs_segment(&self.pending[index], now)) {
            // A timer that fires a little late must not slow the pace.
            let sent = if now - next_beat < gap / 2 { next_beat } else { now };
            let last = self.last_sent.replace(sent);
            self.beat.handle_sent(last.map_or(gap, |last| sent - last));
            return self.send(&chosen, now);
        }
        Step::Idle(heartbeat.min(now + gap))
    }

    /// Returns the records that this makes durable, in order: those that have landed, as have all
    /// earlier ones of their database.
    pub fn handle_landed(&mut self, slot: Slot, now: Instant) -> Vec<(LogRecord, T)> {
        let Some(flight) = self.flights.remove(&slot) else { return Vec::new() };
        self.landed_to = self.landed_to.max(slot.next());
        self.read_lease = self.read_lease.max(Some(flight.first_sent));
        let duration = Duration::from_millis(flight.segment.read_lease_ms.into());
        self.lease_expiry = self.lease_expiry.max(flight.first_sent + duration);
        self.pace.record(flight.first_sent, now - flight.first_sent, self.link.round_trip);
        self.progress.handle_landed(slot, flight.first_sent, now);
        self.forget_needless_flights();

        if self.pending.iter().any(|pending| !pending.landed && flight.holds(pending)) {
            if self.witnessed.len() == WITNESSED {
                self.witnessed.pop_front();
            }
            self.witnessed.push_back(slot);
        }
        let mut held_up: FxHashSet<DatabaseName> = FxHashSet::default();
        let durable = self.pending.extract_if(.., |pending| {
            pending.landed |= flight.holds(pending);
            if !pending.landed && !broken!(DurableOutOfOrder) {
                held_up.insert(pending.record.name.clone());
            }
            pending.landed && !held_up.contains(&pending.record.name)
        });
        durable.map(|pending| (pending.record, pending.tag)).collect()
    }

    /// The write was refused, or its outcome is unknown. The slot is left as it is, and its records
    /// go again in a later one.
    pub fn handle_failed(&mut self, slot: Slot) {
        let Some(flight) = self.flights.get_mut(&slot) else { return };
        flight.writes_under_way -= 1;
        for pending in &mut self.pending {
            if flight.holds(pending) {
                pending.live_sends = pending.live_sends.saturating_sub(1);
            }
        }
        self.forget_needless_flights();
    }

    /// The term's record now has packs with all that was appended while `next_slot` was below `watermark`.
    pub fn handle_published(&mut self, watermark: Slot, now: Instant) {
        assert!(
            (self.watermark.0..=self.landed_to).contains(&watermark),
            "the watermark follows what has landed"
        );
        self.watermark = (watermark, now);
        while let Some((_, bytes)) = self.tail_copies.pop_front_if(|(slot, _)| *slot < watermark) {
            self.tail_copy_bytes -= bytes;
        }
    }

    /// For a young log, whose published record vouches for the placeholders of the slots before this one only.
    pub fn stop_before(&mut self, unfilled: Option<Slot>, now: Instant) {
        (self.unfilled, self.watermark.1) = (unfilled, now);
    }

    /// Takes note of how the bucket has been doing lately.
    pub fn set_link(&mut self, link: LinkState) {
        self.link = link;
    }

    /// The slots that may be used before the term's record has to be written again.
    pub fn room(&self) -> u64 {
        let end = self.ring.end(self.watermark.0);
        self.unfilled.map_or(end, |unfilled| unfilled.min(end)).0 - self.next_slot.0
    }

    /// The last slot that the log may use as things stand, unless it has. Every seal takes it, and this
    /// log is the least likely to do so while a [peek](crate::peeks) at it is on its way.
    pub fn last_usable_slot(&self) -> Option<Slot> {
        let window = WINDOW + u64::from(broken!(APeekLooksPastTheWindow));
        let end = (self.landed_to.0 + window).min(self.next_slot.0 + self.room());
        (end > self.next_slot.0).then(|| Slot(end - 1))
    }

    /// Whether a third of the ring has landed since `cut`, where the last pack ended. A watermark is then
    /// due before its usual time, or the log would run short of slots.
    pub fn has_outrun(&self, cut: Slot) -> bool {
        self.landed_to.0 >= cut.0 + self.ring.cells() / 3
    }

    /// Whether the newest segment has landed. Older writes may still be under way, but nothing waits for them.
    pub fn is_quiet(&self) -> bool {
        self.landed_to == self.next_slot
    }

    /// The time between segments while the log is busy and the bucket is well.
    pub fn gap(&self) -> Duration {
        self.pace.gap()
    }

    /// About how long a commit waits for a busy log.
    pub fn usual_wait(&self) -> Duration {
        self.pace.usual_wait()
    }

    /// Whether the log has a target that it cannot meet, on this bucket and within the budget.
    pub fn misses_target(&self) -> bool {
        self.pace.misses_target()
    }

    /// The one that has been published.
    pub fn watermark(&self) -> Slot {
        self.watermark.0
    }

    pub fn next_slot(&self) -> Slot {
        self.next_slot
    }

    pub fn landed_to(&self) -> Slot {
        self.landed_to
    }

    /// The term's seal was not complete at this time.
    pub fn read_lease(&self) -> Option<Instant> {
        self.read_lease
    }

    /// No seal can end before this time.
    pub fn lease_expiry(&self) -> Instant {
        self.lease_expiry
    }

    pub fn is_all_durable(&self) -> bool {
        self.pending.is_empty()
    }

    /// The oldest commit that has been sent and has not landed, or else the oldest segment that
    /// would renew the read lease.
    pub fn oldest_wait(&self) -> Option<Wait> {
        let bytes_of =
            |records: &[LogRecord]| records.iter().map(|it| it.stored_bytes() as u64).sum();
        let commit = self.pending.iter().find(|pending| !pending.landed).and_then(|oldest| {
            let latest = self.flights.values().rfind(|flight| flight.holds(oldest));
            let records = latest.map_or(slice::from_ref(&oldest.record), |it| &it.segment.records);
            let has_failed = oldest.live_sends < oldest.sends;
            Some(Wait { since: oldest.first_sent?, bytes: bytes_of(records), has_failed })
        });
        commit.or_else(|| {
            let (_, flight) = self.flights.range(self.landed_to..).next()?;
            let (bytes, has_failed) =
                (bytes_of(&flight.segment.records), flight.writes_under_way == 0);
            Some(Wait { since: flight.first_sent, bytes, has_failed })
        })
    }

    pub fn progress(&self, now: Instant) -> Reading {
        self.progress.read(now)
    }

    /// The least gap while writes do not land, or the watermark is late.
    fn caution(&self, now: Instant) -> Duration {
        let oldest = self.flights.range(self.landed_to..).next().map(|(_, it)| it.first_sent);
        let unanswered = self.last_sent.zip(oldest).map_or(Duration::ZERO, |(last, it)| last - it);
        // A watermark that is late may be as late again, and the slots that are left must last.
        let (room, (_, published)) = (self.room(), self.watermark);
        let is_short = room < self.unfilled.map_or(self.ring.cells() / 2, |_| WINDOW);
        let rationed =
            if is_short { (now - published) / room.max(1) as u32 } else { Duration::ZERO };
        rationed.max(unanswered / SEGMENTS_IN_FLIGHT)
    }

    /// Whether a segment is worth sending for this record alone.
    fn needs_segment(&self, pending: &Pending<T>, now: Instant) -> bool {
        pending.live_sends == 0
            || now >= pending.resend_at
            || self.pace.is_worth_a_segment(pending.sends, now - pending.last_sent)
    }

    /// The indexes of the pending records that the next segment should hold.
    fn choose(&self, now: Instant) -> Vec<usize> {
        let under_way = self.flights.values().filter(|flight| flight.writes_under_way > 0);
        let recent = under_way.filter(|flight| now - flight.last_sent < GIVEN_UP);
        // On a narrow link copies slow everything, which would call for more copies. The window closes
        // then, so slowness means fewer.
        let in_window = self.link.window_bytes.saturating_sub(recent.map(|f| f.copy_bytes).sum());
        let in_tail = self.link.tail_copy_bytes.saturating_sub(self.tail_copy_bytes);
        let copy_room = in_window.min(in_tail);
        // Each segment gets an even part of both. If riders took all that is free, some commits would
        // have many copies and the next none, and those would be the slowest.
        let part = |bytes: usize, time| (bytes as f64 * self.gap().div_duration_f64(time)) as usize;
        let rider_room = part(self.link.window_bytes, self.link.round_trip)
            .min(part(in_tail, TAIL_ROOM_LASTS))
            .min(CARRIED_BYTES);
        let unlanded = || self.pending.iter().enumerate().filter(|(_, it)| !it.landed);
        let is_due = |it: &Pending<T>| it.live_sends == 0 || now >= it.resend_at;
        let may_ride = |it: &Pending<T>| {
            !is_due(it) && self.pace.is_worth_a_ride(it.sends, now - it.last_sent)
        };
        // Where there is no room for all riders, the youngest go, since early copies gain the most.
        let riders = unlanded().rev().filter(|(_, it)| may_ride(it));
        let (mut chosen, mut bytes, mut copy_bytes) = (Vec::new(), 0, 0);
        for (index, pending) in unlanded().filter(|(_, it)| is_due(it)).chain(riders) {
            let size = pending.record.stored_bytes();
            if pending.live_sends > 0 {
                let fits = is_due(pending) || copy_bytes + size <= rider_room;
                if copy_bytes >= copy_room || !fits {
                    continue;
                }
                copy_bytes += size;
            }
            chosen.push(index);
            bytes += size;
            if bytes >= SEGMENT_BYTES {
                break;
            }
        }
        chosen.sort_unstable();
        chosen
    }

    fn send(&mut self, chosen: &[usize], now: Instant) -> Step {
        let slot = self.next_slot;
        self.next_slot = slot.next();
        let records: Vec<_> = chosen.iter().map(|&i| self.pending[i].record.clone()).collect();
        let bytes: usize = records.iter().map(LogRecord::stored_bytes).sum();
        let transfer = Duration::from_secs_f64(bytes as f64 / RESEND_BYTES_PER_S);
        let mut copy_bytes = 0;
        for &index in chosen {
            let pending = &mut self.pending[index];
            copy_bytes += if pending.live_sends > 0 { pending.record.stored_bytes() } else { 0 };
            pending.live_sends += 1;
            pending.sends += 1;
            pending.first_sent.get_or_insert(now);
            pending.last_sent = now;
            // On a narrow bucket, copies that come too soon only slow each other.
            let copies = pending.sends.min(SEGMENTS_IN_FLIGHT);
            pending.resend_at = now + self.link.round_trip + transfer * copies;
        }
        self.tail_copies.extend((copy_bytes > 0).then_some((slot, copy_bytes)));
        self.tail_copy_bytes += copy_bytes;
        let sequences = chosen.iter().map(|&index| self.pending[index].sequence).collect();
        let witnessed = self.witnessed.iter().copied().collect();
        let segment =
            Segment { slot, witnessed, read_lease_ms: self.state_read_lease(now), records };
        let flight = Flight {
            first_sent: now,
            last_sent: now,
            sequences,
            segment: segment.clone(),
            copy_bytes,
            writes_under_way: 1,
        };
        self.flights.insert(slot, flight);
        Step::Send(segment)
    }

    /// For a segment that is first sent now. A sealer goes by the newest segment alone, so none may
    /// run out before an earlier one does.
    fn state_read_lease(&mut self, now: Instant) -> u16 {
        let is_fresh = |sent| now < renewal_due(sent, READ_LEASE_WHEN_BUSY);
        let is_busy = (self.link.round_trip + self.gap()) * 2 <= READ_LEASE_WHEN_BUSY
            && self.read_lease.is_some_and(is_fresh);
        let wanted = if is_busy { READ_LEASE_WHEN_BUSY } else { READ_LEASE };
        let duration = if broken!(TheLeaseIsNotStretched) {
            wanted
        } else {
            wanted.max(self.stated_expiry - now)
        };
        let read_lease_ms = duration.as_nanos().div_ceil(1_000_000);
        self.stated_expiry = now + Duration::from_millis(read_lease_ms as u64);
        read_lease_ms as u16
    }

    /// At the window's end, only a slot that was already used can move it on.
    fn resend(&mut self, now: Instant) -> Step {
        let in_window = self.flights.range_mut(self.landed_to..);
        let (_, flight) = in_window
            .min_by_key(|(_, flight)| flight.last_sent)
            .expect("every slot in the window has a flight");
        flight.last_sent = now;
        flight.writes_under_way += 1;
        let resent = self.pending.iter_mut().filter(|pending| flight.holds(pending));
        resent.for_each(|pending| pending.live_sends += 1);
        self.last_sent = Some(now);
        Step::Send(flight.segment.clone())
    }

    fn forget_needless_flights(&mut self) {
        self.flights.retain(|&slot, flight| slot >= self.landed_to || flight.writes_under_way > 0);
    }
}

fn renewal_due(sent: Instant, duration: Duration) -> Instant {
    sent + duration * HEARTBEAT_NINTHS / 9
}

/// How long a sealer waits after seeing the newest segment, if that states this read lease.
pub fn outlasting(read_lease_ms: u16) -> Duration {
    let read_lease_ms = if broken!(ShortWait) { read_lease_ms / 4 } else { read_lease_ms };
    READ_LEASE_OUTLASTED
        .min(READ_LEASE_OUTLASTED * read_lease_ms.into() / READ_LEASE.as_millis() as u32)
}

#[cfg(test)]
pub(crate) mod tests;

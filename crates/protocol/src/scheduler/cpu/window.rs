//! What a node sends to one owner, and what it holds back: delay-based congestion control.
//!
//! Taking a call costs an owner a good part of serving it. If every retry reached an owner that is
//! behind, they alone would keep it so. A backlog should stand where its requests entered the fleet,
//! which spreads that cost over all nodes, and where it is known at once that a client has gone.
//!
//! Every answer carries [`Feedback`], which says how long the call waited in the owner's fair queue.
//! A wait of over [`TARGET_WAIT`] is *long*. Each call travels in one of three [`Lane`]s, by whether its
//! account or its tenant has just had a long wait, so that those who overload an owner hold up only each other.
//!
//! All three follow one rule. A lane is *open*, and holds nothing back, until most of its calls wait long or a calmer lane holds some.
//! It is then a window, which grows or shrinks so that they wait about the target, as in TCP Vegas.
//! It opens again once it has not been needed for a while. Silence changes nothing while clients wait:
//! a call may be slow for its wake, and a stall of the bucket must not let a backlog loose.
//!
//! A stall of the bucket narrows the lanes too, once it turns many calls away. Otherwise every attempt would travel
//! to an owner that can do nothing with it, and all would want the CPU at once when the stall ended.
//!
//! A request that an overload left unanswered comes back again and again. If each copy had a newcomer's chance,
//! new requests would join the backlog for as long as there was one. So retries have a fourth lane, which is
//! always a window, aims at a shorter wait, and closes while any other holds calls back.
//! It thus takes what the others leave, as LEDBAT does beside TCP.
//!
//! Stalls and hang-ups are also what a failover looks like, when the new owner is idle and its backlog is urgent.
//! So until an answer tells of a long wait for the CPU, all four windows grow quickly, and none gives way.
//!
//! A held call may lose its client at any moment, so a backlog that is old, or that clients are leaving, is
//! served newest first. Newcomers may never stop coming. So a call that has outlasted the attempts of hasty
//! clients is *patient*: it also joins a second queue, which gets a few of the places.

use std::time::Duration;

use roost_format::Tenant;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::backlog::{Backlog, End, Waiter};
use crate::scheduler::shedding::PerSecond;
use crate::scheduler::tuning::cpu::{
    CHEAPEST_CALL, FEWEST_FROM_FLEET, FIRST_WINDOW, LARGEST_CUT, LONGEST_REST, LONGEST_WAIT,
    NARROWED_AFTER, OVERLOAD_MEMORY, PATIENT_PLACE_EVERY, QUICK_GROWTH, RETRIES_TARGET_WAIT, SLICE,
    SMALLEST_SLICE, STALLED_PER_PLACE, TARGET_WAIT,
};

/// What a call met at the owner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Feedback {
    /// For all its turns, and at least [`LONGEST_WAIT`] if it was sent back. In a crowd of newcomers the
    /// first turn comes at once, and only the later ones show that more is begun than ends.
    pub waited: Duration,
    /// Its time on the request threads.
    pub used: Duration,
}

/// Who has had a long wait in the last [`LONGEST_WAIT`], or still has calls held back for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub enum Lane {
    /// Nobody of this tenant. Only a crowd of so many tenants that each is seldom seen twice narrows it.
    Calm,
    /// Another of the tenant's databases.
    BusyTenant,
    BusyAccount,
    /// Anyone's request whose earlier copy went unanswered.
    Retry,
}

pub struct Windows<W> {
    /// When each last had a long wait.
    busy_accounts: FxHashMap<Account, Instant>,
    busy_tenants: FxHashMap<Tenant, Instant>,
    last_swept: Instant,
    last_answer: Instant,
    last_long_wait: Option<Instant>,
    /// When an answer last told of a long wait. Hang-ups and stalls narrow a lane too, but prove no lack of CPU.
    last_short_of_cpu: Option<Instant>,
    /// The calls that a stall of the bucket has turned away.
    stalled: PerSecond,
    /// This node's part of what the whole fleet may always send.
    fewest_places: f64,
    lanes: [Window<W>; 4],
}

struct Window<W> {
    width: Width,
    in_flight: usize,
    backlog: Backlog<Held<W>>,
    /// Each of these calls is in the backlog too.
    patient: Backlog<Held<W>>,
    places_given: u64,
    last_abandoned: Option<Instant>,
    /// No place is given before this. It has no timer: the next call that comes or ends finds the rest over.
    rests_until: Instant,
    /// A moving average of how long a call keeps its place.
    round_trip: Duration,
}

enum Width {
    /// Each long wait adds a strike, and each short one takes one away.
    Open { strikes: u32 },
    /// It was last `needed` when a call had to be held, or waited long.
    Narrowed { places: f64, needed: Instant },
}

struct Held<W> {
    waiter: W,
    since: Instant,
    is_patient: bool,
}

impl<W: Waiter> Waiter for Held<W> {
    fn is_gone(&self) -> bool {
        self.waiter.is_gone()
    }
}

impl<W> Default for Windows<W> {
    fn default() -> Self {
        let (busy_accounts, busy_tenants, last_swept, last_answer, last_long_wait) =
            Default::default();
        let lanes = std::array::from_fn(|lane| {
            let (in_flight, backlog, patient, places_given, last_abandoned) = Default::default();
            let width = match lane == Lane::Retry as usize {
                true => Width::Narrowed { places: FIRST_WINDOW, needed: Instant::default() },
                false => Width::Open { strikes: 0 },
            };
            let (rests_until, round_trip) = Default::default();
            Window {
                width,
                in_flight,
                backlog,
                patient,
                places_given,
                last_abandoned,
                rests_until,
                round_trip,
            }
        });
        let fewest_places = FIRST_WINDOW;
        Self {
            busy_accounts,
            busy_tenants,
            last_swept,
            last_answer,
            last_long_wait,
            last_short_of_cpu: None,
            stalled: PerSecond::default(),
            fewest_places,
            lanes,
        }
    }
}

fn is_recent(time: Instant, now: Instant) -> bool {
    now - time < LONGEST_WAIT
}

impl<W: Waiter> Windows<W> {
    /// Every node has such windows. In a large fleet, a few places in each would be more than the owner can do.
    pub fn handle_fleet_size(&mut self, nodes: usize) {
        self.fewest_places = (FEWEST_FROM_FLEET / nodes as f64).min(FIRST_WINDOW);
    }

    fn lane_of(&mut self, account: &Account, now: Instant) -> Lane {
        if !is_recent(self.last_swept, now) {
            self.last_swept = now;
            self.busy_accounts.retain(|_, since| is_recent(*since, now));
            self.busy_tenants.retain(|_, since| is_recent(*since, now));
            self.busy_accounts.shrink_to_fit();
            self.busy_tenants.shrink_to_fit();
        }
        let is_busy = |since: Option<&Instant>| since.is_some_and(|&it| is_recent(it, now));
        let [_, of_tenants, of_accounts, _] = &self.lanes;
        if is_busy(self.busy_accounts.get(account)) || of_accounts.backlog.has(account) {
            Lane::BusyAccount
        } else if is_busy(self.busy_tenants.get(&account.tenant))
            || [of_tenants, of_accounts].iter().any(|it| it.backlog.has_tenant(&account.tenant))
        {
            Lane::BusyTenant
        } else {
            Lane::Calm
        }
    }

    /// An account with a call held in the calm lane wants more than it gets, so its next must leave that lane to others.
    fn lane_for_arrival(&mut self, account: &Account, now: Instant) -> Lane {
        match self.lane_of(account, now) {
            Lane::Calm if self.lanes[Lane::Calm as usize].backlog.has(account) => Lane::BusyAccount,
            lane => lane,
        }
    }

    /// The account's lane, unless that is open. A call must then be [pushed](Self::push), and wait for a place.
    pub fn narrowed_lane(&mut self, account: &Account, now: Instant) -> Option<Lane> {
        let lane = self.lane_for_arrival(account, now);
        // A call that is sent back makes its account busy, and must not so get past those that are held.
        if self.is_holding_before(lane) {
            self.lanes[lane as usize].narrow(self.fewest_places, now);
        }
        self.lanes[lane as usize].is_narrowed(now).then_some(lane)
    }

    fn is_holding_before(&self, lane: Lane) -> bool {
        self.lanes[..lane as usize].iter().any(|earlier| !earlier.backlog.is_empty())
    }

    /// Whether the account has its equal part of `room` held calls already: by tenant, and then by database.
    pub fn holds_its_part(&mut self, lane: Lane, account: &Account, room: usize) -> bool {
        self.lanes[lane as usize].backlog.has_its_part(account, room)
    }

    /// Whether the owner has just answered a call, and said that it had to wait.
    pub fn is_owner_busy(&self, now: Instant) -> bool {
        self.last_long_wait.is_some_and(|at| is_recent(at, now))
    }

    pub fn push(&mut self, lane: Lane, account: &Account, waiter: W, now: Instant) {
        let held = Held { waiter, since: now, is_patient: false };
        self.lanes[lane as usize].backlog.push(account, End::Back, held);
    }

    /// For a call that has been pushed, and still waits. It takes whichever place it is given first.
    pub fn push_patient(&mut self, lane: Lane, account: &Account, waiter: W, now: Instant) {
        let held = Held { waiter, since: now, is_patient: true };
        self.lanes[lane as usize].patient.push(account, End::Back, held);
    }

    /// Who has a place now. Call it after any change, until it is `None`.
    pub fn next_place(&mut self, now: Instant) -> Option<(W, Lane)> {
        let mut lanes = [Lane::Calm, Lane::BusyTenant, Lane::BusyAccount, Lane::Retry].into_iter();
        lanes.find_map(|lane| {
            loop {
                let (account, held) = self.lanes[lane as usize].next_in_line(now)?;
                // Its account may have had a long wait since, and must then leave this lane to others.
                // A patient call stays, or it would lose its turn.
                match self.lane_of(&account, now) {
                    later if later > lane && !held.is_patient => {
                        self.lanes[later as usize].backlog.push(&account, End::Front, held);
                    }
                    _ => {
                        self.lanes[lane as usize].give_place(&account);
                        return Some((held.waiter, lane));
                    }
                }
            }
        })
    }

    /// A call has kept its place for this `time`.
    pub fn handle_round_trip(&mut self, lane: Lane, time: Duration) {
        let round_trip = &mut self.lanes[lane as usize].round_trip;
        *round_trip = (*round_trip * 7 + time.min(LONGEST_WAIT)) / 8;
    }

    pub fn handle_place_freed(&mut self, lane: Lane) {
        self.lanes[lane as usize].in_flight -= 1;
    }

    /// The client of a call that was made at `began` has left. If clients leave sooner than a call is sent
    /// back, no answer need ever say how long they wait. So this counts as a long wait, if the owner has answered
    /// nothing since, or is short of CPU and the call had a `place`. Otherwise it may just have waited for the bucket.
    pub fn handle_abandoned(
        &mut self,
        account: &Account,
        place: Option<Lane>,
        began: Instant,
        now: Instant,
    ) {
        let is_unheard = self.last_answer < began && now - began > TARGET_WAIT;
        let may_have_queued = is_unheard || place.is_some() && self.was_short_of_cpu(now);
        if is_recent(began, now) && may_have_queued && !self.is_stalled(now) {
            let guess = Feedback { waited: LONGEST_WAIT, used: Duration::ZERO };
            self.handle_wait(account, guess, place, now);
        }
    }

    /// For a call that came back because the owner cannot reach the bucket, while this node cannot either.
    pub fn handle_stall(&mut self, place: Option<Lane>, now: Instant) {
        (self.last_answer, self.last_long_wait) = (now, Some(now));
        let are_many = self.stalled.add(now) as f64 > STALLED_PER_PLACE * self.fewest_places + 1.0;
        if are_many || place.is_some() {
            // A window that the owner has borne with ease is kept, or repeated stalls would never let it grow.
            let keeps_windows = !self.was_short_of_cpu(now);
            for lane in &mut self.lanes {
                let places = match lane.width {
                    Width::Narrowed { places, .. } if keeps_windows => places,
                    _ => self.fewest_places.max(1.0),
                };
                lane.width = Width::Narrowed { places, needed: now };
            }
        }
    }

    /// If so, the calls that are held wait for the bucket, and not for the owner's CPU.
    pub fn is_stalled(&self, now: Instant) -> bool {
        self.stalled.has_any_within(3 * LONGEST_WAIT, now)
    }

    /// For a call that the owner has run or sent back, whether or not it had a `place`.
    pub fn handle_feedback(
        &mut self,
        account: &Account,
        feedback: Feedback,
        place: Option<Lane>,
        now: Instant,
    ) {
        self.last_answer = now;
        if feedback.waited > TARGET_WAIT {
            (self.last_long_wait, self.last_short_of_cpu) = (Some(now), Some(now));
        }
        self.handle_wait(account, feedback, place, now);
    }

    /// A place is held until its commit has landed, so on a slow bucket a window that only doubled would keep a
    /// failover's backlog waiting for many seconds beside an idle owner. It grows faster while the owner has shown no
    /// lack of CPU, and could run a whole fleet's windows of such calls without sending any back.
    fn may_grow_quickly(
        &self,
        lane: Lane,
        Feedback { waited, used }: Feedback,
        now: Instant,
    ) -> bool {
        let Width::Narrowed { places, .. } = self.lanes[lane as usize].width else { return false };
        let from_fleet = places * FEWEST_FROM_FLEET / self.fewest_places;
        waited < TARGET_WAIT
            && !self.was_short_of_cpu(now)
            && from_fleet < LONGEST_WAIT.div_duration_f64(used.max(CHEAPEST_CALL))
    }

    fn was_short_of_cpu(&self, now: Instant) -> bool {
        self.last_short_of_cpu.is_some_and(|at| now - at < OVERLOAD_MEMORY)
    }

    fn handle_wait(
        &mut self,
        account: &Account,
        feedback: Feedback,
        place: Option<Lane>,
        now: Instant,
    ) {
        // So only the first of an account's long waits counts against the calls of others.
        let lane = place.unwrap_or_else(|| self.lane_for_arrival(account, now));
        // In one round trip a window usually at most doubles. A very long wait takes away more than a short one
        // adds, or the accounts that the owner serves first would keep it wide while all others were sent back.
        let step_for =
            |target| self.lanes[lane as usize].step(feedback.waited, target).max(-LARGEST_CUT);
        let step = match lane {
            _ if place.is_some() && self.may_grow_quickly(lane, feedback, now) => {
                step_for(TARGET_WAIT) * QUICK_GROWTH
            }
            Lane::Retry if self.is_holding_before(lane) => -1.0,
            Lane::Retry => step_for(RETRIES_TARGET_WAIT),
            _ => step_for(TARGET_WAIT),
        };
        let change = (step, self.fewest_places / if lane == Lane::Retry { 2.0 } else { 1.0 });
        self.lanes[lane as usize].handle_feedback(account, feedback, place.is_some(), change, now);
        // One retry from each node of a large fleet is enough to fill an owner. So with one place left
        // that lane rests between calls, for longer the larger the fleet is and the longer the call waited.
        if let Window { width: Width::Narrowed { places: ..=1.0, .. }, rests_until, .. } =
            &mut self.lanes[lane as usize]
            && lane == Lane::Retry
        {
            let times = FIRST_WINDOW / self.fewest_places - 1.0;
            *rests_until = now + feedback.waited.min(LONGEST_WAIT).mul_f64(times).min(LONGEST_REST);
        }
        if feedback.waited > TARGET_WAIT {
            self.busy_accounts.insert(account.clone(), now);
            self.busy_tenants.insert(account.tenant.clone(), now);
        }
    }
}

impl<W: Waiter> Window<W> {
    /// The places that one answer adds, or takes away.
    ///
    /// A call spends much of its round trip waiting for the bucket, so a small change in the window makes a large
    /// one in the owner's queue. One round trip's answers together must only make up the difference from the `target`,
    /// as in FAST TCP, or the window would swing between a long queue and an idle owner.
    fn step(&self, waited: Duration, target: Duration) -> f64 {
        (target.as_secs_f64() - waited.as_secs_f64()) / target.max(self.round_trip).as_secs_f64()
    }

    fn narrow(&mut self, places: f64, now: Instant) {
        if let Width::Open { .. } = self.width {
            self.width = Width::Narrowed { places: places.max(1.0), needed: now };
        }
    }

    fn is_narrowed(&mut self, now: Instant) -> bool {
        if let Width::Narrowed { needed, .. } = self.width
            && !is_recent(needed, now)
            && self.backlog.is_empty()
        {
            self.width = Width::Open { strikes: 0 };
        }
        matches!(self.width, Width::Narrowed { .. })
    }

    /// `None` if there is no room.
    fn next_in_line(&mut self, now: Instant) -> Option<(Account, Held<W>)> {
        if self.backlog.is_empty() && self.patient.is_empty() {
            return None;
        }
        if let Width::Narrowed { places, needed } = &mut self.width
            && (self.in_flight as f64 >= *places
                || now < self.rests_until && self.patient.is_empty())
        {
            *needed = now;
            return None;
        }
        if self.backlog.take_abandoned() {
            self.last_abandoned = Some(now);
        }
        // Adaptive LIFO. In a crowd each account has one request, so it is among accounts too.
        let are_hasty = self.last_abandoned.is_some_and(|at| is_recent(at, now));
        let end = |oldest: &Held<W>| match are_hasty || !is_recent(oldest.since, now) {
            true => End::Back,
            false => End::Front,
        };
        let is_for_the_patient = self.places_given.is_multiple_of(PATIENT_PLACE_EVERY);
        let mut patient = || self.patient.pop(|_| End::Back);
        (is_for_the_patient.then(&mut patient).flatten())
            .or_else(|| self.backlog.pop_among_equals(end))
            .or_else(patient)
    }

    fn give_place(&mut self, account: &Account) {
        self.charge(account, SMALLEST_SLICE);
        self.in_flight += 1;
        self.places_given += 1;
    }

    fn charge(&mut self, account: &Account, time: Duration) {
        self.backlog.charge(account, time);
        self.patient.charge(account, time);
    }

    fn handle_feedback(
        &mut self,
        account: &Account,
        Feedback { waited, used }: Feedback,
        had_place: bool,
        (step, fewest_places): (f64, f64),
        now: Instant,
    ) {
        let (is_long, was_sent_back) = (waited > TARGET_WAIT, waited >= LONGEST_WAIT);
        // In a large fleet each node sees few of an owner's calls. One that is sent back stands for others
        // too, or the fleet would go on sending for seconds. It still takes two to narrow a lane.
        let weight = if was_sent_back { (FIRST_WINDOW / fewest_places) as u32 } else { 1 };
        let weight = weight.min(NARROWED_AFTER / 2);
        match &mut self.width {
            Width::Open { strikes } if !is_long => *strikes = strikes.saturating_sub(1),
            Width::Open { strikes } if *strikes + weight < NARROWED_AFTER => *strikes += weight,
            Width::Open { .. } if was_sent_back => self.narrow(fewest_places, now),
            Width::Open { .. } => self.narrow(FIRST_WINDOW, now),
            Width::Narrowed { places, needed } => {
                if !had_place {
                    // It left while the lane was open. The window starts from what the owner has been taking.
                    *places += if was_sent_back { 0.0 } else { (1.0 + step).max(0.5) };
                } else if step < 0.0 || *places < 2.0 * self.in_flight as f64 {
                    *places = (*places + step).max(fewest_places).max(1.0);
                }
                if is_long {
                    *needed = now;
                }
            }
        }
        // No call lasts so long, and a garbled figure must not overflow the account's charge.
        let used = used.min(Duration::from_secs(60));
        // A call that was sent back has had a place all the same.
        self.charge(account, if was_sent_back { used.max(SLICE) } else { used });
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::rc::Rc;

    use super::Lane::{BusyAccount, BusyTenant, Calm};
    use super::*;
    use crate::scheduler::backlog::tests::account;

    const LONG: Duration = Duration::from_millis(200);

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    fn waited(waited: Duration) -> Feedback {
        Feedback { waited, used: SMALLEST_SLICE }
    }

    fn places<W: Waiter>(windows: &mut Windows<W>, now: Instant) -> Vec<W> {
        std::iter::from_fn(|| Some(windows.next_place(now)?.0)).collect()
    }

    /// Every lane has its fewest places, because the owner was short of CPU.
    fn narrowed<W: Waiter>() -> Windows<W> {
        let mut windows = Windows { last_short_of_cpu: Some(at(0)), ..Windows::default() };
        for lane in &mut windows.lanes {
            lane.width = Width::Narrowed { places: FIRST_WINDOW, needed: at(0) };
        }
        windows
    }

    /// How many calls are sent in each round trip, if they wait this long at the owner.
    fn round_trips<const N: usize>(waits: [Duration; N]) -> [usize; N] {
        let (mut windows, busy) = (narrowed(), account("t", "busy"));
        (0..1_000).for_each(|_| windows.push(BusyAccount, &busy, 'b', at(0)));
        waits.map(|wait| {
            let sent = places(&mut windows, at(0)).len();
            (0..sent).for_each(|_| {
                windows.handle_feedback(&busy, waited(wait), Some(BusyAccount), at(0));
            });
            (0..sent).for_each(|_| windows.handle_place_freed(BusyAccount));
            sent
        })
    }

    #[test]
    fn only_an_account_whose_calls_wait_long_is_held_back_and_only_for_a_while() {
        let (mut windows, busy, calm) =
            (Windows::<char>::default(), account("t", 0), account("t", 1));
        for _ in 0..100 {
            windows.handle_feedback(&busy, waited(LONG), None, at(0));
        }
        windows.handle_feedback(&calm, waited(TARGET_WAIT / 2), None, at(0));
        assert_eq!(windows.narrowed_lane(&busy, at(500)), Some(BusyAccount));
        assert_eq!(windows.narrowed_lane(&calm, at(500)), None);
        assert_eq!(windows.narrowed_lane(&busy, at(0) + LONGEST_WAIT), None);
    }

    #[test]
    fn garbled_feedback_overflows_nothing() {
        let (mut windows, busy) = (narrowed(), account("t", "busy"));
        for lane in [Calm, BusyAccount, Calm, BusyAccount] {
            windows.push(lane, &busy, 'b', at(0));
            let feedback = Feedback { waited: Duration::MAX, used: Duration::MAX };
            windows.handle_feedback(&busy, feedback, Some(lane), at(0));
        }
    }

    #[test]
    fn it_doubles_while_calls_do_not_wait_holds_at_the_target_and_halves_beyond_it() {
        let [none, target, long] = [Duration::ZERO, TARGET_WAIT, TARGET_WAIT * 3 / 2];
        assert_eq!(round_trips([none, none, none, LONGEST_WAIT, none]), [4, 8, 16, 32, 4]);
        assert_eq!(
            round_trips([none, none, target, long, long, long, long]),
            [4, 8, 16, 16, 8, 4, 4]
        );
    }

    /// How many calls a lane sends in a round trip, once they have long waited so long.
    fn settled_places(lane: Lane, nodes: usize, wait: Duration) -> usize {
        let (mut windows, busy, mut sent) = (narrowed(), account("t", "busy"), 0);
        windows.handle_fleet_size(nodes);
        (0..10_000).for_each(|_| windows.push(lane, &busy, 'b', at(0)));
        for _round_trip in 0..20 {
            sent = places(&mut windows, at(0)).len();
            (0..sent).for_each(|_| windows.handle_feedback(&busy, waited(wait), Some(lane), at(0)));
            (0..sent).for_each(|_| windows.handle_place_freed(lane));
        }
        sent
    }

    #[test]
    fn the_larger_the_fleet_the_further_each_node_narrows() {
        assert_eq!(
            [1, 4, 8, 80].map(|nodes| settled_places(BusyAccount, nodes, LONG)),
            [4, 4, 2, 1]
        );
    }

    #[test]
    fn the_larger_the_fleet_the_sooner_and_further_calls_that_are_sent_back_narrow_a_lane() {
        let calls_and_places = |nodes, wait| {
            let (mut windows, new) = (Windows::<char>::default(), account("new", 0));
            windows.handle_fleet_size(nodes);
            let calls = (1..100).find(|n| {
                windows.handle_feedback(&account(&format!("t{n}"), 0), waited(wait), None, at(0));
                windows.narrowed_lane(&new, at(0)).is_some()
            });
            (0..100).for_each(|_| windows.push(Calm, &new, 'n', at(0)));
            (calls.unwrap(), places(&mut windows, at(0)).len())
        };
        let sent_back = [1, 4, 24, 400].map(|nodes| calls_and_places(nodes, LONGEST_WAIT));
        assert_eq!(sent_back, [(16, 4), (16, 4), (3, 1), (2, 1)]);
        assert_eq!(calls_and_places(400, LONG), (16, 4));
    }

    #[test]
    fn a_stall_holds_calls_back_only_if_it_turns_many_away_at_once() {
        let is_held_after = |gap_ms: u64| {
            let (mut windows, one) = (Windows::<char>::default(), account("t", 0));
            (0..100).for_each(|n| windows.handle_stall(None, at(n * gap_ms)));
            windows.narrowed_lane(&one, at(100 * gap_ms)).is_some()
        };
        assert_eq!([5, 50].map(is_held_after), [true, false]);
    }

    #[test]
    fn only_in_a_large_fleet_do_retries_rest_after_a_long_wait_and_never_the_patient() {
        let sent_at = |nodes, ms, is_patient| {
            let (mut windows, one) = (Windows::default(), account("t", 0));
            windows.handle_fleet_size(nodes);
            (0..4).for_each(|_| {
                windows.handle_feedback(&one, waited(LONG), Some(Lane::Retry), at(0))
            });
            let push = if is_patient { Windows::push_patient } else { Windows::push };
            push(&mut windows, Lane::Retry, &one, 'r', at(0));
            places(&mut windows, at(ms)).len()
        };
        assert_eq!([sent_at(4, 0, false), sent_at(24, 900, false)], [1, 0]);
        assert_eq!([sent_at(24, 1_100, false), sent_at(24, 0, true)], [1, 1]);
    }

    #[test]
    fn retries_give_way_at_a_wait_that_others_grow_at_and_take_what_is_idle() {
        let places = |lane, wait_ms| settled_places(lane, 2, Duration::from_millis(wait_ms));
        assert!(places(BusyAccount, 80) > 100);
        assert_eq!(places(Lane::Retry, 80), 2);
        assert!(places(Lane::Retry, 56) > 100);
        let [below, at_target, above] = [74, 75, 76].map(|wait_ms| places(Lane::Retry, wait_ms));
        assert!(above < at_target && at_target < below, "{below}, {at_target}, {above}");
    }

    /// How many calls a lane sends in each round trip after a stall, if each uses so much time and none waits.
    fn after_a_stall<const N: usize>(lane: Lane, nodes: usize, used_us: u64) -> [usize; N] {
        let (mut windows, one) = (Windows::default(), account("t", 0));
        let feedback = Feedback { waited: Duration::ZERO, used: Duration::from_micros(used_us) };
        windows.handle_fleet_size(nodes);
        windows.handle_stall(Some(lane), at(0));
        (0..20_000).for_each(|_| windows.push(lane, &one, 'c', at(0)));
        let mut in_flight = places(&mut windows, at(0)).len();
        std::array::from_fn(|_| {
            let answered = std::mem::take(&mut in_flight);
            for _ in 0..answered {
                windows.handle_feedback(&one, feedback, Some(lane), at(0));
                windows.handle_place_freed(lane);
                in_flight += places(&mut windows, at(0)).len();
            }
            answered
        })
    }

    #[test]
    fn while_its_owner_has_cpu_to_spare_a_window_grows_sixteenfold_in_a_round_trip() {
        for lane in [Calm, BusyTenant, BusyAccount, Lane::Retry] {
            assert_eq!(after_a_stall(lane, 4, 10), [4, 64, 1024], "{lane:?}");
        }
    }

    /// The cap is the window at which all nodes' calls take the owner a second, at 200 us or more each.
    #[test]
    fn past_what_its_owner_could_run_in_a_second_it_only_doubles() {
        // The caps are 1,250, 100 and 62.5. Of a round trip's answers, 16, 3 and 4 come below them.
        assert_eq!(after_a_stall(Calm, 4, 10), [4, 64, 1024, 2272, 4544]);
        assert_eq!(after_a_stall(Calm, 4, 2_500), [4, 64, 170, 340]);
        assert_eq!(after_a_stall(Calm, 16, 1_000), [1, 16, 88, 176]);
    }

    #[test]
    fn one_long_wait_for_the_cpu_stops_quick_growth_for_ten_seconds() {
        let places_after_an_answer = |ms| {
            let (mut windows, busy) = (narrowed(), account("t", "busy"));
            windows.last_short_of_cpu = None;
            windows.handle_feedback(&account("other", 0), waited(LONG), Some(Calm), at(0));
            (0..100).for_each(|_| windows.push(BusyAccount, &busy, 'b', at(ms)));
            let sent = places(&mut windows, at(ms)).len();
            windows.handle_feedback(&busy, waited(Duration::ZERO), Some(BusyAccount), at(ms));
            sent + places(&mut windows, at(ms)).len()
        };
        assert_eq!([9_999, 10_000].map(places_after_an_answer), [5, 19]);
    }

    #[test]
    fn the_longer_a_round_trip_is_the_less_a_wait_moves_the_window() {
        let mut windows = narrowed::<char>();
        (0..100).for_each(|_| windows.handle_round_trip(Calm, 4 * TARGET_WAIT));
        let percent = |waited| (windows.lanes[0].step(waited, TARGET_WAIT) * 100.0).round();
        assert_eq!([Duration::ZERO, TARGET_WAIT / 5, LONG].map(percent), [25.0, 20.0, -25.0]);
    }

    #[test]
    fn a_call_that_is_sent_back_does_not_get_past_a_crowd_that_is_held() {
        let (mut windows, one) = (Windows::default(), account("one", 0));
        let now = at(crowded_at(&mut windows, |_| 1_000).unwrap());
        windows.push(Calm, &account("held", 0), 'h', now);
        windows.handle_feedback(&one, waited(LONGEST_WAIT), None, now);
        assert_eq!(windows.narrowed_lane(&one, now), Some(BusyAccount));
    }

    #[test]
    fn calls_that_one_stall_has_delayed_can_all_be_followed_within_a_round_trip() {
        let mut windows = Windows::default();
        for n in 0..1_000 {
            windows.handle_feedback(&account("t", n), waited(LONG), None, at(0));
        }
        let lane = windows.narrowed_lane(&account("t", "new"), at(0)).unwrap();
        (0..1_000).for_each(|n| windows.push(lane, &account("t", 1_000 + n), 'a', at(0)));
        assert_eq!(places(&mut windows, at(0)).len(), 496);
    }

    #[test]
    fn a_short_backlog_is_served_in_order_and_an_old_one_newest_first() {
        let tenants: [fn(char) -> String; 2] = [|_| "t".into(), String::from];
        for tenant in tenants {
            for (now, expected) in [(900, "abcd"), (1_100, "fedc")] {
                let mut windows = narrowed();
                for waiter in "abcdef".chars() {
                    windows.push(Calm, &account(&tenant(waiter), 0), waiter, at(0));
                }
                assert_eq!(String::from_iter(places(&mut windows, at(now))), expected);
            }
        }
    }

    #[test]
    fn a_backlog_that_clients_are_leaving_is_served_newest_first_however_young() {
        struct Client(usize, Rc<Cell<usize>>);
        impl Waiter for Client {
            fn is_gone(&self) -> bool {
                self.0 < self.1.get()
            }
        }
        let (mut windows, gone) = (narrowed(), Rc::new(Cell::new(0)));
        for n in 0..10 {
            gone.set(n / 9);
            windows.push(Calm, &account("t", 0), Client(n, gone.clone()), at(0));
        }
        let served = places(&mut windows, at(100));
        assert_eq!(Vec::from_iter(served.iter().map(|it| it.0)), [9, 8, 7, 6]);
    }

    /// Answers a call of another tenant every 10 ms. Returns when a newcomer was first held back.
    fn crowded_at(windows: &mut Windows<char>, wait_ms: impl Fn(u64) -> u64) -> Option<u64> {
        (0..5_000).step_by(10).find(|&ms| {
            let wait = Duration::from_millis(wait_ms(ms));
            windows.handle_feedback(&account(&format!("t{ms}"), 0), waited(wait), None, at(ms));
            windows.narrowed_lane(&account("new", 0), at(ms)) == Some(Calm)
        })
    }

    #[test]
    fn a_newcomer_is_held_back_only_if_most_other_tenants_wait_long() {
        let crowded_at = |wait_ms: fn(u64) -> u64| crowded_at(&mut Windows::default(), wait_ms);
        assert_eq!(crowded_at(|_| 200), Some(150));
        assert_eq!(crowded_at(|ms| if ms % 20 == 0 { 1_000 } else { 0 }), None);
    }

    #[test]
    fn a_crowd_of_a_few_tenants_databases_holds_back_no_other_tenant() {
        let mut windows = Windows::<char>::default();
        for ms in (0..5_000).step_by(10) {
            let greedy = account(&format!("greedy{}", ms % 7), ms);
            windows.handle_feedback(&greedy, waited(LONG), None, at(ms));
            assert_eq!(windows.narrowed_lane(&account("calm", 0), at(ms)), None);
        }
        assert_eq!(windows.narrowed_lane(&account("greedy0", "new"), at(5_000)), Some(BusyTenant));
    }

    #[test]
    fn a_crowd_stays_held_back_through_silence_and_is_let_through_by_short_waits() {
        let (mut windows, new) = (Windows::default(), account("new", 0));
        let began = at(crowded_at(&mut windows, |_| 1_000).unwrap());
        (0..100).for_each(|n| windows.push(Calm, &account("crowd", n), 'c', began));
        let mut sent = places(&mut windows, began).len();
        assert_eq!((sent, places(&mut windows, at(20_000)).len()), (4, 0));
        assert_eq!(windows.narrowed_lane(&new, at(25_000)), Some(Calm));
        while sent > 0 {
            windows.handle_feedback(&new, waited(Duration::ZERO), Some(Calm), at(25_000));
            windows.handle_place_freed(Calm);
            sent = sent - 1 + places(&mut windows, at(25_000)).len();
        }
        assert_eq!(windows.narrowed_lane(&new, at(25_000) + LONGEST_WAIT), None);
    }

    #[test]
    fn a_calm_tenant_gets_the_places_that_it_needs_beside_a_crowd_that_is_sent_back() {
        let (mut windows, calm) = (narrowed(), account("calm", 0));
        (0..5_000).for_each(|n| windows.push(Calm, &account("greedy", n), 'g', at(0)));
        (0..200).for_each(|_| windows.push(Calm, &calm, 'c', at(0)));
        let (mut served, now) = (0, at(2_000));
        for _round_trip in 0..10 {
            let sent = Vec::from_iter(std::iter::from_fn(|| windows.next_place(now)));
            for &(waiter, lane) in &sent {
                let (account, feedback) = match waiter {
                    'c' => (calm.clone(), Feedback { waited: Duration::ZERO, used: SLICE / 4 }),
                    _ => (
                        account("greedy", 0),
                        Feedback { waited: LONGEST_WAIT, used: Duration::ZERO },
                    ),
                };
                served += usize::from(waiter == 'c');
                windows.handle_feedback(&account, feedback, Some(lane), now);
            }
            sent.iter().for_each(|&(_, lane)| windows.handle_place_freed(lane));
        }
        assert_eq!(served, 200);
    }

    #[test]
    fn the_held_calls_of_an_account_that_turns_out_to_be_busy_leave_the_calm_lane() {
        let (mut windows, busy) = (narrowed(), account("busy", 0));
        (0..100).for_each(|_| windows.push(Calm, &busy, 'b', at(0)));
        assert_eq!(windows.narrowed_lane(&busy, at(0)), Some(BusyAccount));
        windows.handle_feedback(&busy, waited(LONGEST_WAIT), None, at(0));
        assert_eq!(places(&mut windows, at(0)).len(), 4);
        windows.push(Calm, &account("calm", 0), 'c', at(0));
        assert_eq!(windows.next_place(at(0)), Some(('c', Calm)));
    }

    #[test]
    fn clients_that_leave_early_narrow_a_lane_only_if_the_owner_answers_nobody() {
        let is_narrowed = |waited_ms: u64, is_answering: bool| {
            let (mut windows, now) = (Windows::<char>::default(), at(1 + waited_ms));
            if is_answering {
                windows.handle_feedback(&account("calm", 0), waited(Duration::ZERO), None, at(2));
            }
            (0..100).for_each(|n| {
                windows.handle_abandoned(&account(&format!("t{n}"), 0), None, at(1), now)
            });
            assert!(!windows.is_owner_busy(now), "it may be dead");
            windows.narrowed_lane(&account("new", 0), now).is_some()
        };
        assert!(is_narrowed(600, false));
        assert!(!is_narrowed(600, true) && !is_narrowed(3_000, false) && !is_narrowed(10, false));
    }

    #[test]
    fn the_patient_get_few_places_and_share_them_fairly() {
        let (mut windows, mut served) = (narrowed(), String::new());
        (0..1_000).for_each(|n| windows.push(Calm, &account("hasty", n), 'h', at(0)));
        (0..1_000).for_each(|n| windows.push_patient(Calm, &account("greedy", n), 'g', at(0)));
        windows.push_patient(Calm, &account("calm", 0), 'c', at(0));
        while served.len() < 24 {
            served.push(windows.next_place(at(0)).unwrap().0);
            windows.handle_place_freed(Calm);
        }
        assert_eq!(served, "ghhhhhhhchhhhhhhghhhhhhh");
    }

    #[test]
    fn room_is_shared_by_tenant_and_then_by_database_and_a_crowd_cannot_exceed_it() {
        let mut windows = narrowed();
        let mut hold = |account: Account| {
            let has_room = !windows.holds_its_part(BusyAccount, &account, 100);
            has_room.then(|| windows.push(BusyAccount, &account, 'h', at(0))).is_some()
        };
        let mut held =
            |account: fn(usize) -> Account| (0..1_000).filter(|&n| hold(account(n))).count();
        assert_eq!(held(|_| account("first", 0)), 100);
        assert_eq!(held(|n| account("second", n)), 50);
        assert_eq!(held(|n| account(&format!("t{n}"), 0)), 98);
    }
}

//! How much a node sends to one owner that is behind: delay-based congestion control, by account.
//!
//! Taking a call costs an owner a good part of serving it. If every retry reached an owner that is
//! behind, they alone would keep it so. A backlog should stand where its requests entered the fleet,
//! which spreads that cost over all nodes, and where it is known at once that a client has gone.
//!
//! Every answer carries [`Feedback`], which says how long the call waited for the owner's CPU. The
//! owner's queue is fair, so only an account that wants more than its share waits long. Such an
//! account is *throttled*: its calls pass through a window, which grows or shrinks so that they wait
//! about [`TARGET_WAIT`] at the owner, as in TCP Vegas. All other calls go around the window.
//!
//! That does nothing against a *crowd*: so many accounts that each wants little, and this node seldom
//! sees one twice. Then even their first calls wait long. While most do, they pass a second window. It has
//! places of its own, which a throttled account cannot hold, and it opens as long as a third of its calls
//! do not wait. So a calm tenant, which goes first here as it does at the owner, gets the room that it needs.
//!
//! A crowd may be the databases of a few tenants. The owner's queue spares the other tenants, so they go
//! around this window too, unless most of their own calls wait long as well.
//!
//! An old backlog is served newest first, and a crowd's newcomers may never stop coming. So a call that
//! has outlasted the attempts of hasty clients is *patient*: it also joins a second queue, which gets a few of the places.

use std::time::Duration;

use roost_format::Tenant;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::backlog::{Backlog, End, Waiter};
use crate::scheduler::tuning::cpu::{
    CROWD_MEMORY, CROWDED_AFTER, LONGEST_WAIT, PATIENT_PLACE_EVERY, SLICE, SMALLEST_SLICE,
    SMALLEST_WINDOW, TARGET_WAIT,
};

/// What a call met at the owner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Feedback {
    /// For all its turns, or until it was sent back. In a crowd of newcomers the first turn comes at once,
    /// and only the later ones show that more is begun than ends.
    pub waited: Duration,
    /// Its time on the request threads.
    pub used: Duration,
}

/// Which of an owner's two windows a call passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Throttled,
    Crowd,
}

pub struct Windows<W> {
    /// When each throttled account last had a call wait too long.
    throttled: FxHashMap<Account, Instant>,
    /// The same for their tenants.
    delayed_tenants: FxHashMap<Tenant, Instant>,
    /// The latest of those times.
    last_long_wait: Option<Instant>,
    /// When an answer last said how long its call had waited.
    last_report: Instant,
    last_swept: Instant,
    of_throttled: Window<W>,
    /// Among the accounts that are not throttled.
    crowding: Crowding,
    /// Among the tenants that have not been delayed.
    crowding_of_tenants: Crowding,
    of_crowd: Window<W>,
}

/// How calls fare that nothing has marked as wanting more than their share.
#[derive(Default)]
struct Crowding {
    /// A moving average, in which no one call counts for much.
    usual_wait: Duration,
    spell: Option<Spell>,
}

/// A time in which their usual wait is long.
struct Spell {
    began: Instant,
    seen: Instant,
    is_crowded: bool,
}

struct Window<W> {
    backlog: Backlog<Held<W>>,
    /// Each of these calls is in the backlog too.
    patient: Backlog<W>,
    places_given: u64,
    size: f64,
    in_flight: usize,
}

struct Held<W> {
    waiter: W,
    since: Instant,
}

impl<W: Waiter> Waiter for Held<W> {
    fn is_gone(&self) -> bool {
        self.waiter.is_gone()
    }
}

impl<W> Default for Windows<W> {
    fn default() -> Self {
        Self {
            throttled: FxHashMap::default(),
            delayed_tenants: FxHashMap::default(),
            last_long_wait: None,
            last_report: Instant::default(),
            last_swept: Instant::default(),
            of_throttled: Window::default(),
            crowding: Crowding::default(),
            crowding_of_tenants: Crowding::default(),
            of_crowd: Window::default(),
        }
    }
}

impl<W> Default for Window<W> {
    fn default() -> Self {
        let (backlog, patient) = Default::default();
        Self { backlog, patient, places_given: 0, size: SMALLEST_WINDOW, in_flight: 0 }
    }
}

impl<W: Waiter> Windows<W> {
    fn is_throttled(&mut self, account: &Account, now: Instant) -> bool {
        let is_recent = |since: &Instant| now - *since < LONGEST_WAIT;
        if !is_recent(&self.last_swept) {
            self.last_swept = now;
            self.throttled.retain(|_, since| is_recent(since));
            self.delayed_tenants.retain(|_, since| is_recent(since));
            if self.throttled.is_empty() && self.of_throttled.backlog.is_empty() {
                self.delayed_tenants = FxHashMap::default();
                (self.throttled, self.of_throttled.size) = (FxHashMap::default(), SMALLEST_WINDOW);
            }
        }
        self.throttled.get(account).is_some_and(is_recent) || self.of_throttled.backlog.has(account)
    }

    fn is_delayed(&self, tenant: &Tenant, now: Instant) -> bool {
        self.delayed_tenants.get(tenant).is_some_and(|&since| now - since < LONGEST_WAIT)
    }

    /// If there is one, a call must be [pushed](Self::push), and wait for a place.
    pub fn class_of(&mut self, account: &Account, now: Instant) -> Option<Class> {
        // Silence, as in a stall of the bucket, is no sign that a crowd which still waits here has gone.
        if now - self.last_report > LONGEST_WAIT && !self.of_crowd.backlog.is_empty() {
            self.crowding.prolong(now);
            self.crowding_of_tenants.prolong(now);
        }
        if self.is_throttled(account, now) {
            return Some(Class::Throttled);
        }
        let is_in_crowd = self.crowding.is_crowded(now)
            && (self.crowding_of_tenants.is_crowded(now)
                || self.is_delayed(&account.tenant, now)
                || self.of_crowd.backlog.has_tenant(&account.tenant));
        is_in_crowd.then_some(Class::Crowd)
    }

    /// Whether the owner has just answered a call, and said that it had to wait.
    pub fn is_owner_busy(&self, now: Instant) -> bool {
        self.last_long_wait.is_some_and(|at| now - at < LONGEST_WAIT)
    }

    pub fn push(&mut self, class: Class, account: &Account, waiter: W, now: Instant) {
        self.window(class).backlog.push(account, End::Back, Held { waiter, since: now });
    }

    /// For a call that has been pushed, and still waits. It takes whichever place it is given first.
    pub fn push_patient(&mut self, class: Class, account: &Account, waiter: W) {
        self.window(class).patient.push(account, End::Back, waiter);
    }

    /// Who has a place now. Call it after any change, until it is `None`.
    pub fn next_place(&mut self, now: Instant) -> Option<(W, Class)> {
        if self.of_throttled.has_room()
            && let Some(waiter) = self.of_throttled.take_place(now)
        {
            return Some((waiter, Class::Throttled));
        }
        if self.of_crowd.has_room() || !self.crowding.is_crowded(now) {
            return Some((self.of_crowd.take_place(now)?, Class::Crowd));
        }
        None
    }

    pub fn handle_place_freed(&mut self, class: Class) {
        self.window(class).in_flight -= 1;
    }

    /// For the answer to any call, whether or not it had a `place`.
    pub fn handle_feedback(
        &mut self,
        account: &Account,
        feedback @ Feedback { waited, used }: Feedback,
        place: Option<Class>,
        now: Instant,
    ) {
        // Otherwise it has not been in the owner's queue, and says nothing of that.
        if place != Some(Class::Throttled) && !waited.max(used).is_zero() {
            self.last_report = now;
            self.crowding.handle_wait(waited, now);
            if !self.is_delayed(&account.tenant, now) {
                self.crowding_of_tenants.handle_wait(waited, now);
            }
        }
        if waited > TARGET_WAIT {
            self.throttled.insert(account.clone(), now);
            self.delayed_tenants.insert(account.tenant.clone(), now);
            self.last_long_wait = Some(now);
        }
        if let Some(class) = place {
            self.window(class).handle_feedback(account, feedback);
        } else if waited > TARGET_WAIT && waited < LONGEST_WAIT {
            // The owner did run it, so each window starts from what the owner has been taking. A
            // short stall throttles thousands of accounts, which must not then queue for a few places.
            self.of_throttled.size += 1.0;
            self.of_crowd.size += 1.0;
        }
        if self.crowding.spell.is_none() {
            self.of_crowd.size = SMALLEST_WINDOW;
        }
    }

    fn window(&mut self, class: Class) -> &mut Window<W> {
        match class {
            Class::Throttled => &mut self.of_throttled,
            Class::Crowd => &mut self.of_crowd,
        }
    }
}

impl Crowding {
    fn is_crowded(&mut self, now: Instant) -> bool {
        self.spell.take_if(|spell| now - spell.seen > CROWD_MEMORY);
        self.spell.as_ref().is_some_and(|spell| spell.is_crowded)
    }

    fn prolong(&mut self, now: Instant) {
        if let Some(spell) = self.spell.as_mut().filter(|spell| spell.is_crowded) {
            spell.seen = now;
        }
    }

    fn handle_wait(&mut self, waited: Duration, now: Instant) {
        self.usual_wait = (self.usual_wait * 7 + waited.min(TARGET_WAIT * 3 / 2)) / 8;
        // Once there is a window, it keeps the wait near the target.
        let long = if self.is_crowded(now) { TARGET_WAIT / 2 } else { TARGET_WAIT };
        if self.usual_wait > long {
            let spell =
                self.spell.get_or_insert(Spell { began: now, seen: now, is_crowded: false });
            (spell.seen, spell.is_crowded) = (now, now - spell.began >= CROWDED_AFTER);
        } else {
            self.spell.take_if(|spell| !spell.is_crowded);
        }
    }
}

impl<W: Waiter> Window<W> {
    fn has_room(&self) -> bool {
        (self.in_flight as f64) < self.size
    }

    fn take_place(&mut self, now: Instant) -> Option<W> {
        // Adaptive LIFO. In a crowd each account has one request, so it is among accounts too.
        let end = |oldest: &Held<W>| match now - oldest.since > LONGEST_WAIT {
            true => End::Back,
            false => End::Front,
        };
        let is_for_the_patient = self.places_given.is_multiple_of(PATIENT_PLACE_EVERY);
        let mut patient = || self.patient.pop(|_| End::Back);
        let (account, waiter) = (is_for_the_patient.then(&mut patient).flatten())
            .or_else(|| self.backlog.pop_among_equals(end).map(|(it, held)| (it, held.waiter)))
            .or_else(patient)?;
        self.charge(&account, SMALLEST_SLICE);
        self.in_flight += 1;
        self.places_given += 1;
        Some(waiter)
    }

    fn charge(&mut self, account: &Account, time: Duration) {
        self.backlog.charge(account, time);
        self.patient.charge(account, time);
    }

    fn handle_feedback(&mut self, account: &Account, Feedback { waited, used }: Feedback) {
        // No call lasts so long, and a garbled figure must not overflow the account's charge.
        let used = used.min(Duration::from_secs(60));
        // A call that was sent back has had a place all the same.
        self.charge(account, if waited < LONGEST_WAIT { used } else { used.max(SLICE) });
        // In one round trip the window at most doubles, or halves.
        let step = (1.0 - waited.div_duration_f64(TARGET_WAIT)).max(-0.5);
        if step < 0.0 || !self.backlog.is_empty() {
            self.size = (self.size + step).max(SMALLEST_WINDOW);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Class::{Crowd, Throttled};
    use super::*;
    use crate::scheduler::backlog::tests::account;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    fn waited(waited: Duration) -> Feedback {
        Feedback { waited, used: SMALLEST_SLICE }
    }

    fn places(window: &mut Windows<char>, now: Instant) -> String {
        std::iter::from_fn(|| Some(window.next_place(now)?.0)).collect()
    }

    /// How many calls are sent in each round trip, if they wait this long at the owner.
    fn round_trips<const N: usize>(waits: [Duration; N]) -> [usize; N] {
        let (mut window, busy) = (Windows::default(), account("t", "busy"));
        (0..1_000).for_each(|_| window.push(Throttled, &busy, 'b', at(0)));
        waits.map(|wait| {
            let sent = places(&mut window, at(0)).len();
            for _ in 0..sent {
                window.handle_feedback(&busy, waited(wait), Some(Throttled), at(0));
                window.handle_place_freed(Throttled);
            }
            sent
        })
    }

    #[test]
    fn only_an_account_whose_calls_wait_long_is_throttled_and_only_for_a_while() {
        let (mut window, busy, calm) =
            (Windows::<char>::default(), account("t", 0), account("t", 1));
        window.handle_feedback(&busy, waited(TARGET_WAIT * 2), None, at(0));
        window.handle_feedback(&calm, waited(TARGET_WAIT / 2), None, at(0));
        assert!(window.is_throttled(&busy, at(500)) && !window.is_throttled(&calm, at(500)));
        assert!(!window.is_throttled(&busy, at(0) + LONGEST_WAIT));
    }

    #[test]
    fn garbled_feedback_overflows_nothing() {
        let (mut window, busy) = (Windows::default(), account("t", "busy"));
        for class in [Throttled, Crowd, Throttled, Crowd] {
            window.push(class, &busy, 'b', at(0));
            let feedback = Feedback { waited: Duration::MAX, used: Duration::MAX };
            window.handle_feedback(&busy, feedback, Some(class), at(0));
        }
    }

    #[test]
    fn it_doubles_while_calls_do_not_wait_holds_at_the_target_and_halves_beyond_it() {
        let [none, target, long] = [Duration::ZERO, TARGET_WAIT, LONGEST_WAIT];
        assert_eq!(
            round_trips([none, none, target, long, long, long, long]),
            [4, 8, 16, 16, 8, 4, 4]
        );
    }

    #[test]
    fn accounts_that_one_stall_has_throttled_can_all_send_again_at_once() {
        let mut window = Windows::default();
        for n in 0..1_000 {
            window.handle_feedback(&account("t", n), waited(TARGET_WAIT * 3), None, at(0));
            window.push(Throttled, &account("t", n), 'a', at(0));
        }
        assert_eq!(places(&mut window, at(0)).len(), 1_000);
    }

    #[test]
    fn a_short_backlog_is_served_in_order_and_an_old_one_newest_first() {
        for (now, expected) in [(900, "abcd"), (1_100, "fedc")] {
            let mut window = Windows::default();
            "abcdef"
                .chars()
                .for_each(|waiter| window.push(Throttled, &account("t", 0), waiter, at(0)));
            assert_eq!(places(&mut window, at(now)), expected);
        }
    }

    /// Answers a call of another tenant every 10 ms. Returns when a newcomer first had to pass a window.
    fn crowded_at(window: &mut Windows<char>, wait_ms: impl Fn(u64) -> u64) -> Option<u64> {
        (0..5_000).step_by(10).find(|&ms| {
            let wait = Duration::from_millis(wait_ms(ms));
            window.handle_feedback(&account(&format!("t{ms}"), 0), waited(wait), None, at(ms));
            window.class_of(&account("new", 0), at(ms)) == Some(Crowd)
        })
    }

    #[test]
    fn it_is_a_crowd_only_if_most_calls_keep_waiting_long() {
        let crowded_at = |wait_ms: fn(u64) -> u64| crowded_at(&mut Windows::default(), wait_ms);
        assert_eq!(crowded_at(|_| 200), Some(580));
        assert_eq!(crowded_at(|ms| if ms % 1_000 < 400 { 900 } else { 0 }), None);
        assert_eq!(crowded_at(|ms| if ms % 20 == 0 { 1_000 } else { 0 }), None);
    }

    #[test]
    fn a_crowd_of_a_few_tenants_databases_holds_back_no_other_tenant() {
        let mut window = Windows::<char>::default();
        for ms in (0..5_000).step_by(10) {
            let greedy = account(&format!("greedy{}", ms % 7), ms);
            window.handle_feedback(&greedy, waited(TARGET_WAIT * 2), None, at(ms));
            assert_eq!(window.class_of(&account("calm", 0), at(ms)), None);
        }
        assert_eq!(window.class_of(&account("greedy0", "new"), at(5_000)), Some(Crowd));
    }

    #[test]
    fn a_crowd_is_let_through_once_its_owner_has_stopped_saying_that_calls_wait() {
        let mut window = Windows::default();
        let now = at(crowded_at(&mut window, |_| 1_000).unwrap());
        (0..100).for_each(|n| window.push(Crowd, &account("crowd", n), 'c', now));
        assert_eq!(places(&mut window, now), "cccc");
        // As in a stall of the bucket.
        let later = now + CROWD_MEMORY + TARGET_WAIT;
        assert_eq!(places(&mut window, later).len(), 96);
        assert_eq!(window.class_of(&account("new", 0), later), None);
    }

    #[test]
    fn a_crowd_that_keeps_coming_is_held_back_until_its_owner_says_that_calls_do_not_wait() {
        let mut window = Windows::default();
        let began = crowded_at(&mut window, |_| 1_000).unwrap();
        (0..100).for_each(|n| window.push(Crowd, &account("crowd", n), 'c', at(began)));
        for ms in (began..20_000).step_by(100) {
            assert_eq!(window.class_of(&account("new", 0), at(ms)), Some(Crowd));
        }
        for ms in (20_000..27_000).step_by(100) {
            window.handle_feedback(&account("calm", 0), waited(Duration::ZERO), None, at(ms));
            window.class_of(&account("new", 0), at(ms));
        }
        assert_eq!(window.class_of(&account("new", 0), at(27_000)), None);
    }

    #[test]
    fn a_calm_tenant_gets_the_places_that_it_needs_beside_a_crowd_that_is_sent_back() {
        let (mut window, calm) = (Windows::default(), account("calm", 0));
        let now = at(crowded_at(&mut window, |_| 1_000).unwrap());
        (0..5_000).for_each(|n| window.push(Crowd, &account("greedy", n), 'g', at(0)));
        (0..200).for_each(|_| window.push(Crowd, &calm, 'c', at(0)));
        let (mut served, now) = (0, now + LONGEST_WAIT);
        for _round_trip in 0..10 {
            for waiter in places(&mut window, now).chars() {
                let (account, feedback) = match waiter {
                    'c' => (calm.clone(), Feedback { waited: Duration::ZERO, used: SLICE / 4 }),
                    _ => (
                        account("greedy", 0),
                        Feedback { waited: LONGEST_WAIT, used: Duration::ZERO },
                    ),
                };
                served += usize::from(waiter == 'c');
                window.handle_feedback(&account, feedback, Some(Crowd), now);
                window.handle_place_freed(Crowd);
            }
        }
        assert_eq!(served, 200);
    }

    #[test]
    fn the_patient_get_few_places_and_share_them_fairly() {
        let (mut window, mut served) = (Windows::default(), String::new());
        (0..1_000).for_each(|n| window.push(Throttled, &account("hasty", n), 'h', at(0)));
        (0..1_000).for_each(|n| window.push_patient(Throttled, &account("greedy", n), 'g'));
        window.push_patient(Throttled, &account("calm", 0), 'c');
        while served.len() < 24 {
            served.push(window.next_place(at(0)).unwrap().0);
            window.handle_place_freed(Throttled);
        }
        assert_eq!(served, "ghhhhhhhchhhhhhhghhhhhhh");
    }

    #[test]
    fn an_old_backlog_of_many_tenants_is_served_newest_first() {
        for (now, expected) in [(900, "abcd"), (1_100, "fedc")] {
            let mut window = Windows::default();
            for waiter in "xabcdef".chars() {
                window.push(Throttled, &account(&waiter.to_string(), 0), waiter, at(0));
            }
            assert_eq!(places(&mut window, at(now)), expected);
        }
    }
}

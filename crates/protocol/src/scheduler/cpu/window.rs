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

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::backlog::{Backlog, End, Waiter};
use crate::scheduler::tuning::cpu::{LONGEST_WAIT, SMALLEST_SLICE, SMALLEST_WINDOW, TARGET_WAIT};

/// What a call met at the owner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Feedback {
    /// Before it began to run, or was sent back.
    pub waited: Duration,
    /// Its time on the request threads.
    pub used: Duration,
}

pub struct Window<W> {
    /// When each throttled account last had a call wait too long.
    throttled: FxHashMap<Account, Instant>,
    last_swept: Instant,
    backlog: Backlog<Held<W>>,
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

impl<W> Default for Window<W> {
    fn default() -> Self {
        let (throttled, last_swept, backlog) = Default::default();
        Self { throttled, last_swept, backlog, size: SMALLEST_WINDOW, in_flight: 0 }
    }
}

impl<W: Waiter> Window<W> {
    /// If so, a call must be [pushed](Self::push), and wait for a place.
    pub fn is_throttled(&mut self, account: &Account, now: Instant) -> bool {
        let is_recent = |since: &Instant| now - *since < LONGEST_WAIT;
        if !is_recent(&self.last_swept) {
            self.last_swept = now;
            self.throttled.retain(|_, since| is_recent(since));
            if self.throttled.is_empty() && self.backlog.is_empty() {
                (self.throttled, self.size) = (FxHashMap::default(), SMALLEST_WINDOW);
            }
        }
        self.throttled.get(account).is_some_and(is_recent) || self.backlog.has(account)
    }

    pub fn push(&mut self, account: &Account, waiter: W, now: Instant) {
        self.backlog.push(account, End::Back, Held { waiter, since: now });
    }

    /// Who has a place now. Call it after any change, until it is `None`.
    pub fn next_place(&mut self, now: Instant) -> Option<W> {
        if self.in_flight as f64 >= self.size {
            return None;
        }
        // Adaptive LIFO.
        let end = |oldest: &Held<W>| match now - oldest.since > LONGEST_WAIT {
            true => End::Back,
            false => End::Front,
        };
        let (account, held) = self.backlog.pop(end)?;
        self.backlog.charge(&account, SMALLEST_SLICE);
        self.in_flight += 1;
        Some(held.waiter)
    }

    pub fn handle_place_freed(&mut self) {
        self.in_flight -= 1;
    }

    /// For the answer to any call, whether or not it `had_a_place`.
    pub fn handle_feedback(
        &mut self,
        account: &Account,
        Feedback { waited, used }: Feedback,
        had_a_place: bool,
        now: Instant,
    ) {
        if waited > TARGET_WAIT {
            self.throttled.insert(account.clone(), now);
        }
        if had_a_place {
            self.backlog.charge(account, used);
            // In one round trip the window at most doubles, or halves.
            let step = (1.0 - waited.div_duration_f64(TARGET_WAIT)).max(-0.5);
            if step < 0.0 || !self.backlog.is_empty() {
                self.size = (self.size + step).max(SMALLEST_WINDOW);
            }
        } else if waited > TARGET_WAIT && waited < LONGEST_WAIT {
            // The owner did run it, so the window starts from what the owner has been taking. A
            // short stall throttles thousands of accounts, which must not then queue for a few places.
            self.size += 1.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::backlog::tests::account;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    fn waited(waited: Duration) -> Feedback {
        Feedback { waited, used: SMALLEST_SLICE }
    }

    fn places(window: &mut Window<char>, now: Instant) -> String {
        std::iter::from_fn(|| window.next_place(now)).collect()
    }

    /// How many calls are sent in each round trip, if they wait this long at the owner.
    fn round_trips<const N: usize>(waits: [Duration; N]) -> [usize; N] {
        let (mut window, busy) = (Window::default(), account("t", "busy"));
        (0..1_000).for_each(|_| window.push(&busy, 'b', at(0)));
        waits.map(|wait| {
            let sent = places(&mut window, at(0)).len();
            for _ in 0..sent {
                window.handle_feedback(&busy, waited(wait), true, at(0));
                window.handle_place_freed();
            }
            sent
        })
    }

    #[test]
    fn only_an_account_whose_calls_wait_long_is_throttled_and_only_for_a_while() {
        let (mut window, busy, calm) =
            (Window::<char>::default(), account("t", 0), account("t", 1));
        window.handle_feedback(&busy, waited(TARGET_WAIT * 2), false, at(0));
        window.handle_feedback(&calm, waited(TARGET_WAIT / 2), false, at(0));
        assert!(window.is_throttled(&busy, at(500)) && !window.is_throttled(&calm, at(500)));
        assert!(!window.is_throttled(&busy, at(0) + LONGEST_WAIT));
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
        let mut window = Window::default();
        for n in 0..1_000 {
            window.handle_feedback(&account("t", n), waited(TARGET_WAIT * 3), false, at(0));
            window.push(&account("t", n), 'a', at(0));
        }
        assert_eq!(places(&mut window, at(0)).len(), 1_000);
    }

    #[test]
    fn a_short_backlog_is_served_in_order_and_an_old_one_newest_first() {
        for (now, expected) in [(900, "abcd"), (1_100, "fedc")] {
            let mut window = Window::default();
            "abcdef".chars().for_each(|waiter| window.push(&account("t", 0), waiter, at(0)));
            assert_eq!(places(&mut window, at(now)), expected);
        }
    }
}

//! How many requests for one database a node lets into the fleet at once.
//!
//! Across a network, taking a call costs the owner a good part of serving it. If all the retries for
//! a busy database reached its owner, they alone would keep it overloaded, and its other databases with
//! it. So they wait where they entered the fleet, which spreads that cost over all nodes.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Instant;

/// Enough for a few thousand commits a second, even on a slow bucket.
const FLEET_SIZE: usize = 2048;
/// However large the fleet, since a client may send everything through one node.
const SMALLEST: usize = 32;
/// An owner that is short of CPU does not get through the fleet's window before clients give up.
/// While that lasts, a window may close to this many times less than its usual size.
const NARROWING: usize = 4;
/// No window would hold back so few requests.
pub const NARROWEST: usize = SMALLEST / NARROWING;
/// A request that takes longer has probably stood in a queue.
const SLOW: Duration = Duration::from_secs(1);
/// Several times what it takes to see that a wider window wastes calls.
const WASTE_REMEMBERED: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct Window {
    usual: usize,
    size: usize,
    last_slow: Option<Instant>,
    /// The latest run of answers with no long silence in it.
    answers: Option<RangeInclusive<Instant>>,
    last_waste: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Answered,
    /// It failed, or its client gave up.
    Unanswered,
}

/// By one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Shrinks,
    Stays,
    Grows,
}

impl Window {
    pub fn new(nodes: usize) -> Self {
        let usual = (FLEET_SIZE / nodes.max(1)).max(SMALLEST);
        Self { usual, size: usual, last_slow: None, answers: None, last_waste: None }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// While others wait and none is slow, the window doubles with each round trip.
    pub fn handle_ended(
        &mut self,
        end: End,
        entered: Instant,
        now: Instant,
        others_wait: bool,
    ) -> Change {
        let is_slow = now - entered > SLOW;
        if is_slow {
            self.last_slow = Some(now);
        }
        // Calls that are lost to an outage say nothing of what the owner can take.
        let answering_since =
            self.answers.as_ref().filter(|run| now - *run.end() <= SLOW).map(|run| *run.start());
        if end == End::Answered {
            self.answers = Some(answering_since.unwrap_or(now)..=now);
        } else if is_slow && answering_since.is_some_and(|since| since <= entered) {
            self.last_waste = Some(now);
        }

        let is_calm = self.last_slow.is_none_or(|slow| now - slow > SLOW);
        if is_slow && self.size > self.least(now) {
            self.size -= 1;
            Change::Shrinks
        } else if others_wait && (is_calm || self.size < self.least(now)) {
            self.size += 1;
            Change::Grows
        } else {
            Change::Stays
        }
    }

    fn least(&self, now: Instant) -> usize {
        let is_wasteful = self.last_waste.is_some_and(|waste| now - waste <= WASTE_REMEMBERED);
        if is_wasteful { self.usual / NARROWING } else { self.usual }
    }
}

#[cfg(test)]
mod tests {
    use super::End::{Answered, Unanswered};
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    /// Ten times a second, one request is answered after `answered_ms` and one given up after 3 s.
    fn fall_behind(window: &mut Window, during_ms: std::ops::Range<u64>, answered_ms: u64) {
        for now in during_ms.step_by(100) {
            window.handle_ended(Answered, at(now - answered_ms), at(now), true);
            window.handle_ended(Unanswered, at(now - 3_000), at(now), true);
        }
    }

    #[test]
    fn the_nodes_share_the_fleets_window_and_each_has_some() {
        assert_eq!([0, 8, 1_000].map(|nodes| Window::new(nodes).size()), [2048, 256, 32]);
    }

    #[test]
    fn it_grows_only_while_others_wait_and_nothing_has_been_slow() {
        let mut window = Window::new(80);
        assert_eq!(window.handle_ended(Answered, at(0), at(100), false), Change::Stays);
        assert_eq!(window.handle_ended(Answered, at(0), at(100), true), Change::Grows);
        assert_eq!(window.handle_ended(Answered, at(0), at(3_000), true), Change::Shrinks);
        assert_eq!(window.handle_ended(Answered, at(3_400), at(3_500), true), Change::Stays);
        assert_eq!(window.handle_ended(Answered, at(4_400), at(4_500), true), Change::Grows);
    }

    #[test]
    fn an_outage_does_not_close_it() {
        let mut window = Window::new(80);
        window.handle_ended(Answered, at(0), at(100), false);
        (0..1_000).for_each(|_| _ = window.handle_ended(Unanswered, at(200), at(3_200), true));
        // Nor do the calls that were made before it ended.
        fall_behind(&mut window, 5_000..8_000, 200);
        assert_eq!(window.size(), 32);
    }

    #[test]
    fn it_narrows_while_an_owner_that_answers_leaves_other_calls_unanswered() {
        let mut window = Window::new(80);
        fall_behind(&mut window, 5_000..15_000, 200);
        assert_eq!(window.size(), NARROWEST);
    }

    #[test]
    fn it_opens_again_once_nothing_is_wasted_however_slow_the_answers() {
        let mut window = Window::new(80);
        fall_behind(&mut window, 5_000..15_000, 200);
        (0..100).for_each(|_| _ = window.handle_ended(Answered, at(24_000), at(26_000), true));
        assert_eq!(window.size(), 32);
    }
}

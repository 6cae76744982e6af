//! Telling when a node's threads cannot keep up, and how long a refusal is held back.
//!
//! Markers are sent through the threads' queue, and the oldest that has not come out shows how long
//! that queue is.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

pub const MARKER_EVERY: Duration = Duration::from_millis(50);
const TOO_LONG: Duration = Duration::from_millis(200);
/// A burst, a long statement or a pause of the process is over in fewer markers than this. Only a
/// queue that stands is an overload.
const STANDING_MARKERS: u32 = 12;
/// The overload is over once this many markers in a row have found the queue short.
const CALM_MARKERS: u32 = 40;
const MAX_MARKERS: usize = 256;
/// A client that ignores `Retry-After` would otherwise multiply the load that got it refused.
const SHORTEST_HOLD: Duration = Duration::from_millis(400);
/// A client that gives an attempt three seconds must still hear the refusal, or it comes back at once.
const LONGEST_HOLD: Duration = Duration::from_millis(1900);
/// This many take a small part of one thread.
const REFUSALS_PER_S: f64 = 4_000.0;

/// How long to hold back the refusal of a request that has `waited`, while `others` are being held.
///
/// A large backlog of clients that retry would use up a node with refusals alone, so it is made to
/// come round more slowly.
pub fn refusal_held(others: usize, waited: Duration, random: u64) -> Duration {
    let wanted = Duration::from_secs_f64(others as f64 / REFUSALS_PER_S);
    let mean = wanted.min(LONGEST_HOLD.saturating_sub(waited)).max(SHORTEST_HOLD);
    mean - SHORTEST_HOLD / 2 + SHORTEST_HOLD * (random % 1024) as u32 / 1024
}

#[derive(Debug, Default)]
pub struct Overload {
    /// When each marker that is in the queue went in.
    queued: VecDeque<Instant>,
    overloaded: bool,
    /// How many markers in a row have found the opposite of `overloaded`.
    against: u32,
}

impl Overload {
    /// Call every [`MARKER_EVERY`], from a thread that requests cannot hold up. Says whether to send a marker.
    ///
    /// `in_line` is the longest that a request has waited to be let into the queue.
    pub fn handle_tick(&mut self, now: Instant, in_line: Duration) -> bool {
        let limit = if self.overloaded { TOO_LONG / 2 } else { TOO_LONG };
        let in_queue = self.queued.front().map_or(Duration::ZERO, |&sent| now - sent);
        let is_long = in_line + in_queue > limit;
        self.against = if is_long == self.overloaded { 0 } else { self.against + 1 };
        if self.against >= if self.overloaded { CALM_MARKERS } else { STANDING_MARKERS } {
            (self.overloaded, self.against) = (!self.overloaded, 0);
        }
        let has_room = self.queued.len() < MAX_MARKERS;
        self.queued.extend(has_room.then_some(now));
        has_room
    }

    pub fn handle_marker_out(&mut self) {
        self.queued.pop_front();
    }

    pub fn is_overloaded(&self) -> bool {
        self.overloaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    #[test]
    fn a_pause_of_the_process_is_no_overload() {
        let mut overload = Overload::default();
        for ms in [0, 15_000, 15_050, 15_100] {
            overload.handle_tick(at(ms), Duration::ZERO);
            assert!(!overload.is_overloaded());
        }
    }

    #[test]
    fn the_more_refusals_there_are_the_longer_each_is_held() {
        let held = |others, waited| refusal_held(others, at(waited) - at(0), 512).as_millis();
        assert_eq!(
            [0, 1_600, 4_000, 99_000].map(|others| held(others, 0)),
            [400, 400, 1_000, 1_900]
        );
        assert_eq!([700, 9_000].map(|waited| held(99_000, waited)), [1_200, 400]);
    }

    #[test]
    fn a_line_that_stands_is_an_overload_until_it_has_been_short_for_a_while() {
        let mut overload = Overload::default();
        let mut tick = |ms| {
            overload.handle_tick(at(ms), Duration::from_millis(if ms < 3_000 { 900 } else { 0 }));
            overload.handle_marker_out();
            overload.is_overloaded().then_some(ms)
        };
        let overloaded: Vec<u64> = (0..9_000).step_by(50).filter_map(&mut tick).collect();
        assert_eq!((overloaded.first(), overloaded.last()), (Some(&550), Some(&4_900)));
    }
}

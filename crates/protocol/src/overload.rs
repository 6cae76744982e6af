//! Refusing work early when the node's threads cannot keep up.
//!
//! Markers are sent through the queue that requests stand in, and the oldest that has not come out
//! shows how long that queue is. Refusing is much cheaper than serving, so refusing whenever the
//! queue is too long soon shortens it, and every moment that is left goes to useful work.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

pub const MARKER_EVERY: Duration = Duration::from_millis(50);
const TOO_LONG: Duration = Duration::from_millis(200);
/// A burst, a long statement or a pause of the process is over in fewer markers than this. Only a
/// queue that stands is a reason to give clients errors.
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
    pub fn handle_tick(&mut self, now: Instant) -> bool {
        // Refusals hold the queue at the limit, which must not pass for calm.
        let limit = if self.overloaded { TOO_LONG / 2 } else { TOO_LONG };
        let is_long = self.queued.front().is_some_and(|&sent| now - sent > limit);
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

    /// Requests are to be refused from this time on, until the next marker comes out.
    pub fn refuse_from(&self) -> Option<Instant> {
        self.queued.front().filter(|_| self.overloaded).map(|&sent| sent + TOO_LONG)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    #[test]
    fn a_pause_of_the_process_refuses_nothing() {
        let mut overload = Overload::default();
        for ms in [0, 15_000, 15_050, 15_100] {
            overload.handle_tick(at(ms));
            assert_eq!(overload.refuse_from(), None);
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

    /// One thread, on which serving takes a millisecond and refusing no time.
    #[test]
    fn at_three_times_capacity_the_queue_stays_short_and_the_thread_busy() {
        let (mut overload, mut queue, mut served) = (Overload::default(), VecDeque::new(), 0);
        for ms in 0..25_000 {
            if ms % 50 == 0 && overload.handle_tick(at(ms)) {
                queue.push_back(None);
            }
            queue.extend(vec![Some(ms); if ms < 20_000 { 3 } else { 0 }]);
            while let Some(next) = queue.pop_front() {
                match next {
                    None => overload.handle_marker_out(),
                    Some(_) if overload.refuse_from().is_some_and(|from| at(ms) >= from) => {}
                    Some(arrived) => {
                        assert!(ms < 3_000 || ms - arrived <= 300, "{arrived} {ms}");
                        served += 1;
                        break;
                    }
                }
            }
        }
        assert!(served >= 20_000, "{served}");
        assert!(!overload.is_overloaded());
    }
}

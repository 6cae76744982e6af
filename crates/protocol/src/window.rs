//! How many requests for one entity a node lets into the fleet at once.
//!
//! Across a network, taking a call costs the owner a good part of serving it. If all the retries for
//! a busy entity reached its owner, they alone would keep it overloaded, and its other entities with
//! it. So they wait where they entered the fleet, which spreads that cost over all nodes.

use std::time::Duration;

use crate::Instant;

/// Enough for a few thousand commits a second, even on a slow bucket.
const FLEET_SIZE: usize = 2048;
/// However large the fleet, since a client may send everything through one node.
pub const SMALLEST: usize = 32;
/// A request that takes longer has probably stood in a queue.
const SLOW: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Window {
    least: usize,
    size: usize,
    last_slow: Option<Instant>,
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
        let least = (FLEET_SIZE / nodes.max(1)).max(SMALLEST);
        Self { least, size: least, last_slow: None }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// A request that `entered` has ended, in whatever way. While others wait and none is slow, the
    /// window doubles with each round trip.
    pub fn handle_ended(&mut self, entered: Instant, now: Instant, others_wait: bool) -> Change {
        if now - entered > SLOW {
            self.last_slow = Some(now);
            if self.size > self.least {
                self.size -= 1;
                return Change::Shrinks;
            }
        } else if others_wait && self.last_slow.is_none_or(|slow| now - slow > SLOW) {
            self.size += 1;
            return Change::Grows;
        }
        Change::Stays
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    #[test]
    fn the_nodes_share_the_fleets_window_and_each_has_some() {
        assert_eq!([0, 8, 1_000].map(|nodes| Window::new(nodes).size()), [2048, 256, 32]);
    }

    #[test]
    fn it_grows_only_while_others_wait_and_nothing_has_been_slow() {
        let mut window = Window::new(80);
        assert_eq!(window.handle_ended(at(0), at(100), false), Change::Stays);
        assert_eq!(window.handle_ended(at(0), at(100), true), Change::Grows);
        assert_eq!(window.handle_ended(at(0), at(3_000), true), Change::Shrinks);
        assert_eq!(window.handle_ended(at(3_400), at(3_500), true), Change::Stays);
        assert_eq!(window.handle_ended(at(4_400), at(4_500), true), Change::Grows);
    }

    #[test]
    fn an_outage_does_not_close_it() {
        let mut window = Window::new(80);
        (0..1_000).for_each(|_| _ = window.handle_ended(at(0), at(3_000), true));
        assert_eq!(window.size(), 32);
    }
}

//! What part of its databases a node that cannot keep up passes on to its peers.
//!
//! Every second of overload leaves a backlog of retries that prolongs it, so databases go in large
//! steps. They come back in small ones, the last of which will be one too many.

use std::time::Duration;

use crate::Instant;

/// An overload that lasts this long is more than a burst, or has outlived the last step.
const STANDING: Duration = Duration::from_secs(3);
const CALM: Duration = Duration::from_secs(120);
/// Each step passes on one in this many of the databases that are left.
const STEP_DIVISOR: u32 = 4;
const STEP_BACK: u8 = 16;
/// A node keeps one database in this many, or an even share if the fleet is smaller.
const KEPT_DIVISOR: usize = 4;
/// A step is over when no more than one database in this many has yet to leave.
const STRAGGLER_DIVISOR: usize = 16;

/// What a node knows of itself and its peers.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    pub databases: usize,
    /// Those of them that are at home elsewhere.
    pub leaving: usize,
    pub peers: usize,
    pub peers_overloaded: usize,
}

#[derive(Debug, Default)]
pub struct Shedding {
    /// In 256ths.
    shed: u8,
    /// Whether the node is overloaded, and since when nothing has been decided about that.
    spell: Option<(bool, Instant)>,
}

impl Shedding {
    /// Returns how many 256ths to pass on, if that has changed.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        is_overloaded: bool,
        outlook: impl FnOnce() -> Outlook,
    ) -> Option<u8> {
        self.spell.take_if(|(was_overloaded, _)| *was_overloaded != is_overloaded);
        let (_, since) = self.spell.get_or_insert((is_overloaded, now));
        if now - *since < if is_overloaded { STANDING } else { CALM } {
            return None;
        }
        *since = now;
        let wanted =
            if is_overloaded { self.more(outlook()) } else { self.shed.saturating_sub(STEP_BACK) };
        (std::mem::replace(&mut self.shed, wanted) != wanted).then_some(wanted)
    }

    fn more(&self, Outlook { databases, leaving, peers, peers_overloaded }: Outlook) -> u8 {
        // Moving databases costs work, and gains nothing when there is nowhere better for them to go.
        if peers_overloaded * 4 >= peers || leaving * STRAGGLER_DIVISOR > databases {
            return self.shed;
        }
        let kept = 256 - u32::from(self.shed);
        let least = 256 / KEPT_DIVISOR.min(peers + 1) as u32;
        (256 - (kept - kept / STEP_DIVISOR).max(least)) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: Outlook = Outlook { databases: 100, leaving: 0, peers: 9, peers_overloaded: 0 };

    /// The seconds at which something changed, in `all` of which the first `overloaded` are.
    fn steps(overloaded: u64, all: u64, outlook: Outlook) -> Vec<(u64, u8)> {
        let mut shedding = Shedding::default();
        let tick = |second| {
            let now = Instant::from_origin(Duration::from_secs(second));
            Some((second, shedding.handle_tick(now, second < overloaded, || outlook)?))
        };
        (0..all).filter_map(tick).collect()
    }

    #[test]
    fn databases_go_quickly_and_come_back_slowly() {
        assert_eq!(steps(7, 300, ROOM), [(3, 64), (6, 112), (127, 96), (247, 80)]);
        assert_eq!(steps(3, 300, ROOM), []);
    }

    #[test]
    fn a_node_keeps_a_quarter_or_an_even_share() {
        assert_eq!(steps(60, 60, ROOM).last(), Some(&(15, 192)));
        assert_eq!(steps(60, 60, Outlook { peers: 1, ..ROOM }).last(), Some(&(9, 128)));
    }

    #[test]
    fn nothing_more_goes_while_databases_are_leaving_or_peers_have_no_room() {
        assert_eq!(steps(60, 60, Outlook { leaving: 10, ..ROOM }), []);
        assert_eq!(steps(60, 60, Outlook { peers_overloaded: 3, ..ROOM }), []);
        assert_eq!(steps(60, 60, Outlook { peers: 0, ..ROOM }), []);
    }
}

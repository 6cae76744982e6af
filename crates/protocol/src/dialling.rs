//! Noticing that this node cannot dial its peers, although they can dial it.
//!
//! Silence alone proves nothing: the peers may be dead, or the whole network down, and then no
//! other node would serve a client better. The evidence is that peers keep pinging this node while
//! not one of its own calls is answered. A peer whose pings arrive gets answers to them, so it does
//! not draw the same conclusion, and no fault of the network makes every node give up. One answer
//! is enough to clear the node, since it can reach the others through whoever gave it.

use std::time::Duration;

pub const ROUND: Duration = Duration::from_secs(1);
/// Time is counted in rounds and not on a clock, so that a pause of the process is no evidence.
const ROUNDS_TO_CONVICT: u32 = 3;
/// A watcher may spend a round on a ping that goes astray. After this many, it has gone.
const QUIET_ROUNDS_TO_FORGET: u32 = 3;

#[derive(Debug, Default)]
pub struct Dialling {
    one_way_rounds: u32,
    quiet_rounds: u32,
}

impl Dialling {
    pub fn handle_round(&mut self, was_pinged: bool, was_answered: bool) {
        self.quiet_rounds = if was_pinged { 0 } else { self.quiet_rounds.saturating_add(1) };
        if was_answered || self.quiet_rounds >= QUIET_ROUNDS_TO_FORGET {
            self.one_way_rounds = 0;
        } else if was_pinged {
            self.one_way_rounds = self.one_way_rounds.saturating_add(1);
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.one_way_rounds >= ROUNDS_TO_CONVICT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each round is `p` if the node was only pinged, `a` if it was answered too, or `-`.
    fn is_blocked_after(rounds: &str) -> bool {
        let mut dialling = Dialling::default();
        rounds.chars().for_each(|round| dialling.handle_round(round != '-', round == 'a'));
        dialling.is_blocked()
    }

    #[test]
    fn only_lasting_pings_without_any_answer_show_that_dialling_is_blocked() {
        assert!(["ppp", "ap-p-p", "pppp--"].map(is_blocked_after) == [true; 3]);
        assert!(["------", "ppapp", "pppa", "ppp---"].map(is_blocked_after) == [false; 4]);
    }
}

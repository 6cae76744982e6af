//! How long peers take to answer this node, so that one late answer is judged beside the others.
//!
//! When the network or the CPUs of a whole fleet are full, every answer is late. A node that then asked again,
//! through relays and of ever more peers, would add to the load that made them late, and a large fleet
//! would stay overloaded after the cause had gone. So its questions are given longer, and come less often,
//! in proportion to the *usual* answer. A dead peer gives no answer and one slow peer does not move a median,
//! so neither is found any later.

use std::collections::VecDeque;
use std::time::Duration;

use roost_format::TermId;

use crate::Instant;
use crate::suspicion::WATCHERS;

const PEERS_KEPT: usize = 9;
/// Several rounds of pings, at the slowest pace.
const KEPT_FOR: Duration = Duration::from_secs(6);
/// The fixed limits on a probe suit answers that usually take no longer than this.
const PROMPT: Duration = Duration::from_millis(50);
/// A silent peer is then found after under 5 s, which leaves time for its failover.
const MOST_STRETCH: u32 = 6;

/// The latest answer of each of the last peers to give one, with how long it took and when it came.
#[derive(Debug, Default)]
pub struct AnswerTimes(VecDeque<(TermId, Duration, Instant)>);

impl AnswerTimes {
    pub fn handle_answer(&mut self, peer: TermId, sent: Instant, now: Instant) {
        self.0.retain(|&(other, ..)| other != peer);
        self.0.push_front((peer, now - sent, now));
        self.0.truncate(PEERS_KEPT);
    }

    /// The median. It is zero unless as many peers have lately answered as a node watches.
    pub fn usual(&self, now: Instant) -> Duration {
        let recent = self.0.iter().filter(|&&(.., came)| now - came < KEPT_FOR);
        let mut times = Vec::from_iter(recent.map(|&(_, took, _)| took));
        times.sort_unstable();
        if times.len() < WATCHERS { Duration::ZERO } else { times[(times.len() - 1) / 2] }
    }
}

/// By how much to multiply the limits on questions to peers, and the gaps between them.
pub fn stretch(usual_answer: Duration) -> u32 {
    (usual_answer.div_duration_f64(PROMPT).ceil() as u32).clamp(1, MOST_STRETCH)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lateness_that_most_peers_share_stretches_questions_and_only_for_a_while() {
        let (mut times, sent) = (AnswerTimes::default(), Instant::default());
        let [soon, late] = [1, 200].map(|ms| sent + Duration::from_millis(ms));
        (0..3).for_each(|peer| times.handle_answer(TermId(peer), sent, soon));
        (0..50).for_each(|_| times.handle_answer(TermId(0), sent, late));
        assert_eq!(stretch(times.usual(late)), 1);
        times.handle_answer(TermId(1), sent, late);
        assert_eq!(stretch(times.usual(late)), 4);
        assert_eq!(stretch(times.usual(late + KEPT_FOR)), 1);
    }
}

//! The transactions at which the store's clock and their node's disagreed, with nothing to say which was right.
//!
//! A stamp follows the store's clock. So that a time names a state only if both clocks name the same one,
//! such a transaction also records how far ahead its node's clock was.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// Beyond this many, the oldest two become one.
const MAX_DISPUTES: usize = 4;

/// A transaction's stamp, and its time by its node's clock. The two are equal unless they are disputed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TwoTimes {
    pub stamp: Timestamp,
    pub by_node: Timestamp,
}

/// Consecutive transactions, each of which may have been made that much earlier or later than its stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Dispute {
    first: Timestamp,
    last: Timestamp,
    earlier: Duration,
    later: Duration,
}

impl Dispute {
    fn joined_with(self, next: Self) -> Self {
        let (earlier, later) = (self.earlier.max(next.earlier), self.later.max(next.later));
        Self { first: self.first, last: next.last, earlier, later }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disputes {
    /// Oldest first.
    ended: Vec<Dispute>,
    /// The one that includes the latest transaction.
    open: Option<Dispute>,
}

impl Disputes {
    pub fn is_empty(&self) -> bool {
        self.ended.is_empty() && self.open.is_none()
    }

    /// Whether the next transaction must record these times.
    pub fn are_changed_by(&self, times: TwoTimes) -> bool {
        self.open.is_some() || times.stamp != times.by_node
    }

    pub fn note(&mut self, TwoTimes { stamp, by_node }: TwoTimes) {
        let (earlier, later) = (stamp.since(by_node), by_node.since(stamp));
        let new = Dispute { first: stamp, last: stamp, earlier, later };
        match self.open.take() {
            open if stamp != by_node => {
                self.open = Some(open.map_or(new, |open| open.joined_with(new)));
            }
            // Those transactions came before this one, whose time is agreed. So if the node's clock
            // put them after it, they were made by this time at the latest.
            Some(open) => {
                self.ended.push(Dispute { later: open.later.min(stamp.since(open.first)), ..open });
            }
            None => {}
        }
        if self.ended.len() > MAX_DISPUTES {
            let oldest = self.ended.remove(0);
            self.ended[0] = oldest.joined_with(self.ended[0]);
        }
    }

    /// The first and the last stamp of each stretch whose transactions may be on either side of `time`.
    pub fn unsure_of(&self, time: Timestamp) -> impl Iterator<Item = (Timestamp, Timestamp)> {
        let all = self.ended.iter().chain(&self.open);
        all.map(move |it| {
            (it.first.max(time - it.later + Timestamp::TICK), it.last.min(time + it.earlier))
        })
        .filter(|(first, last)| first <= last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Timestamp {
        Duration::from_secs(seconds).into()
    }

    fn after(transactions: &[(u64, u64)]) -> Disputes {
        let mut disputes = Disputes::default();
        for &(stamp, by_node) in transactions {
            disputes.note(TwoTimes { stamp: at(stamp), by_node: at(by_node) });
        }
        disputes
    }

    fn is_sure(disputes: &Disputes, time: u64) -> bool {
        disputes.unsure_of(at(time)).next().is_none()
    }

    #[test]
    fn only_the_times_between_a_transactions_two_are_unsure() {
        let (behind, ahead) = (after(&[(100, 100), (800, 200)]), after(&[(200, 800)]));
        for disputes in [behind, ahead] {
            assert_eq!(
                [199, 200, 799, 800].map(|it| is_sure(&disputes, it)),
                [true, false, false, true]
            );
        }
    }

    #[test]
    fn an_agreed_transaction_limits_how_late_those_before_it_were() {
        let disputes = after(&[(100, 1_000_000), (130, 130)]);
        assert_eq!(
            [99, 100, 129, 130].map(|it| is_sure(&disputes, it)),
            [true, false, false, true]
        );
    }

    #[test]
    fn old_disputes_are_joined_and_none_is_forgotten() {
        let each = (1..20).flat_map(|n| [(n * 100, n * 100 - 10), (n * 100 + 1, n * 100 + 1)]);
        let disputes = after(&Vec::from_iter(each));
        assert_eq!(disputes.ended.len(), MAX_DISPUTES);
        assert!((1..20).all(|n| !is_sure(&disputes, n * 100 - 5)) && is_sure(&disputes, 1850));
    }
}

//! The databases whose timers are near, among those that one kind of worker asks for, and who is given which.
//!
//! It is a cache of part of the index, and only says where to look. So a row that is stale costs a look, and one that
//! is handed out twice does no harm. Times are in milliseconds since 1970.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use roost_format::index::{Timer, TimerKey};

/// A row that was handed out comes again after so long, unless a look has cleared it. The time doubles up to the second.
const HELD_MS: (u64, u64) = (3000, 60_000);
/// A cleared row is remembered while a batch that still has it may be on its way.
const CLEARED_KEPT_MS: u64 = 20_000;

#[derive(Default)]
pub struct Agenda {
    rows: BTreeMap<TimerKey, Known>,
    /// Those that are not cleared, by when they may be handed out.
    waiting: BTreeSet<(u64, TimerKey)>,
    /// Each with the time at which to forget it.
    cleared: VecDeque<(u64, TimerKey)>,
}

struct Known {
    timer: Timer,
    ready_ms: u64,
    next_hold_ms: u64,
}

impl Agenda {
    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    pub fn knows(&self, key: &TimerKey) -> bool {
        self.rows.contains_key(key)
    }

    /// Rows may come in any order, and twice. A later one ends the hold on its key.
    pub fn learn(&mut self, key: &TimerKey, timer: Timer, now_ms: u64) {
        if let Some(known) = self.rows.get(key) {
            if known.timer >= timer {
                return;
            }
            self.waiting.remove(&(known.ready_ms, key.clone()));
        }
        self.rows.insert(key.clone(), Known { timer, ready_ms: key.0, next_hold_ms: HELD_MS.0 });
        if timer.is_cleared {
            self.cleared.push_back((now_ms + CLEARED_KEPT_MS, key.clone()));
        } else {
            self.waiting.insert((key.0, key.clone()));
        }
    }

    /// For a row that a look has found to be right. True if it was held.
    pub fn end_hold(&mut self, key: &TimerKey, timer: Timer) -> bool {
        let held = self.rows.get_mut(key).filter(|it| it.timer == timer && it.ready_ms != key.0);
        let Some(known) = held else { return false };
        self.waiting.remove(&(known.ready_ms, key.clone()));
        (known.ready_ms, known.next_hold_ms) = (key.0, HELD_MS.0);
        self.waiting.insert((key.0, key.clone()))
    }

    /// Hands out the first row that is ready by then.
    pub fn take(&mut self, by_ms: u64) -> Option<(TimerKey, Timer)> {
        self.next_ms().filter(|&next| next <= by_ms)?;
        let (_, key) = self.waiting.pop_first()?;
        let known = self.rows.get_mut(&key).expect("what waits is known");
        known.ready_ms = by_ms + known.next_hold_ms;
        known.next_hold_ms = (2 * known.next_hold_ms).min(HELD_MS.1);
        self.waiting.insert((known.ready_ms, key.clone()));
        Some((key, known.timer))
    }

    pub fn next_ms(&self) -> Option<u64> {
        self.waiting.first().map(|first| first.0)
    }

    pub fn forget_cleared(&mut self, now_ms: u64) {
        while let Some((_, key)) = self.cleared.pop_front_if(|first| first.0 <= now_ms) {
            if self.rows.get(&key).is_some_and(|known| known.timer.is_cleared) {
                self.rows.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_format::TxId;

    use super::*;

    #[test]
    fn a_row_comes_again_with_growing_pauses_until_a_later_one_clears_it() {
        let (mut agenda, key) = (Agenda::default(), (1000, "a".parse().unwrap()));
        let timer = |txid, is_cleared| Timer { txid: TxId(txid), is_cleared };
        agenda.learn(&key, timer(1, false), 0);
        let times = Vec::from_iter((0..25_000).filter(|&now| agenda.take(now).is_some()));
        assert_eq!(times, [1000, 4000, 10_000, 22_000]);
        agenda.learn(&key, timer(1, false), 25_000);
        assert_eq!(agenda.take(25_000), None);
        assert!(agenda.end_hold(&key, timer(1, false)) && agenda.take(25_000).is_some());
        agenda.learn(&key, timer(2, false), 25_000);
        assert_eq!(agenda.take(25_000), Some((key.clone(), timer(2, false))));
        agenda.learn(&key, timer(3, true), 25_000);
        agenda.learn(&key, timer(2, false), 26_000);
        agenda.forget_cleared(45_000);
        assert_eq!((agenda.next_ms(), agenda.rows()), (None, 0));
    }
}

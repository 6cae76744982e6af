//! Witnessing a read without a write.
//!
//! A segment witnesses the requests that arrived before it was sent, because a sealed log refuses it.
//! A *peek* asks the bucket whether a segment *would* land: it reads the version of a cell that the log
//! may write next. A seal has to make that write fail, so it has changed that version. So a peek that
//! finds the version unchanged shows that no seal had ended, however the log was sealed and by whom.
//!
//! A read costs a twelfth of a write, comes out of another budget, and on some stores is ten times as
//! quick. Like segments, peeks leave at a steady pace without waiting for each other, and a request
//! takes the first answer. Nothing here bears on safety but their numbers. journal/peeks.md has the figures.

use std::time::Duration;

use roost_breaks::broken;

use crate::Instant;
use crate::beat::{Beat, Tempo};
use crate::hedging::{Latencies, Price};

/// So they add at most a quarter to the log's bill.
const PEEKS_IN_A_GAP: u32 = 3;
const BUSIEST_GAP: Duration = Duration::from_millis(2);
/// Where a commit waits less than this for the log, segments alone are the witnesses.
const QUICK_LOG: Duration = Duration::from_millis(15);
/// Each takes a connection.
const MOST_IN_FLIGHT: u32 = 96;
/// While peeks fail, the next waits as long as they have been failing, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// Peeks are numbered from one, in the order of sending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Peek(u64);

/// What the pace of peeks depends on.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// The least time between peeks that the scheduler allows. `None` while no read can be spared.
    pub budget_gap: Option<Duration>,
    /// The time between the segments of a busy log.
    pub log_gap: Duration,
    /// About how long a commit waits for it.
    pub log_wait: Duration,
    /// A slow round trip to the bucket.
    pub overdue: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Step {
    /// Send this one, and report with [`Peeks::handle_answer`].
    pub send: Option<Peek>,
    /// Peeks will not do by themselves, so the log should send a segment even if it has no commit.
    pub wants_segment: bool,
    /// When to poll again, unless a request calls for a witness sooner.
    pub next_poll: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Unchanged,
    /// The log has used that slot itself meanwhile.
    Overtaken,
    Failed,
}

pub struct Peeks {
    sent: Peek,
    /// The newest that has found its cell unchanged.
    confirmed: Peek,
    /// The first that can witness all the requests that have called for a witness.
    wanted: Peek,
    /// The first that can witness the latest request, which may be waiting for its turn and call later.
    latest: Peek,
    in_flight: u32,
    last_sent: Instant,
    /// When the first peek was sent since one last found its cell unchanged.
    unanswered_since: Option<Instant>,
    paused_until: Instant,
    beat: Beat,
    latencies: Latencies,
    /// The gaps from each peek that can witness the latest request to the next.
    copies: Vec<u32>,
    /// As of the last poll.
    gap_and_overdue: (Duration, Duration),
}

impl Default for Peeks {
    fn default() -> Self {
        Self {
            sent: Peek(0),
            confirmed: Peek(0),
            wanted: Peek(0),
            latest: Peek(0),
            in_flight: 0,
            last_sent: Instant::default(),
            unanswered_since: None,
            paused_until: Instant::default(),
            beat: Beat::default(),
            latencies: Latencies::default(),
            copies: vec![PEEKS_IN_A_GAP; 3],
            gap_and_overdue: Default::default(),
        }
    }
}

impl Peeks {
    /// The first peek that can witness a request which arrives now.
    pub fn handle_arrival(&mut self) -> Peek {
        let is_behind = broken!(AReadSharesAnEarlierPeek) && self.in_flight > 0;
        self.latest = Peek(self.sent.0 + 1);
        if is_behind { self.sent } else { self.latest }
    }

    pub fn confirmed(&self) -> Peek {
        self.confirmed
    }

    /// For a request whose client has `other_waits` to come. True if that calls for another poll.
    pub fn want(&mut self, peek: Peek, other_waits: Duration, now: Instant) -> bool {
        let earlier = self.wanted;
        self.wanted = earlier.max(peek);
        (peek > self.sent && self.beat.handle_arrival(now, other_waits)) | (peek > earlier)
    }

    pub fn is_any_wanted(&self) -> bool {
        self.confirmed < self.wanted
    }

    /// For as long as a request has no witness of either kind.
    pub fn poll(&mut self, now: Instant, conditions: Conditions) -> Step {
        let Conditions { budget_gap, log_gap, log_wait, overdue } = conditions;
        let may_peek =
            log_wait >= QUICK_LOG && now >= self.paused_until && self.in_flight < MOST_IN_FLIGHT;
        let Some(budget_gap) = budget_gap.filter(|_| may_peek) else {
            let next_poll = now + log_gap.max(QUICK_LOG);
            return Step { send: None, wants_segment: true, next_poll };
        };
        let gap = (log_gap / PEEKS_IN_A_GAP).max(BUSIEST_GAP).max(budget_gap);
        self.gap_and_overdue = (gap, overdue);
        let due = self.due(log_wait);
        let send = (now >= due).then(|| {
            // A timer that fires a little late must not slow the pace.
            let sent = if now - due < gap / 2 { due } else { now };
            self.beat.handle_sent(sent - std::mem::replace(&mut self.last_sent, sent));
            self.unanswered_since.get_or_insert(now);
            (self.sent.0, self.in_flight) = (self.sent.0 + 1, self.in_flight + 1);
            self.sent
        });
        let is_overdue = self.unanswered_since.is_some_and(|since| now - since >= overdue);
        let next_beat = self.last_sent + gap;
        let next_poll = self.due(log_wait).min(if next_beat > now { next_beat } else { now + gap });
        Step { send, wants_segment: is_overdue || gap > log_gap, next_poll }
    }

    pub fn handle_answer(&mut self, peek: Peek, answer: Answer, sent: Instant, now: Instant) {
        self.in_flight -= 1;
        match answer {
            Answer::Unchanged => {
                self.confirmed = self.confirmed.max(peek);
                (self.unanswered_since, self.paused_until) = (None, now);
                if let Some(trace) = self.latencies.record(sent, now - sent) {
                    let (gap, overdue) = self.gap_and_overdue;
                    self.copies = trace.replay(gap, overdue, Price::OF_A_READ).pauses;
                }
            }
            Answer::Failed if peek > self.confirmed => {
                let since = *self.unanswered_since.get_or_insert(now);
                self.paused_until = now + (now - since).min(LONGEST_PAUSE);
            }
            Answer::Failed | Answer::Overtaken => {}
        }
    }

    fn due(&mut self, usual_wait: Duration) -> Instant {
        let (last_sent, (gap, overdue)) = (self.last_sent, self.gap_and_overdue);
        let pause = match self.sent.0.checked_sub(self.latest.0) {
            None => Duration::ZERO,
            Some(copies) => self.copies.get(copies as usize).map_or(overdue, |&gaps| gap * gaps),
        };
        let tempo = Tempo { last_sent, gap, least_gap: Duration::ZERO, usual_wait };
        last_sent + pause.max(self.beat.plan(tempo))
    }
}

#[cfg(test)]
mod tests;

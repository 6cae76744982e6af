//! Admission control for slow requests that have been dropped unfinished, and are sent again.
//!
//! Equal shares of the CPU can be too small for any request to end by its deadline, and the same
//! requests would then fail together for ever. So their *reruns* take turns: a few have places, and
//! the rest are refused.
//!
//! A rerun with the same body needs its place before it has cost anything. One with another body
//! shows itself only by running. So once a sender's new requests have been dropped twice in a row,
//! its next needs a place when it has had a good part of the time that the last one had.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::places::Places;
use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::tuning::cpu::{
    BURST, DROPPED_MEMORY, LONGEST_WAIT, OFFLOADED_SLICE, RERUN_SHOWS_AT, RERUNS_PER_DATABASE,
    RERUNS_PER_THREAD, TARGET_WAIT,
};

pub struct Reruns {
    threads: u32,
    /// By the hashes of their bodies: where each is to run next, and when it was last seen.
    dropped: FxHashMap<(Sender, u64), (Lane, Instant)>,
    streaks: FxHashMap<Sender, Streak>,
    last_swept: Instant,
    /// For each [`Lane`].
    places: [Places; 2],
}

/// An account, and whether its caller may only read. So no reader gets a writer refused.
type Sender = (Account, bool);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Few,
    /// One place for each thread, for those that were dropped even among a few.
    Alone,
}

/// A sender's slow requests that were dropped, and had not been sent before.
struct Streak {
    first: Instant,
    last: Instant,
    /// `None` until one that began after the first has been dropped too.
    lane: Option<Lane>,
    /// By the last, of the offload threads.
    had: Duration,
}

/// One attempt at a request.
#[derive(Clone)]
pub struct Attempt {
    sender: Sender,
    body_hash: u64,
    began: Instant,
    /// Where it must run, if it is a rerun.
    lane: Option<Lane>,
    has_place: bool,
    has_known_body: bool,
}

impl Attempt {
    pub fn new(sender: Sender, body_hash: u64, now: Instant) -> Self {
        Self { sender, body_hash, began: now, lane: None, has_place: false, has_known_body: false }
    }

    pub fn has_place(&self) -> bool {
        self.has_place
    }

    pub fn lacks_place(&self) -> bool {
        self.lane.is_some() && !self.has_place
    }
}

/// The time that an attempt has had.
#[derive(Clone, Copy, Default)]
pub struct Had {
    pub on_request_threads: Duration,
    pub offloaded: Duration,
    /// For either kind of thread, and not for a page or the writer's turn.
    pub waited: Duration,
}

impl Reruns {
    pub fn new(threads: usize) -> Self {
        let few = RERUNS_PER_THREAD * threads;
        let places =
            [Places::new(RERUNS_PER_DATABASE, few / 2, few), Places::new(1, threads, threads)];
        let (dropped, streaks, last_swept) = Default::default();
        Self { threads: threads as u32, dropped, streaks, last_swept, places }
    }

    /// Takes it for a rerun if its body has been dropped before.
    pub fn recognise(&mut self, attempt: &mut Attempt, now: Instant) {
        if self.dropped.is_empty() {
            return;
        }
        self.sweep(now);
        let request = (attempt.sender.clone(), attempt.body_hash);
        if let Some((lane, seen)) = self.dropped.get_mut(&request) {
            (*seen, attempt.lane, attempt.has_known_body) = (now, Some(*lane), true);
        }
    }

    /// Gives it a place if it lacks one, and one is to be had. Returns whether it may run.
    pub fn admit(&mut self, attempt: &mut Attempt, now: Instant) -> bool {
        if let (Some(lane), false) = (attempt.lane, attempt.has_place) {
            attempt.has_place = self.places[lane as usize].take(&attempt.sender.0, now);
        }
        !attempt.lacks_place()
    }

    /// Asked before each offloaded slice. Once it is false, it stays so.
    pub fn may_go_on(&mut self, attempt: &mut Attempt, offloaded: Duration, now: Instant) -> bool {
        if attempt.lane.is_some() {
            return attempt.has_place;
        }
        let Some(streak) = self.streaks.get(&attempt.sender) else { return true };
        if streak.is_like(offloaded) && now - streak.last < DROPPED_MEMORY {
            attempt.lane = streak.lane;
        }
        self.admit(attempt, now)
    }

    /// For how long, on average, to hold back the refusal of one that has run to no purpose. If all
    /// such senders came back after that, they would leave half of the threads' time to the others.
    pub fn pause(&self) -> Duration {
        2 * OFFLOADED_SLICE * self.streaks.len() as u32 / self.threads
    }

    /// It has had an answer that its client need not ask for again.
    pub fn handle_finished(&mut self, attempt: &Attempt, had: Had, now: Instant) {
        self.give_back(attempt, now);
        if attempt.has_known_body {
            self.dropped.remove(&(attempt.sender.clone(), attempt.body_hash));
        }
        match self.streaks.get_mut(&attempt.sender) {
            // Its sender has more like it, which would all begin together again.
            Some(streak)
                if had.offloaded > LONGEST_WAIT
                    && streak.last > attempt.began
                    && attempt.has_place =>
            {
                streak.lane = Some(Lane::Few);
            }
            Some(streak) if streak.is_like(had.offloaded) => {
                self.streaks.remove(&attempt.sender);
            }
            _ => {}
        }
    }

    pub fn handle_dropped(&mut self, attempt: &Attempt, had: Had, now: Instant) {
        self.give_back(attempt, now);
        let was_slow = had.on_request_threads > BURST
            && had.on_request_threads + had.offloaded + had.waited > TARGET_WAIT
            && now - attempt.began > LONGEST_WAIT;
        let was_cut_short = attempt.lacks_place() && !attempt.has_known_body;
        if !was_slow && !was_cut_short {
            return;
        }
        let lane = if attempt.has_place { Lane::Alone } else { attempt.lane.unwrap_or(Lane::Few) };
        self.dropped.insert((attempt.sender.clone(), attempt.body_hash), (lane, now));
        if was_cut_short || !attempt.has_known_body && !had.offloaded.is_zero() {
            let new = Streak { first: now, last: now, lane: None, had: had.offloaded };
            let streak = self.streaks.entry(attempt.sender.clone()).or_insert(new);
            (streak.last, streak.had) = (now, had.offloaded);
            if attempt.began >= streak.first {
                streak.lane = streak.lane.max(Some(lane));
            }
        }
    }

    fn give_back(&mut self, attempt: &Attempt, now: Instant) {
        if let (Some(lane), true) = (attempt.lane, attempt.has_place) {
            self.places[lane as usize].give_back(&attempt.sender.0, now);
        }
    }

    fn sweep(&mut self, now: Instant) {
        if now - self.last_swept > DROPPED_MEMORY / 2 {
            self.last_swept = now;
            self.dropped.retain(|_, (_, seen)| now - *seen < DROPPED_MEMORY);
            self.streaks.retain(|_, streak| now - streak.last < DROPPED_MEMORY);
            self.places.iter_mut().for_each(|places| places.forget_idle_tenants(now));
        }
    }
}

impl Streak {
    /// The next slice counts too, so in a large crowd none is spent on finding out.
    fn is_like(&self, offloaded: Duration) -> bool {
        offloaded + OFFLOADED_SLICE > self.had / RERUN_SHOWS_AT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::backlog::tests::account;

    const SECOND: Duration = Duration::from_secs(1);
    const HAD: Had = Had { on_request_threads: OFFLOADED_SLICE, offloaded: SECOND, waited: SECOND };

    #[test]
    fn a_sender_whose_new_requests_keep_being_dropped_needs_places_only_for_others_like_them() {
        let (mut reruns, mut now) = (Reruns::new(1), Instant::default());
        let (reader, writer) = ((account("t", 0), true), (account("t", 0), false));
        let goes_on = |reruns: &mut Reruns, sender: &Sender, offloaded, now| {
            let mut attempts = [7, 8, 9].map(|hash| Attempt::new(sender.clone(), hash, now));
            let may = attempts.each_mut().map(|it| reruns.may_go_on(it, offloaded, now));
            attempts.iter().for_each(|it| reruns.give_back(it, now));
            may == [true; 3]
        };
        for round in 0..2 {
            assert!(goes_on(&mut reruns, &reader, SECOND, now));
            let together = [0, 1].map(|n| Attempt::new(reader.clone(), 2 * round + n, now));
            now = now + 3 * SECOND;
            together.iter().for_each(|it| reruns.handle_dropped(it, HAD, now));
        }
        assert!(!goes_on(&mut reruns, &reader, SECOND, now));
        assert!(goes_on(&mut reruns, &reader, SECOND / 5, now));
        assert!(goes_on(&mut reruns, &writer, SECOND, now));
        reruns.handle_finished(&Attempt::new(reader.clone(), 5, now), HAD, now);
        assert!(goes_on(&mut reruns, &reader, SECOND, now));
    }
}

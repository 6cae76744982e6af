//! When to take over from a peer. Sealing is always safe, so all of this is about time: soon enough
//! for a node that is dead, and never for one that only shares our own troubles.
//!
//! A peer has failed if its log lands nothing while the watcher's own log does. So its silence is
//! measured on the watcher's [progress clock](crate::progress).

use std::time::Duration;

pub use roost_format::Reason;
use roost_format::{Slot, TermId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Instant;
use crate::progress::Reading;

/// Each node is watched by this many.
pub const WATCHERS: usize = 3;
/// How far along the ring a watcher of another zone is sought. Were there no limit, a node that is alone in
/// its zone would watch the whole fleet. With three equal zones, one node in 6,500 has none so near.
pub const ZONE_REACH: usize = 8;
/// The second in rank steps in this long after the first.
pub const RANK_STEP: Duration = Duration::from_secs(2);

/// An idle log's heartbeats, on a bucket that is slow, are no further apart than this.
const SILENCE: Duration = Duration::from_millis(1400);
/// A peer that has just come back from a pause is spared for this long, in which a probe will find it well.
const REPRIEVE: Duration = Duration::from_millis(600);
/// How long a watcher goes by a pause that one of its peers came back from.
const PAUSE_REMEMBERED: Duration = Duration::from_secs(600);
const ISOLATION: Duration = Duration::from_millis(3500);
/// For a peer whose answers have been late. It leaves time for a failover.
const LONGEST_ISOLATION: Duration = Duration::from_secs(10);
/// For one that is still heard from. A mere firewall looks so too, and its failover may have commits to read.
const ISOLATION_IF_HEARD: Duration = Duration::from_secs(8);
/// One count is not enough. When our own cut heals, most peers answer again a moment before the rest, who
/// by then have been silent for long. And another side needs a renewal of its lease to state itself.
const COUNTS_AGREE_FOR: Duration = Duration::from_secs(2);

/// What came of asking a peer how it is, directly and through others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    /// It has a read lease, or its ring is full because of a fault that a peer shares.
    Healthy,
    /// It answers, but has no read lease. It knows its log to have landed up to this slot.
    Unleased(Slot),
    Unreachable,
    /// Nothing listens at its address, or a firewall makes it seem so.
    Refused,
    /// Its address answers, and not for this term.
    Gone,
    /// Its holder says that it has given the term up.
    GivenUp,
}

impl Probe {
    /// Whether the term's holder answered, and still holds it.
    pub fn is_answer(self) -> bool {
        matches!(self, Self::Healthy | Self::Unleased(_))
    }

    /// Whether the term is over, and only wants its seal.
    pub fn is_over(self) -> bool {
        matches!(self, Self::Gone | Self::GivenUp)
    }
}

/// The newest segment that a look at a log found, and when this node first saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    pub newest: Option<Slot>,
    pub at: Instant,
}

/// How long a log has stayed at one position, by the watcher's progress clock.
#[derive(Debug, Default)]
struct Silence {
    /// The furthest position that is known, and when it was first learnt.
    furthest: Option<(Option<Slot>, Reading)>,
    lasted: Duration,
    observed_at: Instant,
}

impl Silence {
    /// The log was at `position` at some moment between `asked` and `answered`.
    fn observe(&mut self, position: Option<Slot>, asked: Reading, answered: Reading) {
        let unmoved = self.furthest.filter(|&(furthest, _)| position <= furthest);
        let (_, since) = *self.furthest.insert(unmoved.unwrap_or((position, answered)));
        (self.lasted, self.observed_at) = (asked.progress_since(since), answered.at);
    }
}

/// The longest time for which a watched peer has lately left a ping unanswered, and then answered it.
///
/// Until it ends, a pause looks just like a power cut. So where machines are known to pause, silence must last
/// longer to convict, and elsewhere a dead node is replaced as soon as can be.
#[derive(Debug, Default)]
pub struct LongestPause(Option<(Duration, Instant)>);

impl LongestPause {
    pub fn handle_answer(&mut self, sent: Instant, now: Instant) {
        if now - sent >= self.get(now) {
            self.0 = Some((now - sent, now));
        }
    }

    pub fn get(&self, now: Instant) -> Duration {
        let recent = self.0.filter(|&(_, ended)| now - ended < PAUSE_REMEMBERED);
        recent.map_or(Duration::ZERO, |(pause, _)| pause)
    }
}

/// The evidence against one term.
#[derive(Debug)]
pub struct Suspicion {
    probe: Probe,
    unreachable_since: Option<Instant>,
    /// When the first and the latest of the counts ended that have all found our side to be the one that carries on.
    outranked: Option<(Instant, Instant)>,
    sighting: Option<Sighting>,
    /// How many looks have found a newer segment than the look before.
    moves_seen: u32,
    /// By what the bucket holds. It judges a peer that does not answer.
    seen: Silence,
    /// By the peer's own answers. A peer whose writes land without its knowing can acknowledge nothing.
    reported: Silence,
    /// How long it may be unreachable while its log is alive.
    isolation: Duration,
    /// How long its log may be silent while it does not answer.
    silence: Duration,
    first_late_answer: Option<Instant>,
}

impl Suspicion {
    pub fn new(probe: Probe, now: Reading) -> Self {
        let (seen, reported) = Default::default();
        let mut new = Self {
            probe,
            unreachable_since: None,
            outranked: None,
            sighting: None,
            moves_seen: 0,
            seen,
            reported,
            isolation: ISOLATION,
            silence: SILENCE,
            first_late_answer: None,
        };
        new.handle_probe(probe, now, now);
        new
    }

    #[must_use]
    pub fn allowing_for(self, pause: Duration) -> Self {
        Self { silence: (pause * 3 / 2).clamp(SILENCE, SILENCE * 2), ..self }
    }

    pub fn handle_probe(&mut self, probe: Probe, asked: Reading, answered: Reading) {
        self.probe = probe;
        if let Probe::Unleased(landed_to) = probe {
            self.reported.observe(Some(landed_to), asked, answered);
        }
        let since = self.unreachable_since.unwrap_or(answered.at);
        self.unreachable_since = (probe == Probe::Unreachable).then_some(since);
        self.outranked = self.outranked.filter(|_| !probe.is_answer());
    }

    /// Whether its silence may decide. One move of its log may be a last write that was still in flight.
    pub fn may_be_silent(&self) -> bool {
        self.probe.is_answer() || self.moves_seen < 2
    }

    pub fn has_log_moved(&self) -> bool {
        self.moves_seen > 0
    }

    pub fn is_unreachable(&self) -> bool {
        self.unreachable_since.is_some()
    }

    /// The fleet was counted, to see whether the peer is on a side of a split that should give way.
    pub fn handle_count(&mut self, is_outranked: bool, now: Instant) {
        self.outranked =
            is_outranked.then(|| (self.outranked.map_or(now, |(first, _)| first), now));
    }

    pub fn do_counts_agree(&self) -> bool {
        self.outranked.is_some_and(|(first, latest)| latest - first >= COUNTS_AGREE_FOR)
    }

    /// However late, an answer shows that the peer is not cut off. If it came through a long queue, the
    /// next is given longer, as TCP's timeout follows its round trips.
    pub fn handle_late_answer(&mut self, sent: Instant, now: Instant) {
        (self.unreachable_since, self.outranked) = (self.unreachable_since.and(Some(now)), None);
        self.first_late_answer.get_or_insert(now);
        self.isolation = ((now - sent) * 3).clamp(self.isolation, LONGEST_ISOLATION);
    }

    /// A message from the peer has reached some node on our side, at most `silence` before `now`. If that was after it
    /// ceased to answer, its link may only be full, and it is given as long as a failover can spare.
    pub fn handle_sign_of_life(&mut self, now: Instant, silence: Duration) {
        if self.unreachable_since.is_some_and(|since| silence < now - since) {
            self.isolation = self.isolation.max(ISOLATION_IF_HEARD);
        }
    }

    /// A look costs dozens of reads. A peer that does not answer gets one at first, and then only when
    /// silence would convict it.
    ///
    /// One that answers is judged without a look. It gets one halfway to its verdict, because a seal's
    /// wait for the last read lease runs from the first sight of the newest segment.
    pub fn is_look_due(&self, now: Reading, lease: Duration) -> bool {
        let allowed = self.silence_allowed(now, lease);
        if let Some((_, since)) = self.reported.furthest.filter(|_| self.probe.is_answer()) {
            return self.reported.lasted >= allowed / 2 && self.seen.observed_at <= since.at;
        }
        self.seen.furthest.is_none_or(|(_, since)| now.progress_since(since) >= allowed)
    }

    /// Returns the first sight of the newest segment.
    pub fn handle_look(&mut self, found: Sighting, asked: Reading, answered: Reading) -> Sighting {
        // Silence runs from the read that found the segment, and not from the look's slowest read.
        let progress = answered.progress.saturating_sub(answered.at - found.at).max(asked.progress);
        self.seen.observe(found.newest, asked, Reading { at: found.at, progress, ..answered });
        let earlier = self.sighting.filter(|earlier| found.newest <= earlier.newest);
        self.moves_seen += u32::from(self.sighting.is_some() && earlier.is_none());
        *self.sighting.insert(earlier.unwrap_or(found))
    }

    pub fn sighting(&self) -> Option<Sighting> {
        self.sighting
    }

    pub fn verdict(&self, now: Reading, lease: Duration) -> Option<Reason> {
        let silence = if self.probe.is_answer() { &self.reported } else { &self.seen };
        let is_spared = self.first_late_answer.is_some_and(|at| now.at - at < REPRIEVE);
        let is_silent = silence.lasted >= self.silence_allowed(now, lease) && !is_spared;
        let isolated = |since| now.at - since >= self.isolation && self.do_counts_agree();
        match self.probe {
            Probe::Gone => Some(Reason::Gone),
            Probe::GivenUp => Some(Reason::Unwell),
            Probe::Unreachable | Probe::Refused if is_silent => Some(Reason::Silent),
            Probe::Refused => Some(Reason::Refusing),
            Probe::Unreachable if self.unreachable_since.is_some_and(isolated) => {
                Some(Reason::Isolated)
            }
            Probe::Unleased(_) if is_silent => Some(Reason::Unleased),
            _ => None,
        }
    }

    /// Silence is the only evidence against a peer that answers, so it takes more. The slower the bucket,
    /// the less evenly a log lands.
    fn silence_allowed(&self, now: Reading, lease: Duration) -> Duration {
        if self.probe.is_answer() {
            lease.min(SILENCE * 2) + now.round_trip
        } else {
            lease.min(self.silence)
        }
    }
}

/// The line of those responsible for a term in `zone`, given the able terms that follow it on the ring.
///
/// Terms form a ring in order of their random ids. Unlike a ranking by hash, that gives every node someone to
/// watch, so even a last survivor finds all the dead. The nearest term of another zone goes to the head of the
/// line, so that a zone's loss leaves each of its nodes its first watcher. The others keep their order.
///
/// A build that knows no zones names none, and goes by the ring alone. Wherever such a node is within reach
/// everyone does, so all agree on who is first.
pub fn line<'a, T: 'a, I: Iterator<Item = &'a T> + Clone>(
    zone: Option<&str>,
    followers: I,
    zone_of: fn(&T) -> Option<&str>,
) -> impl Iterator<Item = &'a T> + use<'a, T, I> {
    let mut zones = followers.clone().take(ZONE_REACH).map(zone_of);
    let are_known = zone.is_some() && zones.clone().all(|it| it.is_some());
    let head = zones.position(|it| it != zone).filter(|_| are_known).unwrap_or(0);
    let (passed_over, rest) = (followers.clone().take(head), followers.clone().skip(head + 1));
    followers.skip(head).take(1).chain(passed_over).chain(rest)
}

/// How many of a line have come to their turn, this long after the first did. The turns are ever further
/// apart, because on a slow bucket each sealer slows the others.
pub fn turns_begun(waited: Duration) -> usize {
    (0u32..).take_while(|rank| RANK_STEP * (rank * (rank + 1) / 2) <= waited).count()
}

/// Which of `able` sweeps `dead`. On the ring, one node would often get a third of all dead terms.
pub fn sweeper(dead: TermId, able: impl Iterator<Item = TermId>) -> Option<TermId> {
    able.max_by_key(|term| xxh3_64_with_seed(&term.0.to_le_bytes(), dead.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_secs(10);

    fn at(seconds: u64) -> Instant {
        Instant::from_origin(Duration::from_secs(seconds))
    }

    /// At the second `now`, the watcher's progress clock shows `progress` seconds.
    fn reading(now: u64, progress: u64) -> Reading {
        Reading { at: at(now), progress: Duration::from_secs(progress), round_trip: Duration::ZERO }
    }

    #[test]
    fn an_unreachable_node_is_sealed_after_a_short_silence() {
        let mut suspicion = Suspicion::new(Probe::Unreachable, reading(1, 1));
        let verdicts = [(7, 1), (8, 2), (8, 3), (8, 4)].map(|(newest, now)| {
            let now = reading(now, now);
            suspicion.handle_look(Sighting { newest: Some(Slot(newest)), at: now.at }, now, now);
            suspicion.verdict(now, LEASE)
        });
        assert_eq!(verdicts, [None, None, None, Some(Reason::Silent)]);
    }

    #[test]
    fn silence_must_last_longer_for_ten_minutes_after_a_peer_has_paused() {
        let mut pause = LongestPause::default();
        pause.handle_answer(at(0), at(2));
        let convicted_after_s = |began| {
            let mut suspicion = Suspicion::new(Probe::Unreachable, reading(began, began))
                .allowing_for(pause.get(at(began)));
            (0..10).find(|after| {
                let now = reading(began + after, began + after);
                suspicion.handle_look(Sighting { newest: Some(Slot(7)), at: now.at }, now, now);
                suspicion.verdict(now, LEASE).is_some()
            })
        };
        assert_eq!([10, 700].map(convicted_after_s), [Some(3), Some(2)]);
    }

    /// The verdict after each answer, which is a reported slot and the two times of a [`reading`].
    fn verdicts<const N: usize>(answers: [(u64, u64, u64); N]) -> [Option<Reason>; N] {
        let mut suspicion = Suspicion::new(Probe::Unleased(Slot(7)), reading(0, 0));
        answers.map(|(landed_to, now, progress)| {
            let now = reading(now, progress);
            suspicion.handle_probe(Probe::Unleased(Slot(landed_to)), now, now);
            suspicion.verdict(now, LEASE)
        })
    }

    #[test]
    fn a_stall_of_the_bucket_neither_counts_as_silence_nor_ends_it() {
        let answers = [(7, 2, 2), (7, 60, 2), (7, 61, 3)];
        assert_eq!(verdicts(answers), [None, None, Some(Reason::Unleased)]);
    }

    #[test]
    fn a_node_without_a_read_lease_is_left_alone_while_its_log_moves() {
        assert_eq!(verdicts([(7, 2, 2), (8, 4, 4), (8, 6, 6), (9, 8, 8)]), [None; 4]);
    }

    #[test]
    fn a_node_whose_own_cut_has_just_healed_calls_nobody_isolated() {
        let mut suspicion = Suspicion::new(Probe::Unreachable, reading(0, 0));
        for (is_outranked, now) in [true, true, false, false, true, true].into_iter().zip(54..) {
            suspicion.handle_count(is_outranked, at(now));
            assert_eq!(suspicion.verdict(reading(60, 60), LEASE), None);
        }
        suspicion.handle_count(true, at(60));
        assert_eq!(suspicion.verdict(reading(60, 60), LEASE), Some(Reason::Isolated));
    }

    /// Each follower is a letter for its zone, or `-` for none, and then a digit that tells it apart.
    fn line_of(zone: Option<&str>, followers: &str) -> String {
        fn zone_of<'a>(follower: &'a &str) -> Option<&'a str> {
            Some(&follower[..1]).filter(|&zone| zone != "-")
        }
        let followers = Vec::from_iter(followers.split_whitespace());
        Vec::from_iter(line(zone, followers.iter(), zone_of).copied()).join(" ")
    }

    #[test]
    fn the_nearest_node_of_another_zone_is_first_in_line_and_the_others_keep_their_order() {
        assert_eq!(line_of(Some("a"), "a1 a2 b3 c4 a5"), "b3 a1 a2 c4 a5");
        assert_eq!(line_of(Some("a"), "b1 a2"), "b1 a2");
        assert_eq!(line_of(Some("a"), ""), "");
    }

    #[test]
    fn the_ring_alone_decides_beside_a_node_without_a_zone_or_far_from_any_other_zone() {
        let far = "a1 a2 a3 a4 a5 a6 a7 a8 b9";
        for (zone, followers) in [(None, "a1 b2"), (Some("a"), "a1 b2 -3"), (Some("a"), far)] {
            assert_eq!(line_of(zone, followers), followers);
        }
    }
}

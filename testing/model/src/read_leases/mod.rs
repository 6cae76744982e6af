//! Read leases against the sealer's wait.
//!
//! Successors may write as soon as a term is sealed, so no read that arrives later may ever pass its gate.
//! While it is only fenced, its log is over but its holder may still answer reads.
//! Each segment states one of the two real trusts, the sealer asks the real `Tail` how long to wait,
//! and its earlier sighting is kept by the real [`Suspicion`].
//!
//! Times are kept as ages, which stop growing once they exceed every wait, so runs may be of any
//! length. The holder's clock runs at its slowest throughout: any faster, and it only trusts less.

use std::time::Duration;

use roost_format::Slot;
use roost_protocol::Instant;
use roost_protocol::log::READ_LEASE_OUTLASTED;
use roost_protocol::progress::ProgressClock;
use roost_protocol::suspicion::{Probe, Sighting, Suspicion};
use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::log::cells::{Cells, Content};
use crate::log::owner::Owner;
use crate::log::scan::{Scan, trust};
use crate::log::{RING, SLOTS, WINDOW};
use crate::set::Set;

/// By the sealer's clock.
const TICK: Duration = Duration::from_secs(1);
const OLDEST: Age = Age(3);

const FRESH: &str = "no read is answered that arrived after the seal";

#[derive(Clone, Copy, Debug)]
pub struct ReadLeases {
    pub slots: usize,
    pub reads: Reads,
    /// Whether segments may state the shorter trust, which makes many times the states.
    pub is_ever_busy: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reads {
    /// The holder's clock runs at this many hundredths of the sealer's rate.
    Ordinary { clock_percent: u32 },
    /// Time stands still, and the sealer does not wait. A read's witness is a segment or a peek.
    Strict,
    /// The holder's clock stands still, so its lease never runs out. Each read also needs a peer that
    /// knows of no seal. If that peer `may_be_cut_off`, it can miss the seal's announcement or fail to answer.
    Confirmed { may_be_cut_off: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoWait,
    ReadLeaseDatedFromItsReply,
    AnySightingCounts,
    EmptySightingCounts,
    SealOnlyEmptyCells,
    LaterSegmentDoesNotRestartTheWait,
    SealItselfWithTheGateOpen,
    GiveUpWithTheGateOpen,
    StrictReadTakesASegmentInFlight,
    StrictReadTakesAPeekInFlight,
    PeekPastTheWindow,
    PeekPastTheRing,
    TrustRunsOutBeforeAnEarlierOne,
    ShortWaitWithNoSegmentAboveTheWatermark,
    ClaimOnceFenced,
    FenceBeforeEverySlotIsTaken,
    ShortWaitAfterAnothersFence,
    ReadSharesAnEarlierQuestion,
    SealIsAnnouncedOnlyOnceFinished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    Send {
        busy: bool,
    },
    Land(usize),
    Hear(usize),
    RaiseWatermark(usize),
    ReadArrives,
    SendPeek(usize),
    /// The bucket finds the peek's cell free.
    AnswerPeek,
    HearPeek,
    Renounce,
    SealItself,
    /// The holder says that it is unwell, in a message or a pong that may reach any sealer at any later time.
    GiveUp,
    FinishOnItsWord,
    Look(Option<u8>),
    Freeze,
    Begin,
    Take(usize),
    Fence,
    /// Another sealer, which finds the term fenced and reads no slot.
    StepIn,
    Finish,
    PeerHearsOfTheSeal,
    /// The peer answers the holder's question, or forwards a read, knowing of no seal.
    PeerConfirms,
    HearConfirmation,
    StopWaitingForThePeer,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Age(u8);

impl Age {
    fn grow(&mut self) {
        *self = Self(self.0 + 1).min(OLDEST);
    }

    fn elapsed(self) -> Duration {
        TICK * self.0.into()
    }

    fn instant(self) -> Instant {
        Instant::from_origin(OLDEST.elapsed() - self.elapsed())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    owner: Owner<SLOTS>,
    /// Since each segment was first sent.
    ages: [Age; SLOTS],
    /// The segments that state the shorter trust.
    busy: Set,
    renounced: bool,
    has_given_up: bool,
    /// Of a read that arrived after the seal: the slots whose segments it would take for a read lease.
    read: Option<Set>,
    peek: Option<Peek>,
    is_read_peeked: bool,
    bucket: Cells,
    won: Set,
    watermark: u8,
    phase: Phase,
    sighting: Option<(Option<u8>, Age)>,
    sealer: Option<Sealer>,
    /// Since the sealer that took its place found the term fenced.
    stepped_in: Option<Age>,
    peer_knows_of_the_seal: bool,
    /// Of a confirmation on its way to the holder: whether the late read had arrived when it was asked for.
    confirmation: Option<bool>,
    /// The late read has been confirmed, or has waited long enough.
    is_read_released: bool,
}

/// Peeks change nothing, so one at a time stands for any number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Peek {
    slot: u8,
    follows_the_read: bool,
    found_free: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sealer {
    scan: Scan,
    is_sighted: bool,
    newest_seen: Age,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Open,
    Sealing,
    Fenced,
    Sealed(Wait),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Wait {
    Whole,
    CutShortBySighting,
    CutShortByTrust,
    AfterAnothersFence,
    Skipped,
    Renounced,
    OnItsWord,
}

impl State {
    fn finish(&mut self, wait: Wait) {
        self.phase = Phase::Sealed(wait);
        (self.sighting, self.sealer, self.stepped_in) = (None, None, None);
    }

    fn has_read_lease(&self, trusted: Set) -> bool {
        self.owner.landed_to().checked_sub(1).is_some_and(|newest| trusted.contains(newest))
    }
}

impl ReadLeases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The slots whose segments a read that arrived now would take for a read lease, however late they land.
    fn trusted(&self, s: &State) -> Set {
        let is_trusted = |&slot: &usize| match self.reads {
            Reads::Ordinary { clock_percent } => {
                s.ages[slot].elapsed() * clock_percent / 100 < trust(s.busy, slot)
            }
            Reads::Confirmed { .. } => true,
            Reads::Strict if self.has(Flaw::StrictReadTakesASegmentInFlight) => {
                slot >= s.owner.landed_to()
            }
            Reads::Strict => slot >= s.owner.next_slot(),
        };
        (0..SLOTS).filter(is_trusted).collect()
    }

    /// The shorter trust is a tick less, and may not run out before that of the segment before.
    fn may_state_less_trust(&self, s: &State) -> bool {
        let last = s.owner.next_slot().checked_sub(1);
        let outlasts = last.is_none_or(|last| s.busy.contains(last) || s.ages[last] > Age(0));
        self.is_ever_busy && (outlasts || self.has(Flaw::TrustRunsOutBeforeAnEarlierOne))
    }

    fn hold(&self, now: &State, next: &mut Next<'_, Self>) {
        let owner = &now.owner;
        if owner.next_slot() < self.slots.min(usize::from(now.watermark) + RING)
            && owner.is_within(WINDOW)
        {
            next.step(Step::Send { busy: false }, |s| s.owner.send(Set::EMPTY));
            if self.may_state_less_trust(now) {
                next.step(Step::Send { busy: true }, |s| {
                    s.busy |= Set::of(owner.next_slot());
                    s.owner.send(Set::EMPTY);
                });
            }
        }
        for slot in (0..owner.next_slot()).filter(|&slot| now.bucket.is_free(slot)) {
            next.step(Step::Land(slot), |s| {
                s.bucket[slot] = Some(Content::Segment(slot as u8, Set::EMPTY));
                s.won |= Set::of(slot);
            });
        }
        for slot in (now.won - Set::below(owner.landed_to())).iter() {
            next.step(Step::Hear(slot), |s| {
                s.owner.handle_landed(slot);
                // Older read leases matter no more, and forgetting their ages saves states.
                s.ages[..slot].fill(OLDEST);
                if self.has(Flaw::ReadLeaseDatedFromItsReply) {
                    s.ages[slot] = Age(0);
                }
            });
        }
        if now.phase == Phase::Open {
            for watermark in usize::from(now.watermark)..=owner.landed_to() {
                next.step(Step::RaiseWatermark(watermark), |s| s.watermark = watermark as u8);
            }
        }
        let may_be_claimed = matches!(now.phase, Phase::Sealed(_))
            || now.phase == Phase::Fenced && self.has(Flaw::ClaimOnceFenced);
        if may_be_claimed && now.read.is_none() {
            next.step(Step::ReadArrives, |s| s.read = Some(self.trusted(now)));
        }
    }

    /// Any slot that the holder may use will do. [`crate::fence`] shows which versions count as free.
    fn peek(&self, now: &State, next: &mut Next<'_, Self>) {
        match now.peek {
            None => {
                let past = |flaw| usize::from(self.has(flaw));
                let end = (now.owner.landed_to() + WINDOW + past(Flaw::PeekPastTheWindow))
                    .min(usize::from(now.watermark) + RING + past(Flaw::PeekPastTheRing));
                for slot in now.owner.next_slot()..end {
                    let follows_the_read = now.read.is_some();
                    let peek = Peek { slot: slot as u8, follows_the_read, found_free: false };
                    next.step(Step::SendPeek(slot), |s| s.peek = Some(peek));
                }
            }
            Some(peek) if peek.found_free => next.step(Step::HearPeek, |s| {
                s.peek = None;
                s.is_read_peeked |= peek.follows_the_read
                    || s.read.is_some() && self.has(Flaw::StrictReadTakesAPeekInFlight);
            }),
            Some(peek) if now.bucket.is_free(peek.slot.into()) => {
                next.step(Step::AnswerPeek, |s| s.peek = Some(Peek { found_free: true, ..peek }));
            }
            Some(_) => {}
        }
    }

    fn confirm(&self, now: &State, may_be_cut_off: bool, next: &mut Next<'_, Self>) {
        if !now.peer_knows_of_the_seal {
            next.step(Step::PeerConfirms, |s| s.confirmation = Some(s.read.is_some()));
        }
        if now.phase != Phase::Open {
            next.step(Step::PeerHearsOfTheSeal, |s| s.peer_knows_of_the_seal = true);
        }
        if let Some(follows_the_read) = now.confirmation {
            let counts = follows_the_read
                || now.read.is_some() && self.has(Flaw::ReadSharesAnEarlierQuestion);
            next.step(Step::HearConfirmation, |s| {
                s.confirmation = None;
                s.is_read_released |= counts;
            });
        }
        if may_be_cut_off && now.read.is_some() {
            next.step(Step::StopWaitingForThePeer, |s| s.is_read_released = true);
        }
    }

    /// The announcement is one message, and the rest of a seal is several trips to the bucket. So a
    /// peer that is not cut off is assumed to hear of a seal before that ends.
    fn awaits_announcement(&self, s: &State) -> bool {
        self.reads == Reads::Confirmed { may_be_cut_off: false }
            && s.phase != Phase::Open
            && !s.peer_knows_of_the_seal
            && !self.has(Flaw::SealIsAnnouncedOnlyOnceFinished)
    }

    /// A holder that resigns, perhaps while a peer is sealing it too. Its scan is one step here.
    fn resign(&self, now: &State, next: &mut Next<'_, Self>) {
        next.step(Step::Renounce, |s| s.renounced = true);
        if now.renounced || self.has(Flaw::GiveUpWithTheGateOpen) {
            next.step(Step::GiveUp, |s| s.has_given_up = true);
        }
        if now.phase != Phase::Open && (now.renounced || self.has(Flaw::SealItselfWithTheGateOpen))
        {
            next.step(Step::SealItself, |s| {
                let mut scan = Scan::new(s.watermark, None);
                while let Some(slot) = scan.findings().open.last() {
                    scan.take(slot, &mut s.bucket);
                }
                s.finish(Wait::Renounced);
            });
        }
    }

    fn seal(&self, now: &State, next: &mut Next<'_, Self>) {
        let Some(Sealer { scan, is_sighted, newest_seen }) = now.sealer else {
            for found in now.bucket.sightings() {
                next.step(Step::Look(found), |s| s.sighting = Some(look(now, found)));
            }
            if let (Phase::Sealing, Some((newest, age))) = (now.phase, now.sighting) {
                let scan = Scan::new(now.watermark, newest);
                let is_sighted = match newest {
                    Some(slot) => {
                        slot + 1 == scan.findings().used_to || self.has(Flaw::AnySightingCounts)
                    }
                    None => self.has(Flaw::EmptySightingCounts),
                };
                let newest_seen = if is_sighted { age } else { Age(0) };
                let sealer = Sealer { scan, is_sighted, newest_seen };
                next.step(Step::Begin, |s| (s.sighting, s.sealer) = (None, Some(sealer)));
            }
            return;
        };
        let found = scan.findings();
        for slot in found.open.iter() {
            next.step(Step::Take(slot), |s| {
                let Some(sealer) = &mut s.sealer else { return };
                sealer.scan.take(slot, &mut s.bucket);
                if s.bucket[slot] != Some(Content::Seal) {
                    sealer.scan.busy |= s.busy & Set::of(slot);
                }
                if self.has(Flaw::SealOnlyEmptyCells) && now.bucket[slot].is_some() {
                    s.bucket = now.bucket;
                }
                if sealer.scan.findings().used_to > found.used_to
                    && !self.has(Flaw::LaterSegmentDoesNotRestartTheWait)
                {
                    (sealer.is_sighted, sealer.newest_seen) = (false, Age(0));
                }
            });
        }
        if now.phase == Phase::Sealing
            && (found.open.is_empty() || self.has(Flaw::FenceBeforeEverySlotIsTaken))
        {
            next.step(Step::Fence, |s| s.phase = Phase::Fenced);
        }
        if found.open.is_empty() && now.has_given_up {
            next.step(Step::FinishOnItsWord, |s| s.finish(Wait::OnItsWord));
        }
        let wait = match Duration::from_millis(found.wait_ms.into()) {
            _ if found.used_to == now.watermark
                && self.has(Flaw::ShortWaitWithNoSegmentAboveTheWatermark) =>
            {
                TICK
            }
            wait => wait,
        };
        let has_waited = newest_seen.elapsed() >= wait;
        if found.open.is_empty()
            && (has_waited || self.reads == Reads::Strict || self.has(Flaw::NoWait))
        {
            let wait = match (has_waited, is_sighted) {
                (false, _) => Wait::Skipped,
                _ if newest_seen.elapsed() < READ_LEASE_OUTLASTED => Wait::CutShortByTrust,
                (true, true) => Wait::CutShortBySighting,
                (true, false) => Wait::Whole,
            };
            next.step(Step::Finish, |s| s.finish(wait));
        }
    }

    /// It runs beside the first sealer, but neither changes the log, so each is followed alone.
    fn step_in(&self, now: &State, next: &mut Next<'_, Self>) {
        let Some(age) = now.stepped_in else {
            return next.step(Step::StepIn, |s| (s.sealer, s.stepped_in) = (None, Some(Age(0))));
        };
        if now.has_given_up {
            next.step(Step::FinishOnItsWord, |s| s.finish(Wait::OnItsWord));
        }
        let wait =
            if self.has(Flaw::ShortWaitAfterAnothersFence) { TICK } else { READ_LEASE_OUTLASTED };
        if age.elapsed() >= wait || self.reads == Reads::Strict {
            next.step(Step::Finish, |s| s.finish(Wait::AfterAnothersFence));
        }
    }
}

/// The sighting after one more look at the log.
fn look(s: &State, found: Option<u8>) -> (Option<u8>, Age) {
    let long_ago = ProgressClock::default().read(OLDEST.instant());
    let mut suspicion = Suspicion::new(Probe::Unreachable, long_ago);
    for (newest, age) in s.sighting.into_iter().chain([(found, Age(0))]) {
        let found = Sighting { newest: newest.map(|slot| Slot(slot.into())), at: age.instant() };
        // It may have been begun long before it found anything.
        suspicion.handle_look(found, long_ago, long_ago);
    }
    let sighting = suspicion.sighting().expect("it has had a look");
    let ticks = (Age(0).instant() - sighting.at).div_duration_f64(TICK);
    (sighting.newest.map(|slot| slot.0 as u8), Age(ticks.round() as u8))
}

impl Protocol for ReadLeases {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        // The gate also limits a read lease's age when the reply leaves, but nothing here rests on that.
        if self.reads != Reads::Strict && now.read.is_none() {
            next.step(Step::Tick, |s| {
                s.ages[..s.owner.next_slot()].iter_mut().for_each(Age::grow);
                s.sighting.iter_mut().for_each(|(_, age)| age.grow());
                s.sealer.iter_mut().for_each(|sealer| sealer.newest_seen.grow());
                s.stepped_in.iter_mut().for_each(Age::grow);
            });
        }
        self.hold(now, next);
        if self.reads == Reads::Strict {
            self.peek(now, next);
        }
        if now.phase == Phase::Open {
            next.step(Step::Freeze, |s| s.phase = Phase::Sealing);
        }
        if let Reads::Confirmed { may_be_cut_off } = self.reads {
            self.confirm(now, may_be_cut_off, next);
        }
        if !matches!(now.phase, Phase::Sealed(_)) && !self.awaits_announcement(now) {
            self.resign(now, next);
            if now.stepped_in.is_none() {
                self.seal(now, next);
            }
        }
        if now.phase == Phase::Fenced {
            self.step_in(now, next);
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<ReadLeases>>;
        vec![
            P::always(FRESH, |m, s| {
                let is_held =
                    matches!(m.protocol.reads, Reads::Confirmed { .. }) && !s.is_read_released;
                let is_covered = s.is_read_peeked || s.read.is_some_and(|it| s.has_read_lease(it));
                s.renounced || is_held || !is_covered
            }),
            P::sometimes("a sighting shortens the wait", |_, s| {
                s.phase == Phase::Sealed(Wait::CutShortBySighting)
            }),
            P::sometimes("a busy log's trust shortens the wait", |_, s| {
                s.phase == Phase::Sealed(Wait::CutShortByTrust)
            }),
            P::sometimes("a sealer finishes what another has fenced", |_, s| {
                s.phase == Phase::Sealed(Wait::AfterAnothersFence)
            }),
            P::sometimes("a fenced term answers a read", |m, s| {
                s.phase == Phase::Fenced && !s.renounced && s.has_read_lease(m.protocol.trusted(s))
            }),
            P::sometimes("a term seals itself while its read lease is fresh", |m, s| {
                s.phase == Phase::Sealed(Wait::Renounced) && s.has_read_lease(m.protocol.trusted(s))
            }),
            P::sometimes(
                "a peer seals a term on its word while its read lease is fresh",
                |m, s| {
                    s.phase == Phase::Sealed(Wait::OnItsWord)
                        && s.has_read_lease(m.protocol.trusted(s))
                },
            ),
            P::sometimes("a late read waits while an older segment's reply is due", |_, s| {
                s.read.is_some() && s.won.last() >= Some(s.owner.landed_to())
            }),
            P::sometimes("a late read waits on a log whose ring has come round", |_, s| {
                s.read.is_some() && s.won.contains(0) && s.won.contains(RING)
            }),
        ]
    }
}

#[cfg(test)]
mod tests;

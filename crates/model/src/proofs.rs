//! Read proofs against the sealer's wait.
//!
//! Heirs may write as soon as a term is sealed, so no read that arrives later may ever pass its gate.
//! The two waits are the real constants, and the sealer's earlier sighting is kept by the real [`Suspicion`].
//!
//! Times are kept as ages, which stop growing once they exceed every wait, so runs may be of any
//! length. The holder's clock runs at its slowest throughout: any faster, and it only trusts less.

use std::time::Duration;

use roost_format::Slot;
use roost_protocol::Instant;
use roost_protocol::log::{PROOF_OUTLASTED, PROOF_TRUSTED};
use roost_protocol::suspicion::{Probe, Sighting, Suspicion};
use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::log::cells::{Cells, Content};
use crate::log::owner::Owner;
use crate::log::scan::Scan;
use crate::log::{RING, SLOTS, WINDOW};
use crate::set::Set;

/// By the sealer's clock.
const TICK: Duration = Duration::from_secs(1);
const OLDEST: Age = Age(3);

const FRESH: &str = "no read is answered that arrived after the seal";

#[derive(Clone, Copy, Debug)]
pub struct Proofs {
    pub slots: usize,
    pub reads: Reads,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reads {
    /// The holder's clock runs at this many hundredths of the sealer's rate.
    Ordinary { clock_percent: u32 },
    /// Time stands still, and the sealer does not wait.
    Strict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoWait,
    ProofDatedFromItsReply,
    AnySightingCounts,
    EmptySightingCounts,
    SealOnlyEmptyCells,
    LaterSegmentDoesNotRestartTheWait,
    SealItselfWithTheGateOpen,
    StrictReadTakesASegmentInFlight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    Send,
    Land(usize),
    Hear(usize),
    RaiseFloor(usize),
    ReadArrives,
    Renounce,
    SealItself,
    Look(Option<u8>),
    Freeze,
    Begin,
    Take(usize),
    Finish,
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
    renounced: bool,
    /// Of a read that arrived after the seal: the slots whose segments it would take for a proof.
    read: Option<Set>,
    bucket: Cells,
    won: Set,
    floor: u8,
    phase: Phase,
    sighting: Option<(Option<u8>, Age)>,
    sealer: Option<Sealer>,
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
    Sealed(Wait),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Wait {
    Whole,
    CutShortBySighting,
    Skipped,
    Renounced,
}

impl State {
    fn has_proof(&self, trusted: Set) -> bool {
        self.owner.landed_to().checked_sub(1).is_some_and(|newest| trusted.contains(newest))
    }
}

impl Proofs {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The slots whose segments a read that arrived now would take for a proof, however late they land.
    fn trusted(&self, s: &State) -> Set {
        let is_trusted = |&slot: &usize| match self.reads {
            Reads::Ordinary { clock_percent } => {
                s.ages[slot].elapsed() * clock_percent / 100 < PROOF_TRUSTED
            }
            Reads::Strict if self.has(Flaw::StrictReadTakesASegmentInFlight) => {
                slot >= s.owner.landed_to()
            }
            Reads::Strict => slot >= s.owner.next_slot(),
        };
        (0..SLOTS).filter(is_trusted).collect()
    }

    fn hold(&self, now: &State, next: &mut Next<'_, Self>) {
        let owner = &now.owner;
        if owner.next_slot() < self.slots.min(usize::from(now.floor) + RING)
            && owner.is_within(WINDOW)
        {
            next.step(Step::Send, |s| s.owner.send(Set::EMPTY));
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
                // Older proofs matter no more, and forgetting their ages saves states.
                s.ages[..slot].fill(OLDEST);
                if self.has(Flaw::ProofDatedFromItsReply) {
                    s.ages[slot] = Age(0);
                }
            });
        }
        if now.phase == Phase::Open {
            for floor in usize::from(now.floor)..=owner.landed_to() {
                next.step(Step::RaiseFloor(floor), |s| s.floor = floor as u8);
            }
        }
        if matches!(now.phase, Phase::Sealed(_)) && now.read.is_none() {
            next.step(Step::ReadArrives, |s| s.read = Some(self.trusted(now)));
        }
    }

    /// A holder that resigns, perhaps while a peer is sealing it too. Its scan is one step here.
    fn resign(&self, now: &State, next: &mut Next<'_, Self>) {
        next.step(Step::Renounce, |s| s.renounced = true);
        if now.phase == Phase::Sealing
            && (now.renounced || self.has(Flaw::SealItselfWithTheGateOpen))
        {
            next.step(Step::SealItself, |s| {
                let mut scan = Scan::new(s.floor, None);
                while let Some(slot) = scan.findings().open.last() {
                    scan.take(slot, &mut s.bucket);
                }
                (s.phase, s.sighting, s.sealer) = (Phase::Sealed(Wait::Renounced), None, None);
            });
        }
    }

    fn seal(&self, now: &State, next: &mut Next<'_, Self>) {
        let Some(Sealer { scan, is_sighted, newest_seen }) = now.sealer else {
            for found in now.bucket.sightings() {
                next.step(Step::Look(found), |s| s.sighting = Some(look(now, found)));
            }
            if let (Phase::Sealing, Some((newest, age))) = (now.phase, now.sighting) {
                let scan = Scan::new(now.floor, newest);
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
        let has_waited = newest_seen.elapsed() >= PROOF_OUTLASTED;
        if found.open.is_empty()
            && (has_waited || self.reads == Reads::Strict || self.has(Flaw::NoWait))
        {
            let wait = match (has_waited, is_sighted) {
                (true, false) => Wait::Whole,
                (true, true) => Wait::CutShortBySighting,
                (false, _) => Wait::Skipped,
            };
            next.step(Step::Finish, |s| (s.phase, s.sealer) = (Phase::Sealed(wait), None));
        }
    }
}

/// The sighting after one more look at the log.
fn look(s: &State, found: Option<u8>) -> (Option<u8>, Age) {
    let mut suspicion = Suspicion::new(Probe::Unreachable, OLDEST.instant());
    for (newest, age) in s.sighting.into_iter().chain([(found, Age(0))]) {
        let found = Sighting { newest: newest.map(|slot| Slot(slot.into())), at: age.instant() };
        // It may have been begun long before it found anything.
        suspicion.handle_look(found, OLDEST.instant(), None);
    }
    let sighting = suspicion.sighting().expect("it has had a look");
    let ticks = (Age(0).instant() - sighting.at).div_duration_f64(TICK);
    (sighting.newest.map(|slot| slot.0 as u8), Age(ticks.round() as u8))
}

impl Protocol for Proofs {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        // The gate also limits a proof's age when the reply leaves, but nothing here rests on that.
        if self.reads != Reads::Strict && now.read.is_none() {
            next.step(Step::Tick, |s| {
                s.ages[..s.owner.next_slot()].iter_mut().for_each(Age::grow);
                s.sighting.iter_mut().for_each(|(_, age)| age.grow());
                s.sealer.iter_mut().for_each(|sealer| sealer.newest_seen.grow());
            });
        }
        self.hold(now, next);
        if now.phase == Phase::Open {
            next.step(Step::Freeze, |s| s.phase = Phase::Sealing);
        }
        if !matches!(now.phase, Phase::Sealed(_)) {
            self.resign(now, next);
            self.seal(now, next);
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Proofs>>;
        vec![
            P::always(FRESH, |_, s| s.renounced || !s.read.is_some_and(|read| s.has_proof(read))),
            P::sometimes("a sighting shortens the wait", |_, s| {
                s.phase == Phase::Sealed(Wait::CutShortBySighting)
            }),
            P::sometimes("a read is answered when every slot is already taken", |m, s| {
                let is_through =
                    s.sealer.is_some_and(|sealer| sealer.scan.findings().open.is_empty());
                is_through && !s.renounced && s.has_proof(m.protocol.trusted(s))
            }),
            P::sometimes("a term seals itself while its proof is fresh", |m, s| {
                s.phase == Phase::Sealed(Wait::Renounced) && s.has_proof(m.protocol.trusted(s))
            }),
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
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    const DRIFTING: Proofs =
        Proofs { slots: SLOTS, reads: Reads::Ordinary { clock_percent: 90 }, flaw: None };
    const NO_CLOCKS: Proofs = Proofs { slots: SLOTS, reads: Reads::Strict, flaw: None };

    #[test]
    fn the_wait_outlasts_every_proof_on_a_clock_that_is_a_tenth_slower() {
        assert_holds(DRIFTING, &[]);
    }

    #[test]
    fn a_clock_that_is_any_slower_allows_a_stale_read() {
        assert_breaks(Proofs { reads: Reads::Ordinary { clock_percent: 89 }, ..DRIFTING }, FRESH);
    }

    #[test]
    fn a_strict_read_needs_no_clock() {
        let needing_clocks = [
            "a sighting shortens the wait",
            "a read is answered when every slot is already taken",
            "a term seals itself while its proof is fresh",
        ];
        assert_holds(NO_CLOCKS, &needing_clocks);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (size, flaw) in [
            (DRIFTING, Flaw::NoWait),
            (DRIFTING, Flaw::ProofDatedFromItsReply),
            (DRIFTING, Flaw::AnySightingCounts),
            (DRIFTING, Flaw::EmptySightingCounts),
            (DRIFTING, Flaw::SealOnlyEmptyCells),
            (DRIFTING, Flaw::LaterSegmentDoesNotRestartTheWait),
            (DRIFTING, Flaw::SealItselfWithTheGateOpen),
            (NO_CLOCKS, Flaw::StrictReadTakesASegmentInFlight),
        ] {
            assert_breaks(Proofs { flaw: Some(flaw), ..size }, FRESH);
        }
    }
}

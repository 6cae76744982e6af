//! One term's log: the window, carried segments, the watermark, the ring, the seal and the sweep.
//!
//! No clock appears. A segment that was ever sent may land whenever its slot is free, even for a
//! second time after it was swept, and its owner may hear of that at any later time or never.

pub(crate) mod cells;
pub(crate) mod owner;
pub(crate) mod scan;

use stateright::Property;

use self::cells::{Cells, Content};
use self::owner::Owner;
use self::scan::{Findings, Scan};
use crate::check::{Checked, Next, Protocol};
use crate::set::Set;

pub(crate) const WINDOW: usize = 2;
pub(crate) const RING: usize = 3;
/// The most that an owner can be allowed to use.
pub(crate) const SLOTS: usize = 5;

const DURABLE: &str = "a sealed log holds every durable commit";
const FENCED: &str = "no write succeeds that the seal did not find";
const AGREED: &str = "sealers find the same commits";
const COMES_ROUND: &str = "a segment and a seal each take the place of an old segment";

#[derive(Clone, Copy, Debug)]
pub struct Log {
    pub slots: usize,
    pub commits: usize,
    pub sealers: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoWindow,
    AcknowledgeWhenSent,
    AcknowledgePastAGap,
    PackOnlyWhatIsDurable,
    ReuseBeforeWatermarkIsPublished,
    ReuseWithNoCondition,
    SealOnlyEmptyCells,
    SealPastTheEndOfTheRing,
    WatermarkMovesWhileSealing,
    SealOnlyTheNextSlot,
    LeaveGapsOpen,
    SweepDeletesSeals,
    LateSealerOverwrites,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Send(Set),
    Land(usize),
    Hear(usize),
    Roll,
    Publish,
    Delete(usize),
    /// By a node that has lost its term, to learn whether it can write a log.
    SealFirstSlot,
    /// The swap to *sealing*, or a holder that drains and has heard its last renewal win.
    Freeze,
    Look {
        sealer: usize,
        sighted: Option<u8>,
    },
    Take {
        sealer: usize,
        slot: usize,
    },
    Finish {
        sealer: usize,
    },
    Sweep,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    owner: Owner<SLOTS>,
    bucket: Cells,
    /// The slots to which a write of the owner's has succeeded.
    won: Set,
    /// What the owner's next renewal will say.
    rolled: Watermark,
    published: Watermark,
    phase: Phase,
    sealers: [Sealer; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Watermark {
    slot: u8,
    packed: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Open,
    Sealing,
    /// Fenced too. The wait between the two changes nothing in the log, and is in `read_leases`.
    Sealed(Findings),
    Swept(Findings),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Sealer {
    #[default]
    Idle,
    Scanning {
        scan: Scan,
        packed: Set,
    },
    Done,
}

impl State {
    fn sealed(&self) -> Option<Findings> {
        match self.phase {
            Phase::Open | Phase::Sealing => None,
            Phase::Sealed(findings) | Phase::Swept(findings) => Some(findings),
        }
    }
}

impl Log {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn acknowledged(&self, owner: &Owner<SLOTS>) -> Set {
        match self.flaw {
            Some(Flaw::AcknowledgeWhenSent) => {
                owner.segments().first().copied().unwrap_or_default()
            }
            Some(Flaw::AcknowledgePastAGap) => owner.landed,
            _ => owner.durable(),
        }
    }

    /// What a sealer would put in the term's record, with the commits that were packed before.
    fn findings(&self, sealer: &Sealer) -> Option<Findings> {
        let Sealer::Scanning { scan, packed } = sealer else { return None };
        let mut found = scan.findings();
        found.commits |= *packed;
        if self.has(Flaw::SealOnlyTheNextSlot) {
            found.open = found.open & Set::below(usize::from(found.used_to) + 1);
        }
        Some(found)
    }

    fn write(&self, now: &State, next: &mut Next<'_, Self>) {
        let owner = &now.owner;
        let watermark = if self.has(Flaw::ReuseBeforeWatermarkIsPublished) {
            now.rolled
        } else {
            now.published
        };
        let end = self.slots.min(usize::from(watermark.slot) + RING);
        if owner.next_slot() < end && (owner.is_within(WINDOW) || self.has(Flaw::NoWindow)) {
            for commits in (Set::below(self.commits) - owner.landed).subsets() {
                next.step(Step::Send(commits), |s| s.owner.send(commits));
            }
        }
        for (slot, &commits) in owner.segments().iter().enumerate() {
            if now.bucket.is_free(slot) || slot >= RING && self.has(Flaw::ReuseWithNoCondition) {
                next.step(Step::Land(slot), |s| {
                    s.bucket[slot] = Some(Content::Segment(slot as u8, commits));
                    s.won |= Set::of(slot);
                });
            }
        }
        for slot in now.won.iter() {
            next.step(Step::Hear(slot), |s| s.owner.handle_landed(slot));
        }
        if now.bucket[0].is_none() {
            next.step(Step::SealFirstSlot, |s| s.bucket[0] = Some(Content::Seal));
        }
    }

    fn collect(&self, now: &State, next: &mut Next<'_, Self>) {
        let owner = &now.owner;
        if now.phase == Phase::Open
            || now.phase == Phase::Sealing && self.has(Flaw::WatermarkMovesWhileSealing)
        {
            let packed = if self.has(Flaw::PackOnlyWhatIsDurable) {
                owner.durable()
            } else {
                owner.packable()
            };
            let watermark = Watermark { slot: owner.landed_to() as u8, packed };
            next.step(Step::Roll, |s| s.rolled = watermark);
            next.step(Step::Publish, |s| s.published = s.rolled);
        }
        if let Phase::Swept(sealed) = now.phase {
            let is_kept = |&cell: &usize| sealed.seals.iter().any(|slot| slot % RING == cell);
            for cell in (0..RING).filter(|cell| !is_kept(cell) || self.has(Flaw::SweepDeletesSeals))
            {
                next.step(Step::Delete(cell), |s| s.bucket[cell] = None);
            }
        }
        if let Phase::Sealed(sealed) = now.phase {
            next.step(Step::Sweep, |s| s.phase = Phase::Swept(sealed));
        }
    }

    fn seal(&self, sealer: usize, now: &State, next: &mut Next<'_, Self>) {
        // Sealers are alike, so the second need not begin before the first.
        if now.sealers[sealer] == Sealer::Idle && !now.sealers[..sealer].contains(&Sealer::Idle) {
            let Watermark { slot: watermark, packed } = now.published;
            for sighted in
                now.bucket.sightings().filter(|slot| slot.is_none_or(|slot| slot >= watermark))
            {
                let mut scan = Scan::new(watermark, sighted);
                scan.ring *= if self.has(Flaw::SealPastTheEndOfTheRing) { 2 } else { 1 };
                next.step(Step::Look { sealer, sighted }, |s| {
                    s.sealers[sealer] = Sealer::Scanning { scan, packed }
                });
            }
        }
        let Some(found) = self.findings(&now.sealers[sealer]) else { return };
        for slot in found.open.iter() {
            next.step(Step::Take { sealer, slot }, |s| {
                let Sealer::Scanning { scan, .. } = &mut s.sealers[sealer] else { return };
                scan.take(slot, &mut s.bucket);
                if self.has(Flaw::LeaveGapsOpen) && Some(slot as u8) < scan.sighted
                    || self.has(Flaw::SealOnlyEmptyCells) && now.bucket[slot].is_some()
                {
                    s.bucket = now.bucket;
                }
            });
        }
        if found.open.is_empty()
            && (now.phase == Phase::Sealing || self.has(Flaw::LateSealerOverwrites))
        {
            next.step(Step::Finish { sealer }, |s| {
                (s.phase, s.sealers[sealer]) = (Phase::Sealed(found), Sealer::Done);
            });
        }
    }
}

impl Protocol for Log {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        self.write(now, next);
        self.collect(now, next);
        if now.phase == Phase::Open {
            next.step(Step::Freeze, |s| {
                s.phase = Phase::Sealing;
                // What was rolled matters no more, and forgetting it saves states.
                if !self.has(Flaw::ReuseBeforeWatermarkIsPublished) {
                    s.rolled = s.published;
                }
            });
        } else {
            (0..self.sealers).for_each(|sealer| self.seal(sealer, now, next));
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Log>>;
        /// What a sealer has found that is through, and has not made its swap.
        fn rival(log: &Log, s: &State) -> Option<Findings> {
            s.sealers.iter().filter_map(|s| log.findings(s)).find(|found| found.open.is_empty())
        }
        vec![
            P::always(DURABLE, |m, s| {
                let acknowledged = m.protocol.acknowledged(&s.owner);
                s.sealed().is_none_or(|sealed| sealed.commits.before_gap().includes(acknowledged))
            }),
            P::always(FENCED, |_, s| {
                s.sealed().is_none_or(|sealed| {
                    let taken = s.won - Set::below(s.published.slot.into());
                    (taken & sealed.seals).is_empty() && taken.last() < Some(sealed.used_to.into())
                })
            }),
            P::always(AGREED, |m, s| match s.phase {
                Phase::Sealed(sealed) => {
                    rival(&m.protocol, s).is_none_or(|rival| rival.commits == sealed.commits)
                }
                _ => true,
            }),
            P::sometimes("a commit is durable only by a carried copy", |_, s| {
                let is_sealed = s.sealed().is_some_and(|sealed| sealed.seals.contains(0));
                is_sealed
                    && s.owner.segments().first().is_some_and(|first| first.contains(0))
                    && s.owner.durable().contains(0)
            }),
            P::sometimes("a sealed log has a commit beyond a gap", |_, s| {
                s.sealed().is_some_and(|sealed| sealed.commits != sealed.commits.before_gap())
            }),
            P::sometimes("a sealed log has both packs and a tail", |_, s| {
                let packed = s.published.packed;
                !packed.is_empty() && s.sealed().is_some_and(|sealed| sealed.commits != packed)
            }),
            P::sometimes(COMES_ROUND, |_, s| {
                let is_old = |slot: usize| slot >= RING && s.won.contains(slot - RING);
                s.won.iter().any(is_old)
                    && s.sealed().is_some_and(|sealed| sealed.seals.iter().any(is_old))
            }),
            P::sometimes("a segment is swept before its owner hears of it", |_, s| {
                let unheard = s.won - Set::below(s.owner.landed_to());
                unheard.iter().any(|slot| s.bucket[slot].is_none())
            }),
            P::sometimes("a slow sealer finds less, after the sweep", |m, s| {
                let both = s.sealed().zip(rival(&m.protocol, s));
                both.is_some_and(|(sealed, rival)| rival.commits != sealed.commits)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    const ONE_SEALER: Log = Log { slots: 4, commits: 2, sealers: 1, flaw: None };
    const TWO_SEALERS: Log = Log { slots: 2, commits: 2, sealers: 2, flaw: None };
    const TWO_SEALERS_ROUND: Log = Log { slots: 4, commits: 1, ..TWO_SEALERS };

    #[test]
    fn a_seal_keeps_all_that_is_durable_and_lets_nothing_more_in() {
        assert_holds(ONE_SEALER, &["a slow sealer finds less, after the sweep"]);
    }

    #[test]
    fn two_sealers_agree_and_a_slow_one_does_no_harm() {
        assert_holds(TWO_SEALERS, &[COMES_ROUND]);
    }

    #[test]
    fn two_sealers_agree_where_the_ring_comes_round() {
        let needing_two_commits =
            ["a sealed log has a commit beyond a gap", "a sealed log has both packs and a tail"];
        assert_holds(TWO_SEALERS_ROUND, &needing_two_commits);
    }

    #[test]
    #[ignore = "slow"]
    fn a_seal_holds_with_more_commits() {
        assert_holds(
            Log { commits: 3, ..ONE_SEALER },
            &["a slow sealer finds less, after the sweep"],
        );
    }

    #[test]
    #[ignore = "slow"]
    fn two_sealers_agree_on_a_longer_log() {
        assert_holds(Log { slots: 4, ..TWO_SEALERS }, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (size, flaw, promise) in [
            (ONE_SEALER, Flaw::NoWindow, DURABLE),
            (ONE_SEALER, Flaw::AcknowledgeWhenSent, DURABLE),
            (ONE_SEALER, Flaw::AcknowledgePastAGap, DURABLE),
            (ONE_SEALER, Flaw::PackOnlyWhatIsDurable, DURABLE),
            (ONE_SEALER, Flaw::ReuseBeforeWatermarkIsPublished, DURABLE),
            (ONE_SEALER, Flaw::ReuseWithNoCondition, DURABLE),
            (ONE_SEALER, Flaw::SealOnlyEmptyCells, DURABLE),
            (ONE_SEALER, Flaw::SealPastTheEndOfTheRing, DURABLE),
            (ONE_SEALER, Flaw::WatermarkMovesWhileSealing, DURABLE),
            (ONE_SEALER, Flaw::SealOnlyTheNextSlot, DURABLE),
            (ONE_SEALER, Flaw::LeaveGapsOpen, DURABLE),
            (ONE_SEALER, Flaw::SweepDeletesSeals, FENCED),
            (TWO_SEALERS, Flaw::LeaveGapsOpen, AGREED),
            (TWO_SEALERS, Flaw::LateSealerOverwrites, DURABLE),
            (TWO_SEALERS_ROUND, Flaw::SealOnlyEmptyCells, AGREED),
        ] {
            assert_breaks(Log { flaw: Some(flaw), ..size }, promise);
        }
    }
}

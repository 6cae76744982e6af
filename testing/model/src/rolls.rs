//! How a holder writes its packs: rolls and merges that land in any order, and renewals that name them
//! while later ones are under way.
//!
//! Each commit is of a database of its own, and is checkpointed at any time. A seal may freeze the record
//! at any step. What follows the freeze is in [`packs`](crate::packs).

use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::set::Set;
use crate::swap::{Swap, Written};

const COMMITS: usize = 3;
/// A roll's pack has the number of its last commit, and the merge's has this.
const MERGED: usize = COMMITS;

const DURABLE: &str = "every durable commit can be recovered";
const PRESENT: &str = "every pack that the term's record names is there";

#[derive(Clone, Copy, Debug)]
pub struct Rolls {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NameRollsAsTheyLand,
    DropWhatAMergeAbsorbsAtOnce,
    /// A renewal that wins is taken to have what was named while it was under way.
    ConfirmWhatCameDuringTheRenewal,
    /// Every pack that the renewal does not name is deleted, though it may be about to be named.
    DeleteAllThatIsNotNamed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Commit,
    Checkpoint(usize),
    Cut,
    Land(usize),
    Name(usize),
    Merge(Set),
    Renew,
    LandRenewal,
    HearRenewal(Written),
    Freeze,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    durable: Set,
    checkpointed: Set,
    /// The commits that are in some roll, and those whose cells may have been used again.
    cut: Set,
    freed: Set,
    contents: [Set; MERGED + 1],
    /// The packs that have been begun, those that have landed, and those that have been deleted.
    begun: Set,
    landed: Set,
    deleted: Set,
    /// The rolls that are not in `next` yet.
    unnamed: Set,
    /// What the merge absorbs, until it has taken their place.
    absorbed: Set,
    /// What the next renewal will say, what the holder knows to be published, and what is.
    next: Term,
    known: Term,
    term: Term,
    renewal: Option<Swap<Term>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Term {
    is_frozen: bool,
    packs: Set,
    below_watermark: Set,
    /// The holder's own note of the packs that it has taken out, in this version or before.
    dropped: Set,
}

impl State {
    fn commits_in(&self, packs: Set) -> Set {
        packs.iter().fold(Set::EMPTY, |commits, pack| commits | self.contents[pack])
    }

    fn stored(&self) -> Set {
        self.landed - self.deleted
    }

    fn recoverable(&self) -> Set {
        let tail = self.durable - self.term.below_watermark - self.freed;
        self.checkpointed | self.commits_in(self.term.packs & self.stored()) | tail
    }

    fn drop_packs(&mut self, packs: Set) {
        self.next.packs = self.next.packs - packs;
        self.next.dropped |= packs;
    }
}

impl Rolls {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn write(&self, now: &State, next: &mut Next<'_, Self>) {
        if let Some(roll) = (now.durable - now.cut).last() {
            next.step(Step::Cut, |s| {
                s.contents[roll] = s.durable - s.cut - s.checkpointed;
                s.cut = s.durable;
                s.begun |= Set::of(roll);
                s.unnamed |= Set::of(roll);
            });
        }
        let may_merge = |packs: &Set| !packs.is_empty() && !now.begun.contains(MERGED);
        for absorbed in now.next.packs.subsets().filter(may_merge) {
            next.step(Step::Merge(absorbed), |s| {
                s.contents[MERGED] = s.commits_in(absorbed) - s.checkpointed;
                s.begun |= Set::of(MERGED);
                s.absorbed = absorbed;
                if self.has(Flaw::DropWhatAMergeAbsorbsAtOnce) {
                    s.drop_packs(absorbed);
                }
            });
        }
        for pack in (now.begun - now.landed).iter() {
            next.step(Step::Land(pack), |s| s.landed |= Set::of(pack));
        }
    }

    /// A roll with nothing in it comes every few seconds, so the merge may be named at any time.
    fn name(&self, now: &State, next: &mut Next<'_, Self>) {
        let candidates = if self.has(Flaw::NameRollsAsTheyLand) { COMMITS } else { 1 };
        let merge = (!now.absorbed.is_empty()).then_some(MERGED);
        let due = now.unnamed.iter().take(candidates).chain(merge);
        for pack in due.filter(|&pack| now.landed.contains(pack)) {
            next.step(Step::Name(pack), |s| {
                s.next.packs |= Set::of(pack);
                if pack == MERGED {
                    let absorbed = std::mem::take(&mut s.absorbed);
                    s.drop_packs(absorbed);
                } else {
                    s.unnamed = s.unnamed - Set::of(pack);
                    s.next.below_watermark |= Set::below(pack + 1);
                }
                let is_needless = |&pack: &usize| s.checkpointed.includes(s.contents[pack]);
                s.drop_packs(s.next.packs.iter().filter(is_needless).collect());
            });
        }
    }

    /// A renewal that loses ends the term, which is the same as hearing nothing.
    fn renew(&self, now: &State, next: &mut Next<'_, Self>) {
        let Some(mut swap) = now.renewal else {
            if now.next != now.known {
                next.step(Step::Renew, |s| s.renewal = Some(Swap::new(s.known, s.next)));
            }
            return;
        };
        if swap.outcomes(now.term).any(|written| written == Written::Won) {
            next.step(Step::HearRenewal(Written::Won), |s| {
                (s.known, s.renewal) = (swap.to, None);
                let confirmed =
                    if self.has(Flaw::ConfirmWhatCameDuringTheRenewal) { s.next } else { swap.to };
                s.freed = confirmed.below_watermark;
                s.deleted |= confirmed.dropped;
                if self.has(Flaw::DeleteAllThatIsNotNamed) {
                    s.deleted |= s.landed - confirmed.packs;
                }
            });
        }
        if swap.can_land_on(now.term) {
            next.step(Step::LandRenewal, |s| {
                swap.land_on(&mut s.term);
                s.renewal = Some(swap);
            });
        }
    }
}

impl Protocol for Rolls {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        if now.durable.len() < COMMITS {
            next.step(Step::Commit, |s| s.durable |= Set::of(s.durable.len()));
        }
        for commit in (now.durable - now.checkpointed).iter() {
            next.step(Step::Checkpoint(commit), |s| s.checkpointed |= Set::of(commit));
        }
        self.write(now, next);
        self.name(now, next);
        self.renew(now, next);
        next.step(Step::Freeze, |s| s.term.is_frozen = true);
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Rolls>>;
        vec![
            P::always(DURABLE, |_, s| s.recoverable().includes(s.durable)),
            P::always(PRESENT, |_, s| s.stored().includes(s.term.packs)),
            P::sometimes("a seal finds a roll that has overtaken another", |_, s| {
                s.term.is_frozen && s.begun - s.landed == Set::of(0) && s.landed.contains(2)
            }),
            P::sometimes(
                "the watermark passes a roll that was cut after a merge that is late",
                |_, s| {
                    (s.begun - s.landed).contains(MERGED)
                        && s.absorbed == Set::below(2)
                        && s.term.packs == Set::below(3)
                },
            ),
            P::sometimes("a merge has taken the place of packs, which have gone", |_, s| {
                s.term.packs == Set::of(MERGED) && s.deleted == Set::below(3)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    #[test]
    fn a_record_names_all_that_is_needed_in_whatever_order_packs_land() {
        assert_holds(Rolls { flaw: None }, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::NameRollsAsTheyLand, DURABLE),
            (Flaw::DropWhatAMergeAbsorbsAtOnce, DURABLE),
            (Flaw::ConfirmWhatCameDuringTheRenewal, DURABLE),
            (Flaw::DeleteAllThatIsNotNamed, PRESENT),
        ] {
            assert_breaks(Rolls { flaw: Some(flaw) }, promise);
        }
    }
}

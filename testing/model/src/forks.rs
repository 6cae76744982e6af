//! Forks that share a layer, as `journal/format-4.md` designs them: a fork's pin against garbage
//! collection, and against a creation that lands late.
//!
//! The first database starts with one layer. Any name may be forked to any free name, so there are
//! chains, retries, and a name that is deleted and then forked back from its own child.
//!
//! A compare-and-swap is one step here, taken when it lands, which may be arbitrarily late. Its
//! condition is on one record only. Whatever its sender knew of another record, it learnt in an
//! earlier step, and that is where the races are.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};

const MAX_NAMES: usize = 3;
const MAX_FORKS: usize = 3;

const PRESENT: &str = "the layer is there while any database uses it";
const NO_LEAK: &str = "pins that no database needs do not keep each other for ever";

#[derive(Clone, Copy, Debug)]
pub struct Forks {
    pub names: usize,
    /// Attempts, whether or not they create a database.
    pub forks: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    PinWhatTheParentHasSinceDropped,
    CreateBesideThePin,
    CreateInALaterEpoch,
    UnpinWithoutAFence,
    UnpinAfterALostFence,
    UnpinEveryPinForTheName,
    OverlookTheChildsOwnPins,
    AskAboutTheLayerAndNotTheLoan,
    CollectDespitePins,
}

/// Each number is that of a fork, but for `Drop`'s, which is that of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The child's name is claimed, and the parent's owner chooses the layers to lend.
    Begin {
        parent: usize,
        child: usize,
    },
    Pin(usize),
    Create(usize),
    /// The database merges the layer away and its history expires, or it is deleted.
    Drop(usize),
    ReadChild(usize),
    Fence(usize),
    Unpin(usize),
    Collect,
    Delete,
}

/// By what right a record names the layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Title {
    Own,
    Loan(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    /// Rises when an epoch begins, and when one ends.
    epoch: u8,
    /// For the database's pages or its history.
    uses: Option<Title>,
    /// By fork.
    pins: [Option<Title>; MAX_FORKS],
}

impl Record {
    fn holds(&self, title: Title) -> bool {
        self.uses == Some(title) || self.pins.contains(&Some(title))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Fork {
    parent: usize,
    child: usize,
    /// The child's epoch, which is the only one in which this fork may create it.
    epoch: u8,
    /// The parent's.
    title: Title,
    is_pinned: bool,
    review: Review,
}

/// How far the parent's garbage collector has come with a pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Review {
    NotBegun,
    Fencing,
    Needless,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Layer {
    Stored,
    /// The request to delete it has been sent.
    Doomed,
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    records: [Record; MAX_NAMES],
    forks: Vec<Fork>,
    layer: Layer,
}

impl Default for State {
    fn default() -> Self {
        let mut records = [Record::default(); MAX_NAMES];
        records[0].uses = Some(Title::Own);
        Self { records, forks: Vec::new(), layer: Layer::Stored }
    }
}

impl State {
    fn is_used(&self) -> bool {
        self.records.iter().any(|record| record.uses.is_some())
    }

    /// The forks whose pins stand.
    fn pins(&self) -> impl Iterator<Item = usize> {
        (0..self.forks.len()).filter(|&n| self.records[self.forks[n].parent].pins[n].is_some())
    }
}

impl Forks {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn begin(&self, now: &State, next: &mut Next<'_, Self>, parent: usize, title: Title) {
        let is_free = |&child: &usize| now.records[child].uses.is_none();
        for child in (0..self.names).filter(is_free) {
            next.step(Step::Begin { parent, child }, |s| {
                s.records[child].epoch += 1;
                let (epoch, review) = (s.records[child].epoch, Review::NotBegun);
                s.forks.push(Fork { parent, child, epoch, title, is_pinned: false, review });
            });
        }
    }

    /// The two swaps that make fork `n`.
    fn make(&self, now: &State, next: &mut Next<'_, Self>, n: usize) {
        let Fork { parent, child, epoch, title, is_pinned, .. } = now.forks[n];
        let can_lend = now.records[parent].uses == Some(title)
            || self.has(Flaw::PinWhatTheParentHasSinceDropped);
        if !is_pinned && can_lend {
            next.step(Step::Pin(n), |s| {
                (s.records[parent].pins[n], s.forks[n].is_pinned) = (Some(title), true);
            });
        }
        let target = &now.records[child];
        if (is_pinned || self.has(Flaw::CreateBesideThePin))
            && (target.epoch == epoch || self.has(Flaw::CreateInALaterEpoch))
            && target.uses.is_none()
        {
            next.step(Step::Create(n), |s| {
                s.records[child].uses = Some(Title::Loan(n));
                s.records[child].epoch += 1;
            });
        }
    }

    /// Whether the child's record shows that the pin of fork `n` must stay.
    fn is_needed(&self, now: &State, n: usize) -> bool {
        let child = &now.records[now.forks[n].child];
        match self.flaw {
            Some(Flaw::OverlookTheChildsOwnPins) => child.uses == Some(Title::Loan(n)),
            Some(Flaw::AskAboutTheLayerAndNotTheLoan) => {
                child.uses.is_some() || child.pins.iter().any(Option::is_some)
            }
            _ => child.holds(Title::Loan(n)),
        }
    }

    /// The steps by which the pin of fork `n` is taken away.
    fn review(&self, now: &State, next: &mut Next<'_, Self>, n: usize) {
        let Fork { parent, child, epoch, review, .. } = now.forks[n];
        let may_be_created = now.records[child].epoch == epoch;
        match review {
            Review::NotBegun if self.is_needed(now, n) => {}
            Review::NotBegun => {
                let must_fence = may_be_created && !self.has(Flaw::UnpinWithoutAFence);
                let review = if must_fence { Review::Fencing } else { Review::Needless };
                next.step(Step::ReadChild(n), |s| s.forks[n].review = review);
            }
            Review::Fencing => next.step(Step::Fence(n), |s| {
                s.records[child].epoch += u8::from(may_be_created);
                let has_won = may_be_created || self.has(Flaw::UnpinAfterALostFence);
                s.forks[n].review = if has_won { Review::Needless } else { Review::NotBegun };
            }),
            Review::Needless => next.step(Step::Unpin(n), |s| {
                s.records[parent].pins[n] = None;
                if self.has(Flaw::UnpinEveryPinForTheName) {
                    let namesakes = now.pins().filter(|&other| now.forks[other].child == child);
                    namesakes.for_each(|other| s.records[parent].pins[other] = None);
                }
            }),
        }
    }
}

impl Protocol for Forks {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        for (name, record) in now.records.iter().enumerate() {
            let Some(title) = record.uses else { continue };
            next.step(Step::Drop(name), |s| s.records[name].uses = None);
            if now.forks.len() < self.forks {
                self.begin(now, next, name, title);
            }
        }
        (0..now.forks.len()).for_each(|n| self.make(now, next, n));
        now.pins().for_each(|n| self.review(now, next, n));

        let home = &now.records[0];
        let is_named = match self.flaw {
            Some(Flaw::CollectDespitePins) => home.uses == Some(Title::Own),
            _ => home.holds(Title::Own),
        };
        match now.layer {
            Layer::Stored if !is_named => next.step(Step::Collect, |s| s.layer = Layer::Doomed),
            Layer::Doomed => next.step(Step::Delete, |s| s.layer = Layer::Deleted),
            _ => {}
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Forks>>;
        vec![
            P::always(PRESENT, |_, s| s.layer != Layer::Deleted || !s.is_used()),
            P::always(NO_LEAK, |model, s| {
                s.is_used()
                    || s.pins().count() == 0
                    || s.pins().any(|n| !model.protocol.is_needed(s, n))
            }),
            P::sometimes("a creation lands while its pin is under review", |_, s| {
                s.pins().any(|n| {
                    let Fork { child, review, .. } = s.forks[n];
                    review == Review::Fencing && s.records[child].holds(Title::Loan(n))
                })
            }),
            P::sometimes("a fork outlives its parent and its grandparent", |_, s| {
                let uses = s.records.iter().filter_map(|record| record.uses);
                uses.eq([Title::Loan(1)]) && s.forks[1].title == Title::Loan(0)
            }),
            P::sometimes("the layer goes after a chain of forks has", |_, s| {
                let is_of_a_fork = |fork: &Fork| fork.is_pinned && fork.title != Title::Own;
                s.layer == Layer::Deleted && s.forks.iter().any(is_of_a_fork)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    const SIZE: Forks = Forks { names: MAX_NAMES, forks: MAX_FORKS, flaw: None };

    #[test]
    fn a_shared_layer_stays_while_a_fork_uses_it_or_ever_could_and_no_longer() {
        assert_holds(SIZE, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::PinWhatTheParentHasSinceDropped, PRESENT),
            (Flaw::CreateBesideThePin, PRESENT),
            (Flaw::CreateInALaterEpoch, PRESENT),
            (Flaw::UnpinWithoutAFence, PRESENT),
            (Flaw::UnpinAfterALostFence, PRESENT),
            (Flaw::UnpinEveryPinForTheName, PRESENT),
            (Flaw::OverlookTheChildsOwnPins, PRESENT),
            (Flaw::AskAboutTheLayerAndNotTheLoan, NO_LEAK),
            (Flaw::CollectDespitePins, PRESENT),
        ] {
            assert_breaks(Forks { flaw: Some(flaw), ..SIZE }, promise);
        }
    }
}

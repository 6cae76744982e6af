//! One database's layers: written, named, merged away and deleted, and the orphans of owners that died.
//!
//! Anyone may claim at any time, as if every owner were sealed and did not know it. The sweep's
//! swap is a claim that releases at once. A checkpoint that is under way, or that seemed lost, stands
//! for the database's being listed as untidy.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::set::Set;
use crate::swap::{Swap, Written};

const NODES: usize = 2;
/// In each epoch, with the release.
const CHECKPOINTS: u8 = 2;

const PRESENT: &str = "every layer that the record names is there";
const NO_ALARM: &str = "no node takes a deleted layer for damage";
const NO_LEAK: &str = "while there is an orphan, some term lists its database";

#[derive(Clone, Copy, Debug)]
pub struct Layers {
    pub epochs: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NameBeforeTheLayerIsWritten,
    DeleteBeforeTheSwap,
    DeleteAfterALostSwap,
    DeleteItsOwnLayerAfterALostSwap,
    SearchAfterALostClaim,
    SearchWithoutASwap,
    SearchPastItsOwnRevision,
    UnlistAfterALostSwap,
    MissingLayerIsDamage,
}

/// The first number is that of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Claim(usize),
    Settle(usize),
    Checkpoint(usize, Set),
    Release(usize, Set),
    WriteLayer(usize),
    Land(usize),
    Hear(usize, Written),
    MissLayer(usize),
    SearchAsOwner(usize),
    FinishSearch,
    Delete(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    stored: Set,
    /// What some garbage collector will delete now or at any later time.
    doomed: Set,
    seats: [Seat; NODES],
    search_is_owed: bool,
    alarm: bool,
}

impl State {
    fn orphans(&self) -> Set {
        self.stored - self.record.layers - self.doomed
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    epoch: u8,
    revision: u8,
    owner: Option<u8>,
    layers: Set,
}

impl Record {
    /// The layer that is named after this version.
    fn layer(self) -> Set {
        Set::of(self.layers_so_far() - 1)
    }

    /// The layers that this version's swap rules out for good.
    fn ruled_out(self) -> Set {
        Set::below(self.layers_so_far()) - self.layers
    }

    fn layers_so_far(self) -> usize {
        usize::from((self.epoch - 1) * CHECKPOINTS + self.revision)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Seat {
    #[default]
    Empty,
    Claiming(Swap<Record>),
    Held(Record),
    /// `unwritten` is the new layer, until it is in the bucket.
    Checkpointing {
        swap: Swap<Record>,
        unwritten: Set,
    },
}

impl Layers {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn claim(&self, me: usize, now: &State, next: &mut Next<'_, Self>) {
        let read = now.record;
        let mut send = |step, owner| {
            let claimed = Record { epoch: read.epoch + 1, revision: 0, owner, ..read };
            next.step(step, |s| s.seats[me] = Seat::Claiming(Swap::new(read, claimed)));
        };
        if read.epoch < self.epochs {
            send(Step::Claim(me), Some(me as u8));
            if read.owner.is_some() || now.search_is_owed {
                send(Step::Settle(me), None);
            }
        }
    }

    fn finish_claim(
        &self,
        me: usize,
        mut swap: Swap<Record>,
        now: &State,
        next: &mut Next<'_, Self>,
    ) {
        let claimed = swap.to;
        for written in swap.outcomes(now.record) {
            next.step(Step::Hear(me, written), |s| {
                let is_held = written == Written::Won && claimed.owner.is_some();
                s.seats[me] = if is_held { Seat::Held(claimed) } else { Seat::Empty };
                if claimed.owner.is_none()
                    && (written == Written::Won || self.has(Flaw::SearchAfterALostClaim))
                {
                    s.doomed |= claimed.ruled_out() & s.stored;
                }
            });
        }
        if swap.can_land_on(now.record) {
            next.step(Step::Land(me), |s| {
                swap.land_on(&mut s.record);
                s.seats[me] = Seat::Claiming(swap);
            });
        }
    }

    fn checkpoint(&self, me: usize, base: Record, next: &mut Next<'_, Self>) {
        if base.revision == CHECKPOINTS {
            return;
        }
        let revised = Record { revision: base.revision + 1, ..base };
        // Any layer may be absorbed or found to be all hidden, and a new one written or not.
        for layers in (base.layers | revised.layer()).subsets() {
            for (step, owner) in
                [(Step::Checkpoint(me, layers), base.owner), (Step::Release(me, layers), None)]
            {
                let swap = Swap::new(base, Record { owner, layers, ..revised });
                next.step(step, |s| {
                    s.seats[me] = Seat::Checkpointing { swap, unwritten: layers - base.layers };
                    if self.has(Flaw::DeleteBeforeTheSwap) {
                        s.doomed |= base.layers - layers;
                    }
                });
            }
        }
    }

    fn finish_checkpoint(&self, me: usize, now: &State, next: &mut Next<'_, Self>) {
        let Seat::Checkpointing { mut swap, unwritten } = now.seats[me] else { return };
        next.step(Step::WriteLayer(me), |s| {
            s.stored |= unwritten;
            s.seats[me] = Seat::Checkpointing { swap, unwritten: Set::EMPTY };
        });
        if !unwritten.is_empty() && !self.has(Flaw::NameBeforeTheLayerIsWritten) {
            return;
        }
        for written in swap.outcomes(now.record) {
            next.step(Step::Hear(me, written), |s| {
                let is_held = written == Written::Won && swap.to.owner.is_some();
                s.seats[me] = if is_held { Seat::Held(swap.to) } else { Seat::Empty };
                s.search_is_owed |=
                    written == Written::Lost && !self.has(Flaw::UnlistAfterALostSwap);
                if written == Written::Won || self.has(Flaw::DeleteAfterALostSwap) {
                    s.doomed |= swap.from.layers - swap.to.layers;
                } else if self.has(Flaw::DeleteItsOwnLayerAfterALostSwap) {
                    s.doomed |= swap.to.layers - swap.from.layers;
                }
            });
        }
        if swap.can_land_on(now.record) {
            next.step(Step::Land(me), |s| {
                swap.land_on(&mut s.record);
                s.seats[me] = Seat::Checkpointing { swap, unwritten };
            });
        }
    }

    /// `base` is what its last swap wrote. It may have been sealed since, and may be writing a layer.
    fn search_as_owner(&self, me: usize, base: Record, next: &mut Next<'_, Self>) {
        let revision =
            if self.has(Flaw::SearchPastItsOwnRevision) { CHECKPOINTS } else { base.revision };
        let ruled_out = Record { revision, ..base }.ruled_out();
        next.step(Step::SearchAsOwner(me), |s| s.doomed |= ruled_out & s.stored);
    }

    /// A node that misses a layer reads the record again, and calls it damage if that still names it.
    fn read(&self, me: usize, base: Record, now: &State, next: &mut Next<'_, Self>) {
        let missing = base.layers - now.stored;
        let is_damage =
            |layer| now.record.layers.contains(layer) || self.has(Flaw::MissingLayerIsDamage);
        next.step(Step::MissLayer(me), |s| s.alarm |= missing.iter().any(is_damage));
    }
}

impl Protocol for Layers {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        for (me, &seat) in now.seats.iter().enumerate() {
            match seat {
                Seat::Empty => self.claim(me, now, next),
                Seat::Claiming(swap) => self.finish_claim(me, swap, now, next),
                Seat::Held(base) => {
                    self.checkpoint(me, base, next);
                    self.read(me, base, now, next);
                    self.search_as_owner(me, base, next);
                }
                Seat::Checkpointing { swap, .. } => {
                    self.finish_checkpoint(me, now, next);
                    self.search_as_owner(me, swap.from, next);
                }
            }
        }
        if now.orphans().is_empty() || self.has(Flaw::SearchWithoutASwap) {
            next.step(Step::FinishSearch, |s| {
                s.doomed |= now.orphans();
                s.search_is_owed = false;
            });
        }
        for layer in (now.doomed & now.stored).iter() {
            next.step(Step::Delete(layer), |s| {
                (s.stored, s.doomed) = (s.stored - Set::of(layer), s.doomed - Set::of(layer));
            });
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Layers>>;
        vec![
            P::always(PRESENT, |_, s| s.stored.includes(s.record.layers)),
            P::always(NO_ALARM, |_, s| !s.alarm),
            P::always(NO_LEAK, |_, s| {
                let is_busy = |seat: &Seat| matches!(seat, Seat::Checkpointing { .. });
                s.orphans().is_empty() || s.search_is_owed || s.seats.iter().any(is_busy)
            }),
            P::sometimes("a layer is taken for an orphan while its writer goes on", |_, s| {
                s.seats.iter().any(|seat| {
                    matches!(seat, Seat::Checkpointing { swap, .. }
                        if !swap.landed && !((swap.to.layers - swap.from.layers) & s.doomed).is_empty())
                })
            }),
            P::sometimes("an old owner misses a layer", |_, s| {
                let misses = |seat: &Seat| matches!(seat, Seat::Held(base) if !s.stored.includes(base.layers));
                s.seats.iter().any(misses)
            }),
            P::sometimes("a layer is left for a search to find", |_, s| {
                s.seats == [Seat::Empty; NODES] && !s.orphans().is_empty()
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    const SIZE: Layers = Layers { epochs: 3, flaw: None };

    #[test]
    fn no_layer_goes_while_the_record_names_it_or_ever_could() {
        assert_holds(SIZE, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::NameBeforeTheLayerIsWritten, PRESENT),
            (Flaw::DeleteBeforeTheSwap, PRESENT),
            (Flaw::DeleteAfterALostSwap, PRESENT),
            (Flaw::DeleteItsOwnLayerAfterALostSwap, PRESENT),
            (Flaw::SearchAfterALostClaim, PRESENT),
            (Flaw::SearchWithoutASwap, PRESENT),
            (Flaw::SearchPastItsOwnRevision, PRESENT),
            (Flaw::UnlistAfterALostSwap, NO_LEAK),
            (Flaw::MissingLayerIsDamage, NO_ALARM),
        ] {
            assert_breaks(Layers { flaw: Some(flaw), ..SIZE }, promise);
        }
    }
}

//! One entity's layers: written, named, merged away and deleted, and the orphans of owners that died.
//!
//! Anyone may claim at any time, as if every owner were sealed and did not know it. The sweep's
//! swap is a claim that releases at once.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::set::Set;
use crate::swap::{Swap, Written};

const NODES: usize = 2;
/// In each epoch, with the release.
const CHECKPOINTS: u8 = 2;

const PRESENT: &str = "every layer that the record names is there";
const NO_ALARM: &str = "no node takes a deleted layer for damage";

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
    SearchItsOwnEpochToo,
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
    Delete(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    stored: Set,
    /// What some janitor will delete if it is there, now or at any later time.
    doomed: Set,
    seats: [Seat; NODES],
    alarm: bool,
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
        Set::of(usize::from((self.epoch - 1) * CHECKPOINTS + self.revision - 1))
    }
}

fn layers_before(epoch: u8) -> Set {
    Set::below(usize::from((epoch - 1) * CHECKPOINTS))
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
            if read.owner.is_some() {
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
                if swap.from.owner.is_some()
                    && (written == Written::Won || self.has(Flaw::SearchAfterALostClaim))
                {
                    let end = claimed.epoch + u8::from(self.has(Flaw::SearchItsOwnEpochToo));
                    s.doomed |= layers_before(end) - claimed.layers;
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
                }
                Seat::Checkpointing { .. } => self.finish_checkpoint(me, now, next),
            }
        }
        for layer in (now.doomed & now.stored).iter() {
            next.step(Step::Delete(layer), |s| s.stored = s.stored - Set::of(layer));
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Layers>>;
        vec![
            P::always(PRESENT, |_, s| s.stored.includes(s.record.layers)),
            P::always(NO_ALARM, |_, s| !s.alarm),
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
            P::sometimes("a layer is left for a later takeover to find", |_, s| {
                s.seats == [Seat::Empty; NODES] && !(s.record.layers | s.doomed).includes(s.stored)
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
            (Flaw::SearchItsOwnEpochToo, PRESENT),
            (Flaw::MissingLayerIsDamage, NO_ALARM),
        ] {
            assert_breaks(Layers { flaw: Some(flaw), ..SIZE }, promise);
        }
    }
}

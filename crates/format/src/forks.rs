//! What a record keeps of the forks that share layers with its database, from format 4 on.
//!
//! One fork is a *pin* in its parent's record and a *loan* in its own. Both are known by the child's
//! name and the *epoch* of the child's that alone may create it, so two attempts are never confused.
//! A fork of a fork pins only its parent, whose pin then keeps that one's own loan.

use std::time::Duration;

use roost_breaks::broken;
use serde::{Deserialize, Serialize};

use crate::{DatabaseName, DatabaseRecord, Epoch, LayerId, LayerRef, TxId};

/// Every swap of a parent writes its pins again. This is 10,000 forks with names of 24 bytes.
const MAX_PIN_BYTES: usize = 256 << 10;

/// A fork's [note](crate::keys::fork_note) stays for at least this long.
pub const FORK_NOTES_LAST: Duration = Duration::from_secs(7 * 24 * 3600);

/// One attempt at a fork.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkId {
    pub parent: DatabaseName,
    pub child: DatabaseName,
    pub epoch: Epoch,
}

/// They outlast a deletion, and hold no secret.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forks {
    pins: Vec<Pins>,
    loans: Vec<Loan>,
    /// The name has lent layers, and then lost its record. Any of its objects and loans up to this
    /// epoch may be needed by a fork that can no longer be found, so all of them stay for good.
    pub lost_up_to: Option<Epoch>,
}

/// The forks that were lent the same layers. Copies of a request may be lent different states, and any
/// one may win, so a fork may be in several of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Pins {
    /// As the parent knows them.
    layers: Vec<LayerId>,
    children: Vec<(DatabaseName, Epoch)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Loan {
    parent: DatabaseName,
    epoch: Epoch,
    /// Set once the record's layers have none of it left. No span of history that begins later has any.
    dropped_at: Option<TxId>,
}

/// What a child's record says of the pin for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinUse {
    /// The swap that creates the fork may yet land.
    Undecided,
    Used,
    /// For good, since only a swap in the fork's epoch can give a record the loan.
    Needless,
}

impl Pins {
    fn has(&self, fork: &ForkId) -> bool {
        self.children.iter().any(|(child, epoch)| (*epoch, child) == (fork.epoch, &fork.child))
    }

    fn are_on(&self, layers: &[LayerRef]) -> bool {
        self.layers.iter().eq(layers.iter().map(|layer| &layer.id))
    }
}

impl Forks {
    pub fn keeps(&self, object: LayerId) -> bool {
        Some(object.epoch) <= self.lost_up_to || self.pinned().any(|layer| layer == object)
    }

    pub fn pinned(&self) -> impl Iterator<Item = LayerId> {
        self.pins.iter().flat_map(|pins| pins.layers.iter().copied())
    }

    pub fn has_pin(&self, fork: &ForkId) -> bool {
        self.pins.iter().any(|pins| pins.has(fork))
    }

    pub fn has_room(&self) -> bool {
        let names = self.pins.iter().flat_map(|pins| &pins.children);
        let name_bytes: usize = names.map(|(child, _)| child.as_str().len() + 2).sum();
        name_bytes + self.pinned().count() * size_of::<LayerId>() < MAX_PIN_BYTES
    }

    /// Whether `fork` may be lent these layers. It needs no pin if there are none.
    pub fn pins_all(&self, fork: &ForkId, layers: &[LayerRef]) -> bool {
        layers.is_empty() || self.pins.iter().any(|pins| pins.are_on(layers) && pins.has(fork))
    }

    pub fn pin(&mut self, fork: &ForkId, layers: &[LayerRef]) {
        if self.pins_all(fork, layers) {
            return;
        }
        let mut children = vec![(fork.child.clone(), fork.epoch)];
        match self.pins.iter_mut().find(|pins| pins.are_on(layers)) {
            Some(pins) => pins.children.append(&mut children),
            None => {
                self.pins.push(Pins { layers: layers.iter().map(|it| it.id).collect(), children })
            }
        }
    }

    pub fn unpin(&mut self, fork: &ForkId) {
        self.pins.retain_mut(|Pins { children, .. }| {
            children.retain(|(child, epoch)| (*epoch, child) != (fork.epoch, &fork.child));
            !children.is_empty()
        });
    }

    pub fn add_loan(&mut self, parent: DatabaseName, epoch: Epoch) {
        self.loans.push(Loan { parent, epoch, dropped_at: None });
    }
}

impl DatabaseRecord {
    pub fn forks(&self) -> &Forks {
        &self.life.forks
    }

    /// The forks of this database that have pins. One may come more than once.
    pub fn pins(&self) -> impl Iterator<Item = ForkId> {
        let children = self.forks().pins.iter().flat_map(|pins| pins.children.iter().cloned());
        children.map(|(child, epoch)| ForkId { parent: self.name.clone(), child, epoch })
    }

    /// The forks by which this database has layers on loan.
    pub fn loans(&self) -> impl Iterator<Item = ForkId> {
        let id = |Loan { parent, epoch, .. }| ForkId { parent, child: self.name.clone(), epoch };
        self.forks().loans.iter().cloned().map(id)
    }

    /// This is the child's record.
    pub fn use_of(&self, fork: &ForkId) -> PinUse {
        if self.loans().any(|loan| loan == *fork) || Some(fork.epoch) <= self.forks().lost_up_to {
            PinUse::Used
        } else if (self.epoch, self.owner.is_none()) > (fork.epoch, false) {
            PinUse::Needless
        } else {
            PinUse::Undecided
        }
    }

    /// For a copy in another bucket, which has no history: each layer on loan becomes [its own](LayerRef::as_own),
    /// and it neither lends nor owes anything.
    pub fn stand_alone(&mut self) {
        self.layers.iter_mut().for_each(|layer| *layer = layer.as_own());
        let indexes = self.layers.iter().filter_map(|it| Some((it.id, self.index_of(it)?)));
        let indexes = Vec::from_iter(indexes);
        self.life.forks = Forks::default();
        self.life.keep_maps(indexes.iter().map(|(id, index)| (*id, index)));
    }

    /// Takes out the loans that its layers, its history and its own pins have all done with.
    pub fn return_loans(&mut self) -> Vec<ForkId> {
        let (Forks { pins, loans, .. }, history) = (&mut self.life.forks, &self.life.history);
        let is_done = |loan: &mut Loan| {
            let epoch = loan.epoch;
            let is_of_it = |id: &LayerId| id.is_on_loan() && id.epoch == epoch;
            if self.layers.iter().any(|layer| is_of_it(&layer.id)) {
                return false;
            }
            let dropped_at = loan.dropped_at.get_or_insert(self.txid);
            let mut flushed = history.closed.iter().filter(|it| it.piece().is_some());
            let is_in_history = flushed.any(|it| it.first.txid <= *dropped_at)
                || history.inline_spans().flat_map(|it| &it.layers).any(|it| is_of_it(&it.id));
            // It may be lent on for long yet, and a span that begins at this very transaction must not keep it.
            if !is_in_history {
                *dropped_at = TxId(0);
            }
            let is_lent_on = pins.iter().any(|pin| pin.layers.iter().any(is_of_it));
            (!is_in_history || broken!(ALoanEndsBeforeItsHistory))
                && (!is_lent_on || broken!(ALoanEndsWhileItIsLentOn))
        };
        let id = |Loan { parent, epoch, .. }| ForkId { parent, child: self.name.clone(), epoch };
        loans.extract_if(.., is_done).map(id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Life, TermId};

    #[test]
    fn a_pin_is_needless_only_once_its_epoch_has_ended_without_its_own_loan() {
        let [parent, other, child] =
            ["a", "b", "c"].map(|name| name.parse::<DatabaseName>().unwrap());
        let fork = ForkId { parent: parent.clone(), child: child.clone(), epoch: Epoch(5) };
        for (epoch, is_owned, loan, expected) in [
            (4, false, None, PinUse::Undecided),
            (5, true, None, PinUse::Undecided),
            (5, false, None, PinUse::Needless),
            (6, true, None, PinUse::Needless),
            (6, true, Some((&parent, 5)), PinUse::Used),
            (6, false, Some((&parent, 6)), PinUse::Needless),
            (5, false, Some((&other, 5)), PinUse::Needless),
        ] {
            let mut life = Life::drawn(|| 1);
            loan.inspect(|&(from, epoch)| life.forks.add_loan(from.clone(), Epoch(epoch)));
            let (epoch, owner) = (Epoch(epoch), is_owned.then_some(TermId(1)));
            let record =
                DatabaseRecord { epoch, owner, life, ..DatabaseRecord::unused(child.clone()) };
            assert_eq!(record.use_of(&fork), expected, "{record:?}");
        }
    }
}

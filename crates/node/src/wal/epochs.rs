//! The epochs of which a term's log may still hold commits.
//!
//! A successor finds a database's commits by their epoch and transaction, so a log must never hold two
//! histories under one epoch. The record's own count sees to that, unless the record has been removed
//! or set back by hand. So a claim also goes above any epoch that is remembered here.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use roost_format::{DatabaseName, Epoch, Slot};
use rustc_hash::FxHashMap;

use super::Gate;

#[derive(Clone, Default)]
pub(crate) struct LoggedEpochs(FxHashMap<DatabaseName, Logged>);

#[derive(Clone, Default)]
struct Logged {
    last: Epoch,
    /// One for each epoch. It lives while the database is open, and while a pack has any of its commits.
    gates: Vec<Weak<Gate>>,
    /// No segment from here on has one of them.
    end: Slot,
}

impl LoggedEpochs {
    /// For a database that has just been opened.
    pub fn note(&mut self, name: &DatabaseName, epoch: Epoch, gate: &Arc<Gate>) {
        let logged = self.0.entry(name.clone()).or_default();
        logged.last = epoch;
        logged.gates.push(Arc::downgrade(gate));
    }

    /// Zero if there is none.
    pub fn last(&self, name: &DatabaseName) -> Epoch {
        self.0.get(name).map_or(Epoch(0), |logged| logged.last)
    }

    /// The databases whose epochs here the catalogue may lack.
    pub fn unvouched(&self) -> BTreeSet<DatabaseName> {
        let waits = |gate: &Weak<Gate>| gate.upgrade().is_some_and(|it| !it.vouched.is_complete());
        let names = self.0.iter().filter(|(_, logged)| logged.gates.iter().any(waits));
        names.map(|(name, _)| name.clone()).collect()
    }

    /// For each round of the compactor, before it drops any commit. Successors read from the slot
    /// `published`, and nothing has been sent to `end` or beyond.
    pub(super) fn expire(&mut self, published: Slot, end: Slot) {
        self.0.retain(|_, logged| {
            logged.gates.retain(|gate| gate.strong_count() > 0);
            if !logged.gates.is_empty() {
                logged.end = end;
            }
            published < logged.end
        });
    }
}

#[cfg(test)]
mod tests {
    use roost_format::TxId;

    use super::*;

    #[test]
    fn an_epoch_is_forgotten_once_neither_a_pack_nor_a_segment_can_have_its_commits() {
        let (mut epochs, name) = (LoggedEpochs::default(), "a".parse().unwrap());
        let in_a_pack = Arc::new(Gate::new(TxId(0), Default::default()));
        epochs.note(&name, Epoch(1), &in_a_pack);
        epochs.note(&name, Epoch(2), &Arc::new(Gate::new(TxId(0), Default::default())));
        epochs.expire(Slot(100), Slot(150));
        drop(in_a_pack);
        epochs.expire(Slot(149), Slot(200));
        assert_eq!(epochs.last(&name), Epoch(2));
        epochs.expire(Slot(150), Slot(200));
        assert_eq!(epochs.last(&name), Epoch(0));
    }
}

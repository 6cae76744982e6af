//! P3: every reply names the epoch that computed it, and that epoch was alive when it was asked.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_format::{DatabaseName, Epoch, TermId};

use super::ledger::{Change, Ledger};
use super::{Finding, require};

#[derive(Default)]
pub struct Fencing {
    /// Each epoch's term, and when the database's record stopped naming it.
    epochs: BTreeMap<(DatabaseName, Epoch), (TermId, Option<Duration>)>,
    last_landing: BTreeMap<TermId, Duration>,
}

impl Fencing {
    /// `ledger` is from before the change.
    pub fn note(&mut self, ledger: &Ledger, change: &Change<'_>, now: Duration) {
        match change {
            Change::Segment(term, ..) => drop(self.last_landing.insert(*term, now)),
            Change::Database(new) => {
                let old = ledger.databases.get(&new.name).map(|old| (old.name.clone(), old.epoch));
                if let Some((_, ended)) = old.and_then(|old| self.epochs.get_mut(&old)) {
                    ended.get_or_insert(now);
                }
                if let Some(term) = new.owner {
                    self.epochs.insert((new.name.clone(), new.epoch), (term, None));
                }
            }
            _ => {}
        }
    }

    pub fn could_answer(
        &self,
        ledger: &Ledger,
        epoch: (DatabaseName, Epoch),
        asked: Duration,
        lease: Duration,
    ) -> Finding {
        let (term, ended) =
            self.epochs.get(&epoch).ok_or_else(|| format!("{epoch:?} is no claim"))?;
        let cut_off = self.last_landing.get(term).map_or(Duration::ZERO, |&last| last + lease);
        let ends = [("ended", *ended), ("sealed", ledger.sealed_at.get(term).copied())];
        ends.into_iter().chain([("cut off", Some(cut_off))]).try_for_each(|(how, at)| {
            let evidence =
                || format!("{epoch:?} of {term}, {how} at {at:?}, was asked at {asked:?}");
            require(at.is_none_or(|at| at >= asked), evidence)
        })
    }
}

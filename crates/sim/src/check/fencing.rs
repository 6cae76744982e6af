//! P3: every reply names the epoch that computed it, and that epoch was alive when it was asked.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_format::{DatabaseName, Epoch, TermId};
use roost_protocol::log::READ_LEASE_OUTLASTED;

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
        let after_landing =
            |time| self.last_landing.get(term).map_or(Duration::ZERO, |&last| last + time);
        // A slot that its sealer could not read has no seal, so the owner may fill it and earn a read
        // lease. None of its databases can be claimed until that loss is taken back.
        let mut losses = ledger.terms.get(term).into_iter().flat_map(|record| &record.losses);
        let leased_until = match losses.any(|loss| loss.database.is_none()) {
            true => after_landing(READ_LEASE_OUTLASTED),
            false => Duration::ZERO,
        };
        let sealed = ledger.sealed_at.get(term).map(|&at| at.max(leased_until));
        let ends = [("ended", *ended), ("sealed", sealed)];
        ends.into_iter().chain([("cut off", Some(after_landing(lease)))]).try_for_each(
            |(how, at)| {
                let evidence =
                    || format!("{epoch:?} of {term}, {how} at {at:?}, was asked at {asked:?}");
                require(at.is_none_or(|at| at >= asked), evidence)
            },
        )
    }
}

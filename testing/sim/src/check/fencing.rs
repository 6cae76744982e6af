//! P3: every reply names the epoch that computed it, and that epoch was alive when it was asked.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use roost_format::{DatabaseName, Epoch, TermId};
use roost_protocol::store_clock::ALLOWED_ERROR;

use super::ledger::{Change, Ledger};
use super::{Finding, require};

#[derive(Default)]
pub struct Fencing {
    /// Each epoch's term, and when the database's record stopped naming it.
    epochs: BTreeMap<(DatabaseName, Epoch), (TermId, Option<Duration>)>,
    last_landing: BTreeMap<TermId, Duration>,
    /// The times between two landings of a log, where that was long.
    silences: Vec<(TermId, Range<Duration>)>,
}

impl Fencing {
    /// Whether these `times` begin as some log fell silent, and end no later than its last segment.
    pub fn has_a_silence_at(&self, times: Range<Duration>) -> bool {
        self.silences.iter().any(|(term, silence)| {
            (times.start..times.start + ALLOWED_ERROR * 2).contains(&silence.start)
                && times.end <= self.last_landing[term] + Duration::from_secs(1)
        })
    }

    /// `ledger` is from before the change.
    pub fn note(&mut self, ledger: &Ledger, change: &Change<'_>, now: Duration) {
        match change {
            Change::Segment(term, ..) => {
                let last = self.last_landing.insert(*term, now);
                let long_ago = last.filter(|&last| now - last > ALLOWED_ERROR);
                self.silences.extend(long_ago.map(|last| (*term, last..now)));
            }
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

    /// The term's holder has reached the bucket by a peek, and so is not cut off.
    pub fn note_peek(&mut self, term: TermId, now: Duration) {
        self.last_landing.insert(term, now);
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

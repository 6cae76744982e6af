//! Reads of a sleeping database that make no claim, beside owners that come and go.
//!
//! An owner claims, commits to its log, and releases or deletes by a swap that may land at any later time,
//! even once it is sealed. A deletion's client may be told to look while that swap is on its way.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};

const EPOCHS: u8 = 3;
const VERSIONS: u8 = 3;

const FRESH: &str = "a read shows all that was acknowledged before it arrived";
const SETTLED: &str = "a deletion that a look did not find never lands";
const KEPT: &str = "a claim loses no commit";

#[derive(Clone, Copy, Debug)]
pub struct Glances {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A read joins a wake that is under way, or takes a record that was kept.
    UseAnEarlierRecord,
    /// It replays the sealed owner's log, and still makes no swap.
    TrustASeal,
    ClaimWithoutComparing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Claim,
    Commit,
    SendRelease,
    SendDeletion,
    Land,
    Seal,
    TellToLook,
    Arrive,
    ReadRecord,
    Answer,
    ClaimFromKeptRecord,
}

/// A version of the database is a count of its commits and deletions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    epoch: u8,
    has_owner: bool,
    version: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    /// With the commits in the owner's log.
    latest: u8,
    acknowledged: u8,
    is_sealed: bool,
    /// The swap that is on its way, from and to, and whether it deletes.
    swap: Option<(Record, Record, bool)>,
    is_told_to_look: bool,
    /// What had been acknowledged when the read arrived, and whether it is a look.
    arrival: Option<(u8, bool)>,
    /// The record that was read, and whether the present read had arrived by then.
    read: Option<(Record, bool)>,
    is_stale: bool,
    /// A look has been answered while the deletion that it looked for had not landed.
    has_missed_deletion: bool,
    is_contradicted: bool,
}

impl State {
    fn claim(&mut self, from: Record, version: u8) {
        self.record = Record { epoch: from.epoch + 1, has_owner: true, version };
        // A swap from an earlier record can no longer win.
        (self.latest, self.is_sealed, self.swap) = (version, false, None);
        (self.is_told_to_look, self.has_missed_deletion) = (false, false);
        self.arrival = self.arrival.map(|(due, _)| (due, false));
    }
}

impl Glances {
    fn owner_steps(now: &State, next: &mut Next<'_, Self>) {
        let record = now.record;
        if (!record.has_owner || now.is_sealed) && record.epoch < EPOCHS {
            next.step(Step::Claim, |s| s.claim(record, s.latest));
        }
        if record.has_owner && !now.is_sealed {
            next.step(Step::Seal, |s| s.is_sealed = true);
        }
        if record.has_owner && !now.is_sealed && now.swap.is_none() {
            let to = |version| Record { has_owner: false, version, ..record };
            next.step(Step::SendRelease, |s| s.swap = Some((record, to(s.latest), false)));
            if now.latest < VERSIONS {
                next.step(Step::Commit, |s| {
                    (s.latest, s.acknowledged) = (s.latest + 1, s.latest + 1)
                });
                next.step(Step::SendDeletion, |s| s.swap = Some((record, to(s.latest + 1), true)));
            }
        }
        if let Some((_, to, deletes)) = now.swap.filter(|(from, ..)| *from == record) {
            next.step(Step::Land, |s| {
                (s.record, s.latest, s.acknowledged, s.swap) = (to, to.version, to.version, None);
                s.is_contradicted |= s.has_missed_deletion;
            });
            next.step(Step::TellToLook, |s| s.is_told_to_look = deletes);
        }
    }
}

impl Protocol for Glances {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        Self::owner_steps(now, next);
        if now.arrival.is_none() {
            next.step(Step::Arrive, |s| {
                s.arrival = Some((s.acknowledged, s.is_told_to_look));
                s.read = s.read.map(|(record, _)| (record, false));
            });
        }
        next.step(Step::ReadRecord, |s| {
            let mut record = s.record;
            if s.is_sealed && self.flaw == Some(Flaw::TrustASeal) {
                (record.has_owner, record.version) = (false, s.latest);
            }
            s.read = Some((record, s.arrival.is_some()));
        });
        let Some((record, is_later)) = now.read.filter(|(record, _)| !record.has_owner) else {
            return;
        };
        if let Some((due, is_a_look)) = now.arrival
            && (is_later || self.flaw == Some(Flaw::UseAnEarlierRecord))
        {
            next.step(Step::Answer, |s| {
                s.is_stale |= record.version < due;
                s.has_missed_deletion |= is_a_look && s.swap.is_some();
                s.arrival = None;
            });
        }
        let may_win = record == now.record || self.flaw == Some(Flaw::ClaimWithoutComparing);
        if may_win && record.epoch < EPOCHS {
            next.step(Step::ClaimFromKeptRecord, |s| s.claim(record, record.version));
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Glances>>;
        vec![
            P::always(FRESH, |_, s| !s.is_stale),
            P::always(SETTLED, |_, s| !s.is_contradicted),
            P::always(KEPT, |_, s| s.latest >= s.acknowledged),
            P::sometimes(
                "a read is about to be answered from a record that has been replaced",
                |_, s| {
                    let is_old = |&(record, is_later): &(Record, bool)| {
                        is_later && !record.has_owner && record.version < s.acknowledged
                    };
                    s.arrival.is_some() && s.read.as_ref().is_some_and(is_old)
                },
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    #[test]
    fn a_read_without_a_claim_is_fresh_and_settles_a_deletion() {
        assert_holds(Glances { flaw: None }, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::UseAnEarlierRecord, FRESH),
            (Flaw::TrustASeal, SETTLED),
            (Flaw::ClaimWithoutComparing, KEPT),
        ] {
            assert_breaks(Glances { flaw: Some(flaw) }, promise);
        }
    }
}

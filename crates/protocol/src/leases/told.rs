//! What one transaction has been told of its database's leases.
//!
//! A grant or a release changes no page and takes no writer's turn, so it can commit while a transaction is open.
//! That transaction may have written because of what it was told. It keeps the database serial only if it would
//! be told the same at its commit, so that is checked there.

use std::time::Duration;

use roost_format::{LeaseName, Tenure};

use super::{LeaseState, LeaseTable, Slot};

/// SQL can ask about any number of names. Past this much, a change of any lease counts against its transaction.
const MOST_BYTES: usize = 2048;

type Answer = (Box<[u8]>, LeaseState);

#[derive(Clone, Debug, Default)]
pub struct Told {
    answers: Vec<Answer>,
    /// The table that gave the first answer for which there was no room.
    others_by: Option<LeaseTable>,
}

impl Told {
    /// As [`LeaseTable::tell`], for a `snapshot` that may be older than the `latest` table.
    pub fn ask(
        &mut self,
        name: &[u8],
        [snapshot, latest]: [&LeaseTable; 2],
        now: Duration,
    ) -> (LeaseState, bool) {
        // Its time may have run out only after its release, and no commit can any longer say that it lapsed.
        let has_ended = |old: &Slot| {
            let goes_on = |it: &Slot| {
                it.lease.fence == old.lease.fence && it.lease.tenure != Tenure::Released
            };
            old.lease.tenure != Tenure::Released
                && !old.has_logged_lapse
                && !latest.slot(name).is_some_and(goes_on)
        };
        let told = match snapshot.slot(name).is_some_and(has_ended)
            && !self.has(name, LeaseState::Lapsed)
        {
            true => (LeaseState::Held, true),
            false => snapshot.tell(name, now),
        };
        self.note(name, told.0, snapshot);
        told
    }

    /// Whether it may commit after the `latest` table. The lease that its request bears, its `own`, is judged apart.
    pub fn still_holds(&self, latest: &LeaseTable, own: Option<&LeaseName>, now: Duration) -> bool {
        let is_own = |name: &[u8]| own.is_some_and(|own| own.as_str().as_bytes() == name);
        let holds = |(name, told): &Answer| match latest.slot(name) {
            _ if is_own(name) => true,
            // A lapse that no commit has can be taken to follow this one.
            Some(slot) if slot.state(now) == LeaseState::Lapsed && !slot.has_logged_lapse => {
                *told != LeaseState::Free
            }
            slot => slot.map_or(LeaseState::Free, |slot| slot.state(now)) == *told,
        };
        let grants = |table: &LeaseTable| {
            let fences = table.unreleased(now).map(|it| it.0);
            Vec::from_iter(fences.filter(|it| Some(&it.name) != own).map(|it| it.grant))
        };
        self.answers.iter().all(holds)
            && self.others_by.iter().all(|it| grants(it) == grants(latest))
    }

    fn has(&self, name: &[u8], state: LeaseState) -> bool {
        self.answers.iter().any(|it| *it.0 == *name && it.1 == state)
    }

    fn note(&mut self, name: &[u8], state: LeaseState, by: &LeaseTable) {
        if self.has(name, state) {
            return;
        }
        let bytes: usize = self.answers.iter().map(|it| size_of::<Answer>() + it.0.len()).sum();
        if bytes + name.len() < MOST_BYTES {
            self.answers.push((name.into(), state));
        } else {
            self.others_by.get_or_insert_with(|| by.clone());
        }
    }
}

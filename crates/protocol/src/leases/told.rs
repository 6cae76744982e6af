//! What a request and its transaction have been told of their database's leases.
//!
//! A grant or a release changes no page and takes no writer's turn, so it can commit while a transaction is open.
//! That transaction may have written because of what it was told. It keeps the database serial only if it would
//! be told the same at its commit, so that is checked there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_format::{Fence, GrantId, Tenure};
use xxhash_rust::xxh3::xxh3_64;

use super::{LeaseState, LeaseTable, Slot};

/// SQL can ask about any number of names, but only a few hundred can be other than free.
const MOST_ANSWERS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Answer {
    name_hash: u64,
    state: LeaseState,
    /// The name's latest in the snapshot.
    grant: Option<GrantId>,
}

#[derive(Clone, Debug, Default)]
pub struct Told {
    /// From the latest snapshot.
    answers: BTreeSet<Answer>,
    /// From earlier ones, whose writes this request has yet to commit.
    earlier: BTreeSet<Answer>,
    /// The first table to have called a name free for which there was no room. Any later grant may be of that name.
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
        let (slot, name_hash) = (snapshot.slot(name), xxh3_64(name));
        let answer =
            |state| Answer { name_hash, state, grant: slot.map(|it| it.lease.fence.grant) };
        // Its time may have run out only after its release, and no commit can any longer say that it lapsed.
        let has_ended = |old: &Slot| {
            let goes_on = |it: &Slot| {
                it.lease.fence == old.lease.fence && it.lease.tenure != Tenure::Released
            };
            old.lease.tenure != Tenure::Released
                && !old.has_logged_lapse
                && !latest.slot(name).is_some_and(goes_on)
        };
        let told = match slot.is_some_and(has_ended)
            && !self.answers.contains(&answer(LeaseState::Lapsed))
        {
            true => (LeaseState::Held, true),
            false => snapshot.tell(name, now),
        };
        if told.0 != LeaseState::Free || self.answers.len() + self.earlier.len() < MOST_ANSWERS {
            self.answers.insert(answer(told.0));
        } else {
            self.others_by.get_or_insert_with(|| snapshot.clone());
        }
        told
    }

    /// Another transaction begins.
    pub fn handle_snapshot(&mut self) {
        self.earlier.extend(std::mem::take(&mut self.answers));
    }

    /// What the transaction that is still open takes to its next request.
    pub fn of_open_transaction(&self) -> Self {
        Self {
            answers: self.answers.clone(),
            earlier: BTreeSet::new(),
            others_by: self.others_by.clone(),
        }
    }

    /// Whether it may commit after the `latest` table. Its `own` grant, if the snapshot lacked that, is no change.
    pub fn still_holds(&self, latest: &LeaseTable, own: Option<&Fence>, now: Duration) -> bool {
        let hash = |fence: &Fence| xxh3_64(fence.name.as_str().as_bytes());
        let slots =
            BTreeMap::from_iter(latest.slots().iter().map(|it| (hash(&it.lease.fence), it)));
        let holds = |told: &Answer| match slots.get(&told.name_hash) {
            _ if own.is_some_and(|own| {
                hash(own) == told.name_hash && Some(own.grant) != told.grant
            }) =>
            {
                true
            }
            // A lapse that no commit has can be taken to follow this one.
            Some(slot) if slot.state(now) == LeaseState::Lapsed && !slot.has_logged_lapse => {
                told.state != LeaseState::Free
            }
            slot => slot.map_or(LeaseState::Free, |slot| slot.state(now)) == told.state,
        };
        let has_no_new_grant = |old: &LeaseTable| {
            latest
                .unreleased(now)
                .all(|(it, _)| Some(it) == own || old.fence_of(it.grant).is_some())
        };
        self.answers.iter().chain(&self.earlier).all(holds)
            && self.others_by.iter().all(has_no_new_grant)
    }
}

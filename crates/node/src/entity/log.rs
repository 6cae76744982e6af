//! An entity's own log: create-only slots under its epoch, with one write in flight.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_format::{Commit, EntityName, Epoch, Slot, SlotContent, Stored, keys};

use super::resident::Resident;
use crate::request::Damaged;
use crate::store::{Store, Written};
use crate::term::Term;
use crate::world::{Condition, Lane};

#[derive(Default)]
pub(super) struct Log(Mutex<State>);

#[derive(Default)]
struct State {
    queued: Vec<Commit>,
    next: Slot,
    shipping: bool,
}

impl Log {
    pub fn append(&self, term: &Arc<Term>, resident: &Arc<Resident>, commit: Commit) {
        let mut state = self.0.lock();
        state.queued.push(commit);
        if !std::mem::replace(&mut state.shipping, true) {
            term.tasks.spawn(Lane::Requests, ship(term.clone(), resident.clone()));
        }
    }

    pub fn slots_used(&self) -> u64 {
        self.0.lock().next.0
    }

    /// Everything that was committed while the last write was in flight.
    fn next_group(&self) -> Option<(Slot, Vec<Commit>)> {
        let mut state = self.0.lock();
        state.shipping = !state.queued.is_empty();
        state.shipping.then(|| {
            let slot = state.next;
            state.next = slot.next();
            (slot, std::mem::take(&mut state.queued))
        })
    }
}

async fn ship(term: Arc<Term>, resident: Arc<Resident>) {
    while let Some((slot, commits)) = resident.log.next_group() {
        let last = commits.last().expect("a group is never empty").txid;
        let key = keys::slot(&resident.name, resident.record.epoch, slot);
        let bytes = SlotContent::Segment(commits).encode();
        match term.node.store.write(Lane::Requests, &key, bytes, Condition::Absent).await {
            Written::Won(_) => resident.gate.open_to(last),
            // An heir has sealed this log, which it does only after sealing the term.
            Written::Lost => return term.tasks.end(),
        }
    }
}

/// Reads an old epoch's log to its end, and seals it there so that it can never grow.
pub(super) async fn seal_and_read(
    store: &Store,
    name: &EntityName,
    epoch: Epoch,
) -> Result<Vec<Commit>, Damaged> {
    let (mut commits, mut slot, mut at_once) = (Vec::new(), Slot(0), 2);
    loop {
        at_once = (at_once * 4).min(256);
        let slots = (slot.0..slot.0 + at_once).map(|slot| keys::slot(name, epoch, Slot(slot)));
        let reads = slots.map(async |key| (store.read(Lane::Requests, &key).await, key));
        for (content, key) in futures::future::join_all(reads).await {
            match content? {
                Some((SlotContent::Segment(more), _)) => commits.extend(more),
                Some((SlotContent::Seal, _)) => return Ok(commits),
                None => {
                    let seal = SlotContent::Seal.encode();
                    match store.write(Lane::Requests, &key, seal, Condition::Absent).await {
                        Written::Won(_) => return Ok(commits),
                        Written::Lost => break,
                    }
                }
            }
            slot = slot.next();
        }
    }
}

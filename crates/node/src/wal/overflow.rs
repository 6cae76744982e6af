//! Writing large commits beside the log, so that no segment, pack or seal has to move them.
//!
//! The pointer enters the log only after the bucket holds every object that it points to. So a
//! sealed log's content is still fixed: an object that lands late belongs to a commit that the log
//! does not have. The objects are deleted once a checkpoint, which is a swap of the database's
//! record, has taken the commit in. Pointers to them may remain in packs, but no successor follows a
//! pointer to a transaction that the record already holds.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use roost_format::{LogRecord, Overflow, TermId, keys};
use roost_protocol::scheduler::Account;

use super::garbage::Series;
use super::gate::Gate;
use crate::runtime::purpose::Purpose;
use crate::storage::store::{Store, Written};
use crate::world::Condition;

pub(super) struct Overflows {
    term: TermId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    written: u64,
    /// The pointers that no checkpoint was known to have passed.
    pointers: Vec<(LogRecord, Arc<Gate>)>,
}

impl Overflows {
    pub fn new(term: TermId) -> Self {
        Self { term, state: Mutex::default() }
    }

    /// Returns the commit's pointer, and the objects to [upload](Self::upload), by their numbers.
    pub fn split(&self, commit: &LogRecord, gate: &Arc<Gate>) -> (LogRecord, Vec<(u64, Bytes)>) {
        let mut state = self.state.lock();
        let (pointer, contents) = commit.split(state.written);
        let objects: Vec<_> = (state.written..).zip(contents).collect();
        state.written += objects.len() as u64;
        state.pointers.push((pointer.clone(), gate.clone()));
        (pointer, objects)
    }

    /// False if something else has one of the keys.
    pub async fn upload(&self, store: &Store, payer: &Account, objects: Vec<(u64, Bytes)>) -> bool {
        let write = async |(number, bytes)| {
            let key = keys::overflow_object(self.term, number);
            store.write(Purpose::Client(payer), &key, bytes, Condition::Absent).await
        };
        // For their deletion.
        store.charge(payer, objects.len());
        let written = join_all(objects.into_iter().map(&write)).await;
        written.iter().all(|written| matches!(written, Written::Won(_)))
    }

    pub fn series(&self) -> Series {
        let State { written, pointers } = &mut *self.state.lock();
        pointers.retain(|(pointer, gate)| gate.needs_log_for(pointer.txid));
        let overflows = pointers.iter().filter_map(|(pointer, _)| pointer.overflow());
        Series { written: *written, needed: overflows.flat_map(Overflow::objects).collect() }
    }
}

//! Rolls the log into a few packs, so that an heir has little to read and the ring's cells can be
//! used again.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::bundle::{self, Label};
use roost_format::{LogRecord, PackId, PackRef, keys};
use roost_protocol::merge;
use tokio::sync::Notify;

use super::gate::Gate;
use super::{Term, lease};
use crate::node::Shared;
use crate::store::{Purpose, Written};
use crate::tasks::until;
use crate::world::{Condition, Instant};

/// A late copy of a write can bring back an object that was deleted, so now and then we look.
const STRAGGLERS_EVERY: Duration = Duration::from_secs(120);
/// A pack that is still needed is rewritten this long after any part of it ceased to be. That part
/// may be of a database that has been deleted since, by this owner or a later one.
const NEEDLESS_KEPT: Duration = Duration::from_secs(300);

/// A pack, and those of its records that no checkpoint has made needless. They are kept so that
/// merging reads nothing back; the cap on what is not checkpointed bounds them.
struct Pack {
    reference: PackRef,
    records: Vec<(LogRecord, Arc<Gate>)>,
    rewrite_at: Option<Instant>,
}

impl Pack {
    /// Returns whether any record is left.
    fn drop_needless(&mut self, now: Instant) -> bool {
        let before = self.records.len();
        keep_needed(&mut self.records);
        if self.records.len() < before {
            self.rewrite_at.get_or_insert(now + NEEDLESS_KEPT);
        }
        !self.records.is_empty()
    }
}

/// What the latest renewal has made safe to delete.
#[derive(Default)]
pub(super) struct Garbage {
    published: Mutex<Published>,
    changed: Notify,
}

#[derive(Clone, Default, PartialEq)]
struct Published {
    packs: Vec<PackId>,
    /// Of the packs numbered below this, only those in `packs` will ever be needed.
    packs_written: u64,
}

pub(super) async fn roll_packs(term: Arc<Term>) {
    // Newest first.
    let mut packs: Vec<Pack> = Vec::new();
    let mut packs_written = 0;
    let mut due = term.tasks.now();
    loop {
        due = term.tasks.now().max(due + lease::period(term.node.config.lease));
        term.tasks.sleep(due - term.tasks.now()).await;

        let (mut records, floor) = term.log.take_unpacked();
        if broken!(FloorPassesUnpackedRecords) {
            records.pop();
        }
        if broken!(ReuseBeforeTheFloorIsPublished) {
            term.log.handle_published(floor);
        }
        let now = term.tasks.now();
        keep_needed(&mut records);
        packs.retain_mut(|pack| pack.drop_needless(now));
        let overdue = packs.extract_if(.., |pack| pack.rewrite_at.is_some_and(|at| at <= now));
        records.extend(overdue.take(1).flat_map(|pack| pack.records));
        if !records.is_empty() {
            let live_bytes: Vec<_> = packs.iter().map(|pack| stored_bytes(&pack.records)).collect();
            let absorbed = merge::PACKS.absorbed(stored_bytes(&records), &live_bytes);
            records.extend(packs.drain(..absorbed).flat_map(|pack| pack.records));
            let id = PackId { term: term.id, writer: term.id, number: packs_written };
            packs_written += 1;
            let contents = records.iter().map(|(record, _)| record).collect();
            let Some(reference) = write_pack(&term.node, Purpose::Upkeep, id, contents).await
            else {
                return term.resign_in_background("a pack's key was taken");
            };
            packs.insert(0, Pack { reference, records, rewrite_at: None });
        }

        let references: Vec<_> = packs.iter().map(|pack| pack.reference).collect();
        let ids = references.iter().map(|pack| pack.id).collect();
        // After the needless commits were dropped, so that it covers every checkpoint that made them so.
        let superseded = term.serials.lock().superseded();
        term.lease.amend(|record| record.superseded = superseded);
        term.lease.publish(|record| (record.packs, record.floor) = (references, floor)).await;
        term.log.handle_published(floor);
        *term.garbage.published.lock() = Published { packs: ids, packs_written };
        term.garbage.changed.notify_waiters();
    }
}

fn keep_needed(records: &mut Vec<(LogRecord, Arc<Gate>)>) {
    records.retain(|(record, gate)| record.txid > gate.checkpointed());
}

fn stored_bytes(records: &[(LogRecord, Arc<Gate>)]) -> u64 {
    records.iter().map(|(record, _)| record.stored_bytes() as u64).sum()
}

/// Lays the records out by the node that would inherit them, so that each heir's share is in one
/// piece. `None` if something else already has the pack's key.
pub(crate) async fn write_pack(
    node: &Shared,
    why: Purpose,
    id: PackId,
    mut records: Vec<&LogRecord>,
) -> Option<PackRef> {
    let view = node.roster.view();
    records.sort_by_cached_key(|record| {
        (view.heir(&record.name, id.term), record.name.spread(), record.epoch, record.txid)
    });
    let bytes = bundle::encode(Label::Pack(id), records.into_iter());
    let head_bytes = bundle::head_bytes(&bytes).expect("just encoded");
    match node.store.write(why, &keys::pack(id), bytes, Condition::Absent).await {
        Written::Won(_) => Some(PackRef { id, head_bytes }),
        Written::Lost(_) => None,
    }
}

/// Deletes the packs that the record no longer names.
pub(super) async fn collect_garbage(term: Arc<Term>) {
    let (store, garbage) = (&term.node.store, &term.garbage);
    let mut collected = Published::default();
    let mut looked = term.tasks.now();
    loop {
        let newer = || (*garbage.published.lock() != collected).then_some(());
        term.tasks.within(STRAGGLERS_EVERY, until(&garbage.changed, newer)).await;
        let published = garbage.published.lock().clone();
        let own_pack = |number| PackId { term: term.id, writer: term.id, number };
        let is_needless = |id: &PackId| !published.packs.contains(id);

        let new_packs = (collected.packs_written..published.packs_written).map(own_pack);
        let packs = collected.packs.iter().copied().chain(new_packs).filter(is_needless);
        store.delete(Purpose::Cleanup, &packs.map(keys::pack).collect::<Vec<_>>()).await;

        if term.tasks.now() - looked >= STRAGGLERS_EVERY {
            looked = term.tasks.now();
            let mut packs = store.list(Purpose::Cleanup, &keys::packs(term.id), None).await;
            packs.retain(|key| {
                let id = keys::pack_number_of(key).map(own_pack);
                id.is_some_and(|id| {
                    keys::pack(id) == *key
                        && id.number < published.packs_written
                        && is_needless(&id)
                })
            });
            store.delete(Purpose::Cleanup, &packs).await;
        }
        collected = published;
    }
}

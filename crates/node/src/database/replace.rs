//! Replacing all of a database's contents, which is what a deletion, an import and a fork end with.
//!
//! It is one swap: a release that writes other pages in place of the database's own, as one more
//! transaction. So it is atomic, it ends the epoch and with it every open transaction, and no
//! commit from before it is ever replayed on top. Idempotency records are carried over, its own among them.

use std::sync::Arc;

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::{DatabaseRecord, IdempotencyBlock, IdempotencyRecord, Stored, Tenant};
use roost_protocol::ownership::LostSwap;

use super::Term;
use super::open::MaintenanceLock;
use crate::cluster::admin::{AdminKind, Answer, Contents, Replacement};
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Written;
use crate::timeline::checkpoint::swap;
use crate::timeline::gc::GcIntent;
use crate::timeline::marker;
use crate::timeline::spill::Spill;
use crate::world::Instant;

/// The replies in a replacement's idempotency record. They tell nothing of the data, so no deletion erases them.
const DONE: &[u8] = b"+";
const WAS_MISSING: &[u8] = b"-";
/// Unpacking and packing this many blocks of idempotency records takes about a millisecond.
const BLOCKS_PER_TURN: usize = 32;

/// What a request is told that finds the idempotency record of an earlier copy.
pub(crate) fn recall(idempotency_record: &IdempotencyRecord) -> Answer {
    match &idempotency_record.reply[..] {
        WAS_MISSING => Answer::Missing,
        _ => Failure::recorded_in(idempotency_record).map_or(Answer::Done, Answer::Refused),
    }
}

pub(crate) async fn replace(
    term: &Arc<Term>,
    database: MaintenanceLock,
    replacement: &Replacement,
    payer: &Tenant,
    contents: &Contents,
    deadline: Instant,
) -> Result<Answer, Failure> {
    let has_layers = !database.image().layers.is_empty();
    let gc_intent =
        if has_layers { Some(GcIntent::begin(term, &database.name).await) } else { None };
    if term.tasks.now() >= deadline {
        return Err(Failure::retry("The request ran out of time"));
    }
    term.service.policy.authorize(replacement.caller, Some(payer))?;
    let Some(existed) =
        database.close_unless(|exists| exists && replacement.kind == AdminKind::Fork)
    else {
        return Err(Failure::database_exists(&database.name));
    };
    let idempotency_record = own_record(replacement, existed);
    let mut is_certain = false;
    let release = async {
        let (cut, end_block, _, base) = database.cut();
        if !broken!(NoGateOnReplacements) {
            database.gate.pass(cut.txid).await;
        }
        let old = &base.image.record;
        let last = DatabaseRecord {
            txid: cut.txid,
            age: database.age(term.tasks.now()),
            idempotency_records: database.idempotency_blocks(0..end_block),
            ..old.clone()
        };
        let mut record = replaced(term, last, replacement, &idempotency_record, contents).await;
        let why = Purpose::Client(&database.account);
        let spill = Spill::write(term, why, &mut record).await;
        if let Written::Lost(found) = swap(term, why, &record, base.version).await {
            let found = found.and_then(|object| DatabaseRecord::decode(&object.bytes).ok());
            if LostSwap::of(&record, found.as_ref()) != LostSwap::Overtaken {
                term.wal.give_up("a database's record was changed by another");
                return false;
            }
            gc_intent.iter().for_each(|gc_intent| gc_intent.search_at(term.tasks.now()));
        } else {
            is_certain = true;
            spill.map(Spill::named);
            if let Some(gc_intent) = &gc_intent {
                base.image.layers.iter().for_each(|layer| gc_intent.retire(layer));
            }
            if !contents.layers.is_empty() && contents.was_written_once {
                database.pins().account_for_layers();
            }
        }
        term.wal.serials.lock().retire(old.serial);
        database.gate.mark_checkpointed(cut.txid);
        true
    };
    term.databases.evict(&database, None, release).await;
    // Otherwise the next owner's idempotency records will tell.
    is_certain
        .then(|| recall(&idempotency_record))
        .ok_or_else(|| Failure::unknown("The database moved"))
}

/// The idempotency record that a replacement leaves.
pub(crate) fn own_record(replacement: &Replacement, existed: bool) -> IdempotencyRecord {
    // Deleting nothing binds its key too, or a late copy could delete what is made afterwards.
    let reply = if existed || replacement.kind != AdminKind::Delete { DONE } else { WAS_MISSING };
    IdempotencyRecord::new(replacement.key, replacement.request, Bytes::from(reply))
}

/// The release that puts `contents` in the place of a database's `last` state.
pub(crate) async fn replaced(
    term: &Term,
    mut last: DatabaseRecord,
    replacement: &Replacement,
    own: &IdempotencyRecord,
    contents: &Contents,
) -> DatabaseRecord {
    if !last.layers.is_empty() || replacement.kind == AdminKind::Delete && own.reply == DONE {
        GcIntent::note_replacement(term, &last.name);
    }
    if replacement.kind == AdminKind::Delete {
        erase_replies(term, &mut last.idempotency_records).await;
        last.idempotency_records.retain(|_| !broken!(KeysDroppedAtADeletion));
    }
    last.idempotency_records.push(IdempotencyBlock::pack(std::slice::from_ref(own), last.age));
    marker::make_sure(&term.service, &mut last).await;
    DatabaseRecord {
        owner: None,
        revision: last.revision + 1,
        txid: last.txid.next(),
        replaced: last.txid.next(),
        is_void_if_empty: true,
        page_count: contents.page_count,
        layers: contents.layers.clone(),
        pages: contents.pages.clone(),
        borrowed: Vec::new(),
        ..last
    }
}

/// The keys stay, so that a repeat of a request from before the deletion applies nothing.
async fn erase_replies(term: &Term, blocks: &mut [IdempotencyBlock]) {
    for turn in blocks.chunks_mut(BLOCKS_PER_TURN) {
        turn.iter_mut()
            .for_each(|block| block.erase_replies(|it| [DONE, WAS_MISSING].contains(&&*it.reply)));
        term.tasks.yield_now().await;
    }
}

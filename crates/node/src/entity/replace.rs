//! Replacing all of an entity's contents, which is what a deletion, an import and a fork end with.
//!
//! It is one swap: a release that writes other pages in place of the entity's own, as one more
//! transaction. So it is atomic, it ends the epoch and with it every open transaction, and no
//! commit from before it is ever replayed on top. Receipts are carried over, its own among them.

use std::sync::Arc;

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::{EntityRecord, Receipt, ReceiptBlock, Stored};

use super::birth;
use super::checkpoint::swap;
use super::janitor::Errand;
use super::resident::Chore;
use super::spill::Spill;
use crate::fleet::whole::{Answer, Contents, Intent, Purport};
use crate::request::Failure;
use crate::store::{Purpose, Written};
use crate::term::Term;
use crate::world::Instant;

/// The replies in a replacement's receipt. They tell nothing of the data, so no deletion erases them.
const DONE: &[u8] = b"+";
const WAS_MISSING: &[u8] = b"-";
/// Unpacking and packing this many blocks of receipts takes about a millisecond.
const BLOCKS_PER_TURN: usize = 32;

/// What a request is told that finds a receipt under its key.
pub(super) fn recall(intent: &Intent, receipt: &Receipt) -> Answer {
    match &receipt.reply[..] {
        _ if receipt.request != intent.request => Answer::KeyReused,
        WAS_MISSING => Answer::Missing,
        _ => Answer::Done,
    }
}

pub(super) async fn replace(
    term: &Arc<Term>,
    resident: Chore,
    intent: &Intent,
    contents: &Contents,
    deadline: Instant,
) -> Result<Answer, Failure> {
    let has_layers = !resident.image().layers.is_empty();
    let errand = if has_layers { Some(Errand::begin(term, &resident.name).await) } else { None };
    if term.tasks.now() >= deadline {
        return Err(Failure::retry("The request ran out of time"));
    }
    let Some(existed) = resident.close_unless(|exists| exists && intent.purport == Purport::Fork)
    else {
        return Ok(Answer::Exists);
    };
    // Deleting nothing binds its key too, or a late copy could delete what is made afterwards.
    let reply = if existed || intent.purport != Purport::Delete { DONE } else { WAS_MISSING };
    let receipt = Receipt { key: intent.key, request: intent.request, reply: Bytes::from(reply) };
    let mut is_certain = false;
    let release = async {
        let (cut, end_block, _, base) = resident.cut();
        if !broken!(NoGateOnReplacements) {
            resident.gate.pass(cut.txid).await;
        }
        let mut receipts = resident.receipt_blocks(0..end_block);
        if intent.purport == Purport::Delete {
            erase_replies(term, &mut receipts).await;
            receipts.retain(|_| !broken!(KeysDroppedAtADeletion));
        }
        let (old, age) = (&base.image.record, resident.age(term.tasks.now()));
        receipts.push(ReceiptBlock::pack(std::slice::from_ref(&receipt), age));
        let mut record = EntityRecord {
            owner: None,
            revision: old.revision + 1,
            txid: cut.txid.next(),
            replaced: cut.txid.next(),
            age,
            is_void_if_empty: true,
            page_count: contents.page_count,
            layers: contents.layers.clone(),
            pages: contents.pages.clone(),
            receipts,
            ..old.clone()
        };
        birth::make_sure(&term.node, &mut record).await;
        let spill = Spill::write(term, Purpose::Claim, &mut record).await;
        if let Written::Lost(found) = swap(term, Purpose::Claim, &record, base.version).await {
            let found = found.and_then(|object| EntityRecord::decode(&object.bytes).ok());
            if found.is_none_or(|found| found.epoch <= record.epoch) {
                term.resign_in_background("an entity's record was changed by another");
                return false;
            }
            errand.iter().for_each(|errand| errand.search_at(term.tasks.now()));
        } else {
            is_certain = true;
            spill.map(Spill::named);
            if let Some(errand) = &errand {
                base.image.layers.iter().for_each(|layer| layer.retire(errand));
            }
            if !contents.layers.is_empty() && contents.was_written_once {
                resident.visits().account_for_layers();
            }
        }
        term.serials.lock().retire(old.serial);
        resident.gate.mark_checkpointed(cut.txid);
        true
    };
    term.entities.evict(&resident, release).await;
    // Otherwise the next owner's receipts will tell.
    is_certain
        .then(|| recall(intent, &receipt))
        .ok_or_else(|| Failure::unknown("The database moved"))
}

/// The keys stay, so that a repeat of a request from before the deletion applies nothing.
async fn erase_replies(term: &Term, blocks: &mut [ReceiptBlock]) {
    for turn in blocks.chunks_mut(BLOCKS_PER_TURN) {
        turn.iter_mut()
            .for_each(|block| block.erase_replies(|reply| [DONE, WAS_MISSING].contains(&reply)));
        term.tasks.yield_now().await;
    }
}

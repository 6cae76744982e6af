//! The idempotency record that a deletion, an import or a fork leaves.

use bytes::Bytes;
use roost_format::{IdempotencyRecord, RequestKey, TxId};

use super::identity::Identity;
use crate::cluster::admin::{Answer, Replacement};
use crate::request::Failure;

/// The replies in a replacement's idempotency record. They tell nothing of the data, so no deletion erases them.
const DONE: &[u8] = b"+";
const WAS_MISSING: &[u8] = b"-";

/// The idempotency record that a replacement leaves.
pub(crate) fn own_record(replacement: &Replacement, existed: bool) -> IdempotencyRecord {
    // Deleting nothing binds its key too, or a late copy could delete what is made afterwards.
    let reply = if existed || !replacement.kind.is_deletion() { DONE } else { WAS_MISSING };
    Identity::of(replacement).record(Bytes::from(reply))
}

/// What a deletion leaves beside that, so that a wait learns of it even if the name is used again at once.
/// Like any record it outlasts failovers and later replacements for ten minutes, which is longer than any wait.
pub(crate) fn deletion_notice(TxId(txid): TxId) -> IdempotencyRecord {
    IdempotencyRecord::new(RequestKey::of_last_deletion(), txid, Bytes::from("{}"))
}

/// The txid that a [`deletion_notice`] was made for.
pub(crate) fn deleted_at(notice: &IdempotencyRecord) -> TxId {
    TxId(notice.request)
}

/// What a request is told that finds the idempotency record of an earlier copy.
pub(crate) fn recall(idempotency_record: &IdempotencyRecord) -> Answer {
    match &idempotency_record.reply[..] {
        WAS_MISSING => Answer::Missing,
        DONE => idempotency_record.txid.map_or(Answer::Done, Answer::Restored),
        _ => Failure::recorded_in(idempotency_record).map_or(Answer::Done, Answer::Refused),
    }
}

/// The same for a record that may be any request's.
pub(crate) fn recall_if_one(record: &IdempotencyRecord) -> Option<Answer> {
    outlasts_deletion(record).then(|| recall(record))
}

/// Whether a record's reply stays when its database is deleted.
pub(crate) fn outlasts_deletion(record: &IdempotencyRecord) -> bool {
    [DONE, WAS_MISSING].contains(&&*record.reply)
}

//! All that a request commits beside its pages.
//!
//! In format 5 that is one commit, with a record and entries. A commit of format 4 holds one idempotency
//! record and nothing else, so there the rest poses as other records, each in a transaction of its own.
//! This file is the only writer of those.

use bytes::Bytes;
use roost_engine::Caller;
use roost_format::{Annex, Entry, Format, IdempotencyRecord, RequestKey, Shown, TxId};

use crate::replies::UnusedOffs;
use crate::timeline::Timeline;

pub(super) struct Cargo {
    pub record: IdempotencyRecord,
    pub entries: Vec<Entry>,
    /// Only in format 4. No failover keeps the request's own transaction without these.
    pub before: Vec<IdempotencyRecord>,
    pub after: Vec<IdempotencyRecord>,
}

impl Cargo {
    /// `offs` is the new list, if the request of this caller changes it.
    pub fn new(
        timeline: &Timeline,
        record: IdempotencyRecord,
        offs: Option<(&UnusedOffs, Caller)>,
    ) -> Self {
        let mut cargo = Self { record, entries: Vec::new(), before: Vec::new(), after: Vec::new() };
        if offs.is_none() && cargo.record.annex.is_none() || timeline.format() >= Format::V5 {
            cargo.entries.extend(offs.map(|(offs, _)| Entry::UnusedOffs(offs.0.clone())));
            return cargo;
        }
        if let Some((offs, caller)) = offs {
            // A failover may keep only the first of the commits. Either way the caller is then on the
            // list, which may cost it an `ON`, but no row.
            let list = IdempotencyRecord::new(RequestKey::of_unused_offs(), 0, offs.to_format_4());
            if offs.has(caller) { &mut cargo.before } else { &mut cargo.after }.push(list);
        }
        if let Some(Annex { shown: Shown::Older(TxId(txid)), .. }) =
            cargo.record.annex.take().as_deref()
        {
            let key = cargo.record.key.of_older_rows(&cargo.record.reply);
            cargo.before.push(IdempotencyRecord::new(key, *txid, Bytes::from("{}")));
        }
        cargo
    }

    /// The request's own transaction, if the `latest` stays so until then.
    pub fn own_txid(&self, latest: TxId) -> TxId {
        self.before.iter().fold(latest.next(), |txid, _| txid.next())
    }
}

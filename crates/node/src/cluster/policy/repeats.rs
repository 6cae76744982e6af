//! Idempotency records for operators' requests, so that a late copy of "resume" undoes no later suspension.
//!
//! A record is written after its change and before its reply. A copy reads the state that it would
//! change, then looks here, and then swaps. If it found no record, nobody had been answered when it
//! read that state. So its swap fails if the operator has made another change after the answer.

use bytes::Bytes;
use roost_format::{OperatorReplies, OperatorReply, Stored, keys};
use roost_protocol::rules::MAX_RULES;
use serde::Serialize;

use super::Policy;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Written;
use crate::world::Condition;

/// Far longer than the ten minutes that are promised, since it goes by wall clocks.
const KEPT_S: u64 = 24 * 3600;

/// The ids of the crashes that were lifted, or why the request was refused.
pub(super) type Outcome = Result<Vec<String>, String>;

/// A key together with what it asked for, if the request has a key.
#[derive(Clone, Copy)]
pub(super) struct Request(Option<[u8; 16]>);

impl Request {
    pub fn new(key: Option<&str>, what: &impl Serialize) -> Self {
        Self(key.map(|key| {
            let bytes = postcard::to_stdvec(&(key, what)).expect("writing to memory cannot fail");
            *blake3::hash(&bytes).as_bytes().first_chunk().expect("32 bytes")
        }))
    }
}

impl Policy {
    /// It takes as long without a key. Otherwise a thief's keyless edits would win every race
    /// against the revocation of its token.
    pub(super) async fn recall(&self, Request(request): Request) -> Option<Outcome> {
        let (OperatorReplies(replies), _) = self.read_replies().await;
        replies.into_iter().find(|it| Some(it.request) == request).map(|it| it.outcome)
    }

    /// Returns what the operator is to be told, which is another copy's outcome if that was first.
    pub(super) async fn record(&self, Request(request): Request, outcome: Outcome) -> Outcome {
        let Some(request) = request else { return outcome };
        loop {
            let (OperatorReplies(mut replies), when) = self.read_replies().await;
            if let Some(first) = replies.iter().find(|it| it.request == request) {
                return first.outcome.clone();
            }
            let at_s = self.cluster.tasks.wall_clock().as_secs();
            replies.truncate(MAX_RULES - 1);
            replies.insert(0, OperatorReply { request, at_s, outcome: outcome.clone() });
            let bytes = OperatorReplies(replies).encode();
            let write =
                self.cluster.store.write(Purpose::Lease, keys::OPERATOR_REPLIES, bytes, when);
            if let Written::Won(_) = write.await {
                return outcome;
            }
        }
    }

    /// Damage here must not keep an operator from revoking a token.
    async fn read_replies(&self) -> (OperatorReplies, Condition) {
        let (store, key) = (&self.cluster.store, keys::OPERATOR_REPLIES);
        let check = |bytes: &Bytes| OperatorReplies::decode(bytes);
        let Some((object, replies)) = store.get_checked(Purpose::Lease, key, None, check).await
        else {
            return (OperatorReplies::default(), Condition::Absent);
        };
        let mut replies = replies.unwrap_or_else(|damage| {
            let consequence = "a repeat of an operator's earlier request would apply again";
            store.report_damage(&Damaged::at(key)(damage), consequence);
            OperatorReplies::default()
        });
        let now_s = self.cluster.tasks.wall_clock().as_secs();
        replies.0.retain(|it| now_s.saturating_sub(it.at_s) < KEPT_S);
        (replies, Condition::of(Some(object)))
    }
}

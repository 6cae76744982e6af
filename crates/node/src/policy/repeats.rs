//! Idempotency records for operators' requests, so that a late copy of "resume" undoes no later suspension.
//!
//! A change and its record are in two objects, so an editor first writes its *intent* here: which
//! revision it is about to swap in, and a hash of those rules. And whoever replaces a revision first
//! settles the intents up to it: one whose hash matches has won, and becomes a record. So the fate of a
//! request can always be told, though its node died between the two writes. Refusals are recorded by
//! the same compare-and-swap as intents, so no copy applies beside one that is refused.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use roost_engine::Caller;
use roost_format::{EditIntent, OperatorReplies, OperatorReply, Rules, Stored, Tenant, keys};
use roost_protocol::rules::MAX_RULES;
use serde::Serialize;

use super::{ANSWER_LIMIT, Policy};
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::storage::store::Written;
use crate::world::Condition;

/// Far longer than the ten minutes that are promised, since it goes by wall clocks.
const KEPT_S: u64 = 24 * 3600;

/// The ids of the crashes that are lifted, or why the request was refused.
pub(super) type Outcome = Result<Vec<String>, String>;

/// A key together with what it asked for, if the request has a key.
#[derive(Clone, Copy)]
pub(super) struct Request(Option<[u8; 16]>);

impl Request {
    /// Only the first line of [a key](crate::Request::idempotency_key) counts, as in earlier builds' records.
    pub fn new(key: Option<&str>, what: &impl Serialize) -> Self {
        let key = key.and_then(|text| text.split('\n').next());
        Self(key.map(|key| hash(&(key, what))))
    }
}

fn hash(what: &impl Serialize) -> [u8; 16] {
    let bytes = postcard::to_stdvec(what).expect("writing to memory cannot fail");
    *blake3::hash(&bytes).as_bytes().first_chunk().expect("32 bytes")
}

/// The object as it was read, with the changes that are to be swapped in.
pub(super) struct Records {
    stored: OperatorReplies,
    when: Condition,
    /// For new records: the later of this node's time and the bucket's. A date that is late only keeps one longer.
    now_s: u64,
    /// A time that both clocks say has passed. Records and revocations expire by this, or a node whose clock
    /// is ahead would drop live ones for the whole fleet.
    pub passed: Duration,
}

impl Records {
    pub fn outcome(&self, Request(request): Request) -> Option<Outcome> {
        let found = self.stored.replies.iter().find(|it| Some(it.request) == request);
        found.map(|it| it.outcome.clone())
    }

    pub fn add(&mut self, request: Request, outcome: Outcome) {
        let (Request(Some(request)), None) = (request, self.outcome(request)) else { return };
        let (replies, at_s) = (&mut self.stored.replies, self.now_s);
        replies.retain(|it| self.passed.as_secs().saturating_sub(it.at_s) < KEPT_S);
        replies.truncate(MAX_RULES - 1);
        replies.insert(0, OperatorReply { request, at_s, outcome });
    }

    pub fn intend(&mut self, Request(request): Request, next: &Rules) {
        let Some(request) = request else { return };
        let intent = EditIntent { request, revision: next.revision, rules: hash(next) };
        if !self.stored.intents.contains(&intent) {
            self.stored.intents.push(intent);
        }
    }

    pub fn has_intent(&self, Request(request): Request) -> bool {
        self.stored.intents.iter().any(|it| Some(it.request) == request)
    }

    /// An intent for an older revision has lost, or the editor of the next would have settled it.
    pub fn settle(&mut self, current: &Rules) {
        let due = self.stored.intents.extract_if(.., |it| it.revision <= current.revision);
        let (due, winner) = (Vec::from_iter(due), hash(current));
        for won in due.into_iter().filter(|it| it.rules == winner) {
            self.add(Request(Some(won.request)), Ok(Vec::new()));
        }
    }
}

impl Policy {
    /// Returns what the operator is to be told, which is another copy's outcome if that was first.
    /// It fails if the operator is being stopped, since a revocation needs this object too.
    pub(super) async fn record(
        &self,
        request: Request,
        outcome: Outcome,
        by: Caller,
        tenant: Option<&Tenant>,
    ) -> Result<Outcome, Failure> {
        while request.0.is_some() {
            let mut records = self.read_records().await;
            if let Some(first) = records.outcome(request) {
                return Ok(first);
            }
            self.authorize(by, tenant)?;
            self.give_way(None, by.sender)?;
            records.stored.intents.retain(|it| Some(it.request) != request.0);
            records.add(request, outcome.clone());
            if self.swap_records(records).await {
                break;
            }
        }
        Ok(outcome)
    }

    pub(super) async fn swap_records(&self, Records { stored, when, .. }: Records) -> bool {
        let (store, key) = (&self.cluster.store, keys::OPERATOR_REPLIES);
        if matches!(when, Condition::Absent) && stored == OperatorReplies::default() {
            return true;
        }
        matches!(store.write(Purpose::Lease, key, stored.encode(), when).await, Written::Won(_))
    }

    /// Damage here must not keep an operator from revoking a token.
    pub(super) async fn read_records(&self) -> Records {
        let (store, key) = (&self.cluster.store, keys::OPERATOR_REPLIES);
        let check = |bytes: &Bytes| OperatorReplies::decode(bytes);
        let read = store.get_checked(Purpose::Lease, key, None, check);
        let (found, buckets_time) = join(read, self.time_at_the_bucket()).await;
        let (object, decoded) = found.unzip();
        let stored = decoded.transpose().unwrap_or_else(|damage| {
            let consequence = "a repeat of an operator's earlier request would apply again";
            store.report_damage(&Damaged::at(key)(damage), consequence);
            None
        });
        let (ours, theirs) = (self.cluster.tasks.wall_clock(), buckets_time.unwrap_or_default());
        let (now_s, passed) = (ours.max(theirs).as_secs(), ours.min(theirs));
        Records { stored: stored.unwrap_or_default(), when: Condition::of(object), now_s, passed }
    }

    /// The date on this node's term's record, which it renews every few seconds. `None` if that cannot be had
    /// soon. A store that dates no object leaves only this node's clock.
    async fn time_at_the_bucket(&self) -> Option<Duration> {
        let (cluster, tasks) = (&self.cluster, &self.cluster.tasks);
        let key = keys::term(cluster.identities.own()?);
        let record = tasks.within(ANSWER_LIMIT, cluster.store.get(Purpose::Lease, &key, None));
        Some(record.await??.date.unwrap_or_else(|| tasks.wall_clock()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_known_by_the_same_hash_as_in_builds_that_had_no_former_keys() {
        let Request(request) = Request::new(Some("caller/key\nformer/key"), &7);
        assert_eq!(request, Some(hash(&("caller/key", 7))));
    }
}

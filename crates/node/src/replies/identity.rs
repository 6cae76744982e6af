//! What makes a request a repeat of the one that left an idempotency record.

use bytes::Bytes;
use roost_format::{IdempotencyRecord, KeyScope, RequestKey};

use crate::cluster::admin::Replacement;
use crate::request::Failure;

/// The same for all copies of one request.
#[derive(Clone, Copy)]
pub(crate) struct Identity {
    pub key: RequestKey,
    /// As every release computes it, so that a repeat survives a deploy and a rollback.
    pub hash: u64,
    pub scope: Option<KeyScope>,
}

impl Identity {
    pub fn of(&Replacement { key, request, caller, .. }: &Replacement) -> Self {
        Self { key, hash: request, scope: caller.key_scope().filter(|_| !key.is_made_up()) }
    }

    /// One release stored this in place of the hash and the scope.
    pub fn marked_hash(self) -> u64 {
        self.hash ^ self.scope.map_or(0, KeyScope::mark)
    }

    /// A record with no scope may be an earlier release's, of this very request. One that a
    /// settlement has left speaks for whatever request has its key.
    pub fn has_left(self, record: &IdempotencyRecord) -> bool {
        record.refusal().is_some_and(|(code, _)| code == Failure::CANCELLED)
            || [self.hash, self.marked_hash()].contains(&record.request)
                && self.scope.zip(record.scope()).is_none_or(|(own, found)| own.may_be(found))
    }

    pub fn record(self, reply: Bytes) -> IdempotencyRecord {
        IdempotencyRecord::new(self.key, self.hash, reply).of_scope(self.scope)
    }

    /// `None` unless the `failure` is final.
    pub fn record_of_refusal(self, failure: &Failure) -> Option<IdempotencyRecord> {
        Some(failure.record(self.key, self.hash)?.of_scope(self.scope))
    }

    /// Under which its refusal is kept, if another request has its key.
    pub fn as_reuse(self) -> Self {
        let hash = self.marked_hash();
        Self { key: self.key.of_reuse(hash), hash, scope: None }
    }

    /// The same, if the two differ only in that one's token is for a database and the other's for its name
    /// as a prefix. They have one hash, so under [`Self::as_reuse`] the first's repeats would be refused too.
    pub fn as_namesakes_reuse(self) -> Option<Self> {
        let (has_prefix, reuse) = (self.scope?.has_prefix()?, self.as_reuse());
        Some(Self { key: reuse.key.of_reuse(has_prefix.into()), ..reuse })
    }

    /// Under which its refusal is kept, given the `record` of the other request that has its key.
    pub fn as_reuse_of(self, record: &IdempotencyRecord) -> Self {
        let is_namesake =
            Self { scope: self.scope.map(KeyScope::roughly), ..self }.has_left(record);
        self.as_namesakes_reuse().filter(|_| is_namesake).unwrap_or_else(|| self.as_reuse())
    }
}

//! What a database remembers of a request, so that a repeat gets the first reply and applies nothing.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::compress::{compress, decompress, stated_len};
use crate::{Damage, GrantId, ReplyPlace, TxId};

/// The longest reply that an idempotency record holds.
pub const MAX_REPLY_BYTES: usize = 40 << 20;
/// A block is a few small idempotency records, and a last one of any size.
const MAX_BLOCK_BYTES: usize = MAX_REPLY_BYTES + (64 << 10);

/// No other reply begins with this.
const REFUSAL_MARK: &str = "!";

/// How long a database has been awake over its whole life, by the slower of its owner's clock and the store's.
///
/// Idempotency records expire by this and not by the wall clock, so no clock that jumps can end one early.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age(pub Duration);

/// A hash of an idempotency key. Its lowest bit says whether a node made the key up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestKey(pub [u8; 16]);

impl RequestKey {
    /// One that the client can send again.
    pub fn of_client(hash: [u8; 16]) -> Self {
        Self((u128::from_le_bytes(hash) & !1).to_le_bytes())
    }

    /// One that only the node which took the request knows, for its own retries.
    pub fn made_up(random: [u8; 16]) -> Self {
        Self((u128::from_le_bytes(random) | 1).to_le_bytes())
    }

    /// Before format 5, of the record whose reply lists the callers that have left foreign keys off.
    pub fn of_unused_offs() -> Self {
        Self::of_client(*b"foreign_keys=OFF")
    }

    /// Of the record that has the txid of the name's last deletion in the place of a request's hash.
    pub fn of_last_deletion() -> Self {
        Self::of_client(*b"the last delete ")
    }

    /// Keeps the refusal of a request that came while another had this key.
    pub fn of_reuse(self, request: u64) -> Self {
        Self::of_client(xxhash_rust::xxh3::xxh3_128_with_seed(&self.0, request).to_le_bytes())
    }

    /// Before format 5, of the record that says which transaction `reply` shows, if that is older than its own commit.
    pub fn of_older_rows(self, reply: &[u8]) -> Self {
        self.of_reuse(xxhash_rust::xxh3::xxh3_64(reply))
    }

    /// Of the record that says that this key's request was a step of a transaction. Only a settlement looks for it.
    pub fn of_step(self) -> Self {
        self.of_reuse(u64::from_le_bytes(*b"a step  "))
    }

    /// The same key, for a client that has shown it to be newer than `stamp`.
    #[must_use]
    pub fn stamped(mut self, stamp: u32) -> Self {
        self.0[12..].copy_from_slice(&stamp.to_le_bytes());
        self
    }

    /// As good as random, unless it has been [stamped](Self::stamped).
    pub fn stamp(self) -> u32 {
        (u128::from_le_bytes(self.0) >> 96) as u32
    }

    pub fn is_made_up(self) -> bool {
        self.fingerprint() & 1 == 1
    }

    /// Enough of the key to find its idempotency record by.
    pub fn fingerprint(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

/// A step of an interactive transaction, which only one request can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub stream: u64,
    pub sequence: u64,
}

impl Step {
    /// Stands in for the key of a client that sends none.
    pub fn key(self) -> RequestKey {
        self.hash(&self.sequence.to_le_bytes())
    }

    /// Finds the latest record of any step of the stream, whatever key that was sent with.
    pub fn stream_key(self) -> RequestKey {
        self.hash(&[])
    }

    fn hash(self, bytes: &[u8]) -> RequestKey {
        let hash = xxhash_rust::xxh3::xxh3_128_with_seed(bytes, self.stream);
        RequestKey::of_client(hash.to_le_bytes())
    }
}

/// The kind of token that sent a request, if it named neither a subject nor a tenant. Every kind can
/// have the database pay, so the hashes of their requests can be the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyScope {
    Admin,
    /// One of the next two. Format 4 does not say which.
    Named,
    Database,
    Prefix,
}

impl KeyScope {
    /// A request that has a scope takes no step, so its record holds the scope as a step of stream zero.
    /// Streams are numbered at random, so every release carries such a step along, and none looks for it.
    fn as_step(self) -> Step {
        Step { stream: 0, sequence: u64::from(self != Self::Admin) }
    }

    /// Of a token that is not an admin's.
    pub fn named(has_prefix: Option<bool>) -> Self {
        has_prefix.map_or(Self::Named, |it| if it { Self::Prefix } else { Self::Database })
    }

    /// Undoes [`Self::named`].
    pub fn has_prefix(self) -> Option<bool> {
        matches!(self, Self::Database | Self::Prefix).then_some(self == Self::Prefix)
    }

    /// As format 4 stores it.
    #[must_use]
    pub fn roughly(self) -> Self {
        if self == Self::Admin { self } else { Self::Named }
    }

    pub fn may_be(self, other: Self) -> bool {
        self == other || self == other.roughly() || self.roughly() == other
    }

    /// What is XORed into a request's hash wherever no record's scope can tell an admin from the others.
    pub fn mark(self) -> u64 {
        if self == Self::Admin { xxhash_rust::xxh3::xxh3_64(b"admin") } else { 0 }
    }
}

/// What format 5 adds to an idempotency record. Most have none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annex {
    /// The request took a lease, and was given this.
    pub grant: Option<GrantId>,
    pub shown: Shown,
    /// Its [scope's](KeyScope::has_prefix).
    pub has_prefix: Option<bool>,
}

/// Which transaction a recorded reply names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shown {
    #[default]
    ItsOwn,
    /// It changed no page, and others had committed since it read.
    Older(TxId),
    /// It changed no page, and its transaction was lost.
    Nothing,
}

impl Shown {
    /// `own` is the commit that the reply's record is in.
    pub fn txid(self, own: Option<TxId>) -> Option<TxId> {
        match self {
            Self::ItsOwn => own,
            Self::Older(txid) => Some(txid),
            Self::Nothing => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyRecord {
    pub key: RequestKey,
    /// A hash of the request, to notice another one under the same key.
    pub request: u64,
    /// Empty once the database has been deleted, or if the key was made up and nobody can still want it.
    pub reply: Bytes,
    pub step: Option<Step>,
    /// The commit that it is in. A [block](IdempotencyBlock) keeps these after its records, where earlier
    /// builds do not look, so it is `None` if such a build packed the block.
    #[serde(skip)]
    pub txid: Option<TxId>,
    /// A block and a commit both keep this after all that format 4 has.
    #[serde(skip)]
    pub annex: Option<Box<Annex>>,
}

impl IdempotencyRecord {
    pub fn new(key: RequestKey, request: u64, reply: Bytes) -> Self {
        Self { key, request, reply, step: None, txid: None, annex: None }
    }

    pub fn annex(&self) -> Annex {
        self.annex.as_deref().copied().unwrap_or_default()
    }

    #[must_use]
    pub fn with_annex(self, annex: Annex) -> Self {
        Self { annex: (annex != Annex::default()).then(|| Box::new(annex)), ..self }
    }

    #[must_use]
    pub fn of_step(self, step: Option<Step>) -> Self {
        Self { step: step.or(self.step), ..self }
    }

    #[must_use]
    pub fn of_commit(self, txid: TxId) -> Self {
        Self { txid: Some(txid), ..self }
    }

    /// Of a request that was refused for good, with an error's code and message.
    pub fn of_refusal(key: RequestKey, request: u64, code: &str, message: &str) -> Self {
        Self::new(key, request, format!("{REFUSAL_MARK}{code} {message}").into())
    }

    /// Undoes [`Self::of_refusal`].
    pub fn refusal(&self) -> Option<(&str, &str)> {
        str::from_utf8(self.reply.strip_prefix(REFUSAL_MARK.as_bytes())?).ok()?.split_once(' ')
    }

    #[must_use]
    pub fn of_scope(self, scope: Option<KeyScope>) -> Self {
        let annex = Annex { has_prefix: scope.and_then(KeyScope::has_prefix), ..self.annex() };
        Self { step: self.step.or(scope.map(KeyScope::as_step)), ..self }.with_annex(annex)
    }

    /// `None` if its request had none, or if an earlier release wrote it.
    pub fn scope(&self) -> Option<KeyScope> {
        [KeyScope::Admin, KeyScope::named(self.annex().has_prefix)]
            .into_iter()
            .find(|it| self.step == Some(it.as_step()))
    }

    /// Its step's key finds it too, but only in a block that has been found by another of its keys.
    pub fn is_found_by(&self, key: RequestKey) -> bool {
        self.keys().chain(self.step.map(Step::key)).any(|it| it == key)
    }

    /// All that an index finds it by.
    pub fn keys(&self) -> impl Iterator<Item = RequestKey> {
        let step = self.step.filter(|_| self.scope().is_none());
        [self.key].into_iter().chain(step.map(Step::stream_key))
    }
}

/// To store a block from a key table in the place of its whole would lose its replies.
pub(crate) fn assert_whole(blocks: &[IdempotencyBlock]) {
    assert!(blocks.iter().all(|block| block.replies_at.is_none()), "a block lacks its replies");
}

/// Idempotency records compressed together, which makes similar replies almost free.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyBlock {
    pub newest: Age,
    pub fingerprints: Vec<u64>,
    packed: Bytes,
    /// `Some` if this came from a layer's key table, and so lacks its large replies. It must be made
    /// whole, or give those up, before it is stored again.
    #[serde(skip)]
    pub replies_at: Option<ReplyPlace>,
}

impl IdempotencyBlock {
    pub fn pack(idempotency_records: &[IdempotencyRecord], newest: Age) -> Self {
        let txids = Vec::from_iter(idempotency_records.iter().map(|record| record.txid));
        let annexes = Vec::from_iter(idempotency_records.iter().map(|it| it.annex.as_deref()));
        let plain = if annexes.iter().any(Option::is_some) {
            postcard::to_stdvec(&(idempotency_records, txids, annexes))
        } else if txids.iter().any(Option::is_some) {
            postcard::to_stdvec(&(idempotency_records, txids))
        } else {
            postcard::to_stdvec(idempotency_records)
        };
        let plain = plain.expect("writing to memory cannot fail");
        assert!(plain.len() <= MAX_BLOCK_BYTES, "no successor would read so large a block");
        let keys = idempotency_records.iter().flat_map(IdempotencyRecord::keys);
        let fingerprints = keys.map(RequestKey::fingerprint).collect();
        let packed = Bytes::copy_from_slice(&compress(&plain));
        Self { newest, fingerprints, packed, replies_at: None }
    }

    pub fn unpack(&self) -> Result<Vec<IdempotencyRecord>, Damage> {
        let plain = self.plain()?;
        let (mut records, rest): (Vec<IdempotencyRecord>, _) =
            postcard::take_from_bytes(&plain).map_err(|_| Damage::Malformed)?;
        let (txids, rest): (Vec<_>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
        records.iter_mut().zip(txids).for_each(|(record, txid)| record.txid = txid);
        let annexes: Vec<_> = postcard::from_bytes(rest).unwrap_or_default();
        records.iter_mut().zip(annexes).for_each(|(record, annex)| record.annex = annex);
        Ok(records)
    }

    pub(crate) fn plain(&self) -> Result<Vec<u8>, Damage> {
        decompress(&self.packed, MAX_BLOCK_BYTES)
    }

    /// The latest record that `key` finds.
    pub fn find(&self, key: RequestKey) -> Result<Option<IdempotencyRecord>, Damage> {
        Ok(self.unpack()?.into_iter().rfind(|record| record.is_found_by(key)))
    }

    /// How large it is unpacked, if it is intact.
    pub fn plain_bytes(&self) -> usize {
        stated_len(&self.packed).map_or(0, |bytes| bytes.min(MAX_BLOCK_BYTES))
    }

    /// Empties every reply that is not to be kept, but no refusal: an empty reply says that its
    /// request was executed. A block that is damaged stays so, with nothing in it.
    pub fn erase_replies(&mut self, is_kept: impl Fn(&IdempotencyRecord) -> bool) {
        self.replies_at = None;
        let Ok(mut idempotency_records) = self.unpack() else { return self.packed.clear() };
        idempotency_records
            .iter_mut()
            .filter(|idempotency_record| {
                idempotency_record.refusal().is_none() && !is_kept(idempotency_record)
            })
            .for_each(|r| r.reply.clear());
        *self = Self::pack(&idempotency_records, self.newest);
    }

    pub fn has_only_made_up_keys(&self) -> bool {
        self.fingerprints.iter().all(|fingerprint| fingerprint & 1 == 1)
    }

    pub fn has_made_up_keys(&self) -> bool {
        self.fingerprints.iter().any(|fingerprint| fingerprint & 1 == 1)
    }

    pub fn stored_bytes(&self) -> usize {
        self.packed.len() + size_of_val(&self.fingerprints[..])
    }
}

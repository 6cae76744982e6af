//! A commit as it travels through segments and packs.
//!
//! ```text
//! checksum: u32 | length of body: u32 | txid: u64 | body: a compressed `Commit`
//! ```
//!
//! The checksum also covers the database's name and epoch, so damage to an object that many databases
//! share stops only those whose commits it touches.
//!
//! From format 4 on the body is encrypted, under a [key of its database's](CommitCipher). The checksum is of
//! the bytes as they are stored, so whoever packs, seals or mends a log needs no key.
//!
//! ```text
//! body: fe ff ff ff | length before compression: u32 | salt: u64 | the compressed `Commit`, encrypted
//! ```
//!
//! A large commit travels as a pointer, with the same header. Its own bytes are in
//! [overflow objects](Overflow):
//!
//! ```text
//! checksum: u32 | length of body: u32 | txid: u64 | body: ff ff ff ff | first object: u64 | bytes: u32
//! ```

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::cipher::Cipher;
use crate::compress::{REPLY_WORDS, compress_quickly, decompress_either, stated_len};
use crate::{
    Age, Damage, DatabaseName, Entry, Epoch, IdempotencyRecord, MAX_CHANGES_BYTES, MAX_REPLY_BYTES,
    Secret, TAG_BYTES, Timestamp, TxId,
};

const HEADER_BYTES: usize = 16;
/// The most that a [`Commit`]'s other fields, its lengths and its stamp take.
const OVERHEAD_BYTES: usize = 108;
/// The most that a commit's entries and its record's annex take.
pub const MAX_ENTRY_BYTES: usize = 64 << 10;
const MAX_PLAIN_BYTES: usize =
    MAX_CHANGES_BYTES + MAX_REPLY_BYTES + OVERHEAD_BYTES + MAX_ENTRY_BYTES;
/// No compressed commit begins with this.
const POINTER_MARK: [u8; 4] = [0xff; 4];
/// Nor with this.
const ENCRYPTED_MARK: [u8; 4] = [0xfe, 0xff, 0xff, 0xff];
/// The mark, the length and the salt.
const PREAMBLE_BYTES: usize = 16;

/// Encrypts the commits of one ownership of a database, each with its `txid` as the nonce.
///
/// Its key comes from the life's key, the epoch and a random salt. So no nonce is used twice under it,
/// even if a record is put back, or a copy of the bucket is served beside the original.
pub struct CommitCipher {
    salt: u64,
    cipher: Cipher,
}

impl CommitCipher {
    pub fn new(life_key: &Secret, epoch: Epoch, salt: u64) -> Self {
        let input = [epoch.0.to_le_bytes(), salt.to_le_bytes()];
        let key = blake3::keyed_hash(&life_key.0, input.as_flattened());
        Self { salt, cipher: Cipher::new(&Secret(key.into())) }
    }
}

/// All that one request committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub age: Age,
    pub idempotency_record: IdempotencyRecord,
    /// The bytes of a [`Changes`](crate::Changes).
    pub changes: Bytes,
    /// Only in format 5, where they follow the stamp.
    #[serde(skip)]
    pub entries: Vec<Entry>,
}

/// What format 4 adds to a commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub at: Timestamp,
    /// Its owner keeps history, so whoever replays it does too.
    pub is_kept: bool,
}

impl Stamp {
    /// The last time at which the database was without this commit.
    pub fn before(self) -> Timestamp {
        self.at - Timestamp::TICK
    }
}

/// A commit and any stamp of its, compressed. A log and a run both hold this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedCommit(Bytes);

impl PackedCommit {
    pub fn unpack(&self) -> Result<(Commit, Option<Stamp>), Damage> {
        let plain = Bytes::from(decompress_either(&self.0, MAX_PLAIN_BYTES)?);
        // The fields of a `Commit`. Its changes can be tens of megabytes, so they are not copied.
        let ((age, idempotency_record, changes), rest): ((_, _, &[u8]), _) =
            postcard::take_from_bytes(&plain).or(Err(Damage::Malformed))?;
        let mut commit = Commit::new(age, idempotency_record, plain.slice_ref(changes));
        let (stamp, rest) = postcard::take_from_bytes(rest).ok().unzip();
        if let Some(rest @ [_, ..]) = rest {
            (commit.entries, commit.idempotency_record.annex) =
                postcard::from_bytes(rest).or(Err(Damage::Malformed))?;
        }
        commit.is_within_bounds().then_some((commit, stamp)).ok_or(Damage::Malformed)
    }

    /// Whether it is known to change no page, as one that only binds a key to a refusal does.
    pub(crate) fn changes_nothing(&self) -> bool {
        const WORTH_A_LOOK_BYTES: usize = 64 << 10;
        self.plain_bytes() <= WORTH_A_LOOK_BYTES
            && self
                .unpack()
                .is_ok_and(|(commit, _)| crate::Changes::from_bytes(commit.changes).is_empty())
    }

    /// For a history, which needs no replies. A large one would let a tenant store what no quota counts.
    pub(crate) fn without_a_large_reply(self) -> Self {
        const LARGE_BYTES: usize = 8 << 10;
        match (self.stored_bytes() > LARGE_BYTES).then(|| self.unpack()) {
            Some(Ok((mut commit, stamp)))
                if commit.idempotency_record.reply.len() > LARGE_BYTES =>
            {
                commit.idempotency_record.reply.clear();
                commit.pack(stamp)
            }
            _ => self,
        }
    }

    /// How large it is before compression, if it is intact.
    pub fn plain_bytes(&self) -> usize {
        stated_len(&self.0).map_or(0, |bytes| bytes.min(MAX_PLAIN_BYTES))
    }

    pub fn stored_bytes(&self) -> usize {
        self.0.len()
    }
}

impl Commit {
    /// One with no entries.
    pub fn new(age: Age, idempotency_record: IdempotencyRecord, changes: Bytes) -> Self {
        Self { age, idempotency_record, changes, entries: Vec::new() }
    }

    pub fn pack(&self, stamp: Option<Stamp>) -> PackedCommit {
        assert!(self.is_within_bounds(), "no successor would read so large a commit");
        let expected = self.changes.len() + self.idempotency_record.reply.len() + OVERHEAD_BYTES;
        let (room, annex) = (Vec::with_capacity(expected), &self.idempotency_record.annex);
        let (plain, words) = match stamp {
            Some(stamp) if self.entries.is_empty() && annex.is_none() => {
                (postcard::to_io(&(self, stamp), room), REPLY_WORDS)
            }
            Some(stamp) => {
                (postcard::to_io(&(self, stamp, &self.entries, annex), room), REPLY_WORDS)
            }
            None => (postcard::to_io(self, room), &[][..]),
        };
        PackedCommit(compress_quickly(&plain.expect("writing to memory cannot fail"), words).into())
    }

    pub(crate) fn is_within_bounds(&self) -> bool {
        self.changes.len() <= MAX_CHANGES_BYTES
            && self.idempotency_record.reply.len() <= MAX_REPLY_BYTES
    }
}

/// Where a large commit is kept, outside the log: in consecutive objects under its term's
/// `overflow/` prefix, which together hold the commit just as a segment would.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overflow {
    first: u64,
    bytes: u32,
}

impl Overflow {
    /// The size of every object of a commit but its last.
    pub const OBJECT_BYTES: usize = 4 << 20;

    /// Of all its objects together.
    pub fn bytes(self) -> u64 {
        self.bytes.into()
    }

    /// The objects' numbers, in order.
    pub fn objects(self) -> Range<u64> {
        let count = u64::from(self.bytes).div_ceil(Self::OBJECT_BYTES as u64);
        self.first..self.first.saturating_add(count)
    }
}

/// A commit, compressed once and from then on only copied; or a pointer to one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    pub name: DatabaseName,
    pub epoch: Epoch,
    pub txid: TxId,
    frame: Bytes,
}

impl LogRecord {
    /// The `txid` of a [note](Self::note), which no commit has.
    pub const NOTE: TxId = TxId(0);

    /// A plain one.
    pub fn new(name: DatabaseName, epoch: Epoch, txid: TxId, commit: &Commit) -> Self {
        Self::under(None, name, epoch, txid, &commit.pack(None))
    }

    /// `cipher` is that of `epoch`, if the database has a life.
    pub fn under(
        cipher: Option<&CommitCipher>,
        name: DatabaseName,
        epoch: Epoch,
        txid: TxId,
        commit @ PackedCommit(compressed): &PackedCommit,
    ) -> Self {
        let Some(CommitCipher { salt, cipher }) = cipher else {
            return Self::framed(name, epoch, txid, compressed);
        };
        Self::framing(name, epoch, txid, PREAMBLE_BYTES + compressed.len() + TAG_BYTES, |frame| {
            frame.put_slice(&ENCRYPTED_MARK);
            frame.put_u32_le(commit.plain_bytes() as u32);
            frame.put_u64_le(*salt);
            cipher.encrypt(txid.0, compressed, frame);
        })
    }

    pub(crate) fn framed(name: DatabaseName, epoch: Epoch, txid: TxId, body: &[u8]) -> Self {
        Self::framing(name, epoch, txid, body.len(), |frame| frame.put_slice(body))
    }

    fn framing(
        name: DatabaseName,
        epoch: Epoch,
        txid: TxId,
        body_bytes: usize,
        put_body: impl FnOnce(&mut Vec<u8>),
    ) -> Self {
        let mut frame = Vec::with_capacity(HEADER_BYTES + body_bytes);
        frame.put_u32_le(0);
        frame.put_u32_le(body_bytes.try_into().expect("a transaction's size is limited"));
        frame.put_u64_le(txid.0);
        put_body(&mut frame);
        let checksum = checksum(&name, epoch, &frame);
        frame[..4].copy_from_slice(&checksum);
        Self { name, epoch, txid, frame: frame.into() }
    }

    /// Takes the first record off the front of `bytes`.
    pub(crate) fn take(
        name: &DatabaseName,
        epoch: Epoch,
        bytes: &mut Bytes,
    ) -> Result<Self, Damage> {
        let mut after_checksum = bytes.get(4..HEADER_BYTES).ok_or(Damage::Malformed)?;
        let len = HEADER_BYTES + after_checksum.get_u32_le() as usize;
        let txid = after_checksum.get_u64_le();
        let frame = bytes.get(..len).ok_or(Damage::Malformed)?;
        if frame[..4] != checksum(name, epoch, frame) {
            return Err(Damage::Checksum);
        }
        Ok(Self { name: name.clone(), epoch, txid: TxId(txid), frame: bytes.split_to(len) })
    }

    /// A pointer to this commit, and what to write to the overflow objects from number `first` on.
    pub fn split(&self, first: u64) -> (Self, Vec<Bytes>) {
        let bytes = u32::try_from(self.frame.len()).expect("a transaction's size is limited");
        let body = [&POINTER_MARK[..], &first.to_le_bytes(), &bytes.to_le_bytes()].concat();
        let objects = self.frame.chunks(Overflow::OBJECT_BYTES).map(|it| self.frame.slice_ref(it));
        (Self::framed(self.name.clone(), self.epoch, self.txid, &body), objects.collect())
    }

    /// What this points to, if it is a pointer.
    pub fn overflow(&self) -> Option<Overflow> {
        let mut body = self.frame[HEADER_BYTES..].strip_prefix(&POINTER_MARK)?;
        Some(Overflow { first: body.try_get_u64_le().ok()?, bytes: body.try_get_u32_le().ok()? })
    }

    /// Undoes [`Self::split`]: the commit that this points to, from the contents of its objects.
    pub fn join(&self, objects: &[Bytes]) -> Result<Self, Damage> {
        let whole = Self::take(&self.name, self.epoch, &mut objects.concat().into())?;
        if whole.txid == self.txid { Ok(whole) } else { Err(Damage::Misplaced) }
    }

    /// Of a plain one.
    pub fn commit(&self) -> Result<Commit, Damage> {
        self.commit_under(None)
    }

    /// A pointer must be [joined](Self::join) with its objects first. A commit of another life is
    /// misplaced, so a name that has been given up can never be continued from an old log.
    pub fn commit_under(&self, life_key: Option<&Secret>) -> Result<Commit, Damage> {
        Ok(self.packed_under(life_key)?.unpack()?.0)
    }

    /// The same, decrypted and no more.
    pub fn packed_under(&self, life_key: Option<&Secret>) -> Result<PackedCommit, Damage> {
        Ok(PackedCommit(match self.encrypted() {
            None => self.frame.slice(HEADER_BYTES..),
            Some((_, salt, stored)) => {
                let cipher = life_key.map(|key| CommitCipher::new(key, self.epoch, salt).cipher);
                let compressed = cipher.and_then(|it| it.decrypt(self.txid.0, stored).ok());
                compressed.ok_or(Damage::Misplaced)?.into()
            }
        }))
    }

    pub fn is_encrypted(&self) -> bool {
        self.encrypted().is_some()
    }

    /// Its length before compression, its salt, and the rest.
    fn encrypted(&self) -> Option<(usize, u64, &[u8])> {
        let mut body = self.frame[HEADER_BYTES..].strip_prefix(&ENCRYPTED_MARK)?;
        Some((body.try_get_u32_le().ok()? as usize, body.try_get_u64_le().ok()?, body))
    }

    pub(crate) fn plain(&self) -> Result<Vec<u8>, Damage> {
        decompress_either(&self.frame[HEADER_BYTES..], MAX_PLAIN_BYTES)
    }

    /// A *note* is no commit, and no replay takes it. It only has the sweep of its log look at the database.
    pub fn note(name: DatabaseName, epoch: Epoch) -> Self {
        Self::framed(name, epoch, Self::NOTE, &[])
    }

    /// A record that takes `stored_bytes`, with nothing but zeros in it. `None` if there is no room for any.
    pub(crate) fn blank(
        name: &DatabaseName,
        epoch: Epoch,
        txid: TxId,
        stored_bytes: usize,
    ) -> Option<Self> {
        let body = vec![0; stored_bytes.checked_sub(HEADER_BYTES)?];
        Some(Self::framed(name.clone(), epoch, txid, &body))
    }

    /// Whether it was [erased](crate::bundle::erase), after its database had been deleted or replaced.
    pub fn is_blank(&self) -> bool {
        self.frame[HEADER_BYTES..].iter().all(|&byte| byte == 0)
    }

    /// How large its commit is before compression, if it is intact.
    pub fn plain_bytes(&self) -> usize {
        let stated =
            self.encrypted().map(|it| it.0).or_else(|| stated_len(&self.frame[HEADER_BYTES..]));
        stated.map_or(0, |bytes| bytes.min(MAX_PLAIN_BYTES))
    }

    pub fn stored_bytes(&self) -> usize {
        self.frame.len()
    }

    pub(crate) fn body(&self) -> &[u8] {
        &self.frame[HEADER_BYTES..]
    }

    pub(crate) fn frame(&self) -> &[u8] {
        &self.frame
    }
}

fn checksum(name: &DatabaseName, epoch: Epoch, frame: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(name.as_str().as_bytes());
    crc.update(&epoch.0.to_le_bytes());
    crc.update(&frame[4..]);
    crc.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RequestKey;

    fn record(txid: u64, bytes: u64) -> LogRecord {
        let noise = |n: u64| xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes()).to_le_bytes();
        let idempotency_record = IdempotencyRecord::new(RequestKey([7; 16]), txid, "ok".into());
        let changes = (0..bytes / 8).flat_map(noise).collect();
        let commit = Commit::new(Age::default(), idempotency_record, changes);
        LogRecord::new("a".parse().unwrap(), Epoch(3), TxId(txid), &commit)
    }

    #[test]
    fn an_encrypted_commit_is_read_only_with_its_own_lifes_key() {
        let (plain, [key, other]) = (record(1, 800), [1, 2].map(|fill| Secret([fill; 32])));
        let (commit, cipher) = (plain.commit().unwrap(), CommitCipher::new(&key, plain.epoch, 5));
        let record = LogRecord::under(
            Some(&cipher),
            plain.name.clone(),
            plain.epoch,
            plain.txid,
            &commit.pack(None),
        );
        assert!(!record.frame.windows(8).any(|it| it == &commit.changes[400..408]));
        assert_eq!((record.plain_bytes(), record.overflow()), (plain.plain_bytes(), None));
        assert_eq!(record.commit_under(Some(&key)), Ok(commit));
        assert_eq!(record.commit_under(Some(&other)), Err(Damage::Misplaced));
        assert_eq!(record.commit(), Err(Damage::Misplaced));
    }

    #[test]
    fn a_pointer_gives_back_its_own_commit_and_no_other() {
        let whole = record(1, 9 << 20);
        let (pointer, objects) = whole.split(40);
        assert_eq!((whole.overflow(), pointer.overflow().unwrap().objects()), (None, 40..43));
        assert_eq!(pointer.commit(), Err(Damage::Malformed));
        assert!(pointer.join(&objects) == Ok(whole));
        assert_eq!(pointer.join(&objects[..2]), Err(Damage::Malformed));
        assert_eq!(pointer.join(&record(2, 100).split(40).1), Err(Damage::Misplaced));
    }
}

//! Telling a damaged object from a damaged reply.
//!
//! Bytes that fail their checksum may have been garbled on the way, or cut short, or be a proxy's
//! own page. So they are called damage only when a second read, as unlike the first as can be, gives
//! the same bytes. A peer makes it, which has a route of its own. And it asks for two ranges, whose
//! replies state their own lengths, and put each byte in another place than the first reply did.
//! Until then the first is a failed attempt like any other: it is made again, and becomes overdue.
//!
//! If no peer answers, this node makes the second read itself. Both may read through one cache, so
//! both turn to URLs that it has not seen. A cache that goes by the key alone gives the same bytes
//! however they are asked for, so its bad copy can still pass for damage while it lasts. Nothing
//! that follows from such a verdict may be for good.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use roost_format::{Damage, Stored, bundle, is_intact};
use roost_protocol::health::Wait;
use serde::{Deserialize, Serialize};

use super::retry::{FIRST_PAUSE, LONGEST_PAUSE};
use super::sprint::{Entry, Expected};
use super::{Store, Written};
use crate::request::Damaged;
use crate::runtime::metrics::Verb;
use crate::runtime::purpose::Purpose;
use crate::world::{BoxFuture, BucketError, Instant, Object, Version};

/// Has a peer read an excerpt. `None` if none answers.
pub(crate) type Witness =
    Box<dyn Fn(Excerpt) -> BoxFuture<'static, Option<Fingerprint>> + Send + Sync>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Excerpt {
    key: String,
    range: Range<u64>,
    /// Where it is cut in two.
    split: u64,
}

impl Excerpt {
    /// For one that a peer has sent.
    pub fn is_valid(&self) -> bool {
        (self.range.start..=self.range.end).contains(&self.split)
    }
}

/// What a read of a range gave, as yet unchecked.
pub(crate) struct Piece {
    key: String,
    range: Range<u64>,
    pub bytes: Bytes,
}

/// A hash of what a read gave, if it found the object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint(Option<u64>);

impl Fingerprint {
    pub(super) fn of(bytes: Option<&[u8]>) -> Self {
        Self(bytes.map(xxhash_rust::xxh3::xxh3_64))
    }
}

/// The attempts at one read that have failed their check.
pub(crate) struct Doubt<'a> {
    store: &'a Store,
    why: Purpose<'a>,
    since: Instant,
    pause: Duration,
    overdue: Option<Entry<'a>>,
}

impl Doubt<'_> {
    /// Whether these are what the bucket holds. If not, it returns when it is time to read again.
    pub async fn are_as_stored(&mut self, pieces: &[Piece]) -> bool {
        for Piece { key, range, bytes } in pieces {
            if !self.is_as_stored(key, Some(range.clone()), bytes).await {
                return false;
            }
        }
        true
    }

    async fn is_as_stored(&mut self, key: &str, range: Option<Range<u64>>, bytes: &Bytes) -> bool {
        let store = self.store;
        store.bucket.bypass_caches();
        let and_one_more = 0..bytes.len() as u64 + 1;
        let asked = range.clone().unwrap_or(and_one_more);
        let split = asked.start + bytes.len() as u64 / 3;
        let excerpt = Excerpt { key: key.to_owned(), range: asked, split };
        let second = store.second_read(self.why, excerpt).await;
        if second == Fingerprint::of(Some(bytes)) {
            return true;
        }
        let wait = Wait { since: self.since, bytes: 0, has_failed: true };
        if store.is_overdue(wait) {
            let error = BucketError::Failed("the reply is garbled: a second read differs".into());
            let request = (self.why, Verb::Get, key);
            let entry = store.overdue.enter(request, wait, Some(&error), store.tasks.now());
            entry.expect(range.map_or(Expected::Intact, |range| Expected::Part(range, second)));
            self.overdue = Some(entry);
        }
        store.tasks.sleep_about(self.pause).await;
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
        false
    }
}

impl Store {
    pub fn set_witness(&self, witness: Witness) {
        self.witness.get_or_init(|| witness);
    }

    pub async fn read<T: Stored>(
        &self,
        why: Purpose<'_>,
        key: &str,
    ) -> Result<Option<(T, Version)>, Damaged> {
        let found = self.get_checked(why, key, None, |bytes| T::decode(bytes)).await;
        let Some((object, decoded)) = found else { return Ok(None) };
        let mut decoded = decoded.map_err(Damaged::at(key))?;
        object.date.inspect(|&date| decoded.note_date(date.into()));
        Ok(Some((decoded, object.version)))
    }

    /// What `check` makes of part of an object that some record says is there, and that never changes.
    pub async fn read_range<T>(
        &self,
        why: Purpose<'_>,
        key: &str,
        range: Range<u64>,
        check: impl Fn(&Bytes) -> Result<T, Damage>,
    ) -> Result<T, Damaged> {
        let found = self.get_checked(why, key, Some(range), check).await;
        found.map_or(Err(Damage::Missing), |(_, checked)| checked).map_err(Damaged::at(key))
    }

    /// Reads until the bytes pass `check`, or are confirmed to be the bucket's.
    pub async fn get_checked<T>(
        &self,
        why: Purpose<'_>,
        key: &str,
        range: Option<Range<u64>>,
        check: impl Fn(&Bytes) -> Result<T, Damage>,
    ) -> Option<(Object, Result<T, Damage>)> {
        let mut doubt = self.doubt(why);
        loop {
            let found = self.get(why, key, range.clone()).await?;
            let damage = match check(&found.bytes) {
                // A newer format is recognised only after its checksum has passed.
                checked @ (Ok(_) | Err(Damage::Newer(_))) => return Some((found, checked)),
                Err(damage) => damage,
            };
            // Boxed, or every read's task would have room for it.
            if Box::pin(doubt.is_as_stored(key, range.clone(), &found.bytes)).await {
                return Some((found, Err(damage)));
            }
        }
    }

    /// The outcome of a write that was refused, given what was `found` in its place. If that fails the
    /// checksums that ours has, it may be ours after all, or a rival's, garbled on the way back.
    pub(super) async fn confirm_loss(
        &self,
        why: Purpose<'_>,
        key: &str,
        ours: &Bytes,
        found: Object,
    ) -> Written {
        let of_a_record = |bytes: &Bytes| is_intact(bytes).then_some(()).ok_or(Damage::Checksum);
        let check = [of_a_record, bundle::check].into_iter().find(|check| check(ours).is_ok());
        let Some(check) = check.filter(|check| check(&found.bytes).is_err()) else {
            return Written::Lost(Some(found));
        };
        match self.get_checked(why, key, None, check).await.map(|(found, _)| found) {
            Some(found) if found.bytes == ours => Written::Won(found.version),
            found => Written::Lost(found),
        }
    }

    /// The same as [`Self::range`], with all that a [`Doubt`] needs to know of it.
    pub async fn piece(
        &self,
        why: Purpose<'_>,
        key: String,
        range: Range<u64>,
    ) -> Result<Piece, Damaged> {
        Ok(Piece { bytes: self.range(why, &key, range.clone()).await?, key, range })
    }

    /// For a check that spans several reads, and so cannot be left to [`Self::get_checked`].
    pub fn doubt<'a>(&'a self, why: Purpose<'a>) -> Doubt<'a> {
        Doubt { store: self, why, since: self.tasks.now(), pause: FIRST_PAUSE, overdue: None }
    }

    pub async fn fingerprint(&self, why: Purpose<'_>, excerpt: Excerpt) -> Fingerprint {
        let Excerpt { key, range, split } = excerpt;
        self.bucket.bypass_caches();
        let read = |range| self.get(why, &key, Some(range));
        let (head, rest) = join(read(range.start..split), read(split..range.end)).await;
        let bytes = head.zip(rest).map(|(head, rest)| [head.bytes, rest.bytes].concat());
        Fingerprint::of(bytes.as_deref())
    }

    async fn second_read(&self, why: Purpose<'_>, excerpt: Excerpt) -> Fingerprint {
        if let Some(witness) = self.witness.get()
            && let Some(peers) = witness(excerpt.clone()).await
        {
            return peers;
        }
        self.fingerprint(why, excerpt).await
    }
}

//! What a fleet takes for granted. A check can catch a store out, but cannot prove one right.

use std::ops::Range;

use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::try_join_all;
use roost_host::probe::{ProbeError, noise, persist, try_write};
use roost_host::settings::Grade;
use roost_node::world::{Bucket, Condition, Object, Runtime, Version};

use super::{Check, Scratch};

/// A store may take another path for a large object, as one does that keeps small ones in its metadata.
/// These span what Roost writes: a seal, a quiet segment, a database's record, a busy segment, and more
/// than a full segment or a layer's part, which have 4 MiB.
pub(super) const SIZES: [ByteSize; 5] = roost_host::verdict::SIZES;

/// What was seen, if all is well.
pub(super) type Outcome<T = String> = Result<T, Fault>;

pub(super) struct Fault(String);

impl Fault {
    pub fn at_size(self, size: ByteSize) -> Self {
        Self(format!("{}, with objects of {size}", self.0))
    }
}

impl From<ProbeError> for Fault {
    fn from(error: ProbeError) -> Self {
        Self(error.to_string())
    }
}

pub(super) async fn requests(scratch: &Scratch) -> Vec<Check> {
    vec![
        check("conditional writes", scratch.conditions().await),
        check("ranged reads", scratch.ranges().await),
        check("listing", scratch.listing().await),
        check("deletes", scratch.deletes().await),
    ]
}

pub(super) fn check(name: &'static str, outcome: Outcome) -> Check {
    match outcome {
        Ok(seen) => Check::new(name, Grade::Ok.because(seen)),
        Err(Fault(why)) => Check::new(name, Grade::Failed.because(why)),
    }
}

pub(super) fn expect(holds: bool, otherwise: &str) -> Outcome<()> {
    if holds { Ok(()) } else { Err(Fault(otherwise.into())) }
}

impl Scratch {
    async fn conditions(&self) -> Outcome {
        for size in SIZES {
            let outcome = self.conditions_at(size.as_u64() as usize).await;
            outcome.map_err(|fault| fault.at_size(size))?;
        }
        let [smallest, .., largest] = SIZES;
        Ok(format!(
            "each holds or fails as it should, and is read back at once, from {smallest} to {largest}"
        ))
    }

    async fn conditions_at(&self, len_bytes: usize) -> Outcome<()> {
        let [first, second, intruder] = [(); 3].map(|()| noise("", len_bytes));
        let (key, missing) = (self.new_key(), self.new_key());
        expect(self.read(&key, None).await?.is_none(), "a key that was never written can be read")?;
        let created = self.write(&key, first, Condition::Absent).await?;
        expect(
            self.is_refused(&key, &intruder, Condition::Absent).await?,
            "a key was created twice",
        )?;
        let swapped = self.write(&key, second.clone(), Condition::Matches(created.clone())).await?;
        expect(
            self.is_refused(&key, &intruder, Condition::Matches(created.clone())).await?,
            "an old version was swapped",
        )?;
        // As when a small seal meets a large segment.
        for stale in [Condition::Absent, Condition::Matches(created)] {
            expect(
                self.is_refused(&key, &noise("", 8), stale).await?,
                "a small write ignored its condition",
            )?;
        }
        expect(
            self.is_refused(&missing, &intruder, Condition::Matches(swapped)).await?,
            "a missing key was swapped",
        )?;
        let held = self.read(&key, None).await?;
        expect(
            held.is_some_and(|held| held.bytes == second),
            "a write that was refused took effect",
        )
    }

    async fn ranges(&self) -> Outcome {
        const DIGITS: &str = "0123456789";
        let key = self.new_key();
        self.write(&key, DIGITS, Condition::Absent).await?;
        let parts = [(0..1, "0"), (3..7, "3456"), (8..100, "89"), (50..60, "")];
        for (range, part) in parts.into_iter().chain([(0..10, DIGITS), (0..100, DIGITS)]) {
            let read = self.read(&key, Some(range.clone())).await?;
            expect(
                read.is_some_and(|read| read.bytes == part),
                &format!("the range {range:?} was read wrongly"),
            )?;
        }
        Ok("right inside an object, across its end and past it".into())
    }

    async fn listing(&self) -> Outcome {
        let keys = [self.new_key(), self.new_key(), self.new_key()];
        try_join_all(keys.iter().map(|key| self.write(key, "listed", Condition::Absent))).await?;
        expect(
            self.list(None).await?.ends_with(&keys),
            "a listing misses keys that have just been written",
        )?;
        expect(
            self.list(Some(&keys[0])).await? == keys[1..],
            "a listing does not start where it is told to",
        )?;
        Ok("shows new keys at once, and starts where it is told to".into())
    }

    async fn deletes(&self) -> Outcome {
        let (key, missing) = (self.new_key(), self.new_key());
        let version = self.write(&key, "doomed", Condition::Absent).await?;
        persist(|| self.bucket.delete(Runtime::Log, vec![key.clone(), missing.clone()])).await?;
        expect(self.read(&key, None).await?.is_none(), "a deleted key can still be read")?;
        expect(!self.list(None).await?.contains(&key), "a deleted key is still listed")?;
        expect(
            self.is_refused(&key, &noise("", 8), Condition::Matches(version)).await?,
            "a deleted key was swapped",
        )?;
        Ok("take effect at once".into())
    }

    /// It goes by what is read back, since a copy whose reply was lost makes the next one lose.
    async fn write(&self, key: &str, bytes: impl Into<Bytes>, when: Condition) -> Outcome<Version> {
        let bytes = bytes.into();
        let won = try_write(&*self.bucket, key, &bytes, &when).await?;
        match self.read(key, None).await? {
            Some(held)
                if held.bytes == bytes && won.as_ref().is_none_or(|won| *won == held.version) =>
            {
                Ok(held.version)
            }
            _ if won.is_some() => Err(Fault("a read does not show the write before it".into())),
            _ => Err(Fault("a write was refused, though its condition held".into())),
        }
    }

    async fn is_refused(&self, key: &str, bytes: &Bytes, when: Condition) -> Outcome<bool> {
        Ok(try_write(&*self.bucket, key, bytes, &when).await?.is_none())
    }

    pub(super) async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Outcome<Option<Object>> {
        Ok(persist(|| self.bucket.get(Runtime::Log, key, range.clone())).await?)
    }

    async fn list(&self, after: Option<&str>) -> Outcome<Vec<String>> {
        Ok(persist(|| self.bucket.list(Runtime::Log, &self.prefix, after)).await?)
    }
}

//! What a fleet takes for granted. A check can catch a store out, but cannot prove one right.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use roost_host::probe::{ProbeError, persist, race, try_write};
use roost_node::world::{Bucket, Condition, Lane, Object, Version};

use super::{Check, Scratch};

const RACES: usize = 24;
const RACES_AT_ONCE: usize = 4;
const RACERS: usize = 8;

/// What was seen, if all is well.
type Outcome<T = String> = Result<T, Fault>;

struct Fault(String);

impl From<ProbeError> for Fault {
    fn from(error: ProbeError) -> Self {
        Self(error.to_string())
    }
}

pub(super) async fn all(scratch: &Scratch, progress: &ProgressBar) -> Vec<Check> {
    let mut checks = Vec::new();
    let mut check = async |name: &'static str,
                           test: futures::future::LocalBoxFuture<'_, Outcome>| {
        progress.set_message(name);
        let outcome = test.await;
        checks.push(Check {
            name,
            passed: outcome.is_ok(),
            detail: outcome.unwrap_or_else(|Fault(why)| why),
        });
    };
    check("conditional writes", Box::pin(scratch.conditions())).await;
    check("races", Box::pin(scratch.races())).await;
    check("ranged reads", Box::pin(scratch.ranges())).await;
    check("listing", Box::pin(scratch.listing())).await;
    check("deletes", Box::pin(scratch.deletes())).await;
    checks
}

fn expect(holds: bool, otherwise: &str) -> Outcome<()> {
    if holds { Ok(()) } else { Err(Fault(otherwise.into())) }
}

impl Scratch {
    async fn conditions(&self) -> Outcome {
        let (key, missing) = (self.new_key(), self.new_key());
        expect(self.read(&key, None).await?.is_none(), "a key that was never written can be read")?;
        let first = self.write(&key, "first", Condition::Absent).await?;
        expect(self.is_refused(&key, Condition::Absent).await?, "a key was created twice")?;
        let second = self.write(&key, "second", Condition::Matches(first.clone())).await?;
        expect(
            self.is_refused(&key, Condition::Matches(first)).await?,
            "an old version was swapped",
        )?;
        expect(
            self.is_refused(&missing, Condition::Matches(second)).await?,
            "a missing key was swapped",
        )?;
        let held = self.read(&key, None).await?;
        expect(
            held.is_some_and(|held| held.bytes == "second"),
            "a write that was refused took effect",
        )?;
        Ok("each holds or fails as it should, and is read back at once".into())
    }

    async fn races(&self) -> Outcome {
        let both = async || {
            let key = self.new_key();
            let created = race(&*self.bucket, &key, RACERS, Condition::Absent).await?;
            let swapped = race(&*self.bucket, &key, RACERS, Condition::Matches(created)).await?;
            let held = self.read(&key, None).await?;
            expect(held.is_some_and(|held| held.version == swapped), "a loser's write took effect")
        };
        for _ in 0..RACES / RACES_AT_ONCE {
            try_join_all((0..RACES_AT_ONCE).map(|_| both())).await?;
        }
        Ok(format!(
            "one winner among {RACERS} writers, in each of {RACES} creates and {RACES} swaps"
        ))
    }

    async fn ranges(&self) -> Outcome {
        let key = self.new_key();
        self.write(&key, "0123456789", Condition::Absent).await?;
        for (range, part) in [(0..1, "0"), (3..7, "3456"), (8..100, "89"), (50..60, "")] {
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
        persist(|| self.bucket.delete(Lane::Log, vec![key.clone(), missing.clone()])).await?;
        expect(self.read(&key, None).await?.is_none(), "a deleted key can still be read")?;
        expect(!self.list(None).await?.contains(&key), "a deleted key is still listed")?;
        expect(
            self.is_refused(&key, Condition::Matches(version)).await?,
            "a deleted key was swapped",
        )?;
        Ok("take effect at once".into())
    }

    /// It goes by what is read back, since a copy whose reply was lost makes the next one lose.
    async fn write(&self, key: &str, text: &'static str, when: Condition) -> Outcome<Version> {
        let won = try_write(&*self.bucket, key, &text.into(), &when).await?;
        match self.read(key, None).await? {
            Some(held)
                if held.bytes == text && won.as_ref().is_none_or(|won| *won == held.version) =>
            {
                Ok(held.version)
            }
            _ if won.is_some() => Err(Fault("a read does not show the write before it".into())),
            _ => Err(Fault("a write was refused, though its condition held".into())),
        }
    }

    async fn is_refused(&self, key: &str, when: Condition) -> Outcome<bool> {
        Ok(try_write(&*self.bucket, key, &Bytes::from("intruder"), &when).await?.is_none())
    }

    async fn read(&self, key: &str, range: Option<Range<u64>>) -> Outcome<Option<Object>> {
        Ok(persist(|| self.bucket.get(Lane::Log, key, range.clone())).await?)
    }

    async fn list(&self, after: Option<&str>) -> Outcome<Vec<String>> {
        Ok(persist(|| self.bucket.list(Lane::Log, &self.prefix, after)).await?)
    }
}

//! The races of large writes that `roost doctor` holds, held once for each store by whoever uses it first.
//!
//! A store may check a condition before it takes in a large body, and not again when it makes the object
//! visible. The [probe](super::probe) at each start is too small to show that, and these races move too much
//! for a fleet that is restarting. So their verdict is stored, and a later start pays one read for it.
//!
//! A failure is stored too, or a node that is restarted often enough would at last pass by luck. A verdict
//! says when it was reached, by the store's clock. A copy in another store has a later date, and does not count.

use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::join_all;
use roost_node::world::{Bucket, Condition, Object, Runtime};
use tokio::time::{Instant, sleep};

use super::probe::{ProbeError, persist, race, try_write};

pub const KEY: &str = "probes/verdict";
/// From the smallest of a fleet's conditional writes to beyond the size at which some stores split an object.
pub const SIZES: [ByteSize; 5] =
    [ByteSize::b(16), ByteSize::kib(8), ByteSize::kib(200), ByteSize::mib(1), ByteSize::mib(6)];
/// How long others wait for the one that is holding the races, which may have died.
const WAIT_FOR_ANOTHER: Duration = Duration::from_secs(5);
const CLEAN_UP_TIME: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);
/// A verdict whose object is dated this much later than the races has been copied.
const LONGEST_CHECK: Duration = Duration::from_secs(300);

const CHECKING: &str = "checking";
const PASSED: &str = "passed";
const FAILED: &str = "failed";

pub async fn read(bucket: &dyn Bucket) -> Result<Option<Object>, ProbeError> {
    persist(|| bucket.get(Runtime::Log, KEY, None)).await
}

/// Fails unless the store has passed, now or before. `found` is what [`read`] gave.
pub async fn require_pass(
    bucket: &dyn Bucket,
    mut found: Option<Object>,
) -> Result<(), ProbeError> {
    let claim = Bytes::from(format!("{CHECKING} {:032x}", rand::random::<u128>()));
    let give_up = Instant::now() + WAIT_FOR_ANOTHER;
    let claimed = loop {
        match (found.as_ref().and_then(state), &found) {
            (Some(PASSED), _) => return Ok(()),
            (Some(FAILED), _) => return Err(ProbeError::FailedBefore),
            (_, Some(object)) if object.bytes == claim => break object.clone(),
            (Some(CHECKING), _) if Instant::now() < give_up => sleep(POLL).await,
            _ => {
                if try_write(bucket, KEY, &claim, &unchanged(found)).await?.is_none() {
                    sleep(POLL).await;
                }
            }
        }
        found = read(bucket).await?;
    };
    let outcome = hold_races(bucket).await;
    let verdict = match outcome {
        Ok(()) => PASSED,
        Err(ProbeError::SeveralWinners(_)) => FAILED,
        Err(_) => return outcome,
    };
    let verdict = format!("{verdict} {}", claimed.date.unwrap_or_default().as_secs()).into();
    let mut when = Condition::Matches(claimed.version);
    // Another may have taken the check over meanwhile. A failure replaces its verdict, and a pass does not.
    while try_write(bucket, KEY, &verdict, &when).await?.is_none() && outcome.is_err() {
        sleep(POLL).await;
        when = unchanged(read(bucket).await?);
    }
    outcome
}

fn unchanged(found: Option<Object>) -> Condition {
    found.map_or(Condition::Absent, |object| Condition::Matches(object.version))
}

/// `None` if it is damaged, or a copy.
fn state(object: &Object) -> Option<&str> {
    let (word, rest) = str::from_utf8(&object.bytes).ok()?.split_once(' ')?;
    if word == CHECKING {
        return Some(word);
    }
    let reached = Duration::from_secs(rest.parse().ok()?);
    object.date.is_none_or(|date| date.abs_diff(reached) < LONGEST_CHECK).then_some(word)
}

/// At each size two large writes race, as two claims do. Then a large one races a tiny one, as a segment does its seal.
async fn hold_races(bucket: &dyn Bucket) -> Result<(), ProbeError> {
    let keys = SIZES.map(|_| format!("probes/{:032x}", rand::random::<u128>()));
    let races = keys.iter().zip(SIZES).map(async |(key, size)| {
        let size = size.as_u64() as usize;
        let created = race(bucket, key, &[size, size], Condition::Absent).await?;
        race(bucket, key, &[size, 0], Condition::Matches(created)).await.map(drop)
    });
    let outcomes = join_all(races).await;
    // What is left behind harms nothing, and may be deleted by hand.
    let clean_up = persist(|| bucket.delete(Runtime::Requests, keys.to_vec()));
    tokio::time::timeout(CLEAN_UP_TIME, clean_up).await.ok();
    outcomes.into_iter().collect()
}

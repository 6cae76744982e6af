//! Many races, because a store whose conditions fail only now and then is as unfit as one that has none.
//!
//! If each race fails with probability *p*, then *n* of them all pass with probability (1 - *p*)^*n*.
//! Creates and swaps are counted apart, since a store may get only one of the two wrong.
//!
//! Most races are of tiny objects. Fewer are held at each larger size, for a store that checks a condition
//! before it takes in a large body, and not again when it makes the object visible. That gap grows with
//! the body, so nearly every such race falls into it.

use std::time::Duration;

use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use roost_host::probe::race;
use roost_node::world::Condition;
use tokio::time::{MissedTickBehavior, interval};

use super::Scratch;
use super::checks::{Outcome, SIZES, expect};

const RACERS: usize = 4;
/// Each key has a race to create it, one to swap it, and a read.
const REQUESTS_PER_KEY: u32 = 2 * RACERS as u32 + 1;
/// It bounds the connections. It also slows the run when the store throttles, since a racer that is
/// turned away backs off and keeps its place.
const KEYS_AT_ONCE: usize = 48;
/// What one racer writes in all the races to create a key, at each of the larger sizes.
const BYTES_PER_SIZE: usize = 8 << 20;
/// What one racer has in flight for all keys together, so that a narrow link times no write out.
const BYTES_AT_ONCE: usize = 512 << 10;

/// Large races are left out unless `are_conditions_kept` by single writes, since they could show nothing new.
pub(super) async fn run(
    scratch: &Scratch,
    races: u32,
    requests_per_s: u32,
    are_conditions_kept: bool,
) -> Outcome {
    hold(scratch, &[0; RACERS], races as usize, requests_per_s).await?;
    let mut seen =
        format!("one winner among {RACERS} writers, in each of {races} creates and {races} swaps");
    if are_conditions_kept {
        let [.., largest] = SIZES;
        for &size in &SIZES[1..] {
            hold_large(scratch, size, races, requests_per_s)
                .await
                .map_err(|it| it.at_size(size))?;
        }
        seen = format!("{seen}, and in fewer races of up to {largest}");
    }
    Ok(format!("{seen}. {}", what_could_be_missed(races)))
}

/// Two large writes race, as two claims do. Then a large one races a tiny one, as a segment does its seal.
async fn hold_large(
    scratch: &Scratch,
    size: ByteSize,
    tiny_races: u32,
    requests_per_s: u32,
) -> Outcome<()> {
    let bytes = size.as_u64() as usize;
    let races = (tiny_races as usize).div_ceil(20).min(BYTES_PER_SIZE.div_ceil(bytes));
    hold(scratch, &[bytes, bytes], races, requests_per_s).await?;
    hold(scratch, &[bytes, 0], races.div_ceil(2), requests_per_s).await
}

/// `sizes` are those of the racers' objects, the largest first.
async fn hold(
    scratch: &Scratch,
    sizes: &[usize],
    races: usize,
    requests_per_s: u32,
) -> Outcome<()> {
    let mut pace = interval(Duration::from_secs(REQUESTS_PER_KEY.into()) / requests_per_s);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    stream::poll_fn(|context| pace.poll_tick(context).map(Some))
        .take(races)
        .map(|_| create_and_swap(scratch, sizes))
        .buffer_unordered((BYTES_AT_ONCE / sizes[0].max(1)).clamp(1, KEYS_AT_ONCE))
        .try_collect()
        .await
}

async fn create_and_swap(scratch: &Scratch, sizes: &[usize]) -> Outcome<()> {
    let key = scratch.new_key();
    let created = race(&*scratch.bucket, &key, sizes, Condition::Absent).await?;
    let swapped = race(&*scratch.bucket, &key, sizes, Condition::Matches(created)).await?;
    let held = scratch.read(&key, None).await?;
    expect(held.is_some_and(|held| held.version == swapped), "a loser's write took effect")
}

/// The one-sided 99% confidence bound on the rate of failure, after no failure was seen.
fn what_could_be_missed(races: u32) -> String {
    let rate = 1.0 - 0.01_f64.powf(1.0 / f64::from(races));
    format!(
        "A flaw rarer than 1 race in {:.0} could have been missed (99% confidence)",
        (1.0 / rate).floor()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_races_leave_room_for_only_rarer_flaws() {
        assert!(what_could_be_missed(24).contains("1 race in 5 "));
        assert!(what_could_be_missed(1000).contains("1 race in 217 "));
    }
}

//! Many races, because a store whose conditions fail only now and then is as unfit as one that has none.
//!
//! If each race fails with probability *p*, then *n* of them all pass with probability (1 - *p*)^*n*.
//! Creates and swaps are counted apart, since a store may get only one of the two wrong.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use roost_host::probe::race;
use roost_node::world::Condition;
use tokio::time::{MissedTickBehavior, interval};

use super::Scratch;
use super::checks::{Outcome, expect};

const RACERS: usize = 4;
/// Each key has a race to create it, one to swap it, and a read.
const REQUESTS_PER_KEY: u32 = 2 * RACERS as u32 + 1;
/// It bounds the connections. It also slows the run when the store throttles, since a racer that is
/// turned away backs off and keeps its place.
const KEYS_AT_ONCE: usize = 48;

pub(super) async fn run(scratch: &Scratch, races: u32, requests_per_s: u32) -> Outcome {
    let mut pace = interval(Duration::from_secs(REQUESTS_PER_KEY.into()) / requests_per_s);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    stream::poll_fn(|context| pace.poll_tick(context).map(Some))
        .take(races as usize)
        .map(|_| create_and_swap(scratch))
        .buffer_unordered(KEYS_AT_ONCE)
        .try_collect::<()>()
        .await?;
    Ok(format!(
        "one winner among {RACERS} writers, in each of {races} creates and {races} swaps. {}",
        what_could_be_missed(races)
    ))
}

async fn create_and_swap(scratch: &Scratch) -> Outcome<()> {
    let key = scratch.new_key();
    let created = race(&*scratch.bucket, &key, RACERS, Condition::Absent).await?;
    let swapped = race(&*scratch.bucket, &key, RACERS, Condition::Matches(created)).await?;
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

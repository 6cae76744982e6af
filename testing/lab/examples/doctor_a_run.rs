//! Shows, on the record of a real run, that the check follows databases that were moved by load.
//!
//!     roost-lab run tests/faults/moves.toml --keep-history --out out/moves
//!     cargo run --release -p roost-lab --example doctor_a_run -- tests/faults/moves.toml out/moves
//!
//! It takes the run's first fault, which must be a freeze that ended in a takeover. For each database
//! that the frozen node owned, it forges a write under the old epoch, and then a slow failover. The check
//! must catch both, wherever the hash puts the database, and must count no other database as moved.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roost_lab::check::{Rule, Verdict, check};
use roost_lab::history::{DatabaseHistory, History, NodeNo, Outcome, ReadBack, Time};
use roost_lab::timeline::{Hit, Timeline};
use roost_lab::workload::Workload;
use roost_protocol::placement::Placement;

/// Just over what P5 allows.
const TOO_LONG: Duration = Duration::from_millis(20_100);

/// Counts of databases.
#[derive(Debug, Default)]
struct Tally {
    databases: usize,
    counted_as_moved: usize,
    fenced_write_caught: usize,
    slow_failover_caught: usize,
}

fn main() -> Result<()> {
    let args: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [workload, out] = &args[..] else { anyhow::bail!("give a workload and its run's --out") };
    let workload = Workload::from_file(workload)?;
    let history = History::load(&out.join("history.bin"))?;
    let timeline: Timeline = serde_json::from_slice(&std::fs::read(out.join("timeline.json"))?)?;
    let hit = timeline.faults.first().context("the run had no fault")?;
    let nodes: Vec<String> = (0..workload.nodes_ever()).map(|node| format!("n{node}")).collect();
    let by_hash = Placement::new(&nodes);

    let judge = |database: DatabaseHistory| {
        let history = History { databases: vec![database], ..History::default() };
        check(&workload, &nodes, &history, &timeline)
    };
    let catches = |forged: Option<DatabaseHistory>, rule| {
        forged.map(judge).is_some_and(|verdict| verdict.by_rule.contains_key(&rule)) as usize
    };
    let mut tallies = BTreeMap::<_, Tally>::new();
    for database in &history.databases {
        let Some(owner) = database.owner_at(hit.began.into()) else { continue };
        let owner_was_hit = hit.nodes.contains(&owner.into());
        let hash_was_hit = by_hash.home(&database.name).is_some_and(|n| hit.nodes.contains(&n));
        let Verdict { violations, moved, .. } = judge(database.clone());
        ensure!(violations == 0, "{} broke a promise before it was doctored", database.name);

        let tally = tallies.entry((owner_was_hit, hash_was_hit)).or_default();
        tally.databases += 1;
        tally.counted_as_moved += usize::from(moved[0]);
        if owner_was_hit {
            let fenced = with_fenced_write(database.clone(), hit, owner);
            tally.fenced_write_caught += catches(fenced, Rule::FencedWrite);
            let slow = with_slow_failover(database.clone(), hit);
            tally.slow_failover_caught += catches(slow, Rule::SlowFailover);
        }
    }

    for ((owner_was_hit, hash_was_hit), tally) in &tallies {
        println!("hit its owner: {owner_was_hit:5}, its home by hash: {hash_was_hit:5}, {tally:?}");
    }
    let has_moves =
        tallies.keys().any(|(owner_was_hit, hash_was_hit)| owner_was_hit != hash_was_hit);
    ensure!(has_moves, "nothing had moved to the frozen node, or from it");
    for (&(owner_was_hit, _), tally) in &tallies {
        let found = [tally.counted_as_moved, tally.fenced_write_caught, tally.slow_failover_caught];
        ensure!(found == [if owner_was_hit { tally.databases } else { 0 }; 3], "the check erred");
    }
    Ok(())
}

/// The first write to fall due after the fault now bears the frozen owner's epoch.
fn with_fenced_write(
    mut database: DatabaseHistory,
    hit: &Hit,
    frozen: NodeNo,
) -> Option<DatabaseHistory> {
    let before = database.requests.iter().filter(|request| request.done <= hit.began.into());
    let old_epoch = before.filter_map(|request| Some(request.seen()?.epoch)).max()?;
    let ReadBack::Found(state) = &mut database.read_back else { return None };
    let is_later = |number: u32| database.requests[number as usize].due > hit.in_force.into();
    let entry = state.ledger.iter_mut().find(|entry| is_later(entry.request))?;
    entry.epoch = old_epoch;
    if let Outcome::Answered { seen, owner, .. } =
        &mut database.requests[entry.request as usize].outcome
    {
        (seen.epoch, *owner) = (old_epoch, frozen);
    }
    Some(database)
}

/// The first request to fall due after the fault now waits too long.
fn with_slow_failover(mut database: DatabaseHistory, hit: &Hit) -> Option<DatabaseHistory> {
    let mut timed = database.requests.iter_mut().filter(|request| request.role.is_timed());
    let request = timed.find(|request| request.due > Time::from(hit.in_force))?;
    request.done = request.due + TOO_LONG;
    Some(database)
}

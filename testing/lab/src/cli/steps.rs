//! The steps that a whole run and the commands for its parts have in common.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow};

use super::progress::Step;
use crate::history::History;
use crate::timeline::Timeline;
use crate::tokens::Tokens;
use crate::trouble::Troubles;
use crate::workload::Workload;
use crate::{check, load, read_back, seed};

/// The load's time to open its connections.
pub const HEAD_START: Duration = Duration::from_secs(1);

pub fn load_nodes(names: &[String], addresses: &[SocketAddr]) -> Vec<load::Node> {
    let node = |(name, &address): (&String, _)| load::Node { name: name.clone(), address };
    names.iter().zip(addresses).map(node).collect()
}

pub fn seed_bucket(
    workload: &Workload,
    names: &[String],
    part: load::Part,
    destination: &seed::Destination,
) -> Result<()> {
    let step = Step::counted("Seed");
    let seeded = seed::seed(workload, names, part, destination, &step.bar)?;
    let mb = seeded.database_bytes / 1_000_000;
    step.done(format_args!("{} databases of {mb} MB", seeded.databases));
    Ok(())
}

pub fn read_databases_back(
    workload: &Workload,
    history: &mut History,
    nodes: &[SocketAddr],
    tokens: &Tokens,
) -> Result<()> {
    let step = Step::counted("Read back");
    read_back::run(workload, history, nodes, tokens, &step.bar)?;
    step.done(format_args!("{} databases", history.databases.len()));
    Ok(())
}

pub fn check_runaways(history: &History, troubles: &Troubles) {
    for (group, endings) in &history.runaways {
        for (ending, count) in endings.iter().filter(|(ending, _)| ending.is_unexpected()) {
            troubles.note(Err(anyhow!("the runaways of {group} got {ending}, {count} times")));
        }
    }
}

pub fn check_history(
    workload: &Workload,
    names: &[String],
    history: &History,
    timeline: &Timeline,
) -> check::Verdict {
    let step = Step::uncounted("Check");
    let verdict = check::check(workload, names, history, timeline);
    step.done(verdict.total());
    verdict
}

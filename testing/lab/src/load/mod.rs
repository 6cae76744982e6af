//! The open-loop clients.
//!
//! The load is split into *lanes*, one for each thread of each machine that sends it. A lane owns
//! its databases outright: it draws their arrivals, sends their requests and writes their history,
//! so lanes share nothing but the balancer and some counters.

mod arrivals;
mod balancer;
mod client;
mod lane;
mod probes;
mod progress;
mod roster;
mod routes;
mod runaway;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;

pub use progress::Progress;

use crate::data::Names;
use crate::history::{History, NodeNo};
use crate::threads;
use crate::tokens::Tokens;
use crate::workload::Workload;
use balancer::Balancer;
use lane::Lane;
use roster::Share;

/// Leaves a thread about half idle, so that it sends on time.
const REQUESTS_PER_THREAD_S: f64 = 10_000.0;

/// Requests being tried at once on one machine. More wait their turn, at a few dozen bytes each.
const MAX_IN_FLIGHT: usize = 400_000;

pub struct Options {
    /// All the nodes of the workload in order, including those that join later.
    pub nodes: Vec<Node>,
    pub tokens: Tokens,
    /// When warm-up begins.
    pub start: Instant,
    pub part: Part,
    /// By default, as many as the rates call for.
    pub threads: Option<usize>,
}

#[derive(Clone, Debug)]
pub struct Node {
    pub name: String,
    pub address: SocketAddr,
}

/// One machine's share of the work, written `1/3`, `2/3`, `3/3`. Parts have no database in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: usize,
    count: usize,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Deals places out in turn.
    pub fn of(self, places: u64) -> impl Iterator<Item = u64> {
        (self.index as u64..places).step_by(self.count)
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, count) = text.split_once('/').context("a part is written like 1/3")?;
        let (number, count): (usize, usize) = (number.parse()?, count.parse()?);
        ensure!((1..=count).contains(&number), "parts are numbered from 1 to {count}");
        Ok(Self { index: number - 1, count })
    }
}

/// What all lanes of one machine have in common.
struct Shared<'a> {
    workload: &'a Workload,
    options: &'a Options,
    names: Names<'a>,
    node_numbers: FxHashMap<&'a str, NodeNo>,
    balancer: Balancer,
    progress: &'a Progress,
    /// Keeps this run's idempotency keys apart from another's.
    nonce: u32,
}

/// Sends the load, and returns once every request has been answered or given up.
pub fn run(workload: &Workload, options: &Options, progress: &Progress) -> Result<History> {
    let wanted = workload.nodes_ever();
    ensure!(options.nodes.len() >= wanted, "the workload needs {wanted} nodes");
    let node_names: Vec<&str> = options.nodes.iter().map(|node| node.name.as_str()).collect();
    let shared = Shared {
        workload,
        options,
        names: Names::new(workload, &node_names)?,
        node_numbers: node_names.into_iter().zip(0..).collect(),
        balancer: Balancer::new(options.nodes.len(), workload.fleet.nodes),
        progress,
        nonce: rand::random(),
    };
    let lanes = options.threads.unwrap_or_else(|| lanes_for(workload, options.part)).max(1);

    let run_thread = async |thread: usize| {
        let mut history = History::default();
        if let Some(group) = thread.checked_sub(lanes).map(|index| &workload.runaways[index]) {
            history.runaways.insert(group.name.clone(), runaway::run(&shared, group).await);
        } else {
            let share = Share { part: options.part, lane: thread, lanes };
            history.databases = Lane::new(&shared, share).run(MAX_IN_FLIGHT / lanes).await;
        }
        Ok(history)
    };
    let threads = lanes + workload.runaways.len();
    let parts = shared.balancer.watching(options, || threads::on_each(threads, run_thread))?;
    ensure!(!progress.is_stopped(), "the load was stopped");
    let mut history = History::default();
    parts.into_iter().for_each(|part| history.join(part));
    history.databases.sort_unstable_by_key(|database| database.id);
    Ok(history)
}

fn lanes_for(workload: &Workload, part: Part) -> usize {
    let rate: f64 = workload.groups.iter().map(|group| arrivals::peak_rate(workload, group)).sum();
    let lanes = rate / part.count as f64 / REQUESTS_PER_THREAD_S;
    // In a failover the retries come on top, and the generator must not be what times out.
    (lanes.ceil() as usize).max((threads::cores() / 2).min(5)).min(threads::cores())
}

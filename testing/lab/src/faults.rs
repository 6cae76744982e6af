//! Inflicts a workload's faults on a fleet, and writes down what really happened when.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use roost_bucket::{Callers, FaultId};
use rustix::process::Signal;

use crate::data::Names;
use crate::fleet::{Cut, DiskCopy, Fleet, Node};
use crate::timeline::{FaultKind, Hit};
use crate::trouble::Troubles;
use crate::workload::{Fault, Workload};

/// How long a slow route takes to reach its full delay. A node that adapts its timeouts to what it
/// observes is never surprised.
const SLOW_ROUTE_RAMP_S: f64 = 10.0;
const STUTTER_STOPPED: Duration = Duration::from_secs(2);
const STUTTER_RUNNING: Duration = Duration::from_millis(30);

pub struct Injector<'a> {
    workload: &'a Workload,
    fleet: &'a Fleet,
    origin: Instant,
    hits: Mutex<Vec<Hit>>,
    /// The cuts in force. Overlapping faults may each hold the same one.
    cuts: Mutex<Vec<Cut>>,
}

impl<'a> Injector<'a> {
    pub fn new(workload: &'a Workload, fleet: &'a Fleet, origin: Instant) -> Self {
        Self { workload, fleet, origin, hits: Mutex::default(), cuts: Mutex::default() }
    }

    /// If it is dropped early, the faults then in force stay so.
    pub async fn run(&self, troubles: &Troubles) {
        join_all(self.workload.faults.iter().map(|fault| async move {
            let what = || format!("the {} at {} s", fault.kind, fault.at_s);
            let due_s = self.workload.warmup_s + fault.at_s;
            troubles.note(self.inflict(fault, due_s).await.with_context(what));
        }))
        .await;
    }

    pub fn into_hits(self) -> Vec<Hit> {
        let mut hits = self.hits.into_inner();
        hits.sort_by_key(|hit| hit.began);
        hits
    }

    async fn inflict(&self, fault: &Fault, due_s: f64) -> Result<()> {
        let mut old_disks = self.copy_disks(fault, due_s).await?;
        let victims = self.victims(fault, due_s).await?;
        old_disks.retain(|node, _| victims.contains(node));
        let nodes: Vec<&Node> = victims.iter().map(|&node| &self.fleet.nodes[node]).collect();
        self.sleep_until(due_s).await;

        let began = self.origin.elapsed();
        let in_bucket = self.apply(fault, &nodes).await?;
        let hit = self.record(fault, victims, began);
        let end = || self.hits.lock()[hit].ended = Some(self.origin.elapsed());

        let is_exit = matches!(fault.kind, FaultKind::Kill | FaultKind::Drain);
        if is_exit {
            try_join_all(nodes.iter().map(|node| see_out(node, fault, old_disks.get(&node.index))))
                .await?;
        }
        let lasts_s = match fault.kind {
            FaultKind::Join => Some(0.0),
            kind if kind.ends_process() => fault.restart_after_s,
            _ => fault.for_s,
        };
        let Some(lasts_s) = lasts_s else { return Ok(()) };
        let lasts = Duration::from_secs_f64(lasts_s);
        if fault.kind == FaultKind::Stutter {
            try_join_all(nodes.iter().map(|node| stutter(node, lasts))).await?;
        } else {
            tokio::time::sleep(lasts).await;
        }
        end();
        self.undo(fault, &nodes, in_bucket).await
    }

    /// The disks for `old_disk_s`, by node. With `owner_of` any node may be the victim, so all are copied.
    async fn copy_disks(&self, fault: &Fault, due_s: f64) -> Result<BTreeMap<usize, DiskCopy>> {
        let Some(age_s) = fault.old_disk_s else { return Ok(BTreeMap::new()) };
        self.sleep_until((due_s - age_s).max(0.0)).await;
        let candidates = self.fleet.nodes.iter().filter(|node| fault.may_hit(node.index));
        let copy = async |node: &Node| anyhow::Ok((node.index, node.copy_disk().await?));
        Ok(try_join_all(candidates.map(copy)).await?.into_iter().collect())
    }

    /// With `owner_of`, they are not known until the fault is due.
    async fn victims(&self, fault: &Fault, due_s: f64) -> Result<Vec<usize>> {
        let Some(group) = &fault.owner_of else { return Ok(fault.nodes.clone()) };
        let id = self.workload.first_database_of(group).context("there is no such group")?;
        let database = Names::new(self.workload, &self.fleet.names())?.of(id);
        self.sleep_until(due_s).await;
        Ok(vec![self.fleet.owner_of(&database).await?])
    }

    async fn sleep_until(&self, seconds: f64) {
        tokio::time::sleep_until((self.origin + Duration::from_secs_f64(seconds)).into()).await;
    }

    fn record(&self, fault: &Fault, nodes: Vec<usize>, began: Duration) -> usize {
        let (&Fault { kind, requests, status, .. }, in_force) = (fault, self.origin.elapsed());
        let mut hits = self.hits.lock();
        hits.push(Hit { kind, nodes, began, in_force, ended: None, requests, status });
        hits.len() - 1
    }

    async fn apply(&self, fault: &Fault, nodes: &[&Node]) -> Result<Vec<FaultId>> {
        self.change_cuts(|cuts| cuts.extend(peer_cuts(fault.kind, nodes)));
        for node in nodes {
            match fault.kind {
                FaultKind::Kill => node.tell_to_end(Signal::KILL)?,
                FaultKind::Drain => node.tell_to_end(Signal::TERM)?,
                FaultKind::Freeze | FaultKind::Stutter => node.freeze().await?,
                // The kernel would tell everyone of a kill, by resetting their connections. So the
                // process is stopped for good, and killed only when the power comes back: which
                // is when a real machine resets the connections of its earlier life.
                FaultKind::PowerCut => node.freeze().await?,
                FaultKind::HungDisk => node.hang_disk(1)?,
                FaultKind::Join => self.fleet.start_node(node).await?,
                FaultKind::ClockJump => node.jump_clock(factor(fault)?)?,
                FaultKind::FullDisk => node.fill_disk(1)?,
                // The load brings its own spikes, and the rest are the bucket's or the links'.
                _ => {}
            }
        }
        let injections = bucket_faults(fault, nodes)?.into_iter();
        try_join_all(injections.map(|(whom, what)| self.fleet.bucket.inject(whom, what))).await
    }

    async fn undo(&self, fault: &Fault, nodes: &[&Node], in_bucket: Vec<FaultId>) -> Result<()> {
        self.change_cuts(|cuts| {
            for healed in peer_cuts(fault.kind, nodes) {
                cuts.iter().position(|&cut| cut == healed).map(|index| cuts.remove(index));
            }
        });
        for node in nodes {
            match fault.kind {
                FaultKind::Kill | FaultKind::Drain => self.fleet.start_node(node).await?,
                FaultKind::PowerCut => {
                    node.tell_to_end(Signal::KILL)?;
                    see_out(node, fault, None).await?;
                    self.fleet.start_node(node).await?;
                }
                FaultKind::Freeze | FaultKind::Stutter => node.thaw()?,
                FaultKind::HungDisk => node.hang_disk(-1)?,
                FaultKind::ClockJump => node.jump_clock(-factor(fault)?)?,
                FaultKind::FullDisk => node.fill_disk(-1)?,
                _ => {}
            }
        }
        try_join_all(in_bucket.into_iter().map(|id| self.fleet.bucket.lift(id))).await.map(drop)
    }

    fn change_cuts(&self, change: impl FnOnce(&mut Vec<Cut>)) {
        let mut cuts = self.cuts.lock();
        change(&mut cuts);
        self.fleet.set_cuts(cuts.clone());
    }
}

async fn see_out(node: &Node, fault: &Fault, old_disk: Option<&DiskCopy>) -> Result<()> {
    if let Some(status) = node.ended().await? {
        let was_killed = status.signal() == Some(Signal::KILL.as_raw());
        ensure!(status.success() || was_killed, "{} did not drain cleanly ({status})", node.name);
    }
    match old_disk {
        Some(copy) => node.restore_disk(copy),
        None if fault.wipe => node.wipe(),
        None => Ok(()),
    }
}

/// Lets a frozen node run for a moment, over and over, and leaves it frozen.
async fn stutter(node: &Node, lasts: Duration) -> Result<()> {
    let end = Instant::now() + lasts;
    while Instant::now() + STUTTER_STOPPED < end {
        tokio::time::sleep(STUTTER_STOPPED).await;
        node.thaw()?;
        tokio::time::sleep(STUTTER_RUNNING).await;
        node.freeze().await?;
    }
    tokio::time::sleep_until(end.into()).await;
    Ok(())
}

fn peer_cuts(kind: FaultKind, nodes: &[&Node]) -> Vec<Cut> {
    let ip = |node: &&Node| node.addresses.peer.ip();
    match (kind, nodes) {
        (FaultKind::Cut | FaultKind::CutPeers, _) => nodes.iter().map(ip).map(Cut::AllOf).collect(),
        (FaultKind::CutLink, [a, b]) => vec![Cut::Between(ip(a), ip(b))],
        _ => Vec::new(),
    }
}

fn bucket_faults(fault: &Fault, nodes: &[&Node]) -> Result<Vec<(Callers, roost_bucket::Fault)>> {
    use roost_bucket::Fault::{Cut, ProxyErrors, SlowRoute, Stall, Throttle};
    let on_each = |what| nodes.iter().map(|node| (Callers::one(&node.name), what)).collect();
    Ok(match fault.kind {
        FaultKind::Cut | FaultKind::CutBucket => on_each(Cut),
        FaultKind::SlowRoute => {
            on_each(SlowRoute { extra_s: factor(fault)?, ramp_s: SLOW_ROUTE_RAMP_S })
        }
        FaultKind::BucketErrors => {
            let (requests, status) =
                fault.requests.zip(fault.status).context("it has no errors")?;
            on_each(ProxyErrors { requests, status })
        }
        FaultKind::BucketStall => vec![(Callers::All, Stall)],
        FaultKind::BucketThrottle => vec![(Callers::All, Throttle { factor: factor(fault)? })],
        _ => Vec::new(),
    })
}

fn factor(fault: &Fault) -> Result<f64> {
    fault.factor.context("it has no factor")
}

//! Inflicts a workload's faults on a fleet, and writes down what really happened when.

use std::os::unix::process::ExitStatusExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use roost_bucket::{Callers, FaultId};
use rustix::process::Signal;

use crate::fleet::{Cut, DiskCopy, Fleet, Node};
use crate::timeline::{FaultKind, Hit};
use crate::trouble::Troubles;
use crate::workload::{Fault, Workload};

pub struct Injector<'a> {
    fleet: &'a Fleet,
    origin: Instant,
    hits: Mutex<Vec<Hit>>,
    /// The cuts in force. Overlapping faults may each hold the same one.
    cuts: Mutex<Vec<Cut>>,
}

impl<'a> Injector<'a> {
    pub fn new(fleet: &'a Fleet, origin: Instant) -> Self {
        Self { fleet, origin, hits: Mutex::default(), cuts: Mutex::default() }
    }

    /// If it is dropped early, the faults then in force stay so.
    pub async fn run(&self, workload: &Workload, troubles: &Troubles) {
        join_all(workload.faults.iter().map(|fault| async move {
            let what = || format!("the {} at {} s", fault.kind, fault.at_s);
            let due_s = workload.warmup_s + fault.at_s;
            troubles.note(self.inflict(fault, due_s).await.with_context(what));
        }))
        .await;
    }

    pub fn into_hits(self) -> Vec<Hit> {
        self.hits.into_inner()
    }

    async fn inflict(&self, fault: &Fault, due_s: f64) -> Result<()> {
        let nodes: Vec<&Node> = fault.nodes.iter().map(|&node| &self.fleet.nodes[node]).collect();
        let mut old_disks = Vec::new();
        if let Some(age_s) = fault.old_disk_s {
            self.sleep_until((due_s - age_s).max(0.0)).await;
            old_disks = try_join_all(nodes.iter().map(|node| node.copy_disk())).await?;
        }
        self.sleep_until(due_s).await;

        let began = self.origin.elapsed();
        let in_bucket = self.apply(fault, &nodes).await?;
        let hit = self.record(fault, began);
        let end = || self.hits.lock()[hit].ended = Some(self.origin.elapsed());

        let is_exit = matches!(fault.kind, FaultKind::Kill | FaultKind::Drain);
        if is_exit {
            let each = nodes.iter().enumerate();
            try_join_all(each.map(|(index, node)| see_out(node, fault, old_disks.get(index))))
                .await?;
        }
        let lasts_s = match fault.kind {
            FaultKind::Join => Some(0.0),
            _ if is_exit => fault.restart_after_s,
            _ => fault.for_s,
        };
        let Some(lasts_s) = lasts_s else { return Ok(()) };
        tokio::time::sleep(Duration::from_secs_f64(lasts_s)).await;
        end();
        self.undo(fault, &nodes, in_bucket).await
    }

    async fn sleep_until(&self, seconds: f64) {
        tokio::time::sleep_until((self.origin + Duration::from_secs_f64(seconds)).into()).await;
    }

    fn record(&self, fault: &Fault, began: Duration) -> usize {
        let (nodes, in_force) = (fault.nodes.clone(), self.origin.elapsed());
        let mut hits = self.hits.lock();
        hits.push(Hit { kind: fault.kind, nodes, began, in_force, ended: None });
        hits.len() - 1
    }

    async fn apply(&self, fault: &Fault, nodes: &[&Node]) -> Result<Vec<FaultId>> {
        self.change_cuts(|cuts| cuts.extend(peer_cuts(fault.kind, nodes)));
        for node in nodes {
            match fault.kind {
                FaultKind::Kill => node.tell_to_end(Signal::KILL)?,
                FaultKind::Drain => node.tell_to_end(Signal::TERM)?,
                FaultKind::Freeze => node.freeze().await?,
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
                FaultKind::Freeze => node.thaw()?,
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

fn peer_cuts(kind: FaultKind, nodes: &[&Node]) -> Vec<Cut> {
    let ip = |node: &&Node| node.addresses.peer.ip();
    match (kind, nodes) {
        (FaultKind::Cut | FaultKind::CutPeers, _) => nodes.iter().map(ip).map(Cut::AllOf).collect(),
        (FaultKind::CutLink, [a, b]) => vec![Cut::Between(ip(a), ip(b))],
        _ => Vec::new(),
    }
}

fn bucket_faults(fault: &Fault, nodes: &[&Node]) -> Result<Vec<(Callers, roost_bucket::Fault)>> {
    use roost_bucket::Fault::{Cut, Stall, Throttle};
    Ok(match fault.kind {
        FaultKind::Cut | FaultKind::CutBucket => {
            nodes.iter().map(|node| (Callers::one(&node.name), Cut)).collect()
        }
        FaultKind::BucketStall => vec![(Callers::All, Stall)],
        FaultKind::BucketThrottle => vec![(Callers::All, Throttle { factor: factor(fault)? })],
        _ => Vec::new(),
    })
}

fn factor(fault: &Fault) -> Result<f64> {
    fault.factor.context("it has no factor")
}

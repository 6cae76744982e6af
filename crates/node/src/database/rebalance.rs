//! Measuring this node's load, and publishing what [`roost_protocol::rebalance`] decides about it.
//!
//! That changes only homes. Maintenance then [hands over](super::handover) whatever is away from home.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roost_format::PlacementRecord;
use roost_memory::Use;
use roost_protocol::placement::SHARDS;
use roost_protocol::rebalance::{Loads, Offer, Outlook, Pool, READ_EVERY, Reading, Used};

use super::Term;
use crate::cluster::placement::{ANSWER_LIMIT, publish};
use crate::cluster::probe::ping;
use crate::cluster::roster::{Peer, View};
use crate::runtime::scheduler::CpuUsage;

impl Term {
    /// How busy the request threads are. `None` for the first seconds of a term.
    pub fn utilization(&self) -> Option<f64> {
        Some(self.balancer.lock().loads()?[Pool::Requests as usize].utilization())
    }

    /// The load to tell a peer of, unless this node should not be given more databases now.
    pub fn offer(&self, revision: u64) -> Option<Loads> {
        let service = &self.service;
        let is_willing =
            service.config.rebalance && service.is_serving() && !service.memory.is_short();
        is_willing.then(|| self.balancer.lock().offer(service.tasks.now(), revision))?
    }

    /// How long its commits have lately waited at the gate.
    pub fn gate_wait(&self) -> Option<Duration> {
        self.balancer.lock().wait()
    }

    pub(super) fn note_commit(&self, waited_at_gate: Duration) {
        let mut passed = self.passed.lock();
        passed.commits += 1;
        passed.waited += waited_at_gate;
    }

    pub(super) fn note_upheaval(&self) {
        self.balancer.lock().handle_upheaval(self.tasks.now());
    }
}

pub(super) async fn rebalance(term: Arc<Term>) {
    let (service, balancer) = (&term.service, &term.balancer);
    let mut members = Vec::new();
    loop {
        term.tasks.sleep(READ_EVERY).await;
        let view = service.cluster.roster.view();
        // A failover's backlog is no load to place by, and its claims need the bucket.
        let terms: Vec<_> = view.peers.iter().map(|peer| peer.member.term).collect();
        let has_one_left = members.iter().any(|member| !terms.contains(member));
        let is_failing_over = has_one_left || !service.cluster.roster.sealing_terms().is_empty();
        if is_failing_over {
            term.note_upheaval();
        }
        members = terms;

        let (Some(outlook), reading) = (view.outlook(term.id), read(&term)) else { continue };
        let is_due = balancer.lock().handle_reading(reading, outlook);
        if is_due
            && service.config.rebalance
            && let Some(record) = survey_and_decide(&term, &view).await
            && publish(&service.cluster, record.clone()).await
        {
            term.note_upheaval();
            report(&record);
        }
    }
}

fn read(term: &Term) -> Reading {
    let (service, passed) = (&term.service, *term.passed.lock());
    let (usage, accounts) = (service.tasks.usage(), service.cpu_meter.usage().into_iter());
    let used = |CpuUsage { total, offloaded, requests, .. }| Used {
        time: [total.saturating_sub(offloaded), offloaded],
        requests,
    };
    let (open_databases, free_bytes) = service.memory.holdings_for(Use::Databases);
    Reading {
        open_databases,
        free_bytes,
        passed,
        is_link_full: service.store.is_link_full(),
        at: service.tasks.now(),
        threads: usage.request_threads,
        busy: usage.request_threads_busy,
        received: service.metrics.request_waits.get_sample_count(),
        accounts: accounts.map(|(account, cpu)| (account, used(cpu))).collect(),
    }
}

async fn survey_and_decide(term: &Term, view: &View) -> Option<PlacementRecord> {
    let outlook: Outlook<'_> = view.outlook(term.id)?;
    let ask = async |(node, peer): (usize, &Arc<Peer>)| {
        // Only directly: a node that needs a relay is a poor home.
        let answer = ping(&term.service.cluster, &peer.member, None);
        let pong = term.tasks.within(ANSWER_LIMIT, answer).await?.ok()?;
        (pong.term == Some(peer.member.term)).then_some((node, pong))
    };
    let others = view.peers.iter().enumerate().filter(|&(node, _)| node != outlook.us);
    // One for each shard is enough. A fleet that is busy throughout would otherwise send the square of its size.
    let count = view.peers.len() - 1;
    let first = if count > SHARDS { term.tasks.random() as usize % count } else { 0 };
    let others = others.cycle().skip(first).take(count.min(SHARDS));
    let pongs = Vec::from_iter(join_all(others.map(&ask)).await.into_iter().flatten());
    let waits = Vec::from_iter(pongs.iter().filter_map(|(_, pong)| pong.gate_wait));
    let offers = Vec::from_iter(pongs.into_iter().filter_map(|(node, pong)| {
        // One that has just been full may only be between two waves of a backlog.
        let loads = pong.offer.filter(|_| !pong.is_strained)?;
        Some(Offer { node, revision: pong.placement_revision, loads, wait: pong.gate_wait })
    }));
    let mut balancer = term.balancer.lock();
    tracing::debug!(own = ?balancer.loads(), wait = ?balancer.wait(), ?waits, ?offers, "surveyed the fleet");
    balancer.decide(term.tasks.now(), outlook, &offers, &waits)
}

fn report(record: &PlacementRecord) {
    for new in record.assignments.iter().filter(|it| it.revision == record.revision) {
        tracing::info!(unit = ?new.unit, to = new.node, "assigning a new home, to even out the load");
    }
}

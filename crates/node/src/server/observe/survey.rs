//! The whole fleet, as one node finds it by asking the others. Nothing is sent unless somebody looks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::{Member, PlacementRecord, Reason, SealNote};
use roost_protocol::headroom::{Budget, Holdings};
use serde::{Deserialize, Serialize};

use super::headroom::{Headroom, holdings};
use super::history::{KEPT, Rates, TICK, Tally};
use super::usage::Heaviest;
use super::vitals::{Levels, State, VERSION};
use crate::cluster::envelope;
use crate::cluster::messages::{Message, Question};
use crate::cluster::roster::Peer;
use crate::policy::quarantine::ListedCrash;
use crate::server::{Node, Server};
use crate::timeline::failing::FailingTimer;

pub(super) const ANSWER_LIMIT: Duration = Duration::from_secs(1);
/// A node's present rates are those of this many ticks.
const RECENT_TICKS: u32 = 3;
/// By this long after a tick, every node that is well has counted it.
const TICK_SETTLED: Duration = Duration::from_millis(300);
const TAKEOVERS_SHOWN: usize = 100;
const TIMERS_SHOWN: usize = 20;

/// The fleet as one node sees it without asking.
#[derive(Clone, Debug, Serialize)]
pub struct Fleet<N = FleetNode> {
    pub node: String,
    pub term: Option<String>,
    pub nodes: Vec<N>,
    /// How often this process has found its term sealed by a peer.
    pub terms_lost: u64,
    /// The homes that have been chosen by load.
    pub placement: PlacementRecord,
    /// In the messages that this process has answered for its peers, and in its answers.
    pub peer_bytes: u64,
    /// The commits that only its log holds, before compression.
    pub uncheckpointed_bytes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct FleetNode {
    pub name: String,
    pub term: String,
    pub address: String,
    pub started_ms: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Survey {
    #[serde(flatten)]
    pub fleet: Fleet<SurveyedNode>,
    pub now_ms: u64,
    pub total: Rates,
    /// `None` if a node did not answer.
    pub headroom: Option<Headroom>,
    pub heaviest: Heaviest,
    /// Newest first.
    pub takeovers: Vec<Takeover>,
    /// Newest first.
    pub quarantine: Vec<ListedCrash>,
    pub failing_timers: FailingTimers,
    /// Oldest first. It holds only the work of the nodes that answered.
    pub history: Vec<Point>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FailingTimers {
    pub count: usize,
    /// One for each of the databases whose timers have been handed out most often.
    pub worst: Vec<FailingTimer>,
}

impl FailingTimers {
    pub(super) fn of(server: &Server) -> Self {
        let now_ms = server.tasks.wall_clock().as_millis() as u64;
        let (count, worst) = server.service.backend.failing_timers.summary(now_ms, TIMERS_SHOWN);
        Self { count, worst }
    }

    /// A database that has moved is listed by both of its owners for a while.
    fn sum<'a>(nodes: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let mut count = nodes.clone().map(|it| it.count).sum();
        let mut worst = Vec::from_iter(nodes.flat_map(|it| it.worst.iter().cloned()));
        worst.sort_by_key(|it| Reverse((it.attempt, it.again_ms)));
        let mut listed = BTreeSet::new();
        worst.retain(|it| {
            let is_new = listed.insert(it.db.clone());
            count -= if is_new { 0 } else { it.count.min(count) };
            is_new
        });
        worst.truncate(TIMERS_SHOWN);
        Self { count, worst }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct SurveyedNode {
    #[serde(flatten)]
    pub member: FleetNode,
    pub state: State,
    pub version: Option<String>,
    pub load: Option<Load>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Load {
    #[serde(flatten)]
    pub rates: Rates,
    #[serde(flatten)]
    pub levels: Levels,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Point {
    pub at_ms: u64,
    #[serde(flatten)]
    pub rates: Rates,
}

#[derive(Clone, Debug, Serialize)]
pub struct Takeover {
    pub node: String,
    pub term: String,
    pub reason: Reason,
    pub explanation: String,
    pub by: String,
    pub at_ms: u64,
    /// `None` until the seal is finished.
    pub took_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    state: State,
    version: String,
    levels: Levels,
    /// Newest first, by age, so that it does not matter whose clock is wrong.
    ticks: Vec<(Duration, Tally)>,
    seals: Vec<(Member, SealNote)>,
    holdings: Option<Holdings>,
    #[serde(deserialize_with = "roost_format::appended")]
    failing_timers: FailingTimers,
}

impl Report {
    fn recent(&self) -> Tally {
        let ticks = self.ticks.iter().take(RECENT_TICKS as usize);
        ticks.fold(Tally::default(), |sum, (_, tick)| sum.plus(*tick))
    }
}

pub(in crate::server) fn report(server: &Server, question: Question) -> Report {
    let span = question.history.clamp(TICK * (RECENT_TICKS + 1), KEPT);
    let mut seals = if question.seals { server.cluster.roster.seals() } else { Vec::new() };
    seals.sort_by_key(|(_, note)| Reverse(note.began_ms));
    seals.truncate(TAKEOVERS_SHOWN);
    let report = Report {
        state: State::of(server),
        version: VERSION.into(),
        levels: Levels::of(server),
        ticks: server.history.last(span, server.tasks.now()),
        seals,
        holdings: None,
        failing_timers: FailingTimers::of(server),
    };
    let holdings = holdings(server, &report.recent().rates(TICK * RECENT_TICKS));
    Report { holdings: Some(holdings), ..report }
}

impl Node {
    pub fn fleet(&self) -> Fleet {
        fleet_of(
            &self.0,
            self.0.cluster.roster.view().peers.iter().map(|peer| listed(peer)).collect(),
        )
    }

    /// Asks every node how it is, and for up to ten minutes of `history`. Takes a second at most.
    pub async fn survey(&self, history: Duration) -> Survey {
        let (server, view) = (&self.0, self.0.cluster.roster.view());
        // A node knows only of the takeovers since about its own start, so the eldest is asked too.
        let reachable = view.peers.iter().filter(|peer| peer.is_reachable());
        let eldest = reachable.min_by_key(|peer| peer.member.started_ms).map(|p| p.member.term);
        let question = |peer: &Peer| Question { history, seals: Some(peer.member.term) == eldest };
        let reports = join_all(view.peers.iter().map(|peer| ask(server, peer, question(peer))));
        let (now, mut seals) = (server.tasks.wall_clock(), server.cluster.roster.seals());
        let (reports, heaviest) = join(reports, self.heaviest(None)).await;

        let answered = || reports.iter().flatten().map(|(report, _)| report);
        seals.extend(answered().flat_map(|report| report.seals.iter().cloned()));
        let total = answered().map(Report::recent).fold(Tally::default(), Tally::plus);
        let nodes = view.peers.iter().zip(&reports);
        let holdings = nodes
            .clone()
            .map(|(peer, answer)| Some((peer.zone.as_deref(), answer.as_ref()?.0.holdings?)));
        let holdings = holdings.collect::<Option<Vec<_>>>().filter(|all| !all.is_empty());
        let config = &server.config;
        let budget =
            Budget { reads: config.bucket_reads_per_s, writes: config.bucket_writes_per_s };
        let nodes = nodes.map(|(peer, answer)| surveyed(peer, answer.as_ref().map(|(it, _)| it)));
        Survey {
            fleet: fleet_of(server, nodes.collect()),
            now_ms: now.as_millis() as u64,
            total: total.rates(TICK * RECENT_TICKS),
            headroom: holdings.map(|all| Headroom::of(all, budget)),
            heaviest,
            takeovers: takeovers(seals),
            quarantine: server.policy.list_crashes(),
            failing_timers: FailingTimers::sum(answered().map(|report| &report.failing_timers)),
            history: points(reports.iter().flatten(), now, history.min(KEPT)),
        }
    }
}

/// The report comes with the time on our wall clock at which it arrived.
async fn ask(server: &Arc<Server>, peer: &Peer, question: Question) -> Option<(Report, Duration)> {
    let report = if peer.member.address == server.config.address {
        report(server, question)
    } else {
        let relay = peer.route().relay;
        let answer = envelope::ask(
            &server.cluster,
            &peer.member,
            relay.as_deref(),
            &Message::Report(question),
        );
        server.tasks.within(ANSWER_LIMIT, answer).await?.ok()?
    };
    Some((report, server.tasks.wall_clock()))
}

fn fleet_of<N>(server: &Server, nodes: Vec<N>) -> Fleet<N> {
    Fleet {
        node: server.config.name.clone(),
        term: server.service.term().map(|term| term.id.to_string()),
        nodes,
        terms_lost: server.metrics.terms_lost.get(),
        placement: (*server.cluster.roster.placement()).clone(),
        peer_bytes: server.metrics.peer_bytes.get(),
        uncheckpointed_bytes: server.metrics.uncheckpointed_bytes.get() as u64,
    }
}

fn listed(peer: &Peer) -> FleetNode {
    let Member { term, name, address, started_ms } = peer.member.clone();
    FleetNode { name, term: term.to_string(), address, started_ms, zone: peer.zone.clone() }
}

fn surveyed(peer: &Peer, report: Option<&Report>) -> SurveyedNode {
    let load = |report: &Report| Load {
        rates: report.recent().rates(TICK * RECENT_TICKS),
        levels: report.levels,
    };
    SurveyedNode {
        member: listed(peer),
        state: report.map_or(State::Silent, |report| report.state),
        version: report.map(|report| report.version.clone()),
        load: report.map(load),
    }
}

fn takeovers(mut seals: Vec<(Member, SealNote)>) -> Vec<Takeover> {
    seals.sort_by_key(|(member, note)| Reverse((note.began_ms, member.term, note.finished_ms)));
    seals.dedup_by_key(|(member, _)| member.term);
    let takeover = |(member, note): (Member, SealNote)| Takeover {
        node: member.name,
        term: member.term.to_string(),
        reason: note.reason,
        explanation: note.reason.to_string(),
        by: note.by,
        at_ms: note.began_ms,
        took_ms: note.finished_ms.map(|finished| finished.saturating_sub(note.began_ms)),
    };
    seals.into_iter().take(TAKEOVERS_SHOWN).map(takeover).collect()
}

fn points<'a>(
    reports: impl Iterator<Item = &'a (Report, Duration)>,
    now: Duration,
    span: Duration,
) -> Vec<Point> {
    let mut sums = BTreeMap::<u64, Tally>::new();
    let tick_ms = TICK.as_millis() as u64;
    for (report, arrived) in reports {
        for (age, tick) in &report.ticks {
            let ended_ms = arrived.saturating_sub(*age).as_millis() as u64;
            let sum = sums.entry((ended_ms + tick_ms / 2) / tick_ms * tick_ms).or_default();
            *sum = sum.plus(*tick);
        }
    }
    // At either end, some nodes' ticks would be missing from the sum.
    let whole = (now + TICK).saturating_sub(span)..=now.saturating_sub(TICK_SETTLED);
    sums.retain(|&at_ms, _| whole.contains(&Duration::from_millis(at_ms)));
    sums.into_iter().map(|(at_ms, sum)| Point { at_ms, rates: sum.rates(TICK) }).collect()
}

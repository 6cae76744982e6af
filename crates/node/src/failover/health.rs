//! Runs a node's [`Health`]: compares it with its peers while work is overdue, and hands its term
//! to one that does better.
//!
//! Giving up a term is what a crash does too, so no verdict here can be unsafe. Safety rests on one
//! thing alone: the node shuts its output gate before it asks a peer to seal, because that peer
//! will not wait for the read lease to run out.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, pending};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{Cell, Member, Reason, TermId, keys};
use roost_protocol::health::{
    Health, MAX_BACKLOG_BYTES, PAUSE, PEERS_ASKED_OF_STRAIN, PEERS_FOR_A_DECISION, PEERS_RETRIES,
    ROUND, Round, Rules, STRAIN_SURVEY, THREADS_STUCK,
};
use tokio::sync::Notify;

use super::Failover;
use super::seal::Leads;
use super::seal::seal;
use crate::cluster::envelope::ask;
use crate::cluster::joining::{Joiner, wait_until_reachable};
use crate::cluster::messages::{Comparison, Finish, Message};
use crate::cluster::probe::ping;
use crate::cluster::roster::Peer;
use crate::runtime::tasks::{unless, until};
use crate::storage::store::{Sprint, Sprinter, TimeLimit};
use crate::world::{Instant, Runtime};

/// One attempt to join may fail by chance. Each takes about a second.
const JOIN_ATTEMPTS_PER_WARNING: u64 = 10;

#[derive(Default)]
pub(crate) struct Monitor {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    health: Health,
    /// The last sprint in which a peer did better. It is repeated for as long as that goes on, so
    /// that a request which fails for everyone, or a peer that is ill too, hides nothing.
    sprint: Option<Sprint>,
    races_under_way: usize,
    /// The peers that did better when they were last asked. Each is taken out while it is being asked
    /// again, so one that falls silent holds up a single round and not all that follow.
    better_peers: Vec<Arc<Peer>>,
    others_asked: usize,
    /// The term that this node last gave up, and the sprint over which it did.
    gave_up: Option<TermId>,
    gave_up_over: Option<Sprint>,
    /// When a task was given to the background threads that they have not run yet.
    background_asked: Option<Instant>,
}

impl Monitor {
    pub fn is_clear(&self) -> bool {
        self.state.lock().health.is_clear()
    }

    pub fn is_unwell(&self) -> bool {
        self.state.lock().health.is_unwell()
    }

    /// The term that this node last gave up. Its output gate is shut for good.
    pub fn gave_up(&self) -> Option<TermId> {
        self.state.lock().gave_up
    }

    pub fn is_strained(&self, now: Instant) -> bool {
        self.state.lock().health.is_strained(now)
    }

    pub fn is_trouble_shared(&self, now: Instant) -> bool {
        self.state.lock().health.is_trouble_shared(now)
    }
}

/// Returns once most of the fleet can reach this node, and it does as well as its peers at the
/// requests that every commit needs and at whatever it last failed at. One that joined with a fault
/// would take databases, and lose them again.
///
/// Each wait may last for minutes, in which another fault can begin. So they come in turn, with the
/// sprints last, and all are repeated until they pass in one go. True if it may be on one side of a split.
pub(crate) async fn until_fit_to_join(
    failover: &Arc<Failover>,
    us: &Member,
    joiner: Joiner,
) -> bool {
    let Monitor { state, changed } = &failover.health;
    let mut attempts = 0;
    loop {
        until(changed, || failover.health.is_clear().then_some(())).await;
        let may_be_split = wait_until_reachable(&failover.cluster, us, joiner).await;
        let mut sprints = Sprint::of_every_commit(us.term);
        sprints.extend(state.lock().gave_up_over.clone());
        let run = |sprint| race(failover, sprint, Rules::TO_JOIN, PEERS_FOR_A_DECISION);
        let rounds = join_all(sprints.into_iter().map(run)).await;
        if !rounds.into_iter().any(Round::is_lost) && failover.health.is_clear() {
            return may_be_split;
        }
        attempts += 1;
        if attempts % JOIN_ATTEMPTS_PER_WARNING == 0 {
            tracing::warn!(
                "a peer reaches the bucket better than this node, so it takes no databases"
            );
        }
    }
}

/// Costs the bucket and the peers nothing while no work is overdue.
pub(crate) async fn monitor(failover: Arc<Failover>) {
    let mut last_round = failover.tasks.now();
    loop {
        let asleep_since = failover.tasks.now();
        failover.tasks.sleep(ROUND).await;
        let now = failover.tasks.now();
        if failover.store.is_link_full() || failover.service.scheduler.is_overloaded() {
            failover.health.state.lock().health.handle_strain(now);
        }
        failover.cluster.metrics.strained.set(failover.health.is_strained(now).into());
        // No peer can be asked, since messages pass through those threads. And none could do worse.
        if failover.service.scheduler.standstill() >= THREADS_STUCK && has_peers(&failover) {
            record(&failover, Round::Paused, None, None);
            continue;
        }
        // With half a tick more, since a timer may be a little early or late.
        let since_last_round = now - last_round + ROUND / 2;
        let is_stuck = background_lag(&failover) >= THREADS_STUCK
            && !failover.service.scheduler.is_overloaded();
        if now - asleep_since >= PAUSE || is_stuck {
            if !is_stuck || since_last_round >= PAUSE {
                last_round = now;
                failover.tasks.spawn(Runtime::Log, report_pause(failover.clone()));
            }
            continue;
        }
        let telling = failover.health.state.lock().sprint.clone();
        let sprint = telling.or_else(|| choose_sprint(&failover));
        if failover.service.term().is_some() {
            note_tick(&failover, sprint.is_some());
        }
        let Some(sprint) = sprint else {
            record(&failover, Round::Passed, None, None);
            continue;
        };
        let bytes = sprint.upload_bytes();
        let transfer_time = failover.store.transfer_time(bytes);
        let nodes = failover.cluster.roster.view().ring.len();
        let mut state = failover.health.state.lock();
        let gap = state.health.gap(state.races_under_way, bytes, transfer_time);
        // With over half of the link, sprints would slow each other, and convict a sound node.
        let least_gap = (2 * failover.store.measured_time(bytes))
            .max(state.health.gap_in_a_fleet_of(nodes, state.races_under_way, now));
        if gap.is_some_and(|gap| since_last_round >= gap.max(least_gap))
            && !state.health.holds_back(bytes, state.races_under_way, now)
        {
            state.races_under_way += 1;
            let last_on_time = failover.store.last_write_on_time();
            let rules = state.health.rules_to_stay(sprint.has_failed, last_on_time, now);
            drop(state);
            last_round = now;
            let racer = failover.clone();
            failover.tasks.spawn(Runtime::Log, async move {
                let round = race(&racer, sprint, rules, 1).await;
                if round == Round::Passed {
                    record(&racer, Round::Passed, None, None);
                }
                let mut state = racer.health.state.lock();
                state.health.handle_upload(bytes, round, racer.tasks.now());
                state.races_under_way -= 1;
            });
        }
    }
}

fn note_tick(failover: &Arc<Failover>, is_overdue: bool) {
    let (now, mut state) = (failover.tasks.now(), failover.health.state.lock());
    state.health.handle_tick(is_overdue, now);
    if state.health.poll_survey(now) {
        drop(state);
        failover.tasks.spawn(Runtime::Log, survey_strain(failover.clone()));
    }
}

async fn survey_strain(failover: Arc<Failover>) {
    let mut peers = failover.cluster.neighbours();
    peers.truncate(PEERS_ASKED_OF_STRAIN);
    let is_strained = async |peer: &Arc<Peer>| {
        let route = peer.route();
        let pong = ping(&failover.cluster, &peer.member, route.relay.as_deref());
        let pong = failover.tasks.within(STRAIN_SURVEY / 2, pong).await;
        !matches!(pong, Some(Ok(pong)) if !pong.is_strained)
    };
    let strained = join_all(peers.iter().map(&is_strained)).await.into_iter().filter(|&it| it);
    let (strained, asked) = (strained.count(), peers.len());
    tracing::debug!(strained, asked, "this node has long been behind, and asked how its peers are");
    failover.health.state.lock().health.handle_survey(strained, asked);
}

fn has_peers(failover: &Failover) -> bool {
    let terms = failover.cluster.roster.open_terms();
    terms.iter().any(|peer| peer.member.address != failover.config.address)
}

/// How long the background threads have left a task waiting. If they have none, they are given one.
fn background_lag(failover: &Arc<Failover>) -> Duration {
    let now = failover.tasks.now();
    let mut state = failover.health.state.lock();
    if let Some(asked) = state.background_asked {
        return now - asked;
    }
    state.background_asked = Some(now);
    drop(state);
    let marked = failover.clone();
    failover.tasks.spawn(Runtime::Background, async move {
        marked.health.state.lock().background_asked = None
    });
    Duration::ZERO
}

/// On a slow bucket every request is overdue, and the one that has waited longest is the likeliest to be
/// stuck. The choice is still random, or a request that fails for everyone would hide the others.
fn choose_sprint(failover: &Failover) -> Option<Sprint> {
    let of_log = failover.service.term().and_then(|term| {
        let wait = term.wal.log.oldest_wait()?;
        Some((wait.since, failover.store.sprint_of_log(&keys::cell(term.id, Cell(0)), wait)?))
    });
    let now = failover.tasks.now();
    let draw = |(since, _): &(Instant, Sprint)| {
        (now - *since).min(failover.config.patience) * (failover.tasks.random() % 1024) as u32
    };
    failover.store.sprints().into_iter().chain(of_log).max_by_key(draw).map(|(_, sprint)| sprint)
}

/// Runs the sprint. If that is overdue, it has so many `peers` run it too, and records the round.
async fn race(failover: &Arc<Failover>, sprint: Sprint, rules: Rules, peers: usize) -> Round {
    let Failover { store, tasks, .. } = &**failover;
    let (began, limit) = (tasks.now(), store.time_limit(&sprint, rules.head_start));
    let sprinter = Sprinter::new(limit, (u32::MAX, rules.retry_gap()));
    let ours = store.run_sprint(&sprint, &sprinter).boxed().shared();
    unless(sprinter.is_overdue.cancelled(), ours.clone()).await;
    if !sprinter.is_overdue.is_cancelled() {
        return Round::Passed;
    }
    let judge = async {
        if failover.cluster.outbound.is_blocked() {
            return (Round::Outpaced, None);
        }
        let backlog = store.bytes_in_flight().min(MAX_BACKLOG_BYTES);
        let mut sprints = vec![sprint.clone()];
        sprints.extend((backlog > sprint.upload_bytes()).then(|| sprint.with_upload(backlog)));
        let asked = ask_peers(failover, peers, sprints, limit, sprinter.was_throttled());
        let (peer, peer_took) = match asked.await {
            Ok(first) => first,
            Err(Round::Level) if !sprinter.has_landed() => return (Round::Void, None),
            Err(round) => return (round, None),
        };
        let allowed = rules.time_allowed(peer_took, sprinter.has_landed());
        tasks.within(began + allowed - tasks.now(), ours.clone()).await;
        match ours.peek() {
            Some(&Some(took)) if took <= allowed => (Round::Level, None),
            _ => (Round::lost(sprinter.has_landed(), sprinter.tries()), Some(peer)),
        }
    };
    let keep_running = ours.clone().then(|_| pending::<()>());
    let (round, peer) = unless(keep_running, judge).await.expect("running never ends");
    tracing::debug!(?round, ?sprint, ?limit, took = ?ours.peek(), "a sprint was overdue");
    record(failover, round, round.is_lost().then(|| sprint.clone()), peer);
    round
}

async fn report_pause(failover: Arc<Failover>) {
    let limit = TimeLimit { round_trip: PAUSE, transfer: Duration::ZERO };
    if let Ok((peer, _)) =
        ask_peers(&failover, PEERS_FOR_A_DECISION, Vec::new(), limit, false).await
    {
        record(&failover, Round::Paused, None, Some(peer));
    }
}

/// Has up to `count` peers run the sprints at once. Returns the first to finish and its time, or else the round's outcome.
async fn ask_peers(
    failover: &Arc<Failover>,
    count: usize,
    sprints: Vec<Sprint>,
    limit: TimeLimit,
    was_throttled: bool,
) -> Result<(Arc<Peer>, Duration), Round> {
    // The peer keeps its own time, so this process may be paused again before it hears.
    let longest = longest_run(limit);
    let message =
        Message::Race(Comparison { sprints, limit, was_throttled, retries: PEERS_RETRIES });
    let finish_of = async |peer: Arc<Peer>| {
        let route = peer.route();
        let finish = ask(&failover.cluster, &peer.member, route.relay.as_deref(), &message);
        let finish: Finish = failover.tasks.within(longest + PAUSE, finish).await?.ok()?;
        Some((peer, finish))
    };
    let mut finishes: FuturesUnordered<_> =
        choose_peers(failover, count).into_iter().map(&finish_of).collect();
    let mut round = Round::NoPeer;
    while let Some(finish) = finishes.next().await {
        match finish {
            Some((peer, Finish { has_finished: true, took })) => {
                return Ok((peer, took.min(longest)));
            }
            Some(_) => round = Round::Level,
            None => {}
        }
    }
    Err(round)
}

/// One that has done better, if there is one, and then others in turn. Chance could choose a silent one again and again.
fn choose_peers(failover: &Failover, count: usize) -> Vec<Arc<Peer>> {
    let better = failover.health.state.lock().better_peers.pop();
    let mut chosen = Vec::from_iter(better.filter(|peer| !peer.over.is_cancelled()));
    let mut others = failover.cluster.neighbours();
    others.retain(|peer| !chosen.iter().any(|chosen| Arc::ptr_eq(chosen, peer)));
    let (wanted, mut state) =
        ((count - chosen.len()).min(others.len()), failover.health.state.lock());
    let first = state.others_asked.checked_rem(others.len()).unwrap_or(0);
    state.others_asked += wanted;
    chosen.extend(others.into_iter().cycle().skip(first).take(wanted));
    chosen
}

fn record(failover: &Arc<Failover>, round: Round, sprint: Option<Sprint>, peer: Option<Arc<Peer>>) {
    let mut state = failover.health.state.lock();
    let was_unwell = state.health.is_unwell();
    state.health.handle_round(round, failover.tasks.now());
    failover.store.set_route_in_doubt(!state.health.is_clear());
    // While any evidence stands, only its own sprint can clear it.
    if sprint.is_some() || state.health.is_clear() {
        state.sprint = sprint;
    }
    if let Some(peer) = &peer {
        state.better_peers.retain(|other| !Arc::ptr_eq(other, peer) && !other.over.is_cancelled());
        state.better_peers.push(peer.clone());
    }
    let (is_unwell, sprint) = (state.health.is_unwell(), state.sprint.clone());
    drop(state);
    failover.health.changed.notify_waiters();
    failover.cluster.metrics.unwell.set(is_unwell.into());
    if was_unwell && !is_unwell {
        tracing::info!("this node does as well as its peers again");
    }
    if is_unwell
        && (round.is_lost() || round == Round::Paused)
        && let Some(term) = failover.service.term().filter(|term| !term.tasks.has_ended())
    {
        let fault = match &sprint {
            Some(sprint) => {
                format!("the peer gets through to the bucket far sooner with {sprint:?}")
            }
            None => "this process keeps being paused, or some of its threads are stuck".into(),
        };
        tracing::warn!(
            fault,
            peer = peer.as_ref().map(|peer| &peer.member.name),
            "giving up this node's databases until it is well"
        );
        if !broken!(AnUnwellNodeKeepsItsGateOpen) {
            term.wal.log.renounce();
            term.tasks.end();
        }
        let mut state = failover.health.state.lock();
        (state.gave_up, state.gave_up_over) = (Some(term.id), sprint);
        if let Some(peer) = peer {
            failover.tasks.spawn(Runtime::Log, ask_to_seal(failover.clone(), peer, term.id));
        }
    }
}

/// Should the message be lost, the term's watchers learn the same from their next ping.
async fn ask_to_seal(failover: Arc<Failover>, peer: Arc<Peer>, term: TermId) {
    let (route, message) = (peer.route(), Message::TakeOver(term));
    let asked = ask::<()>(&failover.cluster, &peer.member, route.relay.as_deref(), &message);
    failover.tasks.within(failover.config.patience, asked).await;
}

/// The peer's side of a race. With no sprints, the question is only whether this node is well.
pub(crate) async fn run_for_a_peer(failover: &Arc<Failover>, comparison: Comparison) -> Finish {
    let Comparison { mut sprints, limit, retries, was_throttled } = comparison;
    let (began, most) = (failover.tasks.now(), failover.config.patience);
    let limit =
        TimeLimit { round_trip: limit.round_trip.min(most), transfer: limit.transfer.min(most) };
    if broken!(ASecondOpinionTriesNothing) {
        sprints.clear();
    }
    let sprinter =
        Sprinter::new(limit, (retries.min(PEERS_RETRIES), limit.round_trip)).against(was_throttled);
    // Side by side, as the asker's sprint shares its link with its backlog.
    let run = join_all(sprints.iter().map(|sprint| failover.store.run_sprint(sprint, &sprinter)));
    let has_finished = failover.health.is_clear()
        && failover.service.is_serving()
        && background_lag(failover) < PAUSE
        && (failover.tasks.within(longest_run(limit), run).await)
            .is_some_and(|times| !times.contains(&None));
    Finish { has_finished, took: failover.tasks.now() - began }
}

fn longest_run(limit: TimeLimit) -> Duration {
    2 * limit.total() + limit.round_trip * PEERS_RETRIES
}

/// For a term whose holder has given it up, and shut its output gate.
pub(crate) fn take_over(failover: &Arc<Failover>, term: TermId) {
    let sealer = failover.clone();
    failover.tasks.spawn(Runtime::Log, async move {
        seal(&sealer, term, Reason::Unwell, Leads::default()).await;
    });
}

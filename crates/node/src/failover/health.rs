//! Runs a node's [`Health`]: compares it with its peers while work is overdue, and hands its term
//! to one that does better.
//!
//! Giving up a term is what a crash does too, so no verdict here can be unsafe. Safety rests on one
//! thing alone: the node shuts its output gate before it asks a peer to seal, because that peer
//! will not wait for the read lease to run out.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{Cell, Member, Reason, TermId, keys};
use roost_protocol::health::{
    ALLOWED, ALLOWED_IN_A_RACE, ALLOWED_TO_JOIN, Attempt, Health, MAX_BACKLOG_BYTES, PAUSE,
    PEERS_FOR_A_DECISION, ROUND, Round, THREADS_STUCK,
};
use tokio::sync::Notify;

use super::Failover;
use super::seal::Leads;
use super::seal::seal;
use crate::cluster::envelope::ask;
use crate::cluster::joining::{Joiner, wait_until_reachable};
use crate::cluster::messages::{Comparison, Message};
use crate::cluster::roster::Peer;
use crate::runtime::tasks::{unless, until};
use crate::storage::store::{TimeLimit, Trial};
use crate::world::{Instant, Runtime};

/// A peer that is throttled tries at most this many times in the time that a trial allows.
const TRIES_IF_THROTTLED: u32 = 16;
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
    /// The last trial that only the peer passed. It is repeated for as long as that goes on, so
    /// that a request which fails for everyone, or a peer that is ill too, hides nothing.
    trial: Option<Trial>,
    /// The peers that did better when they were last asked. Each is taken out while it is being asked
    /// again, so one that falls silent holds up a single round and not all that follow.
    better_peers: Vec<Arc<Peer>>,
    /// The term that this node last gave up, and the trial over which it did.
    gave_up: Option<TermId>,
    gave_up_over: Option<Trial>,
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

    pub fn is_excused(&self, now: Instant) -> bool {
        self.state.lock().health.is_excused(now)
    }
}

/// Returns once most of the fleet can reach this node, and it does as well as its peers at the
/// requests that every commit needs and at whatever it last failed at. One that joined with a fault
/// would take databases, and lose them again.
///
/// Each wait may last for minutes, in which another fault can begin. So they come in turn, with the
/// trials last, and all are repeated until they pass in one go.
pub(crate) async fn until_fit_to_join(failover: &Arc<Failover>, us: &Member, joiner: Joiner) {
    let Monitor { state, changed } = &failover.health;
    for attempt in 1.. {
        until(changed, || failover.health.is_clear().then_some(())).await;
        wait_until_reachable(&failover.cluster, us, joiner).await;
        let mut trials = Trial::of_every_commit(us.term);
        trials.extend(state.lock().gave_up_over.clone());
        let play = |trial| play_round(failover, trial, ALLOWED_TO_JOIN, PEERS_FOR_A_DECISION);
        let rounds = join_all(trials.into_iter().map(play)).await;
        if !rounds.into_iter().any(Round::shows_a_better_route) && failover.health.is_clear() {
            return;
        }
        if attempt % JOIN_ATTEMPTS_PER_WARNING == 0 {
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
        let telling = failover.health.state.lock().trial.clone();
        let Some(trial) = telling.or_else(|| choose_trial(&failover)) else {
            record(&failover, Round::Passed, None, None);
            continue;
        };
        let bytes = trial.upload_bytes();
        let transfer_time = failover.store.transfer_time(bytes);
        let nodes = failover.cluster.roster.view().ring.len();
        let gap = {
            let health = &failover.health.state.lock().health;
            health.gap(bytes, transfer_time).max(health.gap_in_a_fleet_of(nodes, now))
        };
        // Sent faster than the link carries them, trials would fail each other, and convict a sound node.
        if since_last_round >= gap.max(failover.store.measured_time(bytes)) {
            last_round = now;
            let player = failover.clone();
            failover.tasks.spawn(Runtime::Log, async move {
                if play_round(&player, trial, ALLOWED, 1).await == Round::Passed {
                    record(&player, Round::Passed, None, None);
                }
            });
        }
    }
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
fn choose_trial(failover: &Failover) -> Option<Trial> {
    let of_log = failover.service.term().and_then(|term| {
        let wait = term.wal.log.oldest_wait()?;
        Some((wait.since, failover.store.trial_of_log(&keys::cell(term.id, Cell(0)), wait)?))
    });
    let now = failover.tasks.now();
    let draw = |(since, _): &(Instant, Trial)| {
        (now - *since).min(failover.config.patience) * (failover.tasks.random() % 1024) as u32
    };
    failover.store.trials().into_iter().chain(of_log).max_by_key(draw).map(|(_, trial)| trial)
}

fn take_any<T>(failover: &Failover, items: &mut Vec<T>) -> Option<T> {
    let count = items.len();
    (count > 0).then(|| items.swap_remove(failover.tasks.random() as usize % count))
}

/// Makes the trial. If it fails, asks so many `peers`, and records the round.
async fn play_round(
    failover: &Arc<Failover>,
    mut trial: Trial,
    for_a_round_trip: Duration,
    peers: usize,
) -> Round {
    let limit = failover.store.time_limit(&trial, for_a_round_trip);
    let was_throttled = match failover.store.make_trial(&trial, limit).await {
        Attempt::Passed => return Round::Passed,
        failed => failed == Attempt::Throttled,
    };
    let (round, peer) = if failover.cluster.outbound.is_blocked() {
        (Round::OnlyPeerPassed, None)
    } else {
        let backlog = backlog_bytes(failover);
        let mut trials = vec![trial.clone()];
        trials.extend((backlog > trial.upload_bytes()).then(|| trial.with_upload(backlog)));
        // On a bucket that throttles everyone, one of several would get through by luck.
        let peers = if was_throttled { 1 } else { peers };
        match ask_peers(failover, peers, Comparison { trials, limit, was_throttled }).await {
            // A bucket that throttles this node does answer it, and has asked for fewer requests.
            (Round::BothFailed, _) if !was_throttled => {
                trial = trial.smallest();
                race(failover, &trial, peers).await
            }
            decided => decided,
        }
    };
    tracing::debug!(?round, ?trial, ?limit, was_throttled, "a trial failed");
    record(failover, round, Some(trial).filter(|_| round.shows_a_better_route()), peer);
    round
}

fn backlog_bytes(failover: &Failover) -> u64 {
    failover.store.bytes_in_flight().min(MAX_BACKLOG_BYTES)
}

/// Decides a round in which both trials failed. [`roost_protocol::health`] has the rule.
async fn race(failover: &Arc<Failover>, trial: &Trial, peers: usize) -> (Round, Option<Arc<Peer>>) {
    let store = &failover.store;
    // If even its segments are late, this node's link may merely be full.
    let second = if failover.service.is_serving() {
        trial.clone()
    } else {
        trial.with_upload(backlog_bytes(failover))
    };
    let ask_for = |trial: Trial| {
        let limit = store.time_limit(&trial, ALLOWED_IN_A_RACE);
        ask_peers(failover, peers, Comparison { trials: vec![trial], limit, was_throttled: false })
    };
    let theirs = async {
        match ask_for(trial.clone()).await {
            (Round::OnlyPeerPassed, _) => ask_for(second).await,
            failed => failed,
        }
    };
    let ours = store.until_any_passes(trial, store.time_limit(trial, ALLOWED_IN_A_RACE * 2));
    match unless(ours, join(theirs, failover.tasks.sleep(ALLOWED))).await.map(|(round, ())| round) {
        None => (Round::BothFailed, None),
        Some((Round::OnlyPeerPassed, peer)) => (Round::OnlyPeerLanded, peer),
        Some((Round::BothFailed, _)) => (Round::NeitherLanded, None),
        Some(no_peer) => no_peer,
    }
}

async fn report_pause(failover: Arc<Failover>) {
    let limit = TimeLimit { round_trip: PAUSE, transfer: Duration::ZERO };
    let is_it_well = Comparison { trials: Vec::new(), limit, was_throttled: false };
    if let (_, Some(peer)) = ask_peers(&failover, PEERS_FOR_A_DECISION, is_it_well).await {
        record(&failover, Round::Paused, None, Some(peer));
    }
}

/// Asks up to `count` peers at once for a [`second_opinion`]. Also returns the first that does better.
async fn ask_peers(
    failover: &Arc<Failover>,
    count: usize,
    comparison: Comparison,
) -> (Round, Option<Arc<Peer>>) {
    // The peer keeps its own time, so this process may be paused again before it hears.
    let limit = 2 * (comparison.limit.total() + PAUSE);
    let message = Message::SecondOpinion(comparison);
    let opinion_of = async |peer: Arc<Peer>| {
        let route = peer.route();
        let opinion = ask(&failover.cluster, &peer.member, route.relay.as_deref(), &message);
        let does_better: bool = failover.tasks.within(limit, opinion).await?.ok()?;
        Some((peer, does_better))
    };
    let mut opinions: FuturesUnordered<_> =
        choose_peers(failover, count).into_iter().map(&opinion_of).collect();
    let mut round = Round::NoPeer;
    while let Some(opinion) = opinions.next().await {
        match opinion {
            Some((peer, true)) => return (Round::OnlyPeerPassed, Some(peer)),
            Some((_, false)) => round = Round::BothFailed,
            None => {}
        }
    }
    (round, None)
}

/// One that has done better, if there is one, and then others at random.
fn choose_peers(failover: &Failover, count: usize) -> Vec<Arc<Peer>> {
    let better = failover.health.state.lock().better_peers.pop();
    let mut chosen = Vec::from_iter(better.filter(|peer| !peer.over.is_cancelled()));
    let mut others = failover.cluster.neighbours();
    others.retain(|peer| !chosen.iter().any(|chosen| Arc::ptr_eq(chosen, peer)));
    let wanted = count - chosen.len();
    chosen.extend(std::iter::from_fn(|| take_any(failover, &mut others)).take(wanted));
    chosen
}

fn record(failover: &Arc<Failover>, round: Round, trial: Option<Trial>, peer: Option<Arc<Peer>>) {
    let mut state = failover.health.state.lock();
    let was_unwell = state.health.is_unwell();
    state.health.handle_round(round, failover.tasks.now());
    failover.store.set_route_in_doubt(!state.health.is_clear());
    // While any evidence stands, only its own trial can clear it.
    if trial.is_some() || state.health.is_clear() {
        state.trial = trial;
    }
    if let Some(peer) = &peer {
        state.better_peers.retain(|other| !Arc::ptr_eq(other, peer) && !other.over.is_cancelled());
        state.better_peers.push(peer.clone());
    }
    let (is_unwell, trial) = (state.health.is_unwell(), state.trial.clone());
    drop(state);
    failover.health.changed.notify_waiters();
    failover.cluster.metrics.unwell.set(is_unwell.into());
    if was_unwell && !is_unwell {
        tracing::info!("this node does as well as its peers again");
    }
    if is_unwell
        && (round.shows_a_better_route() || round == Round::Paused)
        && let Some(term) = failover.service.term().filter(|term| !term.tasks.has_ended())
    {
        let fault = match &trial {
            Some(trial) => format!("only the peer gets through to the bucket with {trial:?}"),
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
        (state.gave_up, state.gave_up_over) = (Some(term.id), trial);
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

/// Whether this node would do better than a peer that has failed some trials, or has been paused.
pub(crate) async fn second_opinion(failover: &Arc<Failover>, comparison: Comparison) -> bool {
    if !failover.health.is_clear()
        || !failover.service.is_serving()
        || background_lag(failover) >= PAUSE
    {
        return false;
    }
    let Comparison { trials, limit, was_throttled } = comparison;
    let (tasks, longest) = (&failover.tasks, failover.config.patience);
    let limit = TimeLimit {
        round_trip: limit.round_trip.min(longest),
        transfer: limit.transfer.min(longest),
    };
    for trial in trials.iter().filter(|_| !broken!(ASecondOpinionTriesNothing)) {
        let last_try = tasks.now() + limit.round_trip;
        loop {
            match failover.store.make_trial(trial, limit).await {
                Attempt::Passed => break,
                Attempt::Throttled if !was_throttled && tasks.now() < last_try => {
                    tasks.sleep(limit.round_trip / TRIES_IF_THROTTLED).await;
                }
                Attempt::Throttled | Attempt::Failed => return false,
            }
        }
    }
    true
}

/// For a term whose holder has given it up, and shut its output gate.
pub(crate) fn take_over(failover: &Arc<Failover>, term: TermId) {
    let sealer = failover.clone();
    failover.tasks.spawn(Runtime::Log, async move {
        seal(&sealer, term, Reason::Unwell, Leads::default()).await;
    });
}

//! Runs a node's [`Health`]: compares it with its peers while work is overdue, and hands its term
//! to one that does better.
//!
//! Nothing here is needed for safety. Giving up a term is what a crash does too, and the peer seals
//! it in the usual way.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{Cell, Reason, TermId, keys};
use roost_protocol::health::{ALLOWED, BACKGROUND_STUCK, Health, MAX_BACKLOG_BYTES, ROUND, Round};
use tokio::sync::Notify;

use super::Failover;
use super::seal::Leads;
use super::seal::seal;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::runtime::tasks::until;
use crate::storage::store::Trial;
use crate::world::{Instant, Runtime};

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
    peer: Option<Arc<Peer>>,
    /// The trial over which this node last gave up a term.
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

    pub fn is_excused(&self, now: Instant) -> bool {
        self.state.lock().health.is_excused(now)
    }
}

/// Returns once this node does as well as its peers, at the requests that every commit needs and at
/// whatever it last failed at. One that joined with a fault would take databases, and lose them again.
pub(crate) async fn until_fit_to_join(failover: &Arc<Failover>, term: TermId) {
    let Monitor { state, changed } = &failover.health;
    loop {
        until(changed, || failover.health.is_clear().then_some(())).await;
        let mut trials = Trial::of_every_commit(term);
        trials.extend(state.lock().gave_up_over.clone());
        join_all(trials.into_iter().map(|trial| judge_if_failed(failover, trial))).await;
        if failover.health.is_clear() {
            return;
        }
    }
}

/// Costs the bucket and the peers nothing while no work is overdue.
pub(crate) async fn monitor(failover: Arc<Failover>) {
    let mut next_round = failover.tasks.now();
    loop {
        let asleep_since = failover.tasks.now();
        failover.tasks.sleep(ROUND).await;
        let now = failover.tasks.now();
        let is_stuck = background_lag(&failover) >= BACKGROUND_STUCK
            && !failover.service.scheduler.is_overloaded();
        if now - asleep_since >= ALLOWED || is_stuck && now >= next_round {
            next_round = now + if is_stuck { ALLOWED } else { Duration::ZERO };
            failover.tasks.spawn(Runtime::Log, report_pause(failover.clone()));
        } else if now >= next_round {
            let telling = failover.health.state.lock().trial.clone();
            match telling.or_else(|| choose_trial(&failover)) {
                Some(trial) => {
                    let bytes = trial.upload_bytes();
                    let transfer_time = failover.store.transfer_time(bytes);
                    let gap = failover.health.state.lock().health.gap(bytes, transfer_time);
                    // Less half a tick, since a timer may be a little early or late.
                    next_round = now + (gap - ROUND / 2);
                    failover.tasks.spawn(Runtime::Log, play_round(failover.clone(), trial));
                }
                None => record(&failover, Round::Passed, None, None),
            }
        }
    }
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

fn choose_trial(failover: &Failover) -> Option<Trial> {
    let of_log = failover.service.term().and_then(|term| {
        let wait = term.wal.log.oldest_wait().filter(|&wait| failover.store.is_overdue(wait))?;
        let key = keys::cell(term.id, Cell(0));
        failover.store.log_overdue_segment(&key, wait);
        Some(Trial::of_write(&key, wait))
    });
    let mut trials = failover.store.trials();
    trials.extend(of_log);
    any_of(failover, trials)
}

fn any_of<T>(failover: &Failover, mut items: Vec<T>) -> Option<T> {
    let count = items.len();
    (count > 0).then(|| items.swap_remove(failover.tasks.random() as usize % count))
}

async fn play_round(failover: Arc<Failover>, trial: Trial) {
    if !judge_if_failed(&failover, trial).await {
        record(&failover, Round::Passed, None, None);
    }
}

/// Makes the trial. If it fails, asks a peer, records the round, and returns true.
async fn judge_if_failed(failover: &Arc<Failover>, trial: Trial) -> bool {
    let allowed = failover.store.allowed_for(&trial);
    if failover.store.passes(&trial, allowed).await {
        return false;
    }
    if failover.cluster.outbound.is_blocked() {
        record(failover, Round::OnlyPeerPassed, Some(trial), None);
        return true;
    }
    let backlog = failover.store.bytes_in_flight().min(MAX_BACKLOG_BYTES);
    let mut trials = vec![trial.clone()];
    trials.extend((backlog > trial.upload_bytes()).then(|| trial.with_upload(backlog)));
    match ask_a_peer(failover, trials, allowed).await {
        Some((peer, true)) => record(failover, Round::OnlyPeerPassed, Some(trial), Some(peer)),
        Some((_, false)) => record(failover, Round::BothFailed, None, None),
        None => record(failover, Round::NoPeer, None, None),
    }
    true
}

async fn report_pause(failover: Arc<Failover>) {
    match ask_a_peer(&failover, Vec::new(), ALLOWED).await {
        Some((peer, true)) => record(&failover, Round::Paused, None, Some(peer)),
        _ => failover.health.state.lock().peer = None,
    }
}

/// The peer that was asked, and its [`second_opinion`].
async fn ask_a_peer(
    failover: &Arc<Failover>,
    trials: Vec<Trial>,
    allowed: Duration,
) -> Option<(Arc<Peer>, bool)> {
    let last = failover.health.state.lock().peer.clone();
    let peer = last.filter(|peer| !peer.over.is_cancelled()).or_else(|| {
        let mut peers = failover.cluster.roster.open_terms();
        peers.retain(|peer| peer.member.address != failover.config.address && peer.is_reachable());
        any_of(failover, peers)
    })?;
    let (route, message) = (peer.route(), Message::SecondOpinion { trials, allowed });
    let opinion = ask(&failover.cluster, &peer.member, route.relay.as_deref(), &message);
    // The peer keeps its own time, so this process may be paused again before it hears.
    let limit = 2 * (allowed + ALLOWED);
    let does_better = failover.tasks.within(limit, opinion).await?.ok()?;
    Some((peer, does_better))
}

fn record(failover: &Arc<Failover>, round: Round, trial: Option<Trial>, peer: Option<Arc<Peer>>) {
    let mut state = failover.health.state.lock();
    let was_unwell = state.health.is_unwell();
    state.health.handle_round(round, failover.tasks.now());
    // While any evidence stands, only its own trial can clear it.
    if trial.is_some() || state.health.is_clear() {
        state.trial = trial;
    }
    state.peer = peer.clone();
    let (is_unwell, trial) = (state.health.is_unwell(), state.trial.clone());
    drop(state);
    failover.health.changed.notify_waiters();
    failover.cluster.metrics.unwell.set(is_unwell.into());
    if was_unwell && !is_unwell {
        tracing::info!("this node does as well as its peers again");
    }
    if is_unwell
        && matches!(round, Round::OnlyPeerPassed | Round::Paused)
        && let Some(term) = failover.service.term().filter(|term| !term.tasks.has_ended())
    {
        failover.health.state.lock().gave_up_over = trial.clone();
        let fault = match trial {
            Some(trial) => format!("only the peer gets through to the bucket with {trial:?}"),
            None => "this process keeps being paused, or its background threads are stuck".into(),
        };
        tracing::warn!(
            fault,
            peer = peer.as_ref().map(|peer| &peer.member.name),
            "giving up this node's databases until it is well"
        );
        term.tasks.end();
        if let Some(peer) = peer {
            failover.tasks.spawn(Runtime::Log, ask_to_seal(failover.clone(), peer, term.id));
        }
    }
}

/// Should the message be lost, the term's watchers will find it gone.
async fn ask_to_seal(failover: Arc<Failover>, peer: Arc<Peer>, term: TermId) {
    let (route, message) = (peer.route(), Message::TakeOver(term));
    let asked = ask::<()>(&failover.cluster, &peer.member, route.relay.as_deref(), &message);
    failover.tasks.within(failover.config.patience, asked).await;
}

/// Whether this node would do better than a peer that has failed `trials`, or has been paused.
pub(crate) async fn second_opinion(
    failover: &Arc<Failover>,
    trials: Vec<Trial>,
    allowed: Duration,
) -> bool {
    if !failover.health.is_clear()
        || !failover.service.is_serving()
        || background_lag(failover) >= ALLOWED
    {
        return false;
    }
    for trial in &trials {
        if !broken!(ASecondOpinionTriesNothing) && !failover.store.passes(trial, allowed).await {
            return false;
        }
    }
    true
}

/// For a term whose holder has given it up.
pub(crate) fn take_over(failover: &Arc<Failover>, term: TermId) {
    let sealer = failover.clone();
    failover.tasks.spawn(Runtime::Log, async move {
        seal(&sealer, term, Reason::Unwell, Leads::default()).await;
    });
}

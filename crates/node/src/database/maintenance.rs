//! The round that looks after all of a term's databases, so that none needs a timer of its own.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use roost_protocol::budget::Priority;
use tokio::sync::Semaphore;

use super::Term;
use super::checkpoint::{Then, checkpoint};
use super::gc::GcIntent;
use super::open::{MaintenanceLock, OpenDatabase};
use super::shed::shed_when_overloaded;
use crate::cluster::roster::Peer;
use crate::world::Runtime;

const ROUND: Duration = Duration::from_millis(500);
/// With a round trip each, these set how much one node can take in.
const CHECKPOINTS_AT_ONCE: usize = 256;
/// One that may hold megabytes, or that shares a slow bucket with clients, counts as this many.
const HEAVY_CHECKPOINT: u32 = 4;
const LIGHT_PAGES: u32 = 256;
const MAX_PLANNED: usize = 1024;
/// A move delays the database's requests by three round trips, so only a few go at a time.
const MOVES_PER_ROUND: usize = 12;
/// Checkpoints that touch layers wait for a renewal, so this many rounds of them are made ready.
const ROUNDS_AHEAD: usize = 8;
/// How much of its budget a node that is filling up spends on it.
const MOVES_OF_SHARE: f64 = 0.35;
/// On a slow bucket a node has room for about 100 claims a second, whatever its budget.
const MOVES_PER_S_WHEN_SLOW: f64 = 35.0;
/// Some stores refuse to write one key more often.
pub(super) const MIN_SWAP_GAP: Duration = Duration::from_secs(1);

pub(crate) async fn maintain(term: Arc<Term>) {
    futures::future::join(run_checkpoints(&term), shed_when_overloaded(&term)).await;
}

async fn run_checkpoints(term: &Arc<Term>) {
    let running = Arc::new(Semaphore::new(CHECKPOINTS_AT_ONCE));
    let writes = &term.service.store.writes;
    loop {
        let next_round = term.tasks.now() + ROUND;
        let begin_checkpoints = async {
            for (database, then) in plan(term) {
                let is_heavy =
                    database.engine.page_count() > LIGHT_PAGES || term.service.store.is_slow();
                let weight = if is_heavy { HEAVY_CHECKPOINT } else { 1 };
                let permit =
                    running.clone().acquire_many_owned(weight).await.expect("never closed");
                writes.spend(Priority::Checkpoint, 0).await;
                let Some(lock) = MaintenanceLock::begin(database) else { continue };
                term.tasks.spawn(Runtime::Background, {
                    let term = term.clone();
                    async move {
                        let work = checkpoint(&term, &lock, then);
                        match then {
                            Then::Keep => _ = work.await,
                            Then::Release => term.databases.vacate(&lock, work).await,
                        }
                        drop(permit);
                    }
                });
                // The checkpoint pays for its writes as it makes them, and should before the next begins.
                term.tasks.sleep(Duration::from_secs_f64(1.0 / writes.share())).await;
            }
        };
        // A round's plan is stale by the next, but its first checkpoint must get its turn however late.
        term.tasks.within(ROUND * 3, begin_checkpoints).await;
        term.tasks.sleep(next_round - term.tasks.now()).await;
    }
}

/// What is due, with the kinds taking turns so that none starves.
fn plan(term: &Term) -> Vec<(Arc<OpenDatabase>, Then)> {
    let (config, view, now) =
        (&term.service.config, term.service.cluster.roster.view(), term.tasks.now());
    let open_databases = term.databases.open_databases();
    term.service.metrics.databases.set(open_databases.len() as i64);
    let target = config.uncheckpointed_target_bytes(open_databases.len());
    let (mut sleepers, mut movers, mut unsaved) = (Vec::new(), Vec::new(), Vec::new());
    let (mut all_uncheckpointed, mut unattended_bytes, mut idempotency_bytes) = (0, 0, 0);
    let (moves_per_home, mut moving_to) = (moves_per_home(term, view.peers.len()), Vec::new());
    let is_ready = |database: &OpenDatabase| {
        !database.may_change_layers() || GcIntent::expect(term, &database.name)
    };
    let mut movers_ahead = 0..MOVES_PER_ROUND * ROUNDS_AHEAD;
    for database in open_databases {
        database.engine.expire_streams();
        let standing = database.standing(now);
        all_uncheckpointed += standing.uncheckpointed_bytes;
        idempotency_bytes += standing.idempotency_bytes;
        if standing.is_in_maintenance {
            continue;
        }
        unattended_bytes += standing.uncheckpointed_bytes;
        let is_away = |home: &&Arc<Peer>| home.member.term != term.id && home.is_reachable();
        // A release is put off while the database is in use, and its checkpoints must not be with it.
        let may_leave = || !standing.is_pinned && !database.engine.has_open_transactions();
        if now - standing.last_swap < MIN_SWAP_GAP {
            continue;
        } else if now - standing.last_used >= config.sleep_after && may_leave() {
            sleepers.push(database);
        } else if movers.len() < MOVES_PER_ROUND
            && let Some(home) = view.home(&database.name).filter(is_away)
            && moving_to.iter().filter(|&&to| to == home.member.term).count() < moves_per_home
            && standing.uncheckpointed_bytes <= config.checkpoint_at_bytes()
            && may_leave()
            && movers_ahead.next().is_some()
            && is_ready(&database)
        {
            moving_to.push(home.member.term);
            movers.push(database);
        } else if standing.uncheckpointed_bytes > 0 {
            unsaved.push((standing.uncheckpointed_bytes, database));
        }
    }
    term.service.metrics.uncheckpointed_bytes.set(all_uncheckpointed as i64);
    term.databases.set_backlogged(
        all_uncheckpointed > config.uncheckpointed_limit_bytes()
            || idempotency_bytes > config.idempotency_limit_bytes(),
    );

    // The largest first, because they free the most for one write.
    unsaved.sort_by_key(|(uncheckpointed_bytes, _)| Reverse(*uncheckpointed_bytes));
    let unsaved = unsaved.into_iter().take_while(|(uncheckpointed_bytes, _)| {
        let is_due =
            unattended_bytes > target || *uncheckpointed_bytes > config.checkpoint_at_bytes();
        unattended_bytes -= uncheckpointed_bytes;
        is_due
    });
    let mut turns: Vec<_> =
        unsaved.map(|(_, database)| (database, Then::Keep)).enumerate().collect();
    for leaving in [sleepers, movers] {
        turns.extend(leaving.into_iter().map(|database| (database, Then::Release)).enumerate());
    }
    let first_kind = term.tasks.random().is_multiple_of(2);
    turns.sort_by_key(|(turn, (_, then))| (*turn, (*then == Then::Keep) == first_kind));
    let planned = turns.into_iter().map(|(_, job)| job).take(MAX_PLANNED);
    // With requests being refused, an early renewal is worth its write.
    let is_urgent = term.databases.is_backlogged();
    planned.filter(|(database, _)| is_ready(database) || is_urgent).collect()
}

/// Every other node is sending databases to a new home too, and it must claim them all within its
/// own budget. In a large fleet that is less than one a round, so the fraction is drawn.
fn moves_per_home(term: &Term, nodes: usize) -> usize {
    // A move would put a database that is being served into a line of claims, twice.
    if term.service.store.writes.is_throttled() || term.service.store.has_long_line() {
        return 0;
    }
    let most = if term.service.store.is_slow() { MOVES_PER_S_WHEN_SLOW } else { f64::INFINITY };
    let by_all =
        (term.service.store.writes.share() * MOVES_OF_SHARE).min(most) * ROUND.as_secs_f64();
    let fraction = (term.tasks.random() % 1024) as f64 / 1024.0;
    (by_all / (nodes.max(2) - 1) as f64 + fraction) as usize
}

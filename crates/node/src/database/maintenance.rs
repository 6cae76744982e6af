//! The round that looks after all of a term's databases, so that none needs a timer of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_protocol::maintenance::{self, Job, Limits};

use super::Term;
use super::archiving::Archiver;
use super::checkpoint::{checkpoint, has_large_merge_due, room_for};
use super::handover::{QUIESCING, hand_over};
use super::open::{MaintenanceLock, OpenDatabase};
use super::overdue::OverdueEntries;
use super::reclaim::reclaim;
use super::stocktaking::Stocktaker;
use crate::storage::store::Store;
use crate::timeline::Then;
use crate::world::{Instant, Runtime};

const ROUND: Duration = Duration::from_millis(500);
/// How much of its budget a node spends on moves, when it fills up or passes load on.
const MOVES_OF_SHARE: f64 = 0.35;

pub(crate) async fn maintain(term: Arc<Term>) {
    let (mut stocktaker, mut archiver) = (Stocktaker::default(), Archiver::new());
    let mut overdue = OverdueEntries::default();
    while !term.is_leaving.load(Ordering::Relaxed) {
        overdue.remind_homes(&term);
        let planned = term.tasks.now();
        let jobs = plan(&term, &mut stocktaker, &mut archiver)
            .into_iter()
            .map(|(database, job)| begin(&term, database, job, planned));
        // A round's plan is stale by the next, but its first checkpoint must get its turn however late.
        let begin_all = jobs.collect::<FuturesUnordered<_>>().count();
        term.tasks.within(ROUND * 3, begin_all).await;
        term.tasks.sleep(planned + ROUND - term.tasks.now()).await;
    }
}

/// A job has its turn before it takes any memory, or closes its database.
async fn begin(term: &Arc<Term>, database: Arc<OpenDatabase>, job: Job, planned: Instant) {
    let room = match job {
        // A handover first waits for its peer, and for room only after that.
        Job::MoveTo(_) => None,
        _ => {
            let Some(room) = room_for(term, &database).await else { return };
            Some(room)
        }
    };
    let Some(lock) = MaintenanceLock::begin(database) else { return };
    let owner = term.clone();
    term.tasks.spawn(Runtime::Background, async move {
        // Before the database is closed, so that no request waits for a renewal.
        owner.wal.withdraw(&lock.name).await;
        match job {
            Job::Sleep if !has_large_merge_due(&owner, &lock) => {
                let release = async { checkpoint(&owner, &lock, Then::Release).await.is_ok() };
                if !lock.must_end(owner.tasks.now()) {
                    let is_wanted = || is_wanted_again(&owner, &lock, planned);
                    owner.databases.vacate(&lock, is_wanted, release).await;
                } else if lock.close_when_quiet(&owner.tasks, QUIESCING).await {
                    owner.databases.evict(&lock, None, release).await;
                } else {
                    lock.put_off_move(owner.tasks.now());
                }
            }
            Job::Checkpoint | Job::Sleep => _ = checkpoint(&owner, &lock, Then::Keep).await,
            Job::MoveTo(home) => hand_over(&owner, &lock, home).await,
        }
        if lock.is_over() {
            lock.quota.restate_if_asked();
        }
        drop(room);
    });
}

/// A sleep may wait over a second for its turn, and would then take a new stream's TEMP objects.
/// But a node that is short of memory cannot wait for a database to go unused for that long.
fn is_wanted_again(term: &Term, database: &OpenDatabase, planned: Instant) -> bool {
    let standing = database.standing(term.tasks.now());
    standing.is_pinned || standing.last_used >= planned && !term.service.memory.is_short()
}

/// Takes stock of every open database, and returns what is due.
fn plan(
    term: &Term,
    stocktaker: &mut Stocktaker,
    archiver: &mut Archiver,
) -> Vec<(Arc<OpenDatabase>, Job)> {
    let (config, view, now) =
        (&term.service.config, term.service.cluster.roster.view(), term.tasks.now());
    let databases = term.databases.open_databases();
    let is_ready = |database: &OpenDatabase| {
        // One renewal does for both. If a request is waiting, an early one is worth its write.
        term.wal.expect_swap(&database.name)
            & (!database.timeline.may_change_layers() || term.writer.gc.expect(&database.name))
            || database.is_upgrade_awaited()
    };
    term.service.storage.warm_layers.expire(now);
    term.service.backend.pieces.expire(now);
    term.glanced.expire(now);
    let format = term.service.cluster.format();
    if databases.iter().any(|it| it.timeline.format() < format) {
        // The fleet has been upgraded. Each database takes two writes, a release and a claim. A bucket
        // that is always busy must not put them off for ever.
        databases
            .iter()
            .filter(|it| it.outdate(format))
            .take(moves_per_home(term, 3).max(1))
            .for_each(drop);
    }
    let standings = stocktaker.take(term, &databases, now);
    let uncheckpointed_bytes: u64 = standings.iter().map(|it| it.uncheckpointed_bytes).sum();
    term.service.metrics.databases.set(databases.len() as i64);
    term.service.metrics.uncheckpointed_bytes.set(uncheckpointed_bytes as i64);
    archiver.begin(term, &databases, &standings);

    let limits = Limits {
        sleep_after: config.sleep_after,
        checkpoint_at_bytes: config.checkpoint_at_bytes(),
        owed_target_bytes: config.owed_target_bytes(databases.len()),
        surplus_memory_bytes: term.service.memory.surplus_bytes() as u64,
        moves_per_home: moves_per_home(term, view.peers.len()),
        moves_by_load: moves_per_round(term).unwrap_or(0.0) as usize,
        is_short_of_memory: term.service.memory.is_short(),
    };
    term.service.memory.handle_round();
    let due = maintenance::plan(&standings, &limits, term.tasks.random()).into_iter();
    // When memory is short, an early renewal is worth its write.
    let urgent = reclaim(&term.service.memory, &databases, &standings);
    // A handover seldom touches layers.
    let due =
        due.filter(|&(index, job)| matches!(job, Job::MoveTo(_)) || is_ready(&databases[index]));
    let jobs = maintenance::one_job_each(urgent.into_iter().chain(due));
    jobs.map(|(index, job)| (databases[index].clone(), job)).collect()
}

/// Every other node is sending databases to a new home too, and it must claim them all within its
/// own budget. In a large fleet that is less than one a round, so the fraction is drawn.
fn moves_per_home(term: &Term, nodes: usize) -> usize {
    let Some(by_all) = moves_per_round(term) else { return 0 };
    let fraction = (term.tasks.random() % 1024) as f64 / 1024.0;
    (by_all / (nodes.max(2) - 1) as f64 + fraction) as usize
}

/// What one node's budget allows. `None` if a move would put a database that is being served into a line of claims, twice.
fn moves_per_round(term: &Term) -> Option<f64> {
    let Store { writes, reads, .. } = &*term.service.store;
    let has_room =
        !writes.is_throttled() && writes.clients_waiting() + reads.clients_waiting() == 0;
    has_room.then(|| writes.share() * MOVES_OF_SHARE * ROUND.as_secs_f64())
}

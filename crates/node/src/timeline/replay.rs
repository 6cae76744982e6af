//! Replaying a dead owner's log onto a database's record, in memory.
//!
//! The log is read only once its term is fenced, when its content is fixed. The replay returns only
//! once the term is sealed, when its holder can no longer answer reads. So a swap that follows the
//! replay has every acknowledged commit, and begins an epoch that overlaps no other.

use std::sync::Arc;
use std::time::Duration;

use roost_breaks::broken;
use roost_format::{Damage, DatabaseRecord, LogRecord, TermId, TermRecord, TermState, keys};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::memory::{Charge, Holder, Use};

use super::backend::Backend;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::{Tasks, unless, until};
use crate::storage::record::{read_record, replay};
use crate::storage::store::Store;
use crate::wal::recovery::Unreadable;

/// About what the checkpoint or the replay that holds the memory takes.
const ASK_FOR_MEMORY_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Replayed {
    pub(super) commits: usize,
    /// How long it took to read them.
    pub(super) reading: Duration,
}

/// Takes into `record` what it has borrowed, brings it up to the end of the log of `dead`, and waits for
/// that to be sealed.
///
/// All the work is done while the sealer waits out the last read lease, so only the swap is left after that.
pub(crate) async fn inherit(
    backend: &Backend,
    why: Purpose<'_>,
    dead: Option<TermId>,
    record: &mut DatabaseRecord,
    steps: &mut Steps<'_>,
) -> Result<Replayed, Unreadable> {
    let Some(owner) = dead.or(record.owner.filter(|_| !record.borrowed.is_empty())) else {
        return Ok(Replayed::default());
    };
    let (commits, reading) = if dead.is_some() {
        read_log(backend, why, owner, record, steps).await?
    } else {
        // An earlier claim of this term's, which served nothing.
        let borrowed = backend.recovery_logs.following(&backend.store, why, owner, record, vec![]);
        (Box::pin(borrowed).await?, Duration::ZERO)
    };
    steps.end("packs");
    let payer = why.account().cloned().unwrap_or_else(|| Account::own(&record.name));
    let memory = memory_to_replay(&backend.tasks, &backend.memory.holder(&payer), &commits).await;
    let replayed = replay(&backend.tasks, record, &commits).await;
    drop(memory);
    steps.end("replay");
    replayed.map_err(|damage| Unreadable::Damaged(Damaged { key: keys::packs(owner), damage }))?;
    let replayed = Replayed { commits: commits.len(), reading };
    drop(commits);
    if let Some(dead) = dead {
        reached(backend, dead, TermState::Sealed).await?;
        steps.end("seal");
    }
    Ok(replayed)
}

/// Waits for room to replay these commits, which are held unpacked and as pages.
async fn memory_to_replay(tasks: &Tasks, holder: &Holder, commits: &[LogRecord]) -> Charge {
    let bytes = 2 * commits.iter().map(LogRecord::plain_bytes).sum::<usize>();
    loop {
        match holder.try_charge_oversized(Use::Checkpoints, bytes) {
            Ok(charge) => return charge,
            Err(_) => tasks.sleep_about(ASK_FOR_MEMORY_AGAIN).await,
        }
    }
}

/// The commits that follow `record`, and how long it took to read them once `dead` was fenced.
async fn read_log(
    backend: &Backend,
    why: Purpose<'_>,
    dead: TermId,
    record: &DatabaseRecord,
    steps: &mut Steps<'_>,
) -> Result<(Vec<LogRecord>, Duration), Unreadable> {
    let Some(known) = backend.cluster.roster.record(dead) else {
        let missing = || Unreadable::Damaged(Damaged::at(&keys::term(dead))(Damage::Missing));
        return Err(backend
            .cluster
            .read_term(dead)
            .await
            .map_or_else(missing, |_| Unreadable::Stale));
    };
    // It goes on beside the read that counts, which would otherwise begin its fetches anew.
    let read_ahead = async {
        if known.state == TermState::Sealing && matches!(why, Purpose::Recovery(_)) {
            backend
                .recovery_logs
                .read_ahead(&backend.cluster, &backend.pieces, why, &known, record)
                .await;
        }
        std::future::pending::<()>().await;
    };
    let read = async {
        let mut fenced = reached(backend, dead, TermState::Fenced).await?;
        if fenced.loss_of(&record.name).is_some() {
            reached(backend, dead, TermState::Sealed).await?;
            backend.mend(dead).await;
            fenced = reached(backend, dead, TermState::Sealed).await?;
        }
        steps.end("fence");
        if fenced.superseded.includes(record) {
            return Err(Box::pin(why_superseded(&backend.store, why, record)).await);
        }
        let Backend { recovery_logs, cluster, pieces, tasks, .. } = backend;
        let began = tasks.now();
        let commits = recovery_logs.commits(cluster, pieces, why, &fenced, record).await?;
        Ok((commits, tasks.now() - began))
    };
    unless(read_ahead, read).await.expect("reading ahead never ends")
}

/// Usually the record was replaced just after it was read. If it is still there, it has been put
/// back, and replaying the log onto it would give an older state than clients have seen.
async fn why_superseded(store: &Store, why: Purpose<'_>, record: &DatabaseRecord) -> Unreadable {
    match read_record(store, why, &record.name).await {
        Ok((now, _)) if now != *record => Unreadable::Stale,
        Ok(_) => Unreadable::Damaged(Damaged::at(&keys::database(&record.name))(Damage::Older)),
        Err(damaged) => Unreadable::Damaged(damaged),
    }
}

/// The term's record, once it is in `state` or a later one.
async fn reached(
    backend: &Backend,
    term: TermId,
    state: TermState,
) -> Result<Arc<TermRecord>, Unreadable> {
    let moved_on = || match backend.cluster.roster.record(term) {
        Some(record) if broken!(ClaimBeforeTheSealEnds) => {
            (record.state >= TermState::Sealing).then_some(Ok(record))
        }
        Some(record) => (record.state >= state).then_some(Ok(record)),
        None => Some(Err(Unreadable::Stale)),
    };
    backend.cluster.follow_seal(term);
    until(&backend.cluster.roster.changed, moved_on).await
}

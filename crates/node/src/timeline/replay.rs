//! Replaying a dead owner's log onto a database's record, in memory.
//!
//! The log is read only once its term is fenced, when its content is fixed. The replay returns only
//! once the term is sealed, when its holder can no longer answer reads. So a swap that follows the
//! replay has every acknowledged commit, and begins an epoch that overlaps no other.
//!
//! While it waits for the fence, a claim replays the commits that it expects onto a copy of the record.
//! That copy is used only if the fenced log then gives the very same commits.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all};
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{
    Damage, DatabaseName, DatabaseRecord, Epoch, LogRecord, TermId, TermRecord, TermState, keys,
};
use roost_memory::{Charge, Holder, Use};
use roost_protocol::scheduler::Account;

use super::backend::Backend;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::{unless, until};
use crate::storage::record::{read_record, replay};
use crate::storage::store::Store;
use crate::wal::recovery::{Reading, Unreadable};
use crate::wal::replay_memory::{COPIES_IN_A_REPLAY, ReplayMemory, bytes_to_replay};
use crate::world::{BoxFuture, Runtime};

/// The commits that a claim expects, and a copy of its record once they have been replayed.
type EarlyReplay = (Arc<[LogRecord]>, BoxFuture<'static, Option<DatabaseRecord>>);
type Foresight = Mutex<Option<EarlyReplay>>;

#[derive(Default)]
pub(crate) struct Replayed {
    pub(super) commits: usize,
    /// How long it took to read them.
    pub(super) reading: Duration,
    /// It pays for them in the record, and for writing them out. Keep it until something else does.
    pub(super) memory: Option<Charge>,
}

pub(crate) enum NotReplayed {
    Unreadable(Unreadable),
    /// The record is unchanged. What this dead owner left must be replayed in [slices](super::slices).
    TooLarge(TermId),
}

impl From<Unreadable> for NotReplayed {
    fn from(unreadable: Unreadable) -> Self {
        Self::Unreadable(unreadable)
    }
}

/// The most memory that one replay may take. A node with no more memory than this one leaves less than that behind.
pub(super) fn most_bytes_at_once(backend: &Backend, holder: &Holder) -> usize {
    holder.ledger_bytes().max(COPIES_IN_A_REPLAY * backend.config.part_bytes as usize)
}

/// Takes into `record` what it has borrowed, brings it up to the end of the log of `dead`, and waits for
/// that to be sealed. It does so however large the commits are.
pub(crate) async fn inherit(
    backend: &Backend,
    why: Purpose<'_>,
    dead: Option<TermId>,
    record: &mut DatabaseRecord,
    steps: &mut Steps<'_>,
) -> Result<Replayed, Unreadable> {
    replay_whole(backend, why, dead, record, steps, false, |_, _| ()).await.map_err(|it| match it {
        NotReplayed::Unreadable(unreadable) => unreadable,
        NotReplayed::TooLarge(_) => unreachable!("it had no limit"),
    })
}

/// The same, unless the commits are too large. It calls `before_the_seal` with the result.
///
/// All the work is done while the sealer waits out the last read lease, so only the swap is left after that.
pub(crate) async fn inherit_if_it_fits(
    backend: &Backend,
    why: Purpose<'_>,
    dead: Option<TermId>,
    record: &mut DatabaseRecord,
    steps: &mut Steps<'_>,
    before_the_seal: impl FnOnce(&DatabaseRecord, &mut Replayed),
) -> Result<Replayed, NotReplayed> {
    // What an earlier claim of this term's has borrowed has fitted once.
    replay_whole(backend, why, dead, record, steps, dead.is_some(), before_the_seal).await
}

async fn replay_whole(
    backend: &Backend,
    why: Purpose<'_>,
    dead: Option<TermId>,
    record: &mut DatabaseRecord,
    steps: &mut Steps<'_>,
    is_limited: bool,
    before_the_seal: impl FnOnce(&DatabaseRecord, &mut Replayed),
) -> Result<Replayed, NotReplayed> {
    let Some(owner) = dead.or(record.owner.filter(|_| !record.borrowed.is_empty())) else {
        return Ok(Replayed::default());
    };
    let Backend { recovery_logs, store, tasks, .. } = backend;
    let payer = why.account().cloned().unwrap_or_else(|| Account::own(&record.name));
    let (holder, mut needed_bytes) = (backend.memory.holder(&payer), 0);
    let most_bytes = if is_limited { most_bytes_at_once(backend, &holder) } else { usize::MAX };
    // A sweep wants a few databases from all over the pack, and no client should queue behind it.
    let pieces = matches!(why, Purpose::Recovery(_)).then_some(&backend.pieces);
    let ((commits, reading), foresight, memory) = loop {
        let charge = Box::pin(recovery_logs.line.admit(tasks, &holder, why, needed_bytes)).await;
        let memory = ReplayMemory::new(charge, COPIES_IN_A_REPLAY).up_to(most_bytes);
        let foresight = Foresight::default();
        let how = Reading { store, why, pieces, memory: Some(&memory) };
        let read = async {
            if dead.is_some() {
                return read_log(backend, how, owner, record, &foresight, steps).await;
            }
            // An earlier claim of this term's, which served nothing.
            let borrowed = recovery_logs.following(how, owner, record, vec![]);
            Ok((Box::pin(borrowed).await?, Duration::ZERO))
        };
        if let Some(read) = unless(memory.until_refused(), read).await {
            break (read?, foresight, memory.into_charge());
        }
        if memory.needed_bytes() > most_bytes {
            return Err(NotReplayed::TooLarge(owner));
        }
        needed_bytes = memory.needed_bytes().max(2 * needed_bytes);
    };
    steps.end("packs");
    let count = commits.len();
    let foreseen = foresight.into_inner().filter(|(expected, _)| **expected == *commits);
    if let Some(copy) = OptionFuture::from(foreseen.map(|(_, copy)| copy)).await.flatten() {
        *record = copy;
        drop(commits);
    } else if count > 1 && bytes_to_replay(&commits) > most_bytes {
        return Err(NotReplayed::TooLarge(owner));
    } else {
        // Only commits that were compressed well need more.
        let more_bytes = bytes_to_replay(&commits).saturating_sub(memory.bytes());
        let _unpacking = recovery_logs.line.to_unpack(&holder, more_bytes).await;
        let damaged = |damage| Unreadable::Damaged(Damaged { key: keys::packs(owner), damage });
        replay(tasks, record, commits).await.map_err(damaged)?;
    }
    steps.end("replay");
    let mut replayed = Replayed { commits: count, reading, memory: Some(memory) };
    before_the_seal(record, &mut replayed);
    if let Some(dead) = dead {
        reached(backend, dead, TermState::Sealed).await?;
        steps.end("seal");
    }
    Ok(replayed)
}

/// Unless memory is scarce. The replay ends when the result is dropped.
fn replay_early(
    backend: &Backend,
    account: &Account,
    record: &DatabaseRecord,
    commits: Arc<[LogRecord]>,
) -> Option<EarlyReplay> {
    let holder = backend.memory.holder(account);
    (!commits.is_empty() && holder.has_plenty()).then_some(())?;
    let memory = holder.try_charge(Use::Checkpoints, bytes_to_replay(&commits)).ok()?;
    let (tasks, mut copy, log) = (backend.tasks.clone(), record.clone(), commits.clone());
    let replayed = backend.tasks.start(Runtime::Requests, async move {
        replay(&tasks, &mut copy, &*log).await.ok().map(|()| (copy, memory))
    });
    Some((commits, replayed.map(|replayed| Some(replayed??.0)).boxed()))
}

/// The commits that follow `record`, and how long it took to read them once `dead` was fenced.
async fn read_log(
    backend: &Backend,
    how @ Reading { why, .. }: Reading<'_>,
    dead: TermId,
    record: &DatabaseRecord,
    foresight: &Foresight,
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
        if let (TermState::Sealing, Purpose::Recovery(account)) = (known.state, why) {
            let Backend { recovery_logs, tasks, .. } = backend;
            let memory = ReplayMemory::to_read_ahead(&backend.memory.holder(account));
            let how = Reading { memory: Some(&memory), ..how };
            let foresee = async {
                let likely = recovery_logs.likely_commits(tasks, how, &known, record).await;
                *foresight.lock() =
                    likely.and_then(|it| replay_early(backend, account, record, it.into()));
            };
            let read = recovery_logs.read_ahead(tasks, how, &known, record);
            Box::pin(unless(memory.until_refused(), join(read, foresee))).await;
        }
        std::future::pending::<()>().await;
    };
    let read = async {
        let fenced = fenced_log(backend, why, dead, record).await?;
        steps.end("fence");
        let Backend { recovery_logs, cluster, tasks, .. } = backend;
        let began = tasks.now();
        let commits = recovery_logs.commits(cluster, how, &fenced, record).await?;
        Ok((commits, tasks.now() - began))
    };
    unless(read_ahead, read).await.expect("reading ahead never ends")
}

/// The record of `dead`, once its log is fixed. Fails unless that log continues `record`.
pub(super) async fn fenced_log(
    backend: &Backend,
    why: Purpose<'_>,
    dead: TermId,
    record: &DatabaseRecord,
) -> Result<Arc<TermRecord>, Unreadable> {
    let mut fenced = reached(backend, dead, TermState::Fenced).await?;
    if fenced.loss_of(&record.name).is_some() {
        reached(backend, dead, TermState::Sealed).await?;
        backend.mend(dead).await;
        fenced = reached(backend, dead, TermState::Sealed).await?;
    }
    if fenced.superseded.includes(record) {
        return Err(Box::pin(why_superseded(&backend.store, why, record)).await);
    }
    Ok(fenced)
}

/// Usually the record was replaced just after it was read. If it is still there, it has been put
/// back, and replaying the log onto it would give an older state than clients have seen.
async fn why_superseded(store: &Store, why: Purpose<'_>, record: &DatabaseRecord) -> Unreadable {
    match read_record(store, why, &record.name).await {
        Ok((now, _)) if now.has_replaced(record) => Unreadable::Stale,
        Ok((now, _)) if now != *record && !record.is_inherited() => Unreadable::Stale,
        Ok(_) => Unreadable::Damaged(Damaged::at(&keys::database(&record.name))(Damage::Older)),
        Err(damaged) => Unreadable::Damaged(damaged),
    }
}

impl Backend {
    /// The last epoch of a database in the log of a term that is over, once that is sealed. A damaged index stops
    /// only the databases that need it, so it counts for nothing here.
    pub async fn last_epoch_in_log(
        &self,
        why: Purpose<'_>,
        dead: TermId,
        name: &DatabaseName,
    ) -> Epoch {
        // A holder that has sealed itself may be gone before it has told anyone, and then a read is the quickest news.
        let roster = &self.cluster.roster;
        if roster.seal_step(dead).is_some() && !roster.is_awaited(dead) {
            self.cluster.follow_seal(dead);
            self.cluster.read_term(dead).await;
        }
        let indexes_of = async |term: Option<Arc<TermRecord>>| {
            let packs = term.iter().flat_map(|term| &term.packs);
            let index = |pack| self.recovery_logs.index(&self.store, why, pack);
            join_all(Vec::from_iter(packs.map(index))).await
        };
        // Most of the packs are known already, and their indexes are kept.
        let known = roster.record(dead).filter(|it| it.state != TermState::Sealed);
        let (sealed, _) = join(reached(self, dead, TermState::Sealed), indexes_of(known)).await;
        let indexes = indexes_of(sealed.ok()).await;
        if indexes.iter().any(Result::is_err) {
            // It has probably been swept, and then the next wake need not try.
            self.cluster.read_term(dead).await;
        }
        let shares = indexes.iter().flatten().flat_map(|index| index.of(name));
        shares.map(|share| share.run.epoch).max().unwrap_or_default()
    }
}

/// The term's record, once it is in `state` or a later one.
pub(super) async fn reached(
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

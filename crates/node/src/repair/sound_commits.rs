//! Saving the commits that come before the damage in a database's logs.
//!
//! A wake needs all of a database's commits, since it must serve the latest state. An import that takes the
//! database's place needs none, but each commit up to the first that is lost gives a state that the
//! database once had. Those belong in its history, and their idempotency records are still wanted.

use std::collections::BTreeMap;

use futures::future::join_all;
use roost_format::{Borrowed, DatabaseRecord, LogRecord, Overflow, TxId};
use roost_protocol::ownership::predecessor;
use roost_protocol::scheduler::Account;

use super::write_off::{changing, write_off};
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::record::replay;
use crate::timeline::{Backend, Writer};
use crate::wal::recovery::{Reading, is_dropped, read_term};
use crate::wal::replay_memory::{COPIES_IN_A_REPLAY, ReplayMemory, bytes_to_replay};

/// Replays into `record` the commits that follow it, up to the first that cannot be read.
pub(crate) async fn inherit(
    writer: &Writer,
    account: &Account,
    record: &mut DatabaseRecord,
) -> Result<(), Failure> {
    let (backend, why) = (&*writer.backend, Purpose::Client(account));
    let (line, holder) = (&backend.recovery_logs.line, backend.memory.holder(account));
    let to_its_end = |term| Borrowed { term, epoch: record.epoch, last: TxId(u64::MAX) };
    let owners_run = predecessor(record, writer.term).map(to_its_end);
    let runs = Vec::from_iter(record.borrowed.iter().copied().chain(owners_run));
    let mut needed_bytes = 0;
    let (commits, memory) = loop {
        let charge = line.admit(&backend.tasks, &holder, why, needed_bytes).await;
        let memory = ReplayMemory::new(charge, COPIES_IN_A_REPLAY);
        let how = Reading { store: &backend.store, why, pieces: None, memory: Some(&memory) };
        match unless(memory.until_refused(), read(backend, how, record, &runs)).await {
            Some(commits) => break (commits?, memory.into_charge()),
            None => needed_bytes = memory.needed_bytes().max(2 * needed_bytes),
        }
    };
    let more_bytes = bytes_to_replay(&commits).saturating_sub(memory.bytes());
    let _unpacking = line.to_unpack(&holder, more_bytes).await;
    // A replay insists on all that is borrowed. If it fails, it has changed nothing.
    record.borrowed.clear();
    if let Err(damage) = replay(&backend.tasks, record, commits).await {
        tracing::warn!(name = %record.name, ?damage, "its commits since the last checkpoint are lost");
    }
    Ok(())
}

async fn read(
    backend: &Backend,
    how @ Reading { store, why, .. }: Reading<'_>,
    record: &DatabaseRecord,
    runs: &[Borrowed],
) -> Result<Vec<LogRecord>, Failure> {
    let (logs, mut commits) = (&backend.recovery_logs, Vec::new());
    let mut reached =
        DatabaseRecord { txid: record.txid, ..DatabaseRecord::unused(record.name.clone()) };
    for &Borrowed { term, epoch, last } in runs {
        reached.epoch = epoch;
        let Some(log) = unless_lost(backend, why, read_term(store, why, term).await).await? else {
            break;
        };
        let reads = Vec::from_iter(log.packs.iter().map(|pack| logs.records(how, pack, &reached)));
        let mut by_txid = BTreeMap::new();
        for in_pack in join_all(reads).await {
            if let Err(damaged) = &in_pack
                && is_dropped(&backend.cluster, &log, damaged).await
            {
                return Err(changing());
            }
            let found = unless_lost(backend, why, in_pack).await?.unwrap_or_default();
            by_txid.extend(found.into_iter().filter(|it| !it.is_blank()).map(|it| (it.txid, it)));
        }
        while reached.txid < last {
            let mut next = by_txid.remove(&reached.txid.next());
            if let Some(pointer) = next.take_if(|it| it.overflow().is_some()) {
                how.charge(pointer.overflow().map_or(0, Overflow::bytes)).await;
                next = unless_lost(backend, why, logs.follow(store, why, term, &pointer).await)
                    .await?;
            }
            let Some(commit) = next else { return Ok(commits) };
            reached.txid = commit.txid;
            commits.push(commit);
        }
    }
    Ok(commits)
}

/// `None` if what was read has been [written off](write_off).
async fn unless_lost<T>(
    backend: &Backend,
    why: Purpose<'_>,
    read: Result<T, Damaged>,
) -> Result<Option<T>, Failure> {
    match read {
        Ok(sound) => Ok(Some(sound)),
        Err(damaged) => write_off(backend, why, damaged).await.map(|()| None),
    }
}

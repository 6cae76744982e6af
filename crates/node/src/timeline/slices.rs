//! Replaying a dead owner's commits a slice at a time, when they are too large for this node's memory.
//!
//! Each slice is [spilled](super::spill) before the next is read. The log has a page whole only at its first
//! change, so a slice begins by reading back the pages that it changes in part.
//!
//! The record in the bucket does not change until the caller swaps in the result, which has every commit.
//! So a replay may be given up at any point. All that it leaves is layers that no record names, and each
//! spill has asked for a search for those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roost_format::{
    Borrowed, Changes, Damage, DatabaseRecord, LogRecord, PAGE_BYTES, Page, PageNo, TermId,
    TermRecord, TermState, TxId, keys,
};
use roost_protocol::scheduler::Account;

use super::gc::GcIntent;
use super::replay::{fenced_log, most_bytes_at_once, reached};
use super::spill::Spill;
use super::writer::Writer;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::pages::StoredPages;
use crate::storage::record::{COMMITS_PER_TURN, replay_over};
use crate::wal::recovery::{Reading, Unreadable, is_dropped, read_term, stale_or};
use crate::wal::replay_memory::COPIES_IN_A_REPLAY;

/// Pages are read back from ranges of so many, since one read takes all that lies between them.
const PAGES_PER_READ: u32 = 256;
const READS_AT_ONCE: usize = 8;

/// `found` with all that it has borrowed, and the rest of the log of its `dead` owner, which is then sealed.
/// Keep the GC intent until the swap has ended.
pub(crate) async fn inherit_in_slices(
    writer: &Writer,
    why: Purpose<'_>,
    dead: TermId,
    found: &DatabaseRecord,
) -> Result<(DatabaseRecord, GcIntent), Unreadable> {
    let backend = &writer.backend;
    reached(backend, dead, TermState::Sealed).await?;
    let payer = why.account().cloned().unwrap_or_else(|| Account::own(&found.name));
    let holder = backend.memory.holder(&payer);
    let most_bytes = most_bytes_at_once(backend, &holder);
    let _memory = backend.recovery_logs.line.admit(&writer.tasks, &holder, why, most_bytes).await;
    let log = fenced_log(backend, why, dead, found).await?;
    let gc_intent = writer.gc.begin(&found.name).await;

    let mut slices = Slices {
        writer,
        why,
        payer: &payer,
        slice_bytes: most_bytes / COPIES_IN_A_REPLAY,
        found,
        record: DatabaseRecord { borrowed: Vec::new(), ..found.clone() },
    };
    for &loan in &found.borrowed {
        let lender = read_term(&backend.store, why, loan.term).await;
        slices.take_in(&lender.map_err(Unreadable::Damaged)?, loan).await?;
        if slices.record.txid != loan.last {
            let missing = Damaged::at(&keys::packs(loan.term))(Damage::Missing);
            return Err(stale_or(&backend.store, why, found, missing).await);
        }
    }
    slices.take_in(&log, Borrowed { term: dead, epoch: found.epoch, last: TxId(u64::MAX) }).await?;
    Ok((slices.record, gc_intent))
}

struct Slices<'a> {
    writer: &'a Writer,
    why: Purpose<'a>,
    payer: &'a Account,
    /// A slice is larger only if it is a single commit.
    slice_bytes: usize,
    found: &'a DatabaseRecord,
    /// With the slices so far.
    record: DatabaseRecord,
}

impl Slices<'_> {
    /// Replays the `wanted` commits of `log`, up to the first that it lacks.
    async fn take_in(&mut self, log: &TermRecord, wanted: Borrowed) -> Result<(), Unreadable> {
        let backend = &self.writer.backend;
        match self.replay_and_spill(log, wanted).await {
            Ok(()) => Ok(()),
            Err(damaged) if is_dropped(&backend.cluster, log, &damaged).await => {
                Err(Unreadable::Stale)
            }
            Err(damaged) => Err(stale_or(&backend.store, self.why, self.found, damaged).await),
        }
    }

    async fn replay_and_spill(
        &mut self,
        log: &TermRecord,
        Borrowed { term, epoch, last }: Borrowed,
    ) -> Result<(), Damaged> {
        let (Writer { backend, tasks, .. }, packs) = (self.writer, keys::packs(term));
        let how = Reading { store: &backend.store, why: self.why, pieces: None, memory: None };
        loop {
            let unused = DatabaseRecord::unused(self.found.name.clone());
            let before = DatabaseRecord { epoch, txid: self.record.txid, ..unused };
            let read =
                backend.recovery_logs.first_commits(how, log, &before, last, self.slice_bytes);
            let mut commits = read.await?;
            if commits.is_empty() {
                return Ok(());
            }
            let edited = self.cut_to_a_slice(&mut commits).await.map_err(Damaged::at(&packs))?;
            let pages = self.read_back(edited).await?;
            replay_over(tasks, &mut self.record, pages, commits)
                .await
                .map_err(Damaged::at(&packs))?;
            Spill::write(self.writer, self.why, &mut self.record).await;
            tracing::info!(name = %self.found.name, txid = self.record.txid.0, "a slice of commits that do not fit in memory was replayed");
        }
    }

    /// Keeps as many commits as fit once they are unpacked. Returns the pages that they need from earlier slices.
    async fn cut_to_a_slice(&self, commits: &mut Vec<LogRecord>) -> Result<Vec<PageNo>, Damage> {
        let (mut seen, mut needed, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
        for rank in 0..commits.len() {
            let commit = commits[rank].commit_under(self.record.life_key())?;
            let edited = Changes::from_bytes(commit.changes).edits_of_unseen_pages(&mut seen);
            bytes += commits[rank].plain_bytes() + edited.len() * PAGE_BYTES;
            if rank > 0 && bytes > self.slice_bytes {
                commits.truncate(rank);
                break;
            }
            needed.extend(edited);
            if rank % COMMITS_PER_TURN == 0 {
                self.writer.tasks.yield_now().await;
            }
        }
        needed.sort_unstable();
        Ok(needed)
    }

    /// Only the slices' own layers are read, so damage to an older one stops no replay.
    async fn read_back(&self, numbers: Vec<PageNo>) -> Result<BTreeMap<PageNo, Page>, Damaged> {
        let mut pages = BTreeMap::new();
        if numbers.is_empty() {
            return Ok(pages);
        }
        let (mut newer, store) = (self.record.clone(), self.writer.backend.store.clone());
        newer.layers.retain(|layer| !self.found.has_layer(layer.id));
        let stored = Arc::new(StoredPages::open(&newer, store, self.payer).await?);
        let ranges = numbers.chunk_by(|a, b| a.0 / PAGES_PER_READ == b.0 / PAGES_PER_READ);
        let reads =
            Vec::from_iter(ranges.map(|it| stored.clone().stretch(it.into(), Arc::default())));
        let mut stretches = stream::iter(reads).buffered(READS_AT_ONCE);
        while let Some(stretch) = stretches.try_next().await? {
            for (number, page) in stretch {
                let page = page.unpack().map_err(Damaged::at(&keys::layers(&newer.name)))?;
                pages.insert(number, page);
            }
        }
        Ok(pages)
    }
}

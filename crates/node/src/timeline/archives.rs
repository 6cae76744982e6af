//! Writing [archives](roost_format::ArchiveId), and deleting those that have expired.
//!
//! An archive needs no GC intent. Its key says when it goes, whether or not any record came to name it.
//!
//! **Why none is deleted too soon.** A span takes no commit that is later than the `until` of an archive
//! in which it has a run. So once `until` is older than the retention, all those spans have expired.
//! The collector then swaps the fleet's cutoff past the archive, which voids every reference to it,
//! and deletes it only if that swap has won. A reader that misses an archive reads the cutoff
//! afterwards, and so can tell expiry from damage.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::{ArchiveCutoff, ArchiveId, NewArchive, Stored, keys};

use super::backend::Backend;
use super::history::Archived;
use super::state::Timeline;
use crate::runtime::purpose::Purpose;
use crate::storage::store::{PAGE_KEYS, Written};
use crate::world::Condition;

/// An archive that is ready to be written.
pub(crate) struct Draft {
    archive: NewArchive,
    histories: Vec<Archived>,
}

impl Draft {
    /// Of the history that these have in their records and in memory, which is about `bytes` in all.
    pub async fn of(backend: &Backend, timelines: &[&Timeline], bytes: usize) -> Self {
        let retain = backend.cluster.retain();
        let until = backend.clock.now() + retain.step();
        let id = ArchiveId { due: retain.expiry_of(until), until, number: backend.tasks.random() };
        let (mut archive, mut histories) = (NewArchive::new(id, bytes), Vec::new());
        for timeline in timelines {
            let (base, unsaved) = timeline.unsaved_history();
            histories.push(unsaved.archived_in(&mut archive, backend, &base.record));
            backend.tasks.yield_now().await;
        }
        Self { archive, histories }
    }

    /// Returns what to [tell](Timeline::handle_archived) each timeline, once the bucket has the archive.
    pub async fn write(self, backend: &Backend) -> Vec<Archived> {
        let (key, bytes) = (keys::archive(self.archive.id), self.archive.finish());
        match backend.store.write(Purpose::Upkeep, &key, bytes, Condition::Absent).await {
            Written::Won(_) => self.histories,
            Written::Lost(_) => Vec::new(),
        }
    }
}

/// Deletes the archives that have expired both by their writers' retention and by the one in force.
pub(crate) async fn collect(backend: &Backend) {
    let (store, why) = (&backend.store, Purpose::Cleanup);
    let has_expired = |id: &ArchiveId| {
        backend.cluster.has_expired(id, backend.date_for_expiry(Duration::ZERO))
            || broken!(AnArchiveExpiresAtOnce)
    };
    loop {
        let page = store.list_page(why, keys::ARCHIVES, None).await;
        let listed = page.iter().filter_map(|key| keys::archive_of(key));
        if listed.clone().next().is_some_and(|first| has_expired(&first)) {
            backend.look_for_doubts(why).await;
        }
        let expired = Vec::from_iter(listed.take_while(has_expired));
        let Some(&last) = expired.last() else { return };
        if !broken!(AnArchiveGoesWithoutItsCutoff) && !raise_cutoff(backend, last).await {
            return;
        }
        store.delete(why, &Vec::from_iter(expired.iter().copied().map(keys::archive))).await;
        if expired.len() < PAGE_KEYS {
            return;
        }
    }
}

/// Whether the cutoff is known to have reached `last`. A damaged one is replaced.
async fn raise_cutoff(backend: &Backend, last: ArchiveId) -> bool {
    let (store, why, key) = (&backend.store, Purpose::Cleanup, keys::ARCHIVE_CUTOFF);
    let when = match store.get_checked(why, key, None, |it| ArchiveCutoff::decode(it)).await {
        Some((_, Ok(ArchiveCutoff(cutoff)))) if cutoff >= last => return true,
        Some((object, _)) => Condition::Matches(object.version),
        None => Condition::Absent,
    };
    matches!(store.write(why, key, ArchiveCutoff(last).encode(), when).await, Written::Won(_))
}

//! Taking deleted data out of a snapshot's search indexes and R-trees, before it is exported or forked.
//! `roost_engine`'s `export` says how.

use std::sync::Arc;

use futures::TryStreamExt;
use roost_engine::{Caller, PurgeError, Spool as _, needs_purge};
use roost_format::{Activity, Evidence, Page};
use roost_protocol::scheduler::memory::Holder;
use tokio::sync::Mutex;

use super::export::Snapshot;
use super::overlay::Overlay;
use super::spool::{Spool, disk_failed};
use super::stalls::stalled;
use crate::request::Failure;

pub(super) type SharedSpool = Arc<Mutex<dyn roost_engine::Spool>>;

impl Snapshot {
    /// Whether its schema has a table that a purge may change.
    pub async fn may_need_purge(&self, first_page: &Page) -> Result<bool, Failure> {
        needs_purge(first_page, self.pages.page_count(), |number| self.page(number)).await
    }

    /// False if a purge would remove nothing, or is impossible.
    pub async fn may_have_deleted_data(self: &Arc<Self>, holder: &Holder) -> Result<bool, Failure> {
        if !self.may_need_purge(&self.page(1).await?).await? || self.is_in_quarantine() {
            return Ok(false);
        }
        let (service, file) = (&self.frontend.service, Overlay::for_a_look(self.clone(), holder));
        let (cause, offload) =
            (file.failure.clone(), service.scheduler.offload.of(holder.account()));
        match service
            .engine
            .may_have_deleted_data(holder, file, Some(self.evidence()), &offload)
            .await
        {
            Ok(may_have) => Ok(may_have),
            // The purge itself may still succeed.
            Err(PurgeError::Impossible(_)) => Ok(true),
            Err(PurgeError::Unavailable) => Err(cause.get().cloned().unwrap_or_else(stalled)),
            Err(PurgeError::OverShare(refusal)) => Err(refusal.into()),
        }
    }

    /// A purged copy, and its count of pages. `None` if SQLite cannot open the database or merge its indexes.
    /// Its owner must still be able to save it, and SQL can read those indexes' tables as they are anyway.
    pub async fn purge(
        self: &Arc<Self>,
        holder: &Holder,
    ) -> Result<Option<(SharedSpool, u32)>, Failure> {
        if self.is_in_quarantine() {
            return Ok(None);
        }
        match self.purge_on_disk(holder).await {
            Err(failure) if failure == disk_failed() => {
                self.purge_in_memory(Overlay::new(self.clone(), holder), holder).await
            }
            purged => purged,
        }
    }

    /// No SQL of the caller's runs, so a crash is the database's doing.
    fn evidence(&self) -> Evidence {
        Caller::ANY_WRITER.evidence(self.account(), Activity::Opening)
    }

    fn is_in_quarantine(&self) -> bool {
        self.frontend.policy.holds().check_database(&self.record.name).is_err()
    }

    async fn purge_on_disk(&self, holder: &Holder) -> Result<Option<(SharedSpool, u32)>, Failure> {
        let (mut copy, mut chunks) =
            (Spool::new(&self.frontend, holder).await?, self.chunks_from(1));
        while let Some(chunk) = chunks.try_next().await? {
            self.frontend.tasks.yield_now().await;
            copy.write(copy.len_bytes(), &chunk).await.map_err(|_| disk_failed())?;
        }
        drop(chunks);
        self.purge_in(copy, holder).await
    }

    async fn purge_in_memory(
        &self,
        copy: Overlay,
        holder: &Holder,
    ) -> Result<Option<(SharedSpool, u32)>, Failure> {
        let cause = copy.failure.clone();
        self.purge_in(copy, holder).await.map_err(|it| cause.get().cloned().unwrap_or(it))
    }

    async fn purge_in(
        &self,
        copy: impl roost_engine::Spool + 'static,
        holder: &Holder,
    ) -> Result<Option<(SharedSpool, u32)>, Failure> {
        let service = &self.frontend.service;
        let offload = service.scheduler.offload.of(holder.account());
        match service.engine.purge(holder, copy, Some(self.evidence()), &offload).await {
            Ok((copy, page_count)) => Ok(Some((Arc::new(Mutex::new(copy)), page_count))),
            Err(PurgeError::Impossible(why)) => {
                let database = &self.record.name;
                tracing::warn!(%database, %why, "copying search indexes that cannot be merged");
                Ok(None)
            }
            Err(PurgeError::Unavailable) => Err(disk_failed()),
            Err(PurgeError::OverShare(refusal)) => Err(refusal.into()),
        }
    }
}

//! Taking deleted data out of a snapshot's search indexes and R-trees, before it is exported or forked.
//! `roost_engine`'s `export` says how.

use std::sync::Arc;

use futures::TryStreamExt;
use roost_engine::{Caller, PurgeBy, PurgeError, Spool as _, needs_purge};
use roost_format::{Activity, Evidence, Page};
use roost_memory::Holder;
use tokio::sync::Mutex;

use super::export::Snapshot;
use super::overlay::Overlay;
use super::spool::{Spool, disk_failed};
use super::stalls::stalled;
use crate::request::Failure;

pub(super) type SharedSpool = Arc<Mutex<dyn roost_engine::Spool>>;

pub(super) enum Purged {
    /// With its count of pages.
    Copy(SharedSpool, u32),
    Needless,
    /// Why the state keeps what may be deleted data.
    Impossible(String),
}

impl Snapshot {
    /// Whether its schema has a table that a purge may change.
    pub async fn may_need_purge(&self, first_page: &Page) -> Result<bool, Failure> {
        needs_purge(first_page, self.pages.page_count(), |number| self.page(number)).await
    }

    /// False only if a purge is known to remove nothing.
    pub async fn may_have_deleted_data(self: &Arc<Self>, holder: &Holder) -> Result<bool, Failure> {
        let inspection = Box::pin(self.inspect(holder));
        match self.shelf {
            // Its record does not tell it from other states.
            Some(_) => inspection.await,
            None => self.transfers.verdicts.on(&self.record, inspection).await,
        }
    }

    async fn inspect(self: &Arc<Self>, holder: &Holder) -> Result<bool, Failure> {
        if !self.may_need_purge(&self.page(1).await?).await? {
            return Ok(false);
        }
        self.transfers.policy.holds().check_database(&self.record.name)?;
        let (service, file) = (&self.transfers.service, Overlay::new(self.clone(), holder));
        let (cause, offload) =
            (file.failure.clone(), service.scheduler.offload.of(holder.account()));
        match service
            .engine
            .may_have_deleted_data(holder, file, Some(self.evidence()), &offload)
            .await
        {
            Ok(may_have) => Ok(may_have),
            // The purge itself may still succeed.
            Err(PurgeError::Impossible(_) | PurgeError::TooSlow) => Ok(true),
            Err(PurgeError::Unavailable) => Err(cause.get().cloned().unwrap_or_else(stalled)),
            Err(PurgeError::OverShare(refusal)) => Err(refusal.into()),
        }
    }

    /// A purged copy and its count of pages, for someone who must see no deleted data. `None` if there is none.
    pub async fn purge(
        self: &Arc<Self>,
        holder: &Holder,
    ) -> Result<Option<(SharedSpool, u32)>, Failure> {
        match self.try_to_purge(holder).await? {
            Purged::Copy(copy, page_count) => Ok(Some((copy, page_count))),
            Purged::Needless => Ok(None),
            Purged::Impossible(why) => {
                let name = &self.record.name;
                self.transfers.policy.holds().check_database(name)?;
                let message = format!(
                    "A search index of {name} may hold deleted words, which cannot be taken out: {why}. \
                     Run 'rebuild' on it or drop it, and fork again. Nothing changed."
                );
                Err(Failure::bad_request("BAD_REQUEST", message))
            }
        }
    }

    /// Merges its search indexes in a copy. If that fails, and they may hold deleted data, it rebuilds them.
    pub async fn try_to_purge(self: &Arc<Self>, holder: &Holder) -> Result<Purged, Failure> {
        if self.transfers.policy.holds().check_database(&self.record.name).is_err() {
            return Ok(Purged::Impossible("it is in quarantine".into()));
        }
        match Box::pin(self.purge_by(PurgeBy::Merging, holder)).await {
            Ok(Purged::Impossible(_)) | Err(Failure::Overloaded(_)) => {}
            merged => return merged,
        }
        if !Box::pin(self.may_have_deleted_data(holder)).await? {
            return Ok(Purged::Needless);
        }
        Box::pin(self.purge_by(PurgeBy::Rebuilding, holder)).await
    }

    async fn purge_by(self: &Arc<Self>, by: PurgeBy, holder: &Holder) -> Result<Purged, Failure> {
        match self.purge_on_disk(by, holder).await {
            Err(failure) if failure == disk_failed() => {
                let copy = Overlay::new(self.clone(), holder);
                let cause = copy.failure.clone();
                let purged = self.purge_in(copy, by, holder).await;
                purged.map_err(|it| cause.get().cloned().unwrap_or(it))
            }
            purged => purged,
        }
    }

    /// No SQL of the caller's runs, so a crash is the database's doing.
    fn evidence(&self) -> Evidence {
        Caller::ANY_WRITER.evidence(self.account(), Activity::Opening)
    }

    async fn purge_on_disk(&self, by: PurgeBy, holder: &Holder) -> Result<Purged, Failure> {
        let (mut copy, mut chunks) =
            (Spool::new(&self.transfers, holder).await?, self.chunks_from(1));
        while let Some(chunk) = chunks.try_next().await? {
            self.transfers.tasks.yield_now().await;
            copy.write(copy.len_bytes(), &chunk).await.map_err(|_| disk_failed())?;
        }
        drop(chunks);
        self.purge_in(copy, by, holder).await
    }

    async fn purge_in<S: roost_engine::Spool + 'static>(
        &self,
        copy: S,
        by: PurgeBy,
        holder: &Holder,
    ) -> Result<Purged, Failure> {
        let service = &self.transfers.service;
        let offload = service.scheduler.offload.of(holder.account());
        match service.engine.purge(holder, copy, by, Some(self.evidence()), &offload).await {
            Ok((copy, page_count)) => Ok(Purged::Copy(Arc::new(Mutex::new(copy)), page_count)),
            Err(PurgeError::Impossible(why)) => {
                let database = &self.record.name;
                tracing::warn!(%database, ?by, %why, "search indexes cannot be purged");
                Ok(Purged::Impossible(why))
            }
            Err(PurgeError::TooSlow) => {
                Err(Failure::retry("Taking deleted words out of the search indexes took too long"))
            }
            Err(PurgeError::Unavailable) => Err(disk_failed()),
            Err(PurgeError::OverShare(refusal)) => Err(refusal.into()),
        }
    }
}

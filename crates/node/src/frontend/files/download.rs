//! Sending a snapshot as a SQLite file that holds no deleted data. `roost_engine`'s `export` says how.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use roost_engine::{Caller, Eraser, PurgeError, Spool as _, needs_purge};
use roost_format::{Activity, PAGE_BYTES, Page, keys};
use roost_protocol::scheduler::memory::Holder;
use tokio::sync::{Mutex, mpsc};

use super::export::Snapshot;
use super::overlay::Overlay;
use super::spool::{Spool, disk_failed};
use super::stalls::{STALLED, stalled};
use crate::request::{Damaged, Failure};
use crate::runtime::tasks::Tasks;
use crate::storage::pages::unpack_all;

/// Unpacking and erasing this many pages takes well under a millisecond.
pub(super) const PAGES_PER_CHUNK: usize = 64;
/// While the node reads ahead, the client gets one byte this often, so that it does not time out.
const TRICKLE_EVERY: Duration = Duration::from_secs(2);

type Sender = mpsc::Sender<Result<Bytes, Failure>>;
type Copy = Mutex<Box<dyn roost_engine::Spool>>;

pub(super) struct Download<'a> {
    snapshot: &'a Arc<Snapshot>,
    /// If the database needed a purge, the pages come from this copy, and not from the bucket.
    purged: Option<Copy>,
    first_page: Page,
    pub page_count: u32,
}

impl<'a> Download<'a> {
    /// If the database needs a purge, this reads all of it, since the purge changes the file's length.
    pub async fn prepare(snapshot: &'a Arc<Snapshot>, holder: &Holder) -> Result<Self, Failure> {
        let (first_page, page_count) = (snapshot.page(1).await?, snapshot.pages.page_count());
        let mut download = Self { snapshot, purged: None, first_page, page_count };
        if needs_purge(&download.first_page, page_count, |number| snapshot.page(number)).await?
            && let Some((copy, page_count)) = download.purge(holder).await?
        {
            (download.purged, download.page_count) = (Some(copy), page_count);
            download.first_page = download.page(1).await?;
        }
        Ok(download)
    }

    /// `None` if SQLite cannot open the database or merge its indexes. Its owner must still be able to
    /// save it, and SQL can read those indexes' tables as they are anyway.
    async fn purge(&self, holder: &Holder) -> Result<Option<(Copy, u32)>, Failure> {
        let (frontend, account) = (&self.snapshot.frontend, holder.account());
        if frontend.policy.holds().check_database(&account.database).is_err() {
            return Ok(None);
        }
        match self.purge_on_disk(holder).await {
            Err(failure) if failure == disk_failed() => {
                let copy = Overlay::new(self.snapshot.clone(), holder);
                let cause = copy.failure.clone();
                self.purge_in(copy, holder).await.map_err(|it| cause.get().cloned().unwrap_or(it))
            }
            purged => purged,
        }
    }

    async fn purge_on_disk(&self, holder: &Holder) -> Result<Option<(Copy, u32)>, Failure> {
        let frontend = &self.snapshot.frontend;
        let (mut copy, mut chunks) = (Spool::new(frontend, holder).await?, self.chunks_from(1));
        while let Some(chunk) = chunks.try_next().await? {
            copy.write(copy.len_bytes(), &chunk).await.map_err(|_| disk_failed())?;
        }
        drop(chunks);
        self.purge_in(copy, holder).await
    }

    async fn purge_in(
        &self,
        copy: impl roost_engine::Spool + 'static,
        holder: &Holder,
    ) -> Result<Option<(Copy, u32)>, Failure> {
        let (frontend, account) = (&self.snapshot.frontend, holder.account());
        // No SQL of the caller's runs, so a crash is the database's doing.
        let evidence = Caller::ANY_WRITER.evidence(account, Activity::Opening);
        let offload = frontend.service.scheduler.offload.of(account);
        match frontend.service.engine.purge(holder, copy, Some(evidence), &offload).await {
            Ok((copy, page_count)) => Ok(Some((Mutex::new(Box::new(copy)), page_count))),
            Err(PurgeError::Impossible(why)) => {
                let database = &account.database;
                tracing::warn!(%database, %why, "exporting search indexes that cannot be merged");
                Ok(None)
            }
            Err(PurgeError::Unavailable) => Err(disk_failed()),
            Err(PurgeError::OverShare(refusal)) => Err(refusal.into()),
        }
    }

    pub async fn send_to(&self, sender: &Sender) -> Result<(), Failure> {
        let mut eraser = Eraser::new(&self.first_page, self.page_count);
        let mut first_page = self.first_page.to_vec();
        eraser.erase(1, &mut first_page);
        let tasks = &self.snapshot.frontend.tasks;
        let mut outlet = Outlet { tasks, sender, held_back: first_page.into() };
        outlet.trickle_during(eraser.read_free_list(|number| self.page(number))).await?;

        let mut next = 2;
        let mut chunks = self.chunks_from(next);
        while let Some(mut chunk) = chunks.try_next().await? {
            let first = next;
            next += (chunk.len() / PAGE_BYTES) as u32;
            eraser.scan(&chunk);
            if !eraser.is_ready() {
                let scan_the_rest = chunks.map_ok(|chunk| eraser.scan(&chunk)).try_collect();
                outlet.trickle_during(scan_the_rest).await?;
                chunks = self.chunks_from(next);
            }
            eraser.erase(first, &mut chunk);
            outlet.push(chunk.into()).await?;
        }
        outlet.push(Bytes::new()).await
    }

    async fn page(&self, number: u32) -> Result<Page, Failure> {
        let Some(copy) = &self.purged else { return self.snapshot.page(number).await };
        Ok(Page::new(read(copy, number, 1).await?.first_chunk().expect("a page was read")))
    }

    fn chunks_from(&self, first: u32) -> BoxStream<'_, Result<Vec<u8>, Failure>> {
        let chunks = match &self.purged {
            Some(copy) => {
                let count = |first| PAGES_PER_CHUNK.min((self.page_count + 1 - first) as usize);
                let firsts = (first..=self.page_count).step_by(PAGES_PER_CHUNK);
                stream::iter(firsts).then(move |first| read(copy, first, count(first))).boxed()
            }
            None => {
                let key = keys::database(&self.snapshot.record.name);
                let split = |stretch| stream::iter(stretch).chunks(PAGES_PER_CHUNK).map(Ok);
                let unpack = move |pages: Result<Vec<_>, Failure>| {
                    Ok(unpack_all(&pages?).map_err(Damaged::at(&key))?.into())
                };
                self.snapshot.stretches_from(first).map_ok(split).try_flatten().map(unpack).boxed()
            }
        };
        let after_others = move |chunk| async move {
            self.snapshot.frontend.tasks.yield_now().await;
            chunk
        };
        chunks.then(after_others).boxed()
    }
}

async fn read(copy: &Copy, first: u32, count: usize) -> Result<Vec<u8>, Failure> {
    let (offset, mut pages) =
        (u64::from(first - 1) * PAGE_BYTES as u64, vec![0; count * PAGE_BYTES]);
    copy.lock().await.read(offset, &mut pages).await.map_err(|_| disk_failed())?;
    Ok(pages)
}

/// The way to the client. It stays one chunk behind, so as to have bytes to trickle.
struct Outlet<'a> {
    tasks: &'a Tasks,
    sender: &'a Sender,
    held_back: Bytes,
}

impl Outlet<'_> {
    async fn push(&mut self, chunk: Bytes) -> Result<(), Failure> {
        let earlier = std::mem::replace(&mut self.held_back, chunk);
        let sent = self.tasks.within(STALLED, self.sender.send(Ok(earlier))).await;
        sent.and_then(Result::ok).ok_or_else(stalled)
    }

    async fn trickle_during(
        &mut self,
        work: impl Future<Output = Result<(), Failure>>,
    ) -> Result<(), Failure> {
        let mut work = pin!(work);
        loop {
            if let Either::Left((done, _)) =
                select(&mut work, pin!(self.tasks.sleep(TRICKLE_EVERY))).await
            {
                return done;
            }
            if self.held_back.len() > 1
                && let Ok(place) = self.sender.try_reserve()
            {
                place.send(Ok(self.held_back.split_to(1)));
            }
        }
    }
}

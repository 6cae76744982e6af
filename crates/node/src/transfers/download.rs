//! Sending a snapshot as a SQLite file that holds no deleted data. `roost_engine`'s `export` says how.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use roost_engine::Eraser;
use roost_format::{PAGE_BYTES, Page};
use roost_memory::Holder;
use tokio::sync::mpsc;

use super::export::{PAGES_PER_CHUNK, Snapshot};
use super::purge::{Purged, SharedSpool};
use super::spool::disk_failed;
use super::stalls::{STALLED, stalled};
use crate::request::Failure;
use crate::runtime::tasks::Tasks;

/// While the node reads ahead, the client gets one byte this often, so that it does not time out.
const TRICKLE_EVERY: Duration = Duration::from_secs(2);

type Sender = mpsc::Sender<Result<Bytes, Failure>>;

pub(super) struct Download<'a> {
    snapshot: &'a Arc<Snapshot>,
    /// If the database needed a purge, the pages come from this copy, and not from the bucket.
    purged: Option<SharedSpool>,
    first_page: Page,
    pub page_count: u32,
}

impl<'a> Download<'a> {
    /// If the database needs a purge, this reads all of it, since the purge changes the file's length.
    /// One that can never be purged is sent as it is, since its owner must still be able to save it.
    pub async fn prepare(snapshot: &'a Arc<Snapshot>, holder: &Holder) -> Result<Self, Failure> {
        let (first_page, page_count) = (snapshot.page(1).await?, snapshot.pages.page_count());
        let mut download = Self { snapshot, purged: None, first_page, page_count };
        if snapshot.may_need_purge(&download.first_page).await?
            && let Purged::Copy(copy, page_count) =
                snapshot.try_to_purge(holder).await?
            // A merged index can take a few more pages than its parts, and the file must fit the same quota.
            && (page_count <= download.page_count
                || Box::pin(snapshot.may_have_deleted_data(holder)).await != Ok(false))
        {
            (download.purged, download.page_count) = (Some(copy), page_count);
            download.first_page = download.page(1).await?;
        }
        Ok(download)
    }

    pub async fn send_to(&self, sender: &Sender) -> Result<(), Failure> {
        let mut eraser = Eraser::new(&self.first_page, self.page_count);
        let mut first_page = self.first_page.to_vec();
        eraser.erase(1, &mut first_page);
        let tasks = &self.snapshot.transfers.tasks;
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
            None => self.snapshot.chunks_from(first),
        };
        let after_others = move |chunk| async move {
            self.snapshot.transfers.tasks.yield_now().await;
            chunk
        };
        chunks.then(after_others).boxed()
    }
}

async fn read(copy: &SharedSpool, first: u32, count: usize) -> Result<Vec<u8>, Failure> {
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

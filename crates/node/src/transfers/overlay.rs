//! A copy of a snapshot that needs no disk, for an inspection, or for a purge on a node whose disk is full or failing.
//!
//! Pages that are written stay in memory, at their tenant's expense. All others are read from the
//! bucket when they are wanted, which is slower than a [`Spool`](super::spool::Spool).

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use roost_format::PAGE_BYTES;
use roost_memory::{Charge, Holder, Use};

use super::export::Snapshot;
use crate::request::Failure;
use crate::world::BoxFuture;

/// So many pages are read from the bucket at once, and the last few such runs are kept.
const RUN_PAGES: usize = 256;
const RUNS_KEPT: usize = 4;
/// While memory allows, each run is twice the last. So an inspection that needs only a few pages reads little.
const FIRST_RUN_PAGES: usize = 16;

/// Its pages are counted from zero.
pub(super) struct Overlay {
    snapshot: Arc<Snapshot>,
    len_bytes: u64,
    written: BTreeMap<usize, Vec<u8>>,
    /// Each with its first page. The most recently used is first.
    runs: VecDeque<(usize, Vec<u8>)>,
    run_pages: usize,
    memory: Charge,
    /// Why the first read or write that failed did so.
    pub failure: Arc<OnceLock<Failure>>,
}

impl Overlay {
    pub fn new(snapshot: Arc<Snapshot>, holder: &Holder) -> Self {
        let len_bytes = u64::from(snapshot.pages.page_count()) * PAGE_BYTES as u64;
        let (written, runs, failure) = Default::default();
        Self {
            snapshot,
            len_bytes,
            written,
            runs,
            run_pages: FIRST_RUN_PAGES,
            memory: holder.charge(Use::Requests, 0),
            failure,
        }
    }

    /// The bytes from `offset` to the end of its page.
    async fn at(&mut self, offset: u64, will_change: bool) -> io::Result<&mut [u8]> {
        let first_failure = self.failure.clone();
        match self.page(offset as usize / PAGE_BYTES, will_change).await {
            Ok(page) => Ok(&mut page[offset as usize % PAGE_BYTES..]),
            Err(failure) => Err(io::Error::other(first_failure.get_or_init(|| failure).clone())),
        }
    }

    async fn page(&mut self, index: usize, will_change: bool) -> Result<&mut [u8], Failure> {
        if !self.written.contains_key(&index) {
            let kept =
                (RUNS_KEPT * self.run_pages).min(2 * self.snapshot.pages.page_count() as usize);
            let bytes = (kept + self.written.len() + 1) * PAGE_BYTES;
            let tasks = &self.snapshot.transfers.tasks;
            self.memory.resize_or_wait(bytes, |time| tasks.sleep(time)).await?;
            let page = match index < self.snapshot.pages.page_count() as usize {
                true if !will_change => return self.original(index).await,
                true => self.original(index).await?.to_vec(),
                false => vec![0; PAGE_BYTES],
            };
            self.written.insert(index, page);
        }
        Ok(self.written.get_mut(&index).expect("it was there, or has been added"))
    }

    async fn original(&mut self, index: usize) -> Result<&mut [u8], Failure> {
        let has = |(first, run): &(usize, Vec<u8>)| {
            (*first..first + run.len() / PAGE_BYTES).contains(&index)
        };
        let kept = self.runs.iter().position(has);
        let run = match kept.and_then(|place| self.runs.remove(place)) {
            Some(run) => run,
            None => {
                self.runs.truncate(RUNS_KEPT - 1);
                let first = index - index % self.run_pages;
                let last = self.snapshot.pages.page_count().min((first + self.run_pages) as u32);
                if self.memory.holder().can_spare(RUNS_KEPT * self.run_pages * PAGE_BYTES) {
                    self.run_pages = RUN_PAGES.min(2 * self.run_pages);
                }
                (first, self.snapshot.read(first as u32 + 1..=last).await?)
            }
        };
        let first = run.0;
        self.runs.push_front(run);
        Ok(&mut self.runs[0].1[(index - first) * PAGE_BYTES..][..PAGE_BYTES])
    }
}

impl roost_engine::Spool for Overlay {
    fn len_bytes(&self) -> u64 {
        self.len_bytes
    }

    fn has_failed(&self) -> bool {
        self.failure.get().is_some()
    }

    fn read<'a>(&'a mut self, offset: u64, out: &'a mut [u8]) -> BoxFuture<'a, io::Result<()>> {
        let mut done = 0;
        let read = async move {
            while done < out.len() {
                let page = self.at(offset + done as u64, false).await?;
                done += io::Read::read(&mut &*page, &mut out[done..])?;
            }
            Ok(())
        };
        read.boxed()
    }

    fn write<'a>(&'a mut self, offset: u64, bytes: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        let mut done = 0;
        let write = async move {
            while done < bytes.len() {
                let page = self.at(offset + done as u64, true).await?;
                done += io::Read::read(&mut &bytes[done..], page)?;
            }
            self.len_bytes = self.len_bytes.max(offset + done as u64);
            Ok(())
        };
        write.boxed()
    }
}

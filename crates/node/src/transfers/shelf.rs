//! Keeping the pages of an earlier state on the disk, when its span has changed more than fits in memory.
//!
//! The state's record then has a blank page for each one that is on the *shelf*. So all that chooses
//! pages by their numbers works as usual, and a [snapshot](super::export::Snapshot) fills them in as it reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roost_engine::Spool as _;
use roost_format::{Changes, PAGE_BYTES, PackedPage, Page, PageNo, TxId};
use roost_memory::{Charge, Holder, Use};
use tokio::sync::Mutex;

use super::Transfers;
use super::spool::{Spool, disk_failed};
use crate::request::Failure;
use crate::runtime::tasks::Tasks;
use crate::storage::history::{InMemory, Replay};
use crate::storage::pages::Stretch;

/// A replay that is short of memory moves its pages to the shelf whenever it has more than this many.
const PAGES_IN_MEMORY: usize = 256;
/// Packing this many pages takes about a millisecond.
const PAGES_PER_TURN: usize = 64;

/// It serves one replay at a time, and keeps the pages of the last.
#[derive(Clone)]
pub(super) struct Shelf(Arc<Mutex<Shelved>>);

struct Shelved {
    spool: Spool,
    /// Where each page is in the spool.
    offsets: BTreeMap<PageNo, u64>,
    /// Of the state that they belong to, once its replay has ended.
    txid: Option<TxId>,
}

impl Shelf {
    pub async fn new(transfers: &Transfers, holder: &Holder) -> Result<Self, Failure> {
        let spool = Spool::new(transfers, holder).await?;
        Ok(Self(Arc::new(Mutex::new(Shelved { spool, offsets: BTreeMap::new(), txid: None }))))
    }

    /// If so, whatever its replay has returned is void.
    pub async fn has_failed(&self) -> bool {
        self.0.lock().await.spool.has_failed()
    }

    pub async fn has_pages_of(&self, txid: TxId) -> bool {
        let shelved = self.0.lock().await;
        shelved.txid == Some(txid) && !shelved.offsets.is_empty()
    }

    pub async fn fill_in(&self, tasks: &Tasks, stretch: &mut Stretch) -> Result<(), Failure> {
        let mut shelved = self.0.lock().await;
        for turn in stretch.chunks_mut(PAGES_PER_TURN) {
            for (number, blank) in turn {
                if let Some(page) = shelved.get(*number).await? {
                    *blank = PackedPage::pack(&page);
                }
            }
            tasks.yield_now().await;
        }
        Ok(())
    }
}

impl Shelved {
    async fn get(&mut self, number: PageNo) -> Result<Option<Page>, Failure> {
        let Some(&offset) = self.offsets.get(&number) else { return Ok(None) };
        let mut bytes = vec![0; PAGE_BYTES];
        self.spool.read(offset, &mut bytes).await.map_err(|_| disk_failed())?;
        Ok(bytes.first_chunk().map(Page::new))
    }

    async fn put(&mut self, pages: BTreeMap<PageNo, Page>) -> Option<()> {
        for (number, page) in pages {
            let offset = *self.offsets.entry(number).or_insert(self.spool.len_bytes());
            self.spool.write(offset, &page[..]).await.ok()?;
        }
        Some(())
    }
}

/// A replay that uses a shelf, if it has one and its tenant has no memory to spare.
pub(super) struct Thrifty {
    /// They are newer than those on the shelf.
    recent: InMemory,
    shelf: Option<Shelf>,
    has_begun: bool,
    _memory: Charge,
}

impl Thrifty {
    /// `bytes` is what it would take in memory alone.
    pub fn new(holder: &Holder, shelf: Option<&Shelf>, bytes: usize) -> Result<Self, Failure> {
        let shelf = shelf.filter(|_| !holder.can_spare(bytes)).cloned();
        let _memory = holder.try_charge_oversized(Use::Checkpoints, bytes)?;
        Ok(Self { recent: InMemory::default(), shelf, has_begun: false, _memory })
    }
}

impl Replay for Thrifty {
    fn reads_at_once(&self) -> usize {
        if self.shelf.is_some() { 1 } else { self.recent.reads_at_once() }
    }

    async fn apply(&mut self, changes: Changes) -> Option<u32> {
        let Some(shelf) = &self.shelf else { return self.recent.apply(changes).await };
        let (mut shelved, InMemory(recent)) = (shelf.0.lock().await, &mut self.recent);
        if !std::mem::replace(&mut self.has_begun, true) {
            (shelved.offsets, shelved.txid) = (BTreeMap::new(), None);
        }
        for number in changes.edits_of_unseen_pages(&mut BTreeSet::new()) {
            if !recent.contains_key(&number) {
                recent.extend(shelved.get(number).await.ok()?.map(|page| (number, page)));
            }
        }
        let page_count = changes.apply(recent).ok()?;
        drop(shelved.offsets.split_off(&PageNo(page_count + 1)));
        if recent.len() > PAGES_IN_MEMORY {
            shelved.put(std::mem::take(recent)).await?;
        }
        Some(page_count)
    }

    async fn finish(self, tasks: &Tasks, txid: TxId) -> Stretch {
        let mut pages = self.recent.finish(tasks, txid).await;
        if let Some(shelf) = self.shelf.filter(|_| self.has_begun) {
            let (mut shelved, blank) = (shelf.0.lock().await, PackedPage::pack(&[0; PAGE_BYTES]));
            pages.iter().for_each(|(number, _)| _ = shelved.offsets.remove(number));
            pages.extend(shelved.offsets.keys().map(|&number| (number, blank.clone())));
            shelved.txid = Some(txid);
        }
        pages
    }
}

//! An entity's pages as of one version of its record: what the engine reads beneath its own changes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_engine::{PageSource, SourceError};
use roost_format::{Damage, EntityRecord, PackedPage, Page, PageNo, keys};
use roost_protocol::misses::{Misses, Urgency};
use rustc_hash::FxHashMap;
use tokio::sync::OwnedSemaphorePermit;

use super::layer::Layer;
use crate::cache::SourceId;
use crate::node::Shared;
use crate::request::{Damaged, Failure};
use crate::store::Purpose;
use crate::world::BoxFuture;

/// The first pages that a wake reads are the best guess at what the next wake will.
const FIRST_READS: usize = 16;
/// Fetching this many pages without finishing a request makes a scan.
const SCAN_PAGES: usize = 128;
/// Short enough to leave a scan that does get its turn the time to finish.
const SCAN_WAIT: Duration = Duration::from_secs(12);

pub(super) struct Image {
    /// Without its receipts, which the entity keeps in a form that can be searched.
    pub record: EntityRecord,
    /// As in the record.
    pub layers: Vec<Arc<Layer>>,
    inline: FxHashMap<PageNo, usize>,
    source: SourceId,
    first_reads: Mutex<Vec<PageNo>>,
    misses: Mutex<Misses>,
    scan: Mutex<Scan>,
    node: Arc<Shared>,
}

#[derive(Default)]
struct Scan {
    pages: usize,
    turn: Option<OwnedSemaphorePermit>,
}

enum Place<'a> {
    Inline(&'a PackedPage),
    InLayer(&'a Arc<Layer>, usize),
}

impl Image {
    pub fn new(
        node: &Arc<Shared>,
        record: EntityRecord,
        layers: Vec<Arc<Layer>>,
        first_reads: Vec<PageNo>,
    ) -> Arc<Self> {
        Arc::new(Self {
            inline: record.pages.iter().enumerate().map(|(i, (number, _))| (*number, i)).collect(),
            record: EntityRecord { receipts: Vec::new(), ..record },
            layers,
            source: node.caches.new_source(),
            first_reads: Mutex::new(first_reads),
            misses: Mutex::default(),
            scan: Mutex::default(),
            node: node.clone(),
        })
    }

    pub fn first_reads(&self) -> Vec<PageNo> {
        self.first_reads.lock().clone()
    }

    /// The page as it is stored, if that takes no reading.
    pub fn packed(&self, number: PageNo) -> Option<PackedPage> {
        match self.locate(number)? {
            Place::Inline(packed) => Some(packed.clone()),
            Place::InLayer(layer, _) => {
                self.node.caches.page(layer.source, number).map(|page| PackedPage::pack(&page))
            }
        }
    }

    /// Sends for whatever is not on the disk yet.
    pub fn prefetch(&self, urgency: Urgency) {
        self.layers.iter().for_each(|layer| self.node.prefetcher.add(layer, urgency));
    }

    pub fn end_scan(&self) {
        *self.scan.lock() = Scan::default();
    }

    /// Counts a fetch, and makes a scan wait its turn. False if that did not come.
    async fn may_fetch(&self) -> bool {
        {
            let mut scan = self.scan.lock();
            scan.pages += 1;
            if scan.pages < SCAN_PAGES || scan.turn.is_some() {
                return true;
            }
        }
        let turn = self.node.caches.scans.clone().acquire_owned();
        let Some(turn) = self.node.tasks.within(SCAN_WAIT, turn).await else { return false };
        self.scan.lock().turn = turn.ok();
        true
    }

    fn missed(&self) {
        let urgency = self.misses.lock().handle_miss(self.node.tasks.now());
        urgency.into_iter().for_each(|urgency| self.prefetch(urgency));
    }

    fn locate(&self, number: PageNo) -> Option<Place<'_>> {
        if let Some(&index) = self.inline.get(&number) {
            return Some(Place::Inline(&self.record.pages[index].1));
        }
        let mut layers = self.layers.iter();
        layers.find_map(|layer| Some(Place::InLayer(layer, layer.index.position(number)?)))
    }

    async fn load(&self, number: PageNo) -> Result<Page, Damaged> {
        let in_record = |damage| Damaged { key: keys::entity(&self.record.name), damage };
        match self.locate(number).ok_or_else(|| in_record(Damage::Malformed))? {
            Place::Inline(packed) => packed.unpack().map_err(in_record),
            Place::InLayer(layer, position) => {
                let page = layer
                    .page(position, || self.missed())
                    .await?
                    .unpack()
                    .map_err(Damaged::at(layer.key()))?;
                self.node.caches.keep_page(layer.source, number, page.clone());
                Ok(page)
            }
        }
    }

    /// A layer that is missing is damage only if the entity's record still names it. Otherwise
    /// this node has been replaced, and the new owner has merged the layer away.
    async fn explain(&self, damaged: Damaged) -> SourceError {
        let name = &self.record.name;
        if damaged.damage == Damage::Missing
            && let Ok(Some((now, _))) =
                self.node.store.read::<EntityRecord>(Purpose::Claim, &keys::entity(name)).await
            && now.layers.iter().all(|layer| keys::layer(name, layer.id) != damaged.key)
        {
            return SourceError::Unavailable("The database has moved".into());
        }
        SourceError::Damaged(Failure::from(damaged).to_string())
    }
}

impl PageSource for Image {
    fn cached(&self, number: PageNo) -> Option<Page> {
        let mut first_reads = self.first_reads.lock();
        if first_reads.len() < FIRST_READS && !first_reads.contains(&number) {
            first_reads.push(number);
        }
        drop(first_reads);

        let caches = &self.node.caches;
        match self.locate(number)? {
            Place::InLayer(layer, _) => caches.page(layer.source, number),
            Place::Inline(packed) => caches.page(self.source, number).or_else(|| {
                let page = packed.unpack().ok()?;
                caches.keep_page(self.source, number, page.clone());
                Some(page)
            }),
        }
    }

    fn fetch(self: Arc<Self>, number: PageNo) -> BoxFuture<'static, Result<Page, SourceError>> {
        Box::pin(async move {
            if !self.may_fetch().await {
                return Err(SourceError::Unavailable("Too many scans are running".into()));
            }
            match self.load(number).await {
                Ok(page) => Ok(page),
                Err(damaged) => Err(self.explain(damaged).await),
            }
        })
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        for (number, _) in &self.record.pages {
            self.node.caches.forget_page(self.source, *number);
        }
    }
}

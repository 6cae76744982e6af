//! A database's pages as of one version of its record: what the engine reads beneath its own changes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_engine::{PageReader, PageSource, SourceError};
use roost_format::{Damage, DatabaseRecord, PackedPage, Page, PageNo, keys};
use roost_protocol::misses::{Misses, Urgency};
use roost_protocol::scan::Spot;
use rustc_hash::FxHashMap;

use super::Storage;
use super::cache::SourceId;
use super::layer::Layer;
use super::reader::Reader;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::world::Instant;

/// The first pages that a wake reads are the best guess at what the next wake will.
const FIRST_READS: usize = 16;
/// A scan that comes this soon after another will probably be followed by a third.
const SCANNED_OFTEN: Duration = Duration::from_secs(5);

pub(crate) struct Image {
    /// Without its idempotency records, which the database keeps in a form that can be searched.
    pub record: DatabaseRecord,
    /// As in the record.
    pub layers: Vec<Arc<Layer>>,
    pub storage: Arc<Storage>,
    inline: FxHashMap<PageNo, usize>,
    source: SourceId,
    first_reads: Mutex<Vec<PageNo>>,
    misses: Mutex<Misses>,
    last_scan: Mutex<Option<Instant>>,
}

enum Place<'a> {
    Inline(&'a PackedPage),
    InLayer(Spot),
}

impl Image {
    pub fn new(
        storage: &Arc<Storage>,
        record: DatabaseRecord,
        layers: Vec<Arc<Layer>>,
        first_reads: Vec<PageNo>,
    ) -> Arc<Self> {
        Arc::new(Self {
            inline: record.pages.iter().enumerate().map(|(i, (number, _))| (*number, i)).collect(),
            record: DatabaseRecord { idempotency_records: Vec::new(), ..record },
            layers,
            source: storage.caches.new_source(),
            first_reads: Mutex::new(first_reads),
            misses: Mutex::default(),
            last_scan: Mutex::default(),
            storage: storage.clone(),
        })
    }

    pub fn first_reads(&self) -> Vec<PageNo> {
        self.first_reads.lock().clone()
    }

    /// The page as it is stored, if that takes no reading.
    pub fn packed(&self, number: PageNo) -> Option<PackedPage> {
        match self.locate(number)? {
            Place::Inline(packed) => Some(packed.clone()),
            Place::InLayer(spot) => {
                self.in_memory(spot, number).map(|page| PackedPage::pack(&page))
            }
        }
    }

    /// Sends for whatever is not on the disk yet.
    pub fn prefetch(&self, urgency: Urgency) {
        self.layers.iter().for_each(|layer| self.storage.prefetcher.add(layer, urgency));
    }

    /// For a database that has lately made so many `commits` elsewhere. If its layers had to earn their room on
    /// the disk by being read, they never would, since its writers would wait for each read.
    pub fn hurry(&self, commits: usize) {
        self.layers.iter().for_each(|layer| layer.on_disk.count_reads(commits as f64));
        self.prefetch(Urgency::Now);
    }

    pub fn handle_miss(&self) {
        self.storage.metrics.cold_pages.inc();
        let urgency = self.misses.lock().handle_miss(self.storage.tasks.now());
        urgency.into_iter().for_each(|urgency| self.prefetch(urgency));
    }

    /// For a scan's first page that is not in memory. Returns whether its pages should stay there.
    pub(super) fn handle_scan(&self) -> bool {
        let now = self.storage.tasks.now();
        let last = self.last_scan.lock().replace(now);
        last.is_some_and(|last| now - last < SCANNED_OFTEN) || self.storage.caches.has_free_pages()
    }

    pub(super) fn spot_in_a_layer(&self, number: PageNo) -> Option<Spot> {
        if let Place::InLayer(spot) = self.locate(number)? { Some(spot) } else { None }
    }

    fn locate(&self, number: PageNo) -> Option<Place<'_>> {
        if let Some(&index) = self.inline.get(&number) {
            return Some(Place::Inline(&self.record.pages[index].1));
        }
        let mut layers = self.layers.iter().enumerate();
        layers.find_map(|(layer, found)| {
            Some(Place::InLayer(Spot { layer, position: found.index.position(number)? }))
        })
    }

    pub(super) fn in_memory(&self, spot: Spot, number: PageNo) -> Option<Page> {
        self.storage.caches.page(self.layers[spot.layer].source, number)
    }

    /// Where a page is that was not in memory. One of the record's own would be, if it were intact.
    pub fn spot(&self, number: PageNo) -> Result<Spot, SourceError> {
        self.storage.metrics.page_misses.inc();
        let damage = match self.locate(number) {
            Some(Place::InLayer(spot)) => return Ok(spot),
            Some(Place::Inline(packed)) => packed.unpack().err().unwrap_or(Damage::Malformed),
            None => Damage::Malformed,
        };
        Err(Damaged { key: keys::database(&self.record.name), damage }.into())
    }

    /// The page that was read from `spot`, which also stays in memory.
    pub fn unpack(&self, spot: Spot, packed: &PackedPage) -> Result<Page, Damaged> {
        let layer = &self.layers[spot.layer];
        let page = packed.unpack().map_err(|damage| layer.damaged(spot.position, damage))?;
        self.storage.caches.keep_page(
            layer.source,
            layer.index.page_at(spot.position),
            page.clone(),
        );
        Ok(page)
    }

    /// A layer that is missing is damage only if the database's record still names it. Otherwise
    /// this node has been replaced, and the new owner has merged the layer away.
    pub async fn explain(&self, damaged: Damaged) -> SourceError {
        let name = &self.record.name;
        if damaged.damage == Damage::Missing
            && let Some(layer) = self.layers.first()
            && let Ok(Some((now, _))) = self
                .storage
                .store
                .read::<DatabaseRecord>(Purpose::Client(&layer.account), &keys::database(name))
                .await
            && !now.names_key(&damaged.key)
        {
            return SourceError::Unavailable("The database has moved".into());
        }
        damaged.into()
    }
}

impl From<Damaged> for SourceError {
    fn from(damaged: Damaged) -> Self {
        Self::Damaged(Failure::from(damaged).to_string())
    }
}

impl PageSource for Image {
    fn cached(&self, number: PageNo) -> Option<Page> {
        let mut first_reads = self.first_reads.lock();
        if first_reads.len() < FIRST_READS && !first_reads.contains(&number) {
            first_reads.push(number);
        }
        drop(first_reads);

        let caches = &self.storage.caches;
        match self.locate(number)? {
            Place::InLayer(spot) => self.in_memory(spot, number).or_else(|| {
                let packed = self.layers[spot.layer].page_now(spot.position)?;
                self.storage.metrics.page_misses.inc();
                self.unpack(spot, &packed).ok()
            }),
            Place::Inline(packed) => caches.page(self.source, number).or_else(|| {
                let page = packed.unpack().ok()?;
                caches.keep_page(self.source, number, page.clone());
                Some(page)
            }),
        }
    }

    fn reader(self: Arc<Self>) -> Box<dyn PageReader> {
        Box::new(Reader::new(self))
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        for (number, _) in &self.record.pages {
            self.storage.caches.forget_page(self.source, *number);
        }
    }
}

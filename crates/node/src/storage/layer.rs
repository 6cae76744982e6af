//! A layer whose index is in memory, and whose pages are fetched as they are needed.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_format::{
    Age, Damage, IdempotencyBlock, LayerIndex, LayerRef, NewLayer, PackedPage, keys,
};
use roost_protocol::idempotency::has_expired;
use roost_protocol::scan::{CHUNK_PAGES, Extent};
use roost_protocol::scheduler::Account;

use super::Storage;
use super::cache::{BlockKey, DiskPlace, SourceId};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::world::Runtime;

const CHUNKS_PER_SPAN: usize = 32;
const CHUNKS_MERGED_AT_ONCE: usize = 16;

type Delete = Box<dyn Fn(&LayerRef) + Send + Sync>;

pub(crate) struct Layer {
    pub reference: LayerRef,
    pub index: LayerIndex,
    pub source: SourceId,
    storage: Arc<Storage>,
    pub account: Account,
    on_disk: Mutex<Vec<Option<DiskPlace>>>,
    retired: OnceLock<Delete>,
}

/// Whole chunks of a layer, not yet checked.
#[derive(Clone)]
pub(super) struct Span {
    chunks: Range<usize>,
    bytes: Bytes,
}

impl Span {
    fn of_chunk(chunk: usize, bytes: Bytes) -> Self {
        Self { chunks: chunk..chunk + 1, bytes }
    }
}

impl Layer {
    /// Also returns its idempotency records, unless they have expired by `age`.
    pub async fn open(
        storage: &Arc<Storage>,
        account: &Account,
        reference: LayerRef,
        age: Age,
    ) -> Result<(Arc<Self>, Vec<IdempotencyBlock>), Damaged> {
        let name = &account.database;
        let key = keys::layer(name, reference.id);
        let with_idempotency_records = has_live_idempotency_records(&reference, age);
        let end = if with_idempotency_records {
            reference.head_bytes()
        } else {
            reference.index_bytes.into()
        };
        let check = |head: &Bytes| {
            let index = reference.index(head).map_err(Damaged::at(&key))?;
            let idempotency_records = if with_idempotency_records {
                reference.idempotency_records(head)
            } else {
                Ok(Vec::new())
            };
            Ok((index, idempotency_records.map_err(Damaged::at(&key))?))
        };
        let (index, idempotency_records) = storage
            .store
            .read_layer(Purpose::Client(account), name, &reference, 0..end, check)
            .await?;
        Ok((Self::new(storage, account, reference, index), idempotency_records))
    }

    /// A layer that has just been written, and goes straight to the disk if it is still of use here.
    pub async fn written(
        storage: &Arc<Storage>,
        account: &Account,
        new: NewLayer,
        keep: bool,
    ) -> Arc<Self> {
        let layer = Self::new(storage, account, new.reference, new.index);
        if keep {
            layer.keep_on_disk(&layer.all_chunks(&new.bytes)).await;
        }
        layer
    }

    /// The same for a layer that requests are waiting for, so it does not wait for the disk.
    pub fn spilled(storage: &Arc<Storage>, account: &Account, new: NewLayer) -> Arc<Self> {
        let layer = Self::new(storage, account, new.reference, new.index);
        layer.keep_on_disk_later(layer.all_chunks(&new.bytes));
        layer
    }

    fn all_chunks(&self, whole: &Bytes) -> Span {
        let bytes = whole.slice(self.reference.head_bytes() as usize..);
        Span { chunks: 0..self.chunk_count(), bytes }
    }

    fn new(
        storage: &Arc<Storage>,
        account: &Account,
        reference: LayerRef,
        index: LayerIndex,
    ) -> Arc<Self> {
        Arc::new(Self {
            reference,
            on_disk: Mutex::new(vec![None; index.page_count().div_ceil(CHUNK_PAGES)]),
            index,
            source: storage.caches.new_source(),
            storage: storage.clone(),
            account: account.clone(),
            retired: OnceLock::new(),
        })
    }

    pub fn stored_bytes(&self) -> u64 {
        self.place(0..self.chunk_count()).end
    }

    /// Blames the object in which the page at `position` begins.
    pub fn damaged(&self, position: usize, damage: Damage) -> Damaged {
        let offset = self.index.place(position..position + 1).start;
        Damaged { key: keys::layer_at(&self.account.database, &self.reference, offset), damage }
    }

    /// A swap of ours has taken it out of the record. `delete` is called when its last reader is done.
    pub fn retire(&self, delete: impl Fn(&LayerRef) + Send + Sync + 'static) {
        self.retired.get_or_init(|| Box::new(delete));
    }

    /// The page at `position`, for a request that is waiting. `missed` is told if it takes a fetch.
    /// Also returns the page's chunk, unless it came from the disk.
    pub(super) async fn page(
        self: &Arc<Self>,
        position: usize,
        from_disk: Extent,
        missed: impl FnOnce(),
    ) -> Result<(PackedPage, Option<Span>), Damaged> {
        let chunk = position / CHUNK_PAGES;
        let key = BlockKey::Chunk(self.source, chunk);
        let caches = &self.storage.caches;
        let bytes = if let Some(bytes) = caches.cached_block(key) {
            bytes
        } else if let Some(page) = self.page_from_disk(position, from_disk).await {
            return Ok((page, None));
        } else {
            missed();
            caches.block(key, self.fetch_on_miss(chunk)).await?
        };
        let span = Span::of_chunk(chunk, bytes);
        if let Ok(page) = self.page_in(&span, position) {
            return Ok((page, Some(span)));
        }
        caches.forget_block(key);
        Ok((Box::pin(self.fetch_alone(position)).await?, None))
    }

    /// Chunks that a request is about to read.
    pub(super) async fn fetch_ahead(
        self: Arc<Self>,
        chunks: Range<usize>,
    ) -> Result<Span, Damaged> {
        let span = self.fetch(chunks, Purpose::Client(&self.account)).await?;
        // Otherwise the scan would push everything else off the disk, and then its own start.
        if self.fits_on_disk() {
            self.keep_on_disk_later(span.clone());
        }
        Ok(span)
    }

    /// The pages at `positions`, which are in order, for a merge.
    pub async fn pages(
        &self,
        positions: &[usize],
        why: Purpose<'_>,
    ) -> Result<Vec<PackedPage>, Damaged> {
        let by_chunk = positions.chunk_by(|a, b| a / CHUNK_PAGES == b / CHUNK_PAGES);
        let reads: Vec<_> = by_chunk.map(|positions| self.pages_of_chunk(positions, why)).collect();
        stream::iter(reads).buffered(CHUNKS_MERGED_AT_ONCE).try_concat().await
    }

    async fn pages_of_chunk(
        &self,
        positions: &[usize],
        why: Purpose<'_>,
    ) -> Result<Vec<PackedPage>, Damaged> {
        let chunk = positions[0] / CHUNK_PAGES;
        let pick = |span: Span| -> Result<Vec<_>, Damaged> {
            // The rest of the chunk may be garbage, for which a merge is not charged.
            positions.iter().map(|&at| Ok(self.page_in(&span, at)?.detached())).collect()
        };
        if let Some(intact) = self.chunk_from_disk(chunk, |span| pick(span).ok()).await {
            return Ok(intact);
        }
        let check = |bytes: &Bytes| pick(Span::of_chunk(chunk, bytes.clone()));
        let place = self.place(chunk..chunk + 1);
        self.storage
            .store
            .read_layer(why, &self.account.database, &self.reference, place, check)
            .await
    }

    /// Stretches of chunks, each fit for one read, that cover what is not on the disk and could be.
    pub fn missing_spans(&self) -> Vec<Range<usize>> {
        if !self.fits_on_disk() {
            return Vec::new();
        }
        let starts = (0..self.chunk_count()).step_by(CHUNKS_PER_SPAN);
        starts.filter_map(|start| self.missing_of(start..start + CHUNKS_PER_SPAN)).collect()
    }

    /// Brings a span to the disk. False if the object is gone or the disk is of no use.
    pub async fn prefetch(&self, span: Range<usize>, why: Purpose<'_>) -> bool {
        if self.storage.caches.disk.bypassed().contains(&true) {
            return false;
        }
        let Some(span) = self.missing_of(span) else { return true };
        match self.fetch(span, why).await {
            Ok(span) => self.keep_on_disk(&span).await,
            Err(_) => false,
        }
    }

    /// From the first of these chunks that is not on the disk to the last.
    pub fn missing_of(&self, mut chunks: Range<usize>) -> Option<Range<usize>> {
        let (on_disk, disk) = (self.on_disk.lock(), &self.storage.caches.disk);
        chunks.end = chunks.end.min(on_disk.len());
        let mut missing = chunks.filter(|&chunk| on_disk[chunk].is_none_or(|at| !disk.offers(at)));
        let first = missing.next()?;
        Some(first..missing.next_back().unwrap_or(first) + 1)
    }

    async fn fetch(&self, chunks: Range<usize>, why: Purpose<'_>) -> Result<Span, Damaged> {
        let place = self.place(chunks.clone());
        let bytes = self
            .storage
            .store
            .layer_range(why, &self.account.database, &self.reference, place)
            .await?;
        Ok(Span { chunks, bytes })
    }

    /// For a page that failed its checksum in a chunk, which may have been garbled on its way.
    async fn fetch_alone(&self, position: usize) -> Result<PackedPage, Damaged> {
        let place = self.index.place(position..position + 1);
        let verify = |bytes: &Bytes| {
            let verified = self.index.verify(position, bytes.clone());
            verified.map_err(|damage| self.damaged(position, damage))
        };
        self.storage
            .store
            .read_layer(
                Purpose::Client(&self.account),
                &self.account.database,
                &self.reference,
                place,
                verify,
            )
            .await
    }

    async fn fetch_on_miss(self: &Arc<Self>, chunk: usize) -> Result<Bytes, Damaged> {
        let span = self.fetch(chunk..chunk + 1, Purpose::Client(&self.account)).await?;
        self.keep_on_disk_later(span.clone());
        Ok(span.bytes)
    }

    async fn page_from_disk(&self, position: usize, extent: Extent) -> Option<PackedPage> {
        let chunk = position / CHUNK_PAGES;
        if extent == Extent::Page {
            let place = self.index.place(position..position + 1);
            let verify = |bytes| self.index.verify(position, bytes).ok();
            return self.read_disk(chunk, place, verify).await;
        }
        // Damage to the disk must not get as far as memory, where it would be blamed on the bucket.
        let verify = |span| self.is_intact(&span, chunk).then_some(span);
        let span = self.chunk_from_disk(chunk, verify).await?;
        self.storage.caches.keep_block(BlockKey::Chunk(self.source, chunk), span.bytes.clone());
        self.page_in(&span, position).ok()
    }

    async fn chunk_from_disk<T>(
        &self,
        chunk: usize,
        check: impl FnOnce(Span) -> Option<T>,
    ) -> Option<T> {
        let check = |bytes| check(Span::of_chunk(chunk, bytes));
        self.read_disk(chunk, self.place(chunk..chunk + 1), check).await
    }

    /// `place` is in the layer, and within `chunk`.
    async fn read_disk<T>(
        &self,
        chunk: usize,
        place: Range<u64>,
        check: impl FnOnce(Bytes) -> Option<T>,
    ) -> Option<T> {
        let on_disk = self.on_disk.lock()[chunk]?;
        let offset = place.start - self.place(chunk..chunk + 1).start;
        self.storage
            .caches
            .disk
            .read(on_disk, offset, (place.end - place.start) as usize, check)
            .await
    }

    fn keep_on_disk_later(self: &Arc<Self>, span: Span) {
        let layer = self.clone();
        self.storage
            .tasks
            .spawn(Runtime::Background, async move { _ = layer.keep_on_disk(&span).await });
    }

    async fn keep_on_disk(&self, span: &Span) -> bool {
        for chunk in span.chunks.clone() {
            let Some(bytes) = self.part_of(span, self.place(chunk..chunk + 1)) else {
                return false;
            };
            // Nor must a garbled reply get as far as the disk, which would be blamed for it.
            if !self.is_intact(span, chunk) {
                continue;
            }
            let Some(place) = self.storage.caches.disk.store(bytes).await else { return false };
            self.on_disk.lock()[chunk] = Some(place);
        }
        true
    }

    fn is_intact(&self, span: &Span, chunk: usize) -> bool {
        let end = self.index.page_count().min((chunk + 1) * CHUNK_PAGES);
        (chunk * CHUNK_PAGES..end).all(|position| self.page_in(span, position).is_ok())
    }

    pub(super) fn page_in(&self, span: &Span, position: usize) -> Result<PackedPage, Damaged> {
        let bytes = self.part_of(span, self.index.place(position..position + 1));
        let verified = bytes.ok_or(Damage::Malformed).and_then(|b| self.index.verify(position, b));
        verified.map_err(|damage| self.damaged(position, damage))
    }

    /// The bytes at `place` in the layer, if `span` has them.
    fn part_of(&self, span: &Span, place: Range<u64>) -> Option<Bytes> {
        let start = self.place(span.chunks.clone()).start;
        let within = place.start.checked_sub(start)? as usize..(place.end - start) as usize;
        (within.end <= span.bytes.len()).then(|| span.bytes.slice(within))
    }

    fn fits_on_disk(&self) -> bool {
        self.storage.caches.disk.could_hold(self.stored_bytes())
    }

    fn chunk_count(&self) -> usize {
        self.index.page_count().div_ceil(CHUNK_PAGES)
    }

    pub(super) fn place(&self, chunks: Range<usize>) -> Range<u64> {
        let end = (chunks.end * CHUNK_PAGES).min(self.index.page_count());
        self.index.place(chunks.start * CHUNK_PAGES..end)
    }
}

impl Drop for Layer {
    fn drop(&mut self) {
        self.storage.caches.retire_source(self.source);
        if let Some(delete) = self.retired.get() {
            delete(&self.reference);
        }
    }
}

pub(crate) fn has_live_idempotency_records(layer: &LayerRef, age: Age) -> bool {
    layer.newest_idempotency_record.is_some_and(|newest| !has_expired(newest, age))
}

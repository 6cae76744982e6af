//! A layer whose index is in memory. Its pages come from the disk, from a [load](super::load) that is
//! under way, or else from the bucket, a chunk at a time.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use roost_format::{
    Age, Damage, IdempotencyBlock, LayerIndex, LayerRef, NewLayer, PackedPage, keys,
};
use roost_protocol::idempotency::has_expired;
use roost_protocol::misses::Urgency;
use roost_protocol::scan::{CHUNK_PAGES, Extent};
use roost_protocol::scheduler::Account;

use super::Storage;
use super::cache::{BlockKey, DiskCopy, Room, SourceId};
use super::load::Loads;
use super::store::Store;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::world::Runtime;

/// A merge reads this many chunks in one request, and makes two at once.
const CHUNKS_MERGED_AT_ONCE: usize = 8;

/// The pages on either side of a miss that are read with it when bytes are short.
const NEIGHBOURS: usize = 6;

type Delete = Box<dyn Fn(&LayerRef) + Send + Sync>;

pub(crate) struct Layer {
    pub reference: LayerRef,
    pub index: Arc<LayerIndex>,
    pub source: SourceId,
    pub(super) storage: Arc<Storage>,
    pub account: Account,
    pub(super) on_disk: Arc<DiskCopy>,
    pub(super) loads: Loads,
    retired: OnceLock<Delete>,
}

/// A layer's index, and its idempotency records unless they have expired.
pub(super) type Head = (LayerIndex, Vec<IdempotencyBlock>);

/// Some bytes of a layer, not yet checked.
#[derive(Clone)]
pub(super) struct Span {
    pub start: u64,
    pub bytes: Bytes,
}

impl Span {
    /// The bytes at `place` in the layer, if it has them.
    pub fn at(&self, place: Range<u64>) -> Option<Bytes> {
        let start = place.start.checked_sub(self.start)? as usize;
        let end = (place.end - self.start) as usize;
        (end <= self.bytes.len()).then(|| self.bytes.slice(start..end))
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
        let head = read_head(storage, Purpose::Client(account), account, &reference, age);
        let (index, idempotency_records) = head.await?;
        Ok((Self::new(storage, account, reference, index), idempotency_records))
    }

    /// A layer that has just been written. It goes to the disk, and with `is_kept_open` false that is not
    /// waited for, since it can serve only a later wake.
    pub async fn written(
        storage: &Arc<Storage>,
        account: &Account,
        new: NewLayer,
        is_kept_open: bool,
    ) -> Arc<Self> {
        let (layer, keeping) = Self::of_own_bytes(storage, account, new, is_kept_open);
        if is_kept_open {
            keeping.await;
        } else {
            storage.tasks.spawn(Runtime::Background, keeping);
        }
        layer
    }

    /// The same for a layer that requests are waiting for, so it does not wait for the disk.
    pub fn spilled(storage: &Arc<Storage>, account: &Account, new: NewLayer) -> Arc<Self> {
        let (layer, keeping) = Self::of_own_bytes(storage, account, new, true);
        storage.tasks.spawn(Runtime::Background, keeping);
        layer
    }

    fn of_own_bytes(
        storage: &Arc<Storage>,
        account: &Account,
        new: NewLayer,
        is_kept_open: bool,
    ) -> (Arc<Self>, impl Future<Output = ()> + Send + use<>) {
        let layer = Self::new(storage, account, new.reference, new.index);
        layer.on_disk.welcome(layer.stored_bytes());
        let (span, own) = (Span { start: 0, bytes: new.bytes }, layer.clone());
        let keeping = layer.keep(0..layer.chunk_count(), span.clone());
        (
            layer,
            keeping.map(move |is_on_disk| {
                if is_kept_open && !is_on_disk {
                    own.keep_in_memory(&span);
                }
            }),
        )
    }

    /// A new layer has the pages that its database uses most. If it were only in the bucket, all of that
    /// database's writers would wait for one chunk after another.
    fn keep_in_memory(&self, whole: &Span) {
        let caches = &self.storage.caches;
        let most_bytes = caches.usage().blocks.capacity_bytes / 2;
        for chunk in 0..self.chunk_count() {
            let place = Some(self.place(chunk..chunk + 1)).filter(|place| place.end <= most_bytes);
            let Some(bytes) = place.and_then(|place| whole.at(place)) else { return };
            let key = BlockKey::Chunk(self.source, chunk);
            caches.keep_block(key, Bytes::copy_from_slice(&bytes));
            // A full cache soon drops what has never been asked for.
            caches.cached_block(key);
        }
    }

    pub(super) fn new(
        storage: &Arc<Storage>,
        account: &Account,
        reference: LayerRef,
        index: impl Into<Arc<LayerIndex>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            on_disk: storage.caches.disk.open(&account.database, &reference),
            loads: Loads::default(),
            reference,
            index: index.into(),
            source: storage.caches.new_source(),
            storage: storage.clone(),
            account: account.clone(),
            retired: OnceLock::new(),
        })
    }

    /// For a layer that was opened before its database's tenant was known. What is on the disk, or on its
    /// way there, is kept.
    pub(super) fn paid_for_by(self: Arc<Self>, account: &Account) -> Arc<Self> {
        if self.account == *account {
            return self;
        }
        let layer = Self::new(&self.storage, account, self.reference, self.index.clone());
        self.storage.prefetcher.add(&layer, Urgency::Later);
        layer
    }

    pub fn stored_bytes(&self) -> u64 {
        self.place(0..self.chunk_count()).end
    }

    /// Blames the object in which the page at `position` begins.
    pub fn damaged(&self, position: usize, damage: Damage) -> Damaged {
        let offset = self.index.place(position..position + 1).start;
        Damaged { key: keys::layer_at(&self.account.database, &self.reference, offset), damage }
    }

    /// Only history names it now, so the disk has better uses for its room.
    pub fn leave_disk(&self) {
        self.on_disk.discard();
    }

    /// A swap of ours has taken it out of the record. `delete` is called when its last reader is done.
    pub fn retire(&self, delete: impl Fn(&LayerRef) + Send + Sync + 'static) {
        self.on_disk.discard();
        self.retired.get_or_init(|| Box::new(delete));
    }

    /// The page at `position`, if the disk can give it without waiting.
    pub(super) fn page_now(&self, position: usize) -> Option<PackedPage> {
        self.index.verify(position, self.span_now(position..position + 1)?.bytes).ok()
    }

    /// The same for several pages of one chunk, which it does not check.
    pub(super) fn span_now(&self, positions: Range<usize>) -> Option<Span> {
        let (chunk, place) = (positions.start / CHUNK_PAGES, self.index.place(positions));
        let (start, bytes) = (place.start, self.on_disk.read_now(chunk, place)?);
        self.on_disk.count_page();
        Some(Span { start, bytes })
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
        self.on_disk.count_page();
        let bytes = if let Some(bytes) = caches.cached_block(key).or_else(|| self.loaded(chunk)) {
            bytes
        } else if let Some(page) = self.page_from_disk(position, from_disk).await {
            return Ok((page, None));
        } else if from_disk == Extent::Page && self.storage.is_short_of_bytes() {
            missed();
            return Box::pin(self.fetch_with_neighbours(position)).await;
        } else {
            missed();
            caches.block(key, Box::pin(self.fetch_on_miss(chunk))).await?
        };
        let span = self.span_from(chunk, bytes);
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
        self.fetch_and_keep(chunks, self.storage.for_client(&self.account)).await
    }

    /// The pages at `positions`, which are in order, for a merge.
    pub async fn pages(
        &self,
        positions: &[usize],
        why: Purpose<'_>,
    ) -> Result<Vec<PackedPage>, Damaged> {
        let stretch_of = |position: &usize| position / (CHUNK_PAGES * CHUNKS_MERGED_AT_ONCE);
        let stretches = positions.chunk_by(|a, b| stretch_of(a) == stretch_of(b));
        let reads = Vec::from_iter(stretches.map(|stretch| self.pages_of_stretch(stretch, why)));
        stream::iter(reads).buffered(2).try_concat().await
    }

    /// Whatever follows the first chunk that the disk lacks takes one read of the bucket.
    async fn pages_of_stretch(
        &self,
        positions: &[usize],
        why: Purpose<'_>,
    ) -> Result<Vec<PackedPage>, Damaged> {
        let pick = |span: Span, positions: &[usize]| -> Result<Vec<_>, Damaged> {
            // The rest of the span may be garbage, for which a merge is not charged.
            positions.iter().map(|&at| Ok(self.page_in(&span, at)?.detached())).collect()
        };
        let mut pages = Vec::with_capacity(positions.len());
        for of_chunk in positions.chunk_by(|a, b| a / CHUNK_PAGES == b / CHUNK_PAGES) {
            let intact = |span| pick(span, of_chunk).ok();
            match self.chunk_from_disk(of_chunk[0] / CHUNK_PAGES, intact).await {
                Some(intact) => pages.extend(intact),
                None => break,
            }
        }
        let rest = &positions[pages.len()..];
        if let (Some(&first), Some(&last)) = (rest.first(), rest.last()) {
            let (place, name) = (self.index.place(first..last + 1), &self.account.database);
            let start = place.start;
            let check = |bytes: &Bytes| pick(Span { start, bytes: bytes.clone() }, rest);
            let store = &self.storage.store;
            pages.extend(store.read_layer(why, name, &self.reference, place, check).await?);
        }
        Ok(pages)
    }

    /// It does not wait for the disk.
    pub(super) async fn fetch_and_keep(
        self: &Arc<Self>,
        chunks: Range<usize>,
        why: Purpose<'_>,
    ) -> Result<Span, Damaged> {
        let (place, name) = (self.place(chunks.clone()), &self.account.database);
        let start = place.start;
        let bytes = self.storage.store.layer_range(why, name, &self.reference, place).await?;
        let span = Span { start, bytes };
        self.storage.tasks.spawn(Runtime::Background, self.keep(chunks, span.clone()).map(drop));
        Ok(span)
    }

    /// In place of its whole chunk, when bytes are short. The disk keeps only whole chunks, so the
    /// neighbours serve this request alone.
    async fn fetch_with_neighbours(
        &self,
        position: usize,
    ) -> Result<(PackedPage, Option<Span>), Damaged> {
        let end = (position + NEIGHBOURS + 1).min(self.index.page_count());
        let place = self.index.place(position.saturating_sub(NEIGHBOURS)..end);
        let read = |store: Arc<Store>, account| {
            let (storage, layer, place) = (self.storage.clone(), self.reference, place.clone());
            async move {
                let why = storage.for_client(&account);
                store.layer_range(why, &account.database, &layer, place).await
            }
        };
        let bytes = self.storage.store.race(&self.account, place.end - place.start, read).await?;
        let span = Span { start: place.start, bytes };
        match self.page_in(&span, position) {
            Ok(page) => Ok((page, Some(span))),
            Err(_) => Ok((self.fetch_alone(position).await?, None)),
        }
    }

    /// For a page that failed its checksum in a chunk, which may have been garbled on its way.
    async fn fetch_alone(&self, position: usize) -> Result<PackedPage, Damaged> {
        let place = self.index.place(position..position + 1);
        let verify = |bytes: &Bytes| {
            let verified = self.index.verify(position, bytes.clone());
            verified.map_err(|damage| self.damaged(position, damage))
        };
        let (why, name) = (Purpose::Client(&self.account), &self.account.database);
        self.storage.store.read_layer(why, name, &self.reference, place, verify).await
    }

    async fn page_from_disk(&self, position: usize, extent: Extent) -> Option<PackedPage> {
        let chunk = position / CHUNK_PAGES;
        if extent == Extent::Page {
            let place = self.index.place(position..position + 1);
            let verify = |bytes| self.index.verify(position, bytes).ok();
            return self.on_disk.read(chunk, place, verify).await;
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
        let check = |bytes| check(self.span_from(chunk, bytes));
        self.on_disk.read(chunk, self.place(chunk..chunk + 1), check).await
    }

    /// Room on the disk for these chunks, unless other layers have a better use for it.
    pub(super) fn reserve(&self, chunks: Range<usize>) -> Option<Room> {
        self.on_disk.reserve(self.place(chunks), self.stored_bytes())
    }

    /// Writes the `chunks` that `room` is for. False if `span` lacks some, or the disk failed.
    pub(super) async fn write(&self, room: Room, chunks: Range<usize>, span: &Span) -> bool {
        let Some(bytes) = span.at(self.place(chunks.clone())) else { return false };
        // Nor must a garbled reply be read from the disk, which would be blamed for it.
        let intact = Vec::from_iter(chunks.clone().filter(|&chunk| self.is_intact(span, chunk)));
        room.write(bytes, chunks, &intact).await
    }

    fn is_intact(&self, span: &Span, chunk: usize) -> bool {
        let end = self.index.page_count().min((chunk + 1) * CHUNK_PAGES);
        let bytes = span.at(self.place(chunk..chunk + 1));
        bytes.is_some_and(|bytes| self.index.is_intact(chunk * CHUNK_PAGES..end, &bytes))
    }

    pub(super) fn page_in(&self, span: &Span, position: usize) -> Result<PackedPage, Damaged> {
        let bytes = span.at(self.index.place(position..position + 1));
        let verified = bytes.ok_or(Damage::Malformed).and_then(|b| self.index.verify(position, b));
        verified.map_err(|damage| self.damaged(position, damage))
    }

    fn span_from(&self, chunk: usize, bytes: Bytes) -> Span {
        Span { start: self.place(chunk..chunk + 1).start, bytes }
    }

    pub(super) fn chunk_count(&self) -> usize {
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

/// Reads a layer's head alone.
pub(super) async fn read_head(
    storage: &Storage,
    why: Purpose<'_>,
    account: &Account,
    reference: &LayerRef,
    age: Age,
) -> Result<Head, Damaged> {
    let name = &account.database;
    let key = keys::layer_at(name, reference, 0);
    let end = head_bytes(reference, age);
    let check = |bytes: &Bytes| parse_head(reference, age, bytes).map_err(Damaged::at(&key));
    storage.store.read_layer(why, name, reference, 0..end, check).await
}

/// How much of a layer's start a wake needs.
pub(super) fn head_bytes(reference: &LayerRef, age: Age) -> u64 {
    if has_live_idempotency_records(reference, age) {
        reference.bytes_to_keys()
    } else {
        reference.index_bytes.into()
    }
}

/// `bytes` are the start of the layer.
pub(super) fn parse_head(reference: &LayerRef, age: Age, bytes: &[u8]) -> Result<Head, Damage> {
    let index = reference.index(bytes)?;
    let is_live = has_live_idempotency_records(reference, age);
    Ok((index, if is_live { reference.kept_blocks(bytes)? } else { Vec::new() }))
}

pub(crate) fn has_live_idempotency_records(layer: &LayerRef, age: Age) -> bool {
    layer.newest_idempotency_record.is_some_and(|newest| !has_expired(newest, age))
}

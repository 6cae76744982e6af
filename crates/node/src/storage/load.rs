//! *Loads*: large reads that bring a layer to the disk before its pages are asked for.
//!
//! A bucket limits and charges for requests, and hardly for bytes. So a read that has to be made anyway, of
//! a layer's head at a wake or of a chunk that was missed, takes the pages around it along. It does so only
//! if the disk has room for them and the [prefetcher](super::prefetch) finds the route wide enough.
//!
//! A load only saves time. Whoever waits for one that is overdue reads what they need by itself, and
//! damage is judged only by such reads.

use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, Shared, ready, select};
use parking_lot::Mutex;
use roost_format::{Age, LayerIndex, LayerRef};
use roost_protocol::misses::Urgency;
use roost_protocol::scheduler::Account;
use tokio::sync::Notify;

use super::Storage;
use super::cache::{DiskCopy, Room};
use super::layer::{Head, Layer, Span, head_bytes, parse_head, read_head};
use super::prefetch::Allowance;
use super::warm::Opened;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::until;
use crate::world::{BoxFuture, Instant, Runtime};

/// A load after the wake is of at most this many chunks, which is at most 8 MB.
const CHUNKS_PER_SPAN: usize = 32;
/// A wake would notice the time that more than this takes to arrive.
const QUICK_LOAD_BYTES: u64 = 2 << 20;
/// Beside a larger one the head is read by itself too, while reads are worth racing.
const SMALL_LOAD_BYTES: u64 = 256 << 10;
/// A wake may not want a layer's idempotency records, which lie between its index and its pages.
const MOST_SKIPPED_BYTES: u32 = 256 << 10;
/// While clients wait for tokens, a second read takes another's turn, so only a stall gets one.
const PATIENCE_WHEN_CROWDED: u32 = 4;

/// A layer's loads that have not reached the disk yet.
#[derive(Default)]
pub(super) struct Loads {
    listed: Mutex<Vec<(Range<usize>, Load)>>,
    begun: Notify,
}

/// Dropping its last copy ends the read.
#[derive(Clone)]
struct Load {
    /// `None` if the layer is gone.
    span: Shared<BoxFuture<'static, Option<Span>>>,
    /// It should have arrived by then.
    due: Instant,
    /// It is over [`QUICK_LOAD_BYTES`].
    is_long: bool,
}

impl Load {
    /// `why` says for what it is read, given the account.
    fn begin(
        storage: &Arc<Storage>,
        account: &Account,
        layer: LayerRef,
        place: Range<u64>,
        why: fn(&Account) -> Purpose<'_>,
    ) -> Self {
        let (store, tasks) = (storage.store.clone(), &storage.tasks);
        let round_trip = store.link().round_trip;
        let slow = round_trip
            + store.time_to_move(place.end - place.start).clamp(round_trip / 2, round_trip);
        let patience = if store.wait_for_reads().is_zero() { 1 } else { PATIENCE_WHEN_CROWDED };
        // Joining parts is a long copy.
        let is_large = layer.locate(place.clone()).count() > 1;
        let runtime = if is_large { Runtime::Background } else { why(account).runtime() };
        let is_long = place.end - place.start > QUICK_LOAD_BYTES;
        let (account, start) = (account.clone(), place.start);
        let read = async move {
            let bytes = store.layer_range(why(&account), &account.database, &layer, place).await;
            Some(Span { start, bytes: bytes.ok()? })
        };
        let (read, span) = read.remote_handle();
        tasks.spawn(runtime, read);
        Self { span: span.boxed().shared(), due: tasks.now() + slow * patience, is_long }
    }

    /// What `pick` makes of it. If that is nothing, or it has not come `by` then, `instead` runs beside it.
    async fn or_else<T>(
        &self,
        storage: &Storage,
        pick: impl FnOnce(Span) -> Option<T>,
        by: Instant,
        instead: impl Future<Output = Result<T, Damaged>>,
    ) -> Result<T, Damaged> {
        let mut picked = pin!(self.span.clone().map(|span| span.and_then(pick)).fuse());
        if let Some(Some(found)) = storage.tasks.within(by - storage.tasks.now(), &mut picked).await
        {
            return Ok(found);
        }
        let late = async {
            match picked.await {
                Some(found) => Ok(found),
                None => pending().await,
            }
        };
        select(pin!(late), pin!(instead)).await.factor_first().0
    }
}

fn called(account: &Account) -> Purpose<'_> {
    Purpose::Called(account)
}

impl Layer {
    /// [Opens](Self::open) it for a database that will be served from it, and sends for its pages.
    pub(super) async fn wake(
        storage: &Arc<Storage>,
        account: &Account,
        reference: LayerRef,
        age: Age,
    ) -> Result<Opened, Damaged> {
        let on_disk = storage.caches.disk.open(&account.database, &reference);
        on_disk.count_reads(1.0);
        let why = storage.wait_to_read(account).await;
        let (load, (index, idempotency_records)) = match first_load(storage, &reference, &on_disk) {
            None if storage.store.is_racing() => {
                (None, race_for_head(storage, account, reference, age).await?)
            }
            None => (None, read_head(storage, why, account, &reference, age).await?),
            Some(allowance) => {
                let load = Load::begin(storage, account, reference, 0..allowance.bytes, called);
                let is_hurried = load.is_long && storage.store.wait_for_reads().is_zero()
                    || allowance.bytes > SMALL_LOAD_BYTES && storage.store.is_racing();
                let by = if is_hurried { storage.tasks.now() } else { load.due };
                let pick = |span: Span| parse_head(&reference, age, &span.bytes).ok();
                let alone =
                    read_head(storage, storage.for_client(account), account, &reference, age);
                let head = load.or_else(storage, pick, by, alone).await?;
                (Some((load, allowance)), head)
            }
        };
        let layer = Self::new(storage, account, reference, index);
        layer.send_for_pages(load);
        Ok((layer, idempotency_records))
    }

    /// The same for a layer of whose head nothing is needed. Its pages are then worth a client's read
    /// only while no client waits for one. Otherwise the first miss takes them along, if there is one.
    pub(super) fn wake_by_map(
        storage: &Arc<Storage>,
        account: &Account,
        reference: LayerRef,
        index: LayerIndex,
    ) -> Arc<Self> {
        let layer = Self::new(storage, account, reference, index);
        layer.on_disk.count_reads(1.0);
        let has_spare_reads = storage.store.wait_for_reads().is_zero();
        let allowance = has_spare_reads.then(|| first_load(storage, &reference, &layer.on_disk));
        layer.send_for_pages(allowance.flatten().map(|allowance| {
            let place = 0..allowance.bytes;
            (Load::begin(storage, account, reference, place, |it| Purpose::Client(it)), allowance)
        }));
        layer
    }

    /// Lands the `first` load of a wake, and leaves the rest to the prefetcher.
    fn send_for_pages(self: &Arc<Self>, first: Option<(Load, Allowance)>) {
        if let Some((load, allowance)) = first {
            let is_covered = |&chunk: &usize| self.place(chunk..chunk + 1).end <= allowance.bytes;
            let chunks = 0..(0..self.chunk_count()).take_while(is_covered).count();
            if let Some(room) = self.reserve_some(chunks.clone()) {
                let landing = self.land(chunks, load, room, Some(allowance));
                self.storage.tasks.spawn(Runtime::Background, landing.map(drop));
            }
        }
        self.storage.prefetcher.add(self, Urgency::Later);
    }

    /// The bytes of a chunk that a request is waiting for.
    pub(super) async fn fetch_on_miss(self: &Arc<Self>, chunk: usize) -> Result<Bytes, Damaged> {
        let place = self.place(chunk..chunk + 1);
        let alone = async |why| Ok(self.fetch_and_keep(chunk..chunk + 1, why).await?.bytes);
        // A token may take seconds, in which another miss may begin a load.
        let begun = until(&self.loads.begun, || self.load_with(chunk)).map(Either::Left);
        let called = self.storage.wait_to_read(&self.account).map(Either::Right);
        let first = select(pin!(begun), pin!(called)).await.factor_first().0;
        let load = match first {
            Either::Left(load) if load.is_long && self.storage.store.is_racing() => {
                Load { due: Instant::default(), ..load }
            }
            Either::Left(load) => load,
            Either::Right(why) => match self.load_around(chunk) {
                Some(load) => load,
                None => return alone(why).await,
            },
        };
        // A slice would keep the whole span in the cache of blocks.
        let pick = |span: Span| Some(Bytes::copy_from_slice(&span.at(place)?));
        load.or_else(&self.storage, pick, load.due, alone(self.storage.for_client(&self.account)))
            .await
    }

    /// A chunk that has arrived, and is on its way to the disk.
    pub(super) fn loaded(&self, chunk: usize) -> Option<Bytes> {
        self.load_with(chunk)?.span.peek()?.as_ref()?.at(self.place(chunk..chunk + 1))
    }

    /// Writes chunks that are at hand to the disk, if it has room. Until then they are read from memory.
    /// The future says whether the disk took them.
    pub(super) fn keep(
        self: &Arc<Self>,
        chunks: Range<usize>,
        span: Span,
    ) -> impl Future<Output = bool> + Send + use<> {
        let load = Load {
            span: ready(Some(span)).boxed().shared(),
            due: Instant::default(),
            is_long: false,
        };
        load.span.clone().now_or_never();
        let landing =
            self.reserve_some(chunks.clone()).map(|room| self.land(chunks, load, room, None));
        async {
            match landing {
                Some(landing) => landing.await,
                None => false,
            }
        }
    }

    /// Brings what is missing of a span to the disk, with the `allowance` that was made for it. False if
    /// the layer is gone, or the disk has no room for it or is of no use.
    pub(super) async fn prefetch(
        self: &Arc<Self>,
        span: Range<usize>,
        allowance: Allowance,
        why: fn(&Account) -> Purpose<'_>,
    ) -> bool {
        let Some(chunks) = self.missing_of(span) else { return true };
        let Some(room) = self.reserve(chunks.clone()) else { return false };
        let place = self.place(chunks.clone());
        let mut load = Load::begin(&self.storage, &self.account, self.reference, place, why);
        // It may wait long behind clients' reads, so none of those waits for it.
        load.due = Instant::default();
        self.land(chunks, load, room, Some(allowance)).await
    }

    /// Stretches of chunks, each fit for one load, that cover what is missing.
    pub(super) fn missing_spans(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = (0..self.chunk_count()).step_by(CHUNKS_PER_SPAN);
        starts.filter_map(|start| self.missing_of(start..start + CHUNKS_PER_SPAN))
    }

    /// From the first to the last of these chunks that are neither on the disk nor being loaded.
    pub(super) fn missing_of(&self, chunks: Range<usize>) -> Option<Range<usize>> {
        self.missing_beside(chunks, |_| true)
    }

    /// The same for a request, which cannot count on a load that is overdue.
    pub(super) fn missing_for_now(&self, chunks: Range<usize>) -> Option<Range<usize>> {
        let now = self.storage.tasks.now();
        self.missing_beside(chunks, |load| now < load.due || load.span.peek().is_some())
    }

    fn missing_beside(
        &self,
        chunks: Range<usize>,
        counts: impl Fn(&Load) -> bool,
    ) -> Option<Range<usize>> {
        // A chunk is marked as written before its load is forgotten, so the loads are looked at first.
        let mut loads = self.loads.listed.lock().clone();
        loads.retain(|(_, load)| counts(load));
        let mut missing = self.on_disk.missing(chunks.start..chunks.end.min(self.chunk_count()));
        missing.retain(|chunk| !loads.iter().any(|(chunks, _)| chunks.contains(chunk)));
        Some(*missing.first()?..missing.last()? + 1)
    }

    pub(super) fn is_loading(&self) -> bool {
        !self.loads.listed.lock().is_empty()
    }

    fn load_with(&self, chunk: usize) -> Option<Load> {
        let loads = self.loads.listed.lock();
        let covering = loads.iter().filter(|(chunks, _)| chunks.contains(&chunk));
        covering.map(|(_, load)| load).max_by_key(|load| load.due).cloned()
    }

    /// Loads the span that `chunk` is in, with the token that was taken for the chunk.
    fn load_around(self: &Arc<Self>, chunk: usize) -> Option<Load> {
        let first = chunk / CHUNKS_PER_SPAN * CHUNKS_PER_SPAN;
        let chunks = self.missing_of(first..first + CHUNKS_PER_SPAN)?;
        (chunks.contains(&chunk) && chunks.len() > 1).then_some(())?;
        let place = self.place(chunks.clone());
        let allowance = self.storage.allow_beside_a_read(place.end - place.start)?;
        let room = self.reserve(chunks.clone())?;
        let load = Load::begin(&self.storage, &self.account, self.reference, place, called);
        let landing = self.land(chunks, load.clone(), room, Some(allowance));
        self.storage.tasks.spawn(Runtime::Background, landing.map(drop));
        Some(load)
    }

    fn reserve_some(&self, chunks: Range<usize>) -> Option<Room> {
        (!chunks.is_empty()).then(|| self.reserve(chunks))?
    }

    /// Lists a load of these chunks until the future has written them. That says whether it could.
    fn land(
        self: &Arc<Self>,
        chunks: Range<usize>,
        load: Load,
        room: Room,
        allowance: Option<Allowance>,
    ) -> impl Future<Output = bool> + Send + use<> {
        self.loads.listed.lock().push((chunks.clone(), load.clone()));
        self.loads.begun.notify_waiters();
        let listed = Listed { layer: self.clone(), load, _allowance: allowance };
        async move {
            let Listed { layer, load, .. } = &listed;
            let Some(span) = load.span.clone().await else { return false };
            layer.write(room, chunks, &span).await
        }
    }
}

/// Takes a load off its layer's list when it is dropped, and gives back its allowance.
struct Listed {
    layer: Arc<Layer>,
    load: Load,
    _allowance: Option<Allowance>,
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.layer.loads.listed.lock().retain(|(_, other)| !other.span.ptr_eq(&self.load.span));
    }
}

/// For a head that has no load beside it to stand in for a slow read.
async fn race_for_head(
    storage: &Arc<Storage>,
    account: &Account,
    layer: LayerRef,
    age: Age,
) -> Result<Head, Damaged> {
    let read = |_, account: Account| {
        let storage = storage.clone();
        async move { read_head(&storage, Purpose::Client(&account), &account, &layer, age).await }
    };
    storage.store.race(account, head_bytes(&layer, age), read).await
}

/// How much of a layer a wake should read with its head, if any.
fn first_load(storage: &Storage, layer: &LayerRef, on_disk: &DiskCopy) -> Option<Allowance> {
    // Each further part is a request, which would take a waiting client's turn.
    let one_request =
        layer.first_part_bytes().filter(|_| !storage.store.wait_for_reads().is_zero());
    let bytes = layer.most_bytes().min(one_request.unwrap_or(storage.prefetcher.largest_load()));
    let is_useful = on_disk.is_empty()
        && bytes > layer.head_bytes()
        && layer.idempotency_bytes <= MOST_SKIPPED_BYTES;
    // A wake says nothing of how much a layer will be read, so it evicts none that is in use.
    (is_useful && bytes <= storage.caches.disk.spare_bytes()).then_some(())?;
    storage.allow_beside_a_read(bytes)
}

//! Writing a database's next contents to layers, and then having its owner swap them in.
//!
//! The layers bear the owner's present epoch, and only that epoch can name them. So they are orphans
//! by the usual rule once it is over, and may be gone: if it ends too soon they are written again.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{Either, Shared, select};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use roost_format::{
    DatabaseName, DatabaseRecord, Epoch, LayerId, LayerRef, NewLayer, PAGE_BYTES, PageNo, TxId,
    keys,
};
use roost_memory::Charge;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::transfers::SLICE_HALVINGS;

use super::export::Snapshot;
use super::limits::size_buffer;
use super::stalls::allowance;
use super::{MAX_UNWATCHED, Transfers, ask, ask_as_of, conclude, stay, watch_key};
use crate::cluster::admin::{AdminOp, Answer, Contents, Origin, Pin, Replacement};
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::pages::Stretch;
use crate::storage::store::LayerWritten;
use crate::world::{BoxFuture, Instant, Runtime};

/// Each costs a failover or a move of the target at just the wrong time.
pub(super) const MAX_TRIES: usize = 3;
/// A wake reads the index of each.
const MAX_SLICES: usize = 128;
/// On a wide route. Their parts then fill the link's usual window.
const LAYERS_AT_ONCE: usize = 4;

/// A database's pages in order, but for those that the layers `beneath` them provide.
pub(super) struct Stretches {
    pub page_count: u32,
    /// Newest first. Without a `lender` they are the database's own.
    pub beneath: Vec<LayerRef>,
    pub lender: Option<DatabaseName>,
    pub most_pages: usize,
    pub pages: BoxStream<'static, Result<Stretch, Failure>>,
    /// Runs while they are read, and never ends.
    pub meanwhile: BoxFuture<'static, ()>,
    /// Time that was spent behind other forks or in a purge. Progress limits those, so the deadline stands still.
    pub excused: Duration,
}

impl Stretches {
    /// `share` gives the reference by which the copy may name a layer that has lasted.
    pub fn of(
        snapshot: impl Into<Arc<Snapshot>>,
        share: impl Fn(&LayerRef) -> Option<LayerRef>,
    ) -> Self {
        let snapshot = snapshot.into();
        let (shared, beneath): (Vec<_>, _) =
            snapshot.lasting.iter().filter_map(|layer| Some((layer.id, share(layer)?))).unzip();
        let (page_count, (most_pages, pages)) =
            (snapshot.pages.page_count(), snapshot.stretches_over(shared.into()));
        let staying = async move { snapshot.while_staying(std::future::pending()).await };
        Self {
            page_count,
            beneath,
            lender: None,
            most_pages,
            pages,
            meanwhile: Box::pin(staying),
            excused: Duration::ZERO,
        }
    }
}

/// Where a database's next contents come from.
pub(super) enum Source {
    Pages(Stretches),
    /// They are in the bucket already.
    Lent(Contents),
}

impl From<Stretches> for Source {
    fn from(pages: Stretches) -> Self {
        Self::Pages(pages)
    }
}

/// `read` is given the only epoch that may take its contents. It is not called for a repeat, whose
/// source may be gone by now.
pub(super) async fn replace<S: Into<Source>, F: Future<Output = Result<S, Failure>>>(
    transfers: &Arc<Transfers>,
    account: &Account,
    replacement: Replacement,
    read: impl Fn(Epoch) -> F,
) -> Result<Option<TxId>, Failure> {
    let name = &account.database;
    for _ in 0..MAX_TRIES {
        let began = transfers.tasks.now();
        let pin = match ask(&transfers.frontend, account, AdminOp::Prepare(replacement)).await? {
            Answer::Ready(pin) => pin,
            ended => return conclude(name, &ended),
        };
        let mut stage = None;
        let write = async {
            let source = read(pin.epoch).await?.into();
            match source {
                Source::Pages(pages) => {
                    let as_of = began + pages.excused + allowance(pages.most_pages * PAGE_BYTES);
                    stage.insert(Stage::new(transfers, account, pin, as_of)).write(pages).await
                }
                Source::Lent(contents) => Ok(contents),
            }
        };
        let write = unless(stay(transfers, account, pin), write);
        let watch = watch_key(transfers, account, replacement, MAX_UNWATCHED);
        let contents = match select(pin!(write), pin!(watch)).await {
            Either::Left((Some(Ok(contents)), _)) => contents,
            Either::Left((Some(Err(Halt::Failed(failure))), _)) => return Err(failure),
            Either::Left((Some(Err(Halt::EpochOver)) | None, _)) => continue,
            Either::Right((settled, _)) => return conclude(name, &settled?),
        };
        // From here on the layers may be named, and are not this node's to delete.
        let written =
            stage.as_mut().map(|it| std::mem::take(&mut it.unoffered)).unwrap_or_default();
        let as_of = stage.as_ref().map_or(began, Stage::swaps_as_of);
        let swap = AdminOp::Replace(replacement, contents.into());
        let answer = ask_as_of(&transfers.frontend, account, swap, as_of).await;
        // Any other ending says that no attempt has been applied, or ever can be.
        if !matches!(
            answer,
            Ok(Answer::Done | Answer::Restored(_)) | Err(Failure::OutcomeUnknown(_))
        ) && let Some(stage) = &mut stage
        {
            stage.unoffered = written;
        }
        match answer? {
            Answer::EpochOver => {}
            ended => return conclude(name, &ended),
        }
    }
    conclude(name, &Answer::EpochOver)
}

enum Halt {
    EpochOver,
    Failed(Failure),
}

impl From<Failure> for Halt {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

struct Stage<'a> {
    transfers: &'a Arc<Transfers>,
    account: &'a Account,
    pin: Pin,
    was_written_once: bool,
    next: LayerId,
    /// Calls to the owner end as a request would that had arrived then.
    as_of: Instant,
    /// Tells the owner when the first layer is ready, and gives the time of its answer. `None` if the epoch is over.
    announced: Shared<BoxFuture<'a, Result<Option<Instant>, Failure>>>,
    writes: FuturesUnordered<BoxFuture<'a, Result<(LayerId, LayerWritten), Halt>>>,
    most_at_once: Arc<AtomicUsize>,
    /// Layers that no record can ever name. They are deleted when this is dropped, since
    /// the owner's own search may have come and gone by then.
    unoffered: Vec<LayerRef>,
}

impl<'a> Stage<'a> {
    fn new(transfers: &'a Arc<Transfers>, account: &'a Account, pin: Pin, as_of: Instant) -> Self {
        let next = LayerId::drawn(pin.epoch, transfers.tasks.random());
        let announce = async move {
            let answer =
                ask_as_of(&transfers.frontend, account, AdminOp::Announce(pin), as_of).await?;
            Ok(matches!(answer, Answer::Ready(_)).then(|| transfers.tasks.now()))
        };
        let (announced, writes) = (announce.boxed().shared(), FuturesUnordered::new());
        Self {
            transfers,
            account,
            pin,
            was_written_once: true,
            next,
            as_of,
            announced,
            writes,
            most_at_once: Arc::default(),
            unoffered: Vec::new(),
        }
    }

    /// The deadline stands still while layers are written, since their progress is what limits that.
    fn swaps_as_of(&self) -> Instant {
        match self.announced.peek() {
            Some(&Ok(Some(announced))) => self.as_of + (self.transfers.tasks.now() - announced),
            _ => self.as_of,
        }
    }

    async fn write(&mut self, source: Stretches) -> Result<Contents, Halt> {
        let Stretches { page_count, beneath, lender, most_pages, pages, meanwhile, .. } = source;
        let (count, name) = (beneath.len(), self.account.database.clone());
        let mut record = DatabaseRecord { layers: beneath, ..DatabaseRecord::unused(name) };
        let written = unless(meanwhile, self.write_pages(&mut record, most_pages, pages)).await;
        written.expect("what runs meanwhile never ends")?;
        let origin = match (count, self.was_written_once) {
            (0, false) => Origin::Written,
            (0, true) => Origin::WrittenOnce,
            (_, rest_written_once) => Origin::Shared { count, lender, rest_written_once },
        };
        let DatabaseRecord { layers, pages, .. } = record;
        Ok(Contents { epoch: Some(self.pin.epoch), page_count, layers, pages, origin })
    }

    /// Puts them on top of the layers that `record` has.
    async fn write_pages(
        &mut self,
        record: &mut DatabaseRecord,
        most_pages: usize,
        mut stretches: BoxStream<'static, Result<Stretch, Failure>>,
    ) -> Result<(), Halt> {
        let Transfers { tasks, config, service, .. } = &**self.transfers;
        let file_bytes = most_pages * PAGE_BYTES;
        let slice_of = |buffer_bytes: usize| buffer_bytes.max(file_bytes / MAX_SLICES);
        // A slice is held as pages, and as the layer that is made of them.
        let held = |buffer_bytes| 2 * slice_of(buffer_bytes).min(file_bytes);
        let holder = service.memory.holder(self.account);
        let buffer = size_buffer(tasks, &holder, (config.slice_bytes, SLICE_HALVINGS), held);
        let (buffer_bytes, mut memory) = buffer.await.map_err(Failure::from)?;
        let slice_bytes = slice_of(buffer_bytes);
        let (mut slice, mut bytes) = (Vec::new(), 0);
        while let Some(stretch) = self.while_writing(stretches.try_next()).await?? {
            for (number, page) in stretch {
                if bytes >= slice_bytes {
                    self.make_room(&mut memory, slice_bytes).await?;
                    let mut layer = self.begin_layer(std::mem::take(&mut slice));
                    if record.layers.iter().all(LayerRef::is_slice) {
                        layer.mark_as_slice();
                    }
                    record.layers.insert(0, layer);
                    bytes = 0;
                }
                bytes += page.stored_bytes();
                (if number == PageNo(1) { &mut record.pages } else { &mut slice })
                    .push((number, page));
            }
        }
        // The likeliest to be needed are the first page and the last ones, where rows are appended.
        record.pages.extend(slice.into_iter().rev());
        if let Some(cold) = record.spill() {
            self.make_room(&mut memory, slice_bytes).await?;
            record.layers.insert(0, self.begin_layer(cold));
        }
        while let Some(ended) = self.writes.next().await {
            self.handle_written(ended?)?;
        }
        Ok(())
    }

    /// Waits until one more layer may be made. Others stay in flight only if route and memory allow.
    async fn make_room(&mut self, memory: &mut Charge, slice_bytes: usize) -> Result<(), Halt> {
        while !self.writes.is_empty() {
            let more_bytes = ((2 + self.writes.len()) * slice_bytes).saturating_sub(memory.bytes());
            if self.writes.len() < LAYERS_AT_ONCE
                && self.was_written_once
                && self.transfers.store.is_wide()
                && memory.holder().can_spare(more_bytes)
            {
                memory.resize(memory.bytes() + more_bytes);
                break;
            }
            let ended = self.writes.next().await.expect("one is in flight");
            self.handle_written(ended?)?;
        }
        Ok(())
    }

    async fn while_writing<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Halt> {
        let mut work = pin!(work);
        loop {
            match select(self.writes.next(), &mut work).await {
                Either::Left((Some(ended), _)) => self.handle_written(ended?)?,
                Either::Left((None, _)) => return Ok(work.await),
                Either::Right((done, _)) => return Ok(done),
            }
        }
    }

    fn begin_layer(&mut self, pages: Stretch) -> LayerRef {
        let Self { transfers, account, .. } = *self;
        let (Transfers { store, tasks, config, .. }, name) = (&**transfers, &account.database);
        self.next.number += 1;
        let layer = NewLayer::new(self.next, tasks.secret(), pages, Vec::new())
            .in_parts_of(config.part_bytes);
        let (reference, announced) = (layer.reference, self.announced.clone());
        self.unoffered.push(reference);
        let most_at_once = self.most_at_once.clone();
        most_at_once.fetch_max(self.writes.len() + 1, Relaxed);
        self.writes.push(Box::pin(async move {
            announced.await?.ok_or(Halt::EpochOver)?;
            // Giving this write up is harmless, since nothing will name the layer then.
            let write = store.write_layer(Purpose::Background(account), name, &layer);
            let layers = || most_at_once.load(Relaxed);
            Ok((
                reference.id,
                transfers.while_writing(account, layer.bytes.len(), layers, write).await?,
            ))
        }));
        reference
    }

    fn handle_written(&mut self, (id, written): (LayerId, LayerWritten)) -> Result<(), Halt> {
        self.was_written_once &= !written.was_repeated;
        if written.is_taken {
            self.unoffered.retain(|layer| layer.id != id);
            return Err(Failure::retry("A layer's key was taken").into());
        }
        Ok(())
    }
}

impl Drop for Stage<'_> {
    fn drop(&mut self) {
        let parts = self.unoffered.iter().flat_map(LayerRef::parts);
        let keys = Vec::from_iter(parts.map(|part| keys::part(&self.account.database, part)));
        let transfers = self.transfers.clone();
        let delete = async move { transfers.store.delete(Purpose::Cleanup, &keys).await };
        self.transfers.tasks.spawn(Runtime::Background, delete);
    }
}

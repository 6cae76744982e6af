//! Writing a database's next contents to layers, and then having its owner swap them in.
//!
//! The layers bear the owner's present epoch, and only that epoch can name them. So they are orphans
//! by the usual rule once it is over, and may be gone: if it ends too soon they are written again.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{Either, select};
use futures::stream::BoxStream;
use roost_format::{
    DatabaseRecord, Epoch, Format, LayerId, LayerRef, NewLayer, PAGE_BYTES, PackedPage, PageNo,
    TxId, keys,
};
use roost_protocol::scheduler::Account;

use super::limits::size_buffer;
use super::{MAX_UNWATCHED, ask, conclude, stay, watch_key};
use crate::cluster::admin::{AdminOp, Answer, Contents, Origin, Pin, Replacement};
use crate::frontend::Frontend;
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::store::LayerWritten;
use crate::world::{BoxFuture, Runtime};

/// Each costs a failover or a move of the target at just the wrong time.
const MAX_TRIES: usize = 3;
/// A wake reads the index of each.
const MAX_SLICES: usize = 128;
/// Beyond a request's patience, a layer is given this long for each MiB.
const TIME_PER_MIB: Duration = Duration::from_secs(2);

/// A database's pages, in order.
pub(super) struct Stretches {
    pub page_count: u32,
    pub pages: BoxStream<'static, Result<Vec<PackedPage>, Failure>>,
    /// Runs while they are read, and never ends.
    pub meanwhile: BoxFuture<'static, ()>,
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
    frontend: &Arc<Frontend>,
    account: &Account,
    replacement: Replacement,
    read: impl Fn(Epoch) -> F,
) -> Result<Option<TxId>, Failure> {
    let name = &account.database;
    for _ in 0..MAX_TRIES {
        let pin = match ask(frontend, account, AdminOp::Prepare(replacement)).await? {
            Answer::Ready(pin) => pin,
            ended => return conclude(name, &ended),
        };
        let mut stage = Stage::new(frontend, account, pin);
        let write = async {
            let source = read(pin.epoch).await?.into();
            match source {
                Source::Pages(pages) => stage.write(pages).await,
                Source::Lent(contents) => Ok(contents),
            }
        };
        let write = unless(stay(frontend, account, pin), write);
        let watch = watch_key(frontend, account, replacement, MAX_UNWATCHED);
        let contents = match select(pin!(write), pin!(watch)).await {
            Either::Left((Some(Ok(contents)), _)) => contents,
            Either::Left((Some(Err(Halt::Failed(failure))), _)) => return Err(failure),
            Either::Left((Some(Err(Halt::EpochOver)) | None, _)) => continue,
            Either::Right((settled, _)) => return conclude(name, &settled?),
        };
        // From here on the layers may be named, and are not this node's to delete.
        let written = std::mem::take(&mut stage.unoffered);
        let answer = ask(frontend, account, AdminOp::Replace(replacement, contents.into())).await;
        // Any other ending says that no attempt has been applied, or ever can be.
        if !matches!(
            answer,
            Ok(Answer::Done | Answer::Restored(_)) | Err(Failure::OutcomeUnknown(_))
        ) {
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
    frontend: &'a Arc<Frontend>,
    account: &'a Account,
    pin: Pin,
    was_written_once: bool,
    next: LayerId,
    /// The keys of layers that no record can ever name. They are deleted when this is dropped, since
    /// the owner's own search may have come and gone by then.
    unoffered: Vec<String>,
}

impl<'a> Stage<'a> {
    fn new(frontend: &'a Arc<Frontend>, account: &'a Account, pin: Pin) -> Self {
        let next = LayerId::drawn(pin.epoch, frontend.tasks.random());
        Self { frontend, account, pin, was_written_once: true, next, unoffered: Vec::new() }
    }

    async fn write(&mut self, source: Stretches) -> Result<Contents, Halt> {
        let Stretches { page_count, pages, meanwhile } = source;
        let written = unless(meanwhile, self.write_pages(page_count, pages)).await;
        written.expect("what runs meanwhile never ends")
    }

    async fn write_pages(
        &mut self,
        page_count: u32,
        mut stretches: BoxStream<'static, Result<Vec<PackedPage>, Failure>>,
    ) -> Result<Contents, Halt> {
        let file_bytes = page_count as usize * PAGE_BYTES;
        let slice_of = |buffer_bytes: usize| buffer_bytes.max(file_bytes / MAX_SLICES);
        // A slice is held as pages, and as the layer that is made of them.
        let held = |buffer_bytes| 2 * slice_of(buffer_bytes).min(file_bytes);
        let holder = self.frontend.service.memory.holder(self.account);
        let buffer =
            size_buffer(&self.frontend.tasks, &holder, self.frontend.config.slice_bytes, held);
        let (buffer_bytes, _memory) = buffer.await.map_err(Failure::from)?;
        let slice_bytes = slice_of(buffer_bytes);
        let mut record = DatabaseRecord::unused(self.account.database.clone());
        let (mut numbers, mut slice, mut bytes) = ((1..).map(PageNo), Vec::new(), 0);
        while let Some(stretch) = stretches.try_next().await? {
            for (page, number) in stretch.into_iter().zip(&mut numbers) {
                if bytes >= slice_bytes {
                    let mut layer = self.write_layer(std::mem::take(&mut slice)).await?;
                    layer.mark_as_slice();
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
            record.layers.insert(0, self.write_layer(cold).await?);
        }
        let DatabaseRecord { layers, pages, .. } = record;
        let origin = if self.was_written_once { Origin::WrittenOnce } else { Origin::Written };
        Ok(Contents { epoch: Some(self.pin.epoch), page_count, layers, pages, origin })
    }

    async fn write_layer(&mut self, pages: Vec<(PageNo, PackedPage)>) -> Result<LayerRef, Halt> {
        if self.unoffered.is_empty()
            && !matches!(
                ask(self.frontend, self.account, AdminOp::Announce(self.pin)).await?,
                Answer::Ready(_)
            )
        {
            return Err(Halt::EpochOver);
        }
        let Frontend { store, tasks, config, .. } = &**self.frontend;
        self.next.number += 1;
        let secret = (self.frontend.service.cluster.format() >= Format::V4).then(|| tasks.secret());
        let layer =
            NewLayer::new(self.next, secret, pages, Vec::new()).in_parts_of(config.part_bytes);
        let limit = config.patience + TIME_PER_MIB * (layer.bytes.len() >> 20) as u32;
        let earlier = self.unoffered.len();
        self.unoffered
            .extend(layer.reference.parts().map(|part| keys::part(&self.account.database, part)));
        // Giving this write up is harmless, since nothing will name the layer then.
        let write =
            store.write_layer(Purpose::Background(self.account), &self.account.database, &layer);
        match tasks.within(limit, write).await {
            Some(LayerWritten { is_taken: false, was_repeated }) => {
                self.was_written_once &= !was_repeated;
                Ok(layer.reference)
            }
            Some(LayerWritten { is_taken: true, .. }) => {
                self.unoffered.truncate(earlier);
                Err(Failure::retry("A layer's key was taken").into())
            }
            None => Err(Failure::retry("The bucket is too slow").into()),
        }
    }
}

impl Drop for Stage<'_> {
    fn drop(&mut self) {
        let (frontend, keys) = (self.frontend.clone(), std::mem::take(&mut self.unoffered));
        let delete = async move { frontend.store.delete(Purpose::Cleanup, &keys).await };
        self.frontend.tasks.spawn(Runtime::Background, delete);
    }
}

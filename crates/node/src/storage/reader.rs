//! One request's reads of the pages that are not in memory, and what it has sent for ahead of them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use roost_engine::{PageReader, SourceError};
use roost_format::{PackedPage, Page, PageNo};
use roost_protocol::scan::{Scan, Spot};
use tokio::sync::OwnedSemaphorePermit;

use super::image::Image;
use super::layer::Span;
use crate::request::Damaged;
use crate::world::{BoxFuture, Runtime};

/// Short enough to leave a scan that does get its turn the time to finish.
const TURN_WAIT: Duration = Duration::from_secs(12);
/// One read ahead is of this many chunks, which is at most a megabyte.
const STRETCH_CHUNKS: usize = 4;
const MAX_STRETCHES: usize = 16;

pub(super) struct Reader {
    image: Arc<Image>,
    scan: Scan,
    turn: Option<OwnedSemaphorePermit>,
    /// The least recently wanted first. In the node's cache, which favours what has been used
    /// before, they would evict each other unread. Only a reader with a turn has any.
    ahead: VecDeque<Stretch>,
    /// The chunk of the last miss, by its layer. For the same reason the cache may not have kept it.
    last_chunk: Option<(usize, Span)>,
}

struct Stretch {
    layer: usize,
    number: usize,
    /// Dropping it ends the fetch.
    span: Shared<RemoteHandle<Result<Span, Damaged>>>,
}

impl Reader {
    pub fn new(image: Arc<Image>) -> Self {
        Self { image, scan: Scan::default(), turn: None, ahead: VecDeque::new(), last_chunk: None }
    }

    async fn read(&mut self, number: PageNo) -> Result<Page, SourceError> {
        let spot = self.image.spot(number)?;
        let advice = self.scan.handle_read(spot);
        let storage = &self.image.storage;
        if advice.needs_turn && self.turn.is_none() {
            let turn =
                storage.tasks.within(TURN_WAIT, storage.caches.scans.clone().acquire_owned());
            let turn = turn.await.and_then(Result::ok);
            let refusal = || SourceError::Unavailable("Too many scans are running".into());
            self.turn = Some(turn.ok_or_else(refusal)?);
        }
        if let Some(chunks) = advice.ahead {
            self.send_for(spot.layer, chunks);
        }
        let packed = match self.page_sent_for(spot).await {
            Some(packed) => Ok(packed),
            None => {
                let layer = &self.image.layers[spot.layer];
                let read = layer.page(spot.position, advice.from_disk, || self.image.handle_miss());
                read.await.map(|(page, chunk)| {
                    self.last_chunk = chunk.map(|chunk| (spot.layer, chunk));
                    page
                })
            }
        };
        match packed.and_then(|packed| self.image.unpack(spot, &packed)) {
            Ok(page) => Ok(page),
            Err(damaged) => Err(self.image.explain(damaged).await),
        }
    }

    fn send_for(&mut self, layer: usize, chunks: Range<usize>) {
        let image = self.image.clone();
        for number in chunks.start / STRETCH_CHUNKS..chunks.end.div_ceil(STRETCH_CHUNKS) {
            let (source, first) = (&image.layers[layer], number * STRETCH_CHUNKS);
            if self.wanted_again(layer, number).is_none()
                && let Some(missing) = source.missing_of(first..first + STRETCH_CHUNKS)
                && self.try_for_turn()
            {
                let (fetch, span) = source.clone().fetch_ahead(missing).remote_handle();
                image.storage.tasks.spawn(Runtime::Requests, fetch);
                if self.ahead.len() == MAX_STRETCHES {
                    self.ahead.pop_front();
                }
                self.ahead.push_back(Stretch { layer, number, span: span.shared() });
            }
        }
    }

    fn try_for_turn(&mut self) -> bool {
        let free = || self.image.storage.caches.scans.clone().try_acquire_owned().ok();
        self.turn = self.turn.take().or_else(free);
        self.turn.is_some()
    }

    /// Whatever is wrong with it is left for an ordinary read to find.
    async fn page_sent_for(&mut self, spot: Spot) -> Option<PackedPage> {
        if let Some((_, chunk)) = self.last_chunk.as_ref().filter(|(layer, _)| *layer == spot.layer)
            && let Ok(page) = self.image.layers[spot.layer].page_in(chunk, spot.position)
        {
            return Some(page);
        }
        let stretch = self.wanted_again(spot.layer, spot.chunk() / STRETCH_CHUNKS)?;
        let span = stretch.span.clone().await.ok()?;
        self.image.layers[spot.layer].page_in(&span, spot.position).ok()
    }

    fn wanted_again(&mut self, layer: usize, number: usize) -> Option<&Stretch> {
        let is_it = |stretch: &Stretch| (stretch.layer, stretch.number) == (layer, number);
        let stretch = self.ahead.remove(self.ahead.iter().rposition(is_it)?)?;
        self.ahead.push_back(stretch);
        self.ahead.back()
    }
}

impl PageReader for Reader {
    fn fetch(&mut self, number: PageNo) -> BoxFuture<'_, Result<Page, SourceError>> {
        Box::pin(self.read(number))
    }
}

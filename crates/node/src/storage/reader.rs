//! One request's reads of the pages that are not in memory.

use std::sync::Arc;

use roost_engine::{PageReader, SourceError};
use roost_format::{PackedPage, Page, PageNo};
use roost_protocol::scan::{Scan, Spot};

use super::image::Image;
use super::layer::Span;
use super::read_ahead::ReadAhead;
use super::scanner::Scanner;
use crate::world::BoxFuture;

pub(super) struct Reader {
    image: Arc<Image>,
    scan: Scan,
    ahead: ReadAhead,
    scanner: Scanner,
    /// The chunk of the last miss, by its layer. The cache favours what has been used before, and
    /// may not have kept it.
    last_chunk: Option<(usize, Span)>,
}

impl Reader {
    pub fn new(image: Arc<Image>) -> Self {
        Self {
            ahead: ReadAhead::new(&image),
            image,
            scan: Scan::default(),
            scanner: Scanner::default(),
            last_chunk: None,
        }
    }

    async fn read(&mut self, number: PageNo) -> Result<Page, SourceError> {
        let spot = self.image.spot(number)?;
        let advice = self.scan.handle_read(spot);
        self.ahead.set_waiting(true);
        if let Some(chunks) = advice.ahead {
            self.ahead.send_for(spot.layer, chunks);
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
        self.ahead.set_waiting(false);
        match packed.and_then(|packed| self.image.unpack(spot, &packed)) {
            Ok(page) => Ok(page),
            Err(damaged) => Err(self.image.explain(damaged).await),
        }
    }

    /// Whatever is wrong with it is left for an ordinary read to find.
    async fn page_sent_for(&mut self, spot: Spot) -> Option<PackedPage> {
        if let Some((_, chunk)) = self.last_chunk.as_ref().filter(|(layer, _)| *layer == spot.layer)
            && let Ok(page) = self.image.layers[spot.layer].page_in(chunk, spot.position)
        {
            return Some(page);
        }
        let span = self.ahead.span_with(spot)?.await.ok()?;
        self.image.layers[spot.layer].page_in(&span, spot.position).ok()
    }
}

impl PageReader for Reader {
    fn scan(&mut self, number: PageNo) -> Option<Page> {
        self.scanner.read(&self.image, number)
    }

    fn fetch(&mut self, number: PageNo) -> BoxFuture<'_, Result<Page, SourceError>> {
        Box::pin(self.read(number))
    }
}

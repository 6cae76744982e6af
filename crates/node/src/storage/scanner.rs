//! A scan's reads of the pages that the disk can give without waiting.
//!
//! Most pages that a node unpacks are for a few scans, and are not wanted again before they are evicted. So a
//! scan reads neighbours in one system call, and keeps nothing unless that is free or likely to be of use.

use roost_format::{Page, PageNo};
use roost_protocol::scan::{CHUNK_PAGES, Spot};

use super::image::Image;
use super::layer::Span;

/// Few enough to stay in the processor's cache, and to waste little where a scan ends.
const RUN_PAGES: usize = CHUNK_PAGES / 4;

#[derive(Default)]
pub(super) struct Scanner {
    last_miss: Option<Spot>,
    /// The latest run of pages, by its layer.
    run: Option<(usize, Span)>,
    /// Decided at the first miss.
    keeps_pages: Option<bool>,
}

impl Scanner {
    /// Whatever is missing or wrong is left for an ordinary read to find.
    pub fn read(&mut self, image: &Image, number: PageNo) -> Option<Page> {
        let spot = image.spot_in_a_layer(number)?;
        if let Some(page) = image.in_memory(spot, number) {
            return Some(page);
        }
        let layer = &image.layers[spot.layer];
        let last = self.last_miss.replace(spot).filter(|last| last.layer == spot.layer);
        let place = layer.index.place(spot.position..spot.position + 1);
        let run = self.run.as_ref().filter(|(layer, _)| *layer == spot.layer);
        let stored = run.and_then(|(_, run)| run.at(place.clone())).or_else(|| {
            if last.is_none_or(|last| last.position.abs_diff(spot.position) > RUN_PAGES) {
                return Some(layer.span_now(spot.position..spot.position + 1)?.bytes);
            }
            let first = spot.position - spot.position % RUN_PAGES;
            let run = layer.span_now(first..layer.index.page_count().min(first + RUN_PAGES))?;
            self.run.insert((spot.layer, run)).1.at(place)
        })?;
        let packed = layer.index.verify(spot.position, stored).ok()?;
        image.storage.metrics.page_misses.inc();
        match self.keeps_pages.get_or_insert_with(|| image.handle_scan()) {
            true => image.unpack(spot, &packed).ok(),
            false => packed.unpack().ok(),
        }
    }
}

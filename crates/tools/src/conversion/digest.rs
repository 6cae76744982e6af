//! Comparing what a conversion read of a database with what a node will read of it.

use futures::TryStreamExt;
use roost_format::{Damage, IdempotencyBlock, PAGE_BYTES, PackedPage, PageNo, keys};
use xxhash_rust::xxh3::{Xxh3, xxh3_128_with_seed};

use super::WHY;
use roost_node::Damaged;
use roost_node::{Inspector, StoredState};

/// Of a database's current pages and its idempotency records. Their order does not matter.
#[derive(PartialEq, Eq)]
pub(super) struct Digest {
    has_page: Vec<bool>,
    sum: u128,
    pub idempotency_records: u64,
}

impl Digest {
    pub fn new(page_count: u32) -> Self {
        Self { has_page: vec![false; page_count as usize], sum: 0, idempotency_records: 0 }
    }

    /// Reads a database back with the current format's own reader.
    pub async fn of_stored(inspector: &Inspector, state: &StoredState) -> Result<Self, Damaged> {
        let (record, name) = (&state.record, &state.record.name);
        let mut digest = Self::new(record.page_count);
        let (mut file, mut numbers) = (inspector.file(state).await?, (1..).map(PageNo));
        while let Some(bytes) = file.try_next().await? {
            let pages = bytes.chunks(PAGE_BYTES).zip(&mut numbers);
            pages.for_each(|(page, number)| digest.add_page(number, page));
        }
        let inline = digest.add_blocks(&record.idempotency_records);
        inline.map_err(Damaged::at(&keys::database(name)))?;
        for layer in &record.layers {
            let (key, head) = (keys::layer(name, layer.id), 0..layer.head_bytes());
            let decode =
                |head: &bytes::Bytes| layer.idempotency_records(head).map_err(Damaged::at(&key));
            let blocks = inspector.store.read_layer(WHY, name, layer, head, decode).await?;
            digest.add_blocks(&blocks).map_err(Damaged::at(&key))?;
        }
        Ok(digest)
    }

    /// The versions of a page must come newest first.
    pub fn add_packed(&mut self, number: PageNo, page: &PackedPage) -> Result<(), Damage> {
        page.unpack().map(|page| self.add_page(number, &*page))
    }

    fn add_page(&mut self, PageNo(number): PageNo, page: &[u8]) {
        if let Some(has @ false) = self.has_page.get_mut((number as usize).wrapping_sub(1)) {
            *has = true;
            self.sum = self.sum.wrapping_add(xxh3_128_with_seed(page, number.into()));
        }
    }

    pub fn add_blocks(&mut self, blocks: &[IdempotencyBlock]) -> Result<(), Damage> {
        for block in blocks {
            for record in block.unpack()? {
                let mut hash = Xxh3::with_seed(record.request);
                hash.update(&record.key.0);
                hash.update(&record.reply);
                self.sum = self.sum.wrapping_add(hash.digest128());
                self.idempotency_records += 1;
            }
        }
        Ok(())
    }

    pub fn has_every_page(&self) -> bool {
        !self.has_page.contains(&false)
    }
}

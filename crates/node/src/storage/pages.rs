//! A database's state as a stream of pages. It needs a record and a way to read the bucket, and no node.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roost_format::{
    Damage, DatabaseRecord, LayerIndex, LayerRef, PAGE_BYTES, PackedPage, PageNo, empty_database,
    keys,
};
use roost_protocol::scheduler::Account;
use rustc_hash::FxHashMap;

use super::store::Store;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;

const STRETCHES_AT_ONCE: usize = 4;
/// With this much, [`StoredPages::stretches`] reads up to 2 MB of a layer at a time.
pub(crate) const READ_AHEAD_BYTES: usize = 10 << 20;
const INDEXES_AT_ONCE: usize = 16;

/// These pages as they lie in a SQLite file.
pub fn unpack_all(pages: &[PackedPage]) -> Result<Bytes, Damage> {
    let mut bytes = Vec::with_capacity(pages.len() * PAGE_BYTES);
    for page in pages {
        bytes.extend_from_slice(&*page.unpack()?);
    }
    Ok(bytes.into())
}

/// What a record holds, with its layers. Commits that are still only in a log are no part of it.
pub struct StoredPages {
    page_count: u32,
    account: Account,
    inline: FxHashMap<PageNo, PackedPage>,
    /// Newest first.
    layers: Vec<(LayerRef, LayerIndex)>,
    store: Arc<Store>,
}

impl StoredPages {
    /// Reads the indexes that the record lacks. A database that has no pages yet is given an empty database's one.
    pub(crate) async fn open(
        record: &DatabaseRecord,
        store: Arc<Store>,
        account: &Account,
    ) -> Result<Self, Damaged> {
        let why = Purpose::Background(account);
        let open = |&layer: &LayerRef| {
            let (key, store) = (keys::layer_at(&record.name, &layer, 0), store.clone());
            async move {
                if let Some(index) = record.index_of(&layer) {
                    return Ok((layer, index));
                }
                let check = |head: &Bytes| layer.index(head).map_err(Damaged::at(&key));
                let head = 0..layer.index_bytes.into();
                Ok::<_, Damaged>((
                    layer,
                    store.read_layer(why, &record.name, &layer, head, check).await?,
                ))
            }
        };
        let opening: Vec<_> = record.layers.iter().map(open).collect();
        let layers = stream::iter(opening).buffered(INDEXES_AT_ONCE).try_collect().await?;
        let blank =
            (record.page_count == 0).then(|| (PageNo(1), PackedPage::pack(&empty_database())));
        Ok(Self {
            page_count: record.page_count.max(1),
            account: account.clone(),
            inline: record.pages.iter().cloned().chain(blank).collect(),
            layers,
            store,
        })
    }

    pub fn page_count(&self) -> u32 {
        self.page_count
    }

    /// Every page from `first` on, a stretch at a time, each held against its checksum. A stretch takes
    /// at most one read of each layer. Those in flight and the reader's fit in `buffer_bytes`.
    pub fn stretches(
        self: Arc<Self>,
        first: u32,
        buffer_bytes: usize,
    ) -> impl Stream<Item = Result<Vec<PackedPage>, Damaged>> + Send + use<> {
        let length = (buffer_bytes / PAGE_BYTES / (STRETCHES_AT_ONCE + 1)).max(1);
        let firsts = (first..=self.page_count).step_by(length);
        stream::iter(firsts)
            .map(move |first| self.clone().stretch(first, length))
            .buffered(STRETCHES_AT_ONCE)
    }

    pub(crate) async fn stretch(
        self: Arc<Self>,
        first: u32,
        length: usize,
    ) -> Result<Vec<PackedPage>, Damaged> {
        let (name, why) = (&self.account.database, Purpose::Background(&self.account));
        let numbers = (first..=self.page_count).take(length).map(PageNo);
        let mut pages: Vec<_> = numbers.map(|n| (n, self.inline.get(&n).cloned())).collect();
        for (layer, index) in &self.layers {
            let missing = pages.iter_mut().filter(|(_, page)| page.is_none());
            let wanted: Vec<_> = missing
                .filter_map(|(number, page)| Some((index.position(*number)?, page)))
                .collect();
            let (Some((lowest, _)), Some((highest, _))) = (wanted.first(), wanted.last()) else {
                continue;
            };
            let span = index.place(*lowest..highest + 1);
            let at = |offset, damage| Damaged { key: keys::layer_at(name, layer, offset), damage };
            let positions: Vec<_> = wanted.iter().map(|&(position, _)| position).collect();
            let check = |bytes: &Bytes| -> Result<Vec<_>, _> {
                if bytes.len() as u64 != span.end - span.start {
                    return Err(at(span.start, Damage::Malformed));
                }
                let verify = |&position: &usize| {
                    let Range { start, end } = index.place(position..position + 1);
                    let within = (start - span.start) as usize..(end - span.start) as usize;
                    index.verify(position, bytes.slice(within)).map_err(|damage| at(start, damage))
                };
                positions.iter().map(verify).collect()
            };
            let intact = self.store.read_layer(why, name, layer, span.clone(), check).await?;
            wanted.into_iter().zip(intact).for_each(|((_, page), intact)| *page = Some(intact));
        }
        let whole: Option<_> = pages.into_iter().map(|(_, page)| page).collect();
        whole.ok_or_else(|| Damaged::at(&keys::database(name))(Damage::Malformed))
    }
}

//! A database's state as a stream of pages. It needs a record and a way to read the bucket, and no node.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roost_breaks::broken;
use roost_format::{
    Damage, DatabaseRecord, LayerId, LayerIndex, LayerRef, PAGE_BYTES, PackedPage, PageNo,
    empty_database, keys,
};
use roost_protocol::scheduler::Account;
use rustc_hash::FxHashMap;

use super::store::Store;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::world::Runtime;

/// More are read at once only on a [wide](Store::is_wide) route.
const STRETCHES_AT_ONCE: usize = 4;
const MAX_STRETCH_BYTES: usize = 2 << 20;
/// Enough for about 100 MB/s, when the slowest read in a window takes 300 ms.
pub(crate) const READ_AHEAD_BYTES: usize = 40 << 20;
const INDEXES_AT_ONCE: usize = 16;

/// Some pages, in order.
pub type Stretch = Vec<(PageNo, PackedPage)>;

/// These pages as they lie in a SQLite file.
pub fn unpack_all(pages: &[(PageNo, PackedPage)]) -> Result<Bytes, Damage> {
    let mut bytes = Vec::with_capacity(pages.len() * PAGE_BYTES);
    for (_, page) in pages {
        bytes.extend_from_slice(&*page.unpack()?);
    }
    Ok(bytes.into())
}

/// False only if the schema in this `record` is seen to have no table of timers. Layers are read only if the record
/// lacks a page of the schema, and if `charge` then gives the memory for their indexes.
pub(crate) async fn may_have_timers<M: Send + Sync>(
    store: &Arc<Store>,
    account: &Account,
    record: &DatabaseRecord,
    charge: impl Fn() -> Option<M>,
) -> bool {
    let stored = tokio::sync::OnceCell::new();
    let open = async || {
        let memory = charge().ok_or(())?;
        let stored = StoredPages::open(record, store.clone(), account).await;
        Ok::<_, ()>((Arc::new(stored.map_err(drop)?), memory))
    };
    let read = async |number| {
        if let Some((_, page)) = record.pages.iter().find(|(it, _)| *it == PageNo(number)) {
            return page.unpack().map_err(drop);
        }
        let stored = stored.get_or_try_init(open).await?.0.clone();
        let stretch = stored.stretch(vec![PageNo(number)], Arc::default()).await.map_err(drop)?;
        stretch.first().ok_or(())?.1.unpack().map_err(drop)
    };
    let Ok(first) = read(1).await else { return true };
    roost_engine::may_have_timers(&first, record.page_count, read).await != Ok(false)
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
    ) -> impl Stream<Item = Result<Stretch, Damaged>> + Send + use<> {
        let numbers = (first..=self.page_count).map(PageNo);
        self.read_ahead(numbers, Arc::default(), buffer_bytes)
    }

    /// The same for the pages that a copy must have itself, if it has the `shared` layers beneath them.
    /// Also returns how many those are at most.
    pub(crate) fn stretches_over(
        self: Arc<Self>,
        shared: Arc<[LayerId]>,
        buffer_bytes: usize,
    ) -> (usize, impl Stream<Item = Result<Stretch, Damaged>> + Send + use<>) {
        let mut is_unshared = vec![shared.is_empty(); self.page_count as usize + 1];
        let unshared = self.layers.iter().filter(|(layer, _)| !shared.contains(&layer.id));
        let in_layers =
            unshared.flat_map(|(_, index)| (0..index.page_count()).map(|at| index.page_at(at)));
        for PageNo(number) in in_layers.chain(self.inline.keys().copied()) {
            is_unshared.get_mut(number as usize).into_iter().for_each(|it| *it = true);
        }
        let count = is_unshared.iter().filter(|&&it| it).count();
        let numbers = (1..=self.page_count).filter(move |&it| is_unshared[it as usize]).map(PageNo);
        (count, self.read_ahead(numbers, shared, buffer_bytes))
    }

    fn read_ahead<N: Iterator<Item = PageNo> + Send>(
        self: Arc<Self>,
        numbers: N,
        shared: Arc<[LayerId]>,
        buffer_bytes: usize,
    ) -> impl Stream<Item = Result<Stretch, Damaged>> + Send + use<N> {
        let stretch_bytes =
            (buffer_bytes / (STRETCHES_AT_ONCE + 1)).clamp(PAGE_BYTES, MAX_STRETCH_BYTES);
        let (mut numbers, mut reads) = (numbers.peekable(), FuturesOrdered::new());
        // Until one of its own reads has ended, the route may have narrowed unnoticed.
        let mut is_wide = false;
        stream::poll_fn(move |context| {
            while numbers.peek().is_some()
                && (reads.len() < STRETCHES_AT_ONCE
                    || (reads.len() + 2) * stretch_bytes <= buffer_bytes && is_wide)
            {
                let stretch = numbers.by_ref().take(stretch_bytes / PAGE_BYTES).collect();
                // A task of its own, or it would keep its room on the link while the reader waits for some.
                let read = self.clone().stretch(stretch, shared.clone());
                let read = self.store.tasks.start(Runtime::Background, read);
                reads.push_back(async {
                    match read.await {
                        Some(stretch) => stretch,
                        None => std::future::pending().await,
                    }
                });
            }
            let next = std::task::ready!(reads.poll_next_unpin(context));
            is_wide = self.store.is_wide();
            next.into()
        })
    }

    /// The pages with these `numbers`, which are in order, less those that a `shared` layer provides.
    pub(crate) async fn stretch(
        self: Arc<Self>,
        numbers: Vec<PageNo>,
        shared: Arc<[LayerId]>,
    ) -> Result<Stretch, Damaged> {
        let (mut pages, mut wanted) = (Vec::new(), vec![Vec::new(); self.layers.len()]);
        let malformed = || Damaged::at(&keys::database(&self.account.database))(Damage::Malformed);
        for number in numbers {
            if let Some(page) = self.inline.get(&number) {
                pages.push((number, page.clone()));
                continue;
            }
            let mut versions =
                (self.layers.iter().zip(&mut wanted)).filter_map(|((layer, index), wanted)| {
                    Some((layer.id, index.position(number)?, wanted))
                });
            let (layer, position, wanted) = versions.next().ok_or_else(malformed)?;
            let is_provided = shared.contains(&layer)
                || broken!(ASharedLayerShowsThrough) && versions.any(|it| shared.contains(&it.0));
            wanted.extend((!is_provided).then_some(position));
        }
        let reads = self.layers.iter().zip(&wanted).map(|(layer, wanted)| self.read(layer, wanted));
        pages.extend(try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten());
        pages.sort_by_key(|&(number, _)| number);
        Ok(pages)
    }

    async fn read(
        &self,
        (layer, index): &(LayerRef, LayerIndex),
        positions: &[usize],
    ) -> Result<Stretch, Damaged> {
        let (Some(&lowest), Some(&highest)) = (positions.first(), positions.last()) else {
            return Ok(Vec::new());
        };
        let (name, why) = (&self.account.database, Purpose::Background(&self.account));
        let span = index.place(lowest..highest + 1);
        let at = |offset, damage| Damaged { key: keys::layer_at(name, layer, offset), damage };
        let check = |bytes: &Bytes| {
            if bytes.len() as u64 != span.end - span.start {
                return Err(at(span.start, Damage::Malformed));
            }
            let verify = |&position: &usize| {
                let Range { start, end } = index.place(position..position + 1);
                let within = (start - span.start) as usize..(end - span.start) as usize;
                let page = index.verify(position, bytes.slice(within));
                Ok((index.page_at(position), page.map_err(|damage| at(start, damage))?))
            };
            positions.iter().map(verify).collect()
        };
        self.store.read_layer(why, name, layer, span.clone(), check).await
    }
}

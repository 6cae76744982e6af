//! Reading one state of a database out of the bucket, as a SQLite file.
//!
//! Layers never change, and the record names each by a hash. So whatever becomes of the owner, a
//! read gives the right bytes or none: at worst a later owner merges a layer away, and the file breaks off.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use roost_engine::Eraser;
use roost_format::{
    Damage, DatabaseRecord, LayerId, LayerRef, PAGE_BYTES, Page, PageNo, Point, TxId, keys,
};
use roost_memory::{Charge, Holder};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::transfers::READ_AHEAD_HALVINGS;
use tokio::sync::mpsc;

use super::download::Download;
use super::limits::size_buffer;
use super::past::{record_that_covers, state_at};
use super::shelf::Shelf;
use super::stalls::stalled;
use super::{Transfers, ask_as_of, in_background, refused, stay};
use crate::cluster::admin::{AdminOp, Answer, Pin};
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::history::{HistoryReader, Past};
use crate::storage::pages::{READ_AHEAD_BYTES, StoredPages, Stretch, unpack_all};
use crate::tenants::memory::image_bytes;
use crate::world::{Instant, Runtime};

/// Unpacking and erasing this many pages takes well under a millisecond.
pub(super) const PAGES_PER_CHUNK: usize = 64;
/// Besides the chunk that is being sent.
const CHUNKS_QUEUED: usize = 2;

type Stretches<E> = BoxStream<'static, Result<Stretch, E>>;

pub struct Export {
    /// The last transaction that the file holds.
    pub txid: TxId,
    pub len_bytes: u64,
    /// They add up to `len_bytes`, or else end with an error.
    pub chunks: BoxStream<'static, Result<Bytes, Failure>>,
}

/// A durable state, whose layers its owner keeps for as long as someone stays.
pub(super) struct Snapshot {
    pub transfers: Arc<Transfers>,
    pub record: DatabaseRecord,
    /// Those of its layers that the database's latest state has too.
    pub lasting: Vec<LayerRef>,
    /// It has the pages that are blank in the record.
    pub shelf: Option<Shelf>,
    source: Source,
    pub pages: Arc<StoredPages>,
    read_ahead_bytes: usize,
    _memory: Charge,
}

#[derive(Clone)]
struct Source {
    account: Account,
    file_bytes: usize,
    /// The state's transaction, if it was read from the history.
    earlier: Option<TxId>,
}

impl Transfers {
    pub async fn export(
        self: &Arc<Self>,
        account: &Account,
        point: Option<Point>,
    ) -> Result<Export, Failure> {
        let arrived = self.tasks.now();
        if let Some(point) = point {
            self.prepare_for(point).await?;
        }
        let turn = self.turns.take(&self.tasks, account).await?;
        let holder = self.service.memory.holder(account);
        let snapshot = Arc::new(Snapshot::take(self, account, point, &holder, arrived).await?);
        let txid = snapshot.record.txid;
        let (sender, receiver) = mpsc::channel(CHUNKS_QUEUED);
        let (announce, announced) = oneshot::channel();
        self.tasks.spawn(Runtime::Background, async move {
            let sent = snapshot.while_staying(send(&snapshot, &holder, announce, &sender));
            if let Some(Err(failure)) = unless(sender.closed(), Box::pin(sent)).await {
                let _ = sender.try_send(Err(failure));
            }
            drop(turn);
        });
        let (len_bytes, memory) = announced.await.map_err(|_| stalled())??;
        // The queue can outlast the task that fills it, so its charge goes with the reader.
        let start = (receiver, len_bytes, memory);
        let chunks = stream::try_unfold(start, async |(mut receiver, left, memory)| {
            if left == 0 {
                return Ok(None);
            }
            let chunk: Bytes = receiver.recv().await.ok_or_else(stalled)??;
            let left = left - chunk.len() as u64;
            Ok(Some((chunk, (receiver, left, memory))))
        });
        Ok(Export { txid, len_bytes, chunks: chunks.boxed() })
    }
}

/// Announces the file's length with the charge for its chunks, or why there is no file, and then sends it.
async fn send(
    snapshot: &Arc<Snapshot>,
    holder: &Holder,
    announce: oneshot::Sender<Result<(u64, Charge), Failure>>,
    sender: &mpsc::Sender<Result<Bytes, Failure>>,
) -> Result<(), Failure> {
    let prepare = async {
        let download = Download::prepare(snapshot, holder).await?;
        let len_bytes = download.page_count as usize * PAGE_BYTES;
        // One more chunk is held back, one waits for a place in the queue, and one is on its way to the client.
        let chunks_bytes = (CHUNKS_QUEUED + 3) * PAGES_PER_CHUNK * PAGE_BYTES;
        let held_bytes = chunks_bytes.min(len_bytes) + Eraser::memory_bytes(download.page_count);
        let sleep = |time| snapshot.transfers.tasks.sleep(time);
        Ok((download, len_bytes as u64, holder.charge_or_wait(held_bytes, sleep).await?))
    };
    match prepare.await {
        Ok((download, len_bytes, memory)) => {
            let _ = announce.send(Ok((len_bytes, memory)));
            download.send_to(sender).await
        }
        Err(failure) => {
            let _ = announce.send(Err(failure));
            Ok(())
        }
    }
}

impl Snapshot {
    /// `holder` pays for the memory that reading it takes.
    pub async fn take(
        transfers: &Arc<Transfers>,
        account: &Account,
        point: Option<Point>,
        holder: &Holder,
        arrived: Instant,
    ) -> Result<Self, Failure> {
        let name = &account.database;
        let past = |history, disputes| Past { history, disputes, doubted: None };
        let (mut record, past, is_owned) =
            match ask_as_of(&transfers.frontend, account, AdminOp::Snapshot, arrived).await {
                Ok(Answer::Snapshot(record, history)) => {
                    (*record, past(*history, Default::default()), true)
                }
                Ok(Answer::DisputedSnapshot(record, history, disputes)) => {
                    (*record, past(*history, *disputes), true)
                }
                Ok(other) => return Err(refused(name, &other)),
                Err(damage @ Failure::Damaged(_)) => {
                    let sound =
                        Box::pin(record_that_covers(transfers, account, point, arrived)).await?;
                    let record = sound.ok_or(damage)?;
                    let past = Past::of(&record);
                    (record, past, false)
                }
                Err(failure) => return Err(failure),
            };
        // Only an owner can lend a layer, or keep one for a restore.
        let present = Vec::from_iter(record.layers.iter().filter(|_| is_owned).map(|it| it.id));
        let (latest, mut shelf) = (record.txid, None);
        let mut due = Some(transfers.first_answer_due(arrived));
        if let Some(point) = point {
            let (node, own, holder) = (transfers.clone(), account.clone(), holder.clone());
            let latest_bytes = record.page_count as usize * PAGE_BYTES;
            let read = async move { state_at(&node, &own, &holder, (record, &past), point).await };
            let read = in_background(transfers, read);
            (record, shelf) = transfers.while_reading(account, due, latest_bytes, read).await??;
            due = Some(transfers.first_answer_due(arrived));
        }
        let earlier = (record.txid < latest).then_some(record.txid);
        let lasting = record.layers.iter().filter(|it| present.contains(&it.id)).copied().collect();
        let read_ahead = (holder, READ_AHEAD_BYTES);
        let opened = Self::open(transfers, account, (record, earlier), read_ahead, due).await?;
        Ok(Self { lasting, shelf, ..opened })
    }

    /// For reading a few pages of a state whose layers a fork has pinned.
    pub async fn of_pinned(
        transfers: &Arc<Transfers>,
        account: &Account,
        record: DatabaseRecord,
        holder: &Holder,
        arrived: Instant,
    ) -> Result<Self, Failure> {
        let due = Some(transfers.first_answer_due(arrived));
        Self::open(transfers, account, (record, None), (holder, 0), due).await
    }

    async fn open(
        transfers: &Arc<Transfers>,
        account: &Account,
        (record, earlier): (DatabaseRecord, Option<TxId>),
        (holder, best_read_ahead): (&Holder, usize),
        due: Option<Instant>,
    ) -> Result<Self, Failure> {
        let file_bytes = record.page_count as usize * PAGE_BYTES;
        let source = Source { account: account.clone(), file_bytes, earlier };
        let held = |read_ahead: usize| image_bytes(&record) + read_ahead.min(file_bytes);
        let (read_ahead_bytes, memory) =
            size_buffer(&transfers.tasks, holder, (best_read_ahead, READ_AHEAD_HALVINGS), held)
                .await?;
        let open = StoredPages::open(&record, transfers.store.clone(), account);
        match transfers.while_reading(account, due, file_bytes, open).await? {
            Ok(pages) => Ok(Self {
                transfers: transfers.clone(),
                lasting: Vec::new(),
                shelf: None,
                record,
                source,
                pages: Arc::new(pages),
                read_ahead_bytes,
                _memory: memory,
            }),
            Err(damaged) => Err(explain(transfers.clone(), source, damaged).await),
        }
    }

    pub async fn while_staying<T>(&self, work: impl Future<Output = T>) -> T {
        let staying = async {
            stay(&self.transfers, &self.source.account, Pin::to(&self.record)).await;
            // The layers may well outlast their owner.
            std::future::pending::<()>().await;
        };
        unless(staying, work).await.expect("staying never ends")
    }

    pub fn account(&self) -> &Account {
        &self.source.account
    }

    /// The pages from `first` on, as they lie in a file.
    pub fn chunks_from(&self, first: u32) -> BoxStream<'static, Result<Vec<u8>, Failure>> {
        let key = keys::database(&self.record.name);
        let split = |stretch| stream::iter(stretch).chunks(PAGES_PER_CHUNK).map(Ok);
        let unpack = move |pages: Result<Vec<_>, Failure>| {
            Ok(unpack_all(&pages?).map_err(Damaged::at(&key))?.into())
        };
        self.stretches_from(first).map_ok(split).try_flatten().map(unpack).boxed()
    }

    fn stretches_from(&self, first: u32) -> Stretches<Failure> {
        self.watch(self.pages.clone().stretches(first, self.read_ahead_bytes).boxed())
    }

    /// See [`StoredPages::stretches_over`].
    pub fn stretches_over(&self, shared: Arc<[LayerId]>) -> (usize, Stretches<Failure>) {
        let (count, stretches) = self.pages.clone().stretches_over(shared, self.read_ahead_bytes);
        (count, self.watch(stretches.boxed()))
    }

    pub async fn page(&self, number: u32) -> Result<Page, Failure> {
        Ok(Page::new(self.read(number..=number).await?.first_chunk().expect("a page was read")))
    }

    pub async fn read(&self, numbers: RangeInclusive<u32>) -> Result<Vec<u8>, Failure> {
        let numbers = numbers.map(PageNo).collect();
        let read = stream::once(self.pages.clone().stretch(numbers, Arc::default())).boxed();
        let stretch = self.watch(read).try_concat().await?;
        Ok(unpack_all(&stretch).map_err(Damaged::at(&keys::database(&self.record.name)))?.into())
    }

    /// Gives up on a read that stalls, explains one that fails, and fills in the pages from the shelf.
    fn watch(&self, stretches: Stretches<Damaged>) -> Stretches<Failure> {
        let start = (stretches, self.transfers.clone(), self.source.clone());
        let next = async |(mut stretches, transfers, source): (
            BoxStream<'static, _>,
            Arc<Transfers>,
            Source,
        )| {
            let Source { account, file_bytes, .. } = &source;
            match transfers.while_reading(account, None, *file_bytes, stretches.next()).await? {
                Some(Ok(stretch)) => Ok(Some((stretch, (stretches, transfers, source)))),
                Some(Err(damaged)) => Err(explain(transfers, source, damaged).await),
                None => Ok(None),
            }
        };
        let stretches = stream::try_unfold(start, next);
        let Some(shelf) = self.shelf.clone() else { return stretches.boxed() };
        let tasks = self.transfers.tasks.clone();
        let fill_in = move |mut stretch: Stretch| {
            let (shelf, tasks) = (shelf.clone(), tasks.clone());
            async move { shelf.fill_in(&tasks, &mut stretch).await.map(|()| stretch) }
        };
        stretches.and_then(fill_in).boxed()
    }
}

/// A layer that is missing is damage only if the database's record still names it.
async fn explain(
    transfers: Arc<Transfers>,
    Source { account: Account { database: name, .. }, earlier, .. }: Source,
    damaged: Damaged,
) -> Failure {
    if damaged.damage != Damage::Missing {
        return damaged.into();
    }
    if let Some(txid) = earlier {
        let reader = HistoryReader { store: &transfers.store, why: Purpose::Upkeep, name: &name };
        let explained =
            reader.explain(damaged, Point::TxId(txid), transfers.service.backend.clock.now());
        return transfers
            .tasks
            .within(transfers.config.patience, explained)
            .await
            .unwrap_or_else(stalled);
    }
    let key = keys::database(&name);
    let reread = transfers.store.read::<DatabaseRecord>(Purpose::Upkeep, &key);
    match transfers.tasks.within(transfers.config.patience, reread).await {
        Some(Ok(Some((now, _)))) if now.names_key(&damaged.key) => damaged.into(),
        _ => Failure::retry("The database moved or was deleted while it was being read"),
    }
}

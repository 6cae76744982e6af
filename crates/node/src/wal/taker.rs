//! Taking every slot of a log that its holder could still use: each is found full, or gets a seal.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::{RemoteHandle, Shared, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::bundle::{self, Label};
use roost_format::{Damage, LogRecord, Slot, TermRecord, Timestamp};
use roost_protocol::seal::Tail;

use super::{behind_fence, is_free, seal_for};
use crate::cluster::Cluster;
use crate::runtime::purpose::Purpose;
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Instant, Object, Runtime, Version};

/// It is no loss, though we cannot read it. A newer node will finish the seal.
pub(crate) fn too_new(tail: &Tail) -> Option<(Slot, Damage)> {
    tail.damage().find(|(_, damage)| matches!(damage, Damage::Newer(_)))
}

/// The store's date on the segment before `watermark`, if that is still there.
pub(crate) async fn date_before(
    store: &Store,
    why: Purpose<'_>,
    record: &TermRecord,
    watermark: Slot,
) -> Option<Timestamp> {
    let slot = Slot(watermark.0.checked_sub(1)?);
    let head = store.get(why, &record.key_of(slot), Some(0..Label::BYTES)).await?;
    let is_it = Label::of(&head.bytes) == Ok(Label::Segment(record.member.term, slot));
    head.date.filter(|_| is_it && slot >= record.ring.first_slot()).map(Timestamp::from)
}

pub(crate) struct Found {
    pub tail: Tail,
    /// A time by which the newest segment, or a watermark just above it, had been seen.
    pub newest_seen: Instant,
    pub versions: BTreeMap<Slot, Version>,
}

impl Found {
    fn add(&mut self, slot: Slot, content: Object, now: Instant) {
        let used_to = self.tail.used_to();
        self.tail.handle_dated_content(slot, &content.bytes, content.date);
        self.versions.insert(slot, content.version);
        if self.tail.used_to() > used_to {
            self.newest_seen = now;
        }
    }
}

/// Segments that are read before the swap to *sealing*.
///
/// Only one that passes its checksums and bears its own slot's label is kept. That is what the slot holds
/// for good, since the cell is not written again until the watermark has passed it, and then no seal wants it.
#[derive(Clone, Default)]
pub(crate) struct EarlyReads(Arc<Mutex<BTreeMap<Slot, EarlyRead>>>);

type EarlyRead = Shared<RemoteHandle<Option<Object>>>;

impl EarlyReads {
    /// Sends for those from the watermark until `end`. The reads stop when the last copy of this is dropped.
    pub fn begin(&self, cluster: &Cluster, record: &TermRecord, end: Slot) {
        let mut reads = self.0.lock();
        for slot in (record.watermark.0..end.min(record.ring.end(record.watermark)).0).map(Slot) {
            reads.entry(slot).or_insert_with(|| {
                let (store, key) = (cluster.store.clone(), record.key_of(slot));
                let label = Label::Segment(record.member.term, slot);
                let is_it = move |it: &Object| {
                    Label::of(&it.bytes) == Ok(label) && bundle::check(&it.bytes).is_ok()
                        || broken!(AnEarlyReadIsFinal)
                };
                let read = async move { store.get(Purpose::Seal, &key, None).await.filter(is_it) };
                let (read, segment) = read.remote_handle();
                cluster.tasks.spawn(Runtime::Log, read);
                segment.shared()
            });
        }
    }

    /// For a holder that will not use `slot`. A seal that has won is also what its slot holds for good.
    pub fn seal(&self, cluster: &Cluster, record: &TermRecord, slot: Slot, when: Condition) {
        let (store, key, bytes) =
            (cluster.store.clone(), record.key_of(slot), seal_for(record, slot, &when));
        let write = async move {
            let written = store.write(Purpose::Seal, &key, bytes.clone(), when).await;
            let Written::Won(version) = written else { return None };
            Some(Object::undated(bytes, version))
        };
        let (write, seal) = write.remote_handle();
        cluster.tasks.spawn(Runtime::Log, write);
        self.0.lock().insert(slot, seal.shared());
    }

    /// One copy of each commit in the segments that have been sent for, in a tail's order.
    pub async fn records(&self, record: &TermRecord) -> Arc<[LogRecord]> {
        let mut tail = Tail::new(record.member.term, record.ring, record.watermark, None);
        let reads = self.0.lock().clone();
        for (slot, read) in reads {
            read.await.inspect(|segment| tail.handle_content(slot, &segment.bytes));
        }
        tail.records().cloned().collect()
    }

    async fn take(&self, slot: Slot) -> Option<Object> {
        let read = self.0.lock().remove(&slot)?;
        read.await
    }
}

pub(crate) struct Taker<'a> {
    pub cluster: &'a Cluster,
    pub sealing: &'a TermRecord,
    /// The slots up to this one are expected to be full. That decides only how they are read.
    pub sighted: Option<Slot>,
    pub free: BTreeMap<Slot, Condition>,
    pub early: EarlyReads,
}

impl Taker<'_> {
    fn is_used(&self, slot: Slot) -> bool {
        Some(slot) <= self.sighted
    }

    /// `read` is given the records so far, once all slots up to the sighting are known.
    pub async fn take_all(&self, found: &mut Found, read: oneshot::Sender<Vec<LogRecord>>) {
        let take = async |slot| (slot, self.behind_fence(slot, self.take(slot).await).await);
        let (mut takes, mut begun, mut read) =
            (FuturesUnordered::new(), BTreeSet::new(), Some(read));
        loop {
            let (open, tail) = (found.tail.open_slots(), &mut found.tail);
            if !open.first().is_some_and(|&slot| self.is_used(slot))
                && let Some(read) = read.take().filter(|_| too_new(tail).is_none())
            {
                let _ = read.send(tail.records().cloned().collect());
            }
            takes.extend(open.into_iter().filter(|&slot| begun.insert(slot)).map(&take));
            let Some((slot, content)) = takes.next().await else { return };
            found.add(slot, content, self.cluster.tasks.now());
        }
    }

    async fn behind_fence(&self, slot: Slot, content: Object) -> Object {
        behind_fence(&self.cluster.store, Purpose::Seal, self.sealing, slot, content).await
    }

    /// A slot that was free, and to which a segment may be on its way, is read and sealed at once. Either
    /// alone would lose a round trip if it guessed wrong. The segment may land between the two, so a
    /// second read follows soon.
    async fn take(&self, slot: Slot) -> Object {
        if let Some(content) = self.early.take(slot).await {
            return content;
        }
        if !self.is_used(slot) || !self.free.contains_key(&slot) {
            return self.seal_unless_full(slot).await;
        }
        let landed = || async {
            if let Held::Content(content) = self.read(slot, &self.sealing.key_of(slot)).await
                && self.shows_that_it_is_full(&content)
            {
                return content;
            }
            std::future::pending().await
        };
        let soon = self.cluster.tasks.sleep(self.cluster.store.link().round_trip / 4);
        let landed = select(landed().boxed(), soon.then(|()| landed()).boxed());
        let landed = landed.map(|either| either.factor_first().0);
        select(pin!(self.seal_unless_full(slot)), landed).await.factor_first().0
    }

    async fn seal_unless_full(&self, slot: Slot) -> Object {
        let (store, key) = (&self.cluster.store, self.sealing.key_of(slot));
        let mut held = match self.free.get(&slot) {
            Some(when) => Held::Nothing(when.clone()),
            None => self.read(slot, &key).await,
        };
        let mut announced = self.sealing.announced(slot).cloned().map(Version);
        loop {
            let when = match held {
                // What cannot be read may be an old segment. If so, this swap wins.
                Held::Content(content) => match announced.take() {
                    Some(version) if !self.shows_that_it_is_full(&content) => {
                        Condition::Matches(version)
                    }
                    _ => return content,
                },
                Held::Nothing(_) if broken!(NoSeal) => {
                    return Object::undated(bundle::seal(), Version(String::new()));
                }
                Held::Nothing(when) => when,
            };
            let bytes = seal_for(self.sealing, slot, &when);
            held = match store.write(Purpose::Seal, &key, bytes.clone(), when).await {
                Written::Won(version) => return Object::undated(bytes, version),
                // The write of an earlier round may land first, and then the slot is still free.
                Written::Lost(instead) => self.judge(slot, instead),
            };
        }
    }

    async fn read(&self, slot: Slot, key: &str) -> Held {
        let store = &self.cluster.store;
        if !self.is_used(slot) {
            let head = store.get(Purpose::Seal, key, Some(0..Label::BYTES)).await;
            if let nothing @ Held::Nothing(_) = self.judge(slot, head) {
                return nothing;
            }
        }
        let found = store.get_checked(Purpose::Seal, key, None, bundle::check).await;
        self.judge(slot, found.map(|(object, _)| object))
    }

    fn shows_that_it_is_full(&self, content: &Object) -> bool {
        match Label::of_whole(&content.bytes) {
            Ok(Label::Segment(term, _)) => term == self.sealing.member.term,
            other => other == Ok(Label::Seal),
        }
    }

    fn judge(&self, slot: Slot, found: Option<Object>) -> Held {
        match found {
            Some(full) if !is_free(self.sealing.member.term, slot, Some(&full)) => {
                Held::Content(full)
            }
            free => Held::Nothing(Condition::of(free)),
        }
    }
}

enum Held {
    Content(Object),
    /// With the condition on which it can be written.
    Nothing(Condition),
}

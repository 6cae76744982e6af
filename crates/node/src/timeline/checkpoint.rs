//! A checkpoint: moving a database's changed pages from the log into its record, and from there,
//! when the record has grown too large, into a layer.
//!
//! It has three steps, between which its caller may look at the world again:
//! [`Timeline::begin_checkpoint`] drafts the record, [`Checkpoint::compact`] writes a layer if one is
//! due, and [`Checkpoint::finish`] swaps the record.
//!
//! The draft waits at the gate, so the record holds no commit that the log could still lose. Nothing
//! is given up before the swap has won: only then may the log drop the commits, and are the merged
//! layers retired. A checkpoint that is cut short leaves at most an orphan, under a GC intent.

use futures::future::join_all;
use roost_breaks::broken;
use roost_engine::Cut;
use roost_format::catalogue::Entry;
use roost_format::{
    DatabaseRecord, Format, IdempotencyBlock, LayerId, NewLayer, PackedPage, PageNo,
};
use roost_memory::{Charge, OverShare};
use roost_protocol::merge::{MAX_MERGE_BYTES, MAX_RELEASE_MERGE_BYTES, Merge};
use roost_protocol::scheduler::Account;

use super::compaction::{
    ExpiredReplies, Stock, affordable_merge, budget_to_shed, hoarded_bytes, keeps_returned_pages,
    live_pages, mergeable, replies_left_after, sheds_expired_replies, sheds_returned_pages,
    stored_bytes, take_stock,
};
use super::deferred::FIRST_WAIT;
use super::expiry::Expired;
use super::gc::GcIntent;
use super::spill::Spill;
use super::state::{AtCut, Base, NextBase, Timeline};
use super::writer::{Contradicted, Writer};
use super::{key_tables, marker};
use crate::cluster::messages::Released;
use crate::cluster::vouching::vouch;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::image::Image;
use crate::storage::layer::Layer;
use crate::storage::record::{is_new_to, pack_pages};

/// Each takes a read, and the checkpoint waits for those.
const MAX_SPANS_EXPIRED: usize = 8;
/// A database that is forked all the time has no other checkpoints, so those must merge in the end.
const MOST_LAYERS_IN_A_HURRY: usize = 16;

/// What becomes of the database after a checkpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Then {
    Keep,
    /// The database has been closed: the epoch is dead from the moment that the swap is sent.
    Release,
    /// The same, but a claim is about to follow and requests are waiting. So the record keeps the changes
    /// itself if it can, as a successor's does, and the next owner's first checkpoint makes the layer.
    HandOver,
}

impl Then {
    /// The priorities of the checkpoint's writes, and of its reads.
    ///
    /// Requests queue behind a release, so it cannot be left to take its time. Its turn was for a write
    /// or two, and a merge may need hundreds of reads.
    fn purposes(self, account: &Account) -> (Purpose<'_>, Purpose<'_>) {
        match self {
            Self::Release => (Purpose::Sleep, Purpose::Client(account)),
            Self::HandOver => (Purpose::InTurn, Purpose::Client(account)),
            Self::Keep => (Purpose::Upkeep, Purpose::Background(account)),
        }
    }
}

/// How a checkpoint ended.
pub(crate) enum Checkpointed {
    Kept(NextBase),
    Released(Box<Released>),
    /// It was a release, and someone has claimed the database already.
    Overtaken,
}

/// A checkpoint that is under way.
pub(crate) struct Checkpoint<'a> {
    timeline: &'a Timeline,
    writer: &'a Writer,
    then: Then,
    /// False while some layer's idempotency records are unread, since a merge would lose them.
    may_merge: bool,
    /// A fork is waiting for it.
    is_hurried: bool,
    at_cut: AtCut,
    /// The next record, and its layers, newest first.
    record: DatabaseRecord,
    layers: Vec<Stock>,
    first_inline_block: u32,
    /// Held if a layer is written or dropped.
    gc_intent: Option<GcIntent>,
    expired: Expired,
    /// The idempotency records of the new layer, as the owner is to hold them.
    written_blocks: Vec<IdempotencyBlock>,
}

impl Timeline {
    /// Drafts the record that holds all commits up to the engine's `cut`. The caller has had its turn at
    /// the bucket, and lets no other checkpoint or replacement begin until this one has ended.
    pub async fn begin_checkpoint<'a>(
        &'a self,
        writer: &'a Writer,
        then: Then,
        cut: impl FnOnce() -> Cut,
    ) -> Checkpoint<'a> {
        let may_merge = self.unread_layers().is_empty();
        let is_hurried = then == Then::Keep && self.wanted_pins.is_a_fork_waiting();
        let (mut cut, mut at_cut) = self.cut(&writer.backend, then == Then::Release, cut);
        let (old, first_inline_block) = (&at_cut.base.image, at_cut.base.first_inline_block);
        cut.pages.sort_by_key(|&(number, changed, _)| std::cmp::Reverse((changed, number)));
        let changed = cut.pages.into_iter().map(|(number, _, page)| (number, page)).collect();
        // While the last commits are on their way to the bucket.
        let changed = pack_pages(&writer.tasks, changed).await;
        if !broken!(NoGateOnCheckpoints) {
            self.gate.pass(cut.txid).await;
        }

        let mut record = DatabaseRecord {
            name: self.name().clone(),
            epoch: self.epoch,
            owner: (then == Then::Keep).then_some(writer.term),
            revision: at_cut.base.revision + 1,
            // A handover's pause has no time to look for it again.
            has_marker: old.record.has_marker
                || then == Then::HandOver && self.marked.is_cancelled(),
            txid: cut.txid,
            replaced: old.record.replaced,
            age: self.age(writer.tasks.now()),
            is_void_if_empty: old.record.is_void_if_empty,
            page_count: cut.page_count,
            serial: if then == Then::Keep { writer.wal.serials.lock().issue() } else { 0 },
            wakes: old.record.wakes,
            layers: Vec::new(),
            pages: hottest_first(old, changed, cut.page_count),
            idempotency_records: self.idempotency_blocks(first_inline_block..at_cut.end_block),
            borrowed: Vec::new(),
            life: at_cut.life(),
        };
        record.idempotency_records.retain(|_| !broken!(KeysDroppedAtACheckpoint));
        marker::make_sure(&writer.backend, &mut record).await;
        let mut expired = Expired::default();
        let backend = &writer.backend;
        let (mut history, mut has_dropped) =
            std::mem::take(&mut at_cut.unsaved).added_to(backend, &old.record);
        // Only refusals and their replies could be in it, where no listing or quota would see them.
        has_dropped |= !record.exists_with(record.page_count) && history.clear();
        record.set_history(history);
        if then != Then::HandOver {
            let ((_, why), horizon) = (then.purposes(&self.account), self.horizon(backend));
            expired =
                Box::pin(Expired::take(backend, why, &mut record, horizon, MAX_SPANS_EXPIRED))
                    .await;
        }
        expired.needs_search |= has_dropped;

        let layers = take_stock(&at_cut.base, &record);
        Checkpoint {
            timeline: self,
            writer,
            then,
            may_merge,
            is_hurried,
            at_cut,
            record,
            layers,
            first_inline_block,
            gc_intent: None,
            expired,
            written_blocks: Vec::new(),
        }
    }
}

impl<'a> Checkpoint<'a> {
    /// Drops the layers that hold nothing live, and writes a new one if the record is too large or a
    /// merge is due. `memory_for` grants the memory for a merge of so many bytes.
    ///
    /// Returns true if replies that should have been shed are left, because the merge was cut short.
    /// Only those that expired since this wake count. The caller's remedy is to wake the database again
    /// later, so counting older ones too would loop for ever.
    pub async fn compact(
        &mut self,
        expired: ExpiredReplies,
        memory_for: impl Fn(u64) -> Result<Charge, OverShare>,
    ) -> Result<bool, Contradicted> {
        let (age, budget) = (self.record.age, self.merge_budget(expired));
        let may_stay = (expired == ExpiredReplies::Shed)
            .then(|| replies_left_after(&self.layers, age, budget_to_shed(&self.layers, age)));
        let spilled = self.pages_for_layer(expired, budget);
        self.record.layers = self.layers.iter().map(|stock| stock.layer.reference).collect();
        if spilled.is_some()
            || self.layers.len() < self.at_cut.base.image.layers.len()
            || self.must_flush()
            || self.expired.leaves_garbage(&self.record)
        {
            let gc_intent = self.writer.gc.begin(&self.record.name).await;
            let (mut layer, mut _memory) = (None, None);
            if let Some(pages) = spilled {
                let new_bytes = stored_bytes(&pages, &self.record.idempotency_records);
                let sizes = mergeable(&self.layers, age, expired);
                let merge;
                (merge, _memory) = affordable_merge(memory_for, new_bytes, &sizes, budget);
                layer = Some(self.merge(pages, &merge, expired).await);
            }
            self.write(&gc_intent, layer).await?;
            self.gc_intent = Some(gc_intent);
        }
        self.record.layers = self.layers.iter().map(|stock| stock.layer.reference).collect();
        self.record
            .life
            .keep_maps(self.layers.iter().map(|it| (it.layer.reference.id, &*it.layer.index)));
        let hoard_at =
            |age| self.record.layers.iter().map(|it| hoarded_bytes(it, age)).sum::<u64>();
        let at_wake = self.timeline.age_at_wake();
        Ok(may_stay.is_some_and(|bytes| hoard_at(age) > bytes.max(hoard_at(at_wake))))
    }

    /// Swaps the record.
    pub async fn finish(self) -> Result<Checkpointed, Contradicted> {
        let (why, _) = self.purposes();
        let Self { timeline, writer, then, at_cut, mut record, layers, gc_intent, expired, .. } =
            self;
        let Base { image: old, version, .. } = at_cut.base;
        if broken!(DeleteBeforeTheSwap)
            && let Some(gc_intent) = &gc_intent
        {
            let dropped = old.record.layers.iter().filter(|layer| !record.names(layer.id));
            dropped.for_each(|layer| gc_intent.delete(layer));
        }
        if broken!(ExpiryDeletesBeforeTheSwap)
            && let Some(gc_intent) = &gc_intent
        {
            expired.garbage(&record).for_each(|object| gc_intent.delete(object));
        }
        writer.backend.note_quiet(&mut record);
        if let Some(due) = writer.backend.plan_visit(&mut record) {
            writer.gc.visit_at(&record.name, due);
        }
        // Only just after it has shrunk, or a merge that can never be made would bring visitors for ever.
        if record.page_count < old.record.page_count && keeps_returned_pages(&record) {
            writer.gc.visit_at(&record.name, writer.backend.clock.now() + FIRST_WAIT);
        }
        timeline.wanted_pins.apply_to(&mut record);
        if then == Then::Release || then == Then::Keep && !timeline.reads_a_loan() {
            writer.backend.return_loans(&mut record).await;
        }
        writer.backend.store.charge(&timeline.account, 1);
        let swapped = writer.swap(why, &record, version).await?;
        writer.wal.serials.lock().retire(old.record.serial);
        timeline.gate.mark_checkpointed(record.txid);
        if old.record.is_inherited() {
            let entry = vouch(&writer.backend.cluster, &record.name, Entry::of(&record));
            timeline.gate.vouched.follow(&writer.tasks, entry);
        }
        let Some(version) = swapped else {
            gc_intent.inspect(|gc_intent| gc_intent.search_at(writer.tasks.now()));
            return Ok(Checkpointed::Overtaken);
        };
        // The claim of an epoch from before the upgrade made no entry, and may have landed too late for the migration.
        if Entry::of(&record) != Entry::of(&old.record) || record.format() < Format::V5 {
            vouch(&writer.backend.cluster, &record.name, Entry::of(&record));
        }
        if let Some(gc_intent) = &gc_intent {
            gc_intent.retire_dropped(&old.layers, &record);
            expired.collect(&writer.backend, gc_intent, &record, |object| {
                timeline.layer_in_use(object.id).inspect(|layer| gc_intent.retire(layer)).is_some()
            });
        }
        if then != Then::Keep {
            return Ok(Checkpointed::Released(Box::new(Released { record, version })));
        }
        let (layers, first_blocks) =
            layers.into_iter().map(|it| (it.layer, it.first_block)).unzip();
        let image = Image::new(&writer.backend.storage, record, layers, old.first_reads());
        let base = Base {
            revision: image.record.revision,
            image,
            version,
            first_blocks,
            first_inline_block: self.first_inline_block,
            end_block: at_cut.end_block,
        };
        Ok(Checkpointed::Kept(NextBase {
            base,
            saved: at_cut.footprint,
            written_blocks: self.written_blocks,
        }))
    }

    fn purposes(&self) -> (Purpose<'a>, Purpose<'a>) {
        let account = &self.timeline.account;
        match self.is_hurried {
            true => (Purpose::Hurried(account), Purpose::Client(account)),
            false => self.then.purposes(account),
        }
    }

    /// The most bytes that may be taken from older layers.
    fn merge_budget(&self, expired: ExpiredReplies) -> u64 {
        match (self.then, expired) {
            _ if !self.may_merge => 0,
            (Then::Release | Then::HandOver, _) => MAX_RELEASE_MERGE_BYTES,
            _ if self.is_hurried && self.layers.len() < MOST_LAYERS_IN_A_HURRY => {
                MAX_RELEASE_MERGE_BYTES
            }
            (Then::Keep, ExpiredReplies::Shed) => budget_to_shed(&self.layers, self.record.age),
            (Then::Keep, ExpiredReplies::MayStay) => MAX_MERGE_BYTES,
        }
    }

    /// Forgets the dead layers, and takes out of the record the pages for a new layer, if one is due.
    /// There may be no pages, when the layer is due only for what its merge drops.
    fn pages_for_layer(
        &mut self,
        expired: ExpiredReplies,
        budget: u64,
    ) -> Option<Vec<(PageNo, PackedPage)>> {
        let Self { record, layers, .. } = self;
        if self.then == Then::HandOver && !Spill::is_needed(record, &self.writer.backend.config) {
            return None;
        }
        layers.retain(|stock| stock.live_bytes(record.age) > 0);
        record.spill().or_else(|| {
            let is_worthwhile = sheds_returned_pages(layers, record, budget)
                || expired == ExpiredReplies::Shed
                    && sheds_expired_replies(layers, record.age, budget);
            is_worthwhile.then(Vec::new)
        })
    }

    /// Builds the layer that holds `pages`, the record's idempotency records and whatever `merge`
    /// absorbs. Returns it with the number of its first block of idempotency records.
    async fn merge(
        &mut self,
        mut pages: Vec<(PageNo, PackedPage)>,
        merge: &Merge,
        expired: ExpiredReplies,
    ) -> (NewLayer, u32) {
        let ((_, why), end_block) = (self.purposes(), self.at_cut.end_block);
        let Self { timeline, writer, record, layers, at_cut, .. } = self;
        let Writer { backend, tasks, .. } = writer;
        let mut held = std::mem::take(&mut record.idempotency_records);
        let mut whole = held.clone();
        let mut first_block = std::mem::replace(&mut self.first_inline_block, end_block);
        let absorb = async {
            let first = layers[..merge.newest].last().map_or(first_block, |it| it.first_block);
            let held = timeline.idempotency_blocks(first..end_block);
            let mut whole = held.clone();
            key_tables::make_whole(backend, why, &at_cut.base.image, &mut whole).await?;
            Ok::<_, Damaged>((live_pages(layers, merge, why).await?, (first, held, whole)))
        };
        // A damaged layer is left as it is. The pages that can be saved still must be.
        match absorb.await {
            Ok((older_pages, blocks)) => {
                pages.extend(older_pages);
                (first_block, held, whole) = blocks;
                let mut ranks = 0..;
                layers.retain(|_| !ranks.next().is_some_and(|rank| merge.absorbs(rank)));
            }
            Err(damaged) => {
                // A successor may have merged it away, unless this term is still unsealed after the read.
                writer.confirm_unsealed().await;
                backend.store.report_damage(&damaged, "layers cannot be merged");
            }
        }
        // Replies that must be shed are also counted, and it is their memory that counts them.
        let are_counted = expired == ExpiredReplies::Shed;
        let older = layers.iter().map(|stock| &stock.layer.reference);
        let has_table = key_tables::is_worthwhile(&backend.config, &whole)
            && (!are_counted || key_tables::has_room_for_more(older, record.age));
        let were_in_memory = Vec::from_iter(held.iter().map(|block| block.replies_at.is_none()));
        let table = if has_table { Some(key_tables::build(tasks, held).await) } else { None };
        let id = LayerId { epoch: record.epoch, number: record.revision };
        let secret = backend.tasks.secret();
        let layer = NewLayer::with_key_table(id, secret, pages, whole.clone(), table)
            .in_parts_of(backend.config.part_bytes);
        let keys = || layer.reference.kept_blocks(&layer.bytes).expect("it has just been encoded");
        self.written_blocks = match has_table {
            true if are_counted => (whole.into_iter().zip(keys()).zip(were_in_memory))
                .map(|((whole, keys), was_in_memory)| if was_in_memory { whole } else { keys })
                .collect(),
            true => keys(),
            false => whole,
        };
        (layer, first_block)
    }

    fn must_flush(&self) -> bool {
        let backend = &self.writer.backend;
        backend.must_flush(&self.record)
            && (self.then != Then::HandOver || Spill::is_needed(&self.record, &backend.config))
    }

    /// Writes the `new` layer, if there is one, and puts it on top of the others. The record's history
    /// goes into the same object, or if it must into one of its own.
    async fn write(
        &mut self,
        gc_intent: &GcIntent,
        mut new: Option<(NewLayer, u32)>,
    ) -> Result<(), Contradicted> {
        let ((why, _), account) = (self.purposes(), &self.timeline.account);
        let Writer { backend, wal, .. } = self.writer;
        let history_bytes = self.record.history().inline_bytes();
        let mut objects = Vec::from_iter(new.as_mut().map(|(layer, _)| {
            match backend.cluster.retain().shares_object(layer.bytes.len(), history_bytes) {
                true => backend.flush_behind(&mut self.record, layer),
                false => layer.object(),
            }
        }));
        if self.must_flush() {
            // An object bears a revision, so a second one takes the next.
            self.record.revision += objects.len() as u64;
            let id = LayerId { epoch: self.record.epoch, number: self.record.revision };
            objects.push(backend.flush_alone(&mut self.record.life.history, id));
        }
        for object in &objects {
            // Each part is written now, and deleted one day.
            backend.store.charge(account, 2 * object.parts().count());
        }
        let writes = objects.iter().map(|object| self.writer.write_object(gc_intent, why, object));
        if join_all(writes).await.contains(&false) {
            wal.give_up("a layer's key was taken");
            return Err(Contradicted);
        }
        let Some((new, first_block)) = new else { return Ok(()) };
        let layer = Layer::written(&backend.storage, account, new, self.then == Then::Keep).await;
        self.layers.insert(0, Stock::fresh(layer, first_block));
        Ok(())
    }
}

/// What this wake read first, then what changed most recently, then what the record had before.
fn hottest_first(
    old: &Image,
    mut pages: Vec<(PageNo, PackedPage)>,
    page_count: u32,
) -> Vec<(PageNo, PackedPage)> {
    let first_reads = old.first_reads();
    pages.extend(old.record.pages.iter().cloned());
    let mut is_new = is_new_to(page_count);
    pages.retain(|(number, _)| is_new(*number));
    let from_layers = first_reads.iter().filter(|&&number| is_new(number));
    pages.extend(from_layers.filter_map(|&number| Some((number, old.packed(number)?))));
    pages.sort_by_key(|(number, _)| !first_reads.contains(number));
    pages
}

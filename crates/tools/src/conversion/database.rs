//! Converting one database: replay its log, copy its layers, write its record, and read it all back.

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roost_format::v1::{self, LayerHead, Layout};
use roost_format::{
    Damage, DatabaseName, DatabaseRecord, LayerId, LayerRef, LogRecord, PAGE_BYTES, PART_BYTES,
    PackedPage, PageNo, Secret, Stored, keys,
};
use roost_protocol::ownership;
use tokio::sync::Semaphore;

use super::digest::Digest;
use super::log::{Log, Loss, check_losses};
use super::original::{Original, Terms};
use super::target::Target;
use super::{Stopped, WHY};
use roost_node::Damaged;
use roost_node::toolkit::Reading;
use roost_node::toolkit::Unreadable;
use roost_node::toolkit::replay;

/// A database with more than this, in pages, replies and commits, waits for one of a few turns.
const LARGE_BYTES: usize = 1 << 20;
const LARGE_AT_ONCE: usize = 8;
const PAGES_PER_READ: usize = 512;
/// Reads of one layer, and likewise writes, that are under way together.
const TRANSFERS_AT_ONCE: usize = 3;

pub(super) struct Converter<'a> {
    original: &'a Original,
    target: &'a Target,
    terms: &'a Terms,
    losses: Vec<Loss>,
    large: Semaphore,
}

pub(super) struct Converted {
    /// `None` if it was deleted, or is one of the fleet's own.
    pub size_bytes: Option<u64>,
    pub commits_from_log: u64,
    pub idempotency_records: u64,
    pub wakes: u64,
}

impl<'a> Converter<'a> {
    pub fn new(
        original: &'a Original,
        target: &'a Target,
        terms: &'a Terms,
        losses: Vec<Loss>,
    ) -> Self {
        Self { original, target, terms, losses, large: Semaphore::new(LARGE_AT_ONCE) }
    }

    /// `log` is its owner's, if that has commits of it. After damage the target has only its marker.
    pub async fn convert(
        &self,
        name: &DatabaseName,
        log: Option<&Log>,
    ) -> Result<Converted, Stopped> {
        self.target.mark(name).await?;
        let (mut record, layout) = self.original.database(name).await?;
        let logged = match log {
            Some(log) => log.records(&self.original.inspector.store, &record).await?,
            None => Vec::new(),
        };
        let _turn = if is_large(&record, &logged) { self.large.acquire().await.ok() } else { None };
        let (checkpointed, wakes) = (record.txid, record.wakes);
        self.release(&mut record, layout, logged).await?;
        // These two are held against terms' records, and the new fleet has none.
        (record.serial, record.wakes, record.has_marker) = (0, 0, true);

        let key = keys::database(name);
        let mut digest = Digest::new(record.page_count);
        (record.pages.iter().try_for_each(|(number, page)| digest.add_packed(*number, page)))
            .and_then(|()| digest.add_blocks(&record.idempotency_records))
            .map_err(Damaged::at(&key))?;
        for layer in &mut record.layers {
            *layer = self.copy_layer(name, layer, layout, &mut digest).await?;
        }
        if !digest.has_every_page() {
            return Err(Damaged::at(&key)(Damage::Malformed).into());
        }
        let mut dice = self.target.dice_for(name);
        record.give_life(&mut dice);
        self.spill(&mut record, Secret::drawn(dice)).await?;
        self.target.create(&key, record.encode()).await?;
        self.compare(&record, &digest).await?;

        let is_counted = record.exists_with(record.page_count) && !name.is_internal();
        Ok(Converted {
            size_bytes: is_counted.then_some(u64::from(record.page_count) * PAGE_BYTES as u64),
            commits_from_log: record.txid.0 - checkpointed.0,
            idempotency_records: digest.idempotency_records,
            wakes,
        })
    }

    /// Does to a record that has an owner what a sweep would: takes in its commits, in a new epoch.
    async fn release(
        &self,
        record: &mut DatabaseRecord,
        layout: Layout,
        logged: Vec<LogRecord>,
    ) -> Result<(), Damaged> {
        let Some(owner) = record.owner else { return Ok(()) };
        if self.terms.get(owner)?.superseded.includes(record) {
            return Err(Damaged::at(&keys::database(&record.name))(Damage::Older));
        }
        check_losses(&self.losses, record)?;
        let (reader, packs) = (&self.original.inspector, keys::packs(owner));
        let following = reader.recovery_logs.following(
            Reading::of_a_command(&reader.store, WHY),
            owner,
            record,
            logged,
        );
        let stored = following.await.map_err(|unreadable| match unreadable {
            Unreadable::Damaged(damaged) => damaged,
            Unreadable::Stale => Damaged::at(&packs)(Damage::Changing),
        })?;
        let commits = stored.into_iter().map(|commit| v1::commit(&commit, layout));
        let commits = commits.collect::<Result<Vec<_>, _>>().map_err(Damaged::at(&packs))?;
        replay(&reader.tasks, record, &commits).await.map_err(Damaged::at(&packs))?;
        record.owner = None;
        ownership::begin_epoch(record);
        Ok(())
    }

    /// Streams a layer's pages across behind its converted head, and returns its new reference.
    async fn copy_layer(
        &self,
        name: &DatabaseName,
        layer: &LayerRef,
        layout: Layout,
        digest: &mut Digest,
    ) -> Result<LayerRef, Stopped> {
        let (store, key) = (&self.original.inspector.store, keys::layer(name, layer.id));
        let decode = |it: &Bytes| LayerHead::convert(layer, it, layout).map_err(Damaged::at(&key));
        let LayerHead { reference, index, blocks, bytes } =
            store.read_layer(WHY, name, layer, 0..layer.head_bytes(), decode).await?;
        digest.add_blocks(&blocks).map_err(Damaged::at(&key))?;
        drop(blocks);

        let in_original = |offset: u64| offset - reference.head_bytes() + layer.head_bytes();
        let read = async |first: usize| {
            let positions = first..index.page_count().min(first + PAGES_PER_READ);
            let span = index.place(positions.clone());
            let check = |bytes: &Bytes| {
                let page = |position| -> Result<(PageNo, PackedPage), Damaged> {
                    let place = index.place(position..position + 1);
                    let [start, end] =
                        [place.start, place.end].map(|it| (it - span.start) as usize);
                    let key = || keys::layer_at(name, layer, in_original(place.start));
                    (bytes.get(start..end).ok_or(Damage::Malformed))
                        .and_then(|page| index.verify(position, bytes.slice_ref(page)))
                        .map(|page| (index.page_at(position), page))
                        .map_err(|damage| Damaged { key: key(), damage })
                };
                Ok((bytes.clone(), positions.clone().map(page).collect::<Result<Vec<_>, _>>()?))
            };
            let place = in_original(span.start)..in_original(span.end);
            store.read_layer(WHY, name, layer, place, check).await
        };
        let firsts = (0..index.page_count()).step_by(PAGES_PER_READ);
        let stretches = stream::iter(firsts).map(&read).buffered(TRANSFERS_AT_ONCE).map(|read| {
            let (bytes, pages) = read?;
            let added =
                pages.iter().try_for_each(|(number, page)| digest.add_packed(*number, page));
            added.map(|()| bytes).map_err(Damaged::at(&key))
        });
        let parts = in_parts(stream::iter([Ok(bytes.into())]).chain(stretches));
        let writes = parts
            .zip(stream::iter(reference.parts()))
            .map(async |(bytes, part)| self.target.create(&keys::part(name, part), bytes?).await);
        writes.buffer_unordered(TRANSFERS_AT_ONCE).try_collect::<()>().await?;
        Ok(reference)
    }

    /// Moves most of a record that is too large for one object to a new layer.
    async fn spill(&self, record: &mut DatabaseRecord, secret: Secret) -> Result<(), Stopped> {
        if let Some(layer) = record.spill_if_oversized(LayerId::drawn(record.epoch, 0), secret) {
            for (part, bytes) in layer.parts() {
                self.target.create(&keys::part(&record.name, part), bytes).await?;
            }
        }
        Ok(())
    }

    async fn compare(&self, written: &DatabaseRecord, digest: &Digest) -> Result<(), Stopped> {
        let (reader, name) = (&self.target.inspector, &written.name);
        let differs = |Damaged { key, .. }| Stopped::TargetDiffers(key);
        if let Some(state) = reader.state(name).await.map_err(differs)?
            && state.record == *written
            && Digest::of_stored(reader, &state).await.map_err(differs)? == *digest
        {
            return Ok(());
        }
        Err(Stopped::TargetDiffers(keys::database(name)))
    }
}

fn is_large(record: &DatabaseRecord, logged: &[LogRecord]) -> bool {
    let commits = logged.iter().map(|it| it.overflow().map_or(it.plain_bytes(), |_| LARGE_BYTES));
    let replies = record.layers.iter().map(|layer| layer.idempotency_bytes as usize);
    record.page_count as usize * PAGE_BYTES + commits.chain(replies).sum::<usize>() >= LARGE_BYTES
}

/// The same bytes, in pieces of [`PART_BYTES`] and a shorter last one.
fn in_parts(
    pieces: impl Stream<Item = Result<Bytes, Damaged>>,
) -> impl Stream<Item = Result<Bytes, Damaged>> {
    stream::try_unfold(
        (Box::pin(pieces.fuse()), BytesMut::new()),
        async |(mut pieces, mut held)| {
            while held.len() < PART_BYTES as usize
                && let Some(piece) = pieces.try_next().await?
            {
                held.extend_from_slice(&piece);
            }
            let part = held.split_to(held.len().min(PART_BYTES as usize)).freeze();
            Ok((!part.is_empty()).then_some((part, (pieces, held))))
        },
    )
}

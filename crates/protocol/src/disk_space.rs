//! Which layers have room in a node's cache file, and where.
//!
//! The file is cut into *slots* of one size, and each layer lies in them like a sparse file. A layer that
//! no open database uses stays until its room is wanted, the longest unused first. One that is in use gives
//! way only to a layer that is read at least twice as often for its size (hyperbolic caching). So when
//! the active data outgrows the disk, the most useful part stays there, and nothing takes turns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Instant;

/// A layer wastes half of this, and one page in twenty lies in two slots.
const SLOT_BYTES: u64 = 32 << 10;
const ONE_READ: Duration = Duration::from_millis(10);
const HALF_LIFE: Duration = Duration::from_secs(60);
/// Layers that are about equally useful must not push each other out.
const ADVANTAGE: f64 = 2.0;
/// How many layers are looked at for each that is evicted.
const SAMPLE: usize = 16;
/// Each takes a few hundred bytes of memory.
const MAX_UNUSED: usize = 100_000;

/// A new layer has its database's latest pages, and the next merge will read it. So it counts as
/// read this often, or as often as the layers that it lies on or replaces.
const READS_OF_A_NEW_LAYER: f64 = 8.0;
/// It gets room whatever it is worth, if it takes at most one part in this many of the file.
const NEW_LAYER_PARTS: u64 = 8;

/// The upper half is a hash of a database's name, and the lower of all that its record says of the layer.
pub type LayerKey = u128;

pub struct DiskSpace {
    slots: u32,
    /// Slots from here on have never been used. The lowest free slot is taken, so the file stays short.
    end: u32,
    free: BTreeSet<u32>,
    layers: FxHashMap<LayerKey, Entry>,
    /// Those that have slots and users. Keys are hashes, so any stretch of them is a random sample.
    in_use: BTreeSet<LayerKey>,
    last_sampled: LayerKey,
    /// Those that have slots and no user, by when the last one left.
    unused: BTreeSet<(Instant, LayerKey)>,
    unused_slots: usize,
}

#[derive(Default)]
struct Entry {
    users: u32,
    /// It keeps its slots while a write to them is under way, which could otherwise land in another layer.
    writers: u32,
    /// By their rank in the layer.
    slots: BTreeMap<u32, u32>,
    /// Which of its chunks have been written.
    chunks: Vec<bool>,
    /// An earlier process wrote them, and may have put something else there since it said so.
    is_inherited: bool,
    layer_bytes: u64,
    /// Its reads, each of which fades with [`HALF_LIFE`], as of `since`.
    reads: f64,
    since: Instant,
}

/// What a later process needs to know of a layer.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    key: LayerKey,
    slots: Vec<(u32, u32)>,
    chunks: Vec<bool>,
}

impl Entry {
    fn reads_at(&self, now: Instant) -> f64 {
        self.reads * (-(now - self.since).div_duration_f64(HALF_LIFE)).exp2()
    }

    fn worth(&self, now: Instant) -> f64 {
        self.reads_at(now) / self.layer_bytes.max(SLOT_BYTES) as f64
    }

    /// Where these bytes of the layer are in the file.
    fn runs(&self, place: Range<u64>) -> Option<Vec<Range<u64>>> {
        let mut runs: Vec<Range<u64>> = Vec::new();
        for rank in ranks(&place) {
            let (first, slot) = (u64::from(rank) * SLOT_BYTES, *self.slots.get(&rank)?);
            let [start, end] = [place.start.max(first), place.end.min(first + SLOT_BYTES)]
                .map(|offset| u64::from(slot) * SLOT_BYTES + offset - first);
            match runs.last_mut() {
                Some(run) if run.end == start => run.end = end,
                _ => runs.push(start..end),
            }
        }
        Some(runs)
    }
}

fn slots_in(bytes: u64) -> u32 {
    (bytes / SLOT_BYTES).try_into().unwrap_or(u32::MAX)
}

fn ranks(place: &Range<u64>) -> Range<u32> {
    (place.start / SLOT_BYTES) as u32..place.end.div_ceil(SLOT_BYTES) as u32
}

/// Apart from [`Self::listing`], a method that takes a key is for a layer that has been [opened](Self::open) and not closed since.
impl DiskSpace {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            slots: slots_in(capacity_bytes),
            end: 0,
            free: BTreeSet::new(),
            layers: FxHashMap::default(),
            in_use: BTreeSet::new(),
            last_sampled: 0,
            unused: BTreeSet::new(),
            unused_slots: 0,
        }
    }

    pub fn capacity_bytes(&self) -> u64 {
        u64::from(self.slots) * SLOT_BYTES
    }

    pub fn file_bytes(&self) -> u64 {
        u64::from(self.end) * SLOT_BYTES
    }

    /// The file never shrinks, so a lower capacity only stops its growth.
    pub fn set_capacity(&mut self, bytes: u64) {
        self.slots = slots_in(bytes).max(self.end);
    }

    /// The layers that have room, in the order in which they should lose it after a restart.
    pub fn keys(&self) -> Vec<LayerKey> {
        self.unused.iter().map(|&(_, key)| key).chain(self.in_use.iter().copied()).collect()
    }

    /// `None` if it has gone meanwhile.
    pub fn listing(&self, key: LayerKey) -> Option<Listing> {
        let Entry { slots, chunks, .. } = self.layers.get(&key)?;
        Some(Listing { key, slots: slots.clone().into_iter().collect(), chunks: chunks.clone() })
    }

    /// Takes over what an earlier process left in the first `most_bytes` of the file, unless this one has
    /// begun to write. Listings are taken one by one, so two may claim a slot.
    pub fn inherit(&mut self, listings: Vec<Listing>, most_bytes: u64) {
        if self.end > 0 {
            return;
        }
        let mut taken = BTreeSet::new();
        for (order, Listing { key, slots, chunks }) in (0..).zip(listings) {
            let slots = BTreeMap::from_iter(slots);
            let wanted = BTreeSet::from_iter(slots.values().copied());
            let fits = wanted.last().is_some_and(|&last| last < slots_in(most_bytes));
            let is_sound = wanted.len() == slots.len() && wanted.is_disjoint(&taken);
            if fits && is_sound && !self.layers.contains_key(&key) {
                let since = Instant::from_origin(Duration::from_nanos(order));
                taken.extend(wanted);
                self.unused.insert((since, key));
                self.unused_slots += slots.len();
                let entry = Entry { slots, chunks, is_inherited: true, since, ..Entry::default() };
                self.layers.insert(key, entry);
            }
        }
        self.end = taken.last().map_or(0, |last| last + 1);
        self.slots = self.slots.max(self.end);
        self.free = (0..self.end).filter(|slot| !taken.contains(slot)).collect();
    }

    pub fn used_bytes(&self) -> u64 {
        (u64::from(self.end) - self.free.len() as u64) * SLOT_BYTES
    }

    /// The room that can be had without taking any from an open database.
    pub fn spare_bytes(&self) -> u64 {
        (self.free_slots() + self.unused_slots) as u64 * SLOT_BYTES
    }

    /// Adds a user.
    pub fn open(&mut self, key: LayerKey) {
        let entry = self.layers.entry(key).or_default();
        entry.users += 1;
        if entry.users == 1 && self.unused.remove(&(entry.since, key)) {
            self.unused_slots -= entry.slots.len();
            self.in_use.insert(key);
        }
    }

    /// Takes a user away. A layer that `is_obsolete` goes with its last one.
    pub fn close(&mut self, key: LayerKey, is_obsolete: bool, now: Instant) {
        self.count_reads(key, 0.0, now);
        let entry = self.layers.get_mut(&key).expect("it is open");
        entry.users -= 1;
        if entry.users > 0 {
            return;
        }
        self.in_use.remove(&key);
        self.unused.insert((entry.since, key));
        self.unused_slots += entry.slots.len();
        if is_obsolete || entry.slots.is_empty() {
            self.evict(key);
        } else if self.unused.len() > MAX_UNUSED {
            self.evict(self.unused.first().expect("there are many").1);
        }
    }

    /// For a page that memory did not have, whether or not the disk has it. Pages that are read in
    /// quick succession, as a scan's are, would come from the bucket together, and count as one.
    pub fn count_page(&mut self, key: LayerKey, now: Instant) {
        let reads = (now - self.entry(key).since).div_duration_f64(ONE_READ).min(1.0);
        self.count_reads(key, reads, now);
    }

    /// Adds to its claim on the room.
    pub fn count_reads(&mut self, key: LayerKey, reads: f64, now: Instant) {
        let entry = self.entry(key);
        (entry.reads, entry.since) = (entry.reads_at(now) + reads, now);
    }

    /// For a layer that this node has made, and is about to write. A busy database replaces its layers
    /// every few seconds, and would stop each time if the new one had to earn its room by misses.
    pub fn welcome(&mut self, key: LayerKey, layer_bytes: u64, now: Instant) {
        let lower_half = LayerKey::from(u64::MAX);
        let older = self.in_use.range(key & !lower_half..=key | lower_half);
        let reads: f64 = older.map(|older| self.layers[older].reads_at(now)).sum();
        self.count_reads(key, reads.max(READS_OF_A_NEW_LAYER), now);
        if layer_bytes <= self.capacity_bytes() / NEW_LAYER_PARTS {
            self.make_room(ranks(&(0..layer_bytes)).len(), f64::INFINITY, key, now);
        }
    }

    /// Whether each chunk has been written. Those past the end have not.
    pub fn chunks(&self, key: LayerKey) -> &[bool] {
        &self.layers[&key].chunks
    }

    /// Where the file has these bytes of the layer, which are within `chunk`.
    pub fn locate(
        &self,
        key: LayerKey,
        chunk: usize,
        place: Range<u64>,
    ) -> Option<Vec<Range<u64>>> {
        let entry = &self.layers[&key];
        entry.chunks.get(chunk)?.then(|| entry.runs(place))?
    }

    /// Sets room aside for these bytes of a layer of `layer_bytes`, if they deserve it, and returns where.
    /// It is kept until [`Self::end_write`].
    pub fn begin_write(
        &mut self,
        key: LayerKey,
        place: Range<u64>,
        layer_bytes: u64,
        now: Instant,
    ) -> Option<Vec<Range<u64>>> {
        let entry = self.entry(key);
        entry.layer_bytes = layer_bytes;
        let wanted = Vec::from_iter(ranks(&place).filter(|rank| !entry.slots.contains_key(rank)));
        let worth = entry.worth(now);
        if entry.slots.len() + wanted.len() > self.slots as usize {
            return None;
        }
        self.make_room(wanted.len(), worth / ADVANTAGE, key, now)?;
        for rank in wanted {
            let slot = self.free.pop_first().unwrap_or(self.end);
            self.end = self.end.max(slot + 1);
            self.entry(key).slots.insert(rank, slot);
        }
        self.in_use.insert(key);
        let entry = self.entry(key);
        entry.writers += 1;
        entry.runs(place)
    }

    pub fn end_write(&mut self, key: LayerKey) {
        self.entry(key).writers -= 1;
    }

    /// A chunk is not what it should be. Returns whether that is the disk's fault.
    pub fn handle_wrong(&mut self, key: LayerKey, chunk: usize) -> bool {
        self.set_written(key, chunk, false);
        let entry = self.entry(key);
        let is_outdated = std::mem::take(&mut entry.is_inherited);
        if is_outdated {
            entry.chunks.clear();
        }
        !is_outdated
    }

    /// Between [`Self::begin_write`] and [`Self::end_write`].
    pub fn set_written(&mut self, key: LayerKey, chunk: usize, is_written: bool) {
        let chunks = &mut self.entry(key).chunks;
        chunks.resize(chunks.len().max(chunk + 1), false);
        chunks[chunk] = is_written;
    }

    fn entry(&mut self, key: LayerKey) -> &mut Entry {
        self.layers.get_mut(&key).expect("it is open")
    }

    fn free_slots(&self) -> usize {
        (self.slots - self.end) as usize + self.free.len()
    }

    /// Frees so many slots for the layer `key`, at the cost of no layer that is worth `limit`.
    fn make_room(&mut self, slots: usize, limit: f64, key: LayerKey, now: Instant) -> Option<()> {
        while self.free_slots() < slots {
            let longest_unused = self.unused.first().map(|&(_, key)| key);
            let victim = longest_unused.or_else(|| self.worth_less(limit, key, now))?;
            self.evict(victim);
        }
        Some(())
    }

    /// The least useful of a sample of the layers in use, if it is worth less than `limit`.
    fn worth_less(&mut self, limit: f64, apart_from: LayerKey, now: Instant) -> Option<LayerKey> {
        let (later, earlier) = (self.last_sampled.., ..self.last_sampled);
        let sample = self.in_use.range(later).chain(self.in_use.range(earlier)).take(SAMPLE);
        let worths = sample.inspect(|&&key| self.last_sampled = key).filter_map(|&key| {
            let entry = &self.layers[&key];
            (key != apart_from && entry.writers == 0).then(|| (entry.worth(now), key))
        });
        let (worth, key) = worths.min_by(|a, b| a.0.total_cmp(&b.0))?;
        (worth < limit).then_some(key)
    }

    fn evict(&mut self, key: LayerKey) {
        let entry = self.layers.get_mut(&key).expect("it is listed");
        let slots = std::mem::take(&mut entry.slots);
        (entry.chunks, entry.is_inherited) = (Vec::new(), false);
        self.in_use.remove(&key);
        if self.unused.remove(&(entry.since, key)) {
            self.unused_slots -= slots.len();
            self.layers.remove(&key);
        }
        self.free.extend(slots.into_values());
    }
}

#[cfg(test)]
mod tests;

//! Everything random about one database.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use roost_format::PAGE_BYTES;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::text;
use crate::history::{DatabaseId, RequestNo};
use crate::workload::{Group, Workload};

pub const ACCOUNTS: usize = 8;

/// The schema, the ledger, the accounts, the events and their index each have a root page.
const EMPTY_PAGES: usize = 5;

/// The shortest body of a seeded event.
const MIN_BODY_BYTES: usize = 100;

#[derive(Clone, Copy)]
pub struct Recipe<'a> {
    key: u64,
    group: &'a Group,
    seeded: bool,
}

/// A row of `events`. Its body follows from these two numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    pub stamp: u32,
    pub bytes: u32,
}

pub struct Transfer {
    pub from: usize,
    pub to: usize,
    pub amount: i64,
}

/// Keeps the random numbers of one purpose apart from those of another.
enum Purpose {
    Seeding,
    Event,
    Choice,
}

impl<'a> Recipe<'a> {
    pub fn new(workload: &'a Workload, id: DatabaseId) -> Self {
        let group = &workload.groups[usize::from(id.group)];
        let place = u64::from(id.group) << 32 | u64::from(id.number);
        let key = xxh3_64_with_seed(&place.to_le_bytes(), workload.seed);
        Self { key, group, seeded: id.number < group.stored }
    }

    pub fn is_seeded(&self) -> bool {
        self.seeded
    }

    /// Where the hash chain starts, so that one database's state is never taken for another's.
    pub fn first_chain(&self) -> u32 {
        (self.key >> 33) as u32
    }

    /// The events that fill the database to its size at the start.
    pub fn seeded_events(&self) -> Vec<Event> {
        if !self.seeded {
            return Vec::new();
        }
        let mut rng = self.rng(Purpose::Seeding, 0);
        let size = self.group.size_kb.at(rng.sample(StandardNormal)) * 1024.0;
        let pages = (size / PAGE_BYTES as f64).round() as usize;
        let mut filling = Filling::default();
        let mut events = Vec::new();
        loop {
            let room = pages.saturating_sub(filling.pages()) * PAGE_BYTES + filling.leaf_room();
            if room < MIN_BODY_BYTES {
                return events;
            }
            let mut event = self.draw_event(&mut rng);
            event.bytes = event.bytes.min(room as u32);
            filling.add(event);
            events.push(event);
        }
    }

    /// The event that a request writes.
    pub fn event(&self, request: RequestNo) -> Event {
        self.draw_event(&mut self.rng(Purpose::Event, request))
    }

    /// Picks the old event that a request reads or updates, modulo the number of events.
    pub fn choice(&self, request: RequestNo) -> u32 {
        self.rng(Purpose::Choice, request).random()
    }

    pub fn transfer(&self, request: RequestNo) -> Transfer {
        let mut rng = self.rng(Purpose::Choice, request);
        let from = rng.random_range(0..ACCOUNTS);
        let to = (from + rng.random_range(1..ACCOUNTS)) % ACCOUNTS;
        Transfer { from, to, amount: rng.random_range(1..=1_000) }
    }

    pub fn body(&self, event: Event) -> String {
        text::generate(self.key ^ u64::from(event.stamp), event.bytes as usize)
    }

    fn draw_event(&self, rng: &mut Xoshiro256PlusPlus) -> Event {
        let bytes = self.group.payload_bytes.at(rng.sample(StandardNormal));
        Event { stamp: rng.random(), bytes: bytes as u32 }
    }

    fn rng(&self, purpose: Purpose, request: RequestNo) -> Xoshiro256PlusPlus {
        let place = (purpose as u64) << 32 | u64::from(request);
        Xoshiro256PlusPlus::seed_from_u64(xxh3_64_with_seed(&place.to_le_bytes(), self.key))
    }
}

/// Stored beside each body, so that whoever reads one can tell that it is whole.
pub fn checksum(stamp: u32, body: &str) -> u32 {
    xxh3_64(body.as_bytes()) as u32 ^ stamp
}

/// Predicts the pages that appended events take, by the rules of SQLite's file format. It lets the
/// checker know a seeded database's events without building its database.
#[derive(Default)]
struct Filling {
    events: usize,
    /// Full leaves and overflow pages.
    added_pages: usize,
    leaf_used: usize,
}

impl Filling {
    const LEAF_BYTES: usize = PAGE_BYTES - 8;
    const OVERFLOW_BYTES: usize = PAGE_BYTES - 4;
    /// How much of a long row stays in its leaf.
    const MAX_LOCAL: usize = PAGE_BYTES - 35;
    const MIN_LOCAL: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
    /// A row's columns besides the body; its cell's header and pointer; its entry in the index.
    const COLUMNS_BYTES: usize = 18;
    const CELL_BYTES: usize = 8;
    const INDEX_BYTES: usize = 11;

    fn add(&mut self, event: Event) {
        let row = event.bytes as usize + Self::COLUMNS_BYTES;
        let mut local = row;
        if row > Self::MAX_LOCAL {
            local = Self::MIN_LOCAL + (row - Self::MIN_LOCAL) % Self::OVERFLOW_BYTES;
            if local > Self::MAX_LOCAL {
                local = Self::MIN_LOCAL;
            }
        }
        self.events += 1;
        self.added_pages += (row - local).div_ceil(Self::OVERFLOW_BYTES);
        if self.leaf_used + local + Self::CELL_BYTES > Self::LEAF_BYTES {
            self.added_pages += 1;
            self.leaf_used = 0;
        }
        self.leaf_used += local + Self::CELL_BYTES;
    }

    fn pages(&self) -> usize {
        EMPTY_PAGES + self.added_pages + self.events * Self::INDEX_BYTES / PAGE_BYTES
    }

    /// The longest body that the last leaf still has room for.
    fn leaf_room(&self) -> usize {
        Self::LEAF_BYTES.saturating_sub(self.leaf_used + Self::COLUMNS_BYTES + Self::CELL_BYTES)
    }
}

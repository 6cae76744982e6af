//! What scans have sent for ahead of their reads.
//!
//! Only a few may read ahead at once, which bounds the memory for it. Nobody waits for one of those
//! turns: a scan that has none reads a chunk at a time, and asks again at the next. A turn can be
//! [taken away](roost_protocol::scan::preempted), with all that was read in it. So a request that keeps
//! one while it computes, or waits for the writer's turn, holds up nobody.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use parking_lot::Mutex;
use roost_format::Tenant;
use roost_protocol::scan::{Spot, TurnHolder, preempted};

use super::image::Image;
use super::layer::Span;
use crate::request::Damaged;
use crate::world::{Instant, Runtime};

const SCANS_AT_ONCE: usize = 8;
/// One read ahead is of this many chunks, which is at most a megabyte.
const STRETCH_CHUNKS: usize = 4;
const MAX_STRETCHES: usize = 16;

/// Dropping its last copy ends the fetch.
type Fetch = Shared<RemoteHandle<Result<Span, Damaged>>>;

/// A node's turns at reading ahead.
#[derive(Default)]
pub(super) struct ScanTurns(Mutex<Turns>);

#[derive(Default)]
struct Turns {
    held: Vec<Turn>,
    issued: u64,
}

struct Turn {
    id: u64,
    tenant: Tenant,
    began: Instant,
    /// `None` while its scan waits for a page.
    idle_since: Option<Instant>,
    /// The least recently wanted first. In the node's cache they would evict each other unread.
    stretches: VecDeque<Stretch>,
}

struct Stretch {
    layer: usize,
    number: usize,
    fetch: Fetch,
}

impl Turns {
    fn get(&mut self, id: Option<u64>) -> Option<&mut Turn> {
        self.held.iter_mut().find(|turn| Some(turn.id) == id)
    }

    fn try_take(&mut self, tenant: &Tenant, now: Instant) -> Option<u64> {
        if self.held.len() == SCANS_AT_ONCE {
            let holders = self.held.iter().map(|turn| TurnHolder {
                tenant: &turn.tenant,
                held: now - turn.began,
                idle: now - turn.idle_since.unwrap_or(now),
            });
            let index = preempted(&Vec::from_iter(holders), tenant)?;
            self.held.swap_remove(index);
        }
        self.issued += 1;
        let (id, tenant, stretches) = (self.issued, tenant.clone(), VecDeque::new());
        self.held.push(Turn { id, tenant, began: now, idle_since: None, stretches });
        Some(id)
    }
}

/// One request's part in that.
pub(super) struct ReadAhead {
    image: Arc<Image>,
    /// The last that it was given, which may have been taken away since.
    turn: Option<u64>,
}

impl ReadAhead {
    pub fn new(image: &Arc<Image>) -> Self {
        Self { image: image.clone(), turn: None }
    }

    pub fn set_waiting(&self, is_waiting: bool) {
        let now = || self.image.storage.tasks.now();
        self.with_turn(|turn| turn.idle_since = (!is_waiting).then(now));
    }

    pub fn send_for(&mut self, layer: usize, chunks: Range<usize>) {
        let source = self.image.layers[layer].clone();
        for number in chunks.start / STRETCH_CHUNKS..chunks.end.div_ceil(STRETCH_CHUNKS) {
            let first = number * STRETCH_CHUNKS;
            if self.wanted_again(layer, number).is_none()
                && let Some(missing) = source.missing_for_now(first..first + STRETCH_CHUNKS)
                && self.try_for_turn(&source.account.tenant)
            {
                let (work, fetch) = source.clone().fetch_ahead(missing).remote_handle();
                self.image.storage.tasks.spawn(Runtime::Requests, work);
                self.with_turn(|Turn { stretches, .. }| {
                    if stretches.len() == MAX_STRETCHES {
                        stretches.pop_front();
                    }
                    stretches.push_back(Stretch { layer, number, fetch: fetch.shared() });
                });
            }
        }
    }

    /// The fetch that brings this page, if one was sent for.
    pub fn span_with(&self, spot: Spot) -> Option<Fetch> {
        self.wanted_again(spot.layer, spot.chunk() / STRETCH_CHUNKS)
    }

    fn wanted_again(&self, layer: usize, number: usize) -> Option<Fetch> {
        self.with_turn(|Turn { stretches, .. }| {
            let is_it = |stretch: &Stretch| (stretch.layer, stretch.number) == (layer, number);
            let stretch = stretches.remove(stretches.iter().rposition(is_it)?)?;
            let fetch = stretch.fetch.clone();
            stretches.push_back(stretch);
            Some(fetch)
        })?
    }

    fn try_for_turn(&mut self, tenant: &Tenant) -> bool {
        let storage = &self.image.storage;
        let mut turns = storage.scan_turns.0.lock();
        if turns.get(self.turn).is_none() {
            self.turn = turns.try_take(tenant, storage.tasks.now());
        }
        self.turn.is_some()
    }

    fn with_turn<T>(&self, work: impl FnOnce(&mut Turn) -> T) -> Option<T> {
        self.turn?;
        self.image.storage.scan_turns.0.lock().get(self.turn).map(work)
    }
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        if let Some(id) = self.turn {
            self.image.storage.scan_turns.0.lock().held.retain(|turn| turn.id != id);
        }
    }
}

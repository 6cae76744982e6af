//! Lets requests at the threads no faster than those get through them.
//!
//! The threads' own queue is served in order, and holds everything: the replies that are ready, the
//! pings, the news that a client has gone. A backlog must not stand in that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use roost_protocol::overload::{MARKER_EVERY, Overload};

use super::Places;
use crate::runtime::tasks::Tasks;
use crate::world::Runtime;

/// A line's places come back in this many parts.
const PARTS: usize = 4;

/// The two move at one pace, so a fleet that is behind sends no more calls than it runs.
pub(crate) struct Lines {
    pub to_send: Line,
    pub to_run: Line,
    overload: Mutex<Overload>,
    /// A copy, so that an answer takes no lock.
    is_overloaded: AtomicBool,
}

/// Lets some requests pass for each round that the threads make of their queue.
pub(crate) struct Line {
    places: Arc<Places>,
    part: usize,
    passed: AtomicUsize,
}

impl Lines {
    pub fn new(requests_per_round: usize) -> Self {
        Self {
            to_send: Line::new(requests_per_round),
            to_run: Line::new(requests_per_round),
            overload: Mutex::default(),
            is_overloaded: AtomicBool::new(false),
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded.load(Ordering::Relaxed)
    }
}

impl Line {
    fn new(places: usize) -> Self {
        let part = places.div_ceil(PARTS);
        Self { places: Arc::new(Places::new(places)), part, passed: AtomicUsize::new(0) }
    }

    /// `tasks` must be the node's and not a term's, or places would be lost with it.
    pub async fn pass(&self, tasks: &Tasks) {
        self.places.take(tasks).await.keep();
        if (self.passed.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(self.part) {
            let (places, part, owned) = (self.places.clone(), self.part, tasks.clone());
            tasks.spawn(Runtime::Log, async move {
                after_a_round(&owned, move |tasks| places.add(part, tasks));
            });
        }
    }
}

/// Measures the threads' queue, from a thread that requests cannot hold up.
pub(crate) async fn send_markers(lines: Arc<Lines>, tasks: Tasks) {
    let Lines { to_send, to_run, overload, is_overloaded } = &*lines;
    loop {
        tasks.sleep(MARKER_EVERY).await;
        let now = tasks.now();
        let in_line = to_send.places.longest_wait(now).max(to_run.places.longest_wait(now));
        let mut overload = overload.lock();
        if overload.handle_tick(now, in_line.unwrap_or_default()) {
            let marked = lines.clone();
            after_a_round(&tasks, move |_| marked.overload.lock().handle_marker_out());
        }
        is_overloaded.store(overload.is_overloaded(), Ordering::Relaxed);
    }
}

/// Call it from another runtime. A runtime may keep tasks from other threads and its own in different
/// queues, and this goes through both.
fn after_a_round(tasks: &Tasks, then: impl FnOnce(&Tasks) + Send + 'static) {
    let owned = tasks.clone();
    tasks.spawn(Runtime::Requests, async move {
        owned.yield_now().await;
        then(&owned);
    });
}

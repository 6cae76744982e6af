//! Makes requests wait for their turn in a [`Budget`].

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roost_protocol::budget::{Budget, Priority};

use crate::runtime::tasks::Tasks;

pub(crate) struct Pacer {
    budget: Mutex<Budget>,
    lines: [Line; Priority::COUNT],
    /// Claims that wait elsewhere, and will join the line here next.
    expected_claims: AtomicUsize,
    tasks: Tasks,
}

/// Those who wait at one priority.
#[derive(Default)]
struct Line {
    /// Newcomers pass through this one at a time, so whoever skips it has few ahead.
    back: tokio::sync::Mutex<()>,
    /// Only its holder asks the budget.
    front: tokio::sync::Mutex<()>,
    length: AtomicUsize,
}

struct InLine<'a>(&'a Line);

impl Line {
    fn join(&self) -> InLine<'_> {
        self.length.fetch_add(1, Ordering::Relaxed);
        InLine(self)
    }
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        self.0.length.fetch_sub(1, Ordering::Relaxed);
    }
}

/// What never waits joins no line, or the log could stand behind a thread that is busy.
fn may_wait(priority: Priority) -> bool {
    !matches!(priority, Priority::Now | Priority::Segment)
}

impl Pacer {
    pub fn new(fleet_per_s: f64, tasks: Tasks) -> Self {
        let budget = Mutex::new(Budget::new(fleet_per_s, tasks.now()));
        Self { budget, lines: Default::default(), expected_claims: AtomicUsize::new(0), tasks }
    }

    pub async fn spend(&self, priority: Priority, requests: usize) {
        let line = &self.lines[priority as usize];
        let _place =
            if may_wait(priority) { Some((line.join(), line.back.lock().await)) } else { None };
        self.spend_ahead(priority, requests).await;
    }

    /// For a request that has stood in line once, or that follows from one that has.
    pub async fn spend_ahead(&self, priority: Priority, requests: usize) {
        let line = &self.lines[priority as usize];
        let _first = if may_wait(priority) { Some(line.front.lock().await) } else { None };
        if priority == Priority::Claim {
            let claims = self.claims_waiting() + self.expected_claims.load(Ordering::Relaxed);
            self.budget.lock().set_claims_waiting(claims);
        }
        loop {
            let spent = self.budget.lock().spend(priority, requests as f64, self.tasks.now());
            match spent {
                Ok(()) => return,
                Err(wait) => self.tasks.sleep(wait).await,
            }
        }
    }

    pub fn expect_claims(&self, claims: usize) {
        self.expected_claims.store(claims, Ordering::Relaxed);
    }

    pub fn claims_waiting(&self) -> usize {
        self.lines[Priority::Claim as usize].length.load(Ordering::Relaxed)
    }

    pub fn full_share(&self) -> f64 {
        self.budget.lock().full_share()
    }

    pub fn share_among(&self, open: usize, being_sealed: usize) {
        let mut budget = self.budget.lock();
        // In a restart, the terms that are being sealed stand for nodes that are about to join.
        budget.set_nodes(open.max(being_sealed));
        if being_sealed > 0 {
            budget.handle_failover(being_sealed, self.tasks.now());
        }
    }

    pub fn share(&self) -> f64 {
        self.budget.lock().share()
    }

    pub fn segment_gap(&self) -> Duration {
        self.budget.lock().segment_gap(self.tasks.now())
    }

    pub fn handle_throttled(&self, priority: Priority) {
        let mut budget = self.budget.lock();
        budget.handle_throttled(self.tasks.now());
        if priority == Priority::Claim {
            budget.handle_claim_refused();
        }
    }

    pub fn is_throttled(&self) -> bool {
        self.budget.lock().is_throttled(self.tasks.now())
    }
}

//! Makes requests wait for their turn in a [`Budget`].

use std::time::Duration;

use parking_lot::Mutex;
use roost_protocol::budget::{Budget, Priority};

use crate::tasks::Tasks;

pub(crate) struct Pacer {
    budget: Mutex<Budget>,
    /// A line for each priority. Only the first in a line asks the budget.
    lines: [tokio::sync::Mutex<()>; Priority::COUNT],
    tasks: Tasks,
}

impl Pacer {
    pub fn new(fleet_per_s: f64, tasks: Tasks) -> Self {
        let budget = Mutex::new(Budget::new(fleet_per_s, tasks.now()));
        Self { budget, lines: Default::default(), tasks }
    }

    pub async fn spend(&self, priority: Priority, requests: usize) {
        // What never waits joins no line, or the log could stand behind a thread that is busy.
        let _first = match priority {
            Priority::Now | Priority::Segment => None,
            _ => Some(self.lines[priority as usize].lock().await),
        };
        loop {
            let spent = self.budget.lock().spend(priority, requests as f64, self.tasks.now());
            match spent {
                Ok(()) => return,
                Err(wait) => self.tasks.sleep(wait).await,
            }
        }
    }

    pub fn share_among(&self, nodes: usize) {
        self.budget.lock().set_nodes(nodes);
    }

    pub fn share(&self) -> f64 {
        self.budget.lock().share()
    }

    pub fn segment_gap(&self) -> Duration {
        self.budget.lock().segment_gap(self.tasks.now())
    }

    pub fn handle_throttled(&self) {
        self.budget.lock().handle_throttled(self.tasks.now());
    }

    pub fn is_throttled(&self) -> bool {
        self.budget.lock().is_throttled(self.tasks.now())
    }
}

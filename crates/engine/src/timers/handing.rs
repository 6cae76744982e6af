//! Choosing what a worker is given.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_breaks::broken;
use roost_format::{DatabaseName, Fence, GrantId, Handed, Handout, LeaseName, Timers};
use roost_protocol::leases::LeaseTable;
use roost_protocol::timers::{Now, again_ms, has_room, runs};
use serde::{Deserialize, Serialize};

use super::table::{Table, WholeRow};
use crate::state::Shared;
use crate::vfs::SqliteError;

/// Once the payloads of one reply come to this, the rest are left for the next.
const PAYLOADS_BYTES: usize = 1 << 20;

/// As a worker gets it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timer {
    pub db: DatabaseName,
    pub name: Box<str>,
    /// It is no row, but a lease that has lapsed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lease: bool,
    pub due_ms: i64,
    pub payload: serde_json::Value,
    pub attempt: u32,
    pub fence: String,
}

pub struct Handing<'a> {
    pub shared: &'a Shared,
    pub leases: &'a LeaseTable,
    pub now: Now,
    pub limit: usize,
    pub ttl: Duration,
    /// It is changed as things are given.
    pub timers: &'a mut Timers,
    pub given: Vec<Timer>,
}

impl Handing<'_> {
    pub fn give_runs(&mut self) {
        let due = runs(self.timers, self.leases, self.now).filter(|it| it.0 <= self.now.ms);
        for fence in Vec::from_iter(due.take(self.limit).map(|it| it.1.clone())) {
            // The reply tells of the lapse, so that must be logged.
            self.leases.tell(fence.name.as_str().as_bytes(), self.now.steady);
            let (of, due_ms) = (Handed::Lease(fence.grant), self.now.ms as i64);
            self.give(fence.name.as_str().into(), of, due_ms, serde_json::Value::Null);
        }
    }

    /// Those that have been due the longest come first.
    pub fn give_rows(&mut self, table: &Table<'_>) -> Result<(), SqliteError> {
        let now_ms = self.now.ms.min(self.shared.engine.env.wall_clock().as_millis() as u64);
        let now_ms = now_ms + if broken!(ATimerComesEarly) { 5000 } else { 0 };
        // A row that has lost its handout is the earliest again, and would keep later ones out for ever.
        let was_full = !has_room(self.timers);
        let order = if was_full { "random()" } else { "due_ms" };
        let order = format!("WHERE due_ms <= {now_ms} ORDER BY {order}");
        let fresh = table.first(&order, self.limit, &names_of_rows(self.timers))?;
        let fresh = fresh.into_iter().filter(|row| row.due_ms <= now_ms as i64);
        let again = self
            .timers
            .handouts
            .iter()
            .filter(|it| it.is_of_a_row() && again_ms(it) <= self.now.ms);
        let again = again.map(|it| (again_ms(it) as i64, it.name.clone()));
        let mut due = Vec::from_iter(again.chain(fresh.map(|row| (row.due_ms, row.name))));
        due.sort();
        table.with_finder(|find| {
            let mut bytes = 0;
            for (_, name) in due {
                if self.given.len() >= self.limit || bytes >= PAYLOADS_BYTES {
                    break;
                }
                if self.place_of(&name, true).is_none() && !self.make_room(was_full) {
                    continue;
                }
                if let Some(WholeRow { row, hash, payload_bytes, payload }) = find(&name)? {
                    bytes += payload_bytes;
                    self.give(name, Handed::Row(hash), row.due_ms, payload);
                }
            }
            Ok(())
        })
    }

    /// A row whose handout is dropped counts its attempts from 1 again.
    fn make_room(&mut self, may_drop: bool) -> bool {
        while !has_room(self.timers) {
            let is_over = |it: &Handout| it.is_of_a_row() && it.until_ms <= self.now.ms;
            match self.timers.handouts.iter().position(is_over).filter(|_| may_drop) {
                Some(place) => drop(self.timers.handouts.remove(place)),
                None => return false,
            }
        }
        true
    }

    fn place_of(&self, name: &str, is_a_row: bool) -> Option<usize> {
        self.timers
            .handouts
            .iter()
            .rposition(|it| *it.name == *name && it.is_of_a_row() == is_a_row)
    }

    fn give(&mut self, name: Box<str>, of: Handed, due_ms: i64, payload: serde_json::Value) {
        let lease = matches!(of, Handed::Lease(_));
        let last =
            self.place_of(&name, !lease).map(|place| match broken!(AHandoutKeepsTheLastFence) {
                true => self.timers.handouts[place].clone(),
                false => self.timers.handouts.remove(place),
            });
        let attempt = last.map_or(0, |it| it.attempt).saturating_add(1);
        let halves = [(); 2].map(|()| self.shared.engine.env.random().to_le_bytes());
        let grant = GrantId(halves.as_flattened().try_into().expect("16 bytes"));
        let until_ms = self.now.ms + self.ttl.as_millis() as u64;
        self.timers.handouts.push(Handout { name: name.clone(), of, grant, attempt, until_ms });
        let fence = Fence { name: LeaseName::of_timers().clone(), grant }.to_string();
        let db = self.shared.name.clone();
        self.given.push(Timer { db, name, lease, due_ms, payload, attempt, fence });
    }
}

/// Of those that have a handout.
pub fn names_of_rows(timers: &Timers) -> BTreeSet<&str> {
    timers.handouts.iter().filter(|it| it.is_of_a_row()).map(|it| &*it.name).collect()
}

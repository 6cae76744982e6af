//! Placement by load: when a node passes databases on, which ones, and to whom.
//!
//! Each node decides for its own databases, since only it knows what they cost. Once its threads
//! have been busy, its memory full or its log [slow](lag) for a few seconds, it asks its peers how they are, and [chooses](choice)
//! some assignments. It publishes them by a compare-and-swap on the fleet's one [`PlacementRecord`].
//!
//! **No herding.** The swap puts all decisions in one order, and each rests on answers from peers that
//! knew of every earlier one. A node that has just been given work makes no offer until that shows in
//! its load. So two busy nodes never fill the same room.
//!
//! **No flapping.** A move must leave its target less busy than its source was, by a margin, so no
//! steady load can justify the move back. A unit that has moved then stays for a while, whatever
//! the load does. It is given up only after a long time in which it made no difference.

mod choice;
mod lag;
mod load;
mod review;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_format::{Assignment, PlacementRecord, Unit};

use self::choice::{Room, Stock};
pub use self::lag::Passed;
use self::lag::Usual;
use self::load::Window;
pub use self::load::{Load, Loads, Pool, Reading, Used};
use self::review::{Review, is_ours, review};
use crate::Instant;
use crate::placement::Placement;
use crate::scheduler::tuning::placement::{
    ASSIGNMENT_UNNEEDED, BUSY, MAX_ASSIGNMENTS, SETTLING, STANDING_READINGS, STAY,
};

pub const READ_EVERY: Duration = Duration::from_secs(1);

/// The fleet as this node sees it.
#[derive(Clone, Copy)]
pub struct Outlook<'a> {
    pub record: &'a PlacementRecord,
    /// With the record's assignments.
    pub placement: &'a Placement,
    /// This node's index in it.
    pub us: usize,
}

/// A peer's answer to a survey.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    pub node: usize,
    /// Of the latest record that it knows.
    pub revision: u64,
    pub loads: Loads,
    /// See [`Balancer::wait`].
    pub wait: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct Balancer {
    /// Oldest first.
    readings: VecDeque<Reading>,
    /// Over those. Every ping asks for it.
    loads: Option<Loads>,
    assignments: BTreeMap<Unit, Watched>,
    /// Of the record that `assignments` are from.
    revision: u64,
    /// Until then the readings show a load that is about to change, or that will not last.
    unsettled_until: Instant,
    /// Until then the link counts as full.
    full_until: Instant,
    /// It lagged at the latest survey, and its log has been slow ever since.
    has_lagged: bool,
    /// At the latest reading.
    was_settled: bool,
    last_survey: Instant,
}

#[derive(Debug)]
struct Watched {
    revision: u64,
    /// Whether its node is in the fleet.
    has_node: bool,
    /// When either of those last changed.
    changed: Instant,
    /// The last time at which it was not known to be needless.
    needed: Instant,
}

impl Balancer {
    /// Call it every [`READ_EVERY`]. Says whether to survey the peers and then [`decide`](Self::decide).
    pub fn handle_reading(&mut self, reading: Reading, outlook: Outlook<'_>) -> bool {
        let now = reading.at;
        if reading.is_link_full {
            self.full_until = now + SETTLING;
        }
        self.readings.push_back(reading);
        if self.readings.len() > STANDING_READINGS + 1 {
            self.readings.pop_front();
        }
        self.loads = self.windows().map(|windows| windows.map(|window| window.load()));
        self.watch_assignments(now, outlook);
        let since_survey = now - self.last_survey;
        let has_some_to_review =
            || outlook.record.assignments.iter().any(|assignment| is_ours(assignment, outlook));
        // Peers settle after the same events, but each by its own readings. One more lets them all offer.
        let is_settled = self.is_settled(now);
        let is_due = std::mem::replace(&mut self.was_settled, is_settled)
            && is_settled
            && (Pool::ALL.into_iter().any(|pool| self.is_busy(pool)) && since_survey >= SETTLING
                || since_survey >= STAY && has_some_to_review());
        let is_slow = self.standing_wait(now).is_some();
        self.has_lagged &= is_slow;
        let is_due = is_due || is_slow && since_survey >= SETTLING;
        if is_due {
            self.last_survey = now;
        }
        is_due
    }

    /// A database has been handed to this node, or a node has come or gone.
    pub fn handle_upheaval(&mut self, now: Instant) {
        self.unsettled_until = now + SETTLING;
    }

    /// Over the last few readings.
    pub fn loads(&self) -> Option<Loads> {
        self.loads
    }

    /// How long its commits have waited for its log over those, on average.
    pub fn wait(&self) -> Option<Duration> {
        self.readings.back()?.passed.mean_since(self.readings.front()?.passed, 1)
    }

    /// What to tell a peer that looks for room, if the latest record has `revision`.
    pub fn offer(&self, now: Instant, revision: u64) -> Option<Loads> {
        self.loads().filter(|_| self.is_settled(now) && revision == self.revision)
    }

    /// The record's next version, if it should change. `waits` are those of all peers that answered.
    pub fn decide(
        &mut self,
        now: Instant,
        outlook: Outlook<'_>,
        offers: &[Offer],
        waits: &[Duration],
    ) -> Option<PlacementRecord> {
        // The record may have changed during the survey.
        self.watch_assignments(now, outlook);
        let usual = Usual::of(waits);
        let is_of_use = |offer: &&Offer| {
            offer.revision == outlook.record.revision && usual.part_to_keep(offer.wait).is_none()
        };
        let current = || offers.iter().filter(is_of_use);
        // Twice in a row, since a bucket can be slow for one caller for a few seconds.
        let part_to_keep = usual.part_to_keep(self.standing_wait(now));
        let has_lagged = std::mem::replace(&mut self.has_lagged, part_to_keep.is_some());
        let part_to_keep = part_to_keep.filter(|_| has_lagged);
        let awaited =
            self.assignments.iter().filter(|(_, it)| !it.has_node && now - it.changed < STAY);
        let guests: Vec<_> = awaited.map(|(unit, _)| unit).collect();
        let windows = self.windows().filter(|_| self.is_settled(now) || part_to_keep.is_some())?;
        let mut pools =
            windows.map(|it| (Stock::take(&it, outlook, &guests), Room::new(current(), it.pool)));

        let may_move =
            |unit: &Unit| self.assignments.get(unit).is_none_or(|it| now - it.changed >= STAY);
        let is_assigned = |unit: &Unit| self.assignments.contains_key(unit);
        let mut moves = part_to_keep
            .map_or(Vec::new(), |part| choice::lighten(&mut pools, part, may_move, is_assigned));
        // One pool at a time, since a move changes the load of all.
        for (pool, (stock, room)) in Pool::ALL.into_iter().zip(&mut pools) {
            if moves.is_empty() && self.is_settled(now) && self.is_busy(pool) {
                moves = choice::relieve(stock, room, may_move);
            }
        }
        let mut assignments = outlook.record.assignments.clone();
        if moves.is_empty() && self.is_settled(now) {
            moves = self.give_up_the_needless(now, outlook, &mut pools, &mut assignments);
        }

        let revision = outlook.record.revision + 1;
        for (unit, node) in moves {
            assert_ne!(node, outlook.us, "a node makes no offer to itself");
            assignments.retain(|assignment| assignment.unit != unit);
            if assignments.len() < MAX_ASSIGNMENTS {
                let node = outlook.placement.name_of(node).to_owned();
                assignments.push(Assignment { unit, node, revision });
            }
        }
        (assignments != outlook.record.assignments).then(|| PlacementRecord {
            revision,
            assignments,
            seats: outlook.record.seats.clone(),
        })
    }

    /// Returns the shards that are to go back. That is a move like any other, so that they do not all
    /// crowd into the same room. Their first home later drops its assignments to itself.
    fn give_up_the_needless(
        &mut self,
        now: Instant,
        outlook: Outlook<'_>,
        pools: &mut [(Stock, Room)],
        assignments: &mut Vec<Assignment>,
    ) -> Vec<(Unit, usize)> {
        let mut going_back = Vec::new();
        assignments.retain(|assignment @ Assignment { unit, .. }| {
            let watched = self.assignments.get_mut(unit).expect("all are watched");
            let is_overdue = now - watched.needed >= ASSIGNMENT_UNNEEDED;
            match is_ours(assignment, outlook).then(|| review(assignment, outlook, pools)) {
                None | Some(Review::Needed) => watched.needed = now,
                Some(Review::Needless) if is_overdue => return false,
                Some(Review::CouldGoBack(node)) if is_overdue => {
                    pools
                        .iter_mut()
                        .for_each(|(stock, room)| room.fill(node, stock.cores_of(unit)));
                    going_back.push((unit.clone(), node));
                }
                Some(_) => {}
            }
            true
        });
        going_back
    }

    fn watch_assignments(&mut self, now: Instant, outlook: Outlook<'_>) {
        let mut before = std::mem::take(&mut self.assignments);
        self.revision = outlook.record.revision;
        for Assignment { unit, node, revision } in &outlook.record.assignments {
            let node = outlook.placement.index_of(node);
            let (revision, has_node) = (*revision, node.is_some());
            let unchanged =
                before.remove(unit).filter(|it| (it.revision, it.has_node) == (revision, has_node));
            if unchanged.is_none() && node == Some(outlook.us) {
                self.handle_upheaval(now);
            }
            let watched =
                unchanged.unwrap_or(Watched { revision, has_node, changed: now, needed: now });
            self.assignments.insert(unit.clone(), watched);
        }
    }

    fn windows(&self) -> Option<[Window<'_>; 3]> {
        let (first, last) = (self.readings.front()?, self.readings.get(STANDING_READINGS)?);
        Some(Pool::ALL.map(|pool| Window { first, last, pool }))
    }

    fn is_settled(&self, now: Instant) -> bool {
        now >= self.unsettled_until.max(self.full_until) && self.windows().is_some()
    }

    /// `None` unless the log has been slow throughout the readings, with no upheaval to explain it.
    fn standing_wait(&self, now: Instant) -> Option<Duration> {
        self.windows().filter(|_| now >= self.unsettled_until)?;
        lag::standing_wait(self.intervals())
    }

    fn intervals(&self) -> impl Iterator<Item = (&Reading, &Reading)> {
        self.readings.iter().zip(self.readings.iter().skip(1))
    }

    /// In every interval, so that one burst or one pause of the process does not count.
    fn is_busy(&self, pool: Pool) -> bool {
        self.intervals()
            .all(|(first, last)| Window { first, last, pool }.load().utilization() >= BUSY)
    }
}

//! Placement by load: when a node passes databases on, which ones, and to whom.
//!
//! Each node decides for its own databases, since only it knows what they cost. Once its request threads
//! have been busy for a few seconds it asks its peers how busy theirs are, and [chooses](choice) some
//! assignments. It publishes them by a compare-and-swap on the fleet's one [`PlacementRecord`].
//!
//! **No herding.** The swap puts all decisions in one order, and each rests on answers from peers that
//! knew of every earlier one. A node that has just been given work makes no offer until that shows in
//! its load. So two busy nodes never fill the same room.
//!
//! **No flapping.** A move must leave its target less busy than its source was, by a margin, so no
//! steady load can justify the move back. A unit that has moved then stays for a while, whatever
//! the load does. It is given up only after a long time in which it made no difference.

mod choice;
mod load;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_format::{Assignment, PlacementRecord, Unit};

use self::choice::{Room, Stock};
use self::load::Window;
pub use self::load::{Load, Reading, Used};
use crate::Instant;
use crate::placement::Placement;
use crate::scheduler::tuning::placement::{
    ASSIGNMENT_UNNEEDED, BUSY, MAX_ASSIGNMENTS, REVIEW_EVERY, SETTLING, STANDING_READINGS, STAY,
    SURVEY_EVERY,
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
    pub load: Load,
}

#[derive(Debug, Default)]
pub struct Balancer {
    /// Oldest first.
    readings: VecDeque<Reading>,
    assignments: BTreeMap<Unit, Watched>,
    /// Of the record that `assignments` are from.
    revision: u64,
    /// Until then the readings show a load that is about to change, or that will not last.
    unsettled_until: Instant,
    /// At the latest reading.
    was_settled: bool,
    last_survey: Instant,
}

#[derive(Debug)]
struct Watched {
    /// The assignment's revision, and whether its node is in the fleet.
    state: (u64, bool),
    changed: Instant,
    /// The last time at which it was not known to be needless.
    needed: Instant,
}

impl Balancer {
    /// Call it every [`READ_EVERY`]. Says whether to survey the peers and then [`decide`](Self::decide).
    pub fn handle_reading(&mut self, reading: Reading, outlook: Outlook<'_>) -> bool {
        let now = reading.at;
        self.readings.push_back(reading);
        if self.readings.len() > STANDING_READINGS + 1 {
            self.readings.pop_front();
        }
        self.watch_assignments(now, outlook);
        let since_survey = now - self.last_survey;
        let has_some_to_review =
            || outlook.record.assignments.iter().any(|assignment| is_ours(assignment, outlook));
        // Peers settle after the same events, but each by its own readings. One more lets them all offer.
        let is_settled = self.is_settled(now);
        let is_due = std::mem::replace(&mut self.was_settled, is_settled)
            && is_settled
            && (self.is_busy() && since_survey >= SURVEY_EVERY
                || since_survey >= REVIEW_EVERY && has_some_to_review());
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
    pub fn load(&self) -> Option<Load> {
        self.window().map(|window| window.load())
    }

    /// What to tell a peer that looks for room, if the latest record has `revision`.
    pub fn offer(&self, now: Instant, revision: u64) -> Option<Load> {
        self.load().filter(|_| self.is_settled(now) && revision == self.revision)
    }

    /// The record's next version, if it should change.
    pub fn decide(
        &mut self,
        now: Instant,
        outlook: Outlook<'_>,
        offers: &[Offer],
    ) -> Option<PlacementRecord> {
        // The record may have changed during the survey.
        self.watch_assignments(now, outlook);
        let stock = Stock::take(&self.window().filter(|_| self.is_settled(now))?, outlook);
        let offers = offers.iter().filter(|offer| offer.revision == outlook.record.revision);
        let mut room = Room::new(offers);
        let may_move =
            |unit: &Unit| self.assignments.get(unit).is_none_or(|it| now - it.changed >= STAY);
        let mut moves =
            if self.is_busy() { choice::relieve(&stock, &mut room, may_move) } else { Vec::new() };

        let mut assignments = outlook.record.assignments.clone();
        let may_return = moves.is_empty();
        assignments.retain(|assignment| {
            let watched = self.assignments.get_mut(&assignment.unit).expect("all are watched");
            let is_overdue = now - watched.needed >= ASSIGNMENT_UNNEEDED && may_return;
            match review(assignment, outlook, &stock, &room) {
                Review::Needed => watched.needed = now,
                Review::Needless if is_overdue => return false,
                Review::CouldGoBack(node) if is_overdue => {
                    room.fill(node, stock.cores_of(&assignment.unit));
                    moves.push((assignment.unit.clone(), node));
                }
                Review::Needless | Review::CouldGoBack(_) | Review::Unknown => {}
            }
            true
        });

        let revision = outlook.record.revision + 1;
        for (unit, node) in moves {
            assert_ne!(node, outlook.us, "a node makes no offer to itself");
            assignments.retain(|assignment| assignment.unit != unit);
            if assignments.len() < MAX_ASSIGNMENTS {
                let node = outlook.placement.name_of(node).to_owned();
                assignments.push(Assignment { unit, node, revision });
            }
        }
        (assignments != outlook.record.assignments)
            .then_some(PlacementRecord { revision, assignments })
    }

    fn watch_assignments(&mut self, now: Instant, outlook: Outlook<'_>) {
        let mut before = std::mem::take(&mut self.assignments);
        self.revision = outlook.record.revision;
        for Assignment { unit, node, revision } in &outlook.record.assignments {
            let node = outlook.placement.index_of(node);
            let state = (*revision, node.is_some());
            let unchanged = before.remove(unit).filter(|watched| watched.state == state);
            if unchanged.is_none() && node == Some(outlook.us) {
                self.handle_upheaval(now);
            }
            let watched = unchanged.unwrap_or(Watched { state, changed: now, needed: now });
            self.assignments.insert(unit.clone(), watched);
        }
    }

    fn window(&self) -> Option<Window<'_>> {
        Some(Window { first: self.readings.front()?, last: self.readings.get(STANDING_READINGS)? })
    }

    fn is_settled(&self, now: Instant) -> bool {
        now >= self.unsettled_until && self.window().is_some()
    }

    /// In every interval, so that one burst or one pause of the process does not count.
    fn is_busy(&self) -> bool {
        let mut intervals = self.readings.iter().zip(self.readings.iter().skip(1));
        intervals.all(|(first, last)| Window { first, last }.load().utilization() >= BUSY)
    }
}

enum Review {
    Needed,
    /// Dropping it would move no load to speak of.
    Needless,
    /// It is a shard, and the node that it hashes to has room for it.
    CouldGoBack(usize),
    /// That node made no offer.
    Unknown,
}

/// An assignment is reviewed by its node. While that is away, the fleet's first node stands in.
fn is_ours(assignment: &Assignment, outlook: Outlook<'_>) -> bool {
    outlook.placement.index_of(&assignment.node).unwrap_or(0) == outlook.us
}

fn review(assignment: &Assignment, outlook: Outlook<'_>, stock: &Stock, room: &Room) -> Review {
    let Outlook { placement, us, .. } = outlook;
    match &assignment.unit {
        _ if !is_ours(assignment, outlook) => Review::Needed,
        _ if placement.index_of(&assignment.node).is_none() => Review::Needless,
        unit @ Unit::Database(_) if stock.cores_of(unit) > 0.0 => Review::Needed,
        Unit::Database(_) => Review::Needless,
        unit @ Unit::Shard { of, .. } => match placement.index_of(of).filter(|&of| of != us) {
            None => Review::Needless,
            Some(of) => match room.would_stay_calm(of, stock.cores_of(unit)) {
                Some(true) => Review::CouldGoBack(of),
                Some(false) => Review::Needed,
                None => Review::Unknown,
            },
        },
    }
}

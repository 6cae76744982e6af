//! Which of a group's databases are active, for one lane.
//!
//! A group has `active` *seats*. The rank of a seat fixes its share of the load, and databases come
//! and go on it. The old occupant keeps its seat until the newcomer's wake is done, so a slow wake
//! does not lower the load.

use std::collections::VecDeque;

use rand::Rng;
use rand::seq::SliceRandom;

use super::Part;
use crate::workload::Group;

/// Lane `lane` of the `lanes` that send `part`.
#[derive(Clone, Copy)]
pub struct Share {
    pub part: Part,
    pub lane: usize,
    pub lanes: usize,
}

impl Share {
    /// Deals ranks out in turn, first to parts and then to their lanes, so that machines need not
    /// have the same number of threads. `skew` keeps tiny groups from all starting at one lane.
    fn has(self, rank: u32, skew: usize) -> bool {
        let place = rank as usize + skew;
        place % self.part.count == self.part.index
            && place / self.part.count % self.lanes == self.lane
    }

    pub fn fraction(self) -> f64 {
        1.0 / (self.part.count * self.lanes) as f64
    }
}

/// An index into one lane's seats.
pub type Seat = usize;

pub struct Roster {
    /// In random order, so that the busiest seats are not the first to be filled and emptied.
    ranks: Vec<u32>,
    occupants: Vec<Option<u32>>,
    /// The longest unused is first.
    sleepers: VecDeque<u32>,
    stored: u32,
    active: u32,
    created: u32,
    /// Seats that warm-up has begun to fill.
    opened: usize,
    /// The seat whose occupant has been active the longest.
    next_to_go: Seat,
}

impl Roster {
    /// Database `n` belongs to the lane that has rank `n % active`, be it stored or new.
    pub fn new(group: &Group, group_index: usize, share: Share, rng: &mut impl Rng) -> Self {
        let is_ours = |number: &u32| share.has(number % group.active, group_index);
        let mut ranks: Vec<u32> = (0..group.active).filter(is_ours).collect();
        ranks.shuffle(rng);
        Self {
            occupants: vec![None; ranks.len()],
            ranks,
            sleepers: (group.active..group.stored).filter(is_ours).collect(),
            stored: group.stored,
            active: group.active,
            created: 0,
            opened: 0,
            next_to_go: 0,
        }
    }

    pub fn ranks(&self) -> &[u32] {
        &self.ranks
    }

    pub fn opened(&self) -> usize {
        self.opened
    }

    pub fn occupant(&self, seat: Seat) -> Option<u32> {
        self.occupants[seat]
    }

    /// The next seat that warm-up fills, and its first database.
    pub fn open_seat(&mut self) -> (Seat, u32) {
        self.opened += 1;
        (self.opened - 1, self.ranks[self.opened - 1])
    }

    /// The longest-unused sleeper, and the seat it will get.
    pub fn wake(&mut self) -> Option<(Seat, u32)> {
        let sleeper = self.sleepers.pop_front()?;
        Some((self.oldest_seat(), sleeper))
    }

    /// A number that no database has had, and the seat it will get.
    pub fn create(&mut self) -> (Seat, u32) {
        let seats = self.ranks.len() as u32;
        let round = self.stored.div_ceil(self.active) + self.created / seats;
        let number = round * self.active + self.ranks[(self.created % seats) as usize];
        self.created += 1;
        (self.oldest_seat(), number)
    }

    pub fn sit(&mut self, seat: Seat, number: u32) {
        self.sleepers.extend(self.occupants[seat].replace(number));
    }

    fn oldest_seat(&mut self) -> Seat {
        let seat = if self.next_to_go < self.opened { self.next_to_go } else { 0 };
        self.next_to_go = seat + 1;
        seat
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    fn agents() -> Group {
        Workload::parse(include_str!("../../../../workloads/smoke.toml")).unwrap().groups.remove(0)
    }

    #[test]
    fn every_database_belongs_to_exactly_one_lane_of_one_machine() {
        let (mut stored, mut created) = (Vec::<u32>::new(), Vec::new());
        for (part, lanes) in [("1/2", 3), ("2/2", 2)] {
            for lane in 0..lanes {
                let share = Share { part: part.parse().unwrap(), lane, lanes };
                let mut roster = Roster::new(&agents(), 1, share, &mut rand::rng());
                stored.extend(roster.ranks.iter().chain(&roster.sleepers));
                created.extend((0..100).map(|_| roster.create().1));
            }
        }
        stored.sort_unstable();
        assert_eq!(stored, Vec::<u32>::from_iter(0..300));
        created.sort_unstable();
        assert!(created[0] >= 300 && created.is_sorted_by(|a, b| a < b));
    }

    #[test]
    fn a_database_goes_quiet_once_its_successor_is_awake_and_wakes_last() {
        let share = Share { part: Part::WHOLE, lane: 0, lanes: 1 };
        let mut roster = Roster::new(&agents(), 0, share, &mut rand::rng());
        let (seat, first) = roster.open_seat();
        roster.sit(seat, first);

        assert_eq!(roster.wake(), Some((seat, 100)));
        assert_eq!(roster.occupant(seat), Some(first));
        roster.sit(seat, 100);
        assert_eq!(roster.sleepers.back(), Some(&first));
    }
}

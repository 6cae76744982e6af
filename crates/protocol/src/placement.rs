//! Which node is a database's home. Only a hint: the database's record decides who owns it.
//!
//! Names hash into ranges, and rendezvous hashing ranks the nodes for each range, so a node that
//! comes or goes moves only its own share. That spreads databases evenly, but not their load.
//! [`rebalance`](crate::rebalance) corrects it with *assignments*, each of which gives another home to
//! one heavy database, or to one *shard* of the many light ones that hash to a node.
//!
//! From format 4 on, [`seating`] adds the nodes' zones, and evens out a large fleet.

pub mod seating;

use std::sync::OnceLock;

use roost_format::{Assignment, DatabaseName, PlacementRecord, Seat, Unit};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const RANGES: u64 = 16_384;
/// For each node. Enough to even out a fleet to a few percent, and few enough to list them all.
pub const SHARDS: usize = 32;
/// Zones are avoided only while at least one node in this many is outside them. Fewer would be overwhelmed.
const LEAST_PART_OUTSIDE: usize = 4;
/// A range whose first so many choices are all away goes to the best node that is left, in whatever zone.
const CHOICES_BY_ZONE: usize = 6;

/// The homes of all names, for one list of node names. Nodes are given by their index in that list.
#[derive(Debug)]
pub struct Placement {
    /// The nodes, and after them any that are away and have seats, or shards with others. Those are still
    /// ranked, so that their ranges leave their zones, and their shards stay where they are while they restart.
    candidates: Vec<Candidate>,
    /// The index of each candidate. Every death builds a placement, so that must not search for each seat.
    indexes: FxHashMap<String, usize>,
    nodes: usize,
    databases: FxHashMap<DatabaseName, usize>,
    /// Each is worked out when it is first needed, since a fleet that is starting changes faster
    /// than all of them could be.
    ranges: Vec<OnceLock<Range>>,
}

#[derive(Debug)]
struct Candidate {
    name: String,
    seed: u64,
    handicap: u64,
    /// A hash of its zone's name, if its seat has one.
    zone: Option<u64>,
    /// The node that each of its shards is assigned to.
    shards: [Option<u16>; SHARDS],
}

#[derive(Clone, Copy, Debug)]
struct Range {
    home: u16,
    /// The candidate of whose shards it is a part.
    shard_of: u16,
    /// Its home if `home` were away.
    next: Option<u16>,
}

impl Candidate {
    fn new(name: &str) -> Self {
        let seed = xxh3_64_with_seed(name.as_bytes(), 0);
        Self { name: name.to_owned(), seed, handicap: 0, zone: None, shards: [None; SHARDS] }
    }

    fn is_outside(&self, zones: &[u64]) -> bool {
        self.zone.is_none_or(|zone| !zones.contains(&zone))
    }

    fn score(&self, range: u64) -> u64 {
        xxh3_64_with_seed(&range.to_le_bytes(), self.seed).saturating_sub(self.handicap)
    }
}

impl Placement {
    /// By hashing alone.
    pub fn new<S: AsRef<str>>(nodes: &[S]) -> Self {
        Self::of(nodes, &PlacementRecord::default())
    }

    pub fn of<S: AsRef<str>>(nodes: &[S], record: &PlacementRecord) -> Self {
        let mut placement = Self {
            candidates: nodes.iter().map(|node| Candidate::new(node.as_ref())).collect(),
            indexes: nodes.iter().map(|node| node.as_ref().to_owned()).zip(0..).collect(),
            nodes: nodes.len(),
            databases: FxHashMap::default(),
            ranges: vec![OnceLock::new(); RANGES as usize],
        };
        for Seat { node, zone, handicap } in &record.seats {
            let candidate = placement.candidate(node);
            candidate.handicap = *handicap;
            candidate.zone = zone.as_ref().map(|zone| xxh3_64_with_seed(zone.as_bytes(), 0));
        }
        record.assignments.iter().for_each(|assignment| placement.assign(assignment));
        placement
    }

    /// One that is not known is added as away.
    fn candidate(&mut self, node: &str) -> &mut Candidate {
        let index = self.indexes.get(node).copied().unwrap_or_else(|| {
            self.indexes.insert(node.to_owned(), self.candidates.len());
            self.candidates.push(Candidate::new(node));
            self.candidates.len() - 1
        });
        &mut self.candidates[index]
    }

    fn assign(&mut self, Assignment { unit, node, .. }: &Assignment) {
        let Some(home) = self.index_of(node) else { return };
        match unit {
            Unit::Database(name) => _ = self.databases.insert(name.clone(), home),
            Unit::Shard { of, number } => {
                self.candidate(of).shards[usize::from(*number) % SHARDS] = Some(home as u16);
            }
        }
    }

    /// `None` if the node is away.
    pub fn index_of(&self, node: &str) -> Option<usize> {
        self.indexes.get(node).copied().filter(|&index| index < self.nodes)
    }

    pub fn name_of(&self, node: usize) -> &str {
        &self.candidates[node].name
    }

    /// `None` only if there are no nodes.
    pub fn home(&self, name: &DatabaseName) -> Option<usize> {
        self.databases.get(name).copied().or_else(|| Some(self.range(name)?.home.into()))
    }

    /// The home that `name` would have without `node`.
    pub fn successor(&self, name: &DatabaseName, node: usize) -> Option<usize> {
        let Range { home, next, .. } = self.range(name)?;
        let by_range = [Some(home), next].into_iter().flatten().map(usize::from);
        self.databases.get(name).copied().into_iter().chain(by_range).find(|&home| home != node)
    }

    /// The home of a [range](range_of)'s names, but for those that have their own, if it were not for one node.
    pub fn home_of_range(&self, range: u16, without: Option<usize>) -> Option<usize> {
        let Range { home, next, .. } = self.numbered(u64::from(range) % RANGES)?;
        [Some(home), next].into_iter().flatten().map(usize::from).find(|&it| Some(it) != without)
    }

    /// The home that `name` would have if only some of the nodes were here.
    pub fn home_among(
        &self,
        name: &DatabaseName,
        is_here: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let usual = self.home(name).filter(|&home| is_here(home));
        usual.or_else(|| Some(self.best(range_of(name).into(), |it| is_here(it.into()))?.1.into()))
    }

    /// The shard that `name` would move with. `None` if it has a home of its own.
    pub fn shard(&self, name: &DatabaseName) -> Option<Unit> {
        let range = self.range(name).filter(|_| !self.databases.contains_key(name))?;
        let of = self.name_of(range.shard_of.into()).to_owned();
        Some(Unit::Shard { of, number: shard_number(name.spread() % RANGES) as u8 })
    }

    /// Whether its home was chosen by load.
    pub fn is_assigned(&self, name: &DatabaseName) -> bool {
        self.databases.contains_key(name)
            || self.range(name).is_some_and(|range| range.home != range.shard_of)
    }

    fn range(&self, name: &DatabaseName) -> Option<Range> {
        self.numbered(range_of(name).into())
    }

    fn numbered(&self, range: u64) -> Option<Range> {
        let work_out = || {
            let (shard_of, home) = self.best(range, |_| true).expect("there is a node");
            Range { home, shard_of, next: self.best(range, |it| it != home).map(|(_, next)| next) }
        };
        (self.nodes > 0).then(|| *self.ranges[range as usize].get_or_init(work_out))
    }

    /// The first choice that can give the range a home, and that home.
    ///
    /// Each choice is the candidate that ranks highest outside the zones of those before it, as Cassandra places
    /// replicas on racks. That order does not depend on who is away, so a node that leaves moves only its own ranges.
    fn best(&self, range: u64, counts: impl Fn(u16) -> bool) -> Option<(u16, u16)> {
        let is_here = |node: &u16| usize::from(*node) < self.nodes && counts(*node);
        let offer = |(index, candidate): (u16, &Candidate)| {
            let assigned = candidate.shards[shard_number(range)].filter(is_here);
            Some((index, assigned.or(Some(index).filter(is_here))?))
        };
        let (all, score) = (
            || (0u16..=u16::MAX).zip(&self.candidates),
            |it: &(u16, &Candidate)| it.1.score(range),
        );
        let (mut passed_over, mut avoided) = (Vec::new(), Vec::new());
        for _ in 0..CHOICES_BY_ZONE {
            let left =
                all().filter(|(index, it)| !passed_over.contains(index) && it.is_outside(&avoided));
            let Some(choice) = left.max_by_key(score) else { break };
            if let Some(offer) = offer(choice) {
                return Some(offer);
            }
            passed_over.push(choice.0);
            avoided.extend(choice.1.zone);
            let outside = |zones: &[u64]| all().filter(|(_, it)| it.is_outside(zones)).count();
            while !avoided.is_empty()
                && outside(&avoided) * LEAST_PART_OUTSIDE < self.candidates.len()
            {
                avoided.remove(0);
            }
        }
        all().filter(|&it| offer(it).is_some()).max_by_key(score).and_then(offer)
    }
}

pub fn range_of(name: &DatabaseName) -> u16 {
    (name.spread() % RANGES) as u16
}

fn shard_number(range: u64) -> usize {
    range as usize % SHARDS
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [&str; 4] = ["a", "b", "c", "d"];

    fn names() -> impl Iterator<Item = DatabaseName> {
        (0..20_000).map(|n| format!("agent-{n}").parse().unwrap())
    }

    fn home<'a>(placement: &'a Placement, name: &DatabaseName) -> &'a str {
        placement.name_of(placement.home(name).unwrap())
    }

    /// A quarter of a's shards are on b, and a few databases from anywhere on c.
    fn assignments() -> PlacementRecord {
        let shards = (0..8).map(|number| (Unit::Shard { of: "a".into(), number }, "b"));
        let units = shards.chain(names().take(20).map(|name| (Unit::Database(name), "c")));
        let assignments =
            units.map(|(unit, node)| Assignment { unit, node: node.into(), revision: 1 });
        PlacementRecord { assignments: assignments.collect(), ..PlacementRecord::default() }
    }

    #[test]
    fn a_node_that_leaves_moves_only_its_own_databases_and_to_their_successors() {
        let before = Placement::of(&NODES, &assignments());
        for (leaver, gone) in NODES.into_iter().enumerate() {
            let others: Vec<_> = NODES.into_iter().filter(|&node| node != gone).collect();
            let after = Placement::of(&others, &assignments());
            for name in names() {
                let successor = before.successor(&name, leaver).unwrap();
                assert_eq!(home(&after, &name), NODES[successor]);
                assert!([leaver, successor].contains(&before.home(&name).unwrap()));
            }
        }
    }

    #[test]
    fn an_assignment_moves_its_unit_and_nothing_else() {
        let hashed = Placement::new(&NODES);
        let assigned = Placement::of(&NODES, &assignments());
        assert!(names().take(20).all(|name| home(&assigned, &name) == "c"));
        let moved: Vec<_> = names().skip(20).filter(|name| assigned.is_assigned(name)).collect();
        assert!((1_100..1_400).contains(&moved.len()), "{}", moved.len());
        for name in names().skip(20) {
            let homes = (home(&hashed, &name), home(&assigned, &name));
            assert!(if moved.contains(&name) { homes == ("a", "b") } else { homes.0 == homes.1 });
            assert_eq!(hashed.shard(&name), assigned.shard(&name));
        }
    }

    #[test]
    fn homes_are_spread_evenly() {
        let nodes: Vec<String> = (0..10).map(|n| format!("n{n}")).collect();
        let placement = Placement::new(&nodes);
        let mut counts = [0; 10];
        names().for_each(|name| counts[placement.home(&name).unwrap()] += 1);
        assert!(counts.iter().all(|count| (1_700..2_300).contains(count)), "{counts:?}");
    }
}

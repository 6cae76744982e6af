//! Which node is a database's home. Only a hint: the database's record decides who owns it.

use std::sync::OnceLock;

use roost_format::DatabaseName;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const RANGES: u64 = 16_384;

/// The homes of all names, for one list of node names. Nodes are given by their index in that list.
///
/// Names hash into ranges, and rendezvous hashing gives each range to a node, so a node that
/// comes or goes moves only its own share.
#[derive(Debug)]
pub struct Placement {
    seeds: Vec<u64>,
    /// For each range: its home, and the node that would follow it. Each is worked out when it is
    /// first needed, since a fleet that is starting changes faster than all of them could be.
    ranges: Vec<OnceLock<[u16; 2]>>,
}

impl Placement {
    pub fn new<S: AsRef<str>>(nodes: &[S]) -> Self {
        let seeds: Vec<u64> =
            nodes.iter().map(|node| xxh3_64_with_seed(node.as_ref().as_bytes(), 0)).collect();
        Self { seeds, ranges: vec![OnceLock::new(); RANGES as usize] }
    }

    /// `None` only if there are no nodes.
    pub fn home(&self, name: &DatabaseName) -> Option<usize> {
        self.choices(name).map(|[home, _]| home)
    }

    /// Like `home`, but where each node passes on `shed(node)` 256ths of its databases to the node
    /// that would follow it, unless that one is shedding as much.
    pub fn home_with_shedding(
        &self,
        name: &DatabaseName,
        shed: impl Fn(usize) -> u8,
    ) -> Option<usize> {
        let [home, next] = self.choices(name)?;
        let ticket = (name.spread() / RANGES) as u8;
        Some(if ticket < shed(home) && ticket >= shed(next) { next } else { home })
    }

    /// The home that `name` would have without `node`.
    pub fn successor(&self, name: &DatabaseName, node: usize) -> Option<usize> {
        self.choices(name)?.into_iter().find(|&choice| choice != node)
    }

    fn choices(&self, name: &DatabaseName) -> Option<[usize; 2]> {
        self.seeds.first()?;
        let range = name.spread() % RANGES;
        Some(
            self.ranges[range as usize]
                .get_or_init(|| best_two(&self.seeds, range))
                .map(usize::from),
        )
    }
}

fn best_two(seeds: &[u64], range: u64) -> [u16; 2] {
    let mut best = [(0, 0); 2];
    for (index, &seed) in (0u16..).zip(seeds) {
        let candidate = (xxh3_64_with_seed(&range.to_le_bytes(), seed), index);
        if candidate > best[0] {
            best = [candidate, best[0]];
        } else if candidate > best[1] {
            best[1] = candidate;
        }
    }
    best.map(|(_, index)| index)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names() -> impl Iterator<Item = DatabaseName> {
        (0..20_000).map(|n| format!("agent-{n}").parse().unwrap())
    }

    #[test]
    fn a_node_that_leaves_moves_only_its_own_databases_and_to_their_successors() {
        let nodes: Vec<String> = (0..12).map(|n| format!("n{n}")).collect();
        let (before, after) = (Placement::new(&nodes), Placement::new(&nodes[..11]));
        for name in names() {
            let expected = before.successor(&name, 11);
            assert_eq!(after.home(&name), expected);
        }
    }

    #[test]
    fn a_node_that_sheds_a_quarter_keeps_the_rest_and_moves_nobody_else() {
        let placement = Placement::new(&["a", "b", "c", "d"]);
        let shedding =
            |name: &DatabaseName| placement.home_with_shedding(name, |n| [64, 0, 0, 0][n]);
        let moved: Vec<_> = names().filter(|name| shedding(name) != placement.home(name)).collect();
        assert!(moved.iter().all(|name| placement.home(name) == Some(0)));
        assert!((1_100..1_400).contains(&moved.len()), "{}", moved.len());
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

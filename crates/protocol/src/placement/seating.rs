//! The fleet's *seats*: the list of its nodes that all of them agree on, with each one's zone and handicap.
//!
//! The open terms alone cannot say which zone a dead node was in, so its seat stays for a while. And among hundreds of
//! nodes, hashing gives some 40% more ranges than the mean. A handicap lowers a node's rank for every range, so it
//! loses those that it won most narrowly, and nothing else moves.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_format::Seat;

use super::{Candidate, RANGES};
use crate::Instant;

/// Longer than a restart. Until then a node's databases stay out of its zone, whose other nodes have less to do.
const KEPT_WHILE_AWAY: Duration = Duration::from_secs(600);
/// No node keeps more ranges than the mean and this part of it. Hashing does as well among up to about 30.
const TOLERANCE: f64 = 0.1;
/// About a quarter of what costs a node one range. With none, two full nodes would pass a range back and forth.
const LEAST_RAISE: u64 = u64::MAX / RANGES / 4;
/// For each range. A handicap never pushes one further down than this.
const RANKS_KEPT: usize = 8;

/// Every node has one, so that any can become the one that publishes.
#[derive(Debug, Default)]
pub struct Seating {
    away_since: BTreeMap<String, Instant>,
}

impl Seating {
    /// The names and zones that should have seats, unless that is so already. `present` are those with open terms.
    pub fn review(
        &mut self,
        seats: &[Seat],
        present: BTreeMap<String, Option<String>>,
        now: Instant,
    ) -> Option<BTreeMap<String, Option<String>>> {
        let seated = BTreeMap::from_iter(seats.iter().map(|it| (it.node.clone(), it.zone.clone())));
        let is_away = |node: &String| seated.contains_key(node) && !present.contains_key(node);
        self.away_since.retain(|node, _| is_away(node));
        let mut wanted = seated.clone();
        wanted.retain(|node, _| {
            is_away(node)
                && now - *self.away_since.entry(node.clone()).or_insert(now) < KEPT_WHILE_AWAY
        });
        wanted.extend(present);
        (wanted != seated).then_some(wanted)
    }
}

/// Raises the fullest node's handicap until it loses a range, for as long as any is too full. That is Bertsekas's
/// auction, with handicaps for prices. There are no seats if they would make no difference.
pub fn seat(nodes: BTreeMap<String, Option<String>>) -> Vec<Seat> {
    let mut candidates = Vec::from_iter(nodes.keys().map(|node| Candidate::new(node)));
    let shortlist = |range| {
        let mut ranked = Vec::from_iter(candidates.iter().map(|it| !it.score(range)).zip(0..));
        if ranked.len() > RANKS_KEPT {
            ranked.select_nth_unstable(RANKS_KEPT);
        }
        Vec::from_iter(ranked.iter().take(RANKS_KEPT).map(|&(_, node)| node))
    };
    let shortlists: Vec<Vec<usize>> = (0..RANGES).map(shortlist).collect();
    let best = |candidates: &[Candidate], range: u64, without: Option<usize>| {
        let others = shortlists[range as usize].iter().filter(|&&node| Some(node) != without);
        others.map(|&node| (candidates[node].score(range), node)).max()
    };
    let mut held = vec![Vec::new(); candidates.len()];
    for range in 0..RANGES {
        best(&candidates, range, None).inspect(|&(_, node)| held[node].push(range));
    }

    let most = (RANGES as f64 / candidates.len() as f64 * (1.0 + TOLERANCE)).ceil() as usize;
    // It takes far fewer steps. The bound is for a list on which the auction would not end.
    for _ in 0..RANGES {
        let Some(full) = held.iter().position(|ranges| ranges.len() > most) else { break };
        let leads = held[full].iter().filter_map(|&range| {
            let (next_score, _) = best(&candidates, range, Some(full))?;
            Some(candidates[full].score(range).saturating_sub(next_score))
        });
        let Some(lead) = leads.min() else { break };
        let handicap = &mut candidates[full].handicap;
        *handicap = handicap.saturating_add(lead).saturating_add(LEAST_RAISE);
        for range in std::mem::take(&mut held[full]) {
            best(&candidates, range, None).inspect(|&(_, node)| held[node].push(range));
        }
    }

    let seats = nodes.into_iter().zip(candidates);
    let seats =
        Vec::from_iter(seats.map(|((node, zone), it)| Seat { node, zone, handicap: it.handicap }));
    let matters = |seat: &Seat| seat.handicap > 0 || seat.zone != seats[0].zone;
    if seats.iter().any(matters) { seats } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use roost_format::{DatabaseName, PlacementRecord};

    use super::*;
    use crate::placement::Placement;

    /// Node `n` is in the zone that the `n`th letter names, going round.
    fn fleet(count: usize, zones: &str) -> BTreeMap<String, Option<String>> {
        let zone = |n| zones.chars().cycle().nth(n).map(String::from);
        (0..count).map(|n| (format!("n{n}"), zone(n))).collect()
    }

    /// One name in each range.
    fn names() -> Vec<DatabaseName> {
        let mut by_range = BTreeMap::new();
        for name in (0..).map(|n| format!("agent-{n}").parse::<DatabaseName>().unwrap()) {
            by_range.insert(name.spread() % RANGES, name);
            if by_range.len() == RANGES as usize {
                break;
            }
        }
        by_range.into_values().collect()
    }

    fn record_of(nodes: &BTreeMap<String, Option<String>>) -> PlacementRecord {
        PlacementRecord { seats: seat(nodes.clone()), ..PlacementRecord::default() }
    }

    fn homes<'a>(placement: &'a Placement, names: &[DatabaseName]) -> Vec<&'a str> {
        names.iter().map(|name| placement.name_of(placement.home(name).unwrap())).collect()
    }

    /// Over the mean.
    fn fullest(homes: &[&str]) -> f64 {
        let mut counts = BTreeMap::<&str, usize>::new();
        homes.iter().for_each(|home| *counts.entry(home).or_default() += 1);
        (counts.values().max().unwrap() * counts.len()) as f64 / homes.len() as f64
    }

    #[test]
    fn handicaps_even_out_a_large_fleet_and_a_join_then_moves_little_beyond_its_share() {
        let (names, nodes, grown) = (names(), fleet(320, ""), fleet(321, ""));
        let seated =
            |it: &BTreeMap<_, _>| Placement::of(&Vec::from_iter(it.keys()), &record_of(it));
        let all = [Placement::new(&Vec::from_iter(nodes.keys())), seated(&nodes), seated(&grown)];
        let [hashed, even, joined] = all.each_ref().map(|it| homes(it, &names));
        let moved =
            |from: &[&str], to: &[&str]| from.iter().zip(to).filter(|(a, b)| a != b).count();
        let figures =
            (fullest(&hashed), fullest(&even), moved(&hashed, &even), moved(&even, &joined));
        eprintln!("{figures:?}");
        assert!(figures.0 > 1.3 && figures.1 < 1.12, "{figures:?}");
        assert!(figures.2 < names.len() / 25 && figures.3 < 3 * names.len() / 320, "{figures:?}");
    }

    #[test]
    fn a_successor_is_in_another_zone_and_the_same_whether_a_node_dies_or_its_zone() {
        let (names, nodes) = (names(), fleet(12, "abc"));
        let record = record_of(&nodes);
        let without = |is_lost: &dyn Fn(&str) -> bool| {
            Placement::of(&Vec::from_iter(nodes.keys().filter(|it| !is_lost(it))), &record)
        };
        let all = [
            without(&|_| false),
            without(&|it| it == "n0"),
            without(&|it| nodes[it] == nodes["n0"]),
        ];
        let [before, one_lost, zone_lost] = all.each_ref().map(|it| homes(it, &names));
        for (n, name) in names.iter().enumerate() {
            for placement in &all[..2] {
                let home = placement.home(name).unwrap();
                let successor = placement.name_of(placement.successor(name, home).unwrap());
                assert_ne!(nodes[successor], nodes[placement.name_of(home)]);
                assert!(
                    placement.name_of(home) != "n0"
                        || [one_lost[n], zone_lost[n]] == [successor; 2]
                );
            }
            assert!(before[n] == "n0" || before[n] == one_lost[n]);
        }
        assert!(fullest(&one_lost) < 1.12 && fullest(&zone_lost) < 1.1);
    }

    #[test]
    fn a_node_that_is_alone_in_its_zone_does_not_succeed_all_the_others() {
        let (names, nodes) = (names(), fleet(8, "aaaaaaab"));
        let after = Placement::of(&Vec::from_iter(nodes.keys().skip(1)), &record_of(&nodes));
        assert!(fullest(&homes(&after, &names)) < 1.1);
    }

    #[test]
    fn a_seat_is_kept_through_a_restart_and_given_up_after_ten_minutes() {
        let (seats, mut seating) = (seat(fleet(3, "abc")), Seating::default());
        let mut review = |present, at_s| {
            let now = Instant::from_origin(Duration::from_secs(at_s));
            seating.review(&seats, fleet(present, "abc"), now).map(|wanted| wanted.len())
        };
        let steps = [(2, 0), (3, 500), (2, 700), (2, 1200), (2, 1300), (4, 1301)];
        assert_eq!(steps.map(|(n, at)| review(n, at)), [None, None, None, None, Some(2), Some(4)]);
        assert_eq!(seat(fleet(5, "")), []);
    }
}

//! Works out when each node was in the fleet, from the members that all nodes list.
//!
//! No single node is a sound witness. One that cannot read the bucket may list itself long after it
//! was sealed, or drop a peer that is well. So a term ends when the median witness drops it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::fleet::View;
use crate::timeline::Membership;

pub struct Members<'a> {
    names: &'a [String],
    terms: BTreeMap<String, Term>,
    /// The last view of each witness.
    views: BTreeMap<usize, View>,
}

struct Term {
    node: usize,
    joined: Duration,
    /// When each witness was seen to have dropped it.
    dropped: BTreeMap<usize, Duration>,
}

impl<'a> Members<'a> {
    pub fn new(names: &'a [String]) -> Self {
        Self { names, terms: BTreeMap::new(), views: BTreeMap::new() }
    }

    pub fn hear(&mut self, witness: usize, view: View, at: Duration) {
        for member in &view.nodes {
            if let Some(node) = self.names.iter().position(|name| *name == member.name) {
                let new = Term { node, joined: at, dropped: BTreeMap::new() };
                self.terms.entry(member.term.clone()).or_insert(new).dropped.remove(&witness);
            }
        }
        // A witness that has started afresh may simply not have heard of a member yet.
        let before = self.views.remove(&witness).filter(|old| old.term.is_some());
        for member in before.filter(|old| old.term == view.term).iter().flat_map(|old| &old.nodes) {
            if let Some(term) =
                self.terms.get_mut(&member.term).filter(|_| !view.lists(&member.term))
            {
                term.dropped.insert(witness, at);
            }
        }
        self.views.insert(witness, view);
    }

    /// In the order in which they began.
    pub fn into_memberships(self) -> Vec<Membership> {
        let membership = |(id, term): (String, Term)| {
            let still_listing = self.views.values().filter(|view| view.lists(&id)).count();
            let mut drops: Vec<Duration> = term.dropped.into_values().collect();
            drops.sort();
            let median = (drops.len() + still_listing).saturating_sub(1) / 2;
            Membership { node: term.node, joined: term.joined, left: drops.get(median).copied() }
        };
        let mut memberships: Vec<_> = self.terms.into_iter().map(membership).collect();
        memberships.sort_by_key(|membership| membership.joined);
        memberships
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// A term's name begins with its node's.
    fn view(own: &str, terms: &[&str]) -> View {
        let nodes: Vec<_> = terms.iter().map(|t| json!({ "name": &t[..1], "term": t })).collect();
        let view = json!({ "term": own, "nodes": nodes, "terms_lost": 0 });
        serde_json::from_value(view).unwrap()
    }

    /// All of a, b, c and d list each other at 0 s. When did a's term end, given what followed?
    fn end_of_a(views: &[(u64, &str, &[&str])]) -> Option<u64> {
        let (names, all) = (["a", "b", "c", "d"].map(String::from), ["a1", "b1", "c1", "d1"]);
        let mut members = Members::new(&names);
        for &(at_s, own, terms) in all.map(|own| (0, own, &all[..])).iter().chain(views) {
            let witness = names.iter().position(|name| own.starts_with(name)).unwrap();
            members.hear(witness, view(own, terms), Duration::from_secs(at_s));
        }
        members.into_memberships()[0].left.map(|left| left.as_secs())
    }

    const OTHERS: &[&str] = &["b1", "c1", "d1"];

    #[test]
    fn a_term_ends_when_its_peers_drop_it_whatever_it_thinks_itself() {
        assert_eq!(end_of_a(&[(5, "b1", OTHERS), (6, "c1", OTHERS), (60, "d1", OTHERS)]), Some(6));
    }

    #[test]
    fn one_confused_witness_neither_ends_a_term_nor_dates_its_end() {
        assert_eq!(end_of_a(&[(5, "b1", OTHERS)]), None);
        assert_eq!(
            end_of_a(&[(5, "b1", OTHERS), (90, "c1", OTHERS), (91, "d1", OTHERS)]),
            Some(90)
        );
    }

    #[test]
    fn newcomers_that_have_yet_to_hear_of_a_term_do_not_end_it() {
        assert_eq!(end_of_a(&[(5, "b2", &["b2"]), (6, "c2", &["c2"])]), None);
    }
}

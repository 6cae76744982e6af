//! Works out when each node was in the fleet, from the members that all nodes list.
//!
//! A node is no witness of its own absence: one that cannot read the bucket may think itself a
//! member long after its peers have taken its databases.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::fleet::View;
use crate::timeline::Membership;

pub struct Members<'a> {
    names: &'a [String],
    by_term: BTreeMap<String, Membership>,
    /// The last view of each node.
    views: BTreeMap<usize, View>,
}

impl<'a> Members<'a> {
    pub fn new(names: &'a [String]) -> Self {
        Self { names, by_term: BTreeMap::new(), views: BTreeMap::new() }
    }

    pub fn hear(&mut self, witness: usize, view: View, at: Duration) {
        for member in &view.nodes {
            if let Some(node) = self.names.iter().position(|name| *name == member.name)
                && !self.by_term.contains_key(&member.term)
            {
                self.by_term
                    .insert(member.term.clone(), Membership { node, joined: at, left: None });
            }
        }
        // A witness that has started afresh may simply not have heard of a member yet.
        let before = self.views.remove(&witness).filter(|old| old.term.is_some());
        for member in before.filter(|old| old.term == view.term).iter().flat_map(|old| &old.nodes) {
            if view.nodes.iter().all(|listed| listed.term != member.term)
                && let Some(membership) = self.by_term.get_mut(&member.term)
            {
                membership.left.get_or_insert(at);
            }
        }
        self.views.insert(witness, view);
    }

    /// In the order in which they began.
    pub fn into_memberships(self) -> Vec<Membership> {
        let mut memberships: Vec<_> = self.by_term.into_values().collect();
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
        let view = json!({ "term": own, "nodes": nodes, "terms_lost": 0, "shed": 0 });
        serde_json::from_value(view).unwrap()
    }

    #[test]
    fn a_term_ends_when_a_peer_drops_it_and_not_when_a_newcomer_has_yet_to_hear_of_it() {
        let names = ["a", "b"].map(String::from);
        let mut members = Members::new(&names);
        for (at_s, witness, view) in [
            (1, 0, view("a1", &["a1", "b1"])),
            (2, 1, view("b1", &["a1", "b1"])),
            (3, 0, view("a1", &["a1"])),
            (4, 1, view("b1", &["a1", "b1"])),
            (5, 1, view("b2", &["b2"])),
        ] {
            members.hear(witness, view, Duration::from_secs(at_s));
        }
        let in_seconds = |m: Membership| (m.node, m.joined.as_secs(), m.left.map(|t| t.as_secs()));
        let seen: Vec<_> = members.into_memberships().into_iter().map(in_seconds).collect();
        assert_eq!(seen, [(0, 1, None), (1, 1, Some(3)), (1, 5, None)]);
    }
}

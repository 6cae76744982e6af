//! Where routed clients send their first attempts: the rules of the Python client's `direct=True`.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::history::{DatabaseId, NodeNo, Time};
use crate::wire::{Route, Tag};

/// A node that has failed an attempt is reached through the others for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(60);

/// What one lane has learnt from `Roost-Route` headers. It uses nothing that a real client lacks.
pub struct Routes {
    nodes: Vec<KnownNode>,
    homes: FxHashMap<DatabaseId, Tag>,
}

#[derive(Clone)]
struct KnownNode {
    tag: Option<Tag>,
    shunned_until: Time,
}

impl Routes {
    pub fn new(nodes: usize) -> Self {
        let unknown = KnownNode { tag: None, shunned_until: Time::START };
        Self { nodes: vec![unknown; nodes], homes: FxHashMap::default() }
    }

    /// The database's home. If no node is known by the home's tag, a node that has yet to answer,
    /// which may turn out to be the home.
    pub fn node_for(&self, database: DatabaseId, now: Time) -> Option<NodeNo> {
        let home = *self.homes.get(&database)?;
        let wanted = self.nodes.iter().any(|node| node.tag == Some(home)).then_some(home);
        let fits = |node: &KnownNode| node.tag == wanted && now >= node.shunned_until;
        self.nodes.iter().position(fits).map(|node| node as NodeNo)
    }

    pub fn note_reply(&mut self, database: DatabaseId, node: NodeNo, route: Route) {
        self.nodes[usize::from(node)].tag = Some(route.answered_by);
        self.homes.insert(database, route.home);
    }

    pub fn note_failure(&mut self, node: NodeNo, now: Time) {
        self.nodes[usize::from(node)].shunned_until = now + SHUNNED_FOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_is_found_by_trying_unknown_nodes_and_shunned_for_a_minute_if_it_fails() {
        let (database, at) = (DatabaseId { group: 0, number: 0 }, Time::from_secs);
        let mut routes = Routes::new(3);
        assert_eq!(routes.node_for(database, at(0.0)), None);
        for (node, header, next) in [(1, "b c", 0), (0, "a c", 2), (2, "c c", 2), (2, "c b", 1)] {
            routes.note_reply(database, node, Route::parse(header).unwrap());
            assert_eq!(routes.node_for(database, at(0.0)), Some(next));
        }
        routes.note_failure(1, at(5.0));
        assert_eq!(routes.node_for(database, at(64.0)), None);
        assert_eq!(routes.node_for(database, at(65.0)), Some(1));
    }
}

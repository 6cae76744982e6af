//! Noticing that a wake has been asked of the wrong node.
//!
//! While a fleet starts, each node is for a moment the home of databases that belong elsewhere.
//! Were it to claim them, each would stand in two lines, and later be moved at the cost of two more swaps.

use std::time::Duration;

use roost_format::DatabaseName;

use super::Term;

/// A caller may well not have heard of a node that joined this lately. After that, it may as well
/// be we who have missed something, and sending it back could go on for ever.
const NEWS: Duration = Duration::from_secs(4);
/// A term that is younger than this may have been a home only for want of knowing its peers.
const STARTING: Duration = Duration::from_secs(10);

/// Whose a database was, by our own view, when its wake began.
pub(super) struct Home<'a> {
    term: &'a Term,
    name: &'a DatabaseName,
    was_here: bool,
    was_starting: bool,
}

impl<'a> Home<'a> {
    pub fn of(term: &'a Term, name: &'a DatabaseName) -> Self {
        let view = term.service.cluster.roster.view();
        Self {
            term,
            name,
            was_here: view.home(name).is_some_and(|home| home.member.term == term.id),
            was_starting: term.tasks.now() - term.began < STARTING,
        }
    }

    /// Whether to give up an inheritance that is under way. A failover is spread over many successors, and
    /// if the node that failed is back before it ends, they must not leave it all to that one.
    pub fn has_moved_from_newcomer(&self) -> bool {
        self.was_starting && self.has_moved()
    }

    pub fn has_moved(&self) -> bool {
        let view = self.term.service.cluster.roster.view();
        view.home(self.name).filter(|home| home.member.term != self.term.id).is_some_and(|home| {
            let started = Duration::from_millis(home.member.started_ms);
            // A request may have waited here for the first read lease, while this node met its peers.
            let Term { tasks, began, .. } = self.term;
            let youngest = tasks.wall_clock().abs_diff(started).min(tasks.now() - *began);
            self.was_here || home.is_reachable() && youngest < NEWS
        })
    }
}

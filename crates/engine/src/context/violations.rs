//! Whether SQLite's count of a transaction's violations may be too low. [`crate::sql::check_violations`] acts on it.

use super::{Kind, Ran, SavepointOp};

/// What the open transaction has done to SQLite's count.
#[derive(Debug, Default)]
pub struct Violations {
    /// A SAVEPOINT began it, so a RELEASE may commit it.
    began_with_savepoint: bool,
    /// If so, the hashes of its open savepoints' names, outermost first.
    savepoints: Vec<u64>,
    has_uncounted_orphans: bool,
    pub may_be_undercounted: bool,
}

impl Violations {
    /// For a statement that starts in autocommit, and so may begin a transaction.
    pub fn before(kind: Kind) -> Self {
        Self { began_with_savepoint: kind == Kind::Savepoint(SavepointOp::Open), ..Self::default() }
    }

    pub fn handle_success(&mut self, ran: Ran) {
        let (Kind::Savepoint(op), Some(name)) = (ran.kind, ran.usage.savepoint) else { return };
        if op == SavepointOp::Open {
            self.savepoints.extend(self.began_with_savepoint.then_some(name));
        } else if let Some(depth) = self.depth_of(name) {
            self.savepoints.truncate(depth + usize::from(op == SavepointOp::RollBack));
        }
    }

    /// Of two savepoints with one name, SQLite takes the inner.
    pub fn depth_of(&self, name: u64) -> Option<usize> {
        self.savepoints.iter().rposition(|&open| open == name)
    }

    pub fn handle_ignored_children(&mut self) {
        self.has_uncounted_orphans = true;
    }

    /// SQLite has taken one off its count.
    pub fn handle_mended(&mut self) {
        self.may_be_undercounted |= self.has_uncounted_orphans;
    }
}

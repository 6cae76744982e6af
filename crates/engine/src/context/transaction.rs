//! What became of a client's transaction during a statement, as SQLite's rollback hook tells it.
//!
//! A statement's result does not say. SQLite rolls everything back when one of its own queries fails,
//! as while it connects a virtual table for the compiler, and may then swallow the error. After a
//! RELEASE that failed it has rolled back, and yet is not in autocommit.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transaction {
    /// The statement began in autocommit, where SQLite also rolls back just to compile it again.
    #[default]
    None,
    Open,
    /// As the client's statement ended, which may have asked for that.
    RolledBack,
    /// By a statement of SQLite's own or a virtual table's, in the midst of the client's.
    RolledBackWithin,
}

impl Transaction {
    pub fn note_rollback(&mut self, is_nested: bool) {
        if *self == Self::Open {
            *self = if is_nested { Self::RolledBackWithin } else { Self::RolledBack };
        }
    }

    /// If so, nothing more of the statement may commit: it would be the transaction's tail alone.
    pub fn is_rolled_back(self) -> bool {
        matches!(self, Self::RolledBack | Self::RolledBackWithin)
    }
}

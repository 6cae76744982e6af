//! Keeps the connection's transaction the one that the client believes in, or tells the client that it is lost.

use roost_breaks::broken;
use roost_hrana::{Effect, Error};

use super::{Runner, stream_closed};
use crate::context::{Kind, SavepointOp, Transaction};
use crate::error::ExecuteError;
use crate::sql::{self, Failure};
use crate::stream::trace::Status;
use crate::vfs::codes;

impl Runner<'_> {
    /// A deferred transaction tries to write, or ends.
    pub(super) fn note_habit(&self, writes: bool) {
        let view = &mut self.connection.context().view;
        if let Some(opening) = view.take_opening().filter(|_| self.trace.came_with_snapshot) {
            view.shared().state.lock().habits.note(opening, writes);
        }
    }

    /// A ROLLBACK that succeeds says that what the transaction showed stands.
    pub(super) fn cannot_roll_back(&self) -> bool {
        self.came_provisional
            && self.trace.status == Status::LostTransaction
            && !broken!(ALostProvisionalTransactionRollsBack)
    }

    /// A rollback keeps its snapshot if a virtual table has a blob open then, as an R-tree does once
    /// it is written. SQLite ends that read only with the next, which would see the old snapshot.
    pub(super) fn end_stray_read(&self) {
        let has_snapshot = || self.connection.context().view.footprint().is_some();
        if has_snapshot() && self.connection.is_autocommit() {
            self.own("PRAGMA schema_version");
            if has_snapshot() {
                // Something still holds it, and only closing the connection will end it.
                self.fail(ExecuteError::Busy);
            }
        }
    }

    /// See [`Trace::has_unseen_rollback`].
    pub(super) fn check_rollback_was_seen(
        &mut self,
        kind: Kind,
        writes: bool,
    ) -> Result<(), Failure> {
        if !self.trace.has_unseen_rollback {
            return Ok(());
        }
        // A SAVEPOINT would begin a transaction, which its RELEASE would commit.
        if writes || kind == Kind::Savepoint(SavepointOp::Open) {
            self.lose_transaction();
            return Err(Failure::Invalid(self.transaction_lost()));
        }
        self.trace.has_unseen_rollback = !kind.controls_transaction();
        if kind == Kind::Rollback && self.is_rust_client {
            // On a local file, Python's `rollback()` would have seen that there is nothing to end.
            self.own("BEGIN");
        }
        Ok(())
    }

    /// False if no transaction is open, or it has one already.
    pub(super) fn take_snapshot_in_transaction(&self) -> bool {
        let lacks_one = self.connection.context().view.footprint().is_none()
            && !self.connection.is_autocommit();
        if lacks_one {
            self.own("SELECT count(*) FROM main.sqlite_schema WHERE rowid = 0");
        }
        lacks_one
    }

    pub(super) fn watch_transaction(&self) {
        let is_open = !self.connection.is_autocommit();
        self.connection.context().transaction =
            if is_open { Transaction::Open } else { Transaction::None };
    }

    /// After a statement, the connection is in a transaction only if the client began it, and all that
    /// the client did there is in it. Otherwise the client has ended it, or is told that it is lost.
    pub(super) fn follow_transaction(
        &mut self,
        kind: Kind,
        outcome: Result<Effect, Failure>,
        wrote_as_a_read: bool,
    ) -> Result<Effect, Failure> {
        let is_autocommit = self.connection.is_autocommit();
        let transaction = std::mem::take(&mut self.connection.context().transaction);
        let is_as_asked = match (transaction, &outcome) {
            (Transaction::None, _) => is_autocommit || outcome.is_ok() && kind.begins_transaction(),
            (Transaction::Open, Ok(_)) if is_autocommit => {
                kind == Kind::Commit || kind.ends_savepoint()
            }
            (Transaction::Open, Ok(_)) => true,
            (Transaction::Open, Err(failure)) => {
                // SQLite undoes nothing for a read that is stopped. Yet FTS4's `optimize()` writes,
                // and a savepoint may have been rolled back in part.
                let changes = wrote_as_a_read || matches!(kind, Kind::Savepoint(_));
                let is_torn = changes && failure.may_leave_a_trace();
                !is_autocommit && !is_torn && kind != Kind::Rollback
            }
            (Transaction::RolledBack, Err(Failure::Sqlite(error))) => {
                is_autocommit && sql::is_constraint(error) && !kind.ends_transaction()
            }
            (Transaction::RolledBack | Transaction::RolledBackWithin, _) => {
                is_autocommit && outcome.is_ok() && kind == Kind::Rollback
            }
        };
        if is_as_asked {
            self.trace.has_unseen_rollback |= transaction.is_rolled_back() && outcome.is_err();
            return outcome;
        }
        if transaction == Transaction::None {
            self.roll_back();
            let message = "the statement left a transaction of its own open, and was undone";
            return outcome.and(Err(Failure::Invalid(Error::new("SQLITE_ABORT", message))));
        }
        self.lose_transaction();
        match outcome {
            Err(Failure::Sqlite(error)) if error.code() == codes::SQLITE_CONSTRAINT => {}
            Err(failure) => return Err(failure),
            Ok(_) => {}
        }
        Err(Failure::Invalid(self.transaction_lost()))
    }

    /// Otherwise the transaction's remaining statements would commit without the earlier ones.
    pub(super) fn lose_transaction(&mut self) {
        self.roll_back();
        self.trace.status = Status::LostTransaction;
        self.trace.has_unseen_rollback = false;
        // Any of them may have been made in it.
        self.trace.lost_temp |= self.connection.context().sandbox.used_temp();
        self.trace.disowns_temp |= self.trace.lost_temp;
    }

    /// Ends what SQLite has left of a transaction, after a failure that may have struck anywhere.
    fn roll_back(&mut self) {
        self.connection.context().sandbox.taint();
        if !self.connection.is_autocommit() {
            self.own("ROLLBACK");
        }
    }

    /// `status` is the stream's before the statement was compiled.
    pub(super) fn check_status(
        &mut self,
        status: Status,
        kind: Kind,
        has_compiled: bool,
    ) -> Result<(), Error> {
        match (status, kind) {
            (Status::Open, _) => Ok(()),
            (Status::LostTransaction, Kind::Rollback) if !self.cannot_roll_back() => Ok(()),
            (Status::Closed, _) => Err(stream_closed()),
            (Status::LostTransaction, _) => {
                if kind.ends_transaction() && has_compiled {
                    self.trace.status = Status::Open;
                    // SQLite does so at the end of a transaction that it has seen.
                    self.own("PRAGMA defer_foreign_keys = OFF");
                }
                Err(self.transaction_lost())
            }
        }
    }

    pub(super) fn transaction_lost(&self) -> Error {
        let cause = match self.was_reclaimed {
            true => "was ended because the node is short of memory",
            false => "was lost to a failover, a timeout or an error",
        };
        let message =
            format!("the transaction {cause}, and did not commit; roll back and start it again");
        Error::new("TRANSACTION_LOST", message)
    }
}

//! The one path by which a client's statement is compiled and run.

use roost_hrana::{Effect, Error, NamedArg, Rows, Value};

use super::Runner;
use crate::context::{Kind, Ran};
use crate::error::ExecuteError;
use crate::sql::{self, Failure};
use crate::stream::leftovers::Origin;
use crate::stream::trace::Status;
use crate::vfs::{self, codes};

impl<'a> Runner<'a> {
    /// For a statement that only reads. If it is the request's first, it chooses their version.
    pub(super) fn pass_over_commits(&mut self) {
        let Some(durable) = self.durable.take().filter(|_| !self.may_write_later()) else { return };
        let mut context = self.connection.context();
        let shared = context.view.shared();
        let (now, state) = (shared.engine.env.now(), shared.state.lock());
        // Some statements read as they are compiled, and what they found must wait at the gate.
        let may_pass = context.view.snapshots_taken == 0 && context.is_current(&state.history);
        let earlier = may_pass.then(|| state.past.oldest(state.history.head(), durable, now));
        drop(state);
        earlier.flatten().into_iter().for_each(|earlier| context.view.read_from(earlier));
    }

    /// For any other statement. It cuts the run short if that has passed over a commit.
    fn need_newest_version(&mut self) -> Result<(), Failure> {
        self.durable = None;
        if self.connection.context().view.is_in_the_past() {
            self.trace.overtaken = true;
            return Err(Failure::Invalid(Error::new("SQLITE_ABORT", "")));
        }
        Ok(())
    }

    /// Does work whose result goes into the reply, and notes which state it saw.
    ///
    /// The connection also takes snapshots for Roost's own ends, as in [`Self::pass_over`], or to bring its
    /// schema up to date before a COMMIT. Those may be newer than anything in the reply, so they must not
    /// decide its txid.
    pub(super) fn for_the_reply<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let taken = |it: &Self| it.connection.context().view.snapshots_taken - it.unshown_snapshots;
        let (taken_before, was_open) = (taken(self), self.trace.status == Status::Open);
        let had_snapshot = self.connection.context().view.footprint().is_some();
        let touched_before = std::mem::take(&mut self.trace.touched_data);
        let outcome = work(self);
        let touches_data = self.trace.touched_data;
        self.trace.is_inner_step &= !self.connection.is_autocommit();
        {
            // An error or a pragma may tell of the file's size, or of anything else in its header.
            let context = &mut *self.connection.context();
            if outcome.is_err() || context.sandbox.latest_has_pragma() {
                context.view.rely_on_all();
            }
            self.trace.had_write_lock |= context.view.has_write_lock();
        }
        self.read_outside_snapshot |= touches_data && !had_snapshot;
        self.trace.touched_data |= touched_before;
        let has_read = had_snapshot || touches_data && taken(self) > taken_before;
        if was_open && (has_read || touches_data && self.trace.shown.is_none()) {
            self.trace.shown = Some(self.connection.context().view.seen());
            self.trace.is_lost = false;
        }
        self.trace.is_lost |= outcome.as_ref().is_err_and(|error| error.code == "TRANSACTION_LOST");
        outcome
    }

    /// The one path by which a client's statement runs.
    pub(super) fn statement(
        &mut self,
        compile: impl FnMut() -> Result<vfs::Statement<'a>, Failure>,
        args: &[Value],
        named_args: &[NamedArg],
        out: Option<(&mut Rows<'_>, bool)>,
    ) -> Result<Effect, Error> {
        if let Some(state) = self.refusal() {
            return Err(state.dropped());
        }
        self.begin_statement()?;
        self.connection.context().sandbox.key_actions = self.trace.foreign_keys.actions();
        let status = self.trace.status;
        let (was_autocommit, is_halting) = (self.is_autocommit(), self.is_halting());
        // Neither a full reply nor a lost transaction may keep a client from ending its transaction.
        let room = out.as_ref().map_or(Ok(()), |(rows, _)| rows.check_size());
        let only_controls = room.is_err() || status != Status::Open || is_halting;
        let (compiled, kind) = self.compile(compile, only_controls);
        // The blank end of a script is no statement, and tells nobody anything.
        if let (Status::Open, Err(Failure::Invalid(error))) = (status, &compiled)
            && error.code == sql::NO_STATEMENT
        {
            return Err(error.clone());
        }
        if self.may_begin_again && matches!(kind, Kind::Begin { .. }) {
            (self.halted, self.may_begin_again) = (None, false);
        } else if is_halting {
            return Err(self.halt(kind));
        }
        let reader = self.lost_reader.take().filter(|_| kind == Kind::Commit && compiled.is_ok());
        // npm's `libsql` sends no second ROLLBACK if one has been lost, so its next BEGIN must do for one.
        let leaves_lost = status == Status::LostTransaction
            && self.is_rust_client
            && matches!(kind, Kind::Begin { .. });
        let outcome = match room {
            _ if let Some(reader) = reader => {
                let outcome = self.run_compiled(compiled, kind, args, named_args, out);
                self.trace.shown = reader.snapshot;
                outcome
            }
            _ if leaves_lost => (self.check_status(status, Kind::Commit, compiled.is_ok()))
                .and_then(|()| Err(self.transaction_lost())),
            Err(too_large) if !kind.ends_transaction() => Err(too_large.into()),
            _ => (self.check_status(status, kind, compiled.is_ok()))
                .and_then(|()| self.run_compiled(compiled, kind, args, named_args, out)),
        };
        if let (Err(error), true) =
            (&outcome, leaves_lost || was_autocommit && kind.begins_transaction())
        {
            self.halt_behind_begin(error);
        }
        self.end_stray_read();
        outcome.map_err(|error| self.mention_close(error, kind))
    }

    /// Adds what the client's closing of streams has to do with the error of a stream's last statement.
    fn mention_close(&self, mut error: Error, kind: Kind) -> Error {
        if self.is_last && !self.connection.is_autocommit() {
            // In SQLite the transaction would go on, even after a failed COMMIT.
            error.message += "; the client closed its stream, so the transaction was rolled back";
        } else if self.is_last && kind.ends_transaction() && error.code == "SQLITE_ERROR" {
            // npm's `libsql` reports its ROLLBACK's error in place of the one that caused it.
            error.message += "; if one was begun, an error or the close of its stream has ended it. \
                Some clients close it when they run a statement that was prepared before the BEGIN";
        }
        error
    }

    /// Compiling reads the database, and so can lose a transaction too.
    pub(super) fn compile(
        &mut self,
        mut compile: impl FnMut() -> Result<vfs::Statement<'a>, Failure>,
        only_controls: bool,
    ) -> (Result<vfs::Statement<'a>, Failure>, Kind) {
        let connection = self.connection;
        self.watch_transaction();
        let snapshots = || connection.context().view.snapshots_taken;
        let mut attempt = || {
            connection.context().sandbox.forget_asked();
            let before = snapshots();
            let refreshed = sql::refresh_schema(connection);
            let to_refresh = snapshots() - before;
            connection.context().sandbox.only_controls = only_controls;
            let compiled = refreshed.map_err(Failure::from).and_then(|()| compile());
            connection.context().sandbox.only_controls = false;
            (compiled, to_refresh)
        };
        let (mut compiled, mut to_refresh) = attempt();
        let is_up_to_the_schema = |compiled: &Result<_, Failure>| {
            !only_controls && compiled.as_ref().is_err_and(Failure::is_up_to_the_schema)
        };
        // SQLite keeps no snapshot for "no such table". The transaction's next read could then show a
        // state that has the table.
        if is_up_to_the_schema(&compiled) && self.take_snapshot_in_transaction() {
            (compiled, to_refresh) = attempt();
        }
        let shows_schema = is_up_to_the_schema(&compiled)
            || compiled.as_ref().is_ok_and(vfs::Statement::is_explain)
            || connection.context().sandbox.latest_usage().reads_a_table;
        self.unshown_snapshots += if shows_schema { 0 } else { to_refresh };
        let asked = connection.context().sandbox.latest_kind();
        let kind = compiled.as_ref().map_or(asked, vfs::Statement::kind);
        if !std::mem::take(&mut connection.context().transaction).is_rolled_back() {
            return (compiled, kind);
        }
        let failure = compiled.err();
        self.lose_transaction();
        (Err(failure.unwrap_or_else(|| Failure::Invalid(self.transaction_lost()))), kind)
    }

    fn run_compiled(
        &mut self,
        compiled: Result<vfs::Statement<'a>, Failure>,
        kind: Kind,
        args: &[Value],
        named_args: &[NamedArg],
        out: Option<(&mut Rows<'_>, bool)>,
    ) -> Result<Effect, Error> {
        let connection = self.connection;
        if connection.is_autocommit() {
            connection.context().view.read_only = kind == Kind::Begin { read_only: true };
            self.has_begun |= kind.begins_transaction();
            let flags = connection.context().flags;
            connection.context().sandbox.handle_autocommit(kind, flags);
        }
        let controls = kind.controls_transaction();
        connection.context().trail.handle_compiled(controls);
        let optimizes = connection.context().sandbox.latest_optimizes();
        let mut writes = kind.may_write() || optimizes;
        let has_compiled = compiled.is_ok();
        let has_columns = compiled.as_ref().is_ok_and(|it| it.columns().next().is_some());
        let is_in_script = out.is_none();
        let origin = Origin::now(connection, self.trace.place);
        let outcome = compiled.and_then(|mut statement| {
            let is_readonly = statement.is_readonly();
            if !is_readonly {
                connection.context().sandbox.note_write();
            }
            // SQLite asks nothing about a DROP TRIGGER IF EXISTS that finds none, and calls it a read.
            let is_query = is_readonly && kind != Kind::Unknown && !optimizes;
            writes = !controls && !is_query && !statement.is_explain();
            self.check_rollback_was_seen(kind, writes)?;
            if !is_query {
                self.need_newest_version()?;
            } else if !controls {
                self.pass_over_commits();
            }
            sql::bind(&mut statement, args, named_args)?;
            if writes {
                self.note_habit(true);
            } else if kind == Kind::Other && self.may_reserve && self.may_write_later() {
                let view = &mut connection.context().view;
                if view.footprint().is_none() && !view.waiter.is_brief {
                    view.open_with(statement.sql());
                }
            }
            // Until a transaction has a snapshot, another stream's change of schema has all its tables
            // connected anew. A TEMP search table would then miss the terms that it had been keeping in memory.
            let has_temp_search = connection.context().sandbox.made_temp_search_table;
            // SQLite takes none for a function, and a lease must be of the same state as later rows.
            let reads_a_lease = connection.context().sandbox.latest_usage().reads_a_lease;
            if writes && has_temp_search || reads_a_lease {
                self.take_snapshot_in_transaction();
            }
            if self.trace.status == Status::LostTransaction {
                // Gives the client's ROLLBACK something to end.
                self.own("BEGIN");
                self.trace.status = Status::Open;
            }
            self.watch_transaction();
            let changes_before = connection.change_counts().total;
            let outcome = (sql::check_violations(connection, kind).map_err(Failure::from))
                .and_then(|()| sql::run(connection, statement, out));
            let wrote_as_a_read = is_readonly && connection.change_counts().total != changes_before;
            self.follow_transaction(kind, outcome, wrote_as_a_read)
        });

        self.trace.touched_data |= !controls || outcome.is_err();
        let outcome = outcome.map_err(|failure| {
            // A statement that fails the same way on any database has not tried to write.
            writes &= !matches!(failure, Failure::Invalid(_));
            self.note_contention(&failure);
            let error = sql::explain(connection, failure);
            writes &= has_compiled || error.code != sql::PARSE_ERROR;
            // That one is left to `pass_over`. Its kind may be that of an R-tree's own statements.
            writes &= has_compiled || error.code != "SQLITE_ERROR";
            error
        });
        let usage = connection.context().sandbox.latest_usage();
        let ran = Ran { kind, writes, has_columns, is_in_script, usage };
        if outcome.is_ok() {
            self.leftovers.handle_success(connection, origin, ran);
            connection.context().sandbox.violations.handle_success(ran);
            connection.context().sandbox.timer_writes.handle_success(ran);
            let uses_off = origin.has_committed(connection) && !self.is_rust_client;
            self.trace.foreign_keys.handle_success(connection, ran, uses_off);
            if usage.ends_deferral {
                self.own("PRAGMA defer_foreign_keys = OFF");
            }
        } else {
            self.leftovers.handle_failure(self.trace.place, ran);
            self.trace.foreign_keys.handle_failure();
        }
        self.wrote_in_transaction |= writes && connection.context().view.may_write();
        if self.may_have_diverged && !connection.context().view.caller_is_read_only {
            let may_commit = kind.ends_savepoint() && self.wrote_in_transaction;
            self.trace.tried_to_write |= writes || may_commit;
        }
        self.may_have_diverged |= self.is_conditional && kind.begins_transaction();
        self.may_have_rolled_back |= writes && self.has_begun;
        if connection.is_autocommit() {
            self.trace.ended_transaction = true;
            self.note_habit(false);
            // The COMMIT of a write leaves a record even if no page changed, so that a repeat finds it.
            let came_with_write = std::mem::take(&mut connection.context().view.came_with_write);
            self.trace.tried_to_write |=
                came_with_write && outcome.is_ok() && kind != Kind::Rollback;
            self.trace.tried_to_write |= std::mem::take(&mut self.wrote_in_transaction);
        }
        outcome
    }

    /// Also fails if the run has been given up; nobody will read that error.
    pub(super) fn begin_statement(&mut self) -> Result<(), Error> {
        let mut context = self.connection.context();
        context.begin_statement();
        if self.trace.overtaken || context.view.failure().is_some() {
            return Err(Error::new("SQLITE_ABORT", ""));
        }
        drop(context);
        if self.overran.contains(&self.trace.place) { Err(self.interrupt()) } else { Ok(()) }
    }

    /// Has the effects of a write that was stopped for its time.
    fn interrupt(&mut self) -> Error {
        if self.is_halting() {
            return self.halt(Kind::Unknown);
        }
        if !self.connection.is_autocommit() {
            self.lose_transaction();
        }
        let view = &self.connection.context().view;
        self.trace.touched_data = true;
        self.trace.tried_to_write |= !view.caller_is_read_only;
        Error::new("SQLITE_INTERRUPT", sql::out_of_time(&view.shared().engine.limits))
    }

    /// A run that nobody has seen is redone, or sent again, if another writer was in its way.
    fn note_contention(&mut self, failure: &Failure) {
        let (Failure::Sqlite(error), true) = (failure, self.is_fresh) else { return };
        match error.extended_code {
            codes::SQLITE_BUSY_SNAPSHOT => self.trace.overtaken = true,
            codes::SQLITE_BUSY => self.fail(ExecuteError::Busy),
            _ => {}
        }
    }
}

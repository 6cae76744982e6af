//! Runs the requests of a pipeline on a stream's connection, and writes their reply.

use std::collections::BTreeMap;

use roost_breaks::broken;
use roost_format::TxId;
use roost_hrana::{
    Batch, Condition, Description, Effect, Error, NamedArg, Notice, Place, Reply, Rows, Sql,
    Statement, StreamRequest, StreamState, Unkept, Value,
};

use super::dropped_errors;
use super::foreign_keys::ForeignKeys;
use super::leftovers::{Leftovers, Origin};
use crate::sql::{self, Failure, Intent, Kind, Ran, SavepointOp, Transaction};
use crate::vfs::{self, Connection, codes};
use crate::{BadRequest, ExecuteError};

/// Counted for each stored text, so that their number is bounded too.
const STORED_SQL_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Open,
    /// Every statement fails until the client ends the transaction that it believes is open.
    LostTransaction,
    Closed,
}

/// What a pipeline did, apart from its commits.
#[derive(Clone, Copy, Debug)]
pub struct Trace {
    pub status: Status,
    /// The stream's TEMP objects are gone, and no statement has yet failed for that.
    pub lost_temp: bool,
    /// They were gone at some time in the run. So what the connection has, or seems to, is not kept.
    pub disowns_temp: bool,
    pub ended_transaction: bool,
    /// `OR ROLLBACK` or `RAISE(ROLLBACK)` has ended a transaction, and the client may believe that it is
    /// still open, since the error is like any other constraint's. Its next write would then commit alone.
    /// So that write finds the transaction lost, unless the client has first asked whether the stream is in
    /// autocommit, or has sent a BEGIN, a COMMIT or a ROLLBACK.
    pub has_unseen_rollback: bool,
    /// The stream's next request must [tell of a script's error](dropped_errors).
    pub has_untold_error: bool,
    /// Something in the reply may depend on the database.
    pub touched_data: bool,
    /// The last transaction in the state that the client's latest statement saw.
    pub shown: Option<TxId>,
    /// See [`Executed::reads_afresh`](crate::Executed::reads_afresh).
    pub reads_afresh: bool,
    /// A copy of the request could commit: a statement wrote or was meant to, and its transaction
    /// has ended, or might have in that copy.
    pub tried_to_write: bool,
    pub foreign_keys: ForeignKeys,
    /// The close dropped the effect of a statement that the reply calls a success. The run must be
    /// given up, and redone with this as [`Runner::refused`].
    pub unkept: Option<Unkept>,
    /// Another writer came between a transaction's read and its write, and the run was cut short. Or it
    /// passed over a commit, and then turned out to be more than a read.
    pub overtaken: bool,
    /// How far the run got.
    pub place: Place,
}

pub struct Runner<'a> {
    connection: &'a Connection,
    /// The client has seen nothing that this connection did, so the run can be given up and redone.
    is_fresh: bool,
    /// These would not stop in an earlier run, and now fail without being begun.
    overran: &'a [Place],
    /// The stream was ended for its memory.
    pub was_reclaimed: bool,
    /// An earlier run found that this statement comes to nothing. It fails, as do all behind it.
    pub refused: Option<Unkept>,
    /// libSQL's Rust client closes its stream after any statement that was prepared before the BEGIN.
    pub is_rust_client: bool,
    /// The request is a script whose error [may be discarded](dropped_errors).
    may_drop_error: bool,
    /// The commits after this one may be passed over. It is taken by the first statement that uses the database.
    pub durable: Option<TxId>,
    /// The pipeline closes its stream, and so leaves no transaction open.
    closes: bool,
    trace: Trace,
    leftovers: Leftovers,
    /// Its transaction was lost before the request came.
    came_lost: bool,
    /// Something in the reply that depends on the database was begun with no snapshot held.
    read_outside_snapshot: bool,
    wrote_in_transaction: bool,
    /// Another copy of the request may be in autocommit by now, whatever this one is in: it could
    /// have skipped the BEGIN, or have ended the transaction where this one did not.
    may_have_diverged: bool,
    /// The request has begun a transaction. One that a baton continues is open in no other copy.
    has_begun: bool,
    /// It has then written. In another copy that write may roll the transaction back, if only by a newer trigger.
    may_have_rolled_back: bool,
    /// Another copy may not run the present statement: it has a condition, or is in a transaction and
    /// behind another of its script.
    is_conditional: bool,
    /// What every further statement of the pipeline fails with. The client sent them before it could
    /// know that they would not run where it meant them to: in a transaction, or on its TEMP tables.
    halted: Option<Error>,
    /// It was halted by a failed BEGIN and has refused nothing yet, so another BEGIN can take that one's place.
    may_begin_again: bool,
    /// No statement comes between the present one, or the present script, and the stream's close.
    is_last: bool,
}

impl<'a> Runner<'a> {
    pub fn new(
        connection: &'a Connection,
        status: Status,
        lost_temp: bool,
        has_unseen_rollback: bool,
        is_fresh: bool,
        overran: &'a [Place],
        foreign_keys: ForeignKeys,
    ) -> Self {
        // That a transaction is lost is a claim about the database, and so must pass the gate.
        let touched_data = status == Status::LostTransaction;
        let trace = Trace {
            status,
            lost_temp,
            disowns_temp: lost_temp,
            ended_transaction: false,
            has_unseen_rollback,
            has_untold_error: false,
            touched_data,
            shown: None,
            reads_afresh: true,
            tried_to_write: false,
            foreign_keys,
            unkept: None,
            overtaken: false,
            place: Place::default(),
        };
        Self {
            connection,
            is_fresh,
            overran,
            was_reclaimed: false,
            refused: None,
            is_rust_client: false,
            may_drop_error: false,
            durable: None,
            closes: false,
            trace,
            leftovers: Leftovers::default(),
            came_lost: status == Status::LostTransaction,
            read_outside_snapshot: false,
            wrote_in_transaction: false,
            may_have_diverged: false,
            has_begun: false,
            may_have_rolled_back: false,
            is_conditional: false,
            halted: None,
            may_begin_again: false,
            is_last: false,
        }
    }

    /// For a request of Python's `libsql`.
    pub fn expect_dropped_errors(&mut self, requests: &[StreamRequest], has_untold_error: bool) {
        self.may_drop_error = dropped_errors::is_script(requests);
        self.halted =
            (has_untold_error && !self.may_drop_error).then(dropped_errors::script_failed);
    }

    pub fn run(
        mut self,
        requests: &[StreamRequest],
        stored: &mut BTreeMap<i32, String>,
        reply: &mut Reply,
    ) -> Trace {
        let came_with_snapshot = self.connection.context().view.footprint().is_some();
        let close = requests.iter().position(|request| matches!(request, StreamRequest::Close));
        let last = close.and_then(|close| requests[..close].iter().rposition(has_statements));
        if self.is_rust_client
            && matches!(requests, [.., StreamRequest::GetAutocommit, StreamRequest::Close])
        {
            self.leftovers = Leftovers::before_unasked_close(self.connection);
        }
        if is_javascript_commit(requests) {
            self.refuse_if_transaction_leaves_state();
        }
        let came_in_transaction = !self.is_autocommit();
        let is_closing_script =
            self.is_rust_client && came_in_transaction && is_closing_batch(requests);
        // The error that stopped such a script short of its COMMIT. In SQLite the transaction would go on,
        // and a program that mends the script relies on that. So the close fails with the same error, which
        // makes the client keep its stream.
        let mut stopped_by = None;
        let mut dropped = None;
        self.closes = close.is_some();
        if self.is_fresh && !self.closes {
            self.find_out_if_brief(requests, stored);
        }
        for (index, request) in requests.iter().enumerate() {
            if !self.may_go_on(reply.bytes()) {
                break;
            }
            self.trace.place = Place { request: index, step: 0 };
            self.is_last = last == Some(index);
            self.is_conditional = false;
            if !matches!(request, StreamRequest::Batch(_)) {
                self.may_have_diverged |= self.may_have_rolled_back;
            }
            match request {
                StreamRequest::Batch(batch) => {
                    let Some((error, is_early)) = self.batch(batch, stored, reply) else {
                        continue;
                    };
                    let is_dropped =
                        self.may_drop_error && !dropped_errors::would_fail_locally(&error);
                    if is_dropped {
                        self.tell_again(came_in_transaction);
                        dropped = Some(error.clone());
                    }
                    let is_kept = is_dropped || is_early && self.refused.is_none();
                    stopped_by =
                        (is_kept && is_closing_script && !self.is_autocommit()).then_some(error);
                    self.closes &= stopped_by.is_none();
                }
                _ if self.trace.status == Status::Closed => reply.plain("", Err(stream_closed())),
                StreamRequest::Execute(statement) => {
                    reply.execute(|rows| self.execute(statement, stored, rows));
                }
                StreamRequest::Sequence(sql) => {
                    let script = self.text_to_run(sql, stored);
                    reply.plain("sequence", script.and_then(|script| self.sequence(script)));
                }
                StreamRequest::Describe(sql) => {
                    let describe = |sql| self.for_the_reply(|it| it.describe(sql, reply));
                    if let Err(error) = text(sql, stored).and_then(describe) {
                        reply.plain("describe", Err(error));
                    }
                }
                StreamRequest::StoreSql { id, sql } => {
                    reply.plain("store_sql", self.store(*id, sql, stored));
                }
                StreamRequest::CloseSql { id } => {
                    stored.remove(id);
                    reply.plain("close_sql", Ok(()));
                }
                StreamRequest::GetAutocommit => {
                    // Clients ask just before they close, and keep the answer for their next stream.
                    let is_closing = self.closes && last < Some(index);
                    if is_closing {
                        self.trace.foreign_keys.handle_next_stream();
                    }
                    self.trace.has_unseen_rollback = false;
                    reply
                        .autocommit(is_closing || self.refusal().is_some() || self.is_autocommit());
                }
                StreamRequest::Close if let Some(error) = stopped_by.take() => {
                    reply.plain("close", Err(error));
                }
                StreamRequest::Close => {
                    self.close();
                    // The client keeps its baton only if its close fails.
                    let untold = self.trace.has_untold_error.then(|| dropped.take());
                    reply.plain("close", untold.flatten().map_or(Ok(()), Err));
                }
            }
        }
        // A late copy of it could change its caller's unused `OFF`s, even if this one does not.
        self.trace.tried_to_write |= self.trace.foreign_keys.news().is_some()
            && !self.connection.context().view.caller_is_read_only;
        if self.trace.tried_to_write || self.may_write_later() {
            self.trace.overtaken |= self.connection.context().view.is_in_the_past();
        }
        let is_open = !self.connection.is_autocommit();
        let has_written =
            self.wrote_in_transaction || self.connection.context().view.came_with_write;
        self.connection.context().view.came_with_write = is_open && has_written;
        if self.halted.is_some() {
            reply.add_notice(Notice::Halted);
        }
        if self.trace.status == Status::Open {
            let unkept = self.unkept();
            // On a socket its close is sent only after the answer, when it is too late to refuse
            // anything but the socket's next stream, which may be another task's.
            if self.is_fresh && is_whole_transaction(requests) && self.connection.is_autocommit() {
                self.trace.unkept = unkept.filter(|it| {
                    matches!(it.state, StreamState::TempOverride | StreamState::Setting)
                });
            }
            reply.add_unkept(unkept);
        }
        let view = &self.connection.context().view;
        self.trace.reads_afresh = (self.trace.touched_data || view.footprint().is_some())
            && (view.snapshots_taken > 0 || !came_with_snapshot || self.read_outside_snapshot);
        self.trace
    }

    /// For a script whose error [may be discarded](dropped_errors).
    fn tell_again(&mut self, came_in_transaction: bool) {
        // A client whose close fails goes on believing what it did before the request.
        let is_believed_open =
            if self.closes { came_in_transaction } else { !self.is_autocommit() };
        if !is_believed_open {
            self.trace.has_untold_error = true;
        } else if !self.is_autocommit() {
            self.lose_transaction();
        }
    }

    /// For a COMMIT whose client is about to close the stream. On a socket that close may come only once
    /// the transaction has committed, so the refusal does not wait for it.
    fn refuse_if_transaction_leaves_state(&mut self) {
        if self.connection.is_autocommit() || self.connection.context().sandbox.began_with_state {
            return;
        }
        self.connection.context().begin_statement();
        match Leftovers::first_inherited(self.connection) {
            Ok(unkept) => self.refused = unkept,
            Err(_) => self.fail(ExecuteError::Busy),
        }
    }

    /// It ticks, since a pipeline can be long and slow without beginning a statement. Nobody will read
    /// the reply of one that has failed.
    fn may_go_on(&self, reply_bytes: usize) -> bool {
        // Its rows and columns were counted as they came, but not its errors. If it is only the
        // request's own limit that is reached, the next statement fails.
        vfs::hold_reply(reply_bytes);
        self.connection.context().tick();
        vfs::refusal().into_iter().for_each(|refusal| self.fail(refusal.into()));
        check_reply_size(self.connection, reply_bytes).is_ok()
            && self.connection.context().view.failure().is_none()
    }

    /// Behind an interactive transaction, a pipeline that leaves its stream open goes ahead of the next
    /// one if its last statement ends a transaction, or is a write with none before it.
    fn find_out_if_brief(&self, requests: &[StreamRequest], stored: &BTreeMap<i32, String>) {
        if !self.connection.context().view.shared().turn.is_held_for_long() {
            return;
        }
        let mut with_statements = requests.iter().filter(|request| has_statements(request));
        let (last, is_alone) = match with_statements.next_back() {
            Some(StreamRequest::Execute(statement)) => (Some(statement), true),
            Some(StreamRequest::Batch(Batch { steps })) => {
                (steps.last().map(|step| &step.statement), steps.len() == 1)
            }
            _ => return,
        };
        let Some(Ok(sql)) = last.map(|last| text(&last.sql, stored)) else { return };
        self.connection.context().begin_statement();
        let is_brief = match sql::intent(self.connection, sql) {
            Intent::Commit | Intent::Rollback => true,
            Intent::Write => is_alone && with_statements.next().is_none(),
            Intent::Harmless => false,
        };
        self.connection.context().view.waiter.is_brief = is_brief;
    }

    /// Whether a transaction is open that a later request may write in. On an older version it could not.
    fn may_write_later(&self) -> bool {
        !self.closes
            && !self.connection.is_autocommit()
            && self.connection.context().view.may_write()
    }

    /// For a statement that only reads. If it is the request's first, it chooses their version.
    fn pass_over_commits(&mut self) {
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

    /// As the client should see it: a lost transaction is still open.
    fn is_autocommit(&self) -> bool {
        self.trace.status != Status::LostTransaction && self.connection.is_autocommit()
    }

    /// Returns the first error, and whether it came before the last step.
    fn batch(
        &mut self,
        batch: &Batch,
        stored: &BTreeMap<i32, String>,
        reply: &mut Reply,
    ) -> Option<(Error, bool)> {
        let (is_last, mut first_error) = (self.is_last, None);
        reply.batch(|reply| {
            let mut succeeded = Vec::with_capacity(batch.steps.len());
            for step in &batch.steps {
                if !self.may_go_on(reply.bytes()) {
                    break;
                }
                self.trace.place.step = succeeded.len();
                let is_last_step = succeeded.len() + 1 == batch.steps.len();
                self.is_last = is_last && is_last_step;
                self.is_conditional = step.condition.is_some();
                let is_guarded = (step.condition.as_ref())
                    .is_some_and(|condition| condition.fails_after_rollback(succeeded.len()));
                self.may_have_diverged |= self.may_have_rolled_back && !is_guarded;
                let wanted = (step.condition.as_ref())
                    .is_none_or(|condition| condition.holds(&succeeded, self.is_autocommit()));
                // A step that runs only in autocommit is meant to commit by itself.
                self.trace.has_unseen_rollback &=
                    !wanted || step.condition.as_ref().is_none_or(|it| it.holds(&succeeded, false));
                succeeded.push(if wanted {
                    Some(reply.step(|rows| {
                        self.execute(&step.statement, stored, rows).inspect_err(|error| {
                            first_error.get_or_insert_with(|| (error.clone(), !is_last_step));
                        })
                    }))
                } else {
                    reply.skip();
                    text(&step.statement.sql, stored).iter().for_each(|sql| self.pass_over(sql));
                    None
                });
            }
        });
        first_error
    }

    fn execute(
        &mut self,
        statement: &Statement,
        stored: &BTreeMap<i32, String>,
        rows: &mut Rows<'_>,
    ) -> Result<Effect, Error> {
        let Statement { sql, args, named_args, want_rows } = statement;
        let sql = self.text_to_run(sql, stored)?;
        let connection = self.connection;
        vfs::note_activity(connection.context().trail.statement(sql));
        let out = Some((rows, *want_rows));
        let outcome = self.for_the_reply(|it| {
            it.statement(|| sql::compile(connection, sql), args, named_args, out)
        });
        if let Err(error) = &outcome {
            self.halt_if_unbegun(sql, error);
            if self.is_up_to_the_data(error) {
                self.pass_over(sql);
            }
        }
        let effect = outcome?;
        self.check_kept(self.trace.place).map(|()| effect)
    }

    fn sequence(&mut self, script: &str) -> Result<(), Error> {
        sql::check_text(script).inspect_err(|error| self.halt_if_unbegun(script, error))?;
        // Only compiling a script tells its statements apart, so quarantine holds it whole.
        let activity = self.connection.context().trail.statement(script);
        if !vfs::hold_script(script.len()) {
            // The whole request fails, and nobody will read this.
            return Err(Error::new("SQLITE_ABORT", ""));
        }
        // With no NUL to end it, SQLite would copy the rest of the script for each statement.
        let script = [script, "\0"].concat();
        let mut rest = script.as_str();
        let connection = self.connection;
        while rest != "\0" {
            vfs::note_activity(activity);
            let unfinished = rest;
            let compile = || {
                let statement;
                (statement, rest) = sql::compile_first(connection, rest)?;
                Ok(statement)
            };
            match self.for_the_reply(|it| it.statement(compile, &[], &[], None)) {
                Err(error) if error.code == sql::NO_STATEMENT => break,
                Err(error) => {
                    self.halt_if_unbegun(unfinished, &error);
                    self.pass_over_script(unfinished, &error);
                    return Err(error);
                }
                Ok(_) => {}
            }
            self.trace.place.step += 1;
            self.is_conditional = !self.is_autocommit();
        }
        self.check_kept(Place { step: 0, ..self.trace.place })
    }

    /// Fails the statement or script that began at `start`, if the close is next and will drop its
    /// effect. Most such failures are found here, which saves a second run and keeps the pipeline's
    /// earlier results.
    fn check_kept(&mut self, start: Place) -> Result<(), Error> {
        match self.is_last.then(|| self.unkept()).flatten() {
            Some(Unkept { state, place, has_committed: false }) if place >= start => {
                self.leftovers = Leftovers::default();
                Err(state.dropped())
            }
            _ => Ok(()),
        }
    }

    /// The first statement that would come to nothing if the stream were closed now.
    fn unkept(&self) -> Option<Unkept> {
        let is_given_up = self.connection.context().view.failure().is_some();
        if is_given_up || self.trace.overtaken || self.refused.is_some() {
            return None;
        }
        self.connection.context().trail.blame_request();
        self.leftovers.first(self.connection).inspect_err(|_| self.fail(ExecuteError::Busy)).ok()?
    }

    /// Why the present statement must fail, if it is [refused](Self::refused).
    fn refusal(&self) -> Option<StreamState> {
        self.refused.filter(|it| it.place <= self.trace.place).map(|it| it.state)
    }

    /// It works in a lost transaction too, since some clients describe a ROLLBACK before they send it.
    fn describe(&mut self, sql: &str, reply: &mut Reply) -> Result<(), Error> {
        self.begin_statement()?;
        self.pass_over_commits();
        self.trace.touched_data = true;
        let connection = self.connection;
        vfs::note_activity(connection.context().trail.statement(sql));
        let is_halting = self.is_halting();
        let (compiled, kind) = self.compile(|| sql::compile_afresh(connection, sql), is_halting);
        if is_halting {
            return Err(self.halt(kind));
        }
        let statement = compiled.map_err(|failure| sql::explain(connection, failure))?;
        // Anything else might be described by a permanent table that a TEMP one had hidden.
        if self.trace.lost_temp && !kind.ends_transaction() {
            return Err(self.transaction_lost());
        }
        let parameters = (0..statement.parameter_count())
            .map(|index| sql::parameter_name(&statement, index))
            .collect::<Result<_, _>>();
        let description = Description {
            parameters: parameters.map_err(|failure| sql::explain(connection, failure))?,
            columns: statement.columns().collect(),
            is_explain: statement.is_explain(),
            is_readonly: statement.is_readonly(),
        };
        reply.describe(&description, vfs::hold_columns);
        Ok(())
    }

    fn store(&self, id: i32, sql: &str, stored: &mut BTreeMap<i32, String>) -> Result<(), Error> {
        if stored.contains_key(&id) {
            return Err(Error::new("SQL_EXISTS", format!("SQL {id} is stored already")));
        }
        let max_bytes = self.connection.context().view.shared().engine.limits.stored_sql_bytes;
        let texts = stored.values().map(String::as_str).chain([sql]);
        if texts.map(|text| text.len() + STORED_SQL_OVERHEAD_BYTES).sum::<usize>() > max_bytes {
            let message = format!("a stream may store {max_bytes} bytes of SQL; close some");
            return Err(Error::new("SQL_STORE_TOO_LARGE", message));
        }
        stored.insert(id, sql.to_owned());
        Ok(())
    }

    fn close(&mut self) {
        self.connection.context().trail.blame_request();
        self.trace.unkept = self.unkept();
        if !self.connection.is_autocommit() {
            self.own("ROLLBACK");
        }
        self.trace.tried_to_write |= self.wrote_in_transaction;
        self.trace.foreign_keys.handle_close();
        self.trace.status = Status::Closed;
    }

    /// Does work whose result goes into the reply, and notes which state it saw.
    ///
    /// The connection also takes snapshots for Roost's own ends, as in [`Self::pass_over`]. Those may be
    /// newer than anything in the reply, so they must not decide its txid.
    fn for_the_reply<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let taken_before = self.connection.context().view.snapshots_taken;
        let had_snapshot = self.connection.context().view.footprint().is_some();
        let touched_before = std::mem::take(&mut self.trace.touched_data);
        let outcome = work(self);
        self.read_outside_snapshot |= self.trace.touched_data && !had_snapshot;
        self.trace.touched_data |= touched_before;
        let view = &self.connection.context().view;
        if had_snapshot || view.snapshots_taken > taken_before || self.trace.shown.is_none() {
            self.trace.shown = Some(view.seen());
        }
        outcome
    }

    /// The one path by which a client's statement runs.
    fn statement(
        &mut self,
        compile: impl FnOnce() -> Result<vfs::Statement<'a>, Failure>,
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
        let outcome = match room {
            Err(too_large) if !kind.ends_transaction() => Err(too_large.into()),
            _ => (self.check_status(status, kind, compiled.is_ok()))
                .and_then(|()| self.run_compiled(compiled, kind, args, named_args, out)),
        };
        if let (Err(error), true) = (&outcome, was_autocommit && kind.begins_transaction()) {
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

    /// A rollback keeps its snapshot if a virtual table has a blob open then, as an R-tree does once
    /// it is written. SQLite ends that read only with the next, which would see the old snapshot.
    fn end_stray_read(&self) {
        let has_snapshot = || self.connection.context().view.footprint().is_some();
        if has_snapshot() && self.connection.is_autocommit() {
            self.own("PRAGMA schema_version");
            if has_snapshot() {
                // Something still holds it, and only closing the connection will end it.
                self.fail(ExecuteError::Busy);
            }
        }
    }

    /// Compiling reads the database, and so can lose a transaction too.
    fn compile(
        &mut self,
        compile: impl FnOnce() -> Result<vfs::Statement<'a>, Failure>,
        only_controls: bool,
    ) -> (Result<vfs::Statement<'a>, Failure>, Kind) {
        let connection = self.connection;
        self.watch_transaction();
        connection.context().sandbox.forget_asked();
        let refreshed = sql::refresh_schema(connection);
        connection.context().sandbox.only_controls = only_controls;
        let compiled = refreshed.map_err(Failure::from).and_then(|()| compile());
        connection.context().sandbox.only_controls = false;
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
                self.pin_schema_for_temp_search_tables();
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
            let uses_off = origin.has_committed(connection) && !self.is_rust_client;
            self.trace.foreign_keys.handle_success(connection, ran, uses_off);
            if usage.ends_deferral {
                self.own("PRAGMA defer_foreign_keys = OFF");
            }
        } else {
            self.leftovers.handle_failure(self.trace.place, ran);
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
            // The COMMIT of a write leaves a record even if no page changed, so that a repeat finds it.
            let came_with_write = std::mem::take(&mut connection.context().view.came_with_write);
            self.trace.tried_to_write |=
                came_with_write && outcome.is_ok() && kind != Kind::Rollback;
            self.trace.tried_to_write |= std::mem::take(&mut self.wrote_in_transaction);
        }
        outcome
    }

    /// See [`Trace::has_unseen_rollback`].
    fn check_rollback_was_seen(&mut self, kind: Kind, writes: bool) -> Result<(), Failure> {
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

    /// Until a transaction has a snapshot, another stream's change of schema has all its tables connected
    /// anew. A TEMP search table would then miss the terms that it had been keeping in memory.
    fn pin_schema_for_temp_search_tables(&self) {
        let has_any = self.connection.context().sandbox.made_temp_search_table;
        let has_snapshot = || self.connection.context().view.footprint().is_some();
        if has_any && !self.connection.is_autocommit() && !has_snapshot() {
            self.own("SELECT count(*) FROM main.sqlite_schema WHERE rowid = 0");
        }
    }

    fn watch_transaction(&self) {
        let is_open = !self.connection.is_autocommit();
        self.connection.context().transaction =
            if is_open { Transaction::Open } else { Transaction::None };
    }

    /// After a statement, the connection is in a transaction only if the client began it, and all that
    /// the client did there is in it. Otherwise the client has ended it, or is told that it is lost.
    fn follow_transaction(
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
    fn lose_transaction(&mut self) {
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

    /// Takes note of a statement that was skipped or has failed, and that a late copy of the request
    /// might run to its end.
    fn pass_over(&mut self, sql: &str) {
        let is_read_only = self.connection.context().view.caller_is_read_only;
        if self.trace.tried_to_write || is_read_only || broken!(ASkippedWriteBindsNoKey) {
            return;
        }
        let intent = if self.overran.contains(&self.trace.place) {
            Intent::Write
        } else {
            let was_autocommit = self.connection.is_autocommit();
            self.connection.context().begin_statement();
            self.connection.context().trail.blame_request();
            let intent = sql::intent(self.connection, sql);
            if self.connection.is_autocommit() != was_autocommit {
                // Only for want of memory.
                self.fail(ExecuteError::Busy);
            }
            intent
        };
        self.wrote_in_transaction |= intent == Intent::Write;
        let may_autocommit = self.may_have_diverged && intent == Intent::Write;
        if intent == Intent::Commit || may_autocommit || self.is_autocommit() {
            self.trace.tried_to_write |= std::mem::take(&mut self.wrote_in_transaction);
        }
        // A write that was never compiled may be one that rolls back.
        self.may_have_diverged |= intent != Intent::Harmless;
    }

    /// Whether a statement that failed so, perhaps before it showed what it is, could succeed in
    /// another copy of the request.
    fn is_up_to_the_data(&self, error: &Error) -> bool {
        match error.code {
            roost_hrana::UNSENDABLE => true,
            "SQLITE_ERROR" | "SQLITE_CONSTRAINT" | "RESPONSE_TOO_LARGE" => true,
            // Compiling a view or connecting a virtual table can end so.
            "SQLITE_NOMEM" | "SQLITE_INTERRUPT" | "SQLITE_CORRUPT" => true,
            sql::KEYS_ARE_ON | StreamState::ERROR_CODE => true,
            "TRANSACTION_LOST" => !self.came_lost,
            "STREAM_EXPIRED" => false,
            _ => self.halted.is_some(),
        }
    }

    /// As [`Self::pass_over`] for a script, from the statement that failed. Those behind it cannot be told apart
    /// without being compiled, so if there may be any they are taken to commit.
    fn pass_over_script(&mut self, script: &str, error: &Error) {
        let script = script.trim_end_matches(|c: char| c.is_whitespace() || ";\0".contains(c));
        let is_up_to_the_data = self.is_up_to_the_data(error);
        if script.contains(';') && (is_up_to_the_data || error.code.starts_with("SQLITE_")) {
            self.trace.tried_to_write |= !self.connection.context().view.caller_is_read_only;
        } else if is_up_to_the_data {
            self.pass_over(script);
        }
    }

    /// Also fails if the run has been given up; nobody will read that error.
    fn begin_statement(&mut self) -> Result<(), Error> {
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

    /// A text that is missing may have been a BEGIN.
    fn text_to_run<'s>(
        &mut self,
        sql: &'s Sql,
        stored: &'s BTreeMap<i32, String>,
    ) -> Result<&'s str, Error> {
        text(sql, stored).inspect_err(|error| self.halt_behind_begin(error))
    }

    /// For a text that failed, perhaps before SQLite came to its BEGIN.
    fn halt_if_unbegun(&mut self, sql: &str, error: &Error) {
        if sql::would_begin(sql) {
            self.halt_behind_begin(error);
        }
    }

    /// Otherwise the transaction's statements would each commit by themselves.
    fn halt_behind_begin(&mut self, error: &Error) {
        if self.is_autocommit() && !self.is_halting() {
            let message = format!("not executed, since its BEGIN failed: {}", error.message);
            (self.halted, self.may_begin_again) = (Some(Error::new(error.code, message)), true);
        }
    }

    /// A lost transaction is told of first, and ended.
    fn is_halting(&self) -> bool {
        self.trace.status == Status::Open && (self.trace.lost_temp || self.halted.is_some())
    }

    /// A client that missed the loss of its TEMP objects would next reach the permanent tables of the
    /// same names. Many ignore the failure of a ROLLBACK, so that does not count as telling them.
    fn halt(&mut self, kind: Kind) -> Error {
        self.trace.lost_temp &= kind == Kind::Rollback;
        self.may_begin_again = false;
        self.halted.get_or_insert_with(temp_lost).clone()
    }

    /// `status` is the stream's before the statement was compiled.
    fn check_status(
        &mut self,
        status: Status,
        kind: Kind,
        has_compiled: bool,
    ) -> Result<(), Error> {
        match (status, kind) {
            (Status::Open, _) | (Status::LostTransaction, Kind::Rollback) => Ok(()),
            (Status::Closed, _) => Err(stream_closed()),
            (Status::LostTransaction, _) => {
                if kind == Kind::Commit && has_compiled {
                    self.trace.status = Status::Open;
                    // SQLite does so at the end of a transaction that it has seen.
                    self.own("PRAGMA defer_foreign_keys = OFF");
                }
                Err(self.transaction_lost())
            }
        }
    }

    fn transaction_lost(&self) -> Error {
        let cause = match self.was_reclaimed {
            true => "was ended because the node is short of memory",
            false => "was lost to a failover, a timeout or an error",
        };
        let message =
            format!("the transaction {cause}, and did not commit; roll back and start it again");
        Error::new("TRANSACTION_LOST", message)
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

    /// Our own statements fail only for want of memory.
    fn own(&self, sql: &str) {
        if sql::run_own(self.connection, sql).is_err() {
            self.fail(ExecuteError::Busy);
        }
    }

    fn fail(&self, error: ExecuteError) {
        self.connection.context().view.fail(error);
    }
}

/// Fails the whole request if its errors alone have made its reply too long to keep.
pub fn check_reply_size(connection: &Connection, bytes: usize) -> Result<(), ExecuteError> {
    let view = &mut connection.context().view;
    let max_bytes = view.shared().engine.limits.whole_reply_bytes();
    if bytes <= max_bytes {
        return Ok(());
    }
    let message = format!("the reply would be over {max_bytes} bytes; send fewer statements");
    let error = ExecuteError::from(BadRequest { code: "RESPONSE_TOO_LARGE", message });
    view.fail(error.clone());
    Err(error)
}

/// Whether they are one batch that rolls itself back unless it has committed, as a client's `batch()` is.
fn is_whole_transaction(requests: &[StreamRequest]) -> bool {
    let [StreamRequest::Batch(batch)] = requests else { return false };
    batch.steps.iter().any(|step| {
        matches!(&step.condition, Some(Condition::Not(it)) if matches!(**it, Condition::Ok(_)))
    })
}

/// Whether they are what `@libsql/client` sends to commit an interactive transaction. Unlike Roost's own
/// clients, it asks for no rows.
fn is_javascript_commit(requests: &[StreamRequest]) -> bool {
    use StreamRequest::{Close, Execute};
    matches!(requests, [Execute(commit)] | [Execute(commit), Close]
        if !commit.want_rows && matches!(&commit.sql, Sql::Text(sql) if sql == "COMMIT"))
}

/// Whether they are what libSQL's Rust client sends when it expects no transaction to be left open.
fn is_closing_batch(requests: &[StreamRequest]) -> bool {
    use StreamRequest::{Batch, Close, GetAutocommit};
    matches!(requests, [Batch(_), GetAutocommit, Close])
}

fn has_statements(request: &StreamRequest) -> bool {
    use StreamRequest::{Batch, Execute, Sequence};
    matches!(request, Execute(_) | Batch(_) | Sequence(_))
}

fn text<'a>(sql: &'a Sql, stored: &'a BTreeMap<i32, String>) -> Result<&'a str, Error> {
    match sql {
        Sql::Text(text) => Ok(text),
        Sql::Stored(id) => (stored.get(id).map(String::as_str))
            .ok_or_else(|| Error::new("SQL_NOT_FOUND", format!("no SQL is stored as {id}"))),
    }
}

fn stream_closed() -> Error {
    Error::new("STREAM_CLOSED", "the stream was closed earlier in this pipeline")
}

fn temp_lost() -> Error {
    let message = "the stream's TEMP objects were lost to a failover, to idleness, to a shortage \
        of memory, or with a transaction or a statement that failed; make them again";
    Error::new("STREAM_EXPIRED", message)
}

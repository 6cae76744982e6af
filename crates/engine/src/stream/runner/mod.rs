//! Runs the requests of a pipeline on a stream's connection, and writes their reply.

mod copies;
mod halting;
mod requests;
mod statement;
mod transaction;

use std::collections::BTreeMap;

use roost_breaks::broken;
use roost_format::TxId;
use roost_hrana::{
    Batch, Condition, Error, Notice, Place, Reply, Sql, StreamRequest, StreamState, Unkept,
};

use crate::error::{BadRequest, ExecuteError};
use crate::fiber;
use crate::request::baton::Reader;
use crate::sql::{self, Intent};
use crate::stream::dropped_errors;
use crate::stream::foreign_keys::ForeignKeys;
use crate::stream::leftovers::Leftovers;
use crate::stream::trace::{Status, Trace};
use crate::vfs::Connection;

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
    /// Its transaction is lost, but may still be committed by the request's first statement.
    pub lost_reader: Option<Reader>,
    /// The transaction that it came with is [provisional](crate::stream::owing).
    pub came_provisional: bool,
    /// Its reply may be held, and so a deferred transaction [reserves](crate::pages::Habits) the writer's turn.
    pub may_reserve: bool,
    /// How many snapshots were taken only to keep the schema fresh, for statements that do not show it.
    unshown_snapshots: u64,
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
            is_lost: false,
            came_with_snapshot: connection.context().view.footprint().is_some(),
            keeps_snapshot: false,
            had_write_lock: false,
            is_inner_step: true,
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
            lost_reader: None,
            came_provisional: false,
            may_reserve: false,
            unshown_snapshots: 0,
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
        self.trace.shown =
            self.trace.came_with_snapshot.then(|| self.connection.context().view.seen());
        self.trace.had_write_lock = self.connection.context().view.has_write_lock();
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
                    let lost = self.cannot_roll_back().then(|| self.transaction_lost());
                    self.trace.is_lost |= lost.is_some();
                    self.close();
                    // The client keeps its baton only if its close fails.
                    let untold = self.trace.has_untold_error.then(|| dropped.take());
                    reply.plain("close", untold.flatten().or(lost).map_or(Ok(()), Err));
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
        self.trace.is_inner_step &= is_open;
        {
            // The write lock may be its client's mutex, so that COMMIT must be able to fail too.
            let view = &mut self.connection.context().view;
            let has_lock = view.has_write_lock() && !broken!(ALockHoldersCommitLeavesNoRecord);
            view.came_with_write =
                is_open && (self.wrote_in_transaction || view.came_with_write || has_lock);
        }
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
        self.trace.keeps_snapshot = self.trace.came_with_snapshot
            && self.connection.context().view.snapshots_taken == 0
            && !self.read_outside_snapshot;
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
        fiber::hold_reply(reply_bytes);
        self.connection.context().tick();
        fiber::refusal().into_iter().for_each(|refusal| self.fail(refusal.into()));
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

    /// As the client should see it: a lost transaction is still open.
    fn is_autocommit(&self) -> bool {
        self.trace.status != Status::LostTransaction && self.connection.is_autocommit()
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

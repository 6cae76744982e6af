//! Runs the requests of a pipeline on a stream's connection, and writes their reply.

use std::collections::BTreeMap;

use roost_hrana::{
    Batch, Description, Effect, Error, NamedArg, Reply, Rows, Sql, Statement, StreamRequest, Value,
};

use crate::sql::{self, Failure, Kind};
use crate::vfs::{self, Connection, codes};
use crate::{BadRequest, ExecuteError};

/// Counted for each stored text, so that their number is bounded too.
const STORED_SQL_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Open,
    /// Every statement fails until the client ends the transaction that it believes is open.
    LostTransaction,
    /// Every statement of this one request fails.
    LostTemp,
    Closed,
}

/// Where a statement is in its pipeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    request: usize,
    /// In a batch or a sequence.
    step: usize,
}

/// What a pipeline did, apart from its commits.
#[derive(Clone, Copy, Debug)]
pub struct Trace {
    pub status: Status,
    /// Something in the reply may depend on the database.
    pub touched_data: bool,
    /// A statement tried to write, and its transaction has ended.
    pub tried_to_write: bool,
    /// Another writer came between a transaction's read and its write, and the run was cut short.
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
    trace: Trace,
    wrote_in_transaction: bool,
}

impl<'a> Runner<'a> {
    pub fn new(
        connection: &'a Connection,
        status: Status,
        is_fresh: bool,
        overran: &'a [Place],
    ) -> Self {
        // That a transaction is lost is a claim about the database, and so must pass the gate.
        let touched_data = status == Status::LostTransaction;
        let trace = Trace {
            status,
            touched_data,
            tried_to_write: false,
            overtaken: false,
            place: Place::default(),
        };
        let (was_reclaimed, wrote_in_transaction) = (false, false);
        Self { connection, is_fresh, overran, was_reclaimed, trace, wrote_in_transaction }
    }

    pub fn run(
        mut self,
        requests: &[StreamRequest],
        stored: &mut BTreeMap<i32, String>,
        reply: &mut Reply,
    ) -> Trace {
        for (index, request) in requests.iter().enumerate() {
            if !self.may_go_on(reply.bytes()) {
                break;
            }
            self.trace.place = Place { request: index, step: 0 };
            match request {
                StreamRequest::Batch(batch) => self.batch(batch, stored, reply),
                _ if self.trace.status == Status::Closed => reply.plain("", Err(stream_closed())),
                StreamRequest::Execute(statement) => {
                    reply.execute(|rows| self.execute(statement, stored, rows));
                }
                StreamRequest::Sequence(sql) => {
                    reply.plain("sequence", text(sql, stored).and_then(|sql| self.sequence(sql)));
                }
                StreamRequest::Describe(sql) => {
                    if let Err(error) = text(sql, stored).and_then(|sql| self.describe(sql, reply))
                    {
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
                StreamRequest::GetAutocommit => reply.autocommit(self.is_autocommit()),
                StreamRequest::Close => {
                    self.close();
                    reply.plain("close", Ok(()));
                }
            }
        }
        self.trace
    }

    /// It ticks, since a pipeline can be long and slow without beginning a statement. Nobody will read
    /// the reply of one that has failed.
    fn may_go_on(&self, reply_bytes: usize) -> bool {
        self.connection.context().tick();
        // Its rows were counted as they came, but not the names of columns, nor errors. If it is only
        // the request's own limit that is reached, the next statement fails.
        vfs::hold_reply(reply_bytes);
        vfs::refusal().into_iter().for_each(|refusal| self.fail(refusal.into()));
        check_reply_size(self.connection, reply_bytes).is_ok()
            && self.connection.context().view.failure().is_none()
    }

    /// As the client should see it: a lost transaction is still open.
    fn is_autocommit(&self) -> bool {
        self.trace.status != Status::LostTransaction && self.connection.is_autocommit()
    }

    fn batch(&mut self, batch: &Batch, stored: &BTreeMap<i32, String>, reply: &mut Reply) {
        reply.batch(|reply| {
            let mut succeeded = Vec::with_capacity(batch.steps.len());
            for step in &batch.steps {
                if !self.may_go_on(reply.bytes()) {
                    break;
                }
                self.trace.place.step = succeeded.len();
                let wanted = (step.condition.as_ref())
                    .is_none_or(|condition| condition.holds(&succeeded, self.is_autocommit()));
                succeeded.push(if wanted {
                    Some(reply.step(|rows| self.execute(&step.statement, stored, rows)))
                } else {
                    reply.skip();
                    None
                });
            }
        });
    }

    fn execute(
        &mut self,
        statement: &Statement,
        stored: &BTreeMap<i32, String>,
        rows: &mut Rows<'_>,
    ) -> Result<Effect, Error> {
        let Statement { sql, args, named_args, want_rows } = statement;
        let sql = text(sql, stored)?;
        let connection = self.connection;
        vfs::note_activity(connection.context().trail.statement(sql));
        self.statement(|| sql::compile(connection, sql), args, named_args, Some((rows, *want_rows)))
    }

    fn sequence(&mut self, script: &str) -> Result<(), Error> {
        sql::check_text(script)?;
        // Only compiling a script tells its statements apart, so quarantine holds it whole.
        let activity = self.connection.context().trail.statement(script);
        // With no NUL to end it, SQLite would copy the rest of the script for each statement.
        let script = format!("{script}\0");
        let mut rest = script.as_str();
        let connection = self.connection;
        while rest != "\0" {
            vfs::note_activity(activity);
            let compile = || {
                let statement;
                (statement, rest) = sql::compile_first(connection, rest)?;
                Ok(statement)
            };
            match self.statement(compile, &[], &[], None) {
                Err(error) if error.code == sql::NO_STATEMENT => break,
                outcome => outcome?,
            };
            self.trace.place.step += 1;
        }
        Ok(())
    }

    /// It works in a lost transaction too, since some clients describe a ROLLBACK before they send it.
    fn describe(&mut self, sql: &str, reply: &mut Reply) -> Result<(), Error> {
        self.begin_statement()?;
        self.trace.touched_data = true;
        vfs::note_activity(self.connection.context().trail.statement(sql));
        let compiled = sql::compile_afresh(self.connection, sql);
        let statement = compiled.map_err(|failure| sql::explain(self.connection, failure))?;
        let parameters = 0..statement.parameter_count();
        reply.describe(&Description {
            parameters: parameters.map(|index| statement.parameter_name(index)).collect(),
            columns: statement.columns().collect(),
            is_explain: statement.is_explain(),
            is_readonly: statement.is_readonly(),
        });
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
        if !self.connection.is_autocommit() {
            self.own("ROLLBACK");
        }
        self.trace.tried_to_write |= self.wrote_in_transaction;
        self.trace.status = Status::Closed;
    }

    /// The one path by which a client's statement runs.
    fn statement(
        &mut self,
        compile: impl FnOnce() -> Result<vfs::Statement<'a>, Failure>,
        args: &[Value],
        named_args: &[NamedArg],
        out: Option<(&mut Rows<'_>, bool)>,
    ) -> Result<Effect, Error> {
        self.begin_statement()?;
        // Neither a full reply nor a lost transaction may keep a client from ending its transaction.
        let room = out.as_ref().map_or(Ok(()), |(rows, _)| rows.check_size());
        self.connection.context().sandbox.only_endings =
            room.is_err() || self.trace.status != Status::Open;
        let compiled = compile();
        self.connection.context().sandbox.only_endings = false;
        let asked = self.connection.context().sandbox.latest_kind();
        let kind = compiled.as_ref().map_or(asked, vfs::Statement::kind);
        if !kind.ends_transaction() {
            room?;
        }
        self.check_status(kind, compiled.is_ok())?;
        let was_in_transaction = !self.connection.is_autocommit();
        if !was_in_transaction {
            self.connection.context().view.read_only = kind == Kind::Begin { read_only: true };
        }
        let controls = kind.controls_transaction();
        self.connection.context().trail.handle_compiled(controls);
        let mut writes = kind.may_write();
        let outcome = compiled.and_then(|mut statement| {
            writes = !controls && !statement.is_readonly() && !statement.is_explain();
            sql::bind(&mut statement, args, named_args)?;
            if self.trace.status == Status::LostTransaction {
                // Gives the client's ROLLBACK something to end.
                self.own("BEGIN");
                self.trace.status = Status::Open;
            }
            sql::run(self.connection, statement, out)
        });

        self.trace.touched_data |= !controls || outcome.is_err();
        let outcome = outcome.map_err(|failure| {
            // A statement that fails the same way on any database has not tried to write.
            writes &= !matches!(failure, Failure::Invalid(_));
            self.note(&failure, was_in_transaction && !controls);
            let error = sql::explain(self.connection, failure);
            writes &= error.code != sql::PARSE_ERROR;
            error
        });
        self.wrote_in_transaction |= writes && self.connection.context().view.may_write();
        if self.connection.is_autocommit() {
            self.trace.tried_to_write |= std::mem::take(&mut self.wrote_in_transaction);
        }
        outcome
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
        // They went with the abandoned connection. A client that was not told would next reach
        // the permanent tables of the same names.
        if self.trace.status == Status::LostTemp {
            return temp_lost();
        }
        if !self.connection.is_autocommit() {
            self.own("ROLLBACK");
            self.trace.status = Status::LostTransaction;
        }
        let view = &self.connection.context().view;
        self.trace.touched_data = true;
        self.trace.tried_to_write |= !view.caller_is_read_only;
        Error::new("SQLITE_INTERRUPT", sql::out_of_time(&view.shared().engine.limits))
    }

    fn check_status(&mut self, kind: Kind, has_compiled: bool) -> Result<(), Error> {
        match (self.trace.status, kind) {
            (Status::Open, _) => Ok(()),
            (Status::Closed, _) => Err(stream_closed()),
            (Status::LostTemp, _) => Err(temp_lost()),
            (Status::LostTransaction, Kind::Rollback) => Ok(()),
            (Status::LostTransaction, _) => {
                if kind == Kind::Commit && has_compiled {
                    self.trace.status = Status::Open;
                }
                let cause = match self.was_reclaimed {
                    true => "was ended because the node is short of memory",
                    false => "was lost to a failover, a timeout or an error",
                };
                let message = format!(
                    "the transaction {cause}, and did not commit; roll back and start it again"
                );
                Err(Error::new("TRANSACTION_LOST", message))
            }
        }
    }

    /// Draws the consequences of a failed statement for the rest of the pipeline.
    fn note(&mut self, failure: &Failure, inside_transaction: bool) {
        let may_end_transaction = match failure {
            Failure::Sqlite(error) => {
                match error.extended_code {
                    codes::SQLITE_BUSY_SNAPSHOT if self.is_fresh => self.trace.overtaken = true,
                    codes::SQLITE_BUSY if self.is_fresh => self.fail(ExecuteError::Busy),
                    _ => {}
                }
                sql::may_end_transaction(error)
            }
            Failure::TooLarge(_) => true,
            Failure::Invalid(_) => false,
        };
        // Otherwise the transaction's remaining statements would each commit by themselves.
        if inside_transaction && may_end_transaction && self.connection.is_autocommit() {
            self.trace.status = Status::LostTransaction;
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
        of memory, or with a statement that would not stop; make them again";
    Error::new("STREAM_EXPIRED", message)
}

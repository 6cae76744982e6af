//! Compiling, binding and running one statement.

use std::ffi::c_int;

use roost_hrana::{Effect, Error, NamedArg, RowError, Rows, TooLarge, UNSENDABLE, Value, ValueRef};

use super::errors::may_leave_a_trace;
use super::{PARSE_ERROR, settings};
use crate::context::kind::{after_begin_readonly, begins_read_only};
use crate::context::sandbox::{HIDDEN_OPTIMIZE, StandIn};
use crate::context::{Kind, Usage};
use crate::error::BadRequest;
use crate::fiber;
use crate::vfs::{self, Connection, SqliteError, Statement, codes};

pub const NO_STATEMENT: &str = "SQL_NO_STATEMENT";
const ALTERED_BY_UTF_16: &str = "U+FFFE or U+FFFF, which SQLite cannot put in a UTF-16 database";
const FEW_PARAMETERS: usize = 64;

#[derive(Debug)]
pub enum Failure {
    Sqlite(SqliteError),
    /// The statement was stopped part of the way through its rows.
    TooLarge(TooLarge),
    /// The statement was undone, since its result has a value that the reply cannot carry.
    Unsendable(Error),
    /// The statement never began.
    Invalid(Error),
}

impl Failure {
    /// For a statement that did not compile: whether it might have on another schema.
    pub fn is_up_to_the_schema(&self) -> bool {
        matches!(self, Self::Sqlite(error) if error.code() == vfs::codes::SQLITE_ERROR && !super::errors::is_syntax_error(error))
    }

    pub fn may_leave_a_trace(&self) -> bool {
        match self {
            Self::Sqlite(error) => may_leave_a_trace(error),
            Self::TooLarge(_) | Self::Unsendable(_) => true,
            Self::Invalid(_) => false,
        }
    }
}

impl From<SqliteError> for Failure {
    fn from(error: SqliteError) -> Self {
        Self::Sqlite(error)
    }
}

impl From<RowError> for Failure {
    fn from(error: RowError) -> Self {
        match error {
            RowError::TooLarge(too_large) => Self::TooLarge(too_large),
            RowError::NoMemory => stopped(codes::SQLITE_NOMEM),
            RowError::Unsendable(error) => Self::Unsendable(error),
        }
    }
}

fn invalid(code: &'static str, message: impl Into<String>) -> Failure {
    Failure::Invalid(Error::new(code, message))
}

/// SQLite takes a NUL for the end of the text, and would run `DELETE FROM t\0 WHERE ...` on every row.
pub fn check_text(sql: &str) -> Result<(), Error> {
    if sql.contains('\0') {
        return Err(Error::new(PARSE_ERROR, "the SQL has a NUL character"));
    }
    Ok(())
}

/// Compiles a text that must hold exactly one statement.
pub fn compile<'c>(connection: &'c Connection, sql: &str) -> Result<Statement<'c>, Failure> {
    if let Some(statement) = connection.cached(sql) {
        fiber::note_reach(statement.reach());
        return Ok(statement);
    }
    let mut statement = compile_afresh(connection, sql)?;
    let asked = connection.context().sandbox.asked;
    let is_rare = asked.optimizes || matches!(statement.kind(), Kind::Unknown | Kind::Schema);
    let usage @ Usage { savepoint, reads_a_lease, writes_timers, .. } = asked.usage;
    let needs_usage = usage.touches_temp() || savepoint.is_some() || reads_a_lease || writes_timers;
    if !asked.pragma && !needs_usage && !is_rare && !statement.is_explain() {
        statement.cache_as(sql);
    }
    Ok(statement)
}

/// For a statement that will not be run. Until it runs, one from the cache may have the columns of
/// a change of schema that was rolled back.
pub fn compile_afresh<'c>(connection: &'c Connection, sql: &str) -> Result<Statement<'c>, Failure> {
    check_text(sql).map_err(Failure::Invalid)?;
    let (statement, rest) = compile_first(connection, sql)?;
    if !rest.is_empty() && !is_blank(connection, rest)? {
        let message = "the SQL has more than one statement; send a batch or a sequence";
        return Err(invalid("SQL_MANY_STATEMENTS", message));
    }
    Ok(statement)
}

/// Whether SQLite finds no statement in the text. Any that it does find has no effect.
fn is_blank(connection: &Connection, sql: &str) -> Result<bool, SqliteError> {
    let before = std::mem::replace(&mut connection.context().sandbox.only_controls, true);
    let compiled = connection.compile(sql);
    connection.context().sandbox.only_controls = before;
    match compiled {
        Ok((statement, _)) => Ok(statement.is_none()),
        Err(error) if may_leave_a_trace(&error) => Err(error),
        Err(_) => Ok(false),
    }
}

/// Also returns the text after the statement.
pub fn compile_first<'c, 's>(
    connection: &'c Connection,
    sql: &'s str,
) -> Result<(Statement<'c>, &'s str), Failure> {
    if let Some(rest) = after_begin_readonly(sql) {
        return Ok((compile_first(connection, "BEGIN TRANSACTION READONLY")?.0, rest));
    }
    connection.context().sandbox.forget_asked();
    connection.context().sandbox.compiling = true;
    let compiled = connection.compile(sql);
    connection.context().sandbox.compiling = false;
    let asked = connection.context().sandbox.asked;
    let (own, rest) = compiled?;
    let empty = || invalid(NO_STATEMENT, "the SQL is empty");
    let mut statement = own.ok_or_else(empty)?;
    let text = &sql[..sql.len() - rest.len()];
    let kind = match asked.kind {
        _ if statement.is_explain() => Kind::Other,
        Kind::Begin { .. } => Kind::Begin { read_only: begins_read_only(text) },
        kind => kind,
    };
    let is_query = statement.is_readonly() && !statement.is_explain() && kind != Kind::Pragma;
    if asked.optimizes && is_query && !connection.context().sandbox.query_may_optimize() {
        return Err(invalid("SQLITE_AUTH", HIDDEN_OPTIMIZE));
    }
    if let (Kind::Pragma, Some(stand_in)) = (kind, asked.stand_in) {
        let query = match stand_in {
            StandIn::Query(query) => query.to_owned(),
            StandIn::DataVersion => {
                format!("SELECT {} AS data_version", settings::data_version(connection)?)
            }
        };
        statement = connection.compile(&query)?.0.ok_or_else(empty)?;
    }
    statement.set_kind(kind);
    statement.set_reach(asked.reach());
    fiber::note_reach(asked.reach());
    Ok((statement, rest))
}

/// Every parameter needs an argument and every argument a parameter. Names win over positions.
pub fn bind(
    statement: &mut Statement<'_>,
    args: &[Value],
    named: &[NamedArg],
) -> Result<(), Failure> {
    let mismatch = |message: String| invalid("ARGS_INVALID", message);
    let count = statement.parameter_count();
    if args.len() > count || named.len() > count {
        let given = args.len().max(named.len());
        return Err(mismatch(format!("{given} arguments were given for {count} parameters")));
    }
    if !statement.is_ascii() && is_altered_by_encoding(statement.connection(), statement.sql())? {
        return Err(invalid(UNSENDABLE, format!("the SQL has {ALTERED_BY_UTF_16}")));
    }
    let mut used = vec![false; named.len()];
    for index in 0..count {
        let name = if named.is_empty() { None } else { parameter_name(statement, index)? };
        let value = match name.and_then(|name| find_named(named, name, index)) {
            Some(position) => {
                used[position] = true;
                &named[position].value
            }
            None => args
                .get(index)
                .ok_or_else(|| mismatch(format!("parameter {} has no argument", index + 1)))?,
        };
        let fault = match value {
            Value::Invalid(invalid) => Some(invalid.to_string()),
            Value::Text(text)
                if is_altered_by_encoding(statement.connection(), text.as_bytes())? =>
            {
                Some(format!("text with {ALTERED_BY_UTF_16}"))
            }
            _ => None,
        };
        if let Some(invalid) = fault {
            let name = name.map_or_else(|| (index + 1).to_string().into(), String::from_utf8_lossy);
            return Err(mismatch(format!("the argument for parameter {name:.80} is {invalid}")));
        }
        statement.bind(index, value)?;
    }
    match used.iter().position(|used| !used) {
        Some(unused) => Err(mismatch(format!("no parameter is named {:?}", named[unused].name))),
        None => Ok(()),
    }
}

/// SQLite turns U+FFFE and U+FFFF into U+FFFD when it converts text for a database in UTF-16.
fn is_altered_by_encoding(connection: &Connection, text: &[u8]) -> Result<bool, SqliteError> {
    let is_at_risk = |it: &[u8]| matches!(it, [0xef, 0xbf, 0xbe | 0xbf]);
    // `PRAGMA encoding` would read the database, and so give an open transaction its snapshot.
    let bytes_of_a_letter = || run_own(connection, "SELECT length(CAST('a' AS BLOB))");
    Ok(text.contains(&0xef) && text.windows(3).any(is_at_risk) && bytes_of_a_letter()? == Some(2))
}

/// SQLite searches all the names for it, and [`find_named`] all the arguments. For thousands that takes
/// seconds, so it ticks.
pub fn parameter_name<'s>(
    statement: &'s Statement<'_>,
    index: usize,
) -> Result<Option<&'s [u8]>, Failure> {
    if index >= FEW_PARAMETERS && !statement.connection().context().tick() {
        return Err(stopped(codes::SQLITE_INTERRUPT));
    }
    Ok(statement.parameter_name(index))
}

/// An argument's name may leave out the parameter's first character, such as `:`, but one that has it
/// wins. Arguments tend to come in the parameters' order, so the one at `hint` is tried first.
fn find_named(named: &[NamedArg], parameter: &[u8], hint: usize) -> Option<usize> {
    let find = |name: &[u8]| {
        let is_it = |arg: &NamedArg| arg.name.as_bytes() == name;
        if named.get(hint).is_some_and(is_it) { Some(hint) } else { named.iter().position(is_it) }
    };
    find(parameter).or_else(|| find(parameter.get(1..)?))
}

/// Runs a statement to its end. Its columns go to `out`, and its rows too if they are wanted.
pub fn run<'c>(
    connection: &'c Connection,
    mut statement: Statement<'c>,
    out: Option<(&mut Rows<'_>, bool)>,
) -> Result<Effect, Failure> {
    let kind = statement.kind();
    if std::mem::take(&mut connection.context().sandbox.asked.sets_flag) {
        // A flag changes when its pragma is compiled, so that is done only now. Behind an EXPLAIN,
        // SQLite would not retire the statements that were compiled under the old one.
        connection.forget_statements();
        let sql = statement.into_sql();
        statement = connection.compile(&sql)?.0.ok_or_else(|| stopped(codes::SQLITE_NOMEM))?;
    }
    // A virtual table that is connected for a query may compile changes of its own.
    let changes_rows = matches!(kind, Kind::Delete | Kind::Change) && !statement.is_readonly();
    let may_add = !statement.is_readonly() && !kind.controls_transaction() && kind != Kind::Delete;
    connection.context().view.may_have_added |= may_add;
    take_care(connection, &statement)?;

    let mut at_row = statement.step()?;
    if let Some((rows, want_rows)) = out {
        if let Err(error) = rows.columns(statement.columns(), fiber::hold_columns) {
            let has_ended_a_write = !at_row && !statement.is_readonly();
            let fatal = match &error {
                RowError::TooLarge(too_large) => Some(Error::from(*too_large)),
                RowError::Unsendable(error) if has_ended_a_write => Some(error.clone()),
                _ => None,
            };
            // The statement may have committed already, which only the request's failure undoes.
            if let Some(Error { code, message }) = fatal {
                connection.context().view.fail(BadRequest { code, message }.into());
            }
            return Err(if at_row { stop_at_row(statement, error) } else { error.into() });
        }
        while at_row && want_rows {
            let name_of = |index| statement.columns().nth(index)?.name;
            if let Err(error) = rows.row(statement.row(), fiber::hold_reply, name_of) {
                return Err(stop_at_row(statement, error));
            }
            at_row = statement.step()?;
        }
    }
    while at_row {
        at_row = statement.step()?;
    }
    if !changes_rows {
        return Ok(Effect::default());
    }
    Ok(Effect {
        affected_row_count: connection.change_counts().latest as u64,
        last_insert_rowid: Some(connection.last_insert_rowid()),
    })
}

/// Dropping the statement would commit it, and close its cursors under no guard.
fn stop_at_row(statement: Statement<'_>, error: RowError) -> Failure {
    match error {
        RowError::Unsendable(_) => statement.refuse_row(),
        RowError::TooLarge(_) | RowError::NoMemory => statement.abort(),
    }
    error.into()
}

/// A large program may have large constants, which cost no allocation. `sqlite-vec` burns no fuel, and
/// follows wild pointers when an allocation fails during a search.
fn take_care(connection: &Connection, statement: &Statement<'_>) -> Result<(), Failure> {
    let mut context = connection.context();
    if context.view.shared().engine.limits.allows_vectors {
        context.has_vectors |= connection.has_vector_table();
    }
    if statement.is_large() || context.has_vectors {
        fiber::offload();
    }
    if context.has_vectors {
        fiber::allow_overdraft();
    }
    if fiber::is_cancelled() { Err(stopped(codes::SQLITE_INTERRUPT)) } else { Ok(()) }
}

fn stopped(extended_code: c_int) -> Failure {
    Failure::Sqlite(SqliteError { extended_code, message: String::new() })
}

/// Runs a statement of the engine's own, outside the sandbox. Returns its first value, if that is an integer.
pub fn run_own(connection: &Connection, sql: &str) -> Result<Option<i64>, SqliteError> {
    with_own(connection, sql, |mut statement| {
        statement.step()?;
        Ok(match statement.row().next() {
            Some(ValueRef::Integer(integer)) => Some(integer),
            _ => None,
        })
    })
}

/// Compiles a statement of the engine's own for `run`, and keeps the sandbox open meanwhile.
pub fn with_own<T>(
    connection: &Connection,
    sql: &str,
    run: impl FnOnce(Statement<'_>) -> Result<T, SqliteError>,
) -> Result<T, SqliteError> {
    connection.context().begin_statement();
    connection.context().sandbox.trusted = true;
    let compiled = connection.compile(sql);
    let outcome = compiled.and_then(|(first, _)| run(first.expect("our own SQL is not blank")));
    connection.context().sandbox.trusted = false;
    outcome
}

//! SQLite's errors, under the codes that libSQL's clients know and with messages that say what to do.

use roost_hrana::Error;

use super::Failure;
use crate::context::Kind;
use crate::limits::Limits;
use crate::vfs::{Connection, SqliteError, codes};

pub const PARSE_ERROR: &str = "SQL_PARSE_ERROR";
pub const KEYS_ARE_ON: &str = "PRAGMA_WITHOUT_EFFECT";

/// Whether a constraint of the client's has failed, as it has for `OR ROLLBACK` and `RAISE(ROLLBACK)`.
pub fn is_constraint(error: &SqliteError) -> bool {
    error.code() == codes::SQLITE_CONSTRAINT
        && error.extended_code != codes::SQLITE_CONSTRAINT_COMMITHOOK
}

/// Whether the error may have struck anywhere in SQLite or a virtual table, as a lack of memory does.
/// The others are ordinary answers, which SQLite gives from places that are prepared for them.
pub fn may_leave_a_trace(error: &SqliteError) -> bool {
    use codes::{SQLITE_AUTH, SQLITE_BUSY, SQLITE_CONSTRAINT, SQLITE_ERROR, SQLITE_READONLY};
    ![SQLITE_AUTH, SQLITE_BUSY, SQLITE_CONSTRAINT, SQLITE_ERROR, SQLITE_READONLY]
        .contains(&error.code())
}

/// Also taints the connection, if the failure may have left a trace on it.
pub fn explain(connection: &Connection, failure: Failure) -> Error {
    if failure.may_leave_a_trace() || connection.context().sandbox.latest_kind() == Kind::Schema {
        connection.context().sandbox.taint();
    }
    match failure {
        Failure::Sqlite(error) => explain_sqlite(connection, error),
        Failure::TooLarge(too_large) => too_large.into(),
        Failure::Unsendable(error) | Failure::Invalid(error) => error,
    }
}

fn explain_sqlite(connection: &Connection, mut error: SqliteError) -> Error {
    let mut context = connection.context();
    // The compiler is stopped by a failed allocation.
    if error.code() == codes::SQLITE_NOMEM && context.pace.is_overdue(&context.view) {
        error.extended_code = codes::SQLITE_INTERRUPT;
    }
    if error.code() == codes::SQLITE_AUTH && context.sandbox.asked.key_action_refused {
        let message = "not executed, since a foreign key would carry this change to the table's \
            children after this caller's PRAGMA foreign_keys = OFF, which has no effect on another \
            stream or inside a transaction; to allow that, send PRAGMA foreign_keys = ON in one script \
            with this statement, before any BEGIN, or to avoid it send OFF there; if no client needs its \
            OFF any longer, send PRAGMA roost_forget_offs";
        return Error::new(KEYS_ARE_ON, message);
    }
    let denial = context.sandbox.denial.take();
    let limits = &context.view.shared().engine.limits;
    let message = match error.extended_code {
        codes::SQLITE_AUTH => denial.unwrap_or_else(|| error.message.clone()),
        codes::SQLITE_BUSY_SNAPSHOT => "another stream has written since this transaction first \
            read; roll back and start again, with BEGIN IMMEDIATE"
            .to_owned(),
        codes::SQLITE_BUSY => format!(
            "database is locked: other streams have been writing for {:?}; try again",
            limits.turn_wait
        ),
        codes::SQLITE_READONLY if context.view.caller_is_read_only => {
            "this token is read-only".to_owned()
        }
        codes::SQLITE_INTERRUPT => out_of_time(limits),
        codes::SQLITE_FULL => format!(
            "a database may hold {} bytes, and one request or transaction may change {}",
            limits.database_bytes, limits.transaction_bytes
        ),
        codes::SQLITE_NOMEM => out_of_memory(limits),
        codes::SQLITE_TOOBIG => format!(
            "a value or a row may hold {} bytes, and a statement's text {}",
            limits.value_bytes, limits.statement_bytes
        ),
        _ if !limits.allows_vectors && asks_for_vectors(&error.message) => {
            format!("{}; this node was started without --sqlite-vec", error.message)
        }
        _ => format!("SQLite error: {}", error.message),
    };
    Error::new(code_name(&error), message)
}

fn asks_for_vectors(message: &str) -> bool {
    message == "no such module: vec0" || message.starts_with("no such function: vec_")
}

pub fn out_of_time(limits: &Limits) -> String {
    format!("the statement was stopped after running for {:?}", limits.statement_time)
}

pub fn out_of_memory(limits: &Limits) -> String {
    format!(
        "the statement is too complex, or memory ran out: a request may use {} bytes",
        limits.memory_bytes
    )
}

pub fn is_syntax_error(error @ SqliteError { message, .. }: &SqliteError) -> bool {
    error.code() == codes::SQLITE_ERROR
        && (message.starts_with("near \"") && message.ends_with(": syntax error")
            || message.starts_with("unrecognized token")
            || message == "incomplete input")
}

fn code_name(error: &SqliteError) -> &'static str {
    match error.code() {
        _ if is_syntax_error(error) => PARSE_ERROR,
        codes::SQLITE_BUSY if error.extended_code == codes::SQLITE_BUSY_SNAPSHOT => {
            "SQLITE_BUSY_SNAPSHOT"
        }
        codes::SQLITE_ERROR => "SQLITE_ERROR",
        codes::SQLITE_INTERNAL => "SQLITE_INTERNAL",
        codes::SQLITE_ABORT => "SQLITE_ABORT",
        codes::SQLITE_BUSY => "SQLITE_BUSY",
        codes::SQLITE_LOCKED => "SQLITE_LOCKED",
        codes::SQLITE_NOMEM => "SQLITE_NOMEM",
        codes::SQLITE_READONLY => "SQLITE_READONLY",
        codes::SQLITE_INTERRUPT => "SQLITE_INTERRUPT",
        codes::SQLITE_IOERR => "SQLITE_IOERR",
        codes::SQLITE_CORRUPT => "SQLITE_CORRUPT",
        codes::SQLITE_FULL => "SQLITE_FULL",
        codes::SQLITE_CANTOPEN => "SQLITE_CANTOPEN",
        codes::SQLITE_SCHEMA => "SQLITE_SCHEMA",
        codes::SQLITE_TOOBIG => "SQLITE_TOOBIG",
        codes::SQLITE_CONSTRAINT => "SQLITE_CONSTRAINT",
        codes::SQLITE_MISMATCH => "SQLITE_MISMATCH",
        codes::SQLITE_MISUSE => "SQLITE_MISUSE",
        codes::SQLITE_AUTH => "SQLITE_AUTH",
        codes::SQLITE_RANGE => "SQLITE_RANGE",
        codes::SQLITE_NOTADB => "SQLITE_NOTADB",
        _ => "SQLITE_UNKNOWN",
    }
}

//! What a statement that did not run, or failed, would have done to another state of the database.
//!
//! A late copy of its request may meet that state. So a request that could have committed must bind
//! its key, and one that could only have read must cost no write.

use super::errors::{is_syntax_error, may_leave_a_trace};
use crate::context::Kind;
use crate::vfs::{Connection, SqliteError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// A query, a statement that makes nothing permanent, or text that is no SQL.
    Harmless,
    /// A COMMIT, or the end of a savepoint, which may be one.
    Commit,
    /// Of the whole transaction.
    Rollback,
    /// Anything that is not known to be one of the others.
    Write,
}

/// SQLite parses the statement and is refused the first thing that it asks for, so nothing happens.
pub fn intent(connection: &Connection, sql: &str) -> Intent {
    // Every batch of the usual clients ends with this, and skips it.
    if sql.eq_ignore_ascii_case("ROLLBACK") {
        return Intent::Rollback;
    }
    let compiled = try_denied(connection, sql);
    let kind = connection.context().sandbox.latest_kind();
    let optimizes = connection.context().sandbox.latest_optimizes();
    match (compiled, kind) {
        (Err(error), _) if is_syntax_error(&error) => Intent::Harmless,
        (Err(error), _) if may_leave_a_trace(&error) => Intent::Write,
        _ if kind == Kind::Commit || kind.ends_savepoint() => Intent::Commit,
        (_, Kind::Rollback) => Intent::Rollback,
        (Ok(None), _) | (_, Kind::Begin { .. } | Kind::Savepoint(_)) => Intent::Harmless,
        _ if !optimizes && is_query(connection, sql) => Intent::Harmless,
        _ => Intent::Write,
    }
}

/// The grammar allows a view to be any query, and nothing else. The authorizer could not tell: a
/// write to a virtual table may begin with that table's own queries.
fn is_query(connection: &Connection, sql: &str) -> bool {
    try_denied(connection, &format!("CREATE VIEW v AS {sql}"))
        .is_err_and(|error| !is_syntax_error(&error) && !may_leave_a_trace(&error))
}

/// Only a control of transactions compiles, or what finds nothing to do, as a DROP ... IF EXISTS may.
/// `None` if the text is blank.
fn try_denied(connection: &Connection, sql: &str) -> Result<Option<()>, SqliteError> {
    connection.context().sandbox.forget_asked();
    connection.context().sandbox.only_controls = true;
    let compiled = connection.compile(sql).map(|(statement, _)| statement.map(drop));
    let sandbox = &mut connection.context().sandbox;
    sandbox.only_controls = false;
    if compiled.as_ref().is_err_and(may_leave_a_trace) {
        sandbox.taint();
    }
    compiled
}

//! Checks a transaction's foreign keys itself, when SQLite's count of violations may be too low.
//!
//! SQLite keeps one count of deferred violations, and lets a transaction commit if that is zero. A
//! `DROP TABLE` that [ignores the table's children](crate::context::KeyActions) makes orphans that are not counted.
//! When one of them is deleted, or gets a parent again, SQLite still takes one off the count. That can
//! cancel a true violation of any other key.

use super::run_own;
use crate::context::{Kind, SavepointOp};
use crate::vfs::{Connection, SqliteError, codes};

/// The children of a table that is gone are let be, as they would be with foreign keys off.
///
/// SQLite finds its own table-valued functions under any schema's name. There is no schema `builtin`, so
/// under that no table of a client's can stand in for one. All of Roost's own queries name them so.
const FIND_VIOLATION: &str = "SELECT 1 FROM builtin.pragma_foreign_key_check \
    WHERE parent COLLATE NOCASE IN (SELECT name FROM main.sqlite_schema WHERE type = 'table')";

/// Fails as SQLite's own check does, if a statement of this kind could commit a violation that was cancelled.
/// `PRAGMA roost_end_deferral` also fails for one that SQLite has counted.
pub fn check_violations(connection: &Connection, kind: Kind) -> Result<(), SqliteError> {
    let context = connection.context();
    let (violations, usage) = (&context.sandbox.violations, context.sandbox.latest_usage());
    let ends_deferral = usage.ends_deferral;
    let depth = usage.savepoint.and_then(|name| violations.depth_of(name));
    let may_commit =
        kind == Kind::Commit || kind == Kind::Savepoint(SavepointOp::Release) && depth == Some(0);
    let must_search = (may_commit || ends_deferral) && violations.may_be_undercounted;
    drop(context);
    if ends_deferral && connection.has_deferred_violations()
        || must_search && run_own(connection, FIND_VIOLATION)?.is_some()
    {
        let message = "FOREIGN KEY constraint failed".to_owned();
        return Err(SqliteError { extended_code: codes::SQLITE_CONSTRAINT_FOREIGNKEY, message });
    }
    Ok(())
}

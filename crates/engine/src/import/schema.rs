//! Holding a file's schema against the sandbox.
//!
//! A file can have anything at all in `sqlite_schema`. Rather than list what is dangerous, we run
//! each of its statements on an empty database, as a client would have to. So an import can bring
//! in nothing that SQL could not, whatever the sandbox comes to forbid.

use super::{ImportError, rows};
use crate::sql::{self, Failure, Kind};
use crate::vfs::Connection;

/// Each takes time in proportion to the number before it.
const MAX_OBJECTS: i64 = 10_000;
const MAX_SQL_BYTES: i64 = 16 << 20;

/// In an order in which they can be made, each with whether it may belong to a virtual table.
/// SQLite's own tables and indexes are left to the integrity check.
const OBJECTS: &str = "WITH modules AS MATERIALIZED \
        (SELECT name || '_' AS prefix FROM sqlite_schema WHERE type = 'table' AND NOT rootpage) \
    SELECT name, sql, iif(type = 'table' AND rootpage AND EXISTS \
        (SELECT 1 FROM modules WHERE instr(name, prefix) = 1), 'shadow', '') AS shadow \
    FROM sqlite_schema \
    WHERE sql IS NOT NULL AND \
        NOT (type = 'table' AND (name = 'sqlite_sequence' OR name GLOB 'sqlite_stat[1-4]')) \
    ORDER BY CASE WHEN shadow != '' THEN 3 WHEN type = 'table' THEN iif(rootpage, 0, 2) \
        WHEN type = 'view' THEN 1 ELSE 4 END, rowid";

/// For each view and trigger, statements that make SQLite compile its body.
const USES: &str = "WITH fired AS (SELECT DISTINCT tbl_name FROM sqlite_schema WHERE type = 'trigger') \
    SELECT name, format('SELECT * FROM \"%w\"', name) FROM sqlite_schema WHERE type = 'view' \
    UNION ALL SELECT tbl_name, format('DELETE FROM \"%w\"', tbl_name) FROM fired \
    UNION ALL SELECT tbl_name, format('INSERT INTO \"%w\" DEFAULT VALUES', tbl_name) FROM fired \
    UNION ALL SELECT tbl_name, format('UPDATE \"%w\" SET %s', tbl_name, \
        (SELECT group_concat(format('\"%w\" = NULL', name)) FROM pragma_table_info(tbl_name))) FROM fired";

pub(super) fn replay(file: &Connection, empty: &Connection) -> Result<(), ImportError> {
    let objects = sql::run_own(file, "SELECT count(*) FROM sqlite_schema")?;
    let bytes = sql::run_own(file, "SELECT sum(octet_length(sql)) FROM sqlite_schema")?;
    if objects > Some(MAX_OBJECTS) || bytes > Some(MAX_SQL_BYTES) {
        let most = format!("{MAX_OBJECTS} objects or {} MiB", MAX_SQL_BYTES >> 20);
        return Err(ImportError::BadFile(format!("its schema has over {most}")));
    }
    // All the statements of each pass share one statement's time.
    let judge = |name: &str, verdict: Result<(), String>| {
        if !empty.context().tick() {
            return Err(ImportError::too_slow());
        }
        let refusal = |why| format!("its schema is not allowed, at {name:?}: {why}");
        verdict.map_err(refusal).map_err(ImportError::BadFile)
    };
    sql::run_own(empty, "BEGIN")?;
    for [name, text, shadow] in rows(file, OBJECTS)? {
        // A virtual table has made its own tables already, or else keeps their names for itself.
        let is_the_modules =
            |why: &str| why.ends_with("already exists") || why.contains("reserved");
        match create(empty, &text) {
            Err(why) if !shadow.is_empty() && is_the_modules(&why) => {}
            verdict => judge(&name, verdict)?,
        }
    }
    for [name, text] in rows(empty, USES)? {
        judge(&name, stays_inside(empty, &text))?;
    }
    Ok(())
}

fn create(empty: &Connection, text: &str) -> Result<(), String> {
    let explain = |failure| sql::explain(empty, failure).message;
    let statement = sql::compile_afresh(empty, text).map_err(explain)?;
    if statement.kind() != Kind::Schema {
        return Err("it is not a CREATE statement".into());
    }
    sql::run(empty, statement, None).map_err(explain)?;
    if empty.context().sandbox.used_temp() { Err("it is a TEMP object".into()) } else { Ok(()) }
}

/// A body that fails for another reason, such as an application's own function, is merely of no use.
fn stays_inside(empty: &Connection, text: &str) -> Result<(), String> {
    match sql::compile_afresh(empty, text) {
        Err(Failure::Sqlite(error))
            if error.message.starts_with("unsafe use of")
                || error.message.starts_with("not authorized") =>
        {
            Err(error.message)
        }
        _ => Ok(()),
    }
}

//! Making a SQLite file of a SQL dump, on this machine.
//!
//! A dump may do what no node lets a client do: write `sqlite_schema` and a search table's inner tables,
//! or hold one transaction or one statement of any size. The node then judges the file like any other.

mod rowids;

use std::path::Path;

use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::limits::Limit;
use rusqlite::{Batch, Connection};

use super::{controls, split, text};
use crate::error::{Error, Result};

/// Foreign keys start out off, as in `sqlite3`, since a dump may fill a child before its parent.
const SETTINGS: &str = "PRAGMA foreign_keys = OFF; PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; PRAGMA cache_size = -65536";

/// Runs the script in `dump` on the empty file `database`.
pub fn load(dump: &Path, database: &Path, allows_new_rowids: bool) -> Result<()> {
    let bytes = std::fs::read(dump).map_err(Error::io("it cannot be read"))?;
    let script = text::decode(&bytes).map_err(|error| {
        Error::failed(format!("it is neither a SQLite file nor SQL text: {}", error.message))
    })?;
    drop(bytes);
    let sqlite = open(database).map_err(Error::failed)?;
    let statements = split::all(&script);
    let at = |part: &str, why: String| {
        let before = &script[..part.as_ptr().addr() - script.as_ptr().addr()];
        Error::failed(format!("line {}: {why}", before.matches('\n').count() + 1))
    };
    // Several dumps may have been joined, so a sign that one has failed counts wherever it stands.
    let rollback = statements.iter().copied().find(|sql| controls::is_rollback(sql));
    if let Some(sign) = rollback.or_else(|| split::tokens(&script).find(|it| is_complaint(it))) {
        let why = format!("it has `{sign}`, as a dump does whose database could not be read");
        return Err(at(sign, why));
    }
    for sql in &statements {
        run(&sqlite, sql).map_err(|why| at(sql, why))?;
    }
    check_is_whole(&sqlite).map_err(Error::failed)?;
    if !allows_new_rowids {
        rowids::check(&sqlite, &statements)?;
    }
    sqlite.close().map_err(|(_, error)| Error::failed(error))
}

/// For a scratch file. SQL can reach no other file through it.
pub fn open(database: &Path) -> rusqlite::Result<Connection> {
    roost_node::initialize_sqlite();
    let sqlite = Connection::open(database)?;
    sqlite.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    sqlite.execute_batch(SETTINGS)?;
    Ok(sqlite)
}

fn run(sqlite: &Connection, sql: &str) -> std::result::Result<(), String> {
    let ran =
        Batch::new(sqlite, sql).for_each(|mut it| it.raw_query().map(|_| Ok(())).count().map(drop));
    let message = match ran {
        Ok(()) => return Ok(()),
        Err(rusqlite::Error::SqlInputError { msg, .. }) => msg,
        Err(error) => error.to_string(),
    };
    match message.as_str() {
        // Samples for the query planner of builds that have such a table. This one would not read them.
        "no such table: sqlite_stat3" | "no such table: sqlite_stat4" => Ok(()),
        _ if !message.starts_with("too many attached databases") => Err(message),
        // A plain VACUUM attaches a file too, and changes no row.
        _ if sql.trim().eq_ignore_ascii_case("vacuum") => Ok(()),
        _ => Err("a dump may not use other files, as ATTACH and VACUUM INTO do".into()),
    }
}

/// Whether it is a comment by which `sqlite3` reports what it could not read. Such a dump can end in `COMMIT`.
fn is_complaint(token: &str) -> bool {
    let starts = ["/**** ERROR: ", "/****** ERROR: ", "/****** CORRUPTION ERROR "];
    starts.iter().any(|start| token.starts_with(start))
}

/// An import replaces a database, so a dump that went wrong must not pass for a small one.
fn check_is_whole(sqlite: &Connection) -> std::result::Result<(), String> {
    let has_schema = "SELECT EXISTS (SELECT 1 FROM main.sqlite_schema)";
    if !sqlite.is_autocommit() {
        Err("it ends inside a transaction, so it has probably been cut short".into())
    } else if !sqlite
        .query_row(has_schema, [], |row| row.get::<_, bool>(0))
        .map_err(|it| it.to_string())?
    {
        Err("it creates no table".into())
    } else {
        Ok(())
    }
}

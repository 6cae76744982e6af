//! Which of its database's schemas a connection has parsed, and whether the next could parse it.

use roost_format::PageNo;
use roost_hrana::ValueRef;

use super::errors::may_leave_a_trace;
use super::statement::{run_own, with_own};
use crate::context::Context;
use crate::error::{BadRequest, ExecuteError};
use crate::fiber;
use crate::pages::{SchemaCookie, View};
use crate::vfs::{Connection, SqliteError, codes};

const HEADER_BYTES: usize = 100;

/// The first row is there so that even an empty schema has one, at which the header can be read from
/// the same snapshot.
const ROWS: &str = "SELECT NULL, 0 UNION ALL \
    SELECT sql, type = 'table' AND NOT coalesce(rootpage, 0) FROM main.sqlite_schema";

/// An unknown name makes the compiler compare its schema with the database's, and parse that again if
/// they differ. It ends the read that this takes, so a transaction has still not chosen its snapshot.
const UNKNOWN_NAME: &str = "SELECT no_such_column FROM main.sqlite_schema";

/// Makes SQLite parse the schema, and returns the cookie of that very one.
pub fn load(connection: &Connection) -> Result<SchemaCookie, SqliteError> {
    with_own(connection, ROWS, |mut rows| {
        rows.step()?;
        let header = read_header(&mut connection.context().view)?;
        while rows.step()? {
            let mut row = rows.row();
            if let Some(ValueRef::Text(text)) = row.next() {
                connection.context().trail.add_to_schema(text);
            }
            let is_ordinary = matches!(row.next(), Some(ValueRef::Integer(0)));
            connection.context().has_virtual_tables |= !is_ordinary;
        }
        Ok(SchemaCookie::of(&header))
    })
}

/// Others may have changed the schema since the connection's last statement, or while that waited for
/// the writer's turn. SQLite notices when most statements run, but would describe or reject one by the
/// old schema. And `BEGIN IMMEDIATE` and some pragmas take a snapshot without noticing.
pub fn refresh_schema(connection: &Connection) -> Result<(), SqliteError> {
    let context = connection.context();
    let present = context.view.schema_cookie();
    let known = context.refreshed_schema.unwrap_or(context.schema);
    if present.is_none_or(|present| present == known) {
        return Ok(());
    }
    drop(context);
    match with_own(connection, UNKNOWN_NAME, |_| Ok(())) {
        Err(error) if may_leave_a_trace(&error) => return Err(error),
        _ => connection.context().refreshed_schema = present,
    }
    Ok(())
}

/// A stream whose TEMP objects have all been dropped or rolled back has nothing to lose with its connection.
pub fn forget_empty_temp(connection: &Connection) {
    let used_temp = connection.context().sandbox.used_temp();
    if used_temp && connection.is_autocommit() && matches!(is_temp_empty(connection), Ok(true)) {
        connection.context().sandbox.handle_temp_emptied();
    }
}

pub fn is_temp_empty(connection: &Connection) -> Result<bool, SqliteError> {
    let contents = [
        "SELECT count(*) FROM temp.sqlite_schema",
        "PRAGMA temp.user_version",
        "PRAGMA temp.application_id",
    ];
    contents
        .iter()
        .try_fold(true, |is_empty, sql| Ok(is_empty && run_own(connection, sql)? == Some(0)))
}

pub fn has_temp_trigger(connection: &Connection) -> Result<bool, SqliteError> {
    Ok(run_own(connection, "SELECT 1 FROM temp.sqlite_schema WHERE type = 'trigger'")?.is_some())
}

/// Whether a TEMP table or view has the name of a permanent one.
///
/// It asks the compiler about each name. A query of `main.sqlite_schema` would give an open
/// transaction its snapshot before the client's first read does.
pub fn temp_hides_a_name(connection: &Connection) -> Result<bool, SqliteError> {
    const PROBES: &str = "SELECT format('CREATE TABLE main.\"%w\"(x)', name) \
        FROM temp.sqlite_schema WHERE type IN ('table', 'view') AND substr(name, 1, 7) != 'sqlite_'";
    with_own(connection, PROBES, |mut probes| {
        while probes.step()? {
            let Some(ValueRef::Text(probe)) = probes.row().next() else { continue };
            match connection.compile(&String::from_utf8_lossy(probe)) {
                Err(error) if may_leave_a_trace(&error) => return Err(error),
                Err(error) if error.message.ends_with("already exists") => return Ok(true),
                _ => {}
            }
        }
        Ok(false)
    })
}

/// Of the schema that the connection has parsed. Counting it takes time in proportion.
pub fn check_schema_size(connection: &Connection) -> Result<(), BadRequest> {
    let max_bytes = connection.context().view.shared().engine.limits.schema_bytes();
    if connection.schema_bytes() > max_bytes {
        let message = format!("a schema may take {max_bytes} bytes of memory; drop some of it");
        return Err(BadRequest { code: "SCHEMA_TOO_LARGE", message });
    }
    Ok(())
}

/// Refuses commits after which no connection could be opened, and so no SQL could even undo them.
///
/// If they may have added to what is parsed then, a new connection parses it. That has half the time
/// that a later one will have, since the next owner may be slower. Whatever only drops always passes.
pub fn check_schema_opens(connection: &Connection) -> Result<(), ExecuteError> {
    let context = connection.context();
    let is_changed = context.view.committed_schema().is_some_and(|it| it != context.schema);
    let may_be_slower = context.sandbox.may_have_added_to_schema && is_changed
        || context.sandbox.may_have_added_statistics && context.view.has_commits();
    if !may_be_slower {
        return Ok(());
    }
    let (view, engine) = (context.view.preview(), context.view.shared().engine.clone());
    drop(context);
    let limit = engine.limits.statement_time / 2;
    // A later request will not hold what this one does, such as the schema's first copy.
    fiber::renew_limit();
    let trial = Connection::open(Context::new(view), &engine.limits).or(Err(ExecuteError::Busy))?;
    let loaded = load(&trial);
    // What it took is not the stream's connection's.
    fiber::take_growth();
    if loaded.is_ok() {
        // The stream's own connection may have forgotten its schema, or gone on to another.
        check_schema_size(&trial)?;
    }
    let mut trial = trial.context();
    trial.tick();
    if let Some(refusal) = fiber::refusal() {
        return Err(refusal.into());
    }
    let is_slow = trial.pace.statement_spent() > limit;
    let message = match (trial.view.failure(), loaded) {
        _ if is_slow => format!("a schema may take {limit:?} to parse; drop some of it"),
        (Some(failure), _) => return Err(failure.clone()),
        // Only for its waits for a thread.
        (None, Err(_)) if trial.pace.is_overdue(&trial.view) => return Err(ExecuteError::Busy),
        (None, Err(error)) => format!("the schema could not be parsed again: {}", error.message),
        (None, Ok(_)) => return Ok(()),
    };
    Err(BadRequest { code: "SCHEMA_TOO_LARGE", message }.into())
}

/// A database with no pages has a header of zeros.
pub fn read_header(view: &mut View) -> Result<[u8; HEADER_BYTES], SqliteError> {
    let mut header = [0; HEADER_BYTES];
    if view.page_count() > 0 {
        let copy = |page: &[u8]| header.copy_from_slice(&page[..HEADER_BYTES]);
        view.read(PageNo(1), copy).map_err(|_| SqliteError {
            extended_code: codes::SQLITE_IOERR,
            message: "the header could not be read".to_owned(),
        })?;
    }
    Ok(header)
}

//! Getting a connection for a request.

use std::sync::Arc;

use roost_format::{PAGE_BYTES, TxId};

use super::{Context, Flags, Schema, Settings, run_own};
use crate::database::{Shared, State};
use crate::pages::View;
use crate::vfs::{self, Connection, SqliteError, codes};
use crate::{ExecuteError, SourceError};

/// SQLite's cache only saves copying a page that we have in memory anyway, so it is small,
/// and is emptied after each request.
const CACHE_PAGES: usize = 64;

/// A connection in autocommit, with a stream's settings and nothing left of any other stream.
pub fn connect(shared: &Arc<Shared>, settings: &Settings) -> Result<Connection, ExecuteError> {
    // It belongs to a connection that this request has given up.
    vfs::take_growth();
    let connection = match take_pooled(shared, settings.flags()) {
        Some(connection) => connection,
        None => {
            let opened = open(shared)?;
            let schema = opened.context().schema;
            shared.state.lock().join_pool(schema, &shared.engine.pools);
            // One that has served other databases has its statements compiled already.
            take_pooled(shared, settings.flags()).unwrap_or(opened)
        }
    };
    connection.context().begin_request();
    settings.apply(&connection).map_err(|error| unusable(&connection, error))?;
    Ok(connection)
}

/// SQLite notices a new schema when a statement runs, but would describe or reject a statement by
/// the old one. So a database whose schema has changed leaves its pool.
fn take_pooled(shared: &Arc<Shared>, flags: Flags) -> Option<Connection> {
    let mut state = shared.state.lock();
    let State { history, pool, .. } = &mut *state;
    let outdated = pool.take_if(|pool| !history.has_schema(pool.schema.cookie));
    let connection = pool.as_ref().and_then(|pool| pool.take(flags));
    let knows_data = pool.as_ref().is_some_and(|pool| pool.schema.is_exception);
    let seen = if knows_data { history.head().txid } else { history.schema_txid() };
    drop(state);
    drop(outdated);
    connection.inspect(|taken| taken.context().view = View::new(shared.clone(), seen))
}

fn open(shared: &Arc<Shared>) -> Result<Connection, ExecuteError> {
    let limits = &shared.engine.limits;
    let context = Context::new(View::new(shared.clone(), TxId::default()));
    let connection = Connection::open(context, limits).or(Err(ExecuteError::Busy))?;
    let max_pages = limits.database_bytes / PAGE_BYTES as u64;
    for pragma in [
        "PRAGMA temp_store = MEMORY",
        "PRAGMA foreign_keys = ON",
        "PRAGMA journal_mode = MEMORY",
        "PRAGMA synchronous = OFF",
        &format!("PRAGMA cache_size = {CACHE_PAGES}"),
        &format!("PRAGMA max_page_count = {max_pages}"),
    ] {
        run_own(&connection, pragma).map_err(|error| unusable(&connection, error))?;
    }
    let schema = Schema::read(&connection).map_err(|error| unusable(&connection, error))?;
    connection.context().schema = schema;
    connection.context().weigh();
    Ok(connection)
}

fn unusable(connection: &Connection, error: SqliteError) -> ExecuteError {
    match (connection.context().view.failure(), error.code()) {
        (Some(failure), _) => failure.clone(),
        (None, codes::SQLITE_NOMEM | codes::SQLITE_INTERRUPT) => ExecuteError::Busy,
        (None, _) => SourceError::Damaged(error.message).into(),
    }
}

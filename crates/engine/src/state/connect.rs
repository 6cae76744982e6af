//! Getting a connection for a request.

use std::sync::Arc;

use roost_format::{Activity, PAGE_BYTES, TxId};

use super::Shared;
use crate::context::Context;
use crate::error::ExecuteError;
use crate::fiber;
use crate::outside::SourceError;
use crate::pages::View;
use crate::sql::{Settings, run_own, schema};
use crate::vfs::{Connection, SqliteError, codes};

/// SQLite's cache only saves copying a page that we have in memory anyway, so it is small,
/// and is emptied after each request.
const CACHE_PAGES: usize = 64;

/// A connection in autocommit, with a stream's settings and nothing left of any other stream.
/// Unless it `may_share`, it is a new one. A `spare` is one that this request has had before.
pub fn connect(
    shared: &Arc<Shared>,
    settings: &Settings,
    may_share: bool,
    spare: Option<Connection>,
) -> Result<Connection, ExecuteError> {
    // It belongs to a connection that this request has given up.
    fiber::take_growth();
    let pooled =
        || may_share.then(|| shared.state.lock().kept.pool.take(settings.flags())).flatten();
    let connection = match spare.or_else(pooled) {
        Some(connection) => {
            // It remembers its schema, and virtual tables and the planner remember some of the data too.
            let seen = connection.context().view.seen();
            connection.context().view = View::new(shared.clone(), seen);
            connection.prefetch_statements();
            connection
        }
        None => {
            // Nothing of the client's may come in here, or it could get the database held.
            let before = fiber::note_activity(Activity::Opening);
            let opened = open(shared)?;
            fiber::note_activity(before);
            opened
        }
    };
    connection.context().trail.begin_stream();
    connection.context().begin_request();
    settings.apply(&connection).map_err(|error| unusable(&connection, error))?;
    Ok(connection)
}

/// True if no other stream could tell it from a new connection, once its cache has been emptied.
pub fn is_shareable(connection: &Connection) -> bool {
    !connection.context().sandbox.is_tainted()
        && connection.context().trail.is_shareable()
        && !connection.has_cached_pages()
}

/// For a connection that has only read, in a run that is to be redone. `None` if that needs another.
pub fn reusable(connection: Connection) -> Option<Connection> {
    let has_failed = connection.context().view.failure().is_some();
    if has_failed || !connection.is_autocommit() && run_own(&connection, "ROLLBACK").is_err() {
        return None;
    }
    connection.empty_cache();
    connection.context().weigh();
    let context = connection.context();
    let is_current = context.is_current(&context.view.shared().state.lock().history);
    drop(context);
    (is_current && is_shareable(&connection)).then_some(connection)
}

fn open(shared: &Arc<Shared>) -> Result<Connection, ExecuteError> {
    let limits = &shared.engine.limits;
    let mut context = Context::new(View::new(shared.clone(), TxId::default()));
    // Before they are read, so a change in between costs only this connection's place in the pool.
    context.statistics_txid = shared.state.lock().history.statistics_txid;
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
    let schema = schema::load(&connection).map_err(|error| unusable(&connection, error))?;
    connection.context().schema = schema;
    #[cfg(feature = "deliberate-crashes")]
    crate::vfs::deliberate::crash_if_table_exists(&connection, c"roost_crash_on_open");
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

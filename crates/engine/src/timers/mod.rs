//! The table of timers: what a request's commits do to it, and handing out what is due.
//!
//! Both happen after the request's SQL, while it still has the writer's turn. So the [`TimerChange`] is of the very
//! state that is published, and enters the log in the same commit. [`roost_protocol::timers`] has the rules.

mod handing;
mod table;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::{Handed, Handout, TimerChange, Timers, TxId, Waiting};
use roost_protocol::leases::Leasing;
use roost_protocol::timers::{Now, Schedule, due_ms, is_news, runs};
use serde::{Deserialize, Serialize};

pub use self::handing::Timer;
use self::handing::{Handing, names_of_rows};
use self::table::Table;
use crate::context::{Context, TimerWrites};
use crate::error::{BadRequest, ExecuteError};
use crate::fiber;
use crate::outside::SourceError;
use crate::request::Request;
use crate::sql;
use crate::state::Shared;
use crate::vfs::{Connection, SqliteError, codes};

/// What must be committed with a request.
#[derive(Debug)]
pub struct TimerNews {
    pub change: TimerChange,
    /// It has inserted or updated a timer.
    pub sets_any: bool,
}

/// The reply to a [`Leasing::HandOut`], which is JSON.
#[derive(Debug, Serialize, Deserialize)]
pub struct Look {
    pub given: Vec<Timer>,
    /// Until anything else can be handed out.
    pub next_in: Option<Duration>,
    /// The stored due time as of a transaction, unless the request commits another.
    pub stored: Option<(TxId, Option<u64>)>,
}

#[derive(Default)]
pub(crate) struct Review {
    pub news: Option<Box<TimerNews>>,
    /// It takes the place of the pipeline's.
    pub reply: Option<Bytes>,
}

/// For a request whose SQL has ended.
pub(crate) fn review(
    shared: &Shared,
    request: &Request,
    connection: &Connection,
) -> Result<Review, ExecuteError> {
    let mut context = connection.context();
    let Context { view, sandbox, schema, .. } = &mut *context;
    if connection.is_autocommit() {
        sandbox.timer_writes.handle_autocommit();
    }
    let Some(schedule) = shared.schedule.get() else {
        sandbox.timer_writes.end_request(view.has_write_lock());
        return Ok(Review::default());
    };
    let has_set_anew = !sandbox.timer_writes.committed().is_empty()
        && view.has_turn()
        && (sandbox.timer_writes.may_be_any() || !broken!(ATriggersTimerIsUnseen));
    let may_be_changed = has_set_anew
        || view.has_commits()
            && (sandbox.timer_writes.may_be_any()
                || view.committed_schema().is_some_and(|it| it != *schema)
                || matches!(schedule.lock().timers.waiting, Waiting::Unread | Waiting::Brought));
    view.may_give_way = false;
    drop(context);
    let review = match request.leasing() {
        Some((&Leasing::HandOut { limit, ttl }, _)) => {
            hand_out(shared, connection, (limit, ttl), request.judged)
                .map_err(|error| explain(connection, error))?
        }
        _ if may_be_changed => {
            let before = schedule.lock().timers.clone();
            let writes = std::mem::take(&mut connection.context().sandbox.timer_writes);
            let news = with_commits(connection, |it| follow_writes(it, &before, &writes));
            connection.context().sandbox.timer_writes = writes;
            Review { news: news?, reply: None }
        }
        _ => Review::default(),
    };
    let context = &mut *connection.context();
    context.sandbox.timer_writes.end_request(context.view.has_write_lock());
    Ok(review)
}

/// Gives `read` a connection that sees the request's commits, and nothing of a transaction that is still open.
fn with_commits<T>(
    connection: &Connection,
    read: impl FnOnce(&Connection) -> Result<T, ExecuteError>,
) -> Result<T, ExecuteError> {
    if connection.is_autocommit() {
        return read(connection);
    }
    connection.context().weigh();
    let view = connection.context().view.preview();
    let limits = view.shared().engine.limits.clone();
    let other = Connection::open(Context::new(view), &limits).or(Err(ExecuteError::Busy))?;
    let found = read(&other);
    // What it took is not the stream's connection's.
    fiber::take_growth();
    found
}

fn follow_writes(
    connection: &Connection,
    before: &Timers,
    writes: &TimerWrites,
) -> Result<Option<Box<TimerNews>>, ExecuteError> {
    let explain = |error| explain(connection, error);
    let table = Table::open(connection).map_err(explain)?;
    let mut after = Timers { waiting: Waiting::NoTable, handouts: before.handouts.clone() };
    let mut sets_any = false;
    if let Some(table) = table {
        let written = writes.committed();
        // The table may have got its name or its columns in these commits, with rows that no hook has seen.
        let is_new = before.waiting == Waiting::NoTable || written.are_all;
        let is_unseen = writes.may_be_any() && !table.has_rowids || is_new;
        if let Some(rowids) = is_unseen.then_some(i64::MIN..=i64::MAX).or(written.span()) {
            sets_any = table.check(rowids).map_err(explain)?.map_err(bad_timer)?;
        }
        let kept = table.with_finder(|find| {
            let mut kept = Vec::new();
            for handout in &before.handouts {
                let is_kept = match handout.of {
                    Handed::Row(hash) => find(&handout.name)?.is_some_and(|it| {
                        let is_written =
                            written.are_all || table.has_rowids && written.has(it.row.rowid);
                        it.hash == hash && (!is_written || broken!(ARewriteLeavesATimersFence))
                    }),
                    Handed::Lease(_) => true,
                };
                kept.extend(is_kept.then(|| handout.clone()));
            }
            Ok(kept)
        });
        after.handouts = kept.map_err(explain)?;
        after.waiting = waiting(&table, &after).map_err(explain)?;
    } else {
        after.handouts.retain(|it| !it.is_of_a_row());
    }
    Ok((after != *before || sets_any).then(|| news(before, after, sets_any)))
}

fn hand_out(
    shared: &Shared,
    connection: &Connection,
    (limit, ttl): (usize, Duration),
    judged: Now,
) -> Result<Review, SqliteError> {
    sql::refresh_schema(connection)?;
    let table = Table::open(connection)?;
    // Commits that change no page need no turn, so these are read together.
    let (txid, leases, Schedule { timers: before, due_ms: stored }) = {
        let state = shared.state.lock();
        let schedule = shared.schedule.get().map(|it| it.lock().clone()).unwrap_or_default();
        (state.history.head().txid, state.history.head().leases.clone(), schedule)
    };
    let now = judged.at(shared.engine.env.now());
    let running = Vec::from_iter(runs(&before, &leases, now).filter_map(|it| it.2));
    let is_kept = |it: &&Handout| it.is_of_a_row() || running.contains(it);
    let handouts = before.handouts.iter().filter(is_kept).cloned().collect();
    let mut after = Timers { waiting: Waiting::NoTable, handouts };
    let (timers, given) = (&mut after, Vec::new());
    let mut handing = Handing { shared, leases: &leases, now, limit, ttl, timers, given };
    handing.give_runs();
    if let Some(table) = &table {
        if limit > 0 {
            handing.give_rows(table)?;
        }
        handing.timers.waiting = waiting(table, handing.timers)?;
    }
    let (given, next_ms) = (handing.given, due_ms(&after, &leases, now));
    let commits = !given.is_empty() || is_news(stored, next_ms, now);
    let look = Look {
        given,
        next_in: next_ms.map(|ms| Duration::from_millis(ms.saturating_sub(now.ms))),
        stored: (!commits).then_some((txid, stored)),
    };
    let reply = serde_json::to_vec(&look).expect("it has only string keys").into_boxed_slice();
    fiber::hold_reply(reply.len());
    Ok(Review { news: commits.then(|| news(&before, after, false)), reply: Some(reply.into()) })
}

fn waiting(table: &Table<'_>, timers: &Timers) -> Result<Waiting, SqliteError> {
    let first = table.first("ORDER BY due_ms", 1, &names_of_rows(timers))?;
    Ok(first.first().map_or(Waiting::Nothing, |row| Waiting::From(row.due_ms.max(0) as u64)))
}

fn news(before: &Timers, mut after: Timers, sets_any: bool) -> Box<TimerNews> {
    let grants = |timers: &Timers| BTreeSet::from_iter(timers.handouts.iter().map(|it| it.grant));
    let (earlier, later) = (grants(before), grants(&after));
    after.handouts.retain(|it| !earlier.contains(&it.grant));
    let ended = earlier.difference(&later).copied().collect();
    let change = TimerChange { waiting: after.waiting, ended, given: after.handouts };
    Box::new(TimerNews { change, sets_any })
}

fn bad_timer(flaw: String) -> ExecuteError {
    let message = format!(
        "In roost_timers, {flaw}. The request changed nothing, and any transaction that it was in is rolled back."
    );
    BadRequest { code: "BAD_TIMER", message }.into()
}

fn explain(connection: &Connection, error: SqliteError) -> ExecuteError {
    let context = connection.context();
    let is_slow =
        context.pace.statement_spent() > context.view.shared().engine.limits.statement_time;
    match (context.view.failure().cloned().or(fiber::refusal().map(Into::into)), error.code()) {
        (Some(failure), _) => failure,
        _ if is_slow => {
            bad_timer("the earliest timer takes too long to find, so index due_ms".into())
        }
        (_, codes::SQLITE_NOMEM | codes::SQLITE_INTERRUPT) => ExecuteError::Busy,
        _ => SourceError::Damaged(error.message).into(),
    }
}

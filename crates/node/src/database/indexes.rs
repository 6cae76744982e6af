//! Keeping indexes in step with Roost's own SQL functions.
//!
//! An index stores what `REGEXP` or a vector's distance gave when each row was written. A release that mends
//! such a function raises [`FUNCTIONS_VERSION`](roost_format::FUNCTIONS_VERSION). A database with a lower
//! version has its indexes checked before it runs a client's SQL, and those that disagree with their rows rebuilt.
//!
//! Nearly every database has no such index. That takes one look at its schema, and no request to the bucket.
//! The new version is stored by the next checkpoint. If the owner dies first, its successor only checks again.
//!
//! No client's SQL runs until every suspect is known to be sound. A large table takes longer than any request
//! may wait, so the check is a task of its own, and requests are told to retry meanwhile.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use roost_engine::{Course, Request};
use roost_format::RequestKey;
use roost_hrana::Endpoint;
use roost_protocol::scheduler::End;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::tickets::Entry;
use serde_json::{Value, json};

use super::Term;
use super::open::OpenDatabase;
use super::table::Absent;
use crate::cluster::messages::{Call, Outcome, Sql, Work};
use crate::request::Failure;
use crate::world::{HangUp, Line, Runtime};

/// The tables that may have such an index. A generated column puts the function in its table's own text.
/// This errs only towards more tables, and SQLite's integrity check then decides.
const SUSPECTS: &str = "
    SELECT DISTINCT tbl_name FROM main.sqlite_schema
    WHERE type IN ('table', 'index')
    AND (instr(lower(sql), 'regexp') OR instr(lower(sql), 'vector_distance'))";

/// Enough for a table's check and its rebuild.
const LONGEST_CHECK: Duration = Duration::from_secs(2 * 3600);

/// A request for the tables that may have such an index, on behalf of the `client`'s.
pub(super) fn probe(term: &Term, client: &Request) -> Result<Request, Failure> {
    let caller = roost_engine::Caller { read_only: true, ..client.caller() };
    let body = pipeline(SUSPECTS);
    Ok(term.service.engine.parse(client.holder(), caller, Endpoint::PipelineV3, &body)?)
}

/// The first column of a statement's rows, or its error's message.
pub(super) fn column(reply: &[u8]) -> Result<Vec<String>, String> {
    let reply: Value = serde_json::from_slice(reply).map_err(|error| error.to_string())?;
    let result = &reply["results"][0];
    let rows = result["response"]["result"]["rows"].as_array();
    let rows = rows.ok_or_else(|| result["error"]["message"].to_string())?;
    Ok(rows.iter().filter_map(|row| row[0]["value"].as_str().map(str::to_owned)).collect())
}

/// Serves a call of the owner's own, as a rebuild is.
pub(super) type Serve = for<'a> fn(
    &'a Arc<Term>,
    (&'a Call, &'a Sql),
    HangUp,
    &'a mut Feedback,
) -> BoxFuture<'a, Result<Outcome, Absent>>;

/// Returns once the `client`'s request may run. It is boxed because few requests need its room.
pub(super) fn check<'a>(
    term: &'a Arc<Term>,
    database: &'a OpenDatabase,
    call: &'a Call,
    client: &'a Request,
    serve: Serve,
    feedback: &'a mut Feedback,
) -> BoxFuture<'a, Result<(), Absent>> {
    Box::pin(async move {
        let suspects = match suspects(term, database, client, feedback).await {
            Ok(Some(suspects)) => suspects,
            // A schema that cannot be read fails the client's request too, with the right error.
            Ok(None) | Err(Failure::BadRequest { .. }) => return Ok(()),
            Err(failure) => return Err(failure.into()),
        };
        if suspects.is_empty() {
            database.timeline.note_indexes_checked();
        }
        if !database.timeline.has_unchecked_indexes() {
            return Ok(());
        }
        let begin = || {
            let deadline = term.tasks.now() + LONGEST_CHECK;
            let own = Call { deadline, ..call.clone() };
            let (task, outcome) = mend_all(term.clone(), own, suspects, serve).remote_handle();
            term.tasks.spawn(Runtime::Requests, task);
            outcome.shared()
        };
        let check = database.index_check.lock().get_or_insert_with(begin).clone();
        let wait = (call.deadline - term.tasks.now()) / 2;
        let outcome = term.tasks.within(wait, check.clone()).await.ok_or_else(being_checked)?;
        // Dropping is the way out, so it is let through, and the next request checks again.
        let is_refused = matches!(outcome, Err(Failure::Damaged(_)));
        let is_let_through = is_refused && client.only_drops();
        if outcome.is_ok() {
            database.timeline.note_indexes_checked();
        } else if is_let_through || !is_refused {
            database.index_check.lock().take();
        }
        if is_let_through { Ok(()) } else { Ok(outcome?) }
    })
}

fn being_checked() -> Failure {
    Failure::retry("The database's indexes are being checked")
}

async fn suspects(
    term: &Term,
    database: &OpenDatabase,
    client: &Request,
    feedback: &mut Feedback,
) -> Result<Option<Vec<String>>, Failure> {
    let (request, scheduler) = (probe(term, client)?, &term.service.scheduler);
    let account = request.holder().account();
    let (offload, turn) =
        (scheduler.offload.of(account), scheduler.cpu.turn(account, End::Back).await);
    let _executing = database.begin_executing(&request)?;
    let (work, mut waited) =
        (Box::pin(database.engine.execute(&request, 0, &offload)), Duration::ZERO);
    let executed = scheduler.cpu.run(account, turn, &mut feedback.used, &mut waited, work).await?;
    Ok(column(&executed.reply).ok())
}

/// Rebuilds each table's indexes unless they are seen to be sound.
async fn mend_all(
    term: Arc<Term>,
    call: Call,
    tables: Vec<String>,
    serve: Serve,
) -> Result<(), Failure> {
    for table in tables {
        let quoted = format!("\"{}\"", table.replace('"', "\"\""));
        let check = format!("PRAGMA main.integrity_check({quoted})");
        let doubt = match run(&term, &call, &check, serve).await? {
            Ok(flaws) => flaws.into_iter().find(|flaw| flaw.contains("index")),
            Err(error) => Some(format!("it cannot be checked: {error}")),
        };
        let Some(doubt) = doubt else { continue };
        if let Err(error) = run(&term, &call, &format!("REINDEX main.{quoted}"), serve).await? {
            return Err(Failure::Damaged(format!(
                "An index of the table {table} may have results of an earlier release's REGEXP or vector \
                 distances ({doubt}), and cannot be rebuilt: {error}. Drop that index, and create it again"
            )));
        }
        tracing::info!(name = %call.name, table, "indexes were rebuilt for this release's functions");
    }
    Ok(())
}

/// Serves a statement of the node's own, at the cost of the tenant of `call`.
async fn run(
    term: &Arc<Term>,
    call: &Call,
    statement: &str,
    serve: Serve,
) -> Result<Result<Vec<String>, String>, Failure> {
    let sql = Sql {
        course: Course::New,
        caller: roost_engine::Caller::ANY_WRITER,
        endpoint: Endpoint::PipelineV3,
        body: pipeline(statement),
        key: RequestKey::made_up(term.tasks.random_bytes()),
        key_is_clients: false,
        strict: true,
    };
    let work = Work::Sql(sql.clone());
    let entry = Entry::Exempt;
    let own = Call { work, is_in_doubt: false, former_key: None, entry, ..call.clone() };
    let (_line, hang_up) = Line::open();
    match serve(term, (&own, &sql), hang_up, &mut Feedback::default()).await {
        Ok(Outcome::Reply(reply, ..)) => Ok(column(&reply)),
        Ok(Outcome::Failed(Failure::BadRequest { message, .. })) => Ok(Err(message)),
        Err(Absent::Failed(failure)) => Err(failure),
        _ => Err(being_checked()),
    }
}

fn pipeline(sql: &str) -> Bytes {
    let requests = [json!({"type": "execute", "stmt": {"sql": sql}}), json!({"type": "close"})];
    json!({"requests": requests}).to_string().into()
}

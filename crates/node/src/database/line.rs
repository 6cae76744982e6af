//! A busy database runs its writers back to back, on one thread.
//!
//! Writers take turns anyway. Left in their own tasks, each would begin on whichever core read it, with a
//! connection and a stack of its own, and wait there to be woken. The database's pages would follow the
//! turn from core to core, which takes several times as long as the SQL.
//!
//! So a request that looks like a write, and finds another writer at work, joins its tenant's *line*. One
//! task begins each in turn, and most end there and then. One that has to wait, for a page or for another
//! slice, goes back to its own task. A line decides only where and when a request begins.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use roost_engine::Request;
use roost_protocol::scheduler::tuning::cpu::{BURST, SLICE};
use roost_protocol::scheduler::{Account, End};
use tokio::task::coop::unconstrained;

use super::Term;
use super::open::{OpenDatabase, Runner};
use crate::runtime::scheduler::{Begun, Permit};
use crate::world::{BoxFuture, Runtime};

pub(super) fn is_for(database: &OpenDatabase, request: &Request) -> bool {
    !request.caller().read_only
        && (database.engine.has_running_writer()
            || database.lines.has(&request.holder().account().tenant))
        && !request.looks_like_a_read()
}

/// Has `work` begun in a turn on the CPU, with a place among those that run. `None` if `limit` passes first.
pub(super) async fn begin<T: Send + 'static>(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    account: &Account,
    limit: Duration,
    work: impl FnOnce(Permit<Runner>) -> BoxFuture<'static, T> + Send + 'static,
) -> Option<Begun<T>> {
    let in_line = database.lines.join(&account.tenant, work);
    if in_line.is_in_a_new_line {
        // Otherwise tokio would make every few dozenth writer wait, with the turn, for a lock that is free.
        let serve = unconstrained(serve(term.clone(), database.clone(), account.clone()));
        term.tasks.spawn(Runtime::Requests, serve);
    }
    in_line.begun(&term.tasks, limit).await
}

/// Each request is charged for its own time, so a turn here only gives leave to run. It keeps its
/// thread until the budget for SQL is spent, and others take over the tasks that it wakes.
async fn serve(term: Arc<Term>, database: Arc<OpenDatabase>, account: Account) {
    let (tasks, tenant) = (&term.tasks, &account.tenant);
    loop {
        let mut running = Some(database.begin_running(tenant, false).await);
        // One that began behind another writer would go back to its own task, and so would all after it.
        tasks.within(BURST, database.engine.until_no_writer_runs()).await;
        let _turn = term.service.scheduler.cpu.turn(&account, End::Back).await;
        let began = tasks.stopwatch();
        while let Some(permit) = running.take() {
            let Some(begin) = database.lines.next(tenant) else { return };
            begin(permit);
            if tasks.stopwatch() < began + SLICE && !database.engine.has_running_writer() {
                running = database.begin_running(tenant, false).now_or_never();
            }
        }
    }
}

//! A call of SQL, from its arrival at the owner to its reply: admit, recall, execute, publish, gate.
//!
//! On a calm node, with its database awake, no step before the gate waits. The call then reaches the
//! gate in one poll of the task that brought it.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Either, pending};
use roost_engine::Request;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::tuning::cpu::LONGEST_WAIT;

use super::admit::{Admitted, Origin};
use super::gate::Gated;
use super::job::Job;
use super::repeats::{FirstCopy, Recalled, Ungated, recall};
use super::table::{Absent, IfUnused, InUse};
use super::{Term, doors, foreign_keys, glance, indexes, leases};
use crate::cluster::messages::{Call, Outcome, Sql};
use crate::request::Failure;
use crate::runtime::scheduler::{Run, Scheduler, Seat};
use crate::runtime::steps::Sample;
use crate::runtime::tasks::unless;
use crate::world::{BoxFuture, HangUp, Instant};

enum Answer<'a> {
    Gated(Gated<'a>),
    Glance(Outcome),
    SentBack,
}

pub(super) async fn run(
    term: &Arc<Term>,
    call: &Call,
    sql: &Sql,
    origin: Origin,
    feedback: &mut Feedback,
) -> Result<Outcome, Absent> {
    let (arrived, metrics) = (term.tasks.now(), &term.service.metrics);
    let mut sample = Sample::draw(&term.tasks, arrived);
    // Boxed, so that its memory goes to the next call while it is still in the processor's cache.
    let answer =
        Box::pin(answer(term, (call, sql), origin, arrived, &mut sample, feedback)).await?;
    let (committed, outcome) = match answer {
        Answer::SentBack => return Ok(Outcome::SentBack),
        Answer::Glance(outcome) => (false, outcome),
        Answer::Gated(gated) => {
            let (committed, reached) = (gated.committed, term.tasks.now());
            let outcome = gated.pass(term).await;
            if committed {
                term.note_commit(term.tasks.now() - reached);
            }
            sample.end("gate");
            sample.log(call.name.as_str(), committed, feedback.used);
            (committed, outcome)
        }
    };
    let waits = if committed { &metrics.commit_waits } else { &metrics.read_waits };
    waits.observe((term.tasks.now() - arrived).as_secs_f64());
    Ok(outcome)
}

/// All that comes before the gate.
async fn answer<'a>(
    term: &'a Arc<Term>,
    (call, sql): (&'a Call, &'a Sql),
    origin: Origin,
    arrived: Instant,
    sample: &mut Sample<'_>,
    feedback: &mut Feedback,
) -> Result<Answer<'a>, Absent> {
    let account = call.account();
    let Ok(seat) = term.take_seat(call, &account) else { return Ok(Answer::SentBack) };
    let mut admitted = Admitted::new(term, (call, sql), &origin, feedback).await?;
    let (Origin::Peer(mut hang_up, _) | Origin::Here(mut hang_up) | Origin::Upkeep(mut hang_up)) =
        origin;
    let Admitted { ref mut request, held_bytes, mode, freshness, .. } = admitted;
    let if_unused = match () {
        () if sql.caller.read_only || leases::needs_a_grant(request) => IfUnused::Refuse,
        () if request.looks_like_a_creation() => IfUnused::Expect(call.deadline),
        () => IfUnused::Create(call.deadline),
    };
    if glance::is_worth_trying(term, call, request) {
        let read = Box::pin(glance::read(term, (call, sql), request, if_unused, feedback));
        if let Some((reply, txid)) = unless(&mut hang_up, read).await.ok_or_else(hung_up)?? {
            term.service.metrics.by_account.count(&account, |it| it.requests += 1);
            return Ok(Answer::Glance(Outcome::Reply(reply, Some(txid), None)));
        }
    }
    sample.end("admit");

    // A failover outlasts several attempts of each request, and only the last is worth running.
    let entered = unless(&mut hang_up, term.enter(&account, call.addressee, if_unused)).await;
    let in_use = entered.ok_or_else(hung_up)?.map_err(|absent| leases::explain(absent, request))?;
    let place = in_use.backlog.join(&term.tasks, request, arrived).await;
    sample.end("wake");

    in_use.spare_waits(request, call, sql, (mode, freshness));
    let recalled = unless(&mut hang_up, recall(term, &in_use, call, sql, request, held_bytes));
    let ungated = match recalled.await.ok_or_else(hung_up)? {
        Ok(Recalled::First(first)) => {
            prepare(&mut admitted, &in_use, feedback).await?;
            let waits = (seat.as_ref(), &mut hang_up);
            match execute(&admitted, &in_use, &first, waits, sample, feedback).await? {
                None => return Ok(Answer::SentBack),
                Some(Ok(ungated)) => Ok(ungated),
                Some(Err(failure)) => {
                    let by = (sql, admitted.request.holder());
                    Err(Box::pin(first.refuse(term, &in_use, by, failure, call.deadline)).await)
                }
            }
        }
        Ok(Recalled::Repeat(ungated)) => Ok(ungated),
        Err(failure) => Err(failure),
    };
    drop((seat, place));
    sample.end("run");
    Ok(Answer::Gated(Gated::new(admitted, Arc::clone(&in_use), ungated, arrived)?))
}

/// Tells a first copy what its database knows and the engine does not.
async fn prepare(
    admitted: &mut Admitted<'_>,
    database: &InUse,
    feedback: &mut Feedback,
) -> Result<(), Absent> {
    let &mut Admitted { term, call, ref mut request, is_upkeep, .. } = admitted;
    let may_check = !is_upkeep && !request.is_empty() && !request.in_transaction();
    if may_check && database.timeline.has_unchecked_indexes() {
        indexes::check(term, database, call, request, upkeep, feedback).await?;
    }
    doors::check(term, database, request).await;
    request.date_next_baton(database.age(term.tasks.now()));
    foreign_keys::tell_engine(term, database, request).await?;
    Ok(leases::judge_first(term, database, request)?)
}

/// Runs a first copy in its turn, and publishes what it commits. `None` if its turn did not come in time.
/// The outer failure is one that binds no key.
async fn execute(
    &Admitted { term, call, sql, ref request, .. }: &Admitted<'_>,
    in_use: &InUse,
    first: &Arc<FirstCopy>,
    (seat, hang_up): (Option<&Seat<'_>>, &mut HangUp),
    sample: &mut Sample<'_>,
    feedback: &mut Feedback,
) -> Result<Option<Result<Ungated, Failure>>, Failure> {
    let account = request.holder().account();
    let run = unless(&mut *hang_up, admit_run(term, request, call)).await.ok_or_else(hung_up)??;
    let job = Job { term, in_use, first, request, deadline: call.deadline };
    let begin = unless(&mut *hang_up, job.begin(run, seat, feedback));
    let Some(work) = begin.await.ok_or_else(hung_up)? else {
        term.queue.note_ran(account, sql.caller.read_only, *feedback);
        return Ok(None);
    };
    sample.end("turn");
    // It runs on after a hang-up only if a repeat could find the work done.
    let runs_on = request.holds_a_connection() || sql.key_is_clients;
    let stop = if runs_on { Either::Left(pending()) } else { Either::Right(&mut *hang_up) };
    let (executed, had) = unless(stop, work).await.ok_or_else(hung_up)?;
    // A new transaction whose baton nobody gets would hold the writer's turn until it expired.
    // But rolling it back ends its stream, and a repeat could not make earlier TEMP objects again.
    if runs_on
        && !request.holds_a_connection()
        && request.may_open_transaction()
        && executed.as_ref().is_ok_and(|it| !it.committed)
        && hang_up.now_or_never().is_some()
        && !first.is_awaited()
    {
        in_use.engine.roll_back_unsent(request, u128::from_le_bytes(first.key().0));
    }
    feedback.used += had.used;
    feedback.waited += had.waited;
    term.queue.note_ran(account, sql.caller.read_only, *feedback);
    Ok(Some(executed))
}

/// Only a slow request that has been dropped before can wait here. Every client's BEGIN has the same body,
/// and would keep its place while it waited for the writer's turn. So a BEGIN needs a place only once it proves slow.
async fn admit_run<'a>(
    term: &'a Term,
    request: &'a Request,
    call: &Call,
) -> Result<Run<'a>, Failure> {
    let Scheduler { reruns, offload, .. } = &*term.service.scheduler;
    let mut run = reruns.begin(
        offload.of(request.holder().account()),
        request.caller().read_only,
        request.body_hash(),
    );
    let wait = LONGEST_WAIT.min((call.deadline - term.tasks.now()) / 2);
    if request.in_transaction() || request.looks_like_a_begin() || run.admit(wait).await {
        return Ok(run);
    }
    Err(Failure::overloaded("Too many slow requests on this node are being sent again"))
}

fn upkeep<'a>(
    term: &'a Arc<Term>,
    (call, sql): (&'a Call, &'a Sql),
    hang_up: HangUp,
    feedback: &'a mut Feedback,
) -> BoxFuture<'a, Result<Outcome, Absent>> {
    Box::pin(run(term, call, sql, Origin::Upkeep(hang_up), feedback))
}

fn hung_up() -> Failure {
    Failure::unknown("Its caller hung up")
}

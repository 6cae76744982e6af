//! A call, from its arrival at the owner to its reply.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, lazy, pending};
use roost_breaks::broken;
use roost_engine::{Passable, Request};
use roost_format::TxId;
use roost_hrana::Pipeline;
use roost_protocol::read_lease;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::memory::{Cause, Holder, OverShare};
use roost_protocol::scheduler::tuning::cpu::{
    LONGEST_WAIT, PARSED_ON_REQUEST_THREAD_BYTES, PARSED_WITHOUT_A_TURN_BYTES,
};
use roost_protocol::scheduler::{Account, End};

use super::freshness::Freshness;
use super::job::Job;
use super::open::OpenDatabase;
use super::repeats::{Recalled, Ungated, key_of, recall};
use super::table::{Absent, IfUnused};
use super::{Service, Term, foreign_keys, glance};
use crate::cluster::messages::{Call, Outcome, Sql};
use crate::request::{Failure, ReadMode};
use crate::runtime::scheduler::{Run, Scheduler, Ticket};
use crate::runtime::tasks::unless;
use crate::world::HangUp;

/// How long a call waits for a read lease before it goes back to its router, which sends it again if its
/// client is still there. It must be back before that client gives up, or the router would not learn of a stall.
const READ_LEASE_WAIT: Duration = LONGEST_WAIT;

/// Where a call comes from, and how to tell that nobody waits for its answer any more.
pub(crate) enum Origin {
    Peer(HangUp),
    Here(HangUp),
}

pub(super) async fn run(
    term: &Arc<Term>,
    call: &Call,
    sql: &Sql,
    origin: Origin,
    feedback: &mut Feedback,
) -> Result<Outcome, Absent> {
    let (arrived, metrics) = (term.tasks.now(), &term.service.metrics);
    let account = call.account();
    let holder = term.service.memory.holder(&account);
    // A peer's call may lie in a buffer of twice its size. Our own client's body is charged already.
    let (copies, charged_bytes, mut hang_up) = match origin {
        Origin::Peer(hang_up) => (2, 0, hang_up),
        Origin::Here(hang_up) => (0, sql.body.len(), hang_up),
    };
    let body_bytes = copies * sql.body.len() + Pipeline::bytes_at_most(&sql.body);
    let (mut inside, mut request) = match term
        .admission
        .admit_sql(&term.tasks, &holder, &sql.body, body_bytes, charged_bytes)
        .await
    {
        // Parsed before the claim, so that bad input creates nothing.
        Ok(inside) => (inside, parse(term, &holder, sql, feedback).await?),
        Err(refusal) => {
            Box::pin(skim(term, &holder, sql, (copies, charged_bytes), refusal)).await?
        }
    };
    let held_bytes = body_bytes + charged_bytes;
    request.note_body_charge(held_bytes);
    admit(term, call, request.in_transaction()).await?;
    let mode = call.read_mode(term.service.config.reads);
    let freshness = Freshness::of(&term.wal, call, mode);
    let (database, ungated) = {
        let if_unused = match () {
            () if sql.caller.read_only => IfUnused::Refuse,
            () if request.looks_like_a_creation() => IfUnused::Expect(call.deadline),
            () => IfUnused::Create(call.deadline),
        };
        if glance::is_worth_trying(term, call, &request) {
            let read = Box::pin(glance::read(term, (call, sql), &request, if_unused, feedback));
            if let Some((reply, txid)) = unless(&mut hang_up, read).await.ok_or_else(hung_up)?? {
                metrics.by_account.count(&account, |it| it.requests += 1);
                metrics.read_waits.observe((term.tasks.now() - arrived).as_secs_f64());
                return Ok(Outcome::Reply(reply, Some(txid)));
            }
        }
        // A failover outlasts several attempts of each request, and only the last is worth running.
        let entered = term.enter(&account, call.addressee, if_unused);
        let in_use = unless(&mut hang_up, entered).await.ok_or_else(hung_up)??;
        let recalled = Box::pin(recall(term, &in_use, call, sql, &request, held_bytes));
        let recalled = unless(&mut hang_up, recalled).await;
        let ungated = match recalled.ok_or_else(hung_up)? {
            Ok(Recalled::First(first)) => {
                request.date_next_baton(in_use.age(term.tasks.now()));
                in_use.spare_waits(&mut request, call, sql, mode);
                if foreign_keys::are_expected_off(term, &in_use, &request).await? {
                    request.expect_foreign_keys_off();
                }
                let admitted = unless(&mut hang_up, admit_run(term, &account, &request, call));
                let run = admitted.await.ok_or_else(hung_up)??;
                let job = Job {
                    term,
                    in_use: &in_use,
                    first: &first,
                    request: &request,
                    deadline: call.deadline,
                };
                // Boxed, or every request's task would have room for it to the end.
                let begin = unless(&mut hang_up, Box::pin(job.begin(run, feedback)));
                let Some(work) = begin.await.ok_or_else(hung_up)? else {
                    return Ok(Outcome::SentBack);
                };
                // It runs on after a hang-up only if a repeat could find the work done.
                let runs_on = request.holds_a_connection() || sql.key_is_clients;
                let stop =
                    if runs_on { Either::Left(pending()) } else { Either::Right(&mut hang_up) };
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
                    in_use.engine.roll_back_unsent(&request, u128::from_le_bytes(first.key().0));
                }
                feedback.used += had.used;
                feedback.waited += had.waited;
                match executed {
                    Ok(ungated) => Ok(ungated),
                    Err(failure) => {
                        let refuse =
                            first.refuse(term, &in_use, (sql, &holder), failure, call.deadline);
                        Err(Box::pin(refuse).await)
                    }
                }
            }
            Ok(Recalled::Repeat(ungated)) => Ok(ungated),
            Err(failure) => Err(failure),
        };
        (Arc::clone(&in_use), ungated)
    };
    let key = || u128::from_le_bytes(key_of(sql, &request).0);
    // Boxed, or every request's task would have room for it.
    let _withheld = database.engine.withhold(&request, key()).map(Box::new);
    drop(request);
    let committed = ungated.as_ref().is_ok_and(|ungated| ungated.committed);
    let freshness = match &ungated {
        // A commit waits for a segment of its own, which a sealed log refuses.
        Ok(it) if it.committed => freshness.without_witness(),
        // A write that changes nothing here might have changed a successor's state, and no write trusts a clock.
        Ok(it) if it.tried_to_write => Freshness::of(&term.wal, call, ReadMode::Strict),
        Ok(it) if mode == ReadMode::Witnessed && !it.reads_afresh => freshness.without_witness(),
        _ => freshness,
    };
    let (outcome, needs, _passable) = match ungated {
        Ok(Ungated { reply, needs, txid, passable, .. }) => {
            // The SQL that built them has just given back as much.
            let kept_bytes = reply.len() + passable.as_ref().map_or(0, Passable::bytes);
            inside.memory.resize(inside.memory.bytes() + kept_bytes);
            (Outcome::Reply(reply, txid), needs, passable)
        }
        // That a key is bound, or a baton has been used before, is news of a commit too.
        Err(bad @ Failure::BadRequest { .. }) => {
            (Outcome::Failed(bad), Some(database.engine.txid()), None)
        }
        Err(failure) => return Err(failure.into()),
    };
    // Now, while the account's counts are still in the processor's cache.
    metrics.by_account.count(&account, |it| it.requests += 1);
    pass_gate(term, &database, needs, freshness.read_lease, freshness.needs_confirmation).await;
    let waits = if committed { &metrics.commit_waits } else { &metrics.read_waits };
    waits.observe((term.tasks.now() - arrived).as_secs_f64());
    Ok(outcome)
}

pub(crate) fn owner_is_stalled() -> Failure {
    Failure::retry("The database's owner cannot reach the bucket")
}

fn hung_up() -> Failure {
    Failure::unknown("Its caller hung up")
}

async fn parse(
    term: &Term,
    holder: &Holder,
    sql: &Sql,
    feedback: &mut Feedback,
) -> Result<Request, Failure> {
    let (Service { engine, scheduler, .. }, account) = (&*term.service, holder.account());
    let Sql { caller, endpoint, body, .. } = sql;
    let parse = || Ok(engine.parse(holder, *caller, *endpoint, body)?);
    if body.len() <= PARSED_WITHOUT_A_TURN_BYTES {
        parse()
    } else if body.len() <= PARSED_ON_REQUEST_THREAD_BYTES {
        let turn = scheduler.cpu.turn(account, End::Back).await;
        scheduler
            .cpu
            .run(account, turn, &mut feedback.used, &mut Duration::default(), lazy(|_| parse()))
            .await
    } else {
        let offload = scheduler.offload.of(account);
        Ok(Box::pin(engine.parse_offloaded(holder, *caller, *endpoint, body, &offload)).await?)
    }
}

/// A body that can never fit must be refused for good. That needs a look for its earlier copies, and
/// its key must be bound, so it goes the usual way without being parsed.
async fn skim<'a>(
    term: &'a Term,
    holder: &Holder,
    sql: &Sql,
    (copies, charged_bytes): (usize, usize),
    refusal: OverShare,
) -> Result<(Ticket<'a>, Request), Failure> {
    let Cause::TooLarge { .. } = refusal.cause else { return Err(refusal.into()) };
    let (Service { engine, scheduler, .. }, account) = (&*term.service, holder.account());
    let mut inside = term.admission.admit(&term.tasks, holder, 0, charged_bytes).await?;
    // They are in memory already, and hold back the next such request.
    inside.memory.resize(inside.memory.bytes() + copies * sql.body.len());
    let (Sql { caller, endpoint, body, .. }, offload) = (sql, scheduler.offload.of(account));
    Ok((inside, engine.skim(holder, *caller, *endpoint, body, refusal, &offload).await?))
}

/// Only a slow request that has been dropped before can wait here. Every client's BEGIN has the same body,
/// and would keep its place while it waited for the writer's turn. So a BEGIN needs a place only once it proves slow.
async fn admit_run<'a>(
    term: &'a Term,
    account: &'a Account,
    request: &Request,
    call: &Call,
) -> Result<Run<'a>, Failure> {
    let Scheduler { reruns, offload, .. } = &*term.service.scheduler;
    let mut run =
        reruns.begin(offload.of(account), request.caller().read_only, request.body_hash());
    let wait = LONGEST_WAIT.min((call.deadline - term.tasks.now()) / 2);
    if request.in_transaction() || request.looks_like_a_begin() || run.admit(wait).await {
        return Ok(run);
    }
    Err(Failure::overloaded("Too many slow requests on this node are being sent again"))
}

pub(super) async fn admit(term: &Term, call: &Call, in_transaction: bool) -> Result<(), Failure> {
    // A transaction that is open is better finished than lost.
    if !in_transaction && term.admission.is_closed() {
        return Err(Failure::retry("The database's owner is shutting down"));
    }
    // Refused in good time, while it can still be said not to have run.
    let wait = READ_LEASE_WAIT.min((call.deadline - term.tasks.now()) / 2);
    let proven = term
        .tasks
        .within(wait, term.wal.log.until_leased(term.wal.log.need_read_lease(false)))
        .await;
    proven.ok_or_else(owner_is_stalled)?;
    // The wake that comes next may create the database.
    call.work.caller().map_or(Ok(()), |it| term.service.policy.authorize(it, Some(&call.tenant)))
}

/// The one way out: what a reply was computed from is durable, and the database is still ours.
pub(super) async fn pass_gate(
    term: &Term,
    database: &OpenDatabase,
    needs: Option<TxId>,
    read_lease: read_lease::Needed,
    needs_confirmation: bool,
) {
    term.wal.log.call_witness(read_lease);
    let was_marked = database.timeline.marked.is_cancelled();
    if needs_confirmation {
        // Boxed, or every request's task would have room for it.
        Box::pin(term.wal.confirm_unsealed()).await;
    }
    if let Some(txid) = needs
        && !broken!(AcknowledgeBeforeThePut)
    {
        database.timeline.gate.pass(txid).await;
    }
    // Without the marker a successor may abandon an empty database, and the loss of the record would
    // make commits look as if they had never been.
    if !was_marked && (needs > Some(TxId(0)) || database.exists()) {
        Box::pin(database.timeline.marked.cancelled()).await;
    }
    term.wal.log.until_leased(read_lease).await;
}

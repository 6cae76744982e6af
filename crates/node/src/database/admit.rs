//! What a call needs before it may enter its database: memory, a body that parses, and an owner that can serve.

use std::sync::Arc;
use std::time::Duration;

use futures::future::lazy;
use roost_engine::Request;
use roost_format::TermId;
use roost_hrana::Pipeline;
use roost_memory::{Cause, Holder, OverShare};
use roost_protocol::scheduler::End;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::tuning::cpu::{
    LONGEST_WAIT, PARSED_ON_REQUEST_THREAD_BYTES, PARSED_WITHOUT_A_TURN_BYTES,
};

use super::freshness::Freshness;
use super::{Service, Term};
use crate::cluster::messages::{Call, Sql, Work};
use crate::request::{Failure, ReadMode};
use crate::runtime::scheduler::Inside;
use crate::world::HangUp;

/// How long a call waits for a read lease before it goes back to its router, which sends it again if its
/// client is still there. It must be back before that client gives up, or the router would not learn of a stall.
const READ_LEASE_WAIT: Duration = LONGEST_WAIT;

/// Where a call comes from, and how to tell that nobody waits for its answer any more.
pub(crate) enum Origin {
    Peer(HangUp, TermId),
    Here(HangUp),
    /// The owner itself, as it [checks indexes](super::indexes).
    Upkeep(HangUp),
}

/// A call of SQL that has been parsed and paid for.
pub(super) struct Admitted<'a> {
    pub term: &'a Arc<Term>,
    pub call: &'a Call,
    pub sql: &'a Sql,
    pub request: Request,
    pub inside: Inside<'a>,
    /// What it is charged for its body, in all its forms.
    pub held_bytes: usize,
    pub mode: ReadMode,
    /// As of its arrival.
    pub freshness: Freshness,
    pub is_upkeep: bool,
}

impl<'a> Admitted<'a> {
    pub async fn new(
        term: &'a Arc<Term>,
        (call, sql): (&'a Call, &'a Sql),
        origin: &Origin,
        feedback: &mut Feedback,
    ) -> Result<Self, Failure> {
        let holder = term.service.memory.holder(&call.account());
        // A peer's call may lie in a buffer of twice its size. Our own client's body is charged already.
        let (copies, charged_bytes) = match origin {
            Origin::Peer(..) => (2, 0),
            Origin::Upkeep(_) => (1, 0),
            Origin::Here(_) => (0, sql.body.len()),
        };
        let body_bytes = copies * sql.body.len() + Pipeline::bytes_at_most(&sql.body);
        let memory =
            term.admission.admit_sql(&term.tasks, &holder, sql.course, body_bytes, charged_bytes);
        let (inside, mut request) = match memory.await {
            // Parsed before the claim, so that bad input creates nothing.
            Ok(inside) => (inside, parse(term, &holder, sql, feedback).await?),
            Err(refusal) => {
                Box::pin(skim(term, &holder, sql, (copies, charged_bytes), refusal)).await?
            }
        };
        let (held_bytes, is_upkeep) =
            (body_bytes + charged_bytes, matches!(origin, Origin::Upkeep(_)));
        request.note_body_charge(held_bytes);
        if let Origin::Peer(_, door) = origin {
            request.note_door(*door);
        }
        if is_upkeep {
            request.allow_long_statements();
        }
        if let Work::Leased(_, leasing) = &call.work {
            request.bear(leasing)?;
        }
        admit(term, call, request.in_transaction()).await?;
        let mode = call.read_mode(term.service.config.reads);
        let freshness = Freshness::of(&term.wal, call, mode);
        Ok(Self { term, call, sql, request, inside, held_bytes, mode, freshness, is_upkeep })
    }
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

pub(crate) fn owner_is_stalled() -> Failure {
    Failure::retry("The database's owner cannot reach the bucket")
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
) -> Result<(Inside<'a>, Request), Failure> {
    let Cause::TooLarge { .. } = refusal.cause else { return Err(refusal.into()) };
    let (Service { engine, scheduler, .. }, account) = (&*term.service, holder.account());
    let mut inside = term.admission.admit(&term.tasks, holder, 0, charged_bytes).await?;
    // They are in memory already, and hold back the next such request.
    inside.memory.resize(inside.memory.bytes() + copies * sql.body.len());
    let (Sql { caller, endpoint, body, .. }, offload) = (sql, scheduler.offload.of(account));
    Ok((inside, engine.skim(holder, *caller, *endpoint, body, refusal, &offload).await?))
}

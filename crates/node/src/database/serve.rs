//! A call, from its arrival at the owner to its reply.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, pending};
use roost_breaks::broken;
use roost_format::{DatabaseRecord, PAGE_BYTES, TxId};
use roost_protocol::read_lease;
use roost_protocol::scheduler::Account;

use super::open::{OpenDatabase, Ungated};
use super::table::{Absent, IfUnused};
use super::{Term, admin};
use crate::cluster::messages::{Addressee, Call, Outcome, Sql, Work};
use crate::request::{Description, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::scheduler;
use crate::runtime::tasks::unless;
use crate::storage::record::read_record;
use crate::world::{Condition, HangUp, Instant};

/// How long a call waits for a read lease before it goes back to its router, which sends it again if its
/// client is still there. In a stall of the bucket, every waiting request costs a call this often.
const READ_LEASE_WAIT: Duration = Duration::from_secs(3);
/// A few milliseconds of parsing, at the worst.
const MAX_PARSED_IN_PLACE_BYTES: usize = 512 << 10;

pub(crate) async fn serve(term: &Arc<Term>, call: Call, hang_up: Option<HangUp>) -> Outcome {
    // At once, or a node that is overloaded or cut off from the bucket would hold up others' databases.
    // A claim that is under way is waited for, or the home would begin a rival one.
    if call.addressee == Addressee::Guessed && !term.databases.has_seat(&call.name) {
        return Outcome::NotOwner;
    }
    let served = match &call.work {
        Work::Sql(sql) => run(term, &call, sql, hang_up).await,
        Work::Describe => Box::pin(describe(term, &call.account(), call.addressee)).await,
        Work::Admin(what) => {
            let answer = Box::pin(admin::serve(term, &call, what)).await;
            answer.map(|answer| Outcome::Admin(Box::new(answer)))
        }
    };
    served.unwrap_or_else(|absent| match absent {
        Absent::OwnedBy(owner) => Outcome::OwnedBy(owner),
        Absent::PerhapsAt(term) => Outcome::PerhapsAt(term),
        Absent::Unclaimed | Absent::HomeMoved => Outcome::NotOwner,
        Absent::Failed(failure) => {
            if let Failure::Damaged(_) = failure {
                term.service
                    .store
                    .report_damage(&failure, &format!("a request for {} failed", call.name));
            }
            Outcome::Failed(failure)
        }
        Absent::Unused => Outcome::Failed(Failure::no_database(&call.name)),
    })
}

async fn run(
    term: &Arc<Term>,
    call: &Call,
    sql: &Sql,
    hang_up: Option<HangUp>,
) -> Result<Outcome, Absent> {
    let arrived = term.tasks.now();
    let holder = term.service.memory.holder(&call.account());
    // A peer's call is here twice, as it came and decoded. Our own client's body is charged already.
    let copies = if hang_up.is_some() { 2 } else { 0 };
    let mut inside = term.admission.admit(&holder, copies * sql.body.len())?;
    // Parsed before the claim, so that bad input creates nothing.
    let Sql { caller, endpoint, body, .. } = sql;
    let request = if body.len() <= MAX_PARSED_IN_PLACE_BYTES {
        term.service.engine.parse(&call.name, *caller, *endpoint, body).map_err(Failure::from)?
    } else {
        let parse = term.service.engine.parse_offloaded(&call.name, *caller, *endpoint, body);
        Box::pin(parse).await.map_err(Failure::from)?
    };
    admit(term, request.in_transaction(), call.deadline).await?;
    let read_lease = term.wal.log.need_read_lease(sql.strict && !broken!(StrictReadsTrustTheClock));
    let (database, ungated) = {
        let if_unused = match () {
            () if sql.caller.read_only => IfUnused::Refuse,
            () if request.looks_like_a_creation() => IfUnused::Expect,
            () => IfUnused::Create,
        };
        let mut hang_up = hang_up.map_or(Either::Left(pending()), Either::Right);
        let hung_up = || Failure::unknown("Its caller hung up");
        // A failover outlasts several attempts of each request, and only the last is worth running.
        let account = call.account();
        let entered = term.databases.enter(term, &account, call.addressee, if_unused);
        let in_use = unless(&mut hang_up, entered).await.ok_or_else(hung_up)??;
        // The others may all be waiting for a transaction, so that never waits for them.
        let _place = if request.in_transaction() {
            None
        } else {
            let let_in = scheduler::wait_to_run(
                &term.service.tasks,
                &term.service.lines,
                &in_use.room,
                call.deadline,
            );
            Some(unless(&mut hang_up, let_in).await.ok_or_else(hung_up)??)
        };
        // A transaction whose baton nobody gets would hold the writer's turn until it was evicted.
        // Any other request runs on, so that its repeat finds the work done.
        let hang_up =
            if request.may_open_transaction() { hang_up } else { Either::Left(pending()) };
        let account = Account { tenant: call.tenant.clone(), database: call.name.clone() };
        let mut execute = Box::pin(in_use.execute(term, sql, &request, call.deadline));
        let metered = poll_fn(|context| {
            let began = term.tasks.now();
            let polled = execute.as_mut().poll(context);
            term.service.cpu_meter.record(&account, term.tasks.now() - began);
            polled
        });
        let executed = unless(hang_up, metered).await;
        (Arc::clone(&in_use), executed.unwrap_or_else(|| Err(hung_up())))
    };
    drop(request);
    let committed = ungated.as_ref().is_ok_and(|ungated| ungated.committed);
    let (outcome, needs) = match ungated {
        Ok(Ungated { reply, needs, .. }) => {
            // The SQL that built it has just given back as much.
            inside.memory.resize(inside.memory.bytes() + reply.len());
            (Outcome::Reply(reply), needs)
        }
        // That a key or a baton has been used before is news of a commit too.
        Err(bad @ Failure::BadRequest { .. }) => {
            (Outcome::Failed(bad), Some(database.engine.txid()))
        }
        Err(failure) => return Err(failure.into()),
    };
    pass_gate(term, &database, needs, read_lease).await;
    let metrics = &term.service.metrics;
    let waits = if committed { &metrics.commit_waits } else { &metrics.read_waits };
    waits.observe((term.tasks.now() - arrived).as_secs_f64());
    Ok(outcome)
}

pub(super) async fn admit(
    term: &Term,
    in_transaction: bool,
    deadline: Instant,
) -> Result<(), Failure> {
    // A transaction that is open has taken its memory already, and is better finished than lost.
    if !in_transaction {
        if term.admission.is_closed() {
            return Err(Failure::retry("The database's owner is shutting down"));
        }
        if term.databases.is_backlogged() {
            return Err(Failure::overloaded("The node holds as many recent commits as it can"));
        }
    }
    // Refused in good time, while it can still be said not to have run.
    let wait = READ_LEASE_WAIT.min((deadline - term.tasks.now()) / 2);
    let proven = term
        .tasks
        .within(wait, term.wal.log.until_leased(term.wal.log.need_read_lease(false)))
        .await;
    proven.ok_or_else(|| Failure::retry("The database's owner cannot reach the bucket"))
}

/// The one way out: what a reply was computed from is durable, and the database is still ours.
pub(super) async fn pass_gate(
    term: &Term,
    database: &OpenDatabase,
    needs: Option<TxId>,
    read_lease: read_lease::Needed,
) {
    if let Some(txid) = needs
        && !broken!(AcknowledgeBeforeThePut)
    {
        database.gate.pass(txid).await;
    }
    term.wal.log.until_leased(read_lease).await;
}

async fn describe(
    term: &Arc<Term>,
    account: &Account,
    addressee: Addressee,
) -> Result<Outcome, Absent> {
    let name = &account.database;
    let size_bytes = |page_count| u64::from(page_count) * PAGE_BYTES as u64;
    if term.databases.open_database(name).is_none() {
        let (record, when) =
            read_record(&term.service.store, Purpose::Client(account), name).await?;
        let is_void = record.owner.is_none() && !record.exists_with(record.page_count);
        if when == Condition::Absent || is_void {
            return Ok(Outcome::Described(None));
        }
        if let DatabaseRecord { owner: None, epoch, txid, page_count, .. } = record {
            let size_bytes = size_bytes(page_count);
            return Ok(Outcome::Described(Some(Description {
                owner: None,
                epoch,
                txid,
                size_bytes,
            })));
        }
    }
    let database =
        Arc::clone(&*term.databases.enter(term, account, addressee, IfUnused::Refuse).await?);
    // The size is read first, so that the gate covers the commit that it comes from.
    let (page_count, txid) = (database.engine.page_count(), database.engine.txid());
    pass_gate(term, &database, Some(txid), term.wal.log.need_read_lease(false)).await;
    let exists = database.image().record.exists_with(page_count);
    Ok(Outcome::Described(exists.then(|| Description {
        owner: Some(term.service.config.name.clone()),
        epoch: database.epoch,
        txid,
        size_bytes: size_bytes(page_count),
    })))
}

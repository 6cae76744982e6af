//! A *glance*: answering one read of a sleeping database from its record, with no claim and so no write.
//!
//! The record was asked for after the request arrived, and names no owner. A release holds every commit,
//! and no commit is made before a claim has landed. So at the moment when the bucket read that record, it
//! was the whole database, and nobody's 504 was unsettled. The read is ordered at that moment, and needs
//! neither a lease nor the gate. A record that names an owner is never glanced at, even if that term is
//! sealed: its log may hold more, and its deletion or import could still land.
//!
//! A record answers only the request that began its wake. Whatever goes wrong, the request wakes the
//! database after all, by a swap on the version that was read. So a layer that has gone makes that swap
//! lose and the record be read again, and a read that is followed by a commit still takes three round trips.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use roost_engine::{ExecuteError, PageReader, PageSource, Request, SourceError};
use roost_format::{Age, DatabaseRecord, Page, PageNo, TxId};
use roost_protocol::idempotency::IdempotencyIndex;
use roost_protocol::scheduler::End;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::tuning::cpu::LONGEST_WAIT;

use super::table::{Absent, IfUnused};
use super::{Term, indexes};
use crate::cluster::messages::{Call, Sql};
use crate::runtime::scheduler::Scheduler;
use crate::storage::image::Image;
use crate::storage::layer::has_live_idempotency_records;
use crate::tenants::memory::WakeCharge;

/// A guess, which saves a write the time of a run that SQLite would stop.
pub(super) fn is_worth_trying(term: &Term, call: &Call, request: &Request) -> bool {
    // Nodes send an empty pipeline to have a database woken.
    !request.is_empty()
        && !request.in_transaction()
        && request.leasing().is_none()
        && (request.caller().read_only || request.looks_like_a_read())
        && !term.databases.has_seat(&call.name)
}

/// The reply, and the transaction that it saw. `None` if the request needs the database awake.
pub(super) async fn read(
    term: &Arc<Term>,
    (call, sql): (&Call, &Sql),
    request: &Request,
    if_unused: IfUnused,
    feedback: &mut Feedback,
) -> Result<Option<(Bytes, TxId)>, Absent> {
    let account = request.holder().account();
    let record = match term.enter_or_glance(account, call.addressee, if_unused, true).await {
        Err(Absent::Asleep(record)) => record,
        entered => return entered.map(|_| None),
    };
    let memory = WakeCharge::new(request.holder().clone(), &record);
    if memory.is_err() || may_know_key(&record, call, sql, request) {
        return Ok(None);
    }
    term.service.policy.authorize(request.caller(), Some(&account.tenant))?;
    let mut request = request.clone();
    request.forgo_claim();
    request.date_next_baton(record.age);
    let inline = Arc::new(InlinePages(record.clone()));
    if record.has_unchecked_indexes() {
        let Ok(probe) = indexes::probe(term, &request) else { return Ok(None) };
        let reply = run(term, &probe, &record, inline.clone(), feedback).await;
        if !reply.is_ok_and(|reply| indexes::column(&reply).is_ok_and(|tables| tables.is_empty())) {
            return Ok(None);
        }
    }
    let reply = match run(term, &request, &record, inline, feedback).await {
        // A writer may commit next, so it had better claim while it reads the layers.
        Err(ExecuteError::Source(_)) if request.caller().read_only => {
            let storage = &term.service.storage;
            let opened = storage.open_layers(account, &record, Age(Duration::MAX)).await;
            let Ok(opened) = opened else { return Ok(None) };
            let layers = opened.into_iter().map(|(layer, _)| layer).collect();
            let image = Image::new(storage, DatabaseRecord::clone(&record), layers, Vec::new());
            run(term, &request, &record, image, feedback).await
        }
        reply => reply,
    };
    Ok(reply.ok().map(|reply| (reply, record.txid)).inspect(|_| term.service.metrics.glances.inc()))
}

/// If so, only the database's owner can tell what the request is to be told.
fn may_know_key(record: &DatabaseRecord, call: &Call, sql: &Sql, request: &Request) -> bool {
    if sql.caller.read_only || !sql.key_is_clients && !call.is_in_doubt {
        return false;
    }
    let mut index = IdempotencyIndex::default();
    record.idempotency_records.iter().for_each(|block| index.push_block(block.clone()));
    let former = call.former_key.as_ref().map(|former| former.key);
    let mut keys = [sql.key, sql.key.of_reuse(request.body_hash())].into_iter().chain(former);
    keys.any(|key| index.look_up(key).is_some())
        || record.layers.iter().any(|layer| has_live_idempotency_records(layer, record.age))
}

/// Fails unless the request leaves nothing behind.
async fn run(
    term: &Term,
    request: &Request,
    record @ &DatabaseRecord { ref name, epoch, txid, replaced, page_count, .. }: &DatabaseRecord,
    pages: Arc<dyn PageSource>,
    feedback: &mut Feedback,
) -> Result<Bytes, ExecuteError> {
    let Scheduler { cpu, reruns, offload, .. } = &*term.service.scheduler;
    let account = request.holder().account();
    let mut run =
        reruns.begin(offload.of(account), request.caller().read_only, request.body_hash());
    if !run.admit(Duration::ZERO).await {
        return Err(ExecuteError::Busy);
    }
    let turn = term.tasks.within(LONGEST_WAIT, cpu.turn(account, End::Back)).await;
    let turn = turn.ok_or(ExecuteError::Busy)?;
    let database = term.service.engine.open(name.clone(), epoch, txid, replaced, page_count, pages);
    database.set_leases(term.service.backend.leases_at_wake(record, record.wakes + 1));
    let work = database.execute(request, 0, &run.slices);
    let executed = cpu.run(account, turn, &mut run.used, &mut run.waited, Box::pin(work)).await;
    (feedback.used, feedback.waited) = (feedback.used + run.used, feedback.waited + run.waited);
    let executed = executed?;
    run.finish();
    let holds_a_stream = database.has_open_transactions() || database.has_temp_objects();
    if holds_a_stream || executed.write.is_some() || executed.foreign_keys.is_some() {
        return Err(ExecuteError::Closed);
    }
    Ok(executed.reply)
}

/// The pages that are in a record itself.
struct InlinePages(Arc<DatabaseRecord>);

impl PageSource for InlinePages {
    fn cached(&self, number: PageNo) -> Option<Page> {
        self.0.pages.iter().find(|(it, _)| *it == number)?.1.unpack().ok()
    }

    fn reader(self: Arc<Self>) -> Box<dyn PageReader> {
        Box::new(Self(self.0.clone()))
    }
}

impl PageReader for InlinePages {
    fn fetch(&mut self, _: PageNo) -> BoxFuture<'_, Result<Page, SourceError>> {
        Box::pin(ready(Err(SourceError::Unavailable("it is not in the record".into()))))
    }
}

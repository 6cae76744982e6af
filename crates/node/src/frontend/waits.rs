//! A client's wait for a database to change, and a *tail*: a read that runs when such a wait ends.
//!
//! The wait lives here, as a series of calls that the owner holds for some seconds each. So it outlasts
//! a failover, and what it returns has passed the output gate like any other description.
//!
//! A deletion ends a wait even if the name is in use again by the time of its next call. So the first call is answered
//! at once, and if nothing had changed by then, all later ones ask about deletions since. See [`WaitProgress`].
//!
//! Waits that ask the same [`Question`] share one call, so a crowd costs its owner no more than one client does.
//! A wait takes a description only from a call that began after the wait did. An earlier call may have read
//! the database before a commit that the client knows of, and its witness proves nothing about a later time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, WeakShared};
use parking_lot::Mutex;
use roost_format::{Tenant, TxId};
use roost_memory::tuning::{SHARED_CALL_BYTES, WAIT_BYTES};
use roost_protocol::scheduler::Account;
use tokio_util::sync::CancellationToken;

use super::Frontend;
use crate::cluster::messages::{WaitProgress, Work};
use crate::request::{Description, Failure, ReadMode, Request, Response};
use crate::runtime::tasks::unless;
use crate::world::BoxFuture;

/// Half of the calls that may be under way to one peer, so that waits cannot crowd out commits.
const PLACES: usize = 1 << 15;
/// Between the starts of two calls. An owner of an earlier build holds none.
const LEAST_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Waits {
    places: Mutex<Places>,
    /// The calls that are under way, with their numbers. Each lasts while some wait holds it.
    calls: Mutex<BTreeMap<Question, (u64, WeakShared<Call>)>>,
    /// Waits and calls are numbered together, in the order in which they begin.
    next_number: AtomicU64,
    ended: CancellationToken,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Question {
    account: Account,
    /// `None` asks for the database as it is, at the end of a wait's time.
    after: Option<TxId>,
    is_for_a_tail: bool,
    progress: Option<WaitProgress>,
    read: Option<ReadMode>,
}

type Call = BoxFuture<'static, Result<Description, Failure>>;

/// Takes a call out of [`Waits::calls`] when it ends or is dropped.
struct Listing {
    frontend: Arc<Frontend>,
    question: Question,
    number: u64,
}

impl Drop for Listing {
    fn drop(&mut self) {
        let mut calls = self.frontend.waits.calls.lock();
        // Its successor may be listed already, and then stays.
        if calls.get(&self.question).is_some_and(|(number, _)| *number == self.number) {
            calls.remove(&self.question);
        }
    }
}

#[derive(Default)]
struct Places {
    taken: usize,
    by_tenant: BTreeMap<Tenant, usize>,
}

struct Place<'a>(&'a Waits, &'a Tenant);

impl Waits {
    /// A tenant may take a place while it has fewer than are free, which always leaves some for others.
    fn take_place<'a>(&'a self, tenant: &'a Tenant) -> Option<Place<'a>> {
        let Places { taken, by_tenant } = &mut *self.places.lock();
        (by_tenant.get(tenant).copied().unwrap_or(0) < PLACES - *taken).then(|| {
            *taken += 1;
            *by_tenant.entry(tenant.clone()).or_default() += 1;
            Place(self, tenant)
        })
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Places { taken, by_tenant } = &mut *self.0.places.lock();
        let own = by_tenant.get_mut(self.1).expect("this place is counted");
        (*taken, *own) = (*taken - 1, *own - 1);
        if *own == 0 {
            by_tenant.remove(self.1);
        }
    }
}

impl Frontend {
    /// Holds a place and memory for a tenant's wait, which ends if the node stops.
    pub(super) async fn while_waiting<T>(
        &self,
        tenant: &Tenant,
        wait: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let crowded = || Failure::overloaded("This tenant has too many waits on this node");
        let _place = self.waits.take_place(tenant).ok_or_else(crowded)?;
        let memory = self.service.memory.try_charge_wait(tenant, WAIT_BYTES);
        let _inside = self.clients.enter(memory.map_err(Failure::too_many_waits)?);
        let ended = unless(self.waits.ended.cancelled(), wait).await;
        ended.unwrap_or_else(|| Err(Failure::retry("This node is stopping")))
    }

    /// Describes the database once a transaction after `after` is durable, or when `limit` has passed.
    /// `None` as soon as there is no such database.
    pub async fn wait_for_change(
        self: &Arc<Self>,
        account: &Account,
        after: TxId,
        limit: Duration,
        read: Option<ReadMode>,
    ) -> Result<Option<Description>, Failure> {
        let (account, after) = (account.clone(), Some(after));
        let progress = Some(WaitProgress::Beginning);
        self.wait(Question { account, after, is_for_a_tail: false, progress, read }, limit).await
    }

    /// Runs a request as a read once a transaction after `after` is durable, or when `limit` has passed.
    ///
    /// The read needs no witness of its own. The wait has had one, so the transaction that it names is no older
    /// than any that was acknowledged before the request came. A durable state that has that transaction is
    /// therefore fresh, whoever serves it. So the read is a quick one, and only its `txid` is believed.
    pub async fn tail(
        self: &Arc<Self>,
        mut request: Request,
        after: TxId,
        limit: Duration,
    ) -> Result<Response, Failure> {
        request.caller.read_only = true;
        let memory = self.service.memory.try_charge_wait(&request.tenant, request.body.len());
        let _body = memory.map_err(Failure::too_many_waits)?;
        let account = Account { tenant: request.tenant.clone(), database: request.name.clone() };
        let question = Question {
            account,
            after: Some(after),
            is_for_a_tail: true,
            progress: None,
            read: request.read,
        };
        let found = self.wait(question, limit).await?;
        let witnessed = found.ok_or_else(|| Failure::no_database(&request.name))?.txid;
        // Boxed, or an idle tail would have room for them.
        let quick = Request { read: Some(ReadMode::Quick), ..request.clone() };
        match Box::pin(self.request(quick, None)).await {
            Ok(reply) if reply.txid >= Some(witnessed) => Ok(reply),
            Ok(_) | Err(Failure::BadRequest { .. }) => Box::pin(self.request(request, None)).await,
            refused => refused,
        }
    }

    async fn wait(
        self: &Arc<Self>,
        mut question: Question,
        limit: Duration,
    ) -> Result<Option<Description>, Failure> {
        let number = self.waits.next_number.fetch_add(1, SeqCst);
        let tenant = question.account.tenant.clone();
        let wait = async {
            match self.tasks.within(limit, self.until_changed(&mut question, number)).await {
                Some(changed) => changed,
                None => {
                    (question.after, question.is_for_a_tail) = (None, false);
                    self.ask(&question, number).await
                }
            }
        };
        let found = self.while_waiting(&tenant, std::pin::pin!(wait)).await?;
        Ok(Some(found).filter(|found| found.exists))
    }

    async fn until_changed(
        self: &Arc<Self>,
        question: &mut Question,
        wait_number: u64,
    ) -> Result<Description, Failure> {
        let mut was_refused = false;
        loop {
            let asked = self.tasks.now();
            match self.ask(question, wait_number).await {
                Ok(found) if found.exists && Some(found.txid) <= question.after => {
                    was_refused = false;
                    if question.progress == Some(WaitProgress::Beginning) {
                        // Not the txid found: no witness backs this answer, so it may be from before a deletion
                        // that the client has seen.
                        question.progress = question.after.map(WaitProgress::Unchanged);
                        continue;
                    }
                }
                Ok(found) if !found.exists && question.is_for_a_tail => was_refused = false,
                // The owner may have held a call for much of its time, so only the next has enough for a
                // failover. If that fails too and this node is in trouble itself, another may do better.
                Err(Failure::Retry(_)) if !was_refused || self.is_sound() => was_refused = true,
                ended => return ended,
            }
            self.tasks.sleep(asked + LEAST_GAP - self.tasks.now()).await;
        }
    }

    async fn ask(
        self: &Arc<Self>,
        question: &Question,
        wait_number: u64,
    ) -> Result<Description, Failure> {
        loop {
            let (call_number, call) = self.join_or_begin(question)?;
            let answer = call.await;
            // These refusals say nothing of the database, so their age does not matter.
            let is_refusal = matches!(answer, Err(Failure::Retry(_) | Failure::Overloaded(_)));
            if call_number > wait_number || is_refusal {
                return answer;
            }
        }
    }

    fn join_or_begin(
        self: &Arc<Self>,
        question: &Question,
    ) -> Result<(u64, Shared<Call>), Failure> {
        let mut calls = self.waits.calls.lock();
        if let Some((number, call)) = calls.get(question)
            && let Some(call) = call.upgrade()
        {
            return Ok((*number, call));
        }
        let memory =
            self.service.memory.try_charge_wait(&question.account.tenant, SHARED_CALL_BYTES);
        let memory = memory.map_err(Failure::too_many_waits)?;
        let number = self.waits.next_number.fetch_add(1, SeqCst);
        let listing = Listing { frontend: self.clone(), question: question.clone(), number };
        let call: Call = Box::pin(async move {
            let (listing, _memory) = (listing, memory);
            let Question { ref account, after, is_for_a_tail, progress, read } = listing.question;
            let work = Work::Describe { after, is_for_a_tail, progress };
            listing.frontend.measure(account, work, read).await
        });
        let call = call.shared();
        calls.insert(question.clone(), (number, call.downgrade().expect("it has not been polled")));
        Ok((number, call))
    }

    /// Whether this node serves its own databases, and can dial the owners of the others.
    pub fn is_sound(&self) -> bool {
        self.service.is_serving() && !self.cluster.outbound.is_blocked()
    }

    /// Sends every client that waits, now or later, to another node.
    pub fn end_waits(&self) {
        self.waits.ended.cancel();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_that_take_all_they_can_leave_places_for_the_next() {
        let (waits, tenants) = (Waits::default(), ["a", "b", "c"].map(|it| it.parse().unwrap()));
        let take_all = |tenant| Vec::from_iter(std::iter::from_fn(|| waits.take_place(tenant)));
        let places = tenants.each_ref().map(take_all);
        assert_eq!(places.each_ref().map(Vec::len), [PLACES / 2, PLACES / 4, PLACES / 8]);
        drop(places);
        assert!(waits.places.lock().by_tenant.is_empty());
        assert_eq!(take_all(&tenants[2]).len(), PLACES / 2);
    }
}

//! The first copy of a request, from its wait for a turn until it has run.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::Either;
use roost_engine::Request;
use roost_protocol::scheduler::End;
use roost_protocol::scheduler::cpu::{Attempt, Feedback};
use roost_protocol::scheduler::tuning::cpu::LONGEST_WAIT;

use super::open::Runner;
use super::repeats::{FirstCopy, Ungated};
use super::table::InUse;
use super::{Term, line};
use crate::request::Failure;
use crate::runtime::scheduler::{Permit, Run, Scheduler, Seat, Turn};
use crate::world::{BoxFuture, Instant};

/// With the time that it had, and for which it waited once it had begun.
type Ran = (Result<Ungated, Failure>, Feedback);

#[derive(Clone, Copy)]
pub(super) struct Job<'a> {
    pub term: &'a Arc<Term>,
    pub in_use: &'a InUse,
    pub first: &'a Arc<FirstCopy>,
    pub request: &'a Request,
    pub deadline: Instant,
}

impl<'a> Job<'a> {
    /// Waits until the request may begin, and returns the rest of it, which must be polled at once.
    /// `None` if that takes too long: it goes back in good time, while it can be said not to have run.
    pub async fn begin(
        self,
        mut run: Run<'a>,
        seat: Option<&Seat<'_>>,
        feedback: &mut Feedback,
    ) -> Option<impl Future<Output = Ran> + use<'a>> {
        let Self { term, in_use, request, deadline, .. } = self;
        let (cpu, account) = (&term.service.scheduler.cpu, request.holder().account());
        // Boxed, or every request that waits for its turn would have room for it.
        let here = |running, turn, run| Either::Right(Box::pin(self.run(running, turn, run)));
        // All the database's other requests may be waiting for this transaction to end.
        if request.in_transaction() {
            return Some(here(None, cpu.turn(account, End::Front).await, run));
        }
        let began = term.tasks.now();
        let limit = LONGEST_WAIT.min((deadline - began) / 2);
        let work = if line::is_for(in_use, request)
            && let Some(attempt) = run.transferable()
        {
            let begun = line::begin(term, in_use, account, limit, self.detach(attempt)).await;
            begun.inspect(|_| run.finish()).map(Either::Left)
        } else {
            let running = in_use.begin_running(&account.tenant, request.caller().read_only);
            let shared = seat.and_then(|seat| seat.shared_account(account));
            let turn = cpu.turn_of(shared.as_ref().unwrap_or(account), account, End::Back);
            let wait = async { (running.await, turn.await) };
            term.tasks
                .within(limit, wait)
                .await
                .map(|(running, turn)| here(Some(running), turn, run))
        };
        seat.inspect(|seat| seat.begin());
        let waited = term.tasks.now() - began;
        term.service.scheduler.note_wait(waited);
        feedback.waited = if work.is_some() { waited } else { LONGEST_WAIT };
        work
    }

    /// The same work, for another task to begin in a turn of its own.
    fn detach(
        self,
        attempt: Attempt,
    ) -> impl FnOnce(Permit<Runner>) -> BoxFuture<'static, Ran> + Send + use<> {
        let (term, in_use, first) = (self.term.clone(), self.in_use.clone(), self.first.clone());
        let (request, deadline) = (self.request.clone(), self.deadline);
        move |running| {
            let work = async move {
                let Scheduler { reruns, offload, .. } = &*term.service.scheduler;
                let run = reruns.resume(offload.of(request.holder().account()), attempt);
                let job = Job {
                    term: &term,
                    in_use: &in_use,
                    first: &first,
                    request: &request,
                    deadline,
                };
                job.run(Some(running), Turn::default(), run).await
            };
            work.boxed()
        }
    }

    async fn run(self, running: Option<Permit<Runner>>, turn: Turn, mut run: Run<'a>) -> Ran {
        let Self { term, in_use, first, request, deadline } = self;
        let (cpu, account) = (&term.service.scheduler.cpu, request.holder().account());
        term.service.cpu_meter.count_request(account);
        let work = in_use.execute(term, first, request, running, &run.slices, deadline);
        let executed = cpu.run(account, turn, &mut run.used, &mut run.waited, work).await;
        let had = Feedback { used: run.used, waited: run.waited };
        match executed {
            Err(Failure::Overloaded(_)) => Box::pin(run.refuse(deadline)).await,
            _ => run.finish(),
        }
        (executed, had)
    }
}

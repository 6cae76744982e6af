//! Where a call enters this layer: checking that it is for this term, and choosing who answers it.

use std::sync::Arc;

use roost_format::TermId;
use roost_protocol::scheduler::cpu::Feedback;

use super::admit::Origin;
use super::describe::describe;
use super::table::Absent;
use super::{Service, Term, admin, serve, settle};
use crate::cluster::messages::{Addressee, Call, Outcome, Work};
use crate::request::Failure;
use crate::runtime::tasks::unless;

impl Service {
    /// Runs a call that was meant for the term `to`.
    pub async fn serve(
        &self,
        to: TermId,
        call: &Call,
        origin: Origin,
        feedback: &mut Feedback,
    ) -> Outcome {
        let is_addressed = |term: &Arc<Term>| term.id == to && !term.tasks.has_ended();
        let Some(term) = self.term().filter(is_addressed) else { return Outcome::TermOver };
        let time_left = (call.deadline - self.tasks.now()).min(self.config.patience);
        if time_left.is_zero() {
            return Outcome::Late;
        }
        let work = self.tasks.within(time_left, dispatch(&term, call, origin, feedback));
        match unless(term.tasks.ended(), work).await.flatten() {
            Some(outcome) => outcome,
            None => Outcome::Failed(Failure::unknown("The database's owner could not finish")),
        }
    }
}

async fn dispatch(
    term: &Arc<Term>,
    call: &Call,
    origin: Origin,
    feedback: &mut Feedback,
) -> Outcome {
    // At once, or a node that is overloaded or cut off from the bucket would hold up others' databases.
    // A claim that is under way is waited for, or the home would begin a rival one.
    if call.addressee == Addressee::Guessed && !term.databases.has_seat(&call.name) {
        return Outcome::NotOwner;
    }
    let served = match &call.work {
        Work::Sql(sql) | Work::Leased(sql, _) => {
            serve::run(term, call, sql, origin, feedback).await
        }
        Work::Describe { .. } => Box::pin(describe(term, call, origin)).await,
        Work::Settle(caller, key) => Box::pin(settle::serve(term, call, *caller, *key)).await,
        Work::Admin(what) => {
            let answer = Box::pin(admin::serve(term, call, what)).await;
            answer.map(|answer| Outcome::Admin(Box::new(answer)))
        }
    };
    served.unwrap_or_else(|absent| match absent {
        Absent::OwnedBy(owner) => Outcome::OwnedBy(owner),
        Absent::PerhapsAt(term) => Outcome::PerhapsAt(term),
        Absent::Unclaimed | Absent::HomeMoved | Absent::Asleep(_) => Outcome::NotOwner,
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

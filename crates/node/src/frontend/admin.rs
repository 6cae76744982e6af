//! Asking a database's owner to act on it as a whole. A deletion needs no more than that.

use std::sync::Arc;

use roost_engine::Caller;
use roost_format::{DatabaseName, TxId};
use roost_protocol::scheduler::Account;

use super::door::Arrival;
use super::{Frontend, router};
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Replacement};
use crate::cluster::messages::{Outcome, Work};
use crate::request::{Failure, ReadMode};
use crate::tenants::Ledgers;
use crate::world::Instant;

impl Frontend {
    pub async fn delete(
        self: &Arc<Self>,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
        only_at: Option<TxId>,
    ) -> Result<(), Failure> {
        let key = self.request_keys(key);
        let (kind, source) = match only_at {
            Some(txid) => (AdminKind::DeleteAt(txid), txid.0.to_le_bytes().to_vec()),
            None => (AdminKind::Delete, Vec::new()),
        };
        let replacement = Replacement::new(caller, &account.tenant, key, kind, &source);
        let answer = ask(self, account, AdminOp::Replace(replacement, Arc::default())).await?;
        conclude(&account.database, &answer)?;
        self.policy.release_database(&account.database).await;
        Ok(())
    }

    pub fn deadline_runs_from(&self, arrived: Instant) -> Instant {
        let now = self.tasks.now();
        if now < arrived + self.config.patience { arrived.min(now) } else { now }
    }
}

pub(crate) async fn ask(
    frontend: &Arc<Frontend>,
    account: &Account,
    what: AdminOp,
) -> Result<Answer, Failure> {
    ask_as_of(frontend, account, what, frontend.tasks.now()).await
}

/// For a step of a transfer whose deadline runs from when it `arrived`.
pub(crate) async fn ask_as_of(
    frontend: &Arc<Frontend>,
    account: &Account,
    what: AdminOp,
    arrived: Instant,
) -> Result<Answer, Failure> {
    let changes = matches!(what, AdminOp::Replace(..));
    let arrived = frontend.deadline_runs_from(arrived);
    // An import or a fork may have been under way for a long time.
    if let Some(caller) = what.caller() {
        frontend.check_not_paused(caller)?;
    }
    let former_key = what.replacement().and_then(|it| it.former_key);
    let work = Work::Admin(Box::new(what));
    let routed = router::route(
        frontend,
        account.clone(),
        (work, ReadMode::Strict),
        former_key,
        Arrival::at(arrived),
    )
    .await;
    if changes {
        let recounted = frontend.clone().recount_soon(&account.database);
        if routed.is_ok() {
            recounted.await;
        }
    }
    match routed {
        Ok(Outcome::Admin(answer)) => Ok(*answer),
        Ok(_) | Err(Failure::OutcomeUnknown(_)) if !changes => {
            Err(Failure::retry("The database's owner did not answer"))
        }
        Ok(_) => Err(Failure::unknown("The database's owner gave a senseless answer")),
        Err(failure) => Err(failure),
    }
}

/// What an answer that ends a request means to its client. A restore is told its transaction.
pub(crate) fn conclude(name: &DatabaseName, answer: &Answer) -> Result<Option<TxId>, Failure> {
    match answer {
        Answer::Done => Ok(None),
        Answer::Restored(txid) => Ok(Some(*txid)),
        refusal => Err(refused(name, refusal)),
    }
}

pub(crate) fn refused(name: &DatabaseName, answer: &Answer) -> Failure {
    match answer {
        Answer::Missing => Failure::no_database(name),
        Answer::Refused(refusal) => refusal.clone(),
        _ => Failure::retry("The database kept moving"),
    }
}

//! Whole databases: delete, export, import, fork and restore, at the node that took the request.
//!
//! The bytes go straight between this node and the bucket. The owner only names a state to be read,
//! or swaps a new one in, so a large transfer costs it nothing and does not end with it.

mod download;
mod export;
mod fork;
mod import;
mod limits;
mod overlay;
mod past;
mod purge;
mod restore;
mod shelf;
mod space;
mod spool;
mod stage;
mod stalls;

use std::sync::Arc;
use std::time::Duration;

use roost_engine::Caller;
use roost_format::{DatabaseName, TxId};
use roost_protocol::scheduler::Account;

pub use self::export::Export;
pub(super) use self::limits::Turns;
pub(super) use self::space::Space;
use super::{Frontend, router};
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Pin, Replacement};
use crate::cluster::messages::{Outcome, Work};
use crate::request::{Failure, ReadMode};
use crate::tenants::Ledgers;
use crate::world::{Instant, Runtime};

/// A dated copy arrives with two minutes of its key left.
const PROBE_EVERY: Duration = Duration::from_secs(60);
/// So a first answer that comes later than this proves nothing.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(110);
const PROBE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// With the time that an answer may take, this is less than a key lasts.
const MAX_UNWATCHED: Duration = Duration::from_secs(480);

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

    /// For SQL whose body is more than this node can ever hold. A larger node could take another copy,
    /// so the owner first binds the key, as it does for a refused file.
    pub async fn refuse_body(
        self: &Arc<Self>,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
    ) -> Failure {
        let refusal = Failure::body_too_large_for_node();
        if caller.read_only {
            return refusal;
        }
        let key = self.request_keys(key);
        // No database has this name, so no other request has this hash.
        let stand_in = Replacement::new(caller, &account.tenant, key, AdminKind::Fork, b"");
        match confirm(self, account, stand_in, Err(refusal.clone()), self.tasks.now()).await.err() {
            Some(failure) if failure == Failure::key_reused() => {
                Failure::unknown("The body is too large for this node, and its key has been used")
            }
            failure => failure.unwrap_or(refusal),
        }
    }
}

async fn ask(
    frontend: &Arc<Frontend>,
    account: &Account,
    what: AdminOp,
) -> Result<Answer, Failure> {
    ask_as_of(frontend, account, what, frontend.tasks.now()).await
}

/// For a step of a transfer whose deadline runs from when it `arrived`.
async fn ask_as_of(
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
        super::Arrival::at(arrived),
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

/// Passes on how a replacement has ended at this node. Another copy of it may have been applied, or be
/// on its way, so a refusal is final only once the owner has bound the key to it.
async fn confirm(
    frontend: &Arc<Frontend>,
    account: &Account,
    replacement: Replacement,
    ended: Result<Option<TxId>, Failure>,
    arrived: Instant,
) -> Result<Option<TxId>, Failure> {
    match ended {
        Err(refusal) if refusal.is_final() && !replacement.key.is_made_up() => {
            let answer =
                ask_as_of(frontend, account, AdminOp::Refuse(replacement, refusal), arrived)
                    .await?;
            conclude(&account.database, &answer)
        }
        ended => ended,
    }
}

/// What an answer that ends a request means to its client. A restore is told its transaction.
fn conclude(name: &DatabaseName, answer: &Answer) -> Result<Option<TxId>, Failure> {
    match answer {
        Answer::Done => Ok(None),
        Answer::Restored(txid) => Ok(Some(*txid)),
        refusal => Err(refused(name, refusal)),
    }
}

fn refused(name: &DatabaseName, answer: &Answer) -> Failure {
    match answer {
        Answer::Missing => Failure::no_database(name),
        Answer::Refused(refusal) => refusal.clone(),
        _ => Failure::retry("The database kept moving"),
    }
}

/// Returns once the pin is known to be over. While the owner cannot be asked, it may not be.
async fn stay(frontend: &Arc<Frontend>, account: &Account, pin: Pin) {
    loop {
        frontend.tasks.sleep(Pin::LASTS / 4).await;
        if let Ok(Answer::EpochOver) = ask(frontend, account, AdminOp::Stay(pin)).await {
            return;
        }
    }
}

/// A slow replacement may outlast the record of another copy, and would then apply in spite of it. So the
/// owner is asked now and then, and this returns the first answer that ends the request. It fails if a
/// record could have expired unseen. `limit` is how long that takes before the first answer.
async fn watch_key(
    frontend: &Arc<Frontend>,
    account: &Account,
    replacement: Replacement,
    mut limit: Duration,
) -> Result<Answer, Failure> {
    if replacement.key.is_made_up() {
        return std::future::pending().await;
    }
    let tasks = &frontend.tasks;
    let (mut answered, mut pause) = (tasks.now(), PROBE_EVERY);
    loop {
        let probe = async {
            tasks.sleep(pause).await;
            ask(frontend, account, AdminOp::Prepare(replacement)).await
        };
        let answer = tasks.within(answered + limit - tasks.now(), Box::pin(probe)).await;
        pause = PROBE_EVERY;
        match answer {
            Some(Ok(Answer::Ready(_))) => (answered, limit) = (tasks.now(), MAX_UNWATCHED),
            Some(Ok(ended)) => return Ok(ended),
            // A database that is damaged does not age.
            Some(Err(failure)) if failure.is_for_damage() => limit = MAX_UNWATCHED,
            Some(Err(_)) => pause = PROBE_AGAIN_AFTER,
            None => {
                return Err(Failure::unknown("The database's owner has not answered for too long"));
            }
        }
    }
}

/// Runs long computations where no request waits behind them. Dropping this drops `work`.
async fn in_background<T: Send + 'static>(
    frontend: &Frontend,
    work: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<T, Failure> {
    let output = frontend.tasks.start(Runtime::Background, work).await;
    output.unwrap_or_else(|| Err(Failure::unknown("The node is stopping")))
}

//! Whole databases: export, import, fork and restore, at the node that took the request.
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
mod verdicts;

use std::sync::Arc;
use std::time::Duration;

use roost_engine::Caller;
use roost_format::TxId;
use roost_protocol::scheduler::Account;

pub use self::export::Export;
use self::limits::Turns;
use self::space::Space;
use self::verdicts::Verdicts;
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Pin, Replacement};
use crate::config::Config;
use crate::database::Service;
use crate::frontend::Frontend;
use crate::frontend::admin::{ask, ask_as_of, conclude, refused};
use crate::policy::Policy;
use crate::request::Failure;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
use crate::world::{Disk, Instant, Runtime};

/// A dated copy arrives with two minutes of its key left.
const PROBE_EVERY: Duration = Duration::from_secs(60);
/// So a first answer that comes later than this proves nothing.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(110);
const PROBE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// With the time that an answer may take, this is less than a key lasts.
const MAX_UNWATCHED: Duration = Duration::from_secs(480);

pub(crate) struct Transfers {
    config: Arc<Config>,
    tasks: Tasks,
    store: Arc<Store>,
    service: Arc<Service>,
    policy: Arc<Policy>,
    frontend: Arc<Frontend>,
    space: Arc<Space>,
    turns: Turns,
    verdicts: Verdicts,
}

impl Transfers {
    pub fn new(service: &Arc<Service>, frontend: Arc<Frontend>, disk: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self {
            config: service.config.clone(),
            tasks: service.tasks.clone(),
            store: service.store.clone(),
            service: service.clone(),
            policy: service.policy.clone(),
            frontend,
            space: Space::new(disk, service.tasks.clone()),
            turns: Turns::default(),
            verdicts: Verdicts::default(),
        })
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
        let key = self.frontend.request_keys(key);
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

/// Passes on how a replacement has ended at this node. Another copy of it may have been applied, or be
/// on its way, so a refusal is final only once the owner has bound the key to it.
async fn confirm(
    transfers: &Arc<Transfers>,
    account: &Account,
    replacement: Replacement,
    ended: Result<Option<TxId>, Failure>,
    arrived: Instant,
) -> Result<Option<TxId>, Failure> {
    match ended {
        Err(refusal) if refusal.is_final() && !replacement.key.is_made_up() => {
            let answer = ask_as_of(
                &transfers.frontend,
                account,
                AdminOp::Refuse(replacement, refusal),
                arrived,
            )
            .await?;
            conclude(&account.database, &answer)
        }
        ended => ended,
    }
}

/// Returns once the pin is known to be over. While the owner cannot be asked, it may not be.
async fn stay(transfers: &Arc<Transfers>, account: &Account, pin: Pin) {
    loop {
        transfers.tasks.sleep(Pin::LASTS / 4).await;
        if let Ok(Answer::EpochOver) = ask(&transfers.frontend, account, AdminOp::Stay(pin)).await {
            return;
        }
    }
}

/// A slow replacement may outlast the record of another copy, and would then apply in spite of it. So the
/// owner is asked now and then, and this returns the first answer that ends the request. It fails if a
/// record could have expired unseen. `limit` is how long that takes before the first answer.
async fn watch_key(
    transfers: &Arc<Transfers>,
    account: &Account,
    replacement: Replacement,
    mut limit: Duration,
) -> Result<Answer, Failure> {
    if replacement.key.is_made_up() {
        return std::future::pending().await;
    }
    let tasks = &transfers.tasks;
    let (mut answered, mut pause) = (tasks.now(), PROBE_EVERY);
    loop {
        let probe = async {
            tasks.sleep(pause).await;
            ask(&transfers.frontend, account, AdminOp::Prepare(replacement)).await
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
    transfers: &Transfers,
    work: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<T, Failure> {
    let output = transfers.tasks.start(Runtime::Background, work).await;
    output.unwrap_or_else(|| Err(Failure::unknown("The node is stopping")))
}

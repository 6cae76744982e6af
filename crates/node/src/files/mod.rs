//! Whole databases: delete, export, import and fork, at the node that took the request.
//!
//! The bytes go straight between this node and the bucket. The owner only names a state to be read,
//! or swaps a new one in, so a large transfer costs it nothing and does not end with it.

mod export;
mod import;
mod pages;
mod spool;
mod stage;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use roost_format::DatabaseName;

pub use self::export::Export;
pub(crate) use self::pages::{StoredPages, unpack_all};
use self::turns::{Turn, Turns};
use crate::fleet::admin::{AdminKind, AdminOp, Answer, Pin, Replacement};
use crate::fleet::messages::{Outcome, Work};
use crate::fleet::router;
use crate::node::{Node, Shared};
use crate::quarantine::release_database;
use crate::request::Failure;
use crate::tasks::unless;
use crate::world::Runtime;

/// Each holds a few stretches of pages.
const EXPORTS_AT_ONCE: usize = 32;
/// Each holds its file on the disk, and a little of it in memory.
const IMPORTS_AT_ONCE: usize = 32;
/// Forks, and imports whose files have arrived, so that no slow client holds one. Each has SQLite's
/// memory for a request, and then a slice twice over.
const COPIES_AT_ONCE: usize = 4;
/// So that one token's slow clients take neither every turn nor the whole disk.
const EXPORTS_PER_DATABASE: usize = EXPORTS_AT_ONCE / 2;
const IMPORTS_PER_DATABASE: usize = COPIES_AT_ONCE / 2;
/// How long a transfer waits for its turn.
const TURN_WAIT: Duration = Duration::from_secs(10);

pub(crate) struct Transfers {
    exports: Turns,
    imports: Turns,
    copies: Turns,
}

impl Default for Transfers {
    fn default() -> Self {
        Self {
            exports: Turns::new(EXPORTS_AT_ONCE, EXPORTS_PER_DATABASE),
            imports: Turns::new(IMPORTS_AT_ONCE, IMPORTS_PER_DATABASE),
            copies: Turns::new(COPIES_AT_ONCE, COPIES_AT_ONCE),
        }
    }
}

impl Node {
    pub async fn delete(&self, name: &DatabaseName, key: Option<&str>) -> Result<(), Failure> {
        let replacement = Replacement::new(self.0.request_key(key), AdminKind::Delete, b"");
        let answer = ask(&self.0, name, AdminOp::Replace(replacement, Arc::default())).await?;
        conclude(name, &answer)?;
        release_database(&self.0, name).await;
        Ok(())
    }
}

async fn take_turn(node: &Shared, turns: &Turns, name: &DatabaseName) -> Result<Turn, Failure> {
    let turn = node.tasks.within(TURN_WAIT, turns.take(name)).await;
    turn.ok_or_else(|| Failure::overloaded("The node is moving as many files as it can"))
}

async fn ask(node: &Arc<Shared>, name: &DatabaseName, what: AdminOp) -> Result<Answer, Failure> {
    let changes = matches!(what, AdminOp::Replace(..));
    match router::route(node, name.clone(), Work::Admin(Box::new(what)), node.tasks.now()).await {
        Ok(Outcome::Admin(answer)) => Ok(*answer),
        Ok(_) | Err(Failure::OutcomeUnknown(_)) if !changes => {
            Err(Failure::retry("The database's owner did not answer"))
        }
        Ok(_) => Err(Failure::unknown("The database's owner gave a senseless answer")),
        Err(failure) => Err(failure),
    }
}

/// What an answer that ends a request means to its client.
fn conclude(name: &DatabaseName, answer: &Answer) -> Result<(), Failure> {
    match answer {
        Answer::Done => Ok(()),
        refusal => Err(refused(name, refusal)),
    }
}

fn refused(name: &DatabaseName, answer: &Answer) -> Failure {
    match answer {
        Answer::Missing => Failure::no_database(name),
        Answer::Exists => Failure::database_exists(name),
        Answer::KeyReused => Failure::key_reused(),
        _ => Failure::retry("The database kept moving"),
    }
}

/// Returns once the pin is known to be over. While the owner cannot be asked, it may not be.
async fn stay(node: &Arc<Shared>, name: &DatabaseName, pin: Pin) {
    loop {
        node.tasks.sleep(Pin::LASTS / 4).await;
        if let Ok(Answer::EpochOver) = ask(node, name, AdminOp::Stay(pin)).await {
            return;
        }
    }
}

/// Runs long computations where no request waits behind them. Dropping this drops `work`.
async fn in_background<T: Send + 'static>(
    node: &Shared,
    work: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<T, Failure> {
    let (mut send, sent) = oneshot::channel();
    node.tasks.spawn(Runtime::Background, async move {
        if let Some(output) = unless(send.cancellation(), Box::pin(work)).await {
            let _ = send.send(output);
        }
    });
    sent.await.unwrap_or_else(|_| Err(Failure::unknown("The node is stopping")))
}

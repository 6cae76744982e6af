//! The swaps of a database's record that a caller waits for, unlike those of its [round](super::maintenance).

use std::sync::Arc;

use futures::channel::oneshot;

use super::Term;
use super::checkpoint::checkpoint;
use super::open::{MaintenanceLock, OpenDatabase};
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::timeline::{PinChange, Then, Timeline};
use crate::world::Runtime;

pub(super) async fn checkpoint_in_turn(term: &Term, lock: &MaintenanceLock) {
    let bytes = lock.timeline.backlog().uncheckpointed_bytes;
    let _turn = term.service.store.turn(Purpose::Checkpoint(&lock.account), bytes).await;
    if checkpoint(term, lock, Then::Keep).await.is_err() {
        // The term is ending, and nothing may write the record meanwhile.
        std::future::pending::<()>().await;
    }
}

/// Has a checkpoint hold all that was committed and make the change, and `then` looks at its result.
pub(super) async fn change_pins<T>(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    change: PinChange,
    then: impl FnOnce(&Timeline) -> T,
) -> Result<T, Failure> {
    let (txid, change) = (database.engine.txid(), database.timeline.wanted_pins.add(change));
    let is_done = move |database: &OpenDatabase| {
        let record = &database.timeline.image().record;
        record.txid >= txid && change.is_in(record)
    };
    // Whoever has had their change made by another's checkpoint must not wait for the lock as well,
    // since newcomers may take that again and again.
    let is_made = is_done.clone();
    let made = database.until_maintained(|| is_made(database));
    let make = async move |term: Arc<Term>, lock: MaintenanceLock| {
        if !is_done(&lock) {
            let _memory = lock.memory_to_checkpoint()?;
            checkpoint_in_turn(&term, &lock).await;
        }
        Ok::<_, Failure>(())
    };
    unless(made, see_through(term, database, make)).await.transpose()?.transpose()?;
    Ok(then(&database.timeline))
}

/// Runs maintenance in a task of its own, because a swap must be seen through even if its client leaves.
pub(super) async fn see_through<T: Send + 'static, F: Future<Output = T> + Send>(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    work: impl FnOnce(Arc<Term>, MaintenanceLock) -> F + Send + 'static,
) -> Result<T, Failure> {
    let lock = MaintenanceLock::wait_for(database).await.ok_or_else(moving)?;
    let ((send, sent), owner) = (oneshot::channel(), term.clone());
    term.tasks.spawn(Runtime::Background, async move { drop(send.send(work(owner, lock).await)) });
    sent.await.map_err(|_| Failure::unknown("The node lost its lease"))
}

pub(super) fn moving() -> Failure {
    Failure::retry("The database is moving")
}

//! The owner's part in an export, a fork, an import or a deletion.

use std::sync::Arc;

use futures::channel::oneshot;
use roost_breaks::broken;
use roost_format::{DatabaseRecord, Stored, keys};
use roost_protocol::maintenance::MIN_SWAP_GAP;
use roost_protocol::scheduler::Account;

use super::checkpoint::{Then, checkpoint};
use super::gc::GcIntent;
use super::open::{MaintenanceLock, OpenDatabase};
use super::quota::ask_to_replace;
use super::replace::{recall, replace};
use super::serve::{admit, pass_gate};
use super::table::{Absent, IfUnused};
use super::{Term, marker};
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Pin, Replacement};
use crate::cluster::messages::Call;
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::world::{Condition, Runtime};

pub(super) async fn serve(term: &Arc<Term>, call: &Call, what: &AdminOp) -> Result<Answer, Absent> {
    let account = call.account();
    let _inside = term.admission.admit(&term.service.memory.holder(&account), 0)?;
    admit(term, false, call.deadline).await?;
    // Beside the time that any of these takes, it costs nothing to trust no clock.
    let read_lease = term.wal.log.need_read_lease(true);
    // A claim would count as the name's first use.
    if term.databases.open_database(&call.name).is_none() && is_unused(term, &account).await? {
        match what {
            AdminOp::Snapshot => {
                marker::confirm_unused(&term.service, &account).await?;
                return Ok(Answer::Missing);
            }
            _ => reserve(term, &account).await,
        }
    }
    let database = term.databases.enter(term, &account, call.addressee, IfUnused::Refuse).await?;
    let answer = match what {
        AdminOp::Snapshot if !database.exists() => Answer::Missing,
        AdminOp::Snapshot => Answer::Snapshot(snapshot(term, &database).await?),
        AdminOp::Stay(pin) | AdminOp::Announce(pin)
            if !database.pins().extend(*pin, term.tasks.now()) =>
        {
            Answer::EpochOver
        }
        AdminOp::Stay(pin) => Answer::Ready(*pin),
        AdminOp::Announce(pin) => {
            let gc_intent = GcIntent::begin(term, &call.name).await;
            database.pins().expect_layers(gc_intent, term.tasks.now());
            Answer::Ready(*pin)
        }
        AdminOp::Prepare(replacement) => match forestall(&database, replacement)? {
            Some(answer) => answer,
            None => Answer::Ready(Pin::to(&database.pin(term.tasks.now())?.record)),
        },
        AdminOp::Replace(replacement, contents) => match forestall(&database, replacement)? {
            Some(answer) => answer,
            None if contents.epoch.is_some_and(|epoch| epoch < database.epoch) => Answer::EpochOver,
            None if contents.epoch.is_some_and(|epoch| epoch > database.epoch) => {
                return Err(moving().into());
            }
            None => {
                let Call { tenant, deadline, .. } = call;
                let room = ask_to_replace(
                    &term.service,
                    &database,
                    tenant,
                    contents.page_count,
                    *deadline,
                );
                if let Err(refusal) = room.await {
                    // That no earlier copy was executed is news of the database too.
                    pass_gate(term, &database, Some(database.engine.txid()), read_lease).await;
                    return Err(refusal.into());
                }
                let (replacement, contents, deadline) =
                    (*replacement, contents.clone(), call.deadline);
                let work = async move |term, lock| {
                    replace(&term, lock, &replacement, &contents, deadline).await
                };
                see_through(term, &database, work).await??
            }
        },
    };
    pass_gate(term, &database, Some(database.engine.txid()), read_lease).await;
    Ok(answer)
}

async fn is_unused(term: &Term, account: &Account) -> Result<bool, Failure> {
    Ok(marker::find_record(term, account, false).await?.1 == Condition::Absent)
}

/// Gives a name a record that stands for no database. If someone else is first, theirs will do.
async fn reserve(term: &Term, account: &Account) {
    let name = &account.database;
    let void = DatabaseRecord { is_void_if_empty: true, ..DatabaseRecord::unused(name.clone()) };
    let key = keys::database(name);
    term.service
        .store
        .write(Purpose::Client(account), &key, void.encode(), Condition::Absent)
        .await;
}

/// The answer to a replacement that is not to be made.
fn forestall(
    database: &OpenDatabase,
    replacement: &Replacement,
) -> Result<Option<Answer>, Failure> {
    let is_taken = replacement.kind == AdminKind::Fork && database.exists();
    let repeated = database
        .idempotency_record(replacement.key)?
        .map(|idempotency_record| recall(replacement, &idempotency_record));
    Ok(repeated.or(is_taken.then_some(Answer::Exists)))
}

/// A checkpoint puts all that was committed where any node can read it, and has passed the gate.
async fn snapshot(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
) -> Result<DatabaseRecord, Failure> {
    let wanted = database.engine.txid();
    let catch_up = async move |term: Arc<Term>, lock: MaintenanceLock| {
        if lock.image().record.txid < wanted {
            let now = term.tasks.now();
            term.tasks.sleep(lock.standing(now).last_swap + MIN_SWAP_GAP - now).await;
            let bytes = lock.standing(now).uncheckpointed_bytes;
            let _turn = term.service.store.turn(Purpose::Checkpoint(&lock.account), bytes).await;
            if checkpoint(&term, &lock, Then::Keep).await.is_err() {
                // The term is ending, and nothing may write the record meanwhile.
                std::future::pending::<()>().await;
            }
        }
    };
    if database.image().record.txid < wanted && !broken!(AnExportSkipsTheCheckpoint) {
        let _memory = database.memory_to_checkpoint()?;
        see_through(term, database, catch_up).await?;
    }
    Ok(database.pin(term.tasks.now())?.record.clone())
}

/// Runs maintenance in a task of its own, because a swap must be seen through even if its client leaves.
async fn see_through<T: Send + 'static, F: Future<Output = T> + Send>(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    work: impl FnOnce(Arc<Term>, MaintenanceLock) -> F + Send + 'static,
) -> Result<T, Failure> {
    let lock = MaintenanceLock::wait_for(database).await.ok_or_else(moving)?;
    let ((send, sent), owner) = (oneshot::channel(), term.clone());
    term.tasks.spawn(Runtime::Background, async move { drop(send.send(work(owner, lock).await)) });
    sent.await.map_err(|_| Failure::unknown("The node lost its lease"))
}

fn moving() -> Failure {
    Failure::retry("The database is moving")
}

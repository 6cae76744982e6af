//! The owner's part in an export, a fork, an import or a deletion.

use std::sync::Arc;

use futures::channel::oneshot;
use roost_breaks::broken;
use roost_format::{EntityName, EntityRecord, Stored, keys};

use super::checkpoint::{Then, checkpoint};
use super::claim::read_record;
use super::house::MIN_SWAP_GAP;
use super::janitor::Errand;
use super::replace::{recall, replace};
use super::resident::{Chore, Resident};
use super::serve::{admit, pass_gate};
use super::table::{Absent, IfUnused};
use crate::fleet::messages::Call;
use crate::fleet::whole::{Answer, Intent, Purport, Visit, Whole};
use crate::request::Failure;
use crate::store::Purpose;
use crate::term::Term;
use crate::world::{Condition, Lane};

pub(super) async fn serve(term: &Arc<Term>, call: &Call, what: &Whole) -> Result<Answer, Absent> {
    let _inside = term.admission.admit(&call.name, 0)?;
    admit(term, false, call.deadline).await?;
    // Beside the time that any of these takes, it costs nothing to trust no clock.
    let proof = term.log.need_proof(true);
    // A claim would count as the name's first use.
    if term.entities.resident(&call.name).is_none() && is_unused(term, &call.name).await? {
        match what {
            Whole::Snapshot => return Ok(Answer::Missing),
            _ => reserve(term, &call.name).await,
        }
    }
    let resident = term.entities.enter(term, &call.name, call.addressee, IfUnused::Refuse).await?;
    let answer = match what {
        Whole::Snapshot if !resident.exists() => Answer::Missing,
        Whole::Snapshot => Answer::Snapshot(snapshot(term, &resident).await?),
        Whole::Stay(visit) | Whole::Announce(visit)
            if !resident.visits().extend(*visit, term.tasks.now()) =>
        {
            Answer::EpochOver
        }
        Whole::Stay(visit) => Answer::Ready(*visit),
        Whole::Announce(visit) => {
            let errand = Errand::begin(term, &call.name).await;
            resident.visits().expect_layers(errand, term.tasks.now());
            Answer::Ready(*visit)
        }
        Whole::Prepare(intent) => match forestall(&resident, intent)? {
            Some(answer) => answer,
            None => Answer::Ready(Visit::to(&resident.welcome(term.tasks.now())?.record)),
        },
        Whole::Replace(intent, contents) => match forestall(&resident, intent)? {
            Some(answer) => answer,
            None if contents.epoch.is_some_and(|epoch| epoch < resident.epoch) => Answer::EpochOver,
            None if contents.epoch.is_some_and(|epoch| epoch > resident.epoch) => {
                return Err(moving().into());
            }
            None => {
                let (intent, contents, deadline) = (*intent, contents.clone(), call.deadline);
                let work = async move |term, chore| {
                    replace(&term, chore, &intent, &contents, deadline).await
                };
                see_through(term, &resident, work).await??
            }
        },
    };
    pass_gate(term, &resident, Some(resident.database.txid()), proof).await;
    Ok(answer)
}

async fn is_unused(term: &Term, name: &EntityName) -> Result<bool, Failure> {
    Ok(read_record(&term.node.store, Purpose::Claim, name).await?.1 == Condition::Absent)
}

/// Gives a name a record that stands for no database. If someone else is first, theirs will do.
async fn reserve(term: &Term, name: &EntityName) {
    let void = EntityRecord { is_void_if_empty: true, ..EntityRecord::unused(name.clone()) };
    let key = keys::entity(name);
    term.node.store.write(Purpose::Claim, &key, void.encode(), Condition::Absent).await;
}

/// The answer to a replacement that is not to be made.
fn forestall(resident: &Resident, intent: &Intent) -> Result<Option<Answer>, Failure> {
    let is_taken = intent.purport == Purport::Fork && resident.exists();
    let repeated = resident.receipt(intent.key)?.map(|receipt| recall(intent, &receipt));
    Ok(repeated.or(is_taken.then_some(Answer::Exists)))
}

/// A checkpoint puts all that was committed where any node can read it, and has passed the gate.
async fn snapshot(term: &Arc<Term>, resident: &Arc<Resident>) -> Result<EntityRecord, Failure> {
    let wanted = resident.database.txid();
    let catch_up = async move |term: Arc<Term>, chore: Chore| {
        if chore.image().record.txid < wanted {
            let now = term.tasks.now();
            term.tasks.sleep(chore.standing(now).last_swap + MIN_SWAP_GAP - now).await;
            if !checkpoint(&term, &chore, Then::Keep).await {
                // The term is ending, and nothing may write the record meanwhile.
                std::future::pending::<()>().await;
            }
        }
    };
    if resident.image().record.txid < wanted && !broken!(AnExportSkipsTheCheckpoint) {
        see_through(term, resident, catch_up).await?;
    }
    Ok(resident.welcome(term.tasks.now())?.record.clone())
}

/// Runs a chore in a task of its own, because a swap must be seen through even if its client leaves.
async fn see_through<T: Send + 'static, F: Future<Output = T> + Send>(
    term: &Arc<Term>,
    resident: &Arc<Resident>,
    work: impl FnOnce(Arc<Term>, Chore) -> F + Send + 'static,
) -> Result<T, Failure> {
    let chore = Chore::wait_for(resident).await.ok_or_else(moving)?;
    let ((send, sent), owner) = (oneshot::channel(), term.clone());
    term.tasks.spawn(Lane::Background, async move { drop(send.send(work(owner, chore).await)) });
    sent.await.map_err(|_| Failure::unknown("The node lost its lease"))
}

fn moving() -> Failure {
    Failure::retry("The database is moving")
}

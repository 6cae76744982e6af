//! The owner's part in an export, a fork, an import or a deletion.

use std::sync::Arc;

use futures::future::OptionFuture;
use roost_breaks::broken;
use roost_format::{DatabaseRecord, ForkId};
use roost_protocol::maintenance::MIN_SWAP_GAP;

use super::admit::admit;
use super::gate::pass_gate;
use super::on_demand::{change_pins, checkpoint_in_turn, moving, see_through};
use super::open::{MaintenanceLock, OpenDatabase};
use super::replace::{check_target, replace};
use super::table::{Absent, IfUnused};
use super::{Service, Term, forks, repeats};
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Contents, Pin, Replacement};
use crate::cluster::messages::Call;
use crate::repair::{Salvager, lost_keys};
use crate::replies::{HeldKey, Identity, KeyUse, replacements};
use crate::request::Failure;
use crate::tenants::uploads;
use crate::timeline::{PinChange, marker};

pub(super) async fn serve(term: &Arc<Term>, call: &Call, what: &AdminOp) -> Result<Answer, Absent> {
    let account = call.account();
    let holder = term.service.memory.holder(&account);
    let _inside = term.admission.admit(&term.tasks, &holder, 0, 0).await.map_err(Failure::from)?;
    admit(term, call, false).await?;
    // Beside the time that any of these takes, it costs nothing to trust no clock.
    let read_lease = term.wal.log.need_read_lease(true);
    // A replacement is in no segment, so its stamp must follow one whose reply has checked the clock.
    let is_prepared = matches!(what, AdminOp::Prepare(_));
    let clock_checked = OptionFuture::from(is_prepared.then(|| term.wal.log.next_landing()));
    let is_fork = what.replacement().is_some_and(|it| it.kind == AdminKind::Fork);
    let if_unused = match what {
        AdminOp::Snapshot | AdminOp::Lend(_) => IfUnused::Refuse,
        _ => IfUnused::Reserve { looks_new: is_fork },
    };
    let database = match term.enter(&account, call.addressee, if_unused).await {
        Err(Absent::Unused) => return Ok(Answer::Missing),
        Err(Absent::Failed(damage @ Failure::Damaged(_))) => {
            clock_checked.await;
            return Ok(Box::pin(salvage(term, call, what, damage)).await?);
        }
        entered => entered?,
    };
    let answer = match what {
        AdminOp::Snapshot | AdminOp::Lend(_) if !database.exists() => Answer::Missing,
        AdminOp::Lend(fork) => {
            Answer::Lent(Box::pin(lend(term, &database, fork)).await?.map(Box::new))
        }
        AdminOp::Snapshot => {
            let record = snapshot(term, &database).await?;
            let (history, disputes) = (record.history().clone().into(), record.disputes());
            if disputes.is_empty() {
                Answer::Snapshot(record.into(), history)
            } else {
                Answer::DisputedSnapshot(record.into(), history, disputes.into())
            }
        }
        AdminOp::Stay(pin) | AdminOp::Announce(pin)
            if !database.timeline.pins().extend(*pin, term.tasks.now()) =>
        {
            Answer::EpochOver
        }
        AdminOp::Stay(pin) => Answer::Ready(*pin),
        AdminOp::Announce(pin) => {
            let gc_intent = uploads::begin(&term.writer, &account).await?;
            database.timeline.pins().expect_layers(gc_intent, term.tasks.now());
            Answer::Ready(*pin)
        }
        AdminOp::Prepare(replacement) => {
            let prepare = async |_| {
                // Nothing can have been offered yet under a key that was made up. A client's is
                // bound by the `Refuse` that follows.
                if let Err(exists) = check_target(&database, replacement) {
                    return Ok(Answer::Refused(exists));
                }
                let image = database.pin(Some(replacement.key), term.tasks.now())?;
                drop(database.timeline.prepare_replacement(&term.writer));
                if is_fork {
                    marker::hurry(&term.writer, &database.timeline);
                }
                Ok(Answer::Ready(Pin::to(&image.record)))
            };
            settle(term, call, &database, replacement, prepare).await?
        }
        AdminOp::Replace(replacement, contents) => {
            let swap_in = |key| swap_in(term, call, &database, *replacement, contents.clone(), key);
            let answer = settle(term, call, &database, replacement, swap_in).await?;
            if let (Answer::Refused(_), Some(fork)) = (&answer, contents.fork_to(&call.name)) {
                database.timeline.pins().end_for(replacement.key);
                forks::unpin_refused(term, Arc::clone(&database), fork);
            }
            answer
        }
        AdminOp::Refuse(replacement, refusal) => {
            settle(term, call, &database, replacement, async |_| Err(refusal.clone())).await?
        }
    };
    pass_gate(term, &database, Some(database.engine.txid()), read_lease, false).await;
    clock_checked.await;
    Ok(answer)
}

/// For an operation whose wake has failed with `damage`.
async fn salvage(
    term: &Arc<Term>,
    call: &Call,
    what: &AdminOp,
    damage: Failure,
) -> Result<Answer, Failure> {
    let Service { policy, quotas, scheduler, .. } = &*term.service;
    let salvager = Salvager { writer: &term.writer, policy, quotas, scheduler };
    let (owner, name) = (term.clone(), call.name.clone());
    let free_seat = move || owner.databases.free_seat(&name);
    salvager.serve(call, what, damage, term.databases.wreck(&call.name), free_seat).await
}

/// Does `work` for a replacement, unless another copy has settled it. If that refuses it for good,
/// the refusal binds the key.
async fn settle<F: Future<Output = Result<Answer, Failure>>>(
    term: &Arc<Term>,
    call: &Call,
    database: &Arc<OpenDatabase>,
    replacement: &Replacement,
    work: impl FnOnce(Arc<HeldKey>) -> F,
) -> Result<Answer, Failure> {
    let holder = term.service.memory.holder(&call.account());
    let by = (replacement.caller, &holder);
    repeats::read_old_records(term, database, &holder).await?;
    let key = Arc::new(database.keys.hold(&term.tasks, replacement.key).await?);
    let (finder, timeline) = (repeats::finder(term, &holder), &database.timeline);
    let look_up = |key| timeline.look_up(key);
    let identity = Identity::of(replacement);
    match finder.key_use(look_up, identity, call.former_key.as_deref()).await? {
        KeyUse::Nothing => {}
        KeyUse::ThisRequest(record) => return Ok(replacements::recall(&record)),
        KeyUse::AnotherRequest(reuse) => {
            repeats::bind_reused_key(term, database, by, reuse, call.deadline).await?;
            return Ok(Answer::Refused(Failure::key_reused()));
        }
    }
    // An import comes back to its owner for as long as it takes.
    if replacement.kind.is_deletion() {
        repeats::check_date(term, replacement.caller)?;
    }
    let has_marker = timeline.image().record.has_marker;
    lost_keys::note_replacement(&term.service.backend, &call.account(), has_marker, replacement)
        .await;
    let failure =
        match lost_keys::refusal(&term.service.backend, finder, timeline, call, replacement.key)
            .await?
        {
            Some(refusal) => refusal,
            None => match work(key.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            },
        };
    let Some(record) = identity.record_of_refusal(&failure) else {
        return Err(failure);
    };
    if !broken!(ARefusalBindsNoKey) {
        database.bind_key(term, record, by, call.deadline).await?;
    }
    Ok(Answer::Refused(failure))
}

/// `key` is held until the swap has ended, even if the call ends first.
async fn swap_in(
    term: &Arc<Term>,
    call: &Call,
    database: &Arc<OpenDatabase>,
    replacement: Replacement,
    contents: Arc<Contents>,
    key: Arc<HeldKey>,
) -> Result<Answer, Failure> {
    check_target(database, &replacement)?;
    match contents.epoch {
        Some(epoch) if epoch < database.epoch => return Ok(Answer::EpochOver),
        Some(epoch) if epoch > database.epoch => return Err(moving()),
        _ => {}
    }
    let deadline = call.deadline;
    database.quota.ask_to_replace(&call.account(), &contents, deadline).await?;
    let tenant = call.tenant.clone();
    let work = async move |term: Arc<Term>, lock| {
        let _key = key;
        replace(&term, lock, &replacement, &tenant, &contents, deadline).await
    };
    let replaced = see_through(term, database, work).await?;
    if let Err(Failure::BadRequest { .. }) = replaced {
        database.timeline.pins().end_for(replacement.key);
        database.quota.abandon_import(deadline);
    }
    replaced
}

/// A checkpoint puts all that was committed where any node can read it, and has passed the gate.
async fn snapshot(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
) -> Result<DatabaseRecord, Failure> {
    let wanted = database.engine.txid();
    let is_behind = move |it: &OpenDatabase| {
        it.timeline.image().record.txid < wanted || it.timeline.backlog().has_borrowed
    };
    let catch_up = async move |term: Arc<Term>, lock: MaintenanceLock| {
        if is_behind(&lock) {
            let now = term.tasks.now();
            term.tasks.sleep(lock.timeline.backlog().last_swap + MIN_SWAP_GAP - now).await;
            checkpoint_in_turn(&term, &lock).await;
        }
    };
    if is_behind(database) && !broken!(AnExportSkipsTheCheckpoint) {
        let _memory = database.memory_to_checkpoint()?;
        see_through(term, database, catch_up).await?;
    }
    Ok(database.pin(None, term.tasks.now())?.record.clone())
}

/// The contents for a fork, with all that was committed, once their layers are pinned. `None` if it is better copied.
async fn lend(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    fork: &ForkId,
) -> Result<Option<Contents>, Failure> {
    if !database.timeline.can_lend() {
        return Ok(None);
    }
    let (change, fork) = (PinChange::Add(fork.clone()), fork.clone());
    change_pins(term, database, change, move |timeline| timeline.lend(&fork)).await
}

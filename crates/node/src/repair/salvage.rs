//! Deleting a database that is too damaged to wake, or putting an imported file in its place.
//!
//! The damage may yet be repaired, and the import may yet be refused. So nothing is given up before the
//! one swap that replaces the database, which is a claim and a release at once. It is conditional on the
//! version of the record that was judged, and is sent only when no owner can be serving: the record names
//! none, or a term whose log has been ended, or this one, whose seat the [`Wreck`] holds. An import's layers bear the
//! epoch that the swap ends, and are safe from a search for orphans just as a [spill](crate::timeline::Spill) is.
//!
//! The idempotency records that can still be read are carried over, with a [notice](super::lost_keys) if any cannot.

use std::sync::Arc;

use futures::channel::oneshot;
use roost_format::DatabaseRecord;
use tokio::sync::Mutex;

use super::remains::{Remains, unbound};
use super::write_off::changing;
use super::{lost_keys, unindexed};
use crate::cluster::admin::{AdminOp, Answer, Pin};
use crate::cluster::messages::Call;
use crate::cluster::upgrade::notice_as_of;
use crate::policy::Policy;
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::runtime::scheduler::Scheduler;
use crate::runtime::tasks::Tasks;
use crate::tenants::memory::Charges;
use crate::tenants::{Quotas, uploads};
use crate::timeline::{Pins, Writer, announce_deletion_if};
use crate::world::{Instant, Runtime};

/// What is left of a wake that found damage. It keeps the database's seat, so no other wake begins here.
pub(crate) struct Wreck(Arc<Mutex<Option<Tenure>>>);

/// `None` once the seat has been given up.
struct Tenure {
    until: Instant,
    pins: Pins,
}

impl Wreck {
    pub fn new(until: Instant) -> Arc<Self> {
        Arc::new(Self(Arc::new(Mutex::new(Some(Tenure { until, pins: Pins::default() })))))
    }

    /// Returns once no swap of a salvage is under way.
    pub async fn until_settled(&self) {
        drop(self.0.lock().await);
    }

    /// Gives the seat up when its time is over, which an import puts off for as long as it writes layers.
    pub async fn expire(&self, tasks: &Tasks, free_seat: impl FnOnce()) {
        loop {
            let mut tenure = self.0.lock().await;
            let Some(Tenure { until, .. }) = *tenure else { return };
            if tasks.now() >= until {
                *tenure = None;
                return free_seat();
            }
            drop(tenure);
            tasks.sleep(until - tasks.now()).await;
        }
    }
}

/// What a salvage needs of its node and its term.
pub(crate) struct Salvager<'a> {
    pub writer: &'a Arc<Writer>,
    pub policy: &'a Arc<Policy>,
    pub quotas: &'a Quotas,
    pub scheduler: &'a Scheduler,
}

impl Salvager<'_> {
    /// For an operation whose wake has failed with `damage`, and has left `wreck` unless that has expired.
    /// `free_seat` is called once a swap has ended, whatever came of it.
    pub async fn serve(
        self,
        call: &Call,
        what: &AdminOp,
        damage: Failure,
        wreck: Option<Arc<Wreck>>,
        free_seat: impl FnOnce() + Send + 'static,
    ) -> Result<Answer, Failure> {
        let Self { writer, policy, quotas, scheduler } = self;
        let (backend, account) = (&writer.backend, call.account());
        let (replacement, epoch) = match what {
            AdminOp::Announce(pin) | AdminOp::Stay(pin) => (None, Some(pin.epoch)),
            AdminOp::Prepare(it) if it.kind.is_unconditional() => (Some(*it), None),
            AdminOp::Replace(it, contents) if it.kind.is_unconditional() => {
                (Some(*it), contents.epoch)
            }
            AdminOp::Refuse(it, refusal) if it.kind.is_unconditional() => {
                return Err(unbound(refusal.clone()));
            }
            _ => return Err(damage),
        };
        let wreck = wreck.ok_or_else(changing)?;
        let mut seat = wreck.0.clone().lock_owned().await;
        let tenure = seat.as_mut().ok_or_else(changing)?;
        if matches!(what, AdminOp::Replace(it, _) if it.kind.is_deletion()) {
            let is_ours = |record: &DatabaseRecord, _: &_| record.owner == Some(writer.term);
            announce_deletion_if(&backend.store, &account, is_ours).await;
        }
        let mut remains = Remains::find(writer, &account).await?.ok_or(damage)?;
        let holder = backend.memory.holder(&account);
        let memory = Charges::to_wake(&holder, &remains.record)?;
        if let Some(replacement) = &replacement
            && let Some(answer) = remains
                .recall(writer, scheduler, &account, replacement, call.former_key.as_deref())
                .await?
        {
            return Ok(answer);
        }
        if let Some(replacement) = replacement.filter(|_| remains.may_lack_replacements()) {
            lost_keys::check_replacement(backend, call, replacement.key).await?;
        }
        let pin = Pin::to(&remains.record);
        match epoch {
            Some(epoch) if epoch < pin.epoch => return Ok(Answer::EpochOver),
            Some(epoch) if epoch > pin.epoch => return Err(changing()),
            _ => {}
        }
        let AdminOp::Replace(replacement, contents) = what else {
            if let AdminOp::Announce(_) = what {
                let gc_intent = uploads::begin(writer, &account).await?;
                tenure.pins.expect_layers(gc_intent, writer.tasks.now());
            }
            tenure.pins.extend(pin, writer.tasks.now());
            tenure.until = writer.tasks.now() + Pin::LASTS;
            return Ok(Answer::Ready(pin));
        };

        // Once an upgrade has returned, the new record has its format.
        notice_as_of(&backend.cluster, writer.tasks.now()).await;
        remains.wait_out_owner(writer, &account).await?;
        if replacement.kind.is_deletion() {
            Box::pin(backend.erase_copies(Purpose::Client(&account), &account.database)).await;
            remains.announce_deletion(writer, &account).await;
        }
        let jump = remains.jump(backend, &account).await?;
        let last_epoch = jump.as_ref().map_or(remains.record.epoch, |jump| jump.marker.jumped_to);
        quotas
            .ask_to_replace(&account, last_epoch, contents, call.deadline)
            .await
            .map_err(unbound)?;
        let gc_intent = writer.gc.begin(&call.name).await;
        if writer.tasks.now() >= call.deadline {
            return Err(Failure::retry("The request ran out of time"));
        }
        policy.authorize(replacement.caller, Some(&call.tenant))?;
        let (writer, policy) = (writer.clone(), policy.clone());
        let (replacement, contents) = (*replacement, contents.clone());
        // A task of its own, because a swap must be seen through even if its client leaves.
        let (send, sent) = oneshot::channel();
        self.writer.tasks.spawn(Runtime::Background, async move {
            let answer =
                remains.replace(&writer, &policy, &account, &replacement, &contents, jump).await;
            // The old record may be too damaged to say which its layers are.
            gc_intent.search_at(writer.tasks.now());
            if let Some(mut tenure) = seat.take()
                && answer.is_some()
                && contents.accounts_for_an_upload()
            {
                tenure.pins.account_for_layers();
            }
            drop(memory);
            free_seat();
            let indexed = match answer {
                Some((answer, [vouched, indexed])) => {
                    indexed.hurry();
                    vouched.hurry().until_complete().await;
                    let _ = send.send(answer);
                    indexed
                }
                None => {
                    drop(send);
                    unindexed::enter_as_stored(&writer.backend, &account.database).await
                }
            };
            // If this node dies first, the intent has the sweep tell the index.
            indexed.until_complete().await;
            drop(gc_intent);
        });
        // Otherwise the next owner's idempotency records will tell.
        sent.await.map_err(|_| Failure::unknown("The database moved"))
    }
}

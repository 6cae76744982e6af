//! Getting hold of a database for a request: finding it open, sending the caller elsewhere, or starting its wake.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{DatabaseName, TermId};
use roost_memory::Use;
use roost_memory::tuning::DATABASE_BYTES;
use roost_protocol::scheduler::Account;

use super::Term;
use super::table::{Absent, Change, IfUnused, InUse, Seats};
use super::wake::{Lead, wake};
use crate::cluster::messages::{Addressee, Released};
use crate::repair::Wreck;
use crate::request::Failure;
use crate::world::Runtime;

const FILLING_UP: Duration = Duration::from_secs(600);
const JOINED_TOGETHER_MS: u64 = 10_000;
/// A wake that failed is not tried again for this long, however many ask.
const FAILURE_KEPT: Duration = Duration::from_secs(1);

impl Term {
    /// The database, woken if need be.
    pub(super) async fn enter(
        self: &Arc<Self>,
        account: &Account,
        addressee: Addressee,
        if_unused: IfUnused,
    ) -> Result<InUse, Absent> {
        self.enter_or_glance(account, addressee, if_unused, false).await
    }

    /// The same, but if it `may_glance` it may get the record of a database that is [`Absent::Asleep`].
    pub(super) async fn enter_or_glance(
        self: &Arc<Self>,
        account: &Account,
        addressee: Addressee,
        if_unused: IfUnused,
        may_glance: bool,
    ) -> Result<InUse, Absent> {
        let begin_wake =
            |seats: &mut Seats| begin_wake(seats, self, account, addressee, if_unused, may_glance);
        self.databases.enter(&self.tasks, account, addressee, if_unused, begin_wake).await
    }

    /// Whether a request for the database would have its record read, and not be served or sent elsewhere.
    pub(super) fn would_wake(&self, name: &DatabaseName) -> bool {
        self.databases.is_asleep(name) && former_home(self, name).is_none()
    }

    /// Begins to claim a database that has been handed to this term. False if it cannot.
    pub(super) fn take_over(self: &Arc<Self>, account: &Account, released: Released) -> bool {
        let lead = Lead::HandedOver(Box::new(released));
        self.databases.take_over(&account.database, |seats| spawn_wake(seats, self, account, lead))
    }
}

/// Fails without a read of the bucket if there is a good guess at who else has the database.
fn begin_wake(
    seats: &mut Seats,
    term: &Arc<Term>,
    account: &Account,
    addressee: Addressee,
    if_unused: IfUnused,
    may_glance: bool,
) -> Result<Change, Absent> {
    let name = &account.database;
    if let (Some(owner), Addressee::Home { not }) = (seats.last_seen_with(name), addressee)
        && let Some(peer) = term.service.cluster.roster.peer(owner)
    {
        if not != Some(owner) {
            return Err(Absent::OwnedBy(owner));
        }
        // The caller may know of a seal that we missed, and nobody else will make us look.
        term.service.cluster.roster.suspect(&peer);
    }
    match addressee {
        Addressee::Guessed => return Err(Absent::Unclaimed),
        // Any wake of ours would have taken the hint away, so the record does not name us.
        Addressee::Owner
            if (seats.lately_seen_with(name, term.tasks.now()))
                .is_some_and(|owner| term.service.cluster.roster.peer(owner).is_some()) =>
        {
            return Err(Absent::Unclaimed);
        }
        Addressee::Home { not: None } if let Some(former) = former_home(term, name) => {
            return Err(Absent::PerhapsAt(former));
        }
        _ => {}
    }
    let (may_claim, looks_new) = (
        addressee != Addressee::Owner,
        matches!(if_unused, IfUnused::Expect(_) | IfUnused::Reserve { looks_new: true }),
    );
    let lead = match may_claim.then(|| term.glanced.take(name)).flatten() {
        Some(released) => Lead::HandedOver(Box::new(released)),
        None => Lead::Request { may_claim, looks_new, may_glance },
    };
    spawn_wake(seats, term, account, lead)
}

fn spawn_wake(
    seats: &mut Seats,
    term: &Arc<Term>,
    account: &Account,
    lead: Lead,
) -> Result<Change, Absent> {
    let (name, holder) = (&account.database, term.service.memory.holder(account));
    let memory = holder.try_charge(Use::Databases, DATABASE_BYTES).map_err(Failure::from)?;
    let (done, change) = seats.reserve(name);

    // A task of its own, because a claim must be seen through even if its client leaves.
    let (owner, account, name) = (term.clone(), account.clone(), name.clone());
    let waking = term.queue.begin_wake(&account.tenant);
    term.tasks.spawn(Runtime::Requests, async move {
        let (began, _memory) = (owner.tasks.now(), memory);
        let woken = wake(&owner, &account, lead).await;
        drop(waking);
        if woken.is_ok() {
            owner.service.metrics.wakes.observe((owner.tasks.now() - began).as_secs_f64());
        }
        match woken {
            Err(damaged @ Absent::Failed(Failure::Damaged(_))) => {
                let wreck = Wreck::new(owner.tasks.now() + FAILURE_KEPT);
                owner.databases.note_wreck(name.clone(), wreck.clone());
                let _ = done.send(Err(damaged));
                wreck.expire(&owner.tasks, || owner.databases.free_seat(&name)).await;
            }
            Err(failed @ Absent::Failed(_)) => {
                let _ = done.send(Err(failed));
                owner.tasks.sleep(FAILURE_KEPT).await;
                owner.databases.free_seat(&name);
            }
            _ => drop(done.send(owner.databases.finish_wake(name, woken))),
        }
    });
    Ok(change)
}

/// A node that has just joined is at once the home of thousands of databases that others still hold.
/// Reading all their records would take it many seconds, and their last home is a good guess.
/// So it is for a home that was assigned by load, while reads may stand in a queue.
fn former_home(term: &Term, name: &DatabaseName) -> Option<TermId> {
    if !term.service.store.has_reads_to_spare()
        && let Some(former) = term.service.cluster.roster.home_before(name, term.id)
    {
        return Some(former);
    }
    if term.tasks.now() - term.began > FILLING_UP {
        return None;
    }
    let (view, us) =
        (term.service.cluster.roster.view(), term.service.cluster.roster.peer(term.id)?);
    let former = &view.peers[view.successor(name, term.id)?].member;
    let was_here_first =
        former.started_ms.saturating_add(JOINED_TOGETHER_MS) < us.member.started_ms;
    was_here_first.then_some(former.term)
}

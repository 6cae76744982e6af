//! Dropping the [pins](crate::timeline::forks) for forks that have no more use for them, and what those alone kept.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_breaks::broken;
use roost_format::{DatabaseName, DatabaseRecord, ForkId, PinUse};
use serde::de::DeserializeOwned;

use super::abandoned::release;
use super::on_demand::change_pins;
use super::open::OpenDatabase;
use super::{Service, Term, orphans};
use crate::cluster::envelope;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::record::read_record;
use crate::timeline::{PinChange, marker};
use crate::world::Runtime;

const CHILDREN_AT_ONCE: usize = 32;
/// Other nodes may be dropping other pins of the same parent.
const UNPIN_TRIES: usize = 5;

/// What a review has left of the pins that it looked at.
pub(crate) type Kept = Vec<(ForkId, PinUse)>;

/// Drops the needless pins for these children with one swap. `None` if that or its deletions may be unfinished.
///
/// The parent may thereby return a loan of its own. It leaves a note for that, but the last fork of a
/// long chain could not wait for one at each link, so this goes on up the chain.
pub(crate) async fn review(
    service: &Arc<Service>,
    parent: &DatabaseName,
    children: BTreeSet<DatabaseName>,
) -> Option<Kept> {
    let (kept, mut loans) = Box::pin(review_one(service, parent, children)).await?;
    while let Some(ForkId { parent, child, .. }) = loans.pop() {
        let further = Box::pin(review_one(service, &parent, [child].into())).await;
        loans.extend(further.into_iter().flat_map(|(_, loans)| loans));
    }
    Some(kept)
}

/// Ends the epoch of a fork that `child` has refused, and then reviews its pin, sooner than its note would.
pub(super) fn unpin_refused(term: &Term, child: Arc<OpenDatabase>, fork: ForkId) {
    child.end_soon(fork.epoch);
    let service = term.service.clone();
    term.tasks.spawn(Runtime::Background, async move {
        child.until_maintained(|| child.is_over()).await;
        drop(child);
        review(&service, &fork.parent, [fork.child].into()).await;
    });
}

/// For a database that was deleted or replaced, in case a pin landed after its note. False if it is unfinished.
pub(crate) async fn review_all(service: &Arc<Service>, name: &DatabaseName) -> bool {
    let Ok((parent, _)) = read_record(&service.store, Purpose::Cleanup, name).await else {
        return false;
    };
    let children = BTreeSet::from_iter(parent.pins().map(|fork| fork.child));
    let is_decided = |kept: Kept| kept.iter().all(|(_, found)| *found != PinUse::Undecided);
    children.is_empty() || review(service, name, children).await.is_some_and(is_decided)
}

/// For the scrubber, in case a note was lost or a swap landed after the last one.
pub(crate) async fn review_any(service: &Arc<Service>, parent: &DatabaseRecord) {
    let count = parent.pins().count();
    if count > 0 {
        marker::note_earlier_lending(&service.store, &parent.name).await;
        let pins = parent.pins().chain(parent.pins()).skip(service.tasks.random() as usize % count);
        let children = pins.take(CHILDREN_AT_ONCE).map(|fork| fork.child).collect();
        review(service, &parent.name, children).await;
    }
}

/// Also returns the parent's own loans, if it has lost a pin.
async fn review_one(
    service: &Arc<Service>,
    name: &DatabaseName,
    children: BTreeSet<DatabaseName>,
) -> Option<(Kept, Vec<ForkId>)> {
    let (parent, _) = read_record(&service.store, Purpose::Cleanup, name).await.ok()?;
    // Whoever uses a damaged database reports it. Its pin stays meanwhile.
    let looks = parent.pins().filter(|fork| children.contains(&fork.child)).map(|fork| async {
        let found = use_of(service, &fork).await.unwrap_or(PinUse::Undecided);
        (fork, found)
    });
    let mut kept: Kept =
        stream::iter(Vec::from_iter(looks)).buffer_unordered(CHILDREN_AT_ONCE).collect().await;
    let is_needless = |(_, found): &mut (ForkId, PinUse)| match found {
        PinUse::Undecided => broken!(APinGoesBeforeItsForkIsDecided),
        found => *found == PinUse::Needless,
    };
    let needless = Vec::from_iter(kept.extract_if(.., is_needless).map(|(fork, _)| fork));
    // Whoever dropped a pin that is gone may have died before its deletions.
    if needless.is_empty() && kept.len() >= children.len() {
        return Some((kept, Vec::new()));
    }
    let loans = Vec::from_iter(parent.loans().filter(|_| !needless.is_empty()));
    for _ in 0..UNPIN_TRIES {
        if needless.is_empty() || unpin(service, name, &needless).await.ok()? {
            return orphans::remove(service, name).await.then_some((kept, loans));
        }
    }
    None
}

async fn use_of(service: &Service, fork: &ForkId) -> Result<PinUse, Damaged> {
    let (mut child, when) = read_record(&service.store, Purpose::Cleanup, &fork.child).await?;
    let found = child.use_of(fork);
    // An earlier release may have left it with a loan that it has done with, and it may never be swapped again.
    if child.owner.is_none() && child.clone().return_loans().contains(fork) {
        let has_won = Box::pin(release(service, &mut child, when)).await?;
        return Ok(if has_won { child.use_of(fork) } else { found });
    }
    let Some(owner) = child.owner.filter(|_| found == PinUse::Undecided) else { return Ok(found) };
    // A name that is kept in use would never end its epoch by itself. A dead owner's swap may land at
    // any time until another has won, and no sweep comes for a name that has no commits.
    match service.cluster.peer(owner).await {
        Some(owner) if owner.member.address == service.config.address => {
            end_epoch_of(service, fork)
        }
        Some(owner) => _ = ask::<()>(service, &owner, Message::Abandoned(fork.clone())).await,
        None => {
            let has_won = Box::pin(release(service, &mut child, when)).await?;
            return Ok(if has_won { child.use_of(fork) } else { found });
        }
    }
    Ok(found)
}

async fn ask<T: DeserializeOwned>(service: &Service, peer: &Peer, message: Message) -> Option<T> {
    let route = peer.route();
    let answer = envelope::ask(&service.cluster, &peer.member, route.relay.as_deref(), &message);
    service.tasks.within(service.config.patience, answer).await?.ok()
}

pub(crate) fn end_epoch_of(service: &Service, fork: &ForkId) {
    if let Some(child) = service.term().and_then(|term| term.databases.open_database(&fork.child)) {
        child.end_soon(fork.epoch);
    }
}

/// False unless the pins are known to be gone.
async fn unpin(
    service: &Arc<Service>,
    name: &DatabaseName,
    forks: &[ForkId],
) -> Result<bool, Damaged> {
    let (mut parent, when) = read_record(&service.store, Purpose::Cleanup, name).await?;
    if !forks.iter().any(|fork| parent.forks().has_pin(fork)) {
        return Ok(true);
    }
    if let Some(owner) = parent.owner
        && let Some(owner) = service.cluster.peer(owner).await
    {
        if owner.member.address == service.config.address {
            return Ok(unpin_as_owner(service, forks.to_vec()).await);
        }
        return Ok(ask(service, &owner, Message::Unpin(forks.to_vec())).await == Some(true));
    }
    forks.iter().for_each(|fork| parent.life.forks.unpin(fork));
    release(service, &mut parent, when).await
}

/// False if this node does not hold the forks' parent, or could not swap its record in time.
pub(crate) async fn unpin_as_owner(service: &Service, forks: Vec<ForkId>) -> bool {
    let Some((term, first)) = service.term().zip(forks.first()) else { return false };
    let Some(database) = term.databases.open_database(&first.parent) else { return false };
    let dropped = change_pins(&term, &database, PinChange::Drop(forks), |_| ());
    service.tasks.within(service.config.patience, dropped).await == Some(Ok(()))
}

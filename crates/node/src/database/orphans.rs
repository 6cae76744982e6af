//! Deleting a database's [orphaned layers](crate::timeline::orphans), through its owner if it has one.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{Damage, DatabaseName, PartId};
use roost_protocol::ownership::is_ruled_out;

use super::Service;
use super::abandoned::release;
use crate::cluster::envelope;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::request::Damaged;
use crate::timeline::orphans;
use crate::timeline::orphans::Strays;

const TRIES: usize = 4;
const PAUSE: Duration = Duration::from_secs(1);

/// False if the database kept changing hands, or its owner did not answer.
pub(crate) async fn remove(service: &Arc<Service>, name: &DatabaseName) -> bool {
    for _ in 0..TRIES {
        match try_to_remove(service, name).await {
            Ok(true) => return true,
            Ok(false) | Err(Damaged { damage: Damage::Changing, .. }) => {
                service.tasks.sleep_about(PAUSE).await
            }
            Err(damaged) => {
                service
                    .store
                    .report_damage(&damaged, "its layers are left for whoever comes to repair it");
                return true;
            }
        }
    }
    false
}

async fn try_to_remove(service: &Arc<Service>, name: &DatabaseName) -> Result<bool, Damaged> {
    let found = orphans::find(&service.backend, name).await?;
    let Some(Strays { mut parts, mut record, when }) = found else { return Ok(true) };
    if let Some(owner) = record.owner
        && let Some(owner) = service.cluster.peer(owner).await
    {
        // The owner reads no closed span. An object that is newer than this record may be in one by now.
        parts.retain(|part| is_ruled_out(part.layer, &record));
        return Ok(ask(service, &owner, name, parts).await);
    }
    // Until this has won, a sealed owner's swap or a claim's could still land and name one of them.
    let has_won = release(service, &mut record, when).await?;
    if has_won {
        orphans::delete(&service.store, name, parts).await;
    }
    Ok(has_won)
}

/// Only the owner knows which layers it is about to name, and which it still has readers for.
async fn ask(
    service: &Arc<Service>,
    owner: &Peer,
    name: &DatabaseName,
    parts: Vec<PartId>,
) -> bool {
    if owner.member.address == service.config.address {
        return remove_as_owner(service, name, parts).await;
    }
    let (message, route) = (Message::Strays { name: name.clone(), parts }, owner.route());
    let answer = envelope::ask(&service.cluster, &owner.member, route.relay.as_deref(), &message);
    service.tasks.within(service.config.patience, answer).await == Some(Ok(true))
}

/// False if this node does not hold the database. The layers that it spares are on its garbage collector's list.
pub(crate) async fn remove_as_owner(
    service: &Service,
    name: &DatabaseName,
    mut parts: Vec<PartId>,
) -> bool {
    let Some(database) = service.term().and_then(|term| term.databases.open_database(name)) else {
        return false;
    };
    parts.retain(|part| database.timeline.is_done_with(part.layer));
    drop(database);
    orphans::delete(&service.store, name, parts).await;
    true
}

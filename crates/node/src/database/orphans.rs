//! Finding the layers of a database that no record names, and that nobody is going to delete.
//!
//! An owner may die between writing a layer and naming it, or between dropping one and deleting it.
//! And a late copy of a write may bring back a layer that was deleted.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{Damage, DatabaseName, PartId, keys};
use roost_protocol::ownership::is_orphan;

use super::Service;
use super::claim::release;
use crate::cluster::envelope;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::record::read_record;

const TRIES: usize = 4;
const PAUSE: Duration = Duration::from_secs(1);

/// False if the database kept changing hands, or its owner did not answer.
pub(crate) async fn remove(service: &Arc<Service>, name: &DatabaseName) -> bool {
    for _ in 0..TRIES {
        match try_to_remove(service, name).await {
            Ok(true) => return true,
            Ok(false) => service.tasks.sleep_about(PAUSE).await,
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
    let listed = service.store.list(Purpose::Cleanup, &keys::layers(name), None).await;
    if listed.is_empty() {
        return Ok(true);
    }
    let (mut record, when) = read_record(&service.store, Purpose::Cleanup, name).await?;
    let mut strays: Vec<_> = listed.iter().filter_map(|key| keys::part_of(name, key)).collect();
    // They were listed first, so this record has been put back. Each swap would take it an epoch
    // nearer to theirs, until a later search took them for orphans.
    if strays.iter().any(|part| part.layer.epoch > record.epoch) {
        return Err(Damaged::at(&keys::database(name))(Damage::Older));
    }
    strays.retain(|part| is_orphan(part.layer, &record));
    if strays.is_empty() {
        return Ok(true);
    }
    if let Some(owner) = record.owner
        && let Some(owner) = service.cluster.peer(owner).await
    {
        return Ok(ask(service, &owner, name, strays).await);
    }
    // Until this has won, a sealed owner's swap or a claim's could still land and name one of them.
    let has_won = release(service, &mut record, when).await?;
    if has_won {
        delete(service, name, strays).await;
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
    parts.retain(|part| database.is_done_with(part.layer));
    drop(database);
    delete(service, name, parts).await;
    true
}

async fn delete(service: &Service, name: &DatabaseName, parts: Vec<PartId>) {
    let keys: Vec<_> = parts.into_iter().map(|part| keys::part(name, part)).collect();
    service.store.delete(Purpose::Cleanup, &keys).await;
}

//! Moving an open database to another node, with a pause of two round trips to the bucket.
//!
//! It is pre-copy live migration. All that is slow happens while the owner still serves.
//!
//! ```text
//! owner                                         next owner
//!   Warm: these are its layers            ──►   reads their heads, and if it is busy their pages
//!   checkpoints, if much has changed, and sends Warm again
//!   lets running requests and transactions end, and turns others away
//!   releases, with the last changes in the record itself
//!   Claim: this is the record             ──►   claims, with nothing to read first
//!   sends the waiting requests on         ──►   serves them
//! ```
//!
//! **Safety rests on none of it.** The release and the claim are the same two swaps as a sleep and a
//! wake. If a message is lost or late, or either node dies, the database is still owned or it is
//! released, and the next request finds it as it would any other. The record that is passed on saves a
//! read, and the claim is conditional on its version, so one that is out of date only loses.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{DatabaseName, DatabaseRecord, Tenant, TermId};
use roost_protocol::maintenance::{MIN_SWAP_GAP, is_worth_warming};
use roost_protocol::scheduler::Account;

use super::checkpoint::{checkpoint, room_for};
use super::open::MaintenanceLock;
use super::{Service, Term};
use crate::cluster::envelope::ask;
use crate::cluster::messages::{Message, Released};
use crate::cluster::placement::ANSWER_LIMIT;
use crate::cluster::roster::Peer;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::unless;
use crate::storage::warm::Wanted;
use crate::tenants::memory::Charges;
use crate::timeline::Then;

/// The most that one round of warming takes. What is left then is fetched behind the requests.
const WARMING: Duration = Duration::from_secs(3);
/// More than this would lengthen the pause, in which it is written twice. So it is checkpointed before.
const CARRIED_BYTES: u64 = 1 << 20;
/// How long new requests are turned away for the sake of a move that may then be called off.
pub(super) const QUIESCING: Duration = Duration::from_secs(1);

/// If it cannot be done now, the database stays open and is tried again later.
pub(super) async fn hand_over(term: &Arc<Term>, database: &MaintenanceLock, to: TermId) {
    let Some(next) = term.service.cluster.roster.peer(to) else { return };
    let mut steps = Steps::begin(&term.tasks);
    if !pre_copy(term, database, &next).await {
        return database.put_off_move(term.tasks.now());
    }
    let room = room_for(term, database).await;
    steps.end("warm");
    let may_go = room.is_some() && next.is_reachable() && !next.over.is_cancelled();
    if !may_go || !database.close_when_quiet(&term.tasks, QUIESCING).await {
        return database.put_off_move(term.tasks.now());
    }
    steps.end("quiesce");
    let (closed, mut bytes) = (term.tasks.now(), 0);
    let release = async {
        let Ok(released) = checkpoint(term, database, Then::HandOver).await else { return false };
        steps.end("release");
        if let Some(released) = released {
            bytes = released.record.inline_bytes();
            let claim = Message::Claim(database.account.tenant.clone(), Box::new(released));
            is_agreed(term, &next, claim, ANSWER_LIMIT).await;
        }
        true
    };
    term.databases.evict(database, Some(to), release).await;
    steps.end("tell");
    tracing::debug!(name = %database.name, to = next.member.name, bytes, ms = %steps, "handed over");
    term.service.metrics.handovers.observe((term.tasks.now() - closed).as_secs_f64());
}

/// Whether `next` is willing, and holds nearly all of the database.
async fn pre_copy(term: &Arc<Term>, database: &MaintenanceLock, next: &Peer) -> bool {
    let with_pages = is_worth_warming(database.standing(term.tasks.now()).request_gap);
    let warm = async || {
        let record = &database.timeline.image().record;
        let outline = DatabaseRecord {
            layers: record.layers.clone(),
            age: record.age,
            ..DatabaseRecord::unused(record.name.clone())
        };
        let account = database.account.clone();
        let message = Message::Warm(Box::new(Wanted { account, outline, with_pages }));
        is_agreed(term, next, message, WARMING + ANSWER_LIMIT).await
    };
    if !warm().await {
        return false;
    }
    if database.timeline.backlog().uncheckpointed_bytes <= CARRIED_BYTES {
        return true;
    }
    let Some(room) = room_for(term, database).await else { return false };
    if checkpoint(term, database, Then::Keep).await.is_err() {
        // The term is ending, and nothing may write the record meanwhile.
        std::future::pending::<()>().await;
    }
    drop(room);
    let may_swap_again = term.tasks.sleep(MIN_SWAP_GAP);
    futures::future::join(warm(), may_swap_again).await.0
}

async fn is_agreed(term: &Term, next: &Peer, message: Message, limit: Duration) -> bool {
    let answer = ask(&term.service.cluster, &next.member, next.route().relay.as_deref(), &message);
    drop(message);
    unless(next.over.cancelled(), term.tasks.within(limit, answer)).await == Some(Some(Ok(true)))
}

/// Makes ready to own a database, and says whether its owner should go ahead.
pub(crate) async fn handle_warm(service: &Service, to: TermId, wanted: &Wanted) -> bool {
    let Some(term) = as_home(service, to, &wanted.account.database) else { return false };
    // Refused now, it stays in service where it is. Refused at the claim, it would be served nowhere.
    let holder = service.memory.holder(&wanted.account);
    let Ok(memory) = Charges::to_wake(&holder, &wanted.outline) else { return false };
    term.note_upheaval();
    service.storage.warm(wanted, memory, WARMING).await
        && as_home(service, to, &wanted.account.database).is_some()
}

/// Begins the claim, and says whether requests will find it under way.
pub(crate) fn handle_claim(
    service: &Service,
    to: TermId,
    tenant: Tenant,
    released: Released,
) -> bool {
    let account = &Account { tenant, database: released.record.name.clone() };
    as_home(service, to, &account.database).is_some_and(|term| {
        term.note_upheaval();
        term.take_over(account, released)
    })
}

/// The term `to`, if it is ours and fit to serve, and we too take it for the database's home. Two nodes
/// whose views differ would otherwise pass a database back and forth.
fn as_home(service: &Service, to: TermId, name: &DatabaseName) -> Option<Arc<Term>> {
    let view = service.cluster.roster.view();
    let is_home = view.home(name).is_some_and(|home| home.member.term == to);
    service.term().filter(|term| term.id == to && is_home && service.is_serving())
}

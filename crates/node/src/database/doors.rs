//! A transaction of libSQL's Rust client is lost with its *door*, the node that took its latest step.
//!
//! That client goes on with its baton after a request has got no reply. If the door has stopped, that
//! request may have been a COMMIT or a ROLLBACK, and the next would join a transaction that its program has left.

use std::time::Duration;

use roost_engine::Request;

use super::Term;
use super::open::OpenDatabase;
use crate::cluster::probe::ping;
use crate::runtime::tasks::unless;

const PATIENCE: Duration = Duration::from_secs(3);

/// It costs nothing unless the request has come through another door. That one is then asked, since the
/// client may have found another before the fleet has noticed the failure.
pub(super) async fn check(term: &Term, database: &OpenDatabase, request: &mut Request) {
    let Some(door) = database.engine.former_door(request) else { return };
    let cluster = &term.service.cluster;
    let answers = async {
        let peer = cluster.roster.peer(door)?;
        let route = peer.route();
        let pong = ping(cluster, &peer.member, route.relay.as_deref());
        term.tasks.within(PATIENCE, unless(route.abandoned.cancelled(), pong)).await??.ok()
    };
    if Box::pin(answers).await.is_none() {
        request.abandon_transaction();
    }
}

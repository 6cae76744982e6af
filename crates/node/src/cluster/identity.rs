//! Who this node is to its peers, and which of them are in its fleet.
//!
//! **A fleet is one bucket.** The secret behind the peers' TLS does not prove that two nodes share
//! one, because a copy of the bucket has the secret too, and the addresses of the original's nodes.
//! So every message names two terms: the sender's, and the receiver's as the sender's bucket has
//! it. The receiver acts only if the second is its own and it has found the first in its own bucket.
//!
//! That is enough. A term's id is random, and its holder writes it to one bucket only. So for a
//! message to pass between two buckets, each would have to hold a term that was written to the
//! other. A copy holds the original's terms, but the original never holds the copy's.
//!
//! A node that is joining needs a name too, so it writes its next term's record before it asks to
//! join. Nothing refers to that record until the node lists it among the members.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{TermId, keys};
use roost_protocol::vetting::{Standing, Vetting};
use tokio::sync::Notify;

use super::Cluster;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::until;
use crate::world::{Instant, Runtime};

/// A node is told of its term's seal, so it answers to its last few terms and not only the newest.
const OWN_TERMS_KEPT: usize = 4;
/// With more look-ups under way than this, many nodes are joining, and one listing finds them all.
const LOOK_UPS_APART: usize = 3;
const LISTING_GAP: Duration = Duration::from_millis(250);
/// A fault of listings alone must not keep members apart.
const LISTING_LIMIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Identities {
    known: Mutex<Known>,
    changed: Notify,
    /// When the last listing for look-ups was sent. It is held while one is under way.
    listed_at: tokio::sync::Mutex<Instant>,
}

#[derive(Default)]
struct Known {
    /// Newest first.
    own: VecDeque<TermId>,
    others: Vetting,
}

impl Identities {
    /// Call it once the term's record is in the bucket.
    pub fn adopt(&self, term: TermId) {
        let known = &mut *self.known.lock();
        known.own.push_front(term);
        known.own.truncate(OWN_TERMS_KEPT);
        known.others.handle_present(term);
        self.changed.notify_waiters();
    }

    pub async fn until_adopted(&self) {
        until(&self.changed, || self.own()).await;
    }

    /// `None` in a process's first moments, when it can neither send nor receive.
    pub fn own(&self) -> Option<TermId> {
        self.known.lock().own.front().copied()
    }

    pub fn is_own(&self, term: TermId) -> bool {
        self.known.lock().own.contains(&term)
    }
}

/// What is known of a term now. If nothing is, a look-up is begun, and not waited for.
pub(super) fn standing(cluster: &Arc<Cluster>, term: TermId) -> Standing {
    if cluster.identities.known.lock().others.is_member(term) {
        return Standing::Member;
    }
    // The roster holds what was read in our bucket, by this node or by a member that told it.
    let (is_in_roster, now) = (cluster.roster.record(term).is_some(), cluster.tasks.now());
    let others = &mut cluster.identities.known.lock().others;
    if is_in_roster {
        others.handle_present(term);
    } else if others.begin_look_up(term, now) {
        cluster.tasks.spawn(Runtime::Log, look_up(cluster.clone(), term));
    }
    others.standing(term, now)
}

/// Waits for the term's look-up, if one is under way.
pub(super) async fn settled_standing(cluster: &Arc<Cluster>, term: TermId) -> Standing {
    let settled = || Some(standing(cluster, term)).filter(|&found| found != Standing::Pending);
    let settled = until(&cluster.identities.changed, settled);
    cluster.tasks.within(cluster.config.patience, settled).await.unwrap_or(Standing::Pending)
}

/// A term that is listed among the members is in our bucket, so it needs no look-up afterwards.
pub(super) async fn list_members(cluster: &Cluster) -> Vec<TermId> {
    let keys = cluster.store.list(Purpose::Lease, keys::MEMBERS, None).await;
    let listed = Vec::from_iter(keys.iter().filter_map(|key| keys::term_of_member(key)));
    let mut known = cluster.identities.known.lock();
    listed.iter().for_each(|&term| known.others.handle_present(term));
    drop(known);
    cluster.identities.changed.notify_waiters();
    listed
}

/// Returns once a listing has ended that was sent after the call. Callers share it.
async fn until_listed_afresh(cluster: &Cluster) {
    let asked = cluster.tasks.now();
    let mut listed_at = cluster.identities.listed_at.lock().await;
    if *listed_at < asked {
        cluster.tasks.sleep(*listed_at + LISTING_GAP - cluster.tasks.now()).await;
        *listed_at = cluster.tasks.now();
        list_members(cluster).await;
    }
}

/// The record is not put in the roster, since its holder may not have joined yet.
async fn look_up(cluster: Arc<Cluster>, term: TermId) {
    if cluster.identities.known.lock().others.look_ups() > LOOK_UPS_APART {
        cluster.tasks.within(LISTING_LIMIT, until_listed_afresh(&cluster)).await;
        if cluster.identities.known.lock().others.is_member(term) {
            return;
        }
    }
    if cluster.store.get(Purpose::Lease, &keys::term(term), None).await.is_some() {
        cluster.identities.known.lock().others.handle_present(term);
    } else {
        cluster.identities.known.lock().others.handle_absent(term, cluster.tasks.now());
        report_stranger(&cluster, term);
    }
    cluster.identities.changed.notify_waiters();
}

pub(super) fn report_stranger(cluster: &Cluster, term: TermId) {
    cluster.metrics.strangers.inc();
    tracing::warn!(
        its_term = %term,
        "met a node that has this fleet's secret and another bucket, so one bucket is a copy \
         of the other; nothing passes between them"
    );
}

//! Keeping a stolen token from outrunning its revocation.
//!
//! An operator's requests to the bucket wait in no queue, so thousands at once would use up the link and
//! the bucket's limit. Nor is the memory that they take charged to anyone. So a node runs only a few of one
//! token's at a time. The rest wait for their turn, and cost nothing meanwhile.
//!
//! Every edit of the rules is a compare-and-swap, and an editor with a few under way on every node would
//! still win nearly all of them. So a revocation that has lost one, or is slow, is announced to every
//! peer, and the token's own requests are refused until it has landed. Any other announces nothing.
//!
//! A node that is cut off from most of its peers may hear no announcement. There each token's edits
//! leave gaps, which are long enough for another's to win.
//!
//! A thief can announce revocations too, but only of tokens that it could simply revoke, and a new
//! token's id is not among those. No announcement has to arrive: it only ever delays an edit.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use roost_engine::Caller;
use roost_format::{Rules, Sender, Tenant};
use roost_protocol::rules::Edit;

use super::Policy;
use crate::cluster::Cluster;
use crate::cluster::messages::{Message, Revocation};
use crate::request::Failure;
use crate::runtime::scheduler::Permit;
use crate::world::Instant;

pub(super) const BEING_REVOKED: &str = "An operator is revoking this token";
/// Long enough for an operator to make room, if the thief has filled the list of rules.
const HEEDED_FOR: Duration = Duration::from_secs(60);
/// Only one edit can win a swap, but others can meanwhile ask the peers, or tell them.
pub(super) const RUNNING_PER_QUEUE: usize = 4;
const SLOW: Duration = Duration::from_secs(2);
/// An edit needs four in which no other writes, and itself writes for about eight.
const ROUND_TRIPS_BETWEEN_EDITS: u32 = 16;

impl Revocation {
    fn of(edit: &Edit, by: Sender) -> Option<Self> {
        let &Edit::Revoke(token, _) = edit else { return None };
        Some(Self { token, by })
    }

    fn is_pending(self, rules: &Rules) -> bool {
        let is_revoked =
            |sender| matches!(sender, Sender::Token(id) if rules.revoked.contains_key(&id));
        !is_revoked(Sender::Token(self.token)) && !is_revoked(self.by)
    }
}

/// Each sender has one of each.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Queue {
    /// Edits and lifts.
    Changes,
    /// An operator who shares a token with its thief must not wait behind the thief.
    OwnRevocation,
    /// Listings, records and recounts, which may take seconds each.
    Inspections,
}

/// The pending revocations, and when each was last announced.
#[derive(Default)]
pub(super) struct Announced(BTreeMap<Revocation, Instant>);

impl Announced {
    pub fn forget_settled(&mut self, rules: &Rules) {
        self.0.retain(|revocation, _| revocation.is_pending(rules));
    }
}

impl Policy {
    /// Comes before an edit, or with `None` a lift.
    pub(super) async fn turn_to_change(
        &self,
        edit: Option<&Edit>,
        by: Caller,
        tenant: Option<&Tenant>,
    ) -> Result<Permit<(Sender, Queue)>, Failure> {
        let is_its_own = target(edit) == Some(by.sender);
        let queue = if is_its_own { Queue::OwnRevocation } else { Queue::Changes };
        self.take_turn(queue, edit, by, tenant).await
    }

    /// The turn lasts until the result is dropped.
    pub async fn turn_to_inspect(
        &self,
        by: Caller,
        tenant: Option<&Tenant>,
    ) -> Result<impl Sized + use<>, Failure> {
        self.take_turn(Queue::Inspections, None, by, tenant).await
    }

    /// It gives up while the request would still have had time to run.
    async fn take_turn(
        &self,
        queue: Queue,
        edit: Option<&Edit>,
        by: Caller,
        tenant: Option<&Tenant>,
    ) -> Result<Permit<(Sender, Queue)>, Failure> {
        self.give_way(edit, by.sender)?;
        let Cluster { tasks, config, .. } = &*self.cluster;
        let turn = self.running.acquire((by.sender, queue));
        let turn = tasks.within(config.patience / 4 * 3, turn).await;
        self.authorize(by, tenant)?;
        self.give_way(edit, by.sender)?;
        turn.ok_or_else(|| Failure::retry("Too many of this operator's requests are waiting"))
    }

    /// Does nothing unless the edit revokes a token. That may be the operator's own, which a thief has too.
    pub(super) async fn announce(&self, edit: &Edit, by: Sender) {
        let Cluster { tasks, network, .. } = &*self.cluster;
        if let Some(revocation) = Revocation::of(edit, by) {
            self.handle_announcement(revocation);
            self.tell_peers(Message::Revoking(revocation), tasks, &**network).await;
        }
    }

    /// For as long as an edit lasts. It never returns.
    pub(super) async fn announce_if_slow(&self, edit: &Edit, by: Sender) {
        self.cluster.tasks.sleep(SLOW).await;
        self.announce(edit, by).await;
        std::future::pending().await
    }

    /// Comes before a request that would compete with a revocation for the bucket.
    pub(super) fn give_way(&self, edit: Option<&Edit>, by: Sender) -> Result<(), Failure> {
        if self.must_give_way(edit, by) { Err(Failure::retry(BEING_REVOKED)) } else { Ok(()) }
    }

    pub fn handle_announcement(&self, revocation: Revocation) {
        let (now, mut known) = (self.cluster.tasks.now(), self.known.lock());
        known.announced.0.retain(|_, at| now - *at < HEEDED_FOR);
        if revocation.is_pending(&known.in_force.rules) {
            known.announced.0.insert(revocation, now);
        }
    }

    /// Learns the peers' rules, and waits for the sender's gap to end if most of them do not answer.
    pub(super) async fn consult_peers(&self, by: Sender) {
        let peers = self.peers();
        let answers = join_all(peers.iter().map(|peer| self.ask_for_rules(peer))).await;
        if answers.iter().filter(|&&it| it).count() * 2 >= answers.len() {
            return;
        }
        let Cluster { tasks, store, .. } = &*self.cluster;
        let claim_gap = || {
            let (now, mut known) = (tasks.now(), self.known.lock());
            known.next_edits.retain(|_, at| *at > now);
            let taken_until = known.next_edits.get(&by).copied();
            let gap = store.link().round_trip * ROUND_TRIPS_BETWEEN_EDITS;
            known.next_edits.entry(by).or_insert(now + gap);
            taken_until
        };
        while let Some(at) = claim_gap() {
            tasks.sleep(at - tasks.now()).await;
        }
    }

    /// Two tokens that revoke each other race as ever, since otherwise neither could.
    /// And one that revokes itself may go on doing that.
    pub(super) fn must_give_way(&self, edit: Option<&Edit>, by: Sender) -> bool {
        let now = self.cluster.tasks.now();
        self.known.lock().announced.0.iter().any(|(revocation, &at)| {
            Sender::Token(revocation.token) == by
                && Some(revocation.by) != target(edit)
                && now - at < HEEDED_FOR
        })
    }
}

/// Whom it revokes.
fn target(edit: Option<&Edit>) -> Option<Sender> {
    let &Edit::Revoke(token, _) = edit? else { return None };
    Some(Sender::Token(token))
}

//! Finding out who is in the fleet, and whether this node is fit to be.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roost_format::{Member, PackRef, TermId, TermRecord, TermState, keys};

use super::envelope::ask;
use super::messages::Message;
use super::probe::ping;
use crate::node::Shared;
use crate::store::Purpose;
use crate::takeover::Sweeps;
use crate::world::{CallError, Runtime};

/// Changes are announced. The listing is for when an announcement was missed.
const LIST_EVERY: Duration = Duration::from_secs(5);
/// A living node renews its record more often than this.
const RENEWED_WITHIN: Duration = Duration::from_secs(6);
const ANNOUNCEMENTS: usize = 12;
const ANNOUNCE_EVERY: Duration = Duration::from_millis(250);
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// A process begins to listen when the bucket has passed its probe, which seldom takes longer.
const LISTENING_EXPECTED: Duration = Duration::from_secs(3);
const LISTENING_TRIED_EVERY: Duration = Duration::from_millis(25);

pub(crate) async fn follow(node: Arc<Shared>) {
    let mut sweeps = Sweeps::default();
    let mut last_read = TermId(node.tasks.random());
    loop {
        node.tasks.sleep_about(LIST_EVERY).await;
        let (listed, ()) = join(refresh(&node), read_in_turn(&node, &mut last_read)).await;
        if let Some(term) = node.term() {
            sweeps.begin_those_due(&term, &listed);
        }
    }
}

/// One open term's record in each round, so that no missed change to one stays missed for long.
async fn read_in_turn(node: &Shared, last_read: &mut TermId) {
    let open = node.roster.open_terms();
    let terms = || open.iter().map(|peer| peer.member.term);
    if let Some(next) = terms().filter(|term| term > last_read).min().or_else(|| terms().min()) {
        *last_read = next;
        node.read_term(next).await;
    }
}

/// Returns the terms that are listed: those that are alive, and those that are not yet swept.
pub(crate) async fn refresh(node: &Shared) -> Vec<TermId> {
    let listed = node.store.list(Purpose::Lease, keys::MEMBERS, None).await;
    let listed: Vec<TermId> = listed.iter().filter_map(|key| keys::term_of_member(key)).collect();
    let new = listed.iter().copied().filter(|&term| node.roster.record(term).is_none());
    let open = node.roster.open_terms();
    let gone = open.iter().map(|peer| peer.member.term).filter(|term| !listed.contains(term));
    join_all(new.chain(gone).map(|term| node.read_term(term))).await;
    listed
}

/// Tells everyone of a change to a term's record.
pub(crate) fn announce(node: &Arc<Shared>, term: TermId) {
    let Some(record) = node.roster.record(term) else { return };
    tell_all(node, Message::News(Box::new((*record).clone())), Some(record.member.clone()));
}

/// Lets successors read a term's last pack while the seal that will name it is finished.
pub(crate) fn foretell(node: &Arc<Shared>, pack: PackRef) {
    node.recovery_logs.expect(pack);
    tell_all(node, Message::LastPack(pack), None);
}

/// Keeps others, and this node's own watch, from beginning the same seal again.
pub(crate) fn say_still_sealing(node: &Arc<Shared>, term: TermId) {
    node.roster.note_sealer(term, node.tasks.now());
    tell_all(node, Message::StillSealing(term), None);
}

/// Those who join in the next seconds are told too, for they may have looked just too soon.
fn tell_all(node: &Arc<Shared>, message: Message, also: Option<Member>) {
    let sender = node.clone();
    node.tasks.spawn(Runtime::Requests, async move {
        sender.identities.until_adopted().await;
        let tell = async |to: Member| ask::<()>(&sender, &to, None, &message).await;
        let mut told = BTreeSet::new();
        let mut calls = FuturesUnordered::new();
        for _ in 0..ANNOUNCEMENTS {
            let peers = sender.roster.open_terms();
            let members = peers.iter().map(|peer| &peer.member).chain(&also);
            let new =
                members.filter(|to| to.address != sender.config.address && told.insert(to.term));
            calls.extend(new.cloned().map(&tell));
            let answers = calls.by_ref().count().then(|_| std::future::pending::<()>());
            sender.tasks.within(ANNOUNCE_EVERY, answers).await;
        }
    });
}

/// That a term is open, or is being sealed, only steers requests, so a peer's word will do. Claims
/// rest on what comes after, and that is read from the bucket.
pub(crate) async fn handle_news(node: &Shared, news: TermRecord) {
    let (roster, term) = (&node.roster, news.member.term);
    if news.state <= TermState::Sealing {
        roster.learn(news);
    } else if roster.record(term).is_none_or(|known| known.state < news.state)
        && roster.is_pressing(term)
    {
        node.read_term(term).await;
    }
}

/// Returns once most of the living nodes can reach this one. A node that is cut off would otherwise
/// join, take databases, and be sealed, over and over.
///
/// A process that has just started gives the benefit of the doubt to addresses that refuse it. They
/// are far likelier to be the dead of a fleet that is restarting, or the nodes of a fleet whose
/// bucket was copied, than a firewall.
pub(crate) async fn wait_until_reachable(node: &Arc<Shared>, us: &Member, just_started: bool) {
    let mut last_changes = BTreeMap::new();
    let mut may_be_early = just_started;
    loop {
        let mut peers = node.roster.open_terms();
        peers.retain(|peer| peer.member.address != node.config.address);
        let now = node.tasks.now();
        let is_alive = |term| {
            let Some(record) = node.roster.record(term) else { return false };
            let last = last_changes.entry(term).or_insert((record.revision, now));
            if last.0 != record.revision {
                *last = (record.revision, now);
            }
            record.state == TermState::Open && now - last.1 < RENEWED_WITHIN
        };
        let alive = peers.iter().map(|peer| peer.member.term).map(is_alive);
        // With this node, they make more than half.
        let needed = alive.filter(|&alive| alive).count().div_ceil(2);

        let is_vacant = |answer| matches!(answer, Err(CallError::Refused | CallError::Replaced));
        let confirms = async |peer: &Member| {
            ping(node, us, Some(peer)).await.is_ok()
                || just_started && is_vacant(ping(node, peer, None).await)
        };
        let answers: FuturesUnordered<_> =
            peers.iter().map(|peer| confirms(&peer.member)).collect();
        let confirmed = answers.filter(|&yes| std::future::ready(yes)).take(needed).count();
        if node.tasks.within(ANSWER_LIMIT, confirmed).await == Some(needed) {
            return;
        }
        if std::mem::take(&mut may_be_early) {
            node.tasks.within(LISTENING_EXPECTED, until_listening(node, us)).await;
            continue;
        }
        tracing::warn!("most of the fleet cannot reach this node, so it takes no databases");
        node.tasks.sleep_about(ANSWER_LIMIT / 2).await;
        join_all(peers.iter().map(|peer| node.read_term(peer.member.term))).await;
        refresh(node).await;
    }
}

async fn until_listening(node: &Arc<Shared>, us: &Member) {
    while ping(node, us, None).await.is_err() {
        node.tasks.sleep(LISTENING_TRIED_EVERY).await;
    }
}

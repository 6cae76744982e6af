//! Finding out who is in the fleet, and whether this node is fit to be.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roost_format::{
    Damage, FleetRecord, LATEST_VERSION, Member, PolicyRecord, Stored, TermId, TermRecord,
    TermState, keys,
};
use roost_protocol::health::PEERS_FOR_A_DECISION;
use roost_protocol::padding;

use super::Cluster;
use super::envelope::ask;
use super::messages::Message;
use super::probe::{padded_ping, ping};
use super::roster::Peer;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::{Store, Written};
use crate::world::{CallError, Condition, Runtime, Version};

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

/// One open term's record in each round, so that no missed change to one stays missed for long.
async fn read_in_turn(cluster: &Cluster, last_read: &mut TermId) {
    let open = cluster.roster.open_terms();
    let terms = || open.iter().map(|peer| peer.member.term);
    if let Some(next) = terms().filter(|term| term > last_read).min().or_else(|| terms().min()) {
        *last_read = next;
        cluster.read_term(next).await;
    }
}

/// Returns the terms that are listed: those that are alive, and those that are not yet swept.
pub(crate) async fn refresh(cluster: &Cluster) -> Vec<TermId> {
    let listed = cluster.store.list(Purpose::Lease, keys::MEMBERS, None).await;
    let listed: Vec<TermId> = listed.iter().filter_map(|key| keys::term_of_member(key)).collect();
    let new = listed.iter().copied().filter(|&term| cluster.roster.record(term).is_none());
    let open = cluster.roster.open_terms();
    let gone = open.iter().map(|peer| peer.member.term).filter(|term| !listed.contains(term));
    join_all(new.chain(gone).map(|term| cluster.read_term(term))).await;
    listed
}

/// Tells everyone of a change to a term's record.
///
/// Peers take the record as they would from a read of their own, and claims rest on one that is sealed. That is
/// safe because a roster holds only records that the bucket has confirmed to some member: a swap is learnt once
/// it has won, and never before. The envelope proves that this bucket is the receiver's too. Records only move
/// forward, so news that is late or repeated changes nothing.
pub(crate) fn announce(cluster: &Arc<Cluster>, term: TermId) {
    let Some(record) = cluster.roster.record(term) else { return };
    tell_all(cluster, Message::News(Box::new((*record).clone())), Some(record.member.clone()));
}

/// Keeps others, and this node's own watch, from beginning the same seal again.
pub(crate) fn say_still_sealing(cluster: &Arc<Cluster>, term: TermId) {
    cluster.roster.note_sealer(term, cluster.tasks.now());
    tell_all(cluster, Message::StillSealing(term), None);
}

/// Those who join in the next seconds are told too, for they may have looked just too soon.
pub(crate) fn tell_all(cluster: &Arc<Cluster>, message: Message, also: Option<Member>) {
    let sender = cluster.clone();
    cluster.tasks.spawn(Runtime::Requests, async move {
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

/// Why a node has no term.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Joiner {
    JustStarted,
    /// Its last was sealed as isolated, perhaps because only large messages did not reach it.
    WasCutOff,
    /// For any other reason. It is not tried with large messages, which may fail for all its peers too.
    LostItsTerm,
}

/// Returns once most of the living nodes can reach this one. A node that is cut off would otherwise
/// join, take databases, and be sealed, over and over.
///
/// A process that has just started gives the benefit of the doubt to addresses that refuse it. They
/// are far likelier to be the dead of a fleet that is restarting, or the nodes of a fleet whose
/// bucket was copied, than a firewall.
pub(crate) async fn wait_until_reachable(cluster: &Arc<Cluster>, us: &Member, joiner: Joiner) {
    let just_started = joiner == Joiner::JustStarted;
    let mut last_changes = BTreeMap::new();
    let mut may_be_early = just_started;
    loop {
        let mut peers = cluster.roster.open_terms();
        peers.retain(|peer| peer.member.address != cluster.config.address);
        let now = cluster.tasks.now();
        let is_alive = |term| {
            let Some(record) = cluster.roster.record(term) else { return false };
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
            ping(cluster, us, Some(peer)).await.is_ok()
                || just_started && is_vacant(ping(cluster, peer, None).await)
        };
        let answers: FuturesUnordered<_> =
            peers.iter().map(|peer| confirms(&peer.member)).collect();
        let confirmed = answers.filter(|&yes| std::future::ready(yes)).take(needed).count();
        if cluster.tasks.within(ANSWER_LIMIT, confirmed).await == Some(needed)
            && (joiner != Joiner::WasCutOff
                || needed == 0
                || do_large_messages_pass(cluster, us, &peers).await)
        {
            // While this node was cut off it found everyone unreachable, and it has not probed since.
            peers.iter().for_each(|peer| peer.unreachable.store(false, Ordering::Relaxed));
            return;
        }
        if std::mem::take(&mut may_be_early) {
            cluster.tasks.within(LISTENING_EXPECTED, until_listening(cluster, us)).await;
            continue;
        }
        tracing::warn!("most of the fleet cannot reach this node, so it takes no databases");
        cluster.tasks.sleep_about(ANSWER_LIMIT / 2).await;
        join_all(peers.iter().map(|peer| cluster.read_term(peer.member.term))).await;
        refresh(cluster).await;
    }
}

async fn do_large_messages_pass(cluster: &Arc<Cluster>, us: &Member, peers: &[Arc<Peer>]) -> bool {
    let mut relays = Vec::from_iter(peers.iter().map(|peer| &peer.member));
    relays.sort_by_cached_key(|_| cluster.tasks.random());
    let through = |relay| padded_ping(cluster, us, Some(relay), padding::MOST_BYTES);
    let pongs: FuturesUnordered<_> =
        relays.into_iter().take(PEERS_FOR_A_DECISION).map(through).collect();
    let any_passes = pongs.any(|pong| std::future::ready(pong.is_ok()));
    cluster.tasks.within(ANSWER_LIMIT, any_passes).await == Some(true)
}

async fn until_listening(cluster: &Arc<Cluster>, us: &Member) {
    while ping(cluster, us, None).await.is_err() {
        cluster.tasks.sleep(LISTENING_TRIED_EVERY).await;
    }
}

/// Waits for the next round of listing, and makes it. Returns the terms that are listed.
pub(crate) async fn next_listing(cluster: &Cluster, last_read: &mut TermId) -> Vec<TermId> {
    cluster.tasks.sleep_about(LIST_EVERY).await;
    join(refresh(cluster), read_in_turn(cluster, last_read)).await.0
}

/// The mark says which version of the format this build knows, for an [upgrade](super::upgrade).
pub(crate) async fn mark_member(cluster: &Cluster, term: TermId) {
    let mark = Bytes::from_static(&[LATEST_VERSION]);
    cluster.store.write(Purpose::Lease, &keys::member(term), mark, Condition::Absent).await;
}

/// A term whose record is written, and that is not yet among the members. It gives a node that
/// wants to join a name which its peers can look up.
pub(crate) struct Reserved {
    pub record: TermRecord,
    pub version: Version,
}

impl Reserved {
    pub async fn new(cluster: &Cluster) -> Self {
        loop {
            let member = Member {
                term: TermId(cluster.tasks.random()),
                name: cluster.config.name.clone(),
                address: cluster.config.address.clone(),
                started_ms: cluster.tasks.wall_clock().as_millis() as u64,
            };
            let zone = cluster.config.zone.clone();
            let record = TermRecord { zone, ..TermRecord::open(member, cluster.config.ring) };
            let key = keys::term(record.member.term);
            let written =
                cluster.store.write(Purpose::Lease, &key, record.encode(), Condition::Absent);
            if let Written::Won(version) = written.await {
                cluster.identities.adopt(record.member.term);
                return Self { record, version };
            }
        }
    }

    pub fn member(&self) -> &Member {
        &self.record.member
    }
}

pub(crate) async fn fleet_record(store: &Store, tasks: &Tasks) -> Result<FleetRecord, Damaged> {
    let mut must_exist = false;
    loop {
        if let Some((fleet, _)) = store.read(Purpose::Lease, keys::FLEET).await? {
            return Ok(fleet);
        }
        if must_exist {
            return Err(Damaged::at(keys::FLEET)(Damage::Missing));
        }
        // With a second secret, the members and this node would refuse each other's batons.
        // And a rule that expires old objects takes the members too, before the terms' records.
        let list = |prefix| store.list_page(Purpose::Lease, prefix, None);
        let (members, terms) = join(list(keys::MEMBERS), list(keys::TERMS)).await;
        must_exist = members.iter().any(|key| keys::term_of_member(key).is_some())
            || terms.iter().any(|key| keys::term_of(key).is_some());
        if must_exist {
            continue;
        }
        // First, so that a fleet without one is known to have lost it.
        let no_rules = PolicyRecord::default().encode();
        store.write(Purpose::Lease, keys::POLICY, no_rules, Condition::Absent).await;
        let fleet = FleetRecord { secret: tasks.random_bytes(), is_upgraded: true };
        store.write(Purpose::Lease, keys::FLEET, fleet.encode(), Condition::Absent).await;
    }
}

//! Finding out who is in the fleet, and telling them of changes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all, join3};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use roost_format::{Member, Slot, Stored, TermId, TermRecord, TermState, keys};
use roost_protocol::log::fillable;

use super::envelope::ask;
use super::identity::list_members;
use super::messages::{Message, TermSummary};
use super::placeholders::NewTerm;
use super::probe::ping;
use super::{Cluster, former, peer_keys};
use crate::runtime::purpose::Purpose;
use crate::storage::store::Written;
use crate::world::{CallError, Condition, Version};

/// Changes are announced. The listing is for when an announcement was missed.
const LIST_EVERY: Duration = Duration::from_secs(5);
/// No more records than this are read without first asking peers, which costs up to two more round trips.
const READ_UNAIDED: usize = 32;
/// Each takes a connection to the bucket, and a whole fleet may be starting.
const READS_AT_ONCE: usize = 16;
/// Some of those that are drawn may be dead.
const INFORMANTS: usize = 4;
/// An informant first looks the joiner up in the bucket.
const INFORMANT_LIMIT: Duration = Duration::from_secs(1);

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
pub(crate) async fn refresh(cluster: &Arc<Cluster>) -> Vec<TermId> {
    learn_members(cluster, false).await
}

/// The same, but afterwards every listed term whose record can be read is in the roster.
pub(crate) async fn refresh_fully(cluster: &Arc<Cluster>) -> Vec<TermId> {
    cluster.former.clear();
    refresh(cluster).await
}

/// A process's first listing, which may find that it follows a [former fleet](super::former).
pub(crate) async fn first_refresh(cluster: &Arc<Cluster>) {
    learn_members(cluster, true).await;
}

async fn learn_members(cluster: &Arc<Cluster>, is_first: bool) -> Vec<TermId> {
    let listed = list_members(cluster).await;
    cluster.roster.note_listed(&listed);
    // These have been swept.
    let unconfirmed = cluster.roster.unconfirmed_seals().into_iter();
    unconfirmed.filter(|term| !listed.contains(term)).for_each(|term| cluster.roster.forget(term));
    let is_unknown = |term: &TermId| cluster.roster.record(*term).is_none();
    let unknown = |are_former| {
        let terms = listed.iter().copied().filter(is_unknown);
        Vec::from_iter(terms.filter(|&term| cluster.former.contains(term) == are_former))
    };
    while let terms = unknown(false)
        && terms.len() > READ_UNAIDED
    {
        let mut found = learn_from_peers(cluster, terms.clone(), INFORMANTS).await;
        if found == Found::Nobody && is_first && terms.len() > former::LEAST_TERMS {
            found = learn_from_peers(cluster, terms.clone(), former::SAMPLE).await;
            if found == Found::Nobody {
                cluster.former.add(terms);
            }
        }
        if found != Found::News {
            break;
        }
    }
    let open = cluster.roster.open_terms();
    let gone = open.iter().map(|peer| peer.member.term).filter(|term| !listed.contains(term));
    // A term may be announced while it waits for its turn, or come to be another node's affair.
    let read_if_needed = async |term| {
        if is_unknown(&term) && !former::is_left_to_others(cluster, term) {
            cluster.read_term(term).await;
        }
    };
    let reads =
        Vec::from_iter(unknown(false).into_iter().chain(unknown(true)).map(&read_if_needed));
    let new = stream::iter(reads).buffer_unordered(READS_AT_ONCE).count();
    let gossip = async {
        let terms = Some(unknown(true)).filter(|terms| !terms.is_empty())?;
        Some(inquire(cluster, &former::any_successor(cluster)?.member, &terms).await)
    };
    join3(new, gossip, join_all(gone.map(|term| cluster.read_term(term)))).await;
    listed
}

/// What came of asking peers about terms. A later one outweighs an earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Found {
    Nobody,
    /// A node that is alive, and of a build that does not know the question.
    EarlierBuild,
    News,
}

/// Reads so many of the `unknown` terms, and asks their holders about the others.
///
/// If every joiner read every record, a fleet that starts would cost the square of its size.
async fn learn_from_peers(cluster: &Arc<Cluster>, mut unknown: Vec<TermId>, asked: usize) -> Found {
    unknown.sort_by_cached_key(|_| cluster.tasks.random());
    let (informants, others) = unknown.split_at(asked);
    let ask_holder = async |&term: &TermId| {
        cluster.read_term(term).await;
        let Some(peer) = cluster.roster.peer(term) else { return Found::Nobody };
        inquire(cluster, &peer.member, others).await
    };
    let mut answers: FuturesUnordered<_> = informants.iter().map(&ask_holder).collect();
    let mut found = Found::Nobody;
    while found != Found::News
        && let Some(answer) = answers.next().await
    {
        found = found.max(answer);
    }
    found
}

async fn inquire(cluster: &Arc<Cluster>, informant: &Member, terms: &[TermId]) -> Found {
    let inquiry = async {
        cluster.identities.until_adopted().await;
        let question = Message::Summarize(terms.to_vec());
        let known = match ask::<Vec<TermSummary>>(cluster, informant, None, &question).await {
            Err(CallError::NotSent) if ping(cluster, informant, None).await.is_ok() => {
                return Found::EarlierBuild;
            }
            answer => answer.unwrap_or_default(),
        };
        let mut found = Found::Nobody;
        for TermSummary { member, ring, zone, is_sealed } in known {
            if terms.contains(&member.term) {
                let state = if is_sealed { TermState::Sealed } else { TermState::Open };
                cluster.roster.hear(TermRecord { state, zone, ..TermRecord::open(member, ring) });
                found = Found::News;
            }
        }
        found
    };
    cluster.tasks.within(INFORMANT_LIMIT, inquiry).await.unwrap_or(Found::Nobody)
}

/// Those of `terms` that this node knows to be open, or knows or has heard to be sealed.
pub(crate) fn summarize(cluster: &Cluster, terms: &[TermId]) -> Vec<TermSummary> {
    let summary = |&term: &TermId| {
        let record = cluster.roster.record(term)?;
        let is_sealed = cluster.roster.latest_state(term)? == TermState::Sealed;
        let (member, ring, zone) = (record.member.clone(), record.ring, record.zone.clone());
        (is_sealed || record.state == TermState::Open).then_some(TermSummary {
            member,
            ring,
            zone,
            is_sealed,
        })
    };
    terms.iter().filter_map(summary).collect()
}

/// Waits for the next round of listing, and makes it. Returns the terms that are listed.
pub(crate) async fn next_listing(cluster: &Arc<Cluster>, last_read: &mut TermId) -> Vec<TermId> {
    cluster.tasks.sleep_about(LIST_EVERY).await;
    let notice = cluster.tasks.within(LIST_EVERY, super::upgrade::notice(cluster));
    join3(refresh(cluster), read_in_turn(cluster, last_read), notice).await.0
}

/// The mark says which version of the format this build knows, for an [upgrade](super::upgrade).
pub(crate) async fn mark_member(cluster: &Cluster, term: TermId) {
    let mark = Bytes::from(vec![cluster.config.format as u8]);
    cluster.store.write(Purpose::Lease, &keys::member(term), mark, Condition::Absent).await;
}

/// A term whose record is written, and that is not yet among the members. It gives a node that
/// wants to join a name which its peers can look up.
pub(crate) struct Reserved {
    pub record: TermRecord,
    pub version: Version,
    /// The version of what each of the first cells of its ring holds.
    pub placeholders: Vec<Version>,
}

impl Reserved {
    /// It tries the `drawn` term first, if there is one.
    pub async fn new(cluster: &Cluster, mut drawn: Option<NewTerm>) -> Self {
        let (config, ring) = (&cluster.config, cluster.config.ring);
        loop {
            let new = match drawn.take() {
                Some(new) => new,
                None => NewTerm::draw(cluster).await,
            };
            let term = new.id;
            let member = Member {
                term,
                name: config.name.clone(),
                address: config.address.clone(),
                started_ms: cluster.tasks.wall_clock().as_millis() as u64,
            };
            let filled = join(new.fill(cluster), peer_keys::register(cluster, &member)).await;
            let (Some(placeholders), ()) = filled else { continue };
            let slots = (ring.first_slot().0..fillable(ring).end(ring.first_slot()).0).map(Slot);
            let needless = slots.zip(placeholders.iter().map(|it| it.0.clone())).collect();
            let empty = placeholders.len() as u64..ring.cells();
            let unwritten = empty.map(|slot| ring.cell(Slot(slot))).collect();
            let zone = config.zone.clone();
            let record = TermRecord { zone, needless, unwritten, ..TermRecord::open(member, ring) };
            let key = keys::term(term);
            let written =
                cluster.store.write(Purpose::Lease, &key, record.encode(), Condition::Absent).await;
            if let Written::Won(version) = written {
                cluster.identities.adopt(term);
                return Self { record, version, placeholders };
            }
        }
    }

    pub fn member(&self) -> &Member {
        &self.record.member
    }
}

/// That a term is open, or is being sealed, only steers requests, so a peer's word will do. Claims
/// rest on what comes after, so that is read from the bucket, by the nodes that need it.
pub(crate) async fn handle_news(cluster: &Arc<Cluster>, news: TermRecord) {
    let term = news.member.term;
    if cluster.roster.hear(news) && cluster.roster.is_pressing(term) {
        let read = || {
            let cluster = cluster.clone();
            async move { drop(cluster.read_term(term).await) }
        };
        if cluster.roster.is_one_of_few_awaited(term) {
            cluster.store.race_for_a_failover(read).await;
        } else {
            read().await;
        }
    }
}

//! Telling every node of a change.
//!
//! In a small fleet the sender calls each peer. In a large one that would cost the square of its size whenever many
//! nodes join or die together, in messages and in connections. So the ring is cut into arcs, and the sender calls
//! one *herald* in each. All senders choose the same heralds, so a herald can pass on what many have said in one
//! bulletin to each node of its arc.
//!
//! Nothing rests on a herald. It answers with whom it reached, and the sender calls the others itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{join_all, pending};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roost_format::{Member, TermId};
use roost_protocol::suspicion::WATCHERS;
use tokio::sync::Notify;

use super::Cluster;
use super::envelope::ask;
use super::messages::{Message, decode, encode};
use super::roster::Peer;
use crate::runtime::tasks::unless;
use crate::world::Runtime;

/// A fleet of up to this many has no heralds.
const TOLD_DIRECTLY: usize = 32;
const ARCS: u64 = 8;
/// Those who join in the next seconds are told too, for they may have looked just too soon.
const ROUNDS: usize = 12;
const ROUND: Duration = Duration::from_millis(250);
/// A herald that has not answered in this time is joined by the next of its arc. The time doubles with each, so
/// that a fleet which is only slow is not given more to do.
const FIRST_HERALD_WAIT: Duration = Duration::from_millis(125);
/// With a third of the fleet dead, all of so many are dead in about one arc in 6,500.
const HERALDS_TRIED: usize = 8;
/// Once this many are silent together, a zone has probably been lost, and the rest are asked at once. Asked in turn,
/// four dead heralds in a row would hold their arc's news up for two seconds.
const SILENT_HERALDS: usize = 2;
/// How long a herald waits for the nodes of its arc, and a sender for the last of its calls.
const DELIVERY_LIMIT: Duration = Duration::from_secs(1);
/// A herald pauses this long for each bulletin that it has sent, and gathers news meanwhile.
const PAUSE_PER_BULLETIN: Duration = Duration::from_millis(1);

/// What this node has been asked to pass on, by receiver.
#[derive(Default)]
pub(crate) struct Outbox {
    waiting: Mutex<BTreeMap<TermId, Vec<Item>>>,
    filled: Notify,
}

struct Item {
    news: Bytes,
    delivered: oneshot::Sender<()>,
}

/// Tells everyone of a change to a term's record. Its holder, and those who confirm the holder's reads, hear directly.
pub(crate) fn announce(cluster: &Arc<Cluster>, term: TermId) {
    let (Some(record), view) = (cluster.roster.record(term), cluster.roster.view()) else { return };
    let confirmers = view.following(term).take(WATCHERS).map(|peer| &peer.member);
    let directly = confirmers.chain([&record.member]).cloned();
    tell_all(cluster, Message::News(Box::new((*record).clone())), directly);
}

/// Keeps others, and this node's own watch, from beginning the same seal again.
pub(crate) fn say_still_sealing(cluster: &Arc<Cluster>, term: TermId) {
    cluster.roster.note_sealer(term, cluster.tasks.now());
    tell_all(cluster, Message::StillSealing(term), None);
}

/// Sends a message that needs no answer to every open term, and `directly` to some that may not be open.
pub(crate) fn tell_all(
    cluster: &Arc<Cluster>,
    message: Message,
    directly: impl IntoIterator<Item = Member>,
) {
    let (sender, directly) = (cluster.clone(), Vec::from_iter(directly));
    cluster.tasks.spawn(Runtime::Requests, async move {
        let (cluster, message) = (&sender, &message);
        cluster.identities.until_adopted().await;
        let mut told = BTreeSet::new();
        let mut is_new = |to: &Member| to.address != cluster.config.address && told.insert(to.term);
        let mut calls = FuturesUnordered::new();
        for to in directly.iter().filter(|to| is_new(to)) {
            calls.push(tell(cluster, to, message).boxed());
        }
        for _ in 0..ROUNDS {
            let view = cluster.roster.view();
            for arc in view.ring.chunk_by(|a, b| arc_of(a) == arc_of(b)) {
                let new = Vec::from_iter(arc.iter().filter(|it| is_new(&it.member)).cloned());
                if !new.is_empty() {
                    let heralds = if view.ring.len() > TOLD_DIRECTLY { arc } else { &[] };
                    calls.push(tell_arc(cluster, message, heralds.to_vec(), new).boxed());
                }
            }
            cluster.tasks.within(ROUND, calls.by_ref().count().then(|_| pending::<()>())).await;
        }
        cluster.tasks.within(DELIVERY_LIMIT, calls.count()).await;
    });
}

fn arc_of(peer: &Peer) -> u64 {
    peer.member.term.0 / u64::MAX.div_ceil(ARCS)
}

async fn tell(cluster: &Arc<Cluster>, to: &Member, message: &Message) {
    _ = ask::<()>(cluster, to, None, message).await;
}

async fn tell_arc(
    cluster: &Arc<Cluster>,
    message: &Message,
    heralds: Vec<Arc<Peer>>,
    mut untold: Vec<Arc<Peer>>,
) {
    if let Some(reached) = ask_heralds(cluster, message, &heralds, &untold).await {
        untold.retain(|peer| !reached.contains(&peer.member.term));
        // Most of these are dead, and their own seals are about to be announced.
        cluster.tasks.sleep(ROUND * 2).await;
        untold.retain(|peer| !peer.over.is_cancelled());
    }
    join_all(untold.iter().map(|peer| tell(cluster, &peer.member, message))).await;
}

/// Whom the first herald to answer has reached.
async fn ask_heralds(
    cluster: &Arc<Cluster>,
    message: &Message,
    heralds: &[Arc<Peer>],
    to: &[Arc<Peer>],
) -> Option<Vec<TermId>> {
    let able = heralds.iter().filter(|peer| peer.is_reachable()).take(HERALDS_TRIED);
    let (mut able, mut answers) = (Vec::from_iter(able).into_iter(), FuturesUnordered::new());
    let mut wait = FIRST_HERALD_WAIT;
    loop {
        let at_once = if answers.len() < SILENT_HERALDS { 1 } else { HERALDS_TRIED };
        for herald in able.by_ref().take(at_once) {
            let to = to.iter().map(|peer| peer.member.term).collect();
            let errand = Message::Spread { news: encode(message), to };
            answers.push(ask(cluster, &herald.member, None, &errand));
        }
        match cluster.tasks.within(wait, answers.next()).await {
            Some(answer) => match answer? {
                Ok(reached) => return Some(reached),
                Err(_) => continue,
            },
            None if wait >= DELIVERY_LIMIT => return None,
            None => wait *= 2,
        }
    }
}

/// A herald's part. Returns those who have the news.
pub(crate) async fn spread(cluster: &Cluster, news: Bytes, to: Vec<TermId>) -> Vec<TermId> {
    let post = |term| {
        let (delivered, receipt) = oneshot::channel();
        let item = Item { news: news.clone(), delivered };
        cluster.outbox.waiting.lock().entry(term).or_default().push(item);
        receipt.map(move |receipt| receipt.ok().map(|()| term))
    };
    let receipts = join_all(to.into_iter().map(post));
    cluster.outbox.filled.notify_one();
    receipts.await.into_iter().flatten().collect()
}

pub(crate) async fn send_bulletins(cluster: Arc<Cluster>) {
    loop {
        cluster.outbox.filled.notified().await;
        let waiting = std::mem::take(&mut *cluster.outbox.waiting.lock());
        let mut pause = Duration::ZERO;
        for (term, items) in waiting {
            if let Some(peer) = cluster.roster.peer(term) {
                cluster.tasks.spawn(Runtime::Requests, deliver(cluster.clone(), peer, items));
                pause += PAUSE_PER_BULLETIN;
            }
        }
        cluster.tasks.sleep(pause).await;
    }
}

async fn deliver(cluster: Arc<Cluster>, to: Arc<Peer>, items: Vec<Item>) {
    let bulletin = Message::Bulletin(items.iter().map(|it| it.news.clone()).collect());
    let delivery = unless(to.over.cancelled(), ask::<()>(&cluster, &to.member, None, &bulletin));
    if cluster.tasks.within(DELIVERY_LIMIT, delivery).await == Some(Some(Ok(()))) {
        items.into_iter().for_each(|item| _ = item.delivered.send(()));
    }
}

/// One piece of a bulletin. `None` if it is garbled, or of a later build.
pub(crate) fn read_item(news: &Bytes) -> Option<Message> {
    decode(news).filter(|it| !matches!(it, Message::Bulletin(_) | Message::Spread { .. }))
}

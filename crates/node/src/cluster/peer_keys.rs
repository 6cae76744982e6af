//! Which processes are the fleet's nodes: those that have written their public key to its bucket.
//!
//! Whoever can read the bucket has the fleet's secret, so that cannot prove a node. Each process therefore makes
//! a key pair, keeps the private half in memory, and *registers* the public half for each of its terms, before it
//! writes the term's record. The network deals only with a peer that proves a registered key. Registering takes
//! the right to write the bucket, and whoever has that can change everything anyway.
//!
//! A registration is all in an object's name, so one listing fetches a whole fleet's. Those of all members are
//! fetched ahead of need, so that a node that has lost the bucket can still reach any of its peers.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_format::{Member, TermId, keys};
use tokio::sync::{Notify, Semaphore, oneshot};

use super::Cluster;
use super::envelope::report_disowning;
use super::identity::report_stranger;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::until;
use crate::world::{BoxFuture, Condition, Instant, KeyEntry, PublicKey, Registry, Runtime};

const WHY: Purpose<'static> = Purpose::Lease;
const SURVEY_EVERY: Duration = Duration::from_secs(5);
/// The least time between two surveys, however fast the members change.
const SURVEY_GAP: Duration = Duration::from_millis(250);
/// A peer's greeting waits this long for a survey that may be under way.
const SURVEY_LIMIT: Duration = Duration::from_secs(1);
/// With more look-ups under way than this, a whole fleet is starting, and a survey will find them all.
const LOOK_UPS_APART: usize = 8;
/// However many strangers call, no more look-ups than this are under way.
const MAX_LOOK_UPS: usize = 512;
/// A registration that is forgotten costs one look-up.
const MAX_REGISTERED: usize = 8192;
/// A stranger keeps calling, and is logged no more often than this.
const REPORT_EVERY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct PeerKeys {
    /// Unset on a network that needs no keys.
    own: OnceLock<OwnKeys>,
    known: Mutex<Known>,
    changed: Notify,
    /// A peer has not found this node's registration.
    disowned: Notify,
}

struct OwnKeys {
    shared: [u8; 32],
    public: PublicKey,
}

#[derive(Default)]
struct Known {
    own_entry: Option<Entry>,
    /// The name of each registration that has been seen in the bucket.
    registered: BTreeMap<TermId, String>,
    stranger_reported: Option<Instant>,
}

/// A [`KeyEntry`], taken apart.
#[derive(Clone, Copy)]
struct Entry {
    term: TermId,
    started_ms: u64,
}

impl From<KeyEntry> for Entry {
    fn from(entry: KeyEntry) -> Self {
        let both = u128::from_be_bytes(entry);
        Self { term: TermId((both >> 64) as u64), started_ms: both as u64 }
    }
}

impl From<Entry> for KeyEntry {
    fn from(Entry { term, started_ms }: Entry) -> Self {
        (u128::from(term.0) << 64 | u128::from(started_ms)).to_be_bytes()
    }
}

impl OwnKeys {
    /// The name depends on the secret, so that replacing the secret voids every registration.
    fn registration(&self, entry: Entry, key: &PublicKey) -> String {
        keys::peer_key(
            entry.term,
            entry.started_ms,
            &blake3::keyed_hash(&self.shared, key).to_hex(),
        )
    }
}

impl PeerKeys {
    /// Until then, every peer refuses this node just as an address does where nothing listens.
    pub(super) async fn until_registered(&self) {
        if self.own.get().is_some() {
            until(&self.changed, || self.known.lock().own_entry).await;
        }
    }

    fn is_known(&self, term: TermId, name: &str) -> bool {
        self.known.lock().registered.get(&term).is_some_and(|known| known == name)
    }

    fn learn(&self, names: impl IntoIterator<Item = String>) {
        let registered = &mut self.known.lock().registered;
        if registered.len() >= MAX_REGISTERED {
            registered.clear();
        }
        registered
            .extend(names.into_iter().filter_map(|it| Some((keys::term_of_peer_key(&it)?, it))));
        self.changed.notify_waiters();
    }
}

/// Gives the network its keys. `shared` is the one that all the fleet's nodes have.
pub(crate) fn secure_network(cluster: &Arc<Cluster>, shared: [u8; 32]) {
    let look_ups = Arc::new(Semaphore::new(MAX_LOOK_UPS));
    let registry = InBucket { cluster: Arc::downgrade(cluster), look_ups };
    if let Some(public) = cluster.network.set_registry(Arc::new(registry)) {
        cluster.peer_keys.own.get_or_init(|| OwnKeys { shared, public });
        cluster.tasks.spawn(Runtime::Log, keep_surveying(cluster.clone()));
        cluster.tasks.spawn(Runtime::Log, stay_registered(cluster.clone()));
    }
    cluster.network.set_key(&shared);
}

/// It must end before the term's record is written, or a peer that finds the term could not reach its holder.
pub(super) async fn register(cluster: &Cluster, &Member { term, started_ms, .. }: &Member) {
    let Some(own) = cluster.peer_keys.own.get() else { return };
    let entry = Entry { term, started_ms };
    let name = own.registration(entry, &own.public);
    cluster.store.write(WHY, &name, Bytes::new(), Condition::Absent).await;
    cluster.peer_keys.known.lock().own_entry = Some(entry);
    cluster.peer_keys.learn([name]);
}

/// Writes this node's registration again if something has removed it. Its peers remember it, but a node that
/// starts later would refuse this one.
async fn stay_registered(cluster: Arc<Cluster>) {
    let Cluster { tasks, store, peer_keys, .. } = &*cluster;
    loop {
        tasks.sleep(SURVEY_GAP).await;
        tasks.within(SURVEY_EVERY, peer_keys.disowned.notified()).await;
        let own_entry = peer_keys.known.lock().own_entry;
        let Some((own, entry)) = peer_keys.own.get().zip(own_entry) else { continue };
        let name = own.registration(entry, &own.public);
        if store.get(WHY, &name, None).await.is_none() {
            tracing::warn!(key = name, "this node's registration is missing, and is written again");
            store.write(WHY, &name, Bytes::new(), Condition::Absent).await;
        }
    }
}

/// The open terms whose registration this node has not seen.
fn unexplained(cluster: &Cluster) -> Vec<TermId> {
    let open = cluster.roster.open_terms().into_iter().map(|peer| peer.member.term);
    let known = cluster.peer_keys.known.lock();
    open.filter(|term| !known.registered.contains_key(term)).collect()
}

/// Fetches the members' registrations. Once it has them all, it
/// makes no request.
async fn keep_surveying(cluster: Arc<Cluster>) {
    let (Cluster { tasks, store, roster, peer_keys, .. }, mut seen) = (&*cluster, Vec::new());
    loop {
        let has_new = || unexplained(&cluster).iter().any(|it| !seen.contains(it)).then_some(());
        if tasks.within(SURVEY_EVERY, until(&roster.changed, has_new)).await.is_some() {
            seen = unexplained(&cluster);
            peer_keys.learn(store.list_page(WHY, keys::PEERS, None).await);
        }
        for term in unexplained(&cluster) {
            fetch_registration(&cluster, term).await;
        }
        tasks.sleep(SURVEY_GAP).await;
    }
}

/// For a member whose registration was not on the first page of the listing.
async fn fetch_registration(Cluster { store, peer_keys, roster, .. }: &Cluster, term: TermId) {
    if let Some(peer) = roster.peer(term) {
        let prefix = keys::peer_keys(term, peer.member.started_ms);
        peer_keys.learn(store.list_page(WHY, &prefix, None).await);
    }
}

async fn look_up(cluster: Arc<Cluster>, term: TermId, name: String, is_one_of_many: bool) -> bool {
    let Cluster { tasks, store, peer_keys, .. } = &*cluster;
    let surveyed = until(&peer_keys.changed, || peer_keys.is_known(term, &name).then_some(()));
    if is_one_of_many && tasks.within(SURVEY_LIMIT, surveyed).await.is_some() {
        return true;
    }
    if store.get(WHY, &name, None).await.is_some() {
        peer_keys.learn([name.clone()]);
        return true;
    }
    let reported = &mut peer_keys.known.lock().stranger_reported;
    if reported.is_none_or(|at| tasks.now() - at >= REPORT_EVERY) {
        *reported = Some(tasks.now());
        report_stranger(&cluster, term);
    }
    false
}

/// The cluster holds the network, which holds this.
#[derive(Clone)]
struct InBucket {
    cluster: Weak<Cluster>,
    look_ups: Arc<Semaphore>,
}

impl InBucket {
    /// A look-up goes on after its greeting has timed out, so that the peer's next attempt finds it done.
    async fn detached(&self, look_up: impl Future<Output = bool> + Send + 'static) -> Option<bool> {
        let turn = self.look_ups.clone().try_acquire_owned().ok()?;
        let (tell, told) = oneshot::channel();
        self.cluster.upgrade()?.tasks.spawn(Runtime::Log, async move {
            _ = tell.send(look_up.await);
            drop(turn);
        });
        told.await.ok()
    }
}

impl Registry for InBucket {
    fn own_entry(&self) -> Option<KeyEntry> {
        self.cluster.upgrade()?.peer_keys.known.lock().own_entry.map(Into::into)
    }

    fn has(&self, entry: KeyEntry, key: PublicKey) -> BoxFuture<'static, Option<bool>> {
        let (this, entry) = (self.clone(), Entry::from(entry));
        Box::pin(async move {
            let cluster = this.cluster.upgrade()?;
            let name = cluster.peer_keys.own.get()?.registration(entry, &key);
            if cluster.peer_keys.is_known(entry.term, &name) {
                return Some(true);
            }
            let is_one_of_many = MAX_LOOK_UPS - this.look_ups.available_permits() > LOOK_UPS_APART;
            this.detached(look_up(cluster, entry.term, name, is_one_of_many)).await
        })
    }

    fn note_disowned_by(&self, entry: KeyEntry) {
        if let Some(cluster) = self.cluster.upgrade() {
            cluster.peer_keys.disowned.notify_one();
            report_disowning(&cluster, Entry::from(entry).term);
        }
    }
}

//! Getting ready to inherit from a term that is still open.
//!
//! A silent node is sealed a second or two after it is first missed, and one that drains can choose its
//! moment. Its successors use that time for the reads that their claims would otherwise begin with: their
//! pieces of its packs, and then the records and layers of its databases, the busiest first.
//!
//! **Safety rests on none of it.** Packs and layers never change, and a claim reads only those that the
//! records name. A record that is kept saves a read, and the claim is conditional on its version. If the
//! term turns out to be well, all of it expires.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{join, join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use roost_format::{DatabaseName, DatabaseRecord, PackRef, TermId, keys};
use roost_protocol::scheduler::Account;

use super::{Service, Term};
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::catalogue::look_up_since;
use crate::storage::record::hold_against;
use crate::storage::warm::Wanted;
use crate::tenants::memory::Charges;
use crate::wal::recovery::Reading;
use crate::wal::replay_memory::ReplayMemory;
use crate::world::{Instant, Runtime};

/// Enough to use a node's share of the bucket's reads, and few enough to be out of the way when the claims begin.
const DATABASES_AT_ONCE: usize = 64;
/// A database with this many commits for each pack would miss pages from the moment that it moved.
const BUSY_COMMITS_PER_PACK: u64 = 30;
/// Their pages are fetched however narrow the route is.
const MOST_BUSY: usize = 4;
/// A seal should have begun by then.
const EXPECTED_WITHIN: Duration = Duration::from_secs(6);
const RECORDS_KEPT: Duration = Duration::from_secs(20);
/// A node that keeps pausing has its log read no more often than this.
const ALARMS_APART: Duration = Duration::from_secs(60);

/// For a term that is about to resign, and serves meanwhile. Returns once its successors are ready.
pub(crate) async fn warn_successors(term: &Term) {
    let (cluster, packs) = (&term.service.cluster, term.wal.lease.published().0.packs);
    term.is_leaving.store(true, Ordering::Relaxed);
    let mut peers = cluster.roster.open_terms();
    peers.retain(|peer| peer.member.term != term.id && peer.is_reachable() && !packs.is_empty());
    let message = Message::Ending { term: term.id, packs };
    let warn = async |peer: &Arc<Peer>| {
        let answer = ask::<()>(cluster, &peer.member, peer.route().relay.as_deref(), &message);
        unless(peer.over.cancelled(), answer).await;
    };
    join_all(peers.iter().map(&warn)).await;
}

/// Returns once this node is ready. The word of `ending`'s own holder `is_certain`.
pub(crate) async fn handle_ending(
    service: &Service,
    ending: TermId,
    packs: Vec<PackRef>,
    is_certain: bool,
) {
    let Some(ending) = service.cluster.roster.peer(ending) else { return };
    ending.is_leaving.fetch_or(is_certain, Ordering::Relaxed);
    // On a slow bucket no node has a fresh read lease, and that is when reading ahead saves the most.
    let is_fit =
        |term: &Arc<Term>| service.is_serving() || is_certain && !term.admission.is_closed();
    let Some(term) = service.term().filter(is_fit) else { return };
    if term.id == ending.member.term
        || term.is_leaving.load(Ordering::Relaxed)
        || !is_certain && !is_new_alarm(&term, ending.member.term)
    {
        return;
    }
    let (done, ended) = oneshot::channel::<()>();
    term.tasks.clone().spawn(Runtime::Requests, async move {
        let began = term.tasks.now();
        let successor =
            Successor { term: &term, ending: &ending, packs: &packs, is_certain, began };
        let get_ready = term.tasks.within(RECORDS_KEPT, successor.get_ready()).map(|_| drop(done));
        join(get_ready, term.tasks.within(RECORDS_KEPT, successor.read_later_packs())).await;
    });
    let _ = ended.await;
}

fn is_new_alarm(term: &Term, suspect: TermId) -> bool {
    let (now, mut alarms) = (term.tasks.now(), term.alarms.lock());
    alarms.retain(|_, at| now - *at < ALARMS_APART);
    let is_new = !alarms.contains_key(&suspect);
    alarms.entry(suspect).or_insert(now);
    is_new
}

struct Successor<'a> {
    term: &'a Term,
    ending: &'a Peer,
    packs: &'a [PackRef],
    is_certain: bool,
    began: Instant,
}

impl Successor<'_> {
    async fn get_ready(&self) {
        let Term { tasks, service, .. } = self.term;
        let expected_by = tasks.now() + EXPECTED_WITHIN;
        let busy_from = BUSY_COMMITS_PER_PACK * self.packs.len() as u64;
        // Once the seal has begun, clients know best what is wanted. Reads that are under way are finished.
        let goes_on = || {
            !self.ending.over.is_cancelled()
                && tasks.now() < expected_by
                && !service.memory.is_short()
        };
        stream::iter(self.busiest_first().await.into_iter().enumerate())
            .take_while(|_| ready(goes_on()))
            .for_each_concurrent(DATABASES_AT_ONCE, |(rank, (name, commits))| {
                self.read_ahead(name, rank < MOST_BUSY && commits >= busy_from)
            })
            .await;
    }

    /// The databases that would come here, each with its number of commits in the packs.
    async fn busiest_first(&self) -> Vec<(DatabaseName, u64)> {
        let Service { backend, store, .. } = &*self.term.service;
        let index = |pack| backend.recovery_logs.index(store, Purpose::InTurn, pack);
        let mut commits = BTreeMap::<DatabaseName, u64>::new();
        let comes_here = self.comes_here();
        for index in join_all(self.packs.iter().map(index)).await.into_iter().flatten() {
            for run in index.runs().filter(|run| comes_here(&run.name)) {
                let count = commits.entry(run.name.clone()).or_default();
                *count =
                    count.saturating_add(run.last.0.saturating_sub(run.first.0)).saturating_add(1);
            }
            self.term.tasks.yield_now().await;
        }
        let mut databases = Vec::from_iter(commits);
        databases.sort_by_key(|&(_, commits)| Reverse(commits));
        databases
    }

    fn comes_here(&self) -> impl Fn(&DatabaseName) -> bool {
        let view = self.term.service.cluster.roster.view();
        move |name| {
            let successor = view.successor(name, self.ending.member.term);
            successor.is_some_and(|it| view.peers[it].member.term == self.term.id)
        }
    }

    /// Reads this node's pieces of the packs that the term or its sealer has added. It never ends.
    async fn read_later_packs(&self) {
        let (Service { backend, cluster, .. }, ending) =
            (&*self.term.service, self.ending.member.term);
        let published = async {
            self.ending.over.cancelled().await;
            let mut packs = cluster.roster.record(ending).map_or(Vec::new(), |it| it.packs.clone());
            packs.retain(|pack| !self.packs.contains(pack));
            join_all(Vec::from_iter(packs.into_iter().map(|pack| self.read_pieces(pack)))).await;
        };
        let last = backend
            .recovery_logs
            .read_each_foretold(&cluster.tasks, ending, |pack| self.read_pieces(pack));
        join(published, last).await;
    }

    async fn read_pieces(&self, pack: PackRef) {
        let Service { backend, store, .. } = &*self.term.service;
        let Ok(index) = backend.recovery_logs.index(store, Purpose::InTurn, &pack).await else {
            return;
        };
        let (comes_here, reads) = (self.comes_here(), FuturesUnordered::new());
        for run in index.runs().filter(|run| comes_here(&run.name)) {
            for share in index.of(&run.name) {
                let account = Account::own(&run.name);
                let memory = ReplayMemory::to_read_ahead(&backend.memory.holder(&account));
                reads.push(async move {
                    let read = async {
                        memory.add(share.place.end - share.place.start).await;
                        drop(backend.pieces.read(&account, pack.id, &share).await);
                    };
                    unless(memory.until_refused(), read).await
                });
            }
        }
        reads.count().await;
    }

    /// Whatever is wrong is left for the claim to find.
    async fn read_ahead(&self, name: DatabaseName, is_busy: bool) {
        let (Term { service, tasks, .. }, account) = (self.term, Account::own(&name));
        let Service { backend, storage, store, .. } = &**service;
        let (why, key) = (Purpose::Client(&account), keys::database(&name));
        let testimony = look_up_since(store, why, &name, self.began);
        let (found, testimony) = join(store.read(why, &key), testimony).await;
        let Ok(Some((record @ DatabaseRecord { owner, .. }, version))) = found else { return };
        let holder = service.memory.holder(&account);
        if owner != Some(self.ending.member.term)
            || hold_against(store, &testimony, &name, Some(&record)).is_err()
            || self.term.databases.has_seat(&name)
            || !holder.has_plenty()
        {
            return;
        }
        let Ok(memory) = Charges::to_wake(&holder, &record) else { return };
        let wanted =
            Wanted { account: account.clone(), outline: record.clone(), with_pages: is_busy };
        let record = Arc::new(record);
        self.term.glanced.keep(&holder, &record, &version, tasks.now() + RECORDS_KEPT);
        if !self.is_certain {
            // There is little time, so the route is kept for what every claim needs.
            storage.prefetcher.make_way(tasks.now());
        }
        let (pieces, why) = (Some(&backend.pieces), Purpose::Recovery(&account));
        let for_commits = ReplayMemory::to_read_ahead(&holder);
        let how = Reading { store, why, pieces, memory: Some(&for_commits) };
        let read = |pack| backend.recovery_logs.records(how, pack, &record);
        let commits = unless(for_commits.until_refused(), join_all(self.packs.iter().map(read)));
        let layers = storage.warm(&wanted, memory, EXPECTED_WITHIN);
        join(commits, layers).await;
    }
}

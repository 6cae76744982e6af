//! This node's picture of the fleet. Every entry is a term record as it once was, and records
//! only move forward, so the picture can be out of date but never wrong about a seal.
//!
//! A record is fenced or sealed here only if this node has seen that in the bucket. A peer's word for
//! either is kept beside the record, which then says no more than that a seal has begun.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roost_format::{
    DatabaseName, Member, PlacementRecord, SealNote, Slot, TermId, TermRecord, TermState,
};
use roost_protocol::lineage::Lineage;
use roost_protocol::padding::Padding;
use roost_protocol::peer_clock::PeerClock;
use roost_protocol::placement::Placement;
use roost_protocol::rebalance::Outlook;
use roost_protocol::sides::Stance;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::runtime::scheduler::Hall;
use crate::world::Instant;

/// Sealed terms that are remembered. A forgotten one costs a read of its record.
const SEALED_KEPT: usize = 1024;

/// Homes are remembered from before so many revisions of the placement.
const EARLIER_VIEWS: usize = 4;

/// While no more terms than this are being sealed, each is followed closely.
const FOLLOWED: usize = 4;

/// Where any peer would do, a node turns to these many that follow it on the ring. Choosing among hundreds would open
/// a new connection each time, just when the fleet is in trouble.
pub(crate) const NEIGHBOURS: usize = 24;

/// An open term.
pub(crate) struct Peer {
    pub member: Member,
    pub zone: Option<String>,
    /// Cancelled when the term is known to be over.
    pub over: CancellationToken,
    /// Something has gone wrong with it, and the watch should look.
    pub suspected: AtomicBool,
    /// By the latest probe, directly or through others.
    pub unreachable: AtomicBool,
    /// It has said that it is about to end its term.
    pub is_leaving: AtomicBool,
    pub padding: Mutex<Padding>,
    pub clock: Mutex<PeerClock>,
    pub hall: Arc<Hall>,
    /// How far its log had come at the last probe or look. The next look begins there.
    pub landed_to: Mutex<Option<Slot>>,
    /// When a message or an answer of its last arrived.
    pub heard_at: Mutex<Option<Instant>>,
    /// By its answer to the latest probe.
    pub stance: Mutex<Stance>,
    /// It has answered that this node is a stranger to it.
    foreign: AtomicBool,
    route: Mutex<Route>,
}

#[derive(Clone)]
pub(crate) struct Route {
    /// A third node that passes our messages on.
    pub relay: Option<Arc<Member>>,
    /// Cancelled when the route is replaced or the term is over, which ends the calls on it
    /// whatever their socket says.
    pub abandoned: CancellationToken,
}

impl Peer {
    fn new(record: &TermRecord) -> Self {
        let over = CancellationToken::new();
        Self {
            member: record.member.clone(),
            zone: record.zone.clone(),
            route: Mutex::new(Route { relay: None, abandoned: over.child_token() }),
            over,
            suspected: AtomicBool::new(false),
            unreachable: AtomicBool::new(false),
            is_leaving: AtomicBool::new(false),
            padding: Mutex::default(),
            clock: Mutex::default(),
            hall: Arc::default(),
            landed_to: Mutex::default(),
            heard_at: Mutex::default(),
            stance: Mutex::default(),
            foreign: AtomicBool::new(false),
        }
    }

    pub fn route(&self) -> Route {
        self.route.lock().clone()
    }

    pub fn set_relay(&self, relay: Option<Arc<Member>>) {
        let mut route = self.route.lock();
        match relay {
            // Calls that are on their way through the relay are doing well enough.
            None => route.relay = None,
            Some(relay) if route.relay.as_ref() == Some(&relay) => {}
            Some(relay) => {
                let new = Route { relay: Some(relay), abandoned: self.over.child_token() };
                std::mem::replace(&mut *route, new).abandoned.cancel();
            }
        }
    }

    /// True the first time.
    pub fn note_foreign(&self) -> bool {
        !self.foreign.swap(true, Ordering::Relaxed)
    }

    pub fn is_reachable(&self) -> bool {
        !self.unreachable.load(Ordering::Relaxed)
    }
}

/// The open terms at one moment, and the homes that follow from them.
pub(crate) struct View {
    /// One for each name, in order of name.
    pub peers: Vec<Arc<Peer>>,
    /// All of them, in order of term.
    pub ring: Vec<Arc<Peer>>,
    record: Arc<PlacementRecord>,
    placement: Placement,
}

impl View {
    fn of(open: &BTreeMap<TermId, Arc<Peer>>, record: Arc<PlacementRecord>) -> Self {
        let ring: Vec<_> = open.values().cloned().collect();
        let mut peers: Vec<_> = ring.iter().collect();
        peers.sort_by_key(|&peer| (&peer.member.name, Reverse(peer.member.started_ms)));
        peers.dedup_by_key(|&mut peer| &peer.member.name);
        let names: Vec<&str> = peers.iter().map(|peer| &*peer.member.name).collect();
        let placement = Placement::of(&names, &record);
        Self { peers: peers.into_iter().cloned().collect(), ring, record, placement }
    }

    /// Once round the ring, from after `term` to before it.
    pub fn following(&self, term: TermId) -> impl DoubleEndedIterator<Item = &Arc<Peer>> + Clone {
        let (before, after) =
            self.ring.split_at(self.ring.partition_point(|peer| peer.member.term < term));
        after.iter().chain(before).filter(move |peer| peer.member.term != term)
    }

    pub fn home(&self, name: &DatabaseName) -> Option<&Arc<Peer>> {
        self.placement.home(name).map(|index| &self.peers[index])
    }

    /// The home of a range of names, if it were not for one of the `peers`.
    pub fn home_of_range(&self, range: u16, without: Option<usize>) -> Option<&Arc<Peer>> {
        self.placement.home_of_range(range, without).map(|index| &self.peers[index])
    }

    /// Whether the database's home was chosen by load.
    pub fn is_assigned(&self, name: &DatabaseName) -> bool {
        self.placement.is_assigned(name)
    }

    /// `None` if the term is not among the peers.
    pub fn outlook(&self, term: TermId) -> Option<Outlook<'_>> {
        let us = self.peers.iter().position(|peer| peer.member.term == term)?;
        Some(Outlook { record: &self.record, placement: &self.placement, us })
    }

    /// A number for the node that would be the database's home without `term`.
    pub fn successor(&self, name: &DatabaseName, term: TermId) -> Option<usize> {
        let home = self.placement.home(name)?;
        if self.peers[home].member.term == term {
            self.placement.successor(name, home)
        } else {
            Some(home)
        }
    }
}

#[derive(Default)]
pub(crate) struct Roster {
    known: Mutex<Known>,
    /// A term has begun, or has moved on from one state to the next, or homes have been assigned.
    pub changed: Notify,
    pub suspicion_raised: Notify,
}

#[derive(Default)]
struct Known {
    records: BTreeMap<TermId, Arc<TermRecord>>,
    open: BTreeMap<TermId, Arc<Peer>>,
    /// The terms that are over, and whose seals this node has not seen finished in the bucket.
    unsealed: BTreeSet<TermId>,
    /// It has every open term that is suspected or needs a relay, so that no round of the watch walks the fleet.
    troubled: BTreeSet<TermId>,
    /// The terms for whose seals a claim has waited.
    awaited: BTreeSet<TermId>,
    /// States later than the records', which peers have reported since this node last read them.
    reported: BTreeMap<TermId, TermState>,
    /// When the sealer of a term that is being sealed was last known to be at work.
    sealers: BTreeMap<TermId, Instant>,
    placement: Arc<PlacementRecord>,
    /// Built when it is next needed, because changes come in bursts.
    view: Option<Arc<View>>,
    /// The latest first.
    earlier_views: VecDeque<Arc<View>>,
    /// The terms that are over, until a listing has lacked them. Their sweeps may be unfinished.
    over: BTreeSet<TermId>,
    /// Built when it is next needed.
    lineage: Option<Arc<Lineage>>,
}

impl Known {
    fn seal_step(&self, term: TermId) -> Option<TermState> {
        let recorded = self.records.get(&term)?.state;
        let step = self.reported.get(&term).copied().unwrap_or(recorded);
        let is_done = step == TermState::Sealed && !self.awaited.contains(&term);
        (recorded.is_being_sealed() && !is_done).then_some(step)
    }

    fn unsealed(&self) -> impl Iterator<Item = TermId> {
        self.unsealed.iter().copied()
    }
}

impl Roster {
    pub fn view(&self) -> Arc<View> {
        let known = &mut *self.known.lock();
        let build = || Arc::new(View::of(&known.open, known.placement.clone()));
        known.view.get_or_insert_with(build).clone()
    }

    pub fn lineage(&self) -> Arc<Lineage> {
        let Known { records, open, over, placement, earlier_views, lineage, .. } =
            &mut *self.known.lock();
        let build = || {
            let terms = open.keys().chain(&*over).filter_map(|term| Some(&**records.get(term)?));
            let earlier = earlier_views.iter().map(|view| &*view.record);
            let placements = Vec::from_iter([&**placement].into_iter().chain(earlier));
            Arc::new(Lineage::new(&Vec::from_iter(terms), &placements))
        };
        lineage.get_or_insert_with(build).clone()
    }

    /// Those that may not have been swept.
    pub fn terms_over(&self) -> Vec<TermId> {
        self.known.lock().over.iter().copied().collect()
    }

    pub(super) fn note_listed(&self, listed: &[TermId]) {
        let Known { over, unsealed, lineage, .. } = &mut *self.known.lock();
        let is_swept = |term: &TermId| !listed.contains(term) && !unsealed.contains(term);
        if over.extract_if(.., is_swept).count() > 0 {
            *lineage = None;
        }
    }

    /// Whether some nodes are not each other's neighbours.
    pub fn is_large(&self) -> bool {
        self.known.lock().open.len() > NEIGHBOURS + 1
    }

    pub fn placement(&self) -> Arc<PlacementRecord> {
        self.known.lock().placement.clone()
    }

    /// False if it is no later than the one that is known.
    pub fn learn_placement(&self, record: PlacementRecord) -> bool {
        let mut known = self.known.lock();
        if record.revision <= known.placement.revision {
            return false;
        }
        (known.placement, known.lineage) = (Arc::new(record), None);
        if let Some(view) = known.view.take() {
            known.earlier_views.push_front(view);
            known.earlier_views.truncate(EARLIER_VIEWS);
        }
        drop(known);
        self.changed.notify_waiters();
        true
    }

    /// The last home other than `term` that the database had before homes were assigned anew.
    pub fn home_before(&self, name: &DatabaseName, term: TermId) -> Option<TermId> {
        let views = self.known.lock().earlier_views.clone();
        let mut homes = views.iter().filter_map(|view| view.home(name));
        let home = homes.find(|home| home.member.term != term)?;
        (!home.over.is_cancelled()).then_some(home.member.term)
    }

    pub fn record(&self, term: TermId) -> Option<Arc<TermRecord>> {
        self.known.lock().records.get(&term).cloned()
    }

    pub fn peer(&self, term: TermId) -> Option<Arc<Peer>> {
        self.known.lock().open.get(&term).cloned()
    }

    pub fn note_heard(&self, term: TermId, now: Instant) {
        if let Some(peer) = self.known.lock().open.get(&term) {
            *peer.heard_at.lock() = Some(now);
        }
    }

    /// How long ago a term that is open was last heard from.
    pub fn silence_of(&self, term: TermId, now: Instant) -> Option<Duration> {
        Some(now - (*self.peer(term)?.heard_at.lock())?)
    }

    pub fn open_terms(&self) -> Vec<Arc<Peer>> {
        self.known.lock().open.values().cloned().collect()
    }

    /// By this node's own reads or by a peer's word. No claim may rest on it.
    pub fn latest_state(&self, term: TermId) -> Option<TermState> {
        let known = self.known.lock();
        known.reported.get(&term).copied().or(known.records.get(&term).map(|record| record.state))
    }

    /// In order, the terms whose seals have begun and may not be finished. A peer's word will do unless a claim waits.
    pub fn sealing_terms(&self) -> Vec<TermId> {
        let known = self.known.lock();
        known.unsealed().filter(|&term| known.seal_step(term).is_some()).collect()
    }

    /// How far the seal of one of the [`sealing_terms`](Self::sealing_terms) is said to have come.
    pub fn seal_step(&self, term: TermId) -> Option<TermState> {
        self.known.lock().seal_step(term)
    }

    pub fn is_awaited(&self, term: TermId) -> bool {
        self.known.lock().awaited.contains(&term)
    }

    pub fn has_seen_every_seal_end(&self) -> bool {
        self.known.lock().unsealed().next().is_none()
    }

    /// Whether some sealed term is not known to have been swept.
    pub fn has_a_sealed_log(&self) -> bool {
        let has_log = |it: &Arc<TermRecord>| it.state == TermState::Sealed && !it.packs.is_empty();
        self.known.lock().records.values().any(has_log)
    }

    /// The terms that are sealed only by a peer's word.
    pub fn unconfirmed_seals(&self) -> Vec<TermId> {
        let known = self.known.lock();
        let sealed = known.reported.iter().filter(|&(_, &state)| state == TermState::Sealed);
        sealed.map(|(&term, _)| term).collect()
    }

    /// The terms that are known to be over.
    pub fn seals(&self) -> Vec<(Member, SealNote)> {
        let seal =
            |record: &Arc<TermRecord>| Some((record.member.clone(), record.seal_note.clone()?));
        self.known.lock().records.values().filter_map(seal).collect()
    }

    /// Whether each step of a term's seal is worth a read at once. If every node read every step of
    /// every seal, a fleet that restarts would do little else.
    pub fn is_pressing(&self, term: TermId) -> bool {
        let known = self.known.lock();
        known.awaited.contains(&term) || known.unsealed().nth(FOLLOWED).is_none()
    }

    /// Whether a claim waits for its seal, while few others are under way.
    pub fn is_one_of_few_awaited(&self, term: TermId) -> bool {
        let known = self.known.lock();
        known.awaited.contains(&term) && known.unsealed().nth(FOLLOWED).is_none()
    }

    pub fn note_sealer(&self, term: TermId, now: Instant) {
        let known = &mut *self.known.lock();
        if known.records.get(&term).is_some_and(|record| record.state.is_being_sealed()) {
            known.sealers.insert(term, now);
        }
    }

    pub fn sealer_last_at_work(&self, term: TermId) -> Option<Instant> {
        self.known.lock().sealers.get(&term).copied()
    }

    /// True if there is a report that nobody is going to check, since the term was not awaited before.
    pub(super) fn await_seal(&self, term: TermId) -> bool {
        let known = &mut *self.known.lock();
        known.records.get(&term).is_some_and(|record| record.state != TermState::Sealed)
            && known.awaited.insert(term)
            && known.reported.contains_key(&term)
    }

    pub fn suspect(&self, peer: &Peer) {
        if !peer.suspected.swap(true, Ordering::Relaxed) {
            self.note_trouble(peer);
            self.suspicion_raised.notify_one();
        }
    }

    /// Call it once the peer is suspected, or has been given a relay.
    pub(super) fn note_trouble(&self, peer: &Peer) {
        self.known.lock().troubled.insert(peer.member.term);
    }

    /// The peers that are suspected or need a relay, once round the ring from after `term`.
    pub fn troubled(&self, term: TermId) -> Vec<Arc<Peer>> {
        let Known { troubled, open, .. } = &mut *self.known.lock();
        let is_troubled = |it: &Arc<Peer>| {
            it.suspected.load(Ordering::Relaxed) || it.route.lock().relay.is_some()
        };
        troubled.retain(|term| open.get(term).is_some_and(is_troubled));
        let terms = troubled.range(term..).chain(troubled.range(..term));
        terms.filter(|&&other| other != term).map(|other| open[other].clone()).collect()
    }

    /// For a term whose record cannot be read. Nobody can seal it, so nobody should wait for that.
    pub fn forget(&self, term: TermId) {
        let mut known = self.known.lock();
        if known.records.get(&term).is_none_or(|record| record.state == TermState::Sealed) {
            return;
        }
        known.records.remove(&term);
        known.lineage = None;
        known.unsealed.remove(&term);
        known.reported.remove(&term);
        known.awaited.remove(&term);
        known.sealers.remove(&term);
        if let Some(peer) = known.open.remove(&term) {
            peer.over.cancel();
            known.view = None;
        }
        drop(known);
        self.changed.notify_waiters();
    }

    /// Takes note of a record that this node has read or written, unless a later one is known.
    pub fn learn(&self, record: TermRecord) {
        let mut known = self.known.lock();
        // If the report was wrong, or came after the read, the watch now sees that seal through.
        known.reported.remove(&record.member.term);
        self.insert(known, record);
    }

    /// Takes note of a record that a peer has sent. True if it reports a new state that only the bucket can confirm.
    pub fn hear(&self, news: TermRecord) -> bool {
        let (term, mut known) = (news.member.term, self.known.lock());
        let recorded = known.records.get(&term).map(|record| record.state);
        let latest = recorded.max(known.reported.get(&term).copied());
        let is_unconfirmed = Some(news.state) > latest.max(Some(TermState::Sealing));
        if is_unconfirmed {
            known.reported.insert(term, news.state);
        }
        self.insert(known, TermRecord { state: news.state.min(TermState::Sealing), ..news });
        is_unconfirmed
    }

    fn insert(&self, mut known: MutexGuard<'_, Known>, record: TermRecord) {
        let term = record.member.term;
        let before = known.records.get(&term).map(|before| (before.state, before.revision));
        if before >= Some((record.state, record.revision)) {
            return;
        }
        if record.state == TermState::Open {
            let new = || Arc::new(Peer::new(&record));
            known.open.entry(term).or_insert_with(new);
        } else if let Some(peer) = known.open.remove(&term) {
            peer.over.cancel();
        }
        if record.state != TermState::Open {
            known.over.insert(term);
        }
        if record.state.is_being_sealed() {
            known.unsealed.insert(term);
        }
        if record.state == TermState::Sealed {
            known.unsealed.remove(&term);
            known.awaited.remove(&term);
            known.sealers.remove(&term);
        }
        if known.records.len() > known.open.len() + SEALED_KEPT {
            known.records.retain(|_, record| record.state != TermState::Sealed);
        }
        let was = before.map(|(state, _)| state);
        if (was == Some(TermState::Open)) != (record.state == TermState::Open) {
            known.view = None;
        }
        let moved_on = was != Some(record.state);
        known.lineage.take_if(|_| moved_on);
        // That list would be most of all news, and a sealer reads the record for itself.
        known.records.insert(term, Arc::new(TermRecord { needless: Vec::new(), ..record }));
        drop(known);
        if moved_on {
            self.changed.notify_waiters();
        }
    }
}

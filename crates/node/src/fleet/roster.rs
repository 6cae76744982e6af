//! This node's picture of the fleet. Every entry is a term record as it was once read, and records
//! only move forward, so the picture can be out of date but never wrong about a seal.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_format::{EntityName, Member, TermId, TermRecord, TermState};
use roost_protocol::placement::Placement;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

/// Sealed terms that are remembered. A forgotten one costs a read of its record.
const SEALED_KEPT: usize = 1024;

/// An open term.
pub(crate) struct Peer {
    pub member: Member,
    /// Cancelled when the term is known to be over, which ends all calls to it.
    pub over: CancellationToken,
}

/// The open terms at one moment.
pub(crate) struct View {
    /// One for each name, in order of name.
    pub peers: Vec<Arc<Peer>>,
    placement: Placement,
}

impl View {
    fn of(open: &BTreeMap<TermId, Arc<Peer>>) -> Self {
        let mut peers: Vec<_> = open.values().cloned().collect();
        peers.sort_by_key(|peer| (peer.member.name.clone(), u64::MAX - peer.member.started_ms));
        peers.dedup_by(|a, b| a.member.name == b.member.name);
        let names: Vec<&str> = peers.iter().map(|peer| &*peer.member.name).collect();
        Self { placement: Placement::new(&names), peers }
    }

    pub fn home(&self, name: &EntityName) -> Option<&Arc<Peer>> {
        self.placement.home(name).map(|index| &self.peers[index])
    }
}

#[derive(Default)]
pub(crate) struct Roster {
    known: Mutex<Known>,
    pub changed: Notify,
}

#[derive(Default)]
struct Known {
    records: BTreeMap<TermId, Arc<TermRecord>>,
    open: BTreeMap<TermId, Arc<Peer>>,
    /// Built when it is next needed, because changes come in bursts.
    view: Option<Arc<View>>,
}

impl Roster {
    pub fn view(&self) -> Arc<View> {
        let known = &mut *self.known.lock();
        known.view.get_or_insert_with(|| Arc::new(View::of(&known.open))).clone()
    }

    pub fn record(&self, term: TermId) -> Option<Arc<TermRecord>> {
        self.known.lock().records.get(&term).cloned()
    }

    pub fn peer(&self, term: TermId) -> Option<Arc<Peer>> {
        self.known.lock().open.get(&term).cloned()
    }

    pub fn open_terms(&self) -> Vec<Arc<Peer>> {
        self.known.lock().open.values().cloned().collect()
    }

    /// Takes note of a record, unless a later one is known. Returns the later of the two.
    pub fn learn(&self, record: TermRecord) -> Arc<TermRecord> {
        let term = record.member.term;
        let mut known = self.known.lock();
        if let Some(later) = known.records.get(&term).filter(|r| r.revision >= record.revision) {
            return later.clone();
        }
        if record.state != TermState::Open {
            if let Some(peer) = known.open.remove(&term) {
                peer.over.cancel();
                known.view = None;
            }
        } else if let Entry::Vacant(vacant) = known.open.entry(term) {
            let peer = Peer { member: record.member.clone(), over: CancellationToken::new() };
            vacant.insert(Arc::new(peer));
            known.view = None;
        }
        if known.records.len() > known.open.len() + SEALED_KEPT {
            known.records.retain(|_, record| record.state != TermState::Sealed);
        }
        let record = Arc::new(record);
        known.records.insert(term, record.clone());
        drop(known);
        self.changed.notify_waiters();
        record
    }
}

//! The other nodes: who they are and how to reach them.

pub(crate) mod admin;
pub(crate) mod agenda;
mod carrier;
pub(crate) mod dialling;
pub(crate) mod envelope;
mod former;
pub(crate) mod founding;
pub(crate) mod identity;
pub(crate) mod indexing;
pub(crate) mod joining;
pub(crate) mod keepers;
pub(crate) mod membership;
pub(crate) mod messages;
pub(crate) mod news;
pub(crate) mod peer_keys;
pub(crate) mod placeholders;
pub(crate) mod placement;
pub(crate) mod probe;
mod reminders;
pub(crate) mod roster;
pub(crate) mod unlisted;
pub(crate) mod upgrade;
pub(crate) mod vouching;
pub(crate) mod witness;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{
    ArchiveId, Damage, Format, SettingsRecord, TermId, TermRecord, Timestamp, keys,
};
use roost_protocol::retention::Retention;
use roost_protocol::sides::{Demand, Stance};
use roost_protocol::strain::{self, AnswerTimes};
use tokio::sync::watch;

use self::dialling::Outbound;
use self::former::FormerTerms;
use self::identity::Identities;
use self::news::Outbox;
use self::peer_keys::PeerKeys;
use self::roster::{NEIGHBOURS, Peer, Roster};
use self::unlisted::KnownSealed;
use self::vouching::Vouching;
use crate::config::Config;
use crate::request::Damaged;
use crate::runtime::metrics::Metrics;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::Storage;
use crate::storage::store::Store;
use crate::world::{Network, Runtime, Version};

/// This node's view of its fleet, and its means of reaching the others.
pub(crate) struct Cluster {
    pub config: Arc<Config>,
    pub tasks: Tasks,
    pub metrics: Arc<Metrics>,
    pub store: Arc<Store>,
    pub network: Arc<dyn Network>,
    pub roster: Roster,
    pub identities: Identities,
    pub outbound: Outbound,
    pub demand: Mutex<Demand>,
    pub has_stated_a_side: AtomicBool,
    /// They are set before the node has a term.
    pub settings: watch::Sender<SettingsRecord>,
    pub peer_keys: PeerKeys,
    answer_times: Mutex<AnswerTimes>,
    format: Mutex<Format>,
    /// When the last read of `fleet` for a wake was sent. It is locked during that read.
    format_read: tokio::sync::Mutex<Option<crate::world::Instant>>,
    known_sealed: KnownSealed,
    outbox: Outbox,
    former: FormerTerms,
    vouching: Vouching,
    /// When the last read of `fleet` that has been answered was sent.
    format_as_of: Mutex<crate::world::Instant>,
    indexing: indexing::Indexing,
    reminders: reminders::Reminders,
    pub agenda: agenda::Watches,
}

impl Cluster {
    pub fn new(config: Arc<Config>, storage: &Storage, network: Arc<dyn Network>) -> Arc<Self> {
        let cluster = Arc::new(Self {
            config,
            tasks: storage.tasks.clone(),
            metrics: storage.metrics.clone(),
            store: storage.store.clone(),
            network,
            roster: Roster::default(),
            identities: Identities::default(),
            outbound: Outbound::default(),
            demand: Mutex::default(),
            has_stated_a_side: AtomicBool::new(false),
            settings: watch::Sender::default(),
            peer_keys: PeerKeys::default(),
            answer_times: Mutex::default(),
            format: Mutex::new(Format::EARLIEST_SERVED),
            format_read: Default::default(),
            known_sealed: KnownSealed::default(),
            outbox: Outbox::default(),
            former: FormerTerms::default(),
            vouching: Vouching::default(),
            format_as_of: Mutex::default(),
            indexing: Default::default(),
            reminders: Default::default(),
            agenda: Default::default(),
        });
        cluster.store.set_witness(witness::peers_of(&cluster));
        cluster.store.set_carrier(carrier::peers_of(&cluster));
        cluster
    }

    /// The latest format that `fleet` has been seen to bear. It may have been [upgraded](upgrade) since.
    pub fn format(&self) -> Format {
        *self.format.lock()
    }

    pub fn learn_format(&self, seen: Format) {
        self.store.catalogue.note_format(seen);
        let mut format = self.format.lock();
        *format = seen.max(*format);
    }

    pub fn retain(&self) -> Retention {
        Retention(self.settings.borrow().retain)
    }

    /// History that ended up to this time may expire, once the store has shown this `date`.
    pub fn horizon(&self, date: Timestamp) -> Timestamp {
        self.retain().horizon(date)
    }

    /// Whether an archive has expired, once the store has shown this `date`.
    pub fn has_expired(&self, archive: &ArchiveId, date: Timestamp) -> bool {
        self.retain().has_expired(archive, date)
    }

    /// Reads a term's record into the roster.
    pub async fn read_term(&self, term: TermId) -> Option<(TermRecord, Version)> {
        let key = keys::term(term);
        let damaged = match self.store.read::<TermRecord>(Purpose::Lease, &key).await {
            Ok(Some((record, version))) if record.member.term == term => {
                self.roster.learn(record.clone());
                return Some((record, version));
            }
            Ok(Some(_)) => Damaged::at(&key)(Damage::Misplaced),
            // A term's record is written before anything names the term, and is never deleted.
            Ok(None) => Damaged::at(&key)(Damage::Missing),
            Err(damaged) => damaged,
        };
        self.store.report_damage(&damaged, "a term's record cannot be read");
        self.roster.forget(term);
        None
    }

    /// The holder of a term, if it is open as far as we know.
    pub async fn peer(self: &Arc<Self>, term: TermId) -> Option<Arc<Peer>> {
        if self.roster.record(term).is_none() {
            Box::pin(self.read_term(term)).await;
        }
        let peer = self.roster.peer(term);
        if peer.is_none() {
            self.follow_seal(term);
        }
        peer
    }

    /// The nearest other nodes that are not known to be unreachable.
    pub fn neighbours(&self) -> Vec<Arc<Peer>> {
        let (view, us) = (self.roster.view(), self.identities.own().unwrap_or(TermId(0)));
        let others = view.following(us).filter(|peer| peer.member.address != self.config.address);
        others.filter(|peer| peer.is_reachable()).take(NEIGHBOURS).cloned().collect()
    }

    pub fn stance(&self) -> Stance {
        let has_stated_a_side = self.has_stated_a_side.load(Ordering::Relaxed);
        Stance::new(*self.demand.lock(), has_stated_a_side, self.tasks.now())
    }

    /// How long peers have lately taken to answer a ping. It counts as zero in a small fleet, where one or two
    /// sick peers could be most of those that are asked.
    pub fn usual_answer(&self) -> Duration {
        if !self.roster.is_large() {
            return Duration::ZERO;
        }
        self.answer_times.lock().usual(self.tasks.now())
    }

    /// See [`strain::stretch`].
    pub fn stretch(&self) -> u32 {
        strain::stretch(self.usual_answer())
    }

    /// From now on each step of the term's seal is read from the bucket as soon as it is heard of.
    pub fn follow_seal(self: &Arc<Self>, term: TermId) {
        if self.roster.await_seal(term) {
            let reader = self.clone();
            self.tasks.spawn(Runtime::Log, async move { drop(reader.read_term(term).await) });
        }
    }
}

//! One life of a node's log. Everything that depends on holding it hangs off a [`Term`] and goes with it.

mod cells;
mod compactor;
mod garbage;
mod gate;
mod lease;
mod overflow;
mod shipper;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use parking_lot::Mutex;
use roost_format::{LogRecord, Member, Stored, TermId, TermRecord, keys};
use roost_protocol::custody::Serials;
use roost_protocol::intake::MAX_INLINE_BYTES;
use roost_protocol::suspicion::Reason;

pub(crate) use self::compactor::write_pack;
use self::garbage::Series;
pub(crate) use self::gate::Gate;
use self::lease::Lease;
use self::overflow::Overflows;
pub(crate) use self::shipper::ReadLeaseNeeded;
use self::shipper::Shipper;
use crate::admission::Admission;
use crate::database::{self, GarbageCollector, Table};
use crate::node::Shared;
use crate::store::{Purpose, Written};
use crate::takeover::{self, Leads};
use crate::tasks::Tasks;
use crate::world::{Condition, Instant, Runtime, Version};

/// How long a term that resigns waits for the requests that it has admitted.
const DRAIN: Duration = Duration::from_millis(600);

pub(crate) struct Term {
    pub id: TermId,
    pub began: Instant,
    pub node: Arc<Shared>,
    pub tasks: Tasks,
    pub lease: Lease,
    pub log: Shipper,
    pub admission: Admission,
    pub databases: Table,
    pub garbage_collector: GarbageCollector,
    pub serials: Mutex<Serials>,
    /// As of the latest renewal.
    packs: Mutex<Series>,
    overflows: Overflows,
}

/// A term whose record is written, and that is not yet among the members. It gives a node that
/// wants to join a name which its peers can look up.
pub(crate) struct Reserved {
    record: TermRecord,
    version: Version,
}

impl Reserved {
    pub async fn new(node: &Shared) -> Self {
        loop {
            let member = Member {
                term: TermId(node.tasks.random()),
                name: node.config.name.clone(),
                address: node.config.address.clone(),
                started_ms: node.tasks.wall_clock().as_millis() as u64,
            };
            let record = TermRecord::open(member, node.config.ring);
            let key = keys::term(record.member.term);
            let written =
                node.store.write(Purpose::Lease, &key, record.encode(), Condition::Absent);
            if let Written::Won(version) = written.await {
                node.identities.adopt(record.member.term);
                return Self { record, version };
            }
        }
    }

    pub fn member(&self) -> &Member {
        &self.record.member
    }
}

impl Term {
    pub async fn begin(node: &Arc<Shared>, Reserved { record, version }: Reserved) -> Arc<Self> {
        let id = record.member.term;
        let tasks = node.tasks.subgroup();
        let term = Arc::new(Self {
            id,
            began: tasks.now(),
            node: node.clone(),
            lease: Lease::new(&record, version),
            log: Shipper::new(&record, tasks.clone(), node.config.lease),
            admission: Admission::default(),
            databases: Table::default(),
            garbage_collector: GarbageCollector::default(),
            serials: Mutex::default(),
            packs: Mutex::default(),
            overflows: Overflows::new(id),
            tasks,
        });
        // A peer that finds it listed may ping at once, and would take any other answer for a death.
        node.set_term(Some(term.clone()));
        // Listed before it writes anything else, so that whatever it leaves is swept one day.
        mark_member(node, id).await;
        node.roster.learn(record);
        term.tasks.spawn(Runtime::Log, lease::keep(term.clone()));
        term.tasks.spawn(Runtime::Log, shipper::ship(term.clone()));
        term.tasks.spawn(Runtime::Log, takeover::watch(term.clone()));
        term.tasks.spawn(Runtime::Background, compactor::compact(term.clone()));
        term.tasks.spawn(Runtime::Background, term.clone().collect_garbage());
        term.tasks.spawn(Runtime::Background, database::maintain(term.clone()));
        term.tasks.spawn(Runtime::Background, database::collect_layers(term.clone()));
        term
    }

    /// Puts a commit in the log, and opens `gate` when it is durable.
    pub fn append(self: &Arc<Self>, commit: LogRecord, gate: Arc<Gate>) {
        if commit.stored_bytes() <= MAX_INLINE_BYTES {
            return self.log.append(commit, gate);
        }
        let (pointer, objects) = self.overflows.split(&commit, &gate);
        self.log.append(pointer.clone(), gate);
        let term = self.clone();
        self.tasks.spawn(Runtime::Requests, async move {
            if term.overflows.upload(&term.node.store, objects).await {
                term.log.handle_uploaded(&pointer);
            } else {
                term.resign_in_background("an overflow object's key was taken");
            }
        });
    }

    async fn collect_garbage(self: Arc<Self>) {
        let (store, tasks, id) = (&self.node.store, &self.tasks, self.id);
        let pack = |number| keys::pack(compactor::own_pack(id, number));
        let overflow = |number| keys::overflow_object(id, number);
        join(
            garbage::collect(store, tasks, keys::packs(id), pack, || self.packs.lock().clone()),
            garbage::collect(store, tasks, keys::overflow(id), overflow, || {
                self.overflows.series()
            }),
        )
        .await;
    }

    /// Stops admitting, lets the log drain, and seals the term just as a peer would.
    pub async fn resign(&self, reason: Reason) {
        self.tasks.within(DRAIN, self.admission.close()).await;
        self.log.renounce();
        self.tasks.end();
        let mut leads = Leads { has_renounced: true, ..Leads::default() };
        // A term that the bucket has contradicted does not trust its memory.
        if reason == Reason::Draining {
            let (mut record, version) = self.lease.published();
            let (look, remembered) = self.log.recall(record.watermark);
            // What is remembered leaves out the commits that were checkpointed since the last renewal.
            self.serials.lock().publish_in(&mut record);
            (leads.record, leads.look, leads.remembered) =
                (Some((record, version)), Some(look), remembered);
        }
        takeover::seal(&self.node, self.id, reason, leads).await;
    }

    /// For when the bucket contradicts what this term knows. Its successors start from the bucket alone.
    pub fn resign_in_background(self: &Arc<Self>, why: &str) {
        tracing::warn!(term = %self.id, why, "giving up this term, which has probably been sealed");
        let term = self.clone();
        self.node.tasks.spawn(Runtime::Log, async move { term.resign(Reason::Contradicted).await });
    }
}

pub(crate) async fn mark_member(node: &Shared, term: TermId) {
    node.store.write(Purpose::Lease, &keys::member(term), Bytes::new(), Condition::Absent).await;
}

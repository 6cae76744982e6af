//! One life of a node. Everything that depends on holding a lease hangs off a [`Term`] and goes with it.

mod lease;

use std::sync::Arc;

use bytes::Bytes;
use roost_format::{Member, Stored, TermId, TermRecord, TermState, keys};

use self::lease::Lease;
use crate::entity::Table;
use crate::fleet::watch;
use crate::node::Shared;
use crate::store::Written;
use crate::tasks::Tasks;
use crate::world::{Condition, Lane};

pub(crate) struct Term {
    pub id: TermId,
    pub node: Arc<Shared>,
    pub tasks: Tasks,
    pub lease: Lease,
    pub entities: Table,
}

impl Term {
    pub async fn begin(node: &Arc<Shared>) -> Arc<Self> {
        let (record, version) = loop {
            let member = Member {
                term: TermId(node.tasks.random()),
                name: node.config.name.clone(),
                address: node.config.address.clone(),
                started_ms: node.tasks.wall_clock().as_millis() as u64,
            };
            let key = keys::term(member.term);
            let record = TermRecord { member, revision: 0, state: TermState::Open };
            let written = node.store.write(Lane::Log, &key, record.encode(), Condition::Absent);
            if let Written::Won(version) = written.await {
                break (record, version);
            }
        };
        let id = record.member.term;
        node.store.write(Lane::Log, &keys::member(id), Bytes::new(), Condition::Absent).await;
        node.roster.learn(record.clone());

        let tasks = node.tasks.subgroup();
        let lease = Lease::new(tasks.clone(), node.config.lease);
        let term =
            Arc::new(Self { id, node: node.clone(), tasks, lease, entities: Table::default() });
        let keeper = term.clone();
        term.tasks.spawn(Lane::Log, async move {
            keeper.lease.keep(&keeper.node.store, record, version).await;
            keeper.tasks.end();
        });
        term.tasks.spawn(Lane::Log, watch::watch_leases(term.clone()));
        term.tasks.spawn(Lane::Background, crate::entity::keep_house(term.clone()));
        term
    }

    /// Stops answering and seals the term, so that nobody has to wait out its lease.
    pub async fn resign(&self) {
        self.tasks.end();
        self.lease.give_up();
        while let Some((record, version)) = self.node.read_term(self.id).await {
            if record.state == TermState::Sealed {
                return;
            }
            watch::seal(&self.node, &record, version).await;
        }
    }
}

//! A client that follows the feed of changes through any node, and must in the end have seen every database's last.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::index::Names;
use roost_format::{DatabaseName, TxId};
use roost_node::{Account, Changes, ChangesQuery, Cursor, Failure, Node};

use crate::check::require;
use crate::world::Machine;
use crate::{Fleet, Unanswered};

/// A node may be frozen with the request inside.
const PATIENCE: Duration = Duration::from_secs(15);
/// What a dead node had not entered waits for its sweep, and one that is cut short begins again after two minutes.
const SHOWN_WITHIN: Duration = Duration::from_secs(400);

pub struct Follower {
    fleet: Arc<Fleet>,
    /// `None` until it has a cursor. Then what had changed by that time, and all that it has been shown.
    seen: Mutex<Option<BTreeMap<DatabaseName, TxId>>>,
}

impl Follower {
    pub fn new(fleet: &Arc<Fleet>) -> Arc<Self> {
        Arc::new(Self { fleet: fleet.clone(), seen: Mutex::default() })
    }

    pub async fn run(self: Arc<Self>) {
        let (sim, mut cursor) = (&self.fleet.sim, None);
        let (limit, pause_s) = (sim.dice().pick(&[1, 3, 1000]), sim.dice().pick(&[0.1, 1.0, 20.0]));
        loop {
            let via = sim.dice().pick(&self.fleet.machines());
            let wait = Duration::from_secs(sim.dice().pick(&[0, 5]));
            let query =
                ChangesQuery { names: Names::default(), cursor: cursor.clone(), limit, wait };
            // Most machines may be dead.
            let mut has_more = self.fleet.node(via).is_none();
            match sim.within(PATIENCE, self.fleet.changes(via, query)).await {
                Some(Ok(page)) => {
                    (has_more, cursor) = (page.changes.len() == limit, Some(self.note(page)))
                }
                Some(Err(Unanswered::Failed(Failure::BadRequest { code, message }))) => {
                    sim.uphold(
                        "a follower keeps its cursor",
                        require(code == "UPGRADE_NEEDED", || message),
                    );
                }
                _ => {}
            }
            sim.sleep(sim.dice().seconds(0.01..if has_more { 0.1 } else { pause_s })).await;
        }
    }

    fn note(&self, Changes { changes, cursor }: Changes) -> Cursor {
        let mut seen = self.seen.lock();
        let seen = seen.get_or_insert_with(|| self.fleet.audit.changed().into_iter().collect());
        for (name, change) in changes {
            self.fleet.sim.reach("follower: was shown a change");
            self.fleet.audit.handle_description(&name, change.txid);
            let last = seen.entry(name).or_default();
            *last = change.txid.max(*last);
        }
        cursor
    }

    pub async fn must_catch_up(&self) {
        let (sim, changed) = (&self.fleet.sim, self.fleet.audit.changed());
        let missed = || {
            let seen = self.seen.lock();
            let is_missed = |(name, txid): &&(DatabaseName, TxId)| {
                seen.as_ref().is_none_or(|seen| seen.get(name) < Some(txid))
            };
            changed.iter().find(is_missed)
        };
        sim.eventually(SHOWN_WITHIN, || missed().is_none()).await;
        sim.uphold(
            "the feed misses no change",
            require(missed().is_none(), || format!("{:?}", missed())),
        );
    }
}

impl Fleet {
    pub async fn changes(&self, via: Machine, query: ChangesQuery) -> Result<Changes, Unanswered> {
        let account = Account::own(&DatabaseName::internal("follower"));
        self.call(via, async move |node: Node| node.changes(&account, query).await).await
    }
}

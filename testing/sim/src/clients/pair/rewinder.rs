//! A client that goes back to its database's earlier states: it restores, exports and forks them, by
//! transaction and by time. It alone changes that database, one request at a time, so it knows every
//! state that the database has had, and when each may expire.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use roost_format::{DatabaseName, Point, Timestamp, TxId};
use roost_node::{Failure, Retention};
use serde_json::Value;

use super::deed::{Deed, Errand, Told};
use super::items;
use crate::check::require;
use crate::clients::sql::Reply;
use crate::{Fleet, Sim};

const AS_IT_WAS: &str = "an earlier state is as its client saw it";
const KEPT: &str = "every state of the retention is kept";

pub struct Rewinder {
    fleet: Arc<Fleet>,
    largest_bytes: f64,
    retain: Duration,
    states: Mutex<Vec<State>>,
}

#[derive(Clone, Debug)]
struct State {
    txid: TxId,
    /// Its stamp, if the client has asked while it was the newest.
    at: Option<Timestamp>,
    items: Vec<u64>,
    /// It was the newest state at least until then.
    until: Duration,
    /// Otherwise it was made before the upgrade, or a deletion has been sent since.
    is_promised: bool,
    is_deleted: bool,
}

impl Rewinder {
    pub fn new(fleet: &Arc<Fleet>, Retention(retain): Retention) -> Arc<Self> {
        Arc::new(Self {
            fleet: fleet.clone(),
            largest_bytes: fleet.sim.dice().pick(&[2e3, 6e4, 2e5, 2e5]),
            retain,
            states: Mutex::default(),
        })
    }

    /// Begins nothing after `end`.
    pub async fn run(self: Arc<Self>, end: Duration) {
        let sim = self.sim();
        while sim.now() < end {
            join(self.change(), self.look_back()).await;
            sim.sleep(sim.dice().seconds(0.05..8.0).min(end.saturating_sub(sim.now()))).await;
        }
    }

    pub async fn read_back(&self) {
        for _ in 0..4 {
            self.look_back().await;
        }
        self.append().await;
    }

    async fn change(&self) {
        match self.sim().dice().among(0..20) {
            0 => self.delete().await,
            1 => self.import().await,
            2..7 => self.restore().await,
            _ => self.append().await,
        }
    }

    async fn append(&self) {
        let (id, bytes) =
            (self.sim().new_id(), self.sim().dice().magnitude(100.0..self.largest_bytes));
        let (mut expected, is_promised) = self.end_newest();
        expected.push(id);
        let told = self.send(source(), Deed::Sql(items::append(id, bytes as usize))).await;
        let Some(Told { body, txid: Some(txid), .. }) = self.granted(told) else { return };
        let reply = Reply::parse(&body);
        if reply.error.as_ref().is_none_or(|(code, _)| code != "SQLITE_BUSY") {
            self.compare(Ok(items::parse(&reply.texts.concat())), &expected);
            self.begin(Some(txid), expected, is_promised).await;
        }
    }

    /// That it has the right effect shows in the next append, and in exports of its own transaction.
    async fn restore(&self) {
        let Some((chosen, point)) = self.choose() else { return };
        let (_, is_promised) = self.end_newest();
        let errand = self.errand(source(), Deed::Restore(point));
        let told = errand.hear(&self.fleet).await;
        let Some((items, Told { txid, .. })) = self.reached("restore", chosen, told) else {
            return;
        };
        self.begin(txid, items, is_promised).await;
        if self.sim().dice().chance(0.3) {
            self.append().await;
            let again = errand.hear(&self.fleet).await.map(|told| told.txid);
            let finding = require(again == Ok(txid), || format!("{txid:?}, {again:?}"));
            self.sim().uphold("a repeated key gets its first reply", finding);
        }
    }

    async fn import(&self) {
        let (ids, (_, is_promised)) =
            ([self.sim().new_id(), self.sim().new_id()], self.end_newest());
        let file = items::file(self.sim().dice(), &ids, self.largest_bytes as usize);
        let told =
            self.send(source(), Deed::Import(file.expect("stock SQLite works").into())).await;
        self.granted(told);
        self.begin(None, ids.into(), is_promised).await;
    }

    async fn delete(&self) {
        self.states.lock().iter_mut().for_each(|state| state.is_promised = false);
        let _ = self.send(source(), Deed::Delete).await;
        self.states.lock().iter_mut().for_each(|state| state.is_deleted = true);
    }

    async fn look_back(&self) {
        self.sim().sleep(self.sim().dice().seconds(0.001..1.0)).await;
        let Some((chosen, point)) = self.choose() else { return };
        let (items, file) = if self.sim().dice().chance(0.7) {
            let told = self.send(source(), Deed::ExportAt(point)).await;
            let Some(reached) = self.reached("export", chosen, told) else { return };
            reached
        } else {
            let _ = self.send(branch(), Deed::Delete).await;
            let told = self.send(source(), Deed::ForkAt(point, branch())).await;
            let Some((items, _)) = self.reached("fork", chosen, told) else { return };
            let Some(file) = self.granted(self.send(branch(), Deed::Export).await) else { return };
            (items, file)
        };
        self.compare(items::of_file(&file.body), &items);
    }

    /// A state's rank and whether it is deleted by now, and a way to name it. Recent ones are likelier.
    fn choose(&self) -> Option<((usize, bool), Point)> {
        let (states, dice) = (self.states.lock(), self.sim().dice());
        let rank = states.len().saturating_sub(dice.magnitude(1.5..20.0) as usize);
        let state = states.get(rank).filter(|state| state.txid > TxId(0))?;
        let point =
            state.at.filter(|_| dice.chance(0.5)).map_or(Point::TxId(state.txid), Point::At);
        Some(((rank, state.is_deleted), point))
    }

    /// For just before a change is sent. Returns the items until then, and whether the next state is promised.
    fn end_newest(&self) -> (Vec<u64>, bool) {
        let exists = self.fleet.audit.record(&source()).is_some();
        let mut states = self.states.lock();
        let newest = states.last_mut().filter(|state| !state.is_deleted);
        let items = newest.map(|state| {
            state.until = self.sim().now();
            state.items.clone()
        });
        (items.unwrap_or_default(), exists)
    }

    /// Notes a new state. If its `txid` is not known, it is asked for.
    async fn begin(&self, txid: Option<TxId>, items: Vec<u64>, is_promised: bool) {
        let extent = self.send(source(), Deed::History).await.map(|told| told.body);
        let extent: Value = serde_json::from_slice(&extent.unwrap_or_default()).unwrap_or_default();
        let newest = extent["newest"]["txid"].as_u64().map(TxId);
        // That answer is no strict read, so a stopped clock could make it stale.
        let replaced = self.fleet.audit.record(&source()).map(|record| record.replaced);
        let txid = txid.or(newest.filter(|_| newest >= replaced));
        let at = extent["newest"]["at"].as_str().filter(|_| newest == txid);
        self.states.lock().push(State {
            txid: txid.unwrap_or_default(),
            at: at.filter(|_| is_promised).map(|at| at.parse().expect("it is as in RFC 3339")),
            items,
            until: Duration::MAX,
            is_promised,
            is_deleted: false,
        });
    }

    /// Judges the answer to a request for a state. Returns that state's items, unless it was refused.
    fn reached(
        &self,
        what: &str,
        (rank, was_deleted): (usize, bool),
        told: Result<Told, String>,
    ) -> Option<(Vec<u64>, Told)> {
        let (sim, state) = (self.sim(), self.states.lock()[rank].clone());
        let outcome = told.as_ref().err().map_or("answered", String::as_str);
        sim.reach(&format!("rewinder: {what}: {outcome}"));
        let evidence = || format!("{what} of {state:?}: {outcome}");
        match outcome {
            "answered" => {
                sim.uphold("a deletion takes the history", require(!was_deleted, evidence))
            }
            Failure::HISTORY_EXPIRED => {
                let is_due = state.until.saturating_add(self.retain) <= sim.now();
                sim.uphold(KEPT, require(is_due || !state.is_promised, evidence));
            }
            Failure::NO_SUCH_DATABASE => sim.uphold(KEPT, require(!state.is_promised, evidence)),
            // From a node that has yet to notice the upgrade.
            Failure::NO_HISTORY => {}
            _ => sim.uphold("good requests succeed", Err(evidence())),
        }
        Some((state.items, told.ok()?))
    }

    fn granted(&self, told: Result<Told, String>) -> Option<Told> {
        self.sim().uphold("good requests succeed", told.as_ref().map(drop).map_err(String::clone));
        told.ok()
    }

    fn compare(&self, found: Result<Vec<u64>, String>, expected: &[u64]) {
        let is_same = found.as_deref() == Ok(expected);
        self.sim().uphold(AS_IT_WAS, require(is_same, || format!("{found:?} for {expected:?}")));
    }

    async fn send(&self, name: DatabaseName, deed: Deed) -> Result<Told, String> {
        self.errand(name, deed).hear(&self.fleet).await
    }

    fn errand(&self, name: DatabaseName, deed: Deed) -> Errand {
        Errand { name, deed, key: format!("key-{}", self.sim().new_id()), strict: true }
    }

    fn sim(&self) -> &Sim {
        &self.fleet.sim
    }
}

fn source() -> DatabaseName {
    "rewound".parse().expect("a valid name")
}

fn branch() -> DatabaseName {
    "branch".parse().expect("a valid name")
}

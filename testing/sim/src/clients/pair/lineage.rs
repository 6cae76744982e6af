//! A client that forks three databases into each other, and deletes and rewrites the links of such
//! chains. It sends one request at a time, so it knows what each database holds.
//!
//! A fork is undecided for one round trip, in which no review of its pin would come by chance. So the
//! client sometimes has the bucket hold the child's swap up.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use roost_format::{DatabaseName, PinUse, keys};
use roost_node::Failure;

use super::deed::{Answer, Deed, Errand};
use super::items;
use crate::check::require;
use crate::clients::sql::Reply;
use crate::world::BucketFault;
use crate::{Fleet, Sim};

const COUNT: usize = 3;
/// Twice this is too much for a record, so a database has a layer to lend.
const ITEM_BYTES: usize = 90_000;

pub struct Lineage {
    fleet: Arc<Fleet>,
    /// The items of each database. One that has none does not exist.
    items: Mutex<[Vec<u64>; COUNT]>,
}

impl Lineage {
    pub fn new(fleet: &Arc<Fleet>) -> Arc<Self> {
        Arc::new(Self { fleet: fleet.clone(), items: Mutex::default() })
    }

    /// Begins nothing after `end`, and holds nothing up beyond it.
    pub async fn run(self: Arc<Self>, end: Duration) {
        let (sim, dice) = (self.sim(), self.sim().dice());
        let mut youngest = 0;
        while sim.now() < end {
            let other = (youngest + dice.among(1..COUNT)) % COUNT;
            match dice.among(0..10) {
                _ if self.items_of(youngest).is_empty() => self.import(youngest).await,
                0 => self.import(other).await,
                1 | 2 => self.delete(other).await,
                3 => self.append(dice.among(0..COUNT)).await,
                4 => self.compare(dice.among(0..COUNT)).await,
                _ => self.fork(std::mem::replace(&mut youngest, other), other, end).await,
            }
            sim.sleep(dice.seconds(0.2..10.0).min(end.saturating_sub(sim.now()))).await;
        }
    }

    pub async fn read_back(&self) {
        for database in 0..COUNT {
            self.compare(database).await;
        }
    }

    async fn import(&self, database: usize) {
        let id = self.sim().new_id();
        let file = items::file(self.sim().dice(), &[id], ITEM_BYTES).expect("stock SQLite works");
        let answer = self.send(database, Deed::Import(file.into())).await;
        self.note(database, answer.map(|_| vec![id]));
    }

    async fn delete(&self, database: usize) {
        let answer = self.send(database, Deed::Delete).await;
        let refusal = answer.err().filter(|code| code != Failure::NO_SUCH_DATABASE);
        self.note(database, refusal.map_or(Ok(Vec::new()), Err));
    }

    async fn append(&self, database: usize) {
        let id = self.sim().new_id();
        let answer = self.send(database, Deed::Sql(items::append(id, ITEM_BYTES))).await;
        let added = answer.map(|reply| Reply::parse(&reply).error.is_none().then_some(id));
        self.note(
            database,
            added.map(|it| self.items_of(database).into_iter().chain(it).collect()),
        );
    }

    async fn fork(&self, parent: usize, child: usize, end: Duration) {
        let Fleet { sim, audit, bucket, .. } = &*self.fleet;
        self.delete(child).await;
        let is_undecided = || {
            let records = audit.record(&name(parent)).zip(audit.record(&name(child)));
            records.is_some_and(|(parent, child)| {
                parent
                    .pins()
                    .any(|it| it.child == child.name && child.use_of(&it) == PinUse::Undecided)
            })
        };
        let hold_up = async {
            if sim.dice().chance(0.3) && sim.eventually(Duration::from_secs(2), is_undecided).await
            {
                let _stall = bucket.inject(None, BucketFault::StallWritesUnder(record_key(child)));
                sim.sleep(sim.dice().seconds(10.0..50.0).min(end.saturating_sub(sim.now()))).await;
            }
        };
        let (answer, ()) = join(self.send(parent, Deed::Fork { to: name(child) }), hold_up).await;
        sim.reach("lineage: a fork");
        self.note(child, answer.map(|_| self.items_of(parent)));
    }

    async fn compare(&self, database: usize) {
        let found = match self.send(database, Deed::Export).await {
            Err(code) if code == Failure::NO_SUCH_DATABASE => Ok(Vec::new()),
            file => file.and_then(|file| items::of_file(&file)),
        };
        let expected = Ok(self.items_of(database));
        let finding = require(found == expected, || format!("{found:?} for {expected:?}"));
        self.sim().uphold("a fork outlives its ancestors", finding);
    }

    fn note(&self, database: usize, items: Result<Vec<u64>, String>) {
        let noted = items.map(|items| self.items.lock()[database] = items);
        self.sim().uphold("good requests succeed", noted);
    }

    fn items_of(&self, database: usize) -> Vec<u64> {
        self.items.lock()[database].clone()
    }

    async fn send(&self, database: usize, deed: Deed) -> Answer {
        let key = format!("key-{}", self.sim().new_id());
        Errand { name: name(database), deed, key, strict: true }.insist(&self.fleet).await
    }

    fn sim(&self) -> &Sim {
        &self.fleet.sim
    }
}

fn name(database: usize) -> DatabaseName {
    format!("kin{database}").parse().expect("a valid name")
}

fn record_key(database: usize) -> &'static str {
    static KEYS: LazyLock<[String; COUNT]> =
        LazyLock::new(|| std::array::from_fn(|database| keys::database(&name(database))));
    &KEYS[database]
}

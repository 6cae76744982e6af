//! A database with a log and a base, and clients of it. Time is tokio's, which tests pause.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use roost_engine::{
    BadRequest, Caller, Database, Engine, Environment, ExecuteError, Executed, Limits, PageReader,
    PageSource, Request, SourceError,
};
use roost_format::{Account, Changes, DatabaseName, Epoch, Page, PageNo, TxId};
use roost_hrana::Endpoint;
use roost_memory::{Holder, Ledger};
pub use roost_oracle::outcome;
use serde_json::{Value, json};
use tokio::time::Instant;

pub const FETCH_TIME: Duration = Duration::from_millis(100);

thread_local! {
    static RUNS_OFFLOADED: Cell<usize> = const { Cell::new(0) };
    static DRAW_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How often this test's requests would have been given a thread of their own.
pub fn offloaded_runs() -> usize {
    RUNS_OFFLOADED.get()
}

/// Runs the slice at once, on this thread.
pub fn offload(slice: Box<dyn FnOnce() + Send>) {
    RUNS_OFFLOADED.set(RUNS_OFFLOADED.get() + 1);
    slice();
}

/// Each random number that this test's SQL draws from now on takes so long, with no tick meanwhile.
pub fn slow_down_draws(time: Duration) {
    DRAW_TIME.set(time);
}

pub struct TestEnvironment {
    origin: Instant,
    draws: AtomicU64,
}

impl Environment for TestEnvironment {
    fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    fn stopwatch(&self) -> Duration {
        self.now() + DRAW_TIME.get() * self.draws.load(Relaxed) as u32
    }

    fn wall_clock(&self) -> Duration {
        Duration::from_secs(1_000_000_000) + self.now()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        tokio::task::yield_now().boxed()
    }

    fn random(&self) -> u64 {
        (self.draws.fetch_add(1, Relaxed) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Access {
    #[default]
    Cached,
    /// Every read is a fetch, which takes [`FETCH_TIME`].
    Slow,
    /// The same, but a page that has been fetched stays.
    SlowOnce,
    /// Every read is a fetch, which only yields.
    Yielding,
    Failing,
}

#[derive(Default)]
pub struct Base {
    pub pages: BTreeMap<PageNo, Page>,
    pub access: Mutex<Access>,
    pub fetched: Mutex<Vec<PageNo>>,
}

impl Base {
    pub fn set(&self, access: Access) {
        *self.access.lock().unwrap() = access;
    }
}

impl PageSource for Base {
    fn cached(&self, page: PageNo) -> Option<Page> {
        (*self.access.lock().unwrap() == Access::Cached
            || self.fetched.lock().unwrap().contains(&page))
        .then(|| self.pages[&page].clone())
    }

    fn reader(self: Arc<Self>) -> Box<dyn PageReader> {
        Box::new(BaseReader(self))
    }
}

struct BaseReader(Arc<Base>);

impl PageReader for BaseReader {
    fn fetch(&mut self, page: PageNo) -> BoxFuture<'_, Result<Page, SourceError>> {
        let access = *self.0.access.lock().unwrap();
        Box::pin(async move {
            match access {
                Access::Failing => return Err(SourceError::Unavailable("cut off".to_owned())),
                Access::Slow | Access::SlowOnce => tokio::time::sleep(FETCH_TIME).await,
                Access::Cached | Access::Yielding => tokio::task::yield_now().await,
            }
            self.0.fetched.lock().unwrap().extend((access == Access::SlowOnce).then_some(page));
            Ok(self.0.pages[&page].clone())
        })
    }
}

pub struct TestDatabase {
    pub engine: Engine,
    pub opened: Database,
    /// Pays for the requests that are made from now on.
    holder: Mutex<Holder>,
    name: DatabaseName,
    epoch: Epoch,
    replaced: TxId,
    base: Mutex<Arc<Base>>,
    /// The commits since the base.
    pub log: Mutex<Vec<(TxId, Changes)>>,
    keys: AtomicU64,
}

pub fn name() -> DatabaseName {
    "database".parse().unwrap()
}

/// With more memory than any test needs.
pub fn holder(name: &DatabaseName) -> Holder {
    Ledger::new(1 << 40).holder(&Account::own(name))
}

impl TestDatabase {
    /// From now on its requests are charged to a ledger of this size, which is returned.
    pub fn limit_memory(&self, bytes: usize) -> Arc<Ledger> {
        let ledger = Ledger::new(bytes);
        *self.holder.lock().unwrap() = ledger.holder(&Account::own(&self.name));
        ledger
    }

    /// From now on its requests are this tenant's.
    pub fn serve(&self, tenant: &str) {
        let account = Account { tenant: tenant.parse().unwrap(), database: self.name.clone() };
        *self.holder.lock().unwrap() = Ledger::new(1 << 40).holder(&account);
    }

    pub fn new() -> Arc<Self> {
        Self::with_limits(Limits::default())
    }

    pub fn with_limits(limits: Limits) -> Arc<Self> {
        let env = TestEnvironment { origin: Instant::now(), draws: AtomicU64::new(0) };
        Self::open(
            Engine::new(Arc::new(env), "n0", [7; 32], 7, limits),
            name(),
            Epoch(1),
            [TxId(0); 2],
            Arc::default(),
        )
    }

    /// With a table `t(x)` that holds the row 1.
    pub async fn with_table() -> Arc<Self> {
        let db = Self::new();
        db.client().all_ok(&["CREATE TABLE t(x UNIQUE)", "INSERT INTO t VALUES (1)"]).await;
        db
    }

    /// Another database, still empty, on the same node.
    pub fn neighbour(&self, name: &str) -> Arc<Self> {
        Self::open(
            self.engine.clone(),
            name.parse().unwrap(),
            Epoch(1),
            [TxId(0); 2],
            Arc::default(),
        )
    }

    /// The same, with the pages of a SQLite file, which nothing checks.
    pub fn neighbour_from(&self, name: &str, file: &[u8]) -> Arc<Self> {
        let pages = (1..).map(PageNo).zip(file.as_chunks().0.iter().map(Page::new)).collect();
        let base = Arc::new(Base { pages, ..Base::default() });
        Self::open(self.engine.clone(), name.parse().unwrap(), Epoch(1), [TxId(0); 2], base)
    }

    fn open(
        engine: Engine,
        name: DatabaseName,
        epoch: Epoch,
        [txid, replaced]: [TxId; 2],
        base: Arc<Base>,
    ) -> Arc<Self> {
        let opened =
            engine.open(name.clone(), epoch, txid, replaced, base.pages.len() as u32, base.clone());
        let (base, log, keys) = (Mutex::new(base), Mutex::default(), AtomicU64::new(0));
        let holder = Mutex::new(holder(&name));
        Arc::new(Self { engine, opened, holder, name, epoch, replaced, base, log, keys })
    }

    pub fn client(self: &Arc<Self>) -> Client {
        Client { db: self.clone(), baton: Value::Null, caller: Caller::ANY_WRITER }
    }

    /// A stream whose token may only read.
    pub fn reader(self: &Arc<Self>) -> Client {
        Client { caller: Caller { read_only: true, ..Caller::ANY_WRITER }, ..self.client() }
    }

    pub fn base(&self) -> Arc<Base> {
        self.base.lock().unwrap().clone()
    }

    /// Every page, as a successor would rebuild them: the log is replayed with no page of the base.
    pub fn recover(&self) -> BTreeMap<PageNo, Page> {
        let mut pages = self.base().pages.clone();
        let (mut changed, mut page_count) = (BTreeMap::new(), pages.len() as u32);
        for (_, changes) in self.log.lock().unwrap().iter() {
            page_count = changes.apply(&mut changed).unwrap();
        }
        pages.extend(changed);
        pages.retain(|number, _| number.0 <= page_count);
        assert_eq!(pages.len() as u32, page_count, "every page exists");
        pages
    }

    /// Makes a new base from a cut.
    pub fn checkpoint(&self) {
        let cut = self.opened.cut();
        let mut pages = self.base().pages.clone();
        pages.extend(cut.pages.into_iter().map(|(number, _, page)| (number, page)));
        pages.retain(|number, _| number.0 <= cut.page_count);
        let base = Arc::new(Base { pages, ..Base::default() });
        base.set(*self.base().access.lock().unwrap());
        self.log.lock().unwrap().retain(|(txid, _)| *txid > cut.txid);
        self.opened.rebase(cut.txid, base.clone());
        *self.base.lock().unwrap() = base;
    }

    pub fn fail_over(&self) -> Arc<Self> {
        self.move_to(self.engine.clone())
    }

    /// To a node with other limits.
    pub fn fail_over_to(&self, limits: Limits) -> Arc<Self> {
        self.move_to(Self::with_limits(limits).engine.clone())
    }

    fn move_to(&self, engine: Engine) -> Arc<Self> {
        self.opened.close();
        let base = Arc::new(Base { pages: self.recover(), ..Base::default() });
        Self::open(
            engine,
            self.name.clone(),
            self.epoch.next(),
            [self.opened.txid(), self.replaced],
            base,
        )
    }

    /// As a fork of `source` would.
    pub fn replace_with(&self, source: &Self) -> Arc<Self> {
        self.opened.close();
        let base = Arc::new(Base { pages: source.recover(), ..Base::default() });
        let txid = self.opened.txid().next();
        Self::open(self.engine.clone(), self.name.clone(), self.epoch.next(), [txid; 2], base)
    }

    pub fn parse(&self, endpoint: Endpoint, body: &Value) -> Request {
        let (holder, body) = (self.holder.lock().unwrap(), Bytes::from(body.to_string()));
        self.engine.parse(&holder, Caller::ANY_WRITER, endpoint, &body).unwrap()
    }

    pub fn new_key(&self) -> u128 {
        self.keys.fetch_add(1, Relaxed).into()
    }

    pub fn publish(&self, executed: Executed) -> Bytes {
        if let Some(write) = executed.write {
            write.publish(|txid, changes| self.log.lock().unwrap().push((txid, changes))).unwrap();
        }
        executed.reply
    }
}

/// One stream.
#[derive(Clone)]
pub struct Client {
    pub db: Arc<TestDatabase>,
    pub baton: Value,
    caller: Caller,
}

pub fn execute(sql: &str) -> Value {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

pub fn describe(sql: &str) -> Value {
    json!({"type": "describe", "sql": sql})
}

impl Client {
    pub fn request(&self, requests: &[Value]) -> Request {
        self.parse(&json!({"baton": self.baton, "requests": requests})).unwrap()
    }

    pub fn parse(&self, body: &Value) -> Result<Request, BadRequest> {
        let TestDatabase { engine, holder, .. } = &*self.db;
        let body = body.to_string().into();
        engine.parse(&holder.lock().unwrap(), self.caller, Endpoint::PipelineV3, &body)
    }

    /// Neither publishes nor takes the new baton.
    pub async fn attempt(&self, sql: &[&str], key: u128) -> Result<Executed, ExecuteError> {
        let request = self.request(&Vec::from_iter(sql.iter().map(|sql| execute(sql))));
        self.db.opened.execute(&request, key, &offload).await
    }

    /// Publishes, takes the new baton, and returns the results.
    pub fn accept(&mut self, executed: Executed) -> Vec<Value> {
        let reply = String::from_utf8(self.db.publish(executed).into()).unwrap();
        // That is how infinity is written, and serde_json refuses it.
        let reply: Value =
            serde_json::from_str(&reply.replace(":1e999", ":1e99").replace(":-1e999", ":-1e99"))
                .unwrap();
        self.baton = reply["baton"].clone();
        reply["results"].as_array().unwrap().clone()
    }

    pub async fn send(&mut self, requests: &[Value]) -> Vec<Value> {
        let executed =
            self.db.opened.execute(&self.request(requests), self.db.new_key(), &offload).await;
        self.accept(executed.unwrap())
    }

    /// One request; each statement's outcome is in the form of [`outcome`].
    pub async fn all(&mut self, sql: &[&str]) -> Vec<String> {
        let executed = self.attempt(sql, self.db.new_key()).await.unwrap();
        self.accept(executed).iter().map(outcome).collect()
    }

    pub async fn all_ok(&mut self, sql: &[&str]) {
        let executed = self.attempt(sql, self.db.new_key()).await.unwrap();
        for (sql, result) in sql.iter().zip(self.accept(executed)) {
            assert_eq!(result["type"], "ok", "{sql}: {result}");
        }
    }

    /// The message with which the statement fails.
    pub async fn error_of(&mut self, sql: &str) -> String {
        let result = self.send(&[execute(sql)]).await.remove(0);
        result["error"]["message"].as_str().unwrap_or_else(|| panic!("{sql}: {result}")).to_owned()
    }

    pub async fn sql(&mut self, sql: &str) -> String {
        self.all(&[sql]).await.remove(0)
    }
}

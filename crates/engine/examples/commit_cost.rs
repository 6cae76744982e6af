//! Measures what a small commit costs the engine: time, memory and bytes of log.
//!
//!     cargo run --release -p roost-engine --example commit_cost -- time DATABASES
//!     cargo run --release -p roost-engine --example commit_cost -- bytes

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, pending, ready};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_engine::{Caller, Database, Engine, Environment, Limits, PageReader, PageSource};
use roost_format::{Account, Changes, ChangesBuilder, Epoch, PAGE_BYTES, Page, PageNo, TxId};
use roost_hrana::Endpoint;
use roost_memory::{Holder, Ledger};
use serde_json::{Value, json};

#[global_allocator]
static ALLOCATOR: roost_engine::Recycler = roost_engine::Recycler;

const SEEDED_ROWS: usize = 2000;
const BODY_BYTES: usize = 400;

struct Host(Instant);

impl Environment for Host {
    fn now(&self) -> Duration {
        self.0.elapsed()
    }

    fn wall_clock(&self) -> Duration {
        self.now()
    }

    fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
        pending().boxed()
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        ready(()).boxed()
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}

#[derive(Default)]
struct Base(BTreeMap<PageNo, Page>);

impl PageSource for Base {
    fn cached(&self, page: PageNo) -> Option<Page> {
        self.0.get(&page).cloned()
    }

    fn reader(self: Arc<Self>) -> Box<dyn PageReader> {
        unreachable!("every page is cached")
    }
}

struct Bench {
    engine: Engine,
    holder: Holder,
    rng: StdRng,
    base: Arc<Base>,
}

impl Bench {
    fn seeded() -> Self {
        let engine =
            Engine::new(Arc::new(Host(Instant::now())), "n0", [0; 32], 0, Limits::default());
        let (name, rng) = ("bench".parse().unwrap(), StdRng::seed_from_u64(0));
        let holder = Ledger::new(1 << 40).holder(&Account::own(&name));
        let mut bench = Self { engine, holder, rng, base: Arc::default() };
        let db = bench.open();
        let schema = "CREATE TABLE event(id INTEGER PRIMARY KEY, kind INTEGER, body TEXT);
            CREATE INDEX event_kind ON event(kind);
            CREATE TABLE state(id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO state VALUES (1, 0)";
        bench.run(&db, &pipeline(json!({"type": "sequence", "sql": schema})));
        for _ in 0..SEEDED_ROWS {
            let append = bench.append();
            bench.run(&db, &append);
        }
        let pages = db.cut().pages.into_iter().map(|(number, _, page)| (number, page));
        bench.base = Arc::new(Base(pages.collect()));
        bench
    }

    fn open(&self) -> Database {
        let page_count = self.base.0.len() as u32;
        self.engine.open(
            self.holder.account().database.clone(),
            Epoch(1),
            TxId(0),
            TxId(0),
            page_count,
            self.base.clone(),
        )
    }

    fn run(&self, db: &Database, body: &Bytes) -> Option<Changes> {
        let request = self
            .engine
            .parse(&self.holder, Caller::ANY_WRITER, Endpoint::PipelineV3, body)
            .unwrap();
        let executed = db
            .execute(&request, 0, &|slice: Box<dyn FnOnce() + Send>| slice())
            .now_or_never()
            .expect("nothing waits")
            .unwrap();
        let mut logged = None;
        black_box(executed).write?.publish(|_, changes| logged = Some(changes)).unwrap();
        logged
    }

    fn append(&mut self) -> Bytes {
        let kind = json!({"type": "integer", "value": self.rng.random_range(0..8).to_string()});
        let args = json!([kind, self.text()]);
        transaction(json!({"sql": "INSERT INTO event(kind, body) VALUES (?, ?)", "args": args}))
    }

    fn update(&mut self) -> Bytes {
        let id = self.rng.random_range(1..=SEEDED_ROWS).to_string();
        let args = json!([self.text(), {"type": "integer", "value": id}]);
        transaction(json!({"sql": "UPDATE event SET body = ? WHERE id = ?", "args": args}))
    }

    fn recent(&mut self) -> Bytes {
        let sql = "SELECT * FROM event ORDER BY id DESC LIMIT 20";
        pipeline(json!({"type": "execute", "stmt": {"sql": sql}}))
    }

    /// Like JSON, with a few keys and random values.
    fn text(&mut self) -> Value {
        let keys = ["role", "tool_call_id", "content", "created_at", "finish_reason", "tokens"];
        let mut text = String::new();
        while text.len() < BODY_BYTES {
            let key = keys[self.rng.random_range(0..keys.len())];
            text += &format!(r#""{key}":"{:x}","#, self.rng.random::<u32>());
        }
        json!({"type": "text", "value": text[..BODY_BYTES]})
    }
}

fn pipeline(request: Value) -> Bytes {
    json!({"baton": null, "requests": [request, {"type": "close"}]}).to_string().into()
}

/// As the JavaScript client sends one.
fn transaction(stmt: Value) -> Bytes {
    let after = |step| json!({"type": "ok", "step": step});
    let steps = json!([
        {"stmt": {"sql": "BEGIN IMMEDIATE"}},
        {"stmt": stmt, "condition": after(0)},
        {"stmt": {"sql": "UPDATE state SET n = n + 1 WHERE id = 1 RETURNING n"}, "condition": after(1)},
        {"stmt": {"sql": "COMMIT"}, "condition": after(2)},
        {"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "not", "cond": after(3)}},
    ]);
    pipeline(json!({"type": "batch", "batch": {"steps": steps}}))
}

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

fn time(bench: &mut Bench, databases: usize) {
    let dbs = Vec::from_iter((0..databases).map(|_| bench.open()));
    let (append, recent) = (bench.append(), bench.recent());
    let (began, before_kib) = (Instant::now(), resident_kib());
    for db in &dbs {
        bench.run(db, &append);
        bench.run(db, &recent);
    }
    let first_us = began.elapsed().as_secs_f64() * 1e6 / databases as f64;
    let each_kib = (resident_kib() - before_kib) / databases as f64;
    let page_kib = dbs[0].cut().pages.len() * PAGE_BYTES / 1024;
    println!(
        "first write and read: {first_us:.0} us, {each_kib:.0} KiB ({page_kib} of it changed pages)"
    );

    type Make = fn(&mut Bench) -> Bytes;
    let kinds: [(&str, Make); 3] =
        [("append", Bench::append), ("update", Bench::update), ("recent", Bench::recent)];
    for (label, make) in kinds {
        let bodies = Vec::from_iter((0..64).map(|_| make(bench)));
        let mut rounds_us = [0.0; 7].map(|_| {
            let (began, requests) = (Instant::now(), 20_000);
            for body in bodies.iter().cycle().take(requests) {
                let db = &dbs[bench.rng.random_range(0..databases)];
                bench.run(db, body);
            }
            began.elapsed().as_secs_f64() * 1e6 / requests as f64
        });
        rounds_us.sort_by(f64::total_cmp);
        let [least, _, _, median, _, _, most] = rounds_us;
        println!("{label}: {median:.1} us a request ({least:.1} to {most:.1})");
    }
}

/// Encodes the same commits in each way. A page is whole if it is not among those logged since the cut.
fn bytes(bench: &mut Bench, label: &str, make: fn(&mut Bench) -> Bytes) {
    const COMMITS: usize = 5000;
    let (db, mut pages) = (bench.open(), bench.base.0.clone());
    let commits = Vec::from_iter((0..COMMITS).map(|_| {
        db.cut();
        let (body, mut changed) = (make(bench), BTreeMap::new());
        let page_count = bench.run(&db, &body).unwrap().apply(&mut changed).unwrap();
        let versions = changed.into_iter().map(|(number, new)| {
            let old = pages.insert(number, new.clone()).unwrap_or_else(|| Page::new(&[0; _]));
            (number, old, new)
        });
        (page_count, Vec::from_iter(versions))
    }));

    let mut zstd = zstd::bulk::Compressor::new(1).unwrap();
    for cut_every in [Some(1), Some(10), Some(100), None] {
        let mut logged = BTreeSet::new();
        let (mut raw, mut packed, mut encoding, mut packing) =
            (0, 0, Duration::ZERO, Duration::ZERO);
        for (index, (page_count, versions)) in commits.iter().enumerate() {
            if cut_every.is_some_and(|every| index % every == 0) {
                logged.clear();
            }
            let began = Instant::now();
            let mut builder = ChangesBuilder::new(*page_count);
            for (number, old, new) in versions {
                if cut_every.is_some() && logged.insert(*number) {
                    builder.whole(*number, new);
                } else {
                    builder.ranges(*number, old, new);
                }
            }
            let (changes, encoded) = (builder.finish(), Instant::now());
            packed += zstd.compress(changes.as_bytes()).unwrap().len();
            packing += encoded.elapsed();
            encoding += encoded - began;
            raw += changes.as_bytes().len();
        }
        let (raw, packed) = (raw / COMMITS, packed / COMMITS);
        let (encoding, packing) = (encoding / COMMITS as u32, packing / COMMITS as u32);
        println!(
            "{label}, cut every {cut_every:?}: {raw} B in {encoding:.1?}; zstd {packed} B in {packing:.1?}"
        );
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let bench = &mut Bench::seeded();
    match Vec::from_iter(args.iter().map(String::as_str))[..] {
        ["time", databases] => time(bench, databases.parse().expect("a number of databases")),
        ["bytes"] => {
            bytes(bench, "append", Bench::append);
            bytes(bench, "update", Bench::update);
        }
        _ => eprintln!("usage: commit_cost time DATABASES | bytes"),
    }
}

//! A calm fleet on a bucket whose every request takes the same time, so that round trips can be counted.

use std::cell::Cell;
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use roost_breaks::Break;
use roost_format::DatabaseName;
use roost_hrana::Endpoint;
use roost_node::{Caller, Config, ReadMode, Request, Retention};
use roost_sim::check::Moment;
use roost_sim::clients::{Clients, Effect, Manner};
use roost_sim::world::{Climate, Machine};
use roost_sim::{Fleet, Logs, Sim};
use send_wrapper::SendWrapper;
use serde_json::{Value, json};

pub const ROUND_TRIP: Duration = Duration::from_millis(100);
pub const ROW: Effect = Effect::Row { bytes: 100 };
/// Each story is told with this many seeds, which differ in scheduling and in the terms' ids.
const SEEDS: u64 = 3;
/// No story is told with more.
const SEEDS_APART: u64 = 1000;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn name(number: usize) -> DatabaseName {
    format!("e{number}").parse().unwrap()
}

pub fn config() -> Config {
    roost_sim::default_config()
}

/// For the stories of reads that rest on a lease.
pub fn with_quick_reads(config: Config) -> Config {
    Config { reads: ReadMode::Quick, ..config }
}

pub fn sleepy() -> Config {
    Config { sleep_after: seconds(2), ..config() }
}

/// For the stories of layers and replies that go at once. A history would keep them for its retention.
pub fn forgetful(config: Config) -> Config {
    Config { retain: Retention(Duration::ZERO), ..config }
}

/// The same story with no history, and with one that it can [outlast](Stage::outlast_history).
pub fn with_and_without_history(config: Config) -> [Config; 2] {
    [0, 60].map(|retain_s| Config { retain: Retention(seconds(retain_s)), ..config.clone() })
}

/// A keyless request, for SQL that the clients do not send.
pub fn pipeline(database: usize, body: impl Into<Bytes>) -> Request {
    Request {
        name: name(database),
        tenant: name(database).into(),
        caller: Caller::ANY_WRITER,
        endpoint: Endpoint::PipelineV3,
        body: body.into(),
        idempotency_key: None,
        read: None,
        leasing: None,
    }
}

#[derive(Clone)]
pub struct Stage {
    fleet: Arc<Fleet>,
    pub clients: Arc<Clients>,
}

impl Deref for Stage {
    type Target = Fleet;

    fn deref(&self) -> &Fleet {
        &self.fleet
    }
}

pub fn play<F>(nodes: usize, config: Config, story: impl Fn(Stage) -> F + Copy + Send + 'static)
where
    F: Future<Output = ()> + 'static,
{
    play_seeds(SEEDS, nodes, config, story);
}

/// Tells the story with the default read, and again with quick ones.
pub fn play_with_each_read<F>(
    nodes: usize,
    config: Config,
    story: impl Fn(Stage) -> F + Copy + Send + 'static,
) where
    F: Future<Output = ()> + 'static,
{
    play_seeds_with_each_read(SEEDS, nodes, config, story);
}

pub fn play_seeds_with_each_read<F>(
    seeds: u64,
    nodes: usize,
    config: Config,
    story: impl Fn(Stage) -> F + Copy + Send + 'static,
) where
    F: Future<Output = ()> + 'static,
{
    for config in [config.clone(), with_quick_reads(config)] {
        println!("reads are {:?}", config.reads);
        play_seeds(seeds, nodes, config, story);
    }
}

/// For a figure that differs much between seeds.
pub fn play_seeds<F>(
    seeds: u64,
    nodes: usize,
    config: Config,
    story: impl Fn(Stage) -> F + Copy + Send + 'static,
) where
    F: Future<Output = ()> + 'static,
{
    play_range(0..seeds, nodes, config, story);
}

/// For a bound that the node is known to miss with some seeds. The story returns whether it was kept.
/// It fails at the first seed that misses. They are so many that one does, whatever redraws them.
pub fn play_until_missed<F>(
    nodes: usize,
    config: Config,
    story: impl Fn(Stage) -> F + Copy + Send + 'static,
) where
    F: Future<Output = bool> + 'static,
{
    for seed in 0..SEEDS_APART {
        assert!(is_kept(seed, nodes, &config, story), "seed {seed} misses the bound");
    }
}

fn is_kept<F>(
    seed: u64,
    nodes: usize,
    config: &Config,
    story: impl Fn(Stage) -> F + Copy + Send + 'static,
) -> bool
where
    F: Future<Output = bool> + 'static,
{
    thread_local!(static IS_KEPT: Cell<bool> = const { Cell::new(false) });
    let tell = move |stage| story(stage).map(|is_kept| IS_KEPT.set(is_kept));
    play_range(seed..seed + 1, nodes, config.clone(), tell);
    IS_KEPT.take()
}

pub fn play_range<F>(
    seeds: Range<u64>,
    nodes: usize,
    config: Config,
    story: impl Fn(Stage) -> F + Copy + Send + 'static,
) where
    F: Future<Output = ()> + 'static,
{
    // A run has one thread. Proving each story `Send` would take a third of the time to check this crate.
    let boxed = move |stage| SendWrapper::new(story(stage).boxed_local()).boxed();
    play_boxed(seeds, nodes, config, &|| Box::new(boxed));
}

type Story = Box<dyn FnOnce(Stage) -> BoxFuture<'static, ()> + Send>;

/// `ROOST_TEST_REDRAW=N` tells every story with other seeds, as any change to the node does in effect.
/// A story that then fails rests on luck, or has found a bug.
fn redraw() -> u64 {
    std::env::var("ROOST_TEST_REDRAW").map_or(0, |text| text.parse().expect("a number"))
}

/// It is not generic, or the simulator's loop would be compiled again for each of hundreds of stories.
fn play_boxed(seeds: Range<u64>, nodes: usize, config: Config, story: &dyn Fn() -> Story) {
    // For `scripts/breaks`, whose build has the deliberate bugs.
    let name = std::env::var("ROOST_TEST_BREAK").ok();
    let bug = Break::ALL.iter().copied().find(|bug| Some(bug.name()) == name);
    for seed in seeds.map(|seed| seed + SEEDS_APART * redraw()) {
        let (config, story) = (config.clone(), story());
        let report = Sim::run(seed, Logs::Events, async move |sim| {
            bug.into_iter().for_each(Break::switch_on);
            let fleet = Fleet::new(&sim, config, Climate::steady(ROUND_TRIP));
            fleet.grow(nodes).await;
            story(Stage { clients: Clients::new(&fleet), fleet }).await;
        });
        assert_eq!(report.violation, None, "seed {seed}");
    }
}

impl Stage {
    /// Sends each statement by itself on one stream of the first database, and pauses after it. None may fail.
    pub async fn step_by_step(&self, via: Machine, statements: &[&str], pause: Duration) {
        let mut baton = Value::Null;
        for sql in statements {
            let execute = json!({"type": "execute", "stmt": {"sql": sql}});
            let body = json!({"baton": baton, "requests": [execute]}).to_string();
            let reply = self.request(via, pipeline(0, body)).await.unwrap();
            let mut reply: Value = serde_json::from_slice(&reply).unwrap();
            assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
            baton = reply["baton"].take();
            self.sim.sleep(pause).await;
        }
    }

    /// The value of one series of a node's metrics.
    pub fn metric(&self, machine: Machine, series: &str) -> f64 {
        let metrics = self.node(machine).unwrap().metrics();
        let value = metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.unwrap().parse().unwrap()
    }

    /// How long a read waits for an idle log to confirm its owner.
    pub fn witness_wait(&self) -> Duration {
        if self.config.reads == ReadMode::Quick { Duration::ZERO } else { ROUND_TRIP }
    }

    pub fn times(&self, moment: Moment) -> u64 {
        self.sim.times_reached(&format!("step: {moment:?}"))
    }

    pub async fn timed<T>(&self, work: impl Future<Output = T>) -> (T, Duration) {
        let began = self.sim.now();
        (work.await, self.sim.now() - began)
    }

    pub async fn write(&self, database: usize, effect: Effect) {
        self.clients.write(&name(database), effect, Manner::DOGGED).await.unwrap();
    }

    /// Writes once to each of the first `databases`, side by side, and returns the longest wait.
    pub async fn write_all(&self, databases: usize, manner: Manner) -> Duration {
        let write =
            async |database| self.clients.write(&name(database), ROW, manner).await.unwrap();
        self.timed(join_all((0..databases).map(&write))).await.1
    }

    /// The same, over and over.
    pub async fn keep_writing(&self, databases: usize, time: Duration, manner: Manner) -> Duration {
        let (end, mut longest) = (self.sim.now() + time, Duration::ZERO);
        while self.sim.now() < end {
            longest = longest.max(self.write_all(databases, manner).await);
            self.sim.sleep(ROUND_TRIP).await;
        }
        longest
    }

    /// Runs SQL of the story's own in one request, through the first node. Every statement must succeed.
    pub async fn run(&self, database: usize, statements: &[&str]) {
        let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
        let body = json!({"requests": Vec::from_iter(statements.iter().map(execute))});
        let reply = self.request(self.running()[0], pipeline(database, body.to_string())).await;
        let reply: Value = serde_json::from_slice(&reply.unwrap()).unwrap();
        assert!(
            reply["results"].as_array().unwrap().iter().all(|it| it["type"] == "ok"),
            "{reply}"
        );
    }

    pub async fn read_back(&self, databases: usize) {
        for database in 0..databases {
            self.clients.read_back(&name(database)).await;
        }
    }

    pub fn owner(&self, database: usize) -> Machine {
        self.audit.owner(&name(database)).unwrap()
    }

    pub fn all_but(&self, machine: Machine) -> Vec<Machine> {
        self.running().into_iter().filter(|&other| other != machine).collect()
    }

    pub async fn until(&self, condition: impl FnMut() -> bool) {
        assert!(self.sim.eventually(seconds(200), condition).await);
    }

    /// The longest that a history keeps what its database has dropped.
    pub fn history_lasts(&self) -> Duration {
        let Retention(retain) = self.config.retain;
        if retain.is_zero() { retain } else { 2 * retain + seconds(600) }
    }

    pub async fn outlast_history(&self) {
        self.sim.sleep(self.history_lasts()).await;
    }

    pub async fn until_asleep(&self, database: usize) {
        self.until(|| self.audit.owner(&name(database)).is_none()).await;
    }
}

//! Another kind of run: one writer, whose commits are named by their true times while clocks go wrong.
//!
//! Nodes are paused together with both of their clocks, the store's clock is wrong for a while, and nodes
//! die before they could notice either. A time must then name its state or be refused.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use roost_format::{DatabaseName, Format, Point, TxId};
use roost_hrana::Endpoint;
use roost_node::{Account, Caller, Config, Failure, Inspector, Node, Request, Retention};
use rusqlite::{Connection, MAIN_DB};

use crate::check::require;
use crate::clients::sql::body;
use crate::world::{BucketFault, Climate, Machine, WALL_CLOCK_S};
use crate::{Fleet, Logs, Report, Sim, Unanswered};

/// The manual promises about two seconds, and a date is rounded by another.
const SLACK: Duration = Duration::from_millis(3500);
const RETAIN: Duration = Duration::from_secs(900);
const OPERATOR: Machine = Machine(9);

/// The database had its next version, which is its count of rows, at some time between these.
#[derive(Clone, Copy, Debug)]
struct Write {
    sent: Duration,
    /// `None` if it had no answer.
    done: Option<(Duration, TxId)>,
}

struct Story {
    fleet: Arc<Fleet>,
    nodes: usize,
    writes: Vec<Write>,
    /// Whether a time may be refused.
    is_in_doubt: bool,
}

pub fn run_clock_seed(seed: u64, logs: Logs) -> Report {
    Sim::run(seed, logs, async |sim| {
        let dice = sim.dice();
        let config = Config {
            format: Format::V5,
            retain: Retention(RETAIN),
            sleep_after: dice.seconds(2.0..60.0),
            ..crate::default_config()
        };
        let fleet = Fleet::new(&sim, config, Climate::steady(dice.seconds(0.005..0.15)));
        let nodes = dice.among(1..4);
        fleet.grow(nodes).await;
        let mut story = Story { fleet, nodes, writes: Vec::new(), is_in_doubt: false };
        story.write_for_a_while().await;
        match dice.among(0..5) {
            0..2 => story.hide_a_pause().await,
            2..4 => story.misdate_the_store().await,
            _ => story.misdate_a_node().await,
        }
        story.write_for_a_while().await;
        story.look_back().await;
    })
}

fn account() -> Account {
    Account::own(&"dated".parse::<DatabaseName>().expect("a valid name"))
}

fn version_in(file: &[u8]) -> usize {
    let mut stock = Connection::open_in_memory().expect("stock SQLite works");
    stock.deserialize_read_exact(MAIN_DB, file, file.len(), true).expect("it is a database");
    stock.query_row("SELECT count(*) FROM t", [], |row| row.get::<_, u32>(0)).unwrap_or(0) as usize
}

impl Story {
    async fn hide_a_pause(&mut self) {
        let (fleet, sim) = (self.fleet.clone(), self.fleet.sim.clone());
        let (dice, before) = (sim.dice(), self.writes.last().and_then(|it| it.done));
        let hosts = Vec::from_iter(fleet.running().into_iter().filter_map(|it| fleet.host(it)));
        let pause = dice.seconds(6.0..400.0);
        let unseen = Vec::from_iter(hosts.iter().map(|it| [it.freeze(None), it.stop_clock()]));
        sim.sleep(pause).await;
        hosts.iter().for_each(|it| it.set_wall_clock_error(-pause.as_secs_f64()));
        drop(unseen);
        self.is_in_doubt = true;
        let ended = sim.now();
        if dice.chance(0.5) {
            // Its commit lands, and the node hears of nothing.
            let _deaf = fleet.bucket.inject(None, BucketFault::Deaf);
            sim.within(dice.seconds(0.2..1.0), self.write()).await;
            self.crash_all();
        } else {
            self.write().await;
            if dice.chance(0.7) {
                sim.sleep(dice.seconds(0.001..8.0)).await;
                self.crash_all();
            }
        }
        self.look_back().await;
        if fleet.running().is_empty() {
            fleet.grow(self.nodes).await;
        }
        self.look_back().await;
        if dice.chance(0.4) {
            self.write().await;
            sim.sleep((ended + RETAIN - SLACK * 2).saturating_sub(sim.now())).await;
            let kept = self.version(Point::TxId(before.expect("it was answered").1)).await;
            let finding = require(kept.is_ok(), || format!("{kept:?}"));
            sim.uphold("a pause does not shorten the retention", finding);
        }
    }

    async fn misdate_the_store(&mut self) {
        let fleet = self.fleet.clone();
        let dice = fleet.sim.dice();
        self.is_in_doubt = true;
        for error_s in [dice.magnitude(6.0..300.0) * dice.pick(&[-1.0, 1.0]), 0.0] {
            let is_unseen = dice.chance(0.6);
            if is_unseen {
                self.crash_all();
            }
            fleet.bucket.set_clock_error(error_s);
            if is_unseen {
                fleet.grow(self.nodes).await;
            }
            self.write_for_a_while().await;
            self.look_back().await;
        }
        // Until then a time may be refused for the stamps that are ahead.
        fleet.sim.sleep(Duration::from_secs(300)).await;
    }

    /// Its peers' clocks, or its own other one, show that the store's is right.
    async fn misdate_a_node(&mut self) {
        let fleet = self.fleet.clone();
        let dice = fleet.sim.dice();
        let machine = fleet.audit.owner(&account().database).unwrap_or(fleet.running()[0]);
        if self.nodes > 1 && dice.chance(0.7) {
            fleet.crash(machine);
            fleet.start(machine);
        }
        fleet.host(machine).expect("it runs").jump_wall_clock();
        fleet.sim.sleep(Duration::from_secs(70)).await;
    }

    fn crash_all(&self) {
        self.fleet.running().into_iter().for_each(|machine| self.fleet.crash(machine));
    }

    async fn write_for_a_while(&mut self) {
        let sim = self.fleet.sim.clone();
        for _ in 0..sim.dice().among(1..5) {
            self.write().await;
            sim.sleep(sim.dice().seconds(0.5..40.0)).await;
        }
    }

    /// Each version has all the rows of those before it, whether or not those were written.
    async fn write(&mut self) {
        let (fleet, version) = (self.fleet.clone(), self.writes.len() + 1);
        self.writes.push(Write { sent: fleet.sim.now(), done: None });
        let rows = Vec::from_iter((1..=version).map(|it| format!("({it})"))).join(",");
        let statements = [
            "BEGIN IMMEDIATE".into(),
            "CREATE TABLE IF NOT EXISTS t(n INTEGER PRIMARY KEY)".into(),
            format!("INSERT OR IGNORE INTO t VALUES {rows}"),
            "COMMIT".into(),
        ];
        let request = || Request {
            name: account().database,
            tenant: account().tenant,
            caller: Caller::ANY_WRITER,
            endpoint: Endpoint::PipelineV3,
            body: body(None, &statements, true),
            idempotency_key: Some(format!("key-{version}")),
            read: None,
            leasing: None,
        };
        let txid = loop {
            let (via, request) = (fleet.sim.dice().pick(&fleet.running()), request());
            match fleet.call(via, async |node: Node| node.respond(request).await).await {
                Ok(response) => break response.txid.expect("a commit names its txid"),
                Err(_) => fleet.sim.sleep(Duration::from_millis(200)).await,
            }
        };
        self.writes[version - 1].done = Some((fleet.sim.now(), txid));
    }

    async fn look_back(&self) {
        let (sim, dice) = (&self.fleet.sim, self.fleet.sim.dice());
        for _ in 0..8 {
            let near = dice.pick(&self.writes).sent + dice.seconds(0.1..100.0);
            let time = near.saturating_sub(dice.seconds(0.1..100.0)).min(sim.now());
            let at = Duration::from_secs_f64(WALL_CLOCK_S) + time;
            let count = |is_in: &dyn Fn(&Write) -> bool| {
                self.writes.iter().rposition(is_in).map_or(0, |rank| rank + 1)
            };
            let least = count(&|it| it.done.is_some_and(|(done, _)| done + SLACK <= time));
            let most = count(&|it| it.sent <= time + SLACK);
            let told = self.version(Point::At(at.into())).await;
            let evidence = || format!("{told:?} at {time:?}, after {:?}", self.writes);
            match told.as_ref().map_err(String::as_str) {
                Ok(version) => {
                    let finding = require((least..=most).contains(version), evidence);
                    sim.uphold("a time names its state or is refused", finding);
                }
                Err(Failure::HISTORY_EXPIRED) if least == 0 => {}
                Err(_) => {
                    let finding = require(self.is_in_doubt, evidence);
                    sim.uphold("no time is refused while two clocks agree", finding);
                }
            }
            let outcome = if told.is_ok() { "answered" } else { "refused" };
            sim.reach(&format!("clocks: a time was {outcome}"));
        }
    }

    /// Through a node, or from the bucket alone. The error is a refusal's code.
    async fn version(&self, point: Point) -> Result<usize, String> {
        let (fleet, dice) = (&self.fleet, self.fleet.sim.dice());
        loop {
            let file = if fleet.running().is_empty() || dice.chance(0.3) {
                let read = async move |inspector: Inspector| {
                    let latest = inspector.state(&account().database).await?.expect("it exists");
                    let state = inspector.state_at(latest, point).await?;
                    Ok(inspector.file(&state).await?.try_collect::<Vec<_>>().await?)
                };
                fleet.inspect(OPERATOR, 1000.0, read).await.map_err(Unanswered::Failed)
            } else {
                let export = async move |node: Node| {
                    let export = node.export_at(&account(), Some(point)).await?;
                    export.chunks.try_collect::<Vec<_>>().await
                };
                fleet.call(dice.pick(&fleet.running()), export).await
            };
            match file {
                Ok(chunks) => return Ok(version_in(&chunks.concat())),
                Err(Unanswered::Failed(Failure::BadRequest { code, .. })) => return Err(code),
                Err(_) => fleet.sim.sleep(Duration::from_secs(1)).await,
            }
        }
    }
}

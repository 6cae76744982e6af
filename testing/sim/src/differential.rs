//! One stream of random SQL, answered by a fleet and by stock SQLite. Between its requests the
//! database's owner is killed or drained, or the database sleeps; and it all begins in a storm of faults.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use roost_format::DatabaseName;
use roost_layout::seed;
use roost_oracle::{AutoVacuum, Script, Stock, outcome};
use serde_json::{Value, json};

use crate::clients::Clients;
use crate::plan::Plan;
use crate::run::{heal, storm};
use crate::{Fleet, Logs, Report, Sim};

const REQUESTS: usize = 120;
/// A key must outlast it.
const LONGEST_STORM: Duration = Duration::from_secs(120);
/// The chance of a [`Break`] after each request.
const BREAKS: f64 = 0.12;

#[derive(Clone, Copy, Debug)]
enum Break {
    Kill,
    Wipe,
    Drain,
    Sleep,
}

pub fn run_sql_seed(seed: u64, logs: Logs) -> Report {
    Sim::run(seed, logs, async |sim| {
        let mut plan = Plan::draw(sim.dice());
        // Stock SQLite has no limits, so those that a hostile tenant calls for would show.
        plan.config.limits = Default::default();
        plan.storm = plan.storm.min(LONGEST_STORM);
        sim.log(Logs::Events, format_args!("{plan:?}"));
        let fleet = Fleet::new(&sim, plan.config.clone(), plan.calm_climate);
        fleet.grow(plan.nodes).await;
        let mut stream = Stream::new(&fleet);

        let weather = async {
            storm(&plan, &fleet).await;
            heal(&plan, &fleet);
        };
        join(weather, stream.play(Script::new(sim.dice().bits()))).await;

        stream.compare(&["COMMIT".to_owned()]).await;
        fleet.running().into_iter().for_each(|machine| fleet.crash(machine));
        fleet.grow(1).await;
        stream.compare(&Script::inspection()).await;
    })
}

struct Stream {
    fleet: Arc<Fleet>,
    clients: Arc<Clients>,
    name: DatabaseName,
    baton: Value,
    stock: Stock,
}

impl Stream {
    /// SQL cannot turn auto-vacuum on in a database, so it starts as a copy of the stock database.
    fn new(fleet: &Arc<Fleet>) -> Self {
        let modes = [AutoVacuum::None, AutoVacuum::Full, AutoVacuum::Incremental];
        let mut stock = Stock::new(fleet.sim.dice().pick(&modes));
        let name = "sql".parse().expect("a valid name");
        fleet.bucket.preload(seed::objects(fleet.config.format, &name, &stock.file(), || {
            fleet.sim.dice().bits()
        }));
        Self { fleet: fleet.clone(), clients: Clients::new(fleet), name, baton: Value::Null, stock }
    }

    async fn play(&mut self, mut script: Script) {
        let sim = self.fleet.sim.clone();
        for _ in 0..REQUESTS {
            self.compare(&script.next_request()).await;
            sim.sleep(sim.dice().seconds(0.001..2.0)).await;
            if sim.dice().chance(BREAKS) {
                let kind = sim.dice().pick(&[Break::Kill, Break::Wipe, Break::Drain, Break::Sleep]);
                interrupt(&self.fleet, &self.name, kind).await;
                // Otherwise the next statements meet pages that nothing has fetched.
                if sim.dice().chance(0.3) {
                    self.compare(&Script::inspection()).await;
                }
            }
        }
    }

    async fn compare(&mut self, statements: &[String]) {
        let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
        let requests = Vec::from_iter(statements.iter().map(execute));
        let body = json!({"baton": self.baton, "requests": requests}).to_string();
        let Some(reply) = self.clients.insist(&self.name, body.into()).await else { return };
        let mut reply: Value = serde_json::from_slice(&reply).expect("a reply is JSON");
        self.baton = reply["baton"].take();

        let sim = &self.fleet.sim;
        let outcomes = Vec::from_iter((0..statements.len()).map(|n| outcome(&reply["results"][n])));
        // A transaction is lost between requests, never in the middle of one. A ROLLBACK hides it.
        if outcomes[0] == "TRANSACTION_LOST" {
            sim.reach("sql: a statement in a lost transaction");
            self.stock.lose_transaction();
        }
        for (sql, outcome) in statements.iter().zip(outcomes) {
            sim.log(Logs::Requests, format_args!("{sql:.100} gives {outcome:.100}"));
            sim.reach("sql: a statement");
            sim.uphold("SQL gives what stock SQLite gives", self.stock.follow(sql, &outcome));
        }
    }
}

async fn interrupt(fleet: &Fleet, name: &DatabaseName, kind: Break) {
    let Some(owner) = fleet.audit.owner(name) else { return };
    fleet.sim.log(Logs::Events, format_args!("{kind:?} at {owner:?}"));
    match kind {
        Break::Kill => {}
        Break::Wipe => fleet.wipe(owner),
        Break::Drain => fleet.drain(owner).await,
        Break::Sleep => {
            // An open transaction keeps it awake for longer.
            let limit = fleet.config.sleep_after + Duration::from_secs(45);
            if fleet.sim.eventually(limit, || fleet.audit.owner(name).is_none()).await {
                fleet.sim.reach("sql: Sleep");
            }
            return;
        }
    }
    fleet.sim.reach(&format!("sql: {kind:?}"));
    fleet.crash(owner);
    fleet.start(owner);
}

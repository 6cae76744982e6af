//! The course of one seed: a storm of faults under load, healing, and then a reckoning on fresh nodes.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join_all, join3};
use roost_format::{DatabaseName, Format, TermId};

use crate::check::require;
use crate::clients::{Clients, Effect, Follower, Lineage, Manner, Pair, Rewinder};
use crate::plan::Plan;
use crate::{Fleet, Logs, Report, Sim};

/// P5.
pub(crate) const BACK_WITHIN: Duration = Duration::from_secs(20);
/// A sweep that was cut short begins again after two minutes, and stragglers are looked for as often.
const COLLECTED_WITHIN: Duration = Duration::from_secs(400);
/// Time for most late writes to land, and to leave something to find.
const LATE_WRITES: Duration = Duration::from_secs(50);
/// A round may take several requests in a row, each of which may have been under way at the healing.
const ROUND_ENDS_WITHIN: Duration = Duration::from_secs(90);
const SHORT_RETENTION: Duration = Duration::from_secs(60);
/// Twice that, and the wait for a visit that is made again.
const EXPIRED_WITHIN: Duration = Duration::from_secs(600);
/// The time in which deleted data must go.
const UNPINNED_WITHIN: Duration = Duration::from_secs(900);
const KEYS_REPEATED: usize = 10;

pub fn run_seed(seed: u64, logs: Logs) -> Report {
    Sim::run(seed, logs, async |sim| {
        let plan = Plan::draw(sim.dice());
        sim.log(Logs::Events, format_args!("{plan:?}"));
        let fleet = Fleet::new(&sim, plan.config.clone(), plan.calm_climate);
        let clients = Clients::new(&fleet);
        if plan.upgrade_after.is_some() {
            fleet.create_in(Format::V4);
        }
        fleet.grow(plan.nodes).await;
        let seals = sim.times_reached("step: SealBegun");
        sim.uphold("a fleet forms with no seal", require(seals == 0, || format!("{seals} seals")));

        let follower = Follower::new(&fleet);
        sim.spawn(sim.new_process("follower"), None, follower.clone().run().boxed());
        let load = sim.new_process("clients");
        sim.spawn(load, None, plan.load.clone().run(clients.clone(), load).boxed());
        if let Some(hostile) = plan.hostile.clone() {
            sim.spawn(load, None, hostile.run(clients.clone(), load).boxed());
        }
        let all_strict = plan.faults.can_deceive(plan.config.reads);
        let pair = Pair::draw(&fleet, all_strict).map(|pair| {
            let run = pair.clone().run(sim.now() + plan.storm);
            (pair, sim.call(sim.new_process("pair"), None, run))
        });
        let rewinder = Rewinder::new(&fleet, plan.config.retain);
        let run = rewinder.clone().run(sim.now() + plan.storm);
        let rewinders_run = sim.call(sim.new_process("rewinder"), None, run);
        let lineage = sim.dice().chance(0.6).then(|| {
            let lineage = Lineage::new(&fleet);
            let run = lineage.clone().run(sim.now() + plan.storm);
            (lineage, sim.call(sim.new_process("lineage"), None, run))
        });
        if let Some(wait) = plan.upgrade_after {
            let fleet = fleet.clone();
            let upgrade = async move {
                fleet.sim.sleep(wait).await;
                fleet.upgrade().await;
            };
            sim.spawn(load, None, upgrade.boxed());
        }
        storm(&plan, &fleet).await;
        sim.kill(load);
        heal(&plan, &fleet);
        // Some runs ask for nothing at first, which leaves the dead terms' databases to the sweep.
        if sim.dice().chance(0.15) {
            garbage_goes(&fleet).await;
        }
        all_are_served(&sim, &clients, &plan.load.databases).await;
        // Others keep their garbage, so that the fresh nodes have long logs to inherit.
        if sim.dice().chance(0.4) {
            garbage_goes(&fleet).await;
        }
        let (pair, pairs_run) = pair.unzip();
        let (lineage, lineages_run) = lineage.unzip();
        let runs =
            join3(OptionFuture::from(pairs_run), rewinders_run, OptionFuture::from(lineages_run));
        let has_ended = sim.within(ROUND_ENDS_WITHIN, runs).await.is_some();
        sim.uphold("a healed fleet moves whole databases", require(has_ended, String::new));
        reckon(&plan, &fleet, &clients).await;
        if let Some(pair) = pair {
            pair.read_back().await;
        }
        if let Some(lineage) = lineage {
            lineage.read_back().await;
        }
        rewinder.read_back().await;
        follower.must_catch_up().await;
        if plan.config.retain.0 <= SHORT_RETENTION && sim.dice().chance(0.2) {
            history_goes(&fleet).await;
        }
    })
}

async fn history_goes(fleet: &Fleet) {
    let Fleet { sim, audit, .. } = fleet;
    garbage_goes(fleet).await;
    sim.eventually(EXPIRED_WITHIN, || audit.history_is_gone().is_ok()).await;
    sim.uphold("history expires", audit.history_is_gone());
    sim.eventually(UNPINNED_WITHIN, || audit.every_pin_is_used().is_ok()).await;
    sim.uphold("a pin that no fork uses goes", audit.every_pin_is_used());
    garbage_goes(fleet).await;
}

pub(crate) async fn storm(plan: &Plan, fleet: &Arc<Fleet>) {
    let sim = &fleet.sim;
    fleet.bucket.set_climate(plan.storm_climate);
    fleet.network.set_trouble(plan.network_trouble);
    sim.set_hiccups(plan.hiccups);
    let faults = sim.new_process("faults");
    sim.spawn(faults, None, plan.faults.clone().run(fleet.clone(), faults).boxed());
    sim.sleep(plan.storm).await;
    sim.kill(faults);
}

pub(crate) fn heal(plan: &Plan, fleet: &Fleet) {
    let sim = &fleet.sim;
    sim.log(Logs::Events, format_args!("healing"));
    fleet.bucket.set_climate(plan.calm_climate);
    fleet.network.set_trouble(0.0);
    sim.set_hiccups(0.0);
    for machine in fleet.machines() {
        // A drain cannot be called off, and some of the dead stay dead.
        if fleet.is_draining(machine) {
            fleet.crash(machine);
        }
        if sim.dice().chance(0.7) || fleet.running().is_empty() {
            fleet.start(machine);
        }
    }
}

pub(crate) async fn all_are_served(sim: &Sim, clients: &Clients, databases: &[DatabaseName]) {
    let writes = databases.iter().map(async |name| {
        // The writer's turn may be held by a transaction that its client has left.
        let write = async {
            while clients.write(name, Effect::Row { bytes: 10 }, Manner::DOGGED).await.is_none() {}
        };
        let is_served = sim.within(BACK_WITHIN, write).await.is_some();
        sim.uphold("P5: every database is back soon", require(is_served, || name.to_string()));
    });
    join_all(writes).await;
}

pub(crate) async fn garbage_goes(fleet: &Fleet) {
    let term_on = |machine| {
        let term = fleet.node(machine)?.fleet().term?;
        u64::from_str_radix(&term, 16).ok().map(TermId)
    };
    let finding = || {
        require(fleet.has_settled(), || "the nodes do not agree on who is in the fleet".into())?;
        let alive: Vec<_> = fleet.running().into_iter().filter_map(term_on).collect();
        fleet.audit.garbage_is_collected(&alive)
    };
    fleet.sim.sleep(LATE_WRITES).await;
    fleet.sim.eventually(COLLECTED_WITHIN, || finding().is_ok()).await;
    fleet.sim.uphold("garbage goes", finding());
}

/// Replaces every node, so that all that follows comes from the bucket alone.
pub(crate) async fn reckon(plan: &Plan, fleet: &Fleet, clients: &Clients) {
    let sim = &fleet.sim;
    fleet.running().into_iter().for_each(|machine| fleet.crash(machine));
    fleet.grow(sim.dice().among(1..4)).await;
    for _ in 0..KEYS_REPEATED {
        clients.repeat_any(Manner::DOGGED).await;
    }
    join_all(plan.load.databases.iter().map(|name| clients.read_back(name))).await;
}

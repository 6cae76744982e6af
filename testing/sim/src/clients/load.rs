//! A stream of operations of every kind, in a mix that is drawn from the seed.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use roost_format::DatabaseName;

use super::{Clients, Effect, Manner};
use crate::dice::Dice;
use crate::sim::Process;

/// Arrivals beyond this are skipped, so that a long outage does not make a run slow.
const MAX_UNDER_WAY: usize = 100;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Write,
    Transact,
    Read,
    Repeat,
    Describe,
}

#[derive(Clone, Debug)]
pub(crate) struct Load {
    pub databases: Vec<DatabaseName>,
    /// The others rest until the favourites change, which may be after a sleep or a sweep.
    favourites: usize,
    changes_per_s: f64,
    per_s: f64,
    mix: Vec<(Operation, f64)>,
    /// The chances that a write is a blob, and that it shrinks the database.
    blobs: f64,
    shrinks: f64,
    largest_blob_bytes: f64,
    strict: f64,
}

impl Load {
    pub fn draw(dice: &Dice, all_strict: bool) -> Self {
        let name = |number| format!("e{number}").parse().expect("a valid name");
        let (blobs, largest_blob_bytes) =
            dice.pick(&[(0.01, 8e5), (0.1, 2e5), (0.3, 5e4), (0.0, 0.0)]);
        let databases = dice.magnitude(1.0..24.0) as usize;
        Self {
            databases: (0..databases).map(name).collect(),
            favourites: dice.among(1..databases + 1),
            changes_per_s: dice.magnitude(0.02..0.5),
            per_s: dice.magnitude(2.0..30.0),
            mix: vec![
                (Operation::Write, 1.0),
                (Operation::Transact, dice.magnitude(0.02..0.7)),
                (Operation::Read, dice.magnitude(0.3..3.0)),
                (Operation::Repeat, 0.1),
                (Operation::Describe, 0.1),
            ],
            blobs,
            shrinks: blobs * dice.magnitude(0.02..0.3),
            largest_blob_bytes,
            strict: if all_strict { 1.0 } else { 0.1 },
        }
    }

    /// Goes on until `process` is killed.
    pub async fn run(self, clients: Arc<Clients>, process: Process) {
        let (sim, load) = (clients.sim(), Arc::new(self));
        let mut by_popularity = load.databases.clone();
        loop {
            sim.sleep(sim.dice().gap(load.per_s)).await;
            if sim.dice().chance(load.changes_per_s / load.per_s) {
                sim.dice().shuffle(&mut by_popularity);
            }
            let rank = sim.dice().fraction().powi(2) * load.favourites as f64;
            if Arc::strong_count(&load) <= MAX_UNDER_WAY {
                let name = by_popularity[rank as usize].clone();
                sim.spawn(process, None, load.clone().operate(clients.clone(), name).boxed());
            }
        }
    }

    async fn operate(self: Arc<Self>, clients: Arc<Clients>, name: DatabaseName) {
        let dice = clients.sim().dice();
        let is_impatient = dice.chance(0.25);
        let manner = Manner {
            keyed: dice.chance(0.7),
            strict: dice.chance(self.strict),
            provisional: false,
            via: None,
            timeout: if is_impatient { dice.seconds(0.001..5.0) } else { Duration::from_secs(25) },
            attempts: dice.pick(&[1, 3, 8]),
            accepts_damage: false,
        };
        match dice.weighted(&self.mix) {
            Operation::Write => drop(clients.write(&name, self.effect(dice), manner).await),
            Operation::Transact => {
                let longest_s = dice.pick(&[0.1, 0.1, 1.0, 40.0]);
                let pause = dice.seconds(0.001..longest_s);
                let manner = Manner { provisional: dice.chance(0.4), ..manner };
                if dice.chance(0.6) {
                    clients.transact(&name, self.effect(dice), pause, manner).await;
                } else {
                    // Right behind a write, which may not be durable yet.
                    let plain = Manner { provisional: false, ..manner };
                    let write = clients.write(&name, self.effect(dice), plain);
                    // Some outlast their owners.
                    let is_long = manner.provisional && dice.chance(0.15);
                    let pause = if is_long { dice.seconds(15.0..40.0) } else { pause / 4 };
                    let look = async {
                        clients.sim().sleep(dice.seconds(0.001..0.02)).await;
                        clients.look_around(&name, pause, manner).await
                    };
                    futures::join!(write, look);
                }
            }
            Operation::Read if dice.chance(0.25) => {
                clients.glance(&name, dice.chance(0.15), manner).await;
            }
            Operation::Read => drop(clients.read(&name, dice.chance(0.15), manner).await),
            Operation::Describe => clients.describe(&name).await,
            Operation::Repeat => clients.repeat_any(manner).await,
        }
    }

    fn effect(&self, dice: &Dice) -> Effect {
        if dice.chance(self.blobs) {
            let largest = self.largest_blob_bytes;
            Effect::Blob { bytes: dice.magnitude(largest / 10.0..largest) as usize }
        } else if dice.chance(self.shrinks) {
            Effect::Shrink
        } else {
            Effect::Row { bytes: dice.magnitude(10.0..3000.0) as usize }
        }
    }
}

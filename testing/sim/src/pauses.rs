//! A kind of run in which owners are paused together with their clocks, and wake to reads that only a
//! witness can keep from being stale. The usual storm seldom has a read at just that moment.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::DatabaseName;

use crate::clients::{Clients, Effect, Manner};
use crate::world::{BucketFault, Climate, Cut};
use crate::{Fleet, Logs, Report, Sim, default_config};

const PAUSES: usize = 4;
const READS: usize = 12;
/// A seal is announced for three seconds, and an owner that has ended its term soon has another.
const SETTLED_AFTER: Duration = Duration::from_secs(8);

pub fn run_pause_seed(seed: u64, logs: Logs) -> Report {
    Sim::run(seed, logs, async |sim| {
        let (dice, latency) = (sim.dice(), sim.dice().seconds(0.02..0.15));
        let climate = Climate { spread: dice.magnitude(1.2..4.0), ..Climate::steady(latency) };
        let fleet = Fleet::new(&sim, default_config(), climate);
        let (clients, name): (_, DatabaseName) =
            (Clients::new(&fleet), "e0".parse().expect("a valid name"));
        fleet.grow(dice.among(2..5)).await;
        let write = |via| {
            clients.write(&name, Effect::Row { bytes: 100 }, Manner { via, ..Manner::DOGGED })
        };
        for _ in 0..PAUSES {
            _ = write(None).await;
            let Some(owner) = fleet.audit.owner(&name) else { continue };
            let (host, mut peers) = (fleet.host(owner).expect("no node dies"), fleet.running());
            peers.retain(|&peer| peer != owner);
            let read = async |_| {
                sim.sleep(latency.mul_f64(3.0 * dice.fraction())).await;
                let manner = Manner { via: Some(owner), attempts: 1, ..Manner::DOGGED };
                _ = clients.read(&name, false, manner).await;
            };
            let read_some = || join_all((0..READS).map(&read));
            let pause = async {
                sim.sleep(latency * 2).await;
                // The answers that were on their way then come only after the next reads have.
                let deaf =
                    dice.chance(0.5).then(|| fleet.bucket.inject(Some(owner), BucketFault::Deaf));
                let lose = |&peer| fleet.network.block_dials(peer, owner, Cut::Unroutable);
                let lost = Vec::from_iter(peers.iter().map(lose));
                let paused = (host.freeze(None), host.stop_clock(), lost);
                _ = write(Some(dice.pick(&peers))).await;
                sim.sleep(SETTLED_AFTER).await;
                let wake = async {
                    sim.sleep(latency).await;
                    drop(paused);
                    sim.sleep(latency).await;
                    drop(deaf);
                };
                join(read_some(), wake).await;
            };
            join(read_some(), pause).await;
            sim.sleep(SETTLED_AFTER).await;
        }
        clients.read_back(&name).await;
    })
}

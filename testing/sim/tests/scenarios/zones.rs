//! A zone's loss leaves each of its nodes a first watcher, and from format 4 on each database its successor.

use std::time::Duration;

use roost_format::Format;
use roost_node::Config;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::Machine;

use crate::stage::{Stage, config, name, play_seeds, seconds};

const NODES: usize = 12;
const DATABASES: usize = 40;

/// Starts the nodes, and cuts the power of every second one. No client asks for anything, so only watchers
/// notice. Returns how long it takes until all their seals have begun.
async fn lose_a_zone(stage: &Stage, zone_of: fn(usize) -> Option<&'static str>) -> Duration {
    for number in 0..NODES {
        let zone = zone_of(number).map(str::to_owned);
        stage.start_with(Machine(number), Config { zone, ..config() });
    }
    stage.until(|| stage.has_settled()).await;
    stage.write_all(DATABASES, Manner::DOGGED).await;
    stage.sim.sleep(seconds(5)).await;
    let lost = || (0..NODES).step_by(2).map(Machine);
    let _dark = Vec::from_iter(lost().map(|it| stage.host(it).unwrap().freeze(None)));
    let are_all_begun = || stage.times(Moment::SealBegun) == NODES as u64 / 2;
    let (found, took) = stage.timed(stage.sim.eventually(seconds(20), are_all_begun)).await;
    assert!(found);
    lost().for_each(|machine| stage.crash(machine));
    stage.read_back(DATABASES).await;
    assert!(are_all_begun(), "a healthy node was sealed");
    took
}

#[test]
fn the_nodes_of_a_lost_zone_are_all_found_as_soon_as_one_would_be() {
    play_seeds(6, 0, config(), async |stage| {
        let took = lose_a_zone(&stage, |number| Some(["a", "b"][number % 2])).await;
        assert!(took < Duration::from_millis(2400), "{took:?}");
    });
}

#[test]
fn they_are_found_too_while_only_some_nodes_name_a_zone() {
    play_seeds(6, 0, config(), async |stage| {
        let took = lose_a_zone(&stage, |number| (number < 8).then(|| ["a", "b"][number % 2])).await;
        assert!(took < seconds(5), "{took:?}");
    });
}

#[test]
fn a_dead_nodes_databases_go_to_other_zones_and_come_back_with_it() {
    let config = || Config { format: Format::V4, ..config() };
    play_seeds(1, 0, config(), move |stage| async move {
        let zone_of = |Machine(number)| Some(["a", "b", "c"][number % 3].to_owned());
        let start = |it| drop(stage.start_with(it, Config { zone: zone_of(it), ..config() }));
        (0..9).map(Machine).for_each(start);
        stage.until(|| stage.has_settled()).await;
        stage.sim.sleep(seconds(6)).await;
        stage.write_all(150, Manner::DOGGED).await;
        let victim = stage.owner(0);
        let its = Vec::from_iter((0..150).filter(|&database| stage.owner(database) == victim));
        assert!(its.len() >= 12, "too few to tell from luck");

        stage.crash(victim);
        stage.write_all(150, Manner::DOGGED).await;
        assert!(its.iter().all(|&database| zone_of(stage.owner(database)) != zone_of(victim)));
        start(victim);
        stage.until(|| its.iter().all(|&it| stage.audit.owner(&name(it)) == Some(victim))).await;
        stage.read_back(DATABASES).await;
    });
}

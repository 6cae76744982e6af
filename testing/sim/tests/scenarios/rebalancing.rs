//! Placement by load: what moves, what does not, and what is remembered.

use std::collections::BTreeSet;

use futures::future::{Either, join, join_all, select};
use roost_format::{PlacementRecord, Stored, keys};
use roost_node::Config;
use roost_protocol::placement::Placement;
use roost_sim::check::Moment;
use roost_sim::world::{Cut, Machine};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, pipeline, play, seconds};

const NODES: usize = 5;
const FIRST: Machine = Machine(0);

/// Databases that hash to a machine.
fn hashed_to(machine: Machine, count: usize) -> Vec<usize> {
    let nodes: Vec<_> = (0..NODES).map(|node| format!("{:?}", Machine(node))).collect();
    let placement = Placement::new(&nodes);
    (0..).filter(|&it| placement.home(&name(it)) == Some(machine.0)).take(count).collect()
}

/// Runs `story` while each of the databases is written to without a pause, and takes `cores` of its owner.
async fn under_load<T>(
    stage: &Stage,
    databases: &[usize],
    cores: f64,
    story: impl Future<Output = T>,
) -> T {
    let keep_busy = async |&database: &usize| {
        let mut charged_to = stage.sim.now();
        loop {
            stage.write(database, ROW).await;
            let time = stage.sim.now() - std::mem::replace(&mut charged_to, stage.sim.now());
            let host = stage.audit.owner(&name(database)).and_then(|owner| stage.host(owner));
            host.inspect(|host| host.count_as_busy(time.min(ROUND_TRIP * 3).mul_f64(cores)));
        }
    };
    let load = join_all(databases.iter().map(&keep_busy));
    match select(Box::pin(story), Box::pin(load)).await {
        Either::Left((outcome, _)) => outcome,
        Either::Right(_) => unreachable!("the load never ends"),
    }
}

fn owners(stage: &Stage, databases: &[usize]) -> Vec<Option<Machine>> {
    databases.iter().map(|&database| stage.audit.owner(&name(database))).collect()
}

/// Waits until each has an owner to itself, and returns those.
async fn until_spread(stage: &Stage, databases: &[usize]) -> Vec<Option<Machine>> {
    let distinct = || owners(stage, databases).into_iter().flatten().collect::<BTreeSet<_>>();
    stage.until(|| distinct().len() == databases.len()).await;
    owners(stage, databases)
}

#[test]
fn heavy_databases_get_nodes_of_their_own_by_one_write_and_then_stay() {
    play(NODES, config(), async |stage| {
        let hot = hashed_to(FIRST, 3);
        let story = async {
            let (spread, took) = stage.timed(until_spread(&stage, &hot)).await;
            assert!(took < seconds(12), "{took:?}");
            let requests = stage.bucket.requests_during(stage.sim.sleep(seconds(90))).await;
            assert!(requests.iter().all(|request| request.key != keys::PLACEMENT));
            assert_eq!(owners(&stage, &hot), spread);
        };
        under_load(&stage, &hot, 0.3, story).await;
        assert_eq!((stage.times(Moment::Rebalanced), stage.times(Moment::Released)), (1, 2));
    });
}

#[test]
fn a_node_with_too_many_light_databases_passes_some_to_each_peer() {
    play(NODES, config(), async |stage| {
        let crowd = hashed_to(FIRST, 60);
        under_load(&stage, &crowd, 0.016, stage.sim.sleep(seconds(20))).await;
        for machine in stage.running() {
            let owned = crowd.iter().filter(|&&it| stage.owner(it) == machine).count();
            assert!((4..30).contains(&owned), "{machine:?} has {owned}");
        }
        assert_eq!(stage.metric(FIRST, r#"roost_assignments{unit="database"}"#), 0.0);
    });
}

#[test]
fn nothing_moves_from_an_evenly_busy_fleet_nor_for_one_database_that_fills_a_node() {
    play(NODES, config(), async |stage| {
        let even: Vec<_> = stage.running().into_iter().flat_map(|it| hashed_to(it, 3)).collect();
        under_load(&stage, &even, 0.25, stage.sim.sleep(seconds(15))).await;
        stage.sim.sleep(seconds(5)).await;
        under_load(&stage, &hashed_to(FIRST, 1), 1.0, stage.sim.sleep(seconds(15))).await;
        assert_eq!(stage.times(Moment::Rebalanced), 0);
    });
}

/// The flood is of their own tenant, so no fair queue lets them pass it.
fn moves_pass_a_flood(config: Config, sql: &'static str) {
    play(NODES, config, move |stage| async move {
        let hot = hashed_to(FIRST, 3);
        join_all(hot.iter().map(|&it| stage.write(it, ROW))).await;
        let open = async |number: u32| {
            stage.sim.sleep(seconds(1) * number / 100).await;
            let body = format!(
                r#"{{"requests":[{{"type":"sequence","sql":"{sql}"}},{{"type":"close"}}]}}"#
            );
            _ = stage.request(FIRST, pipeline(1000 + number as usize, body)).await;
        };
        let keep_writing = async |&database: &usize| {
            loop {
                let wait = stage.sim.within(seconds(2), stage.write(database, ROW)).await;
                assert!(wait.is_some(), "a write waited behind the flood");
            }
        };
        let story = join(join_all((0..1500).map(&open)), join_all(hot.iter().map(&keep_writing)));
        under_load(&stage, &hot, 0.4, stage.sim.within(seconds(15), story)).await;
        assert!(owners(&stage, &hot).iter().flatten().any(|&owner| owner != FIRST));
    });
}

#[test]
fn databases_that_move_do_not_join_a_queue_for_writes() {
    moves_pass_a_flood(Config { bucket_writes_per_s: 60.0, ..config() }, "CREATE TABLE t (x)");
}

#[test]
fn nor_a_queue_for_reads() {
    moves_pass_a_flood(Config { bucket_reads_per_s: 15.0, ..config() }, "SELECT 1");
}

#[test]
fn nothing_moves_by_load_with_rebalancing_off_but_a_node_that_returns_takes_its_own_back() {
    play(NODES, Config { rebalance: false, ..config() }, async |stage| {
        let hot = hashed_to(FIRST, 3);
        let story = async {
            stage.sim.sleep(seconds(20)).await;
            assert_eq!(owners(&stage, &hot), [Some(FIRST); 3]);
            stage.crash(FIRST);
            stage.until(|| !owners(&stage, &hot).contains(&Some(FIRST))).await;
            stage.start(FIRST);
            stage.until(|| owners(&stage, &hot) == [Some(FIRST); 3]).await;
        };
        under_load(&stage, &hot, 0.3, story).await;
        assert_eq!(stage.times(Moment::Rebalanced), 0);
    });
}

#[test]
fn homes_outlast_a_restart_of_either_node_and_of_the_whole_fleet() {
    play(NODES, config(), async |stage| {
        // What stays with the first node goes by hashing while that is away. Beside another hot
        // database it would rightly be moved, so it goes to a node that is too late to be given one.
        let spare = Machine(NODES - 1);
        let others: Vec<_> = (1..NODES).map(|node| format!("{:?}", Machine(node))).collect();
        let without_first = Placement::new(&others);
        let mut hot = hashed_to(FIRST, 100);
        hot.retain(|&it| without_first.home(&name(it)) == Some(others.len() - 1));
        hot.truncate(3);
        stage.drain(spare).await;
        stage.crash(spare);
        let story = async {
            let spread = until_spread(&stage, &hot).await;
            let writes = stage.times(Moment::Rebalanced);
            stage.start(spare);
            stage.until(|| stage.has_settled()).await;
            let target = spread.iter().flatten().copied().find(|&it| it != FIRST).unwrap();
            for victims in [vec![FIRST], vec![target], stage.running()] {
                victims.iter().for_each(|&machine| stage.crash(machine));
                stage.sim.sleep(seconds(15)).await;
                for &machine in &victims {
                    stage.wipe(machine);
                    stage.start(machine);
                }
                stage.sim.sleep(seconds(20)).await;
                assert_eq!(owners(&stage, &hot), spread, "after {victims:?}");
            }
            assert_eq!(stage.times(Moment::Rebalanced), writes);
        };
        under_load(&stage, &hot, 0.3, story).await;
    });
}

#[test]
fn a_node_that_missed_the_news_serves_every_request_and_catches_up_from_its_peers() {
    play(NODES, config(), async |stage| {
        let (hot, deaf) = (hashed_to(FIRST, 3), Machine(NODES - 1));
        let cut = stage.network.split(&[FIRST], &[deaf], Cut::Silent);
        under_load(&stage, &hot, 0.3, until_spread(&stage, &hot)).await;
        let has_caught_up = || stage.metric(deaf, "roost_placement_revision") == 1.0;
        assert!(stage.sim.eventually(seconds(2), has_caught_up).await);
        drop(cut);
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

#[test]
fn a_damaged_record_of_homes_stops_no_node_and_is_written_over_with_nothing_forgotten() {
    play(NODES, config(), async |stage| {
        let [earlier, later] = [FIRST, Machine(1)].map(|machine| hashed_to(machine, 3));
        under_load(&stage, &earlier, 0.3, until_spread(&stage, &earlier)).await;
        stage.bucket.tamper(keys::PLACEMENT, |_| Some(b"damaged".to_vec()));
        stage.crash(Machine(1));
        stage.start(Machine(1));
        stage.sim.sleep(seconds(5)).await;
        under_load(&stage, &later, 0.3, until_spread(&stage, &later)).await;
        let stored = PlacementRecord::decode(&stage.bucket.bytes(keys::PLACEMENT)).unwrap();
        assert_eq!((stored.revision, stored.assignments.len()), (2, 4));
    });
}

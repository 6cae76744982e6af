//! A node whose log is far slower than its peers' passes its databases on, with no failover.

use std::time::Duration;

use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Machine};

use crate::congestion::offer;
use crate::cpu::beside;
use crate::stage::{Stage, config, name, play_seeds, seconds};

const NODES: usize = 4;
const DATABASES: usize = NODES * 20;
const SLOW_ROUTE: BucketFault =
    BucketFault::SlowRoute { by: Duration::from_millis(600), over: Duration::from_secs(1) };

/// The waits of commits that are spread evenly, and take a tenth of each node's CPU.
async fn commit_for(stage: &Stage, time: Duration) -> Vec<Duration> {
    let compute = async {
        loop {
            stage.sim.sleep(seconds(1)).await;
            let hosts = stage.running().into_iter().filter_map(|machine| stage.host(machine));
            hosts.for_each(|host| host.count_as_busy(seconds(1) / 10));
        }
    };
    beside(compute, offer(stage, 60.0, 100, time)).await
}

#[test]
fn most_of_a_busy_nodes_databases_leave_its_slow_route_in_seconds() {
    play_seeds(3, NODES, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let held = || {
            let owner = |database| stage.audit.owner(&name(database));
            (0..DATABASES).filter(|&database| owner(database) == Some(Machine(0))).count()
        };
        commit_for(&stage, seconds(10)).await;
        let before = held();
        let _slow = stage.bucket.inject(Some(Machine(0)), SLOW_ROUTE);
        commit_for(&stage, seconds(15)).await;
        assert!(held() * 3 < before, "it still has {} of {before}", held());
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

#[test]
fn nothing_moves_while_the_bucket_is_as_slow_for_every_node() {
    play_seeds(2, NODES, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        commit_for(&stage, seconds(10)).await;
        let _slow = stage.bucket.inject(None, SLOW_ROUTE);
        let waits = commit_for(&stage, seconds(25)).await;
        assert!(waits[waits.len() / 2] > Duration::from_millis(600));
        assert_eq!(stage.times(Moment::Rebalanced), 0);
    });
}

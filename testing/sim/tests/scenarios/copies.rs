//! A restore drill: nodes run on a copy of the bucket, on the same network as the original's.

use std::collections::BTreeSet;

use futures::future::{join, join_all};
use roost_layout as layout;
use roost_sim::Fleet;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Cut, Machine, Verb};
use serde_json::json;

use crate::stage::{ROUND_TRIP, Stage, config, pipeline, play, seconds};

const DATABASES: usize = 20;
const DRILL: [Machine; 2] = [Machine(10), Machine(11)];

/// The reply's text, or nothing if the request failed.
async fn run(fleet: &Fleet, via: Machine, database: usize, sql: &str) -> String {
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]}).to_string();
    let reply = fleet.request(via, pipeline(database, body)).await;
    String::from_utf8(reply.unwrap_or_default().into()).unwrap()
}

/// Every term that some node of the fleet takes for a member.
fn terms(fleet: &Fleet) -> BTreeSet<String> {
    let nodes = fleet.running().into_iter().filter_map(|machine| fleet.node(machine));
    nodes.flat_map(|node| node.fleet().nodes).map(|member| member.term).collect()
}

/// Changes every database of the copy from its nodes' first moment, while the original is in use.
/// The copy must serve within 20 s, and the original must not notice, except to count it.
async fn drill(stage: &Stage, copy: &Fleet, machines: &[Machine]) {
    let (before, live) = (terms(stage), stage.running()[0]);
    machines.iter().for_each(|&machine| drop(copy.start(machine)));
    let mark = async |database: usize| {
        let via = machines[database % machines.len()];
        while run(copy, via, database, "CREATE TABLE IF NOT EXISTS drill (x)").await.is_empty() {
            stage.sim.sleep(ROUND_TRIP).await;
        }
    };
    let marked = stage.sim.within(seconds(20), join_all((0..DATABASES).map(&mark)));
    let in_use = async {
        // Long enough for the copy to seal and sweep the original's terms.
        for _ in 0..60 {
            stage.keep_writing(DATABASES, seconds(1), Manner::once_via(live)).await;
            assert_eq!(terms(stage), before);
        }
    };
    assert!(join(marked, in_use).await.0.is_some());
    assert!(copy.has_settled() && stage.has_settled());

    for database in 0..DATABASES {
        let tables = "SELECT group_concat(name) FROM sqlite_schema";
        assert!(run(copy, machines[0], database, tables).await.contains("drill"));
        assert!(!run(stage, live, database, tables).await.contains("drill"));
    }
    // The clients try any address that has been the original's.
    machines.iter().for_each(|&machine| copy.crash(machine));
    stage.read_back(DATABASES).await;
}

#[test]
fn a_copy_of_a_running_fleet_becomes_a_fleet_of_its_own_and_both_say_so() {
    for nodes in [1, 2] {
        play(3, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            drill(&stage, &stage.on_a_copy(), &DRILL[..nodes]).await;
            assert!(stage.metric(Machine(0), "roost_strangers_total") > 0.0);
        });
    }
}

#[test]
fn a_copy_of_a_killed_fleet_leaves_it_alone_once_it_is_back_at_the_same_addresses() {
    play(3, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let machines = stage.running();
        machines.iter().for_each(|&machine| stage.crash(machine));
        let copy = stage.on_a_copy();
        machines.iter().for_each(|&machine| drop(stage.start(machine)));
        stage.until(|| stage.has_settled()).await;
        drill(&stage, &copy, &DRILL).await;
    });
}

#[test]
fn a_copys_node_at_a_dead_nodes_address_is_not_taken_for_it() {
    play(3, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let (copy, dead) = (stage.on_a_copy(), Machine(2));
        // The swap is hidden, so that the original's calls, pings and news all reach the stranger.
        let hidden = stage.network.split(&stage.all_but(dead), &[dead], Cut::Unroutable);
        stage.crash(dead);
        copy.start(dead);
        stage.until(|| copy.node(dead).is_some()).await;
        drop(hidden);
        let longest =
            stage.keep_writing(DATABASES, seconds(30), Manner::once_via(Machine(0))).await;
        assert!(longest < seconds(10), "{longest:?}");
        let on_its_word = |machine| stage.metric(machine, r#"roost_seals_total{reason="gone"}"#);
        assert_eq!(stage.running().into_iter().map(on_its_word).sum::<f64>(), 0.0);
        assert!(terms(&stage).is_disjoint(&terms(&copy)));
        drill(&stage, &copy, &[dead]).await;
    });
}

/// The copy's node cannot reach the owners, so it would go through the node that it can reach.
#[test]
fn a_relay_carries_nothing_for_a_copys_node() {
    play(3, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let _cuts = stage.network.split(&DRILL, &[Machine(1), Machine(2)], Cut::Unroutable);
        drill(&stage, &stage.on_a_copy(), &DRILL).await;
    });
}

/// It is outnumbered and its log does not land, so it seals nobody, and goes on taking the original
/// for its fleet.
#[test]
fn a_copys_node_that_keeps_calling_costs_each_node_two_reads_a_minute() {
    play(3, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let copy = stage.on_a_copy();
        let terms = copy.bucket.keys(layout::TERMS).len();
        copy.start(DRILL[0]);
        while copy.bucket.keys(layout::TERMS).len() == terms {
            stage.sim.sleep(ROUND_TRIP / 10).await;
        }
        let _stall = copy.bucket.inject(None, BucketFault::StallUnder(layout::LOG));
        let pester = async |database| {
            loop {
                run(&copy, DRILL[0], database, "CREATE TABLE IF NOT EXISTS drill (x)").await;
                stage.sim.sleep(ROUND_TRIP).await;
            }
        };
        let minute = stage.sim.within(seconds(59), join_all((0..DATABASES).map(&pester)));
        let mut reads = stage.bucket.requests_during(minute).await;
        let ours = stage.bucket.keys(layout::TERMS);
        reads.retain(|read| read.verb == Verb::Get && layout::selects(layout::TERMS, &read.key));
        reads.retain(|read| !ours.contains(&read.key));
        for node in stage.running() {
            assert_eq!(stage.metric(node, "roost_strangers_total"), 2.0, "look-ups");
            let sent = Vec::from_iter(reads.iter().filter(|it| it.from == node).map(|it| it.sent));
            // A read that takes a moment over the usual round trip gets one hedged copy.
            let with_copies = Vec::from_iter(sent.chunk_by(|&a, &b| b - a < ROUND_TRIP * 11 / 10));
            assert_eq!(with_copies.len(), 2, "{sent:?}");
            assert!(with_copies.iter().all(|it| it.len() <= 2), "{sent:?}");
        }
    });
}

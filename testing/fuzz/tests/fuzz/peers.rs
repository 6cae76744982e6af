//! Every message between nodes, and every answer, garbled after the frames' checksums.

use std::time::Duration;

use futures::future::join_all;
use rand::{RngExt, SeedableRng};
use roost_fuzz::rig::{Objects, Rig, rows};
use roost_fuzz::{Dice, fuzz};
use roost_node::Account;

#[test]
fn garbled_messages_harm_no_node_and_the_fleet_serves_again_once_they_stop() {
    fuzz(400, |dice| {
        let garbler = Dice::from_rng(dice);
        Rig::run(dice.random(), Objects::new(), async move |rig| {
            rig.network.go_wrong(garbler, "n0", "n1");
            let mut nodes = Vec::new();
            for name in ["n0", "n1", "n2"] {
                nodes.push(rig.start(name).await.unwrap());
            }
            let use_all = async |sql: &str| {
                let each = (0..9).map(async |client: usize| {
                    let (node, name) = (&nodes[client % 3], format!("e{client}"));
                    node.describe(&Account::own(&name.parse().unwrap())).await.ok();
                    rows(node, &name, sql).await
                });
                join_all(each).await
            };
            for round in 0..10 {
                use_all(&format!("CREATE TABLE t{round} (body)")).await;
            }
            rig.network.heal();
            rig.sleep_s(20).await;
            assert!(use_all("CREATE TABLE healed (body)").await.iter().all(Option::is_some));
        });
    });
}

#[test]
fn garbled_reports_harm_no_node_that_an_operator_asks() {
    fuzz(2000, |dice| {
        let garbler = Dice::from_rng(dice);
        Rig::run(dice.random(), Objects::new(), async move |rig| {
            let mut nodes = Vec::new();
            for name in ["n0", "n1", "n2"] {
                nodes.push(rig.start(name).await.unwrap());
            }
            for name in 0..9 {
                rows(&nodes[0], &format!("e{name}"), "CREATE TABLE t (body)").await;
            }
            rig.sleep_s(5).await;
            rig.network.go_wrong(garbler, "n0", "n1");
            join_all((0..200).map(|_| nodes[2].survey(Duration::from_secs(600)))).await;
        });
    });
}

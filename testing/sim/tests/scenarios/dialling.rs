//! A node that its peers can call, and that cannot call them.

use roost_node::Failure;
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{Cut, InForce, Machine};

use crate::stage::{ROUND_TRIP, Stage, config, pipeline, play, seconds};

const DATABASES: usize = 20;
const CUTS: [Cut; 3] = [Cut::Silent, Cut::Refused, Cut::Unroutable];

fn block(stage: &Stage, from: Machine, to: &[Machine], how: Cut) -> Vec<InForce> {
    to.iter().map(|&to| stage.network.block_dials(from, to, how)).collect()
}

fn is_ready(stage: &Stage, machine: Machine) -> bool {
    stage.node(machine).unwrap().is_ready()
}

#[test]
fn a_node_that_cannot_dial_is_not_ready_refuses_at_once_and_keeps_serving_its_peers() {
    for cut in CUTS {
        play(4, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let (victim, others) = (stage.owner(0), stage.all_but(stage.owner(0)));
            let blocks = block(&stage, victim, &others, cut);
            assert!(stage.sim.eventually(seconds(6), || !is_ready(&stage, victim)).await);

            let elsewhere = (0..).find(|&database| stage.owner(database) != victim).unwrap();
            let request = stage.request(victim, pipeline(elsewhere, r#"{"requests":[]}"#));
            let (refusal, took) = stage.timed(request).await;
            assert!(matches!(refusal, Err(Unanswered::Failed(Failure::Retry(_)))), "{refusal:?}");
            assert!(took < ROUND_TRIP);

            stage.keep_writing(DATABASES, seconds(30), Manner::once_via(others[0])).await;
            assert!(!is_ready(&stage, victim) && others.iter().all(|&it| is_ready(&stage, it)));
            drop(blocks);
            assert!(stage.sim.eventually(seconds(6), || is_ready(&stage, victim)).await);
            assert_eq!(stage.times(Moment::SealBegun), 0, "{cut:?}");
        });
    }
}

#[test]
fn a_node_that_can_dial_one_peer_stays_ready_and_reaches_the_rest_through_it() {
    for cut in CUTS {
        play(4, config(), move |stage| async move {
            let _blocks = block(&stage, Machine(0), &[Machine(2), Machine(3)], cut);
            stage.sim.sleep(seconds(5)).await;
            stage.keep_writing(DATABASES, seconds(30), Manner::once_via(Machine(0))).await;
            assert!(stage.has_settled());
        });
    }
}

#[test]
fn neither_a_dead_peer_nor_the_loss_of_the_whole_network_makes_a_node_unready() {
    play(2, config(), async |stage| {
        stage.crash(Machine(1));
        assert!(!stage.sim.eventually(seconds(30), || !is_ready(&stage, Machine(0))).await);
    });
    for cut in CUTS {
        play(4, config(), move |stage| async move {
            let all = stage.running();
            let _cuts = stage.network.split(&all, &all, cut);
            let some_are_unready = || all.iter().any(|&machine| !is_ready(&stage, machine));
            assert!(!stage.sim.eventually(seconds(30), some_are_unready).await, "{cut:?}");
        });
    }
}

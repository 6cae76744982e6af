//! What is left to do when a seal ends, and how often it is done.

use futures::future::{join, join_all};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};

use crate::stage::{ROUND_TRIP, ROW, config, name, play, seconds};

#[test]
fn a_request_that_waited_for_a_seal_needs_only_the_news_a_swap_and_a_segment() {
    play(4, config(), async |stage| {
        stage.write(0, Effect::Blob { bytes: 20_000 }).await;
        // One commit is in a pack by then, and the next only in the log's tail.
        stage.sim.sleep(seconds(5)).await;
        stage.write(0, ROW).await;
        stage.crash(stage.owner(0));
        let sealed = async {
            while stage.times(Moment::SealFinished) == 0 {
                stage.sim.sleep(ROUND_TRIP / 20).await;
            }
            stage.sim.now()
        };
        let (sealed_at, ()) = join(sealed, stage.write(0, ROW)).await;
        // The fourth is for the sealer to hear that its swap has won, and for the log's pace.
        let took = stage.sim.now() - sealed_at;
        assert!(took < ROUND_TRIP * 4 + ROUND_TRIP / 2, "{took:?}");
    });
}

#[test]
fn a_fleet_that_restarts_unevenly_claims_each_database_once() {
    const DATABASES: usize = 60;
    play(4, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let machines = stage.running();
        machines.iter().for_each(|&machine| stage.crash(machine));
        let restart = async {
            for &machine in &machines {
                stage.start(machine);
                stage.sim.sleep(ROUND_TRIP * 3).await;
            }
        };
        join(restart, stage.write_all(DATABASES, Manner::DOGGED)).await;
        // Time for any that went to the wrong node to be moved.
        stage.sim.sleep(seconds(10)).await;
        assert_eq!(stage.times(Moment::Claimed), 2 * DATABASES as u64);
    });
}

#[test]
fn successors_finish_their_claims_although_the_node_is_back_before_its_seal_ends() {
    const DATABASES: usize = 60;
    play(4, config(), async |stage| {
        stage.sim.sleep(seconds(15)).await;
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let victim = stage.owner(0);
        stage.crash(victim);
        let write = async |database| {
            stage.write(database, ROW).await;
            assert_ne!(stage.audit.owner(&name(database)), Some(victim), "database {database}");
        };
        let restart = async {
            stage.sim.sleep(seconds(1)).await;
            stage.start(victim);
            stage.sim.sleep(ROUND_TRIP * 6).await;
            assert_eq!(stage.times(Moment::SealFinished), 0);
            // These go to the new home, which must leave them to the claims that are under way.
            join_all((0..DATABASES).map(&write)).await;
        };
        join(restart, join_all((0..DATABASES).map(&write))).await;
    });
}

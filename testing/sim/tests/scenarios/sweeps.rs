//! How soon dead terms leave the list of members.

use std::collections::{BTreeMap, BTreeSet};

use roost_format::Ring;
use roost_layout as layout;
use roost_node::Config;
use roost_sim::check::Moment;
use roost_sim::world::{BucketFault, Machine, Verb};

use crate::stage::{Stage, config, play, seconds};

fn listed(stage: &Stage) -> usize {
    stage.bucket.keys(layout::MEMBERS).len()
}

/// Leaves one more dead term.
async fn restart(stage: &Stage, machine: Machine) {
    stage.crash(machine);
    stage.start(machine);
    stage.until(|| stage.has_settled()).await;
}

#[test]
fn a_term_that_never_served_is_not_listed_for_long_however_late_its_mark_lands() {
    play(2, config(), async |stage| {
        let (begun, newcomer) = (stage.audit.next(Moment::TermBegun), Machine(2));
        stage.start(newcomer);
        begun.await;
        let held = stage.bucket.inject(Some(newcomer), BucketFault::StallUnder(layout::MEMBERS));
        stage.sim.sleep(seconds(1)).await;
        stage.crash(newcomer);
        stage.sim.sleep(seconds(100)).await;
        drop(held);
        stage.until(|| listed(&stage) == 3).await;
        assert!(stage.sim.eventually(seconds(90), || listed(&stage) == 2).await);
    });
}

/// A sweep deletes a whole ring, so a small one keeps this a test of the sweeps' order.
#[test]
fn many_last_sweeps_of_small_rings_finish_soon_on_a_short_budget() {
    sweep_many_terms(Config { ring: Ring::of(40), ..config() });
}

/// See journal/bugs/garbage_outlasts_its_times.md.
#[test]
#[should_panic(expected = "terms are still listed")]
fn many_last_sweeps_finish_soon_on_a_short_budget() {
    sweep_many_terms(config());
}

fn sweep_many_terms(config: Config) {
    const DEAD: usize = 50;
    play(1, Config { bucket_writes_per_s: 2.0, ..config }, async |stage| {
        let machine = stage.running()[0];
        for _ in 0..DEAD {
            restart(&stage, machine).await;
        }
        stage.sim.sleep(seconds(360)).await;
        assert!(listed(&stage) > DEAD / 2);
        let turns = seconds(DEAD as u64 * 3 / 2);
        let are_swept = stage.sim.eventually(turns, || listed(&stage) == 1).await;
        assert!(are_swept, "{} terms are still listed", listed(&stage));
    });
}

/// A node that missed the news of a seal may be the one to sweep, and its six minutes begin when it knows.
#[test]
fn every_node_reads_every_open_terms_record_in_as_many_rounds_as_there_are_nodes() {
    const NODES: usize = 8;
    play(NODES, config(), async |stage| {
        let rounds = stage.sim.sleep(seconds(8 * NODES as u64));
        let mut reads = stage.bucket.requests_during(rounds).await;
        reads.retain(|read| read.verb == Verb::Get && layout::selects(layout::TERMS, &read.key));
        let pairs: BTreeSet<_> = reads.iter().map(|read| (read.from, &read.key)).collect();
        assert_eq!(pairs.len(), NODES * NODES);
    });
}

#[test]
fn a_node_that_was_alone_gives_up_the_sweeps_that_fall_to_newcomers() {
    const DEAD: usize = 30;
    play(1, Config { bucket_writes_per_s: 4.0, ..config() }, async |stage| {
        let alone = stage.running()[0];
        for _ in 0..DEAD {
            stage.sim.sleep(seconds(20)).await;
            restart(&stage, alone).await;
        }
        stage.sim.sleep(seconds(45)).await;
        stage.grow(3).await;
        stage.sim.sleep(seconds(15)).await;
        let requests = stage.bucket.requests_during(stage.sim.sleep(seconds(60))).await;
        let mut sweepers = BTreeMap::new();
        for delete in requests.iter().filter(|request| request.verb == Verb::Delete) {
            let term = layout::folder_of(&delete.key).unwrap().to_owned();
            assert_eq!(*sweepers.entry(term).or_insert(delete.from), delete.from);
        }
        assert!(sweepers.len() > DEAD / 2, "{}", sweepers.len());
    });
}

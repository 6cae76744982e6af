//! Fleets whose links to the bucket are full of their own commits. They slow down, and lose no sound node.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join, select};
use parking_lot::Mutex;
use roost_format::{Stored, TermRecord, TermState, keys};
use roost_layout as layout;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Climate, InForce, Machine, Refuser, Requests};
use roost_sim::{CpuCost, Process};

use crate::cpu::{beside, fixed};
use crate::stage::{ROUND_TRIP, Stage, name, play_seeds, play_until_missed, seconds};

const DATABASES_EACH: usize = 20;

/// The first machine's link is the narrowest, and the last one's is `spread` times as wide.
fn narrow(stage: &Stage, least_bytes_per_s: f64, spread: f64, buffer: Duration) -> Vec<InForce> {
    stage.bucket.set_climate(Climate { spread: 1.5, ..Climate::steady(ROUND_TRIP) });
    let machines = stage.running();
    let narrow = |&machine: &Machine| {
        let rank = machine.0 as f64 / (machines.len() - 1).max(1) as f64;
        let bytes_per_s = least_bytes_per_s * spread.powf(rank);
        stage.bucket.inject(Some(machine), BucketFault::Bloated { bytes_per_s, buffer })
    };
    machines.iter().map(narrow).collect()
}

/// Begins commits at a fixed rate for each node, whatever becomes of them. Returns their waits, shortest
/// first. One that is unanswered at the end has waited until then.
pub async fn offer(stage: &Stage, per_s: f64, blob_bytes: usize, time: Duration) -> Vec<Duration> {
    let (sim, nodes, end) = (&stage.sim, stage.running().len(), stage.sim.now() + time);
    let commits = Arc::new(Mutex::new(Vec::new()));
    while sim.now() < end {
        let (stage, commits) = (stage.clone(), commits.clone());
        let commit = async move {
            let (number, sent) = (commits.lock().len(), stage.sim.now());
            commits.lock().push(end - sent);
            let name = name(stage.sim.dice().among(0..nodes * DATABASES_EACH));
            stage.clients.write(&name, Effect::Blob { bytes: blob_bytes }, Manner::DOGGED).await;
            commits.lock()[number] = stage.sim.now() - sent;
        };
        sim.spawn(Process::WORLD, None, commit.boxed());
        sim.sleep(sim.dice().gap(per_s * nodes as f64)).await;
    }
    let mut waits = commits.lock().clone();
    waits.sort();
    waits
}

/// About 1.2 MB of commits a second for each node, which reach the bucket three times or more.
const BUSY: (f64, usize) = (100.0, 4000);

/// The first node's link is full, and its peers' have room.
async fn fill_a_link(stage: &Stage) -> Vec<InForce> {
    stage.write_all(stage.running().len() * DATABASES_EACH, Manner::DOGGED).await;
    narrow(stage, 2.5e6, 8.0, Duration::from_millis(1500))
}

#[test]
fn a_node_whose_link_is_full_of_its_own_commits_keeps_its_databases() {
    play_seeds(2, 3, fixed(), async |stage| {
        assert!(keeps_its_databases_on_a_full_link(stage).await, "a sound node was sealed");
    });
}

/// See journal/bugs/full_link_costs_the_term.md.
#[test]
#[should_panic(expected = "misses the bound")]
fn it_keeps_them_every_time() {
    play_until_missed(3, fixed(), keeps_its_databases_on_a_full_link);
}

async fn keeps_its_databases_on_a_full_link(stage: Stage) -> bool {
    let _links = fill_a_link(&stage).await;
    offer(&stage, BUSY.0, BUSY.1, seconds(45)).await;
    assert!(stage.sim.times_reached("node: a request to the bucket is overdue") > 0);
    stage.times(Moment::SealBegun) == 0
}

#[test]
fn a_full_link_does_not_hide_that_its_node_is_sick() {
    let slower =
        |by_ms| BucketFault::SlowRoute { by: Duration::from_millis(by_ms), over: seconds(1) };
    for fault in [BucketFault::Hang(Requests::LargeWrites), slower(5000), slower(1500)] {
        play_seeds(1, 3, fixed(), move |stage| async move {
            let _links = fill_a_link(&stage).await;
            let fall_ill = async {
                stage.sim.sleep(seconds(10)).await;
                let _fault = stage.bucket.inject(Some(Machine(0)), fault);
                stage.sim.eventually(seconds(18), || stage.times(Moment::SealFinished) > 0).await
            };
            let load = Box::pin(offer(&stage, BUSY.0, BUSY.1, seconds(60)));
            let is_replaced =
                matches!(select(Box::pin(fall_ill), load).await, Either::Left((true, _)));
            assert!(is_replaced, "too late for P5: {fault:?}");
        });
    }
}

#[test]
fn a_full_link_does_not_excuse_requests_that_are_answered_with_errors() {
    play_seeds(1, 3, fixed(), async |stage| {
        let _links = fill_a_link(&stage).await;
        let fall_ill = async {
            stage.sim.sleep(seconds(10)).await;
            let fault = BucketFault::Errors(Requests::LargeWrites, Refuser::Proxy(413));
            let _fault = stage.bucket.inject(Some(Machine(0)), fault);
            let is_unwell = || stage.metric(Machine(0), "roost_unwell") > 0.0;
            stage.sim.eventually(seconds(11), is_unwell).await
        };
        assert!(beside(offer(&stage, BUSY.0, BUSY.1, seconds(60)), fall_ill).await);
    });
}

/// Two nodes reach the bucket through a machine that others have filled. Half of their requests still
/// take under a second, and their backlogs make them strained.
fn give_up_behind_a_full_machine(within: Duration) {
    play_seeds(1, 5, fixed(), move |stage| async move {
        stage.write_all(stage.running().len() * DATABASES_EACH, Manner::DOGGED).await;
        let slow = [Machine(0), Machine(1)];
        let _faults = [BucketFault::Slow, BucketFault::Narrow { bytes_per_s: 3e6 }]
            .map(|fault| slow.map(|machine| stage.bucket.inject(Some(machine), fault)));
        let mut seen = slow.map(|_| [false; 2]);
        let were_strained_and_gave_up = || {
            for (machine, [strained, unwell]) in slow.into_iter().zip(&mut seen) {
                *strained |= stage.metric(machine, "roost_strained") > 0.0;
                *unwell |= stage.metric(machine, "roost_unwell") > 0.0;
            }
            seen == [[true; 2]; 2]
        };
        let watch = stage.sim.eventually(within, were_strained_and_gave_up);
        let load = offer(&stage, BUSY.0, BUSY.1, within * 2);
        assert!(beside(load, watch).await, "they kept their databases: {seen:?}");
    });
}

#[test]
fn a_queue_that_is_not_of_its_own_bytes_does_not_excuse_a_node_for_good() {
    give_up_behind_a_full_machine(seconds(70));
}

/// See journal/bugs/mildly_sick_node_stays.md.
#[test]
#[should_panic(expected = "they kept their databases")]
fn a_queue_that_is_not_of_its_own_bytes_costs_a_node_its_databases_within_20_s() {
    give_up_behind_a_full_machine(seconds(20));
}

/// Its link carries its commits, but each transfer is slow, which once shrank the tail to 16 MB.
#[test]
fn a_busy_link_does_not_shrink_the_tail_until_commits_wait_for_packs() {
    play_seeds(1, 1, fixed(), async |stage| {
        stage.write_all(DATABASES_EACH, Manner::DOGGED).await;
        let _link = narrow(&stage, 20e6, 1.0, Duration::from_millis(300));
        let waits = offer(&stage, 500.0, 8000, seconds(25)).await;
        assert!(waits.last() < Some(&seconds(2)), "{:?}", waits.last());
    });
}

/// `CPUS` has the nodes, what a task's poll costs in microseconds, and each node's commits a second during
/// an overload of 20 s, in which the store is starved too. A trickle of commits follows.
#[test]
#[ignore = "a measurement, for journal/full-links.md"]
fn measure_a_fleet_that_is_short_of_cpu() {
    let figures = std::env::var("CPUS").unwrap();
    let figures = Vec::from_iter(figures.split(' ').map(|it| it.parse::<usize>().unwrap()));
    let [nodes, poll_us, per_s] = figures[..] else { panic!("three figures") };
    play_seeds(1, nodes, fixed(), move |stage| async move {
        stage.write_all(nodes * DATABASES_EACH, Manner::DOGGED).await;
        let per_poll = Duration::from_micros(poll_us as u64);
        let cost = CpuCost { per_poll, per_stopwatch_reading: per_poll };
        stage.running().into_iter().for_each(|it| stage.host(it).unwrap().set_cpu_cost(cost));
        let counts = || {
            let commits = stage
                .running()
                .into_iter()
                .map(|it| stage.metric(it, "roost_commit_wait_seconds_count") as u64);
            [commits.sum(), stage.network.messages(), stage.network.pings()]
        };
        for round in 0..9 {
            let _starved = (round == 1).then(|| stage.bucket.inject(None, BucketFault::Slow));
            let before = counts();
            let waits =
                offer(&stage, if round == 1 { per_s as f64 } else { 0.5 }, 100, seconds(20)).await;
            let (after, median, seals) =
                (counts(), waits[waits.len() / 2], stage.times(Moment::SealBegun));
            let [commits, messages, pings] =
                [0, 1, 2].map(|it| (after[it] - before[it]) / 20 / nodes as u64);
            eprintln!(
                "{median:.1?}; {commits} commits, {messages} messages, {pings} pings; {seals} seals"
            );
        }
    });
}

/// `LINKS` has the seeds, the nodes, the narrowest link in MB/s, how many times as wide the widest is, their
/// buffer in seconds, each node's commits a second, their blobs' bytes, the seconds, and a fault's number.
#[test]
#[ignore = "a measurement, for journal/full-links.md"]
fn measure_a_fleet_on_full_links() {
    let figures = std::env::var("LINKS").unwrap();
    let figures = Vec::from_iter(figures.split(' ').map(|it| it.parse::<f64>().unwrap()));
    let [seeds, nodes, mb_per_s, spread, buffer_s, per_s, blob_bytes, time_s, sick] = figures[..]
    else {
        panic!("nine figures")
    };
    play_seeds(seeds as u64, nodes as usize, fixed(), move |stage| async move {
        stage.write_all(nodes as usize * DATABASES_EACH, Manner::DOGGED).await;
        let _links = narrow(&stage, mb_per_s * 1e6, spread, Duration::from_secs_f64(buffer_s));
        let fall_ill = async {
            let fault = match sick as usize {
                0 => return None,
                1 => BucketFault::Hang(Requests::Reads),
                2 => BucketFault::Hang(Requests::LargeWrites),
                3 => BucketFault::SlowRoute { by: seconds(5), over: seconds(1) },
                4 => BucketFault::SlowRoute { by: Duration::from_millis(1500), over: seconds(1) },
                _ => BucketFault::Stall,
            };
            stage.sim.sleep(seconds(15)).await;
            let fault = stage.bucket.inject(Some(Machine(0)), fault);
            let is_sealed = || stage.times(Moment::SealFinished) > 0;
            let took = stage.timed(stage.sim.eventually(seconds(25), is_sealed)).await.1;
            eprint!("sealed after {took:.1?}; ");
            Some(fault)
        };
        let load = offer(&stage, per_s, blob_bytes as usize, seconds(time_s as u64));
        let (waits, _fault) = join(load, fall_ill).await;
        let [p50, p99, most] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
        let seals = stage.times(Moment::SealBegun);
        let gave_up =
            stage.sim.times_reached("node: giving up this node's databases until it is well");
        eprintln!("{p50:.2?}, {p99:.2?}, {most:.2?}; {seals} seals, {gave_up} gave up");
    });
}

/// A busy node dies with a long tail. The `fault` is on its first sealer's route alone, so any other
/// node could seal at full speed.
fn seal_with_a_fault_on_the_sealers_route(fault: BucketFault) {
    play_seeds(3, 4, fixed(), move |stage| async move {
        stage.write_all(stage.running().len() * DATABASES_EACH, Manner::DOGGED).await;
        let fail_over = async {
            let no_packs = stage.bucket.inject(None, BucketFault::StallUnder(layout::PACKS));
            for _ in 0..80 {
                stage.write(0, Effect::Blob { bytes: 55_000 }).await;
            }
            let term = keys::term(stage.audit.record(&name(0)).unwrap().owner.unwrap());
            stage.crash(stage.owner(0));
            drop(no_packs);
            let (killed, begun) = (stage.sim.now(), stage.audit.next(Moment::SealBegun));
            let _fault = stage.bucket.inject(Some(begun.await), fault);
            let state = || TermRecord::decode(&stage.bucket.bytes(&term)).unwrap().state;
            let left = seconds(20) - (stage.sim.now() - killed);
            stage.sim.eventually(left, || state() == TermState::Sealed).await
        };
        let load = offer(&stage, BUSY.0, BUSY.1, seconds(200));
        assert!(beside(load, fail_over).await, "too late for P5");
    });
}

#[test]
fn a_busy_sealer_whose_route_carries_nothing_is_relieved_in_time() {
    seal_with_a_fault_on_the_sealers_route(BucketFault::Hang(Requests::All));
}

/// It asks the others to wait, since its bytes move. See journal/bugs/failover_needs_bandwidth.md.
#[test]
#[should_panic(expected = "too late for P5")]
fn so_is_one_whose_route_is_merely_narrow() {
    seal_with_a_fault_on_the_sealers_route(BucketFault::Narrow { bytes_per_s: 1.5e6 });
}

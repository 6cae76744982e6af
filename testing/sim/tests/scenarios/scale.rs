//! What joins, watching and deaths cost as the fleet grows. Each node's part must not grow with it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join;
use roost_layout as layout;
use roost_node::Config;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, BucketRequest, Cut, Machine, Verb};

use crate::stage::{Stage, config, play_seeds, seconds};

/// Each event is given this long, so that what it leaves running is counted too.
const WINDOW: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum Event {
    AllStart,
    Nothing,
    OneJoins,
    OneIsKilled,
    AThirdIsKilled,
    AThirdJoins,
    AThirdLosesPower,
    AllRestart,
}

struct Bill {
    /// Until every node is ready and knows the others, and every database has been written.
    took: Duration,
    requests: Vec<BucketRequest>,
    messages: u64,
}

impl Bill {
    fn by_kind(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        for BucketRequest { verb, key, .. } in &self.requests {
            let kind = layout::kind_of(key).unwrap_or("other");
            *counts.entry(format!("{verb:?} {kind}")).or_default() += 1;
        }
        counts
    }
}

impl Event {
    async fn bill(self, stage: &Stage, nodes: usize) -> Bill {
        let (messages_before, mut took) = (stage.network.messages(), Duration::ZERO);
        let event = async { took = stage.timed(self.happen(stage, nodes)).await.1 };
        let requests = stage.bucket.requests_during(join(event, stage.sim.sleep(WINDOW))).await;
        Bill { took, requests, messages: stage.network.messages() - messages_before }
    }

    async fn happen(self, stage: &Stage, nodes: usize) {
        let a_third = || (0..nodes).skip(1).step_by(3).map(Machine);
        let start = |machine| drop(stage.start(machine));
        let (mut dark, mut frozen) = (Vec::new(), Vec::new());
        match self {
            Self::AllStart => (0..nodes).map(Machine).for_each(start),
            Self::Nothing => {}
            Self::OneJoins => start(Machine(nodes)),
            Self::OneIsKilled => stage.crash(Machine(nodes)),
            Self::AThirdIsKilled => a_third().for_each(|machine| stage.crash(machine)),
            Self::AThirdJoins => a_third().for_each(start),
            Self::AThirdLosesPower => dark.extend(a_third()),
            Self::AllRestart => {
                let running = stage.running();
                running.iter().for_each(|&machine| stage.crash(machine));
                running.into_iter().for_each(start);
            }
        }
        frozen.extend(dark.iter().map(|&machine| stage.host(machine).unwrap().freeze(None)));
        let settle =
            async || assert!(stage.sim.eventually(seconds(40), || stage.has_settled()).await);
        if let Self::AllStart | Self::AllRestart = self {
            settle().await;
        }
        stage.write_all(nodes * 2, Manner { via: Some(Machine(0)), ..Manner::DOGGED }).await;
        dark.into_iter().for_each(|machine| stage.crash(machine));
        settle().await;
    }
}

/// The bucket's budget grows with the fleet, as it would have to.
fn config_for(nodes: usize) -> Config {
    let (bucket_writes_per_s, bucket_reads_per_s) = (45.0 * nodes as f64, 70.0 * nodes as f64);
    Config { bucket_writes_per_s, bucket_reads_per_s, sleep_after: seconds(600), ..config() }
}

fn reads_of_terms(requests: &[BucketRequest]) -> usize {
    let of_terms = |it: &&BucketRequest| layout::selects(layout::TERMS, &it.key);
    requests.iter().filter(of_terms).filter(|it| it.verb == Verb::Get).count()
}

/// Reads of terms' records in a fleet of 60, for each node, during the last of these events.
fn assert_reads_of_terms(events: &'static [Event], most_for_each_node: usize) {
    const NODES: usize = 60;
    play_seeds(1, 0, config_for(NODES), move |stage| async move {
        let mut requests = Vec::new();
        for event in events {
            requests = event.bill(&stage, NODES).await.requests;
        }
        let deaths = events.iter().filter(|it| matches!(it, Event::AThirdLosesPower)).count();
        assert_eq!(stage.times(Moment::SealBegun), (deaths * NODES / 3) as u64);
        let reads = reads_of_terms(&requests);
        assert!(reads <= NODES * most_for_each_node, "{reads} reads of terms");
    });
}

/// That would be 60 reads for each node.
#[test]
fn no_node_reads_the_record_of_every_term_that_joins() {
    assert_reads_of_terms(&[Event::AllStart], 40);
}

/// That would be 20 reads for each node.
#[test]
fn no_node_reads_the_record_of_every_term_that_dies() {
    assert_reads_of_terms(&[Event::AllStart, Event::AThirdLosesPower], 5);
}

/// The dead are too many to be read by all: that would be 120 reads for each node, and their seals as many again.
#[test]
fn no_node_reads_the_record_of_every_term_when_all_restart() {
    const NODES: usize = 120;
    play_seeds(1, 0, config_for(NODES), async |stage| {
        Event::AllStart.happen(&stage, NODES).await;
        let Bill { took, requests, .. } = Event::AllRestart.bill(&stage, NODES).await;
        let reads = reads_of_terms(&requests);
        assert!(reads < NODES * NODES && took < seconds(6), "{reads} reads, {took:?}");
        assert_eq!(stage.times(Moment::SealBegun), NODES as u64);
    });
}

/// Every node is told within a second, though the sender's first heralds are silent.
#[test]
fn news_passes_heralds_that_have_just_lost_power() {
    const NODES: usize = 48;
    play_seeds(16, NODES, config_for(NODES), async |stage| {
        let dark = Vec::from_iter((1..NODES).step_by(3).map(Machine));
        let _frozen = Vec::from_iter(dark.iter().map(|&it| stage.host(it).unwrap().freeze(None)));
        let leaver = stage.node(Machine(0)).unwrap().fleet().node;
        let has_heard = |machine: &Machine| {
            dark.contains(machine)
                || stage.node(*machine).unwrap().fleet().nodes.iter().all(|it| it.name != leaver)
        };
        let have_all_heard = || stage.all_but(Machine(0)).iter().all(has_heard);
        let heard = stage.sim.eventually(Duration::from_millis(1300), have_all_heard);
        assert!(join(stage.drain(Machine(0)), heard).await.1);
    });
}

/// No watcher has a read lease, so all hold back. That must only slow them.
#[test]
fn a_large_fleet_on_a_very_slow_bucket_still_replaces_a_dead_node() {
    const NODES: usize = 30;
    play_seeds(1, NODES, config_for(NODES), async |stage| {
        let _slow =
            stage.bucket.inject(None, BucketFault::SlowRoute { by: seconds(2), over: seconds(1) });
        stage.sim.sleep(seconds(5)).await;
        let _dark = stage.host(Machine(1)).unwrap().freeze(None);
        assert!(stage.sim.eventually(seconds(16), || stage.times(Moment::SealBegun) == 1).await);
    });
}

/// The links cannot carry even the usual pings, and relays and inquiries would only add to those.
#[test]
fn a_large_fleet_whose_answers_are_all_late_asks_less_and_still_replaces_a_dead_node() {
    const NODES: usize = 30;
    play_seeds(1, NODES, config_for(NODES), async |stage| {
        let messages = async || {
            let before = stage.network.messages();
            stage.sim.sleep(WINDOW).await;
            stage.network.messages() - before
        };
        stage.sim.sleep(seconds(4)).await;
        let usual = messages().await;
        let narrow = |machine| stage.network.narrow(500.0, machine);
        let _narrow = Vec::from_iter(stage.running().into_iter().map(narrow));
        stage.sim.sleep(WINDOW).await;
        let strained = messages().await;
        eprintln!("MSG {strained} {usual} {}", stage.times(Moment::SealBegun));
        assert!(strained < usual, "{strained} messages, where there were {usual}");
        assert_eq!(stage.times(Moment::SealBegun), 0);
        let _dark = stage.host(Machine(1)).unwrap().freeze(None);
        assert!(stage.sim.eventually(WINDOW, || stage.times(Moment::SealBegun) == 1).await);
    });
}

/// The smaller side is sealed, and its juries must then keep most of it out.
#[test]
fn a_split_of_a_fleet_that_is_larger_than_a_jury_settles_on_the_larger_side() {
    split_settles_on_the_larger_side::<24>();
}

#[test]
fn so_does_a_split_of_one_whose_counts_seek_no_relays() {
    split_settles_on_the_larger_side::<48>();
}

#[test]
fn so_does_a_split_of_one_that_is_larger_than_its_panel() {
    split_settles_on_the_larger_side::<80>();
}

#[test]
fn one_of_three_zones_carries_on_in_a_fleet_that_is_larger_than_its_panel() {
    const NODES: usize = 72;
    play_seeds(1, NODES, config_for(NODES), async |stage| {
        stage.write_all(NODES, Manner::DOGGED).await;
        let machines = stage.running();
        let (first, others) = machines.split_at(NODES / 3);
        let (second, third) = others.split_at(NODES / 3);
        let _cuts =
            [(first, others), (second, third)].map(|(a, b)| stage.network.split(a, b, Cut::Silent));
        let manner = Manner { via: Some(first[0]), timeout: seconds(3), ..Manner::DOGGED };
        let written = stage.sim.within(seconds(20), stage.write_all(NODES, manner)).await;
        assert!(written.is_some(), "too late for P5");
        stage.sim.sleep(WINDOW).await;
        assert_eq!(stage.times(Moment::SealBegun), others.len() as u64);
    });
}

fn split_settles_on_the_larger_side<const NODES: usize>() {
    play_seeds(2, NODES, config_for(NODES), async |stage| {
        stage.write_all(NODES, Manner::DOGGED).await;
        let machines = stage.running();
        let (larger, smaller) = machines.split_at(NODES * 3 / 4);
        let split = stage.network.split(larger, smaller, Cut::Silent);
        let manner = Manner { via: Some(larger[0]), ..Manner::DOGGED };
        assert!(stage.keep_writing(NODES, seconds(25), manner).await < seconds(20));
        assert_eq!(stage.times(Moment::SealBegun), smaller.len() as u64);
        drop(split);
        stage.until(|| stage.has_settled()).await;
        stage.read_back(NODES).await;
    });
}

#[test]
#[ignore = "a measurement, for journal/large-fleets.md"]
fn measure_what_each_event_costs() {
    use Event::*;
    let nodes: usize = std::env::var("NODES").map_or(20, |nodes| nodes.parse().unwrap());
    play_seeds(1, 0, config_for(nodes), move |stage| async move {
        for event in [
            AllStart,
            Nothing,
            OneJoins,
            OneIsKilled,
            AThirdIsKilled,
            AThirdJoins,
            AThirdLosesPower,
            AllRestart,
        ] {
            let bill = event.bill(&stage, nodes).await;
            let Bill { took, messages, .. } = bill;
            let requests = bill.requests.len();
            eprintln!("{nodes} {event:?}: {took:.1?}, {messages} messages, {requests} requests");
            eprintln!("    {:?}", bill.by_kind());
        }
    });
}

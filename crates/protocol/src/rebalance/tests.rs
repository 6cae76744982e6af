//! A fleet on paper, whose databases move the moment that they are assigned.

use roost_format::DatabaseName;

use super::*;
use crate::scheduler::Account;
use crate::scheduler::tuning::placement::{ABOVE_PEERS, FULL};

const MEMORY_BYTES: usize = 1 << 30;

struct Fleet {
    nodes: Vec<String>,
    balancers: BTreeMap<String, (Balancer, Reading)>,
    /// The cores that each database would use if it could.
    demands: BTreeMap<Account, f64>,
    /// Where all of that runs.
    pool: Pool,
    /// A commit's wait at the gate, in seconds, by its node and that node's load.
    gate: fn(usize, f64) -> f64,
    record: PlacementRecord,
    now: Instant,
}

impl Fleet {
    /// Each node has one thread, of which 200 light databases use about `base`.
    fn new(nodes: usize, base: f64) -> Self {
        let mut fleet = Self {
            nodes: (0..nodes).map(|node| format!("n{node}")).collect(),
            balancers: BTreeMap::new(),
            demands: BTreeMap::new(),
            pool: Pool::Requests,
            gate: |_, _| 0.15,
            record: PlacementRecord::default(),
            now: Instant::default(),
        };
        (0..nodes).for_each(|node| _ = fleet.add("base", node, 200, base / 200.0));
        fleet
    }

    /// Adds databases that hash to `node`, or changes their demand.
    fn add(&mut self, group: &str, node: usize, count: usize, cores: f64) -> Vec<DatabaseName> {
        let hashed = Placement::new(&self.nodes);
        let names = (0..).map(|number| format!("{group}-{number}").parse().unwrap());
        let names: Vec<_> = names.filter(|it| hashed.home(it) == Some(node)).take(count).collect();
        self.demands.extend(names.iter().map(|name| (Account::own(name), cores)));
        names
    }

    fn placement(&self) -> Placement {
        Placement::of(&self.nodes, &self.record)
    }

    fn homes(&self, names: &[DatabaseName]) -> Vec<String> {
        let placement = self.placement();
        names.iter().map(|name| self.nodes[placement.home(name).unwrap()].clone()).collect()
    }

    fn loads(&self, placement: &Placement) -> Vec<f64> {
        let mut loads = vec![0.0; self.nodes.len()];
        for (account, cores) in &self.demands {
            loads[placement.home(&account.database).unwrap()] += cores;
        }
        loads
    }

    fn busiest(&self) -> f64 {
        self.loads(&self.placement()).into_iter().fold(0.0, f64::max)
    }

    fn run(&mut self, seconds: u32) {
        let mut placement = self.placement();
        for _ in 0..seconds {
            self.now = self.now + READ_EVERY;
            self.work(&placement);
            for us in 0..self.nodes.len() {
                if let Some(record) = self.take_turn(Outlook {
                    record: &self.record.clone(),
                    placement: &placement,
                    us,
                }) {
                    self.record = record;
                    placement = self.placement();
                }
            }
        }
    }

    /// A node that cannot meet its demand gives each database the same fraction.
    fn work(&mut self, placement: &Placement) {
        let loads = self.loads(placement);
        for (_, reading) in self.balancers.values_mut() {
            (reading.open_databases, reading.free_bytes) = (Vec::new(), MEMORY_BYTES);
        }
        for (account, cores) in &self.demands {
            let node = placement.home(&account.database).unwrap();
            let time = READ_EVERY.mul_f64(cores / loads[node].max(1.0));
            let (_, reading) = self.balancers.entry(self.nodes[node].clone()).or_default();
            (reading.at, reading.threads) = (self.now, 1);
            if self.pool == Pool::Memory {
                let bytes = (MEMORY_BYTES as f64 * time.as_secs_f64()) as usize;
                reading.open_databases.push((account.clone(), bytes));
                reading.free_bytes = reading.free_bytes.saturating_sub(bytes);
                continue;
            }
            let wait = Duration::from_secs_f64((self.gate)(node, loads[node]));
            reading.passed.commits += 1;
            reading.passed.waited += wait;
            reading.is_link_full = wait > READ_EVERY;
            reading.busy += if self.pool == Pool::Requests { time } else { Duration::ZERO };
            reading.accounts.entry(account.clone()).or_default().time[self.pool as usize] += time;
        }
    }

    fn take_turn(&mut self, outlook: Outlook<'_>) -> Option<PlacementRecord> {
        let (now, revision) = (self.now, outlook.record.revision);
        let offer = |node: usize| {
            let (peer, _) = self.balancers.get(&self.nodes[node]).filter(|_| node != outlook.us)?;
            Some(Offer { node, revision, loads: peer.offer(now, revision)?, wait: peer.wait() })
        };
        let offers: Vec<_> = (0..self.nodes.len()).filter_map(offer).collect();
        let peers = self.balancers.iter().filter(|(name, _)| **name != self.nodes[outlook.us]);
        let waits = Vec::from_iter(peers.filter_map(|(_, (peer, _))| peer.wait()));
        let (balancer, reading) = self.balancers.get_mut(&self.nodes[outlook.us])?;
        let is_due = balancer.handle_reading(reading.clone(), outlook);
        is_due.then(|| balancer.decide(now, outlook, &offers, &waits))?
    }
}

#[test]
fn heavy_databases_are_spread_before_their_node_is_in_trouble_and_then_stay() {
    let mut fleet = Fleet::new(8, 0.1);
    let hot = fleet.add("hot", 0, 4, 0.15);
    fleet.run(6);
    let mut homes = fleet.homes(&hot);
    let spread = fleet.record.clone();
    assert_eq!(spread.assignments.len(), 3, "{spread:?}");
    homes.sort();
    homes.dedup();
    assert_eq!(homes.len(), 4);
    for cores in [0.6, 0.05, 0.6, 0.15] {
        fleet.add("hot", 0, 4, cores);
        fleet.run(200);
    }
    assert_eq!(fleet.record, spread);
}

#[test]
fn a_node_whose_memory_is_full_of_databases_passes_shards_on_and_does_not_take_them_back() {
    let mut fleet = Fleet { pool: Pool::Memory, ..Fleet::new(4, 0.05) };
    fleet.add("crowd", 0, 200, 1.5 / 200.0);
    fleet.run(30);
    assert!(fleet.busiest() < 0.7, "{}", fleet.busiest());
    let spread = fleet.record.clone();
    fleet.run(1000);
    assert_eq!(fleet.record, spread);
}

#[test]
fn a_node_with_too_many_light_databases_passes_shards_to_all_its_peers() {
    let mut fleet = Fleet::new(4, 0.05);
    fleet.add("crowd", 0, 200, 1.5 / 200.0);
    fleet.run(60);
    assert!(fleet.busiest() < 1.7 / 4.0 + ABOVE_PEERS, "{:?}", fleet.loads(&fleet.placement()));
    assert!(fleet.record.assignments.iter().all(|it| matches!(it.unit, Unit::Shard { .. })));
    assert!(fleet.record.revision <= 2);
}

#[test]
fn slow_sql_is_spread_too() {
    let mut fleet = Fleet { pool: Pool::Offload, ..Fleet::new(4, 0.05) };
    fleet.add("reports", 0, 8, 0.2);
    fleet.run(60);
    assert!(fleet.busiest() < FULL, "{:?}", fleet.loads(&fleet.placement()));
}

#[test]
fn nothing_moves_when_nothing_would_be_gained() {
    let evenly_busy = Fleet::new(4, 0.7);
    let mut wholly_overloaded = Fleet::new(4, 1.2);
    wholly_overloaded.add("hot", 0, 5, 0.3);
    let mut filled_by_one = Fleet::new(4, 0.2);
    filled_by_one.add("hot", 0, 1, 3.0);
    let mut alone = Fleet::new(1, 0.2);
    alone.add("hot", 0, 5, 0.3);
    for mut fleet in [evenly_busy, wholly_overloaded, filled_by_one, alone] {
        fleet.run(60);
        assert_eq!(fleet.record, PlacementRecord::default());
    }
}

#[test]
fn nothing_moves_for_a_small_gain_or_to_a_peer_that_it_would_fill() {
    // The peers' load, the first node's light load, and each of its two heavy databases.
    for (peers, light, heavy) in [(0.45, 0.65, 0.0), (0.4, 0.15, 0.3), (0.62, 0.5, 0.25)] {
        let mut fleet = Fleet::new(4, peers);
        fleet.add("base", 0, 200, light / 200.0);
        fleet.add("hot", 0, 2, heavy);
        fleet.run(30);
        assert_eq!(fleet.record, PlacementRecord::default(), "with peers at {peers}");
    }
}

#[test]
fn a_heavy_database_is_not_carried_off_in_its_shard() {
    for group in ["a", "b", "c", "d", "e", "f"] {
        let mut fleet = Fleet::new(4, 0.05);
        fleet.add("crowd", 0, 200, 0.6 / 200.0);
        let heavy = fleet.add(group, 0, 1, 0.3);
        fleet.run(10);
        assert!(fleet.record.revision > 0 && fleet.homes(&heavy) == ["n0"]);
    }
}

#[test]
fn a_burst_moves_nothing() {
    let mut fleet = Fleet::new(4, 0.1);
    for _ in 0..10 {
        fleet.add("hot", 0, 4, 0.5);
        fleet.run(2);
        fleet.add("hot", 0, 4, 0.01);
        fleet.run(1);
    }
    assert_eq!(fleet.record, PlacementRecord::default());
}

#[test]
fn busy_nodes_do_not_all_fill_the_one_that_has_room() {
    let mut fleet = Fleet::new(4, 0.05);
    fleet.run(10);
    for second in 0..60 {
        // One after another, so that each decides before the last one's moves show.
        fleet.add("hot", second.min(2), 6, 0.15);
        fleet.run(1);
        assert!(fleet.loads(&fleet.placement())[3] <= FULL);
    }
    assert!(fleet.record.revision > 0);
}

#[test]
fn a_runaway_tenant_moves_nobody_else() {
    let mut fleet = Fleet::new(4, 0.15);
    let neighbours: Vec<_> = (0..4).flat_map(|node| fleet.add("warm", node, 1, 0.1)).collect();
    let before = fleet.homes(&neighbours);
    for node in [0, 1, 2, 3, 0, 1] {
        let mut accounts = Vec::new();
        for database in fleet.add("runaway", node, 3, 0.0) {
            accounts.push(Account { tenant: "runaway".parse().unwrap(), database });
        }
        fleet.demands.extend(accounts.iter().map(|account| (account.clone(), 0.25)));
        fleet.run(40);
        accounts.iter().for_each(|account| _ = fleet.demands.remove(account));
    }
    let is_runaway = |unit: &Unit| format!("{unit:?}").contains("runaway");
    assert!(fleet.record.assignments.iter().all(|assignment| is_runaway(&assignment.unit)));
    assert_eq!(fleet.homes(&neighbours), before);
}

#[test]
fn homes_outlast_a_restart_of_either_node() {
    let mut fleet = Fleet::new(6, 0.1);
    let hot = fleet.add("hot", 0, 3, 0.3);
    fleet.run(60);
    let homes = fleet.homes(&hot);
    for name in &homes {
        let node = fleet.nodes.iter().position(|node| node == name).unwrap();
        fleet.nodes.remove(node);
        fleet.balancers.remove(name);
        // Whichever has come back to the first node, its own is no longer the heaviest there.
        let assigned = hot.iter().zip(&homes).filter(|(_, home)| *home != "n0");
        fleet.demands.extend(assigned.map(|(it, _)| (Account::own(it), 0.32)));
        fleet.run(20);
        fleet.nodes.insert(node, name.clone());
        fleet.run(60);
        assert_eq!(fleet.homes(&hot), homes, "after the restart of {name}");
    }
}

#[test]
fn assignments_are_given_up_long_after_their_load_or_their_node_has_gone() {
    let mut fleet = Fleet::new(5, 0.05);
    fleet.add("hot", 0, 3, 0.3);
    fleet.add("crowd", 1, 200, 0.9 / 200.0);
    fleet.run(60);
    let spread = fleet.record.clone();
    fleet.add("hot", 0, 3, 0.001);
    fleet.add("crowd", 1, 200, 0.1 / 200.0);
    fleet.nodes.pop();
    fleet.run(500);
    assert!(!spread.assignments.is_empty() && fleet.record == spread);
    fleet.run(1_000);
    assert_eq!(fleet.record.assignments, []);
}

#[test]
fn time_outside_sql_is_blamed_on_requests_and_forwarding_stays_with_the_node() {
    let (small, scan) = ["small", "scan"].map(|name| Account::own(&name.parse().unwrap())).into();
    let time = |ms| [Duration::from_millis(ms), Duration::from_secs(9)];
    let used = |ms, requests| Used { time: time(ms), requests };
    let last = Reading {
        at: Instant::default() + READ_EVERY,
        threads: 1,
        busy: Duration::from_millis(900),
        received: 990,
        accounts: [(small, used(100, 4_000)), (scan, used(300, 10))].into(),
        ..Reading::default()
    };
    let window = Window { first: &Reading::default(), last: &last, pool: Pool::Requests };
    let ms = window.cores_by_account().map(|(_, cores)| (cores * 1e3).round() as u64);
    assert_eq!(ms.collect::<Vec<_>>(), [301, 500]);
}

#[test]
fn a_node_with_a_slow_route_passes_on_nearly_all_and_is_given_nothing() {
    let mut fleet =
        Fleet { gate: |node, _| if node == 0 { 1.2 } else { 0.15 }, ..Fleet::new(8, 0.2) };
    let hot = fleet.add("hot", 0, 1, 0.1);
    fleet.run(10);
    let left = fleet.loads(&fleet.placement())[0];
    assert!(left <= 0.3 / 4.0 && fleet.homes(&hot) != ["n0"], "{left}");
    fleet.add("crowd", 1, 200, 0.7 / 200.0);
    fleet.run(100);
    assert!(fleet.loads(&fleet.placement())[0] <= left && fleet.busiest() < 0.6);
}

#[test]
fn a_node_whose_link_is_too_narrow_keeps_some_and_then_nothing_moves() {
    let gate = |node, load| if node == 0 && load > 0.15 { 0.5 } else { 0.15 };
    let mut fleet = Fleet { gate, ..Fleet::new(8, 0.3) };
    fleet.run(100);
    assert!((0.01..0.15).contains(&fleet.loads(&fleet.placement())[0]));
    assert_eq!(fleet.record.revision, 1);
}

#[test]
fn nothing_moves_for_a_wait_that_is_shared_or_brief_or_short_or_to_peers_that_are_full() {
    let slow: fn(usize, f64) -> f64 = |node, _| if node == 0 { 2.0 } else { 0.15 };
    let shared: fn(usize, f64) -> f64 = |node, _| if node < 5 { 2.0 } else { 0.15 };
    let short: fn(usize, f64) -> f64 = |node, _| if node == 0 { 0.1 } else { 0.01 };
    for (gate, base, seconds) in
        [(shared, 0.2, 60), (slow, 0.2, 6), (short, 0.2, 60), (slow, FULL, 60)]
    {
        let mut fleet = Fleet::new(8, base);
        for _ in 0..5 {
            fleet.gate = |_, _| 0.15;
            fleet.run(5);
            fleet.gate = gate;
            fleet.run(seconds);
        }
        assert_eq!(fleet.record.revision, 0);
    }
}

#[test]
fn a_database_that_fills_any_link_moves_once_and_is_then_left_to_itself() {
    let mut fleet =
        Fleet { gate: |_, load| if load >= 0.3 { 2.0 } else { 0.15 }, ..Fleet::new(8, 0.05) };
    let flood = fleet.add("flood", 0, 1, 0.3);
    fleet.run(15);
    let home = fleet.homes(&flood);
    assert_ne!(home, ["n0"]);
    for _ in 0..40 {
        fleet.run(10);
        assert_eq!(fleet.homes(&flood), home);
    }
    assert!(fleet.busiest() < 0.32, "{}", fleet.busiest());
}

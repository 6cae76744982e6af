//! Another kind of run: one trouble, which lasts, in a fleet that is otherwise calm.
//!
//! A storm's faults end by themselves and overlap, so it can ask for service only after healing. Here
//! the promises are held to account while the trouble is in force:
//!
//! - If it is one node's, a healthy peer exists, so every database takes each write within 20 s (P5).
//! - If every link between nodes is cut, so does the one node that clients reach.
//! - If it is the whole bucket's, a takeover would only add to it, so nobody is sealed.
//! - If it is a hostile tenant, both hold (P6).
//! - If a node dies with large commits in its log, on a narrow bucket, the small databases keep P5.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use roost_format::DatabaseName;
use roost_node::world::Runtime;
use roost_protocol::log::READ_LEASE;

use crate::check::{Moment, require};
use crate::clients::{Clients, Effect, Hostile, Manner};
use crate::dice::Dice;
use crate::faults::{lasting_bucket_fault, stutter_times};
use crate::plan::Plan;
use crate::run::{BACK_WITHIN, all_are_served, garbage_goes, reckon};
use crate::sim::Process;
use crate::world::{BucketFault, Climate, Cut, DiskFault, InForce, Machine};
use crate::{Fleet, Logs, Report, Sim};

/// Time for a seal that was decided on during the trouble to begin.
const AFTERMATH: Duration = Duration::from_secs(30);
/// Counted from the healing. Large databases take as long as their bytes do.
const LARGE_BACK_WITHIN: Duration = Duration::from_secs(200);
const LARGE_ARE_BACK: &str = "large: every database was read back";
const CUTS: [Cut; 3] = [Cut::Silent, Cut::Refused, Cut::Unroutable];

#[derive(Clone, Debug)]
enum Trouble {
    OneNode(Machine, NodeFault),
    /// Clients reach only this machine.
    Split(Machine, Cut),
    WholeBucket(BucketFault),
    Tenant(Hostile),
    LargeTail(LargeTail),
}

/// Gray failures: the node is alive, and something that it needs is not.
#[derive(Clone, Copy, Debug)]
enum NodeFault {
    Bucket(BucketFault),
    Disk(DiskFault),
    Stutter(Duration, Duration),
    RuntimeStuck(Runtime),
    CannotDial(Cut),
}

pub fn run_lasting_seed(seed: u64, logs: Logs) -> Report {
    run(seed, logs, Trouble::draw)
}

/// The trouble is always a split, which so takes no seeds from the others.
pub fn run_split_seed(seed: u64, logs: Logs) -> Report {
    run(seed, logs, |dice, plan| {
        Trouble::Split(Machine(dice.among(0..plan.nodes)), dice.pick(&CUTS))
    })
}

fn run(seed: u64, logs: Logs, draw: fn(&Dice, &mut Plan) -> Trouble) -> Report {
    Sim::run(seed, logs, async move |sim| {
        let (dice, mut plan) = (sim.dice(), Plan::draw_calm(sim.dice()));
        let trouble = draw(dice, &mut plan);
        sim.log(Logs::Events, format_args!("{:?}, {:?}", plan.config, plan.calm_climate));
        let fleet = Fleet::new(&sim, plan.config.clone(), plan.calm_climate);
        let clients = Clients::new(&fleet);
        let mut healthy = fleet.grow(plan.nodes).await;
        healthy.retain(|&node| Some(node) != trouble.victim());
        if let Trouble::Split(reached, _) = trouble {
            healthy = vec![reached];
        }

        let load = sim.new_process("clients");
        let writers = Writers { clients: clients.clone(), healthy, trouble: trouble.clone() };
        for name in &plan.load.databases {
            sim.spawn(load, None, writers.clone().write_to(sim.clone(), name.clone()).boxed());
        }
        sim.sleep(dice.seconds(3.0..40.0)).await;
        sim.log(Logs::Events, format_args!("{trouble:?}"));
        let in_force = trouble.inflict(&fleet, &clients, load);
        sim.sleep(dice.seconds(45.0..150.0)).await;
        sim.kill(load);
        sim.log(Logs::Events, format_args!("healing"));
        drop(in_force);

        all_are_served(&sim, &clients, &plan.load.databases).await;
        if let Trouble::LargeTail(_) = trouble {
            let are_back =
                sim.eventually(LARGE_BACK_WITHIN, || sim.times_reached(LARGE_ARE_BACK) > 0).await;
            let refused = sim.times_reached("bucket: an object was too large");
            let evidence = || format!("{trouble:?}, with {refused} writes refused for their size");
            sim.uphold("large databases come back too", require(are_back, evidence));
        }
        if let Trouble::WholeBucket(_) | Trouble::Tenant(_) = trouble {
            sim.sleep(AFTERMATH).await;
            let seals = sim.times_reached("step: SealBegun");
            let finding = require(seals == 0, || format!("{seals} seals for {trouble:?}"));
            sim.uphold("a trouble that is no node's own seals nobody", finding);
        }
        let has_settled = sim.eventually(Duration::from_secs(120), || fleet.has_settled()).await;
        sim.uphold(
            "a node that is well again rejoins",
            require(has_settled, || format!("{trouble:?}")),
        );
        if dice.chance(0.3) {
            garbage_goes(&fleet).await;
        }
        reckon(&plan, &fleet, &clients).await;
    })
}

impl Trouble {
    fn draw(dice: &Dice, plan: &mut Plan) -> Self {
        let victim = Machine(dice.among(0..plan.nodes));
        match dice.among(0..20) {
            0 => Self::LargeTail(LargeTail::draw(dice, victim, plan)),
            1..3 => Self::Tenant(Hostile::draw(dice, &plan.load.databases, &mut plan.config)),
            3..7 => Self::WholeBucket(lasting_bucket_fault(dice)),
            _ => {
                let fault = NodeFault::draw(dice);
                // Of two nodes with a broken link between them, neither can tell which is at fault. P5
                // assumes a healthy majority.
                if let NodeFault::CannotDial(_) = fault {
                    plan.nodes = plan.nodes.max(3);
                }
                Self::OneNode(victim, fault)
            }
        }
    }

    fn victim(&self) -> Option<Machine> {
        match *self {
            Self::OneNode(victim, _) | Self::LargeTail(LargeTail { victim, .. }) => Some(victim),
            Self::Split(..) | Self::WholeBucket(_) | Self::Tenant(_) => None,
        }
    }

    fn inflict(&self, fleet: &Arc<Fleet>, clients: &Arc<Clients>, load: Process) -> Vec<InForce> {
        match *self {
            Self::OneNode(victim, fault) => {
                fleet.sim.spawn(load, None, hide_the_seal(fleet.clone(), victim).boxed());
                fault.inflict(fleet, victim)
            }
            Self::Split(_, how) => fleet.network.split(&fleet.machines(), &fleet.machines(), how),
            Self::WholeBucket(fault) => vec![fleet.bucket.inject(None, fault)],
            Self::LargeTail(large) => {
                // It outlasts the other clients, until it has read its databases back.
                fleet.sim.spawn(
                    Process::WORLD,
                    None,
                    large.run(fleet.clone(), clients.clone()).boxed(),
                );
                Vec::new()
            }
            Self::Tenant(ref hostile) => {
                fleet.sim.spawn(load, None, hostile.clone().run(clients.clone(), load).boxed());
                Vec::new()
            }
        }
    }
}

/// A node that gives up its term is sealed with no wait for its read lease. For as long as that lasts it
/// hears nothing, so that only its own shut gate keeps it from answering.
async fn hide_the_seal(fleet: Arc<Fleet>, victim: Machine) {
    fleet.audit.next(Moment::SealBegun).await;
    let cut = |peer| fleet.network.cut(peer, victim, Cut::Silent);
    let _cuts = Vec::from_iter(fleet.machines().into_iter().map(cut));
    let _deaf = fleet.bucket.inject(Some(victim), BucketFault::Deaf);
    fleet.sim.sleep(READ_LEASE).await;
}

impl NodeFault {
    fn draw(dice: &Dice) -> Self {
        use DiskFault::{Corrupt, Full, Hung, Slow, Unreadable};
        let (stopped, running) = stutter_times(dice);
        dice.weighted(&[
            (Self::Bucket(lasting_bucket_fault(dice)), 12.0),
            (Self::Disk(dice.pick(&[Hung, Hung, Slow, Full, Unreadable, Corrupt])), 2.0),
            (Self::Stutter(stopped, running), 2.0),
            (
                Self::RuntimeStuck(dice.pick(&[
                    Runtime::Log,
                    Runtime::Requests,
                    Runtime::Background,
                ])),
                1.0,
            ),
            (Self::CannotDial(dice.pick(&CUTS)), 1.0),
        ])
    }

    fn inflict(self, fleet: &Fleet, victim: Machine) -> Vec<InForce> {
        let host = fleet.host(victim).expect("no node has died");
        match self {
            Self::Bucket(fault) => vec![fleet.bucket.inject(Some(victim), fault)],
            Self::Disk(fault) => vec![fleet.disk(victim).inject(fault)],
            Self::Stutter(stopped, running) => vec![host.stutter(stopped, running)],
            Self::RuntimeStuck(runtime) => vec![host.freeze(Some(runtime))],
            Self::CannotDial(how) => {
                let peers = fleet.machines().into_iter().filter(|&peer| peer != victim);
                peers.map(|peer| fleet.network.cut(victim, peer, how)).collect()
            }
        }
    }
}

/// A node dies while a few of its databases are being rewritten.
#[derive(Clone, Copy, Debug)]
struct LargeTail {
    victim: Machine,
    databases: usize,
    commit_bytes: usize,
    dies_after: Duration,
}

impl LargeTail {
    /// Of all the commits. Each byte costs real time.
    const TOTAL_BYTES: usize = 80 << 20;

    fn draw(dice: &Dice, victim: Machine, plan: &mut Plan) -> Self {
        plan.config.cache_bytes = dice.magnitude(64e6..512e6) as u64;
        let link_bytes_per_s = dice.magnitude(3e6..30e6);
        let total_bytes_per_s = link_bytes_per_s * dice.magnitude(1.0..3.0);
        plan.calm_climate = Climate { link_bytes_per_s, total_bytes_per_s, ..plan.calm_climate };
        let (commit_bytes, dies_after) =
            (dice.magnitude(1e5..12e6) as usize, dice.seconds(2.0..20.0));
        Self { victim, databases: dice.among(1..5), commit_bytes, dies_after }
    }

    async fn run(self, fleet: Arc<Fleet>, clients: Arc<Clients>) {
        let (mut large, mut names) = (Vec::new(), (0..30).map(|number| format!("large{number}")));
        while let Some(name) = names.next().filter(|_| large.len() < self.databases) {
            let name = name.parse().expect("a valid name");
            clients.write(&name, Effect::Row { bytes: 10 }, Manner::DOGGED).await;
            large.extend((fleet.audit.owner(&name) == Some(self.victim)).then_some(name));
        }
        let rewrite = async |name| {
            for _ in 0..Self::TOTAL_BYTES / self.databases / self.commit_bytes {
                let effect = Effect::Blob { bytes: self.commit_bytes / 2 };
                clients.write(name, effect, Manner::DOGGED).await;
            }
        };
        let rewrites: Vec<_> = large.iter().map(&rewrite).collect();
        fleet.sim.within(self.dies_after, join_all(rewrites)).await;
        fleet.sim.log(Logs::Events, format_args!("the large commits end"));
        fleet.crash(self.victim);
        for name in &large {
            clients.read_back(name).await;
        }
        fleet.sim.reach(LARGE_ARE_BACK);
    }
}

/// One client for each database, which times each of its writes.
#[derive(Clone)]
struct Writers {
    clients: Arc<Clients>,
    healthy: Vec<Machine>,
    trouble: Trouble,
}

impl Writers {
    /// Some databases are busy, some sleep between their writes, and some are made in the trouble.
    async fn write_to(self, sim: Sim, name: DatabaseName) {
        let (dice, clients) = (sim.dice(), &self.clients);
        let (per_s, blobs) = (dice.magnitude(0.03..3.0), dice.pick(&[0.0, 0.0, 0.2]));
        loop {
            sim.sleep(dice.gap(per_s)).await;
            let effect = match dice.chance(blobs) {
                true => Effect::Blob { bytes: dice.magnitude(5e3..1e5) as usize },
                false => Effect::Row { bytes: dice.magnitude(10.0..3000.0) as usize },
            };
            let manner = Manner { via: Some(dice.pick(&self.healthy)), ..Manner::DOGGED };
            let write = async { while clients.write(&name, effect, manner).await.is_none() {} };
            // The sick node's own clients may wait, but must not be told anything wrong.
            let via = manner.via.filter(|_| matches!(self.trouble, Trouble::Split(..)));
            let anywhere =
                Manner { via, attempts: 1, timeout: Duration::from_secs(1), ..Manner::DOGGED };
            let read = clients.read(&name, dice.chance(0.3), anywhere);
            if let Trouble::WholeBucket(_) = self.trouble {
                join(write, read).await;
                continue;
            }
            let (written, _) = join(sim.within(BACK_WITHIN, write), read).await;
            let finding = require(written.is_some(), || format!("{name} with {:?}", self.trouble));
            sim.uphold("P5: a database takes writes while a trouble lasts", finding);
        }
    }
}

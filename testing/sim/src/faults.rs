//! Faults, drawn from the seed. Each is a task that lasts as long as the fault, so they overlap freely.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use roost_layout as layout;
use roost_node::world::Runtime;

use roost_node::ReadMode;

use crate::check::Moment;
use crate::dice::Dice;
use crate::record::Logs;
use crate::sim::Process;
use crate::world::{BucketFault, Cut, DiskFault, Host, Machine, Refuser, Requests};
use crate::{Fleet, Sim};

/// A sealer waits ten ninths of a read lease's trust, which is enough while rates are this close to true.
const MAX_DRIFT: f64 = 0.04;
const MAX_MACHINES: usize = 9;
const PREFIXES: [&str; 8] = [
    layout::MARKERS,
    layout::RECORDS,
    layout::LAYERS,
    layout::LOG,
    layout::MEMBERS,
    layout::OVERFLOW,
    layout::PACKS,
    layout::TERMS,
];

#[derive(Clone, Copy, Debug)]
enum Kind {
    Crash,
    /// A crash that peers see only as silence.
    PowerOff,
    Drain,
    Freeze,
    FreezeRuntime,
    /// Its requests' threads are always behind, so it refuses work and passes databases on.
    Overload,
    /// It keeps up, but is much busier than its peers. So databases are moved while they are in use.
    Busy,
    /// It is frozen for most of the time, and runs for just long enough to seem alive.
    Stutter,
    CutFromBucket,
    /// A proxy tells it that objects are not there, or that its writes have landed.
    Misled,
    CutFromPeers,
    CutFromAll,
    /// Peers take it for dead and seal it at once, while it still serves its own clients.
    SeemGone,
    /// Cut off from everything, and then given the bucket back a prefix at a time. So it can finish
    /// what it had begun, long after it was replaced and before it finds out.
    Overtaken,
    Disk,
    Clocks,
    Link,
    Split,
    Join,
    WholeBucket,
    /// Large commits outlast their deadlines, while the log goes on and reads are answered.
    OverflowStalls,
    ThirdDies,
    AllDie,
    /// Strikes whoever next takes a certain step, just as it lands.
    Ambush,
}

const WEIGHTS: [(Kind, f64); 24] = [
    (Kind::Crash, 3.0),
    (Kind::PowerOff, 2.0),
    (Kind::Drain, 2.0),
    (Kind::Freeze, 4.0),
    (Kind::FreezeRuntime, 4.0),
    (Kind::CutFromBucket, 4.0),
    (Kind::Misled, 2.0),
    (Kind::CutFromPeers, 2.0),
    (Kind::CutFromAll, 2.0),
    (Kind::SeemGone, 3.0),
    (Kind::Overtaken, 4.0),
    (Kind::Overload, 1.5),
    (Kind::Busy, 5.0),
    (Kind::Stutter, 1.5),
    (Kind::Disk, 2.0),
    (Kind::Clocks, 1.0),
    (Kind::Link, 2.0),
    (Kind::Split, 1.0),
    (Kind::Join, 1.0),
    (Kind::WholeBucket, 3.0),
    (Kind::OverflowStalls, 1.0),
    (Kind::ThirdDies, 0.7),
    (Kind::AllDie, 0.4),
    (Kind::Ambush, 8.0),
];

const BAD_MOMENTS: [Moment; 17] = [
    Moment::TermBegun,
    Moment::SealBegun,
    Moment::SealPlaced,
    Moment::Fenced,
    Moment::SealFinished,
    Moment::HeirsNamed,
    Moment::Swept,
    Moment::PackWritten,
    Moment::Claimed,
    Moment::Inherited,
    Moment::Settled,
    Moment::Checkpointed,
    Moment::Released,
    Moment::Rebalanced,
    Moment::Replaced,
    Moment::LayerWritten,
    Moment::LayersMerged,
];

#[derive(Clone, Debug)]
pub(crate) struct Faults {
    per_s: f64,
    /// Each run leaves some kinds out, so that the others meet more often.
    kinds: Vec<(Kind, f64)>,
    /// Whether a frozen node's clock may stand still.
    pub clocks_stop: bool,
}

impl Faults {
    /// If so, clients must ask for strict reads.
    pub fn can_deceive(&self, reads: ReadMode) -> bool {
        self.clocks_stop && reads == ReadMode::Quick
    }

    pub fn draw(dice: &Dice) -> Self {
        let mut kinds = WEIGHTS.to_vec();
        dice.shuffle(&mut kinds);
        kinds.truncate(dice.among(3..kinds.len() + 1));
        Self { per_s: dice.magnitude(0.05..0.8), kinds, clocks_stop: dice.chance(0.1) }
    }

    /// Goes on until `process` is killed, which ends every fault but leaves dead nodes dead.
    pub async fn run(self, fleet: Arc<Fleet>, process: Process) {
        let striker = Arc::new(Striker { fleet, clocks_stop: self.clocks_stop });
        let (sim, dice) = (striker.sim(), striker.sim().dice());
        striker.fleet.running().into_iter().for_each(|machine| striker.start(machine));
        loop {
            sim.sleep(dice.gap(self.per_s)).await;
            let (striker, kind) = (striker.clone(), dice.weighted(&self.kinds));
            let victim = dice.pick(&striker.fleet.machines());
            sim.spawn(process, None, async move { striker.strike(kind, victim).await }.boxed());
        }
    }
}

/// One that no retry gets round.
pub(crate) fn lasting_bucket_fault(dice: &Dice) -> BucketFault {
    use BucketFault::{Deaf, Errors, Hang, Narrow, ShortListings, SlowRoute, Stall, Unreachable};
    use Requests::{All, Deletes, LargeWrites, Listings, Reads, Under, Writes};
    let under = Under(dice.pick(&PREFIXES));
    let requests = dice.pick(&[
        All,
        Reads,
        Reads,
        Listings,
        Writes,
        LargeWrites,
        Deletes,
        under,
        under,
        under,
    ]);
    let status = dice.pick(&[200, 403, 404, 404, 404, 412, 502, 503]);
    let refuser = dice.pick(&[
        Refuser::Policy,
        Refuser::Proxy(status),
        Refuser::Proxy(status),
        Refuser::ProxyAfterwards(status),
        Refuser::CredentialService(status),
    ]);
    dice.weighted(&[
        (Errors(requests, refuser), 8.0),
        (Hang(requests), 3.0),
        (SlowRoute { by: dice.seconds(0.5..10.0), over: dice.seconds(1.0..40.0) }, 3.0),
        (Narrow { bytes_per_s: dice.magnitude(2e3..5e5) }, 1.5),
        (ShortListings, 1.0),
        (dice.pick(&[Stall, Deaf, Unreachable]), 1.0),
    ])
}

/// How long a process that stutters is stopped, and how long it then runs.
pub(crate) fn stutter_times(dice: &Dice) -> (Duration, Duration) {
    (dice.seconds(0.3..4.0), dice.seconds(0.01..0.3))
}

struct Striker {
    fleet: Arc<Fleet>,
    clocks_stop: bool,
}

impl Striker {
    fn sim(&self) -> &Sim {
        &self.fleet.sim
    }

    async fn strike(&self, kind: Kind, victim: Machine) {
        let Fleet { sim, bucket, network, .. } = &*self.fleet;
        let (dice, mut all) = (sim.dice(), self.fleet.machines());
        dice.shuffle(&mut all);
        // The longest outlast a sweep, so that a node wakes to find its term collected.
        let lasts = dice.pick(&[0.05..3.0, 1.0..15.0, 1.0..15.0, 10.0..70.0]);
        let lasts = dice.seconds(lasts);
        sim.log(Logs::Events, format_args!("{kind:?} at {victim:?} for {lasts:.3?}"));
        sim.reach(&format!("fault: {kind:?}"));
        let host = self.fleet.host(victim);
        let any_cut =
            dice.pick(&[Cut::Silent, Cut::Silent, Cut::Refused, Cut::Unroutable, Cut::Flaky]);

        let mut in_force = Vec::new();
        match kind {
            Kind::Crash => self.fleet.crash(victim),
            Kind::PowerOff => {
                in_force.extend(network.split(&[victim], &all, Cut::Silent));
                self.fleet.crash(victim);
            }
            Kind::Drain => {
                self.fleet.drain(victim).await;
                sim.sleep(dice.seconds(0.001..2.0)).await;
                self.fleet.crash(victim);
            }
            Kind::Freeze => {
                in_force.extend(host.as_ref().map(|host| host.freeze(None)));
                in_force.extend(host.filter(|_| self.clocks_stop).map(|host| host.stop_clock()));
            }
            Kind::FreezeRuntime => {
                let runtime = dice.pick(&[Runtime::Log, Runtime::Requests, Runtime::Background]);
                sim.log(Logs::Events, format_args!("the runtime is {runtime:?}"));
                in_force.extend(host.map(|host| host.freeze(Some(runtime))));
            }
            Kind::Overload => {
                let end = sim.now() + lasts * 2;
                while let Some(host) = host.as_ref().filter(|_| sim.now() < end) {
                    sim.sleep(dice.seconds(0.001..0.01)).await;
                    let _behind = host.freeze(Some(Runtime::Requests));
                    let round = dice.seconds(0.1..0.3);
                    host.count_as_busy(round);
                    sim.sleep(round).await;
                }
            }
            Kind::Busy => {
                let (end, utilization) = (sim.now() + lasts * 4, dice.magnitude(0.6..1.0));
                while let Some(host) = host.as_ref().filter(|_| sim.now() < end) {
                    let round = Duration::from_millis(100);
                    host.count_as_busy(round.mul_f64(utilization));
                    sim.sleep(round).await;
                }
            }
            Kind::Stutter => {
                let (stopped, running) = stutter_times(dice);
                in_force.extend(host.map(|host| host.stutter(stopped, running)));
            }
            Kind::CutFromBucket => in_force.push(bucket.inject(Some(victim), self.bucket_fault())),
            Kind::Misled => {
                let requests = dice.pick(&[Requests::Reads, Requests::Under(dice.pick(&PREFIXES))]);
                let fault =
                    BucketFault::Errors(requests, Refuser::Proxy(dice.pick(&[404, 404, 200])));
                sim.log(Logs::Events, format_args!("the bucket's fault is {fault:?}"));
                in_force.push(bucket.inject(Some(victim), fault));
            }
            Kind::CutFromPeers => in_force.extend(all.iter().flat_map(|&peer| {
                dice.pick(&[
                    vec![(victim, peer)],
                    vec![(peer, victim)],
                    vec![(peer, victim), (victim, peer)],
                ])
                .into_iter()
                .map(|(from, to)| network.cut(from, to, any_cut))
            })),
            Kind::CutFromAll => {
                in_force.extend(network.split(&[victim], &all, any_cut));
                in_force.push(bucket.inject(Some(victim), self.bucket_fault()));
            }
            Kind::SeemGone => {
                in_force.extend(all.iter().map(|&peer| network.cut(peer, victim, Cut::Refused)));
                if dice.chance(0.5) {
                    in_force.push(bucket.inject(Some(victim), self.bucket_fault()));
                }
            }
            Kind::Overtaken => {
                in_force.extend(network.split(&[victim], &all, Cut::Refused));
                let stall = |prefix| bucket.inject(Some(victim), BucketFault::StallUnder(prefix));
                let mut stalls = Vec::from(PREFIXES.map(stall));
                dice.shuffle(&mut stalls);
                sim.sleep(dice.seconds(3.0..50.0)).await;
                for stall in stalls {
                    drop(stall);
                    sim.sleep(dice.seconds(0.1..3.0)).await;
                }
            }
            Kind::Disk => {
                use DiskFault::{Corrupt, Full, Hung, Slow, Stale, Unreadable};
                let fault = dice.pick(&[Full, Unreadable, Corrupt, Stale, Slow, Hung]);
                in_force.extend(all.iter().map(|&machine| self.fleet.disk(machine).inject(fault)));
            }
            Kind::Clocks => host.iter().for_each(|host| self.skew(host)),
            Kind::Link => in_force.push(network.cut(victim, all[0], any_cut)),
            Kind::Split => {
                let (left, right) = all.split_at(all.len() / 2);
                in_force.extend(network.split(left, right, any_cut));
            }
            Kind::Join => self.start(Machine(all.len().min(MAX_MACHINES - 1))),
            Kind::WholeBucket => in_force.push(bucket.inject(None, self.bucket_fault())),
            Kind::OverflowStalls => {
                in_force.push(bucket.inject(None, BucketFault::StallUnder(layout::OVERFLOW)));
                sim.sleep(self.fleet.config.patience).await;
            }
            Kind::ThirdDies | Kind::AllDie => {
                let count =
                    if matches!(kind, Kind::AllDie) { all.len() } else { all.len().div_ceil(3) };
                let kind = dice.pick(&[Kind::Crash, Kind::PowerOff]);
                join_all(all[..count].iter().map(|&victim| self.strike_boxed(kind, victim))).await;
            }
            Kind::Ambush => {
                let moment = dice.pick(&BAD_MOMENTS);
                let victim = self.fleet.audit.next(moment).await;
                sim.reach(&format!("fault: struck at {moment:?}"));
                use Kind::{Crash, CutFromAll, Freeze, FreezeRuntime, Misled, Overtaken, SeemGone};
                let kind = dice.pick(&[
                    Crash,
                    Crash,
                    Freeze,
                    FreezeRuntime,
                    CutFromAll,
                    SeemGone,
                    Overtaken,
                    Overtaken,
                    Misled,
                ]);
                self.strike_boxed(kind, victim).await;
            }
        }
        sim.sleep(lasts).await;
        if matches!(kind, Kind::Crash | Kind::PowerOff | Kind::Drain) {
            self.start(victim);
        }
    }

    fn strike_boxed(&self, kind: Kind, victim: Machine) -> futures::future::BoxFuture<'_, ()> {
        self.strike(kind, victim).boxed()
    }

    fn bucket_fault(&self) -> BucketFault {
        use BucketFault::{Deaf, LateWrites, Slow, Stall, StallUnder, Throttle, Unreachable};
        let dice = self.sim().dice();
        let prefix = dice.pick(&PREFIXES);
        let aimed = dice.pick(&[
            LateWrites(""),
            LateWrites(prefix),
            StallUnder(prefix),
            StallUnder(prefix),
        ]);
        let whole = dice.pick(&[Stall, Deaf, Unreachable, Throttle, Slow]);
        let fault = dice.weighted(&[(whole, 5.0), (aimed, 4.0), (lasting_bucket_fault(dice), 5.0)]);
        self.sim().log(Logs::Events, format_args!("the bucket's fault is {fault:?}"));
        fault
    }

    fn start(&self, machine: Machine) {
        self.skew(&self.fleet.start(machine));
    }

    fn skew(&self, host: &Host) {
        let dice = self.sim().dice();
        host.set_clock_rate(1.0 + MAX_DRIFT * dice.pick(&[-1.0, 1.0, dice.fraction() * 2.0 - 1.0]));
        host.jump_wall_clock();
    }
}

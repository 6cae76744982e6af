//! One node's clocks and threads.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use roost_node::world::{self, BoxFuture, Instant, Runtime, Usage};

use super::InForce;
use super::Machine;
use crate::cpu::CpuCost;
use crate::sim::{Process, Sim};

pub(crate) const CLOCK_STOPPED: &str = "fault: a clock stood still";
pub(crate) const CLOCK_SKEWED: &str = "fault: a clock drifted or jumped";
/// Some time in 2030.
pub const WALL_CLOCK_S: f64 = 1.9e9;

pub(crate) fn clock_stopped_on(machine: Machine) -> String {
    format!("{CLOCK_STOPPED} on {machine:?}")
}

#[derive(Clone)]
pub struct Host {
    sim: Sim,
    process: Process,
    /// `None` for a command.
    machine: Option<Machine>,
    clock: Arc<Mutex<Clock>>,
    busy: Arc<Mutex<Duration>>,
}

struct Clock {
    rate: f64,
    /// What it read, and the true time then.
    set: (Duration, Duration),
    stops: u32,
    wall_offset: Duration,
}

impl Clock {
    fn read(&self, now: Duration) -> Duration {
        let rate = if self.stops == 0 { self.rate } else { 0.0 };
        self.set.0 + (now - self.set.1).mul_f64(rate)
    }

    fn change(&mut self, now: Duration, change: impl FnOnce(&mut Self)) {
        self.set = (self.read(now), now);
        change(self);
    }
}

impl Host {
    pub fn new(sim: &Sim, process: Process) -> Self {
        let set = (sim.dice().seconds(0.001..1e6), sim.now());
        let wall_offset = Duration::from_secs_f64(WALL_CLOCK_S);
        let clock = Clock { rate: 1.0, set, stops: 0, wall_offset };
        let clock = Arc::new(Mutex::new(clock));
        Self { sim: sim.clone(), process, machine: None, clock, busy: Arc::default() }
    }

    pub(crate) fn on(self, machine: Machine) -> Self {
        Self { machine: Some(machine), ..self }
    }

    pub fn set_clock_rate(&self, rate: f64) {
        self.sim.reach(CLOCK_SKEWED);
        self.clock.lock().change(self.sim.now(), |clock| clock.rate = rate);
    }

    /// From now on its code takes time. Call it once.
    pub fn set_cpu_cost(&self, cost: CpuCost) {
        self.sim.set_cpu_cost(self.process, cost, world::Host::stopwatch(self));
    }

    /// By up to ten years, either way.
    pub fn jump_wall_clock(&self) {
        self.sim.reach(CLOCK_SKEWED);
        let dice = self.sim.dice();
        let jump_s = dice.magnitude(1.0..3e8) * dice.pick(&[-1.0, 1.0]);
        self.clock.lock().wall_offset = Duration::from_secs_f64(WALL_CLOCK_S + jump_s);
    }

    /// Both of its clocks skip this much, as if it had been paused, although no time passes.
    pub fn leap(&self, by: Duration) {
        self.sim.reach(CLOCK_SKEWED);
        let mut clock = self.clock.lock();
        clock.set.0 += by;
        clock.wall_offset += by;
    }

    /// From now on its wall clock is fast by this much.
    pub fn set_wall_clock_error(&self, seconds: f64) {
        self.sim.reach(CLOCK_SKEWED);
        self.clock.lock().wall_offset = Duration::from_secs_f64(WALL_CLOCK_S + seconds);
    }

    /// Its request thread counts this much more time as work. Nothing is held up by it.
    pub fn count_as_busy(&self, time: Duration) {
        *self.busy.lock() += time;
    }

    pub fn freeze(&self, runtime: Option<Runtime>) -> InForce {
        self.sim.freeze(self.process, runtime)
    }

    /// Freezes it for the time `stopped` and lets it go for the time `running`, over and over.
    pub fn stutter(&self, stopped: Duration, running: Duration) -> InForce {
        let (host, sim, process) =
            (self.clone(), self.sim.clone(), self.sim.new_process("stutter"));
        let stutter = async move {
            loop {
                let frozen = host.freeze(None);
                host.sim.sleep(stopped).await;
                drop(frozen);
                host.sim.sleep(running).await;
            }
        };
        sim.spawn(process, None, stutter.boxed());
        InForce::until(move || sim.kill(process))
    }

    /// As when a hypervisor hides a pause. Only strict reads are meant to survive this beside a partition.
    pub fn stop_clock(&self) -> InForce {
        let (sim, clock) = (self.sim.clone(), self.clock.clone());
        sim.reach(CLOCK_STOPPED);
        self.machine.inspect(|&machine| sim.reach(&clock_stopped_on(machine)));
        clock.lock().change(sim.now(), |clock| clock.stops += 1);
        InForce::until(move || clock.lock().change(sim.now(), |clock| clock.stops -= 1))
    }

    pub(crate) fn process(&self) -> Process {
        self.process
    }
}

impl world::Host for Host {
    fn now(&self) -> Instant {
        Instant::from_origin(self.clock.lock().read(self.sim.now()))
    }

    fn wall_clock(&self) -> Duration {
        self.clock.lock().wall_offset + self.sim.now()
    }

    fn stopwatch(&self) -> Duration {
        let counted = self.sim.with_cpu(self.process, |cpu| cpu.read_stopwatch());
        counted.unwrap_or_else(|| self.now().since_origin())
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (host, due) = (self.clone(), self.now() + duration);
        async move {
            loop {
                // Real timers are a little late too.
                let late = Duration::from_micros(host.sim.dice().among(1..1000) as u64);
                let rate = host.clock.lock().rate;
                host.sim.sleep((due - host.now()).div_f64(rate) + late).await;
                if host.now() >= due {
                    return;
                }
            }
        }
        .boxed()
    }

    /// A task yields because it has been computing. That takes time, whether or not it is counted.
    fn yield_now(&self) -> BoxFuture<'static, ()> {
        let counted = self.sim.with_cpu(self.process, |_| Duration::from_nanos(1));
        self.sim.sleep(counted.unwrap_or_else(|| self.sim.dice().seconds(0.000_05..0.002))).boxed()
    }

    fn spawn(&self, runtime: Runtime, task: BoxFuture<'static, ()>) {
        self.sim.spawn(self.process, Some(runtime), task);
    }

    fn usage(&self) -> Usage {
        let costs = self.sim.with_cpu(self.process, |cpu| cpu.requests_busy).unwrap_or_default();
        Usage {
            request_threads: 1,
            request_threads_busy: *self.busy.lock() + costs,
            ..Usage::default()
        }
    }

    fn random(&self) -> u64 {
        self.sim.dice().bits()
    }
}

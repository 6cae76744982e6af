//! The executor. It runs ready tasks in an order drawn from the seed, and time passes only when
//! none is ready.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, select};
use parking_lot::{Mutex, MutexGuard};
use roost_node::world::Runtime;

use crate::cpu::{Cpu, CpuCost};
use crate::dice::Dice;
use crate::record::{Logs, NodeLogs, Report};
use crate::world::InForce;

/// More polls than this at one instant are a task that spins.
const MAX_POLLS_AT_ONCE: u64 = 2_000_000;
/// Every wait in a run has a shorter bound of its own.
const MAX_TIME: Duration = Duration::from_secs(3600);

/// Tasks that are frozen and killed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process(usize);

impl Process {
    /// The bucket, the network, and whoever directs the run. Nothing ever happens to it.
    pub const WORLD: Self = Self(0);
}

#[derive(Clone)]
pub struct Sim(Arc<Shared>);

struct Shared {
    dice: Dice,
    logs: Logs,
    now_ns: AtomicU64,
    ids: AtomicU64,
    ready: Arc<Mutex<Vec<Arc<Task>>>>,
    timers: Mutex<BTreeMap<(Duration, u64), Waker>>,
    state: Mutex<State>,
    report: Mutex<Report>,
}

struct State {
    processes: Vec<ProcessState>,
    running: Process,
    hiccups: f64,
    max_time: Duration,
}

#[derive(Default)]
struct ProcessState {
    name: String,
    is_dead: bool,
    tasks: BTreeMap<u64, Arc<Task>>,
    /// `None` freezes every runtime.
    freezes: BTreeMap<u64, Option<Runtime>>,
    frozen_tasks: Vec<Arc<Task>>,
    cpu: Option<Cpu<Arc<Task>>>,
}

pub(crate) struct Task {
    id: u64,
    process: Process,
    /// Only a node's tasks have one.
    runtime: Option<Runtime>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    /// Ready, or held back from running.
    is_queued: AtomicBool,
    ready: Weak<Mutex<Vec<Arc<Task>>>>,
}

impl Task {
    fn enqueue(self: Arc<Self>) {
        if let Some(ready) = self.ready.upgrade() {
            ready.lock().push(self);
        }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            self.enqueue();
        }
    }
}

impl Sim {
    /// Runs until `story` ends or something is violated. A panic counts as a violation.
    pub fn run<F>(seed: u64, logs: Logs, story: impl FnOnce(Self) -> F) -> Report
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let state = State {
            processes: Vec::new(),
            running: Process::WORLD,
            hiccups: 0.0,
            max_time: MAX_TIME,
        };
        let sim = Self(Arc::new(Shared {
            dice: Dice::new(seed),
            logs,
            now_ns: AtomicU64::new(0),
            ids: AtomicU64::new(0),
            ready: Arc::default(),
            timers: Mutex::default(),
            state: Mutex::new(state),
            report: Mutex::new(Report { seed, ..Report::default() }),
        }));
        sim.new_process("world");
        let ended = sim.call(Process::WORLD, None, story(sim.clone()));
        let drive =
            || tracing::subscriber::with_default(NodeLogs(sim.clone()), || sim.drive(ended));
        if let Err(panic) = catch_unwind(AssertUnwindSafe(drive)) {
            let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
            let text = text.or_else(|| panic.downcast_ref::<String>().cloned());
            sim.uphold("nothing panics", Err(text.unwrap_or_default()));
        }
        let report = Report { simulated: sim.now(), ..sim.report().clone() };
        let processes = sim.0.state.lock().processes.len();
        (0..processes).rev().for_each(|process| sim.kill(Process(process)));
        report
    }

    /// For a story that is meant to last longer than any other may.
    pub fn allow_more(&self, time: Duration) {
        self.0.state.lock().max_time += time;
    }

    pub fn dice(&self) -> &Dice {
        &self.0.dice
    }

    /// True time, which no node can read.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.0.now_ns.load(Relaxed))
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + Unpin + use<> {
        Sleep { sim: self.clone(), timer: (self.now() + duration, self.new_id()) }
    }

    /// `None` if the time ran out.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), self.sleep(limit)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// Whether `condition` came to hold in time.
    pub async fn eventually(&self, limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = self.now() + limit;
        while !condition() {
            if self.now() >= deadline {
                return false;
            }
            self.sleep((limit / 200).max(Duration::from_millis(1))).await;
        }
        true
    }

    pub fn new_process(&self, name: &str) -> Process {
        let processes = &mut self.0.state.lock().processes;
        processes.push(ProcessState { name: name.to_owned(), ..ProcessState::default() });
        Process(processes.len() - 1)
    }

    pub fn spawn(
        &self,
        process: Process,
        runtime: Option<Runtime>,
        future: BoxFuture<'static, ()>,
    ) {
        let task = Arc::new(Task {
            id: self.new_id(),
            process,
            runtime,
            future: Mutex::new(Some(future)),
            is_queued: AtomicBool::new(false),
            ready: Arc::downgrade(&self.0.ready),
        });
        let state = &mut self.0.state.lock().processes[process.0];
        if !state.is_dead {
            state.tasks.insert(task.id, task.clone());
            task.wake_by_ref();
        }
    }

    /// Runs `work` as a task of its own, even if nobody waits for it. `None` if its process dies first.
    pub fn call<T: Send + 'static>(
        &self,
        process: Process,
        runtime: Option<Runtime>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, Option<T>> {
        let (answer, answered) = oneshot::channel();
        self.spawn(process, runtime, work.map(|output| drop(answer.send(output))).boxed());
        answered.map(Result::ok).boxed()
    }

    /// Drops each of its tasks at whatever it was awaiting. A process cannot kill itself.
    pub fn kill(&self, process: Process) {
        let tasks = {
            let state = &mut self.0.state.lock().processes[process.0];
            state.is_dead = true;
            state.frozen_tasks.clear();
            state.cpu = None;
            std::mem::take(&mut state.tasks)
        };
        for task in tasks.into_values() {
            let future = task.future.lock().take();
            drop(future);
        }
    }

    /// Stops one runtime of a node, or with `None` all of it, at whatever each task is awaiting.
    pub fn freeze(&self, process: Process, runtime: Option<Runtime>) -> InForce {
        let (sim, id) = (self.clone(), self.new_id());
        self.0.state.lock().processes[process.0].freezes.insert(id, runtime);
        InForce::until(move || {
            let state = &mut sim.0.state.lock().processes[process.0];
            state.freezes.remove(&id);
            state.frozen_tasks.drain(..).for_each(Task::enqueue);
        })
    }

    /// The chance that a node's task, when it is about to run, is held up alone for up to seconds.
    pub fn set_hiccups(&self, probability: f64) {
        self.0.state.lock().hiccups = probability;
    }

    pub(crate) fn set_cpu_cost(&self, process: Process, cost: CpuCost, stopwatch: Duration) {
        self.0.state.lock().processes[process.0].cpu = Some(Cpu::new(cost, stopwatch));
    }

    /// `None` if the process's code takes no time.
    pub(crate) fn with_cpu<T>(
        &self,
        process: Process,
        visit: impl FnOnce(&mut Cpu<Arc<Task>>) -> T,
    ) -> Option<T> {
        self.0.state.lock().processes[process.0].cpu.as_mut().map(visit)
    }

    pub(crate) fn new_id(&self) -> u64 {
        self.0.ids.fetch_add(1, Relaxed)
    }

    pub(crate) fn logs(&self) -> Logs {
        self.0.logs
    }

    pub(crate) fn report(&self) -> MutexGuard<'_, Report> {
        self.0.report.lock()
    }

    /// The name of the process whose task is being polled.
    pub(crate) fn running(&self) -> String {
        let state = self.0.state.lock();
        state.processes[state.running.0].name.clone()
    }

    fn drive(&self, mut ended: BoxFuture<'static, Option<()>>) {
        let mut polls_at_once = 0;
        while self.report().violation.is_none() {
            if let Some(task) = self.next_ready() {
                self.poll(task);
                polls_at_once += 1;
                if polls_at_once > MAX_POLLS_AT_ONCE {
                    self.uphold("nothing spins", Err(format!("{} does", self.running())));
                }
                continue;
            }
            if (&mut ended).now_or_never().is_some() {
                return;
            }
            let timer = self.0.timers.lock().pop_first();
            let Some(((due, _), waker)) =
                timer.filter(|((due, _), _)| *due < self.0.state.lock().max_time)
            else {
                return self.uphold("a run ends", Err("it waits for ever".into()));
            };
            if due > self.now() {
                self.0.now_ns.store(due.as_nanos() as u64, Relaxed);
                polls_at_once = 0;
            }
            waker.wake();
        }
    }

    fn next_ready(&self) -> Option<Arc<Task>> {
        let mut ready = self.0.ready.lock();
        let index = (!ready.is_empty()).then(|| self.dice().among(0..ready.len()))?;
        Some(ready.swap_remove(index))
    }

    fn poll(&self, task: Arc<Task>) {
        let mut state = self.0.state.lock();
        state.running = task.process;
        let has_hiccup = task.runtime.is_some() && self.dice().chance(state.hiccups);
        let process = &mut state.processes[task.process.0];
        if process.freezes.values().any(|runtime| runtime.is_none() || *runtime == task.runtime) {
            return process.frozen_tasks.push(task);
        }
        drop(state);
        if has_hiccup {
            let held_up = self.sleep(self.dice().seconds(0.001..8.0));
            return self.spawn(Process::WORLD, None, held_up.map(|()| task.enqueue()).boxed());
        }

        let (process, runtime) = (task.process, task.runtime);
        let take = |cpu: &mut Cpu<_>| {
            let has_thread = cpu.thread(runtime)?.take(task.id, task.clone());
            Some(has_thread.then(|| cpu.begin_poll()))
        };
        match self.with_cpu(process, take).flatten() {
            None => self.run_task(task),
            Some(Some(began)) => {
                self.run_task(task);
                self.keep_busy(process, runtime, began);
            }
            Some(None) => {}
        }
    }

    /// The thread goes to its next task once the time that this poll cost has passed.
    fn keep_busy(&self, process: Process, runtime: Option<Runtime>, began: Duration) {
        let Some(took) = self.with_cpu(process, |cpu| cpu.time_since(began)) else { return };
        if runtime == Some(Runtime::Requests) {
            self.with_cpu(process, |cpu| cpu.requests_busy += took);
        }
        let sim = self.clone();
        let release = move |()| {
            let next = sim.with_cpu(process, |cpu| cpu.thread(runtime)?.release());
            next.flatten().into_iter().for_each(Task::enqueue);
        };
        self.spawn(Process::WORLD, None, self.sleep(took).map(release).boxed());
    }

    fn run_task(&self, task: Arc<Task>) {
        self.trace(&(task.id ^ self.0.now_ns.load(Relaxed)).to_le_bytes());
        task.is_queued.store(false, Relaxed);
        let Some(mut future) = task.future.lock().take() else { return };
        match future.poll_unpin(&mut Context::from_waker(&task.clone().into())) {
            Poll::Pending => *task.future.lock() = Some(future),
            Poll::Ready(()) => {
                self.0.state.lock().processes[task.process.0].tasks.remove(&task.id);
            }
        }
    }
}

struct Sleep {
    sim: Sim,
    timer: (Duration, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.sim.now() >= self.timer.0 {
            return Poll::Ready(());
        }
        self.sim.0.timers.lock().insert(self.timer, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.sim.0.timers.lock().remove(&self.timer);
    }
}

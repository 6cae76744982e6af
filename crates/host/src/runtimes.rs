//! A tokio runtime for each `Runtime` of the node, and the clocks.

use std::future::poll_fn;
use std::io;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use roost_node::world::{BoxFuture, Host, Instant, Runtime, Usage, Waiters};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{self, Builder, Handle};
use tokio::sync::oneshot;

use crate::rest::Rests;
use crate::{solo, timers};

/// Threads for name look-ups, started only when needed.
const MAX_BLOCKING_THREADS: usize = 16;

/// More than the engine asks for, so that nothing waits here.
const MAX_OFFLOAD_THREADS: usize = 1024;

/// Linux's monotonic clock stops while the machine is suspended, and would let a stale owner read.
#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// Owns the runtimes' threads.
pub struct Runtimes {
    log: Threads,
    requests: Threads,
    background: Threads,
    offload: Offload,
    rests: Rests,
    _lookout: timers::Lookout,
}

/// Threads for slow SQL, started when needed. Some may be stuck, so nobody waits for them to end.
struct Offload(Option<runtime::Runtime>);

impl Offload {
    fn new() -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        // A tenth of a request thread's share.
        builder.thread_name("offload").on_thread_start(|| lower_thread_priority(10));
        Ok(Self(Some(builder.max_blocking_threads(MAX_OFFLOAD_THREADS).build()?)))
    }

    fn handle(&self) -> &Handle {
        self.0.as_ref().expect("present until dropped").handle()
    }
}

impl Drop for Offload {
    fn drop(&mut self) {
        self.0.take().expect("present until dropped").shutdown_background();
    }
}

impl Runtimes {
    pub fn start(request_threads: NonZeroUsize) -> io::Result<Self> {
        // Checkpoints take about a sixth of what requests do, in pieces of many milliseconds. A pack
        // should seldom find every thread in one, since the log's tail grows while it waits.
        let background_threads = (request_threads.get() / 2).max(1);
        let rests = Rests::default();
        Ok(Self {
            log: Threads::start(Runtime::Log, 1, &rests)?,
            requests: Threads::start(Runtime::Requests, request_threads.get(), &rests)?,
            background: Threads::start(Runtime::Background, background_threads, &rests)?,
            offload: Offload::new()?,
            rests,
            _lookout: timers::Lookout::start(since_origin)?,
        })
    }

    pub fn handles(&self) -> Handles {
        Handles {
            log: self.log.handle().clone(),
            requests: self.requests.handle().clone(),
            background: self.background.handle().clone(),
            offload: self.offload.handle().clone(),
            rests: self.rests.clone(),
            defers_timers: true,
        }
    }

    /// Runs `main` on this thread. What it spawns runs on the Requests runtime.
    pub fn block_on<T>(&self, main: impl Future<Output = T>) -> T {
        self.requests.handle().block_on(main)
    }
}

/// One runtime's threads, which end when this is dropped.
enum Threads {
    /// With nobody to steal work from, tokio's simpler scheduler does less each time that it wakes.
    One {
        handle: Handle,
        _stop: oneshot::Sender<()>,
    },
    Several(runtime::Runtime),
}

impl Threads {
    fn start(runtime: Runtime, count: usize, rests: &Rests) -> io::Result<Self> {
        let (name, on_start): (_, fn()) = match runtime {
            Runtime::Log => ("log", || {}),
            Runtime::Requests => ("requests", || {}),
            // A third of a request thread's share, and no less: these take locks that requests want.
            Runtime::Background => ("background", || lower_thread_priority(5)),
        };
        let mut builder =
            if count == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
        builder.thread_name(name).worker_threads(count).on_thread_start(on_start);
        builder.max_blocking_threads(MAX_BLOCKING_THREADS).enable_all();
        let runtime = if runtime == Runtime::Requests {
            // Replies are woken by the log's thread, into a queue that tokio by default takes from
            // so seldom that a busy thread would begin requests far faster than it answered them.
            rests.clone().build(builder.global_queue_interval(2))?
        } else {
            builder.on_thread_park(solo::nudge).build()?
        };
        if count > 1 {
            return Ok(Self::Several(runtime));
        }
        let (handle, (_stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            on_start();
            runtime.block_on(stopped).ok();
        })?;
        Ok(Self::One { handle, _stop })
    }

    fn handle(&self) -> &Handle {
        match self {
            Self::One { handle, .. } => handle,
            Self::Several(runtime) => runtime.handle(),
        }
    }
}

fn lower_thread_priority(by: i32) {
    // Elsewhere the priority belongs to the whole process.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(by) {
        tracing::warn!(%error, "background work runs at normal priority");
    }
}

/// The real [`Host`].
#[derive(Clone)]
pub struct Handles {
    log: Handle,
    requests: Handle,
    background: Handle,
    offload: Handle,
    rests: Rests,
    defers_timers: bool,
}

impl Handles {
    /// All runtimes on the caller's runtime, for tests and short-lived commands.
    pub fn shared() -> Self {
        let [log, requests, background, offload] = [(); 4].map(|()| Handle::current());
        Self { log, requests, background, offload, rests: Rests::default(), defers_timers: false }
    }

    pub(crate) fn handle(&self, runtime: Runtime) -> &Handle {
        match runtime {
            Runtime::Log => &self.log,
            Runtime::Requests => &self.requests,
            Runtime::Background => &self.background,
        }
    }

    /// Whoever polls the result, the sockets, timers and tasks that `work` creates belong to `runtime`.
    /// Unlike spawning, this costs no task and no hop between threads.
    pub(crate) fn within<T>(
        &self,
        runtime: Runtime,
        work: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let handle = self.handle(runtime).clone();
        Box::pin(async move {
            let mut work = pin!(work);
            poll_fn(|context| {
                let _entered = handle.enter();
                work.as_mut().poll(context)
            })
            .await
        })
    }
}

fn since_origin() -> Duration {
    let reading = clock_gettime(CLOCK);
    Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32)
}

impl Host for Handles {
    fn now(&self) -> Instant {
        Instant::from_origin(since_origin())
    }

    fn thread_time(&self) -> Option<Duration> {
        clock_gettime(ClockId::ThreadCPUTime).try_into().ok()
    }

    fn wall_clock(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn expect_commits_to_wait(&self, time: Duration) {
        self.rests.fit_to(time);
    }

    fn hurry(&self) {
        self.rests.hurry();
    }

    fn usage(&self) -> Usage {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let requests = self.requests.metrics();
        let threads = 0..requests.num_workers();
        Usage {
            cpu,
            resident_bytes: crate::resident_bytes(),
            request_threads: threads.len() as u32,
            request_threads_busy: threads.map(|it| requests.worker_total_busy_duration(it)).sum(),
        }
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        // The timer is made at the first poll, so that it belongs to the runtime that waits for it.
        let deadline = tokio::time::Instant::now().checked_add(duration);
        Box::pin(async move {
            let Some(deadline) = deadline else { return std::future::pending().await };
            tokio::time::sleep_until(deadline).await;
        })
    }

    fn distant_timers(&self) -> Option<&Waiters<Duration>> {
        self.defers_timers.then(|| &*timers::DISTANT)
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        Box::pin(tokio::task::yield_now())
    }

    fn spawn(&self, runtime: Runtime, task: BoxFuture<'static, ()>) {
        self.handle(runtime).spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        let requests = self.requests.clone();
        self.offload.spawn_blocking(move || {
            // The timers and reads that it begins are finished on the request's own runtime.
            let _entered = requests.enter();
            work();
            solo::nudge();
        });
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::task::Poll;

    use super::*;

    #[test]
    fn the_log_runtime_runs_while_every_request_thread_is_stuck() {
        let runtimes = Runtimes::start(NonZeroUsize::MIN).unwrap();
        let handles = runtimes.handles();
        let (release, stuck) = mpsc::channel();
        let (finish, finished) = mpsc::channel();
        let request = async move { finish.send(stuck.recv()).unwrap() };
        handles.spawn(Runtime::Requests, Box::pin(request));
        let nap = handles.sleep(Duration::from_millis(10));
        let log = async move {
            nap.await;
            release.send(()).unwrap();
        };
        handles.spawn(Runtime::Log, Box::pin(log));
        finished.recv().unwrap().unwrap();
    }

    #[test]
    fn threads_that_stand_by_take_over_from_one_that_is_stuck() {
        let runtimes = Runtimes::start(NonZeroUsize::new(4).unwrap()).unwrap();
        let handles = runtimes.handles();
        handles.expect_commits_to_wait(Duration::from_millis(100));
        let (finish, finished) = mpsc::channel();
        let run = |work: Box<dyn FnOnce() + Send>| {
            let finish = finish.clone();
            handles.spawn(
                Runtime::Requests,
                Box::pin(async move {
                    work();
                    finish.send(()).unwrap();
                }),
            );
        };
        for _ in 0..5 {
            for _ in 0..50 {
                (0..2)
                    .for_each(|_| run(Box::new(|| std::thread::sleep(Duration::from_micros(150)))));
                finished.iter().take(2).count();
                std::thread::sleep(Duration::from_millis(2));
            }
            let all_threads = std::sync::Arc::new(std::sync::Barrier::new(4));
            for all_threads in std::iter::repeat_n(all_threads, 4) {
                run(Box::new(move || _ = all_threads.wait()));
            }
            (0..4).for_each(|_| finished.recv_timeout(Duration::from_secs(30)).unwrap());
        }
    }

    #[test]
    fn a_distant_timer_ends_and_not_early_even_if_the_logs_thread_is_stuck() {
        let runtimes = Runtimes::start(NonZeroUsize::MIN).unwrap();
        let (_release, stuck) = mpsc::channel::<()>();
        runtimes.handles().spawn(Runtime::Log, Box::pin(async move { _ = stuck.recv() }));
        let (handles, due) = (runtimes.handles(), since_origin() + Duration::from_millis(300));
        let (mut waiting, mut polls) = (handles.distant_timers().unwrap().waiting(), 0);
        runtimes.block_on(poll_fn(|context| {
            waiting.join(due, context.waker());
            polls += 1;
            if polls > 1 { Poll::Ready(()) } else { Poll::Pending }
        }));
        assert!(since_origin() >= due);
    }

    #[test]
    fn what_a_future_starts_belongs_to_its_runtime_whoever_polls_it() {
        let runtimes = Runtimes::start(NonZeroUsize::MIN).unwrap();
        let thread_name = async { std::thread::current().name().map(str::to_owned) };
        let work =
            runtimes.handles().within(Runtime::Log, async { tokio::spawn(thread_name).await });
        assert_eq!(runtimes.block_on(work).unwrap().as_deref(), Some("log"));
    }
}

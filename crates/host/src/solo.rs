//! Leaves a light load to one request thread.
//!
//! Whenever two tasks are ready, tokio wakes another thread, and that one a third. Each begins with cold
//! caches, does one small thing and sleeps again, so a node with many threads and little to do pays the most
//! for a request. But tokio wakes nobody while some thread is still on its way to sleep. So a thread that
//! runs out of work while another [rests](crate::rest) *stands by* at that point, for as long as the
//! other finds time to rest. That rests on how tokio works only for its gain.
//!
//! A task that another runtime wakes then wakes no thread either. So whoever may have woken one calls
//! [`nudge`], which rings a bell that the working thread hears among its sockets. A task for which nobody
//! does waits for two [`PATIENCE`]s at most.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;

/// Those who stand by go back to work once there has been no rest for this long.
const PATIENCE: Duration = Duration::from_millis(10);
/// The load is light if all threads together worked for less than half of the last such time.
const WINDOW: Duration = Duration::from_millis(100);

/// So many tasks from other runtimes end a rest, as do the commits of a segment that has landed.
const GATHERED_TASKS: usize = 4;

/// A process has one request runtime.
static LATEST: Mutex<Weak<Solo>> = Mutex::new(Weak::new());

pub(crate) struct Solo {
    state: Mutex<State>,
    rest_is_over: Condvar,
    is_off: Condvar,
    bell: UnixStream,
    runtime: Handle,
}

struct State {
    working: usize,
    resting: usize,
    standing_by: usize,
    /// The last that began while no thread worked.
    last_rest: Instant,
    window_began: Instant,
    work_in_window: Duration,
    is_light: bool,
}

/// For a thread that may have woken a task of the request runtime, and is not one of its own.
pub(crate) fn nudge() {
    let latest = LATEST.lock().upgrade();
    latest.inspect(|solo| solo.nudge());
}

impl Solo {
    pub fn start(runtime: &Handle) -> io::Result<Arc<Self>> {
        let (bell, ear) = UnixStream::pair()?;
        [&bell, &ear].into_iter().try_for_each(|end| end.set_nonblocking(true))?;
        let _entered = runtime.enter();
        let mut ear = tokio::net::UnixStream::from_std(ear)?;
        let now = Instant::now();
        let state = Mutex::new(State {
            working: 0,
            resting: 0,
            standing_by: 0,
            last_rest: now,
            window_began: now,
            work_in_window: Duration::ZERO,
            is_light: false,
        });
        let (rest_is_over, is_off) = Default::default();
        let solo = Arc::new(Self { state, rest_is_over, is_off, bell, runtime: runtime.clone() });
        *LATEST.lock() = Arc::downgrade(&solo);
        let kept = solo.clone();
        runtime.spawn(async move {
            tokio::io::copy(&mut ear, &mut tokio::io::sink()).await.ok();
            drop(kept);
        });
        Ok(solo)
    }

    pub fn begin_work(&self) {
        self.state.lock().working += 1;
    }

    /// Blocks the thread for its `rest`, or for as long as it stands by. Returns how late a rest has ended.
    pub fn end_work(&self, work: Duration, rest: Option<Duration>) -> Option<Duration> {
        let mut late = None;
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.handle_work(work, now);
        if state.working == 0 && state.resting > 0 && state.is_light {
            state.last_rest = now;
            self.stand_by(&mut state);
        } else if let Some(rest) = rest {
            if state.working == 0 {
                state.last_rest = now;
            }
            state.resting += 1;
            self.rest_is_over.wait_for(&mut state, rest);
            state.resting -= 1;
            late = now.elapsed().checked_sub(rest);
        }
        drop(state);
        self.nudge();
        late
    }

    /// The first to stand by keeps watch for all.
    fn stand_by(&self, state: &mut MutexGuard<'_, State>) {
        state.standing_by += 1;
        if state.standing_by > 1 {
            return self.is_off.wait(state);
        }
        while state.is_light && state.last_rest.elapsed() < PATIENCE {
            MutexGuard::unlocked(state, || std::thread::sleep(PATIENCE));
        }
        state.standing_by = 0;
        self.is_off.notify_all();
    }

    /// Whether one thread has all the work.
    fn is_on(&self) -> bool {
        self.state.lock().standing_by > 0
    }

    fn nudge(&self) {
        let woken = self.runtime.metrics().global_queue_depth();
        if woken > 0 && self.is_on() {
            // If it is full, it is ringing.
            (&self.bell).write_all(&[0]).ok();
        }
        if woken >= GATHERED_TASKS {
            self.rest_is_over.notify_one();
        }
    }
}

impl State {
    fn handle_work(&mut self, work: Duration, now: Instant) {
        // A thread may have begun before there was anything to tell.
        self.working = self.working.saturating_sub(1);
        self.work_in_window += work;
        if now >= self.window_began + WINDOW {
            let window = now - std::mem::replace(&mut self.window_began, now);
            self.is_light = std::mem::take(&mut self.work_in_window) < window / 2;
        }
    }
}

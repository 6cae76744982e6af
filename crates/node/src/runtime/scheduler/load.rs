//! Whether this node is short of CPU.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use roost_protocol::scheduler::cpu::Sustained;
use roost_protocol::scheduler::tuning::cpu::{LONGEST_LAG, SAMPLE_EVERY};

use super::Scheduler;
use crate::runtime::tasks::Tasks;
use crate::world::{Instant, Runtime};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CpuLoad {
    #[default]
    Normal,
    /// Calls keep waiting long for their turn. All else is as quick as ever.
    Saturated,
    /// The runtime's own queue is long, as when clients send more than the node can even read.
    /// Peers' answers wait there too, so their silence may be this node's own.
    Lagging,
}

/// Measures how long the request runtime takes to get to a task.
#[derive(Default)]
struct Probe {
    sent: Option<Instant>,
    last_took: Duration,
}

/// Call it on the log's runtime, which requests cannot hold up.
pub(crate) async fn watch_load(scheduler: Arc<Scheduler>, tasks: Tasks) {
    let (mut saturated, mut lagging) = (Sustained::default(), Sustained::default());
    let probe = Arc::new(Mutex::new(Probe::default()));
    loop {
        tasks.sleep(SAMPLE_EVERY).await;
        let is_saturated = saturated.handle_sample(scheduler.had_long_wait.swap(false, Relaxed));
        let has_run = scheduler.had_any_wait.swap(false, Relaxed) || probe.lock().sent.is_none();
        // Counted in samples and not on a clock, so that a pause of the whole process adds nothing.
        *scheduler.standstill.lock() =
            if has_run { Duration::ZERO } else { scheduler.standstill() + SAMPLE_EVERY };
        let is_lagging = lagging.handle_sample(lag(&probe, &tasks) > LONGEST_LAG);
        *scheduler.load.lock() = match (is_lagging, is_saturated) {
            (true, _) => CpuLoad::Lagging,
            (false, true) => CpuLoad::Saturated,
            (false, false) => CpuLoad::Normal,
        };
        // Those that are running may have become stuck.
        scheduler.offload.begin_slices();
    }
}

/// Sends the probe again if it has come back.
fn lag(probe: &Arc<Mutex<Probe>>, tasks: &Tasks) -> Duration {
    let (now, mut state) = (tasks.now(), probe.lock());
    if let Some(sent) = state.sent {
        return state.last_took.max(now - sent);
    }
    state.sent = Some(now);
    let (probe, owned) = (probe.clone(), tasks.clone());
    tasks.spawn(Runtime::Requests, async move {
        // A runtime may keep tasks from other threads and its own apart. This passes through both queues.
        owned.yield_now().await;
        *probe.lock() = Probe { sent: None, last_took: owned.now() - now };
    });
    state.last_took
}

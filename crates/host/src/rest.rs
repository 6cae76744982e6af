//! Lets work gather before a busy request thread looks for more.
//!
//! Waking a thread costs about as much as running a small query, and a forwarded request would wake
//! four. So a thread that has run out of work sleeps for a moment where no socket can wake it, and
//! then deals with all that has come in one go.

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::solo::Solo;
use crate::spare;

/// The most that a rest adds to one hop of a request. An interactive transaction meets twelve.
const ROUND: Duration = Duration::from_millis(2);
/// A commit meets four rests, which must be small beside its wait for the bucket. So a round is at most
/// this part of that wait, and on a quick store there are no rests.
const ROUNDS_IN_A_COMMIT: u32 = 16;
/// On a machine that is short of cores, each wake also evicts another thread from its caches, which makes
/// the machine shorter still. So a round grows by this many times the usual wait for a core.
const ROUND_PER_LATENESS: u32 = 4;
/// Rests grow only while they gather enough work. On a quiet node they stay short, and so do those
/// between the small steps of one request, such as its reads from the disk.
const REST_PER_WORK: u32 = 8;
/// A shorter one would cost a wake and gather nothing.
const SHORTEST: Duration = Duration::from_micros(500);
/// Within this time of one step of a line of transactions, the next has come.
const HURRY: Duration = Duration::from_millis(10);

thread_local! {
    static WOKE: Cell<Instant> = Cell::new(Instant::now());
    /// For how long it has lately had to wait for a core after a rest.
    static LATENESS: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

#[derive(Clone, Default)]
pub(crate) struct Rests {
    /// How long a commit usually waits for the bucket. Zero until the node has a log.
    commit_wait_us: Arc<AtomicU64>,
    hurried: Arc<Mutex<Option<Instant>>>,
}

impl Rests {
    pub fn fit_to(&self, commit_wait: Duration) {
        self.commit_wait_us.store(commit_wait.as_micros() as u64, Ordering::Relaxed);
    }

    pub fn hurry(&self) {
        *self.hurried.lock() = Some(Instant::now());
    }

    /// A runtime whose threads rest.
    pub fn build(self, builder: &mut Builder) -> io::Result<Runtime> {
        let started = Arc::new(OnceLock::<Weak<Solo>>::new());
        let (on_unpark, on_park) = (started.clone(), started.clone());
        builder.on_thread_unpark(move || {
            WOKE.set(Instant::now());
            spare::begin_work(WOKE.get());
            on_unpark.get().and_then(Weak::upgrade).inspect(|solo| solo.begin_work());
        });
        builder.on_thread_park(move || {
            let Some(solo) = on_park.get().and_then(Weak::upgrade) else { return };
            let work = WOKE.get().elapsed();
            let growth = LATENESS.get() * ROUND_PER_LATENESS;
            spare::end_work(WOKE.get() + work, growth > ROUND);
            let round = self.round().min(ROUND + growth);
            if let Some(late) = solo.end_work(work, rest_after(work, round)) {
                LATENESS.set(lateness_after(LATENESS.get(), late));
            }
        });
        let runtime = builder.build()?;
        started.set(Arc::downgrade(&Solo::start(runtime.handle())?)).ok();
        Ok(runtime)
    }

    fn round(&self) -> Duration {
        if self.hurried.lock().is_some_and(|at| at.elapsed() < HURRY) {
            return Duration::ZERO;
        }
        Duration::from_micros(self.commit_wait_us.load(Ordering::Relaxed)) / ROUNDS_IN_A_COMMIT
    }
}

/// Any timer is a little late, and one long stall shows no shortage.
fn lateness_after(usual: Duration, late: Duration) -> Duration {
    (usual * 31 + late.saturating_sub(SHORTEST / 4).min(ROUND * 2)) / 32
}

fn rest_after(work: Duration, round: Duration) -> Option<Duration> {
    let rest = round.checked_sub(work)?.min(work * REST_PER_WORK);
    (rest >= SHORTEST).then_some(rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_wait_for_a_core_counts_as_a_shortage() {
        let after = |late_us, rests| {
            std::iter::repeat_n(Duration::from_micros(late_us), rests)
                .fold(Duration::ZERO, lateness_after)
        };
        assert_eq!(after(100, 1000), Duration::ZERO);
        assert!(after(10_000_000, 1) * ROUND_PER_LATENESS <= SHORTEST);
        assert!(after(1000, 100) * ROUND_PER_LATENESS > ROUND);
    }

    #[test]
    fn a_thread_rests_neither_after_a_small_step_nor_when_it_is_needed_all_the_time() {
        let rest = |work_us| rest_after(Duration::from_micros(work_us), ROUND);
        assert_eq!(rest(30), None);
        assert_eq!(rest(100), Some(Duration::from_micros(800)));
        assert_eq!(rest(600), Some(Duration::from_micros(1400)));
        assert_eq!(rest(1900), None);
        assert_eq!(rest(50_000), None);
    }

    #[test]
    fn a_thread_rests_on_a_clouds_bucket_and_not_on_a_quick_one() {
        let rests = Rests::default();
        rests.fit_to(Duration::from_millis(100));
        assert!(rests.round() >= ROUND);
        rests.fit_to(Duration::from_millis(8));
        assert_eq!(rest_after(Duration::from_micros(100), rests.round()), None);
    }
}

//! Following files that an operator may change while the node runs.
//!
//! They are read again rather than watched, which also works for a mounted secret or over NFS.
//! A thread of their own reads them, because a file system can hang.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Duration, Instant};

use anyhow::Result;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// More than the two looks that a change takes, and less than the two seconds that the manual promises.
const STALE_AFTER: Duration = Duration::from_millis(1500);
/// Enough for those two looks. A node whose file system hangs for longer serves on with what it has.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);
const POLL_EVERY: Duration = Duration::from_millis(1);

/// The files' contents, or why they cannot be read.
pub type Found = Result<Vec<Vec<u8>>, String>;

/// When what is in force was last seen to be what the files hold. Times are in milliseconds since `origin`.
pub struct Freshness {
    origin: Instant,
    seen_ms: AtomicU64,
    /// Nobody waits until `seen_ms` has reached this.
    given_up_ms: AtomicU64,
    /// When a thread that reads no file last ran. That tells a pause of the process from a slow read.
    beat_ms: AtomicU64,
    /// What `seen_ms` must reach after the last pause.
    owed_ms: AtomicU64,
}

impl Freshness {
    fn new() -> Self {
        let (seen_ms, given_up_ms, beat_ms, owed_ms) = Default::default();
        Self { origin: Instant::now(), seen_ms, given_up_ms, beat_ms, owed_ms }
    }

    fn keep_beating(&self) {
        loop {
            std::thread::sleep(LOOK_EVERY);
            let now_ms = self.ms_ago(Duration::ZERO);
            self.owed_ms.store(self.needed_ms(), Release);
            self.beat_ms.store(now_ms, Release);
        }
    }

    fn needed_ms(&self) -> u64 {
        let stale_ms = self.ms_ago(STALE_AFTER);
        if self.beat_ms.load(Acquire) < stale_ms { stale_ms } else { self.owed_ms.load(Acquire) }
    }

    /// Returns at once unless the process has been paused. The requests that arrived meanwhile would then be judged
    /// before the files are read. It blocks its thread, since a token is judged with no await, but only once for
    /// each pause.
    pub fn catch_up(&self) {
        let (seen_ms, needed_ms) = (self.seen_ms.load(Acquire), self.needed_ms());
        if seen_ms >= needed_ms || seen_ms < self.given_up_ms.load(Acquire) {
            return;
        }
        // The sleeps are counted, so that a further pause does not use the wait up.
        for _ in 0..LONGEST_WAIT.as_millis() / POLL_EVERY.as_millis() {
            std::thread::sleep(POLL_EVERY);
            let now_seen_ms = self.seen_ms.load(Acquire);
            if now_seen_ms >= needed_ms || now_seen_ms < self.given_up_ms.load(Acquire) {
                return;
            }
        }
        self.given_up_ms.store(needed_ms, Release);
    }

    fn ms_ago(&self, time: Duration) -> u64 {
        self.origin.elapsed().saturating_sub(time).as_millis() as u64
    }
}

/// Gives `apply` the files when they have changed from `contents` and then stayed the same for one more look,
/// so that it is not given a file that is half written.
pub fn follow(
    what: &'static str,
    (files, contents): (Vec<PathBuf>, Vec<Vec<u8>>),
    apply: impl Fn(Found) + Send + 'static,
) -> Result<Arc<Freshness>> {
    let freshness = Arc::new(Freshness::new());
    let (mut handled, mut last, own) = (Ok(contents.clone()), Ok(contents), freshness.clone());
    let read = |file: &PathBuf| {
        std::fs::read(file).map_err(|error| format!("cannot read {}: {error}", file.display()))
    };
    let look_for_ever = move || {
        loop {
            std::thread::sleep(LOOK_EVERY);
            let began_ms = own.ms_ago(Duration::ZERO);
            let found: Found = files.iter().map(read).collect();
            if found == last && found != handled {
                handled = found.clone();
                apply(found.clone());
            }
            if found == handled {
                own.seen_ms.store(began_ms, Release);
            }
            last = found;
        }
    };
    std::thread::Builder::new().name(what.to_owned()).spawn(look_for_ever)?;
    let beating = freshness.clone();
    std::thread::Builder::new()
        .name(format!("{what} beat"))
        .spawn(move || beating.keep_beating())?;
    Ok(freshness)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stale() -> Freshness {
        Freshness { origin: Instant::now() - 10 * STALE_AFTER, ..Freshness::new() }
    }

    #[test]
    fn a_look_that_never_comes_is_given_up_and_the_next_lapse_is_awaited_again() {
        let freshness = stale();
        freshness.catch_up();
        let first = freshness.given_up_ms.load(Acquire);
        freshness.catch_up();
        assert!(first > 0 && freshness.given_up_ms.load(Acquire) == first);
        freshness.seen_ms.store(first, Release);
        freshness.catch_up();
        assert!(freshness.given_up_ms.load(Acquire) > first);
    }
}

//! Many seeds, side by side.

use std::ops::Range;

use parking_lot::Mutex;

use crate::{Logs, Report};

/// A kind of run: what it does with a seed.
pub trait Run: Fn(u64, Logs) -> Report + Copy + Send + Sync + 'static {}

impl<F: Fn(u64, Logs) -> Report + Copy + Send + Sync + 'static> Run for F {}

/// Hands each seed's report to `each` as it comes. A thread is named for its seed, so that even a
/// panic that cannot unwind says which it was.
pub fn campaign(
    run_seed: impl Run,
    seeds: Range<u64>,
    threads: usize,
    each: impl FnMut(Report) + Send,
) {
    let (seeds, each) = (Mutex::new(seeds), Mutex::new(each));
    let next_seed = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                    let run = thread.spawn(move || run_seed(seed, Logs::Off));
                    let report = run.expect("a thread can be started").join();
                    each.lock()(report.expect("a run catches its own panics"));
                }
            });
        }
    });
}

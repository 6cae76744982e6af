//! Spreading work over threads that each have a runtime of their own, and so share no locks.

use anyhow::Result;

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `work` on `count` threads at once, giving each its index, and waits for them all.
pub fn on_each<T: Send>(
    count: usize,
    work: impl AsyncFn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let run = |index| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        tokio::task::LocalSet::new().block_on(&runtime, work(index))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || run(index))).collect();
        let join = |thread: std::thread::ScopedJoinHandle<_>| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        threads.into_iter().map(join).collect()
    })
}

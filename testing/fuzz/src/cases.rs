//! Running a target many times, each from a number that will repeat it.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::SeedableRng;

pub type Dice = rand::rngs::Xoshiro256PlusPlus;

const USUAL_CASES: u64 = 20_000;
/// A run goes on after a failure, since the next is often another bug.
const FAILURES_MAX: usize = 8;

/// Runs `ROOST_FUZZ_CASES` cases, or one in `cost` of them, starting at `ROOST_FUZZ_FIRST`.
pub fn fuzz(cost: u64, mut case: impl FnMut(&mut Dice)) {
    let first = setting("ROOST_FUZZ_FIRST").unwrap_or(0);
    let count = setting("ROOST_FUZZ_CASES").unwrap_or(USUAL_CASES).div_ceil(cost);
    let fails = |&number: &u64| {
        catch_unwind(AssertUnwindSafe(|| case(&mut Dice::seed_from_u64(number)))).is_err()
    };
    let failed: Vec<u64> = (first..first + count).filter(fails).take(FAILURES_MAX).collect();
    assert!(
        failed.is_empty(),
        "repeat with ROOST_FUZZ_CASES=1 ROOST_FUZZ_FIRST= one of {failed:?}"
    );
}

/// Fails if `work` ever holds more than `limit_bytes` of the memory that it allocates on this
/// thread. What C libraries take from `malloc` is not seen.
pub fn within_memory<T>(limit_bytes: usize, work: impl FnOnce() -> T) -> T {
    let mut outcome = None;
    // The counter does not survive unwinding.
    let used = allocation_counter::measure(|| outcome = Some(catch_unwind(AssertUnwindSafe(work))));
    let output =
        outcome.expect("it has run").unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    assert!(used.bytes_max <= limit_bytes as u64, "held {} bytes of {limit_bytes}", used.bytes_max);
    output
}

fn setting(name: &str) -> Option<u64> {
    Some(std::env::var(name).ok()?.parse().unwrap_or_else(|_| panic!("{name} is not a number")))
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    #[should_panic(expected = "held 2000 bytes")]
    fn an_allocation_is_noticed_although_it_was_freed() {
        within_memory(1000, || drop(black_box(vec![0u8; 2000])));
    }
}

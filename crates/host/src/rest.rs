//! Lets work gather before a busy request thread looks for more.
//!
//! Waking a thread costs about as much as running a small query, and a forwarded request would wake
//! four. So a thread that has run out of work sleeps for a moment where no socket can wake it, and
//! then deals with all that has come in one go.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

/// The most that a rest adds to one hop of a request. Several threads cover for each other.
const ROUND_ALONE: Duration = Duration::from_millis(2);
const ROUND_OF_SEVERAL: Duration = Duration::from_millis(4);
/// Rests grow only while they gather enough work. On a quiet node they stay short, and so do those
/// between the small steps of one request, such as its reads from the disk.
const REST_PER_WORK: u32 = 8;
/// A shorter one would cost a wake and gather nothing.
const SHORTEST: Duration = Duration::from_micros(500);

thread_local! {
    static WOKE: Cell<Instant> = Cell::new(Instant::now());
}

pub(crate) fn rest_between_rounds(builder: &mut Builder, threads: usize) {
    let round = if threads == 1 { ROUND_ALONE } else { ROUND_OF_SEVERAL };
    builder.on_thread_unpark(|| WOKE.set(Instant::now())).on_thread_park(move || {
        if let Some(rest) = rest_after(WOKE.get().elapsed(), round) {
            std::thread::sleep(rest);
        }
    });
}

fn rest_after(work: Duration, round: Duration) -> Option<Duration> {
    let rest = round.checked_sub(work)?.min(work * REST_PER_WORK);
    (rest >= SHORTEST).then_some(rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_rests_neither_after_a_small_step_nor_when_it_is_needed_all_the_time() {
        let rest = |work_us| rest_after(Duration::from_micros(work_us), ROUND_ALONE);
        assert_eq!(rest(30), None);
        assert_eq!(rest(100), Some(Duration::from_micros(800)));
        assert_eq!(rest(600), Some(Duration::from_micros(1400)));
        assert_eq!(rest(1900), None);
        assert_eq!(rest(50_000), None);
    }
}

//! Refusing work early when the node's threads cannot keep up.

use std::time::Duration;

/// Tasks that wait longer than this for a thread, sample after sample, are standing in a queue.
const STANDING: Duration = Duration::from_millis(40);
/// A burst, a long statement or a pause of the process is over in fewer samples than this.
const STANDING_SAMPLES: u32 = 3;

const CUT: f64 = 0.85;
const RECOVERY: f64 = 0.02;
const LEAST: f64 = 0.02;

/// Finds the fraction of requests that the node can take without a standing queue.
#[derive(Debug)]
pub struct Overload {
    admitted: f64,
    late_samples: u32,
    previous_lag: Duration,
}

impl Default for Overload {
    fn default() -> Self {
        Self { admitted: 1.0, late_samples: 0, previous_lag: Duration::ZERO }
    }
}

impl Overload {
    /// `lag` is how long a task that was ready had to wait for a thread.
    pub fn handle_lag(&mut self, lag: Duration) {
        self.late_samples = if lag > STANDING { self.late_samples + 1 } else { 0 };
        // While the queue is shrinking the last cut is enough, and another would overshoot.
        let shrinking = lag < self.previous_lag.mul_f64(0.95);
        self.previous_lag = lag;
        if self.late_samples == 0 {
            self.admitted = (self.admitted + RECOVERY).min(1.0);
        } else if self.late_samples >= STANDING_SAMPLES && !shrinking {
            self.admitted = (self.admitted * CUT).max(LEAST);
        }
    }

    pub fn admitted(&self) -> f64 {
        self.admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_pause_refuses_nothing() {
        let mut overload = Overload::default();
        overload.handle_lag(Duration::from_secs(15));
        overload.handle_lag(Duration::from_millis(200));
        assert_eq!(overload.admitted(), 1.0);
    }

    #[test]
    fn at_three_times_capacity_the_queue_stays_short_and_the_threads_busy() {
        let (mut overload, mut queue_s, mut done_s) = (Overload::default(), 0.0_f64, 0.0);
        for step in 0..2000 {
            queue_s += 0.05 * 3.0 * overload.admitted();
            done_s += queue_s.min(0.05);
            queue_s = (queue_s - 0.05).max(0.0);
            overload.handle_lag(Duration::from_secs_f64(queue_s));
            assert!(step < 200 || queue_s < 0.3, "{queue_s}");
        }
        assert!(done_s > 0.9 * 2000.0 * 0.05, "{done_s}");
        (0..50).for_each(|_| overload.handle_lag(Duration::ZERO));
        assert_eq!(overload.admitted(), 1.0);
    }
}

//! A set of waits, kept whole so that its percentiles are exact.

use std::time::Duration;

/// In milliseconds. A request that was never answered waited infinitely long.
#[derive(Clone, Debug, Default)]
pub struct Waits(Vec<f32>);

pub fn millis(wait: Option<Duration>) -> f64 {
    wait.map_or(f64::INFINITY, |wait| wait.as_secs_f64() * 1e3)
}

impl Waits {
    pub fn add(&mut self, wait: Option<Duration>) {
        self.0.push(millis(wait) as f32);
    }

    pub fn add_all(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }

    pub fn count_from(&self, ms: f64) -> usize {
        self.0.iter().filter(|&&wait| f64::from(wait) >= ms).count()
    }

    /// The least wait that `fraction` of them do not exceed; NaN if there are none.
    pub fn quantile(&mut self, fraction: f64) -> f64 {
        if self.0.is_empty() {
            return f64::NAN;
        }
        let rank = (fraction * self.0.len() as f64).ceil() as usize;
        f64::from(*self.0.select_nth_unstable_by(rank.max(1) - 1, f32::total_cmp).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unanswered_request_counts_as_infinitely_late() {
        let mut waits = Waits::default();
        assert!(waits.quantile(0.5).is_nan());
        (1..=99).for_each(|ms| waits.add(Some(Duration::from_millis(ms))));
        waits.add(None);
        let quantiles = [0.5, 0.99, 0.999].map(|fraction| waits.quantile(fraction));
        assert_eq!(quantiles, [50.0, 99.0, f64::INFINITY]);
    }
}

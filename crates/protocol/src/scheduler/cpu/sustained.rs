//! Telling a state that lasts from a burst.

use crate::scheduler::tuning::cpu::{SAMPLES_TO_BEGIN, SAMPLES_TO_END};

/// A flag with hysteresis. It counts samples and not time, so a pause of the process is one sample.
#[derive(Debug, Default)]
pub struct Sustained {
    is_on: bool,
    /// How many samples in a row have said the opposite.
    against: u32,
}

impl Sustained {
    /// Returns whether it is on now.
    pub fn handle_sample(&mut self, sample: bool) -> bool {
        self.against = if sample == self.is_on { 0 } else { self.against + 1 };
        if self.against >= if self.is_on { SAMPLES_TO_END } else { SAMPLES_TO_BEGIN } {
            *self = Self { is_on: sample, against: 0 };
        }
        self.is_on
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_does_not_set_it_and_a_lull_does_not_clear_it() {
        let mut flag = Sustained::default();
        let mut after = |count, sample| (0..count).fold(false, |_, _| flag.handle_sample(sample));
        assert!(!after(SAMPLES_TO_BEGIN - 1, true) && !after(1, false));
        assert!(after(SAMPLES_TO_BEGIN, true));
        assert!(after(SAMPLES_TO_END - 1, false) && after(1, true));
        assert!(!after(SAMPLES_TO_END, false));
    }
}

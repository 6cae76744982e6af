//! Cutting the keys into contiguous ranges by their traffic, as S3 partitions a bucket.

use anyhow::{Context, Result, ensure};

/// With this many keys sampled, each of 16 ranges is within about 1% of its equal part.
const SAMPLE_KEYS_MAX: usize = 1 << 17;

/// A single range until it is cut.
#[derive(Default)]
pub(super) struct Ranges {
    /// The first key of each range but the first, in order.
    starts: Vec<String>,
    survey: Option<Survey>,
}

/// A reservoir sample of the keys of requests.
#[derive(Default)]
struct Survey {
    keys: Vec<String>,
    requests: usize,
}

impl Ranges {
    pub fn count(&self) -> usize {
        self.starts.len() + 1
    }

    pub fn index_of(&self, key: &str) -> usize {
        self.starts.partition_point(|start| start.as_str() <= key)
    }

    pub fn begin_survey(&mut self) {
        self.survey = Some(Survey::default());
    }

    pub fn note_request(&mut self, key: &str) {
        let Some(Survey { keys, requests }) = &mut self.survey else { return };
        *requests += 1;
        if keys.len() < SAMPLE_KEYS_MAX {
            keys.push(key.into());
        } else if let Some(replaced) = keys.get_mut(rand::random_range(0..*requests)) {
            key.clone_into(replaced);
        }
    }

    /// Ends the survey. A key is never split, so one that had several ranges' worth of the requests
    /// leaves empty ranges, whose part of the limits nobody can use.
    pub fn cut(&mut self, count: usize) -> Result<()> {
        let Survey { mut keys, .. } = self.survey.take().context("no survey of keys has begun")?;
        ensure!(
            keys.len() >= count,
            "{} requests are too few to cut {count} ranges by",
            keys.len()
        );
        keys.sort_unstable();
        self.starts = (1..count).map(|range| keys[range * keys.len() / count].clone()).collect();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_get_equal_parts_of_the_requests_however_skewed_and_many_those_are() {
        // Keys that rise with time, and low ones that are asked for far more often.
        let keys: Vec<String> =
            (0..400_000u64).map(|n| format!("k/{:06}", n * n / 200_000)).collect();
        let mut ranges = Ranges::default();
        (0..100_000).for_each(|_| ranges.note_request("asked for before the survey"));
        ranges.begin_survey();
        keys.iter().for_each(|key| ranges.note_request(key));
        ranges.cut(4).unwrap();

        let indexes: Vec<usize> = keys.iter().map(|key| ranges.index_of(key)).collect();
        assert!(indexes.is_sorted());
        for range in 0..4 {
            let requests = indexes.iter().filter(|&&index| index == range).count();
            assert!(requests.abs_diff(100_000) < 4_000, "range {range} had {requests}");
        }
    }

    #[test]
    fn a_cut_needs_a_survey_that_saw_requests() {
        let mut ranges = Ranges::default();
        assert!(ranges.cut(2).unwrap_err().to_string().contains("no survey"));
        ranges.begin_survey();
        assert!(ranges.cut(2).unwrap_err().to_string().contains("too few"));
        assert_eq!(ranges.count(), 1);
    }
}

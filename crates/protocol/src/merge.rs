//! Keeping packs, and each database's layers, down to a handful.

/// A new object absorbs older ones that are not much larger than itself, so sizes grow geometrically
/// with age: there are few objects, and each byte is rewritten only a few times.
#[derive(Clone, Copy, Debug)]
pub struct MergePolicy {
    /// An older object is absorbed if it has at most this many times the bytes gathered so far.
    ratio: u64,
    /// Absorbing stops here, unless there would be too many objects.
    max_bytes: u64,
    max_count: usize,
}

pub const PACKS: MergePolicy = MergePolicy { ratio: 1, max_bytes: 48 << 20, max_count: 12 };
pub const LAYERS: MergePolicy = MergePolicy { ratio: 2, max_bytes: 256 << 20, max_count: 4 };

impl MergePolicy {
    /// How many of the newest objects to absorb. `live_bytes` is what each still matters for, newest first.
    pub fn absorbed(&self, new_bytes: u64, live_bytes: &[u64]) -> usize {
        let mut gathered = new_bytes;
        for (count, &bytes) in live_bytes.iter().enumerate() {
            let worthwhile = bytes <= gathered * self.ratio && gathered + bytes <= self.max_bytes;
            if !worthwhile && live_bytes.len() - count < self.max_count {
                return count;
            }
            gathered += bytes;
        }
        live_bytes.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_stay_few_and_bytes_are_rewritten_only_a_few_times() {
        for (policy, rounds, most_rewrites) in [(PACKS, 200, 5), (LAYERS, 100, 8)] {
            let (mut sizes, mut written) = (Vec::new(), 0);
            for _ in 0..rounds {
                let absorbed = policy.absorbed(1 << 20, &sizes);
                let size = (1 << 20) + sizes.drain(..absorbed).sum::<u64>();
                sizes.insert(0, size);
                written += size >> 20;
                assert!(sizes.len() <= policy.max_count);
            }
            assert!(written <= rounds * most_rewrites, "{written}");
        }
    }
}

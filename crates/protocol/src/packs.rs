//! How large a log's packs are, and which to merge.
//!
//! Every successor reads the index of every pack, so there should be few. Merging costs bytes, but only
//! those that no checkpoint has made needless yet, and most packs empty by themselves. So nothing is
//! merged until there are too many, and then the emptiest are, whatever their age (greedy cleaning, as in
//! a log-structured file system). The number that is allowed grows with the bytes that the log must
//! hold. A fixed number would have a large log rewrite all of its newest bytes with every pack.

/// The most that a merge writes. It is one object.
pub const MERGE_BYTES: u64 = 32 << 20;
/// One more pack is allowed for each so many bytes that are still needed.
const BYTES_PER_PACK: u64 = 12 << 20;
const _: () = assert!(2 * BYTES_PER_PACK <= MERGE_BYTES, "the two emptiest always fit a merge");
/// A merge's write and deletion are worth rewriting this much, so small packs are merged many at a time.
const REQUESTS_AS_BYTES: u64 = 4 << 20;

/// While no merge lands, a log may name this many packs more than are allowed. That takes a busy log most
/// of a minute, in which each merge is sent again several times.
pub const MOST_SURPLUS_PACKS: usize = 128;

#[derive(Clone, Copy, Debug)]
pub struct PackLimits {
    /// A pack is begun before its usual time once so many bytes have come since the last.
    pub roll_bytes: usize,
    /// A small log's packs are merged once there are this many.
    pub few: usize,
}

impl Default for PackLimits {
    fn default() -> Self {
        Self { roll_bytes: BYTES_PER_PACK as usize, few: 8 }
    }
}

impl PackLimits {
    /// The number of packs at which a log that must hold so many bytes merges some.
    pub fn allowed(self, live_bytes: u64) -> usize {
        self.few + (live_bytes / BYTES_PER_PACK) as usize
    }
}

/// A pack that no merge has taken.
#[derive(Clone, Copy, Debug)]
pub struct PackSize {
    /// What no checkpoint has made needless.
    pub live_bytes: u64,
    /// It has held needless commits for too long, and must be rewritten even if it is alone.
    pub is_overdue: bool,
}

/// The packs to write again as one, by their places in `packs`. Empty if no merge is due.
///
/// `under_way` has the bytes of each merge that has not landed.
pub fn next_merge(limits: PackLimits, packs: &[PackSize], under_way: &[u64]) -> Vec<usize> {
    let mut order: Vec<_> = (0..packs.len()).collect();
    order.sort_by_key(|&place| (!packs[place].is_overdue, packs[place].live_bytes));
    let add = |sum: &mut u64, &place: &usize| {
        *sum += packs[place].live_bytes;
        Some(*sum)
    };
    let sums: Vec<_> = order.iter().scan(0, add).collect();
    let fitting = sums.partition_point(|&sum| sum <= MERGE_BYTES);
    let overdue = packs.iter().filter(|pack| pack.is_overdue).count();

    let live_bytes = sums.last().unwrap_or(&0) + under_way.iter().sum::<u64>();
    let count = if overdue > 0 {
        overdue.min(fitting).max(1)
    } else if packs.len() + under_way.len() >= limits.allowed(live_bytes) {
        let cost_per_pack_saved =
            |&count: &usize| (sums[count - 1] + REQUESTS_AS_BYTES) / (count as u64 - 1);
        (2..=fitting).min_by_key(cost_per_pack_saved).unwrap_or(0)
    } else {
        0
    };
    order.truncate(count);
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn next_merge(packs: &[PackSize], under_way: &[u64]) -> Vec<usize> {
        super::next_merge(PackLimits::default(), packs, under_way)
    }

    fn sizes(live_bytes: &[u64]) -> Vec<PackSize> {
        live_bytes.iter().map(|&live_bytes| PackSize { live_bytes, is_overdue: false }).collect()
    }

    /// Rolls packs of which checkpoints take one part in `lifetime` each round. Returns how often a
    /// byte was written.
    fn writes_per_byte(roll_bytes: u64, lifetime: u64, rounds: u64) -> f64 {
        let (mut packs, mut written) = (Vec::new(), 0);
        for _ in 0..rounds {
            packs.iter_mut().for_each(|bytes| *bytes -= *bytes / lifetime);
            packs.push(roll_bytes);
            written += roll_bytes;
            while let merge @ [_, ..] = &next_merge(&sizes(&packs), &[])[..] {
                let bytes = merge.iter().map(|&place| std::mem::take(&mut packs[place])).sum();
                assert!(bytes <= MERGE_BYTES);
                packs.retain(|&bytes| bytes > 0);
                packs.push(bytes);
                written += bytes;
            }
            let live_bytes: u64 = packs.iter().sum();
            assert!(
                packs.len() < PackLimits::default().few + (live_bytes / BYTES_PER_PACK) as usize
            );
        }
        written as f64 / (roll_bytes * rounds) as f64
    }

    #[test]
    fn a_byte_is_written_only_a_few_times_at_any_rate_however_long_it_is_needed() {
        for (roll_bytes, most) in [(100 << 10, 7.5), (MIB, 3.5), (4 * MIB, 2.5), (12 * MIB, 2.0)] {
            for lifetime in [3, 30, 300, u64::MAX] {
                let writes = writes_per_byte(roll_bytes, lifetime, 600);
                assert!(writes <= most, "{writes} of {roll_bytes} bytes that last {lifetime}");
            }
        }
    }

    #[test]
    fn the_emptiest_are_merged_and_only_when_there_are_too_many() {
        let packs = sizes(&[9 * MIB, 10, 20, 2 * MIB, 30, 40, 50, 60]);
        assert_eq!(next_merge(&packs, &[]), [1, 2, 4, 5, 6, 7]);
        assert_eq!(next_merge(&packs[1..], &[]), [0; 0]);
        assert_eq!(next_merge(&packs[1..], &[100]), [0, 1, 3, 4, 5, 6]);
    }

    #[test]
    fn overdue_packs_are_rewritten_together_as_far_as_they_fit() {
        let mut packs = sizes(&[1, 30 * MIB, 20 * MIB, 5 * MIB]);
        packs[1].is_overdue = true;
        assert_eq!(next_merge(&packs, &[]), [1]);
        (packs[2].is_overdue, packs[3].is_overdue) = (true, true);
        assert_eq!(next_merge(&packs, &[]), [3, 2]);
    }
}

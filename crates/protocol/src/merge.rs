//! Keeping each database's layers down to a handful.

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

const LAYERS: MergePolicy = MergePolicy { ratio: 2, max_bytes: MAX_MERGE_BYTES, max_count: 4 };

/// The most that a checkpoint takes from older layers. It holds that in memory, twice.
pub const MAX_MERGE_BYTES: u64 = 64 << 20;
/// The same for a release, behind which requests wait.
pub const MAX_RELEASE_MERGE_BYTES: u64 = 8 << 20;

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

/// A layer, as a merge sees it.
#[derive(Clone, Copy, Debug)]
pub struct LayerSize {
    pub stored_bytes: u64,
    /// What the database still needs of it.
    pub live_bytes: u64,
    /// Those are kept in order, so such a layer can be absorbed only with all that are newer.
    pub has_idempotency_records: bool,
}

/// Which layers a new one absorbs. Their live pages are hidden by no others, so they may move to
/// the top from any depth.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Merge {
    /// This many of the newest,
    pub newest: usize,
    /// and the older ones of these ranks, which are mostly garbage.
    pub garbage: Vec<usize>,
    /// The live bytes of them all.
    pub bytes: u64,
}

impl Merge {
    /// Takes at most `budget` live bytes from `layers`, which are newest first. Those that the budget
    /// does not reach are left out of the count, so a larger database has more layers, and no larger merges.
    pub fn plan(new_bytes: u64, layers: &[LayerSize], budget: u64) -> Self {
        let mut left = budget;
        let mut take = |layer: &LayerSize| {
            left = left.checked_sub(layer.live_bytes)?;
            Some(layer.live_bytes)
        };
        let reached: Vec<u64> = layers.iter().map_while(&mut take).collect();
        let newest = if is_mostly_garbage(&layers[..reached.len()]) {
            reached.len()
        } else {
            LAYERS.absorbed(new_bytes, &reached)
        };
        let mut merge = Self { newest, garbage: Vec::new(), bytes: reached[..newest].iter().sum() };
        for (rank, layer) in layers.iter().enumerate().skip(reached.len()) {
            let fits = merge.bytes + layer.live_bytes <= budget;
            if fits && is_mostly_garbage(&[*layer]) && !layer.has_idempotency_records {
                merge.garbage.push(rank);
                merge.bytes += layer.live_bytes;
            }
        }
        merge
    }

    pub fn absorbs(&self, rank: usize) -> bool {
        rank < self.newest || self.garbage.contains(&rank)
    }
}

fn is_mostly_garbage(layers: &[LayerSize]) -> bool {
    let sum = |of: fn(&LayerSize) -> u64| layers.iter().map(of).sum::<u64>();
    sum(|layer| layer.stored_bytes) > 2 * sum(|layer| layer.live_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_stay_few_and_bytes_are_rewritten_only_a_few_times() {
        let (mut sizes, mut written) = (Vec::new(), 0);
        for _ in 0..100 {
            let absorbed = LAYERS.absorbed(1 << 20, &sizes);
            let size = (1 << 20) + sizes.drain(..absorbed).sum::<u64>();
            sizes.insert(0, size);
            written += size >> 20;
            assert!(sizes.len() <= LAYERS.max_count);
        }
        assert!(written <= 100 * 8, "{written}");
    }

    fn layer(stored_mib: u64, live_mib: u64) -> LayerSize {
        let (stored_bytes, live_bytes) = (stored_mib << 20, live_mib << 20);
        LayerSize { stored_bytes, live_bytes, has_idempotency_records: false }
    }

    #[test]
    fn the_largest_database_has_few_layers_and_no_merge_passes_its_budget() {
        for step_mib in [1, 8, 50] {
            let (mut layers, mut written_mib) = (Vec::new(), 0);
            for _ in 0..4096 / step_mib {
                let merge = Merge::plan(step_mib << 20, &layers, MAX_MERGE_BYTES);
                assert!(merge.bytes <= MAX_MERGE_BYTES);
                let mib = step_mib + (merge.bytes >> 20);
                layers.splice(..merge.newest, [layer(mib, mib)]);
                written_mib += mib;
            }
            assert!(layers.len() <= 128, "{}", layers.len());
            assert!(written_mib <= 4096 * 8, "{written_mib}");
        }
    }

    #[test]
    fn garbage_is_collected_from_any_depth_as_far_as_the_budget_goes() {
        let keyed = LayerSize { has_idempotency_records: true, ..layer(60, 1) };
        let layers =
            [layer(1, 1), layer(64, 64), layer(60, 25), keyed, layer(60, 25), layer(60, 25)];
        let merge = Merge::plan(1 << 20, &layers, MAX_MERGE_BYTES);
        assert_eq!(merge, Merge { newest: 1, garbage: vec![2, 4], bytes: 51 << 20 });
        assert_eq!(Merge::plan(1, &[layer(45, 20)], MAX_MERGE_BYTES).newest, 1);
        assert_eq!(Merge::plan(1, &[layer(45, 20)], MAX_RELEASE_MERGE_BYTES), Merge::default());
    }
}

//! Telling from one request's reads that it is a scan, and what it will read next.
//!
//! A disk that is too small, failing or still empty leaves a scan to pay a round trip for every
//! chunk. Scans are seldom straight lines: an integrity check goes backwards through rows and
//! forwards through each one's overflow pages, an index has a page in only some chunks, and a join
//! is in two places at once. So no direction is kept. The more of the latest chunks lie close to
//! one side of a new one, the further is read on its other side.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// A miss fetches this many pages: few enough for thousands of misses at once on a narrow bucket.
pub const CHUNK_PAGES: usize = 64;
const TRAIL_CHUNKS: usize = 16;
/// How far a scan looks back, and at most reads ahead.
const REACH_CHUNKS: usize = 48;
/// An ordinary request reads this many chunks that happen to be close.
const CLOSE_BY_CHANCE: usize = 3;
/// One that has scanned before is believed sooner, when it comes to another tree or layer.
const CLOSE_BY_CHANCE_IN_A_SCAN: usize = 1;
/// Also the sparsest scan that is helped from its start: one chunk in four.
const AHEAD_FOR_EACH_BEHIND: usize = 4;

/// A scan that has wanted no page for this long is computing, or waiting for something else.
const IDLE_TURN: Duration = Duration::from_millis(500);
/// Enough for most scans to finish.
const LONG_TURN: Duration = Duration::from_secs(3);

/// A scan that has one of the node's turns at reading ahead.
#[derive(Clone, Copy, Debug)]
pub struct TurnHolder<T> {
    pub tenant: T,
    pub held: Duration,
    /// Since it last waited for a page.
    pub idle: Duration,
}

/// Which of the `holders` must give its turn to a scan of `tenant`, when there is no other.
///
/// One that has stopped reading does. Failing that the tenant with the most turns gives up its oldest,
/// if that makes the shares more even, or if it has had it for long and `tenant` has none.
pub fn preempted<T: PartialEq>(holders: &[TurnHolder<T>], tenant: T) -> Option<usize> {
    let turns_of = |tenant: &T| holders.iter().filter(|it| it.tenant == *tenant).count();
    holders.iter().position(|it| it.idle >= IDLE_TURN).or_else(|| {
        let ranked = holders.iter().enumerate();
        let (index, largest) = ranked.max_by_key(|(_, it)| (turns_of(&it.tenant), it.held))?;
        let (theirs, ours) = (turns_of(&largest.tenant), turns_of(&tenant));
        (theirs > ours + 1 || ours == 0 && largest.held >= LONG_TURN).then_some(index)
    })
}

/// The reads of one request, of pages that were not in memory.
#[derive(Debug, Default)]
pub struct Scan {
    last: Option<Spot>,
    /// A spot in each of the latest chunks.
    trail: VecDeque<Spot>,
    was_at_full_reach: bool,
}

/// A page, by its layer's rank in the record and its own in the layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spot {
    pub layer: usize,
    pub position: usize,
}

impl Spot {
    pub fn chunk(self) -> usize {
        self.position / CHUNK_PAGES
    }
}

/// How to go about one read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advice {
    pub from_disk: Extent,
    /// The layer's chunks that are worth sending for now. They may go past its end.
    pub ahead: Option<Range<usize>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    Page,
    Chunk,
}

impl Scan {
    pub fn handle_read(&mut self, spot: Spot) -> Advice {
        let follows = self.last.replace(spot).is_some_and(|last| {
            last.layer == spot.layer && last.position.abs_diff(spot.position) <= CHUNK_PAGES
        });
        Advice {
            from_disk: if follows { Extent::Chunk } else { Extent::Page },
            ahead: self.ahead_of(spot),
        }
    }

    fn ahead_of(&mut self, spot: Spot) -> Option<Range<usize>> {
        let chunk = spot.chunk();
        let count_in = |chunks: Range<usize>| {
            let of_layer = self.trail.iter().filter(|earlier| earlier.layer == spot.layer);
            of_layer.filter(|earlier| chunks.contains(&earlier.chunk())).count()
        };
        if count_in(chunk..chunk + 1) > 0 {
            return None;
        }
        let chance =
            if self.was_at_full_reach { CLOSE_BY_CHANCE_IN_A_SCAN } else { CLOSE_BY_CHANCE };
        let distance = |behind: usize| {
            (behind.saturating_sub(chance) * AHEAD_FOR_EACH_BEHIND).min(REACH_CHUNKS)
        };
        let up = distance(count_in(chunk.saturating_sub(REACH_CHUNKS)..chunk));
        let down = distance(count_in(chunk + 1..chunk + 1 + REACH_CHUNKS));
        self.was_at_full_reach |= up.max(down) == REACH_CHUNKS;
        if self.trail.len() == TRAIL_CHUNKS {
            self.trail.pop_front();
        }
        self.trail.push_back(spot);
        (up + down > 0).then(|| chunk.saturating_sub(down)..chunk + 1 + up)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spot(chunk: usize) -> Spot {
        Spot { layer: 0, position: chunk * CHUNK_PAGES }
    }

    /// How many of these chunks had not been sent for when they were read, and how many were in all.
    fn misses_and_fetches(chunks: impl Iterator<Item = usize>) -> (usize, usize) {
        let (mut scan, mut fetched, mut misses) = (Scan::default(), vec![false; 20_000], 0);
        for chunk in chunks {
            misses += usize::from(!std::mem::replace(&mut fetched[chunk], true));
            fetched[scan.handle_read(spot(chunk)).ahead.unwrap_or_default()].fill(true);
        }
        (misses, fetched.into_iter().filter(|&fetched| fetched).count())
    }

    #[test]
    fn a_scan_stops_missing_whichever_way_it_goes() {
        let zigzag = (0..100).rev().flat_map(|row| row * 6..row * 6 + 6);
        let in_two_places = (0..300).flat_map(|chunk| [chunk, 5000 - chunk]);
        assert_eq!(misses_and_fetches(0..600).0, 5);
        assert_eq!(misses_and_fetches((0..600).rev()).0, 5);
        assert_eq!(misses_and_fetches((0..600).step_by(4)).0, 5);
        assert_eq!(misses_and_fetches(in_two_places).0, 10);
        assert!(misses_and_fetches(zigzag).0 <= 12);
    }

    #[test]
    fn scattered_reads_fetch_nothing_more() {
        assert_eq!(misses_and_fetches((0..200).map(|n| n * 7919 % 1000)), (200, 200));
    }

    #[test]
    fn a_turn_is_taken_from_an_idle_scan_or_else_from_the_tenant_with_the_most() {
        let busy = |tenant| TurnHolder { tenant, held: Duration::ZERO, idle: Duration::ZERO };
        let idle = TurnHolder { idle: IDLE_TURN, ..busy('a') };
        let old = TurnHolder { held: LONG_TURN, ..busy('a') };
        assert_eq!(preempted(&[busy('a'), idle], 'a'), Some(1));
        assert_eq!(preempted(&[busy('a'), old], 'a'), None);
        assert_eq!(preempted(&[busy('b'), old, busy('a')], 'c'), Some(1));
        assert_eq!(preempted(&[busy('b'), old, busy('a')], 'b'), None);
        assert_eq!(preempted(&[busy('a'), busy('b')], 'c'), None);
        assert_eq!(preempted(&[old, busy('b')], 'c'), Some(0));
    }

    #[test]
    fn only_a_read_close_to_the_last_takes_a_whole_chunk_from_the_disk() {
        let mut scan = Scan::default();
        let extents = [5, 5, 6, 40].map(|chunk| scan.handle_read(spot(chunk)).from_disk);
        assert_eq!(extents, [Extent::Page, Extent::Chunk, Extent::Chunk, Extent::Page]);
    }
}

//! Finding a database's runs in a pack, and the piece of the pack that is worth reading with them.
//!
//! A pack is sorted by successor, and then by the names' spread. So wherever the spread falls, another
//! successor's share begins, and a reader needs no picture of the fleet to see where.

use std::ops::Range;

use roost_format::DatabaseName;
use roost_format::bundle::Run;

/// Small shares are read together, for a node that inherits many of them.
const MIN_PIECE_BYTES: u64 = 32 << 10;

pub struct Shares {
    runs: Vec<(Run, Range<u64>)>,
    /// Each run's spread and its position in `runs`, sorted.
    by_spread: Vec<(u64, usize)>,
    /// Where each piece begins, and where the last ends.
    bounds: Vec<u64>,
}

pub struct Share<'a> {
    pub run: &'a Run,
    pub place: &'a Range<u64>,
    /// Holds `place`, and the rest of what was laid out for the same successor.
    pub piece: Range<u64>,
    /// All the pieces.
    pub whole: Range<u64>,
}

impl Shares {
    /// `runs` are a pack's, in its order, each with its place.
    pub fn new(runs: Vec<(Run, Range<u64>)>) -> Self {
        let mut by_spread: Vec<_> =
            runs.iter().map(|(run, _)| run.name.spread()).zip(0..).collect();
        let mut bounds: Vec<u64> = Vec::new();
        for share in by_spread.chunk_by(|(a, _), (b, _)| a <= b) {
            let (_, first_place) = &runs[share[0].1];
            if bounds.last().is_none_or(|start| first_place.start - start >= MIN_PIECE_BYTES) {
                bounds.push(first_place.start);
            }
        }
        bounds.extend(runs.last().map(|(_, place)| place.end));
        by_spread.sort_unstable();
        Self { runs, by_spread, bounds }
    }

    pub fn of<'a>(&'a self, name: &'a DatabaseName) -> impl Iterator<Item = Share<'a>> {
        let spread = name.spread();
        let alike = &self.by_spread[self.by_spread.partition_point(|&(other, _)| other < spread)..];
        let alike = &alike[..alike.partition_point(|&(other, _)| other == spread)];
        let runs = alike.iter().map(|&(_, position)| &self.runs[position]);
        runs.filter(move |(run, _)| run.name == *name).map(|(run, place)| {
            let starts = &self.bounds[..self.bounds.len() - 1];
            let next = starts.partition_point(|&start| start <= place.start);
            let whole = self.bounds[0]..self.bounds[starts.len()];
            Share { run, place, piece: self.bounds[next - 1]..self.bounds[next], whole }
        })
    }

    pub fn runs(&self) -> impl ExactSizeIterator<Item = &Run> {
        self.runs.iter().map(|(run, _)| run)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use roost_format::bundle::{self, Index, Label};
    use roost_format::{Age, Commit, Epoch, IdempotencyRecord, LogRecord, RequestKey, TxId};

    use super::*;

    /// The pieces that each of four successors reads, if each inherits this many databases.
    fn pieces(databases: usize) -> Vec<BTreeSet<(u64, u64)>> {
        let idempotency_record = IdempotencyRecord::new(RequestKey([0; 16]), 0, "".into());
        let commit = Commit::new(Age::default(), idempotency_record, "".into());
        let successors = ["a", "b", "c", "d"].map(|successor| {
            let names = (0..databases).map(|n| format!("{successor}{n}").parse().unwrap());
            let mut records: Vec<_> =
                names.map(|name| LogRecord::new(name, Epoch(1), TxId(1), &commit)).collect();
            records.sort_by_key(|record| record.name.spread());
            records
        });
        let pack = bundle::encode(Label::Seal, successors.iter().flatten());
        let shares = Shares::new(Index::decode(&pack).unwrap().runs);
        let piece = |record: &LogRecord| {
            let Share { place, piece, .. } = shares.of(&record.name).next().unwrap();
            assert!(piece.start <= place.start && place.end <= piece.end);
            (piece.start, piece.end)
        };
        successors.iter().map(|records| records.iter().map(piece).collect()).collect()
    }

    #[test]
    fn each_successor_reads_one_piece_and_nothing_of_the_others() {
        let pieces = pieces(2000);
        assert!(pieces.iter().all(|of_successor| of_successor.len() == 1));
        assert_eq!(pieces.iter().collect::<BTreeSet<_>>().len(), 4);
    }

    #[test]
    fn a_small_pack_is_one_piece() {
        assert_eq!(pieces(10).iter().flatten().collect::<BTreeSet<_>>().len(), 1);
    }
}

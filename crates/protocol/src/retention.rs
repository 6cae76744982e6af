//! How long history is kept: when a span is closed, when it expires, and when a sleeper is visited.
//!
//! A span expires whole, once the span after it began more than the retention ago. So every state that was
//! the latest at any time within the retention is kept. Expiring late breaks no promise, and saves writes.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::{ArchiveId, Closed, History, ObjectRef, PAGE_BYTES, Point, Span, Timestamp};

/// A span's commits may be as large as its database, so that bases take no more room than commits do.
/// But a reader replays them in memory, which sets the upper end.
const SPAN_BYTES: (u64, u64) = (16 << 20, 64 << 20);
/// The record lists the open span's runs.
const MAX_RUNS: usize = 128;
/// To store this much for a day costs a little less than one write, at S3's list prices.
const BYTES_WORTH_A_WRITE: f64 = (4 << 20) as f64;
const DAY: Duration = Duration::from_secs(24 * 3600);
const MINUTE: Duration = Duration::from_secs(60);
/// The allowance for stamps that are too early.
pub const MOST_STAMP_ERROR: Duration = MINUTE;

/// How far back a database can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention(pub Duration);

impl Retention {
    pub const DEFAULT: Self = Self(DAY);

    pub fn keeps_nothing(self) -> bool {
        self.0.is_zero()
    }

    /// The longest that a span stays open for, and the shortest time between two visits.
    pub fn step(self) -> Duration {
        (self.0 / 4).max(Duration::from_secs(1))
    }

    /// How often a node compares its clock with the store's.
    pub fn look_every(self) -> Duration {
        if self.keeps_nothing() {
            MINUTE
        } else {
            (self.0 / 8).clamp(Duration::from_secs(3), MINUTE)
        }
    }

    /// The retention, and an allowance for stamps that were too early.
    fn with_slack(self) -> Duration {
        self.0.saturating_add(self.step().clamp(Duration::from_secs(5), MOST_STAMP_ERROR))
    }

    /// What ended up to this time may expire, once the store has shown this `date`.
    pub fn horizon(self, date: Timestamp) -> Timestamp {
        date - self.with_slack()
    }

    /// When every node's horizon should have passed `ended`.
    pub fn expiry_of(self, ended: Timestamp) -> Timestamp {
        ended + self.with_slack() + self.look_every() * 3 / 2
    }

    /// A span that ended before this would be kept for too long by an archive that is written `now`.
    pub fn earliest_end_to_archive(self, now: Timestamp) -> Timestamp {
        now - self.step().max(MINUTE * 3)
    }

    /// Whether an archive has expired at this `date`, both by its writer's retention and by this one.
    pub fn has_expired(self, archive: &ArchiveId, date: Timestamp) -> bool {
        archive.due <= date && archive.until <= self.horizon(date)
    }

    /// Whether commits up to this time should begin a new span, in a database of this size.
    pub fn closes(self, open: &Span, page_count: u32, newest: Timestamp) -> bool {
        let database_bytes = u64::from(page_count) * PAGE_BYTES as u64;
        open.last > open.first.txid && newest.since(open.first.at) > self.step()
            || open.commit_bytes > database_bytes.clamp(SPAN_BYTES.0, SPAN_BYTES.1)
            || open.runs.len() >= MAX_RUNS
    }

    /// When a visitor should come for a history. `None` if it is empty.
    pub fn next_visit(self, history: &History, now: Timestamp) -> Option<Timestamp> {
        let first = self.expiry_of(first_end(history)?).max(now + self.step());
        let last = self.expiry_of(history.written_at);
        // One that comes a little later finds all of it expired, and is the last.
        Some(if last <= first + self.step() { last.max(first) } else { first })
    }

    /// Whether history should be written in one object with a layer. That saves a write, but keeps
    /// the layer's bytes for the whole retention, even if it is merged away at once.
    pub fn shares_object(self, layer_bytes: usize, history_bytes: usize) -> bool {
        let days = self.0.div_duration_f64(DAY).max(1.0);
        layer_bytes <= history_bytes || layer_bytes as f64 * days <= BYTES_WORTH_A_WRITE
    }
}

/// When the oldest span ended. The open one is needed only up to its last commit, since the state
/// after that is the record's own. `None` if the history is empty.
pub fn first_end(history: &History) -> Option<Timestamp> {
    if broken!(ASpanExpiresByItsStart) {
        return history.oldest().map(|first| first.at);
    }
    let open = history.open.as_ref().map(|_| history.written_at);
    history.closed.first().map(|closed| closed.first_ended).or(open)
}

/// The entry that has the state at `point`, unless a span after all of these has.
pub fn entry_with(entries: &[Closed], point: Point) -> Option<&Closed> {
    entries.iter().rfind(|entry| point.includes(entry.first))
}

/// Of the objects that expired spans named, those that no later span does. `next` is the oldest that is left.
pub fn garbage(mut named: Vec<ObjectRef>, next: Option<&Span>) -> Vec<ObjectRef> {
    let next = next.filter(|_| !broken!(ExpiryDeletesWhatTheNextBaseShares));
    named.retain(|object| next.is_none_or(|next| !next.names(object.id)));
    named.sort_by_key(|object| (object.id.epoch, object.id.number));
    named.dedup_by_key(|object| object.id);
    named
}

#[cfg(test)]
mod tests {
    use roost_format::{DatabaseRecord, Epoch, LayerId, NewLayer, TxId};

    use super::*;

    fn at(hours: u64) -> Timestamp {
        Duration::from_secs(hours * 3600).into()
    }

    fn span(txid: u64, hours: u64, layers: &[u64]) -> Span {
        let layer = |&number| {
            NewLayer::new(
                LayerId { epoch: Epoch(1), number },
                roost_format::Secret([7; 32]),
                vec![],
                vec![],
            )
        };
        let layers = layers.iter().map(|number| layer(number).reference).collect();
        let unused = DatabaseRecord::unused("a".parse().unwrap());
        Span::new(&DatabaseRecord { txid: TxId(txid), layers, ..unused }, at(hours))
    }

    fn history() -> History {
        let mut history = History { written_at: at(130), ..History::default() };
        for (txid, hours) in [(10, 100), (20, 106), (30, 112)] {
            history.begin(span(txid, hours, &[]));
        }
        history
    }

    #[test]
    fn a_state_is_in_the_last_span_that_began_no_later() {
        let closed = history().closed;
        let first = |point| entry_with(&closed, point).map(|entry| entry.first.txid.0);
        let by_txid = [9, 10, 19, 20].map(|txid| first(Point::TxId(TxId(txid))));
        assert_eq!(by_txid, [None, Some(10), Some(10), Some(20)]);
        assert_eq!([99, 100, 105, 106].map(|hours| first(Point::At(at(hours)))), by_txid);
    }

    #[test]
    fn a_span_is_kept_for_the_retention_after_its_end() {
        let (retention, ended) = (Retention::DEFAULT, first_end(&history()).unwrap());
        assert!(retention.horizon(at(106 + 24)) < ended && ended < retention.horizon(at(106 + 25)));
        let visit = retention.next_visit(&history(), at(113)).unwrap();
        assert!(retention.horizon(visit - retention.look_every()) >= ended && visit < at(131));
        assert_eq!(retention.next_visit(&history(), at(130)), Some(at(136)));
        assert_eq!(retention.next_visit(&History::default(), at(130)), None);
    }

    #[test]
    fn what_the_next_base_shares_is_no_garbage() {
        let named = Vec::from_iter(span(1, 1, &[3, 1, 2, 3]).objects());
        let garbage = garbage(named, Some(&span(2, 2, &[4, 2])));
        assert!(garbage.iter().map(|object| object.id.number).eq([1, 3]));
    }
}

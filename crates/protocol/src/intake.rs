//! The way into a term's log, which bounds what a seal has to move.
//!
//! A seal reads the log's *tail*, the commits that are in no published pack yet, and writes them
//! again as a pack. All of the term's databases wait for that, so two rules keep the tail small:
//!
//! - A commit over [`MAX_INLINE_BYTES`] never enters it. Its bytes go to overflow objects, and a
//!   pointer enters once they have landed. Only that database's successor ever reads them.
//! - The tail holds what the link to the bucket moves in a few seconds. As it fills, the larger commits
//!   and those of the tenants that filled it are the first to wait for the next pack (dynamic
//!   thresholds, as in a switch's shared buffer).
//!
//! Thresholds alone would starve a large commit for as long as small ones keep the tail from emptying.
//! So for every [`OVERTAKING_BYTES`] that overtake them, those that wait get to send some past the
//! thresholds. If nothing overtakes them, the next packs empty the tail.
//!
//! A commit that waits holds up the later commits of its own database, and no others.

use std::collections::VecDeque;

use roost_breaks::broken;
use roost_format::{DatabaseName, LogRecord, Tenant, TxId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::scheduler::bucket::LinkState;
use crate::scheduler::tuning::bucket::{
    LEAST_TAIL_BYTES, MOST_TAIL_BYTES, SMALL_COMMITS_TAIL, TAIL_ROOM_PARTS,
};

/// A larger commit would slow every segment that it rode in.
pub const MAX_INLINE_BYTES: usize = 256 << 10;
const _: () = assert!(LEAST_TAIL_BYTES >= 2 * MAX_INLINE_BYTES * TAIL_ROOM_PARTS);
/// This much earns those that it overtakes the room for one of the largest commits.
const OVERTAKING_BYTES: usize = 4 * MAX_INLINE_BYTES;
/// Only these may use the longer tail of a fast link.
const SMALL_COMMIT_BYTES: usize = 32 << 10;
/// The tail has room for at least so many rolls, so that commits go on entering while some are written.
const ROLLS_IN_THE_TAIL: usize = 4;

/// `T` is the caller's tag on a commit, handed back when the commit may enter the log.
pub struct Intake<T> {
    /// Whose each commit in the tail is, and its size, in order of entry.
    tail: VecDeque<(Tenant, usize)>,
    bytes_by_tenant: FxHashMap<Tenant, usize>,
    tail_bytes: usize,
    /// What has entered since the last roll was cut, and how much makes the next.
    fresh_bytes: usize,
    roll_bytes: usize,
    /// What a seal could move in good time.
    movable_bytes: usize,
    /// What small commits may fill on a fast link.
    busy_bytes: usize,
    /// For the smallest commits. It is never less than what the tail holds.
    limit_bytes: usize,
    /// In order of arrival.
    waiting: VecDeque<Waiting<T>>,
    /// The databases of those.
    held_up: FxHashSet<DatabaseName>,
    /// One of those has found no room.
    is_full: bool,
    /// What has entered ahead of such a commit, since some were last let past the thresholds.
    overtaking_bytes: usize,
    /// The tenants that have had their turn at that.
    favoured: FxHashSet<Tenant>,
}

struct Waiting<T> {
    tenant: Tenant,
    record: LogRecord,
    tag: T,
    is_uploading: bool,
    skips_thresholds: bool,
}

impl<T> Intake<T> {
    pub fn new(roll_bytes: usize) -> Self {
        Self {
            tail: VecDeque::new(),
            bytes_by_tenant: FxHashMap::default(),
            tail_bytes: 0,
            fresh_bytes: 0,
            roll_bytes,
            movable_bytes: LinkState::default().tail_bytes,
            busy_bytes: 0,
            limit_bytes: LinkState::default().tail_bytes * SMALL_COMMITS_TAIL,
            waiting: VecDeque::new(),
            held_up: FxHashSet::default(),
            is_full: false,
            overtaking_bytes: 0,
            favoured: FxHashSet::default(),
        }
    }

    /// Returns the commit if it may enter the log at once. A database's commits must be offered in
    /// order. A pointer waits for [`Self::handle_uploaded`].
    pub fn offer(&mut self, tenant: &Tenant, record: LogRecord, tag: T) -> Option<(LogRecord, T)> {
        assert!(record.stored_bytes() <= MAX_INLINE_BYTES, "a large commit enters as a pointer");
        let is_uploading = record.overflow().is_some() && !broken!(APointerGoesFirst);
        self.let_in(Waiting {
            tenant: tenant.clone(),
            record,
            tag,
            is_uploading,
            skips_thresholds: false,
        })
    }

    /// The bucket holds all overflow objects of this commit. Returns those that may now enter, in order.
    pub fn handle_uploaded(&mut self, name: &DatabaseName, txid: TxId) -> Vec<(LogRecord, T)> {
        let is_it = |it: &&mut Waiting<T>| it.record.txid == txid && it.record.name == *name;
        self.waiting.iter_mut().filter(is_it).for_each(|it| it.is_uploading = false);
        self.release()
    }

    /// This many of the oldest commits have left the tail. Returns those that may now enter, in order.
    pub fn handle_packed(&mut self, commits: usize) -> Vec<(LogRecord, T)> {
        for (tenant, bytes) in self.tail.drain(..commits) {
            self.tail_bytes -= bytes;
            *self.bytes_by_tenant.get_mut(&tenant).expect("it has a commit in the tail") -= bytes;
        }
        self.bytes_by_tenant.retain(|_, bytes| *bytes > 0);
        self.favoured.clear();
        self.shrink_limit();
        self.release()
    }

    /// To be called after each of the above. Returns the commits that have been overtaken for long
    /// enough, and those behind them that may now enter, in order. Tenants take turns, oldest first.
    pub fn release_overtaken(&mut self) -> Vec<(LogRecord, T)> {
        if self.overtaking_bytes < OVERTAKING_BYTES {
            return Vec::new();
        }
        let mut allowance = MAX_INLINE_BYTES * (self.overtaking_bytes / OVERTAKING_BYTES);
        self.overtaking_bytes %= OVERTAKING_BYTES;
        let mut databases = FxHashSet::default();
        let is_next =
            |it: &&mut Waiting<T>| databases.insert(it.record.name.clone()) && !it.is_uploading;
        let mut next: Vec<_> = self.waiting.iter_mut().filter(is_next).collect();
        if next.iter().all(|commit| self.favoured.contains(&commit.tenant)) {
            self.favoured.clear();
        }
        next.sort_by_key(|commit| self.favoured.contains(&commit.tenant));
        for commit in next {
            let Some(left) = allowance.checked_sub(commit.record.stored_bytes()) else { break };
            (allowance, commit.skips_thresholds) = (left, true);
            self.favoured.insert(commit.tenant.clone());
        }
        self.release()
    }

    pub fn set_link(&mut self, link: LinkState) {
        (self.movable_bytes, self.busy_bytes) = (link.tail_bytes, link.busy_tail_bytes);
        self.shrink_limit();
    }

    /// What the tail holds, and what it may.
    pub fn fill(&self) -> (usize, usize) {
        (self.tail_bytes, self.limit_bytes)
    }

    /// Whether some commit waits for room.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether enough has entered since the last [cut](Self::handle_cut) to be packed at once.
    pub fn has_a_roll(&self) -> bool {
        self.fresh_bytes >= self.roll_bytes.min(self.limit_bytes / ROLLS_IN_THE_TAIL)
    }

    /// A pack has been begun.
    pub fn handle_cut(&mut self) {
        self.fresh_bytes = 0;
    }

    /// A tail that is too long for the link by now keeps some of its room, for small commits.
    fn shrink_limit(&mut self) {
        let usual = (self.movable_bytes * SMALL_COMMITS_TAIL).min(MOST_TAIL_BYTES);
        let for_the_link = usual.max(self.busy_bytes);
        let with_some_room = self.tail_bytes + MAX_INLINE_BYTES * TAIL_ROOM_PARTS;
        self.limit_bytes = self.limit_bytes.min(with_some_room).max(for_the_link);
    }

    fn release(&mut self) -> Vec<(LogRecord, T)> {
        self.held_up.clear();
        self.is_full = false;
        std::mem::take(&mut self.waiting).into_iter().filter_map(|it| self.let_in(it)).collect()
    }

    fn let_in(&mut self, mut commit: Waiting<T>) -> Option<(LogRecord, T)> {
        let skips_thresholds = std::mem::take(&mut commit.skips_thresholds);
        let Waiting { tenant, record, is_uploading, .. } = &commit;
        if !is_uploading && !self.held_up.contains(&record.name) {
            let (bytes, room) = (record.stored_bytes(), self.limit_bytes - self.tail_bytes);
            let held = self.bytes_by_tenant.entry(tenant.clone()).or_default();
            // A part of the room, which shrinks as the tenant comes to hold more than is left.
            let has_room = bytes * TAIL_ROOM_PARTS * (room + *held) <= room * room;
            // The largest stop at half of what is movable, and smaller ones later in proportion.
            let is_short = 2 * bytes * self.tail_bytes <= MAX_INLINE_BYTES * self.movable_bytes
                && (bytes <= SMALL_COMMIT_BYTES || self.tail_bytes + bytes <= MOST_TAIL_BYTES);
            if has_room && is_short || skips_thresholds && 2 * bytes <= room {
                self.overtaking_bytes += if self.is_full && !skips_thresholds { bytes } else { 0 };
                *held += bytes;
                self.tail_bytes += bytes;
                self.fresh_bytes += bytes;
                self.tail.push_back((commit.tenant, bytes));
                return Some((commit.record, commit.tag));
            }
            self.is_full = true;
        }
        self.held_up.insert(record.name.clone());
        self.waiting.push_back(commit);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::tests::record;
    use crate::packs::PackLimits;

    fn intake() -> Intake<()> {
        Intake::new(PackLimits::default().roll_bytes)
    }

    fn txids(released: Vec<(LogRecord, ())>) -> Vec<u64> {
        released.iter().map(|(record, ())| record.txid.0).collect()
    }

    fn enters(intake: &mut Intake<()>, tenant: &str, record: LogRecord) -> bool {
        intake.offer(&tenant.parse().unwrap(), record, ()).is_some()
    }

    /// Returns how many commits of this size have entered, when one has had to wait.
    fn fill(intake: &mut Intake<()>, bytes: u64) -> usize {
        let commit = record("a", 1, bytes);
        (0..).take_while(|_| enters(intake, "t", commit.clone())).count()
    }

    fn link(tail_bytes: usize) -> LinkState {
        LinkState { tail_bytes, ..LinkState::default() }
    }

    #[test]
    fn a_large_commit_holds_up_only_its_own_database_until_it_is_uploaded() {
        let mut intake = intake();
        let pointer = |txid| record("a", txid, 1 << 20).split(txid).0;
        assert!(!enters(&mut intake, "t", pointer(1)));
        assert!(!enters(&mut intake, "t", record("a", 2, 100)));
        assert!(!enters(&mut intake, "t", pointer(3)));
        assert!(enters(&mut intake, "t", record("b", 1, 100)));
        let name = "a".parse().unwrap();
        assert_eq!(txids(intake.handle_uploaded(&name, TxId(3))), [0; 0]);
        assert_eq!(txids(intake.handle_uploaded(&name, TxId(1))), [1, 2, 3]);
        assert!(enters(&mut intake, "t", record("a", 4, 100)));
    }

    #[test]
    fn a_full_tail_stops_larger_commits_first_and_a_pack_lets_them_in() {
        let mut intake = intake();
        intake.set_link(link(64 << 20));
        let entered = fill(&mut intake, 200_000);
        assert!(intake.is_full() && entered * 200_000 <= 64 << 20);
        assert!(!enters(&mut intake, "t", record("a", 2, 100)));
        assert!(enters(&mut intake, "t", record("b", 1, 30_000)));
        intake.set_link(link(8 << 20));
        assert_eq!(txids(intake.handle_packed(entered / 2)), [0; 0]);
        intake.set_link(link(64 << 20));
        assert_eq!(txids(intake.handle_packed(0)), [1, 2]);
    }

    #[test]
    fn a_tenant_that_fills_the_tail_leaves_room_for_the_larger_commits_of_others() {
        let mut intake = intake();
        intake.set_link(link(64 << 20));
        fill(&mut intake, 10_000);
        assert!(enters(&mut intake, "calm", record("b", 1, 100_000)));
    }

    #[test]
    fn small_commits_still_enter_a_tail_that_has_become_too_long_for_its_link() {
        let mut intake = intake();
        intake.set_link(link(64 << 20));
        fill(&mut intake, 200_000);
        intake.set_link(link(LEAST_TAIL_BYTES));
        assert!(!enters(&mut intake, "t", record("b", 1, 100_000)));
        assert!(enters(&mut intake, "t", record("c", 1, 5_000)));
    }

    #[test]
    fn on_a_fast_link_only_small_commits_fill_a_longer_tail_and_rolls_are_cut_meanwhile() {
        let mut intake = intake();
        intake.set_link(LinkState { busy_tail_bytes: 240 << 20, ..link(64 << 20) });
        assert!(!intake.has_a_roll());
        assert!(fill(&mut intake, 200_000) * 200_000 < 48 << 20);
        assert!(intake.has_a_roll());
        intake.handle_cut();
        assert!(!intake.has_a_roll());
        let small = record("b", 1, 10_000);
        while enters(&mut intake, "t", small.clone()) {}
        assert!((230 << 20..=240 << 20).contains(&intake.fill().0));
    }

    /// Offers so many commits of 30 KB, which all enter. Returns those that this lets in besides.
    fn overtake(intake: &mut Intake<()>, commits: usize) -> Vec<u64> {
        let offer = |_| {
            assert!(enters(intake, "t", record("busy", 1, 30_000)));
            txids(intake.release_overtaken())
        };
        (0..commits).flat_map(offer).collect()
    }

    #[test]
    fn a_large_commit_is_not_starved_by_small_ones() {
        let mut intake = intake();
        overtake(&mut intake, 200);
        assert!(!enters(&mut intake, "t", record("a", 7, 235_000)));
        assert_eq!(overtake(&mut intake, 40), [7]);
    }

    #[test]
    fn overtaken_commits_add_a_quarter_to_the_tail_and_their_tenants_take_turns() {
        let mut intake = intake();
        overtake(&mut intake, 200);
        assert!((1..100).all(|txid| !enters(&mut intake, "greedy", record("a", txid, 235_000))));
        assert!(!enters(&mut intake, "calm", record("b", 1000, 235_000)));
        assert_eq!(overtake(&mut intake, 110), [1, 1000, 2]);
    }
}

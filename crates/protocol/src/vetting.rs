//! Which callers belong to this node's fleet: a cache of look-ups in the bucket, with negative
//! caching and one look-up at a time for each caller.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_format::TermId;

use crate::Instant;

/// A term is in its bucket before it is named to anyone, so an absence is final. It is checked
/// again only so that a mistake of the store's does not last.
const ABSENCE_KEPT: Duration = Duration::from_secs(30);
/// Strangers, and look-ups under way. However many strangers call, and however often, they cause
/// no more reads than this in each [`ABSENCE_KEPT`].
const MAX_UNPROVEN: usize = 1024;
/// A member that is forgotten costs one look-up.
const MAX_MEMBERS: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Its term is in our bucket.
    Member,
    /// Its term is not.
    Stranger,
    /// Its term is being looked up.
    Pending,
    Unknown,
}

#[derive(Debug, Default)]
pub struct Vetting {
    members: BTreeSet<TermId>,
    /// When each was found absent, or `None` while it is being looked up.
    unproven: BTreeMap<TermId, Option<Instant>>,
}

impl Vetting {
    pub fn is_member(&self, term: TermId) -> bool {
        self.members.contains(&term)
    }

    pub fn standing(&self, term: TermId, now: Instant) -> Standing {
        match self.unproven.get(&term) {
            _ if self.is_member(term) => Standing::Member,
            Some(None) => Standing::Pending,
            Some(&Some(found)) if now - found < ABSENCE_KEPT => Standing::Stranger,
            _ => Standing::Unknown,
        }
    }

    /// Whether the caller should look the term up now, and then report what it found.
    pub fn begin_look_up(&mut self, term: TermId, now: Instant) -> bool {
        if self.standing(term, now) != Standing::Unknown {
            return false;
        }
        self.unproven.retain(|_, found| found.is_none_or(|found| now - found < ABSENCE_KEPT));
        let has_room = self.unproven.len() < MAX_UNPROVEN;
        if has_room {
            self.unproven.insert(term, None);
        }
        has_room
    }

    /// How many are under way.
    pub fn look_ups(&self) -> usize {
        self.unproven.values().filter(|found| found.is_none()).count()
    }

    pub fn handle_present(&mut self, term: TermId) {
        if self.members.len() >= MAX_MEMBERS {
            self.members.clear();
        }
        self.unproven.remove(&term);
        self.members.insert(term);
    }

    pub fn handle_absent(&mut self, term: TermId, now: Instant) {
        if let Some(found) = self.unproven.get_mut(&term) {
            *found = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::from_origin(Duration::from_secs(seconds))
    }

    #[test]
    fn a_member_is_looked_up_once_and_a_stranger_twice_a_minute() {
        let (mut vetting, mut reads) = (Vetting::default(), [0, 0]);
        for now in (0..120).map(at) {
            if vetting.begin_look_up(TermId(0), now) {
                assert!(!vetting.begin_look_up(TermId(0), now));
                vetting.handle_present(TermId(0));
                reads[0] += 1;
            }
            if vetting.begin_look_up(TermId(1), now) {
                vetting.handle_absent(TermId(1), now);
                reads[1] += 1;
            }
            let standings = [0, 1].map(|term| vetting.standing(TermId(term), now));
            assert_eq!(standings, [Standing::Member, Standing::Stranger]);
        }
        assert_eq!(reads, [1, 4]);
    }

    #[test]
    fn a_stranger_with_ever_new_terms_causes_a_bounded_number_of_reads() {
        let (mut vetting, mut reads) = (Vetting::default(), 0);
        for call in 0..6000 {
            let (term, now) = (TermId(call), at(call / 100));
            if vetting.begin_look_up(term, now) {
                vetting.handle_absent(term, now);
                reads += 1;
            }
        }
        assert_eq!(reads, 2 * MAX_UNPROVEN);
    }
}

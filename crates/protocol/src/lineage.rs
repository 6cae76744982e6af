//! Which terms may have woken a database so lately that the catalogue does not know it.
//!
//! A database wakes at its home, and its home is the best node in a fixed ranking that has an open term. So those
//! terms are found by going down the ranking, and passing over each that some better one has kept from being home.
//! In a settled fleet that leaves the present home alone. After a death it adds the dead term, until that is no
//! longer listed, and after a join the runner-up, until its entries have had time to land.
//!
//! A term that claims a database and does not find itself among them must wait for its entry.

use roost_format::{DatabaseName, Incumbency, PlacementRecord, TermId, TermRecord, TermState};

use crate::placement::Placement;

/// The terms that are open or still listed, and the rankings that they have lately been under.
pub struct Lineage {
    lives: Vec<Life>,
    nodes: usize,
    /// The latest first.
    placements: Vec<Placement>,
}

#[derive(Clone, Copy)]
struct Life {
    term: TermId,
    node: usize,
    began_ms: u64,
    /// When its seal began, or zero if that is not known. `None` while it is open.
    ended_ms: Option<u64>,
    /// Once it is sealed.
    incumbency: Option<Incumbency>,
}

#[derive(Clone, Copy)]
pub struct Asker {
    /// With when it joined, which may be long after its record says that it started.
    pub term: Option<(TermId, u64)>,
    pub now_ms: u64,
    /// How long a living node's entries may take to land, and the news of a change to spread.
    pub lag_ms: u64,
    /// Whether the placement has changed within that time.
    pub have_homes_moved: bool,
    /// Whether to go on past a term that is being sealed, to the open terms that may stand in for it.
    pub looks_past_seals: bool,
}

impl Life {
    /// Whether `worse`, which ranks below this, has not been home since its last entries were due.
    fn has_displaced(&self, worse: &Self, Asker { term, now_ms, lag_ms, .. }: Asker) -> bool {
        let open = Incumbency { renewed_ms: now_ms, stand_ins_from_ms: u64::MAX };
        let Incumbency { renewed_ms, stand_ins_from_ms } = self.incumbency.unwrap_or(open);
        let joined_ms = term.filter(|&(term, _)| term == self.term).map(|(_, joined)| joined);
        let together_until = renewed_ms.min(worse.ended_ms.unwrap_or(now_ms));
        let was_there_first = joined_ms.is_none() && self.began_ms <= worse.began_ms;
        let has_outlasted =
            joined_ms.unwrap_or(self.began_ms).saturating_add(lag_ms) < together_until;
        worse.began_ms < stand_ins_from_ms && (was_there_first || has_outlasted)
    }

    fn is_being_sealed(&self) -> bool {
        self.ended_ms.is_some() && self.incumbency.is_none()
    }
}

impl Lineage {
    /// There must be a placement.
    pub fn new(terms: &[&TermRecord], placements: &[&PlacementRecord]) -> Self {
        let mut names = Vec::from_iter(terms.iter().map(|it| it.member.name.as_str()));
        names.sort_unstable();
        names.dedup();
        let life = |&TermRecord { member, state, seal_note, incumbency, .. }: &&TermRecord| Life {
            term: member.term,
            node: names.partition_point(|&name| name < member.name.as_str()),
            began_ms: member.started_ms,
            ended_ms: (*state != TermState::Open)
                .then(|| seal_note.as_ref().map_or(0, |note| note.began_ms)),
            incumbency: (*state == TermState::Sealed).then_some(*incumbency),
        };
        Self {
            lives: terms.iter().map(life).collect(),
            nodes: names.len(),
            placements: placements.iter().map(|record| Placement::of(&names, record)).collect(),
        }
    }

    /// If one of them is being sealed, there may be more once that has ended. A term may come twice.
    pub fn homes(&self, name: &DatabaseName, asker: Asker) -> Vec<TermId> {
        let has_dead = self.lives.iter().any(|life| life.ended_ms.is_some());
        let placements = if asker.have_homes_moved || has_dead { usize::MAX } else { 1 };
        let placements = self.placements.iter().take(placements);
        placements.flat_map(|placement| self.homes_under(placement, name, asker)).collect()
    }

    fn homes_under(&self, placement: &Placement, name: &DatabaseName, asker: Asker) -> Vec<TermId> {
        let (mut left, mut homes) = (Vec::from_iter(&self.lives), Vec::new());
        while !left.is_empty() {
            let mut is_left = vec![false; self.nodes];
            left.iter().for_each(|life| is_left[life.node] = true);
            let Some(node) = placement.home_among(name, |node| is_left[node]) else { break };
            let best = Vec::from_iter(left.extract_if(.., |life| life.node == node));
            homes.extend(best.iter().map(|life| life.term));
            if best.iter().any(|life| life.is_being_sealed()) {
                if !asker.looks_past_seals {
                    break;
                }
                left.retain(|life| life.ended_ms.is_none());
                continue;
            }
            left.retain(|worse| !best.iter().any(|life| life.has_displaced(worse, asker)));
        }
        homes
    }
}

#[cfg(test)]
mod tests {
    use roost_format::{Assignment, Member, Reason, Ring, SealNote, Unit};

    use super::*;

    const ASKER: Asker = Asker {
        term: None,
        now_ms: 900,
        lag_ms: 10,
        have_homes_moved: false,
        looks_past_seals: false,
    };

    fn name() -> DatabaseName {
        "agent".parse().unwrap()
    }

    /// The node that ranks `rank`th for the name, from 0.
    fn node(rank: usize) -> String {
        let mut nodes = vec!["a", "b", "c", "d"];
        let mut best = || nodes.remove(Placement::new(&nodes).home(&name()).unwrap());
        (0..=rank).map(|_| best()).last().unwrap().to_owned()
    }

    fn open(term: u64, rank: usize, started_ms: u64) -> TermRecord {
        let member =
            Member { term: TermId(term), name: node(rank), address: "".into(), started_ms };
        TermRecord::open(member, Ring::of(64))
    }

    fn sealed(
        open: TermRecord,
        renewed_ms: u64,
        began_ms: u64,
        stand_ins_from_ms: u64,
    ) -> TermRecord {
        let note = SealNote { reason: Reason::Gone, by: "".into(), began_ms, finished_ms: None };
        let incumbency = Incumbency { renewed_ms, stand_ins_from_ms };
        TermRecord { state: TermState::Sealed, seal_note: Some(note), incumbency, ..open }
    }

    fn homes_under(
        terms: &[TermRecord],
        placements: &[&PlacementRecord],
        asker: Asker,
    ) -> Vec<u64> {
        let lineage = Lineage::new(&Vec::from_iter(terms), placements);
        lineage.homes(&name(), asker).into_iter().map(|term| term.0).collect()
    }

    fn homes(terms: &[TermRecord], now_ms: u64) -> Vec<u64> {
        let asker = Asker { now_ms, ..ASKER };
        homes_under(terms, &[&PlacementRecord::default()], asker)
    }

    #[test]
    fn a_joiner_asks_each_earlier_home_until_their_entries_are_due() {
        let terms = [open(0, 0, 101), open(1, 1, 100), open(2, 2, 5), open(3, 3, 0)];
        assert_eq!(homes(&terms, 102), [0, 1, 2]);
        assert_eq!(homes(&terms, 112), [0]);
    }

    #[test]
    fn a_term_does_not_take_its_own_record_for_the_time_of_its_joining() {
        let term = Some((TermId(0), 100));
        let asker = Asker { term, now_ms: 101, ..ASKER };
        let terms = [open(0, 0, 0), open(1, 1, 50)];
        assert_eq!(homes_under(&terms, &[&PlacementRecord::default()], asker), [0, 1]);
    }

    #[test]
    fn the_dead_count_only_if_they_rank_above_a_term_that_has_outlived_them() {
        let dead = |term, rank| sealed(open(term, rank, 0), 100, 102, 0);
        assert_eq!(homes(&[dead(0, 0), dead(1, 1), open(2, 2, 1), dead(3, 3)], 900), [0, 1, 2]);
        let sealing = TermRecord { state: TermState::Sealing, ..dead(0, 0) };
        assert_eq!(homes(&[sealing, open(2, 2, 1)], 900), [0]);
    }

    #[test]
    fn a_joiner_that_has_not_seen_a_seal_end_can_find_who_may_have_stood_in() {
        let sealing = TermRecord { state: TermState::Sealing, ..sealed(open(0, 0, 0), 0, 898, 0) };
        let terms = [sealing, open(1, 1, 899), open(2, 2, 1), open(3, 3, 1)];
        let asker = Asker { term: Some((TermId(1), 899)), looks_past_seals: true, ..ASKER };
        assert_eq!(homes_under(&terms, &[&PlacementRecord::default()], asker), [0, 1, 2]);
    }

    #[test]
    fn after_a_whole_restart_only_a_predecessor_counts_unless_it_had_just_joined() {
        let dead = |term, rank, started_ms| sealed(open(term, rank, started_ms), 100, 500, 499);
        let with_first = |first| [first, dead(1, 1, 1), dead(2, 2, 0), open(3, 0, 499)];
        assert_eq!(homes(&with_first(dead(0, 0, 2)), 900), [0, 3]);
        assert_eq!(homes(&with_first(dead(0, 0, 99)), 900), [0, 3, 1]);
    }

    #[test]
    fn the_home_from_before_an_assignment_counts_for_a_while() {
        let assignment = Assignment { unit: Unit::Database(name()), node: node(1), revision: 1 };
        let later = PlacementRecord { assignments: vec![assignment], ..Default::default() };
        for (have_homes_moved, homes) in [(true, &[1, 0][..]), (false, &[1])] {
            let asker = Asker { have_homes_moved, ..ASKER };
            let terms = [open(0, 0, 0), open(1, 1, 0)];
            assert_eq!(homes_under(&terms, &[&later, &Default::default()], asker), homes);
        }
    }
}

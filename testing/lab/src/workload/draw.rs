//! Faults drawn at random from a workload's seed.
//!
//! They fall at any moment, so they overlap, on different nodes and on one. The only restraints are
//! those that keep the promises in force: most of the fleet is always well, and a process is not
//! signalled while an earlier signal still decides its fate.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use roost_bucket::Requests;

use super::{Fault, Workload};
use crate::timeline::FaultKind;

/// No fault begins in the last of a run, so that each has time to show a slow failover.
const QUIET_END_S: f64 = 22.0;
/// A node counts as unwell for this long after it has started, or its fault has ended.
const RECOVERY_S: f64 = 5.0;
/// The longest that a drain may take.
const DRAIN_S: f64 = 25.0;
/// Long enough for the frozen node's term to be sealed and then swept.
const PAST_THE_SWEEP_S: Range<f64> = 50.0..70.0;
/// A node that is left degraded for this long would break P5, even where the fault sets in slowly.
const PAST_THE_LIMIT_S: Range<f64> = 25.0..45.0;
/// What a proxy answers. The store gives each of these too, and means something else by it.
const STATUSES: [u16; 8] = [400, 403, 404, 409, 412, 500, 502, 503];
/// The share of faults that are aimed at a node that already has one.
const PILE_ON: f64 = 0.25;
/// The share of faults that hit two nodes at once.
const TWO_AT_ONCE: f64 = 0.1;
const ATTEMPTS_MAX: usize = 1_000;

#[derive(Clone, Copy)]
enum Card {
    Plain(FaultKind),
    KillAndWipe,
    KillAndRestoreOldDisk,
    FreezePastTheSweep,
    Errors(Requests),
}

/// Faults are dealt from a shuffled deck, so that even a short run has every kind.
const DECK: [Card; 29] = {
    use Card::*;
    use FaultKind::*;
    [
        Plain(Kill),
        Plain(Kill),
        KillAndWipe,
        KillAndRestoreOldDisk,
        Plain(Drain),
        Plain(Freeze),
        Plain(Freeze),
        FreezePastTheSweep,
        Plain(Join),
        Plain(Cut),
        Plain(CutBucket),
        Plain(CutPeers),
        Plain(CutLink),
        Plain(CutLink),
        Plain(FullDisk),
        Plain(FullDisk),
        Plain(ClockJump),
        Plain(BucketStall),
        Plain(BucketThrottle),
        Plain(LoadSpike),
        Plain(PowerCut),
        Plain(SlowRoute),
        Plain(HungDisk),
        Plain(Stutter),
        Errors(Requests::Reads),
        Errors(Requests::Writes),
        Errors(Requests::LargeWrites),
        Errors(Requests::Deletes),
        Errors(Requests::All),
    ]
};

impl Workload {
    /// Replaces the workload's faults with `count` that follow from its seed, length and fleet.
    pub fn with_random_faults(mut self, count: usize) -> Result<Self> {
        ensure!(self.fleet.nodes >= 3, "random faults need three nodes");
        let last_s = self.duration_s - QUIET_END_S;
        ensure!(last_s > 0.0, "random faults need a run of over {QUIET_END_S} s");

        let mut dealer = Dealer {
            rng: Xoshiro256PlusPlus::seed_from_u64(self.seed),
            founders: self.fleet.nodes,
            duration_s: self.duration_s,
            cards: Vec::new(),
            faults: Vec::new(),
        };
        let mut moments: Vec<f64> = (0..count).map(|_| dealer.between(0.0..last_s)).collect();
        moments.sort_by(f64::total_cmp);
        for at_s in moments {
            dealer.deal(at_s).context("the fleet is too small for so many faults")?;
        }
        self.faults = dealer.faults;
        self.validate()?;
        Ok(self)
    }
}

struct Dealer {
    rng: Xoshiro256PlusPlus,
    founders: usize,
    duration_s: f64,
    /// Those not yet played. One that cannot be played now keeps its place.
    cards: Vec<Card>,
    /// In order of time, so whatever holds as the last one begins holds until the next.
    faults: Vec<Fault>,
}

impl Dealer {
    fn deal(&mut self, at_s: f64) -> Option<()> {
        for index in 0..ATTEMPTS_MAX {
            if index == self.cards.len() {
                self.cards.extend(DECK);
                self.cards[index..].shuffle(&mut self.rng);
            }
            let fault = self.draw(self.cards[index], at_s).filter(|fault| self.allows(fault));
            if let Some(fault) = fault {
                self.cards.remove(index);
                self.faults.push(fault);
                return Some(());
            }
        }
        None
    }

    fn draw(&mut self, card: Card, at_s: f64) -> Option<Fault> {
        use FaultKind::*;
        let kind = match card {
            Card::Plain(kind) => kind,
            Card::KillAndWipe | Card::KillAndRestoreOldDisk => Kill,
            Card::FreezePastTheSweep => Freeze,
            Card::Errors(_) => BucketErrors,
        };
        let for_s = match kind {
            Kill | Drain | PowerCut | Join => None,
            _ if matches!(card, Card::FreezePastTheSweep) => Some(self.between(PAST_THE_SWEEP_S)),
            // Half of these end just as peers are deciding whether to take over.
            Freeze | Cut | CutBucket | CutPeers if self.rng.random() => {
                Some(self.between(0.5..6.0))
            }
            _ if kind.degrades() && self.rng.random() => Some(self.between(PAST_THE_LIMIT_S)),
            _ if kind.degrades() => Some(self.between(0.5..15.0)),
            BucketStall => Some(self.between(0.5..8.0)),
            _ => Some(self.between(5.0..30.0)),
        };
        let factor = match kind {
            ClockJump => {
                [-86_400.0, -700.0, -5.0, 5.0, 700.0, 86_400.0].choose(&mut self.rng).copied()
            }
            BucketThrottle => Some(self.between(0.3..0.8)),
            LoadSpike => Some(self.between(1.5..3.0)),
            SlowRoute => Some(self.between(1.0..8.0)),
            _ => None,
        };
        let requests = if let Card::Errors(requests) = card { Some(requests) } else { None };
        let status = requests.and_then(|_| STATUSES.choose(&mut self.rng).copied());
        let restart_after_s = kind.ends_process().then(|| {
            let longest_s = if self.rng.random() { 3.0 } else { 15.0 };
            self.between(0.0..longest_s)
        });
        let old_disk_s =
            matches!(card, Card::KillAndRestoreOldDisk).then(|| self.between(10.0..90.0));
        let wipe = matches!(card, Card::KillAndWipe) || kind == PowerCut && self.rng.random();
        let nodes = self.victims(kind, at_s)?;
        Some(Fault {
            at_s,
            kind,
            nodes,
            for_s,
            wipe,
            old_disk_s,
            restart_after_s,
            factor,
            requests,
            status,
            owner_of: None,
            group: None,
        })
    }

    fn victims(&mut self, kind: FaultKind, at_s: f64) -> Option<Vec<usize>> {
        use FaultKind::*;
        let joins = || self.faults.iter().filter(|fault| fault.kind == Join);
        let count = match kind {
            BucketStall | BucketThrottle | LoadSpike => return Some(Vec::new()),
            Join => {
                let joined = joins().count();
                return (joined < self.founders.div_ceil(4)).then(|| vec![self.founders + joined]);
            }
            CutLink => 2,
            _ => 1 + usize::from(self.rng.random_bool(TWO_AT_ONCE)),
        };
        let settled = self.founders + joins().filter(|join| end_s(join) < at_s).count();
        let mut nodes: Vec<usize> = (0..settled).collect();
        nodes.shuffle(&mut self.rng);
        if self.rng.random_bool(PILE_ON) {
            nodes.sort_by_key(|node| !self.in_force(at_s).any(|fault| fault.nodes.contains(node)));
        }
        nodes.truncate(count);
        Some(nodes)
    }

    fn allows(&self, new: &Fault) -> bool {
        use FaultKind::*;
        let is_signal = |kind: FaultKind| kind.ends_process() || matches!(kind, Freeze | Stutter);
        let clashes = |old: &Fault| match (old.kind, new.kind) {
            // Their factors would multiply.
            (BucketThrottle, BucketThrottle) | (LoadSpike, LoadSpike) => true,
            kinds if is_signal(kinds.0) && is_signal(kinds.1) => {
                old.nodes.iter().any(|node| new.nodes.contains(node))
            }
            _ => false,
        };
        let strikes = self.in_force(new.at_s).chain([new]).filter(|f| f.kind.strikes_nodes());
        let unwell: BTreeSet<usize> = strikes.flat_map(|fault| fault.nodes.clone()).collect();
        2 * unwell.len() < self.founders
            && new.at_s + new.for_s.unwrap_or(0.0) + RECOVERY_S < self.duration_s
            && !self.in_force(new.at_s).any(clashes)
    }

    fn in_force(&self, at_s: f64) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| at_s <= end_s(fault))
    }

    /// To the hundredth, for the sake of whoever reads the report.
    fn between(&mut self, range: Range<f64>) -> f64 {
        (self.rng.random_range(range) * 100.0).round() / 100.0
    }
}

/// When its nodes are surely well again.
fn end_s(fault: &Fault) -> f64 {
    let draining_s = if fault.kind == FaultKind::Drain { DRAIN_S } else { 0.0 };
    fault.at_s + draining_s + fault.for_s.or(fault.restart_after_s).unwrap_or(0.0) + RECOVERY_S
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw(seed: u64) -> Vec<Fault> {
        let workload = Workload::parse(include_str!("../../../../tests/faults/random.toml"));
        Workload { seed, ..workload.unwrap() }.with_random_faults(100).unwrap().faults
    }

    #[test]
    fn a_seed_gives_the_same_faults_and_another_seed_others() {
        let text = |seed| format!("{:?}", draw(seed));
        assert_eq!(text(1), text(1));
        assert_ne!(text(1), text(2));
    }

    #[test]
    fn every_run_has_every_kind_of_fault() {
        for faults in (0..200).map(draw) {
            assert_eq!(faults.len(), 100);
            let kinds: BTreeSet<String> = faults.iter().map(|f| f.kind.to_string()).collect();
            assert_eq!(kinds.len(), 18);
            assert!(faults.iter().any(|fault| fault.wipe));
            assert!(faults.iter().any(|fault| fault.old_disk_s.is_some()));
            assert!(faults.iter().any(|fault| fault.for_s >= Some(PAST_THE_SWEEP_S.start)));
        }
    }

    #[test]
    fn five_runs_degrade_nodes_in_every_way_for_longer_than_a_failover_may_take() {
        let faults: Vec<Fault> = (0..5).flat_map(draw).collect();
        let lasting = faults.iter().filter(|f| f.kind.degrades() && f.for_s > Some(20.0));
        let ways: BTreeSet<_> = lasting.map(|f| format!("{} {:?}", f.kind, f.requests)).collect();
        assert_eq!(ways.len(), 8, "{ways:?}");
        assert!(STATUSES.iter().all(|&status| faults.iter().any(|f| f.status == Some(status))));
    }

    #[test]
    fn faults_overlap_but_most_of_the_fleet_is_always_well() {
        for faults in (0..200).map(draw) {
            let unwell_at = |at_s: f64| {
                let struck = faults.iter().filter(|fault| {
                    fault.kind.strikes_nodes() && (fault.at_s..end_s(fault)).contains(&at_s)
                });
                struck.flat_map(|fault| &fault.nodes).collect::<BTreeSet<_>>().len()
            };
            let worst = faults.iter().map(|fault| unwell_at(fault.at_s)).max().unwrap();
            assert!((3..=5).contains(&worst), "{worst} of 12");
        }
    }
}

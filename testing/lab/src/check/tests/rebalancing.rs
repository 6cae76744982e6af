//! A database that is assigned a home by load is judged by that home, and all others as before.

use std::time::Duration;

use roost_format::{Assignment, PlacementRecord, Unit};
use roost_protocol::placement::Placement;

use super::*;
use crate::timeline::Rebalancing;

const HOME: usize = 0;
const OTHER: usize = 2;

/// The database itself, and the shard that it is in.
fn units() -> [Unit; 2] {
    let name = Story::new().database.name;
    [Placement::new(&nodes()).shard(&name).unwrap(), Unit::Database(name)]
}

/// From `seen_s` on, these units and no others are assigned to [`OTHER`].
fn assigning(units: &[Unit], seen_s: u64) -> Rebalancing {
    let assign =
        |unit: &Unit| Assignment { unit: unit.clone(), node: nodes()[OTHER].clone(), revision: 1 };
    let assignments = units.iter().map(assign).collect();
    let record = PlacementRecord { revision: seen_s, assignments, seats: Vec::new() };
    Rebalancing { seen: Duration::from_secs(seen_s), record }
}

/// The database's possible homes at 30 s.
fn homes(changes: &[Rebalancing]) -> Vec<usize> {
    let mut story = Story::new();
    story.timeline.rebalancings = changes.into();
    story.homes_at(30.2)
}

#[test]
fn a_database_is_at_home_where_it_or_its_shard_is_assigned() {
    assert_eq!(homes(&[]), [HOME]);
    for unit in units() {
        assert_eq!(homes(&[assigning(&[unit], 11)]), [OTHER]);
    }
}

#[test]
fn an_assignment_that_cannot_have_moved_the_database_excuses_nothing() {
    let [Unit::Shard { of, number }, _] = units() else { panic!("the first is a shard") };
    let others = [
        Unit::Database("another".parse().unwrap()),
        Unit::Shard { of, number: number ^ 1 },
        Unit::Shard { of: nodes()[OTHER].clone(), number },
    ];
    for (why, changes) in [
        ("of others", &[assigning(&others, 29)][..]),
        ("later", &[assigning(&units(), 33)]),
        ("long before", &[assigning(&units(), 6), assigning(&[], 19)]),
    ] {
        assert_eq!(homes(changes), [HOME], "{why}");
    }
}

#[test]
fn either_may_be_the_home_while_the_news_spreads() {
    for changes in [
        &[assigning(&units(), 29)][..],
        &[assigning(&units(), 31)],
        &[assigning(&units(), 6), assigning(&[], 25)],
    ] {
        assert_eq!(homes(changes), [HOME, OTHER], "{changes:?}");
    }
}

#[test]
fn a_slow_failover_of_a_database_that_was_passed_on_fails() {
    for passed_on_s in [11, 29] {
        let mut story = Story::new();
        story.timeline.rebalancings = vec![assigning(&units(), passed_on_s)];
        (story.now, story.epoch, story.owners[1]) = (30.0, 2, OTHER);
        story.answer(Op::Append);
        story.now = 60.0;
        story.fault(FaultKind::CutBucket, &[OTHER], Some(25.0));
        let write = story.begin(Op::Append);
        (story.now, story.epoch) = (story.now + 21.0, 3);
        story.finish(write);
        assert_eq!(story.broken(), [Rule::SlowFailover]);
        assert!(story.is_moved());
    }
}

//! A node that sheds is no longer the home of the databases that it passed on, but still is of the others.

use std::time::Duration;

use roost_protocol::placement::Placement;

use super::*;
use crate::timeline::ShedChange;

const HOME: usize = 0;

/// The database's second choice, and the least that its home must shed for it to go there.
fn second_choice() -> (usize, u8) {
    let (name, placement) = (Story::new().database.name, Placement::new(&nodes()));
    let home = |shed| placement.home_with_shedding(&name, |n| if n == HOME { shed } else { 0 });
    let enough = (0..=u8::MAX).find(|&shed| home(shed) != Some(HOME)).unwrap();
    (home(enough).unwrap(), enough)
}

fn change(node: usize, shed: u8, after_s: u64, by_s: u64) -> ShedChange {
    ShedChange { node, shed, after: Duration::from_secs(after_s), by: Duration::from_secs(by_s) }
}

/// The database's possible homes at 30 s.
fn homes(changes: &[ShedChange]) -> Vec<usize> {
    let mut story = Story::new();
    story.timeline.shed_changes = changes.into();
    story.homes_at(30.2)
}

#[test]
fn a_database_that_was_passed_on_is_at_home_on_its_second_choice() {
    let (second, enough) = second_choice();
    assert_eq!(homes(&[]), [HOME]);
    assert_eq!(homes(&[change(HOME, enough, 10, 11)]), [second]);
}

#[test]
fn shedding_that_cannot_have_moved_the_database_excuses_nothing() {
    let (second, enough) = second_choice();
    for (why, changes) in [
        ("too little", &[change(HOME, enough - 1, 10, 11)][..]),
        ("by another node", &[change(second, u8::MAX, 28, 29)]),
        ("later", &[change(HOME, enough, 31, 32)]),
        ("long before", &[change(HOME, enough, 5, 6), change(HOME, 0, 18, 19)]),
        ("no room there", &[change(second, enough, 5, 6), change(HOME, enough, 28, 29)]),
    ] {
        assert_eq!(homes(changes), [HOME], "{why}");
    }
}

#[test]
fn either_may_be_the_home_while_the_shedding_changes() {
    let (second, enough) = second_choice();
    for changes in [
        &[change(HOME, enough, 28, 29)][..],
        &[change(HOME, enough, 29, 35)],
        &[change(HOME, enough, 5, 6), change(HOME, 0, 15, 25)],
        &[change(HOME, enough, 5, 6), change(second, enough, 28, 29)],
    ] {
        assert_eq!(homes(changes), [HOME, second], "{changes:?}");
    }
}

#[test]
fn a_slow_failover_of_a_database_that_was_passed_on_fails() {
    let (second, enough) = second_choice();
    for passed_on_s in [10, 28] {
        let mut story = Story::new();
        story.timeline.shed_changes = vec![change(HOME, enough, passed_on_s, passed_on_s + 1)];
        (story.now, story.epoch, story.owners[1]) = (30.0, 2, second);
        story.answer(Op::Append);
        story.now = 60.0;
        story.fault(FaultKind::CutBucket, &[second], Some(25.0));
        let write = story.begin(Op::Append);
        (story.now, story.epoch) = (story.now + 21.0, 3);
        story.finish(write);
        assert_eq!(story.broken(), [Rule::SlowFailover]);
        assert!(story.is_moved());
    }
}

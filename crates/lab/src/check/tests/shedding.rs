//! A node that sheds is excused for the entities that it may have passed on, and for no others.

use std::time::Duration;

use roost_protocol::placement::Placement;

use super::*;
use crate::timeline::ShedChange;

const HOME: usize = 0;

/// The entity's second choice, and the least that its home must shed for it to go there.
fn second_choice() -> (usize, u8) {
    let (name, placement) = (Story::new().entity.name, Placement::new(&nodes()));
    let home = |shed| placement.home_with_shedding(&name, |n| if n == HOME { shed } else { 0 });
    let enough = (0..=u8::MAX).find(|&shed| home(shed) != Some(HOME)).unwrap();
    (home(enough).unwrap(), enough)
}

fn change(node: usize, shed: u8, after_s: u64, by_s: u64) -> ShedChange {
    ShedChange { node, shed, after: Duration::from_secs(after_s), by: Duration::from_secs(by_s) }
}

/// The entity gets a new epoch at 30 s, and `node` is cut from the bucket at 60 s.
fn moved_and_then_cut(changes: &[ShedChange], node: usize) -> Story {
    let mut story = Story::new();
    story.timeline.shed_changes = changes.into();
    story.now = 30.0;
    story.answer(Op::Append);
    story.epoch = 2;
    story.answer(Op::Append);
    story.now = 60.0;
    story.fault(FaultKind::CutBucket, &[node], Some(25.0));
    story
}

/// Which nodes would be caught if, more than a lease into their cut, that epoch still took a write.
fn held_to_be_owner(changes: &[ShedChange]) -> Vec<usize> {
    let is_caught = |&node: &usize| {
        let mut story = moved_and_then_cut(changes, node);
        story.now += 11.0;
        story.answer(Op::Append);
        story.broken() == [Rule::FencedWrite]
    };
    (0..nodes().len()).filter(is_caught).collect()
}

#[test]
fn an_entity_that_was_passed_on_is_owned_by_its_second_choice() {
    let (second, enough) = second_choice();
    assert_eq!(held_to_be_owner(&[]), [HOME]);
    assert_eq!(held_to_be_owner(&[change(HOME, enough, 10, 11)]), [second]);
}

#[test]
fn shedding_that_cannot_have_moved_the_entity_excuses_nothing() {
    let (second, enough) = second_choice();
    for (why, changes) in [
        ("too little", &[change(HOME, enough - 1, 10, 11)][..]),
        ("by another node", &[change(second, u8::MAX, 28, 29)]),
        ("after the claim", &[change(HOME, enough, 31, 32)]),
        ("long before it", &[change(HOME, enough, 5, 6), change(HOME, 0, 18, 19)]),
        ("no room there", &[change(second, enough, 5, 6), change(HOME, enough, 28, 29)]),
    ] {
        assert_eq!(held_to_be_owner(changes), [HOME], "{why}");
    }
}

#[test]
fn the_owner_is_uncertain_if_the_shedding_changed_around_the_claim() {
    let (second, enough) = second_choice();
    for changes in [
        &[change(HOME, enough, 28, 29)][..],
        &[change(HOME, enough, 29, 35)],
        &[change(HOME, enough, 5, 6), change(HOME, 0, 15, 25)],
        &[change(HOME, enough, 5, 6), change(second, enough, 28, 29)],
    ] {
        assert_eq!(held_to_be_owner(changes), [0; 0], "{changes:?}");
    }
}

#[test]
fn a_slow_failover_of_an_entity_that_was_passed_on_fails() {
    let (second, enough) = second_choice();
    for passed_on_s in [10, 28] {
        let changes = [change(HOME, enough, passed_on_s, passed_on_s + 1)];
        let mut story = moved_and_then_cut(&changes, second);
        let write = story.begin(Op::Append);
        (story.now, story.epoch) = (story.now + 21.0, 3);
        story.finish(write);
        assert_eq!(story.broken(), [Rule::SlowFailover]);
        assert!(story.is_moved());
    }
}

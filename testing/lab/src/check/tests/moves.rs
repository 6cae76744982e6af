//! The rules follow the owner that replies name, wherever placement would have put the database.

use super::*;

/// Nothing in these stories makes it the database's home, which is node 0 throughout.
const STRANGER: usize = 7;

fn moved_to(owner: usize) -> Story {
    let mut story = Story::new();
    (story.now, story.epoch, story.owners[1]) = (30.0, 2, owner);
    story.answer(Op::Append);
    story.now = 60.0;
    story
}

fn nodes_for_which(holds: impl Fn(usize) -> bool) -> Vec<usize> {
    (0..nodes().len()).filter(|&node| holds(node)).collect()
}

#[test]
fn an_epoch_with_two_owners_fails() {
    for op in [Op::Append, Op::Recent] {
        let mut story = Story::new();
        story.owners[0] = STRANGER;
        story.answer(op);
        assert_eq!(story.broken(), [Rule::TwoOwners]);
    }
}

#[test]
fn only_the_observed_owner_is_fenced_and_only_it_makes_the_database_moved() {
    for owner in 0..nodes().len() {
        let cut = |node| {
            let mut story = moved_to(owner);
            story.fault(FaultKind::CutBucket, &[node], Some(25.0));
            story.now += 11.0;
            story.answer(Op::Append);
            story
        };
        assert_eq!(nodes_for_which(|node| cut(node).broken() == [Rule::FencedWrite]), [owner]);
        assert_eq!(nodes_for_which(|node| cut(node).is_moved()), [owner]);
    }
}

#[test]
fn an_unanswered_write_to_a_replaced_owner_fails_away_from_home() {
    let mut story = moved_to(STRANGER);
    story.fault(FaultKind::Freeze, &[STRANGER], Some(15.0));
    let probe = story.begin(Op::Append);
    story.request(probe).role = Role::Probe;
    story.fail(probe, Failure::OutcomeUnknown);
    story.apply(probe);
    (story.now, story.epoch) = (story.now + 12.0, 3);
    story.answer(Op::Append);
    assert_eq!(story.broken(), [Rule::FencedWrite]);
}

#[test]
fn an_epoch_that_first_shows_during_a_cut_is_fenced_and_one_after_it_is_not() {
    for (after_s, broken) in [(11.0, &[Rule::FencedWrite][..]), (26.0, &[])] {
        let mut story = Story::new();
        story.fault(FaultKind::CutBucket, &[STRANGER], Some(25.0));
        story.answer(Op::Append);
        (story.now, story.epoch, story.owners[1]) = (story.now + after_s, 2, STRANGER);
        story.answer(Op::Append);
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_slow_failover_fails_away_from_home() {
    for (wait_s, broken) in [(19.0, &[][..]), (21.0, &[Rule::SlowFailover])] {
        for is_refused in [false, true] {
            let mut story = moved_to(STRANGER);
            story.fault(FaultKind::Kill, &[STRANGER], None);
            story.now += if is_refused { 10.0 } else { 0.0 };
            let write = story.begin(Op::Append);
            (story.now, story.epoch) = (60.0 + wait_s, 3);
            if is_refused {
                story.fail(write, Failure::Retry);
            }
            story.finish(write);
            assert_eq!(story.broken(), broken);
            assert!(story.is_moved());
        }
    }
}

#[test]
fn a_sleeper_is_hit_through_its_home_or_through_the_node_on_which_it_woke() {
    let wakes_slowly = |node| {
        let mut story = Story::new();
        story.database.requests.clear();
        story.roll_back(0);
        story.fault(FaultKind::SlowRoute, &[node], Some(60.0));
        let read = story.begin(Op::Recent);
        (story.now, story.owners[0]) = (story.now + 21.0, STRANGER);
        story.finish(read);
        story.broken() == [Rule::SlowFailover] && story.is_moved()
    };
    assert_eq!(nodes_for_which(wakes_slowly), [0, STRANGER]);
}

#[test]
fn a_move_to_a_node_that_dies_before_its_first_reply_must_end_in_time() {
    for (wait_s, broken) in [(19.0, &[][..]), (21.0, &[Rule::SlowFailover])] {
        let mut story = Story::new();
        story.now = 60.0;
        story.fault(FaultKind::Kill, &[STRANGER], None);
        let write = story.begin(Op::Append);
        (story.now, story.epoch) = (60.0 + wait_s, 3);
        story.finish(write);
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_move_to_a_degraded_node_makes_the_database_moved_and_must_not_keep_it_waiting() {
    let mut story = Story::new();
    story.fault(FaultKind::SlowRoute, &[STRANGER], Some(90.0));
    story.answer(Op::Append);
    (story.now, story.epoch, story.owners[1]) = (30.0, 2, STRANGER);
    story.answer(Op::Append);
    assert!(story.is_moved() && story.broken().is_empty());

    let write = story.begin(Op::Append);
    story.now += 21.0;
    story.finish(write);
    assert_eq!(story.broken(), [Rule::SlowFailover]);
}

#[test]
fn a_fault_on_a_stranger_gives_a_failover_no_more_time() {
    let mut story = Story::new();
    story.fault(FaultKind::Kill, &[0], None);
    let write = story.begin(Op::Append);
    story.now += 15.0;
    story.fault(FaultKind::Kill, &[STRANGER], None);
    (story.now, story.epoch) = (story.now + 6.0, 2);
    story.finish(write);
    assert_eq!(story.broken(), [Rule::SlowFailover]);
}

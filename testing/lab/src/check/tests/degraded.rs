//! A degraded owner is held to P5 for as long as its fault lasts, whether it stays or leaves.

use std::time::Duration;

use roost_bucket::Requests;
use roost_protocol::placement::Placement;

use super::*;
use crate::timeline::Membership;

const HOME: usize = 0;
const DEGRADING: [FaultKind; 4] =
    [FaultKind::SlowRoute, FaultKind::BucketErrors, FaultKind::HungDisk, FaultKind::Stutter];

fn successor() -> usize {
    Placement::new(&nodes()).successor(&Story::new().database.name, HOME).unwrap()
}

/// A story in which the database's home is seen to be out of the fleet for `away_s`, if at all.
fn watched(away_s: Option<[u64; 2]>) -> Story {
    let mut story = Story::new();
    let from_the_start = |node| Membership { node, joined: Duration::ZERO, left: None };
    let memberships = &mut story.timeline.memberships;
    memberships.extend((0..nodes().len()).map(from_the_start));
    if let Some([left, joined]) = away_s.map(|times| times.map(Duration::from_secs)) {
        memberships[HOME].left = Some(left);
        memberships.push(Membership { node: HOME, joined, left: None });
    }
    story
}

fn read_that_waits(story: &mut Story, due_s: f64, wait_s: f64) {
    story.now = due_s;
    let read = story.begin(Op::Recent);
    story.now += wait_s;
    story.finish(read);
}

#[test]
fn a_power_cut_is_held_to_20_seconds() {
    for (wait_s, broken) in [(19.0, &[][..]), (21.0, &[Rule::SlowFailover])] {
        let mut story = Story::new();
        story.fault(FaultKind::PowerCut, &[HOME], Some(30.0));
        story.epoch = 2;
        read_that_waits(&mut story, 1.0, wait_s);
        assert_eq!(story.broken(), broken);
        assert!(story.is_moved());
    }
}

#[test]
fn a_node_that_leaves_in_the_first_seconds_was_still_an_owner() {
    let mut story = watched(Some([2, 60]));
    story.fault(FaultKind::Kill, &[HOME], Some(60.0));
    story.epoch = 2;
    story.answer(Op::Append);
    assert!(story.is_moved());
}

#[test]
fn an_owner_that_takes_writes_and_later_keeps_a_read_waiting_fails() {
    for kind in DEGRADING {
        for (wait_s, broken) in [(19.0, &[][..]), (21.0, &[Rule::SlowFailover])] {
            let mut story = watched(None);
            story.fault(kind, &[HOME], Some(60.0));
            story.answer(Op::Append);
            read_that_waits(&mut story, 30.0, wait_s);
            assert_eq!(story.broken(), broken, "{kind}");
            assert!(story.is_moved());
        }
    }
}

#[test]
fn a_sleeper_that_wakes_late_in_the_fault_is_hit_only_if_its_home_is_still_in_the_fleet() {
    for (away_s, is_hit) in [(None, true), (Some([5, 65]), false)] {
        let mut story = watched(away_s);
        story.database.requests.clear();
        story.roll_back(0);
        story.owners[0] = if away_s.is_some() { successor() } else { HOME };
        story.fault(FaultKind::BucketErrors, &[HOME], Some(60.0));
        read_that_waits(&mut story, 30.0, 21.0);
        assert_eq!(story.broken() == [Rule::SlowFailover], is_hit);
        assert_eq!(story.is_moved(), is_hit);
    }
}

#[test]
fn an_owner_whose_writes_all_fail_must_acknowledge_none() {
    use Requests::*;
    for requests in [Reads, Writes, LargeWrites, Deletes, All] {
        let mut story = watched(None);
        story.fault(FaultKind::BucketErrors, &[HOME], Some(25.0));
        story.timeline.faults[0].requests = Some(requests);
        story.now += 11.0;
        story.answer(Op::Append);
        let is_fenced = matches!(requests, Writes | All);
        assert_eq!(story.broken() == [Rule::FencedWrite], is_fenced, "{requests:?}");
    }
}

#[test]
fn the_home_follows_from_who_was_seen_in_the_fleet_and_not_from_the_fault() {
    let homes = |away_s, at_s| {
        let mut story = watched(away_s);
        story.fault(FaultKind::HungDisk, &[HOME], Some(60.0));
        story.homes_at(at_s)
    };
    assert_eq!(homes(None, 30.0), [HOME], "it stayed");
    assert_eq!(homes(Some([5, 62]), 30.0), [successor()], "it left");
    assert_eq!(homes(Some([5, 120]), 90.0), [successor()], "it stayed out");
    assert_eq!(homes(Some([5, 15]), 30.0), [HOME], "it came back early");
    assert_eq!(homes(Some([31, 62]), 30.0), [HOME, successor()], "it left about then");
}

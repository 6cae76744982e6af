//! What a stall of the whole bucket excuses as a failover's 20 s end. Times are from the kill.

use std::ops::Range;
use std::time::Duration;

use super::story::Story;
use crate::check::Rule;
use crate::history::{Failure, Op, Time};
use crate::timeline::{FaultKind, Membership};

/// A write is due at 19.9 s, and its first attempt fails at 22.9 s.
struct Wake {
    stall_s: Range<f64>,
    failure: Failure,
    sealed_s: Option<f64>,
    asked_before: bool,
    refused_before: bool,
    frozen: Option<usize>,
    answered_s: f64,
}

/// The stall leaves its first attempt over a second, so only being the first can excuse it.
const FIRST: Wake = Wake {
    stall_s: 21.5..26.0,
    failure: Failure::TimedOut,
    sealed_s: Some(4.0),
    asked_before: false,
    refused_before: false,
    frozen: None,
    answered_s: 26.5,
};

impl Wake {
    fn is_slow(&self) -> bool {
        let mut story = Story::new();
        let killed = story.now;
        let at = |seconds| Duration::from_secs_f64(killed + seconds);
        let term = Membership { node: 0, joined: Duration::ZERO, left: self.sealed_s.map(at) };
        story.timeline.memberships.push(term);
        story.fault(FaultKind::Kill, &[0], None);
        if self.asked_before {
            story.now = killed + 15.0;
            let read = story.begin(Op::Recent);
            story.request(read).done = Time::from_secs(killed + 18.0);
        }
        story.now = killed + self.stall_s.start;
        story.fault(FaultKind::BucketStall, &[], Some(self.stall_s.end - self.stall_s.start));
        if let Some(node) = self.frozen {
            story.now = killed + 24.0;
            story.fault(FaultKind::Freeze, &[node], Some(1.0));
        }
        story.now = killed + 19.9;
        let write = story.begin(Op::Append);
        if self.refused_before {
            story.fail(write, Failure::Retry);
            story.database.failed_attempts[0].ended = Time::from_secs(killed + 19.95);
        }
        story.fail(write, self.failure);
        story.database.failed_attempts.last_mut().unwrap().ended = Time::from_secs(killed + 22.9);
        (story.now, story.epoch) = (killed + self.answered_s, 2);
        story.finish(write);
        story.broken().contains(&Rule::SlowFailover)
    }
}

#[test]
fn a_stall_that_left_an_attempt_under_a_second_excuses_no_refusal() {
    let hurried = |failure| Wake { stall_s: 20.8..26.0, sealed_s: None, failure, ..FIRST };
    assert!(!hurried(Failure::TimedOut).is_slow());
    assert!(hurried(Failure::Retry).is_slow());
    assert!(hurried(Failure::Overloaded).is_slow());
}

#[test]
fn a_first_wake_that_falls_into_a_stall_is_no_slow_failover() {
    assert!(!FIRST.is_slow());
}

#[test]
fn that_excuse_needs_each_of_its_conditions() {
    let successor = {
        let mut story = Story::new();
        story.fault(FaultKind::Kill, &[0], None);
        story.homes_at(20.0)[0]
    };
    assert!(Wake { failure: Failure::Retry, ..FIRST }.is_slow());
    assert!(Wake { stall_s: 23.0..27.0, answered_s: 23.0, ..FIRST }.is_slow());
    assert!(Wake { sealed_s: None, ..FIRST }.is_slow());
    assert!(Wake { sealed_s: Some(21.0), ..FIRST }.is_slow());
    assert!(Wake { asked_before: true, ..FIRST }.is_slow());
    assert!(Wake { refused_before: true, ..FIRST }.is_slow());
    // The node that answers, the new owner and the home.
    for node in [3, 10, successor] {
        assert!(Wake { frozen: Some(node), ..FIRST }.is_slow(), "{node}");
    }
    assert!(Wake { answered_s: 27.5, ..FIRST }.is_slow());
}

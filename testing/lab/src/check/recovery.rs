//! P5: a database is back within 20 s of the latest fault to hit its owner or its successor.
//!
//! An owner that is degraded may serve one request and fail the next, so a write that it
//! acknowledges proves nothing about the rest. For as long as such a fault lasts, no request may
//! wait longer than a failover.

use std::time::Duration;

use super::owners::{Homes, Ownership};
use super::subject::Subject;
use super::violation::{Findings, Rule};
use crate::history::{FailedAttempt, Failure, Outcome, RequestNo, Time};
use crate::timeline::{FaultKind, Hit, Timeline};

pub const FAILOVER_LIMIT: Duration = Duration::from_secs(20);
const WAKE: Duration = Duration::from_secs(1);
/// For a wake whose first attempt has timed out.
const RETRIED_WAKE: Duration = Duration::from_secs(3);

pub fn check(
    subject: &Subject,
    homes: &Homes,
    ownership: &Ownership,
    timeline: &Timeline,
    findings: &mut Findings,
) {
    let mut check_failover = |hit: &Hit, until, degraded| {
        let failover = Failover::new(subject, homes, timeline, hit, until);
        let late = failover.refused_past_the_limit().or_else(|| failover.kept_waiting(degraded));
        if let Some(late) = late {
            findings.add(Rule::SlowFailover, || {
                let (Hit { kind, nodes, .. }, request) = (hit, subject.describe(late));
                format!("{request} after the {kind} of {nodes:?} at {}", failover.began)
            });
        }
    };
    let mut degraded = Time::START;
    for (index, blow) in ownership.blows.iter().enumerate() {
        let next_blow = ownership.blows.get(index + 1);
        let until = next_blow.map_or(Time::NEVER, |next| next.hit.began.into());
        degraded = degraded.max(degraded_until(blow.hit));
        check_failover(blow.hit, until, degraded);
    }
    // A suspect may have nothing to do with the database, so it gives no earlier blow more time.
    // And any later fault may have hit the next owner, who is just as unknown.
    for hit in &ownership.suspects {
        let strikes = timeline.faults.iter().filter(|other| other.kind.strikes_nodes());
        let next = strikes.map(|other| other.began).filter(|&began| began > hit.began).min();
        check_failover(hit, next.map_or(Time::NEVER, Time::from), degraded_until(hit));
    }
}

/// Until when the fault leaves its nodes degraded: the start of the run, if it is of another kind.
pub fn degraded_until(hit: &Hit) -> Time {
    if hit.kind.degrades() { hit.ended.map_or(Time::NEVER, Time::from) } else { Time::START }
}

/// The time from one fault to the next, for one database.
struct Failover<'a> {
    subject: &'a Subject<'a>,
    homes: &'a Homes,
    timeline: &'a Timeline,
    hit: &'a Hit,
    began: Time,
    until: Time,
    deadline: Time,
    /// When a write that was sent after the fault was first acknowledged.
    back: Time,
}

impl<'a> Failover<'a> {
    fn new(
        subject: &'a Subject<'a>,
        homes: &'a Homes,
        timeline: &'a Timeline,
        hit: &'a Hit,
        until: Time,
    ) -> Self {
        let writes = subject.answered().filter(|(number, request, _)| {
            request.op.is_write() && subject.earliest(*number) > hit.in_force.into()
        });
        let back = writes.map(|(_, request, _)| request.done).min().unwrap_or(Time::NEVER);
        let began = hit.began.into();
        Self {
            subject,
            homes,
            timeline,
            hit,
            began,
            until,
            deadline: limit_from(began, timeline),
            back,
        }
    }

    /// A request from before the deadline that a healthy node failed after it, the database not being back.
    fn refused_past_the_limit(&self) -> Option<RequestNo> {
        if self.back <= self.deadline {
            return None;
        }
        let is_late = |attempt: &&FailedAttempt| {
            let request = &self.subject.history.requests[attempt.request as usize];
            request.role.is_timed()
                && request.due <= self.deadline
                && (self.deadline..self.until).contains(&attempt.ended)
                && !self.met_a_fault(attempt)
                && !self.had_no_bucket(attempt)
                && !self.is_first_wake_in_a_stall(attempt)
        };
        self.subject.history.failed_attempts.iter().find(is_late).map(|attempt| attempt.request)
    }

    /// A request that this failover caught, and that waited out the whole limit, refused or not.
    fn kept_waiting(&self, degraded_until: Time) -> Option<RequestNo> {
        let caught_until = self.deadline.max(self.back).max(degraded_until);
        let mut timed = self.subject.requests().filter(|(_, request)| request.role.is_timed());
        let late = timed.find(|(_, request)| {
            let (from, to) = (request.due.max(self.began), request.done.min(self.until));
            request.due <= caught_until
                && to.since(from) > FAILOVER_LIMIT
                && to > limit_from(from, self.timeline)
        });
        late.map(|(number, _)| number)
    }

    /// A stall of the whole bucket left it too little time for even a wake. Whether its request then
    /// waits too long is still checked.
    fn had_no_bucket(&self, attempt: &FailedAttempt) -> bool {
        self.timed_out_in_a_stall(attempt)
            && self.time_with_a_bucket(attempt.sent, attempt.ended) < WAKE
    }

    /// The failover was over, and the database was not yet back only because nobody had asked for it.
    fn is_first_wake_in_a_stall(&self, attempt: &FailedAttempt) -> bool {
        let history = &self.subject.history;
        let request = &history.requests[attempt.request as usize];
        let Outcome::Answered { node, owner, .. } = request.outcome else { return false };
        let none_has_waited = self.subject.requests().all(|(number, other)| {
            number == attempt.request || other.done <= self.began || other.due >= request.due
        });
        let none_has_failed = (history.failed_attempts.iter())
            .all(|other| other.ended <= self.began || other.sent >= attempt.sent);
        let mut its_nodes = self.homes.at(&history.name, request.due);
        its_nodes.extend([usize::from(node), usize::from(owner)]);
        self.timed_out_in_a_stall(attempt)
            && self.was_seen_sealed_by(request.due)
            && none_has_waited
            && none_has_failed
            && !its_nodes.iter().any(|&node| self.was_struck(node, request.due, request.done))
            && self.time_with_a_bucket(request.due, request.done) <= RETRIED_WAKE
    }

    fn was_seen_sealed_by(&self, by: Time) -> bool {
        self.hit.nodes.iter().all(|&node| {
            let mut terms = self.timeline.memberships.iter();
            let struck = terms.rfind(|term| term.node == node && term.joined <= self.hit.began);
            struck.and_then(|term| term.left).is_some_and(|left| Time::from(left) < by)
        })
    }

    fn timed_out_in_a_stall(&self, attempt: &FailedAttempt) -> bool {
        let stalled = self.timeline.stalled_between(attempt.sent.into(), attempt.ended.into());
        attempt.failure == Failure::TimedOut && !stalled.is_zero()
    }

    fn time_with_a_bucket(&self, from: Time, to: Time) -> Duration {
        to.since(from).saturating_sub(self.timeline.stalled_between(from.into(), to.into()))
    }

    fn met_a_fault(&self, attempt: &FailedAttempt) -> bool {
        self.was_struck(attempt.node.into(), attempt.sent, attempt.ended)
    }

    fn was_struck(&self, node: usize, from: Time, to: Time) -> bool {
        self.timeline
            .hits_on(node)
            .any(|hit| to >= hit.began.into() && hit.ended.is_none_or(|ended| from <= ended.into()))
    }
}

/// When the limit has passed since `from`, leaving out time in which the whole bucket is stalled.
fn limit_from(from: Time, timeline: &Timeline) -> Time {
    let mut limit = from + FAILOVER_LIMIT;
    for stall in timeline.faults.iter().filter(|hit| hit.kind == FaultKind::BucketStall) {
        if Time::from(stall.began) < limit {
            let Some(ended) = stall.ended else { return Time::NEVER };
            limit = limit.max(from + FAILOVER_LIMIT + timeline.stalled_between(from.into(), ended));
        }
    }
    limit
}

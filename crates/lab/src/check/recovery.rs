//! P5: a database is back within 20 s of the latest fault to hit its owner or its successor.
//!
//! An owner that is degraded may serve one request and fail the next, so a write that it
//! acknowledges proves nothing about the rest. For as long as such a fault lasts, no request may
//! wait longer than a failover.

use std::time::Duration;

use super::owners::Ownership;
use super::subject::Subject;
use super::violation::{Findings, Rule};
use crate::history::{FailedAttempt, RequestNo, Time};
use crate::timeline::{FaultKind, Hit, Timeline};

pub const FAILOVER_LIMIT: Duration = Duration::from_secs(20);
const WAKE: Duration = Duration::from_secs(1);

pub fn check(
    subject: &Subject,
    ownership: &Ownership,
    timeline: &Timeline,
    findings: &mut Findings,
) {
    let mut check_failover = |hit: &Hit, until, degraded| {
        let failover = Failover::new(subject, timeline, hit, until);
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
    timeline: &'a Timeline,
    began: Time,
    until: Time,
    deadline: Time,
    /// When a write that was sent after the fault was first acknowledged.
    back: Time,
}

impl<'a> Failover<'a> {
    fn new(subject: &'a Subject<'a>, timeline: &'a Timeline, hit: &Hit, until: Time) -> Self {
        let writes = subject.answered().filter(|(number, request, _)| {
            request.op.is_write() && subject.earliest(*number) > hit.in_force.into()
        });
        let back = writes.map(|(_, request, _)| request.done).min().unwrap_or(Time::NEVER);
        let began = hit.began.into();
        Self { subject, timeline, began, until, deadline: limit_from(began, timeline), back }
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
        let stalled = self.timeline.stalled_between(attempt.sent.into(), attempt.ended.into());
        !stalled.is_zero() && attempt.ended.since(attempt.sent) < stalled + WAKE
    }

    fn met_a_fault(&self, attempt: &FailedAttempt) -> bool {
        self.timeline.hits_on(attempt.node.into()).any(|hit| {
            attempt.ended >= hit.began.into()
                && hit.ended.is_none_or(|ended| attempt.sent <= ended.into())
        })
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

//! P2: the order of the counters agrees with real time.
//!
//! With the writes in one known order, this single rule is all of linearizability: whatever is sent
//! after a reply arrived comes after that reply's state. It also catches a read from the future,
//! as a write that took its place before a reply that preceded it.

use super::subject::Subject;
use super::violation::{Findings, Rule};
use crate::history::{RequestNo, Time};

/// The newest state that any client knew of at `at`, and the request that showed it.
#[derive(Clone, Copy)]
struct Known {
    at: Time,
    counter: u32,
    request: RequestNo,
}

pub fn check(subject: &Subject, findings: &mut Findings) {
    let known = known_over_time(subject);
    // Each request with how many writes it ran on top of.
    let answered = subject.answered().map(|(number, request, seen)| {
        (number, seen.counter.saturating_sub(request.op.is_write().into()))
    });
    let unanswered = (0..).zip(subject.ledger).filter_map(|(before, &entry)| {
        let could_run = subject.write(entry)?.seen().is_none()
            && subject.earliest(entry.request) != Time::NEVER;
        could_run.then_some((entry.request, before))
    });

    for (number, base) in answered.chain(unanswered) {
        let sent = subject.earliest(number);
        let before = &known[..known.partition_point(|known| known.at < sent)];
        if let Some(missed) = before.last().filter(|known| known.counter > base) {
            findings.add(Rule::Stale, || {
                let (late, early) = (subject.describe(number), subject.describe(missed.request));
                format!("{late} ran on counter {base}, after {early}")
            });
        }
    }
}

/// Rising in both time and counter.
fn known_over_time(subject: &Subject) -> Vec<Known> {
    let mut known: Vec<Known> = subject
        .answered()
        .map(|(number, request, seen)| Known {
            at: request.done,
            counter: seen.counter,
            request: number,
        })
        .collect();
    known.sort_by_key(|known| known.at);
    known.dedup_by(|later, highest| later.counter <= highest.counter);
    known
}

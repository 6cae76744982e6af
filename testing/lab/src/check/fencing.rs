//! P3: nothing that a fenced or cut-off owner wrote may appear.

use std::time::Duration;

use super::owners::Tenure;
use super::subject::Subject;
use super::violation::{Findings, Rule};
use crate::history::Time;
use crate::timeline::{Hit, Timeline};

pub fn check(
    subject: &Subject,
    tenures: &[Tenure],
    timeline: &Timeline,
    lease_s: f64,
    findings: &mut Findings,
) {
    check_epochs_rise(subject, findings);
    check_one_owner(subject, tenures, findings);
    let lease = Duration::from_secs_f64(lease_s);
    for tenure in tenures {
        for hit in timeline.hits_on(tenure.owner).filter(|hit| hit.isolates()) {
            check_isolation(subject, tenures, hit, tenure, lease, findings);
        }
    }
}

fn check_one_owner(subject: &Subject, tenures: &[Tenure], findings: &mut Findings) {
    for (number, _, epoch, owner) in subject.sightings() {
        let tenure = &tenures[tenures.partition_point(|tenure| tenure.epoch < epoch)];
        if owner != tenure.owner {
            findings.add(Rule::TwoOwners, || {
                let (request, first) = (subject.describe(number), tenure.owner);
                format!("{request}, but another reply gave that epoch to node {first}")
            });
        }
    }
}

/// Holds whoever the owners were: once a write or a read has run under an epoch, no later write
/// may bear a lower one.
fn check_epochs_rise(subject: &Subject, findings: &mut Findings) {
    for (counter, pair) in (2..).zip(subject.ledger.windows(2)) {
        if pair[1].epoch < pair[0].epoch {
            findings.add(Rule::EpochWentBack, || {
                format!("write {counter} is {:?}, after {:?}", pair[1], pair[0])
            });
        }
    }
    for (number, _, seen) in subject.answered().filter(|(_, request, _)| !request.op.is_write()) {
        let counter = seen.counter as usize;
        let before = counter.checked_sub(1).and_then(|index| subject.ledger.get(index));
        let after = subject.ledger.get(counter);
        if before.is_some_and(|write| write.epoch > seen.epoch)
            || after.is_some_and(|write| write.epoch < seen.epoch)
        {
            findings.add(Rule::EpochWentBack, || {
                format!("{} came between {before:?} and {after:?}", subject.describe(number))
            });
        }
    }
}

fn check_isolation(
    subject: &Subject,
    tenures: &[Tenure],
    hit: &Hit,
    old: &Tenure,
    lease: Duration,
    findings: &mut Findings,
) {
    let (cut, healed) = (Time::from(hit.in_force), hit.ended.map_or(Time::NEVER, Time::from));
    let mut successors = tenures.iter().filter(|tenure| tenure.epoch > old.epoch);
    let replaced = successors.any(|tenure| tenure.first_seen < healed);
    // If the epoch had begun before the fault, then all earlier ones were over, whoever owned them.
    let lowest = if old.first_seen <= hit.began.into() { 0 } else { old.epoch };

    for &entry in subject.ledger.iter().filter(|entry| (lowest..=old.epoch).contains(&entry.epoch))
    {
        let Some(write) = subject.write(entry) else { continue };
        // An owner that was never replaced may finish a write once it is back, but not before.
        let acknowledged_in_the_dark =
            write.seen().is_some() && (cut + lease..healed).contains(&write.done);
        if subject.earliest(entry.request) > cut && (replaced || acknowledged_in_the_dark) {
            findings.add(Rule::FencedWrite, || {
                let (write, kind) = (subject.describe(entry.request), hit.kind);
                format!(
                    "{write} bears epoch {}, and node {}, the owner of epoch {}, was under {kind} {cut}..{healed}",
                    entry.epoch, old.owner, old.epoch
                )
            });
        }
    }
}

//! P3: nothing that a fenced or cut-off owner wrote may appear.

use std::time::Duration;

use super::owners::{Ownership, Victim};
use super::subject::Subject;
use super::violation::{Findings, Rule};
use crate::history::Time;
use crate::timeline::Hit;

pub fn check(subject: &Subject, ownership: &Ownership, lease_s: f64, findings: &mut Findings) {
    check_epochs_rise(subject, findings);
    let lease = Duration::from_secs_f64(lease_s);
    for blow in ownership.blows.iter().filter(|blow| blow.hit.isolates()) {
        if let Victim::CertainOwner(epoch) = blow.victim {
            check_isolation(subject, ownership, blow.hit, epoch, lease, findings);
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
    ownership: &Ownership,
    hit: &Hit,
    old_epoch: u32,
    lease: Duration,
    findings: &mut Findings,
) {
    let (cut, healed) = (Time::from(hit.in_force), hit.ended.map_or(Time::NEVER, Time::from));
    let mut heirs = ownership.tenures.iter().filter(|tenure| tenure.epoch > old_epoch);
    let replaced = heirs.any(|tenure| tenure.first_seen < healed);

    for &entry in subject.ledger.iter().filter(|entry| entry.epoch <= old_epoch) {
        let Some(write) = subject.write(entry) else { continue };
        // An owner that was never replaced may finish a write once it is back, but not before.
        let acknowledged_in_the_dark =
            write.seen().is_some() && (cut + lease..healed).contains(&write.done);
        if subject.earliest(entry.request) > cut && (replaced || acknowledged_in_the_dark) {
            findings.add(Rule::FencedWrite, || {
                let (write, Hit { kind, nodes, .. }) = (subject.describe(entry.request), hit);
                format!(
                    "{write} bears epoch {}, whose owner was among {nodes:?}, under {kind} {cut}..{healed}",
                    entry.epoch
                )
            });
        }
    }
}

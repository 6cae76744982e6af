//! P1, P2 and P4: the final ledger is replayed on a model, and every reply must fit it.

use super::subject::Subject;
use super::violation::{Findings, Rule};
use crate::data::{Model, Recipe};
use crate::history::{FinalState, Op, Outcome, ReadBack, RequestNo, Seen, Time};

pub fn check(subject: &Subject, recipe: Recipe, findings: &mut Findings) {
    check_replies_are_valid(subject, findings);
    let end = match &subject.history.read_back {
        ReadBack::Found(end) => Some(end),
        ReadBack::Empty if !recipe.is_seeded() => None,
        ReadBack::Failed(reason) => return findings.add(Rule::Unreadable, || reason.clone()),
        other => return findings.add(Rule::Unreadable, || format!("the read-back is {other:?}")),
    };
    if !check_entries(subject, findings) {
        return;
    }
    let model = replay(subject, Model::new(recipe), findings);
    if let Some(end) = end {
        check_end(&model, end, findings);
    }
}

fn check_replies_are_valid(subject: &Subject, findings: &mut Findings) {
    let invalid = subject.requests().filter(|(_, request)| request.outcome == Outcome::Invalid);
    for (number, _) in invalid {
        findings.add(Rule::InvalidReply, || match subject.history.complaints.first() {
            Some(first) => {
                let request = subject.describe(first.request);
                format!("node {} answered {request} with: {}", first.node, first.text)
            }
            None => subject.describe(number),
        });
    }
}

/// Each entry must be a write that may have run, and none may be there twice. Says whether they
/// can all be replayed.
fn check_entries(subject: &Subject, findings: &mut Findings) -> bool {
    let mut places = vec![None; subject.history.requests.len()];
    for (counter, &entry) in (1u32..).zip(subject.ledger) {
        let number = entry.request;
        if subject.write(entry).is_none() {
            findings.add(Rule::UnsentWrite, || format!("write {counter} is {entry:?}"));
            return false;
        }
        if let Some(first) = places[number as usize].replace(counter) {
            findings.add(Rule::AppliedTwice, || {
                format!("writes {first} and {counter} are both {}", subject.describe(number))
            });
        }
        if subject.earliest(number) == Time::NEVER {
            findings.add(Rule::RefusedWrite, || {
                format!("write {counter} is {}", subject.describe(number))
            });
        }
    }
    true
}

fn replay<'a>(subject: &Subject, mut model: Model<'a>, findings: &mut Findings) -> Model<'a> {
    let mut replies: Vec<(RequestNo, Op, Seen)> =
        subject.answered().map(|(number, request, seen)| (number, request.op, seen)).collect();
    replies.sort_by_key(|(_, _, seen)| seen.counter);

    let mut applied = 0;
    for (number, op, seen) in replies {
        let counter = seen.counter as usize;
        applied = advance(subject, &mut model, applied, counter);
        let in_history = applied == counter && model.chain() == seen.chain;
        let entry = counter.checked_sub(1).and_then(|index| subject.ledger.get(index));
        let detail = || {
            let (request, length) = (subject.describe(number), subject.ledger.len());
            let chain = if in_history { "the same" } else { "another" };
            format!(
                "{request}; of {length} writes in the end that one is {entry:?}, on {chain} chain"
            )
        };

        if !op.is_write() {
            if !in_history {
                findings.add(Rule::VanishedState, detail);
            } else if model.read(op, number) != seen.digest {
                findings.add(Rule::WrongRows, detail);
            }
        } else if !in_history || entry.map(|e| (e.request, e.epoch)) != Some((number, seen.epoch)) {
            findings.add(Rule::LostWrite, detail);
        } else if op == Op::Interactive && seen.digest != seen.counter - 1 {
            findings.add(Rule::NotIsolated, || {
                format!("{} had read counter {}", subject.describe(number), seen.digest)
            });
        }
    }
    advance(subject, &mut model, applied, subject.ledger.len());
    model
}

/// Applies writes until the model has had `wanted` of them, or all. Returns how many it has had.
fn advance(subject: &Subject, model: &mut Model, applied: usize, wanted: usize) -> usize {
    let wanted = wanted.min(subject.ledger.len());
    for &entry in &subject.ledger[applied..wanted] {
        model.write(subject.write(entry).expect("the entries were checked").op, entry.request);
    }
    wanted
}

fn check_end(model: &Model, end: &FinalState, findings: &mut Findings) {
    if end.integrity != "ok" {
        findings.add(Rule::Corrupt, || end.integrity.clone());
    }
    for (op, seen) in [(Op::Recent, end.recent), (Op::Scan, end.scan)] {
        let found = (seen.counter as usize, seen.chain, seen.digest);
        let expected = (end.ledger.len(), model.chain(), model.read(op, 0));
        if found != expected {
            findings.add(Rule::Torn, || {
                format!("the last {op:?} saw (counter, chain, rows) {found:?}, not {expected:?}")
            });
        }
    }
}

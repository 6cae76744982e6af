//! Reads that pass over commits which are not durable yet, at one owner.
//!
//! A commit lands in the bucket before its owner hears of that, and is acknowledged later still. Time is
//! the order of three events for each write: the end of its passing, its deadline, and its 504. An
//! export from the bucket stands beside the reads, and sees what has landed.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};

const WRITES: usize = 2;
const READS: usize = 2;

const FRESH: &str = "a read shows all that was acknowledged or shown before it arrived";
const SETTLED: &str = "a write that a look did not find never lands";
const KEPT: &str = "all that is shown has landed";

#[derive(Clone, Copy, Debug)]
pub struct Passing {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    PassAllThatIsUnacknowledged,
    AskTheGateBeforeArriving,
    PassAfterTheDeadline,
    CheckOnlyTheOldestCommit,
    TellToLookBeforeTheDeadline,
    NoGateOnTheVersion,
    ExportDoesNotWait,
}

/// A number is that of a write or of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Publish(usize),
    Land,
    Hear,
    Acknowledge(usize),
    StopPassing(usize),
    Expire(usize),
    TellToLook(usize),
    Arrive(usize),
    AskGate(usize),
    Choose(usize),
    Answer(usize),
    Export,
    FinishExport,
}

/// A version is a number of commits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    writes: [Write; WRITES],
    reads: [Read; READS],
    head: u8,
    landed: u8,
    /// What the gate knows to have landed.
    durable: u8,
    /// The newest version that any client has been told of.
    shown: u8,
    exported: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Write {
    /// The version that it made.
    txid: Option<u8>,
    is_acknowledged: bool,
    is_past_passing: bool,
    is_expired: bool,
    is_told_to_look: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Read {
    /// What had been shown when it arrived, and which writers had been told to look.
    arrival: Option<(u8, [bool; WRITES])>,
    durable: Option<u8>,
    version: Option<u8>,
    is_answered: bool,
}

impl Passing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn version_for(&self, now: &State, durable: u8) -> u8 {
        let may_pass = |txid| {
            let write =
                now.writes.iter().find(|it| it.txid == Some(txid)).expect("it is published");
            let is_untold = match self.has(Flaw::PassAllThatIsUnacknowledged) {
                true => !write.is_acknowledged,
                false => txid > durable,
            };
            let is_late = write.is_expired && !self.has(Flaw::PassAfterTheDeadline);
            is_untold && !is_late && !write.is_past_passing
        };
        let oldest = match self.has(Flaw::CheckOnlyTheOldestCommit) {
            true => (1..=now.head).find(|&txid| may_pass(txid)),
            false => (1..=now.head).rev().take_while(|&txid| may_pass(txid)).last(),
        };
        oldest.map_or(now.head, |txid| txid - 1)
    }

    fn write_steps(&self, now: &State, next: &mut Next<'_, Self>, w: usize) {
        let write = now.writes[w];
        match write.txid {
            None if write.is_expired => {}
            None => next.step(Step::Publish(w), |s| {
                s.head += 1;
                s.writes[w].txid = Some(s.head);
            }),
            Some(txid) => {
                next.step(Step::StopPassing(w), |s| s.writes[w].is_past_passing = true);
                if txid <= now.durable && !write.is_told_to_look {
                    next.step(Step::Acknowledge(w), |s| {
                        (s.writes[w].is_acknowledged, s.shown) = (true, s.shown.max(txid));
                    });
                }
            }
        }
        next.step(Step::Expire(w), |s| s.writes[w].is_expired = true);
        let is_due =
            write.is_expired || self.has(Flaw::TellToLookBeforeTheDeadline) && write.txid.is_some();
        if is_due && !write.is_acknowledged {
            next.step(Step::TellToLook(w), |s| s.writes[w].is_told_to_look = true);
        }
    }

    fn read_steps(&self, now: &State, next: &mut Next<'_, Self>, r: usize) {
        let Read { arrival, durable, version, is_answered } = now.reads[r];
        // The reads are alike, so only one order of their arrivals is needed.
        if arrival.is_none() && now.reads[..r].iter().all(|it| it.arrival.is_some()) {
            let told = now.writes.map(|it| it.is_told_to_look);
            next.step(Step::Arrive(r), |s| s.reads[r].arrival = Some((s.shown, told)));
        }
        if durable.is_none() && (arrival.is_some() || self.has(Flaw::AskTheGateBeforeArriving)) {
            next.step(Step::AskGate(r), |s| s.reads[r].durable = Some(s.durable));
        }
        if let (Some(_), Some(durable), None) = (arrival, durable, version) {
            let choose = |version| {
                move |s: &mut State| {
                    (s.reads[r].version, s.reads[r].durable) = (Some(version), Some(0));
                }
            };
            // It may always pass fewer: a strict read passes none.
            for version in self.version_for(now, durable)..=now.head {
                next.step(Step::Choose(r), choose(version));
            }
        }
        if let (Some(version), false) = (version, is_answered)
            && (version <= now.durable || self.has(Flaw::NoGateOnTheVersion))
        {
            next.step(Step::Answer(r), |s| {
                (s.reads[r].is_answered, s.shown) = (true, s.shown.max(version));
            });
        }
    }
}

impl State {
    /// Each answered read's version, with what it owed.
    fn answers(&self) -> impl Iterator<Item = (u8, (u8, [bool; WRITES]))> {
        self.reads.iter().filter(|it| it.is_answered).filter_map(|it| it.version.zip(it.arrival))
    }
}

impl Protocol for Passing {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        (0..WRITES).for_each(|w| self.write_steps(now, next, w));
        (0..READS).for_each(|r| self.read_steps(now, next, r));
        next.step(Step::Land, |s| s.landed = s.head.min(s.landed + 1));
        next.step(Step::Hear, |s| s.durable = s.landed);
        match now.exported {
            None => next.step(Step::Export, |s| s.exported = Some(s.landed)),
            Some(version) => {
                let is_settled = |it: &Write| it.is_past_passing || it.txid != Some(version);
                if now.writes.iter().all(is_settled) || self.has(Flaw::ExportDoesNotWait) {
                    next.step(Step::FinishExport, |s| s.shown = s.shown.max(version));
                }
            }
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Passing>>;
        vec![
            P::always(FRESH, |_, s| s.answers().all(|(version, (due, _))| version >= due)),
            P::always(KEPT, |_, s| s.shown <= s.landed),
            P::always(SETTLED, |_, s| {
                s.answers().all(|(version, (_, told))| {
                    let appears =
                        |it: &Write| it.txid.is_some_and(|t| version < t && t <= s.landed);
                    s.writes.iter().zip(told).all(|(write, told)| !told || !appears(write))
                })
            }),
            P::sometimes("a read passes over a commit that has landed", |_, s| {
                s.answers().any(|(version, _)| version < s.landed && s.durable < s.landed)
            }),
            P::sometimes("a look waits for the commit that it settles", |_, s| {
                s.answers().any(|(version, (due, told))| version > due && told == [true; WRITES])
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    #[test]
    fn a_read_passes_only_what_nobody_can_know_of() {
        assert_holds(Passing { flaw: None }, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::PassAllThatIsUnacknowledged, FRESH),
            (Flaw::AskTheGateBeforeArriving, FRESH),
            (Flaw::PassAfterTheDeadline, SETTLED),
            (Flaw::CheckOnlyTheOldestCommit, SETTLED),
            (Flaw::TellToLookBeforeTheDeadline, SETTLED),
            (Flaw::NoGateOnTheVersion, KEPT),
            (Flaw::ExportDoesNotWait, FRESH),
        ] {
            assert_breaks(Passing { flaw: Some(flaw) }, promise);
        }
    }
}

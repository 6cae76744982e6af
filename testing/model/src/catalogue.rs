//! One part of the catalogue, with two writers that spill it at once, and a reader that holds a record against it.
//!
//! It follows one name, so an entry is just an epoch, and other names may cause a spill at any time. Each epoch is entered at some time after its claim. The reader
//! reads the record, the head and the run that it saw last, in any order. Someone may set the record back, once.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};

const EPOCHS: u8 = 2;
/// No spill begins at a later revision of the head.
const REVISIONS: u8 = 4;

const KEPT: &str = "the head and its run have every entry that was made";
const NOTICED: &str = "a record that was older than its entry when the wake began is refused";
const NO_FALSE_ALARM: &str = "a record that nobody has set back is never refused";

#[derive(Clone, Copy, Debug)]
pub struct Catalogue {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A spill is swapped into a head whose run has changed since it began.
    SpillOverAnother,
    SpillDropsLaterEntries,
    /// A winner deletes every run but those of the head that it replaced, and its own.
    DeleteLaterRuns,
    /// A reader goes by the run that it saw last, however many spills have come since.
    TrustAStaleRun,
    /// A reader refuses a record without reading it again.
    JudgeTheFirstRead,
    EnterBeforeTheClaim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Claim,
    Enter,
    SetBack,
    WriteRun(usize),
    Swap(usize),
    Delete(usize),
    BeginWake,
    ReadRecord,
    ReadHead,
    ReadRun,
    LookAgain,
    Serve,
    ReadRecordAgain,
}

/// Zero stands for no entry.
type Epoch = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Run {
    revision: u8,
    writer: usize,
    epoch: Epoch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Head {
    revision: u8,
    recent: Epoch,
    spilled: Epoch,
    spilled_onto: Option<Run>,
    run: Option<Run>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Writer {
    #[default]
    Idle,
    /// It has merged this head into that run.
    Merged(Head, Run),
    Won(Head, Run),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Wake {
    /// Whether the record was older than its entry when the wake began.
    must_refuse: bool,
    record: Option<Epoch>,
    head: Option<Head>,
    /// What the run that was seen last has given. `Some(None)` if it has been deleted.
    in_run: Option<Option<Epoch>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    record: Epoch,
    is_set_back: bool,
    entered: Epoch,
    head: Head,
    /// Sorted.
    runs: Vec<Run>,
    writers: [Writer; 2],
    last_seen: Option<Run>,
    wake: Option<Wake>,
    has_missed: bool,
    has_cried_wolf: bool,
}

impl Catalogue {
    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn writer_steps(self, now: &State, next: &mut Next<'_, Self>, writer: usize) {
        match now.writers[writer] {
            Writer::Idle if now.head.revision < REVISIONS => {
                next.step(Step::WriteRun(writer), |s| {
                    let epoch = s.head.recent.max(s.head.run.map_or(0, |run| run.epoch));
                    let run = Run { revision: s.head.revision, writer, epoch };
                    s.runs.push(run);
                    s.runs.sort();
                    s.writers[writer] = Writer::Merged(s.head, run);
                })
            }
            Writer::Idle => {}
            Writer::Merged(earlier, run) => next.step(Step::Swap(writer), |s| {
                if s.head.run != earlier.run && !self.has(Flaw::SpillOverAnother) {
                    return s.writers[writer] = Writer::Idle;
                }
                let is_merged =
                    s.head.recent == earlier.recent || self.has(Flaw::SpillDropsLaterEntries);
                s.head = Head {
                    revision: s.head.revision + 1,
                    recent: if is_merged { 0 } else { s.head.recent },
                    spilled: earlier.recent,
                    spilled_onto: s.head.run,
                    run: Some(run),
                };
                s.writers[writer] = Writer::Won(earlier, run);
            }),
            Writer::Won(earlier, own) => next.step(Step::Delete(writer), |s| {
                let is_later = |run: Run| match self.has(Flaw::DeleteLaterRuns) {
                    true => run == own,
                    false => run.revision >= earlier.revision,
                };
                s.runs.retain(|&run| is_later(run) || Some(run) == earlier.run);
                s.writers[writer] = Writer::Idle;
            }),
        }
    }

    fn reader_steps(self, now: &State, next: &mut Next<'_, Self>, wake: Wake) {
        if wake.record.is_none() {
            next.step(Step::ReadRecord, |s| s.wake = Some(Wake { record: Some(s.record), ..wake }));
        }
        if wake.head.is_none() {
            next.step(Step::ReadHead, |s| s.wake = Some(Wake { head: Some(s.head), ..wake }));
        }
        if wake.in_run.is_none() {
            let read = |run: Run| now.runs.contains(&run).then_some(run.epoch);
            let in_run = Some(now.last_seen.map_or(Some(0), read));
            next.step(Step::ReadRun, |s| s.wake = Some(Wake { in_run, ..wake }));
        }
        let (Some(head), Some(in_run)) = (wake.head, wake.in_run) else { return };
        let continues = [head.run, head.spilled_onto].contains(&now.last_seen)
            || self.has(Flaw::TrustAStaleRun);
        let Some(in_run) = in_run.filter(|_| continues) else {
            return next.step(Step::LookAgain, |s| {
                (s.last_seen, s.wake) = (head.run, Some(Wake { head: None, in_run: None, ..wake }));
            });
        };
        let Some(record) = wake.record else { return };
        let entry = in_run.max(head.recent).max(head.spilled);
        let (step, judged) = match record < entry && !self.has(Flaw::JudgeTheFirstRead) {
            true => (Step::ReadRecordAgain, now.record),
            false => (Step::Serve, record),
        };
        next.step(step, |s| {
            s.has_missed |= judged >= entry && wake.must_refuse;
            s.has_cried_wolf |= judged < entry && !s.is_set_back;
            (s.last_seen, s.wake) = (head.run, None);
        });
    }
}

impl Protocol for Catalogue {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        if now.record < EPOCHS && !now.is_set_back {
            next.step(Step::Claim, |s| s.record += 1);
        }
        let epoch = (now.record + u8::from(self.has(Flaw::EnterBeforeTheClaim))).min(EPOCHS);
        if epoch > now.entered {
            next.step(Step::Enter, |s| {
                (s.entered, s.head.recent, s.head.revision) = (epoch, epoch, s.head.revision + 1);
            });
        }
        if now.record > 0 && !now.is_set_back {
            next.step(Step::SetBack, |s| (s.record, s.is_set_back) = (s.record - 1, true));
        }
        (0..now.writers.len()).for_each(|writer| self.writer_steps(now, next, writer));
        match now.wake {
            Some(wake) => self.reader_steps(now, next, wake),
            None => next.step(Step::BeginWake, |s| {
                s.wake = Some(Wake { must_refuse: s.record < s.entered, ..Wake::default() });
            }),
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Catalogue>>;
        vec![
            P::always(KEPT, |_, s| {
                let in_run = s.head.run.map_or(0, |run| run.epoch);
                s.head.run.is_none_or(|run| s.runs.contains(&run))
                    && s.head.recent.max(in_run) == s.entered
            }),
            P::always(NOTICED, |_, s| !s.has_missed),
            P::always(NO_FALSE_ALARM, |_, s| !s.has_cried_wolf),
            P::sometimes("a reader finds that its run has been deleted", |_, s| {
                s.wake.is_some_and(|wake| wake.in_run == Some(None))
            }),
            P::sometimes(
                "both writers have merged the same head",
                |_, s| matches!(s.writers, [Writer::Merged(a, _), Writer::Merged(b, _)] if a == b),
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    #[test]
    fn an_older_record_is_refused_and_no_other_whatever_the_spills_do() {
        assert_holds(Catalogue { flaw: None }, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::SpillOverAnother, KEPT),
            (Flaw::SpillDropsLaterEntries, KEPT),
            (Flaw::DeleteLaterRuns, KEPT),
            (Flaw::TrustAStaleRun, NOTICED),
            (Flaw::JudgeTheFirstRead, NO_FALSE_ALARM),
            (Flaw::EnterBeforeTheClaim, NO_FALSE_ALARM),
        ] {
            assert_breaks(Catalogue { flaw: Some(flaw) }, promise);
        }
    }
}

//! Archives of history, which expire by time and with no swap of the records that name them.
//!
//! One database commits, and its owner moves the commits that are in its record to archives. The owner's
//! clock may be wrong either way when it names an archive, and a write of one may land again at any time.
//! Two nodes collect at once, one with the writer's retention and one with none. A reader reads one archive.
//!
//! Stamps are taken to be right, and the store's date never to be ahead of the time.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::swap::{Swap, Written};

const ARCHIVES: usize = 2;
const RETENTION: u8 = 2;
/// Each collector's own.
const RETENTIONS: [u8; 2] = [RETENTION, 0];

const KEPT: &str = "a state that ended within the retention needs no archive that has gone";
const NO_ALARM: &str = "no reader takes expiry for damage";

#[derive(Clone, Copy, Debug)]
pub struct Archives {
    pub commits: usize,
    pub ticks: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    SpanOutlastsItsArchive,
    ArchiveEndsBeforeItsSpan,
    NameBeforeItLands,
    NameDespiteALaterCommit,
    CollectByOwnRetentionAlone,
    CollectByOwnClock,
    DeleteAfterALostSwap,
    CutoffIsOverwritten,
    CutoffIsReadFirst,
}

/// The numbers are those of an archive, or of a collector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    Commit,
    /// With its `until`.
    Write(u8),
    Land(usize),
    Name,
    List(usize),
    LandCutoff(usize),
    Hear(usize, Written),
    Miss(usize),
    ReadCutoff,
}

/// Its `until`, and its number. It is due a retention after the first.
type Id = (u8, usize);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    time: u8,
    commits: Vec<Commit>,
    written: Vec<Id>,
    stored: [bool; ARCHIVES],
    /// The archive that the next checkpoint may name, and whether it is known to have landed.
    draft: Option<(Id, bool)>,
    cutoff: Option<Id>,
    collectors: [Option<Swap<Option<Id>>>; RETENTIONS.len()],
    reader: Reader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Commit {
    at: u8,
    span: u8,
    archive: Option<Id>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Reader {
    #[default]
    Idle,
    HasCutoff(Option<Id>),
    HasMissed(Id),
    ToldExpired,
    ToldDamaged,
}

impl State {
    fn archives_of(&self, span: u8) -> impl Iterator<Item = Id> {
        self.commits.iter().filter(move |it| it.span == span).filter_map(|it| it.archive)
    }

    fn missing(&self) -> impl Iterator<Item = Id> {
        self.commits.iter().filter_map(|it| it.archive).filter(|id| !self.stored[id.1])
    }
}

impl Archives {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn own(&self, now: &State, next: &mut Next<'_, Self>) {
        if now.commits.len() < self.commits {
            let open = now.commits.last().map_or(0, |it| it.span);
            let closes = now.archives_of(open).any(|(until, _)| until < now.time)
                && !self.has(Flaw::SpanOutlastsItsArchive);
            next.step(Step::Commit, |s| {
                s.commits.push(Commit { at: s.time, span: open + u8::from(closes), archive: None });
                s.draft.take_if(|_| !self.has(Flaw::NameDespiteALaterCommit));
            });
        }
        let inline = now.commits.last().filter(|it| it.archive.is_none());
        if let Some(last) = inline.filter(|_| now.written.len() < ARCHIVES) {
            for until in now.time.saturating_sub(1)..=now.time + 1 {
                if last.at <= until || self.has(Flaw::ArchiveEndsBeforeItsSpan) {
                    let id = (until, now.written.len());
                    next.step(Step::Write(until), |s| {
                        s.written.push(id);
                        s.draft = Some((id, self.has(Flaw::NameBeforeItLands)));
                    });
                }
            }
        }
        if let Some((id, true)) = now.draft {
            next.step(Step::Name, |s| {
                s.commits.iter_mut().for_each(|it| _ = it.archive.get_or_insert(id));
                s.draft = None;
            });
        }
    }

    fn collect(&self, now: &State, next: &mut Next<'_, Self>, node: usize) {
        let Some(mut swap) = now.collectors[node] else {
            let date = now.time + u8::from(self.has(Flaw::CollectByOwnClock));
            let has_expired = |&(until, number): &Id| {
                let is_due =
                    until + RETENTION <= date || self.has(Flaw::CollectByOwnRetentionAlone);
                now.stored[number] && is_due && until + RETENTIONS[node] <= date
            };
            if let last @ Some(_) = now.written.iter().copied().filter(has_expired).max() {
                let swap = Swap::new(now.cutoff, now.cutoff.max(last));
                next.step(Step::List(node), |s| s.collectors[node] = Some(swap));
            }
            return;
        };
        for written in swap.outcomes(now.cutoff) {
            next.step(Step::Hear(node, written), |s| {
                s.collectors[node] = None;
                if written == Written::Won || self.has(Flaw::DeleteAfterALostSwap) {
                    let expired = now.written.iter().filter(|&&id| Some(id) <= swap.to);
                    expired.for_each(|id| s.stored[id.1] = false);
                }
            });
        }
        if swap.can_land_on(now.cutoff) || self.has(Flaw::CutoffIsOverwritten) {
            next.step(Step::LandCutoff(node), |s| {
                swap.land_on(&mut s.cutoff);
                s.collectors[node] = Some(swap);
            });
        }
    }

    fn read(&self, now: &State, next: &mut Next<'_, Self>) {
        let verdict =
            |id, cutoff| if Some(id) <= cutoff { Reader::ToldExpired } else { Reader::ToldDamaged };
        match now.reader {
            Reader::Idle if self.has(Flaw::CutoffIsReadFirst) => {
                next.step(Step::ReadCutoff, |s| s.reader = Reader::HasCutoff(s.cutoff));
            }
            Reader::Idle => now.missing().for_each(|id| {
                next.step(Step::Miss(id.1), |s| s.reader = Reader::HasMissed(id));
            }),
            Reader::HasCutoff(cutoff) => now.missing().for_each(|id| {
                next.step(Step::Miss(id.1), |s| s.reader = verdict(id, cutoff));
            }),
            Reader::HasMissed(id) => {
                next.step(Step::ReadCutoff, |s| s.reader = verdict(id, s.cutoff))
            }
            Reader::ToldExpired | Reader::ToldDamaged => {}
        }
    }
}

impl Protocol for Archives {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        next.step(Step::Tick, |s| s.time = self.ticks.min(s.time + 1));
        self.own(now, next);
        for &id in &now.written {
            next.step(Step::Land(id.1), |s| {
                s.stored[id.1] = true;
                s.draft = s.draft.map(|(draft, has_landed)| (draft, has_landed || draft == id));
            });
        }
        (0..RETENTIONS.len()).for_each(|node| self.collect(now, next, node));
        self.read(now, next);
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Archives>>;
        vec![
            // A commit ends the state before it, which is read from that commit's span.
            P::always(KEPT, |_, s| {
                let recent = s.commits.iter().filter(|it| s.time < it.at + RETENTION);
                let mut needed = recent.flat_map(|it| s.archives_of(it.span));
                needed.all(|id| s.stored[id.1] && Some(id) > s.cutoff)
            }),
            P::always(NO_ALARM, |_, s| s.reader != Reader::ToldDamaged),
            P::sometimes("a reader is told that its span has expired", |_, s| {
                s.reader == Reader::ToldExpired
            }),
            P::sometimes(
                "a late copy brings back an archive that was deleted",
                |_, s| matches!(s.reader, Reader::HasMissed(id) if s.stored[id.1]),
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    const SIZE: Archives = Archives { commits: 2, ticks: 3, flaw: None };

    #[test]
    fn an_archive_goes_only_once_its_spans_have_expired_and_readers_can_tell() {
        assert_holds(SIZE, &[]);
    }

    #[test]
    #[ignore = "a larger size"]
    fn that_holds_with_a_commit_after_both_archives() {
        assert_holds(Archives { commits: 3, ticks: 5, ..SIZE }, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::SpanOutlastsItsArchive, KEPT),
            (Flaw::ArchiveEndsBeforeItsSpan, KEPT),
            (Flaw::NameBeforeItLands, KEPT),
            (Flaw::NameDespiteALaterCommit, KEPT),
            (Flaw::CollectByOwnRetentionAlone, KEPT),
            (Flaw::CollectByOwnClock, KEPT),
            (Flaw::DeleteAfterALostSwap, NO_ALARM),
            (Flaw::CutoffIsOverwritten, NO_ALARM),
            (Flaw::CutoffIsReadFirst, NO_ALARM),
        ] {
            assert_breaks(Archives { flaw: Some(flaw), ..SIZE }, promise);
        }
    }
}

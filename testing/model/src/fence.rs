//! One cell of a log's ring, which its sealers may be unable to read.
//!
//! A sealer that has the term's record swaps on the version which that announces. Without the record, a
//! fence sets aside what the cell holds and then seals it. It does so in every cell, so one stands for all.
//! A version is a value, and a read may give the right version with the wrong bytes.
//!
//! The holder also peeks at the cell, to witness a read that arrives after a sealer is done. The sealers
//! know nothing of that, so they stand for those of every release. A cache may keep what an earlier peek found.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};

const FENCED: &str = "no segment counts that landed after the log was ended";
const KEPT: &str = "a segment that has landed is in its cell, or behind the seal there";
const FRESH: &str = "no peek witnesses a read that arrived after the log was ended";

#[derive(Clone, Copy, Debug)]
pub struct Fence {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    CountWhatWasNotAnnounced,
    LeaveWhatCannotBeRead,
    SealOverWhatCannotBeRead,
    SetAsideWhatWasRead,
    SwapWithNoCondition,
    LeaveEmptyCells,
    PeekAtTheRecord,
    PeekForAnyFreeVersion,
    PeekThroughACache,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Remove,
    LandLate,
    Learn,
    Land,
    FindTermOpen,
    Count,
    Peek,
    CacheKeepsAPeek,
    Freeze,
    LoseRecord,
    PutRecordBack,
    Read { sealer: usize, is_garbled: bool },
    SetAside { sealer: usize },
    Swap { sealer: usize },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Content {
    Nothing,
    /// The old segment whose version the record has.
    #[default]
    Announced,
    /// Another old one, whose write had been left in doubt.
    Late,
    Segment,
    Seal {
        by: usize,
        has_segment_behind: bool,
    },
}

impl Content {
    fn is_free(self) -> bool {
        matches!(self, Self::Nothing | Self::Announced | Self::Late)
    }

    fn has_segment(self) -> bool {
        matches!(self, Self::Segment | Self::Seal { has_segment_behind: true, .. })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    Open,
    Sealing,
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Sealer {
    #[default]
    Idle,
    SettingAside {
        read: Content,
        is_garbled: bool,
    },
    /// `or_leave` is for a swap on the announced version, which is tried only once.
    Swapping {
        from: Content,
        has_segment_behind: bool,
        or_leave: bool,
    },
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    cell: Content,
    record: Record,
    sealers: [Sealer; 2],
    /// What the owner's write is conditional on.
    expected: Content,
    has_landed: bool,
    was_too_late: bool,
    was_removed: bool,
    found_open: bool,
    is_counted: bool,
    /// What a cache would say of the cell's usual URL.
    cached: Option<Content>,
    has_witnessed: bool,
    has_witnessed_too_late: bool,
}

impl Fence {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn write(&self, now: &State, next: &mut Next<'_, Self>) {
        if now.cell == Content::Announced {
            next.step(Step::LandLate, |s| s.cell = Content::Late);
        }
        if !now.has_landed && now.cell.is_free() {
            next.step(Step::Learn, |s| s.expected = s.cell);
        }
        if !now.has_landed && now.cell == now.expected {
            next.step(Step::Land, |s| {
                (s.cell, s.has_landed) = (Content::Segment, true);
                s.was_too_late = s.sealers.contains(&Sealer::Done);
            });
        }
        if now.has_landed && now.record == Record::Open {
            next.step(Step::FindTermOpen, |s| s.found_open = true);
        }
        let needs_no_look =
            now.expected == Content::Announced || self.has(Flaw::CountWhatWasNotAnnounced);
        if now.has_landed && (needs_no_look || now.found_open) {
            next.step(Step::Count, |s| s.is_counted = true);
        }
    }

    fn peek(&self, now: &State, next: &mut Next<'_, Self>) {
        next.step(Step::CacheKeepsAPeek, |s| s.cached = Some(s.cell));
        let succeeds = match self.flaw {
            Some(Flaw::PeekAtTheRecord) => now.record == Record::Open,
            Some(Flaw::PeekForAnyFreeVersion) => now.cell == now.expected,
            Some(Flaw::PeekThroughACache) => now.cached.unwrap_or(now.cell) == Content::Announced,
            _ => now.cell == Content::Announced,
        };
        if succeeds {
            next.step(Step::Peek, |s| {
                s.has_witnessed = true;
                s.has_witnessed_too_late |= s.sealers.contains(&Sealer::Done);
            });
        }
    }

    fn after_reading(&self, now: &State, is_garbled: bool) -> Sealer {
        let swap = |from, or_leave| Sealer::Swapping { from, has_segment_behind: false, or_leave };
        match (now.record, now.cell) {
            (Record::Lost, Content::Nothing) if self.has(Flaw::LeaveEmptyCells) => Sealer::Done,
            (_, Content::Nothing) => swap(Content::Nothing, false),
            (_, Content::Seal { .. }) if !is_garbled => Sealer::Done,
            (Record::Lost, read) => Sealer::SettingAside { read, is_garbled },
            _ if is_garbled && self.has(Flaw::LeaveWhatCannotBeRead) => Sealer::Done,
            (_, read) if is_garbled && self.has(Flaw::SealOverWhatCannotBeRead) => {
                swap(read, false)
            }
            _ if is_garbled => swap(Content::Announced, true),
            (_, read) if read.is_free() => swap(read, false),
            _ => Sealer::Done,
        }
    }

    fn seal(&self, sealer: usize, now: &State, next: &mut Next<'_, Self>) {
        match now.sealers[sealer] {
            Sealer::Idle if now.record != Record::Open => {
                for is_garbled in [false, true] {
                    let then = self.after_reading(now, is_garbled);
                    next.step(Step::Read { sealer, is_garbled }, |s| s.sealers[sealer] = then);
                }
            }
            Sealer::SettingAside { read, is_garbled } => {
                let has_segment_behind = match is_garbled {
                    false => read.has_segment(),
                    // The store copies whatever is there by now.
                    true => now.cell.has_segment() && !self.has(Flaw::SetAsideWhatWasRead),
                };
                let then = Sealer::Swapping { from: read, has_segment_behind, or_leave: false };
                next.step(Step::SetAside { sealer }, |s| s.sealers[sealer] = then);
            }
            Sealer::Swapping { from, has_segment_behind, or_leave } => {
                next.step(Step::Swap { sealer }, |s| {
                    let wins = s.cell == from || self.has(Flaw::SwapWithNoCondition);
                    if wins {
                        s.cell = Content::Seal { by: sealer, has_segment_behind };
                    }
                    s.sealers[sealer] = if wins || or_leave { Sealer::Done } else { Sealer::Idle };
                });
            }
            Sealer::Idle | Sealer::Done => {}
        }
    }
}

impl Protocol for Fence {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        self.write(now, next);
        self.peek(now, next);
        match now.record {
            Record::Open => {
                // Nothing could withstand the removal of a seal.
                if now.sealers == [Sealer::Idle; 2] {
                    next.step(Step::Remove, |s| {
                        s.was_removed |= s.cell == Content::Segment;
                        s.cell = Content::Nothing;
                    });
                }
                next.step(Step::Freeze, |s| s.record = Record::Sealing);
                next.step(Step::LoseRecord, |s| s.record = Record::Lost);
            }
            Record::Lost => next.step(Step::PutRecordBack, |s| s.record = Record::Open),
            Record::Sealing => {}
        }
        (0..now.sealers.len()).for_each(|sealer| self.seal(sealer, now, next));
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Fence>>;
        vec![
            P::always(FENCED, |_, s| !(s.was_too_late && s.is_counted)),
            P::always(KEPT, |_, s| !s.has_landed || s.was_removed || s.cell.has_segment()),
            P::always(FRESH, |_, s| !s.has_witnessed_too_late),
            P::sometimes("a peek is a witness", |_, s| s.has_witnessed),
            P::sometimes("a record is put back after a fence", |_, s| {
                s.record == Record::Open && s.sealers.contains(&Sealer::Done)
            }),
            P::sometimes("a segment lands in a slot that its sealer left", |_, s| s.was_too_late),
            P::sometimes("a segment that counts is behind a seal", |_, s| {
                s.is_counted && s.cell != Content::Segment && s.cell.has_segment()
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    #[test]
    fn a_cell_that_cannot_be_read_is_fenced_and_nothing_in_it_is_destroyed() {
        assert_holds(Fence { flaw: None }, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::CountWhatWasNotAnnounced, FENCED),
            (Flaw::LeaveWhatCannotBeRead, FENCED),
            (Flaw::LeaveEmptyCells, FENCED),
            (Flaw::SealOverWhatCannotBeRead, KEPT),
            (Flaw::SetAsideWhatWasRead, KEPT),
            (Flaw::SwapWithNoCondition, KEPT),
            (Flaw::PeekAtTheRecord, FRESH),
            (Flaw::PeekForAnyFreeVersion, FRESH),
            (Flaw::PeekThroughACache, FRESH),
        ] {
            assert_breaks(Fence { flaw: Some(flaw) }, promise);
        }
    }
}

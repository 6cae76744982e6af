//! One database's history, as `journal/format-4.md` has it: expiry against a restore or an export
//! that is in flight. A node's restore copies its state, so to this model it is an export and then a
//! new span. The restore here is the quicker one that names old layers again, which is not built.
//!
//! History is a row of *spans*. Each has a base, which is a set of layers, and an object with the commits
//! that follow it. Any span but the newest may expire at any time, so no clock bears on what is shown.
//! The second node may claim at any time, as if the first were sealed and did not know it.
//!
//! A *transfer* reads one span. It is an export if it ends there, and a restore if an owner then names
//! that span's base again. That a layer lands before it is named is left to [`layers`](crate::layers).

use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::set::Set;
use crate::swap::{Swap, Written};

const NODES: usize = 2;
/// Object `n` is the layer that span `n` adds to its base, and object `MAX_SPANS + n` has its commits.
const MAX_SPANS: usize = 5;

const PRESENT: &str = "every object of every span that the record lists is there";
const NO_ALARM: &str = "no transfer takes expiry for damage";
const HELD: &str = "a transfer misses nothing while its hold and its owner's epoch last";

#[derive(Clone, Copy, Debug)]
pub struct History {
    pub spans: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    DeleteBeforeTheSwap,
    DeleteAfterALostSwap,
    DeleteWhatTheNextBaseShares,
    DeleteWhatARestoreNamedAgain,
    RestoreASpanThatHasSinceExpired,
    ExpireDespiteAHold,
    HoldWhatASwapInFlightExpires,
    MissingObjectIsDamage,
}

/// The first number is that of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Claim(usize),
    /// With the layers that no merge has dropped.
    BeginSpan(usize, Set),
    Expire(usize),
    Restore(usize),
    Land(usize),
    Hear(usize, Written),
    Delete,
    /// With the number of the span.
    Hold(usize, usize),
    Lapse(usize),
    Read,
    ReadRecord,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    epoch: usize,
    oldest: usize,
    newest: usize,
    bases: [Set; MAX_SPANS],
    /// The spans that a restore began.
    restored: Set,
}

impl Record {
    fn objects_of(&self, span: usize) -> Set {
        self.bases[span] | Set::of(MAX_SPANS + span)
    }

    /// With one more span, whose base is a new layer on top of `layers`.
    fn with_span(mut self, layers: Set) -> Self {
        self.newest += 1;
        self.bases[self.newest] = layers | Set::of(self.newest);
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Owner {
    /// The record as it last wrote it.
    record: Record,
    /// The swap in flight, and what may be deleted if that wins.
    swap: Option<(Swap<Record>, Set)>,
    /// The span that a transfer has asked it to keep. This is only in its memory.
    hold: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Transfer {
    span: usize,
    base: Set,
    progress: Progress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Progress {
    Reading,
    HasReadAll,
    HasMissed,
    ToldExpired,
    ToldDamaged,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    stored: Set,
    /// What some garbage collector will delete now or at any later time.
    doomed: Set,
    owners: [Option<Owner>; NODES],
    transfer: Option<Transfer>,
}

impl Default for State {
    fn default() -> Self {
        let mut bases = [Set::EMPTY; MAX_SPANS];
        bases[0] = Set::of(0);
        let record = Record { epoch: 0, oldest: 0, newest: 0, bases, restored: Set::EMPTY };
        let stored = record.objects_of(0);
        Self { record, stored, doomed: Set::EMPTY, owners: [None; NODES], transfer: None }
    }
}

impl State {
    fn transfer_is(&self, progress: Progress) -> bool {
        self.transfer.is_some_and(|transfer| transfer.progress == progress)
    }
}

impl History {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The objects of the oldest span that no later one needs. A layer that a merge has dropped comes
    /// back only by a restore, so the bases of all other spans need not be read.
    fn garbage_of_oldest(&self, record: &Record) -> Set {
        let mut heirs = Set::EMPTY;
        if !self.has(Flaw::DeleteWhatTheNextBaseShares) {
            heirs |= Set::of(record.oldest + 1);
        }
        if !self.has(Flaw::DeleteWhatARestoreNamedAgain) {
            heirs |= record.restored - Set::below(record.oldest + 1);
        }
        heirs.iter().fold(record.objects_of(record.oldest), |left, span| left - record.bases[span])
    }

    /// The swaps that an owner may send when it has none in flight.
    fn send(&self, now: &State, next: &mut Next<'_, Self>, node: usize, owner: Owner) {
        let record = owner.record;
        let mut send = |step, to, garbage| {
            next.step(step, |s| {
                s.owners[node] =
                    Some(Owner { swap: Some((Swap::new(record, to), garbage)), ..owner });
                if self.has(Flaw::DeleteBeforeTheSwap) {
                    s.doomed |= garbage;
                }
            });
        };
        if record.oldest < record.newest
            && (owner.hold != Some(record.oldest) || self.has(Flaw::ExpireDespiteAHold))
        {
            let mut to = Record { oldest: record.oldest + 1, ..record };
            to.bases[record.oldest] = Set::EMPTY;
            send(Step::Expire(node), to, self.garbage_of_oldest(&record));
        }
        if record.newest + 1 == self.spans {
            return;
        }
        for kept in record.bases[record.newest].subsets() {
            send(Step::BeginSpan(node, kept), record.with_span(kept), Set::EMPTY);
        }
        if let Some(Transfer { span, base, progress: Progress::HasReadAll }) = now.transfer
            && span <= record.newest
            && (span >= record.oldest || self.has(Flaw::RestoreASpanThatHasSinceExpired))
        {
            let restored = record.restored | Set::of(record.newest + 1);
            send(Step::Restore(node), Record { restored, ..record.with_span(base) }, Set::EMPTY);
        }
    }

    /// What may become of an owner's swap in flight.
    fn settle(&self, now: &State, next: &mut Next<'_, Self>, node: usize, owner: Owner) {
        let Some((swap, garbage)) = owner.swap else { return self.send(now, next, node, owner) };
        if swap.can_land_on(now.record) {
            next.step(Step::Land(node), |s| {
                let mut swap = swap;
                swap.land_on(&mut s.record);
                if swap.to.newest > swap.from.newest {
                    s.stored |= Set::of(swap.to.newest) | Set::of(MAX_SPANS + swap.to.newest);
                }
                s.owners[node] = Some(Owner { swap: Some((swap, garbage)), ..owner });
            });
        }
        for written in swap.outcomes(now.record) {
            next.step(Step::Hear(node, written), |s| {
                let has_won = written == Written::Won;
                s.owners[node] = has_won.then_some(Owner { record: swap.to, swap: None, ..owner });
                if has_won || self.has(Flaw::DeleteAfterALostSwap) {
                    s.doomed |= garbage;
                }
            });
        }
    }

    fn hold(&self, now: &State, next: &mut Next<'_, Self>, node: usize, owner: Owner) {
        if now.transfer.is_some() {
            return next
                .step(Step::Lapse(node), |s| s.owners[node] = Some(Owner { hold: None, ..owner }));
        }
        let sent = owner.swap.filter(|_| !self.has(Flaw::HoldWhatASwapInFlightExpires));
        let oldest = sent.map_or(owner.record.oldest, |(swap, _)| swap.to.oldest);
        for span in oldest..=owner.record.newest {
            next.step(Step::Hold(node, span), |s| {
                let base = owner.record.bases[span];
                s.transfer = Some(Transfer { span, base, progress: Progress::Reading });
                s.owners[node] = Some(Owner { hold: Some(span), ..owner });
            });
        }
    }

    /// Nothing comes back once it is deleted, so the last read of a span stands for them all.
    fn read(&self, now: &State, next: &mut Next<'_, Self>, transfer: Transfer) {
        let is_all_there = now.stored.includes(transfer.base | Set::of(MAX_SPANS + transfer.span));
        let has_expired =
            transfer.span < now.record.oldest && !self.has(Flaw::MissingObjectIsDamage);
        let (step, progress) = match transfer.progress {
            Progress::Reading if is_all_there => (Step::Read, Progress::HasReadAll),
            Progress::Reading => (Step::Read, Progress::HasMissed),
            Progress::HasMissed if has_expired => (Step::ReadRecord, Progress::ToldExpired),
            Progress::HasMissed => (Step::ReadRecord, Progress::ToldDamaged),
            _ => return,
        };
        next.step(step, |s| s.transfer = Some(Transfer { progress, ..transfer }));
    }
}

impl Protocol for History {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        let claimant = now.record.epoch;
        if claimant < NODES {
            next.step(Step::Claim(claimant), |s| {
                s.record.epoch += 1;
                s.owners[claimant] = Some(Owner { record: s.record, swap: None, hold: None });
            });
        }
        for (node, owner) in now.owners.iter().enumerate() {
            let Some(owner) = *owner else { continue };
            self.settle(now, next, node, owner);
            self.hold(now, next, node, owner);
        }
        if let Some(transfer) = now.transfer {
            self.read(now, next, transfer);
        }
        next.step(Step::Delete, |s| s.stored = s.stored - s.doomed);
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<History>>;
        vec![
            P::always(PRESENT, |_, s| {
                (s.record.oldest..=s.record.newest)
                    .all(|span| s.stored.includes(s.record.objects_of(span)))
            }),
            P::always(NO_ALARM, |_, s| !s.transfer_is(Progress::ToldDamaged)),
            P::always(HELD, |_, s| {
                let holds =
                    |owner: &Owner| owner.hold.is_some() && owner.record.epoch == s.record.epoch;
                !s.transfer_is(Progress::HasMissed) || !s.owners.iter().flatten().any(holds)
            }),
            P::sometimes("a transfer is told that its span has expired", |_, s| {
                s.transfer_is(Progress::ToldExpired)
            }),
            P::sometimes("a restored layer outlives the span that it came from", |_, s| {
                s.record.restored.contains(s.record.newest)
                    && s.transfer.is_some_and(|transfer| transfer.span + 1 < s.record.oldest)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    const SIZE: History = History { spans: 4, flaw: None };

    #[test]
    fn expiry_takes_nothing_from_a_listed_span_or_from_a_held_transfer() {
        assert_holds(SIZE, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for (flaw, promise) in [
            (Flaw::DeleteBeforeTheSwap, PRESENT),
            (Flaw::DeleteAfterALostSwap, PRESENT),
            (Flaw::DeleteWhatTheNextBaseShares, PRESENT),
            (Flaw::DeleteWhatARestoreNamedAgain, PRESENT),
            (Flaw::RestoreASpanThatHasSinceExpired, PRESENT),
            (Flaw::ExpireDespiteAHold, HELD),
            (Flaw::HoldWhatASwapInFlightExpires, HELD),
            (Flaw::MissingObjectIsDamage, NO_ALARM),
        ] {
            assert_breaks(History { flaw: Some(flaw), ..SIZE }, promise);
        }
    }
}

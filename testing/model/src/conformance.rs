//! The real [`Log`], with its real window, beside the [`Owner`] that stands for it in the other models.
//!
//! A `Log` can be neither copied nor hashed, so a state is the events so far, and they are played
//! anew each time. Every sequence of a given length is tried.

use std::sync::LazyLock;
use std::time::Duration;

use roost_format::bundle::Segment;
use roost_format::{LogRecord, Ring, Slot};
use roost_protocol::Instant;
use roost_protocol::log::{self, Log, WINDOW};
use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::log::owner::Owner;
use crate::log::scan::{number_of, record};
use crate::set::Set;

const COMMITS: usize = 3;
const GAP: Duration = Duration::from_millis(100);
/// No event but a stall takes many slots, and two stalls need a landing between them.
const SLOTS: usize = 5 * WINDOW as usize;

/// So small that one stall and a landing come to its end.
const RING: Ring = Ring::of(WINDOW as u16 + 4);

const CONFORMS: &str = "the real log does only what the model's owner may";

#[derive(Clone, Copy, Debug)]
pub struct Conformance {
    pub events: usize,
    pub flaw: Option<Flaw>,
}

/// Flaws of the stand-in, since the real log is not ours to break here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NarrowerWindow,
    DurablePastAGap,
    SmallerRing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Append,
    AppendLarge,
    /// One gap passes, and the log sends all that it wants to.
    Beat,
    /// Nothing lands until the log has sent a slot again, or has long been at the end of its ring.
    Stall,
    Publish,
    Land(Write),
    Fail(Write),
}

/// Which of the writes under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Write {
    Oldest,
    SecondOldest,
    Newest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    events: Vec<Event>,
    seen: Seen,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seen {
    difference: bool,
    carried: bool,
    held_up: bool,
    resent: bool,
}

struct Pair {
    real: Log<()>,
    model: Owner<SLOTS>,
    flaw: Option<Flaw>,
    now: Instant,
    watermark: Slot,
    appended: usize,
    durable: Set,
    first_sent: Vec<Instant>,
    under_way: Vec<Slot>,
    seen: Seen,
}

/// Each commit, small and too large to be carried.
static RECORDS: LazyLock<[[LogRecord; 2]; COMMITS]> = LazyLock::new(|| {
    let states = std::iter::successors(Some(1u64), |state| {
        Some(state.wrapping_mul(6364136223846793005).wrapping_add(1))
    });
    let noise: Vec<u8> = states.map(|state| (state >> 56) as u8).take(1100 << 10).collect();
    std::array::from_fn(|number| [record(number, Vec::new()), record(number, noise.clone())])
});

impl Pair {
    fn new(flaw: Option<Flaw>) -> Self {
        let now = Instant::default();
        Self {
            real: Log::new(RING, now),
            model: Owner::default(),
            flaw,
            now,
            watermark: Slot(0),
            appended: 0,
            durable: Set::EMPTY,
            first_sent: Vec::new(),
            under_way: Vec::new(),
            seen: Seen::default(),
        }
    }

    /// `None` if the event cannot happen now.
    fn play(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Append | Event::AppendLarge => {
                let record = &RECORDS.get(self.appended)?[usize::from(event == Event::AppendLarge)];
                self.real.append(record.clone(), ());
                self.appended += 1;
            }
            Event::Beat => _ = self.pass(GAP),
            // A log that never came to its window's end would run out of the model's slots.
            Event::Stall => _ = (0..2 * WINDOW).any(|_| self.pass(Duration::from_secs(1))),
            Event::Publish => {
                self.watermark =
                    Some(self.real.landed_to()).filter(|&watermark| watermark > self.watermark)?;
                self.real.handle_published(self.watermark, self.now);
            }
            Event::Land(write) => {
                let slot = self.finish(write)?;
                let durable = self.real.handle_landed(slot, self.now);
                self.durable |= durable.iter().map(|(record, ())| number_of(record)).collect();
                self.model.handle_landed(slot.0 as usize);
            }
            Event::Fail(write) => {
                let slot = self.finish(write)?;
                self.real.handle_failed(slot);
            }
        }
        self.compare();
        Some(())
    }

    fn finish(&mut self, write: Write) -> Option<Slot> {
        let count = self.under_way.len();
        let index = match write {
            Write::Oldest => (count > 0).then_some(0),
            Write::SecondOldest => (count > 1).then_some(1),
            Write::Newest => (count > 2).then(|| count - 1),
        };
        Some(self.under_way.remove(index?))
    }

    /// Returns whether a slot was sent again.
    fn pass(&mut self, time: Duration) -> bool {
        self.now = self.now + time;
        let mut resent = false;
        while let log::Step::Send(Segment { slot, records, .. }) = self.real.poll(self.now, GAP) {
            let commits: Set = records.iter().map(number_of).collect();
            let is_allowed = match self.model.segments().get(slot.0 as usize) {
                Some(&before) => {
                    resent = true;
                    commits == before
                }
                None => self.send(slot, commits),
            };
            self.seen.difference |= !is_allowed;
            self.under_way.push(slot);
        }
        self.seen.resent |= resent;
        resent
    }

    /// Returns whether the model's owner could have sent this.
    fn send(&mut self, slot: Slot, commits: Set) -> bool {
        let window = WINDOW as usize - usize::from(self.flaw == Some(Flaw::NarrowerWindow));
        let end = RING.end(self.watermark).0 - u64::from(self.flaw == Some(Flaw::SmallerRing));
        let is_allowed = slot.0 as usize == self.model.next_slot()
            && slot.0 < end
            && self.model.is_within(window)
            && (commits & self.model.landed).is_empty();
        self.seen.carried |= self.model.segments().iter().any(|&sent| !(sent & commits).is_empty());
        self.model.send(commits);
        self.first_sent.push(self.now);
        is_allowed
    }

    fn compare(&mut self) {
        let (real, model) = (&self.real, &self.model);
        let durable =
            if self.flaw == Some(Flaw::DurablePastAGap) { model.landed } else { model.durable() };
        let read_lease = model.landed_to().checked_sub(1).map(|newest| self.first_sent[newest]);
        self.seen.difference |= (self.durable, real.landed_to(), real.read_lease())
            != (durable, Slot(model.landed_to() as u64), read_lease);
        self.seen.held_up |= model.landed != model.durable();
    }
}

impl Protocol for Conformance {
    type State = State;
    type Step = Event;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        if now.events.len() == self.events {
            return;
        }
        let writes = [Write::Oldest, Write::SecondOldest, Write::Newest];
        let events = [Event::Append, Event::AppendLarge, Event::Beat, Event::Stall, Event::Publish]
            .into_iter();
        for event in events.chain(writes.map(Event::Land)).chain(writes.map(Event::Fail)) {
            let mut pair = Pair::new(self.flaw);
            if now.events.iter().chain([&event]).try_for_each(|&e| pair.play(e)).is_some() {
                next.step(event, |s| {
                    s.events.push(event);
                    s.seen = pair.seen;
                });
            }
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Conformance>>;
        vec![
            P::always(CONFORMS, |_, s| !s.seen.difference),
            P::sometimes("a commit is carried", |_, s| s.seen.carried),
            P::sometimes("a commit lands before an earlier one", |_, s| s.seen.held_up),
            P::sometimes("a slot is sent again at the window's end", |_, s| s.seen.resent),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{assert_breaks, assert_holds};

    const SIZE: Conformance = Conformance { events: 6, flaw: None };

    #[test]
    fn the_real_log_does_only_what_the_models_owner_may() {
        assert_holds(SIZE, &[]);
    }

    // This and the crate's other ignored tests gain larger searches, of up to 34,702,352 states.
    // Off because they take 7 to 177 s each. Turn them on with `--ignored` after changing the
    // protocol, as `scripts/test models` does. See journal/model.md.
    #[test]
    #[ignore = "slow"]
    fn the_real_log_conforms_in_longer_runs() {
        assert_holds(Conformance { events: 7, ..SIZE }, &[]);
    }

    #[test]
    fn every_flaw_is_caught() {
        for flaw in [Flaw::NarrowerWindow, Flaw::DurablePastAGap, Flaw::SmallerRing] {
            assert_breaks(Conformance { flaw: Some(flaw), ..SIZE }, CONFORMS);
        }
    }
}

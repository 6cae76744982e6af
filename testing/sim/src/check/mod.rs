//! The checkers. [`Audit`] shows them every change to the bucket and every reply, as it happens.

mod catalogue;
mod durability;
mod fencing;
mod garbage;
pub(crate) mod history;
mod index;
mod ledger;
mod lives;
mod moments;
pub(crate) mod orders;
mod rules;
mod wills;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::Mutex;
use roost_format::bundle::{Displaced, Label};
use roost_format::{
    DatabaseName, DatabaseRecord, Epoch, RecordHead, TermId, Timestamp, TxId, keys,
};
use roost_layout as layout;

use self::durability::Durability;
use self::fencing::Fencing;
use self::ledger::{Change, Ledger};
use self::lives::Lives;
pub use self::moments::Moment;
use crate::Sim;
use crate::clients::State;
use crate::record::Logs;
use crate::world::{CLOCK_SKEWED, CLOCK_STOPPED, Machine, WALL_CLOCK_S, clock_stopped_on};

/// The error is the evidence.
type Finding = Result<(), String>;

pub(crate) fn require(holds: bool, evidence: impl FnOnce() -> String) -> Finding {
    if holds { Ok(()) } else { Err(evidence()) }
}

#[derive(Clone)]
pub struct Audit {
    sim: Sim,
    books: Arc<Mutex<Books>>,
}

#[derive(Default)]
struct Books {
    is_stopped: bool,
    ledger: Ledger,
    durability: Durability,
    lives: Lives,
    fencing: Fencing,
    awaited: Vec<(Moment, oneshot::Sender<Machine>)>,
}

impl Audit {
    pub(crate) fn new(sim: &Sim) -> Self {
        Self { sim: sim.clone(), books: Arc::default() }
    }

    /// The sender of the next write of this kind, after it has landed and before it is answered.
    pub fn next(&self, moment: Moment) -> impl Future<Output = Machine> + use<> {
        let (tell, told) = oneshot::channel();
        self.books.lock().awaited.push((moment, tell));
        async { told.await.expect("the audit lasts as long as the run") }
    }

    pub fn record(&self, name: &DatabaseName) -> Option<DatabaseRecord> {
        self.books.lock().ledger.databases.get(name).cloned()
    }

    /// Whether the catalogue has had the epoch of the database's record.
    pub fn is_vouched_for(&self, name: &DatabaseName) -> bool {
        let Ledger { vouched, databases, .. } = &self.books.lock().ledger;
        vouched.get(name).is_some_and(|entry| entry.epoch == databases[name].epoch)
    }

    /// The last transaction of each database that has changed in format 5.
    pub fn changed(&self) -> Vec<(DatabaseName, TxId)> {
        index::changed(&self.books.lock().ledger).collect()
    }

    /// The machine of the term that the database's record names.
    pub fn owner(&self, name: &DatabaseName) -> Option<Machine> {
        let term = self.record(name)?.owner?;
        Some(Machine::at(&self.books.lock().ledger.terms[&term].member.address))
    }

    pub(crate) fn garbage_is_collected(&self, alive: &[TermId]) -> Finding {
        garbage::is_collected(&self.books.lock().ledger, alive)
    }

    pub fn history_is_gone(&self) -> Finding {
        garbage::history_is_gone(&self.books.lock().ledger)
    }

    pub(crate) fn every_pin_is_used(&self) -> Finding {
        garbage::every_pin_is_used(&self.books.lock().ledger)
    }

    pub(crate) fn stop(&self) {
        self.books.lock().is_stopped = true;
    }

    pub(crate) fn handle_write(&self, from: Machine, key: &str, bytes: &Bytes) {
        // Only a term whose record has been tampered with is fenced without it.
        let is_of_a_fence = || {
            keys::is_set_aside(key)
                || layout::selects(layout::LOG, key) && Displaced::by(bytes).is_ok()
        };
        // Only a record that has been tampered with gets an announcement in front of it, or its withdrawal.
        let is_in_front = || {
            keys::name_of(key).is_some()
                && (bytes.starts_with(&[0])
                    || RecordHead::of(bytes).is_some_and(|it| it.announces_deletion()))
        };
        match Change::of_write(key, bytes) {
            Err(_) if (is_of_a_fence() || is_in_front()) && self.books.lock().is_stopped => {}
            Ok(change) => self.handle(from, key, change, bytes),
            Err(damage) => self.sim.uphold("objects decode", Err(format!("{key}: {damage}"))),
        }
    }

    pub(crate) fn handle_preload(&self, key: &str, bytes: &Bytes) {
        let change = Change::of_write(key, bytes).expect("what is preloaded is intact");
        self.books.lock().ledger.apply(change, bytes, self.sim.now());
    }

    pub(crate) fn handle_delete(&self, from: Machine, key: &str) {
        self.handle(from, key, Change::Deletion(key), &Bytes::new());
    }

    /// A peek has found this in its cell, as it hoped to. That never stands in for a read lease, unless
    /// the sender's clock has stood still, so that it could not see the lease's end.
    pub(crate) fn handle_peek(&self, from: Machine, found: &Bytes) {
        if let Ok(Label::Segment(term, _)) = Label::of(found)
            && self.sim.times_reached(&clock_stopped_on(from)) > 0
        {
            self.books.lock().fencing.note_peek(term, self.sim.now());
        }
    }

    pub(crate) fn handle_reply(
        &self,
        name: &DatabaseName,
        state: State,
        epoch: Epoch,
        asked: Duration,
        lease: Duration,
    ) {
        let Books { is_stopped: false, ledger, durability, fencing, .. } = &mut *self.books.lock()
        else {
            return;
        };
        let finding = durability.is_durable(ledger, name, state);
        self.sim.uphold("the bucket holds all that a reply shows", finding);
        // A reply that names no epoch may have had no owner.
        if epoch > Epoch(0) {
            let finding = fencing.could_answer(ledger, (name.clone(), epoch), asked, lease);
            self.sim.uphold("P3: a fenced owner answers nothing", finding);
        }
    }

    pub(crate) fn handle_description(&self, name: &DatabaseName, txid: TxId) {
        let durable = self.books.lock().ledger.recoverable(name);
        let finding = require(txid <= durable, || format!("{name}: {txid} with {durable} durable"));
        self.sim.uphold("the bucket holds all that a description shows", finding);
    }

    fn handle(&self, from: Machine, key: &str, change: Change<'_>, bytes: &Bytes) {
        let (sim, books) = (&self.sim, &mut *self.books.lock());
        for moment in moments::of(&books.ledger, &change) {
            sim.reach(&format!("step: {moment:?}"));
            if !matches!(moment, Moment::SealPlaced | Moment::CellReused | Moment::CellReusedBySeal)
            {
                sim.log(Logs::Requests, format_args!("{moment:?} by {from:?}: {key}"));
            }
            for (_, tell) in books.awaited.extract_if(.., |(awaited, _)| *awaited == moment) {
                let _ = tell.send(from);
            }
        }
        let mut may_pass_on = matches!(&change, Change::Term(new) if new.will.heirs.is_some());
        if let Change::Database(new) = &change {
            may_pass_on = books.ledger.bequeathed.contains_key(&new.name);
            let finding = wills::before_a_swap(&mut books.ledger, new, from);
            sim.uphold(
                "only its heir has an inherited epoch",
                finding.or_else(|it| require(books.is_stopped, || it)),
            );
        }
        if books.is_stopped {
            return books.ledger.apply(change, bytes, sim.now());
        }
        for (rule, check) in rules::RULES.into_iter().chain(catalogue::RULES).chain(index::RULES) {
            sim.uphold(rule, check(&books.ledger, &change));
        }
        if let Change::Cutoff(last) = &change {
            let is_due = last.due.since_1970() <= Duration::from_secs_f64(WALL_CLOCK_S) + sim.now();
            sim.uphold(
                "no archive expires before it is due",
                require(is_due, || format!("{last:?}")),
            );
        }
        if let Change::DoubtedTimes = change {
            let wrong_clocks = sim.times_reached(CLOCK_STOPPED) + sim.times_reached(CLOCK_SKEWED);
            let in_run = |it: Timestamp| it.since(Duration::from_secs_f64(WALL_CLOCK_S).into());
            let times = keys::doubted_times_of(key).map(|it| in_run(it.from)..in_run(it.to));
            let was_silent = times.is_some_and(|times| books.fencing.has_a_silence_at(times));
            sim.uphold(
                "while every clock is right, no time is doubted but a log's silence",
                require(wrong_clocks > 0 || was_silent, || key.into()),
            );
        }
        let finding = books.lives.note(&books.ledger, &change);
        sim.uphold("a life's keys cover all of its data, and go with a replacement", finding);
        let finding = books.durability.note(&books.ledger, &books.lives, key, &change, bytes);
        sim.uphold("a commit comes after what it points to, and is under its epoch's key", finding);
        books.fencing.note(&books.ledger, &change, sim.now());
        let may_lose = matches!(change, Change::Database(_) | Change::Term(_))
            || matches!(change, Change::Deletion(key) if layout::selects(layout::OVERFLOW, key));
        books.ledger.index.note(&change);
        books.ledger.apply(change, bytes, sim.now());
        for claim in if may_pass_on { wills::new_claims(&mut books.ledger) } else { Vec::new() } {
            let claim = Change::Database(claim);
            sim.uphold("an heir has its testator's keys", books.lives.note(&books.ledger, &claim));
            books.fencing.note(&books.ledger, &claim, sim.now());
            books.ledger.apply(claim, bytes, sim.now());
        }
        if may_lose {
            sim.uphold("the index or a log has every change", index::misses_nothing(&books.ledger));
            sim.uphold("what is durable stays so", books.durability.nothing_is_lost(&books.ledger));
        }
    }
}

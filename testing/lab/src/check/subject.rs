//! One database's history, with what several rules need worked out once.

use std::fmt::Write;

use crate::history::{
    DatabaseHistory, FailedAttempt, Failure, LedgerEntry, Op, Outcome, ReadBack, Request,
    RequestNo, Seen, Time,
};

/// How many of a request's failed attempts a description lists.
const DESCRIBED_ATTEMPTS: usize = 12;

pub struct Subject<'a> {
    pub history: &'a DatabaseHistory,
    /// Empty if it could not be read back.
    pub ledger: &'a [LedgerEntry],
    /// By request.
    earliest: Vec<Time>,
}

impl<'a> Subject<'a> {
    pub fn new(history: &'a DatabaseHistory) -> Self {
        let mut earliest = vec![Time::NEVER; history.requests.len()];
        for attempt in history.failed_attempts.iter().filter(|attempt| attempt.commits) {
            let time = &mut earliest[attempt.request as usize];
            if attempt.failure.may_have_run() {
                *time = attempt.sent.min(*time);
            }
            // The earlier attempts named the same transaction, so they were lost with it. An
            // earlier attempt at a batch is a transaction of its own, and may yet run.
            let interactive = history.requests[attempt.request as usize].op == Op::Interactive;
            if interactive && attempt.failure == Failure::TransactionLost {
                *time = Time::NEVER;
            }
        }
        for (time, request) in earliest.iter_mut().zip(&history.requests) {
            match request.outcome {
                Outcome::Answered { sent, .. } => *time = sent.min(*time),
                Outcome::Invalid => *time = request.due,
                Outcome::Unanswered => {}
            }
        }
        let ledger = match &history.read_back {
            ReadBack::Found(state) => &state.ledger[..],
            _ => &[],
        };
        Self { history, ledger, earliest }
    }

    /// When the first attempt was sent that may have given the request its effect or its answer.
    /// [`Time::NEVER`] if none can have.
    pub fn earliest(&self, number: RequestNo) -> Time {
        self.earliest[number as usize]
    }

    pub fn requests(&self) -> impl Iterator<Item = (RequestNo, &'a Request)> + use<'a> {
        (0..).zip(&self.history.requests)
    }

    pub fn answered(&self) -> impl Iterator<Item = (RequestNo, &'a Request, Seen)> + use<'a> {
        self.requests().filter_map(|(number, request)| Some((number, request, request.seen()?)))
    }

    /// Each answered request, with the epoch and the owner that its reply showed.
    pub fn sightings(&self) -> impl Iterator<Item = (RequestNo, &'a Request, u32, usize)> {
        self.requests().filter_map(|(number, request)| {
            let Outcome::Answered { seen, owner, .. } = request.outcome else { return None };
            Some((number, request, seen.epoch, owner.into()))
        })
    }

    /// The write that a ledger's entry names, if there was one.
    pub fn write(&self, entry: LedgerEntry) -> Option<&'a Request> {
        self.history.requests.get(entry.request as usize).filter(|request| request.op.is_write())
    }

    pub fn failed_attempts(&self, number: RequestNo) -> impl Iterator<Item = &'a FailedAttempt> {
        self.history.failed_attempts.iter().filter(move |attempt| attempt.request == number)
    }

    /// All that is known of a request, for whoever must find the cause.
    pub fn describe(&self, number: RequestNo) -> String {
        let Request { op, role, due, done, outcome, .. } = self.history.requests[number as usize];
        let mut text = format!("request {number} [{role:?} {op:?}, due {due}");
        let mut attempts = self.failed_attempts(number);
        for attempt in attempts.by_ref().take(DESCRIBED_ATTEMPTS) {
            let FailedAttempt { node, failure, sent, ended, .. } = attempt;
            let _ = write!(text, "; node {node} {sent}..{ended} {failure:?}");
        }
        if let more @ 1.. = attempts.count() {
            let _ = write!(text, "; {more} more attempts");
        }
        let _ = match outcome {
            Outcome::Answered { node, sent, seen: Seen { counter, epoch, .. }, owner } => write!(
                text,
                "; node {node} {sent}..{done} saw counter {counter}, epoch {epoch} of node {owner}]"
            ),
            other => write!(text, "; {other:?} at {done}]"),
        };
        text
    }
}

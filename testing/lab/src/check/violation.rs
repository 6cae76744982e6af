//! The ways in which a promise can break.

use std::fmt;

use roost_format::DatabaseName;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// An acknowledged write is not where its reply said, or not there at all.
    LostWrite,
    /// The fresh fleet could not show the database.
    Unreadable,
    /// `PRAGMA integrity_check` found fault with it.
    Corrupt,
    /// An SQL error, a status outside the three outcomes, or a damaged body.
    InvalidReply,
    /// A request missed a write that some client had seen before it was sent.
    Stale,
    /// A read showed state that is no part of the final history.
    VanishedState,
    /// A read's rows are not what the writes before it made.
    WrongRows,
    /// Another write came between an interactive transaction's read and its write.
    NotIsolated,
    AppliedTwice,
    /// The database holds a write that nobody sent to it.
    UnsentWrite,
    /// A write appeared although every attempt at it was refused as not executed.
    RefusedWrite,
    /// An epoch turned up after a higher one.
    EpochWentBack,
    /// Two replies named different owners for one epoch.
    TwoOwners,
    /// A write that was sent after its owner was cut off or frozen bears that owner's epoch.
    FencedWrite,
    /// The final rows are not what the ledger's writes, each whole, would make.
    Torn,
    /// A request was still refused 20 s after the fault.
    SlowFailover,
}

impl Rule {
    pub fn promise(self) -> &'static str {
        use Rule::*;
        match self {
            LostWrite | Unreadable | Corrupt => "P1",
            InvalidReply | Stale | VanishedState | WrongRows | NotIsolated | AppliedTwice
            | UnsentWrite => "P2",
            EpochWentBack | TwoOwners | FencedWrite => "P3",
            RefusedWrite | Torn => "P4",
            SlowFailover => "P5",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub rule: Rule,
    pub database: DatabaseName,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rule, database, detail } = self;
        write!(f, "{} {rule:?} in {database}: {detail}", rule.promise())
    }
}

/// One database's breaches. One fault often causes thousands, so only the first of each rule is described.
pub struct Findings {
    database: DatabaseName,
    breaches: Vec<(Violation, u64)>,
}

impl Findings {
    pub fn new(database: DatabaseName) -> Self {
        Self { database, breaches: Vec::new() }
    }

    pub fn add(&mut self, rule: Rule, detail: impl FnOnce() -> String) {
        if let Some((_, count)) = self.breaches.iter_mut().find(|(first, _)| first.rule == rule) {
            *count += 1;
        } else {
            let first = Violation { rule, database: self.database.clone(), detail: detail() };
            self.breaches.push((first, 1));
        }
    }

    /// The first breach of each rule, and how many there were.
    pub fn into_breaches(self) -> Vec<(Violation, u64)> {
        self.breaches
    }
}

//! What to refuse after SQL has crashed a node.
//!
//! [`Crashes`] is the evidence, and [`Holds`] is what follows from it. The only input is a report
//! from a thread that crashed inside SQLite, so a node that is killed or loses power blames nobody.
//!
//! | crashed | held |
//! |---|---|
//! | a statement, or a file being imported | that text or file, for that sender, on every database |
//! | a second one of the same sender | all of the sender's SQL and imports |
//! | the same history, for a second sender | that history, for everyone (for readers, if both were) |
//! | opening a database | all SQL on that database |
//! | a statement, through a view or a trigger | all of the sender's SQL, on that database alone |
//! | a third statement or database of one sender | all of the sender's SQL and imports |
//! | closing a connection | its one stream's request, as for a statement; nothing if it had several |
//!
//! A crash in closing also isolates the senders that had used the connection. Each of their streams
//! then gets a new one, so their next crash has one suspect. The connections that they have used
//! already may be waiting to crash other nodes, and are never closed.
//!
//! A statement therefore ends one node, or two if it crashes only a later close. A sender ends two
//! with statements, and at most four in any way: one close, and three statements or databases.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use roost_format::{
    Activity, Crash, CrashId, CrashState, DatabaseName, Evidence, Fingerprint, Sender, SenderSet,
    SqlPrint,
};

/// Beyond this the oldest are forgotten, lifted ones first.
pub const MAX_CRASHES: usize = 256;
/// One token may serve a whole application, which one bad statement should not stop.
const STATEMENTS_TO_HOLD_A_SENDER: usize = 2;
/// Whoever opens a database need not have made it, so databases weigh less than statements.
const CULPRITS_TO_HOLD_A_SENDER: usize = 3;

/// The crashes that a node knows of. Copies converge in whatever order they are merged (it is a
/// state-based CRDT), so news may come from the bucket, a peer or a disk, late or twice, and the
/// absence of a crash from one copy lifts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Crashes(Vec<Crash>);

impl Crashes {
    /// Those that are not lifted come first, and then the newest.
    pub fn all(&self) -> &[Crash] {
        &self.0
    }

    pub fn unlifted(&self) -> impl DoubleEndedIterator<Item = &Crash> {
        self.0.iter().filter(|crash| crash.state != CrashState::Lifted)
    }

    /// Returns the crashes that are new or have moved on.
    pub fn merge(&mut self, news: impl IntoIterator<Item = Crash>) -> Vec<Crash> {
        let mut known: BTreeMap<_, _> = self.0.drain(..).map(|crash| (crash.id, crash)).collect();
        let mut changed = BTreeSet::new();
        for crash in news {
            if known.get(&crash.id).is_none_or(|known| known.state < crash.state) {
                changed.insert(crash.id);
                known.insert(crash.id, crash);
            }
        }
        self.0.extend(known.into_values());
        self.0.sort_by_key(|crash| (crash.state == CrashState::Lifted, Reverse(crash.at_ms)));
        self.0.truncate(MAX_CRASHES);
        self.0.iter().filter(|crash| changed.contains(&crash.id)).cloned().collect()
    }

    /// The news that the chosen crashes are lifted.
    pub fn lifting(&self, is_chosen: impl Fn(&Crash) -> bool) -> Vec<Crash> {
        let chosen = self.unlifted().filter(|crash| is_chosen(crash));
        chosen.map(|crash| Crash { state: CrashState::Lifted, ..crash.clone() }).collect()
    }

    /// The news that a database has been deleted or replaced, if it was held.
    pub fn replacing(&self, name: &DatabaseName) -> Vec<Crash> {
        let held = self.0.iter().filter(|crash| held_database(crash) == Some(name));
        held.map(|crash| Crash { state: CrashState::DatabaseGone, ..crash.clone() }).collect()
    }
}

fn held_database(crash: &Crash) -> Option<&DatabaseName> {
    let is_held = crash.state == CrashState::Standing
        && matches!(crash.evidence.activity, Activity::Opening | Activity::Indirect(_));
    is_held.then_some(&crash.evidence.database)
}

/// The text that its sender may not repeat, if that is to blame, and the history that others may share.
fn fingerprints(activity: Activity) -> Option<(Option<Fingerprint>, Fingerprint)> {
    match activity {
        Activity::Statement(sql) | Activity::Request(sql) | Activity::Closing(_, Some(sql)) => {
            Some((Some(sql.text), sql.history))
        }
        Activity::Indirect(sql) => Some((None, sql.history)),
        Activity::Import(file) => Some((Some(file), file)),
        Activity::Opening | Activity::Closing(_, None) => None,
    }
}

/// How much a hold refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// One statement, request or file, of one sender.
    Statement,
    /// One history, of any sender.
    Everyone,
    Sender,
    Database,
    /// One sender, on one database.
    Pair,
}

impl Scope {
    pub const ALL: [Self; 5] =
        [Self::Statement, Self::Everyone, Self::Sender, Self::Database, Self::Pair];

    /// One word, for metrics and listings.
    pub fn label(self) -> &'static str {
        match self {
            Self::Statement => "statement",
            Self::Everyone => "everyone",
            Self::Sender => "sender",
            Self::Database => "database",
            Self::Pair => "pair",
        }
    }
}

/// Why something is refused. It reads as the message for the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    pub scope: Scope,
    /// The latest that led to it.
    pub crash: CrashId,
}

impl Hold {
    pub const CODE: &str = "QUARANTINED";
}

impl std::fmt::Display for Hold {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let why = match self.scope {
            Scope::Statement => "This SQL or file crashed a node when you last sent it",
            Scope::Everyone => "This SQL or file has crashed nodes for several clients",
            Scope::Sender => {
                "Requests from this token or address have crashed several nodes, so all its SQL is held"
            }
            Scope::Database => {
                "Opening this database crashed a node. It can still be exported, deleted or replaced"
            }
            Scope::Pair => {
                "Your SQL crashed a node through a view or a trigger of this database, so all your \
                SQL on it is held. It can still be exported, deleted or replaced"
            }
        };
        write!(
            f,
            "{why}. The request was not executed, and any transaction that it was in is rolled back. \
            An operator can end this with `roost quarantine lift {}`.",
            self.crash
        )
    }
}

/// What is refused.
#[derive(Debug, Default)]
pub struct Holds {
    statements: BTreeMap<(Sender, Fingerprint), CrashId>,
    /// With whether writers are refused too.
    histories: BTreeMap<Fingerprint, (CrashId, bool)>,
    senders: BTreeMap<Sender, CrashId>,
    databases: BTreeMap<DatabaseName, CrashId>,
    pairs: BTreeMap<(Sender, DatabaseName), CrashId>,
    isolated: SenderSet,
}

impl Holds {
    pub fn of(crashes: &Crashes) -> Self {
        let mut holds = Self::default();
        // Sets, because copies of one request that were running on several nodes are one offence.
        let mut culprits = BTreeMap::<Sender, (BTreeSet<_>, BTreeSet<_>)>::new();
        let mut histories = BTreeMap::new();
        for crash in crashes.unlifted().rev() {
            let &Evidence { sender, read_only, ref database, activity } = &crash.evidence;
            if let Activity::Closing(senders, _) = activity {
                holds.isolated = holds.isolated.union(senders);
            }
            let (texts, databases) = culprits.entry(sender).or_default();
            if let Some((text, history)) = fingerprints(activity) {
                texts.extend(text);
                holds.statements.extend(text.map(|text| ((sender, text), crash.id)));
                // Readers alone must never get anything held against a writer.
                match histories.entry(history) {
                    Entry::Vacant(first) => drop(first.insert((sender, !read_only))),
                    Entry::Occupied(mut seen) => {
                        let (first, has_writer) = seen.get_mut();
                        *has_writer |= !read_only;
                        if *first != sender {
                            holds.histories.insert(history, (crash.id, *has_writer));
                        }
                    }
                }
            }
            if let Activity::Opening | Activity::Indirect(_) = activity {
                // A name that has been given new contents is another database.
                databases.insert((database, held_database(crash).is_none().then_some(crash.id)));
            }
            match held_database(crash).cloned() {
                Some(name) if activity == Activity::Opening => {
                    holds.databases.insert(name, crash.id)
                }
                Some(name) => holds.pairs.insert((sender, name), crash.id),
                None => None,
            };
            if texts.len() >= STATEMENTS_TO_HOLD_A_SENDER
                || texts.len() + databases.len() >= CULPRITS_TO_HOLD_A_SENDER
            {
                holds.senders.insert(sender, crash.id);
            }
        }
        holds
    }

    /// Fails if what `intended` describes may not be begun.
    pub fn check(&self, intended: &Evidence) -> Result<(), Hold> {
        let refuse = |scope, crash: Option<&CrashId>| match crash {
            Some(&crash) => Err(Hold { scope, crash }),
            None => Ok(()),
        };
        // An import replaces the database without opening it.
        if !matches!(intended.activity, Activity::Import(_)) {
            self.check_database(&intended.database)?;
            refuse(Scope::Pair, self.pairs.get(&(intended.sender, intended.database.clone())))?;
        }
        refuse(Scope::Sender, self.senders.get(&intended.sender))?;
        let Some((text, history)) = fingerprints(intended.activity) else { return Ok(()) };
        refuse(Scope::Statement, text.and_then(|it| self.statements.get(&(intended.sender, it))))?;
        let shared = self.histories.get(&history);
        let shared = shared.filter(|(_, holds_writers)| *holds_writers || intended.read_only);
        refuse(Scope::Everyone, shared.map(|(crash, _)| crash))
    }

    pub fn check_database(&self, name: &DatabaseName) -> Result<(), Hold> {
        self.databases
            .get(name)
            .map_or(Ok(()), |&crash| Err(Hold { scope: Scope::Database, crash }))
    }

    /// Whether each of the sender's streams must have a connection that no other has used or will.
    pub fn isolates(&self, sender: Sender) -> bool {
        self.isolated.overlaps(SenderSet::of(sender))
    }

    /// Whether a connection should be abandoned, because closing it may well crash the node. Its
    /// memory is lost until the process ends. That is bounded, as no more such connections arise: an
    /// isolated sender shares none, and what is held does not run.
    pub fn forbids_closing(&self, closing: &Evidence, was_shareable: bool) -> bool {
        let Activity::Closing(senders, request) = closing.activity else { return false };
        let is_held = |sql: SqlPrint| {
            self.senders.contains_key(&closing.sender)
                || self.statements.contains_key(&(closing.sender, sql.text))
        };
        self.isolated.overlaps(senders) && (was_shareable || request.is_some_and(is_held))
    }

    pub fn count(&self, scope: Scope) -> usize {
        match scope {
            Scope::Statement => self.statements.len(),
            Scope::Everyone => self.histories.len(),
            Scope::Sender => self.senders.len(),
            Scope::Database => self.databases.len(),
            Scope::Pair => self.pairs.len(),
        }
    }

    /// The holds that a crash has a part in.
    pub fn scopes_of(&self, crash: &Crash) -> Vec<Scope> {
        let Evidence { sender, activity, .. } = crash.evidence;
        let prints = fingerprints(activity);
        let applies = |scope: &Scope| match scope {
            Scope::Statement => prints.is_some_and(|(text, _)| text.is_some()),
            Scope::Everyone => prints.is_some_and(|(_, it)| self.histories.contains_key(&it)),
            Scope::Sender => {
                !matches!(activity, Activity::Closing(_, None))
                    && self.senders.contains_key(&sender)
            }
            Scope::Database => held_database(crash).is_some() && activity == Activity::Opening,
            Scope::Pair => held_database(crash).is_some() && activity != Activity::Opening,
        };
        Scope::ALL.into_iter().filter(applies).collect()
    }
}

#[cfg(test)]
mod tests;

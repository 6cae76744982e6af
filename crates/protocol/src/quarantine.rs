//! What to refuse after SQL has crashed a node.
//!
//! [`Crashes`] is the evidence, and [`Holds`] is what follows from it. The only input is a report
//! from a thread that crashed inside SQLite, so a node that is killed or loses power blames nobody.
//!
//! | crashed | held |
//! |---|---|
//! | a statement that uses no table, or a file being imported | that text or file, for that sender, on every database |
//! | a second one of the same sender | all of the sender's SQL and imports |
//! | any other statement, or a commit | that text, for that sender, on that database; after a second database, on all |
//! | a statement, through a view or a trigger | all of the sender's SQL, on that database alone; once that is replaced, only that text; after a second database, that text on all |
//! | the same history, for a second sender | that history, for their group (for its readers, if both were) |
//! | the same history, for a third group | that history, for everyone (for readers, if all were) |
//! | opening a database | all SQL on that database |
//! | anything, for a sender's third time, or a tenant's fourth | all of its SQL and imports |
//! | one database, once less than that | all of its SQL, on that database alone |
//! | closing a connection | nothing if it had several streams; or its one stream's request, as for a commit, but on all at once if it may have crashed such a close before |
//!
//! **Traps.** Whoever may write a database can hide a crash in its schema or its rows, for a visitor
//! to run into. So a crash that may depend on a database is held there first, and no one database
//! can cause enough of them to get anything held on another.
//!
//! A crash in closing also isolates the senders that had used the connection, and their tenants. Each
//! of their streams then gets a new one, so their next crash has one suspect. The connections that they
//! have used already may be waiting to crash other nodes, and are never closed.
//!
//! One sender's statement therefore ends at most two nodes. A sender ends at most four in any way: one
//! close, and three others. A tenant ends one by a close, four by its writers and four by its readers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use roost_format::{
    Activity, Crash, CrashId, CrashState, DatabaseName, Evidence, Fingerprint, Sender, SenderSet,
    Tenant,
};

/// As many as there may be rules. Beyond this the oldest are forgotten, lifted ones first.
pub const MAX_CRASHES: usize = 10_000;
/// Of those that no database has a part in. One token may serve a whole application, which one bad
/// statement should not stop.
const OWN_CRASHES_TO_HOLD_A_SENDER: usize = 2;
const CRASHES_TO_HOLD_A_SENDER: usize = 3;
/// So that one agent cannot stop all the others.
const CRASHES_TO_HOLD_A_TENANT: usize = CRASHES_TO_HOLD_A_SENDER + 1;
/// An application may have a tenant for each customer, and its one bad request must not end a node for each.
const GROUPS_TO_HOLD_A_HISTORY_FOR_ALL: usize = 3;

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

/// The text that its sender may not repeat, and the history that others may share.
fn fingerprints(activity: Activity) -> Option<(Fingerprint, Fingerprint)> {
    match activity {
        Activity::Statement(sql)
        | Activity::OnTables(sql)
        | Activity::Request(sql)
        | Activity::Indirect(sql)
        | Activity::Closing(_, Some(sql)) => Some((sql.text, sql.history)),
        Activity::Import(file) => Some((file, file)),
        Activity::Opening | Activity::Closing(_, None) => None,
    }
}

/// Where a hold applies: on one database, or with `None` on all.
type Place = Option<DatabaseName>;

/// The database, if something in it may have caused the crash.
fn place_of(evidence: &Evidence) -> Place {
    match evidence.activity {
        Activity::Statement(_) | Activity::Import(_) => None,
        Activity::OnTables(_)
        | Activity::Closing(..)
        | Activity::Request(_)
        | Activity::Indirect(_)
        | Activity::Opening => Some(evidence.database.clone()),
    }
}

/// Whom crashes are counted against.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Sender(Sender),
    /// Its readers are counted apart, because they must never get anything held against a writer.
    Tenant {
        name: Tenant,
        read_only: bool,
    },
}

impl Party {
    fn all_of(
        &Evidence { sender, ref tenant, read_only, .. }: &Evidence,
    ) -> impl Iterator<Item = Self> {
        let tenant = tenant.clone().map(|name| Self::Tenant { name, read_only });
        [Self::Sender(sender)].into_iter().chain(tenant)
    }

    fn crashes_to_hold(&self) -> usize {
        match self {
            Self::Sender(_) => CRASHES_TO_HOLD_A_SENDER,
            Self::Tenant { .. } => CRASHES_TO_HOLD_A_TENANT,
        }
    }

    fn scope(&self, place: &Place) -> Scope {
        match (self, place) {
            (_, Some(_)) => Scope::Pair,
            (Self::Sender(_), None) => Scope::Sender,
            (Self::Tenant { .. }, None) => Scope::Tenant,
        }
    }
}

/// The senders for whom a history is held once it has crashed for enough of them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Tenant(Tenant),
    /// The tokens that name one database and no other tenant. They may be millions, all of one
    /// application, whose one bad statement would otherwise end a node for each.
    LoneDatabases,
    /// Admins, and all the clients of a fleet without keys.
    Operators,
    /// All of those together.
    All,
}

impl Group {
    fn of(evidence: &Evidence) -> Self {
        match &evidence.tenant {
            Some(tenant) if *tenant.as_name() == evidence.database => Self::LoneDatabases,
            Some(tenant) => Self::Tenant(tenant.clone()),
            None => Self::Operators,
        }
    }

    fn is_held_after(&self, crashes: &[&Evidence]) -> bool {
        if *self == Self::All {
            let groups = BTreeSet::from_iter(crashes.iter().map(|it| Self::of(it)));
            // A tenant is in two groups if it has a database of its own name.
            let tenants = BTreeSet::from_iter(crashes.iter().map(|it| &it.tenant));
            return groups.len().min(tenants.len()) >= GROUPS_TO_HOLD_A_HISTORY_FOR_ALL;
        }
        crashes.iter().any(|it| it.sender != crashes[0].sender)
    }
}

/// How much a hold refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// One statement, request or file, of one sender.
    Statement,
    /// One history, of any sender of a tenant, of all that name none, or of the whole fleet.
    Everyone,
    Sender,
    /// All of its readers, or all of its writers.
    Tenant,
    Database,
    /// One sender or tenant, on one database.
    Pair,
}

impl Scope {
    pub const ALL: [Self; 6] =
        [Self::Statement, Self::Everyone, Self::Sender, Self::Tenant, Self::Database, Self::Pair];

    /// One word, for metrics and listings.
    pub fn label(self) -> &'static str {
        match self {
            Self::Statement => "statement",
            Self::Everyone => "everyone",
            Self::Sender => "sender",
            Self::Tenant => "tenant",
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
            Scope::Tenant => {
                "Several tokens of this tenant have crashed nodes, so all its SQL is held"
            }
            Scope::Database => {
                "Opening this database crashed a node. It can still be exported, deleted or replaced"
            }
            Scope::Pair => {
                "SQL has crashed a node through a view or a trigger of this database, or several \
                through its tables, so all your SQL on it is held. It can still be exported, deleted or replaced"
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
    statements: BTreeMap<(Sender, Fingerprint, Place), CrashId>,
    /// With whether writers are refused too.
    histories: BTreeMap<(Group, Fingerprint, Place), (CrashId, bool)>,
    parties: BTreeMap<(Party, Place), CrashId>,
    databases: BTreeMap<DatabaseName, CrashId>,
    isolated: SenderSet,
}

/// Works out the holds from the crashes, oldest first.
#[derive(Default)]
struct Tally<'a> {
    holds: Holds,
    /// Where each text and each history of each sender crashed first.
    firsts: BTreeMap<(Sender, Fingerprint), Place>,
    histories: BTreeMap<(Group, Fingerprint), Vec<&'a Evidence>>,
    totals: BTreeMap<Party, usize>,
    by_place: BTreeMap<(Party, Place), usize>,
    /// The senders of connections whose close crashed with no one suspect.
    unexplained: SenderSet,
}

impl<'a> Tally<'a> {
    fn add(&mut self, crash: &'a Crash) {
        let Crash { id, ref evidence, .. } = *crash;
        // Copies of one request that were already running on several nodes are one offence.
        if has_a_suspect(evidence) && self.holds.check(evidence).is_ok() {
            Party::all_of(evidence).for_each(|party| self.count(party, place_of(evidence), id));
        }
        if let Activity::Closing(senders, suspect) = evidence.activity {
            self.holds.isolated = self.holds.isolated.union(senders);
            if suspect.is_none() {
                self.unexplained = self.unexplained.union(senders);
            }
        }
        if let Some((text, history)) = fingerprints(evidence.activity) {
            self.hold_text(text, history, crash);
            self.hold_history(history, evidence, id);
        }
        match held_database(crash).cloned() {
            Some(name) if evidence.activity == Activity::Opening => {
                self.holds.databases.insert(name, id)
            }
            Some(name) => {
                self.holds.parties.insert((Party::Sender(evidence.sender), Some(name)), id)
            }
            None => None,
        };
    }

    fn count(&mut self, party: Party, place: Place, id: CrashId) {
        let total = self.totals.entry(party.clone()).or_default();
        let here = self.by_place.entry((party.clone(), place.clone())).or_default();
        (*total, *here) = (*total + 1, *here + 1);
        if *total >= party.crashes_to_hold() {
            self.holds.parties.insert((party.clone(), None), id);
        }
        let enough_here = match (&party, &place) {
            // Replacing the database does not end this hold, or its owner could lay the trap again.
            (_, Some(_)) => party.crashes_to_hold() - 1,
            (Party::Sender(_), None) => OWN_CRASHES_TO_HOLD_A_SENDER,
            (Party::Tenant { .. }, None) => CRASHES_TO_HOLD_A_TENANT,
        };
        if *here >= enough_here {
            self.holds.parties.insert((party, place), id);
        }
    }

    fn hold_text(&mut self, text: Fingerprint, history: Fingerprint, crash: &Crash) {
        let Crash { id, ref evidence, .. } = *crash;
        let may_be_its_second = matches!(evidence.activity, Activity::Closing(..))
            && self.unexplained.overlaps(evidence.senders());
        let mut place = place_of(evidence).filter(|_| !may_be_its_second);
        // A crash names a statement's text or its whole request's, but the history is the same for both.
        for print in [text, history] {
            let first = self.firsts.entry((evidence.sender, print)).or_insert(place.clone());
            place = place.filter(|name| first.as_ref() == Some(name));
        }
        // After a view or a trigger the pair is held there instead, until the database is replaced.
        if place.is_none() || held_database(crash).is_none() {
            self.holds.statements.insert((evidence.sender, text, place), id);
        }
    }

    fn hold_history(&mut self, history: Fingerprint, evidence: &'a Evidence, id: CrashId) {
        for group in [Group::of(evidence), Group::All] {
            let seen = self.histories.entry((group.clone(), history)).or_default();
            seen.push(evidence);
            if group.is_held_after(seen) {
                let is_the_only = |name: &DatabaseName| seen.iter().all(|it| it.database == *name);
                let place = place_of(evidence).filter(is_the_only);
                // Readers alone must never get anything held against a writer.
                let has_writer = seen.iter().any(|it| !it.read_only);
                self.holds.histories.insert((group, history, place), (id, has_writer));
            }
        }
    }
}

fn has_a_suspect(evidence: &Evidence) -> bool {
    !matches!(evidence.activity, Activity::Closing(_, None))
}

impl Holds {
    pub fn of(crashes: &Crashes) -> Self {
        let mut tally = Tally::default();
        crashes.unlifted().rev().for_each(|crash| tally.add(crash));
        tally.holds
    }

    /// Fails if what `intended` describes may not be begun.
    pub fn check(&self, intended: &Evidence) -> Result<(), Hold> {
        self.against(intended).first().map_or(Ok(()), |&hold| Err(hold))
    }

    /// The broadest come first.
    fn against(&self, intended: &Evidence) -> Vec<Hold> {
        let mut found = Vec::new();
        let mut add = |scope, crash: Option<&CrashId>| {
            found.extend(crash.map(|&crash| Hold { scope, crash }));
        };
        // An import replaces the database without opening it.
        let opens = !matches!(intended.activity, Activity::Import(_));
        add(Scope::Database, self.databases.get(&intended.database).filter(|_| opens));
        let places = || [None].into_iter().chain(opens.then(|| Some(intended.database.clone())));
        for place in places() {
            for party in Party::all_of(intended) {
                add(party.scope(&place), self.parties.get(&(party, place.clone())));
            }
        }
        let Some((text, history)) = fingerprints(intended.activity) else { return found };
        for place in places() {
            add(Scope::Statement, self.statements.get(&(intended.sender, text, place.clone())));
            for group in [Group::of(intended), Group::All] {
                let shared = self.histories.get(&(group, history, place.clone()));
                let shared =
                    shared.filter(|(_, holds_writers)| *holds_writers || intended.read_only);
                add(Scope::Everyone, shared.map(|(crash, _)| crash));
            }
        }
        found
    }

    pub fn check_database(&self, name: &DatabaseName) -> Result<(), Hold> {
        self.databases
            .get(name)
            .map_or(Ok(()), |&crash| Err(Hold { scope: Scope::Database, crash }))
    }

    /// Whether each of the sender's streams must have a connection that no other has used or will.
    pub fn isolates(&self, intended: &Evidence) -> bool {
        self.isolated.overlaps(intended.senders())
    }

    /// Whether a connection should be abandoned, because closing it may well crash the node. Its
    /// memory is lost until the process ends. That is bounded, as no more such connections arise: an
    /// isolated sender shares none, and what is held does not run.
    pub fn forbids_closing(&self, closing: &Evidence, was_shareable: bool) -> bool {
        let Activity::Closing(senders, request) = closing.activity else { return false };
        self.isolated.overlaps(senders)
            && (was_shareable || request.is_some() && self.check(closing).is_err())
    }

    pub fn count(&self, scope: Scope) -> usize {
        match scope {
            Scope::Statement => self.statements.len(),
            Scope::Everyone => self.histories.len(),
            Scope::Database => self.databases.len(),
            Scope::Sender | Scope::Tenant | Scope::Pair => {
                self.parties.keys().filter(|(party, place)| party.scope(place) == scope).count()
            }
        }
    }

    /// The holds that would refuse a repeat of this crash.
    pub fn scopes_of(&self, crash: &Crash) -> Vec<Scope> {
        let holds = self.against(&crash.evidence);
        let applies = |scope: &Scope| holds.iter().any(|hold| hold.scope == *scope);
        Scope::ALL
            .into_iter()
            .filter(|scope| has_a_suspect(&crash.evidence) && applies(scope))
            .collect()
    }
}

#[cfg(test)]
mod tests;

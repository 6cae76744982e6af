//! Whose SQL a crash would be put down to, and refusing SQL that one has been put down to.
//!
//! SQL is known by a hash of its text, so a retry is the same whatever its arguments, idempotency
//! key, baton or database. A crash in a statement is that statement's. A crash in a `COMMIT`, in a
//! `ROLLBACK` or after the last statement comes of what went before, and holding `COMMIT` would stop
//! all the sender's transactions. So it is put down to the stream's latest request that ran anything
//! else, taken as a whole.
//!
//! The hashes are seeded by the fleet's secret and never shown to a client, so nobody can write SQL
//! that passes for another's.

use std::collections::{BTreeMap, BTreeSet};

use roost_format::{Account, Activity, Evidence, Fingerprint, SenderSet, SqlPrint};
use roost_hrana::{Sql, StreamRequest};
use roost_protocol::quarantine::{Hold, Holds};

use crate::caller::Caller;
use crate::common::Hasher;
use crate::error::{BadRequest, ExecuteError};
use crate::fiber;

/// A pipeline's requests, and the SQL that its baton has stored.
type Texts<'a> = (&'a [StreamRequest], &'a BTreeMap<i32, String>);

/// A request, as quarantine sees it.
pub struct Suspect<'a> {
    caller: Caller,
    account: &'a Account,
    texts: Texts<'a>,
    hasher: Hasher,
    /// Of all its texts.
    print: Fingerprint,
}

impl<'a> Suspect<'a> {
    pub fn new(caller: Caller, account: &'a Account, texts: Texts<'a>, hasher: Hasher) -> Self {
        let mut print = Fingerprint::default();
        for_each_text(texts, |text| print = hasher.chain(print, text.as_bytes()));
        Self { caller, account, texts, hasher, print }
    }

    /// For the time before it has a connection, and so a history.
    pub fn evidence(&self) -> Evidence {
        self.evidence_of(Activity::Request(self.without_history(self.print)))
    }

    /// The database's name stands in for the history, so that no other database's is matched.
    fn without_history(&self, text: Fingerprint) -> SqlPrint {
        SqlPrint {
            text,
            history: self.hasher.chain(text, self.account.database.as_str().as_bytes()),
        }
    }

    fn evidence_of(&self, activity: Activity) -> Evidence {
        self.caller.evidence(self.account, activity)
    }

    /// Refuses the whole request, before any of it runs, if any of it is held.
    pub fn check(&self, holds: &Holds) -> Result<(), Hold> {
        let mut intended = self.evidence();
        let mut verdict = holds.check(&intended);
        for_each_text(self.texts, |text| {
            intended.activity = Activity::Statement(self.without_history(self.hasher.of(text)));
            verdict = verdict.and_then(|()| holds.check(&intended));
        });
        verdict
    }
}

/// Every text that the request could run. One that it stores is taken as run, and one that its baton
/// has stored is visited once.
fn for_each_text((requests, stored): Texts<'_>, mut visit: impl FnMut(&str)) {
    let mut visited = BTreeSet::new();
    for part in requests {
        let mut visit_sql = |sql: &Sql| match sql {
            Sql::Text(text) => visit(text),
            Sql::Stored(id) => match stored.get(id) {
                Some(text) if visited.insert(*id) => visit(text),
                _ => {}
            },
        };
        match part {
            StreamRequest::Execute(statement) => visit_sql(&statement.sql),
            StreamRequest::Batch(batch) => {
                batch.steps.iter().for_each(|step| visit_sql(&step.statement.sql));
            }
            StreamRequest::Sequence(sql) | StreamRequest::Describe(sql) => visit_sql(sql),
            StreamRequest::StoreSql { sql, .. } => visit(sql),
            StreamRequest::CloseSql { .. }
            | StreamRequest::GetAutocommit
            | StreamRequest::Close => {}
        }
    }
}

/// What a connection has been used for.
#[derive(Default)]
pub struct Trail {
    hasher: Hasher,
    /// As it was when the connection was opened. One that changes it is not used by another stream.
    schema: Fingerprint,
    /// Who has it now, or had it last.
    user: Option<Evidence>,
    request: SqlPrint,
    /// The stream's latest request that did more than begin or end a transaction.
    latest_work: Option<SqlPrint>,
    has_served_others: bool,
    /// An isolated sender has had it, so it goes to no other stream.
    is_private: bool,
    senders: SenderSet,
}

impl Trail {
    pub fn new(hasher: Hasher) -> Self {
        Self { hasher, ..Self::default() }
    }

    pub fn add_to_schema(&mut self, text: &[u8]) {
        self.schema = self.hasher.chain(self.schema, text);
    }

    pub fn begin_stream(&mut self) {
        self.has_served_others = self.user.is_some();
        (self.request.history, self.latest_work) = (self.schema, None);
    }

    pub fn begin_request(&mut self, suspect: &Suspect<'_>, may_share: bool) {
        self.is_private |= !may_share;
        let history = self.hasher.chain(self.request.history, &suspect.print.0.to_le_bytes());
        self.request = SqlPrint { text: suspect.print, history };
        let user = self.user.insert(suspect.evidence_of(Activity::Request(self.request)));
        self.senders = self.senders.union(user.senders());
        self.blame_request();
    }

    /// Refuses the request if its history is held, or if it would end work that has been held since.
    pub fn check(&self, suspect: &Suspect<'_>, holds: &Holds) -> Result<(), Hold> {
        let mut prints = self.latest_work.into_iter().chain([self.request]);
        prints.try_for_each(|sql| holds.check(&suspect.evidence_of(Activity::Request(sql))))
    }

    pub fn statement(&self, text: &str) -> Activity {
        Activity::OnTables(SqlPrint { text: self.hasher.of(text), ..self.request })
    }

    /// Once a statement is compiled, and SQLite has said what it is.
    pub fn handle_compiled(&mut self, controls_transaction: bool) {
        if controls_transaction {
            self.blame_request();
        } else {
            self.latest_work = Some(self.request);
        }
    }

    pub fn blame_request(&self) {
        fiber::note_activity(Activity::Request(self.culprit()));
    }

    fn culprit(&self) -> SqlPrint {
        self.latest_work.unwrap_or(self.request)
    }

    pub fn is_shareable(&self) -> bool {
        !self.is_private
    }

    /// Who would answer for a crash as the connection is closed. `None` if it served no request.
    pub fn take_evidence(&mut self) -> Option<Evidence> {
        let request = (self.is_private || !self.has_served_others).then(|| self.culprit());
        let activity = Activity::Closing(self.senders, request);
        self.user.take().map(|user| Evidence { activity, ..user })
    }
}

impl From<Hold> for ExecuteError {
    fn from(hold: Hold) -> Self {
        BadRequest { code: Hold::CODE, message: hold.to_string() }.into()
    }
}

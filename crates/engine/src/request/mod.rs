//! A client's request, parsed, with what the node says about it before it runs.

pub mod baton;
mod gate;
mod unasked_close;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_format::{Age, DatabaseName, GrantId, KeyScope, RequestKey, Step, TermId, TxId};
use roost_hrana::ending::Mark;
use roost_hrana::{Endpoint, Pipeline, Sql, Statement, StreamRequest};
use roost_memory::Holder;
use roost_protocol::leases::Leasing;
use roost_protocol::timers::Now;

use self::baton::{Baton, Hold};
pub use self::gate::{Gate, Owes};
use crate::blame::Suspect;
use crate::caller::Caller;
use crate::common::{BatonKey, Hasher};
use crate::error::{BadRequest, ExecuteError};
use crate::pages::Waiter;

/// The same for all retries of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId {
    pub key: u128,
    pub body_hash: u64,
}

impl RequestId {
    /// A client that sends no key gets a new one with each copy, so only its body can tell a repeat.
    pub fn waiter(self, of: &Request) -> Waiter {
        let key = RequestKey(self.key.to_le_bytes());
        let request = if key.is_made_up() { self.body_hash } else { key.fingerprint() };
        let tenant = of.holder().account().tenant.as_name().spread();
        Waiter { request, tenant, is_brief: of.closes_its_stream(), until: of.waits_until }
    }
}

/// A well-formed request with a genuine baton. It can be executed any number of times.
#[derive(Clone, Debug)]
pub struct Request {
    pub(crate) name: DatabaseName,
    pub(crate) holder: Holder,
    pub(crate) caller: Caller,
    pub(crate) endpoint: Endpoint,
    pub(crate) finite_floats: bool,
    pub(crate) drops_errors: bool,
    pub(crate) baton: Baton,
    mark: Option<Mark>,
    pub(crate) door: Option<TermId>,
    pub(crate) requests: Arc<Vec<StreamRequest>>,
    pub(crate) body_hash: u64,
    scope_mark: u64,
    pub(crate) expects_keys_off: bool,
    pub(crate) expects_a_migration: bool,
    pub(crate) gate: Option<Gate>,
    pub(crate) waits_until: Duration,
    pub(crate) durable: Option<TxId>,
    pub(crate) is_only_copy: bool,
    pub(crate) is_unclaimed: bool,
    pub(crate) is_unhurried: bool,
    pub(crate) body_charge_bytes: usize,
    /// It was only [skimmed](crate::Engine::skim), or has been [refused](Self::refuse).
    pub(crate) refusal: Option<ExecuteError>,
    leasing: Option<Arc<Leasing>>,
    grant: GrantId,
    pub(crate) judged: Now,
    pub(crate) must_commit: bool,
}

impl Request {
    pub(crate) fn new(
        key: &BatonKey,
        holder: &Holder,
        caller: Caller,
        endpoint: Endpoint,
        body: &Bytes,
        pipeline: Pipeline,
    ) -> Result<Self, BadRequest> {
        let name = &holder.account().database;
        let (mark, baton) = match pipeline.baton.as_deref().map(Mark::split) {
            Some((mark, text)) => (mark, key.verify(name, caller, text)?),
            None => (None, Baton::default()),
        };
        unasked_close::check(&pipeline, baton.hold)?;
        // Whoever has the baton of a held stream is its client.
        let (seed, scope_mark) = match baton.hold {
            Hold::Connection { .. } => (0, 0),
            Hold::Nothing | Hold::LostTransaction => {
                (caller.seed(&holder.account().tenant), caller.scope_mark())
            }
        };
        Ok(Self {
            name: name.clone(),
            holder: holder.clone(),
            caller,
            endpoint,
            finite_floats: pipeline.finite_floats,
            drops_errors: pipeline.drops_errors,
            leasing: baton.sequel.fence.clone().map(|fence| Arc::new(Leasing::Under(*fence))),
            grant: GrantId([0; 16]),
            judged: Now::default(),
            must_commit: false,
            baton,
            mark,
            door: None,
            requests: Arc::new(pipeline.requests),
            body_hash: xxhash_rust::xxh3::xxh3_64_with_seed(body, seed ^ endpoint as u64)
                ^ scope_mark,
            scope_mark,
            expects_keys_off: false,
            expects_a_migration: false,
            gate: None,
            waits_until: Duration::ZERO,
            durable: None,
            is_only_copy: false,
            is_unclaimed: false,
            is_unhurried: false,
            body_charge_bytes: 0,
            refusal: None,
        })
    }

    pub(crate) fn suspect(&self, hasher: Hasher) -> Suspect<'_> {
        let texts = (&self.requests[..], &self.baton.stored_sql);
        Suspect::new(self.caller, self.holder.account(), texts, hasher)
    }

    /// The same for all its repeats.
    pub fn body_hash(&self) -> u64 {
        self.body_hash
    }

    /// By which its copies share a stream. A token for the database's name as a prefix has the same hash
    /// as the database's own token, and must not be given the transaction that this has opened.
    pub(crate) fn id(&self, key: u128) -> RequestId {
        let is_namesake = self.caller.key_scope() == Some(KeyScope::Prefix)
            && self.holder.account().tenant.as_str() == self.name.as_str()
            && !self.holds_a_connection();
        RequestId { key, body_hash: self.body_hash.wrapping_add(is_namesake.into()) }
    }

    /// The [mark](Caller::scope_mark) that is in its [hash](Self::body_hash).
    pub fn scope_mark(&self) -> u64 {
        self.scope_mark
    }

    pub fn caller(&self) -> Caller {
        self.caller
    }

    pub fn holder(&self) -> &Holder {
        &self.holder
    }

    /// Says what it is charged for its body, in all its forms.
    pub fn note_body_charge(&mut self, bytes: usize) {
        self.body_charge_bytes = bytes;
    }

    /// Whether it continues a transaction that was open when its baton was issued.
    pub fn in_transaction(&self) -> bool {
        matches!(self.baton.hold, Hold::Connection { in_transaction: true, .. })
    }

    /// Whether its stream held a connection then, for a transaction or for TEMP objects. If the request is dropped
    /// as it runs, those are lost.
    pub fn holds_a_connection(&self) -> bool {
        matches!(self.baton.hold, Hold::Connection { .. })
    }

    /// Says which peer took it from its client, unless the owner did.
    pub fn note_door(&mut self, door: TermId) {
        self.door = Some(door);
    }

    /// Unless it is a repeat of a commit, it finds its transaction lost.
    pub fn abandon_transaction(&mut self) {
        self.mark = Some(Mark::Abandoned);
    }

    /// Whether it ends the transaction that its stream has open, and does not run in it. That stream's latest
    /// baton has this `sequence`.
    ///
    /// A client that has missed a reply has only a used baton to roll back with. Other SQL under a used baton
    /// may be a mistake that its sender can still mend, but libSQL's Rust client never gets the later one.
    pub(crate) fn abandons(&self, sequence: u64) -> bool {
        let lets_go = matches!(self.requests[..], [StreamRequest::Close])
            || self.is_of_rust_client() && self.closes_its_stream();
        self.in_transaction()
            && match self.mark {
                Some(Mark::Abandoned) => true,
                Some(Mark::Ending) if sequence == self.baton.sequence => true,
                _ => lets_go && sequence != self.baton.sequence,
            }
    }

    /// The node that took a pipeline sets `finite_floats` for that client. Of a cursor it is not known.
    pub(crate) fn is_of_rust_client(&self) -> bool {
        self.finite_floats && self.endpoint != Endpoint::Cursor
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Whether it could begin a transaction and leave it open.
    pub fn may_open_transaction(&self) -> bool {
        !self.in_transaction() && !self.closes_its_stream()
    }

    pub(crate) fn closes_its_stream(&self) -> bool {
        matches!(self.requests.last(), Some(StreamRequest::Close))
    }

    /// Whether a statement of it begins with the word CREATE, which is a good sign of a new database.
    ///
    /// There is no database yet whose SQLite could be asked, so this is a guess, fit only for
    /// prefetching. A wrong one costs its sender a round trip, or the bucket one read.
    pub fn looks_like_a_creation(&self) -> bool {
        self.has_a_statement_of("CREATE")
    }

    /// A guess that it opens an interactive transaction. A wrong one must gain its sender no more than
    /// a change of its text would.
    pub fn looks_like_a_begin(&self) -> bool {
        self.may_open_transaction() && self.has_a_statement_of("BEGIN")
    }

    /// Whether all that it runs is `DROP`s, perhaps in a transaction. SQLite runs only the first statement
    /// of such a text, so this errs only towards false.
    pub fn only_drops(&self) -> bool {
        let drops = |statement: &Statement| {
            ["DROP", "BEGIN", "COMMIT", "ROLLBACK"].iter().any(|it| begins_with(&statement.sql, it))
        };
        self.closes_its_stream()
            && self.requests.iter().all(|request| match request {
                StreamRequest::Execute(statement) => drops(statement),
                StreamRequest::Batch(batch) => batch.steps.iter().all(|it| drops(&it.statement)),
                StreamRequest::Sequence(_) => false,
                _ => true,
            })
    }

    fn has_a_statement_of(&self, word: &str) -> bool {
        let does = |sql| begins_with(sql, word);
        self.requests.iter().any(|request| match request {
            StreamRequest::Execute(statement) => does(&statement.sql),
            StreamRequest::Batch(batch) => batch.steps.iter().any(|step| does(&step.statement.sql)),
            StreamRequest::Sequence(sql) => does(sql),
            _ => false,
        })
    }

    /// Another guess, by each statement's first word. Even a SELECT can commit, so it is fit only for
    /// putting off work that is made up for if SQLite says otherwise.
    pub fn looks_like_a_read(&self) -> bool {
        let reads = |statement: &Statement| {
            let is = |word| begins_with(&statement.sql, word);
            ["SELECT", "VALUES", "BEGIN", "ROLLBACK"].into_iter().any(is)
                || is("COMMIT") && !self.in_transaction()
        };
        let changes_no_lease = matches!(self.leasing(), None | Some((Leasing::Under(_), _)));
        changes_no_lease
            && self.requests.iter().all(|request| match request {
                StreamRequest::Execute(statement) => reads(statement),
                StreamRequest::Batch(batch) => {
                    batch.steps.iter().all(|step| reads(&step.statement))
                }
                StreamRequest::Sequence(_) => false,
                StreamRequest::Describe(_)
                | StreamRequest::StoreSql { .. }
                | StreamRequest::CloseSql { .. }
                | StreamRequest::GetAutocommit
                | StreamRequest::Close => true,
            })
    }

    /// Which step of an interactive transaction it takes, and the date on its baton.
    pub fn transaction_step(&self) -> Option<(Step, Age)> {
        let Baton { hold, sequence, issued, .. } = self.baton;
        let Hold::Connection { stream, in_transaction: true, .. } = hold else { return None };
        Some((Step { stream: stream.0, sequence }, issued))
    }

    /// Says that its caller has turned foreign keys off on a stream that then wrote nothing, and so may
    /// take them to be off on this one. A statement then fails if a foreign key's action would change
    /// a row, unless its stream has turned them on.
    pub fn expect_foreign_keys_off(&mut self) {
        self.expects_keys_off = true;
    }

    /// The same, and asks for [news](crate::KeysNews::migrates) if it drops or alters a table.
    pub fn expect_a_migration(&mut self) {
        (self.expects_keys_off, self.expects_a_migration) = (true, true);
    }

    /// Without this, its reply is taken to rest on all of its snapshot.
    pub fn expect_gate(&mut self, gate: Gate) {
        self.gate = Some(gate);
    }

    pub fn asks_for_provisional(&self) -> bool {
        self.gate.is_some_and(|gate| gate.is_provisional)
    }

    /// If it leaves a transaction open, it waits for the writer's turn until the clock shows this.
    pub fn wait_in_line_until(&mut self, until: Duration) {
        self.waits_until = until;
    }

    /// If it only reads, it may pass over the [`Passable`](crate::Passable) commits after `durable`.
    /// No later commit may have been durable when the request arrived.
    pub fn pass_over_commits_after(&mut self, durable: TxId) {
        self.durable = Some(durable);
    }

    /// Says that no other copy of it can apply once this one has been answered. It then has a
    /// [`Write`](crate::Write) only if it changed a page.
    pub fn take_for_the_only_copy(&mut self) {
        self.is_only_copy = true;
    }

    /// Says that its database has no owner. It then fails as if that were closed, as soon as it would
    /// write, or asks for the owner or the epoch.
    pub fn forgo_claim(&mut self) {
        self.is_unclaimed = true;
    }

    /// For the owner's own work on a whole table, which no client could divide. A statement then has an hour.
    pub fn allow_long_statements(&mut self) {
        self.is_unhurried = true;
    }

    /// Adds what the request's head asks about a lease, which is as much a part of it as its body.
    pub fn bear(&mut self, leasing: &Leasing) -> Result<(), BadRequest> {
        let is_its_own =
            |fence| !matches!(leasing, Leasing::Take(..)) && leasing.fence(self.grant) == fence;
        if self.baton.sequel.fence.as_deref().cloned().is_some_and(|fence| !is_its_own(fence)) {
            let message = "this transaction runs under another fence, and can have only one".into();
            return Err(BadRequest { code: "BAD_REQUEST", message });
        }
        // Its snapshot may be from before the last holder's commits.
        if matches!(leasing, Leasing::Take(..)) && self.in_transaction() {
            let message = "take a lease before a transaction, or with its first step".into();
            return Err(BadRequest { code: "BAD_REQUEST", message });
        }
        let bytes = postcard::to_stdvec(leasing).expect("plain data, written to memory");
        self.body_hash ^= xxhash_rust::xxh3::xxh3_64(&bytes);
        self.leasing = Some(Arc::new(leasing.clone()));
        Ok(())
    }

    /// What it [bears](Self::bear), or else the fence that an earlier step of its transaction did. With
    /// that comes the grant that it gets if it takes a lease.
    pub fn leasing(&self) -> Option<(&Leasing, GrantId)> {
        Some((self.leasing.as_deref()?, self.grant))
    }

    /// Timers are handed out by the time that has passed since `now`.
    pub fn set_grant(&mut self, grant: GrantId, now: Now) {
        (self.grant, self.judged) = (grant, now);
    }

    /// It has a [`Write`](crate::Write) even if it only reads.
    pub fn force_commit(&mut self) {
        self.must_commit = true;
    }

    /// Unless it is a repeat, it runs nothing and fails so. Any transaction that it is in is lost.
    pub fn refuse(&mut self, refusal: BadRequest) {
        self.refusal = Some(refusal.into());
    }

    /// A request that takes a lease must read the state that its grant follows. Without the writer's turn,
    /// the last holder could commit between the two. So it is for a timer's row.
    pub fn needs_turn_first(&self) -> bool {
        if let Some((Leasing::HandOut { .. }, _)) = self.leasing() {
            return true;
        }
        matches!(self.leasing(), Some((Leasing::Take(..), _)))
            && self.refusal.is_none()
            && !self.in_transaction()
            && self.requests.iter().any(|request| !matches!(request, StreamRequest::Close))
            && !roost_breaks::broken!(AGrantReadsWithoutTheTurn)
    }

    /// Sets the date that the baton in its reply will bear.
    pub fn date_next_baton(&mut self, now: Age) {
        self.baton.issued = now;
    }
}

fn begins_with(sql: &Sql, word: &str) -> bool {
    let Sql::Text(text) = sql else { return false };
    text.trim_start().get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
}

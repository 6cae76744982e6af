//! What all the databases of a node share.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_format::{Age, DatabaseName, Epoch, Step, TxId};
use roost_hrana::{Endpoint, Pipeline, Sql, Statement, StreamRequest};
use roost_protocol::quarantine::Holds;
use roost_protocol::scheduler::memory::{Holder, OverShare, Use};

use crate::allowance::Allowances;
use crate::blame::Hasher;
use crate::pages::History;
use crate::stream::{Baton, BatonKey, Hold};
use crate::{
    BadRequest, Caller, Database, Environment, ExecuteError, Limits, Offload, PageSource, vfs,
};

/// Cheap to clone.
#[derive(Clone)]
pub struct Engine(pub(crate) Arc<Common>);

pub(crate) struct Common {
    pub env: Arc<dyn Environment>,
    /// The name of the node, which owns every database that is open here.
    pub node: String,
    pub baton_key: BatonKey,
    pub hasher: Hasher,
    /// `None` while nothing is in quarantine.
    pub holds: Mutex<Option<Arc<Holds>>>,
    pub limits: Limits,
    pub allowances: Arc<Allowances>,
}

impl Engine {
    /// Every node of a fleet has the same `baton_key` and `fingerprint_seed`, so that batons and holds work through any of them.
    pub fn new(
        env: Arc<dyn Environment>,
        node: &str,
        baton_key: [u8; 32],
        fingerprint_seed: u64,
        limits: Limits,
    ) -> Self {
        assert!(limits.fit_the_format(), "{limits:?}");
        vfs::initialize();
        Self(Arc::new(Common {
            env,
            node: node.into(),
            baton_key: BatonKey::new(baton_key),
            hasher: Hasher::new(fingerprint_seed),
            holds: Mutex::default(),
            allowances: Allowances::new(),
            limits,
        }))
    }

    /// What to refuse from now on.
    pub fn set_holds(&self, holds: Option<Arc<Holds>>) {
        *self.0.holds.lock() = holds;
    }

    /// As [`Self::parse`], for a body that would hold up a shared thread.
    pub async fn parse_offloaded(
        &self,
        holder: &Holder,
        caller: Caller,
        endpoint: Endpoint,
        body: &Bytes,
        offload: &dyn Offload,
    ) -> Result<Request, ExecuteError> {
        let (engine, own, body) = (self.clone(), holder.clone(), body.clone());
        self.offloaded(holder, offload, move || engine.parse(&own, caller, endpoint, &body)).await
    }

    /// For a body that can never have the memory to be parsed. The request is known as a repeat like any
    /// other. If it is none, executing it ends its stream and fails with the `refusal`.
    pub async fn skim(
        &self,
        holder: &Holder,
        caller: Caller,
        endpoint: Endpoint,
        body: &Bytes,
        refusal: OverShare,
        offload: &dyn Offload,
    ) -> Result<Request, ExecuteError> {
        let (engine, own, body) = (self.clone(), holder.clone(), body.clone());
        let skim = move || engine.request(&own, caller, endpoint, &body, Pipeline::skim(&body));
        Ok(Request { refusal: Some(refusal), ..self.offloaded(holder, offload, skim).await? })
    }

    async fn offloaded(
        &self,
        holder: &Holder,
        offload: &dyn Offload,
        parse: impl FnOnce() -> Result<Request, BadRequest> + Send + 'static,
    ) -> Result<Request, ExecuteError> {
        let allowance = || self.0.allowances.of(holder.account(), &self.0.limits);
        let memory = holder.charge(Use::Requests, 0);
        let parse = move || {
            vfs::offload();
            if vfs::is_cancelled() {
                return Err(ExecuteError::Closed);
            }
            Ok(parse()?)
        };
        vfs::run(&self.0, allowance, offload, memory, parse).await.or(Err(ExecuteError::Busy))?
    }

    /// Needs no database, so a bad request never wakes one. `holder` names the database, and pays
    /// for whatever the request comes to hold when it is executed.
    pub fn parse(
        &self,
        holder: &Holder,
        caller: Caller,
        endpoint: Endpoint,
        body: &Bytes,
    ) -> Result<Request, BadRequest> {
        let pipeline = Pipeline::parse(endpoint, body).map_err(|error| BadRequest {
            code: "BAD_REQUEST",
            message: roost_hrana::abridged(format!("the body is not a Hrana request: {error}")),
        })?;
        self.request(holder, caller, endpoint, body, pipeline)
    }

    fn request(
        &self,
        holder: &Holder,
        caller: Caller,
        endpoint: Endpoint,
        body: &Bytes,
        pipeline: Pipeline,
    ) -> Result<Request, BadRequest> {
        let name = &holder.account().database;
        let baton = match &pipeline.baton {
            Some(text) => self.0.baton_key.verify(name, caller, text)?,
            None => Baton::default(),
        };
        crate::sql::unasked_close::check(&pipeline, baton.hold)?;
        // Whoever has the baton of a held stream is its client.
        let (seed, scope_mark) = match baton.hold {
            Hold::Connection { .. } => (0, 0),
            Hold::Nothing | Hold::LostTransaction => {
                (caller.seed(&holder.account().tenant), caller.scope_mark())
            }
        };
        Ok(Request {
            name: name.clone(),
            holder: holder.clone(),
            caller,
            endpoint,
            finite_floats: pipeline.finite_floats,
            drops_errors: pipeline.drops_errors,
            baton,
            requests: Arc::new(pipeline.requests),
            body_hash: xxhash_rust::xxh3::xxh3_64_with_seed(body, seed ^ endpoint as u64)
                ^ scope_mark,
            scope_mark,
            expects_keys_off: false,
            durable: None,
            is_only_copy: false,
            is_unclaimed: false,
            body_charge_bytes: 0,
            refusal: None,
        })
    }

    /// `base` holds the database's `page_count` pages as of `txid`. None is read yet.
    /// `replaced` is the latest transaction that replaced all its contents.
    pub fn open(
        &self,
        name: DatabaseName,
        epoch: Epoch,
        txid: TxId,
        replaced: TxId,
        page_count: u32,
        base: Arc<dyn PageSource>,
    ) -> Database {
        Database::new(self.0.clone(), name, epoch, replaced, History::new(txid, page_count, base))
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
    pub(crate) requests: Arc<Vec<StreamRequest>>,
    pub(crate) body_hash: u64,
    scope_mark: u64,
    pub(crate) expects_keys_off: bool,
    pub(crate) durable: Option<TxId>,
    pub(crate) is_only_copy: bool,
    pub(crate) is_unclaimed: bool,
    pub(crate) body_charge_bytes: usize,
    /// If it was only [skimmed](Engine::skim).
    pub(crate) refusal: Option<OverShare>,
}

impl Request {
    /// The same for all its repeats.
    pub fn body_hash(&self) -> u64 {
        self.body_hash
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
        self.requests.iter().all(|request| match request {
            StreamRequest::Execute(statement) => reads(statement),
            StreamRequest::Batch(batch) => batch.steps.iter().all(|step| reads(&step.statement)),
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

    /// Sets the date that the baton in its reply will bear.
    pub fn date_next_baton(&mut self, now: Age) {
        self.baton.issued = now;
    }
}

fn begins_with(sql: &Sql, word: &str) -> bool {
    let Sql::Text(text) = sql else { return false };
    text.trim_start().get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
}

//! Copies of one request: finding what the first was told, and making a refusal hold for all of them.
//!
//! A copy can arrive long after its client has had an answer to another, from a frozen node or a
//! stalled link. So every final answer to a request that could have written *binds its key*: it is
//! committed as an idempotency record before it is sent, and a later copy is told the same.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_breaks::broken;
use roost_engine::{Caller, ExecuteError, Executed, Owes, Passable, Request};
use roost_format::{GrantId, IdempotencyRecord, RequestKey, Step, TxId};
use roost_memory::{Holder, Use};
use roost_protocol::idempotency::has_expired;

use super::checkpoint::{checkpoint, room_for};
use super::open::{MaintenanceLock, OpenDatabase};
use super::{Service, Term};
use crate::cluster::messages::{Call, Sql};
use crate::repair::lost_keys;
use crate::replies::{Finder, HeldKey, Identity, KeyUse};
use crate::request::Failure;
use crate::storage::layer::{Layer, has_live_idempotency_records};
use crate::timeline::Then;
use crate::world::{Instant, Runtime};

/// A copy that came in time may be held this long by the node that took it. A date is at most ten minutes
/// off, and a key lasts this much longer.
const DATE_SLACK: Duration = Duration::from_secs(25);

/// A reply that may leave the node once `needs` is durable.
pub(super) struct Ungated {
    pub reply: Bytes,
    pub needs: Option<TxId>,
    /// The last transaction that the request made or saw. `None` if its transaction was lost, or for a repeat whose record is from a
    /// release that kept no txid there, since any stand-in would name another state.
    pub txid: Option<TxId>,
    /// If the request took a lease.
    pub grant: Option<GrantId>,
    pub committed: bool,
    pub owes: Owes,
    /// Reads pass over its commit for as long as this is kept.
    pub passable: Option<Passable>,
}

impl Ungated {
    /// For a request that has committed nothing.
    pub fn of_read(reply: Bytes, needs: Option<TxId>, txid: Option<TxId>) -> Self {
        Self {
            reply,
            needs,
            txid,
            grant: None,
            committed: false,
            owes: Owes::AsARead,
            passable: None,
        }
    }

    /// The same, as the engine has just given it.
    pub fn of_executed(database: &OpenDatabase, request: &Request, executed: Executed) -> Self {
        let Executed { reply, saw, shown, is_lost, owes, .. } = executed;
        let saw = saw.filter(|_| !matches!(owes, Owes::Later) || !request.asks_for_provisional());
        // A reply names no transaction that is not durable when it leaves.
        let newest = saw.unwrap_or_else(|| database.timeline.gate.durable());
        let txid = (!is_lost).then(|| shown.unwrap_or(newest).min(newest));
        Self { owes, ..Self::of_read(reply, saw.filter(|_| !broken!(NoGateOnReads)), txid) }
    }
}

pub(super) enum Recalled {
    Repeat(Ungated),
    First(Arc<FirstCopy>),
}

/// A request that has left no reply yet. Other copies of it wait until this is dropped.
pub(super) struct FirstCopy {
    identity: Identity,
    step: Option<Step>,
    /// Otherwise it looked like a read, and its key was not looked for in the layers that are unread.
    pub may_commit: bool,
    /// Why it must not commit, if the record of an earlier copy may have been lost.
    pub refusal: Option<Failure>,
    held: (HeldKey, Option<HeldKey>),
}

impl FirstCopy {
    pub fn key(&self) -> RequestKey {
        self.identity.key
    }

    /// Whether a repeat is waiting for this copy to end.
    pub fn is_awaited(&self) -> bool {
        self.held.0.is_awaited()
    }

    pub fn record(&self, reply: Bytes) -> IdempotencyRecord {
        self.identity.record(reply).of_step(self.step)
    }

    /// For one that leaves writes in a transaction. Its key gets no record, yet must not [settle](super::settle)
    /// as if nothing had come of it.
    pub async fn note_step(
        &self,
        term: &Term,
        database: &OpenDatabase,
        holder: &Holder,
        deadline: Instant,
    ) {
        let is_clients = !self.key().is_made_up() && self.step.map(Step::key) != Some(self.key());
        if is_clients && database.timeline.note_step(self.key()) {
            let key = RequestKey::made_up(term.tasks.random_bytes());
            let record = IdempotencyRecord::new(key, 0, Bytes::from_static(b"null"));
            // The next step tries again.
            _ = database.bind_key(term, record, (Caller::ANY_WRITER, holder), deadline).await;
        }
    }

    /// Binds the key if `failure` is final. Returns what the client is to be told.
    pub async fn refuse(
        &self,
        term: &Arc<Term>,
        database: &Arc<OpenDatabase>,
        (sql, holder): (&Sql, &Holder),
        failure: Failure,
        deadline: Instant,
    ) -> Failure {
        if failure.is_fenced() {
            // An earlier copy may have committed while the fence held, and have lost its record.
            return self.refusal.clone().unwrap_or(failure);
        }
        let binds = refusal_binds_key(sql);
        // It takes no step: the transaction is lost, and its client still has to roll it back.
        match self.identity.record_of_refusal(&failure).filter(|_| binds) {
            Some(_) if !self.may_commit => read_for_next_copy(term, database, holder).await,
            Some(record) => {
                let bound = database.bind_key(term, record, (sql.caller, holder), deadline).await;
                bound.err().unwrap_or(failure)
            }
            None => failure,
        }
    }
}

/// Only the router can have sent another copy of a keyless request, and it passes on no refusal
/// while one could still commit.
fn refusal_binds_key(sql: &Sql) -> bool {
    sql.key_is_clients && !sql.caller.read_only && !broken!(ARefusalBindsNoKey)
}

/// For a request that needs a commit after all, while a record of its key may lie unread.
pub(super) async fn read_for_next_copy(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    holder: &Holder,
) -> Failure {
    let read = Box::pin(read_old_records(term, database, holder)).await;
    read.err().unwrap_or_else(|| Failure::retry("The request turned out to be a write"))
}

/// Reads the idempotency records that the database's wake had no memory for, if there is some now.
pub(super) async fn read_old_records(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    holder: &Holder,
) -> Result<(), Failure> {
    if database.timeline.unread_layers().is_empty() {
        return Ok(());
    }
    let lock = MaintenanceLock::wait_for(database).await.ok_or(ExecuteError::Closed)?;
    let (image, unread, age) =
        (lock.timeline.image(), lock.timeline.unread_layers(), lock.age(term.tasks.now()));
    let layers = image.record.layers.iter().enumerate();
    let layers = Vec::from_iter(layers.filter(|(_, layer)| unread.contains(&layer.id)));
    let live = layers.iter().filter(|(_, layer)| has_live_idempotency_records(layer, age));
    let bytes = live.map(|(_, layer)| layer.kept_bytes()).sum();
    let _memory = holder.try_charge_again(Use::Writes, bytes)?;
    let mut read = Vec::new();
    for (rank, &layer) in layers {
        match Layer::open(&term.service.storage, &lock.account, layer, age).await {
            Ok((_, blocks)) => read.push((rank, blocks)),
            Err(damaged) => {
                // A successor may have merged it away, unless this term is still unsealed after the read.
                term.writer.confirm_unsealed().await;
                term.service.store.report_damage(&damaged, "its database is being put to sleep");
                term.tasks.spawn(Runtime::Background, release_damaged(term.clone(), lock));
                return Err(ExecuteError::Closed.into());
            }
        }
    }
    let mut charges = database.charges();
    database.timeline.add_unread(read);
    charges.inherit(database.timeline.footprint());
    Ok(())
}

/// Only a wake that meets the damage leads to [salvage](crate::repair), and reads could keep this one going.
async fn release_damaged(term: Arc<Term>, lock: MaintenanceLock) {
    let Some(_room) = room_for(&term, &lock).await else { return };
    lock.close();
    let release = async { checkpoint(&term, &lock, Then::Release).await.is_ok() };
    term.databases.evict(&lock, None, release).await;
}

/// The refusal has a record of its own, since that of the key's first use may be about to expire.
pub(super) async fn bind_reused_key(
    term: &Term,
    database: &OpenDatabase,
    by: (Caller, &Holder),
    reuse: Identity,
    deadline: Instant,
) -> Result<(), Failure> {
    let record = reuse.record_of_refusal(&Failure::key_reused());
    database.bind_key(term, record.expect("it is final"), by, deadline).await.map(drop)
}

/// A client that sets no key may still send a COMMIT twice, and should get the same reply. So its
/// step stands in for one.
pub(super) fn key_of(sql: &Sql, request: &Request) -> RequestKey {
    let stand_in = request.transaction_step().filter(|_| !sql.key_is_clients);
    stand_in.map_or(sql.key, |(step, _)| Step::key(step))
}

fn identity_of(sql: &Sql, request: &Request) -> Identity {
    // No other scope can share a key that was made up. And whoever has the baton of a held stream is
    // its client, so the engine leaves the mark out of such a request.
    let is_held = request.in_transaction() || request.scope_mark() != sql.caller.scope_mark();
    let scope = sql.caller.key_scope().filter(|_| sql.key_is_clients && !is_held);
    Identity { key: key_of(sql, request), hash: request.body_hash() ^ request.scope_mark(), scope }
}

/// Finds the reply to an earlier copy of a request, waiting for one that has not ended. It needs
/// no turn, so retries add nothing to the queue for CPU. `held_bytes` is the memory charged for its body.
pub(super) async fn recall(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    call: &Call,
    sql: &Sql,
    request: &Request,
    held_bytes: usize,
) -> Result<Recalled, Failure> {
    let (step, issued) = request.transaction_step().unzip();
    let looks_like_a_write = !sql.caller.read_only && !request.looks_like_a_read();
    // A step that is newer than the wake has left no record in the layers that the wake found.
    let needs_old_records = looks_like_a_write
        || request.leasing().is_some()
        || issued.is_some_and(|issued| issued <= database.timeline.age_at_wake());
    if needs_old_records && !database.timeline.unread_layers().is_empty() {
        Box::pin(read_old_records(term, database, request.holder())).await?;
    }
    let may_commit = database.timeline.unread_layers().is_empty();
    let key = key_of(sql, request);
    let held = (
        database.keys.hold(&term.tasks, key).await?,
        match step {
            Some(step) => Some(database.keys.hold(&term.tasks, step.stream_key()).await?),
            None => None,
        },
    );
    database.note_request(term.tasks.now());
    let identity = identity_of(sql, request);
    let look_up = |key| database.timeline.look_up(key);
    let finder = Finder { held_bytes, ..finder(term, request.holder()) };
    match finder.key_use(look_up, identity, call.former_key.as_deref()).await? {
        KeyUse::Nothing => {}
        KeyUse::ThisRequest(record) => {
            return Box::pin(repeat(finder, database, record)).await.map(Recalled::Repeat);
        }
        KeyUse::AnotherRequest(_) if key != sql.key => return Err(baton_reused()),
        KeyUse::AnotherRequest(reuse) => {
            if refusal_binds_key(sql) {
                let by = (sql.caller, request.holder());
                Box::pin(bind_reused_key(term, database, by, reuse, call.deadline)).await?;
            }
            return Err(Failure::key_reused());
        }
    }
    // The engine calls a transaction lost if it does not have it. That is true only if no request
    // has committed it, under whatever key, and if the record of one that had would still be here.
    if let Some((step, issued)) = step.zip(issued) {
        let latest =
            finder.read_for(identity, look_up(step.stream_key()), step.stream_key()).await?;
        match latest.filter(|it| it.step.is_some_and(|taken| taken.sequence >= step.sequence)) {
            Some(latest) => {
                let record = match latest.step == Some(step) {
                    true => Some(latest),
                    false => {
                        let places = database.timeline.look_up_all(step.stream_key());
                        Box::pin(finder.read_step(identity, places, step)).await?
                    }
                };
                let record = record.filter(|it| identity.has_left(it)).ok_or_else(baton_reused)?;
                return Box::pin(repeat(finder, database, record)).await.map(Recalled::Repeat);
            }
            None if sql.caller.read_only => {}
            None if has_expired(issued, database.age(term.tasks.now())) => {
                return Err(baton_expired());
            }
            None => {}
        }
    }
    // In line for its first turn, a BEGIN whose reply was lost would be behind those who wait for it.
    if request.may_open_transaction()
        && let Some(executed) = database.engine.answer_again(request, u128::from_le_bytes(key.0))
    {
        return Ok(Recalled::Repeat(Ungated::of_executed(database, request, executed)));
    }
    check_date(term, sql.caller)?;
    // A step commits only in a transaction that this epoch has open, so no copy of it did before.
    let refusal = match step {
        Some(_) => None,
        None => {
            lost_keys::refusal(&term.service.backend, finder, &database.timeline, call, key).await?
        }
    };
    Ok(Recalled::First(Arc::new(FirstCopy { identity, step, may_commit, refusal, held })))
}

/// For a request whose key has no record. The node that took it has checked its date, but may have been
/// frozen since, with its clocks. Two clocks must agree here, so that no one wrong clock stops a request.
pub(super) fn check_date(term: &Term, caller: Caller) -> Result<(), Failure> {
    let Some(last_s) = caller.particulars.not_after_s else { return Ok(()) };
    let now = term.service.backend.clock.at_least().min(term.tasks.wall_clock().into());
    let is_late = now.since_1970().as_secs() > u64::from(last_s.get()) + DATE_SLACK.as_secs();
    if is_late { Err(Failure::too_late()) } else { Ok(()) }
}

/// What a copy is told whose request has left this `record`.
pub(super) async fn repeat(
    finder: Finder<'_>,
    database: &OpenDatabase,
    record: IdempotencyRecord,
) -> Result<Ungated, Failure> {
    if let Some(refusal) = Failure::recorded_in(&record) {
        return Err(refusal);
    }
    if record.reply.is_empty() {
        return Err(Failure::reply_deleted());
    }
    let needs = Some(database.engine.txid());
    // Format 4 has no annex, and keeps that txid in a record of its own.
    let key = record.key.of_older_rows(&record.reply);
    let older = finder.read(database.timeline.look_up(key).map(|found| found.kept), key).await?;
    let txid = older.map(|shown| TxId(shown.request)).or(record.annex().shown.txid(record.txid));
    let grant = record.annex().grant;
    Ok(Ungated { grant, ..Ungated::of_read(record.reply, needs, txid) })
}

/// The latest record that `key` finds, with only such a reply as a key table keeps.
/// `holder` pays for unpacking it.
pub(super) async fn find(
    term: &Term,
    database: &OpenDatabase,
    holder: &Holder,
    key: RequestKey,
) -> Result<Option<IdempotencyRecord>, Failure> {
    finder(term, holder).read(database.timeline.look_up(key).map(|found| found.kept), key).await
}

pub(super) fn finder<'a>(term: &'a Term, holder: &'a Holder) -> Finder<'a> {
    let Service { scheduler, store, .. } = &*term.service;
    Finder { tasks: &term.tasks, scheduler, store, holder, held_bytes: 0 }
}

fn baton_reused() -> Failure {
    let message = "An earlier request ended this transaction, and may have committed it. Look, on a new stream.";
    Failure::bad_request("BATON_REUSED", message)
}

fn baton_expired() -> Failure {
    let message = "This transaction ended too long ago for its outcome to be known, or before its database \
        was damaged. If a COMMIT was sent for it before, that may have committed. Look, on a new stream.";
    Failure::bad_request("BATON_EXPIRED", message)
}

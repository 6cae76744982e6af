//! A request from its connection to its reply, and from there to publication.

use std::fmt;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::{Changes, TxId};
use roost_hrana::{Notice, Place, Reply, Unkept};
use roost_memory::Use;
use roost_protocol::leases::{LeaseTable, Told};

use super::foreign_keys::{ForeignKeys, KeysNews};
use super::owing::judge;
use super::runner::{Runner, check_reply_size};
use super::ticket::{Destination, Ticket};
use super::trace::{Status, Trace};
use crate::error::{BadRequest, Closed, ExecuteError};
use crate::fiber;
use crate::pages::{Passable, Turn};
use crate::request::baton::{Baton, Hold};
use crate::request::{Owes, Request};
use crate::sql::{self, KeysPragma, Settings, Untold};
use crate::state::streams::Answer;
use crate::state::{Kept, State};
use crate::timers::{self, Review, TimerNews};
use crate::vfs::Connection;

/// A writer that meets still more cold pages keeps the turn, so that it ends at last. It is a count and no time,
/// or in a backlog every writer would be too old to give way, and the backlog would never end.
const GIVES_WAY_TIMES: u32 = 8;

#[derive(Debug)]
pub struct Executed {
    /// The whole HTTP body.
    pub reply: Bytes,
    /// The reply is true, errors included, once this transaction is durable. Later ones in its snapshot
    /// changed nothing that it read. `None` if it depends on no data, as with a bare BEGIN.
    pub saw: Option<TxId>,
    /// The transaction whose state the reply shows. It is older than `saw` if the connection has looked
    /// at the database since, for something that is not in the reply. A step that only ends a transaction
    /// has that transaction's snapshot here, though it `saw` nothing.
    pub shown: Option<TxId>,
    /// The reply says `TRANSACTION_LOST`, and shows no state after that.
    pub is_lost: bool,
    pub owes: Owes,
    /// It leaves a transaction open that has written, so a later request decides what comes of it.
    pub leaves_writes: bool,
    /// A statement of it has failed, and it leaves no transaction open.
    pub has_failed: bool,
    /// Present if the request committed, tried to write in a transaction that has ended, or has news
    /// of foreign keys. The reply is true only once this is published.
    pub write: Option<Write>,
    /// What must be remembered for [`Request::expect_foreign_keys_off`].
    pub foreign_keys: Option<KeysNews>,
    /// It must be published with the write.
    pub timers: Option<Box<TimerNews>>,
    /// Its write may rest on this.
    pub leases_told: Option<Box<Told>>,
}

impl From<Answer> for Executed {
    fn from(Answer { reply, saw, shown, is_lost, owes }: Answer) -> Self {
        Self {
            reply,
            saw,
            shown,
            is_lost,
            owes,
            leaves_writes: false,
            has_failed: false,
            write: None,
            foreign_keys: None,
            timers: None,
            leases_told: None,
        }
    }
}

/// All that one request committed, which may be nothing. If not, it holds the writer's turn, so publish
/// it at once. Dropping it discards the commits, and any transaction that the request left open.
pub struct Write(Box<Finished>, Option<Passable>);

impl Write {
    /// The database's size in pages, before and after these commits.
    pub fn page_counts(&self) -> [u32; 2] {
        let before = self.0.ticket.shared.state.lock().history.head().page_count;
        [before, self.0.connection.context().view.committed_page_count().unwrap_or(before)]
    }

    /// Whether every statement that wrote was a DELETE whose triggers, when it was first
    /// compiled, only deleted too. That does not bound what it wrote.
    pub fn only_deletes(&self) -> bool {
        !self.0.connection.context().view.may_have_added
    }

    /// Whether it is there only for the request's news of foreign keys. If that changes nothing, it
    /// may be [skipped](Self::skip).
    pub fn is_only_for_news(&self) -> bool {
        !self.0.writes
    }

    /// Ends the request as a read.
    pub fn skip(self) -> Result<(), ExecuteError> {
        assert!(self.is_only_for_news(), "a write must be published or dropped");
        self.0.settle(|_, _, _| ()).or(Err(ExecuteError::Closed))
    }

    /// Of the pages that it changes.
    pub fn page_bytes(&self) -> usize {
        self.0.connection.context().view.committed_bytes()
    }

    /// Once these commits are published, reads may pass over them until the clock shows `until`, or what
    /// is returned is dropped. `None` if memory is short, since passing only saves time.
    pub fn let_reads_pass(&mut self, until: Duration) -> Option<Passable> {
        let has_room = self.0.ticket.holder.has_plenty();
        self.1 = has_room.then(|| Passable::new(until, self.page_bytes()));
        self.1.clone()
    }

    /// Makes the commits the database's next transaction, and passes the turn on.
    ///
    /// `log` is called under the database's lock: in the order of transaction numbers, never during
    /// a cut, and before any other request can see the commits. It must not call the database.
    pub fn publish(self, log: impl FnOnce(TxId, Changes)) -> Result<TxId, Closed> {
        self.publish_with(None, log)
    }

    /// The same, for a transaction that changes the database's `leases` to these.
    pub fn publish_with(
        self,
        leases: Option<LeaseTable>,
        log: impl FnOnce(TxId, Changes),
    ) -> Result<TxId, Closed> {
        let Self(finished, passable) = self;
        finished.settle(|state, connection, answer| {
            passable.iter().for_each(|passable| state.past.keep(passable, state.history.head()));
            let (changes, undo) = connection.context().view.publish(&mut state.history, leases);
            let txid = state.history.head().txid;
            if connection.context().sandbox.may_have_changed_statistics {
                state.history.statistics_txid = txid;
            }
            // Only if the schema and the statistics are those that the connection was opened with.
            if let Some(passable) = &passable
                && connection.context().is_current(&state.history)
            {
                state.past.list(txid, passable, undo);
            }
            (answer.saw, answer.shown, answer.owes) = (Some(txid), Some(txid), Owes::AsARead);
            log(txid, changes);
            txid
        })
    }
}

impl fmt::Debug for Write {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Write").finish_non_exhaustive()
    }
}

/// A request that has run. Until it is settled its connection stays here, so a connection that has
/// cached unpublished pages is closed with them and never used again.
struct Finished {
    connection: Connection,
    ticket: Ticket,
    destination: Destination,
    answer: Answer,
    /// It committed, or another copy of it could.
    writes: bool,
}

impl Finished {
    fn settle<T>(
        self,
        first: impl FnOnce(&mut State, &Connection, &mut Answer) -> T,
    ) -> Result<T, Closed> {
        let Self { connection, mut ticket, destination, mut answer, .. } = self;
        let shared = ticket.shared.clone();
        let mut state = shared.state.lock();
        if state.closed {
            return Err(Closed);
        }
        let output = first(&mut state, &connection, &mut answer);
        let State { kept: Kept { pool, .. }, history, habits, .. } = &mut *state;
        let outdated = pool.take_outdated(history);
        let turn = connection.context().view.spare_turn(history, habits);
        let unwanted = ticket.settle(&mut state, answer, connection, destination);
        drop(state);
        drop((turn, outdated, unwanted));
        Ok(output)
    }
}

/// Runs on a fiber. `held` is the connection that the stream kept from its last request.
///
/// `None` if it has stepped aside, leaving no trace. It should be run again once it has the `turn`.
pub fn run(
    request: &Request,
    ticket: Ticket,
    mut held: Option<Connection>,
    mut turn: Option<Turn>,
) -> Result<Option<Executed>, ExecuteError> {
    let engine = &ticket.shared.engine;
    let (suspect, holds) = (request.suspect(engine.hasher), engine.holds.lock().clone());
    let _noted = fiber::note(Some(suspect.evidence()));
    // Here a repeat has been answered already, so what is refused has never run.
    holds.iter().try_for_each(|holds| suspect.check(holds))?;
    let may_share = holds.as_ref().is_none_or(|holds| !holds.isolates(&suspect.evidence()));
    let mut may_step_aside = held.is_none() && turn.is_none();
    // One that has stepped aside has given up its place, and may run only while it has the turn.
    let mut ways_to_give = if may_step_aside { GIVES_WAY_TIMES } else { 0 };
    // Those of runs that gave way count too, or a request with too many would meet its deadline before their limit.
    let mut page_waits = Duration::ZERO;
    let (mut overran, mut refused, mut spare) = (Vec::new(), None, None);
    // What a stream has held, or has lost, is judged by the newest version.
    let mut durable =
        request.durable.filter(|_| request.baton.hold == Hold::Nothing && !request.must_commit);
    loop {
        let is_fresh = held.is_none();
        let status = match request.baton.hold {
            Hold::Connection { in_transaction: true, .. } if is_fresh => Status::LostTransaction,
            Hold::LostTransaction => Status::LostTransaction,
            Hold::Connection { .. } | Hold::Nothing => Status::Open,
        };
        let lost_temp = is_fresh && request.baton.has_temp_objects;
        let connection = match held.take() {
            Some(connection) => {
                connection.context().begin_request();
                connection
            }
            None => crate::state::connect(
                &ticket.shared,
                &request.baton.settings,
                may_share,
                spare.take(),
            )?,
        };
        connection.context().sandbox.may_have_added_to_schema &= !connection.is_autocommit();
        connection.context().sandbox.is_only_copy = !is_fresh;
        connection.context().trail.begin_request(&suspect, may_share);
        holds.iter().try_for_each(|holds| connection.context().trail.check(&suspect, holds))?;
        connection.context().view.caller_is_read_only = request.caller.read_only;
        connection.context().view.is_unclaimed = request.is_unclaimed;
        connection.context().view.is_unhurried = request.is_unhurried;
        connection.context().view.waiter = ticket.request.waiter(request);
        connection.context().view.may_give_way = ways_to_give > 0;
        connection.context().view.page_waits = page_waits;
        connection.context().view.may_step_aside = may_step_aside;
        if let Some(turn) = turn.take() {
            connection.context().view.give_turn(turn);
        }

        let mut baton = request.baton.clone();
        let mut reply = Reply::new(request.endpoint, ticket.shared.engine.limits.reply_bytes);
        reply.set_finite_floats(request.finite_floats);
        let keys = ForeignKeys::new(&baton.settings, request);
        let unseen = baton.settings.has(Untold::Rollback);
        let mut runner =
            Runner::new(&connection, status, lost_temp, unseen, is_fresh, &overran, keys);
        // The node that took the request sets this for that client.
        runner.is_rust_client = request.finite_floats;
        if request.drops_errors {
            runner.expect_dropped_errors(&request.requests, baton.settings.has(Untold::Error));
        }
        runner.lost_reader = baton.sequel.reader.filter(|_| status == Status::LostTransaction);
        (runner.came_provisional, runner.may_reserve) =
            (baton.sequel.is_provisional, request.gate.is_some());
        (runner.refused, runner.durable) = (refused, durable.take());
        if let (Hold::Connection { stream, .. }, true) = (request.baton.hold, is_fresh) {
            runner.was_reclaimed = ticket.shared.state.lock().kept.streams.was_reclaimed(stream);
        }
        let trace = runner.run(&request.requests, &mut baton.stored_sql, &mut reply);
        connection.context().trail.blame_request();
        if connection.context().view.stepped_aside {
            return Ok(None);
        }
        if connection.context().view.gave_way {
            ways_to_give -= 1;
            page_waits = connection.context().view.page_waits;
            continue;
        }
        let passed_over = connection.context().view.is_in_the_past();
        may_step_aside &= passed_over;
        if connection.context().overran && !overran.contains(&trace.place) {
            // All that the run did is gone with its connection, and nobody has seen any of it. The
            // next does it again, but for that statement. A transaction from an earlier request is lost.
            overran.push(trace.place);
            if request.needs_turn_first() {
                turn = connection.context().view.seize_turn();
            }
            continue;
        }
        if let Some(unkept) = trace.unkept {
            // Nothing behind a statement that fails may commit, so this run's commits go with its
            // connection. If the stream had kept that, no statement can be run again.
            let place = if is_fresh { unkept.place } else { Place::default() };
            refused = Some(Unkept { place, ..unkept });
        } else if !trace.overtaken {
            return finish(ticket, request, connection, trace, baton, reply).map(Some);
        }
        if passed_over {
            spare = crate::state::reusable(connection);
        } else {
            // Nothing can overtake a run that has the turn from its start.
            turn = connection.context().view.seize_turn();
        }
    }
}

fn finish(
    mut ticket: Ticket,
    request: &Request,
    connection: Connection,
    trace: Trace,
    mut baton: Baton,
    mut reply: Reply,
) -> Result<Executed, ExecuteError> {
    fiber::hold_reply(reply.bytes());
    if let Some(refusal) = fiber::refusal() {
        return Err(refusal.into());
    }
    if fiber::is_overdrawn() {
        let message = sql::out_of_memory(&ticket.shared.engine.limits);
        return Err(BadRequest { code: "OUT_OF_MEMORY", message }.into());
    }
    if fiber::is_cancelled() {
        return Err(ExecuteError::Closed);
    }
    let settings = Settings::read(&connection);
    sql::forget_empty_temp(&connection);
    connection.context().view.end_request();
    let leases_told = connection.context().view.take_leases_told();
    ticket.commits = connection.context().view.has_commits();
    if let Some(failure) = connection.context().view.failure() {
        return Err(failure.clone());
    }
    let settings = settings.or(Err(ExecuteError::Busy))?;
    let Review { news: timers, reply: of_timers } =
        timers::review(&ticket.shared, request, &connection)?;
    let must_commit = request.must_commit || timers.is_some();
    let writes = ticket.commits || must_commit || trace.tried_to_write && !request.is_only_copy;

    baton.sequence = baton.sequence.wrapping_add(1);
    baton.settings = settings
        .with_keys(trace.foreign_keys.pragma(), trace.foreign_keys.keys_default())
        .with(Untold::Rollback, trace.has_unseen_rollback);
    if trace.status == Status::Closed {
        baton.settings = Settings::default();
    }
    baton.settings = baton.settings.with(Untold::Error, trace.has_untold_error);
    let destination = destination(&ticket, &connection, trace, baton.sequence, &reply)?;
    let shared = &ticket.shared;
    baton.hold = match destination {
        Destination::Stream { id, .. } => {
            let in_transaction = !connection.is_autocommit();
            Hold::Connection { epoch: shared.epoch, stream: id, in_transaction }
        }
        _ if trace.status == Status::LostTransaction => Hold::LostTransaction,
        _ => Hold::Nothing,
    };
    let is_in_transaction = matches!(baton.hold, Hold::Connection { in_transaction: true, .. });
    let (owes, saw, shown) = judge(request, &connection, trace, writes, &mut baton.sequel);
    if baton.sequel.is_provisional {
        reply.add_notice(Notice::Provisional);
    }
    let foreign_keys =
        trace.foreign_keys.news().filter(|_| !request.caller.read_only).map(|news| {
            let client = baton.sequel.client.or(request.caller.particulars.connection);
            KeysNews {
                client: client.map_or_else(|| shared.engine.env.random() as u32 | 1, u32::from),
                ..news
            }
        });
    baton.sequel.client = (foreign_keys.and_then(|news| NonZeroU32::new(news.client)))
        .or(baton.sequel.client)
        .filter(|_| trace.foreign_keys.pragma() == KeysPragma::UnusedOff);
    baton.sequel.fence = (request.leasing())
        .filter(|_| is_in_transaction && !broken!(ATransactionForgetsItsFence))
        .map(|(leasing, grant)| Box::new(leasing.fence(grant)));
    let is_open = trace.status != Status::Closed;
    baton.has_temp_objects = is_open && (trace.lost_temp || keeps_temp(&connection, trace));
    let baton = (is_open || trace.has_untold_error)
        .then(|| shared.engine.baton_key.sign(&shared.name, request.caller, &baton));
    let has_failed = reply.has_error() && !is_in_transaction;
    // Replies are kept for repeats, so none should carry spare capacity.
    let reply =
        of_timers.unwrap_or_else(|| reply.finish(baton.as_deref()).into_boxed_slice().into());
    check_reply_size(&connection, reply.len())?;

    let leaves_writes = is_in_transaction && connection.context().view.came_with_write;
    let answer = Answer { reply, saw, shown, is_lost: trace.is_lost, owes };
    let finished = Finished { connection, ticket, destination, answer: answer.clone(), writes };
    let write = if writes || foreign_keys.is_some() {
        Some(Write(Box::new(finished), None))
    } else {
        finished.settle(|_, _, _| ()).or(Err(ExecuteError::Closed))?;
        None
    };
    Ok(Executed {
        leaves_writes,
        has_failed,
        write,
        foreign_keys,
        timers,
        leases_told,
        ..answer.into()
    })
}

fn keeps_temp(connection: &Connection, trace: Trace) -> bool {
    connection.context().sandbox.used_temp() && !trace.disowns_temp
}

/// Or a transaction could build, over many requests, a schema that no one request can parse.
fn check_schema_size(ticket: &Ticket, connection: &Connection) -> Result<(), BadRequest> {
    let max_bytes = ticket.shared.engine.limits.schema_bytes();
    let may_have_grown = connection.context().sandbox.is_tainted();
    let is_heavy = connection.context().weight_bytes > max_bytes;
    if may_have_grown && is_heavy { sql::check_schema_size(connection) } else { Ok(()) }
}

fn destination(
    ticket: &Ticket,
    connection: &Connection,
    trace: Trace,
    sequence: u64,
    reply: &Reply,
) -> Result<Destination, ExecuteError> {
    connection.empty_cache();
    connection.context().weigh();
    check_schema_size(ticket, connection)?;
    sql::check_schema_opens(connection)?;
    // Whoever has it next pays for all of it.
    connection.context().borrowed_memory = None;
    let kept_before = connection.context().kept_memory.take();
    let is_needed = keeps_temp(connection, trace) || !connection.is_autocommit();
    if trace.status == Status::Open && is_needed {
        // A request's memory is bounded, but a stream could keep more with each. It keeps its reply too.
        let kept_bytes = connection.context().memory_bytes() + reply.bytes();
        let mut kept = kept_before.unwrap_or_else(|| ticket.holder.charge(Use::Writes, 0));
        // Or what has just been allocated would be counted twice.
        fiber::return_memory();
        if let Err(refusal) = kept.try_resize(kept_bytes) {
            let _granted = fiber::wait_if_owed(&ticket.holder, refusal)?;
            kept.resize(kept_bytes);
        }
        connection.context().kept_memory = Some(kept);
        let id = ticket.reserve_stream(connection.context().view.caller_is_read_only)?;
        Ok(Destination::Stream { id, sequence, ended_transaction: trace.ended_transaction })
    } else if crate::state::is_shareable(connection) {
        Ok(Destination::Pool)
    } else {
        Ok(Destination::Nowhere)
    }
}

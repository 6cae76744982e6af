//! One database, for the length of one epoch.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{Changes, DatabaseName, Epoch, TermId, TxId};
use roost_memory::tuning::SQL_PIECE_BYTES;
use roost_memory::{Cause, Reclaimable, Use};
use roost_protocol::leases::LeaseTable;
use roost_protocol::timers::Schedule;
use tokio::sync::Semaphore;

use crate::common::Common;
use crate::error::{Closed, ExecuteError};
use crate::fiber;
use crate::limits::Limits;
use crate::outside::{Offload, PageSource};
use crate::pages::{Cut, Habits, History, Past, Turn, TurnQueue};
use crate::request::baton::{Hold, StreamId};
use crate::request::{Request, RequestId};
use crate::state::{Kept, Shared, State};
use crate::stream::{self, Executed, Ticket};

/// Dropping it closes it.
pub struct Database(pub(crate) Arc<Shared>);

/// A reply that has not left the node. Its stream's idle time begins when this is dropped.
pub struct Withheld {
    shared: Arc<Shared>,
    request: RequestId,
    arrived: Duration,
}

impl Drop for Withheld {
    fn drop(&mut self) {
        let now = self.shared.engine.env.now();
        self.shared.state.lock().kept.streams.note_sent(self.request, self.arrived, now);
    }
}

impl Database {
    pub(crate) fn new(
        engine: Arc<Common>,
        name: DatabaseName,
        epoch: Epoch,
        replaced: TxId,
        history: History,
    ) -> Self {
        let state = State {
            history,
            past: Past::default(),
            habits: Habits::default(),
            page_waits: Duration::ZERO,
            closed: false,
            kept: Kept::default(),
        };
        let turn = Arc::new(TurnQueue::new(engine.env.clone()));
        let seats = Semaphore::new(engine.limits.seated_writers);
        Self(Arc::new(Shared {
            engine,
            name,
            epoch,
            replaced,
            turn,
            seats,
            state: Mutex::new(state),
            schedule: OnceLock::new(),
        }))
    }

    /// Runs a request in the caller's task, which it yields about every millisecond. A slow one
    /// moves to `offload`.
    ///
    /// `key` is the same for every retry of one request. A retry does not run, and gets the first
    /// reply with no [`Write`](crate::Write), while the first is running or unpublished, or is the
    /// latest request of a transaction. Once a write is published, remembering it is up to the caller.
    ///
    /// The future may be dropped at any time. Nothing of the request is then published, and a
    /// transaction that it was running in is lost, unless its step ends first.
    pub async fn execute(
        &self,
        request: &Request,
        key: u128,
        offload: &dyn Offload,
    ) -> Result<Executed, ExecuteError> {
        self.execute_in((), self.0.engine.limits.turn_wait, request, key, offload).await
    }

    /// The same, for a request that has one of a few places. If it is one of a crowd of writers that
    /// wait for an interactive transaction, it drops its `place`, and waits with no stack until it is
    /// `patience` old. Only the holder of the writer's turn runs without a place.
    pub async fn execute_in(
        &self,
        place: impl Sized,
        patience: Duration,
        request: &Request,
        key: u128,
        offload: &dyn Offload,
    ) -> Result<Executed, ExecuteError> {
        let (deadline, mut place, mut turn) =
            (self.0.engine.env.now() + patience, Some(place), None);
        let waiter = request.id(key).waiter(request);
        if request.needs_turn_first() {
            turn = Turn::try_take(&*self.0, waiter);
        }
        loop {
            if (turn.is_some() || !request.needs_turn_first())
                && let Some(executed) = self.run(request, key, offload, turn).await?
            {
                return Ok(executed);
            }
            drop(place.take());
            turn = Some(Box::pin(Turn::wait_aside(&*self.0, waiter, deadline)).await?);
        }
    }

    /// Whether the writer's turn is with a request that is running, and not with an interactive transaction.
    pub fn has_running_writer(&self) -> bool {
        self.0.turn.is_held() && !self.0.state.lock().kept.streams.may_have_the_turn()
    }

    /// It may go on waiting if the turn passes to an interactive transaction.
    pub async fn until_no_writer_runs(&self) {
        let freed = self.0.turn.freed.notified();
        if self.has_running_writer() {
            freed.await;
        }
    }

    /// While it is, writers that are in line and have not begun fail as if it were closed. A move
    /// could not wait for a whole line of transactions.
    pub fn set_quiescing(&self, is_quiescing: bool) {
        self.0.turn.set_quiescing(is_quiescing);
    }

    async fn run(
        &self,
        request: &Request,
        key: u128,
        offload: &dyn Offload,
        turn: Option<Turn>,
    ) -> Result<Option<Executed>, ExecuteError> {
        let shared = &self.0;
        assert_eq!(request.name, shared.name, "the request was parsed for another database");
        // Stacks can run out before memory does. Charging each as its part of the whole ledger
        // bounds their number, and shares them between tenants as memory is shared.
        let part = request.holder.ledger_bytes() / shared.engine.limits.requests_per_node;
        let mut memory = request.holder.charge(Use::Requests, 0).beside(request.body_charge_bytes);
        memory.allow_overdraft(request.in_transaction());
        let granted = memory
            .resize_or_wait(part.max(SQL_PIECE_BYTES), |time| shared.engine.env.sleep(time))
            .await;
        // A step that can be sent again leaves its transaction as it is.
        if request.refusal.is_none()
            && granted.is_err_and(|refusal| !matches!(refusal.cause, Cause::TooLarge { .. }))
        {
            granted?;
        }
        match Ticket::admit(shared, request, key).await? {
            stream::Admitted::Repeat(answer) => Ok(Some(answer.into())),
            stream::Admitted::Run(ticket, held) => {
                // One that is refused for good is told that it is rolled back, as dropping these does.
                request.refusal.clone().map_or(granted.map_err(Into::into), Err)?;
                let Common { allowances, limits, .. } = &*shared.engine;
                let allowance = || allowances.of(request.holder.account(), limits);
                let request = request.clone();
                let run = move || stream::run(&request, ticket, held, turn);
                fiber::run(&shared.engine, allowance, offload, memory, run)
                    .await
                    .or(Err(ExecuteError::Busy))?
            }
        }
    }

    /// The first reply, if the request is a retry of one whose stream waits for its next step. It
    /// takes no turn of any kind, since all other requests may be waiting for that stream.
    pub fn answer_again(&self, request: &Request, key: u128) -> Option<Executed> {
        let (id, now) = (request.id(key), self.0.engine.env.now());
        self.0.state.lock().kept.streams.answer_again(id, now).map(Executed::from)
    }

    /// The peer that took the last step of the request's transaction, if that is libSQL's Rust client's and
    /// the request has come another way.
    pub fn former_door(&self, request: &Request) -> Option<TermId> {
        let Hold::Connection { stream, .. } = request.baton.hold else { return None };
        let door = self.0.state.lock().kept.streams.door_of(stream);
        door.filter(|_| door != request.door)
    }

    /// For a request that has its reply. `None` if its stream holds nothing that idleness could end.
    pub fn withhold(&self, request: &Request, key: u128, arrived: Duration) -> Option<Withheld> {
        let id = request.id(key);
        self.0.state.lock().kept.streams.latest(id)?.withheld += 1;
        Some(Withheld { shared: self.0.clone(), request: id, arrived })
    }

    /// For a request whose reply nobody will get. A transaction that it left open expires at once.
    pub fn roll_back_unsent(&self, request: &Request, key: u128) {
        let id = request.id(key);
        let Common { env, limits, .. } = &*self.0.engine;
        let mut state = self.0.state.lock();
        let Some(latest) = state.kept.streams.latest(id) else { return };
        // It cannot be dated back to before the clock began.
        let transaction_idle = limits.transaction_idle.min(latest.ended);
        latest.ended -= transaction_idle;
        let expired =
            state.kept.streams.expire(env.now(), &Limits { transaction_idle, ..limits.clone() });
        drop(state);
        drop(expired);
    }

    /// Publishes a transaction that changes nothing, as [`Write::publish`](crate::Write::publish)
    /// would. It overtakes no writer, and so needs no turn.
    pub fn publish_nothing(&self, log: impl FnOnce(TxId, Changes)) -> Result<TxId, Closed> {
        let State { history, closed: false, .. } = &mut *self.0.state.lock() else {
            return Err(Closed);
        };
        let (changes, _) = history.commit(None);
        log(history.head().txid, changes);
        Ok(history.head().txid)
    }

    /// The latest published transaction.
    pub fn txid(&self) -> TxId {
        self.0.state.lock().history.head().txid
    }

    pub fn page_count(&self) -> u32 {
        self.0.state.lock().history.head().page_count
    }

    /// Both of one state.
    pub fn page_count_and_txid(&self) -> (u32, TxId) {
        let state = self.0.state.lock();
        (state.history.head().page_count, state.history.head().txid)
    }

    /// Whether closing the database now would lose an interactive transaction.
    pub fn has_open_transactions(&self) -> bool {
        self.0.state.lock().kept.streams.has_open_transactions()
    }

    /// The same for a stream's TEMP objects.
    pub fn has_temp_objects(&self) -> bool {
        self.0.state.lock().kept.streams.has_temp_objects()
    }

    /// Ends the streams and connections that have been idle too long. Call it about once a second.
    pub fn expire_streams(&self) {
        let Common { env, limits, .. } = &*self.0.engine;
        let now = env.now();
        let mut state = self.0.state.lock();
        state.past.shrink();
        let connections = state.kept.pool.expire(now, limits);
        let head = state.history.head().footprint();
        let readers = state.kept.streams.evict_old_readers(head, limits);
        let expired = (state.kept.streams.expire(now, limits), readers, connections);
        drop(state);
        drop(expired);
    }

    /// For a database that has just been opened.
    pub fn set_leases(&self, leases: LeaseTable) {
        self.0.state.lock().history.set_leases(leases);
    }

    /// The same. The caller must apply each [`TimerNews`](crate::TimerNews) to it as that is published.
    pub fn set_schedule(&self, schedule: Arc<Mutex<Schedule>>) {
        self.0.schedule.get_or_init(|| schedule);
    }

    /// Lets its [`Changes`] have moves, which only format 4 can store.
    pub fn record_moves(&self) {
        self.0.state.lock().history.records_moves = true;
    }

    /// The streams that hold a connection between requests, with what ending each would give back.
    pub fn idle_streams(&self) -> Vec<(StreamId, Reclaimable)> {
        self.0.state.lock().kept.streams.idle(self.0.engine.env.now())
    }

    /// Ends a stream for its memory, unless a request has it now. Its transaction is lost.
    pub fn reclaim_stream(&self, id: StreamId) {
        let ended = self.0.state.lock().kept.streams.reclaim(id);
        drop(ended);
    }

    /// All pages changed since the base. The next change to any page is published whole, so the
    /// commits after a cut can be replayed without a page from before it.
    pub fn cut(&self) -> Cut {
        let version = self.0.state.lock().history.cut();
        version.to_cut()
    }

    /// Swaps in a base that holds the database as of an earlier cut, and forgets the changed
    /// pages that have not changed since. A cut older than the present base is ignored.
    pub fn rebase(&self, cut_txid: TxId, new_base: Arc<dyn PageSource>) {
        let mut state = self.0.state.lock();
        state.past.handle_rebase(state.history.head());
        let replaced = state.history.rebase(cut_txid, new_base);
        drop(state);
        drop(replaced);
    }

    /// Rolls back open transactions and frees the connections. From now on nothing is executed or
    /// published, but a cut can still be taken.
    pub fn close(&self) {
        let mut state = self.0.state.lock();
        state.closed = true;
        self.0.turn.close();
        let freed = std::mem::take(&mut state.kept);
        drop(state);
        drop(freed);
    }
}

impl Drop for Database {
    /// Connections refer to the database that keeps them, so they would never be freed otherwise.
    fn drop(&mut self) {
        self.close();
    }
}

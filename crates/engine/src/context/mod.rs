//! What a statement may do and for how long, as SQLite's callbacks ask it. Nothing here calls SQLite.

pub mod flags;
pub mod kind;
mod pace;
pub mod sandbox;
mod timer_writes;
mod transaction;
mod usage;
mod violations;

pub use flags::{ChangeCounts, Flags, Setting};
pub use kind::{Kind, SavepointOp, would_begin};
pub use pace::Pace;
pub use sandbox::{Action, KeyActions, Leaves, Verdict};
pub use timer_writes::{TimerWrites, is_timers};
pub use transaction::Transaction;
pub use usage::{Ran, Usage};
pub use violations::Violations;

use roost_format::TxId;
use roost_memory::Charge;
use roost_memory::tuning::CONNECTION_BYTES;

use crate::blame::Trail;
use crate::error::ExecuteError;
use crate::fiber;
use crate::pages::{ChangeCounter, History, SchemaCookie, View};

/// Our side of a connection: all that SQLite's callbacks need.
pub struct Context {
    pub view: View,
    pub sandbox: sandbox::Sandbox,
    pub pace: Pace,
    /// How far its stream's commits had moved the header's counter when the stream took it.
    pub earlier_changes: ChangeCounter,
    /// What the database had when the connection was opened.
    pub schema: SchemaCookie,
    /// The same, of [`History::statistics_txid`].
    pub statistics_txid: TxId,
    /// That schema has one.
    pub has_virtual_tables: bool,
    /// What the database had when [`refresh_schema`](crate::sql::refresh_schema) last had SQLite look, if it has.
    pub refreshed_schema: Option<SchemaCookie>,
    pub transaction: Transaction,
    /// It has had a `sqlite-vec` table open, which a statement may open again as it starts.
    pub has_vectors: bool,
    /// SQLite's memory for it: schemas, compiled statements, savepoints, TEMP tables and all.
    pub weight_bytes: usize,
    /// For what a stream keeps between requests.
    pub kept_memory: Option<Charge>,
    /// For what it had when it left the pool, since its request pays only for what it adds.
    pub borrowed_memory: Option<Charge>,
    /// It was given up because a statement would not stop, and for no other reason.
    pub overran: bool,
    /// How many more rows may each [renew](Pace::renew) its statement's time.
    pub renewals: u64,
    pub flags: Flags,
    pub trail: Trail,
}

impl Context {
    pub fn new(view: View) -> Self {
        Self {
            pace: Pace::new(&view),
            trail: Trail::new(view.shared().engine.hasher),
            view,
            sandbox: sandbox::Sandbox::default(),
            earlier_changes: ChangeCounter::default(),
            schema: SchemaCookie::default(),
            statistics_txid: TxId::default(),
            has_virtual_tables: false,
            refreshed_schema: None,
            transaction: Transaction::None,
            has_vectors: false,
            weight_bytes: 0,
            kept_memory: None,
            borrowed_memory: None,
            overran: false,
            renewals: 0,
            flags: Flags::default(),
        }
    }

    /// Whether it compiles a statement as a new connection would.
    pub fn is_current(&self, history: &History) -> bool {
        history.has_schema(self.schema) && history.statistics_txid == self.statistics_txid
    }

    /// The oldest version on which all that its stream has done would have had the same results.
    ///
    /// SQLite reads whatever else it needs anew for each stream, but keeps the schema, the statistics, and
    /// what virtual tables remember. Of a tainted connection nothing is known.
    pub fn relies_on(&self, history: &History) -> TxId {
        if self.has_virtual_tables || self.sandbox.is_tainted() || !self.is_current(history) {
            return self.view.seen();
        }
        let kept = history.schema_txid.max(history.statistics_txid).max(history.base_txid);
        self.view.relied_on().max(kept).min(self.view.seen())
    }

    pub fn begin_request(&mut self) {
        self.pace = Pace::new(&self.view);
        self.sandbox.temp_names.clear();
        self.view.snapshots_taken = 0;
    }

    pub fn begin_statement(&mut self) {
        self.pace.begin_statement(&mut self.view);
    }

    /// Returns whether the statement may go on.
    pub fn tick(&mut self) -> bool {
        self.pace.tick(&mut self.view)
    }

    /// After a call into SQLite was abandoned. Nothing that this connection has done can be published.
    pub fn give_up(&mut self) {
        self.overran = self.view.failure().is_none();
        self.view.fail(ExecuteError::Busy);
    }

    /// Puts the request's growth down to this connection.
    pub fn weigh(&mut self) {
        self.weight_bytes = self.weight_bytes.saturating_add_signed(fiber::take_growth());
    }

    /// All that the connection holds, with the pages of its open transaction.
    pub fn memory_bytes(&self) -> usize {
        CONNECTION_BYTES + self.weight_bytes + self.view.uncommitted_bytes()
    }

    pub fn random(&self) -> u64 {
        self.view.shared().engine.env.random()
    }

    pub fn fill_randomly(&self, bytes: &mut [u8]) {
        let seed = [(); 4].map(|()| self.random().to_le_bytes());
        blake3::Hasher::new().update(seed.as_flattened()).finalize_xof().fill(bytes);
    }
}

//! Runs a term's [`Log`] against the bucket.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::bundle::Segment;
use roost_format::{Cell, LogRecord, Slot, Tenant, TermRecord};
use roost_protocol::health::Wait;
use roost_protocol::intake::Intake;
use roost_protocol::log::{Log, Step, fillable};
use roost_protocol::progress::Reading;
use roost_protocol::read_lease::{Needed, ReadLease};
use roost_protocol::suspicion::Sighting;
use tokio::sync::Notify;

use super::Wal;
use super::cells::{Cells, Fate};
use super::gate::Gate;
use super::shelf::{Logged, is_needed};
use crate::config::Config;
use crate::runtime::tasks::{Tasks, unless, until};
use crate::storage::store::Store;
use crate::world::{Condition, Instant, Runtime};

/// How long a watermark may wait for news of the writes that were left in doubt.
const SETTLING_TIME: Duration = Duration::from_millis(300);
/// Together about as long as an idle log takes to pass a window of slots.
const CLEARING_PAUSE: Duration = Duration::from_secs(6);
const CLEARING_TRIES: usize = 4;
const TARGET_CHECKED_EVERY: Duration = Duration::from_secs(30);

pub(crate) struct Shipper {
    state: Mutex<State>,
    cells: Cells,
    read_lease: Mutex<ReadLease>,
    work_arrived: Notify,
    landed: Notify,
    tail_changed: Notify,
    began: Instant,
    tasks: Tasks,
}

struct State {
    intake: Intake<Arc<Gate>>,
    log: Log<Arc<Gate>>,
    /// Waiting for the next pack, durable or not, so that no record can hold the watermark back. Each
    /// is with the first slot that it could be sent in.
    unpacked: Vec<(Slot, Logged)>,
    /// The rolls that have been cut, and whose watermarks are not published yet. Oldest first.
    unpublished: VecDeque<Arc<Vec<Logged>>>,
    /// The watermark of the latest roll.
    cut_to: Slot,
    /// While the shipper keeps its pace, appending needs to wake no thread.
    idle: bool,
    is_hushed: bool,
    writes_under_way: usize,
}

impl State {
    /// Those that neither a published pack nor a checkpoint holds.
    fn unpublished_records(&self) -> Vec<LogRecord> {
        let unpublished = self.unpublished.iter().filter(|_| !broken!(ADrainForgetsAPack));
        let unpacked = self.unpacked.iter().map(|(_, record)| record);
        let recent = unpublished.flat_map(|roll| roll.iter()).chain(unpacked);
        let needed = recent.filter(|logged| is_needed(logged));
        needed.map(|(record, _)| record.clone()).collect()
    }

    fn wants_pack(&self) -> bool {
        // A commit that waits for room gets it from a roll that is under way.
        let needs_room = self.intake.is_full() && self.unpublished.is_empty();
        self.intake.has_a_roll() || needs_room || self.log.has_outrun(self.cut_to)
    }
}

impl Shipper {
    pub fn new(record: &TermRecord, tasks: Tasks, config: &Config) -> Self {
        let log = Log::new(fillable(record.ring), tasks.now())
            .aiming_at(config.commit_target)
            .leased_for(config.lease);
        Self {
            state: Mutex::new(State {
                intake: Intake::new(config.packs.roll_bytes),
                log,
                unpacked: Vec::new(),
                unpublished: VecDeque::new(),
                cut_to: Slot(0),
                idle: false,
                is_hushed: false,
                writes_under_way: 0,
            }),
            cells: Cells::new(record.member.term, record.ring),
            read_lease: Mutex::new(ReadLease::new(config.lease)),
            work_arrived: Notify::new(),
            landed: Notify::new(),
            tail_changed: Notify::new(),
            began: tasks.now(),
            tasks,
        }
    }

    /// `gate` is opened when the record is durable. A pointer waits for [`Self::handle_uploaded`].
    pub(super) fn append(&self, tenant: &Tenant, record: LogRecord, gate: Arc<Gate>) {
        self.take_in(|intake| intake.offer(tenant, record, gate));
    }

    pub(super) fn handle_uploaded(&self, pointer: &LogRecord) {
        self.take_in(|intake| intake.handle_uploaded(&pointer.name, pointer.txid));
    }

    /// Appends to the log whatever `step` lets through the intake.
    fn take_in<R>(&self, step: impl FnOnce(&mut Intake<Arc<Gate>>) -> R)
    where
        R: IntoIterator<Item = (LogRecord, Arc<Gate>)>,
    {
        self.give_work(|state| {
            let State { intake, log, unpacked, .. } = state;
            for (record, gate) in step(intake).into_iter().chain(intake.release_overtaken()) {
                unpacked.push((log.next_slot(), (record.clone(), gate.clone())));
                // An epoch's first commit has already waited for its claim.
                if log.handle_arrival(self.tasks.now(), record.txid == gate.inherited.next()) {
                    self.work_arrived.notify_one();
                }
                log.append(record, gate);
            }
            if state.wants_pack() {
                self.tail_changed.notify_waiters();
            }
        });
    }

    /// Returns once the next pack is worth writing before its usual time.
    pub(super) async fn wants_pack(&self) {
        until(&self.tail_changed, || self.state.lock().wants_pack().then_some(())).await;
    }

    /// Returns once every roll's watermark is published.
    pub(super) async fn all_published(&self) {
        until(&self.tail_changed, || self.state.lock().unpublished.is_empty().then_some(())).await;
    }

    /// What a request that arrives now needs of a read lease. A strict one trusts no clock, and asks for
    /// a segment that is sent after it.
    pub fn need_read_lease(&self, strict: bool) -> Needed {
        let landed_to = if strict { self.want_segment() } else { Slot(0) };
        Needed { arrived: self.tasks.now(), landed_to }
    }

    /// The same as a strict need, but no segment is asked for yet. Most requests commit, and an empty
    /// segment just ahead of a commit would only make it wait for the log's next beat.
    pub fn need_witness(&self) -> Needed {
        Needed { arrived: self.tasks.now(), landed_to: self.state.lock().log.next_slot().next() }
    }

    /// Asks for the segment that `needed` waits for. One segment serves all the requests that arrived before it.
    pub fn call_witness(&self, needed: Needed) {
        if self.landed_to() < needed.landed_to {
            self.give_work(|state| state.log.want_landed_to(needed.landed_to));
        }
    }

    /// Sends no further segment, though those in flight still open gates. Returns what a last pack would hold.
    pub fn hush(&self) -> Vec<LogRecord> {
        let mut state = self.state.lock();
        state.is_hushed = true;
        state.unpublished_records()
    }

    /// Returns once no write is under way, unless the last to end has failed.
    pub async fn until_all_landed(&self) {
        until(&self.landed, || (self.state.lock().writes_under_way == 0).then_some(())).await;
    }

    /// See [`Log::want_segment`].
    pub fn want_segment(&self) -> Slot {
        self.give_work(|state| state.log.want_segment())
    }

    /// Whether the log has landed lately. A read may need a fresher read lease than this does.
    pub fn has_read_lease(&self) -> bool {
        self.read_lease.lock().is_recent(self.tasks.now())
    }

    /// Returns once it is certain that no other node served this term's databases before the request arrived.
    pub async fn until_leased(&self, needed: Needed) {
        if !self.has(needed) {
            until(&self.landed, || self.has(needed).then_some(())).await;
        }
    }

    /// Lets nothing through the gate ever again, which is what a seal otherwise waits to be sure of.
    pub fn renounce(&self) {
        self.read_lease.lock().renounce();
    }

    pub fn progress(&self) -> Reading {
        self.state.lock().log.progress(self.tasks.now())
    }

    pub fn oldest_wait(&self) -> Option<Wait> {
        self.state.lock().log.oldest_wait()
    }

    pub fn landed_to(&self) -> Slot {
        self.read_lease.lock().landed_to()
    }

    pub fn read_lease_age(&self) -> Option<Duration> {
        self.read_lease.lock().age(self.tasks.now())
    }

    /// How long ago the newest segment that has landed was sent, or else the log began.
    fn silence(&self) -> Duration {
        self.read_lease_age().unwrap_or_else(|| self.tasks.now() - self.began)
    }

    /// The time between segments while the log is busy.
    pub fn gap(&self) -> Duration {
        self.state.lock().log.gap()
    }

    pub fn misses_target(&self) -> bool {
        self.state.lock().log.misses_target()
    }

    pub fn room(&self) -> u64 {
        self.state.lock().log.room()
    }

    /// The bytes of commits that no published pack has, and the most that there may be.
    pub fn tail(&self) -> (usize, usize) {
        self.state.lock().intake.fill()
    }

    /// A new watermark, and the records that must be packed before it is published.
    ///
    /// Those that came after the newest landed segment was sent stay behind. So no commit enters
    /// the bucket unless the log was alive after it ran, whatever this node's clock says.
    pub(super) fn cut(&self) -> (Arc<Vec<Logged>>, Slot) {
        let mut state = self.state.lock();
        let watermark = state.log.landed_to();
        let count = state.unpacked.partition_point(|&(first_slot, _)| first_slot < watermark);
        let roll = Arc::new(state.unpacked.drain(..count).map(|(_, record)| record).collect());
        state.unpublished.push_back(Arc::clone(&roll));
        state.intake.handle_cut();
        state.cut_to = watermark;
        (roll, watermark)
    }

    pub(super) fn unwritten_cells(&self, watermark: Slot) -> Vec<Cell> {
        self.cells.unwritten(watermark)
    }

    pub(super) async fn announce_cells(
        &self,
        store: &Store,
        watermark: Slot,
    ) -> Vec<(Slot, String)> {
        self.tasks.within(SETTLING_TIME, self.cells.settle_doubts(store, watermark)).await;
        self.cells.announce(watermark)
    }

    /// For the oldest roll that has been [cut](Self::cut).
    pub(super) fn handle_published(&self, watermark: Slot) {
        self.free_cells(watermark);
        let roll = self.state.lock().unpublished.pop_front().expect("it has been cut");
        self.take_in(|intake| intake.handle_packed(roll.len()));
        self.tail_changed.notify_waiters();
    }

    pub(super) fn free_cells(&self, watermark: Slot) {
        let log = &mut self.state.lock().log;
        log.handle_published(watermark.max(log.watermark()), self.tasks.now());
    }

    /// What a sealer would find from `watermark` on, as far as the holder knows.
    ///
    /// While a record is not durable, only the segments can say whether it is in the log.
    pub fn recall(&self, watermark: Slot) -> (Look, Remembered) {
        let state = self.state.lock();
        let (landed, free) = self.cells.recall(watermark);
        let sighting = Sighting { newest: landed.last().copied(), at: self.tasks.now() };
        let in_flight = watermark..state.log.next_slot();
        let mut remembered = Remembered { in_flight, ..Remembered::default() };
        if state.log.is_all_durable() {
            remembered.records = state.unpublished_records();
            remembered.landed = landed;
        }
        (Look { sighting, free }, remembered)
    }

    fn has(&self, needed: Needed) -> bool {
        let read_lease = *self.read_lease.lock();
        read_lease.covers(needed, self.tasks.now())
    }

    fn give_work<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.idle) {
            self.work_arrived.notify_one();
        }
        work(&mut state)
    }

    fn handle_landed(&self, slot: Slot) {
        let durable = {
            let mut state = self.state.lock();
            let durable = state.log.handle_landed(slot, self.tasks.now());
            self.read_lease.lock().renew(&state.log);
            if state.log.is_quiet() && !state.idle {
                self.work_arrived.notify_one();
            }
            if state.wants_pack() {
                self.tail_changed.notify_waiters();
            }
            durable
        };
        durable.iter().for_each(|(record, gate)| gate.open_to(record.txid));
        self.landed.notify_waiters();
    }
}

pub(super) async fn ship(wal: Arc<Wal>) {
    let (shipper, tasks) = (&wal.log, &wal.tasks);
    loop {
        let (gap, now) = (wal.cluster.store.segment_gap(), tasks.now());
        let link = wal.cluster.store.link_for_the_log();
        let step = {
            let mut state = shipper.state.lock();
            if state.is_hushed {
                return;
            }
            state.intake.set_link(link);
            state.log.set_link(link);
            let step = state.log.poll(now, gap);
            tasks.expect_commits_to_wait(state.log.usual_wait());
            state.writes_under_way += usize::from(matches!(step, Step::Send(_)));
            state.idle = matches!(step, Step::Idle(_));
            step
        };
        match step {
            Step::Send(segment) => tasks.spawn(Runtime::Log, send(wal.clone(), segment)),
            Step::Pace(due) | Step::Idle(due) => {
                unless(shipper.work_arrived.notified(), tasks.sleep(due - now)).await;
            }
        }
    }
}

/// Tells the operator while the log cannot meet its target.
pub(super) async fn watch_target(wal: Arc<Wal>, target: Duration) {
    loop {
        wal.tasks.sleep(TARGET_CHECKED_EVERY).await;
        if wal.log.misses_target() {
            let is_budget = wal.cluster.store.segment_gap() >= wal.log.gap().mul_f64(0.9);
            let limit = if is_budget { "--bucket-writes-per-s" } else { "the bucket's latency" };
            tracing::warn!(?target, limit, "the log cannot meet --commit-target");
        }
    }
}

async fn send(wal: Arc<Wal>, segment: Segment) {
    let slot = segment.slot;
    let was_silent = || wal.log.silence() > wal.cluster.config.lease;
    let fate = wal.log.cells.write(&wal.cluster.store, segment, was_silent).await;
    wal.log.state.lock().writes_under_way -= 1;
    match fate {
        Fate::Landed => wal.log.handle_landed(slot),
        Fate::Failed => {
            wal.log.state.lock().log.handle_failed(slot);
            clear_cell(&wal, slot).await;
        }
        Fate::Sealed => wal.tasks.end(),
    }
}

/// A failed write leaves the segment of the round before, which may hold deleted data, and an idle log
/// comes round only every seven minutes. So an empty segment takes the slot once no sealer reads that.
/// To everyone else it is a write that has landed late. It makes nothing durable, and gives no read lease.
async fn clear_cell(wal: &Wal, slot: Slot) {
    for _ in 0..CLEARING_TRIES {
        wal.tasks.sleep(CLEARING_PAUSE).await;
        let is_needless = slot < wal.log.state.lock().log.watermark();
        if is_needless && wal.log.cells.may_clear(slot) {
            let empty =
                Segment { slot, witnessed: Vec::new(), read_lease_ms: 0, records: Vec::new() };
            wal.log.cells.write(&wal.cluster.store, empty, || false).await;
        }
    }
}

/// What is known of a log's slots before they are sealed.
pub(crate) struct Look {
    pub sighting: Sighting,
    /// The slots that were found free, and the condition on which a seal would take each.
    pub free: BTreeMap<Slot, Condition>,
}

/// What a holder need not read back from its own log.
#[derive(Default)]
pub(crate) struct Remembered {
    pub landed: Vec<Slot>,
    /// All that those slots hold and that neither a published pack nor a checkpoint does.
    pub records: Vec<LogRecord>,
    /// The slots that segments were sent to. Of those not known to have landed, most will have when the seal comes.
    pub in_flight: Range<Slot>,
}

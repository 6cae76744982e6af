//! Runs a term's [`Log`] against the bucket.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::bundle::Segment;
use roost_format::index::Batch;
use roost_format::{LogRecord, Slot, Tenant, TermRecord};
use roost_protocol::health::Wait;
use roost_protocol::intake::Intake;
use roost_protocol::log::{Log, Step, fillable};
use roost_protocol::peeks::{self, Answer, Conditions, Peek, Peeks};
use roost_protocol::progress::Reading;
use roost_protocol::read_lease::{Needed, ReadLease};
use roost_protocol::suspicion::Sighting;
use tokio::sync::Notify;

use super::Wal;
use super::cells::{Cells, Fate};
use super::gate::Gate;
use super::shelf::{Logged, is_needed};
use crate::cluster::{Cluster, indexing};
use crate::config::Config;
use crate::runtime::tasks::{Tasks, unless, until};
use crate::storage::store::Store;
use crate::world::{Condition, Instant, Runtime, Version};

/// How long a watermark may wait for news of the writes that were left in doubt.
const SETTLING_TIME: Duration = Duration::from_millis(300);
/// Together about as long as an idle log takes to pass a window of slots.
const CLEARING_PAUSE: Duration = Duration::from_secs(6);
const CLEARING_TRIES: usize = 4;
const TARGET_CHECKED_EVERY: Duration = Duration::from_secs(30);

pub(crate) struct Shipper {
    state: Mutex<State>,
    pub(super) cells: Cells,
    read_lease: Mutex<ReadLease>,
    /// The requests that wait for the same witnesses, so that a witness wakes only those that it serves.
    cohorts: Mutex<BTreeMap<(Slot, Peek), Arc<Notify>>>,
    work_arrived: Notify,
    witness_called: Notify,
    landed: Notify,
    tail_changed: Notify,
    tasks: Tasks,
}

struct State {
    intake: Intake<Arc<Gate>>,
    log: Log<Arc<Gate>>,
    peeks: Peeks,
    /// The segment that would witness every request that has called for a witness.
    witnessed_by: Slot,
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
    pub fn new(
        record: &TermRecord,
        placeholders: &[Version],
        tasks: Tasks,
        config: &Config,
    ) -> Self {
        let mut log = Log::new(fillable(record.ring), tasks.now())
            .beginning_at(record.watermark)
            .aiming_at(config.commit_target)
            .leased_for(config.lease);
        let cells = Cells::new(record, placeholders);
        log.stop_before(cells.first_unfilled(), tasks.now());
        Self {
            state: Mutex::new(State {
                intake: Intake::new(config.packs.roll_bytes),
                log,
                peeks: Peeks::default(),
                witnessed_by: Slot(0),
                unpacked: Vec::new(),
                unpublished: VecDeque::new(),
                cut_to: record.watermark,
                idle: false,
                is_hushed: false,
                writes_under_way: 0,
            }),
            cells,
            read_lease: Mutex::new(ReadLease::new(config.lease)),
            cohorts: Mutex::default(),
            work_arrived: Notify::new(),
            witness_called: Notify::new(),
            landed: Notify::new(),
            tail_changed: Notify::new(),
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
                let waited = gate.waited_for(record.txid);
                log.append(record, gate);
                if log.handle_arrival(self.tasks.now(), waited) {
                    self.work_arrived.notify_one();
                }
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

    /// What a request that arrives now needs of a read lease. A strict one trusts no clock, and calls for
    /// a witness.
    pub fn need_read_lease(&self, strict: bool) -> Needed {
        if !strict {
            return Needed { arrived: self.tasks.now(), landed_to: Slot(0), peek: Peek::default() };
        }
        let needed = self.need_witness();
        self.call_witness(needed);
        needed
    }

    /// The same as a strict need, but no witness is called yet. Most requests commit, and need none.
    pub fn need_witness(&self) -> Needed {
        let (arrived, mut state) = (self.tasks.now(), self.state.lock());
        Needed {
            arrived,
            landed_to: state.log.next_slot().next(),
            peek: state.peeks.handle_arrival(),
        }
    }

    /// Asks for the witness that `needed` waits for. One serves all the requests that arrived before it.
    pub fn call_witness(&self, needed: Needed) {
        self.call_witness_before(0, needed);
    }

    /// The same for a step of a transaction, whose client will wait again for the commit.
    pub fn call_witness_for_a_step(&self, needed: Needed) {
        self.call_witness_before(1, needed);
    }

    fn call_witness_before(&self, further_waits: u32, needed: Needed) {
        if self.has_witnessed(needed) {
            return;
        }
        let mut state = self.state.lock();
        let (to_come, now) = (state.log.usual_wait() * further_waits, self.tasks.now());
        let is_news =
            state.peeks.want(needed.peek, to_come, now) | (state.witnessed_by < needed.landed_to);
        state.witnessed_by = state.witnessed_by.max(needed.landed_to);
        if is_news {
            self.witness_called.notify_one();
        }
    }

    pub(super) fn witness_called(&self) -> impl Future<Output = ()> {
        self.witness_called.notified()
    }

    /// What to do for the requests that have no witness yet, if there are any, and the slot to peek at.
    pub(super) fn poll_peeks(
        &self,
        budget_gap: Option<Duration>,
        overdue: Duration,
    ) -> Option<(peeks::Step, Option<Slot>)> {
        let mut state = self.state.lock();
        let State { log, peeks, witnessed_by, is_hushed, .. } = &mut *state;
        if *is_hushed || log.landed_to() >= *witnessed_by || !peeks.is_any_wanted() {
            return None;
        }
        let (slot, witnessed_by) = (log.last_usable_slot(), *witnessed_by);
        let (log_gap, log_wait) = (log.gap(), log.usual_wait());
        let conditions =
            Conditions { budget_gap: slot.and(budget_gap), log_gap, log_wait, overdue };
        let step = peeks.poll(self.tasks.now(), conditions);
        drop(state);
        if step.wants_segment {
            self.give_work(|state| state.log.want_landed_to(witnessed_by));
        }
        Some((step, slot))
    }

    pub(super) fn handle_peeked(&self, (peek, slot): (Peek, Slot), sent: Instant, is_free: bool) {
        let mut state = self.state.lock();
        let answer = match is_free {
            true => Answer::Unchanged,
            false if slot < state.log.next_slot() => Answer::Overtaken,
            false => Answer::Failed,
        };
        state.peeks.handle_answer(peek, answer, sent, self.tasks.now());
        self.read_lease.lock().note_peeks(&state.peeks);
        drop(state);
        if is_free { self.wake_the_witnessed() } else { self.witness_called.notify_one() }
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
    pub fn want_segment(&self) {
        self.give_work(|state| state.log.want_segment());
    }

    /// Sends a segment, and ends once that or a later one has landed. No peek will do.
    pub fn next_landing(&self) -> impl Future<Output = ()> {
        let landed_to = self.state.lock().log.next_slot().next();
        self.want_segment();
        until(&self.landed, move || (self.landed_to() >= landed_to).then_some(()))
    }

    /// Whether the log has landed lately. A read may need a fresher read lease than this does.
    pub fn has_read_lease(&self) -> bool {
        self.read_lease.lock().is_recent(self.tasks.now())
    }

    /// Returns once it is certain that no other node served this term's databases before the request arrived.
    pub async fn until_leased(&self, needed: Needed) {
        if !self.has_witnessed(needed) {
            let witnesses = (needed.landed_to, needed.peek);
            let cohort = self.cohorts.lock().entry(witnesses).or_default().clone();
            until(&cohort, || self.has_witnessed(needed).then_some(())).await;
        }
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

    pub(super) async fn settle_doubts(&self, store: &Store, watermark: Slot) {
        self.tasks.within(SETTLING_TIME, self.cells.settle_doubts(store, watermark)).await;
    }

    pub(super) fn next_slot(&self) -> Slot {
        self.state.lock().log.next_slot()
    }

    /// See [`Log::stop_before`].
    pub(super) fn stop_before(&self, unfilled: Option<Slot>) {
        self.state.lock().log.stop_before(unfilled, self.tasks.now());
        self.work_arrived.notify_one();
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

    fn has_witnessed(&self, needed: Needed) -> bool {
        self.read_lease.lock().has_witnessed(needed.landed_to, needed.peek)
    }

    fn wake_the_witnessed(&self) {
        let lease = *self.read_lease.lock();
        let is_served = |&(slot, peek): &_, _: &mut _| lease.has_witnessed(slot, peek);
        let served = Vec::from_iter(self.cohorts.lock().extract_if(.., is_served));
        served.iter().for_each(|(_, cohort)| cohort.notify_waiters());
    }

    fn give_work<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.idle) {
            self.work_arrived.notify_one();
        }
        work(&mut state)
    }

    fn handle_landed(&self, cluster: &Arc<Cluster>, slot: Slot) {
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
        let mut news = Batch { changes: Vec::with_capacity(durable.len()), ..Batch::default() };
        durable.iter().for_each(|(record, gate)| gate.open_to(record, &mut news));
        self.wake_the_witnessed();
        self.landed.notify_waiters();
        if !durable.is_empty() {
            let receipt = indexing::enter(cluster, news);
            durable.iter().for_each(|(record, gate)| gate.note_indexed(record.txid, &receipt));
        }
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
    let fate = wal.log.cells.write(&wal.cluster.store, segment, wal.tasks.now()).await;
    wal.log.state.lock().writes_under_way -= 1;
    match fate {
        Fate::Landed => wal.log.handle_landed(&wal.cluster, slot),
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
            wal.log.cells.write(&wal.cluster.store, Segment::empty(slot), wal.tasks.now()).await;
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

//! Finding the databases whose timers have come due.
//!
//! Every node asks the index's keeper, so that two workers are seldom sent to one database. For each tenant and
//! prefix that is asked for, the keeper holds a *watch*: the timers of the next few seconds, and all that are overdue.
//! They come from the index, and from [reminders](super::reminders). Nothing is read while nobody asks.
//!
//! A watch is only a cache. So any node can stand in for the keeper, and one that is full reads the rest later.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use roost_format::index::{Batch, Head, Names, Rescheduling, Timer, TimerKey};
use roost_format::table::{Rows, Run};
use roost_format::{Damage, DatabaseName, Tenant, TxId, keys};
use roost_memory::{Charge, Ledger};
use roost_protocol::agenda::Agenda;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::Cluster;
use super::indexing::{self, ask_keeper, keeper};
use super::messages::Message;
use super::reminders::{NEAR, ms_in};
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::storage::index::feed::{self, POLLED_EVERY};
use crate::storage::table::Seen;
use crate::world::{Instant, Runtime};

/// A watch is read so far ahead, once it reaches less than [`NEAR`].
const READ_AHEAD: Duration = Duration::from_secs(20);
const UNASKED_KEPT: Duration = Duration::from_secs(60);
/// How long the keeper holds a call, and how much longer its answer is waited for.
const HELD: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(1));
/// A waiter sleeps at least so long, so that it takes several rows at a time when they are dense.
const LEAST_SLEEP: Duration = Duration::from_millis(20);
/// A watch is charged for so many rows at a time.
const ROWS_PER_CHARGE: usize = 64;
/// Of a row with a long name.
const ROW_BYTES: usize = 320;
const MOST_ROWS: usize = 1 << 20;
const MOST_REMINDERS: usize = 1 << 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub tenant: Tenant,
    pub names: Names,
    pub limit: usize,
    /// A database is given so long before it is due.
    pub ahead: Duration,
    pub wait: Duration,
}

/// A database whose earliest due time was this, as of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub name: DatabaseName,
    pub due_ms: u64,
    pub txid: TxId,
}

/// `None` if the watch has not been read yet, so that an empty answer would prove nothing.
type Answer = Result<Option<Vec<Listed>>, Failure>;

#[derive(Default)]
pub(crate) struct Watches {
    state: Mutex<State>,
    begun: Notify,
}

#[derive(Default)]
struct State {
    /// By prefix, and then by whose it is and whether the prefix is a whole name.
    watches: BTreeMap<String, BTreeMap<(Tenant, bool), Watch>>,
    /// The lengths of those prefixes.
    lengths: BTreeSet<usize>,
    /// Those that a new watch would not find in the index yet.
    reminders: VecDeque<(Instant, TimerKey, Timer)>,
    is_followed: bool,
    /// The latest time at which rows may have been handed out.
    latest_ms: u64,
    /// Why the last read of the index failed.
    damaged: Option<Damaged>,
    /// The index does not have the timers from format 4 yet.
    is_upgrading: bool,
}

struct Watch {
    agenda: Agenda,
    /// It has had every row of the index that is due before this.
    read_to_ms: u64,
    /// What that will be after the read that is under way. Later rows are left to the next.
    reading_to_ms: u64,
    is_read: bool,
    asked_at: Instant,
    ledger: Arc<Ledger>,
    memory: Vec<Charge>,
    changed: Arc<Notify>,
}

impl Watch {
    fn make_room(&mut self, tenant: &Tenant) -> bool {
        let rows = self.agenda.rows();
        if rows >= self.memory.len() * ROWS_PER_CHARGE && rows < MOST_ROWS {
            self.memory.extend(self.ledger.try_charge_wait(tenant, ROWS_PER_CHARGE * ROW_BYTES));
        }
        rows < self.memory.len() * ROWS_PER_CHARGE
    }

    fn offer(&mut self, tenant: &Tenant, key: &TimerKey, timer: Timer, now_ms: u64) {
        let due_ms = key.0;
        if self.agenda.knows(key) || due_ms < self.reading_to_ms && self.make_room(tenant) {
            let next_ms = self.agenda.next_ms();
            self.agenda.learn(key, timer, now_ms);
            if self.agenda.next_ms() != next_ms {
                self.changed.notify_waiters();
            }
        } else if !timer.is_cleared {
            self.reading_to_ms = self.reading_to_ms.min(due_ms);
            self.read_to_ms = self.read_to_ms.min(due_ms);
        }
    }
}

impl State {
    fn offer(&mut self, key: &TimerKey, timer: Timer, now_ms: u64) {
        self.for_each_of(key.1.as_str(), |tenant, watch| watch.offer(tenant, key, timer, now_ms));
    }

    fn for_each_of(&mut self, name: &str, mut act: impl FnMut(&Tenant, &mut Watch)) {
        for &length in self.lengths.range(..=name.len()) {
            let watches = self.watches.get_mut(&name[..length]).into_iter().flatten();
            for ((tenant, _), watch) in watches.filter(|it| !it.0.1 || length == name.len()) {
                act(tenant, watch);
            }
        }
    }

    fn all(&mut self) -> impl Iterator<Item = &mut Watch> {
        self.watches.values_mut().flat_map(BTreeMap::values_mut)
    }

    /// False if no watch is left.
    fn prune(&mut self, now: Instant, now_ms: u64) -> bool {
        // What was handed out while the clock was far ahead would be held until then.
        if now_ms + (NEAR.as_millis() as u64) < self.latest_ms {
            self.watches.clear();
            self.latest_ms = now_ms;
        }
        self.watches.retain(|_, watches| {
            watches.retain(|_, watch| now - watch.asked_at < UNASKED_KEPT);
            !watches.is_empty()
        });
        self.reminders.retain(|&(at, ..)| now - at <= NEAR);
        self.lengths = self.watches.keys().map(String::len).collect();
        for watch in self.all() {
            watch.agenda.forget_cleared(now_ms);
            watch.memory.truncate(watch.agenda.rows() / ROWS_PER_CHARGE + 1);
        }
        self.is_followed = !self.watches.is_empty();
        self.damaged.take_if(|_| !self.is_followed);
        self.is_followed
    }

    /// From when the index must be read, if it must, for every watch to reach `near_ms`. Each is then read up to `to_ms`.
    fn begin_reading(&mut self, near_ms: u64, to_ms: u64) -> Option<u64> {
        // A full watch waits until half of it has been handed out.
        let has_room = |it: &&mut Watch| it.agenda.rows() < MOST_ROWS / 2;
        let from_ms = self.all().filter(has_room).map(|it| it.read_to_ms).min();
        from_ms.filter(|&from_ms| from_ms < near_ms)?;
        self.all().filter(has_room).for_each(|it| it.reading_to_ms = to_ms.max(it.read_to_ms));
        from_ms
    }
}

impl Watches {
    pub fn remind(&self, cluster: &Cluster, timers: Rows<Timer>) {
        let (now, now_ms) = (cluster.tasks.now(), ms_in(cluster, Duration::ZERO));
        let mut state = self.state.lock();
        for (key, timer) in timers {
            state.for_each_of(key.1.as_str(), |tenant, watch| {
                watch.offer(tenant, &key, timer, now_ms);
                if watch.agenda.end_hold(&key, timer) {
                    watch.changed.notify_waiters();
                }
            });
            state.reminders.push_back((now, key, timer));
        }
        let stale = state.reminders.partition_point(|&(at, ..)| now - at > NEAR);
        let surplus = state.reminders.len().saturating_sub(MOST_REMINDERS);
        state.reminders.drain(..stale.max(surplus));
    }
}

/// The databases that are due, earliest first, or none after the wait. Each is held from other callers for some
/// seconds, or until a later due time of it is durable. A look that commits none must be followed by [`correct`].
pub(crate) async fn take(
    cluster: &Arc<Cluster>,
    ledger: &Arc<Ledger>,
    mut wanted: Wanted,
) -> Result<Vec<Listed>, Failure> {
    let tasks = &cluster.tasks;
    let (end, mut silent_since) = (tasks.now() + wanted.wait, tasks.now());
    loop {
        wanted.wait = (end - tasks.now()).min(HELD.0);
        let is_silent = tasks.now() - silent_since > HELD.0 + HELD.1;
        let answer = match keeper(cluster).filter(|_| !is_silent) {
            None => take_here(cluster, ledger, &wanted).await,
            Some(keeper) => {
                let message = Message::Due(Box::new(wanted.clone()));
                match ask_keeper(cluster, &keeper, &message, HELD.0 + HELD.1).await {
                    Ok(answer) => answer,
                    Err(_) => {
                        tasks.sleep(POLLED_EVERY / 4).await;
                        continue;
                    }
                }
            }
        };
        silent_since = tasks.now();
        match answer? {
            Some(due) if !due.is_empty() || tasks.now() >= end => return Ok(due),
            None if tasks.now() >= end + cluster.config.patience / 2 => {
                return Err(Failure::retry("The index of timers could not be read in time"));
            }
            _ => {}
        }
    }
}

/// For a look at a database that was `listed`, which found this due time as of a durable transaction. The same time ends the hold.
pub(crate) fn correct(cluster: &Arc<Cluster>, listed: &Listed, txid: TxId, due_ms: Option<u64>) {
    let (mut batch, from_ms) = (Batch::default(), Some(listed.due_ms));
    batch.add_timers(Rescheduling { txid, from_ms, to_ms: due_ms }.rows_of_a_look(&listed.name));
    indexing::enter(cluster, batch);
}

/// The keeper's side of [`take`].
pub(crate) async fn take_here(
    cluster: &Arc<Cluster>,
    ledger: &Arc<Ledger>,
    wanted: &Wanted,
) -> Answer {
    let (tasks, began) = (&cluster.tasks, cluster.tasks.now());
    let changed = watch(cluster, ledger, wanted)?;
    loop {
        let (next_change, by_ms) = (changed.notified(), ms_in(cluster, wanted.ahead));
        let (is_read, next_ms) = {
            let State { watches, damaged, latest_ms, is_upgrading, .. } =
                &mut *cluster.agenda.state.lock();
            *latest_ms = by_ms.saturating_sub(wanted.ahead.as_millis() as u64).max(*latest_ms);
            let whose = (wanted.tenant.clone(), wanted.names.is_exact);
            let watch = watches.get_mut(&wanted.names.prefix).and_then(|it| it.get_mut(&whose));
            let Some(watch) = watch else { return Ok(None) };
            let due = std::iter::from_fn(|| watch.agenda.take(by_ms)).take(wanted.limit);
            let listed = |((due_ms, name), Timer { txid, .. })| Listed { name, due_ms, txid };
            match (Vec::from_iter(due.map(listed)), damaged) {
                (due, _) if !due.is_empty() => return Ok(Some(due)),
                (_, Some(damaged)) => return Err(damaged.clone().into()),
                _ if *is_upgrading
                    && watch.is_read
                    && tasks.now() >= began + wanted.wait.min(HELD.0) =>
                {
                    return Err(Failure::retry(
                        "`roost upgrade` has not finished, so more timers may be due",
                    ));
                }
                _ => (watch.is_read, watch.agenda.next_ms()),
            }
        };
        let left = began + if is_read { wanted.wait.min(HELD.0) } else { HELD.0 } - tasks.now();
        if left.is_zero() {
            return Ok(is_read.then(Vec::new));
        }
        let until_next = next_ms.map_or(left, |it| Duration::from_millis(it.saturating_sub(by_ms)));
        tasks.within(until_next.max(LEAST_SLEEP).min(left), next_change).await;
    }
}

/// Begins a watch, or keeps it alive.
fn watch(
    cluster: &Arc<Cluster>,
    ledger: &Arc<Ledger>,
    Wanted { tenant, names, .. }: &Wanted,
) -> Result<Arc<Notify>, Failure> {
    let (asked_at, whose) = (cluster.tasks.now(), (tenant.clone(), names.is_exact));
    let state = &mut *cluster.agenda.state.lock();
    if let Some(watch) = state.watches.get_mut(&names.prefix).and_then(|it| it.get_mut(&whose)) {
        watch.asked_at = asked_at;
        return Ok(watch.changed.clone());
    }
    let memory = ledger.try_charge_wait(tenant, ROWS_PER_CHARGE * ROW_BYTES);
    let changed = Arc::<Notify>::default();
    let watch = Watch {
        agenda: Agenda::default(),
        read_to_ms: 0,
        reading_to_ms: 0,
        is_read: false,
        asked_at,
        ledger: ledger.clone(),
        memory: vec![memory.map_err(Failure::too_many_waits)?],
        changed: changed.clone(),
    };
    state.watches.entry(names.prefix.clone()).or_default().insert(whose, watch);
    state.lengths.insert(names.prefix.len());
    cluster.agenda.begun.notify_one();
    if !std::mem::replace(&mut state.is_followed, true) {
        cluster.tasks.spawn(Runtime::Background, follow(cluster.clone()));
    }
    Ok(changed)
}

/// Keeps the watches up with the index, for as long as there are any.
async fn follow(cluster: Arc<Cluster>) {
    let (tasks, state, mut followed) = (&cluster.tasks, &cluster.agenda.state, None);
    while state.lock().prune(tasks.now(), ms_in(&cluster, Duration::ZERO)) {
        let began = tasks.now();
        let damaged = catch_up(&cluster, &mut followed).await.err();
        if let Some(damaged) = &damaged {
            cluster.store.report_damage(damaged, "timers may not come due");
            state.lock().all().for_each(|watch| watch.changed.notify_waiters());
        }
        state.lock().damaged = damaged;
        // New watches cannot keep it busy for more than half of the time.
        tasks.sleep((tasks.now() - began).min(POLLED_EVERY)).await;
        tasks.within(began + POLLED_EVERY - tasks.now(), cluster.agenda.begun.notified()).await;
    }
}

/// `followed` is the last head whose recent rows the watches have had.
async fn catch_up(
    cluster: &Cluster,
    followed: &mut Option<Arc<Seen<Head>>>,
) -> Result<(), Damaged> {
    let (store, state, why) = (&*cluster.store, &cluster.agenda.state, Purpose::Upkeep);
    let (table, now_ms) = (&store.index.head, ms_in(cluster, Duration::ZERO));
    let (extent, _) = feed::extent(store, store.tasks.now(), Duration::ZERO).await?;
    let is_current =
        |seen: &Arc<Seen<Head>>| seen.head.extent == extent && seen.head.lacks_timers.is_none();
    if !followed.as_ref().is_some_and(is_current) {
        let seen = match table.last_seen().filter(is_current) {
            Some(seen) => seen,
            None => table.read(store, why).await?,
        };
        let (Head { extent, timers, .. }, mut state) = (&seen.head, state.lock());
        state.is_upgrading = seen.head.lacks_timers == Some(Head::UPGRADING);
        let is_continued = |earlier: Arc<Seen<Head>>| {
            earlier.head.extent.chain == extent.chain && timers.continues(&earlier.head.timers.runs)
        };
        if !followed.replace(seen.clone()).is_some_and(is_continued) {
            state.all().for_each(|watch| watch.read_to_ms = 0);
        }
        let rows = timers.spilled.iter().chain(&timers.recent);
        rows.for_each(|(key, &timer)| state.offer(key, timer, now_ms));
    }
    let to_ms = ms_in(cluster, READ_AHEAD);
    let from_ms = state.lock().begin_reading(ms_in(cluster, NEAR), to_ms);
    if let Some(from_ms) = from_ms {
        let pick = |run: &Run<Timer>| run.blocks_between((&from_ms, &to_ms), |key| &key.0);
        // Outside that stretch, another run may have what clears a row.
        let offer = |key: TimerKey, timer: Timer| {
            if (from_ms..to_ms).contains(&key.0) && !timer.is_cleared {
                state.lock().offer(&key, timer, now_ms);
            }
        };
        let reminders = state.lock().reminders.clone();
        reminders.iter().for_each(|(_, key, timer)| state.lock().offer(key, *timer, now_ms));
        table.visit(store, why, pick, offer).await?;
        for watch in state.lock().all().filter(|it| it.read_to_ms >= from_ms) {
            watch.read_to_ms = watch.reading_to_ms.min(to_ms.max(watch.read_to_ms));
            watch.is_read |= watch.read_to_ms > 0 || watch.agenda.rows() > 0;
            watch.changed.notify_waiters();
        }
    }
    // A later round finds what comes of it.
    feed::probe(&cluster.store, extent, None).now_or_never().transpose()?;
    match followed.as_ref().and_then(|seen| seen.head.lacks_timers) {
        None | Some(Head::UPGRADING) => Ok(()),
        Some(_) => Err(Damaged::at(keys::TIMER_RUNS)(Damage::Missing)),
    }
}

//! The bucket. A request takes effect at one moment on its way, and travels in a task of the
//! world's, so it lands whether or not its sender is still there.

mod fault;
mod links;
mod port;

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use roost_format::bundle::Label;
use roost_format::keys::{self, Layout};
use roost_format::{FleetRecord, Stored};
use roost_layout as layout;
use roost_node::world::{self, Condition, HangUp, Listed, Object, Progress, Put, Version};

pub use self::fault::{BucketFault, Refuser, Requests};
use self::links::{Direction, Limits, Links};
use self::port::{Mishap, Port};
use super::host::{CLOCK_SKEWED, WALL_CLOCK_S};
use super::{Faults, InForce, Machine};
use crate::check::{Audit, require};
use crate::sim::{Process, Sim};

/// A transfer looks this often at whether its share has changed, and at whether its sender is there.
const TRANSFER_STEP: Duration = Duration::from_millis(50);
/// This much of a write is still sent after its sender has given up or died.
const SOCKET_BUFFER_BYTES: usize = 256 << 10;

/// How the bucket behaves between faults. The last four are chances for each request.
#[derive(Clone, Copy, Debug)]
pub struct Climate {
    pub latency: Duration,
    /// A request takes up to this many times more or less.
    pub spread: f64,
    /// Of one request.
    pub bytes_per_s: f64,
    /// Of one machine's requests together, each way.
    pub link_bytes_per_s: f64,
    /// Of all requests together.
    pub total_bytes_per_s: f64,
    /// A larger write is refused.
    pub max_object_bytes: usize,
    pub stalls: f64,
    /// 503s and 409s.
    pub refusals: f64,
    pub lost_replies: f64,
    /// The sender hears of a failure, and the request takes effect up to minutes afterwards.
    pub late_writes: f64,
}

impl Climate {
    /// Every small request takes exactly this long, none fails, and none is in another's way.
    pub fn steady(latency: Duration) -> Self {
        let [stalls, refusals, lost_replies, late_writes] = [0.0; 4];
        Self {
            latency,
            spread: 1.0,
            bytes_per_s: 50e6,
            link_bytes_per_s: f64::INFINITY,
            total_bytes_per_s: f64::INFINITY,
            max_object_bytes: usize::MAX,
            stalls,
            refusals,
            lost_replies,
            late_writes,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Get,
    Put,
    List,
    Delete,
}

#[derive(Clone, Debug)]
pub struct BucketRequest {
    pub sent: Duration,
    pub from: Machine,
    pub verb: Verb,
    /// Of a batch of deletes, the first.
    pub key: String,
    /// That a read asks for.
    pub range: Option<std::ops::Range<u64>>,
    /// That a write sends.
    pub bytes: usize,
}

#[derive(Clone)]
pub struct Bucket(Arc<Shared>);

struct Shared {
    sim: Sim,
    audit: Audit,
    /// By key, and not by stored key, so that faults, checks and stories need not know the layout.
    objects: Mutex<BTreeMap<String, Object>>,
    /// As `fleet` first said. A request that is spelt in the other layout finds nothing.
    layout: OnceLock<Layout>,
    climate: Mutex<Climate>,
    links: Links,
    faults: Faults<Injected>,
    recording: Mutex<Option<Vec<BucketRequest>>>,
    clock_error_s: Mutex<f64>,
}

struct Injected {
    /// `None` strikes every machine.
    on: Option<Machine>,
    fault: BucketFault,
    at: Duration,
}

impl Bucket {
    pub(crate) fn new(sim: &Sim, audit: Audit, climate: Climate) -> Self {
        let (objects, layout, links, faults, recording, clock_error_s) = Default::default();
        let (sim, climate) = (sim.clone(), Mutex::new(climate));
        Self(Arc::new(Shared {
            sim,
            audit,
            objects,
            layout,
            climate,
            links,
            faults,
            recording,
            clock_error_s,
        }))
    }

    pub fn set_climate(&self, climate: Climate) {
        *self.0.climate.lock() = climate;
    }

    /// From now on its clock is fast by this much.
    pub fn set_clock_error(&self, seconds: f64) {
        self.0.sim.reach(CLOCK_SKEWED);
        *self.0.clock_error_s.lock() = seconds;
    }

    pub fn inject(&self, on: Option<Machine>, fault: BucketFault) -> InForce {
        use BucketFault::{CachesBadCopies, CutsObjects, DeniesKeys, Garbles};
        if matches!(fault, DeniesKeys(_) | CutsObjects(_) | Garbles(_) | CachesBadCopies(_)) {
            self.0.sim.expect_damage();
        }
        self.0.faults.add(&self.0.sim, Injected { on, fault, at: self.0.sim.now() })
    }

    /// The requests that are sent while `work` runs.
    pub async fn requests_during(&self, work: impl Future) -> Vec<BucketRequest> {
        *self.0.recording.lock() = Some(Vec::new());
        work.await;
        self.0.recording.lock().take().unwrap_or_default()
    }

    /// The keys that a [selector](roost_layout::selects) picks out.
    pub fn keys(&self, selector: &str) -> Vec<String> {
        let mut keys = Listed::keys(self.0.list(layout::prefix_of(selector), None, usize::MAX));
        keys.retain(|key| layout::selects(selector, key));
        keys
    }

    /// Those of [`Self::keys`] that no longer hold the placeholder which a log's cell begins with.
    pub fn used_cells(&self, selector: &str) -> Vec<String> {
        let mut keys = self.keys(selector);
        keys.retain(|key| !layout::is_placeholder(key, &self.bytes(key)));
        keys
    }

    pub fn bytes(&self, key: &str) -> Vec<u8> {
        self.0.objects.lock()[key].bytes.to_vec()
    }

    /// For a backup's target, whose `fleet` is written last.
    pub(crate) fn expect_layout_of(&self, original: &Self) {
        _ = self.0.layout.set(original.0.layout());
    }

    /// Adds objects that no node wrote.
    pub fn preload(&self, objects: Vec<(String, Bytes)>) {
        for (key, bytes) in objects {
            self.0.note_layout(&key, &bytes);
            self.0.audit.handle_preload(&key, &bytes);
            self.0.objects.lock().insert(key, self.0.written_now(bytes));
        }
    }

    /// Another bucket, with the objects that this one has now.
    pub(crate) fn copy(&self, audit: Audit) -> Self {
        let copy = Self::new(&self.0.sim, audit, *self.0.climate.lock());
        let objects = self.0.objects.lock();
        copy.preload(objects.iter().map(|(key, it)| (key.clone(), it.bytes.clone())).collect());
        copy
    }

    /// Changes an object behind everyone's back, or with `None` removes it. It ends the audit.
    pub fn tamper(&self, key: &str, change: impl FnOnce(Vec<u8>) -> Option<Vec<u8>>) {
        self.0.audit.stop();
        self.0.sim.expect_damage();
        let mut objects = self.0.objects.lock();
        let old = objects.remove(key).expect("only what is there is tampered with");
        objects.extend(
            change(old.bytes.into()).map(|new| (key.to_owned(), self.0.written_now(new.into()))),
        );
    }

    /// Puts back an object that was [tampered](Self::tamper) with, or removed.
    pub fn restore(&self, key: &str, bytes: Vec<u8>) {
        self.0.objects.lock().insert(key.to_owned(), self.0.written_now(bytes.into()));
    }

    /// A copy of an earlier write that creates an object lands now.
    pub fn land_late(&self, key: &str, bytes: Vec<u8>) {
        self.0.audit.stop();
        self.0
            .objects
            .lock()
            .entry(key.to_owned())
            .or_insert_with(|| self.0.written_now(bytes.into()));
    }

    pub(crate) fn port(&self, machine: Machine) -> Arc<dyn world::Bucket> {
        Arc::new(Port { bucket: self.0.clone(), machine, bypasses_caches: false.into() })
    }
}

/// As on S3, the same bytes always have the same version.
fn object(bytes: Bytes, date: Option<Duration>) -> Object {
    Object { version: Version(format!("{:x}", xxhash_rust::xxh3::xxh3_64(&bytes))), bytes, date }
}

impl Shared {
    fn written_now(&self, bytes: Bytes) -> Object {
        let origin_s = (WALL_CLOCK_S + *self.clock_error_s.lock()) as u64;
        object(bytes, Some(Duration::from_secs(origin_s + self.sim.now().as_secs())))
    }

    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<Listed> {
        let start = after.map_or(Bound::Included(prefix), Bound::Excluded);
        let objects = self.objects.lock();
        let rest = objects.range::<str, _>((start, Bound::Unbounded));
        let under = rest.take_while(|(key, _)| key.starts_with(prefix));
        under.take(limit).map(|(key, object)| Listed::of(key, object)).collect()
    }

    fn layout(&self) -> Layout {
        self.layout.get().copied().unwrap_or_default()
    }

    fn note_layout(&self, key: &str, bytes: &[u8]) {
        if key == keys::FLEET
            && let Ok(fleet) = FleetRecord::decode(bytes)
        {
            let is_kept = *self.layout.get_or_init(|| fleet.layout) == fleet.layout;
            self.sim.uphold(
                "a fleet keeps its layout",
                require(is_kept, || format!("{:?}", fleet.layout)),
            );
        }
    }

    /// One in the other layout is given a key that no fleet has, so that the audit refuses a write of it.
    fn key_of(&self, stored: &str) -> String {
        // A trial's key is an object's with a suffix.
        let (object, suffix) = stored.split_at(stored.find('~').unwrap_or(stored.len()));
        let (key, spelt_in) = Layout::key_of(object);
        // The catalogue is written before `fleet`, and must then be in the layout that that names.
        if key.starts_with(keys::CATALOGUE) {
            self.layout.get_or_init(|| spelt_in);
        }
        let is_right = self.layout().stored(&key) == object;
        format!("{}{key}{suffix}", if is_right { "" } else { "misspelt/" })
    }

    /// The same for a listing's prefix. That of one shard is taken for its whole root.
    fn prefix_of(&self, stored: &str) -> String {
        let root = stored.get(3..).filter(|root| self.layout().scatters(root));
        root.map_or_else(|| self.key_of(stored), str::to_owned)
    }

    fn list_stored(&self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<Listed> {
        if self.layout() == Layout::KindFirst {
            return self.list(prefix, after, limit);
        }
        // A shard's keys begin with one of four bytes, so the others need not be gone through.
        let under = self.prefix_of(prefix);
        let shard = prefix.get(..2).and_then(|it| u8::from_str_radix(it, 16).ok());
        let parts = match shard.filter(|_| self.layout().scatters(&under)) {
            Some(shard) => Vec::from_iter((0..4).map(|n| format!("{under}{:02x}", shard * 4 + n))),
            None => vec![under],
        };
        let mut all = Vec::from_iter(parts.iter().flat_map(|it| self.list(it, None, usize::MAX)));
        all.iter_mut().for_each(|it| it.key = Layout::HashFirst.stored(&it.key).into_owned());
        all.retain(|it| it.key.starts_with(prefix) && Some(it.key.as_str()) > after);
        all.sort_by(|a, b| a.key.cmp(&b.key));
        all.truncate(limit);
        all
    }

    fn list_for(
        &self,
        from: Machine,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Vec<Listed> {
        let (mut keys, dice) = (self.list_stored(prefix, after, limit), self.sim.dice());
        if self.has_fault(from, |fault| fault == BucketFault::ShortListings) {
            self.sim.reach("bucket: a listing was short");
            match dice.pick(&[None, Some(0.1), Some(0.5), Some(1.0)]) {
                Some(left_out) => keys.retain(|_| !dice.chance(left_out)),
                None => keys.truncate(dice.among(0..keys.len() + 1)),
            }
        }
        keys
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, Mishap> {
        let found = self.objects.lock().get(key).map(|whole| whole.cut(range));
        let outcome = if found.is_some() { "something" } else { "nothing" };
        self.sim.reach(&format!("bucket: a read of {} found {outcome}", kind(key)));
        found.ok_or(Mishap::Store(404, "NoSuchKey"))
    }

    fn put(
        &self,
        from: Machine,
        key: String,
        bytes: Bytes,
        when: &Condition,
    ) -> Result<Put, Mishap> {
        if bytes.len() > self.climate.lock().max_object_bytes {
            self.sim.reach("bucket: an object was too large");
            return Err(Mishap::Store(400, "EntityTooLarge"));
        }
        let (new, mut objects) = (self.written_now(bytes), self.objects.lock());
        let found = objects.get(&key);
        if !when.holds_for(found) {
            let is_own = found.is_some_and(|found| found.version == new.version);
            let rival = if is_own { "its own copy" } else { "another" };
            self.sim.reach(&format!("bucket: a write to {} lost to {rival}", kind(&key)));
            let is_there = found.is_some();
            return Err(if is_there {
                Mishap::Store(412, "PreconditionFailed")
            } else {
                Mishap::Store(404, "NoSuchKey")
            });
        }
        self.sim.trace(new.version.0.as_bytes());
        self.note_layout(&key, &new.bytes);
        self.audit.handle_write(from, &key, &new.bytes);
        objects.insert(key, new.clone());
        Ok(Put::Won(new.version, new.date))
    }

    fn delete(&self, from: Machine, keys: &[String]) {
        for key in keys {
            if self.objects.lock().remove(key).is_some() {
                self.audit.handle_delete(from, key);
            }
        }
    }

    /// The first that `wanted` makes something of, given a fault and how long it has lasted.
    fn find_fault<T>(
        &self,
        from: Machine,
        wanted: impl Fn(BucketFault, Duration) -> Option<T>,
    ) -> Option<T> {
        self.faults.find(|&Injected { on, fault, at }| {
            wanted(fault, self.sim.now() - at).filter(|_| on.is_none_or(|machine| machine == from))
        })
    }

    fn has_fault(&self, from: Machine, wanted: impl Fn(BucketFault) -> bool) -> bool {
        self.find_fault(from, |fault, _| wanted(fault).then_some(())).is_some()
    }

    async fn hold_while(&self, from: Machine, holds: impl Fn(BucketFault) -> bool) {
        while self.has_fault(from, &holds) {
            self.sim.sleep(self.sim.dice().seconds(0.1..1.0)).await;
        }
    }

    /// A round trip, apart from the time that its bytes take.
    fn latency(&self, from: Machine) -> Duration {
        let (dice, climate) = (self.sim.dice(), *self.climate.lock());
        let mut time =
            climate.latency.mul_f64(dice.magnitude(1.0 / climate.spread..climate.spread));
        if self.has_fault(from, |fault| fault == BucketFault::Slow) {
            time = time.mul_f64(dice.magnitude(2.0..30.0));
        }
        if dice.chance(climate.stalls) {
            time += dice.seconds(1.0..30.0);
        }
        let slower = self.find_fault(from, |fault, lasted| match fault {
            BucketFault::SlowRoute { by, over } if lasted < over => {
                Some(by.mul_f64(lasted.div_duration_f64(over)))
            }
            BucketFault::SlowRoute { by, .. } => Some(by),
            _ => None,
        });
        let queueing = self.find_fault(from, |fault, _| {
            let BucketFault::Bloated { bytes_per_s, buffer } = fault else { return None };
            let queued = self.links.unsent_bytes(from, self.sim.now());
            Some(buffer.min(Duration::from_secs_f64(queued / bytes_per_s)))
        });
        time + slower.unwrap_or_default() + queueing.unwrap_or_default()
    }

    fn limits(&self, from: Machine) -> Limits {
        let climate = *self.climate.lock();
        let narrow = self.find_fault(from, |fault, _| match fault {
            BucketFault::Narrow { bytes_per_s } | BucketFault::Bloated { bytes_per_s, .. } => {
                Some(bytes_per_s)
            }
            _ => None,
        });
        let link = narrow.unwrap_or(f64::INFINITY).min(climate.link_bytes_per_s);
        Limits { transfer: climate.bytes_per_s, link, total: climate.total_bytes_per_s }
    }

    /// It breaks off if its sender hangs up.
    async fn transfer(
        &self,
        link @ (from, direction): (Machine, Direction),
        bytes: usize,
        hang_up: &mut HangUp,
        progress: &Progress,
    ) -> Result<(), Mishap> {
        if bytes == 0 {
            return Ok(());
        }
        let buffered = if direction == Direction::Up { SOCKET_BUFFER_BYTES } else { 0 };
        let transfer = self.links.begin(|| self.sim.now(), link, self.limits(from), bytes);
        progress.begin();
        let mut unreported = bytes;
        while let (bytes_left @ 1.., time_left) = transfer.left(self.limits(from)) {
            progress.advance(unreported.saturating_sub(bytes_left) as u64);
            unreported = bytes_left;
            if bytes_left > buffered && hang_up.try_recv().is_err() {
                self.sim.reach("bucket: a transfer was abandoned");
                return Err(Mishap::Broken);
            }
            self.sim.sleep(time_left.clamp(Duration::from_nanos(1), TRANSFER_STEP)).await;
        }
        progress.advance(unreported as u64);
        Ok(())
    }

    async fn carry<T: Send + 'static>(
        self: Arc<Self>,
        request: BucketRequest,
        mut hang_up: HangUp,
        progress: Progress,
        effect: impl FnOnce(&Self) -> Result<(T, usize), Mishap> + Send + 'static,
    ) -> Result<T, Mishap> {
        let (sim, dice, climate) = (&self.sim, self.sim.dice(), *self.climate.lock());
        let BucketRequest { from, verb, ref key, bytes, .. } = request;
        let swallows = |fault| match fault {
            BucketFault::Hang(on) => on.include(&request),
            BucketFault::Swallows(on, percent) => {
                on.include(&request) && dice.chance(f64::from(percent) / 100.0)
            }
            _ => false,
        };
        if self.has_fault(from, swallows) {
            sim.reach("bucket: a request was swallowed");
            let _ = hang_up.await;
            return Err(Mishap::Broken);
        }
        let time = self.latency(from);
        let way_there = time.mul_f64(dice.fraction());
        sim.sleep(way_there).await;
        self.transfer((from, Direction::Up), bytes, &mut hang_up, &Progress::default()).await?;
        let stalls = |fault| match fault {
            BucketFault::StallUnder(at) => layout::selects(at, key),
            BucketFault::StallWritesUnder(at) => Requests::WritesUnder(at).include(&request),
            _ => fault == BucketFault::Stall,
        };
        self.hold_while(from, stalls).await;

        let suffers = |wanted| self.has_fault(from, |fault| fault == wanted);
        if suffers(BucketFault::Unreachable) {
            return Err(Mishap::NoConnection);
        }
        let refuser = self.find_fault(from, |fault, _| match fault {
            BucketFault::Errors(on, refuser) if on.include(&request) => Some(refuser),
            _ => None,
        });
        if let Some(refuser) = refuser {
            sim.reach(&format!("bucket: refused by {refuser:?}"));
            if matches!(refuser, Refuser::ProxyAfterwards(_)) {
                let _ = effect(&self);
            }
            return Err(refuser.into());
        }
        let denies =
            |fault| matches!(fault, BucketFault::DeniesKeys(at) if layout::selects(at, key));
        if verb == Verb::Get && self.has_fault(from, denies) {
            return Err(Mishap::Store(404, "NoSuchKey"));
        }
        let is_busy =
            |fault| matches!(fault, BucketFault::BusyKeys(at) if layout::selects(at, key));
        if verb == Verb::Put && self.has_fault(from, is_busy) {
            return Err(Mishap::BusyKey);
        }
        let is_full =
            |fault| matches!(fault, BucketFault::ThrottleUnder(at) if layout::selects(at, key));
        let throttled = match () {
            () if self.has_fault(from, is_full) => 1.0,
            () if suffers(BucketFault::Throttle) => 0.8,
            () if suffers(BucketFault::Limited) => 0.5,
            () => climate.refusals / 4.0,
        };
        if dice.chance(throttled) {
            return Err(Mishap::Store(503, "SlowDown"));
        }
        if verb == Verb::Put && dice.chance(climate.refusals) {
            return Err(Mishap::Store(409, "ConditionalRequestConflict"));
        }
        let is_aimed_at =
            |fault| matches!(fault, BucketFault::LateWrites(at) if layout::selects(at, key));
        let late = if self.has_fault(from, is_aimed_at) { 0.5 } else { climate.late_writes };
        if matches!(verb, Verb::Put | Verb::Delete) && dice.chance(late) {
            let longest_s = dice.pick(&[2.0, 60.0, 60.0, 300.0]);
            let (bucket, delay) = (self.clone(), sim.sleep(dice.seconds(0.05..longest_s)));
            sim.spawn(Process::WORLD, None, delay.map(move |()| drop(effect(&bucket))).boxed());
            return Err(Mishap::Broken);
        }

        let answer = effect(&self);
        sim.sleep(time - way_there).await;
        let bytes = answer.as_ref().map_or(0, |&(_, bytes)| bytes);
        let stops = |fault| matches!(fault, BucketFault::StopsHalfway(on) if on.include(&request));
        if bytes as u64 > Label::BYTES && self.has_fault(from, stops) {
            sim.reach("bucket: a reply stopped halfway");
            progress.advance(bytes as u64 / 2);
            let _ = hang_up.await;
            return Err(Mishap::Broken);
        }
        self.transfer((from, Direction::Down), bytes, &mut hang_up, &progress).await?;
        self.hold_while(from, |fault| fault == BucketFault::Deaf).await;
        if dice.chance(climate.lost_replies) { Err(Mishap::Broken) } else { Ok(answer?.0) }
    }
}

fn kind(key: &str) -> &str {
    key.split('/').next().unwrap_or(key)
}

//! The bucket. A request takes effect at one moment on its way, and travels in a task of the
//! world's, so it lands whether or not its sender is still there.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use roost_node::world::{self, BoxFuture, BucketError, Condition, Lane, Object, Put, Version};

use super::{Faults, InForce, Machine};
use crate::check::Audit;
use crate::record::Logs;
use crate::sim::{Process, Sim};

/// How the bucket behaves between faults. The last four are chances for each request.
#[derive(Clone, Copy, Debug)]
pub struct Climate {
    pub latency: Duration,
    /// A request takes up to this many times more or less.
    pub spread: f64,
    pub bytes_per_s: f64,
    pub stalls: f64,
    /// 503s and 409s.
    pub refusals: f64,
    pub lost_replies: f64,
    /// The sender hears of a failure, and the request takes effect up to minutes afterwards.
    pub late_writes: f64,
}

impl Climate {
    /// Every small request takes exactly this long, and none fails.
    pub fn steady(latency: Duration) -> Self {
        let [stalls, refusals, lost_replies, late_writes] = [0.0; 4];
        Self {
            latency,
            spread: 1.0,
            bytes_per_s: 50e6,
            stalls,
            refusals,
            lost_replies,
            late_writes,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BucketFault {
    /// Requests are held, and take effect when it ends.
    Stall,
    /// The same, for the keys under one prefix.
    StallUnder(&'static str),
    /// Requests take effect, and their replies are held.
    Deaf,
    Unreachable,
    /// Most requests get a 503.
    Throttle,
    Slow,
    /// Half of all writes under this prefix land late.
    LateWrites(&'static str),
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
    pub from: Machine,
    pub verb: Verb,
    /// Of a batch of deletes, the first.
    pub key: String,
}

#[derive(Clone)]
pub struct Bucket(Arc<Shared>);

struct Shared {
    sim: Sim,
    audit: Audit,
    objects: Mutex<BTreeMap<String, Object>>,
    climate: Mutex<Climate>,
    /// `None` strikes every machine.
    faults: Faults<(Option<Machine>, BucketFault)>,
    recording: Mutex<Option<Vec<BucketRequest>>>,
}

enum Mishap {
    NotApplied(BucketError),
    InDoubt,
}

impl Mishap {
    fn into_error(self) -> BucketError {
        match self {
            Self::NotApplied(error) => error,
            Self::InDoubt => BucketError::Failed("the connection broke".into()),
        }
    }
}

impl Bucket {
    pub(crate) fn new(sim: &Sim, audit: Audit, climate: Climate) -> Self {
        let (objects, faults, recording) = Default::default();
        let (sim, climate) = (sim.clone(), Mutex::new(climate));
        Self(Arc::new(Shared { sim, audit, objects, climate, faults, recording }))
    }

    pub fn set_climate(&self, climate: Climate) {
        *self.0.climate.lock() = climate;
    }

    pub fn inject(&self, on: Option<Machine>, fault: BucketFault) -> InForce {
        self.0.faults.add(&self.0.sim, (on, fault))
    }

    /// The requests that are sent while `work` runs.
    pub async fn requests_during(&self, work: impl Future) -> Vec<BucketRequest> {
        *self.0.recording.lock() = Some(Vec::new());
        work.await;
        self.0.recording.lock().take().unwrap_or_default()
    }

    pub fn keys(&self, prefix: &str) -> Vec<String> {
        self.0.list(prefix, None, usize::MAX)
    }

    pub fn bytes(&self, key: &str) -> Vec<u8> {
        self.0.objects.lock()[key].bytes.to_vec()
    }

    /// Adds objects that no node wrote.
    pub(crate) fn preload(&self, objects: Vec<(String, Bytes)>) {
        for (key, bytes) in objects {
            self.0.audit.handle_preload(&key, &bytes);
            self.0.objects.lock().insert(key, object(bytes));
        }
    }

    /// Changes an object behind everyone's back, or with `None` removes it. It ends the audit.
    pub fn tamper(&self, key: &str, change: impl FnOnce(Vec<u8>) -> Option<Vec<u8>>) {
        self.0.audit.stop();
        let mut objects = self.0.objects.lock();
        let old = objects.remove(key).expect("only what is there is tampered with");
        objects.extend(change(old.bytes.into()).map(|new| (key.to_owned(), object(new.into()))));
    }

    pub(crate) fn port(&self, machine: Machine) -> Arc<dyn world::Bucket> {
        Arc::new(Port { bucket: self.0.clone(), machine })
    }
}

/// As on S3, the same bytes always have the same version.
fn object(bytes: Bytes) -> Object {
    Object { version: Version(format!("{:x}", xxhash_rust::xxh3::xxh3_64(&bytes))), bytes }
}

impl Shared {
    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<String> {
        let start = after.map_or(Bound::Included(prefix), Bound::Excluded);
        let objects = self.objects.lock();
        let keys = objects.range::<str, _>((start, Bound::Unbounded)).map(|(key, _)| key);
        keys.take_while(|key| key.starts_with(prefix)).take(limit).cloned().collect()
    }

    fn put(&self, from: Machine, key: String, bytes: Bytes, when: &Condition) -> Put {
        let (new, mut objects) = (object(bytes), self.objects.lock());
        let found = objects.get(&key);
        if !when.holds_for(found) {
            let is_own = found.is_some_and(|found| found.version == new.version);
            let rival = if is_own { "its own copy" } else { "another" };
            self.sim.reach(&format!("bucket: a write to {} lost to {rival}", kind(&key)));
            return Put::Lost;
        }
        self.sim.trace(new.version.0.as_bytes());
        self.audit.handle_write(from, &key, &new.bytes);
        objects.insert(key, new.clone());
        Put::Won(new.version)
    }

    fn has_fault(&self, from: Machine, wanted: impl Fn(BucketFault) -> bool) -> bool {
        let strikes = |on: Option<Machine>| on.is_none_or(|machine| machine == from);
        self.faults.find(|&(on, fault)| (strikes(on) && wanted(fault)).then_some(())).is_some()
    }

    async fn hold_while(&self, from: Machine, holds: impl Fn(BucketFault) -> bool) {
        while self.has_fault(from, &holds) {
            self.sim.sleep(self.sim.dice().seconds(0.1..1.0)).await;
        }
    }

    async fn carry<T: Send + 'static>(
        self: Arc<Self>,
        BucketRequest { from, verb, key }: BucketRequest,
        bytes: usize,
        effect: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Mishap> {
        let (sim, dice, climate) = (&self.sim, self.sim.dice(), *self.climate.lock());
        let suffers = |wanted| self.has_fault(from, |fault| fault == wanted);
        let mut time =
            climate.latency.mul_f64(dice.magnitude(1.0 / climate.spread..climate.spread));
        if suffers(BucketFault::Slow) {
            time = time.mul_f64(dice.magnitude(2.0..30.0));
        }
        if dice.chance(climate.stalls) {
            time += dice.seconds(1.0..30.0);
        }
        let way_there = time.mul_f64(dice.fraction());
        sim.sleep(way_there + Duration::from_secs_f64(bytes as f64 / climate.bytes_per_s)).await;
        let stalls = |fault| match fault {
            BucketFault::StallUnder(prefix) => key.starts_with(prefix),
            _ => fault == BucketFault::Stall,
        };
        self.hold_while(from, stalls).await;

        let failed = |why: &str| Err(Mishap::NotApplied(BucketError::Failed(why.into())));
        if suffers(BucketFault::Unreachable) {
            return failed("no connection");
        }
        if dice.chance(if suffers(BucketFault::Throttle) { 0.8 } else { climate.refusals / 4.0 }) {
            return Err(Mishap::NotApplied(BucketError::Throttled));
        }
        if verb == Verb::Put && dice.chance(climate.refusals) {
            return failed("409");
        }
        let is_aimed_at =
            |fault| matches!(fault, BucketFault::LateWrites(at) if key.starts_with(at));
        let late = if self.has_fault(from, is_aimed_at) { 0.5 } else { climate.late_writes };
        if matches!(verb, Verb::Put | Verb::Delete) && dice.chance(late) {
            let longest_s = dice.pick(&[2.0, 60.0, 60.0, 300.0]);
            let (bucket, delay) = (self.clone(), sim.sleep(dice.seconds(0.05..longest_s)));
            sim.spawn(Process::WORLD, None, delay.map(move |()| drop(effect(&bucket))).boxed());
            return Err(Mishap::InDoubt);
        }

        let output = effect(&self);
        sim.sleep(time - way_there).await;
        self.hold_while(from, |fault| fault == BucketFault::Deaf).await;
        if dice.chance(climate.lost_replies) { Err(Mishap::InDoubt) } else { Ok(output) }
    }
}

fn kind(key: &str) -> &str {
    key.split('/').next().unwrap_or(key)
}

struct Port {
    bucket: Arc<Shared>,
    machine: Machine,
}

impl Port {
    fn send<T: Send + 'static>(
        &self,
        verb: Verb,
        key: &str,
        bytes: usize,
        effect: impl FnOnce(&Shared) -> T + Send + 'static,
    ) -> BoxFuture<'static, Result<T, Mishap>> {
        let Shared { sim, recording, .. } = &*self.bucket;
        sim.log(Logs::Everything, format_args!("{verb:?} {key}"));
        let request = BucketRequest { from: self.machine, verb, key: key.to_owned() };
        if let Some(recording) = &mut *recording.lock() {
            recording.push(request.clone());
        }
        let answer =
            sim.call(Process::WORLD, None, self.bucket.clone().carry(request, bytes, effect));
        answer.map(|answer| answer.unwrap_or(Err(Mishap::InDoubt))).boxed()
    }

    fn ask<T: Send + 'static>(
        &self,
        verb: Verb,
        key: &str,
        bytes: usize,
        effect: impl FnOnce(&Shared) -> T + Send + 'static,
    ) -> BoxFuture<'static, Result<T, BucketError>> {
        self.send(verb, key, bytes, effect).map(|answer| answer.map_err(Mishap::into_error)).boxed()
    }
}

impl world::Bucket for Port {
    fn get(
        &self,
        _: Lane,
        key: &str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'static, Result<Option<Object>, BucketError>> {
        let cut = move |whole: &Object| whole.cut(range.clone());
        let expected =
            self.bucket.objects.lock().get(key).map_or(0, |found| cut(found).bytes.len());
        let wanted = key.to_owned();
        self.ask(Verb::Get, key, expected, move |bucket| {
            let found = bucket.objects.lock().get(&wanted).map(cut);
            let outcome = if found.is_some() { "something" } else { "nothing" };
            bucket.sim.reach(&format!("bucket: a read of {} found {outcome}", kind(&wanted)));
            found
        })
    }

    fn put(&self, _: Lane, key: &str, bytes: Bytes, when: Condition) -> BoxFuture<'static, Put> {
        let (from, target, len) = (self.machine, key.to_owned(), bytes.len());
        let sent =
            self.send(Verb::Put, key, len, move |bucket| bucket.put(from, target, bytes, &when));
        sent.map(|answer| match answer {
            Ok(put) => put,
            Err(Mishap::NotApplied(error)) => Put::TryAgain(error),
            Err(doubt @ Mishap::InDoubt) => Put::Unknown(doubt.into_error()),
        })
        .boxed()
    }

    fn list_page(
        &self,
        _: Lane,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> BoxFuture<'static, Result<Vec<String>, BucketError>> {
        let (under, after) = (prefix.to_owned(), after.map(str::to_owned));
        self.ask(Verb::List, prefix, 0, move |bucket| bucket.list(&under, after.as_deref(), limit))
    }

    fn delete(&self, _: Lane, keys: Vec<String>) -> BoxFuture<'static, Result<(), BucketError>> {
        let (from, first) = (self.machine, keys.first().cloned().unwrap_or_default());
        self.ask(Verb::Delete, &first, 0, move |bucket| {
            for key in keys {
                if bucket.objects.lock().remove(&key).is_some() {
                    bucket.audit.handle_delete(from, &key);
                }
            }
        })
    }
}

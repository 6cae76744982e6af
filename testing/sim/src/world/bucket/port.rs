//! A machine's end of the bucket. Every reply but a success has a status and a body, as on the wire,
//! and what it proves is decided by the real host's [`Verdict`].

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::FutureExt;
use roost_host::outcome::{self, Origin, Request, Verdict};
use roost_layout as layout;
use roost_node::world::{
    self, BoxFuture, BucketError, Condition, Line, Listed, Object, Progress, Put, Runtime, Version,
};

use super::{BucketFault, BucketRequest, Refuser, Shared, Verb, object};
use crate::record::Logs;
use crate::sim::Process;
use crate::world::Machine;

/// Whatever comes back in place of the store's success.
#[derive(Clone, Copy, Debug)]
pub(super) enum Mishap {
    NoConnection,
    Broken,
    /// With a status and one of S3's codes.
    Store(u16, &'static str),
    /// The store says that the key is written too often.
    BusyKey,
    Stranger(Origin, u16),
}

const BUSY_KEY: &str =
    "<Error><Code>SlowDown</Code><Message>The object is written too often.</Message></Error>";
const IN_A_LABEL: usize = 3;
const STRANGERS_PAGE: &str = "<html><body><h1>This route is not available</h1></body></html>";

impl From<Refuser> for Mishap {
    fn from(refuser: Refuser) -> Self {
        match refuser {
            Refuser::Policy => Self::Store(403, "AccessDenied"),
            Refuser::Proxy(status) | Refuser::ProxyAfterwards(status) => {
                Self::Stranger(Origin::Endpoint, status)
            }
            Refuser::CredentialService(status) => Self::Stranger(Origin::CredentialService, status),
        }
    }
}

impl Mishap {
    fn verdict(self, request: Request) -> Verdict {
        let (origin, status, body) = match self {
            Self::NoConnection => return Verdict::NotApplied,
            Self::Broken => return Verdict::InDoubt,
            Self::Store(status, code) => {
                (Origin::Endpoint, status, format!("<Error><Code>{code}</Code></Error>"))
            }
            Self::BusyKey => (Origin::Endpoint, 429, BUSY_KEY.to_owned()),
            Self::Stranger(origin, status) => (origin, status, STRANGERS_PAGE.to_owned()),
        };
        Verdict::of(request, outcome::Reply { origin, status, body: body.as_bytes() })
    }

    fn reason(self) -> String {
        format!("{self:?}")
    }
}

pub(super) struct Port {
    pub bucket: Arc<Shared>,
    pub machine: Machine,
    pub bypasses_caches: AtomicBool,
}

impl Port {
    /// The effect gives the answer, and its size.
    fn send<T: Send + 'static>(
        &self,
        verb: Verb,
        (key, range): (&str, Option<Range<u64>>),
        bytes: usize,
        progress: Progress,
        effect: impl FnOnce(&Shared) -> Result<(T, usize), Mishap> + Send + 'static,
    ) -> BoxFuture<'static, Result<T, Mishap>> {
        let Shared { sim, recording, .. } = &*self.bucket;
        sim.log(Logs::Everything, format_args!("{verb:?} {key} ({bytes} bytes)"));
        let request = BucketRequest {
            sent: sim.now(),
            from: self.machine,
            verb,
            key: key.to_owned(),
            range,
            bytes,
        };
        if let Some(recording) = &mut *recording.lock() {
            recording.push(request.clone());
        }
        let (line, hang_up) = Line::open();
        let journey = self.bucket.clone().carry(request, hang_up, progress, effect);
        let answer = sim.call(Process::WORLD, None, journey);
        async move {
            let _line = line;
            answer.await.unwrap_or(Err(Mishap::Broken))
        }
        .boxed()
    }
}

fn with_a_bit_flipped(bytes: &[u8], place: usize) -> Bytes {
    let mut flipped = bytes.to_vec();
    flipped.get_mut(place).into_iter().for_each(|byte| *byte ^= 1);
    flipped.into()
}

// A stranger's page is never `Done`. Where it would be, it is believed, as the real host would.
impl world::Bucket for Port {
    fn download(
        &self,
        _: Runtime,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress,
    ) -> BoxFuture<'static, Result<Option<Object>, BucketError>> {
        let key = &self.bucket.key_of(key);
        let (from, wanted) = (self.machine, key.to_owned());
        let is_url_new = self.bypasses_caches.load(Ordering::Relaxed);
        let sent = self.send(Verb::Get, (key, range.clone()), 0, progress, move |bucket| {
            let cuts =
                |it| matches!(it, BucketFault::CutsObjects(at) if layout::selects(at, &wanted));
            // The worst that a client's bytes can do to an object that begins with them.
            if range.is_none() && layout::may_begin_with_any_bytes(&wanted) {
                bucket.get(&wanted, None)?;
                return Err(Mishap::Stranger(Origin::Endpoint, 200));
            }
            let is_cut = range.is_none() && bucket.has_fault(from, cuts);
            let caches = |it| match it {
                BucketFault::CachesBadCopies(at) => layout::selects(at, &wanted),
                BucketFault::CachesBadCopiesByUrl(at) => {
                    layout::selects(at, &wanted) && !is_url_new
                }
                _ => false,
            };
            let mut found = if bucket.has_fault(from, caches) {
                let whole = bucket.get(&wanted, None)?;
                let bad = with_a_bit_flipped(&whole.bytes, whole.bytes.len() / 2);
                Object { bytes: with_a_bit_flipped(&bad, IN_A_LABEL), ..whole }.cut(range)
            } else {
                bucket.get(&wanted, range)?
            };
            found.bytes.truncate(found.bytes.len() / if is_cut { 2 } else { 1 });
            let garbles =
                |it| matches!(it, BucketFault::Garbles(at) if layout::selects(at, &wanted));
            if bucket.has_fault(from, garbles) {
                found.bytes = with_a_bit_flipped(&found.bytes, found.bytes.len() / 2);
            }
            Ok((found.clone(), found.bytes.len()))
        });
        let judge = |mishap: Mishap| match mishap.verdict(Request::Read) {
            Verdict::Done => Ok(Some(object(STRANGERS_PAGE.into(), None))),
            Verdict::NoSuchKey => Ok(None),
            verdict => Err(verdict.failure(mishap.reason())),
        };
        sent.map(move |answer| answer.map(Some).or_else(judge)).boxed()
    }

    fn put(&self, _: Runtime, key: &str, bytes: Bytes, when: Condition) -> BoxFuture<'static, Put> {
        let key = &self.bucket.key_of(key);
        let (from, target, condition) = (self.machine, key.to_owned(), when.clone());
        let sent =
            self.send(Verb::Put, (key, None), bytes.len(), Progress::default(), move |bucket| {
                Ok((bucket.put(from, target, bytes, &condition)?, 0))
            });
        let judge = move |mishap: Mishap| match mishap.verdict(Request::Write) {
            Verdict::Done => Put::Won(Version("a stranger's".into()), None),
            verdict => verdict.failed_put(&when, mishap.reason()),
        };
        sent.map(|answer| answer.unwrap_or_else(judge)).boxed()
    }

    fn list_objects(
        &self,
        _: Runtime,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        _: Progress,
    ) -> BoxFuture<'static, Result<Vec<Listed>, BucketError>> {
        let (from, under, after) = (self.machine, prefix.to_owned(), after.map(str::to_owned));
        // A listing of the whole bucket counts as one of the keys among which it begins.
        let begins = after.as_deref().filter(|_| prefix.is_empty()).unwrap_or(prefix);
        let prefix = &self.bucket.prefix_of(begins);
        let sent = self.send(Verb::List, (prefix, None), 0, Progress::default(), move |bucket| {
            Ok((bucket.list_for(from, &under, after.as_deref(), limit), 0))
        });
        let judge = |mishap: Mishap| match mishap.verdict(Request::List) {
            Verdict::Done => Ok(Vec::new()),
            verdict => Err(verdict.failure(mishap.reason())),
        };
        sent.map(move |answer| answer.or_else(judge)).boxed()
    }

    fn copy(
        &self,
        _: Runtime,
        source: &str,
        version: &Version,
        key: &str,
    ) -> BoxFuture<'static, Result<bool, BucketError>> {
        let key = &self.bucket.key_of(key);
        let (from, source, target) = (self.machine, self.bucket.key_of(source), key.to_owned());
        let version = version.clone();
        let copy = move |bucket: &Shared| {
            if bucket.has_fault(from, |it| it == BucketFault::CannotCopy) {
                return Err(Mishap::Store(501, "NotImplemented"));
            }
            let found = bucket.get(&source, None)?;
            if found.version != version
                && !bucket.has_fault(from, |it| it == BucketFault::CopiesAnyVersion)
            {
                return Err(Mishap::Store(412, "PreconditionFailed"));
            }
            let old = bucket.objects.lock().get(&target).map(|it| it.version.clone());
            let whatever_is_there = old.map_or(Condition::Absent, Condition::Matches);
            bucket.put(from, target, found.bytes, &whatever_is_there).map(|_| (true, 0))
        };
        let repeats = |it| it == BucketFault::RepeatsCopies;
        if self.bucket.has_fault(from, repeats) {
            let (bucket, copy) = (self.bucket.clone(), copy.clone());
            let again = async move {
                bucket.hold_while(from, repeats).await;
                _ = copy(&bucket);
            };
            self.bucket.sim.spawn(Process::WORLD, None, again.boxed());
        }
        let sent = self.send(Verb::Put, (key, None), 0, Progress::default(), copy);
        let judge = |mishap: Mishap| match mishap.verdict(Request::Write) {
            Verdict::ConditionFailed => Ok(false),
            _ => Err(BucketError::Failed(mishap.reason())),
        };
        sent.map(move |answer| answer.or_else(judge)).boxed()
    }

    fn has_version(
        &self,
        _: Runtime,
        key: &str,
        version: &Version,
    ) -> BoxFuture<'static, Result<bool, BucketError>> {
        let key = &self.bucket.key_of(key);
        let (wanted, version, from) = (key.to_owned(), version.clone(), self.machine);
        let sent = self.send(Verb::Get, (key, None), 0, Progress::default(), move |bucket| {
            let found = bucket.get(&wanted, None)?;
            let has_it = found.version == version;
            if has_it {
                bucket.audit.handle_peek(from, &found.bytes);
            }
            bucket.sim.reach(if has_it {
                "bucket: a peek found no change"
            } else {
                "bucket: a peek found a change"
            });
            Ok((has_it, 0))
        });
        let judge = |mishap: Mishap| mishap.verdict(Request::Read).failure(mishap.reason());
        sent.map(move |answer| answer.map_err(judge)).boxed()
    }

    fn bypass_caches(&self) {
        self.bypasses_caches.store(true, Ordering::Relaxed);
    }

    fn delete(&self, _: Runtime, keys: Vec<String>) -> BoxFuture<'static, Result<(), BucketError>> {
        let keys = Vec::from_iter(keys.iter().map(|key| self.bucket.key_of(key)));
        let (from, first) = (self.machine, keys.first().cloned().unwrap_or_default());
        let sent = self.send(Verb::Delete, (&first, None), 0, Progress::default(), move |bucket| {
            bucket.delete(from, &keys);
            Ok(((), 0))
        });
        let judge = |mishap: Mishap| match mishap.verdict(Request::DeleteBatch) {
            Verdict::Done | Verdict::NoSuchKey => Ok(()),
            verdict => Err(verdict.failure(mishap.reason())),
        };
        sent.map(move |answer| answer.or_else(judge)).boxed()
    }
}

//! One request's way through the bucket: limit, transfer, delay, effect, and the rest of the delay.
//!
//! A stall or a cut holds the request before each step that the caller or the store could notice.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::Stream;
use http::StatusCode;
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Traffic;
use crate::bucket::Bucket;
use crate::inject::{Access, Admission, Charge, Exceeded, Mishap, Transfer};
use crate::store::{self, Object, Store};

const DOWNLOAD_CHUNK_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub(super) struct Passage {
    pub bucket: Arc<Bucket>,
    pub caller: Arc<str>,
    /// Keeps the request in flight until its late write or its download is over.
    pub _room: Arc<OwnedSemaphorePermit>,
}

impl Passage {
    pub fn of<T>(request: S3Request<T>) -> (Self, T) {
        let S3Request { mut extensions, input, .. } = request;
        (extensions.remove().expect("every request is given a passage"), input)
    }

    pub async fn admit(&self, charge: Charge, key: &str) -> S3Result<()> {
        self.admit_some(charge, &[key]).await.map(drop)
    }

    /// Charges for those of `keys` that the limits allow, and fails if that is none.
    pub async fn admit_some(&self, charge: Charge, keys: &[&str]) -> S3Result<Vec<Admission>> {
        self.hold().await;
        let none = Traffic::default();
        let one = match charge {
            Charge::Put | Charge::Part => Traffic { puts: 1, ..none },
            Charge::List => Traffic { lists: 1, ..none },
            Charge::Delete => Traffic { deleted_keys: 1, ..none },
            Charge::Get => Traffic { gets: 1, ..none },
        };
        let admissions = self.bucket.admit(&self.caller, charge, keys).await;
        let admissions = admissions.map_err(|error| self.own_failure(&error))?;
        for (key, admission) in keys.iter().zip(&admissions) {
            self.count(key, if admission.is_ok() { one } else { Traffic { throttled: 1, ..none } });
        }
        if let Some(Err(exceeded)) = admissions.iter().copied().reduce(Result::or) {
            let fate = self.bucket.injector.fate(&self.caller, Access::Read);
            wait_until(Instant::now() + fate.reply_after).await;
            return Err(over_limit(exceeded));
        }
        Ok(admissions)
    }

    /// Takes the time that a body which has already been received would have needed.
    pub async fn upload(&self, key: &str, bytes: u64) {
        self.bucket.injector.transfer(bytes).pass(bytes).await;
        self.count(key, Traffic { bytes_in: bytes, ..Traffic::default() });
    }

    /// `look` runs on a request thread, so it must not touch the disk.
    pub async fn read<T: Send + 'static>(
        &self,
        access: Access,
        look: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> S3Result<T> {
        let bucket = self.bucket.clone();
        self.delay(access, async move { Ok(look(&bucket.store)) }).await
    }

    /// `change` may wait for the disk.
    pub async fn write<T: Send + 'static>(
        &self,
        access: Access,
        change: impl FnOnce(&Store) -> Result<T, Refusal> + Send + 'static,
    ) -> S3Result<T> {
        let passage = self.clone();
        let effect = async move {
            let bucket = passage.bucket.clone();
            let outcome = spawn_blocking(move || change(&bucket.store)).await;
            outcome.map_err(S3Error::internal_error)?.map_err(|refusal| passage.explain(refusal))
        };
        self.delay(access, effect).await
    }

    /// For an effect that is about more than one object.
    pub async fn on_all_members<T: Send + 'static>(
        &self,
        access: Access,
        effect: impl Future<Output = anyhow::Result<T>> + Send + 'static,
    ) -> S3Result<T> {
        let passage = self.clone();
        let effect = async move { effect.await.map_err(|error| passage.own_failure(&error)) };
        self.delay(access, effect).await
    }

    pub fn download(
        self,
        key: String,
        object: Arc<Object>,
        range: Range<u64>,
    ) -> impl Stream<Item = io::Result<Bytes>> + Send + Sync + 'static {
        let transfer = self.bucket.injector.transfer(range.end - range.start);
        let download = Download { passage: self, key, object, range, sent: 0, transfer };
        futures::stream::try_unfold(download, Download::next)
    }

    async fn delay<T: Send + 'static>(
        &self,
        access: Access,
        effect: impl Future<Output = S3Result<T>> + Send + 'static,
    ) -> S3Result<T> {
        let fate = self.bucket.injector.fate(&self.caller, access);
        let began = Instant::now();
        wait_until(began + fate.effect_after).await;
        self.hold().await;
        let outcome = match fate.mishap {
            None => effect.await,
            Some(Mishap::Conflict) => {
                Err(s3_error!(ConditionalRequestConflict, "Another operation is in progress."))
            }
            Some(Mishap::LostReply) => {
                _ = effect.await;
                Err(unknown_outcome())
            }
            Some(Mishap::LateWrite(lateness)) => {
                tokio::spawn(async move {
                    sleep_until(began + fate.reply_after).await;
                    sleep(lateness).await;
                    _ = effect.await;
                });
                Err(unknown_outcome())
            }
        };
        wait_until(began + fate.reply_after).await;
        outcome
    }

    async fn hold(&self) {
        self.bucket.injector.hold(&self.caller).await;
    }

    fn count(&self, key: &str, traffic: Traffic) {
        self.bucket.tally.count(&self.caller, key, traffic);
    }

    fn own_failure(&self, error: &anyhow::Error) -> S3Error {
        self.bucket.tally.own_failure(format_args!("{error:#}"));
        s3_error!(InternalError, "The bucket failed: {error:#}")
    }

    fn explain(&self, refusal: Refusal) -> S3Error {
        match refusal {
            Refusal::Request(error) => error,
            Refusal::Store(store::Error::NoSuchKey) => s3_error!(NoSuchKey),
            Refusal::Store(store::Error::NoSuchUpload) => s3_error!(NoSuchUpload),
            Refusal::Store(store::Error::PreconditionFailed) => s3_error!(PreconditionFailed),
            Refusal::Store(store::Error::Disk(error)) => {
                self.own_failure(&anyhow::Error::from(error).context("writing to disk"))
            }
        }
    }
}

/// Why a write was not applied.
pub(super) enum Refusal {
    Request(S3Error),
    Store(store::Error),
}

impl From<S3Error> for Refusal {
    fn from(error: S3Error) -> Self {
        Self::Request(error)
    }
}

impl From<store::Error> for Refusal {
    fn from(error: store::Error) -> Self {
        Self::Store(error)
    }
}

struct Download {
    passage: Passage,
    key: String,
    object: Arc<Object>,
    range: Range<u64>,
    sent: u64,
    transfer: Transfer,
}

impl Download {
    async fn next(mut self) -> io::Result<Option<(Bytes, Self)>> {
        let start = self.range.start + self.sent;
        let bytes = DOWNLOAD_CHUNK_BYTES.min(self.range.end - start);
        if bytes == 0 {
            return Ok(None);
        }
        let object = self.object.clone();
        let chunk = spawn_blocking(move || object.read(start..start + bytes)).await?;
        let chunk = chunk.inspect_err(|error| {
            self.passage.bucket.tally.own_failure(format_args!("reading from disk: {error}"));
        })?;
        self.sent += bytes;
        self.transfer.pass(self.sent).await;
        self.passage.hold().await;
        self.passage.count(&self.key, Traffic { bytes_out: bytes, ..Traffic::default() });
        Ok(Some((chunk, self)))
    }
}

/// Even a timer that is already due can cost a millisecond, which a bucket without latency must not.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}

pub(super) fn over_limit(exceeded: Exceeded) -> S3Error {
    match exceeded {
        Exceeded::Rate => slow_down(),
        Exceeded::KeyRate => {
            let code = S3ErrorCode::Custom("TooManyRequests".into());
            let mut error = S3Error::with_message(code, "This key is being written too often.");
            error.set_status_code(StatusCode::TOO_MANY_REQUESTS);
            error
        }
    }
}

pub(super) fn slow_down() -> S3Error {
    s3_error!(SlowDown, "Please reduce your request rate.")
}

/// The same for a lost reply and a late write: the caller must not be able to tell them apart.
fn unknown_outcome() -> S3Error {
    s3_error!(InternalError, "We encountered an internal error. Please try again.")
}

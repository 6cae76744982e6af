//! A bucket that may be read while its [probe](super::probe) is still running.
//!
//! A node that restarts must look at its last log, and then wait out its read leases, before anything can
//! be served. This way the probe's round trips are not added to that.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use roost_node::world::{
    BoxFuture, Bucket, BucketError, Condition, Listed, Object, Progress, Put, Runtime, Version,
};
use tokio::sync::SetOnce;

use super::CloudBucket;
use super::probe::{ProbeError, probe};
use super::verdict;

pub struct OnProbation {
    bucket: Arc<CloudBucket>,
    passed: Arc<SetOnce<()>>,
}

impl OnProbation {
    pub fn new(bucket: Arc<CloudBucket>) -> Self {
        Self { bucket, passed: Arc::default() }
    }

    /// Writes wait until this has succeeded. A store that loses data with its defaults passes only if the operator
    /// says that it `is_configured` otherwise. The probe's own replies show the store, so none passes unrecognised.
    pub async fn probe(&self, is_configured: bool) -> Result<(), ProbeError> {
        let (probed, found) =
            tokio::join!(probe(self.bucket.clone()), verdict::read(&*self.bucket));
        probed?;
        if let Some(default) = self.bucket.unsafe_default().filter(|_| !is_configured) {
            return Err(ProbeError::UnsafeByDefault(default));
        }
        verdict::require_pass(&*self.bucket, found?).await?;
        self.passed.set(()).ok();
        Ok(())
    }

    fn once_passed<T: 'static>(&self, write: BoxFuture<'static, T>) -> BoxFuture<'static, T> {
        if self.passed.initialized() {
            return write;
        }
        let passed = self.passed.clone();
        Box::pin(async move {
            passed.wait().await;
            write.await
        })
    }
}

impl Bucket for OnProbation {
    fn download(
        &self,
        runtime: Runtime,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress,
    ) -> BoxFuture<'static, Result<Option<Object>, BucketError>> {
        self.bucket.download(runtime, key, range, progress)
    }

    fn list_objects(
        &self,
        runtime: Runtime,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        progress: Progress,
    ) -> BoxFuture<'static, Result<Vec<Listed>, BucketError>> {
        self.bucket.list_objects(runtime, prefix, after, limit, progress)
    }

    fn put(
        &self,
        runtime: Runtime,
        key: &str,
        bytes: Bytes,
        when: Condition,
    ) -> BoxFuture<'static, Put> {
        self.once_passed(self.bucket.put(runtime, key, bytes, when))
    }

    fn copy(
        &self,
        runtime: Runtime,
        from: &str,
        version: &Version,
        to: &str,
    ) -> BoxFuture<'static, Result<bool, BucketError>> {
        self.once_passed(self.bucket.copy(runtime, from, version, to))
    }

    fn has_version(
        &self,
        runtime: Runtime,
        key: &str,
        version: &Version,
    ) -> BoxFuture<'static, Result<bool, BucketError>> {
        self.bucket.has_version(runtime, key, version)
    }

    fn counts_listings_as_reads(&self) -> bool {
        self.bucket.counts_listings_as_reads()
    }

    fn lists_in_order(&self) -> bool {
        self.bucket.lists_in_order()
    }

    fn may_drop_final_dots(&self) -> bool {
        self.bucket.may_drop_final_dots()
    }

    fn bypass_caches(&self) {
        self.bucket.bypass_caches();
    }

    fn delete(
        &self,
        runtime: Runtime,
        keys: Vec<String>,
    ) -> BoxFuture<'static, Result<(), BucketError>> {
        self.once_passed(self.bucket.delete(runtime, keys))
    }
}

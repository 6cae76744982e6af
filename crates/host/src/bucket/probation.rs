//! A bucket that may be read while its [probe](super::probe) is still running.
//!
//! A node that restarts must look at its last log, and then wait out its proofs, before anything can
//! be served. This way the probe's round trips are not added to that.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use roost_node::world::{BoxFuture, Bucket, BucketError, Condition, Lane, Object, Progress, Put};
use tokio::sync::SetOnce;

use super::probe::{ProbeError, probe};

pub struct OnProbation {
    bucket: Arc<dyn Bucket>,
    passed: Arc<SetOnce<()>>,
}

impl OnProbation {
    pub fn new(bucket: Arc<dyn Bucket>) -> Self {
        Self { bucket, passed: Arc::default() }
    }

    /// Writes wait until this has succeeded.
    pub async fn probe(&self) -> Result<(), ProbeError> {
        probe(self.bucket.clone()).await?;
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
        lane: Lane,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress,
    ) -> BoxFuture<'static, Result<Option<Object>, BucketError>> {
        self.bucket.download(lane, key, range, progress)
    }

    fn list_page(
        &self,
        lane: Lane,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> BoxFuture<'static, Result<Vec<String>, BucketError>> {
        self.bucket.list_page(lane, prefix, after, limit)
    }

    fn put(&self, lane: Lane, key: &str, bytes: Bytes, when: Condition) -> BoxFuture<'static, Put> {
        self.once_passed(self.bucket.put(lane, key, bytes, when))
    }

    fn delete(&self, lane: Lane, keys: Vec<String>) -> BoxFuture<'static, Result<(), BucketError>> {
        self.once_passed(self.bucket.delete(lane, keys))
    }
}

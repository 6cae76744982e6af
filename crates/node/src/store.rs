//! The bucket as the rest of the node uses it: one way to retry, and one way to write.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_format::Stored;

use crate::request::Damaged;
use crate::tasks::Tasks;
use crate::world::{Bucket, BucketError, Condition, Lane, Object, Put, Version};

const STALLED: Duration = Duration::from_millis(800);
const MAX_COPIES: usize = 2;
const ATTEMPT_LIMIT: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Every operation is tried until it has an answer. A caller that cannot wait drops it.
#[derive(Clone)]
pub(crate) struct Store {
    bucket: Arc<dyn Bucket>,
    tasks: Tasks,
}

/// How a conditional write ended, once all doubt is gone.
pub(crate) enum Written {
    Won(Version),
    /// Something else is there now, and no copy of the write can land any more. One may have
    /// landed before and been replaced.
    Lost,
}

impl Store {
    pub fn new(bucket: Arc<dyn Bucket>, tasks: Tasks) -> Self {
        Self { bucket, tasks }
    }

    pub async fn get(&self, lane: Lane, key: &str) -> Option<Object> {
        self.persist(|| self.bucket.get(lane, key, None)).await
    }

    pub async fn read<T: Stored>(
        &self,
        lane: Lane,
        key: &str,
    ) -> Result<Option<(T, Version)>, Damaged> {
        let Some(object) = self.get(lane, key).await else { return Ok(None) };
        Ok(Some((T::decode(&object.bytes).map_err(Damaged::at(key))?, object.version)))
    }

    pub async fn list(&self, lane: Lane, prefix: &str) -> Vec<String> {
        self.persist(|| self.bucket.list(lane, prefix, None)).await
    }

    pub async fn delete(&self, lane: Lane, keys: &[String]) {
        for batch in keys.chunks(1000) {
            self.persist(|| self.bucket.delete(lane, batch.to_vec())).await;
        }
    }

    /// The one conditional write.
    ///
    /// A write whose outcome is unknown may land much later, so it is never given up and never
    /// changed: the same bytes are sent until one copy wins or the condition is seen to be gone
    /// for good. A refusal may be caused by our own earlier copy, so the object is read to tell.
    pub async fn write(&self, lane: Lane, key: &str, bytes: Bytes, when: Condition) -> Written {
        self.persist(|| async {
            match self.bucket.put(lane, key, bytes.clone(), when.clone()).await {
                Put::Won(version) => Ok(Written::Won(version)),
                Put::TryAgain(error) | Put::Unknown(error) => Err(error),
                Put::Lost => match self.bucket.get(lane, key, None).await? {
                    Some(found) if found.bytes == bytes => Ok(Written::Won(found.version)),
                    found if when.holds_for(found.as_ref()) => {
                        Err(BucketError::Failed("refused, though the condition holds".into()))
                    }
                    _ => Ok(Written::Lost),
                },
            }
        })
        .await
    }

    /// Sends a request again when it fails, and also when it stalls, without giving up on the
    /// stalled one. A failover is many round trips in a row, and has only 20 seconds.
    async fn persist<T, F>(&self, attempt: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let mut copies = FuturesUnordered::new();
        let mut pause = FIRST_PAUSE;
        loop {
            if copies.len() < MAX_COPIES {
                copies.push(self.tasks.within(ATTEMPT_LIMIT, attempt()));
            }
            match self.tasks.within(STALLED, copies.next()).await.flatten() {
                Some(Some(Ok(answer))) => return answer,
                Some(_) => {
                    self.tasks.sleep_about(pause).await;
                    pause = (pause * 2).min(LONGEST_PAUSE);
                }
                None => {}
            }
        }
    }
}

impl Condition {
    fn holds_for(&self, found: Option<&Object>) -> bool {
        match self {
            Self::Absent => found.is_none(),
            Self::Matches(version) => found.is_some_and(|found| found.version == *version),
        }
    }
}

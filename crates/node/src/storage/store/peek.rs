//! The request of a [peek](roost_protocol::peeks).

use std::time::Duration;

use super::Store;
use crate::runtime::metrics::{Answer, Trip};
use crate::world::{Runtime, Version};

/// By then a segment has long been asked for.
const GIVEN_UP: Duration = Duration::from_secs(3);

impl Store {
    /// The least time between peeks that the budget allows, or `None` if it can spare no read now.
    pub fn peek_gap(&self) -> Option<Duration> {
        self.reads.rate.lock().peek_gap(self.tasks.now())
    }

    /// One attempt to find out whether a cell of our own log has this version.
    ///
    /// A store may answer this far sooner than anything else, so its time says nothing of the link.
    pub async fn peek(&self, key: &str, version: &Version) -> Option<bool> {
        let (place, sent) = (self.place(key), self.tasks.now());
        self.reads.rate.lock().take_for_log(place, sent);
        let asked = self.bucket.has_version(Runtime::Log, key, version);
        let found = self.tasks.within(GIVEN_UP, asked).await;
        let answer =
            found.as_ref().map_or(Answer::Abandoned, |found| self.reads.note(place, found));
        self.metrics.count_trip(Trip::Peek, 1, answer, self.tasks.now() - sent);
        found.and_then(Result::ok)
    }
}

//! Whether a node's seals are getting anywhere.
//!
//! A sealer that is slow because of its link asks its peers not to step in, and sends no copies of its
//! reads, since both would only share the link. That is right only while bytes move. Requests that are
//! merely in flight may have been swallowed, and then the copy or the second sealer is the rescue.
//!
//! Nothing here bears on safety, since any number of nodes may seal a term at once.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Instant;

/// A transfer that gains fewer bytes than this while we wait is taken to have stalled.
pub const PROGRESS_BYTES: u64 = 16 << 10;
/// How long a sign of progress counts.
const LASTS: Duration = Duration::from_secs(2);
/// An upload gives no sign until it ends. It is believed for this long even if it should be quicker,
/// since a link's speed may not have been measured. That leaves a second sealer time within P5's 20 s.
const LEAST_UPLOAD_TIME: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct SealProgress {
    moving_until: Instant,
    /// When the latest pause began.
    paused_at: Instant,
    /// When it ended.
    resumed_at: Instant,
    /// By all downloads together, since the last sign of progress.
    gained_bytes: u64,
}

impl SealProgress {
    /// The bucket has answered a request, if only to say that it is throttling.
    pub fn handle_answer(&mut self, now: Instant) {
        self.move_for(LASTS, now);
        self.gained_bytes = 0;
    }

    pub fn handle_downloaded(&mut self, bytes: u64, now: Instant) {
        self.gained_bytes += bytes;
        if self.gained_bytes >= PROGRESS_BYTES {
            self.handle_answer(now);
        }
    }

    /// For the first copy of a write alone. To send it again is no progress. `times` are what it
    /// needs at the link's measured speed, and on the narrowest link.
    ///
    /// A seal uploads what it has just read, in segments too small to have measured the link. So the
    /// time that those took is the best guess, twice over since the upload shares the link with its
    /// copy. Were it believed for less, every node would step in, and together they would never finish.
    pub fn handle_upload_begun(&mut self, times: RangeInclusive<Duration>, now: Instant) {
        let reading = if self.is_moving(now) { now - self.resumed_at } else { Duration::ZERO };
        let believed = (reading * 2).min(*times.end()).max(*times.start());
        self.move_for(believed.max(LEAST_UPLOAD_TIME), now);
    }

    pub fn is_moving(&self, now: Instant) -> bool {
        now < self.moving_until
    }

    /// A read that did not go on when all the others had paused was not waiting for them.
    pub fn has_kept_moving(&self, since: Instant, now: Instant) -> bool {
        self.is_moving(now) && self.paused_at <= since
    }

    fn move_for(&mut self, time: Duration, now: Instant) {
        if !self.is_moving(now) {
            (self.paused_at, self.resumed_at) = (self.moving_until, now);
        }
        self.moving_until = self.moving_until.max(now + time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_is_no_progress_and_an_upload_is_believed_only_for_its_time() {
        let at = |s| Instant::default() + Duration::from_secs(s);
        let mut progress = SealProgress::default();
        progress.handle_downloaded(PROGRESS_BYTES - 1, at(0));
        assert!(!progress.is_moving(at(0)));
        progress.handle_downloaded(1, at(1));
        assert!(progress.is_moving(at(2)) && !progress.is_moving(at(3)));
        progress.handle_upload_begun(Duration::from_secs(6)..=Duration::from_secs(60), at(3));
        progress.handle_answer(at(4));
        assert!(progress.is_moving(at(8)) && !progress.is_moving(at(9)));
        assert!(!progress.has_kept_moving(at(2), at(8)) && progress.has_kept_moving(at(3), at(8)));
    }
}

//! The limits on a request that more than one stage must know.

pub const MAX_BODY_BYTES: usize = 32 << 20;
pub const MAX_KEY_BYTES: usize = 128;
pub const MAX_HEAD_BYTES: usize = 64 << 10;
/// A proxy may put all its clients on one connection, and in a failover they all wait at once.
pub const MAX_STREAMS: usize = 1 << 17;
pub const STREAM_WINDOW_BYTES: usize = 2 << 20;

/// For a change of a database.
pub const MAX_WAIT: std::time::Duration = std::time::Duration::from_secs(300);
/// In one page of the feed.
pub const MAX_CHANGES: usize = 10_000;
/// In one reply to a worker.
pub const MAX_TIMERS: usize = 1000;
/// How long an idempotency key is promised to last.
pub const KEY_LASTS: std::time::Duration = std::time::Duration::from_secs(600);

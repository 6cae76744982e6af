//! The limits on a request that more than one stage must know.

pub const MAX_BODY_BYTES: usize = 32 << 20;
pub const MAX_KEY_BYTES: usize = 128;
/// The largest head, decoded, with the frames that it came in. Two kilobytes can stand for it.
pub const HEAD_BYTES: usize = 256 << 10;
/// A proxy may put all its clients on one connection, and in a failover they all wait at once.
pub const MAX_STREAMS: u32 = 1 << 17;
pub const STREAM_WINDOW_BYTES: u32 = 2 << 20;

/// For a change of a database.
pub const MAX_WAIT: std::time::Duration = std::time::Duration::from_secs(300);

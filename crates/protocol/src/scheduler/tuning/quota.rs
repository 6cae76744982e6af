//! These matter only to a tenant that has a quota.

use std::time::Duration;

/// A database counts as a multiple of this, which holds the schema and first rows of most.
pub const CHARGE_STEP_BYTES: u64 = 64 << 10;
/// Each step costs one commit a second commit's wait, and may charge for an eighth too much.
pub const CHARGE_STEPS_PER_DOUBLING: u64 = 8;
/// A tenant that has been idle may send this much of its rate at once.
pub const RATE_BURST: Duration = Duration::from_secs(1);
/// A node fetches this much of a tenant's rate at a time. One fetch is in flight at a time, so it
/// must be longer than a round trip between nodes.
pub const PERMITS_BATCH: Duration = Duration::from_millis(20);
/// The longest that requests wait for permits from a node that has failed.
pub const PERMITS_ANSWER_LIMIT: Duration = Duration::from_millis(100);
/// How long that node is then not asked, so that few requests pay that wait.
pub const PERMITS_ALONE_FOR: Duration = Duration::from_secs(2);

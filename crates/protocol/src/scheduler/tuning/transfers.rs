//! Exports, imports and forks, at the node that took them.
//!
//! Their memory is in the ledger, and their requests are in the bucket's queues. Turns bound what
//! neither counts: files on the disk, and work on the background threads. The node has no limit of
//! its own, because a client decides how long its transfer lasts, and could fill any such limit.

use std::time::Duration;

/// Enough to keep the link to the bucket busy with small files.
pub const TRANSFERS_PER_TENANT: usize = 16;
/// So that one agent's slow transfers leave turns for the rest of its tenant.
pub const TRANSFERS_PER_DATABASE: usize = TRANSFERS_PER_TENANT / 4;
/// A fork that shares its parent's layers holds only the pages of a record, so these hold 20 MB at most.
pub const SHARED_FORKS_PER_TENANT: usize = 128;
/// One more waits this long for a turn, which leaves it time to be answered within a usual timeout.
pub const TURN_WAIT: Duration = Duration::from_secs(10);
/// When memory is short, what a transfer reads ahead is halved, this many times at most.
pub const READ_AHEAD_HALVINGS: u32 = 5;
/// The same for an import's slices. They stay as small as they were written, and each costs every wake a read.
pub const SLICE_HALVINGS: u32 = 3;

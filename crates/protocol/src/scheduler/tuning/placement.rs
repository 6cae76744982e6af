//! When databases move between nodes. Loads are fractions of a node's threads.

use std::time::Duration;

/// From here a node looks for relief. Below it, its load can double without a queue forming in the
/// seconds that a move takes.
pub const BUSY: f64 = 0.5;
/// For this many readings in a row, a second apart. A burst is over before a move could help.
pub const STANDING_READINGS: usize = 3;
/// It must also be this far above its peers' mean, which chance alone does not make an even fleet.
pub const ABOVE_PEERS: f64 = 0.25;
/// A move must leave its target this much less busy than its source was. It covers the error in a unit's cost.
pub const MARGIN: f64 = 0.1;
/// No move fills a node beyond this.
pub const FULL: f64 = 0.8;
/// A node lags if its commits wait this many times as long for its log as its peers' do. Links near their limit
/// reach two now and then, and a fleet that emptied each such node would fill the links of the rest.
pub const LAGGING: u32 = 3;
/// A move pauses a database for about this long, so a shorter wait is not worth one.
pub const SLOW_GATE: Duration = Duration::from_millis(300);
/// With fewer commits in a second, their wait says more of their sizes than of the node.
pub const COMMITS_FOR_A_WAIT: u64 = 10;
/// The time for a move to end and for the readings to show it. A busy node asks its peers for room this often.
pub const SETTLING: Duration = Duration::from_secs(4);
/// A unit stays this long after it has moved, or after its node has gone, which outlasts a restart.
/// Assignments are reviewed as often.
pub const STAY: Duration = Duration::from_secs(30);
/// An assignment is given up when it has made no difference for this long. Keeping it costs next to nothing.
pub const ASSIGNMENT_UNNEEDED: Duration = Duration::from_secs(600);
/// In the whole fleet, since every node holds them all. About 50 KB.
pub const MAX_ASSIGNMENTS: usize = 1024;

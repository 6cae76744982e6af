//! Every number by which the scheduler decides when work waits, and when it is refused.

pub mod bucket;
pub mod cpu;
pub mod memory;
pub mod quota;

/// When databases move between nodes. Loads are fractions of a node's request threads.
pub mod placement {
    use std::time::Duration;

    /// From here a node looks for relief. It could still take half as much again, so it is not yet in trouble.
    pub const BUSY: f64 = 0.6;
    /// For this many readings in a row, a second apart. A burst is over before a move could help.
    pub const STANDING_READINGS: usize = 3;
    /// It must also be this far above its peers' mean, which chance alone does not make an even fleet.
    pub const ABOVE_PEERS: f64 = 0.25;
    /// A move must leave its target this much less busy than its source was. It covers the error in a unit's cost.
    pub const MARGIN: f64 = 0.1;
    /// No move fills a node beyond this.
    pub const FULL: f64 = 0.8;
    /// A shard goes back only if that leaves its first home under this, and so well short of [`BUSY`].
    pub const CALM: f64 = 0.4;
    /// How often a node that stays busy asks its peers for room.
    pub const SURVEY_EVERY: Duration = Duration::from_secs(2);
    /// The time for a move to end and for the readings to show it.
    pub const SETTLING: Duration = Duration::from_secs(4);
    /// A unit stays this long after it has moved, or after its node has gone. That outlasts a restart.
    pub const STAY: Duration = Duration::from_secs(30);
    /// An assignment is given up when it has made no difference for this long. Keeping it costs next to nothing.
    pub const ASSIGNMENT_UNNEEDED: Duration = Duration::from_secs(600);
    /// How often a node looks whether its assignments do.
    pub const REVIEW_EVERY: Duration = Duration::from_secs(30);
    /// In the whole fleet, since every node holds them all. About 50 KB.
    pub const MAX_ASSIGNMENTS: usize = 1024;
}

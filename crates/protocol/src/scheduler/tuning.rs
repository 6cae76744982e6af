//! Every number by which the scheduler decides when work waits, and when it is refused.

pub mod bucket;
pub mod memory;
pub mod quota;

/// The request threads, the offload threads, and the windows in front of them.
pub mod cpu {
    use std::time::Duration;

    /// SQL gives up a request thread this often. It is several times what a small commit takes, so
    /// most requests need one turn.
    pub const SLICE: Duration = Duration::from_micros(750);
    /// The guess for an account that has had no slice lately: about a small commit.
    pub const FIRST_SLICE: Duration = Duration::from_micros(150);
    /// What a slice is charged at the least, since being scheduled has a cost of its own.
    pub const SMALLEST_SLICE: Duration = Duration::from_micros(10);
    /// An account that has been idle may have this much ahead of all that are busy. So a request of
    /// several slices, or a transaction of several requests, does not wait a round between each two.
    pub const BURST: Duration = Duration::from_millis(3);
    /// How much SQL may stand in the runtime's own queue, for each thread. Everything else in that
    /// queue waits about this long, at each of its steps.
    pub const BUDGET_PER_THREAD: Duration = Duration::from_millis(2);
    /// Spent budget comes back in pieces of this size, so one is on its way while the next is spent.
    pub const REFUND: Duration = Duration::from_millis(1);
    /// Parsing a smaller body costs about what receiving it did, and is not worth a turn.
    pub const PARSED_WITHOUT_A_TURN_BYTES: usize = 16 << 10;
    /// Parsing cannot pause, and a larger body could take more than a few milliseconds.
    pub const PARSED_ON_REQUEST_THREAD_BYTES: usize = 512 << 10;
    /// The requests of one database that may have begun. Each has a stack and a connection, even if
    /// it only waits for the writer's turn.
    pub const RUNNING_PER_DATABASE: usize = 64;

    /// A request that has had this much of the request threads is offloaded.
    pub const OFFLOAD_AFTER: Duration = Duration::from_millis(10);
    /// Long enough that the two hops between threads which each costs hardly count.
    pub const OFFLOADED_SLICE: Duration = Duration::from_millis(10);
    /// A slice that has not paused by now may never, so it stops counting against those that do.
    pub const OFFLOADED_SLICE_STUCK: Duration = Duration::from_millis(100);
    /// Nearly all of them are for slices that are stuck.
    pub const OFFLOAD_THREADS: usize = 256;

    /// How long calls should wait at a busy owner: long enough that it never runs dry between two
    /// segments of its log. An account whose call waits longer is using more than its share.
    pub const TARGET_WAIT: Duration = Duration::from_millis(100);
    /// A call that has not begun by now is sent back. Clients give an attempt a few seconds.
    pub const LONGEST_WAIT: Duration = Duration::from_secs(1);
    /// A backlog that is older is served newest first. In order, each request would get its turn
    /// just as its client left.
    pub const NEWEST_FIRST_AFTER: Duration = Duration::from_secs(1);
    /// How long an account stays throttled after its last call that waited too long.
    pub const THROTTLED_FOR: Duration = Duration::from_secs(1);
    /// Enough to learn soon that the owner has caught up, and little even from hundreds of nodes.
    pub const SMALLEST_WINDOW: f64 = 4.0;
    /// A refusal is not sent before its request is about this old. A client that retries at once
    /// would otherwise multiply the load that got it refused. It must still come before that
    /// client's timeout.
    pub const REFUSAL_DELAY: Duration = Duration::from_millis(1500);

    /// How often the node looks at its own load.
    pub const SAMPLE_EVERY: Duration = Duration::from_millis(50);
    /// A runtime that takes longer to run a task is too slow to judge whether peers answer.
    pub const LONGEST_LAG: Duration = Duration::from_millis(200);
    /// A burst, or a pause of the process, is over in fewer samples.
    pub const SAMPLES_TO_BEGIN: u32 = 12;
    /// More, so that the signal does not flap.
    pub const SAMPLES_TO_END: u32 = 40;
}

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

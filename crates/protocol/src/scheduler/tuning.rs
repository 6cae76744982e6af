//! Every number by which the scheduler decides when work waits, and when it is refused.

pub mod bucket;
pub mod quota;

pub use self::memory::*;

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

/// See [`Ledger`](super::memory::Ledger).
mod memory {
    use crate::scheduler::memory::Use;

    /// What a process that may hold `process_bytes` has for its ledger, beside its caches. The margin
    /// is for what nobody is charged: the allocator's slack, stacks, and the buffers of the log and
    /// the network. journal/memory.md has the measurements.
    pub fn ledger_bytes(process_bytes: u64, cache_bytes: u64) -> usize {
        let margin = (64 << 20) + process_bytes / 4;
        process_bytes.saturating_sub(margin + cache_bytes) as usize
    }

    /// The part of the ledger that no other use can take. Reads need the most, since a reply is
    /// built whole. More than a third is left to whichever use wants it.
    pub fn reserved_bytes(purpose: Use, ledger_bytes: usize) -> usize {
        match purpose {
            Use::Requests => ledger_bytes / 4,
            Use::Databases | Use::Writes | Use::Checkpoints => ledger_bytes / 8,
        }
    }

    /// A tenant may hold this many times what is free: alone, four fifths of all. More would leave
    /// too little for newcomers when several run away at once.
    pub const THRESHOLD_OF_FREE: usize = 4;
    /// What a database holds counts this many more times against that. Alone it gets under a third.
    pub const DATABASE_WEIGHT: usize = 8;
    /// A tenant gives memory back from here on, so that one which grows slowly is never refused.
    pub const RECLAIM_AT_OF_FREE: usize = 3;
    /// Anyone gives memory back while less than one part in this many is free. That is enough for
    /// the commits and wakes of the seconds which it takes.
    pub const FREE_AT_LEAST: usize = 16;
    /// But only if databases and writes have over one part in this many, which is past their reserves.
    pub const CROWDED_WHEN_KEPT: usize = 3;

    /// What a request holds while it waits, besides its body.
    pub const REQUEST_BYTES: usize = 6 << 10;
    /// SQL that runs is charged in pieces of this size. Its first pays for its stack too, and most
    /// need no second.
    pub const SQL_PIECE_BYTES: usize = 128 << 10;
    /// What a connection holds outside SQLite's heap.
    pub const CONNECTION_BYTES: usize = 2 << 10;
    /// What an open database holds besides its pages, indexes and connections.
    pub const DATABASE_BYTES: usize = 6 << 10;
    /// What a WebSocket holds when nothing is happening on it.
    pub const SOCKET_BYTES: usize = 32 << 10;

    /// A database's writes are refused while it has this much that is not checkpointed, or as much
    /// in idempotency records, however much memory the node has. Its successor must read them all
    /// before it can answer.
    pub const MAX_RECOVERY_BYTES: usize = 256 << 20;
}

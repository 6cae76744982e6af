//! The request threads, the offload threads, and the windows in front of them.

use std::time::Duration;

/// SQL gives up a request thread this often. It is several times what a small commit takes, so
/// most requests need one turn.
pub const SLICE: Duration = Duration::from_micros(750);
/// What a slice is charged at the least, since being scheduled has a cost of its own.
pub const SMALLEST_SLICE: Duration = Duration::from_micros(10);
/// An account that has been idle may have this much ahead of all that are busy. So a request of
/// several slices, or a transaction of several requests, does not wait a round between each two.
pub const BURST: Duration = Duration::from_millis(3);
/// How much SQL may stand in the runtime's own queue, for each thread. Everything else in that
/// queue waits about this long, at each of its steps.
pub const BUDGET_PER_THREAD: Duration = Duration::from_millis(2);
/// The same for reading clients' connections and beginning their requests. It is larger, since a
/// request that is read late may have lost its client, and only a request that has been read can be put off.
pub const READING_PER_THREAD: Duration = Duration::from_millis(10);
/// About what it takes to begin a request, or to drop one.
pub const REQUEST_STEP: Duration = Duration::from_micros(50);
/// Parsing a smaller body costs about what receiving it did, and is not worth a turn.
pub const PARSED_WITHOUT_A_TURN_BYTES: usize = 16 << 10;
/// Parsing cannot pause, and a larger body could take more than a few milliseconds.
pub const PARSED_ON_REQUEST_THREAD_BYTES: usize = 512 << 10;
/// The requests that one tenant may have begun on one database. Each has a stack and a connection.
/// Writers that wait for an interactive transaction keep at most half of these places.
pub const RUNNING_PER_DATABASE: usize = 64;

/// Long enough that the two hops between threads which each costs hardly count. A request is
/// offloaded once it has had this much of the request threads.
pub const OFFLOADED_SLICE: Duration = Duration::from_millis(10);
/// A slice that has not paused by now may never, so it stops counting against those that do.
pub const OFFLOADED_SLICE_STUCK: Duration = Duration::from_millis(100);
/// Nearly all of them are for slices that are stuck.
pub const OFFLOAD_THREADS: usize = 256;
/// So that one tenant's stuck slices leave threads for the others.
pub const OFFLOAD_THREADS_PER_TENANT: usize = OFFLOAD_THREADS / 8;

/// How many slow requests that were dropped unfinished may run again at once. Half may be one tenant's.
pub const RERUNS_PER_THREAD: usize = 4;
/// A database has no more offload threads than this.
pub const RERUNS_PER_DATABASE: usize = 2;
/// A rerun with another body is taken for one once it has had one part in this many of what the last had.
pub const RERUN_SHOWS_AT: u32 = 4;
/// A tenant that was refused a place keeps its turn for this long, which outlasts most clients' backoff.
pub const TURN_KEPT: Duration = Duration::from_secs(10);
/// A dropped request is forgotten once it has not been sent for this long.
pub const DROPPED_MEMORY: Duration = Duration::from_secs(60);

/// How long calls should wait at a busy owner: long enough that it never runs dry between two
/// segments of its log. An account whose call waits longer is using more than its share.
pub const TARGET_WAIT: Duration = Duration::from_millis(100);
/// Retries aim lower, so that they give way. Replies leave an owner in batches, as its segments land,
/// and at half of the usual target it runs dry between them.
pub const RETRIES_TARGET_WAIT: Duration = Duration::from_millis(75);
/// Clients give an attempt a few seconds. So a call that has not begun by now is sent back, and a
/// backlog that is older is served newest first, or each request would get its turn as its client left.
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A client that still waits after this long is patient: it is not one that gives an attempt a few seconds.
pub const PATIENT_AFTER: Duration = Duration::from_secs(6);
/// Their calls get one in so many of a window's places. No more are wasted if they all leave as their turns come.
pub const PATIENT_PLACE_EVERY: u64 = 8;
/// Enough to learn soon that the owner has caught up.
pub const FIRST_WINDOW: f64 = 4.0;
/// The fleet's windows for one lane of an owner shrink until they add up to this, or each has one place.
pub const FEWEST_FROM_FLEET: f64 = 16.0;
/// The most places that one short wait adds to a window whose owner has CPU to spare.
pub const QUICK_GROWTH: f64 = 15.0;
/// About what a call costs its owner, however little of that is SQL.
pub const CHEAPEST_CALL: Duration = Duration::from_micros(200);
/// The most places that one long wait takes from a window.
pub const LARGEST_CUT: f64 = 2.0;
/// A stall narrows the lanes once it turns away this many calls a second for each place of the smallest window.
/// From the whole fleet that is about what an owner can run within [`TARGET_WAIT`] when the stall ends.
pub const STALLED_PER_PLACE: f64 = 16.0;
/// The most that the lane of retries waits between two calls, so that it learns soon when the owner has time.
pub const LONGEST_REST: Duration = Duration::from_secs(3);
/// A lane is narrowed once so many more of its calls have waited long than have not.
pub const NARROWED_AFTER: u32 = 16;
/// A refusal is not sent before its request is about this old. A client that retries at once
/// would otherwise multiply the load that got it refused. It must still come before that
/// client's timeout.
pub const REFUSAL_DELAY: Duration = Duration::from_millis(1500);

/// Clients that give up on this many requests a second waste a twentieth of a thread.
pub const FLOOD_PER_THREAD_S: usize = 2_000;
/// An overload, or a flood, is remembered for some rounds of its clients' attempts.
pub const OVERLOAD_MEMORY: Duration = Duration::from_secs(10);
/// The room that a node has in a flood, which it divides among the owners. So many requests keep a
/// thread busy with the smallest commits, and waste little of it if their clients all give up.
pub const HELD_PER_THREAD: usize = 1024;
/// A retry finds room only while fewer are held. So many fill each place as it comes free.
pub const RETRIES_HELD_PER_THREAD: usize = 32;
/// How often a node tells its peers which requests it has left unanswered. That is several times in an attempt.
pub const SHARE_UNANSWERED_EVERY: Duration = Duration::from_millis(250);
/// In a large fleet it pauses this long for each peer instead, which bounds its messages a second.
pub const SHARING_PAUSE_PER_PEER: Duration = Duration::from_millis(40);
/// The most hashes in one such message, which is about 40 KB. Peers learn any others from the retries themselves.
pub const SHARED_AT_ONCE: usize = 4096;
/// How long HTTP/2's refusal of a surplus request is held back. Most clients give up before this is over,
/// and so come back as seldom as they can be made to.
pub const SURPLUS_HELD: Duration = Duration::from_secs(4);

/// How often the node looks at its own load.
pub const SAMPLE_EVERY: Duration = Duration::from_millis(50);
/// A runtime that takes longer to run a task is too slow to judge whether peers answer.
pub const LONGEST_LAG: Duration = Duration::from_millis(200);
/// A burst, or a pause of the process, is over in fewer samples.
pub const SAMPLES_TO_BEGIN: u32 = 12;
/// More, so that the signal does not flap.
pub const SAMPLES_TO_END: u32 = 40;

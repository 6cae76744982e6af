//! The request threads, the offload threads, and the tickets in front of them.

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
/// Clients give an attempt a few seconds. So a call that has not begun by now is sent back, to wait at its door.
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A client that still waits after this long is patient: it is not one that gives an attempt a few seconds.
pub const PATIENT_AFTER: Duration = Duration::from_secs(6);
/// About what a call costs its owner, however little of that is SQL.
pub const CHEAPEST_CALL: Duration = Duration::from_micros(200);
/// So many tenants are too many to name, and too many for equal shares to end a backlog in order.
pub const CROWD: usize = 16;
/// A tenant has turns for its tickets' age while it gets under one part in so many of the owner's time.
pub const OLDEST_PART: i64 = 8;
/// An owner may call so many tickets before it knows how quickly it runs them.
pub const FEWEST_SEATS_PER_THREAD: usize = 8;
/// A ticket is not called this near to when its client left the last time. It is about what a call takes at a busy owner.
pub const LEAVING: Duration = Duration::from_millis(400);
/// If every client left just as its turn came, one turn in five would still be wasted on the oldest.
pub const NEWEST_PER_WASTED: usize = 4;
/// Wakes of more tenants than this are more than a thread can finish within the round trips of one.
pub const WAKES_PER_THREAD: usize = 256;
/// Sleepers have one turn in so many while others wait too. A wake costs several times what a commit does.
pub const WAKE_EVERY: u64 = 32;
/// How many requests' first copies an owner remembers. It takes about 12 MB.
pub const AGES_KEPT_PER_THREAD: usize = 200_000;
/// A refusal is not sent before its request is about this old. A client that retries at once
/// would otherwise multiply the load that got it refused. It must still come before that
/// client's timeout.
pub const REFUSAL_DELAY: Duration = Duration::from_millis(1500);

/// Clients that give up on this many requests a second waste a twentieth of a thread.
pub const FLOOD_PER_THREAD_S: usize = 2_000;
/// A flood is remembered for some rounds of its clients' attempts.
pub const FLOOD_MEMORY: Duration = Duration::from_secs(10);
/// The room that a door has in a flood, which it divides among the owners. It is about 15 s of a thread's
/// smallest commits. At other times it has four times as much.
pub const HELD_PER_THREAD: usize = 65_536;
/// In a flood one database has only this many more than all others together. So many keep it at work.
pub const HELD_PER_DATABASE: usize = 256;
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

//! The bucket's writes, reads and bytes. See [`crate::scheduler::bucket`].

use std::time::Duration;

use crate::scheduler::bucket::Priority;

// Requests a second.

/// The turns that each queue gets while all are waiting, or `None` for what never waits. A client's
/// write brings about half as much upkeep after it, which must not pile up.
pub const fn weight(priority: Priority) -> Option<f64> {
    match priority {
        Priority::Vital | Priority::Seal | Priority::Hedge => None,
        Priority::Failover => Some(128.0),
        Priority::Client => Some(8.0),
        Priority::Checkpoint => Some(4.0),
        Priority::Upkeep | Priority::Cleanup => Some(2.0),
    }
}
/// However much is taken by what never waits, each queue gets a turn this often.
pub const STARVATION_S: f64 = 1.0;
/// Clients get one in this many tokens, so that a burst of spending on credit holds up no wake for long.
pub const CLIENTS_WAIT_TOKENS: f64 = 8.0;
/// Tokens are saved up, and debts remembered, for as long as the bucket is taken to.
pub const BURST_S: f64 = 1.0;
/// Near the bucket's limit a node saves up less, which leaves the bucket's own burst to seals.
pub const CAUTIOUS_BURST_S: f64 = 0.25;
/// The bucket counts each key of a delete, so a batch is this much of a share, which others wait behind.
pub const DELETE_BATCH_S: f64 = 0.1;
/// On the shortest budget deletes get one turn a second, and must still outrun what is written.
pub const LEAST_DELETE_BATCH: usize = 4;
/// What a 503 leaves of the rate.
pub const DECREASE: f64 = 0.85;
/// The 503s of requests that were in flight together are one piece of news.
pub const DECREASE_EVERY: Duration = Duration::from_millis(300);
/// In shares. A failover lasts seconds, so what its 503s took must come back in one or two. Far below a
/// share it is less, by the square root, or a low limit would be met with little but 503s.
pub const INCREASE_PER_S: f64 = 0.2;
/// When clients wait longer than this, the increase grows in proportion.
pub const HURRIED_AT_S: f64 = 2.0;
pub const LEAST_SCALE: f64 = 0.02;
/// Work is uneven across nodes, so one whose clients wait may borrow while the bucket does not mind.
pub const MOST_SCALE: f64 = 3.0;
/// Several cycles of increase and decrease.
pub const THROTTLED_FOR: Duration = Duration::from_secs(2);
/// A key counts as throttled for this long after its last 503. The lowest rate has come back by then,
/// and a log that has slowed down for a failover has met its next 503.
pub const RANGE_REMEMBERED: Duration = Duration::from_secs(10);
/// Well within that, so that a flood of 503s counts for nothing once its keys are forgotten.
pub const ANSWERS_FADE_OVER: Duration = Duration::from_secs(3);
/// Ranges are inferred anew this often, and at once for a 503 that lies in none.
pub const REGROUP_EVERY: Duration = DECREASE_EVERY;
/// Two throttled keys are in different ranges once what has passed between them is less likely than this.
pub const SPLIT_BY_LUCK: f64 = 0.001;
/// A process that has just started may be one of a whole fleet, whose first burst would have the
/// sealers' reads refused.
pub const CAUTIOUS_AFTER_START: Duration = Duration::from_secs(5);
/// A restart's claims should all be made by then.
pub const RESTARTING_FOR: Duration = Duration::from_secs(20);
/// A wake that is still queued when its latest request has had this part of its time is dropped, while
/// that can still be said not to have run.
pub const LONGEST_WAIT_OF_PATIENCE: f64 = 0.75;

// The log's budget.

/// The part of a share that is the log's, whatever one tenant does. A fleet at its peak has about this
/// much left, and more would raise its bill.
pub const LOG_RESERVE: f64 = 0.4;
/// What it keeps however many tenants wait. In a large fleet their commits then lose 30 ms, and a surge
/// of wakes, which would wait for seconds, gets a third more.
pub const LOG_RESERVE_IN_A_CROWD: f64 = 0.2;
/// The log also takes what others leave of this part. The rest is kept for failovers.
pub const STEADY_USE: f64 = 0.81;
/// What others take is averaged over this long, so that their bursts do not show in commits.
pub const LOG_YIELDS_OVER_S: f64 = 30.0;
/// Commits give up a tenth of a second each, so that databases that are down come back seconds sooner.
pub const FAILOVER_GAP_S: f64 = 0.25;
/// Unless the process has just started, the log keeps this part of its share even so. In a small fleet the rest
/// would do little for the claims, and a log with few segments cannot make up for those that get a 503.
pub const LOG_RESERVE_IN_A_FAILOVER: f64 = 0.08;
/// In a restart the gap grows further, to this part of the claims' wait. So it is short again for the last of them.
pub const RESTART_GAP_OF_WAIT: f64 = 0.2;

/// Peeks take what others leave of this part of a share of reads. It is more than the log's, since they stop
/// as soon as the tokens run low.
pub const PEEKS_FILL: f64 = 0.9;
/// Once they use this part of it, wakes race fewer copies of their reads.
pub const PEEKS_SHORT_FROM: f64 = 0.6;

// Bytes in flight.

/// At this speed the largest chunk of pages, or commit in the log, loses 60 ms. A link is taken to be no
/// faster until a transfer has shown otherwise.
pub const TOLERABLE_BYTES_PER_S: f64 = 4e6;
/// The least that a request counts as, because it takes a connection. So does a read of unknown size.
pub const LEAST_IN_FLIGHT: u64 = 32 << 10;
/// The most. A longer transfer takes no more of the link at any moment, and only stays longer.
pub const MOST_IN_FLIGHT: u64 = 512 << 10;
/// The least request in each queue. They hold records, chunks of pages, and large transfers.
pub const SIZES: [u64; 3] = [0, 2 * LEAST_IN_FLIGHT, MOST_IN_FLIGHT];
/// One large transfer at a time.
pub const LEAST_WINDOW_BYTES: f64 = (2 * MOST_IN_FLIGHT) as f64;
pub const CONGESTED_WINDOW_BYTES: f64 = 2.0 * LEAST_WINDOW_BYTES;
/// A busy log's seal, or its hedged copies, fit in this without waiting.
pub const USUAL_WINDOW_BYTES: f64 = (8 << 20) as f64;
/// A thousand connections.
pub const MOST_WINDOW_BYTES: f64 = (32 << 20) as f64;
/// The small requests of all of a fleet's seals. Each takes a new connection, and a hundred seals that opened
/// theirs at once would stop the logs of the survivors too.
pub const ALL_SEALS_IN_FLIGHT: u64 = 5000;
/// A whole look, or the seals of a whole window, and a few beside them.
pub const LEAST_SEAL_IN_FLIGHT: u64 = 36;
/// By this part of a timely request's size.
pub const WINDOW_OPENS: f64 = 0.25;
/// By this part of a late one's, times how late it was. The window then settles where about a
/// quarter are late.
pub const WINDOW_CLOSES: f64 = 0.5;
/// One stall says little of the link.
pub const MOST_LATENESS: f64 = 4.0;
/// A log with more than this part of the window in flight is short of room for its copies.
pub const LOG_OF_WINDOW: f64 = 0.5;
/// A failover's first burst closes the window, to one large transfer in a round trip. Its claims get this many
/// times as much, or the link would stand idle while they wait.
pub const FAILOVER_OF_CLOSED_WINDOW: f64 = 3.0;
/// When more than this is slow at once, the trouble is not one that more copies would get round.
pub const HEDGES_OF_WINDOW: f64 = 0.25;

/// A slow round trip is this quantile of the requests up to the size below.
pub const ROUND_TRIP_QUANTILE: f64 = 0.9;
pub const ROUND_TRIP_SAMPLE_BYTES: u64 = 120_000;
/// Ten slow requests in a row double the estimate.
pub const ROUND_TRIP_STEP: f64 = 0.08;
pub const FIRST_ROUND_TRIP_S: f64 = 0.3;
pub const ROUND_TRIP_BOUNDS_S: (f64, f64) = (0.05, 2.5);
/// About twice a cloud's. A queue that stands raises the estimate, and then closes the window no more.
pub const QUEUED_ROUND_TRIP_S: f64 = 0.5;

// The log's tail, which a seal must move.

/// The tail may hold what one transfer moves in this long, and twice as much in hedged copies. A
/// seal reads both and writes the first again, perhaps beside other seals.
pub const TAIL_TRANSFER_S: f64 = 2.0;
/// Or what all uploads together have lately moved in this long, if that is more.
pub const TAIL_UPLOADS_S: f64 = 0.75;
/// Longer than a commit stays in the tail, so that the limit does not follow each pack.
pub const UPLOADS_FADE_OVER_S: f64 = 4.0;
/// Small commits may fill this many times as much. They come too slowly to fill a link, and would
/// otherwise wait for a pack whenever a failover does.
pub const SMALL_COMMITS_TAIL: usize = 4;
/// A commit may take at most one part in this many of the room that is left.
pub const TAIL_ROOM_PARTS: usize = 4;
/// An empty tail must have room for the largest commit, and for as long as a pack takes, for others.
pub const LEAST_TAIL_BYTES: usize = 4 << 20;
/// A node with 500 commits a second has about a tenth of this.
pub const MOST_TAIL_BYTES: usize = 64 << 20;
/// On a fast link, small commits may go past that, to what one transfer, or all uploads, move in this long. A commit stays
/// in the tail for up to two seconds, so a log can take in as much as one transfer moves.
pub const BUSY_TAIL_TRANSFER_S: f64 = 3.0;
/// A node with 10,000 commits a second has about a sixth of this.
pub const MOST_BUSY_TAIL_BYTES: usize = 256 << 20;

// Prefetch.

/// How long the requests that piled up in a failover take to run, once their database is claimed.
pub const BACKLOG_TIME: Duration = Duration::from_secs(2);
/// A node has no more of it in flight than one transfer has lately moved in this long: the least and the most.
pub const PREFETCH_IN_FLIGHT: (Duration, Duration) =
    (Duration::from_millis(500), Duration::from_secs(2));
/// When clients' reads wait this long for tokens, requests are shorter than bytes, even in a failover.
pub const READS_ARE_SHORT: Duration = Duration::from_millis(500);

//! Every bound that the engine keeps. What all requests together may hold is for the node's
//! [ledger](roost_memory) to say.

use std::time::Duration;

use roost_format::{MAX_CHANGED_PAGES, MAX_REPLY_BYTES, PAGE_BYTES};
use roost_protocol::scheduler::tuning::cpu::RUNNING_PER_DATABASE;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct Limits {
    pub database_bytes: u64,
    /// The pages that one request, or one transaction, changes. VACUUM changes them all.
    pub transaction_bytes: usize,
    /// One text, blob or row.
    pub value_bytes: usize,
    /// The text of one statement.
    pub statement_bytes: usize,
    /// No more rows are added to a reply of this size.
    pub reply_bytes: usize,
    /// What one request allocates: sorting, temporary tables and its reply's rows included.
    pub memory_bytes: usize,
    /// The changed pages that one tenant's open transactions keep in memory, after others have written.
    pub snapshot_bytes_per_database: usize,
    /// The SQL that one stream has stored. It travels in the baton.
    pub stored_sql_bytes: usize,

    /// One statement, less its waits for pages, for the writer's turn and for a thread.
    pub statement_time: Duration,
    /// The same with its waits for a thread. From then on its request is refused if those waits come
    /// to `thread_wait`, since it could not have all of its own time before the request's deadline.
    pub queued_statement_time: Duration,
    pub thread_wait: Duration,
    /// Once it is to stop, for it to fail by itself and free its memory. Then it is abandoned with its connection.
    pub time_to_stop: Duration,
    pub turn_wait: Duration,
    /// The writers that may keep their stacks while they wait for an interactive transaction.
    pub seated_writers: usize,
    /// The most that is added to that for the time in which holders of the turn wait for pages.
    pub longer_turn_wait: Duration,
    /// One request's waits for pages while it has the writer's turn, if another writer wants that.
    pub blocking_page_waits: Duration,
    pub transaction_time: Duration,
    /// Between the requests of a transaction.
    pub transaction_idle: Duration,
    /// The same, while another writer waits for it.
    pub blocking_transaction_idle: Duration,
    /// Between the requests of a stream that has TEMP objects.
    pub temp_idle: Duration,
    /// How long a pool keeps an unused connection.
    pub connection_idle: Duration,

    /// Requests that are running or waiting. Each has a stack, which costs two memory mappings.
    pub requests_per_node: usize,
    /// How many threads each tenant of a database can tie up with SQL that never pauses.
    pub threads_per_database: usize,
    /// Streams that keep a connection between requests, for a transaction or for TEMP objects.
    pub held_streams_per_database: usize,

    // Gains vector search, whose speed was not measured. Off for the reason below; `--sqlite-vec`
    // turns it on, for SQL and files that are trusted. See journal/security-audit.md.
    /// Whether SQL may use `sqlite-vec`, whose C code lets a hostile query crash the process or read its memory.
    pub allows_vectors: bool,
}

impl Limits {
    /// A reply that has no room for rows still has some for errors, and for ending a transaction.
    pub(crate) fn whole_reply_bytes(&self) -> usize {
        self.reply_bytes + 8 * MIB
    }

    /// A request may have to parse the whole schema, and must then have memory left to drop some of it.
    pub(crate) fn schema_bytes(&self) -> usize {
        self.memory_bytes / 2
    }

    /// Whether every commit within these limits can be read back from the bucket.
    pub(crate) fn fit_the_format(&self) -> bool {
        self.transaction_bytes <= MAX_CHANGED_PAGES * PAGE_BYTES
            && self.whole_reply_bytes() <= MAX_REPLY_BYTES
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            database_bytes: 4 << 30,
            transaction_bytes: 64 * MIB,
            value_bytes: 16 * MIB,
            statement_bytes: MIB,
            reply_bytes: 32 * MIB,
            memory_bytes: 256 * MIB,
            snapshot_bytes_per_database: 256 * MIB,
            stored_sql_bytes: 512 * KIB,

            statement_time: Duration::from_secs(10),
            queued_statement_time: Duration::from_secs(15),
            thread_wait: Duration::from_secs(8),
            time_to_stop: Duration::from_secs(1),
            turn_wait: Duration::from_secs(10),
            seated_writers: RUNNING_PER_DATABASE / 2,
            longer_turn_wait: Duration::from_secs(8),
            blocking_page_waits: Duration::from_secs(15),
            transaction_time: Duration::from_secs(300),
            transaction_idle: Duration::from_secs(30),
            blocking_transaction_idle: Duration::from_secs(5),
            temp_idle: Duration::from_secs(300),
            connection_idle: Duration::from_secs(60),

            requests_per_node: 8192,
            threads_per_database: 2,
            held_streams_per_database: 128,

            allows_vectors: false,
        }
    }
}

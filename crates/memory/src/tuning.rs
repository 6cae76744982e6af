//! Every number by which the [`Ledger`](crate::Ledger) and its users share out memory.

use std::time::Duration;

use crate::Use;

/// What a process that may hold `process_bytes` has for its ledger, beside its caches. The margin
/// is for what nobody is charged: the allocator's slack, stacks, and the buffers of the log and
/// the network. journal/memory.md has the measurements.
pub fn ledger_bytes(process_bytes: u64, cache_bytes: u64) -> usize {
    let margin = (64 << 20) + process_bytes / 4;
    process_bytes.saturating_sub(margin + cache_bytes) as usize
}

/// A node's cache, unless it is told. Memory that `may_be_shared` is a whole machine's, on which others may
/// run. The load that a node can carry goes by its threads, so more than this much for each would lie idle.
pub fn default_cache_bytes(process_bytes: u64, may_be_shared: bool, threads: usize) -> u64 {
    let (part, for_a_thread) = (if may_be_shared { 32 } else { 8 }, 512 << 20);
    (process_bytes / part).clamp(for_a_thread, for_a_thread * threads as u64).min(process_bytes / 4)
}

/// The same for its disk. Memory bounds how many databases are open, and pays for the list of what is on the disk.
pub fn most_default_disk_bytes(process_bytes: u64) -> u64 {
    (4 * process_bytes).min(64 << 30)
}

/// The allocator keeps what is freed for some seconds, which saves a busy node its page faults. A
/// process that has more than this resident cannot afford that.
pub fn purge_above_bytes(process_bytes: u64) -> u64 {
    process_bytes / 4 * 3
}

/// From here on, connections are cut for memory that they are only suspected of holding. The rest
/// must last from one measurement of the process to the next, at the speed of the network.
pub fn overgrown_above_bytes(process_bytes: u64) -> u64 {
    process_bytes / 16 * 13
}

/// Over the last eighth of the process's memory the ledger shrinks, by up to what is not reserved.
pub fn withheld_of_ledger(resident_bytes: u64, process_bytes: u64) -> f64 {
    (resident_bytes as f64 / process_bytes as f64 * 8.0 - 7.0).clamp(0.0, 1.0) * 3.0 / 8.0
}

/// An idle connection or WebSocket is charged to nobody, and takes about 16 KiB of the margin.
pub fn max_connections(process_bytes: u64) -> usize {
    (process_bytes >> 16) as usize
}

/// What all connections together may hold beyond that, for which no tenant can be charged.
pub fn connections_bytes(ledger_bytes: usize) -> usize {
    ledger_bytes / 4
}

/// What all waits for a change may hold. That is half of what is [planned](planned_bytes) for databases and writes.
pub fn waits_bytes(ledger_bytes: usize) -> usize {
    ledger_bytes / 4
}

/// The part of the ledger that no other use can take. Reads need the most, since a reply is
/// built whole. More than a third is left to whichever use wants it.
///
/// Replies and checkpoints are no larger on a large node, so its reserves stop growing. What it would
/// keep idle holds commits instead, which saves checkpoints.
pub fn reserved_bytes(purpose: Use, ledger_bytes: usize) -> usize {
    let ledger_bytes = ledger_bytes.min(4 << 30);
    match purpose {
        Use::Requests => ledger_bytes / 4,
        Use::Databases | Use::Writes | Use::Checkpoints => ledger_bytes / 8,
    }
}

/// The most that one request, or what it leaves behind, can have. A node with little else to do always
/// has room for that. What a commit is granted may double.
pub fn largest_bytes(purpose: Use, ledger_bytes: usize) -> usize {
    ledger_bytes / 16 * if purpose == Use::Requests { 7 } else { 3 }
}

/// The most that the threshold lets one database hold, on a node that has nothing else.
pub fn most_of_a_database_bytes(ledger_bytes: usize) -> usize {
    ledger_bytes / (DATABASE_WEIGHT + THRESHOLD_OF_FREE) * THRESHOLD_OF_FREE
}

/// What maintenance lets databases and writes hold. It is some seconds of commits short of where a lone
/// tenant has memory taken back, since from there on all that only saves time is given up.
pub fn planned_bytes(ledger_bytes: usize) -> usize {
    let reserved = [Use::Requests, Use::Checkpoints].map(|it| reserved_bytes(it, ledger_bytes));
    let usable = ledger_bytes - reserved.iter().sum::<usize>() - ledger_bytes / LEFT_BY_WAKES;
    usable / (RECLAIM_AT_OF_FREE + 1) * RECLAIM_AT_OF_FREE / 32 * 31
}

/// What tenants have equal shares of, for their requests and writes.
pub fn shared_bytes(ledger_bytes: usize) -> usize {
    let reserved = [Use::Databases, Use::Checkpoints].map(|it| reserved_bytes(it, ledger_bytes));
    ledger_bytes - reserved.iter().sum::<usize>() - ledger_bytes / LEFT_BY_LARGE_REQUESTS
}

/// A tenant may hold this many times what is free: alone, eight ninths of all.
pub const THRESHOLD_OF_FREE: usize = 8;
/// What a database holds counts this many more times against that. Alone it gets a quarter. So a few
/// large holdings cannot push the threshold below a tenant that has very many small ones.
pub const DATABASE_WEIGHT: usize = 24;
/// Except in a tenant that holds under one part in this many, which would otherwise be refused before
/// larger ones that spread themselves thinly.
pub const SMALL_TENANT: usize = 16;
/// Idempotency keys count only this many more times. A hot database needs tens of megabytes of them, which no
/// checkpoint frees. They grow slowly, so a small weight is enough to stop it before its tenant's other databases.
pub const KEYS_WEIGHT: usize = 2;
/// What a key takes at most, with a reply of the usual kind. The rest of a larger reply has the full weight.
pub const KEY_BYTES: usize = 128;
/// One charge may pass its database's part while the others hold under one part in this many. A request
/// that holds more than that is large.
pub const LITTLE: usize = 32;
/// It may then hold this many times what it leaves free.
pub const ALONE_OF_FREE: usize = 4;
/// Buffers that only save time are for a tenant whose requests hold under one part in this many of what is free.
pub const SPARED_OF_FREE: usize = 4;
/// A tenant gives memory back from here on, so that one which grows slowly is never refused.
pub const RECLAIM_AT_OF_FREE: usize = 6;
/// Anyone gives memory back while less than one part in this many is free. That is enough for
/// the commits and wakes of the seconds which it takes.
pub const FREE_AT_LEAST: usize = 16;
/// Wakes stop while one part in this many is still free, so that the databases which are open can commit.
pub const LEFT_BY_WAKES: usize = 32;
/// Replays leave room for a checkpoint that takes one part in this many of the reserve for both.
pub const LEFT_BY_REPLAYS: usize = 16;
/// Requests leave one part in this many to small ones. The threshold alone leaves next to nothing when
/// hundreds of tenants' requests grow together.
pub const LEFT_BY_LARGE_REQUESTS: usize = 32;
/// A database's requests are small while they hold under one part in this many.
pub const SMALL_REQUESTS: usize = 1024;
/// Memory is taken back only if databases and writes have over one part in this many, which is past their reserves.
pub const CROWDED_WHEN_KEPT: usize = 3;

/// A commit of up to this size that finds no room waits for memory to be taken back. Most often
/// that is its own database's earlier commits, which the node has kept only to save writes.
pub const PATIENT_COMMIT_BYTES: usize = 256 << 10;
/// Until it is this old, which allows for a round of maintenance and a checkpoint.
pub const COMMIT_PATIENCE: Duration = Duration::from_secs(2);

/// How long a tenant waits for memory within its equal share: for some rounds of maintenance and a checkpoint.
pub const OWED_PATIENCE: Duration = Duration::from_secs(8);
pub const LOOK_FOR_OWED_EVERY: Duration = Duration::from_millis(25);

/// How long the largest of some rival requests waits for the others to be refused, or to finish.
pub const RIVAL_PATIENCE: Duration = Duration::from_secs(2);
/// Each round of maintenance gives up one part in this many of the room that it made for refused charges.
/// Half is left after ten seconds, which outlasts a client's wait between two attempts.
pub const PLAN_RESTORED_PER_ROUND: usize = 32;

/// How often a client that keeps the node waiting is looked at, while it holds memory.
pub const LOOK_AT_CLIENTS_EVERY: Duration = Duration::from_millis(250);

/// What a request holds while it waits, besides its body.
pub const REQUEST_BYTES: usize = 6 << 10;
/// What a wait for a change holds, besides its connection and the call that it shares.
pub const WAIT_BYTES: usize = 6 << 10;
/// What that call holds where it is made.
pub const SHARED_CALL_BYTES: usize = 4 << 10;
/// And what it holds at the owner. journal/memory-of-waits.md has the measurements.
pub const HELD_CALL_BYTES: usize = 9 << 10;
/// A request that holds no more when it is let in may pass a backlog of larger ones. Its body has a few KB.
pub const SMALL_ARRIVAL_BYTES: usize = 32 << 10;
/// Those that pass hold under one part in this many of a [little](LITTLE). On the smallest node that is dozens.
pub const PASSING_OF_LITTLE: usize = 4;
/// So many requests' heads are let in past their database's threshold, since one may belong to a COMMIT.
pub const OVERDRAWN_HEADS: usize = 512;
/// What a request that has no tenant holds, besides its reply. Its connection pays, as it does for a WebSocket's handshake.
pub const UNPAID_REQUEST_BYTES: usize = 4 << 10;
/// SQL that runs is charged in pieces of this size. Its first pays for its stack too, and most
/// need no second.
pub const SQL_PIECE_BYTES: usize = 128 << 10;
/// What a connection holds outside SQLite's heap.
pub const CONNECTION_BYTES: usize = 2 << 10;
/// What an open database holds besides its pages, indexes and connections.
pub const DATABASE_BYTES: usize = 6 << 10;
/// How often idle WebSockets are woken while a tenant waits for memory. There may be tens of thousands.
pub const LOOK_AT_SOCKETS_EVERY: Duration = Duration::from_secs(1);

/// A database's writes are refused while it has this much that is not checkpointed, or as much
/// in idempotency records, however much memory the node has. Its successor must read them all
/// before it can answer.
pub const MAX_RECOVERY_BYTES: usize = 256 << 20;
/// The same for a tenant that has less than half of it. One commit cannot cross both.
pub const MAX_SHARED_RECOVERY_BYTES: usize = MAX_RECOVERY_BYTES * 3 / 2;
/// A write with a large reply is refused while this much of them lies behind key tables. That is some
/// hundreds of layers, and a successor makes a read for each.
pub const MAX_STORED_REPLY_BYTES: u64 = 16 << 30;
/// Nothing says whose the records from before a wake are. A tenant that has added less than this since
/// is taken to have none. Ten sleeps fit into a record's life, and leave a guest short of the second limit.
pub const ADDED_BESIDE_INHERITED_BYTES: usize = 8 << 20;

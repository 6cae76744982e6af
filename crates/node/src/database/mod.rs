//! Ownership: which databases a term holds, and waking them, serving them, putting them to sleep and
//! handing them over.
//!
//! A database's storage is its [`Timeline`](crate::timeline::Timeline), and its SQLite is the engine's.
//! This module joins the two in an `OpenDatabase`, and decides when either may act. Its files form no
//! cycle. From the bottom up:
//!
//! ```text
//! state       backlog, open, table, glanced, earlier_homes, term
//! coming      home, wake, enter, succession
//! going       checkpoint, on_demand, timers, replace, handover, abandoned, orphans, visits, forks
//! a request   queue, cargo, commit, repeats, doors, foreign_keys, leases, execute, line, job, glance, admit, gate, serve, describe, admin, settle, dispatch
//! upkeep      archiving, bequests, reclaim, rebalance, stocktaking, maintenance, start
//! ```
//!
//! Invariants:
//! - A name has at most one seat in a term's table, so at most one claim or release of it is under way.
//! - An open database's record is swapped only by the holder of its `MaintenanceLock`.
//! - A database is closed before its release is sent, and is never served again in that epoch.
//! - A swap that has been sent is seen through in a task of the term, even if its client leaves.
//! - A reply leaves only through `gate::pass_gate`, unless it is that of a `glance`.

mod abandoned;
mod admin;
mod admit;
mod archiving;
mod backlog;
mod bequests;
mod cargo;
mod checkpoint;
mod commit;
mod describe;
mod dispatch;
mod doors;
mod earlier_homes;
mod enter;
mod execute;
mod foreign_keys;
pub(crate) mod forks;
mod freshness;
mod gate;
mod glance;
mod glanced;
pub(crate) mod handover;
mod home;
mod indexes;
mod job;
mod leases;
mod line;
mod maintenance;
mod on_demand;
mod open;
pub(crate) mod orphans;
mod overdue;
mod queue;
mod rebalance;
mod reclaim;
mod repeats;
mod replace;
mod serve;
mod settle;
mod start;
mod stocktaking;
pub(crate) mod succession;
mod table;
mod term;
mod timers;
pub(crate) mod visits;
mod wake;

pub(crate) use self::abandoned::{release_if_sealed, settle};
pub(crate) use self::admit::{Origin, owner_is_stalled};
pub(crate) use self::term::{Service, Term};

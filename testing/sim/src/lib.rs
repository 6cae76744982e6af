//! The real node, SQLite included, on one thread in a simulated world. One seed gives one run.
//!
//! - `sim`, `dice`, `record`: the executor, its only source of chance, and what a run leaves behind.
//! - `world`: the clocks, bucket, network and disks that nodes are given, and what can go wrong with them.
//! - `fleet`: machines, and the nodes that start and die on them.
//! - `clients`, `faults`: what is done to the fleet.
//! - `check`: one checker for each promise and rule. They see only the clients' replies and the
//!   bucket's contents, never the inside of a node.
//! - `plan`, `run`, `campaign`: what a seed stands for, the course of one run, and many runs.
//! - `lasting`: a kind of run with one trouble, during which service must go on.
//! - `clocks`: a kind of run in which commits are named by their times while clocks go wrong.
//! - `leases`: a kind of run in which workers compete for a lease.
//! - `timers`: a kind of run in which workers finish timers, or fail to.
//! - `pauses`: a kind of run in which owners wake from hidden pauses to reads.
//! - `backups`: a kind of run in which backups race renames and each other.
//! - `differential`: another kind of run, which holds random SQL against stock SQLite.

mod backups;
mod campaign;
pub mod check;
pub mod clients;
mod clocks;
mod cpu;
mod dice;
mod differential;
mod faults;
mod fleet;
mod lasting;
mod leases;
mod pauses;
mod plan;
mod record;
mod run;
mod sim;
mod timers;
pub mod world;

pub use backups::run_backup_seed;
pub use campaign::{Run, campaign};
pub use clocks::run_clock_seed;
pub use cpu::CpuCost;
pub use differential::run_sql_seed;
pub use fleet::{BackupOptions, Fleet, Unanswered};
pub use lasting::{run_lasting_seed, run_split_seed};
pub use leases::run_lease_seed;
pub use pauses::run_pause_seed;
pub use plan::{choose_format, default_config};
pub use record::{Logs, Report, Violation};
pub use run::run_seed;
pub use sim::{Process, Sim};
pub use timers::run_timer_seed;

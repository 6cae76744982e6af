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
//! - `differential`: another kind of run, which holds random SQL against stock SQLite.

mod campaign;
pub mod check;
pub mod clients;
mod cpu;
mod dice;
mod differential;
mod faults;
mod fleet;
mod lasting;
mod plan;
mod record;
mod run;
mod sim;
pub mod world;

pub use campaign::{Run, campaign};
pub use cpu::CpuCost;
pub use differential::run_sql_seed;
pub use fleet::{Fleet, Unanswered};
pub use lasting::run_lasting_seed;
pub use plan::{choose_format, default_config};
pub use record::{Logs, Report, Violation};
pub use run::run_seed;
pub use sim::{Process, Sim};

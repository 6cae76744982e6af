//! Roost's decisions, as small state machines. No I/O, no clock and no randomness: time is an argument.

pub mod breaker;
pub mod custody;
pub mod dialling;
pub mod disk_space;
pub mod health;
pub mod hedging;
pub mod idempotency;
pub mod intake;
pub mod log;
pub mod maintenance;
pub mod mending;
pub mod merge;
pub mod misses;
pub mod ownership;
pub mod packs;
pub mod padding;
pub mod pauses;
pub mod peer_clock;
pub mod placement;
pub mod progress;
pub mod quarantine;
pub mod quota;
pub mod read_lease;
pub mod rebalance;
pub mod retention;
pub mod rules;
pub mod scan;
pub mod scheduler;
pub mod seal;
pub mod seal_progress;
pub mod shares;
pub mod store_clock;
pub mod suspicion;
mod time;
pub mod vetting;

pub use time::Instant;

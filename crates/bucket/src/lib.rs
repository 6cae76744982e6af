//! A test bucket that speaks S3 and misbehaves on request.

mod command;
mod config;
mod control;
mod fault;
mod stats;

pub use command::{Args, run};
pub use config::{BucketConfig, Latency};
pub use control::Control;
pub use fault::{Callers, Fault, FaultId};
pub use stats::{Stats, Stored, Traffic};

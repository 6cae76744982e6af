//! A test bucket that speaks S3 and misbehaves on request.
//!
//! It takes any bucket name and any credentials, keeps its objects on disk, and makes conditional
//! writes atomically. [`BucketConfig`] sets its latency, limits and standing faults. [`Control`]
//! changes them while it runs, lays [`Fault`]s over them for all callers or one, and reads its
//! [`Stats`]. [`run`] makes it a process, and [`Server`] puts it inside a test.
//!
//! A request goes from `server` to `s3`, which asks `inject` what is to befall it, applies it to
//! `store` at the moment drawn for it, and counts it in `tally`. With [`Members`] it is
//! `spread` over several machines. The bucket knows nothing of Roost.

mod bucket;
mod command;
mod config;
mod control;
mod fault;
mod inject;
mod room;
mod s3;
mod server;
mod settings;
mod spread;
mod stats;
mod store;
mod tally;

pub use command::{Args, resolve, run};
pub use config::{BucketConfig, Latency};
pub use control::Control;
pub use fault::{Callers, Fault, FaultId, Requests};
pub use server::Server;
pub use settings::Settings;
pub use spread::Members;
pub use stats::{Stats, Stored, Traffic};

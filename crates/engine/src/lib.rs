//! One database's SQLite. It knows no bucket, no HTTP, no file, no thread and no clock.
//!
//! A [`Request`] runs inside the caller's task, against a snapshot of a [`Database`]. What it
//! commits stays private until the caller publishes its [`Write`], and then is one transaction
//! number and one set of changed byte ranges.
//!
//! - `stream`: batons, the streams that hold a connection, and the running of a request on one.
//! - `sql`: what a statement may do, for how long, and how it is run.
//! - `pages`: the versions of the database, and one connection's view of them.
//! - `functions`: the SQL functions that libSQL adds to SQLite.
//! - `import`: judging a file that comes from outside.
//! - `export`: keeping deleted data out of a file that leaves.
//! - `blame`: whose SQL a crash would be put down to, and refusing what is in quarantine.
//! - `vfs`: SQLite's C interface, and the stacks on which it can wait. All `unsafe` is there.

mod allowance;
mod blame;
mod caller;
mod database;
mod engine;
mod error;
mod export;
mod functions;
mod import;
mod limits;
mod outside;
mod pages;
mod pool;
mod registry;
mod sql;
mod stream;
#[allow(unsafe_code)]
mod vfs;

pub use caller::{Admitted, Caller, Signer, Subject};
pub use database::{Database, Withheld};
pub use engine::{Engine, Request};
pub use error::{BadRequest, Closed, ExecuteError};
pub use export::{Eraser, PURGE_SETTINGS, PurgeBy, PurgeError, needs_purge};
pub use import::{ImportError, Imported};
pub use limits::Limits;
pub use outside::{Environment, Offload, PageReader, PageSource, SourceError, Spool};
pub use pages::{Cut, Passable};
pub use stream::{
    Executed, KeysNews, StreamId, Write, baton_holds_connection, continues_a_stream, shows_a_step,
};
pub use vfs::{Recycler, initialize as initialize_sqlite, report_crash_with};

/// Whether this is a test build, in which SQL can crash the process on purpose.
pub const HAS_DELIBERATE_CRASHES: bool = cfg!(feature = "deliberate-crashes");

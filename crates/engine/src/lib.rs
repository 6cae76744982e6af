//! One database's SQLite. It knows no bucket, no HTTP, no file, no thread and no clock.
//!
//! A [`Request`] runs inside the caller's task, against a snapshot of a [`Database`]. What it
//! commits stays private until the caller publishes its [`Write`], and then is one transaction
//! number and one set of changed byte ranges.
//!
//! The modules are layers. Each uses only those below it, and `crates/node/tests/layers.rs` keeps it so.
//!
//! ```text
//! export     keeping deleted data out of a file that leaves
//! import     judging a file that comes from outside
//! engine     parsing requests, and opening databases
//! database   what the node does with one
//! stream     running a request on a stream's connection
//! timers     what a commit does to the table of timers, and handing out those that are due
//! state      the connections that a database keeps between requests
//! request    a parsed request, and its baton
//! sql        compiling and running a statement
//! functions  the SQL functions that libSQL adds to SQLite
//! vfs        SQLite's C interface
//! context    what a statement may do, and for how long
//! blame      whose SQL a crash would be put down to, and refusing what is in quarantine
//! pages      the versions of the database, one connection's view of them, and the writer's turn
//! fiber      the stacks on which SQLite can wait, and its heap. All `unsafe` is here and in `vfs`
//! common, allowance, registry, caller, limits, error, outside
//! ```

mod allowance;
mod blame;
mod caller;
mod common;
mod context;
mod database;
mod engine;
mod error;
mod export;
#[allow(unsafe_code)]
mod fiber;
mod functions;
mod import;
mod limits;
mod outside;
mod pages;
mod registry;
mod request;
mod sql;
mod state;
mod stream;
mod timers;
#[allow(unsafe_code)]
mod vfs;

pub use caller::{Admitted, Caller, Particulars, Signer, Subject};
pub use database::{Database, Withheld};
pub use engine::Engine;
pub use error::{BadRequest, Closed, ExecuteError};
pub use export::{
    Eraser, PURGE_SETTINGS, PurgeBy, PurgeError, ROOT_PAGES, ShortenError, may_have_timers,
    needs_purge, shorten,
};
pub use fiber::Recycler;
pub use fiber::crash::report_crash_with;
pub use fiber::prefetch::prefetch;
pub use functions::initialize_sqlite;
pub use import::{ImportError, Imported};
pub use limits::Limits;
pub use outside::{Environment, Offload, PageReader, PageSource, SourceError, Spool};
pub use pages::{Cut, Passable};
pub use request::baton::{Course, StreamId, baton_holds_connection};
pub use request::{Gate, Owes, Request};
pub use stream::{Executed, KeysNews, Write};
pub use timers::{Look, Timer, TimerNews};

/// Whether this is a test build, in which SQL can crash the process on purpose.
pub const HAS_DELIBERATE_CRASHES: bool = cfg!(feature = "deliberate-crashes");

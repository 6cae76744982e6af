//! SQLite's C interface, made safe. No other module of the project has `unsafe` code, so the
//! allocators and the fibers are here too. What SQL may do is not decided here: each callback goes
//! straight to a connection's [`Context`](crate::sql::Context).

mod arena;
mod connection;
mod crash;
#[cfg(feature = "deliberate-crashes")]
pub mod deliberate;
mod fiber;
mod file;
mod functions;
mod guard;
mod heap;
mod hooks;
mod recycler;
pub mod spools;
mod stack;
mod statement;

use std::sync::Once;

pub use connection::{Connection, SqliteError};
pub use crash::{note, note_activity, note_reach, report_crash_with};
pub use fiber::{
    is_cancelled, is_crowded_out, is_offloaded, offload, run, take_preempted, wait, waited,
    with_patterns,
};
pub use functions::Call;
pub use heap::{
    allow_overdraft, hold_columns, hold_pages, hold_reply, hold_scratch, hold_script, is_overdrawn,
    may_keep_memory, refusal, renew_limit, return_memory, take_growth, wait_if_owed,
};
pub use recycler::Recycler;
pub use rusqlite::ffi as codes;
pub use statement::Statement;

const OLDEST_SQLITE: i32 = 3_051_003;

/// An engine does this itself. Code that opens SQLite without one needs it for our SQL functions.
pub fn initialize() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let version = rusqlite::version_number();
        assert!(version >= OLDEST_SQLITE, "SQLite {version} is too old");
        heap::install();
        guard::install();
        file::register();
        functions::install();
    });
}

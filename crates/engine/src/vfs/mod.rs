//! SQLite's C interface, made safe. What SQL may do is not decided here: each callback goes
//! straight to a connection's [`Context`](crate::context::Context).

mod connection;
#[cfg(feature = "deliberate-crashes")]
pub mod deliberate;
mod file;
mod functions;
mod guard;
mod hooks;
pub mod spools;
mod statement;

use std::sync::Once;

pub use connection::{Connection, SqliteError};
pub use functions::{Call, Compute, Fault, Function, Output};
pub use rusqlite::ffi as codes;
pub use statement::Statement;

const OLDEST_SQLITE: i32 = 3_051_003;

/// Only the first call counts.
pub fn initialize(builtins: impl Iterator<Item = &'static Function>) {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let version = rusqlite::version_number();
        assert!(version >= OLDEST_SQLITE, "SQLite {version} is too old");
        crate::fiber::heap::install();
        guard::install();
        file::register();
        functions::install(builtins);
    });
}

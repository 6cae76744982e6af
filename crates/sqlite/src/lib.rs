//! SQLite, patched so that any statement can be paused and stopped. Each file in `patches/` says what
//! it changes.
//!
//! A program that links this crate has the patched library in place of the stock one, under the same
//! names, so `rusqlite` and `sqlite-vec` use it too. The linker takes all of ours, which comes first,
//! and then has no use for the archive of `libsqlite3-sys`. Were it to take both, the link would fail.
//!
//! To change a patch, edit a copy of the `sqlite3.c` in this crate's build directory and run `diff -u`.
//! A new version of SQLite that a patch does not fit fails the build. One that it fits may still have
//! a new long loop, so read its release notes, and add to the engine's tests in `runaway.rs`.

use std::ffi::{c_char, c_int};

use libsqlite3_sys::sqlite3;

#[allow(unsafe_code)]
unsafe extern "C" {
    /// Whether the connection has a virtual table of the named module connected.
    pub fn sqlite3_module_in_use(db: *mut sqlite3, name: *const c_char) -> c_int;
}

//! SQLite, patched so that any statement can be paused and stopped, a connection is small, and SQL can
//! reach nothing outside its own. Each file in `patches/` says what it changes.
//!
//! A program that links this crate has the patched library in place of the stock one, under the same
//! names, so `rusqlite` uses it too, as does our copy of `sqlite-vec`. The linker takes all of ours, which comes first,
//! and then has no use for the archive of `libsqlite3-sys`. Were it to take both, the link would fail.
//!
//! To change a patch, edit a copy of the `sqlite3.c` in this crate's build directory and run `diff -u`.
//! A new version of SQLite that a patch does not fit fails the build. Its new loops are counted with no
//! work of ours, but check that what `laps.patch` says of locks is still true.

use std::ffi::{c_char, c_int, c_void};

use libsqlite3_sys::{sqlite3, sqlite3_api_routines, sqlite3_context, sqlite3_stmt, sqlite3_value};

/// The answer by which a progress handler abandons a guarded call. It is heeded only in a counted loop,
/// and elsewhere asks for a stop like any other but zero.
pub const SQLITE_PROGRESS_ABANDON: c_int = 2;
/// What an abandoned call returns. Its connection may never be used again, nor closed.
pub const SQLITE_ABANDONED: c_int = -1;

/// What the authorizer is told, while a statement is parsed, if its own text names `optimize()` or
/// `pragma_optimize`. Its answer is ignored.
pub const SQLITE_NAMES_OPTIMIZER: c_int = 100;
/// What the authorizer is asked while the DROP of a table that has children is compiled. Unless it
/// answers `SQLITE_OK`, the table is dropped as if foreign keys were off.
pub const SQLITE_DROP_PARENT: c_int = 110;
/// What the authorizer is asked while a statement runs, whenever a foreign key's action has changed
/// rows. Unless it answers `SQLITE_OK`, the statement is undone and fails with `SQLITE_AUTH`. It is
/// asked too for a rename that rewrites the children's references only because foreign keys are on.
pub const SQLITE_KEY_ACTION: c_int = 111;
/// What the authorizer is told while a statement runs, whenever SQLite takes one off its count of
/// deferred violations. The answer is ignored.
pub const SQLITE_KEY_MENDED: c_int = 112;

/// Where a guarded call was entered.
#[repr(C)]
pub struct Guard {
    _opaque: [u8; 0],
}

#[allow(unsafe_code)]
unsafe extern "C" {
    /// Whether the connection has a virtual table of the named module connected.
    pub fn sqlite3_module_in_use(db: *mut sqlite3, name: *const c_char) -> c_int;

    /// Adds `sqlite-vec` to the connection. `routines` may be null.
    pub fn sqlite3_vec_init(
        db: *mut sqlite3,
        message: *mut *mut c_char,
        routines: *const sqlite3_api_routines,
    ) -> c_int;

    /// Sets what `changes()` and `total_changes()` give.
    pub fn sqlite3_set_changes(db: *mut sqlite3, latest: i64, total: i64);

    /// Stock, but `libsqlite3-sys` declares none of the functions for UTF-16.
    pub fn sqlite3_value_bytes16(value: *mut sqlite3_value) -> c_int;

    /// Adds a deterministic function to every connection. Call this before any SQL runs.
    pub fn sqlite3_add_builtin(
        name: *const c_char,
        arity: c_int,
        data: *mut c_void,
        function: unsafe extern "C" fn(*mut sqlite3_context, c_int, *mut *mut sqlite3_value),
    ) -> c_int;

    /// Burns fuel for a function's work, which may call the progress handler. Not zero if the function must stop.
    pub fn sqlite3_spend(call: *mut sqlite3_context, work: i64) -> c_int;

    /// Makes a statement that is at a row fail at its next step, which undoes what it wrote.
    pub fn sqlite3_refuse_row(statement: *mut sqlite3_stmt);

    /// A loop does not know its connection, so it asks `current` for the guard of the call that it is
    /// in, or null. Call this before any SQL runs.
    pub fn sqlite3_find_guards_with(current: extern "C" fn() -> *mut Guard);

    /// `sqlite3_step`, which first writes its guard to `guard`. That is valid until it returns.
    pub fn sqlite3_guarded_step(guard: *mut *mut Guard, statement: *mut sqlite3_stmt) -> c_int;

    /// The same for `sqlite3_prepare_v3`, with no flags.
    pub fn sqlite3_guarded_prepare(
        guard: *mut *mut Guard,
        db: *mut sqlite3,
        sql: *const c_char,
        len: c_int,
        statement: *mut *mut sqlite3_stmt,
        tail: *mut *const c_char,
    ) -> c_int;
}

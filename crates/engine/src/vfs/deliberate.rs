//! Stand-ins for the bugs in SQLite that nobody knows yet, with which to test quarantine. Only the
//! feature `deliberate-crashes` compiles this; docs/developing.md lists them for those who use it.

use std::ffi::{CStr, c_int, c_uint, c_void};
use std::hint::black_box;
use std::ptr::{self, null, null_mut};

use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

use super::Connection;

const CRASH_ON_CLOSE: &CStr = c"roost_crash_on_close";

/// Adds the function `roost_crash(how)`.
pub(super) fn install(connection: &Connection) {
    let (name, flags) = (c"roost_crash".as_ptr(), ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS);
    let (db, _entered) = (connection.db, connection.arena.enter());
    // SAFETY: the connection is open, and the function needs no data.
    unsafe {
        ffi::sqlite3_create_function_v2(
            db,
            name,
            1,
            flags,
            null_mut(),
            Some(crash),
            None,
            None,
            None,
        )
    };
}

/// Crashes if the database has a table of this name.
pub fn crash_if_table_exists(connection: &Connection, table: &CStr) {
    let (db, table, _entered) = (connection.db, table.as_ptr(), connection.arena.enter());
    let (text, flag) = (null_mut(), null_mut());
    // SAFETY: the connection is open, and SQLite skips the answers that have no place.
    let found = unsafe {
        ffi::sqlite3_table_column_metadata(db, null(), table, null(), text, text, flag, flag, flag)
    };
    if found == ffi::SQLITE_OK {
        fault();
    }
}

pub(super) fn crash_if_asked_to_on_close(connection: &Connection) {
    let (db, name) = (connection.db, CRASH_ON_CLOSE.as_ptr());
    // SAFETY: the connection's memory is still there.
    if unsafe { !ffi::sqlite3_get_clientdata(db, name).is_null() } {
        fault();
    }
}

unsafe extern "C" fn crash(call: *mut sqlite3_context, _: c_int, args: *mut *mut sqlite3_value) {
    // SAFETY: SQLite passes the call in progress with its one argument, whose text is null or a string.
    unsafe {
        let (db, how) = (ffi::sqlite3_context_db_handle(call), ffi::sqlite3_value_text(*args));
        match if how.is_null() { b"" } else { CStr::from_ptr(how.cast()).to_bytes() } {
            b"segv" => fault(),
            b"abort" => std::process::abort(),
            b"panic" => panic!("a deliberate panic"),
            b"overflow" => _ = overflow(0),
            b"commit" => {
                let when = ffi::SQLITE_TRACE_PROFILE as c_uint;
                ffi::sqlite3_trace_v2(db, when, Some(crash_outside_a_transaction), db.cast());
            }
            b"close" => {
                ffi::sqlite3_set_clientdata(db, CRASH_ON_CLOSE.as_ptr(), db.cast(), None);
            }
            _ => {}
        }
    }
}

/// Called at the end of each statement.
unsafe extern "C" fn crash_outside_a_transaction(
    _: c_uint,
    db: *mut c_void,
    _: *mut c_void,
    _: *mut c_void,
) -> c_int {
    // SAFETY: its data is the connection that is calling.
    if unsafe { ffi::sqlite3_get_autocommit(db.cast()) } != 0 {
        fault();
    }
    0
}

fn fault() {
    // SAFETY: none, on purpose. The first page is never mapped.
    unsafe { ptr::without_provenance_mut::<u64>(8).write_volatile(0) }
}

fn overflow(depth: u64) -> u64 {
    let frame = black_box([depth; 64]);
    if black_box(true) { overflow(depth + 1) + black_box(&frame)[0] } else { 0 }
}

//! Fails one allocation at a time, which no limit on a request can do. These tests have the process to themselves.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::ptr;
use std::sync::{Once, OnceLock};

use libsqlite3_sys as ffi;

static STOCK: OnceLock<unsafe extern "C" fn(c_int) -> *mut c_void> = OnceLock::new();

thread_local! {
    /// The allocation that finds zero here fails.
    static COUNTDOWN: Cell<i64> = const { Cell::new(-1) };
}

unsafe extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    match COUNTDOWN.replace(COUNTDOWN.get() - 1) {
        0 => ptr::null_mut(),
        // SAFETY: it is given what SQLite would have given it.
        _ => unsafe { STOCK.get().unwrap()(bytes) },
    }
}

fn open() -> *mut ffi::sqlite3 {
    static CONFIGURED: Once = Once::new();
    let mut db = ptr::null_mut();
    // SAFETY: SQLite is configured before its first use.
    unsafe {
        CONFIGURED.call_once(|| {
            let mut methods: ffi::sqlite3_mem_methods = std::mem::zeroed();
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods);
            STOCK.set(methods.xMalloc.replace(allocate).unwrap()).unwrap();
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods);
        });
        ffi::sqlite3_open(c":memory:".as_ptr(), &mut db);
    }
    db
}

#[test]
fn a_query_of_vectors_that_was_compiled_short_of_memory_can_run() {
    // SAFETY: each handle is used only while it is live.
    unsafe {
        let (db, mut message) = (open(), ptr::null_mut());
        roost_sqlite::sqlite3_vec_init(db, &mut message, ptr::null());
        let create = c"CREATE VIRTUAL TABLE v USING vec0(a float[1])".as_ptr();
        assert_eq!(ffi::sqlite3_exec(db, create, None, ptr::null_mut(), &mut message), 0);

        for allocations in 0.. {
            let (sql, mut query) = (c"SELECT * FROM v".as_ptr(), ptr::null_mut());
            COUNTDOWN.set(allocations);
            let compiled = ffi::sqlite3_prepare_v2(db, sql, -1, &mut query, ptr::null_mut());
            let has_failed = COUNTDOWN.replace(-1) < 0;
            if compiled == ffi::SQLITE_OK {
                assert_eq!(ffi::sqlite3_step(query), ffi::SQLITE_DONE);
            }
            ffi::sqlite3_finalize(query);
            if !has_failed {
                assert!(allocations > 5 && compiled == ffi::SQLITE_OK, "{allocations}");
                break;
            }
        }
        ffi::sqlite3_close(db);
    }
}

/// Fails each allocation of `last` in turn. Once its transaction is gone, the table `a` must be too.
fn assert_forgotten(first: &CStr, last: &CStr) {
    for allocations in 0.. {
        let db = open();
        // SAFETY: the connection is open until the end of the turn, and each text is a string.
        unsafe {
            let run = |sql: &CStr| {
                ffi::sqlite3_exec(db, sql.as_ptr(), None, ptr::null_mut(), ptr::null_mut())
            };
            assert_eq!(run(first), ffi::SQLITE_OK);
            COUNTDOWN.set(allocations);
            run(last);
            let has_failed = COUNTDOWN.replace(-1) < 0;
            if ffi::sqlite3_get_autocommit(db) == 0 {
                run(c"ROLLBACK");
            }
            assert_eq!(run(c"EXPLAIN DELETE FROM a"), ffi::SQLITE_ERROR, "{allocations}");
            ffi::sqlite3_close(db);
            if !has_failed {
                break;
            }
        }
    }
}

#[test]
fn a_table_is_forgotten_if_its_transaction_is_lost_while_the_schema_is_parsed() {
    let first = c"CREATE TEMP TABLE parsed_last (x); \
        BEGIN; CREATE TABLE a (x); SAVEPOINT p; ROLLBACK TO p";
    assert_forgotten(first, c"EXPLAIN DELETE FROM a");
}

#[test]
fn a_table_is_forgotten_if_its_transaction_is_lost_while_a_virtual_one_is_connected() {
    let first = c"CREATE VIRTUAL TABLE f USING fts5(x); \
        BEGIN; CREATE TABLE a (x); SAVEPOINT p; ROLLBACK TO p";
    assert_forgotten(first, c"SELECT * FROM f");
}

#[test]
fn a_schema_that_was_half_parsed_is_dropped_though_an_r_tree_has_a_blob_open() {
    for allocations in 0.. {
        let db = open();
        // SAFETY: the connection is open until the end of the turn, and each text is a string.
        unsafe {
            let run = |sql: &CStr| {
                ffi::sqlite3_exec(db, sql.as_ptr(), None, ptr::null_mut(), ptr::null_mut())
            };
            let first = c"CREATE VIRTUAL TABLE r USING rtree(id, a, b); CREATE TABLE t (x); \
                BEGIN; SAVEPOINT p; CREATE TABLE a (x); INSERT INTO r VALUES (1, 2, 3); ROLLBACK TO p";
            assert_eq!(run(first), ffi::SQLITE_OK);
            COUNTDOWN.set(allocations);
            run(c"SELECT * FROM t");
            let has_failed = COUNTDOWN.replace(-1) < 0;
            assert_eq!(run(c"SELECT * FROM t"), ffi::SQLITE_OK, "{allocations}");
            ffi::sqlite3_close(db);
            if !has_failed {
                break;
            }
        }
    }
}

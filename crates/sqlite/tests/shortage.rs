//! Fails one allocation at a time, which no limit on a request can do. This test has the process to itself.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use libsqlite3_sys as ffi;

static STOCK: OnceLock<unsafe extern "C" fn(c_int) -> *mut c_void> = OnceLock::new();
/// The allocation that finds zero here fails.
static COUNTDOWN: AtomicI64 = AtomicI64::new(-1);

unsafe extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    match COUNTDOWN.fetch_sub(1, Relaxed) {
        0 => ptr::null_mut(),
        // SAFETY: it is given what SQLite would have given it.
        _ => unsafe { STOCK.get().unwrap()(bytes) },
    }
}

#[test]
fn a_query_of_vectors_that_was_compiled_short_of_memory_can_run() {
    // SAFETY: SQLite is configured before its first use, and each handle is used only while it is live.
    unsafe {
        let mut methods: ffi::sqlite3_mem_methods = std::mem::zeroed();
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods);
        STOCK.set(methods.xMalloc.replace(allocate).unwrap()).unwrap();
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods);

        let (mut db, mut message) = (ptr::null_mut(), ptr::null_mut());
        ffi::sqlite3_open(c":memory:".as_ptr(), &mut db);
        roost_sqlite::sqlite3_vec_init(db, &mut message, ptr::null());
        let create = c"CREATE VIRTUAL TABLE v USING vec0(a float[1])".as_ptr();
        assert_eq!(ffi::sqlite3_exec(db, create, None, ptr::null_mut(), &mut message), 0);

        for allocations in 0.. {
            let (sql, mut query) = (c"SELECT * FROM v".as_ptr(), ptr::null_mut());
            COUNTDOWN.store(allocations, Relaxed);
            let compiled = ffi::sqlite3_prepare_v2(db, sql, -1, &mut query, ptr::null_mut());
            let has_failed = COUNTDOWN.swap(-1, Relaxed) < 0;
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

//! The VFS itself. Its only file is a connection's [`View`]; journals and temporary tables are in memory.

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::{mem, ptr, slice};

use roost_format::{PAGE_BYTES, PageNo};
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_vfs};

use crate::context::Context;
use crate::fiber;
use crate::pages::{Refusal, View};

pub const VFS_NAME: &CStr = c"roost";
/// The start of 1970 as a Julian day, in milliseconds.
const UNIX_EPOCH_MS: i64 = 210_866_760_000_000;
const PAGE: i64 = PAGE_BYTES as i64;

#[repr(C)]
pub struct File {
    base: sqlite3_file,
    /// Null, and the file empty, until the connection has been opened.
    pub context: *const RefCell<Context>,
}

pub fn register() {
    // SAFETY: the VFS is never freed.
    assert_eq!(unsafe { ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs())), 0) }, SQLITE_OK);
}

pub(super) fn vfs() -> sqlite3_vfs {
    sqlite3_vfs {
        iVersion: 2,
        szOsFile: size_of::<File>() as c_int,
        mxPathname: 16,
        zName: VFS_NAME.as_ptr(),
        xOpen: Some(open),
        xDelete: Some(delete),
        xAccess: Some(access),
        xFullPathname: Some(full_pathname),
        xRandomness: Some(randomness),
        xSleep: Some(sleep),
        xCurrentTimeInt64: Some(current_time),
        // SAFETY: the other fields are pointers that may be null.
        ..unsafe { mem::zeroed() }
    }
}

pub(super) static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(file_size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(file_control),
    xSectorSize: None,
    xDeviceCharacteristics: Some(device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

/// # Safety
/// `file` was filled in by [`open`] and has not been closed.
unsafe fn with_view<T>(file: *mut sqlite3_file, visit: impl FnOnce(&mut View) -> T) -> Option<T> {
    // SAFETY: a connection's context outlives its file.
    let context = unsafe { (*file.cast::<File>()).context.as_ref() }?;
    Some(visit(&mut context.borrow_mut().view))
}

fn result_code(outcome: Option<Result<(), Refusal>>) -> c_int {
    match outcome {
        Some(Ok(())) => SQLITE_OK,
        Some(Err(Refusal::TurnNotGiven)) => ffi::SQLITE_BUSY,
        Some(Err(Refusal::StaleSnapshot)) => ffi::SQLITE_BUSY_SNAPSHOT,
        Some(Err(Refusal::TransactionTooLarge)) => ffi::SQLITE_FULL,
        Some(Err(Refusal::OutOfMemory)) => ffi::SQLITE_NOMEM,
        Some(Err(Refusal::ReadOnly)) => ffi::SQLITE_READONLY,
        Some(Err(Refusal::Failed)) | None => ffi::SQLITE_IOERR,
    }
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    _name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    let is_main = flags & ffi::SQLITE_OPEN_MAIN_DB != 0;
    let base = sqlite3_file { pMethods: if is_main { &METHODS } else { ptr::null() } };
    // SAFETY: SQLite gives `szOsFile` bytes for the file, and `out_flags` is null or writable.
    unsafe {
        file.cast::<File>().write(File { base, context: ptr::null() });
        if !out_flags.is_null() {
            out_flags.write(flags);
        }
    }
    if is_main { SQLITE_OK } else { ffi::SQLITE_CANTOPEN }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, out: *mut c_void, len: c_int, at: i64) -> c_int {
    let (out, len) = (out.cast::<u8>(), len as usize);
    let (index, offset) = (at / PAGE, (at % PAGE) as usize);
    if offset + len > PAGE_BYTES {
        // Only a header with another page size leads here.
        return ffi::SQLITE_CORRUPT;
    }
    let read = |view: &mut View| {
        let exists = index < i64::from(view.page_count());
        let copy = |bytes: &[u8]| {
            // SAFETY: SQLite's buffer has `len` bytes, and is none of our pages.
            unsafe { out.copy_from_nonoverlapping(bytes[offset..][..len].as_ptr(), len) }
        };
        exists.then(|| view.read(PageNo(index as u32 + 1), copy))
    };
    // SAFETY: SQLite passes an open file.
    match unsafe { with_view(file, read) }.flatten() {
        None => {
            // SAFETY: SQLite's buffer has `len` bytes.
            unsafe { out.write_bytes(0, len) };
            ffi::SQLITE_IOERR_SHORT_READ
        }
        outcome => result_code(outcome),
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite's buffer has `len` bytes.
    let bytes = unsafe { slice::from_raw_parts(bytes.cast::<u8>(), len as usize) };
    let (Ok(page), 0) = (bytes.try_into(), at % PAGE) else { return ffi::SQLITE_IOERR_WRITE };
    // SAFETY: SQLite passes an open file.
    result_code(unsafe { with_view(file, |view| view.write(PageNo((at / PAGE) as u32 + 1), page)) })
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, len: i64) -> c_int {
    // SAFETY: SQLite passes an open file.
    unsafe { with_view(file, |view| view.resize((len / PAGE) as u32)) };
    SQLITE_OK
}

unsafe extern "C" fn file_size(file: *mut sqlite3_file, out: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open file and a place for the answer.
    unsafe { out.write(with_view(file, |view| view.page_count()).map_or(0, i64::from) * PAGE) };
    SQLITE_OK
}

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let lock = |view: &mut View| match level {
        ffi::SQLITE_LOCK_SHARED => {
            view.begin_read();
            Ok(())
        }
        // Readers have their snapshots, so an exclusive lock is no more than a reserved one.
        _ => view.begin_write(),
    };
    // SAFETY: SQLite passes an open file.
    result_code(unsafe { with_view(file, lock) })
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let unlock = if level == ffi::SQLITE_LOCK_NONE { View::end_read } else { View::end_write };
    // SAFETY: SQLite passes an open file.
    unsafe { with_view(file, unlock) };
    SQLITE_OK
}

unsafe extern "C" fn file_control(file: *mut sqlite3_file, op: c_int, _: *mut c_void) -> c_int {
    let step = |view: &mut View| match op {
        // Sent after a commit's last write, while it can still fail.
        ffi::SQLITE_FCNTL_SYNC => result_code(Some(view.check_commit_size())),
        // Sent after its truncation too, and never after a rollback.
        _ => {
            view.commit();
            SQLITE_OK
        }
    };
    if op != ffi::SQLITE_FCNTL_SYNC && op != ffi::SQLITE_FCNTL_COMMIT_PHASETWO {
        return ffi::SQLITE_NOTFOUND;
    }
    // SAFETY: SQLite passes an open file.
    unsafe { with_view(file, step) }.unwrap_or(SQLITE_OK)
}

unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, out: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a place for the answer.
    unsafe { out.write(0) };
    SQLITE_OK
}

extern "C" fn close(_: *mut sqlite3_file) -> c_int {
    SQLITE_OK
}

extern "C" fn sync(_: *mut sqlite3_file, _flags: c_int) -> c_int {
    SQLITE_OK
}

extern "C" fn device_characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE | ffi::SQLITE_IOCAP_SAFE_APPEND
}

extern "C" fn delete(_: *mut sqlite3_vfs, _name: *const c_char, _sync: c_int) -> c_int {
    SQLITE_OK
}

/// No journal ever exists.
unsafe extern "C" fn access(
    _: *mut sqlite3_vfs,
    _name: *const c_char,
    _flags: c_int,
    out: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a place for the answer.
    unsafe { out.write(0) };
    SQLITE_OK
}

unsafe extern "C" fn full_pathname(
    _: *mut sqlite3_vfs,
    _name: *const c_char,
    len: c_int,
    out: *mut c_char,
) -> c_int {
    let name = VFS_NAME.to_bytes_with_nul();
    assert!(name.len() <= len as usize);
    // SAFETY: SQLite's buffer has `len` bytes.
    unsafe { out.copy_from_nonoverlapping(name.as_ptr().cast(), name.len()) };
    SQLITE_OK
}

/// SQLite asks only its default VFS for randomness, and this is not that one.
extern "C" fn randomness(_: *mut sqlite3_vfs, _len: c_int, _out: *mut c_char) -> c_int {
    0
}

extern "C" fn sleep(_: *mut sqlite3_vfs, _microseconds: c_int) -> c_int {
    0
}

unsafe extern "C" fn current_time(_: *mut sqlite3_vfs, out: *mut i64) -> c_int {
    let Some(now) = fiber::with_current(|fiber| fiber.engine.env.wall_clock()) else {
        return ffi::SQLITE_ERROR;
    };
    // SAFETY: SQLite passes a place for the answer.
    unsafe { out.write(UNIX_EPOCH_MS + now.as_millis() as i64) };
    SQLITE_OK
}

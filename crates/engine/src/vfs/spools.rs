//! A second VFS, for a file that is not a database yet. It has two files of any page size, one to
//! read and one to write, and no locks, since it serves one connection.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::rc::Rc;
use std::{ptr, slice};

use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_vfs};

use super::{Connection, SqliteError, file};
use crate::context::Context;
use crate::limits::Limits;
use crate::outside::Spool;

const INPUT: &CStr = c"input";
/// What `VACUUM INTO` calls the second spool.
pub const OUTPUT: &CStr = c"output";

struct Spools<'a> {
    input: RefCell<&'a mut dyn Spool>,
    output: Option<RefCell<&'a mut dyn Spool>>,
    max_bytes: u64,
    context: *const RefCell<Context>,
}

#[repr(C)]
struct File<'a> {
    base: sqlite3_file,
    spools: &'a Spools<'a>,
    /// `None` for a journal, which keeps nothing: a copy that fails is thrown away.
    spool: Option<&'a RefCell<&'a mut dyn Spool>>,
}

/// Lends `visit` a connection whose main database is `input`. It must be called on a fiber.
pub fn with_connection<T>(
    context: Context,
    limits: &Limits,
    input: &mut dyn Spool,
    output: Option<&mut dyn Spool>,
    visit: impl FnOnce(&Connection) -> T,
) -> Result<T, SqliteError> {
    struct Registered(*mut sqlite3_vfs);
    impl Drop for Registered {
        fn drop(&mut self) {
            // SAFETY: the VFS is registered, and its one connection has been closed.
            unsafe { ffi::sqlite3_vfs_unregister(self.0) };
        }
    }

    let context = Rc::new(RefCell::new(context));
    let spools = Spools {
        input: RefCell::new(input),
        output: output.map(|output| RefCell::new(output as &mut dyn Spool)),
        max_bytes: limits.database_bytes,
        context: Rc::as_ptr(&context),
    };
    let name = CString::new(format!("roost-{:p}", &spools)).expect("an address has no NUL");
    let mut vfs = sqlite3_vfs {
        szOsFile: size_of::<File>() as c_int,
        mxPathname: 32,
        zName: name.as_ptr(),
        pAppData: ptr::from_ref(&spools).cast_mut().cast(),
        xOpen: Some(open),
        xFullPathname: Some(full_pathname),
        ..file::vfs()
    };
    let registered = Registered(&raw mut vfs);
    // SAFETY: it is unregistered before it, its name or its data is dropped.
    assert_eq!(unsafe { ffi::sqlite3_vfs_register(registered.0, 0) }, SQLITE_OK);
    let connection = Connection::open_on(&name, INPUT, context, limits)?;
    Ok(visit(&connection))
}

static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xFileSize: Some(file_size),
    xLock: Some(lock),
    xUnlock: Some(lock),
    xFileControl: Some(file_control),
    ..file::METHODS
};

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: the VFS's data outlives its files, and a main database has a name. SQLite gives
    // `szOsFile` bytes for the file, and `out_flags` is null or writable.
    unsafe {
        let spools = &*(*vfs).pAppData.cast::<Spools>();
        let spool = match &spools.output {
            _ if flags & ffi::SQLITE_OPEN_MAIN_DB == 0 => None,
            _ if CStr::from_ptr(name) == INPUT => Some(&spools.input),
            Some(output) => Some(output),
            None => return ffi::SQLITE_CANTOPEN,
        };
        let base = sqlite3_file { pMethods: &METHODS };
        file.cast::<File>().write(File { base, spools, spool });
        if !out_flags.is_null() {
            out_flags.write(flags);
        }
    }
    SQLITE_OK
}

impl File<'_> {
    fn len(&self) -> u64 {
        self.spool.map_or(0, |spool| spool.borrow().len_bytes())
    }

    /// It waits through the view, so that the time is not counted against the statement.
    fn wait(&self, access: impl Future<Output = std::io::Result<()>> + Send + Unpin) -> c_int {
        // SAFETY: a connection's context outlives its files.
        let context = unsafe { &*self.spools.context };
        match context.borrow_mut().view.wait_unless_ready(access) {
            Ok(Ok(())) => SQLITE_OK,
            _ => ffi::SQLITE_IOERR,
        }
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, out: *mut c_void, len: c_int, at: i64) -> c_int {
    // SAFETY: SQLite passes an open file, and a buffer of `len` bytes, which we initialise.
    let (file, out) = unsafe {
        out.write_bytes(0, len as usize);
        (&*file.cast::<File>(), slice::from_raw_parts_mut(out.cast::<u8>(), len as usize))
    };
    let Some(spool) = file.spool else { return ffi::SQLITE_IOERR_SHORT_READ };
    let there = file.len().saturating_sub(at as u64).min(len as u64) as usize;
    match file.wait(spool.borrow_mut().read(at as u64, &mut out[..there])) {
        SQLITE_OK if there < out.len() => ffi::SQLITE_IOERR_SHORT_READ,
        result => result,
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file, and a buffer of `len` bytes.
    let (file, bytes) =
        unsafe { (&*file.cast::<File>(), slice::from_raw_parts(bytes.cast(), len as usize)) };
    match file.spool {
        None => SQLITE_OK,
        Some(_) if at as u64 + len as u64 > file.spools.max_bytes => ffi::SQLITE_FULL,
        Some(spool) => file.wait(spool.borrow_mut().write(at as u64, bytes)),
    }
}

unsafe extern "C" fn file_size(file: *mut sqlite3_file, out: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open file and a place for the answer.
    unsafe { out.write((*file.cast::<File>()).len() as i64) };
    SQLITE_OK
}

/// A database's length is taken from its header, so anything beyond that may as well stay.
extern "C" fn truncate(_: *mut sqlite3_file, _len: i64) -> c_int {
    SQLITE_OK
}

extern "C" fn lock(_: *mut sqlite3_file, _level: c_int) -> c_int {
    SQLITE_OK
}

extern "C" fn file_control(_: *mut sqlite3_file, _op: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

unsafe extern "C" fn full_pathname(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    len: c_int,
    out: *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes a string, and a buffer of `len` bytes.
    unsafe {
        let name = CStr::from_ptr(name).to_bytes_with_nul();
        if name.len() > len as usize {
            return ffi::SQLITE_CANTOPEN;
        }
        out.copy_from_nonoverlapping(name.as_ptr().cast(), name.len());
    }
    SQLITE_OK
}

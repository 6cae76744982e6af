//! A connection to SQLite on our VFS.

use std::cell::{Cell, RefCell, RefMut};
use std::ffi::{CStr, c_int};
use std::rc::Rc;
use std::{mem, ptr};

use roost_format::PAGE_BYTES;
use rusqlite::ffi::{self, SQLITE_OK};

use super::file::{File, VFS_NAME};
use super::hooks;
use super::statement::StatementCache;
use crate::context::{ChangeCounts, Context};
use crate::fiber::arena::Arena;
use crate::fiber::crash::{self, Noted};
use crate::limits::Limits;

/// LIKE and GLOB recurse at each wildcard, and SQLite's own limit would let them overflow a fiber's stack.
const MAX_PATTERN_BYTES: usize = 4096;

#[derive(Clone, Debug)]
pub struct SqliteError {
    pub extended_code: c_int,
    pub message: String,
}

impl SqliteError {
    pub fn code(&self) -> c_int {
        self.extended_code & 0xff
    }
}

/// Dropping it runs no code of SQLite's: see [`Arena`]. What it has not published is gone with its context.
pub struct Connection {
    pub(super) db: *mut ffi::sqlite3,
    pub(super) statements: RefCell<StatementCache>,
    pub(super) arena: Arena,
    /// A call was [cut off](super::guard) in its midst.
    pub(super) is_abandoned: Cell<bool>,
    /// SQLite keeps pointers to it, which would not survive the move of a `Box`.
    context: Rc<RefCell<Context>>,
    /// Set as it is dropped. Being last, it lasts until all the rest has been freed.
    closing: Option<Box<Noted>>,
}

// SAFETY: SQLite lets a connection move between threads, and the `Rc` is never cloned.
unsafe impl Send for Connection where Context: Send {}

impl Connection {
    /// Reads nothing.
    pub fn open(context: Context, limits: &Limits) -> Result<Self, SqliteError> {
        let connection = Self::open_on(VFS_NAME, VFS_NAME, Rc::new(RefCell::new(context)), limits)?;
        // SAFETY: the connection is open and its main file is ours. It is not used after its
        // context is dropped.
        unsafe {
            let mut file = ptr::null_mut::<File>();
            let (op, out) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
            assert_eq!(ffi::sqlite3_file_control(connection.db, ptr::null(), op, out), SQLITE_OK);
            (*file).context = Rc::as_ptr(&connection.context);
        }
        Ok(connection)
    }

    pub(super) fn open_on(
        vfs: &CStr,
        file: &CStr,
        context: Rc<RefCell<Context>>,
        limits: &Limits,
    ) -> Result<Self, SqliteError> {
        let flags = ffi::SQLITE_OPEN_READWRITE
            | ffi::SQLITE_OPEN_CREATE
            | ffi::SQLITE_OPEN_NOMUTEX
            | ffi::SQLITE_OPEN_EXRESCODE;
        let (mut db, arena) = (ptr::null_mut(), Arena::new());
        let entered = arena.enter();
        // SAFETY: the names are strings. Whatever the result, `db` can be asked for its message.
        let opened = unsafe { ffi::sqlite3_open_v2(file.as_ptr(), &mut db, flags, vfs.as_ptr()) };
        drop(entered);
        let (statements, is_abandoned) = (RefCell::default(), Cell::new(false));
        let connection = Self { db, statements, arena, is_abandoned, context, closing: None };
        connection.check(opened)?;
        let entered = connection.arena.enter();

        let context = Rc::as_ptr(&connection.context);
        let lengths = [
            (ffi::SQLITE_LIMIT_LENGTH, limits.value_bytes),
            (ffi::SQLITE_LIMIT_SQL_LENGTH, limits.statement_bytes),
            (ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, MAX_PATTERN_BYTES),
        ];
        // SAFETY: the connection is open, and is not used after its context is dropped. Each option
        // is given the arguments that SQLite documents.
        connection.check(unsafe {
            for (limit, bytes) in lengths {
                ffi::sqlite3_limit(db, limit, c_int::try_from(bytes).unwrap_or(c_int::MAX));
            }
            ffi::sqlite3_db_config(db, ffi::SQLITE_DBCONFIG_DEFENSIVE, 1, ptr::null_mut::<c_int>());
            hooks::install(db, context)
        })?;
        if limits.allows_vectors {
            // SAFETY: the connection is open.
            connection.check(unsafe { hooks::install_vectors(db) })?;
        }
        drop(entered);
        #[cfg(feature = "deliberate-crashes")]
        super::deliberate::install(&connection);
        Ok(connection)
    }

    /// Callbacks borrow it too, so it must be given back before the next call into SQLite.
    pub fn context(&self) -> RefMut<'_, Context> {
        self.context.borrow_mut()
    }

    /// Each of the next `rows` that any statement yields, even a module's own, has a statement's time.
    pub fn allow_time_for_each_of(&self, rows: u64) {
        self.context().renewals = rows;
        // SAFETY: the connection is open, and is not used after its context is dropped.
        unsafe { hooks::install_renewals(self.db, Rc::as_ptr(&self.context)) };
    }

    /// Only for a connection that runs no SQL of a client's.
    pub fn allow_writes_to_shadow_tables(&self) {
        let option = ffi::SQLITE_DBCONFIG_DEFENSIVE;
        // SAFETY: the connection is open, and the option is given the arguments that SQLite documents.
        unsafe { ffi::sqlite3_db_config(self.db, option, 0, ptr::null_mut::<c_int>()) };
    }

    pub fn enforces_foreign_keys(&self) -> bool {
        let (option, mut is_on) = (ffi::SQLITE_DBCONFIG_ENABLE_FKEY, 0 as c_int);
        // SAFETY: the connection is open, and with -1 the option only writes its value to that integer.
        unsafe { ffi::sqlite3_db_config(self.db, option, -1, &raw mut is_on) };
        is_on != 0
    }

    pub fn has_deferred_violations(&self) -> bool {
        self.status(ffi::SQLITE_DBSTATUS_DEFERRED_FKS) != 0
    }

    pub fn is_autocommit(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_get_autocommit(self.db) != 0 }
    }

    pub fn has_vector_table(&self) -> bool {
        // SAFETY: the connection is open, and the name is a string.
        unsafe { roost_sqlite::sqlite3_module_in_use(self.db, hooks::VECTOR_MODULE.as_ptr()) != 0 }
    }

    pub fn change_counts(&self) -> ChangeCounts {
        // SAFETY: the connection is open.
        unsafe {
            let latest = ffi::sqlite3_changes64(self.db);
            ChangeCounts { latest, total: ffi::sqlite3_total_changes64(self.db) }
        }
    }

    pub fn set_change_counts(&self, ChangeCounts { latest, total }: ChangeCounts) {
        // SAFETY: the connection is open.
        unsafe { roost_sqlite::sqlite3_set_changes(self.db, latest, total) }
    }

    pub fn last_insert_rowid(&self) -> i64 {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_last_insert_rowid(self.db) }
    }

    pub fn set_last_insert_rowid(&self, rowid: i64) {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_set_last_insert_rowid(self.db, rowid) }
    }

    /// The memory of its parsed schemas. Counting it takes time in proportion.
    pub fn schema_bytes(&self) -> usize {
        self.status(ffi::SQLITE_DBSTATUS_SCHEMA_USED)
    }

    /// The memory in SQLite's own page caches, which is where TEMP tables are too.
    fn cache_bytes(&self) -> usize {
        self.status(ffi::SQLITE_DBSTATUS_CACHE_USED)
    }

    fn status(&self, op: c_int) -> usize {
        let (mut bytes, mut peak) = (0, 0);
        // SAFETY: the connection is open, and both answers have a place.
        unsafe { ffi::sqlite3_db_status(self.db, op, &mut bytes, &mut peak, 0) };
        bytes as u32 as usize
    }

    /// After [`Self::empty_cache`], only if some are in use still, or the TEMP database is open.
    /// Even an empty one would show in another stream's `PRAGMA temp.page_count`.
    pub fn has_cached_pages(&self) -> bool {
        // An empty cache counts as one page of scratch space and a little more.
        self.cache_bytes() >= 2 * PAGE_BYTES
    }

    /// Frees the cached pages that can be read again.
    pub fn empty_cache(&self) {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_db_release_memory(self.db) };
    }

    /// `result` is what the latest call into SQLite returned.
    pub(super) fn check(&self, result: c_int) -> Result<(), SqliteError> {
        if result == SQLITE_OK {
            return Ok(());
        }
        if self.is_abandoned.get() {
            return Err(SqliteError { extended_code: result, message: String::new() });
        }
        let _entered = self.arena.enter();
        // SAFETY: there is always a message, even for a connection that failed to open, and it
        // lasts until the next call.
        let message = unsafe { CStr::from_ptr(ffi::sqlite3_errmsg(self.db)) };
        Err(SqliteError { extended_code: result, message: message.to_string_lossy().into_owned() })
    }
}

impl Drop for Connection {
    /// SQL may have damaged the memory that is about to be freed, and this may be another's thread.
    fn drop(&mut self) {
        let mut context = self.context.borrow_mut();
        let Some(evidence) = context.trail.take_evidence() else { return };
        let holds = context.view.shared().engine.holds.lock().clone();
        if holds.is_some_and(|holds| holds.forbids_closing(&evidence, context.trail.is_shareable()))
        {
            return mem::forget(mem::replace(&mut self.arena, Arena::new()));
        }
        self.closing = Some(Box::new(crash::note(Some(evidence))));
        #[cfg(feature = "deliberate-crashes")]
        super::deliberate::crash_if_asked_to_on_close(self);
    }
}

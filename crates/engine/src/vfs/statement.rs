//! Compiled statements, and the few that a connection keeps.

use std::ffi::{CStr, c_char, c_int};
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::slice;

use roost_format::PAGE_BYTES;
use roost_hrana::{Column, Value, ValueRef};
use rusqlite::ffi;

use super::{Connection, SqliteError};
use crate::context::Kind;
use crate::fiber::prefetch::{prefetch, prefetch_range};
use crate::fiber::{self, Reach};

const MAX_CACHED: usize = 32;
/// A longer text probably has its values written into it, and will not come again.
const MAX_CACHED_SQL_BYTES: usize = 2048;
/// More than a small statement has. Those of a large one are few beside its work.
const PREFETCHED_BLOCKS: usize = 32;
/// About as many as a database's usual transactions have between them.
const PREFETCHED_STATEMENTS: usize = 8;

/// The most recently used is last.
pub(super) type StatementCache = Vec<(Box<str>, Compiled)>;

/// One that is not given to [`Connection::finalize`] lasts as long as its connection.
pub(super) struct Compiled {
    raw: NonNull<ffi::sqlite3_stmt>,
    /// The integer that is bound to each parameter, if one is. SQLite compiles a statement again
    /// whenever an argument that it planned by is bound, as in `LIMIT ?`, even to the same value.
    integers: Vec<Option<i64>>,
    /// Where SQLite put it when it was first compiled. They are only prefetched, and may have been freed.
    blocks: Box<[Range<usize>]>,
    is_large: bool,
    is_ascii: bool,
    kind: Kind,
    reach: Reach,
}

pub struct Statement<'c> {
    connection: &'c Connection,
    /// Present until dropped.
    compiled: Option<Compiled>,
    /// The text under which it goes to the cache when dropped.
    cache_as: Option<Box<str>>,
}

impl Connection {
    pub fn cached(&self, sql: &str) -> Option<Statement<'_>> {
        let mut cache = self.statements.borrow_mut();
        let index = cache.iter().rposition(|(text, _)| **text == *sql)?;
        let (text, compiled) = cache.remove(index);
        compiled.blocks.iter().cloned().for_each(prefetch_range);
        Some(Statement { connection: self, compiled: Some(compiled), cache_as: Some(text) })
    }

    /// What [`Self::cached`] reads, for the statements that were used last.
    pub fn prefetch_statements(&self) {
        for (text, compiled) in self.statements.borrow().iter().rev().take(PREFETCHED_STATEMENTS) {
            prefetch(&**text);
            prefetch(&*compiled.blocks);
            prefetch(&*compiled.integers);
        }
    }

    pub fn forget_statements(&self) {
        self.statements.take().into_iter().for_each(|(_, compiled)| self.finalize(compiled));
    }

    fn finalize(&self, compiled: Compiled) {
        if self.is_abandoned.get() {
            return;
        }
        let _entered = self.arena.enter();
        // SAFETY: we own the statement, which is one of this connection's.
        unsafe { ffi::sqlite3_finalize(compiled.raw.as_ptr()) };
    }

    /// Compiles the first statement of `sql`, if it has one, and returns the text after it.
    pub fn compile<'s>(
        &self,
        sql: &'s str,
    ) -> Result<(Option<Statement<'_>>, &'s str), SqliteError> {
        let (start, len) = (sql.as_ptr().cast(), c_int::try_from(sql.len()).unwrap_or(c_int::MAX));
        let (mut raw, mut tail) = (ptr::null_mut(), start);
        // SAFETY: the text has at least `len` bytes, and the guard and both answers have a place.
        let prepare = |guard| unsafe {
            roost_sqlite::sqlite3_guarded_prepare(guard, self.db, start, len, &mut raw, &mut tail)
        };
        let (result, mut blocks) = self.arena.watch(PREFETCHED_BLOCKS, || self.guarded(prepare));
        self.check(result)?;
        // The pages that it has read are freed with the request.
        blocks.retain(|block| block.len() <= PAGE_BYTES);
        let _entered = self.arena.enter();
        let rest = sql.get(tail.addr() - start.addr()..).unwrap_or("");
        let statement = NonNull::new(raw).map(|raw| {
            // SAFETY: the statement is live.
            let bytes = unsafe {
                ffi::sqlite3_stmt_status(raw.as_ptr(), ffi::SQLITE_STMTSTATUS_MEMUSED, 0)
            };
            let is_large = bytes as usize > fiber::heap::LARGE_BYTES;
            let compiled = Compiled {
                raw,
                integers: Vec::new(),
                blocks: blocks.into(),
                is_large,
                is_ascii: sql.as_bytes()[..sql.len() - rest.len()].is_ascii(),
                kind: Kind::Unknown,
                reach: Reach::default(),
            };
            Statement { connection: self, compiled: Some(compiled), cache_as: None }
        });
        Ok((statement, rest))
    }
}

impl Statement<'_> {
    pub fn cache_as(&mut self, sql: &str) {
        self.cache_as = (sql.len() <= MAX_CACHED_SQL_BYTES).then(|| sql.into());
    }

    pub fn connection(&self) -> &Connection {
        self.connection
    }

    pub fn is_large(&self) -> bool {
        self.compiled.as_ref().expect("present until dropped").is_large
    }

    /// Of its text, which this does not have to fetch from memory.
    pub fn is_ascii(&self) -> bool {
        self.compiled.as_ref().expect("present until dropped").is_ascii
    }

    pub fn kind(&self) -> Kind {
        self.compiled.as_ref().expect("present until dropped").kind
    }

    pub fn reach(&self) -> Reach {
        self.compiled.as_ref().expect("present until dropped").reach
    }

    pub fn set_reach(&mut self, reach: Reach) {
        self.compiled.as_mut().expect("present until dropped").reach = reach;
    }

    pub fn set_kind(&mut self, kind: Kind) {
        self.compiled.as_mut().expect("present until dropped").kind = kind;
    }

    pub fn sql(&self) -> &[u8] {
        // SAFETY: the statement is live, and keeps its text.
        unsafe { text(ffi::sqlite3_sql(self.raw())) }.unwrap_or_default()
    }

    pub fn into_sql(self) -> String {
        String::from_utf8_lossy(self.sql()).into_owned()
    }

    pub fn is_readonly(&self) -> bool {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_stmt_readonly(self.raw()) != 0 }
    }

    pub fn is_explain(&self) -> bool {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_stmt_isexplain(self.raw()) != 0 }
    }

    pub fn parameter_count(&self) -> usize {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_bind_parameter_count(self.raw()) as usize }
    }

    /// Parameters are counted from zero.
    pub fn parameter_name(&self, index: usize) -> Option<&[u8]> {
        // SAFETY: the statement is live, and keeps the name until it is next stepped.
        unsafe { text(ffi::sqlite3_bind_parameter_name(self.raw(), index as c_int + 1)) }
    }

    pub fn bind(&mut self, index: usize, value: &Value) -> Result<(), SqliteError> {
        let integer = if let Value::Integer(integer) = value { Some(*integer) } else { None };
        let integers = &mut self.compiled.as_mut().expect("present until dropped").integers;
        integers.resize(integers.len().max(index + 1), None);
        if std::mem::replace(&mut integers[index], integer) == integer && integer.is_some() {
            return Ok(());
        }
        let (raw, at, copy) = (self.raw(), index as c_int + 1, ffi::SQLITE_TRANSIENT());
        let _entered = self.connection.arena.enter();
        // SAFETY: the statement is live, and SQLite checks the index and copies the bytes.
        self.connection.check(unsafe {
            match value {
                Value::Invalid(_) => ffi::SQLITE_MISMATCH,
                Value::Null => ffi::sqlite3_bind_null(raw, at),
                Value::Integer(integer) => ffi::sqlite3_bind_int64(raw, at, *integer),
                Value::Float(float) => ffi::sqlite3_bind_double(raw, at, *float),
                Value::Text(text) => {
                    let (bytes, len) = (text.as_ptr().cast(), text.len() as u64);
                    ffi::sqlite3_bind_text64(raw, at, bytes, len, copy, ffi::SQLITE_UTF8 as u8)
                }
                Value::Blob(blob) => {
                    ffi::sqlite3_bind_blob64(raw, at, blob.as_ptr().cast(), blob.len() as u64, copy)
                }
            }
        })
    }

    /// Returns whether there is a row.
    pub fn step(&mut self) -> Result<bool, SqliteError> {
        // SAFETY: the statement is live, and the guard has a place.
        let step = |guard| unsafe { roost_sqlite::sqlite3_guarded_step(guard, self.raw()) };
        match self.connection.guarded(step) {
            ffi::SQLITE_ROW => Ok(true),
            ffi::SQLITE_DONE => Ok(false),
            failure => self.connection.check(failure).map(|()| false),
        }
    }

    /// Lets a query that has run to its end be bound again.
    pub fn reset(&mut self) {
        let _entered = self.connection.arena.enter();
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_reset(self.raw()) };
    }

    /// Makes a statement that is at a row fail. Merely dropping a write there would commit it.
    pub fn abort(mut self) {
        // SAFETY: the connection is open. SQLite forgets the interrupt when its next statement starts.
        unsafe { ffi::sqlite3_interrupt(self.connection.db) };
        while let Ok(true) = self.step() {}
    }

    /// As [`Self::abort`], but a write with RETURNING is undone alone, and its transaction goes on.
    pub fn refuse_row(mut self) {
        // SAFETY: the statement is live.
        unsafe { roost_sqlite::sqlite3_refuse_row(self.raw()) };
        while let Ok(true) = self.step() {}
    }

    /// A change of schema can change these in the first step.
    pub fn columns(&self) -> impl Iterator<Item = Column<'_>> {
        let raw = self.raw();
        // SAFETY: the statement is live, and keeps the names until it is next stepped.
        unsafe {
            (0..ffi::sqlite3_column_count(raw)).map(move |index| {
                let _entered = self.connection.arena.enter();
                Column {
                    name: text(ffi::sqlite3_column_name(raw, index)),
                    declared_type: text(ffi::sqlite3_column_decltype(raw, index)),
                }
            })
        }
    }

    /// Ends early if SQLite runs out of memory, which the next step then reports.
    pub fn row(&self) -> impl Iterator<Item = ValueRef<'_>> {
        let raw = self.raw();
        // SAFETY: the statement is live. A value is only ever read as its own type, so it stays
        // where it is until the next step.
        unsafe {
            (0..ffi::sqlite3_data_count(raw)).map_while(move |index| {
                let _entered = self.connection.arena.enter();
                let bytes = |start: *const u8| match ffi::sqlite3_column_bytes(raw, index) {
                    0 => Some(&[][..]),
                    _ if start.is_null() => None,
                    len => Some(slice::from_raw_parts(start, len as usize)),
                };
                Some(match ffi::sqlite3_column_type(raw, index) {
                    ffi::SQLITE_INTEGER => ValueRef::Integer(ffi::sqlite3_column_int64(raw, index)),
                    ffi::SQLITE_FLOAT => ValueRef::Float(ffi::sqlite3_column_double(raw, index)),
                    ffi::SQLITE_TEXT if is_broken_utf16(ffi::sqlite3_column_value(raw, index)) => {
                        ValueRef::BrokenUtf16
                    }
                    ffi::SQLITE_TEXT => {
                        ValueRef::Text(bytes(ffi::sqlite3_column_text(raw, index))?)
                    }
                    ffi::SQLITE_BLOB => {
                        ValueRef::Blob(bytes(ffi::sqlite3_column_blob(raw, index).cast())?)
                    }
                    _ => ValueRef::Null,
                })
            })
        }
    }

    fn raw(&self) -> *mut ffi::sqlite3_stmt {
        self.compiled.as_ref().expect("present until dropped").raw.as_ptr()
    }
}

impl Drop for Statement<'_> {
    fn drop(&mut self) {
        let Some(compiled) = self.compiled.take() else { return };
        if self.connection.is_abandoned.get() {
            return;
        }
        let Some(sql) = self.cache_as.take() else { return self.connection.finalize(compiled) };
        let _entered = self.connection.arena.enter();
        // SAFETY: the statement is live, and SQLite checks the index.
        unsafe {
            ffi::sqlite3_reset(compiled.raw.as_ptr());
            // Texts and blobs may be large. No run sees an old integer, as each binds every parameter.
            for (at, _) in (1..).zip(&compiled.integers).filter(|(_, integer)| integer.is_none()) {
                ffi::sqlite3_bind_null(compiled.raw.as_ptr(), at);
            }
        }
        let mut cache = self.connection.statements.borrow_mut();
        if cache.len() == MAX_CACHED {
            self.connection.finalize(cache.remove(0).1);
        }
        cache.push((sql, compiled));
    }
}

/// # Safety
/// `value` is a live text.
unsafe fn is_broken_utf16(value: *mut ffi::sqlite3_value) -> bool {
    // SAFETY: as the caller promises. The text is asked for in the encoding that it has.
    let (bytes, unit): (_, fn([u8; 2]) -> u16) = unsafe {
        match ffi::sqlite3_value_encoding(value) {
            ffi::SQLITE_UTF16LE => (stored_bytes(value), u16::from_le_bytes),
            ffi::SQLITE_UTF16BE => (stored_bytes(value), u16::from_be_bytes),
            _ => return false,
        }
    };
    let (units, odd) = bytes.as_chunks();
    !odd.is_empty() || char::decode_utf16(units.iter().copied().map(unit)).any(|it| it.is_err())
}

/// # Safety
/// `value` is a live text in UTF-16, which stays as it is for `'a`.
unsafe fn stored_bytes<'a>(value: *mut ffi::sqlite3_value) -> &'a [u8] {
    // SAFETY: as the caller promises. Neither call converts such a text, and an empty one has no address.
    unsafe {
        let (len, start) =
            (roost_sqlite::sqlite3_value_bytes16(value), ffi::sqlite3_value_blob(value));
        if start.is_null() { &[] } else { slice::from_raw_parts(start.cast(), len as usize) }
    }
}

/// # Safety
/// `start` is null, or a string that lasts for `'a`.
unsafe fn text<'a>(start: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: as the caller promises.
    (!start.is_null()).then(|| unsafe { CStr::from_ptr(start) }.to_bytes())
}

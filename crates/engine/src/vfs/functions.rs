//! Makes our [pure functions](crate::functions) built-in functions of SQLite's.
//!
//! Being built in, they cost a connection no memory, and every connection of the process has them.
//! None of the calls here reaches a counted loop, so a [guard](super::guard) never jumps over a Rust frame.

use std::ffi::{CStr, c_int};
use std::{ptr, slice};

use roost_hrana::ValueRef;
use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

pub struct Function {
    pub name: &'static CStr,
    /// -1 for any number of arguments.
    pub arity: c_int,
    pub compute: Compute,
}

pub type Compute = fn(&Call<'_>) -> Result<Output, Fault>;

pub enum Output {
    Null,
    Integer(i64),
    /// SQLite makes a NaN a NULL.
    Float(f64),
    Text(String),
    Blob(Vec<u8>),
}

pub enum Fault {
    /// What is wrong with the arguments.
    Invalid(String),
    NoMemory,
    /// The statement has run out of time, or its request has ended.
    Stopped,
}

impl<Why: Into<String>> From<Why> for Fault {
    fn from(why: Why) -> Self {
        Self::Invalid(why.into())
    }
}

/// One call of a function.
pub struct Call<'a> {
    context: *mut sqlite3_context,
    args: &'a [*mut sqlite3_value],
}

impl Call<'_> {
    pub fn arg_count(&self) -> usize {
        self.args.len()
    }

    /// A number is given as its text, and an argument that is not there as NULL.
    pub fn arg(&self, index: usize) -> Result<ValueRef<'_>, Fault> {
        let Some(&value) = self.args.get(index) else { return Ok(ValueRef::Null) };
        // SAFETY: the value lasts for the call. It is only ever read as one type, so it stays where it is.
        unsafe {
            let bytes = |start: *const u8| match ffi::sqlite3_value_bytes(value) {
                0 => Ok(&[][..]),
                _ if start.is_null() => Err(Fault::NoMemory),
                len => Ok(slice::from_raw_parts(start, len as usize)),
            };
            Ok(match ffi::sqlite3_value_type(value) {
                ffi::SQLITE_NULL => ValueRef::Null,
                ffi::SQLITE_BLOB => ValueRef::Blob(bytes(ffi::sqlite3_value_blob(value).cast())?),
                _ => ValueRef::Text(bytes(ffi::sqlite3_value_text(value))?),
            })
        }
    }

    /// Has SQLite keep `memo` for later calls, for as long as that argument stays the same. It may not.
    pub fn set_memo(&self, index: usize, memo: &[u8]) {
        // SAFETY: the call is in progress. The block has room for a length and the bytes, and SQLite frees it.
        unsafe {
            let block = ffi::sqlite3_malloc64((size_of::<usize>() + memo.len()) as u64);
            if !block.is_null() {
                block.cast::<usize>().write(memo.len());
                let bytes = block.cast::<usize>().add(1).cast::<u8>();
                bytes.copy_from_nonoverlapping(memo.as_ptr(), memo.len());
                ffi::sqlite3_set_auxdata(
                    self.context,
                    index as c_int,
                    block,
                    Some(ffi::sqlite3_free),
                );
            }
        }
    }

    /// A copy of what [`Self::set_memo`] kept.
    pub fn memo(&self, index: usize) -> Option<Vec<u8>> {
        // SAFETY: the call is in progress, and any data that it has is a block of `set_memo`'s.
        unsafe {
            let block = ffi::sqlite3_get_auxdata(self.context, index as c_int).cast::<usize>();
            (!block.is_null()).then(|| slice::from_raw_parts(block.add(1).cast(), *block).to_vec())
        }
    }

    /// Burns the statement's fuel, at a unit for about the work of looking at a byte. The request may
    /// pause here, and go on in another thread.
    pub fn spend(&self, work: usize) -> Result<(), Fault> {
        // SAFETY: the call is in progress.
        let must_stop = unsafe { roost_sqlite::sqlite3_spend(self.context, work as i64) };
        if must_stop == 0 { Ok(()) } else { Err(Fault::Stopped) }
    }
}

pub(super) fn install(builtins: impl Iterator<Item = &'static Function>) {
    for function in builtins {
        let (name, data) = (function.name.as_ptr(), ptr::from_ref(function).cast_mut().cast());
        // SAFETY: the name and the data are static, and `call` reads the data as what it is.
        let added = unsafe { roost_sqlite::sqlite3_add_builtin(name, function.arity, data, call) };
        assert_eq!(added, ffi::SQLITE_OK);
    }
}

unsafe extern "C" fn call(
    context: *mut sqlite3_context,
    count: c_int,
    args: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes the call in progress, with its data and its arguments, and copies the result.
    unsafe {
        let function = &*ffi::sqlite3_user_data(context).cast::<Function>();
        let (args, copy) = (slice::from_raw_parts(args, count as usize), ffi::SQLITE_TRANSIENT());
        match (function.compute)(&Call { context, args }) {
            Ok(Output::Null) => ffi::sqlite3_result_null(context),
            Ok(Output::Integer(integer)) => ffi::sqlite3_result_int64(context, integer),
            Ok(Output::Float(float)) => ffi::sqlite3_result_double(context, float),
            Ok(Output::Text(text)) => {
                ffi::sqlite3_result_text(context, text.as_ptr().cast(), text.len() as c_int, copy);
            }
            Ok(Output::Blob(blob)) => {
                ffi::sqlite3_result_blob(context, blob.as_ptr().cast(), blob.len() as c_int, copy);
            }
            Err(Fault::NoMemory) => ffi::sqlite3_result_error_nomem(context),
            Err(Fault::Stopped) => ffi::sqlite3_result_error_code(context, ffi::SQLITE_INTERRUPT),
            Err(Fault::Invalid(why)) => {
                let message = format!("{}: {why}", function.name.to_string_lossy());
                ffi::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int);
            }
        }
    }
}

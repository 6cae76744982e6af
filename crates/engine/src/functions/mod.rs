//! The SQL functions that libSQL has and SQLite lacks.
//!
//! Any client can call them with any arguments. So they never panic, they [spend](Call::spend) fuel in
//! proportion to their work, and they [pay](hold) for the memory that they hold. Each is deterministic,
//! so an index may store its results: a change to one is a change to what users have stored.

mod regexp;
mod survey;
mod vector;
mod vectors;

use std::ffi::{CStr, c_int};

pub use self::regexp::Patterns;
use crate::vfs::{self, Call};

pub struct Function {
    pub name: &'static CStr,
    /// -1 for any number of arguments.
    pub arity: c_int,
    pub compute: Compute,
}

type Compute = fn(&Call<'_>) -> Result<Output, Fault>;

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

pub fn all() -> impl Iterator<Item = &'static Function> {
    vectors::FUNCTIONS.iter().chain([&regexp::FUNCTION])
}

const fn function(name: &'static CStr, arity: c_int, compute: Compute) -> Function {
    Function { name, arity, compute }
}

/// Charges the request for memory that a function has outside SQLite's allocator.
fn hold(bytes: usize) -> Result<(), Fault> {
    if vfs::hold_scratch(bytes) { Ok(()) } else { Err(Fault::NoMemory) }
}

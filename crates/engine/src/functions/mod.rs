//! The SQL functions that libSQL has and SQLite lacks.
//!
//! Any client can call them with any arguments. So they never panic, they [spend](vfs::Call::spend) fuel in
//! proportion to their work, and they [pay](hold) for the memory that they hold. Each is deterministic,
//! so an index may store its results: a change to one must raise `roost_format::FUNCTIONS_VERSION`.

mod regexp;
mod survey;
mod vector;
mod vectors;

use std::ffi::{CStr, c_int};

use crate::fiber;
use crate::vfs::{self, Compute, Fault, Function, Output};

/// An engine does this itself. Code that opens SQLite without one needs it for our SQL functions.
pub fn initialize_sqlite() {
    vfs::initialize(vectors::FUNCTIONS.iter().chain([&regexp::FUNCTION]));
}

const fn function(name: &'static CStr, arity: c_int, compute: Compute) -> Function {
    Function { name, arity, compute }
}

/// Charges the request for memory that a function has outside SQLite's allocator.
fn hold(bytes: usize) -> Result<(), Fault> {
    if fiber::hold_scratch(bytes) { Ok(()) } else { Err(Fault::NoMemory) }
}

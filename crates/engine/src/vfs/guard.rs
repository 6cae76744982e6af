//! The way out of a loop of SQLite's that does not stop when it is asked to.
//!
//! SQL is compiled and run under a guard. While there is one, [every loop](roost_sqlite) calls the
//! progress handler from time to time, and the handler may abandon the call: SQLite then jumps back to
//! where it was entered, with its work half done.
//!
//! The jump passes only frames of C, since it is made after the handler has returned and none of our
//! other callbacks reaches a counted loop. Those frames own nothing but memory, which belongs to the
//! connection's [arena](crate::fiber::arena). The connection's view is failed, so nothing that it wrote is
//! published and it is dropped. Until then it compiles, runs and finalizes nothing more.

use std::ffi::c_int;
use std::ptr;

use roost_sqlite::{Guard, SQLITE_ABANDONED};
use rusqlite::ffi;

use super::Connection;
use crate::fiber;

pub fn install() {
    extern "C" fn current() -> *mut Guard {
        fiber::with_current(|fiber| fiber.guard.get()).unwrap_or(ptr::null_mut())
    }
    // SAFETY: a fiber has a guard only while the call that made it lasts.
    unsafe { roost_sqlite::sqlite3_find_guards_with(current) };
}

impl Connection {
    /// `call` is one of SQLite's guarded calls, and is given the place for its guard.
    pub(super) fn guarded(&self, call: impl FnOnce(*mut *mut Guard) -> c_int) -> c_int {
        if self.is_abandoned.get() {
            return ffi::SQLITE_INTERRUPT;
        }
        let _entered = self.arena.enter();
        let mut nowhere = ptr::null_mut();
        let place = fiber::with_current(|fiber| fiber.guard.as_ptr()).unwrap_or(&raw mut nowhere);
        let result = call(place);
        // SAFETY: the place is in this frame, or in the fiber beneath it.
        unsafe { place.write(ptr::null_mut()) };
        if result != SQLITE_ABANDONED {
            return result;
        }
        self.is_abandoned.set(true);
        self.forget_statements();
        self.context().give_up();
        ffi::SQLITE_INTERRUPT
    }
}

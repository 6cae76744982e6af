//! Stops a pipeline whose remaining statements would not run where its client meant them to.

use roost_hrana::Error;

use super::{Runner, temp_lost};
use crate::context::Kind;
use crate::stream::trace::Status;

impl Runner<'_> {
    /// For a text that failed, perhaps before SQLite came to its BEGIN.
    pub(super) fn halt_if_unbegun(&mut self, sql: &str, error: &Error) {
        if crate::context::would_begin(sql) {
            self.halt_behind_begin(error);
        }
    }

    /// Otherwise the transaction's statements would each commit by themselves.
    pub(super) fn halt_behind_begin(&mut self, error: &Error) {
        if self.is_autocommit() && !self.is_halting() {
            let message = format!("not executed, since its BEGIN failed: {}", error.message);
            (self.halted, self.may_begin_again) = (Some(Error::new(error.code, message)), true);
        }
    }

    /// A lost transaction is told of first, and ended.
    pub(super) fn is_halting(&self) -> bool {
        self.trace.status == Status::Open && (self.trace.lost_temp || self.halted.is_some())
    }

    /// A client that missed the loss of its TEMP objects would next reach the permanent tables of the
    /// same names. Many ignore the failure of a ROLLBACK, so that does not count as telling them.
    pub(super) fn halt(&mut self, kind: Kind) -> Error {
        self.trace.lost_temp &= kind == Kind::Rollback;
        self.may_begin_again = false;
        self.halted.get_or_insert_with(temp_lost).clone()
    }
}

//! Whether a late copy of the request could commit where this one did not.

use roost_breaks::broken;
use roost_hrana::{Error, StreamState};

use super::Runner;
use crate::error::ExecuteError;
use crate::sql::{self, Intent};

impl Runner<'_> {
    /// Takes note of a statement that was skipped or has failed, and that a late copy of the request
    /// might run to its end.
    pub(super) fn pass_over(&mut self, sql: &str) {
        let is_read_only = self.connection.context().view.caller_is_read_only;
        if self.trace.tried_to_write || is_read_only || broken!(ASkippedWriteBindsNoKey) {
            return;
        }
        let intent = if self.overran.contains(&self.trace.place) {
            Intent::Write
        } else {
            let was_autocommit = self.connection.is_autocommit();
            self.connection.context().begin_statement();
            self.connection.context().trail.blame_request();
            let intent = sql::intent(self.connection, sql);
            if self.connection.is_autocommit() != was_autocommit {
                // Only for want of memory.
                self.fail(ExecuteError::Busy);
            }
            intent
        };
        self.wrote_in_transaction |= intent == Intent::Write;
        let may_autocommit = self.may_have_diverged && intent == Intent::Write;
        if intent == Intent::Commit || may_autocommit || self.is_autocommit() {
            self.trace.tried_to_write |= std::mem::take(&mut self.wrote_in_transaction);
        }
        // A write that was never compiled may be one that rolls back.
        self.may_have_diverged |= intent != Intent::Harmless;
    }

    /// Whether a statement that failed so, perhaps before it showed what it is, could succeed in
    /// another copy of the request.
    pub(super) fn is_up_to_the_data(&self, error: &Error) -> bool {
        match error.code {
            roost_hrana::UNSENDABLE => true,
            "SQLITE_ERROR" | "SQLITE_CONSTRAINT" | "RESPONSE_TOO_LARGE" => true,
            // Compiling a view or connecting a virtual table can end so.
            "SQLITE_NOMEM" | "SQLITE_INTERRUPT" | "SQLITE_CORRUPT" => true,
            sql::KEYS_ARE_ON | StreamState::ERROR_CODE => true,
            "TRANSACTION_LOST" => !self.came_lost,
            "STREAM_EXPIRED" => false,
            _ => self.halted.is_some(),
        }
    }

    /// As [`Self::pass_over`] for a script, from the statement that failed. Those behind it cannot be told apart
    /// without being compiled, so if there may be any they are taken to commit.
    pub(super) fn pass_over_script(&mut self, script: &str, error: &Error) {
        let script = script.trim_end_matches(|c: char| c.is_whitespace() || ";\0".contains(c));
        let is_up_to_the_data = self.is_up_to_the_data(error);
        if script.contains(';') && (is_up_to_the_data || error.code.starts_with("SQLITE_")) {
            self.trace.tried_to_write |= !self.connection.context().view.caller_is_read_only;
        } else if is_up_to_the_data {
            self.pass_over(script);
        }
    }
}

//! The kinds of request in a pipeline: a batch, a statement, a script, a description, and the close.

use std::collections::BTreeMap;

use roost_hrana::{
    Batch, Description, Effect, Error, Place, Reply, Rows, Sql, Statement, StreamState, Unkept,
};

use super::{Runner, text};
use crate::error::ExecuteError;
use crate::fiber;
use crate::sql::{self};
use crate::stream::leftovers::Leftovers;
use crate::stream::trace::Status;

/// Counted for each stored text, so that their number is bounded too.
const STORED_SQL_OVERHEAD_BYTES: usize = 64;

impl Runner<'_> {
    /// Returns the first error, and whether it came before the last step.
    pub(super) fn batch(
        &mut self,
        batch: &Batch,
        stored: &BTreeMap<i32, String>,
        reply: &mut Reply,
    ) -> Option<(Error, bool)> {
        let (is_last, mut first_error) = (self.is_last, None);
        reply.batch(|reply| {
            let mut succeeded = Vec::with_capacity(batch.steps.len());
            for step in &batch.steps {
                if !self.may_go_on(reply.bytes()) {
                    break;
                }
                self.trace.place.step = succeeded.len();
                let is_last_step = succeeded.len() + 1 == batch.steps.len();
                self.is_last = is_last && is_last_step;
                self.is_conditional = step.condition.is_some();
                let is_guarded = (step.condition.as_ref())
                    .is_some_and(|condition| condition.fails_after_rollback(succeeded.len()));
                self.may_have_diverged |= self.may_have_rolled_back && !is_guarded;
                let wanted = (step.condition.as_ref())
                    .is_none_or(|condition| condition.holds(&succeeded, self.is_autocommit()));
                // A step that runs only in autocommit is meant to commit by itself.
                self.trace.has_unseen_rollback &=
                    !wanted || step.condition.as_ref().is_none_or(|it| it.holds(&succeeded, false));
                succeeded.push(if wanted {
                    Some(reply.step(|rows| {
                        self.execute(&step.statement, stored, rows).inspect_err(|error| {
                            first_error.get_or_insert_with(|| (error.clone(), !is_last_step));
                        })
                    }))
                } else {
                    reply.skip();
                    text(&step.statement.sql, stored).iter().for_each(|sql| self.pass_over(sql));
                    None
                });
            }
        });
        first_error
    }

    pub(super) fn execute(
        &mut self,
        statement: &Statement,
        stored: &BTreeMap<i32, String>,
        rows: &mut Rows<'_>,
    ) -> Result<Effect, Error> {
        let Statement { sql, args, named_args, want_rows } = statement;
        let sql = self.text_to_run(sql, stored)?;
        let connection = self.connection;
        fiber::note_activity(connection.context().trail.statement(sql));
        let out = Some((rows, *want_rows));
        let outcome = self.for_the_reply(|it| {
            it.statement(|| sql::compile(connection, sql), args, named_args, out)
        });
        if let Err(error) = &outcome {
            self.halt_if_unbegun(sql, error);
            if self.is_up_to_the_data(error) {
                self.pass_over(sql);
            }
        }
        let effect = outcome?;
        self.check_kept(self.trace.place).map(|()| effect)
    }

    pub(super) fn sequence(&mut self, script: &str) -> Result<(), Error> {
        sql::check_text(script).inspect_err(|error| self.halt_if_unbegun(script, error))?;
        // Only compiling a script tells its statements apart, so quarantine holds it whole.
        let activity = self.connection.context().trail.statement(script);
        if !fiber::hold_script(script.len()) {
            // The whole request fails, and nobody will read this.
            return Err(Error::new("SQLITE_ABORT", ""));
        }
        // With no NUL to end it, SQLite would copy the rest of the script for each statement.
        let script = [script, "\0"].concat();
        let mut rest = script.as_str();
        let connection = self.connection;
        while rest != "\0" {
            fiber::note_activity(activity);
            let unfinished = rest;
            let compile = || {
                let statement;
                (statement, rest) = sql::compile_first(connection, rest)?;
                Ok(statement)
            };
            match self.for_the_reply(|it| it.statement(compile, &[], &[], None)) {
                Err(error) if error.code == sql::NO_STATEMENT => break,
                Err(error) => {
                    self.halt_if_unbegun(unfinished, &error);
                    self.pass_over_script(unfinished, &error);
                    return Err(error);
                }
                Ok(_) => {}
            }
            self.trace.place.step += 1;
            self.is_conditional = !self.is_autocommit();
        }
        self.check_kept(Place { step: 0, ..self.trace.place })
    }

    /// Fails the statement or script that began at `start`, if the close is next and will drop its
    /// effect. Most such failures are found here, which saves a second run and keeps the pipeline's
    /// earlier results.
    fn check_kept(&mut self, start: Place) -> Result<(), Error> {
        match self.is_last.then(|| self.unkept()).flatten() {
            Some(Unkept { state, place, has_committed: false }) if place >= start => {
                self.leftovers = Leftovers::default();
                Err(state.dropped())
            }
            _ => Ok(()),
        }
    }

    /// The first statement that would come to nothing if the stream were closed now.
    pub(super) fn unkept(&self) -> Option<Unkept> {
        let is_given_up = self.connection.context().view.failure().is_some();
        if is_given_up || self.trace.overtaken || self.refused.is_some() {
            return None;
        }
        self.connection.context().trail.blame_request();
        self.leftovers.first(self.connection).inspect_err(|_| self.fail(ExecuteError::Busy)).ok()?
    }

    /// Why the present statement must fail, if it is [refused](Self::refused).
    pub(super) fn refusal(&self) -> Option<StreamState> {
        self.refused.filter(|it| it.place <= self.trace.place).map(|it| it.state)
    }

    /// It works in a lost transaction too, since some clients describe a ROLLBACK before they send it.
    pub(super) fn describe(&mut self, sql: &str, reply: &mut Reply) -> Result<(), Error> {
        self.begin_statement()?;
        self.pass_over_commits();
        self.trace.touched_data = true;
        let connection = self.connection;
        fiber::note_activity(connection.context().trail.statement(sql));
        let is_halting = self.is_halting();
        let unshown_snapshots = self.unshown_snapshots;
        let (compiled, kind) = self.compile(|| sql::compile_afresh(connection, sql), is_halting);
        self.unshown_snapshots = unshown_snapshots;
        if is_halting {
            return Err(self.halt(kind));
        }
        let statement = compiled.map_err(|failure| sql::explain(connection, failure))?;
        // Anything else might be described by a permanent table that a TEMP one had hidden.
        if self.trace.lost_temp && !kind.ends_transaction() {
            return Err(self.transaction_lost());
        }
        let parameters = (0..statement.parameter_count())
            .map(|index| sql::parameter_name(&statement, index))
            .collect::<Result<_, _>>();
        let description = Description {
            parameters: parameters.map_err(|failure| sql::explain(connection, failure))?,
            columns: statement.columns().collect(),
            is_explain: statement.is_explain(),
            is_readonly: statement.is_readonly(),
        };
        reply.describe(&description, fiber::hold_columns);
        Ok(())
    }

    pub(super) fn store(
        &self,
        id: i32,
        sql: &str,
        stored: &mut BTreeMap<i32, String>,
    ) -> Result<(), Error> {
        if stored.contains_key(&id) {
            return Err(Error::new("SQL_EXISTS", format!("SQL {id} is stored already")));
        }
        let max_bytes = self.connection.context().view.shared().engine.limits.stored_sql_bytes;
        let texts = stored.values().map(String::as_str).chain([sql]);
        if texts.map(|text| text.len() + STORED_SQL_OVERHEAD_BYTES).sum::<usize>() > max_bytes {
            let message = format!("a stream may store {max_bytes} bytes of SQL; close some");
            return Err(Error::new("SQL_STORE_TOO_LARGE", message));
        }
        stored.insert(id, sql.to_owned());
        Ok(())
    }

    pub(super) fn close(&mut self) {
        self.connection.context().trail.blame_request();
        self.trace.unkept = self.unkept();
        self.note_habit(false);
        if !self.connection.is_autocommit() {
            self.own("ROLLBACK");
        }
        self.trace.tried_to_write |= self.wrote_in_transaction;
        self.trace.foreign_keys.handle_close();
        self.trace.status = Status::Closed;
    }

    /// A text that is missing may have been a BEGIN.
    pub(super) fn text_to_run<'s>(
        &mut self,
        sql: &'s Sql,
        stored: &'s BTreeMap<i32, String>,
    ) -> Result<&'s str, Error> {
        text(sql, stored).inspect_err(|error| self.halt_behind_begin(error))
    }
}

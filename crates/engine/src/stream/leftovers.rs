//! Which statements of a pipeline would come to nothing if the stream were closed now.
//!
//! A statement leaves a [`Leftover`] when its effect lives in the stream: a transaction, a TEMP object or
//! a setting. A later statement removes the leftover by using that state, or by ending it. If one
//! remains at the close, its statement must fail: see [`Unkept`].
//!
//! Only the present pipeline counts. An earlier one's reply was true when it was sent, and a client
//! that closes the stream afterwards has chosen to let go. The exception is a close that a stock
//! client [adds unasked](Leftovers::before_unasked_close).

use roost_hrana::{Place, StreamState, Unkept};

use crate::context::{Kind, Ran, SavepointOp, Setting};
use crate::pages::ChangeCounter;
use crate::sql;
use crate::vfs::{Connection, SqliteError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Leftover {
    /// A transaction or a savepoint in which nothing has been read.
    Opening,
    /// A change that has been neither committed nor rolled back.
    Uncommitted,
    /// A TEMP table or view, or new rows in one, that nothing has read.
    TempContent,
    /// A TEMP trigger that has not fired.
    TempTrigger,
    /// A TEMP table or view, which counts if it hides a permanent one. Using it does not help: the
    /// client's next `DELETE` for it would still empty the permanent table.
    TempName,
    /// A setting that has applied to no statement. It counts unless it is at its default.
    Setting(Setting),
    /// A setting from an earlier pipeline. It counts until it is set back.
    InheritedSetting(Setting),
    /// A TEMP trigger from an earlier pipeline. It counts until it is dropped.
    InheritedTrigger,
}

/// The moment just before a statement ran.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    place: Place,
    commits: ChangeCounter,
    was_autocommit: bool,
}

impl Origin {
    pub fn now(connection: &Connection, place: Place) -> Self {
        let commits = connection.context().view.own_changes();
        Self { place, commits, was_autocommit: connection.is_autocommit() }
    }

    /// Whether the stream has committed a change since.
    pub fn has_committed(self, connection: &Connection) -> bool {
        connection.context().view.own_changes() != self.commits
    }
}

#[derive(Default)]
pub struct Leftovers {
    /// The earliest of each kind, in the order of their statements.
    all: Vec<(Leftover, Origin)>,
    /// This pipeline began the open transaction.
    began: bool,
    latest_savepoint: Place,
    /// The client will go on with another stream as if it were this one, so its close is no rollback
    /// that anybody chose. Its next writes would commit without those of the open transaction.
    is_close_unasked: bool,
    /// State from earlier pipelines, for which the first statement of this one answers.
    inherited: Vec<Leftover>,
}

impl Leftovers {
    /// For a pipeline whose user knows nothing of its close, and so relies on the stream's settings and
    /// TEMP triggers to last, however many statements have used them.
    pub fn before_unasked_close(connection: &Connection) -> Self {
        let context = connection.context();
        let settings = context.flags.lasting().filter(|it| it.changes_results());
        let mut inherited = Vec::from_iter(settings.map(Leftover::InheritedSetting));
        inherited.extend(context.sandbox.used_temp().then_some(Leftover::InheritedTrigger));
        Self { is_close_unasked: true, inherited, ..Self::default() }
    }

    /// The first setting or TEMP trigger that the stream came with, however many statements have used it.
    pub fn first_inherited(connection: &Connection) -> Result<Option<Unkept>, SqliteError> {
        let mut leftovers = Self::before_unasked_close(connection);
        leftovers.inherit(Origin::now(connection, Place::default()));
        leftovers.first(connection)
    }

    pub fn handle_success(&mut self, connection: &Connection, origin: Origin, ran: Ran) {
        self.inherit(origin);
        self.follow_transaction(connection, origin, ran);
        self.follow_temp_names(connection, origin, ran);
        self.follow_temp(origin, ran);
        self.remove(|left, _| matches!(left, Leftover::Setting(it) if it.applies_to(ran)));
        if let Some(setting) = ran.usage.sets.filter(|it| it.changes_results()) {
            self.add(Leftover::Setting(setting), origin);
        }
    }

    /// Clients report a batch or a script by its first error, and take it to have failed as a whole. So
    /// its earlier steps are left alone, or they would hide the cause. A failed COMMIT likewise tells
    /// of its whole transaction.
    pub fn handle_failure(&mut self, place: Place, ran: Ran) {
        let commits = matches!(ran.kind, Kind::Commit | Kind::Savepoint(SavepointOp::Release));
        self.remove(|left, origin| match left {
            _ if origin.request == place.request => true,
            Leftover::Uncommitted => commits,
            Leftover::TempName | Leftover::InheritedSetting(_) | Leftover::InheritedTrigger => {
                false
            }
            // The failure may be just what the state was for, as with `query_only`.
            Leftover::Setting(it) => it.applies_to(ran),
            Leftover::TempTrigger => ran.usage.has_new_trigger,
            Leftover::TempContent => ran.usage.touches_temp(),
            // Closing after an error is how a client rolls back.
            Leftover::Opening => true,
        });
    }

    /// The earliest statement whose effect a close would drop.
    pub fn first(&self, connection: &Connection) -> Result<Option<Unkept>, SqliteError> {
        for &(left, origin) in &self.all {
            let (exists, state) = match left {
                Leftover::Opening | Leftover::Uncommitted => {
                    (!connection.is_autocommit(), StreamState::Transaction)
                }
                Leftover::TempContent => (!sql::is_temp_empty(connection)?, StreamState::Temp),
                Leftover::TempTrigger | Leftover::InheritedTrigger => {
                    (sql::has_temp_trigger(connection)?, StreamState::TempOverride)
                }
                Leftover::TempName => {
                    (sql::temp_hides_a_name(connection)?, StreamState::TempOverride)
                }
                Leftover::Setting(it) | Leftover::InheritedSetting(it) => {
                    (it.is_changed(connection)?, StreamState::Setting)
                }
            };
            if exists {
                let has_committed = origin.has_committed(connection);
                return Ok(Some(Unkept { state, place: origin.place, has_committed }));
            }
        }
        Ok(None)
    }

    fn follow_transaction(&mut self, connection: &Connection, origin: Origin, ran: Ran) {
        if origin.was_autocommit || connection.is_autocommit() {
            self.remove(|left, _| matches!(left, Leftover::Opening | Leftover::Uncommitted));
            self.began = !connection.is_autocommit();
        }
        match ran.kind {
            _ if connection.is_autocommit() => {}
            Kind::Begin { .. } => self.add(Leftover::Opening, origin),
            Kind::Savepoint(SavepointOp::Open) => {
                self.latest_savepoint = origin.place;
                self.add(Leftover::Opening, origin);
            }
            // Its success would say that the writes of earlier pipelines still stand.
            Kind::Savepoint(_) if !self.began => self.add(Leftover::Uncommitted, origin),
            // Whichever savepoint it names, it undoes at least all that came after the latest.
            Kind::Savepoint(SavepointOp::RollBack) => {
                let (latest, is_asked) = (self.latest_savepoint, !self.is_close_unasked);
                self.remove(|left, place| {
                    left == Leftover::Opening && is_asked
                        || left == Leftover::Uncommitted && place > latest
                });
            }
            _ if ran.writes || self.is_close_unasked && !self.began => {
                self.add(Leftover::Uncommitted, origin);
            }
            // Its user will write next, whatever it has read.
            _ if self.is_close_unasked => {}
            Kind::Other | Kind::Pragma if ran.has_columns && !ran.is_in_script => {
                self.remove(|left, _| left == Leftover::Opening);
            }
            _ => {}
        }
    }

    /// The statement that commits a TEMP table's creation answers for it too, since clients send the
    /// close with their COMMIT, long after the creation's reply.
    fn follow_temp_names(&mut self, connection: &Connection, origin: Origin, ran: Ran) {
        let names = ran.kind == Kind::Schema && ran.writes && ran.usage.adds_to_temp;
        let is_autocommit = connection.is_autocommit();
        let is_uncommitted = &mut connection.context().sandbox.transaction_named_temp;
        *is_uncommitted = names || *is_uncommitted && !origin.was_autocommit;
        if names || *is_uncommitted && is_autocommit && ran.kind != Kind::Rollback {
            self.add(Leftover::TempName, origin);
        }
    }

    fn follow_temp(&mut self, origin: Origin, Ran { kind, writes, usage, has_columns, .. }: Ran) {
        let may_fire_trigger = usage.has_new_trigger && matches!(kind, Kind::Delete | Kind::Change);
        if may_fire_trigger {
            self.remove(|left, _| matches!(left, Leftover::TempTrigger | Leftover::TempContent));
        } else if writes && usage.adds_to_temp && usage.creates_trigger {
            self.add(Leftover::TempTrigger, origin);
        } else if writes && usage.adds_to_temp && !(has_columns && usage.may_read_temp) {
            self.add(Leftover::TempContent, origin);
        } else if usage.may_read_temp {
            self.remove(|left, _| left == Leftover::TempContent);
        }
    }

    fn inherit(&mut self, origin: Origin) {
        std::mem::take(&mut self.inherited).into_iter().for_each(|left| self.add(left, origin));
    }

    fn add(&mut self, left: Leftover, origin: Origin) {
        if self.all.iter().all(|&(other, _)| other != left) {
            self.all.push((left, origin));
        }
    }

    fn remove(&mut self, is_settled: impl Fn(Leftover, Place) -> bool) {
        self.all.retain(|&(left, origin)| !is_settled(left, origin.place));
    }
}

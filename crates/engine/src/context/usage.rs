//! How one statement uses the state of its stream, as SQLite's authorizer tells it.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_int};

use rusqlite::ffi;
use xxhash_rust::xxh3::xxh3_64;

use super::{Kind, Setting};

/// The TEMP tables that the present request has touched, and the triggers that it has created.
pub(super) type TempNames = BTreeSet<Name>;

/// A hash of a name. Triggers have a namespace of their own.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Table(u64),
    Trigger(u64),
}

/// Empty for a statement from the cache. That loses nothing, since a statement that touches a TEMP
/// object, a savepoint, a lease or a timer is never cached, and a change of setting empties the cache.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The setting that it assigns, whatever the value.
    pub sets: Option<Setting>,
    /// The value, if that setting is `foreign_keys`.
    pub foreign_keys: Option<bool>,
    /// It asks for that setting's value.
    pub reads_foreign_keys: bool,
    /// It is `PRAGMA roost_self_contained`, which SQLite does not know, and so ignores.
    pub says_self_contained: bool,
    /// It is `PRAGMA roost_leave_no_off`.
    pub says_leave_no_off: bool,
    /// It is `PRAGMA roost_forget_offs`.
    pub says_forget_offs: bool,
    /// It is `PRAGMA roost_end_deferral`, which does to deferred foreign keys what a COMMIT would.
    pub ends_deferral: bool,
    /// A hash of the name of the savepoint that it opens, releases or rolls back to.
    pub savepoint: Option<u64>,
    pub reads_a_table: bool,
    pub calls_like: bool,
    pub reads_a_lease: bool,
    pub writes_timers: bool,
    pub drops_or_alters_timers: bool,
    /// It creates a TEMP object, or inserts into one.
    pub adds_to_temp: bool,
    pub creates_trigger: bool,
    pub alters_a_table: bool,
    pub drops_a_table: bool,
    /// It writes to `sqlite_schema`, or to another of SQLite's own tables.
    pub changes_catalogue: bool,
    /// Any view or trigger counts, since SQLite does not say which schema it is in.
    pub may_read_temp: bool,
    /// It goes through a trigger that the present request has created.
    pub has_new_trigger: bool,
}

impl Usage {
    /// `texts` are the authorizer's two arguments, the schema, and the innermost view or trigger.
    pub(super) fn note(&mut self, code: c_int, texts: [&CStr; 4], temp_names: &mut TempNames) {
        let [first, second, schema, within] = texts.map(CStr::to_bytes);
        let hash = |name: &[u8]| xxh3_64(&name.to_ascii_lowercase());
        let name = || Name::Table(hash(first));
        self.has_new_trigger |=
            !within.is_empty() && temp_names.contains(&Name::Trigger(hash(within)));
        let is_temp = schema.eq_ignore_ascii_case(b"temp");
        if is_temp {
            temp_names.insert(name());
        }
        match code {
            // Every change of schema reads the catalogue.
            ffi::SQLITE_READ if self.changes_catalogue && first.starts_with(b"sqlite_") => {}
            ffi::SQLITE_READ => {
                self.reads_a_table = true;
                // For a table that is only counted, SQLite gives no schema unless the query did.
                self.may_read_temp |= is_temp || schema.is_empty() && temp_names.contains(&name());
            }
            ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE => {
                self.changes_catalogue |= first.starts_with(b"sqlite_");
            }
            // ALTER TABLE has a LIKE of its own.
            ffi::SQLITE_FUNCTION => {
                self.calls_like |= second == b"like" && !self.alters_a_table;
                self.reads_a_lease |= second == b"roost_lease";
            }
            ffi::SQLITE_PRAGMA => {
                self.reads_foreign_keys |=
                    first.eq_ignore_ascii_case(b"foreign_keys") && second.is_empty();
                self.says_self_contained |= first.eq_ignore_ascii_case(b"roost_self_contained");
                self.says_leave_no_off |= first.eq_ignore_ascii_case(b"roost_leave_no_off");
                self.says_forget_offs |= first.eq_ignore_ascii_case(b"roost_forget_offs");
                self.ends_deferral |= first.eq_ignore_ascii_case(b"roost_end_deferral");
            }
            ffi::SQLITE_SAVEPOINT => self.savepoint = Some(hash(second)),
            ffi::SQLITE_DROP_TABLE => self.drops_a_table = true,
            ffi::SQLITE_ALTER_TABLE => self.alters_a_table = true,
            // `CREATE TRIGGER temp.name` is announced as a permanent one.
            ffi::SQLITE_CREATE_TRIGGER | ffi::SQLITE_CREATE_TEMP_TRIGGER => {
                self.creates_trigger = true;
                temp_names.insert(Name::Trigger(hash(first)));
            }
            _ => {}
        }
    }

    pub fn touches_temp(self) -> bool {
        self.adds_to_temp || self.may_read_temp
    }
}

/// A statement that has run.
#[derive(Clone, Copy, Debug)]
pub struct Ran {
    pub kind: Kind,
    /// To the database or to TEMP, even if no row matched.
    pub writes: bool,
    /// It returns rows, or could have.
    pub has_columns: bool,
    /// It is part of a `sequence`, whose client gets no rows.
    pub is_in_script: bool,
    pub usage: Usage,
}

//! What SQLite keeps in a connection, and a stream takes from one connection to the next.

use roost_format::TxId;
use serde::{Deserialize, Serialize};

use super::schema::read_header;
use super::statement::with_own;
use super::{Kind, Ran, run_own};
use crate::pages::ChangeCounter;
use crate::vfs::{Connection, SqliteError};

/// Multiplying by it takes numbers that are close far apart.
const FIBONACCI_HASH: u32 = 0x9e37_79b9;

struct Flag {
    pragma: &'static str,
    query: &'static str,
    default: bool,
    /// Whether it can change the result of a statement. `None` if it changes that of none.
    applies_to: Option<fn(Ran) -> bool>,
}

macro_rules! flag {
    ($pragma:literal, $default:literal, $applies_to:expr) => {
        Flag {
            pragma: $pragma,
            query: concat!("PRAGMA ", $pragma),
            default: $default,
            applies_to: $applies_to,
        }
    };
}

/// The pragmas that a stream may set. Batons refer to them by position, so only append.
const FLAGS: [Flag; 10] = [
    flag!("defer_foreign_keys", false, Some(|ran| ran.writes)),
    // On, as in libSQL's server. Migration tools send OFF on a stream of its own, so that is
    // accepted, and `stream::foreign_keys` prevents the harm.
    flag!("foreign_keys", true, None),
    flag!("recursive_triggers", false, Some(changes_rows)),
    flag!("query_only", false, Some(|ran| ran.writes || ran.usage.reads_a_table)),
    flag!("legacy_alter_table", false, Some(|ran| ran.usage.alters_a_table)),
    flag!("automatic_index", true, None),
    flag!("trusted_schema", true, None),
    Flag {
        query: "SELECT 'a' NOT LIKE 'A'",
        ..flag!("case_sensitive_like", false, Some(|ran| ran.usage.calls_like))
    },
    flag!(
        "ignore_check_constraints",
        false,
        Some(|ran| changes_rows(ran) || ran.usage.alters_a_table)
    ),
    flag!("reverse_unordered_selects", false, Some(|ran| ran.usage.reads_a_table)),
];

fn changes_rows(ran: Ran) -> bool {
    ran.writes && matches!(ran.kind, Kind::Delete | Kind::Change)
}

/// One of [`FLAGS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Setting(usize);

impl Setting {
    pub(super) fn named(pragma: &str) -> Option<Self> {
        FLAGS.iter().position(|flag| flag.pragma == pragma).map(Self)
    }

    pub fn changes_results(self) -> bool {
        FLAGS[self.0].applies_to.is_some()
    }

    /// Whether it could have changed the statement's result.
    pub fn applies_to(self, ran: Ran) -> bool {
        FLAGS[self.0].applies_to.is_some_and(|applies_to| applies_to(ran))
    }

    /// Whether it differs from a new stream's.
    pub fn is_changed(self, connection: &Connection) -> Result<bool, SqliteError> {
        let Flag { query, default, .. } = FLAGS[self.0];
        Ok((run_own(connection, query)? == Some(1)) != default)
    }
}

/// Of a flag's value. In a transaction SQLite ignores `foreign_keys`, and so cannot be asked what it was set to.
///
/// As in SQLite, a number counts as far as its digits go, and only if it fits a C `int`.
pub fn is_on(value: &str) -> bool {
    let value = value.to_ascii_lowercase();
    let (number, radix) = value.strip_prefix("0x").map_or((&*value, 10), |hex| (hex, 16));
    let digits = number.split(|c: char| !c.is_digit(radix)).next().unwrap_or_default();
    ["on", "yes", "true"].contains(&&*value)
        || i32::from_str_radix(digits, radix).is_ok_and(|number| number != 0)
}

/// A bit for each of [`FLAGS`] that is not at its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flags(u32);

impl Flags {
    fn is_changed(self, index: usize) -> bool {
        self.0 & (1 << index) != 0
    }

    /// Those that are not at their default, but for `defer_foreign_keys`, which ends with its transaction.
    pub fn lasting(self) -> impl Iterator<Item = Setting> {
        (1..FLAGS.len()).filter(move |&index| self.is_changed(index)).map(Setting)
    }

    /// SQLite itself turns this one off at the end of a transaction.
    fn defers_foreign_keys(self) -> bool {
        self.is_changed(0)
    }

    fn read(connection: &Connection) -> Result<Self, SqliteError> {
        (0..FLAGS.len()).try_fold(Self(0), |flags, index| {
            Ok(Self(flags.0 | u32::from(Setting(index).is_changed(connection)?) << index))
        })
    }
}

/// A stream's latest `PRAGMA foreign_keys`. An `OFF` counts even if SQLite ignored it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeysPragma {
    Unsaid = 0,
    On = 1,
    Off = 2,
    /// It made its caller [expect them off](crate::Request::expect_foreign_keys_off), and no later
    /// request of the stream has committed a change.
    UnusedOff = 3,
}

/// A baton has its [`KeysPragma`] in the top two bits of its flags, which older releases ignore.
const KEYS_PRAGMA_SHIFT: u32 = u32::BITS - 2;

/// What a stream's client may not have learnt. A baton has these in the bits below its [`KeysPragma`].
#[derive(Clone, Copy, Debug)]
pub enum Untold {
    /// A failure has rolled its transaction back.
    Rollback = 1 << (KEYS_PRAGMA_SHIFT - 1),
    /// Its latest request was a script that failed.
    Error = 1 << (KEYS_PRAGMA_SHIFT - 2),
}

/// SQL's `changes()` and `total_changes()`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCounts {
    pub latest: i64,
    pub total: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    flags: Flags,
    last_insert_rowid: i64,
    counts: ChangeCounts,
    own_changes: ChangeCounter,
}

/// `PRAGMA data_version`, which moves when any other stream commits a change, and at no other time.
/// SQLite's own would be about the connection, and all the streams that it has served.
pub(super) fn data_version(connection: &Connection) -> Result<u32, SqliteError> {
    // While it is at its row, the header can be read.
    with_own(connection, "PRAGMA schema_version", |mut statement| {
        statement.step()?;
        let header = read_header(&mut connection.context().view)?;
        let others = ChangeCounter::of(&header) - own_changes(connection);
        // An import or a fork brings its own counter along, and a deletion starts it again.
        let TxId(replaced) = connection.context().view.shared().replaced;
        let version = others.0.wrapping_add((replaced as u32).wrapping_mul(FIBONACCI_HASH));
        // SQLite's own fits a C `int`.
        Ok(version & i32::MAX as u32)
    })
}

/// How far the stream's commits have moved the header's counter, through all its connections.
fn own_changes(connection: &Connection) -> ChangeCounter {
    let context = connection.context();
    let mut changes = context.earlier_changes;
    changes += context.view.own_changes();
    changes
}

impl Settings {
    pub fn read(connection: &Connection) -> Result<Self, SqliteError> {
        let touched = std::mem::take(&mut connection.context().sandbox.flags_touched);
        let mut flags = connection.context().flags;
        if touched || flags.defers_foreign_keys() {
            flags = Flags::read(connection)?;
            connection.context().flags = flags;
            connection.context().sandbox.taint();
        }
        let counts = connection.change_counts();
        let last_insert_rowid = connection.last_insert_rowid();
        Ok(Self { flags, last_insert_rowid, counts, own_changes: own_changes(connection) })
    }

    pub(super) fn flags(&self) -> Flags {
        Flags(self.flags.0 & (Untold::Error as u32 - 1))
    }

    pub fn has(&self, untold: Untold) -> bool {
        self.flags.0 & untold as u32 != 0
    }

    pub fn with(self, untold: Untold, has_it: bool) -> Self {
        let bit = if has_it { untold as u32 } else { 0 };
        Self { flags: Flags(self.flags.0 & !(untold as u32) | bit), ..self }
    }

    pub fn keys_pragma(&self) -> KeysPragma {
        use KeysPragma::{Off, On, Unsaid, UnusedOff};
        [Unsaid, On, Off, UnusedOff][(self.flags.0 >> KEYS_PRAGMA_SHIFT) as usize]
    }

    pub fn with_keys_pragma(self, pragma: KeysPragma) -> Self {
        Self { flags: Flags(self.flags().0 | (pragma as u32) << KEYS_PRAGMA_SHIFT), ..self }
    }

    /// The connection is new, or has these flags already. Turning a flag back would not undo all
    /// that it did: after `case_sensitive_like`, for one, no index may use LIKE.
    pub(super) fn apply(&self, connection: &Connection) -> Result<(), SqliteError> {
        let present = std::mem::replace(&mut connection.context().flags, self.flags());
        for (index, flag) in FLAGS.iter().enumerate() {
            if self.flags.is_changed(index) != present.is_changed(index) {
                let on = flag.default != self.flags.is_changed(index);
                run_own(connection, &format!("PRAGMA {} = {on}", flag.pragma))?;
            }
        }
        connection.set_last_insert_rowid(self.last_insert_rowid);
        connection.set_change_counts(self.counts);
        connection.context().earlier_changes = self.own_changes;
        Ok(())
    }
}

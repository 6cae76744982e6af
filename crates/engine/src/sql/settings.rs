//! What SQLite keeps in a connection, and a stream takes from one connection to the next.

use roost_format::TxId;
use serde::{Deserialize, Serialize};

use super::run_own;
use super::schema::read_header;
use super::statement::with_own;
use crate::pages::ChangeCounter;
use crate::vfs::{Connection, SqliteError};

/// Multiplying by it takes numbers that are close far apart.
const FIBONACCI_HASH: u32 = 0x9e37_79b9;

struct Flag {
    pragma: &'static str,
    query: &'static str,
    default: bool,
}

/// The pragmas that a stream may set. Batons refer to them by position, so only append.
const FLAGS: [Flag; 10] = [
    Flag { pragma: "defer_foreign_keys", query: "PRAGMA defer_foreign_keys", default: false },
    // On, as in libSQL's server.
    Flag { pragma: "foreign_keys", query: "PRAGMA foreign_keys", default: true },
    Flag { pragma: "recursive_triggers", query: "PRAGMA recursive_triggers", default: false },
    Flag { pragma: "query_only", query: "PRAGMA query_only", default: false },
    Flag { pragma: "legacy_alter_table", query: "PRAGMA legacy_alter_table", default: false },
    Flag { pragma: "automatic_index", query: "PRAGMA automatic_index", default: true },
    Flag { pragma: "trusted_schema", query: "PRAGMA trusted_schema", default: true },
    Flag { pragma: "case_sensitive_like", query: "SELECT 'a' NOT LIKE 'A'", default: false },
    Flag {
        pragma: "ignore_check_constraints",
        query: "PRAGMA ignore_check_constraints",
        default: false,
    },
    Flag {
        pragma: "reverse_unordered_selects",
        query: "PRAGMA reverse_unordered_selects",
        default: false,
    },
];

pub fn is_flag(pragma: &str) -> bool {
    FLAGS.iter().any(|flag| flag.pragma == pragma)
}

/// Of a flag's value. In a transaction SQLite ignores `foreign_keys`, and so cannot be asked what it was set to.
pub fn is_on(value: &str) -> bool {
    ["on", "yes", "true"].iter().any(|word| value.eq_ignore_ascii_case(word))
        || value.parse::<u8>().is_ok_and(|number| number != 0)
}

/// A bit for each of [`FLAGS`] that is not at its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flags(u32);

impl Flags {
    fn is_changed(self, index: usize) -> bool {
        self.0 & (1 << index) != 0
    }

    /// SQLite itself turns this one off at the end of a transaction.
    fn defers_foreign_keys(self) -> bool {
        self.is_changed(0)
    }

    fn read(connection: &Connection) -> Result<Self, SqliteError> {
        FLAGS.iter().enumerate().try_fold(Self(0), |flags, (index, flag)| {
            let on = run_own(connection, flag.query)? == Some(1);
            Ok(Self(flags.0 | u32::from(on != flag.default) << index))
        })
    }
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
        self.flags
    }

    /// The connection is new, or has these flags already. Turning a flag back would not undo all
    /// that it did: after `case_sensitive_like`, for one, no index may use LIKE.
    pub(super) fn apply(&self, connection: &Connection) -> Result<(), SqliteError> {
        let present = std::mem::replace(&mut connection.context().flags, self.flags);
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

//! What SQLite keeps in a connection, and a stream takes from one connection to the next.

use roost_format::TxId;
use serde::{Deserialize, Serialize};

use super::run_own;
use super::schema::read_header;
use super::statement::with_own;
use crate::context::flags::{ChangeCounts, FLAGS, Flag, Flags, Setting};
use crate::pages::ChangeCounter;
use crate::vfs::{Connection, SqliteError};

/// Multiplying by it takes numbers that are close far apart.
const FIBONACCI_HASH: u32 = 0x9e37_79b9;

impl Setting {
    /// Whether it differs from a new stream's.
    pub fn is_changed(self, connection: &Connection) -> Result<bool, SqliteError> {
        let Flag { query, default, .. } = FLAGS[self.0];
        Ok((run_own(connection, query)? == Some(1)) != default)
    }
}

impl Flags {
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

/// How far a stream has come in what migration tools do: they read `PRAGMA foreign_keys`, send `OFF`, and put
/// back what they read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeysDefault {
    Unread = 0,
    /// It has read that foreign keys are on, and they were so only by default.
    Read = 1,
    /// It has sent `OFF` since.
    SetAside = 2,
    /// It has then sent `ON`, outside a transaction.
    PutBack = 3,
}

/// A baton has its [`KeysDefault`] in the two bits below what is [`Untold`].
const KEYS_DEFAULT_SHIFT: u32 = KEYS_PRAGMA_SHIFT - 4;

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

    pub fn flags(&self) -> Flags {
        Flags(self.flags.0 & ((1 << KEYS_DEFAULT_SHIFT) - 1))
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

    pub fn keys_default(&self) -> KeysDefault {
        use KeysDefault::{PutBack, Read, SetAside, Unread};
        [Unread, Read, SetAside, PutBack][(self.flags.0 >> KEYS_DEFAULT_SHIFT) as usize % 4]
    }

    pub fn with_keys(self, pragma: KeysPragma, default: KeysDefault) -> Self {
        let keys = (pragma as u32) << KEYS_PRAGMA_SHIFT | (default as u32) << KEYS_DEFAULT_SHIFT;
        Self { flags: Flags(self.flags().0 | keys), ..self }
    }

    /// The connection is new, or has these flags already. Turning a flag back would not undo all
    /// that it did: after `case_sensitive_like`, for one, no index may use LIKE.
    pub fn apply(&self, connection: &Connection) -> Result<(), SqliteError> {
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

//! When a foreign key's action (CASCADE, SET NULL or SET DEFAULT) may change rows.
//!
//! A stream starts with foreign keys on, but programs are written for stock SQLite, where they start
//! off and where a pragma lasts as long as the client. Two rules keep such programs from losing rows:
//!
//! - `DROP TABLE` ignores the table's children unless its own stream has said `ON`. Migration tools
//!   rebuild a table by dropping it.
//! - After an `OFF` whose stream has written nothing since, the caller presumably meant it for other
//!   streams. Until it says `ON`, a statement of its fails if an action would change a row.

use crate::sql::{KeyActions, KeysPragma, Ran};

#[derive(Clone, Copy, Debug)]
pub struct ForeignKeys {
    pragma: KeysPragma,
    /// See [`Request::expect_foreign_keys_off`](crate::Request::expect_foreign_keys_off).
    caller_expects_off: bool,
    /// The request has set `caller_expects_off`, if only to what it was.
    has_news: bool,
}

impl ForeignKeys {
    pub fn new(pragma: KeysPragma, caller_expects_off: bool) -> Self {
        Self { pragma, caller_expects_off, has_news: false }
    }

    pub fn pragma(self) -> KeysPragma {
        self.pragma
    }

    /// See [`Executed::foreign_keys`](crate::Executed::foreign_keys).
    pub fn news(self) -> Option<bool> {
        self.has_news.then_some(!self.caller_expects_off)
    }

    /// For the stream's next statement. After its own `OFF` this matters only if that was in a
    /// transaction, where SQLite ignores it.
    pub fn actions(self) -> KeyActions {
        match self.pragma {
            KeysPragma::On => KeyActions::All,
            KeysPragma::Unsaid if !self.caller_expects_off => KeyActions::NotForDrop,
            _ => KeyActions::Refused,
        }
    }

    pub fn handle_success(&mut self, ran: Ran) {
        match (ran.usage.foreign_keys, self.pragma) {
            (Some(true), _) => self.set(KeysPragma::On, false),
            (Some(false), KeysPragma::UnusedOff) => self.set(KeysPragma::UnusedOff, true),
            // Another stream's OFF is unused, and a write on this one would not change that.
            (Some(false), _) if self.caller_expects_off => self.set(KeysPragma::Off, true),
            (Some(false), _) => self.set(KeysPragma::UnusedOff, true),
            (None, KeysPragma::UnusedOff) if ran.writes && !ran.usage.adds_to_temp => {
                self.set(KeysPragma::Off, false);
            }
            (None, _) => {}
        }
    }

    fn set(&mut self, pragma: KeysPragma, caller_expects_off: bool) {
        *self = Self { pragma, caller_expects_off, has_news: true };
    }
}

//! When a foreign key's action (CASCADE, SET NULL or SET DEFAULT) may change rows.
//!
//! A stream starts with foreign keys on, but programs are written for stock SQLite, where they start
//! off and where a pragma lasts as long as the client. Two rules keep such programs from losing rows:
//!
//! - `DROP TABLE` ignores the table's children unless its own stream has said `ON` outside a
//!   transaction. Migration tools rebuild a table by dropping it. Many read the pragma, send `OFF`, and
//!   then put back what they read. That `ON` does not count here, since on a file they would have read 0.
//! - An `OFF` outside a transaction is presumably meant for its caller's other streams too. Until the
//!   node takes an `ON` for its sequel, a statement of its fails if an action would change a row. Such an `OFF` is
//!   *unused* until a later request of its stream commits a change, which shows that the client keeps
//!   its streams. A change in the same request shows nothing: a stock client sends any script so.
//!   Nor does any change by libSQL's Rust client, which may close its stream after any later statement.
//!
//! A request with `PRAGMA roost_self_contained` says that it means its pragmas for no other stream, as
//! `roost sql --prefix` does. It neither leaves an unused `OFF` nor ends one. One with
//! `PRAGMA roost_leave_no_off` leaves none, but may end one. `PRAGMA roost_forget_offs` ends all of its caller's.

use crate::context::{KeyActions, Ran};
use crate::request::Request;
use crate::sql::{KeysDefault, KeysPragma, Settings};
use crate::vfs::Connection;

/// What a request has done to its caller's unused `OFF`s. The fields apply in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeysNews {
    /// Names the client's connection, or the one that the stream's unused `OFF` came by. It is drawn at
    /// random if the connection is not known, and is never zero.
    pub client: u32,
    /// It has dropped or altered a table while keys were taken to be off, or has failed behind its `OFF`.
    pub migrates: bool,
    pub forgets_all: bool,
    pub said_on: bool,
    /// The stream came with an unused `OFF`, and has now committed a change, or taken that `OFF` back.
    pub used_off: bool,
    /// The stream leaves with a new one.
    pub left_off: bool,
    /// The stream has closed, and so will never use that one.
    pub abandoned_off: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct ForeignKeys {
    pragma: KeysPragma,
    default: KeysDefault,
    /// See [`Request::expect_foreign_keys_off`](crate::Request::expect_foreign_keys_off).
    caller_expects_off: bool,
    expects_a_migration: bool,
    is_self_contained: bool,
    leaves_no_off: bool,
    news: KeysNews,
}

impl ForeignKeys {
    pub fn new(settings: &Settings, request: &Request) -> Self {
        let caller_expects_off = request.expects_keys_off;
        let pragma = match settings.keys_pragma() {
            // The caller has said ON on another stream.
            KeysPragma::UnusedOff if !caller_expects_off => KeysPragma::Off,
            other => other,
        };
        Self {
            pragma,
            default: settings.keys_default(),
            caller_expects_off,
            expects_a_migration: request.expects_a_migration,
            is_self_contained: false,
            leaves_no_off: false,
            news: KeysNews::default(),
        }
    }

    pub fn pragma(self) -> KeysPragma {
        self.pragma
    }

    pub fn keys_default(self) -> KeysDefault {
        self.default
    }

    pub fn news(self) -> Option<KeysNews> {
        (self.news != KeysNews::default() && !self.is_self_contained).then_some(self.news)
    }

    /// For the stream's next statement. After its own `OFF` this matters only if that was in a
    /// transaction, where SQLite ignores it.
    pub fn actions(self) -> KeyActions {
        match self.pragma {
            KeysPragma::On => KeyActions::All,
            KeysPragma::Unsaid if !self.caller_expects_off => KeyActions::NotForDrop,
            // Its own last word was ON, so another stream's OFF is not meant for it.
            KeysPragma::Unsaid if self.default == KeysDefault::PutBack => KeyActions::NotForDrop,
            _ => KeyActions::Refused,
        }
    }

    pub fn handle_close(&mut self) {
        self.news.abandoned_off = self.news.left_off;
    }

    /// A script that has failed will not reach its `ON`, which its client may then send by itself.
    pub fn handle_failure(&mut self) {
        self.news.migrates |= self.news.left_off;
    }

    /// The client is closing the stream, and will go on with another as if it were the same. An `OFF`
    /// that it had sent by itself was meant for more than the write that happened to share its stream.
    pub fn handle_next_stream(&mut self) {
        self.news.used_off = false;
    }

    /// `uses_off` says whether the statement committed a change, for a client that may keep its streams.
    pub fn handle_success(&mut self, connection: &Connection, ran: Ran, uses_off: bool) {
        self.is_self_contained |= ran.usage.says_self_contained;
        self.leaves_no_off |= ran.usage.says_leave_no_off;
        self.news.migrates |= (ran.usage.alters_a_table || ran.usage.drops_a_table)
            && (self.expects_a_migration || self.news.left_off);
        if ran.usage.says_forget_offs {
            (self.news.forgets_all, self.caller_expects_off) = (true, false);
        }
        self.follow_default(connection, ran);
        match (ran.usage.foreign_keys, self.pragma) {
            (Some(true), _) if connection.is_autocommit() => {
                let only_puts_back = self.default == KeysDefault::PutBack;
                self.pragma = if only_puts_back { KeysPragma::Unsaid } else { KeysPragma::On };
                self.caller_expects_off = false;
                let KeysNews { migrates, forgets_all, .. } = self.news;
                self.news =
                    KeysNews { said_on: true, migrates, forgets_all, ..KeysNews::default() };
            }
            // SQLite ignores it in a transaction, so it takes back only an OFF that was ignored too.
            // Drizzle's migrations say ON after their first rebuild of a table, and go on to the next.
            (Some(true), KeysPragma::Off | KeysPragma::UnusedOff)
                if connection.enforces_foreign_keys() =>
            {
                self.settle_own_off(KeysPragma::Unsaid);
            }
            (Some(false), KeysPragma::UnusedOff) => {}
            (Some(false), _) if self.leaves_no_off => self.pragma = KeysPragma::Off,
            (Some(false), _) if connection.is_autocommit() => {
                (self.pragma, self.news.left_off) = (KeysPragma::UnusedOff, true);
            }
            // SQLite ignores it, so on a local connection the caller's later statements would cascade.
            (Some(false), _) => self.pragma = KeysPragma::Off,
            (None, KeysPragma::UnusedOff) if uses_off && !self.news.left_off => {
                self.settle_own_off(KeysPragma::Off);
            }
            _ => {}
        }
    }

    /// Call it before the statement changes `pragma`.
    fn follow_default(&mut self, connection: &Connection, ran: Ran) {
        use KeysDefault::{PutBack, Read, SetAside, Unread};
        let reads_default = ran.usage.reads_foreign_keys
            && self.pragma != KeysPragma::On
            && connection.enforces_foreign_keys();
        let is_off = matches!(self.pragma, KeysPragma::Off | KeysPragma::UnusedOff);
        self.default = match (ran.usage.foreign_keys, self.default) {
            (None, Unread) if reads_default => Read,
            (Some(false), Read | PutBack) => SetAside,
            (Some(true), SetAside) if connection.is_autocommit() && is_off => PutBack,
            (Some(true), _) if connection.is_autocommit() => Unread,
            (_, unchanged) => unchanged,
        };
    }

    fn settle_own_off(&mut self, next: KeysPragma) {
        self.news.used_off |= std::mem::replace(&mut self.pragma, next) == KeysPragma::UnusedOff;
    }
}

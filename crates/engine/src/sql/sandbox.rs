//! What a client's SQL may not do: reach a file, weaken a transaction, or leave anything on a
//! pooled connection for the next stream to find.

use super::settings;

/// These take an argument, yet only read, or change only the database's own pages.
const HARMLESS_PRAGMAS: &[&str] = &[
    "application_id",
    "foreign_key_check",
    "foreign_key_list",
    "incremental_vacuum",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "optimize",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];

/// Libraries set these by habit. They tune files, locks and caches that are not theirs to tune here.
const HABIT_PRAGMAS: &[&str] = &[
    "analysis_limit",
    "auto_vacuum",
    "busy_timeout",
    "cache_size",
    "cache_spill",
    "checkpoint_fullfsync",
    "fullfsync",
    "journal_size_limit",
    "locking_mode",
    "mmap_size",
    "read_uncommitted",
    "synchronous",
    "temp_store",
    "threads",
    "wal_autocheckpoint",
];

#[derive(Clone, Copy, Debug)]
pub enum Action<'a> {
    /// `file` is `None` if it is computed.
    Attach {
        file: Option<&'a str>,
    },
    Pragma {
        schema: Option<&'a str>,
        name: &'a str,
        value: Option<&'a str>,
    },
    Call {
        function: &'a str,
    },
    UseTemp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Allow,
    /// The statement succeeds and does nothing.
    Ignore,
    Deny,
}

/// What is run in place of a pragma whose own answer would be about the connection.
#[derive(Clone, Copy, Debug)]
pub(super) enum StandIn {
    Query(&'static str),
    DataVersion,
}

#[derive(Default)]
pub struct Sandbox {
    /// The engine's own SQL is running.
    pub(super) trusted: bool,
    /// A VACUUM is running, which attaches a nameless scratch database.
    pub(super) vacuuming: bool,
    /// Why the latest action was denied.
    pub(super) denial: Option<String>,
    /// The next pragma is the client's whole statement, and not one that a virtual table runs.
    pub(super) expects_pragma: bool,
    /// For the statement that was just ignored.
    pub(super) stand_in: Option<StandIn>,
    /// A pragma may have changed the stream's settings.
    pub(super) flags_touched: bool,
    used_temp: bool,
}

impl Sandbox {
    /// If so, the connection belongs to its stream for good.
    pub fn used_temp(&self) -> bool {
        self.used_temp
    }

    pub fn judge(&mut self, action: Action<'_>) -> Verdict {
        match action {
            _ if self.trusted => Verdict::Allow,
            Action::Attach { file: Some("") } if self.vacuuming => Verdict::Allow,
            Action::Attach { .. } => self.deny(
                "ATTACH and VACUUM INTO are not allowed: a database reaches nothing outside itself",
            ),
            Action::Pragma { schema, name, value } => {
                self.judge_pragma(schema, &name.to_ascii_lowercase(), value)
            }
            // Given a bound argument, it reveals or installs a pointer to code.
            Action::Call { function: "fts3_tokenizer" } => {
                self.deny("fts3_tokenizer() is not allowed")
            }
            Action::Call { .. } => Verdict::Allow,
            Action::UseTemp => {
                self.used_temp = true;
                Verdict::Allow
            }
        }
    }

    fn judge_pragma(&mut self, schema: Option<&str>, name: &str, value: Option<&str>) -> Verdict {
        let is_statement = std::mem::take(&mut self.expects_pragma);
        let stand_in = match name {
            // Readers and a writer do not block each other, which is what the asker wants to know.
            "journal_mode" => Some(StandIn::Query("SELECT 'wal' AS journal_mode")),
            "wal_checkpoint" => {
                Some(StandIn::Query("SELECT 0 AS busy, 0 AS log, 0 AS checkpointed"))
            }
            // FTS5 asks so, to learn whether what it keeps in the connection is out of date.
            "data_version" if !is_statement && schema.is_some() => return Verdict::Allow,
            "data_version" => Some(StandIn::DataVersion),
            _ => None,
        };
        match (name, value) {
            _ if stand_in.is_some() && is_statement => {
                self.stand_in = stand_in;
                Verdict::Ignore
            }
            _ if stand_in.is_some() => {
                self.deny(&format!("PRAGMA {name} must be a statement of its own"))
            }
            (_, None) => Verdict::Allow,
            ("application_id" | "user_version", _) if schema == Some("temp") => {
                self.judge(Action::UseTemp)
            }
            _ if HARMLESS_PRAGMAS.contains(&name) => Verdict::Allow,
            _ if HABIT_PRAGMAS.contains(&name) => Verdict::Ignore,
            _ if settings::is_flag(name) => {
                self.flags_touched = true;
                Verdict::Allow
            }
            ("page_size", Some("4096")) => Verdict::Ignore,
            ("encoding", Some("UTF-8" | "utf-8" | "UTF8" | "utf8")) => Verdict::Ignore,
            _ => self.deny(&format!("PRAGMA {name} cannot be set here")),
        }
    }

    fn deny(&mut self, reason: &str) -> Verdict {
        self.denial = Some(reason.to_owned());
        Verdict::Deny
    }
}

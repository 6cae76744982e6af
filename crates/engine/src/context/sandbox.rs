//! What a client's SQL may not do, and what it has done, both as SQLite's authorizer tells them.
//!
//! SQL may not reach a file or weaken a transaction. Nor may it leave anything on a connection for
//! another stream to find, and there we do not try to know what each statement leaves. A connection
//! is used again only if it has seen nothing but queries, changes to rows, and transactions. After
//! anything else, even if it failed or was only described, it is [tainted](Sandbox::is_tainted).
//!
//! SQLite does not ask about everything, so the process's safety does not rest on this. Our
//! [build of it](roost_sqlite) has no file, pointer, extension or shared setting for SQL to reach.
use std::ffi::{CStr, c_int};

use roost_breaks::broken;
use rusqlite::ffi::{
    SQLITE_ALTER_TABLE, SQLITE_DELETE, SQLITE_DROP_TABLE, SQLITE_INSERT, SQLITE_UPDATE,
};

use super::timer_writes::is_timers;
use super::usage::TempNames;
use super::{Kind, Setting, Usage, flags};
use crate::fiber::Reach;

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

pub const HIDDEN_OPTIMIZE: &str = "a query that optimizes must itself name optimize() or pragma_optimize, or be sent after the request that began its transaction";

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
    Other(Kind, Leaves),
}

/// What an action may leave on its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaves {
    Nothing,
    Anything,
    TempObject,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Allow,
    /// The statement succeeds and does nothing.
    Ignore,
    Deny,
}

/// Which statements may fire the actions of foreign keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeyActions {
    All,
    /// DROP TABLE ignores the table's children, as it would with foreign keys off.
    #[default]
    NotForDrop,
    /// The same, and any other statement fails if an action changes a row, or a legacy rename a reference.
    Refused,
}

/// What is run in place of a pragma whose own answer would be about the connection.
#[derive(Clone, Copy, Debug)]
pub enum StandIn {
    Query(&'static str),
    DataVersion,
}

/// What the authorizer was asked while one statement of a client's was compiled.
#[derive(Clone, Copy, Debug, Default)]
pub struct Asked {
    pub kind: Kind,
    /// Some pragmas do their work while they are compiled.
    pub pragma: bool,
    /// It is such a one, and was compiled as if it did nothing.
    pub sets_flag: bool,
    pub stand_in: Option<StandIn>,
    pub usage: Usage,
    /// It was stopped as it ran, for [`KeyActions::Refused`].
    pub key_action_refused: bool,
    /// It may commit new statistics, or a merged search index, although SQLite calls it a read.
    pub optimizes: bool,
    /// Its own text shows that, so it counts as a write whatever the schema is.
    names_optimizer: bool,
    /// SQLite calls it a write. This is known even of one from the cache.
    writes: bool,
    /// It goes through a view or a trigger.
    is_indirect: bool,
    reads_a_table: bool,
}

impl Asked {
    pub fn reach(self) -> Reach {
        match self {
            Self { is_indirect: true, .. } => Reach::ViewOrTrigger,
            Self { kind: Kind::Other, reads_a_table: false, .. } => Reach::Nothing,
            _ => Reach::Tables,
        }
    }
}

#[derive(Default)]
pub struct Sandbox {
    /// The engine's own SQL is running.
    pub trusted: bool,
    /// Otherwise a statement is running, and what is compiled is SQLite's or a virtual table's own
    /// SQL, or that same statement again.
    pub compiling: bool,
    pub asked: Asked,
    /// Set before each statement.
    pub key_actions: KeyActions,
    /// Only BEGIN, COMMIT and ROLLBACK may be compiled, so that nothing else takes effect by being compiled.
    pub only_controls: bool,
    /// The request has a connection that its stream kept, which no other copy of it can get.
    pub is_only_copy: bool,
    /// Why the latest action was denied.
    pub denial: Option<String>,
    /// A pragma may have changed the stream's settings.
    pub flags_touched: bool,
    /// A statement that can add to the schema has been compiled since the stream last began a request
    /// outside a transaction. Such a statement is never cached.
    pub may_have_added_to_schema: bool,
    /// Or to the planner's statistics, which SQLite reads whenever it parses the schema.
    pub may_have_added_statistics: bool,
    pub may_have_changed_statistics: bool,
    used_temp: bool,
    pub temp_names: TempNames,
    /// The open transaction has made or renamed a TEMP table or view.
    pub transaction_named_temp: bool,
    /// The stream had settings or TEMP objects before its open transaction began.
    pub began_with_state: bool,
    pub violations: super::Violations,
    pub timer_writes: super::TimerWrites,
    pub made_temp_search_table: bool,
    tainted: bool,
}

impl Sandbox {
    /// If so, the connection belongs to its stream.
    pub fn used_temp(&self) -> bool {
        self.used_temp
    }

    /// Its stream needs it no more, and no other may have it.
    pub fn handle_temp_emptied(&mut self) {
        self.made_temp_search_table = false;
        (self.used_temp, self.tainted) = (false, true);
    }

    /// If so, the connection ends when its stream lets go of it.
    pub fn is_tainted(&self) -> bool {
        self.tainted && !broken!(TaintIsIgnored) || self.used_temp
    }

    pub fn taint(&mut self) {
        self.tainted = true;
    }

    /// So that no later stream runs the statement from the cache, unseen.
    pub fn note_statistics(&mut self, only_deletes: bool) {
        self.may_have_added_statistics |= !only_deletes;
        self.may_have_changed_statistics = true;
        self.taint();
    }

    /// For a statement that starts in autocommit, and so may begin a transaction. `flags` are the
    /// stream's as its request began.
    pub fn handle_autocommit(&mut self, kind: Kind, flags: super::Flags) {
        self.violations = super::Violations::before(kind);
        self.timer_writes.handle_autocommit();
        self.began_with_state =
            self.used_temp || self.flags_touched || flags != super::Flags::default();
    }

    pub fn forget_asked(&mut self) {
        self.asked = Asked::default();
    }

    pub fn note_named_optimizer(&mut self) {
        (self.asked.optimizes, self.asked.names_optimizer) = (true, true);
    }

    /// If not, this may be a late copy of a query that was a read, and bound no key, under another schema.
    pub fn query_may_optimize(&self) -> bool {
        self.asked.names_optimizer || self.is_only_copy
    }

    /// A search table reads its content only as it runs, when its query already counts as a read.
    pub fn judge_optimize(&mut self) -> Verdict {
        if !self.compiling && !self.trusted {
            if !self.asked.optimizes && !self.asked.writes && !self.query_may_optimize() {
                return self.deny(HIDDEN_OPTIMIZE);
            }
            // The table may keep what it has compiled.
            self.taint();
        }
        self.asked.optimizes = true;
        Verdict::Allow
    }

    pub fn note_write(&mut self) {
        self.asked.writes = true;
    }

    /// For a DROP TABLE that would first delete the table's rows, and so reach their children.
    pub fn judge_parent_drop(&mut self) -> Verdict {
        if self.key_actions == KeyActions::All {
            return Verdict::Allow;
        }
        self.violations.handle_ignored_children();
        Verdict::Ignore
    }

    /// For a foreign key's action that has just changed a row, or a rename that only reaches the
    /// table's children because foreign keys are on.
    pub fn judge_key_action(&mut self) -> Verdict {
        self.asked.key_action_refused = self.key_actions == KeyActions::Refused;
        if self.asked.key_action_refused { Verdict::Deny } else { Verdict::Allow }
    }

    /// Of the statement that was compiled last, as far as SQLite got with it.
    pub fn latest_kind(&self) -> Kind {
        self.asked.kind
    }

    /// The same.
    pub fn latest_usage(&self) -> Usage {
        self.asked.usage
    }

    /// Updates [`Self::latest_usage`], unless the engine's own SQL is running.
    pub fn note_usage(&mut self, code: c_int, texts: [Option<&CStr>; 4]) {
        if !self.trusted {
            let usage = &mut self.asked.usage;
            usage.note(code, texts.map(Option::unwrap_or_default), &mut self.temp_names);
            let [.., view_or_trigger] = texts;
            usage.may_read_temp |= view_or_trigger.is_some() && self.used_temp;
            let [first, second, schema, _] = texts.map(Option::unwrap_or_default);
            usage.drops_or_alters_timers |= match code {
                SQLITE_DROP_TABLE => is_timers(schema, first),
                SQLITE_ALTER_TABLE => is_timers(first, second),
                _ => false,
            };
            if matches!(code, SQLITE_INSERT | SQLITE_UPDATE | SQLITE_DELETE)
                && is_timers(schema, first)
                && !(view_or_trigger.is_some() && broken!(ATriggersTimerIsUnseen))
            {
                usage.writes_timers = true;
                self.timer_writes.handle_compiled(!self.compiling);
            }
        }
    }

    /// Whether the statement that was compiled last is a pragma, or has run one.
    pub fn latest_has_pragma(&self) -> bool {
        self.asked.pragma
    }

    /// Of the statement that was compiled last.
    pub fn latest_optimizes(&self) -> bool {
        self.asked.optimizes
    }

    /// A crash may then be another's doing, unless this stream has TEMP objects of its own to blame.
    pub fn handle_indirect(&mut self) {
        if !self.used_temp {
            self.asked.is_indirect = true;
            crate::fiber::note_reach(Reach::ViewOrTrigger);
        }
    }

    pub fn handle_read(&mut self) {
        self.asked.reads_a_table = true;
    }

    pub fn judge(&mut self, action: Action<'_>) -> Verdict {
        if self.trusted {
            return Verdict::Allow;
        }
        let kind = match action {
            Action::Pragma { .. } => Kind::Pragma,
            Action::Attach { .. } => Kind::Other,
            Action::Other(kind, _) => kind,
        };
        self.asked.kind = self.asked.kind.max(kind);
        if self.only_controls && !kind.controls_transaction() {
            // FTS4 asks for the page size as it is connected, and remembers a wrong one if it is refused.
            self.tainted |= kind == Kind::Pragma;
            return Verdict::Deny;
        }
        match action {
            // VACUUM attaches a nameless scratch database when it runs.
            Action::Attach { file: Some("") } if !self.compiling => self.allow_and_taint(),
            Action::Attach { .. } => self.deny(
                "ATTACH and VACUUM INTO are not allowed: a database reaches nothing outside itself",
            ),
            Action::Pragma { schema, name, value } => {
                self.asked.pragma = true;
                self.judge_pragma(schema, &name.to_ascii_lowercase(), value)
            }
            Action::Other(_, Leaves::Nothing) => Verdict::Allow,
            Action::Other(_, Leaves::Anything) => self.allow_and_taint(),
            Action::Other(_, Leaves::TempObject) => {
                self.used_temp = true;
                self.asked.usage.adds_to_temp = true;
                Verdict::Allow
            }
        }
    }

    fn judge_pragma(&mut self, schema: Option<&str>, name: &str, value: Option<&str>) -> Verdict {
        let stand_in = match name {
            // Readers and a writer do not block each other, which is what the asker wants to know.
            "journal_mode" => Some(StandIn::Query("SELECT 'wal' AS journal_mode")),
            "wal_checkpoint" => {
                Some(StandIn::Query("SELECT 0 AS busy, 0 AS log, 0 AS checkpointed"))
            }
            "data_version" => Some(StandIn::DataVersion),
            _ => None,
        };
        self.asked.stand_in = stand_in;
        match (name, value) {
            // FTS5 asks so, to learn whether what it keeps in the connection is out of date.
            ("data_version", None) if schema.is_some() => Verdict::Allow,
            _ if stand_in.is_some() && self.compiling => Verdict::Ignore,
            _ if stand_in.is_some() => {
                self.deny(&format!("PRAGMA {name} must be a statement of its own"))
            }
            ("roost_pass_malformed_keys" | "roost_skip_malformed_keys", None) => {
                self.allow_and_taint()
            }
            // With no value it sets nothing, and virtual tables ask for several.
            (_, None) => Verdict::Allow,
            ("application_id" | "user_version", _) if schema == Some("temp") => {
                self.judge(Action::Other(Kind::Pragma, Leaves::TempObject))
            }
            _ if HARMLESS_PRAGMAS.contains(&name) => self.allow_and_taint(),
            _ if HABIT_PRAGMAS.contains(&name) => Verdict::Ignore,
            _ if let Some(setting) = Setting::named(name) => {
                self.asked.usage.sets = Some(setting);
                if name == "foreign_keys" {
                    self.asked.usage.foreign_keys = value.map(flags::is_on);
                }
                if self.compiling {
                    self.asked.sets_flag = true;
                    return Verdict::Ignore;
                }
                self.flags_touched = true;
                self.allow_and_taint()
            }
            ("page_size", Some("4096")) => Verdict::Ignore,
            ("encoding", Some("UTF-8" | "utf-8" | "UTF8" | "utf8")) => Verdict::Ignore,
            _ => self.deny(&format!("PRAGMA {name} cannot be set here")),
        }
    }

    fn allow_and_taint(&mut self) -> Verdict {
        self.taint();
        Verdict::Allow
    }

    fn deny(&mut self, reason: &str) -> Verdict {
        self.denial = Some(reason.to_owned());
        Verdict::Deny
    }
}

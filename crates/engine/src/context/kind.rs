//! What kind of statement SQLite has compiled, by what it asked its authorizer meanwhile.

/// A statement asks for several things, and a virtual table that is connected for it asks for more.
/// The greatest kind among them is the statement's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Nothing was asked. That is so for VACUUM, and for a write to a table that does not exist.
    #[default]
    Unknown,
    Pragma,
    /// A query, or anything under EXPLAIN.
    Other,
    Savepoint(SavepointOp),
    Delete,
    /// INSERT or UPDATE.
    Change,
    /// CREATE, DROP, ALTER, ANALYZE, REINDEX, and whatever a later SQLite may add.
    Schema,
    Begin {
        read_only: bool,
    },
    Commit,
    /// Of the whole transaction, not to a savepoint.
    Rollback,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SavepointOp {
    RollBack,
    Release,
    Open,
}

impl Kind {
    /// RELEASE or ROLLBACK TO.
    pub fn ends_savepoint(self) -> bool {
        matches!(self, Self::Savepoint(SavepointOp::Release | SavepointOp::RollBack))
    }

    pub fn ends_transaction(self) -> bool {
        matches!(self, Self::Commit | Self::Rollback)
    }

    /// In autocommit.
    pub fn begins_transaction(self) -> bool {
        matches!(self, Self::Begin { .. } | Self::Savepoint(SavepointOp::Open))
    }

    pub fn controls_transaction(self) -> bool {
        matches!(self, Self::Begin { .. }) || self.ends_transaction()
    }

    /// For a statement that failed to compile, and so cannot be asked.
    pub fn may_write(self) -> bool {
        matches!(self, Self::Unknown | Self::Delete | Self::Change | Self::Schema)
    }
}

/// Whether a statement that SQLite has compiled as a BEGIN is libSQL's `BEGIN TRANSACTION READONLY`.
///
/// SQLite takes the last word for a name and forgets it, so this alone is read from the text. It only
/// lets a client restrict its own transaction: what a token may do is decided in the VFS.
pub fn begins_read_only(mut begin: &str) -> bool {
    let mut last_word = "";
    while let Some(start) = begin.find(|c: char| c.is_alphanumeric() || "-/".contains(c)) {
        begin = &begin[start..];
        let after = |end| begin.get(2..).and_then(|text| Some(text.split_once(end)?.1));
        begin = match begin.as_bytes() {
            [b'-', ..] => after("\n").unwrap_or(""),
            [b'/', ..] => after("*/").unwrap_or(""),
            _ => {
                let rest = begin.trim_start_matches(|c: char| c.is_alphanumeric() || c == '_');
                last_word = &begin[..begin.len() - rest.len()];
                rest
            }
        };
    }
    last_word.eq_ignore_ascii_case("READONLY")
}

/// What follows a leading `BEGIN READONLY`. That is how libSQL's Rust client says the same, and SQLite cannot parse it.
pub fn after_begin_readonly(sql: &str) -> Option<&str> {
    let (begin, rest) = sql.trim_ascii_start().split_at_checked("BEGIN".len())?;
    let rest = rest.strip_prefix(|c: char| c.is_ascii_whitespace())?;
    let (readonly, rest) = rest.trim_ascii_start().split_at_checked("READONLY".len())?;
    let rest = rest.trim_ascii_start();
    let is_whole = rest.is_empty() || rest.starts_with([';', '\0']);
    (begin.eq_ignore_ascii_case("BEGIN") && readonly.eq_ignore_ascii_case("READONLY") && is_whole)
        .then_some(rest)
}

/// Whether a text that has failed was meant to leave a transaction open. SQLite cannot say, since
/// it may have given up before the BEGIN, so this goes by each statement's first word.
pub fn would_begin(mut sql: &str) -> bool {
    let is_in_word = |c: char| c.is_ascii_alphanumeric() || c == '_';
    let (mut is_first_word, mut is_open) = (true, false);
    while let Some(first) = sql.chars().next() {
        let rest = &sql[first.len_utf8()..];
        let after =
            |text: &str, end: &str| text.find(end).map_or(0, |at| text.len() - at - end.len());
        let bytes_left = match first {
            '-' if rest.starts_with('-') => after(rest, "\n"),
            '/' if rest.starts_with('*') => after(&rest[1..], "*/"),
            '\'' | '"' | '`' => after(rest, &sql[..1]),
            '[' => after(rest, "]"),
            _ if is_in_word(first) => {
                let rest = sql.trim_start_matches(is_in_word);
                let is = |word: &str| sql[..sql.len() - rest.len()].eq_ignore_ascii_case(word);
                if std::mem::take(&mut is_first_word) {
                    is_open = is("BEGIN") || is("SAVEPOINT") || is_open && !is("COMMIT");
                }
                rest.len()
            }
            _ => {
                is_first_word |= first == ';';
                rest.len()
            }
        };
        sql = &sql[sql.len() - bytes_left..];
    }
    is_open
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_would_begin_if_no_commit_follows_its_last_begin() {
        for (sql, begins) in [
            ("\u{feff}/* ; */ -- '\n begin", true),
            ("COMMIT; SELECT '--', \"'\", [`]; SAVEPOINT \u{20ac}; SELECT 1", true),
            ("BEGIN; SELECT 1; COMMIT", false),
            ("SELECT '; BEGIN' /*/; BEGIN */ -- ; BEGIN", false),
            ("CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END", false),
            ("beginning '", false),
        ] {
            assert_eq!(would_begin(sql), begins, "{sql}");
        }
    }

    #[test]
    fn only_a_transaction_named_readonly_is_read_only() {
        for (begin, read_only) in [
            ("begin deferred transaction readonly", true),
            ("; \x0bBEGIN/**/TRANSACTION -- a\n READONLY /* b */;", true),
            ("BEGIN -- READONLY", false),
            ("BEGIN /*/ READONLY", false),
            ("BEGIN TRANSACTION not_readonly", false),
            ("BEGIN TRANSACTION \"-\u{20ac}\"", false),
        ] {
            assert_eq!(begins_read_only(begin), read_only, "{begin}");
        }
    }
}

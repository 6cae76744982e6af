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
    /// SAVEPOINT, RELEASE or ROLLBACK TO.
    Savepoint {
        opens: bool,
    },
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

impl Kind {
    pub fn ends_transaction(self) -> bool {
        matches!(self, Self::Commit | Self::Rollback)
    }

    /// In autocommit.
    pub fn begins_transaction(self) -> bool {
        matches!(self, Self::Begin { .. } | Self::Savepoint { opens: true })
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

#[cfg(test)]
mod tests {
    use super::*;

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

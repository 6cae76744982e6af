//! What a statement's first words say about it. SQLite does not tell, and a statement that fails
//! to compile must be classed too.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Begin {
        /// libSQL's `BEGIN TRANSACTION READONLY`, which SQLite takes for a transaction's name.
        read_only: bool,
    },
    Commit,
    /// Of the whole transaction, not to a savepoint.
    Rollback,
    /// INSERT, UPDATE, DELETE or REPLACE.
    Change,
    /// A query or a change; only compiling it tells which.
    With,
    Schema,
    Vacuum,
    /// It may take effect while it is compiled, even under EXPLAIN.
    Pragma,
    Explain,
    Other,
}

impl Kind {
    pub fn of(sql: &str) -> Self {
        let (word, rest) = first_word(sql);
        let is = |keywords: &[&str]| keywords.iter().any(|key| key.eq_ignore_ascii_case(word));
        match () {
            () if is(&["INSERT", "UPDATE", "DELETE", "REPLACE"]) => Self::Change,
            () if is(&["BEGIN"]) => Self::Begin { read_only: has_word(rest, "READONLY") },
            () if is(&["COMMIT", "END"]) => Self::Commit,
            () if is(&["ROLLBACK"]) && !has_word(rest, "TO") => Self::Rollback,
            () if is(&["WITH"]) => Self::With,
            () if is(&["CREATE", "DROP", "ALTER"]) => Self::Schema,
            () if is(&["VACUUM"]) => Self::Vacuum,
            () if is(&["PRAGMA"]) => Self::Pragma,
            () if is(&["EXPLAIN"]) => Self::Explain,
            () => Self::Other,
        }
    }
}

/// Whether the text has no statement in it.
pub fn is_blank(sql: &str) -> bool {
    skip_empty_statements(sql).is_empty()
}

/// Among the first three, as in `ROLLBACK [TRANSACTION [name]] [TO ...]` and
/// `BEGIN [DEFERRED] [TRANSACTION [name]]`.
fn has_word(mut rest: &str, wanted: &str) -> bool {
    (0..3).any(|_| {
        let word;
        (word, rest) = split_word(skip_space(rest));
        word.eq_ignore_ascii_case(wanted)
    })
}

fn first_word(sql: &str) -> (&str, &str) {
    split_word(skip_empty_statements(sql))
}

fn split_word(sql: &str) -> (&str, &str) {
    let in_word = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii();
    sql.split_at(sql.bytes().take_while(|&byte| in_word(byte)).count())
}

fn skip_empty_statements(mut sql: &str) -> &str {
    while let Some(rest) = skip_space(sql).strip_prefix(';') {
        sql = rest;
    }
    skip_space(sql)
}

/// Comments, byte-order marks and a closing NUL are space too.
fn skip_space(mut sql: &str) -> &str {
    loop {
        sql = sql.trim_start_matches(|c: char| {
            c.is_ascii_whitespace() || matches!(c, '\u{feff}' | '\0')
        });
        let after_comment = match sql.as_bytes() {
            [b'-', b'-', ..] => sql.split_once('\n'),
            [b'/', b'*', ..] => sql[2..].split_once("*/"),
            _ => return sql,
        };
        sql = after_comment.map_or("", |(_, rest)| rest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_are_classed_through_comments_and_case() {
        for (sql, kind) in [
            (" /* a */ -- b\n ;; insert into t values (1)", Kind::Change),
            ("End Transaction", Kind::Commit),
            ("ROLLBACK; to", Kind::Rollback),
            ("rollback transaction tom", Kind::Rollback),
            ("ROLLBACK/**/TO a", Kind::Other),
            ("ROLLBACK TRANSACTION t TO SAVEPOINT a", Kind::Other),
            ("begin deferred transaction readonly", Kind::Begin { read_only: true }),
            ("BEGIN; SELECT readonly", Kind::Begin { read_only: false }),
            ("commitment", Kind::Other),
            ("/*/ COMMIT", Kind::Other),
        ] {
            assert_eq!(Kind::of(sql), kind, "{sql}");
        }
    }

    #[test]
    fn comments_and_semicolons_are_blank() {
        assert!(is_blank(" ; -- one\n /* two */ ; /* open"));
        assert!(!is_blank("; x"));
    }
}

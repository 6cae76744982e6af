//! The statements by which a script begins and ends its transactions.
//!
//! A script that ends inside a transaction has probably been cut short, and its last statement may
//! have lost its `WHERE`. That must be found before any of it is sent.

use std::path::Path;

use super::{dump, split};
use crate::error::{Error, Result};

pub const BEGIN_READ_ONLY: &str = "BEGIN TRANSACTION READONLY";

/// Whether it is a `BEGIN`, a `COMMIT` or the `ROLLBACK` of a whole transaction.
pub fn is_boundary(sql: &str) -> bool {
    ["begin", "commit", "end"].contains(&&*split::first_word(sql)) || is_rollback(sql)
}

pub fn is_rollback(sql: &str) -> bool {
    split::first_word(sql) == "rollback" && !has_word(sql, "to")
}

pub fn is_control(sql: &str) -> bool {
    is_boundary(sql) || ["savepoint", "release", "rollback"].contains(&&*split::first_word(sql))
}

pub fn begins_read_only(sql: &str) -> bool {
    let words = split::words(sql).map(str::to_ascii_lowercase);
    words.filter(|word| word != "transaction").eq(["begin", "readonly"])
}

pub fn has_word(sql: &str, word: &str) -> bool {
    split::tokens(sql).any(|token| token.eq_ignore_ascii_case(word))
}

#[derive(Debug, PartialEq)]
pub enum Ending {
    Whole,
    InsideTransaction,
    /// A statement that controls transactions is malformed or out of place, for this reason.
    Refused(String),
}

/// Runs the script's controls, and nothing else of it, on an empty database in memory.
pub fn rehearse(statements: &[&str]) -> Result<Ending> {
    let sqlite = dump::open(Path::new(":memory:")).map_err(Error::failed)?;
    for &sql in statements.iter().filter(|sql| is_control(sql)) {
        if let Err(why) = run(&sqlite, sql) {
            return Ok(Ending::Refused(why.to_string()));
        }
    }
    Ok(if sqlite.is_autocommit() { Ending::Whole } else { Ending::InsideTransaction })
}

/// For a control, which may be one that only a node knows.
pub fn run(sqlite: &rusqlite::Connection, sql: &str) -> rusqlite::Result<()> {
    sqlite.execute_batch(if begins_read_only(sql) { "BEGIN" } else { sql })
}

/// It has the code that a node gives to a write which a stream's close would roll back.
pub fn left_open() -> Error {
    let message = "the script may have been cut short: it leaves a transaction open, which would be \
        rolled back. Nothing was changed; end it with COMMIT";
    Error { code: "STATEMENT_WITHOUT_EFFECT".into(), ..Error::failed(message) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sqlite_says_whether_a_script_ends_its_transactions() {
        let ending = |script| rehearse(&split::all(script)).unwrap();
        for whole in ["DELETE FROM t", "begin readonly; END", "SAVEPOINT a; RELEASE \"A\""] {
            assert_eq!(ending(whole), Ending::Whole, "{whole}");
        }
        for open in ["BEGIN; COMM", "BEGIN; END; BEGIN", "SAVEPOINT a; SAVEPOINT b; RELEASE b"] {
            assert_eq!(ending(open), Ending::InsideTransaction, "{open}");
        }
        for bad in ["DELETE FROM t; COMMIT", "BEGIN; BEGIN; END", "BEGIN DELETE FROM t; END"] {
            assert!(matches!(ending(bad), Ending::Refused(_)), "{bad}");
        }
    }
}

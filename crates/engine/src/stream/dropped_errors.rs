//! Scripts whose error a program may never see, since Python's `Connection.executescript` discards it.
//!
//! It does so on a local file too, so an error that any SQLite would give changes nothing about what the program
//! stores. Any other is told again where the program will see it. An open transaction is lost, so its
//! `commit()` fails. Otherwise the stream's next request fails, once.
//!
//! `Cursor.executescript` sends the same requests, and does raise. A program may repeat such a script until
//! it succeeds, so a script is never refused for an earlier one's error.

use roost_hrana::{Batch, Error, Sql, StreamRequest};

use crate::sql::PARSE_ERROR;

/// For requests of that client. It wants the rows of every other statement but its own BEGIN, COMMIT and ROLLBACK.
pub fn is_script(requests: &[StreamRequest]) -> bool {
    let [StreamRequest::Batch(Batch { steps }), ..] = requests else { return false };
    let is_its_own = matches!(&steps[..], [step] if matches!(&step.statement.sql, Sql::Text(sql)
        if ["BEGIN", "COMMIT", "ROLLBACK"].contains(&sql.trim_end_matches(';'))));
    !is_its_own && steps.iter().all(|step| !step.statement.want_rows)
}

pub fn would_fail_locally(error: &Error) -> bool {
    ["SQLITE_ERROR", "SQLITE_CONSTRAINT", "SQLITE_MISMATCH", PARSE_ERROR].contains(&error.code)
}

pub fn script_failed() -> Error {
    let message = "not executed, since the script before it was refused in whole or in part. \
        Connection.executescript discards errors: use Cursor.executescript to see why";
    Error::new("SCRIPT_FAILED", message)
}

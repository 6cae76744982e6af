//! Giving `PRAGMA defer_foreign_keys` the same meaning in a job's one transaction as in its script.
//!
//! While keys are deferred SQLite skips `RESTRICT`, so a deferral must end at the script's `COMMIT`, which
//! the job leaves out. But turning the pragma off also makes SQLite forget the violations that it has
//! counted, so those that the script's own commits would have refused must be looked for first.

use std::path::Path;

use super::foreign_keys::{is_pragma, sets, turns_on};
use super::{controls, dump};

const PRAGMA: &str = "defer_foreign_keys";
const DEFER: &str = "PRAGMA defer_foreign_keys = ON";
const FORGET_AND_END: &str = "PRAGMA defer_foreign_keys = OFF";
const CHECK_AND_END: &str = "PRAGMA roost_end_deferral";

#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub sql: &'a str,
    /// False if the job has added it, and so shows no result for it.
    pub is_in_script: bool,
}

/// The script's statements, with those that its deferrals need. Its controls must have been rehearsed.
pub fn steps<'a>(statements: &[&'a str]) -> rusqlite::Result<Vec<Step<'a>>> {
    let own = |sql| Step { sql, is_in_script: true };
    let added = |sql| Step { sql, is_in_script: false };
    if !statements.iter().any(|sql| sets(sql, PRAGMA)) {
        return Ok(statements.iter().copied().map(own).collect());
    }
    let sqlite = dump::open(Path::new(":memory:"))?;
    let (mut steps, mut is_deferred, mut keys_are_on) = (Vec::new(), false, true);
    for &sql in statements {
        let (was_autocommit, keys_were_on) = (sqlite.is_autocommit(), keys_are_on);
        let mut is_check_due = false;
        if controls::is_control(sql) {
            controls::run(&sqlite, sql)?;
            is_check_due = was_autocommit != sqlite.is_autocommit();
            is_deferred &= !sqlite.is_autocommit();
        } else if sets(sql, PRAGMA) {
            is_deferred = turns_on(sql, PRAGMA)?;
            is_check_due = was_autocommit && !is_deferred;
        } else if is_pragma(sql) && was_autocommit {
            keys_are_on = turns_on(sql, "foreign_keys")?;
            is_check_due = !keys_are_on;
        }
        let ending = match keys_were_on {
            true => is_check_due.then_some(CHECK_AND_END),
            // The job may have had to leave the keys on, and has then counted what the script would not.
            false => keys_are_on.then_some(FORGET_AND_END),
        };
        if let Some(ending) = ending {
            steps.push(added(ending));
            steps.extend(is_deferred.then(|| added(DEFER)));
        }
        steps.push(own(sql));
    }
    Ok(steps)
}

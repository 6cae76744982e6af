//! Giving deferred foreign keys the same meaning in a job's one transaction as in its script. Either a
//! schema or `PRAGMA defer_foreign_keys` may defer them.
//!
//! While keys are deferred SQLite skips `RESTRICT`, so a deferral must end at the script's `COMMIT`, which
//! the job leaves out. But turning the pragma off also makes SQLite forget the violations that it has
//! counted, so those that the script's own commits would have refused must be looked for first.

use std::borrow::Cow;
use std::path::Path;

use super::foreign_keys::{is_pragma, replaced_table, sets, turns_on};
use super::{controls, dump, guards};

const PRAGMA: &str = "defer_foreign_keys";
const DEFER: &str = "PRAGMA defer_foreign_keys = ON";
const FORGET_AND_END: &str = "PRAGMA defer_foreign_keys = OFF";
const CHECK_AND_END: &str = "PRAGMA roost_end_deferral";

pub struct Step<'a> {
    pub sql: Cow<'a, str>,
    /// False if the job has added it, and so shows no result for it.
    pub is_in_script: bool,
}

/// The script's statements, with those that its foreign keys need. Its controls must have been rehearsed.
pub fn steps<'a>(statements: &[&'a str], is_dry_run: bool) -> rusqlite::Result<Vec<Step<'a>>> {
    let added = |sql: &str| Step { sql: sql.to_owned().into(), is_in_script: false };
    let is_work = |sql: &&str| !controls::is_control(sql);
    let first_work = statements.iter().position(is_work);
    let last_work = statements.iter().rposition(is_work);
    let sqlite = dump::open(Path::new(":memory:"))?;
    let (mut steps, mut is_deferred, mut keys_are_on) = (Vec::new(), false, true);
    let (mut has_said_on, mut at_end) = (false, Vec::new());
    for (index, &sql) in statements.iter().enumerate() {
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
            (is_check_due, has_said_on) = (!keys_are_on, keys_are_on);
        }
        // Before the first there is nothing to check, and after the last the job's own COMMIT checks, if it has one.
        is_check_due &= first_work < Some(index) && (is_dry_run || Some(index) <= last_work);
        let ending = match keys_were_on {
            true => is_check_due.then_some(CHECK_AND_END),
            // The job may have had to leave the keys on, and has then counted what the script would not.
            false => keys_are_on.then_some(FORGET_AND_END),
        };
        if let Some(ending) = ending {
            steps.push(added(ending));
            steps.extend(is_deferred.then(|| added(DEFER)));
        }
        // The job lets the DROP of a rebuild ignore the table's children, which the script did not ask for.
        let rebuilt = replaced_table(&statements[index..]).filter(|_| has_said_on);
        let guard = |table| guards::no_new_orphans(table, &statements[index..], index);
        let (before, after) = rebuilt.map(guard).unzip();
        steps.extend(before.iter().flatten().map(|sql| added(sql)));
        steps.push(Step { sql: sql.into(), is_in_script: true });
        // The script may yet make the new table's indexes, or mend its children.
        at_end.extend(after.iter().flatten().map(|sql| added(sql)));
    }
    steps.append(&mut at_end);
    Ok(steps)
}

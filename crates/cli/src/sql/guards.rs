//! Statements that a job adds to its script, to stop where going on would change what the script means.
//!
//! A job is one request, so only a statement that fails can stop it. SQL has no `RAISE` outside a trigger,
//! but the error for a bad JSON path quotes that path, which can therefore carry a message.

use super::foreign_keys::{dropped_table, renamed_table};
use crate::error::Error;

const MARKER: &str = "roost job: ";
const STRICT: &str = "PRAGMA roost_fail_malformed_keys";

/// The statements to run before the first of `statements` rebuilds `table`, and those that fail after the last
/// if a row has lost its parent there. Each rebuild in a script needs its own `id`.
///
/// An orphan from before is let through, but only if it is known to be the same row under the same key. So
/// one that the script mends hides no new one. A row is known by its rowid, which a `WITHOUT ROWID` table lacks,
/// and which a child with no `INTEGER PRIMARY KEY` loses if the script rebuilds it too.
///
/// SQLite cannot say which rows of a malformed key are orphans. So the rows are compared twice: with such keys
/// left out, and with all of their rows taken for orphans. A key may then stay malformed, but none may become
/// so, and one that is mended must have no orphan.
pub fn no_new_orphans(table: String, statements: &[&str], id: usize) -> (Vec<String>, Vec<String>) {
    let renames = Vec::from_iter(statements.iter().filter_map(|sql| renamed_table(sql)));
    let mut names = vec![table];
    // A table's children follow it through a rename.
    for (from, to) in &renames {
        names.extend(names.contains(from).then(|| to.clone()));
    }
    let (names, dropped) =
        (list(names), list(statements.iter().filter_map(|it| dropped_table(it))));
    let orphans = format!(
        "SELECT lower(child.name) AS child, orphan.\"rowid\" AS number, (\
         SELECT lower(group_concat(quote(\"from\"))) \
         FROM builtin.pragma_foreign_key_list(child.name, 'main') WHERE id = orphan.fkid) AS columns \
         FROM main.sqlite_schema AS child \
         CROSS JOIN builtin.pragma_foreign_key_check(child.name, 'main') AS orphan \
         WHERE child.type = 'table' AND parent COLLATE NOCASE IN ({names}) AND EXISTS (\
         SELECT 1 FROM builtin.pragma_foreign_key_list(child.name, 'main') \
         WHERE \"table\" COLLATE NOCASE IN ({names}))"
    );
    // An `INTEGER PRIMARY KEY` is the only primary key with no index.
    let is_known = format!(
        "number NOTNULL AND (child NOT IN ({dropped}) \
         OR EXISTS (SELECT 1 FROM builtin.pragma_table_info(child, 'main') WHERE pk) AND NOT EXISTS (\
         SELECT 1 FROM builtin.pragma_index_list(child, 'main') WHERE origin = 'pk'))"
    );
    let message = "FOREIGN KEY constraint failed: a rebuilt table lacks rows that others refer to";
    let (mut before, mut after) = (Vec::new(), Vec::new());
    for how in ["skip", "pass"] {
        let old = format!("_roost_{how}_{id}");
        let pragma = format!("PRAGMA roost_{how}_malformed_keys");
        let note = format!("CREATE TEMP TABLE {old} AS SELECT * FROM ({orphans}) WHERE {is_known}");
        before.extend([pragma.clone(), note, STRICT.into()]);
        for (from, to) in &renames {
            let (from, to) = (list([from.clone()]), list([to.clone()]));
            after.push(format!("UPDATE temp.{old} SET child = {to} WHERE child = {from}"));
        }
        let has_new = format!("EXISTS ({orphans} EXCEPT SELECT * FROM temp.{old})");
        after.extend([pragma, fail_if(&has_new, message), STRICT.into()]);
        after.push(format!("DROP TABLE temp.{old}"));
    }
    (before, after)
}

/// As SQL strings, between commas.
fn list(names: impl IntoIterator<Item = String>) -> String {
    Vec::from_iter(names.into_iter().map(|it| format!("'{}'", it.replace('\'', "''")))).join(", ")
}

/// Leaves only the guard's own message, if the error is a guard's.
pub fn explain(error: Error) -> Error {
    let Some((_, quoted)) = error.message.split_once(MARKER) else { return error };
    Error { message: quoted.replace('\'', ""), ..error }
}

fn fail_if(condition: &str, message: &str) -> String {
    format!("SELECT json_extract('0', iif({condition}, '{MARKER}{message}', '$'))")
}

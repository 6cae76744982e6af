//! Statements that a job adds to its script, to stop where going on would change what the script means.
//!
//! A job is one request, so only a statement that fails can stop it. SQL has no `RAISE` outside a trigger,
//! but the error for a bad JSON path quotes that path, which can therefore carry a message.

use super::deferral::{CHECK_AND_END, DEFER};
use crate::error::Error;

const MARKER: &str = "roost job: ";

/// They fail on an owner that does not know `roost_end_deferral` and `roost_self_contained`, since SQLite
/// ignores an unknown pragma. They read nothing, and work both inside a transaction and outside one.
pub fn owner_knows_pragmas() -> [String; 5] {
    let message = "the owner of this database runs an earlier release, which would mishandle the \
        foreign keys of this script; run the job again once every node is upgraded";
    [
        "SAVEPOINT _probe".into(),
        DEFER.into(),
        CHECK_AND_END.into(),
        fail_if("(SELECT * FROM builtin.pragma_defer_foreign_keys)", message),
        "RELEASE _probe".into(),
    ]
}

/// It fails on an owner whose `DROP TABLE` fires the actions of foreign keys unasked. The release that
/// ended that also brought vectors, so their function tells.
pub fn owner_spares_children() -> String {
    let message = "the owner of this database runs an earlier release, whose DROP TABLE could delete \
        child rows; run the job again once every node is upgraded";
    fail_if(
        "NOT EXISTS (SELECT 1 FROM builtin.pragma_function_list WHERE name = 'vector32')",
        message,
    )
}

/// The statements to run before a table is rebuilt, and those that fail afterwards if it has more orphans.
/// `names` are all that it has from then on. Each rebuild in a script needs its own `id`.
///
/// Any malformed key of a child, even to another table, would fail a plain count, as it does on an owner that
/// does not know these pragmas. Nobody can say which rows of such a key are orphans, so none counts before and
/// all do afterwards. Either guess can only refuse the job, and neither can hide a new orphan.
pub fn no_new_orphans(names: &[String], id: usize) -> (Vec<String>, Vec<String>) {
    let leniently = |how: &str, sql| {
        vec![
            format!("PRAGMA roost_{how}_malformed_keys"),
            sql,
            "PRAGMA roost_fail_malformed_keys".into(),
        ]
    };
    let names = Vec::from_iter(names.iter().map(|it| format!("'{}'", it.replace('\'', "''"))));
    let names = names.join(", ");
    let orphans = format!(
        "SELECT count(*) AS orphans FROM main.sqlite_schema AS child \
         CROSS JOIN builtin.pragma_foreign_key_check(child.name, 'main') \
         WHERE child.type = 'table' AND parent COLLATE NOCASE IN ({names}) AND EXISTS (\
         SELECT 1 FROM builtin.pragma_foreign_key_list(child.name, 'main') \
         WHERE \"table\" COLLATE NOCASE IN ({names}))"
    );
    let message = "FOREIGN KEY constraint failed: a rebuilt table lacks rows that others refer to";
    let check =
        fail_if(&format!("({orphans}) > (SELECT orphans FROM temp._roost_before_{id})"), message);
    let mut after = leniently("pass", check);
    after.push(format!("DROP TABLE temp._roost_before_{id}"));
    (leniently("skip", format!("CREATE TEMP TABLE _roost_before_{id} AS {orphans}")), after)
}

/// Leaves only the guard's own message, if the error is a guard's.
pub fn explain(error: Error) -> Error {
    let Some((_, quoted)) = error.message.split_once(MARKER) else { return error };
    Error { message: quoted.replace('\'', ""), ..error }
}

fn fail_if(condition: &str, message: &str) -> String {
    format!("SELECT json_extract('0', iif({condition}, '{MARKER}{message}', '$'))")
}

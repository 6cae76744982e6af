//! Carrying a script's `PRAGMA foreign_keys` out of a job's transaction, where SQLite would ignore it.

use std::path::Path;

use super::{controls, dump, split};
use crate::error::{Error, Exit, Result};

/// Keeps a request's pragmas from leaving an unused `OFF` in the database, or ending the application's.
pub const SELF_CONTAINED: &str = "PRAGMA roost_self_contained";
const ON: &str = "PRAGMA foreign_keys = ON";
const OFF: &str = "PRAGMA foreign_keys = OFF";
const DEFER: &str = "defer_foreign_keys";

pub fn is_pragma(sql: &str) -> bool {
    sets(sql, "foreign_keys")
}

fn sets(sql: &str, pragma: &str) -> bool {
    let words = Vec::from_iter(split::words(sql).take(5));
    let sets_it = |pair: &[&str]| {
        unquoted(pair[0]).eq_ignore_ascii_case(pragma) && ["=", "("].contains(&pair[1])
    };
    split::first_word(sql) == "pragma" && words.windows(2).any(sets_it)
}

/// Whether a statement that [`sets`] the pragma turns it on.
fn turns_on(sql: &str, pragma: &str) -> rusqlite::Result<bool> {
    let sqlite = dump::open(Path::new(":memory:"))?;
    sqlite.execute_batch(sql)?;
    sqlite.pragma_query_value(None, pragma, |row| row.get(0))
}

/// Whether a script's last word on foreign keys is an `OFF` that is for its own changes, as a dump's is.
pub fn uses_its_own_off(statements: &[&str]) -> bool {
    let writes =
        |sql: &&str| changes_table(sql) || ["create", "drop"].contains(&&*split::first_word(sql));
    statements.iter().rposition(|sql| is_pragma(sql)).is_some_and(|last| {
        statements[last..].iter().any(writes)
            && turns_on(statements[last], "foreign_keys") == Ok(false)
    })
}

/// Returns the pragma to send before the job's `BEGIN`, if one holds for all of the script that foreign
/// keys can affect. The script's own are made to repeat it. Its controls must have been rehearsed.
///
/// Otherwise foreign keys stay on, and the node refuses what an `OFF` in the transaction should have
/// prevented. But after that `OFF` no `DROP TABLE` reaches children, so one that should is refused here.
/// The `DROP` of a rebuild never should: Drizzle writes those after an `ON` that its transaction ignores.
pub fn hoist(statements: &mut [&str]) -> Result<Option<&'static str>> {
    let sqlite = dump::open(Path::new(":memory:")).map_err(Error::failed)?;
    let (mut latest, mut pragmas, mut needed, mut drops_under_on) = (None, vec![], vec![], false);
    let mut rewritten = Vec::new();
    for (index, sql) in statements.iter().enumerate() {
        if controls::is_control(sql) {
            controls::run(&sqlite, sql).map_err(Error::failed)?;
        } else if is_pragma(sql) && sqlite.is_autocommit() {
            sqlite.execute_batch(sql).map_err(Error::failed)?;
            let is_on = sqlite.query_row("PRAGMA foreign_keys", [], |row| row.get(0));
            latest = Some(if is_on.map_err(Error::failed)? { ON } else { OFF });
            pragmas.push(index);
        } else if is_pragma(sql) {
            // SQLite ignores it, but the node would let an ON end the OFF that is in the job's transaction.
            rewritten.extend(latest.filter(|&it| it == OFF).map(|it| (index, it)));
        } else if sets(sql, DEFER) && turns_on(sql, DEFER) == Ok(false) {
            // It would make SQLite forget the violations that the script's own commits would have refused.
            rewritten.push((index, SELF_CONTAINED));
        } else if latest == Some(ON) && replaces_table(&statements[index..]) {
            needed.push(None);
        } else if drops_table(sql) || changes_table(sql) {
            drops_under_on |= drops_table(sql) && latest == Some(ON);
            needed.push(latest);
        }
    }
    rewritten.into_iter().for_each(|(index, sql)| statements[index] = sql);
    if statements.iter().all(|sql| is_pragma(sql)) {
        needed.push(latest);
    }
    needed.dedup();
    match needed[..] {
        [Some(pragma)] => {
            pragmas.into_iter().for_each(|index| statements[index] = pragma);
            Ok(Some(pragma))
        }
        _ if drops_under_on => {
            let advice = "a job is one transaction, in which foreign keys cannot be turned on for a \
                DROP TABLE, which would then delete the table's child rows; to keep those, move \
                PRAGMA foreign_keys = ON to the script's end";
            Err(Error::new(Exit::Usage, advice))
        }
        _ => Ok(None),
    }
}

/// Whether the first statement drops a table, and the second gives its name to another.
fn replaces_table(statements: &[&str]) -> bool {
    let [first, second, ..] = statements else { return false };
    let words = |sql| {
        let words = split::words(sql).filter(|it| *it != ";");
        Vec::from_iter(words.map(|it| unquoted(it).to_ascii_lowercase()))
    };
    drops_table(first)
        && matches!(&words(second)[..], [.., rename, to, name]
            if rename == "rename" && to == "to" && words(first).last() == Some(name))
}

fn unquoted(word: &str) -> &str {
    word.trim_matches(['"', '\'', '`', '[', ']'])
}

fn drops_table(sql: &str) -> bool {
    split::words(sql).take(2).map(str::to_ascii_lowercase).eq(["drop", "table"])
}

fn changes_table(sql: &str) -> bool {
    ["alter", "delete", "insert", "replace", "update", "with"].contains(&&*split::first_word(sql))
}

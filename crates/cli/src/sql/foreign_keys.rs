//! Carrying a script's `PRAGMA foreign_keys` out of a job's transaction, where SQLite would ignore it.

use std::path::Path;

use super::{controls, dump, split};
use crate::error::{Error, Exit, Result};

/// Keeps a request's pragmas from leaving an unused `OFF` in the database, or ending the application's.
pub const SELF_CONTAINED: &str = "PRAGMA roost_self_contained";
/// Keeps a request from leaving an unused `OFF`. Its `ON` still ends one.
const LEAVE_NO_OFF: &str = "PRAGMA roost_leave_no_off";
/// Ends the unused `OFF`s that came by other connections, which an `ON` leaves.
const FORGET_OFFS: &str = "PRAGMA roost_forget_offs";
const ON: &str = "PRAGMA foreign_keys = ON";
const OFF: &str = "PRAGMA foreign_keys = OFF";

pub fn is_pragma(sql: &str) -> bool {
    sets(sql, "foreign_keys")
}

pub fn sets(sql: &str, pragma: &str) -> bool {
    let words = Vec::from_iter(split::words(sql).take(5));
    let sets_it = |pair: &[&str]| {
        unquoted(pair[0]).eq_ignore_ascii_case(pragma) && ["=", "("].contains(&pair[1])
    };
    split::first_word(sql) == "pragma" && words.windows(2).any(sets_it)
}

/// Whether a statement that [`sets`] the pragma turns it on.
pub fn turns_on(sql: &str, pragma: &str) -> rusqlite::Result<bool> {
    let sqlite = dump::open(Path::new(":memory:"))?;
    sqlite.execute_batch(sql)?;
    sqlite.pragma_query_value(None, pragma, |row| row.get(0))
}

/// The pragma to send first if a script's `OFF` is only for the script itself: either changes follow it, as
/// in a dump, or an `ON` does, which a script that fails will not reach.
pub fn confine_off(statements: &[&str]) -> Option<&'static str> {
    let writes =
        |sql: &&str| changes_table(sql) || ["create", "drop"].contains(&&*split::first_word(sql));
    let is_off = |sql: &&str| is_pragma(sql) && turns_on(sql, "foreign_keys") == Ok(false);
    let last = statements.iter().rposition(|sql| is_pragma(sql))?;
    if is_off(&statements[last]) {
        statements[last..].iter().any(writes).then_some(SELF_CONTAINED)
    } else {
        forget_offs(statements).or(statements.iter().any(is_off).then_some(LEAVE_NO_OFF))
    }
}

/// The pragma to send first if a script is nothing but `ON`. That is an operator's way to allow cascades again.
pub fn forget_offs(statements: &[&str]) -> Option<&'static str> {
    let is_on = |sql: &&str| is_pragma(sql) && turns_on(sql, "foreign_keys") == Ok(true);
    (!statements.is_empty() && statements.iter().all(is_on)).then_some(FORGET_OFFS)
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
    let (mut rewritten, mut has_ignored_off) = (Vec::new(), false);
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
            has_ignored_off |= turns_on(sql, "foreign_keys") == Ok(false);
        } else if latest == Some(ON) && replaced_table(&statements[index..]).is_some() {
            needed.push(None);
        } else if drops_table(sql) || changes_table(sql) {
            drops_under_on |= drops_table(sql) && latest == Some(ON);
            // The node heeds that OFF, so the DROP would leave children that a file deletes.
            let is_in_doubt = drops_table(sql) && latest == Some(ON) && has_ignored_off;
            needed.push(latest.filter(|_| !is_in_doubt));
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

/// The table that the first statement drops, if the second gives its name to another.
pub fn replaced_table(statements: &[&str]) -> Option<String> {
    let [first, second, ..] = statements else { return None };
    let dropped = dropped_table(first)?;
    let ending = ["rename".into(), "to".into(), dropped.clone()];
    plain_words(second).ends_with(&ending).then_some(dropped)
}

pub fn dropped_table(sql: &str) -> Option<String> {
    drops_table(sql).then(|| plain_words(sql))?.pop()
}

/// Its old name and its new one, in lower case.
pub fn renamed_table(sql: &str) -> Option<(String, String)> {
    let words = (split::first_word(sql) == "alter").then(|| plain_words(sql))?;
    let [.., from, rename, to, new] = &words[..] else { return None };
    ([rename, to] == ["rename", "to"]).then(|| (from.clone(), new.clone()))
}

fn plain_words(sql: &str) -> Vec<String> {
    let words = split::words(sql).filter(|it| *it != ";");
    Vec::from_iter(words.map(|it| unquoted(it).to_ascii_lowercase()))
}

fn unquoted(word: &str) -> &str {
    word.trim_matches(['"', '\'', '`', '[', ']'])
}

pub fn drops_table(sql: &str) -> bool {
    split::words(sql).take(2).map(str::to_ascii_lowercase).eq(["drop", "table"])
}

fn changes_table(sql: &str) -> bool {
    ["alter", "delete", "insert", "replace", "update", "with"].contains(&&*split::first_word(sql))
}

//! Carrying a script's `PRAGMA foreign_keys` out of a job's transaction, where SQLite would ignore it.

use std::path::Path;

use super::{controls, dump, split};
use crate::error::{Error, Exit, Result};

/// Keeps a request's pragmas from leaving an unused `OFF` in the database, or ending the application's.
pub const SELF_CONTAINED: &str = "PRAGMA roost_self_contained";
const ON: &str = "PRAGMA foreign_keys = ON";
const OFF: &str = "PRAGMA foreign_keys = OFF";

pub fn is_pragma(sql: &str) -> bool {
    let words = Vec::from_iter(split::words(sql).take(5));
    let sets_it = |pair: &[&str]| {
        pair[0].trim_matches(['"', '\'', '`', '[', ']']).eq_ignore_ascii_case("foreign_keys")
            && ["=", "("].contains(&pair[1])
    };
    split::first_word(sql) == "pragma" && words.windows(2).any(sets_it)
}

/// Returns the pragma to send before the job's `BEGIN`, if one holds for all of the script that foreign
/// keys can affect. The script's own are made to repeat it. Its controls must have been rehearsed.
///
/// Otherwise foreign keys stay on, and the node refuses what an `OFF` in the transaction should have
/// prevented. But after that `OFF` no `DROP TABLE` reaches children, so one that should is refused here.
pub fn hoist(statements: &mut [&str]) -> Result<Option<&'static str>> {
    let sqlite = dump::open(Path::new(":memory:")).map_err(Error::failed)?;
    let (mut latest, mut pragmas, mut needed, mut drops_under_on) = (None, vec![], vec![], false);
    for (index, sql) in statements.iter().enumerate() {
        if controls::is_control(sql) {
            controls::run(&sqlite, sql).map_err(Error::failed)?;
        } else if is_pragma(sql) && sqlite.is_autocommit() {
            sqlite.execute_batch(sql).map_err(Error::failed)?;
            let is_on = sqlite.query_row("PRAGMA foreign_keys", [], |row| row.get(0));
            latest = Some(if is_on.map_err(Error::failed)? { ON } else { OFF });
            pragmas.push(index);
        } else if drops_table(sql) || changes_table(sql) {
            drops_under_on |= drops_table(sql) && latest == Some(ON);
            needed.push(latest);
        }
    }
    needed.dedup();
    match needed[..] {
        [Some(pragma)] => {
            pragmas.into_iter().for_each(|index| statements[index] = pragma);
            Ok(Some(pragma))
        }
        _ if drops_under_on => {
            let advice = "a job is one transaction, in which foreign keys cannot be turned on for a \
                DROP TABLE; move PRAGMA foreign_keys = ON to the script's start or end, or make two jobs";
            Err(Error::new(Exit::Usage, advice))
        }
        _ => Ok(None),
    }
}

fn drops_table(sql: &str) -> bool {
    split::words(sql).take(2).map(str::to_ascii_lowercase).eq(["drop", "table"])
}

fn changes_table(sql: &str) -> bool {
    ["alter", "delete", "insert", "replace", "update", "with"].contains(&&*split::first_word(sql))
}

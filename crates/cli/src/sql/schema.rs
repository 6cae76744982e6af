//! What the text of a script's `CREATE` and `DROP` statements shows, and SQLite does not.

use super::split;

/// Whether the script has an `IF EXISTS` or an `IF NOT EXISTS` for anything but its own TEMP objects.
///
/// SQLite takes such a statement for a read where it finds nothing to do. That database needs a job's
/// mark all the same, or a second run could drop a table that was made since.
pub fn may_hide_a_write(statements: &[&str]) -> bool {
    let changes = Vec::from_iter(statements.iter().copied().filter_map(Change::of));
    let is_temp = |name: &str| changes.iter().any(|it| it.is_temp && it.name == name);
    let is_on_temp = |it: &Change| it.is_temp || it.table.as_deref().is_some_and(is_temp);
    changes.iter().filter(|it| it.is_conditional && !is_on_temp(it)).any(|change| {
        !change.finds_temp_first
            || !changes.iter().any(|it| it.name == change.name && is_on_temp(it))
    })
}

/// A `CREATE` or a `DROP`. Its names are in lower case, without quotes.
struct Change {
    name: String,
    /// What a new index or trigger is on, unless its own name has a schema.
    table: Option<String>,
    is_conditional: bool,
    /// It says `TEMP`, or names that schema.
    is_temp: bool,
    /// It is a `DROP` that names no schema.
    finds_temp_first: bool,
}

impl Change {
    fn of(sql: &str) -> Option<Self> {
        let verb = split::first_word(sql);
        if verb != "create" && verb != "drop" {
            return None;
        }
        let sql = sql.to_ascii_lowercase();
        let words = Vec::from_iter(split::words(&sql));
        let kind =
            words.iter().position(|it| ["table", "view", "index", "trigger"].contains(it))?;
        let (is_conditional, rest) = match &words[kind + 1..] {
            ["if", "exists", rest @ ..] | ["if", "not", "exists", rest @ ..] => (true, rest),
            rest => (false, rest),
        };
        let (schema, name) = match rest {
            [schema, ".", name, ..] => (Some(unquoted(schema)), name),
            _ => (None, rest.first()?),
        };
        let has_table = schema.is_none() && ["index", "trigger"].contains(&words[kind]);
        let table = rest.iter().skip_while(|it| **it != "on").nth(1).filter(|_| has_table);
        Some(Self {
            name: unquoted(name),
            table: table.copied().map(unquoted),
            is_conditional,
            is_temp: ["temp", "temporary"].contains(&words[1]) || schema.as_deref() == Some("temp"),
            finds_temp_first: verb == "drop" && schema.is_none(),
        })
    }
}

fn unquoted(name: &str) -> String {
    name.trim_matches(['"', '\'', '`', '[', ']']).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_condition_on_a_permanent_object_hides_a_write() {
        for report in [
            "CREATE TEMP VIEW v AS SELECT 1; DROP VIEW v",
            "DROP TABLE IF EXISTS [V]; CREATE TEMPORARY TABLE IF NOT EXISTS v(x)",
            "CREATE TABLE temp.v(x); CREATE INDEX IF NOT EXISTS i ON v(x); DROP INDEX IF EXISTS i",
            "DROP TABLE IF EXISTS temp.v",
        ] {
            assert!(!may_hide_a_write(&split::all(report)), "{report}");
        }
        for job in [
            "DROP TABLE IF EXISTS temp",
            "CREATE UNIQUE INDEX IF NOT EXISTS i ON t(x)",
            "CREATE TEMP TABLE v(x); DROP TABLE IF EXISTS t",
            "CREATE TEMP TABLE v(x); DROP TABLE IF EXISTS main.v",
            "CREATE TEMP TABLE v(x); CREATE TABLE IF NOT EXISTS v(x)",
        ] {
            assert!(may_hide_a_write(&split::all(job)), "{job}");
        }
    }
}

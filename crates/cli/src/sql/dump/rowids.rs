//! Refusing a dump that may have put an index out of step with its rows.
//!
//! A plain `.dump` numbers the rows of a table with no `INTEGER PRIMARY KEY` anew, but copies a search
//! table, an R-tree or a `vec0` table with the ids that it had. If the application joins the two by rowid,
//! a query then finds other rows than those that match. A dump does not hold the application's queries, so
//! one that has both kinds of table is refused, unless the index itself shows that it is not affected.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;

use crate::error::{Error, Result};
use crate::sql::split;

/// The application's own tables. This SQLite has no `vec0`, and so does not know that module's inner tables.
const TABLES: &str = "
    SELECT name, type FROM builtin.pragma_table_list AS list
    WHERE schema = 'main' AND list.type = 'table' AND list.name NOT GLOB 'sqlite_*' AND NOT EXISTS (
        SELECT 1 FROM sqlite_schema AS module WHERE NOT rootpage AND sql LIKE '%using%vec0%'
        AND rtrim(list.name, '0123456789') IN (
            module.name || '_rowids', module.name || '_chunks', module.name || '_info',
            module.name || '_auxiliary', module.name || '_vector_chunks',
            module.name || '_metadatachunks', module.name || '_metadatatext'))";
/// Of those, one whose rowid is no column. An `INTEGER PRIMARY KEY` is the only primary key with no index.
const HAS_HIDDEN_ROWIDS: &str = "
    NOT wr AND (NOT EXISTS (SELECT 1 FROM builtin.pragma_table_info(list.name) WHERE pk)
        OR EXISTS (SELECT 1 FROM builtin.pragma_index_list(list.name) WHERE origin = 'pk'))";
const VIRTUAL_TABLES: &str =
    "SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND NOT rootpage";

/// The inner tables that have rows only if their index has entries: FTS3's, FTS5's, an R-tree's and `vec0`'s.
const ENTRIES: [&str; 5] = ["segdir", "idx", "content", "rowid", "rowids"];

/// `statements` are the dump's, and have run on `sqlite`.
pub fn check(sqlite: &Connection, statements: &[&str]) -> Result<()> {
    let Some((index, table)) = find_pair(sqlite, statements).map_err(Error::failed)? else {
        return Ok(());
    };
    Err(Error::failed(format!(
        "the dump has renumbered the rows of {table}, which has no INTEGER PRIMARY KEY, and the \
        search table or index {index} may refer to their old rowids. Import the database's file, or \
        dump it with `.dump --preserve-rowids`. If nothing refers to the rowids of such a table, \
        pass --allow-new-rowids"
    )))
}

/// An index that the dump has copied, and a table that it has renumbered to which that index may refer.
fn find_pair(
    sqlite: &Connection,
    statements: &[&str],
) -> rusqlite::Result<Option<(String, String)>> {
    // A dump makes its virtual tables by writing the schema, which must be read again.
    sqlite.execute_batch("PRAGMA writable_schema = RESET")?;
    let indexes = names_with(sqlite, VIRTUAL_TABLES)?;
    if indexes.is_empty() {
        return Ok(None);
    }
    let filled =
        BTreeSet::from_iter(statements.iter().filter_map(|sql| filled_without_rowids(sql)));
    let tables = names_with(sqlite, TABLES)?;
    let renumbered = names_with(sqlite, &format!("{TABLES} AND {HAS_HIDDEN_ROWIDS}"))?;
    let renumbered = Vec::from_iter(renumbered.into_keys().filter(|it| filled.contains(it)));
    let Some(first) = renumbered.first() else { return Ok(None) };
    for (name, create) in indexes {
        let module = module_of(&create).unwrap_or_default();
        // Some tools dump an R-tree's rows, with their ids, in place of its inner tables.
        let is_copied = ENTRIES.iter().any(|inner| filled.contains(&format!("{name}_{inner}")))
            || module.starts_with("rtree") && filled.contains(&name);
        let content = content_of(&create).filter(|it| module.starts_with("fts") && !it.is_empty());
        let is_unaffected = match &content {
            None => module == "vec0" && has_text_key(&create),
            Some(content) => {
                let is_by_rowid = option(&create, "content_rowid").is_none_or(|it| is_rowid(&it));
                let keeps_its_ids = !is_by_rowid || !renumbered.contains(content);
                tables.contains_key(content) && keeps_its_ids
                    || matches_its_content(sqlite, &name, &module)
            }
        };
        if is_copied && !is_unaffected {
            let table = content.filter(|it| renumbered.contains(it));
            return Ok(Some((name, table.unwrap_or_else(|| first.clone()))));
        }
    }
    Ok(None)
}

/// The rows of a query for names, which are put in lower case, and for one more text about each.
fn names_with(sqlite: &Connection, query: &str) -> rusqlite::Result<BTreeMap<String, String>> {
    let mut query = sqlite.prepare(query)?;
    let rows = query.query_map([], |row| row.try_into())?;
    rows.map(|row| row.map(|(name, text): (String, _)| (name.to_ascii_lowercase(), text))).collect()
}

/// The table, in lower case, if the statement is an `INSERT` that names no rowid as `--preserve-rowids` does.
fn filled_without_rowids(sql: &str) -> Option<String> {
    let words = Vec::from_iter(words(sql).take(5));
    match &Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["insert", "into", _, "(", column] if is_rowid(column) => None,
        ["insert", "into", table, ..] => Some((*table).to_owned()),
        _ => None,
    }
}

fn module_of(create: &str) -> Option<String> {
    words(create).skip_while(|it| it != "using").nth(1)
}

/// FTS5 takes any start of an option's name for it.
fn content_of(create: &str) -> Option<String> {
    (1..="content".len()).rev().find_map(|letters| option(create, &"content"[..letters]))
}

fn option(create: &str, name: &str) -> Option<String> {
    let words = Vec::from_iter(words(create));
    let value = &words.windows(3).rfind(|it| it[0] == name && it[1] == "=")?[2];
    Some(if value == "," || value == ")" { String::new() } else { value.clone() })
}

/// A `vec0` table with such a key has no rowids.
fn has_text_key(create: &str) -> bool {
    Vec::from_iter(words(create)).windows(2).any(|it| it == ["text", "primary"])
}

/// Has a search table compare its index with its content. A comparison that cannot run proves nothing.
fn matches_its_content(sqlite: &Connection, name: &str, module: &str) -> bool {
    let name = quoted(name);
    let check = match module {
        "fts5" => format!("INSERT INTO {name}({name}, rank) VALUES ('integrity-check', 1)"),
        _ => format!("INSERT INTO {name}({name}) VALUES ('integrity-check')"),
    };
    sqlite.execute(&check, []).is_ok()
}

fn is_rowid(column: &str) -> bool {
    ["rowid", "_rowid_", "oid"].contains(&column)
}

/// A statement's words, in lower case and with their quotes taken off.
fn words(sql: &str) -> impl Iterator<Item = String> {
    let mut tokens = split::words(sql).peekable();
    std::iter::from_fn(move || {
        let mut token = tokens.next()?;
        if !token.starts_with(['"', '\'', '`', '[']) {
            return Some(token.to_ascii_lowercase());
        }
        let mut word = token[1..token.len() - 1].to_owned();
        // A doubled quote makes two tokens that touch.
        while let Some(next) = tokens.next_if(|next| {
            next.starts_with(&token[..1]) && next.as_ptr() == token.as_bytes().as_ptr_range().end
        }) {
            word += &next[..next.len() - 1];
            token = next;
        }
        Some(word.to_ascii_lowercase())
    })
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

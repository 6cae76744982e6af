//! Refusing a dump whose search index no longer fits its rows.
//!
//! A plain `.dump` numbers the rows of a table with no `INTEGER PRIMARY KEY` anew, but copies a search
//! index as it is. A search would then find other rows than those that match. So an index that the dump has
//! copied, and whose content has such rowids, is checked against that content. An R-tree and a `vec0` table
//! count as search tables that name no content.

mod unnamed;

use std::collections::BTreeSet;

use rusqlite::{Connection, ErrorCode};

use crate::error::{Error, Result};
use crate::sql::split;

/// The application's own tables. This SQLite has no `vec0`, and so does not know that module's inner tables.
const TABLES: &str = "
    SELECT name, wr FROM builtin.pragma_table_list AS list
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

/// A table whose rows the dump has numbered from 1.
struct Renumbered {
    name: String,
    rows: i64,
}

/// `statements` are the dump's, and have run on `sqlite`.
pub fn check(sqlite: &Connection, statements: &[&str]) -> Result<()> {
    match find_shifted(sqlite, statements).map_err(Error::failed)? {
        None => Ok(()),
        Some(name) => Err(Error::failed(format!(
            "its search table {name} does not match its rows, which the dump may have renumbered. \
            Import the database's file, or dump it with `.dump --preserve-rowids`. If {name} has a \
            content table, and should index all of it, you can instead end the dump with: PRAGMA \
            writable_schema = RESET; INSERT INTO {name}({name}) VALUES ('rebuild');"
        ))),
    }
}

fn find_shifted(sqlite: &Connection, statements: &[&str]) -> rusqlite::Result<Option<String>> {
    // A dump makes its virtual tables by writing the schema, which must be read again.
    sqlite.execute_batch("PRAGMA writable_schema = RESET")?;
    let mut tables = sqlite.prepare(VIRTUAL_TABLES)?;
    let tables: Vec<(String, String)> =
        tables.query_map([], |row| row.try_into())?.collect::<rusqlite::Result<_>>()?;
    if tables.is_empty() {
        return Ok(None);
    }
    let filled =
        BTreeSet::from_iter(statements.iter().filter_map(|sql| filled_without_rowids(sql)));
    let renumbered = renumbered(sqlite, &filled)?;
    for (name, sql) in tables {
        let is_copied = |suffix| filled.contains(&format!("{name}_{suffix}").to_ascii_lowercase());
        let module = module_of(&sql).unwrap_or_default();
        let is_shifted = match content_of(&sql).as_deref() {
            _ if module.starts_with("rtree") => {
                unnamed::are_ids_lost(sqlite, &format!("{name}_rowid"), &renumbered)?
            }
            // One that declares a key of its own is taken to go by that.
            _ if module == "vec0" => {
                !words(&sql).any(|it| it == "primary")
                    && unnamed::are_ids_lost(sqlite, &format!("{name}_rowids"), &renumbered)?
            }
            _ if !is_copied("data") && !is_copied("segdir") => false,
            None => unnamed::is_copy_shifted(sqlite, &name, &renumbered)?,
            Some("") => unnamed::is_index_shifted(sqlite, &name, &renumbered)?,
            Some(content) => {
                let key = option(&sql, "content_rowid").unwrap_or_else(|| "rowid".to_owned());
                is_keyed_by(sqlite, content, &key, &renumbered)
                    && differs(sqlite, &name, &sql)
                        .unwrap_or_else(|| !has_same_ids(sqlite, &name, content, &key))
            }
        };
        if is_shifted {
            return Ok(Some(name));
        }
    }
    Ok(None)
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

fn renumbered(sqlite: &Connection, filled: &BTreeSet<String>) -> rusqlite::Result<Vec<Renumbered>> {
    let mut found = Vec::new();
    let tables = format!("{TABLES} AND {HAS_HIDDEN_ROWIDS}");
    for name in sqlite.prepare(&tables)?.query_map([], |row| row.get(0))? {
        let name: String = name?;
        if filled.contains(&name.to_ascii_lowercase()) {
            let count = format!("SELECT count(*) FROM {}", quoted(&name));
            found.push(Renumbered { rows: sqlite.query_row(&count, [], |row| row.get(0))?, name });
        }
    }
    Ok(found)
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

/// Whether the column `key` of a table or view may be the rowid of one of `tables`.
fn is_keyed_by(sqlite: &Connection, content: &str, key: &str, tables: &[Renumbered]) -> bool {
    const IS_VIEW: &str =
        "SELECT 1 FROM sqlite_schema WHERE type = 'view' AND name = ? COLLATE NOCASE";
    const OWNER: &str = "SELECT tbl_name FROM sqlite_schema WHERE rootpage = ?";
    if sqlite.query_row(IS_VIEW, [content], |_| Ok(())).is_err() {
        return is_rowid(key) && tables.iter().any(|it| it.name.eq_ignore_ascii_case(content));
    }
    // The compiled query names the root page of each table and index that it opens, through any views.
    let reads_one = || -> rusqlite::Result<bool> {
        let mut explain = sqlite.prepare(&format!("EXPLAIN SELECT * FROM {}", quoted(content)))?;
        let mut program = explain.query([])?;
        while let Some(step) = program.next()? {
            if step.get_ref("opcode")?.as_str() == Ok("OpenRead") {
                let root: i64 = step.get("p2")?;
                let name: String = sqlite.query_row(OWNER, [root], |row| row.get(0))?;
                if tables.iter().any(|it| it.name == name) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    };
    reads_one().unwrap_or(true)
}

/// Has the module compare its index with its content. `None` if it cannot, as when their columns' names differ.
fn differs(sqlite: &Connection, name: &str, create: &str) -> Option<bool> {
    let name = quoted(name);
    let check = match module_of(create).as_deref() {
        Some("fts5") => format!("INSERT INTO {name}({name}, rank) VALUES ('integrity-check', 1)"),
        _ => format!("INSERT INTO {name}({name}) VALUES ('integrity-check')"),
    };
    match sqlite.execute(&check, []) {
        Ok(_) => Some(false),
        Err(error) => {
            (error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)).then_some(true)
        }
    }
}

/// Whether a search table is known to have indexed just the keys that its content has now.
fn has_same_ids(sqlite: &Connection, name: &str, content: &str, key: &str) -> bool {
    let ids = format!("SELECT rowid FROM {}", quoted(&format!("{name}_docsize")));
    let keys = format!("SELECT {} FROM {}", quoted(key), quoted(content));
    holds(sqlite, &format!("NOT EXISTS ({ids} EXCEPT {keys}) AND NOT EXISTS ({keys} EXCEPT {ids})"))
        == Ok(true)
}

fn holds(sqlite: &Connection, condition: &str) -> rusqlite::Result<bool> {
    sqlite.query_row(&format!("SELECT {condition}"), [], |row| row.get(0))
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

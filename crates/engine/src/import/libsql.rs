//! Taking over the vector indexes of a file that libSQL wrote.
//!
//! libSQL leaves such an index's own b-tree empty, and keeps a graph in shadow tables. Here the b-tree
//! has an entry for each row, and nothing would keep the graph up to date or remove deleted vectors from it.

use super::rows;
use crate::sql;
use crate::vfs::{Connection, SqliteError};

const SETTINGS: &str = "libsql_vector_meta_shadow";
const INDEXES: &str = r#"
    SELECT name FROM sqlite_schema
    WHERE type = 'index' AND sql LIKE '%(%libsql\_vector\_idx%(%' ESCAPE '\'"#;

/// It must come before the integrity check, which such a file would fail.
///
/// A user's table may have the name of one of libSQL's. So a graph is dropped only if it has libSQL's columns,
/// and the table of settings lists its index. That table is dropped only if it lists nothing else.
pub(super) fn adopt_vector_indexes(file: &Connection) -> Result<(), SqliteError> {
    if columns(file, SETTINGS)? != ["name", "metadata"] {
        return Ok(());
    }
    let indexes = rows::<1>(file, INDEXES)?;
    let listed = rows::<1>(file, &format!("SELECT name FROM {SETTINGS}"))?;
    // So that a DROP changes no other table, and fires no trigger.
    sql::run_own(file, "PRAGMA foreign_keys = OFF")?;
    for [index] in &indexes {
        sql::run_own(file, &format!("REINDEX main.{}", quoted(index, '"')))?;
        let graph = format!("{index}_shadow");
        let is_libsqls = |it: &String| it == "rowid" || it.starts_with("index_key");
        if let [keys @ .., last] = &columns(file, &graph)?[..]
            && listed.as_flattened().contains(index)
            && last == "data"
            && !keys.is_empty()
            && keys.iter().all(is_libsqls)
        {
            sql::run_own(file, &format!("DROP TABLE {}", quoted(&graph, '"')))?;
        }
    }
    if !listed.is_empty() && listed.iter().all(|it| indexes.contains(it)) {
        sql::run_own(file, &format!("DROP TABLE {SETTINGS}"))?;
    }
    Ok(())
}

/// Their names, or none unless it is an ordinary table.
fn columns(file: &Connection, table: &str) -> Result<Vec<String>, SqliteError> {
    let table = quoted(table, '\'');
    let query = format!(
        "SELECT c.name FROM sqlite_schema AS t CROSS JOIN builtin.pragma_table_xinfo(t.name) AS c \
         WHERE t.type = 'table' AND t.rootpage AND t.name = {table}"
    );
    Ok(rows::<1>(file, &query)?.into_flattened())
}

fn quoted(text: &str, quote: char) -> String {
    format!("{quote}{}{quote}", text.replace(quote, &format!("{quote}{quote}")))
}

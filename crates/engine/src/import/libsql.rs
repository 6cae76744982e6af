//! Taking over the vector indexes of a file that libSQL wrote.
//!
//! libSQL leaves such an index's own b-tree empty, and keeps a graph in shadow tables. Here the b-tree
//! has an entry for each row, and nothing would keep the graph up to date or remove deleted vectors from it.

use super::rows;
use crate::sql;
use crate::vfs::{Connection, SqliteError};

const HAS_GRAPHS: &str =
    "SELECT 1 FROM sqlite_schema WHERE type = 'table' AND name = 'libsql_vector_meta_shadow'";
const PLAN: &str = r#"
    SELECT format('REINDEX main."%w"', name), format('DROP TABLE IF EXISTS "%w_shadow"', name)
    FROM sqlite_schema WHERE type = 'index' AND sql LIKE '%(%libsql\_vector\_idx%(%' ESCAPE '\'"#;

/// It must come before the integrity check, which such a file would fail.
pub(super) fn adopt_vector_indexes(file: &Connection) -> Result<(), SqliteError> {
    if sql::run_own(file, HAS_GRAPHS)?.is_none() {
        return Ok(());
    }
    // So that a DROP changes no other table, and fires no trigger.
    sql::run_own(file, "PRAGMA foreign_keys = OFF")?;
    for statement in rows::<2>(file, PLAN)?.as_flattened() {
        sql::run_own(file, statement)?;
    }
    sql::run_own(file, "DROP TABLE libsql_vector_meta_shadow").map(drop)
}

//! Giving the chunks of a `sqlite-vec` table their rowids back, after a dump has renumbered them.
//!
//! That module finds a chunk of vectors or metadata by its true rowid, and keeps a copy of it in a column
//! called `rowid`. A dump keeps only the column. So once a chunk has been freed, the rows of a file that
//! was made from a dump would read other rows' vectors.

use super::rows;
use crate::sql;
use crate::vfs::{Connection, SqliteError};

/// Each stray chunk first gets a negative rowid, since another may still have its own.
const PLAN: &str = r#"
    SELECT format('UPDATE OR ABORT main."%w" SET _rowid_ = -rowid WHERE _rowid_ <> rowid', chunks.name),
        format('UPDATE OR ABORT main."%w" SET _rowid_ = rowid WHERE _rowid_ <> rowid', chunks.name)
    FROM sqlite_schema AS owner CROSS JOIN sqlite_schema AS chunks
    WHERE owner.sql LIKE 'CREATE VIRTUAL TABLE %USING%vec0%' AND chunks.type = 'table'
        AND rtrim(chunks.name, '0123456789')
            IN (owner.name || '_vector_chunks', owner.name || '_metadatachunks')
        AND chunks.sql LIKE '%(rowid PRIMARY KEY,%BLOB NOT NULL)'"#;

/// The file's schema must have been judged, so that no such table has a trigger.
pub(super) fn restore_rowids(file: &Connection) -> Result<(), SqliteError> {
    for statements in rows::<2>(file, PLAN)? {
        file.allow_writes_to_shadow_tables();
        statements.iter().try_for_each(|statement| sql::run_own(file, statement).map(drop))?;
    }
    Ok(())
}

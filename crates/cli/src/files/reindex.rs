//! Rebuilding the indexes that another version of SQLite computes differently.
//!
//! Older versions write a real as text with 15 digits, and ours with up to 17. So in a file that is
//! sound for them, an index of such texts disagrees with its rows for us. A node rightly refuses it,
//! since changing those rows would corrupt the index. Such an index holds nothing of its own, so it
//! can be rebuilt. No other is, so that one which disagrees with its table still shows damage.

use std::path::Path;

use rusqlite::{Connection, Result};

use crate::sql::dump;

/// Indexes on expressions or virtual columns, and partial ones. Each row is a name, a query that says
/// whether it needs rebuilding, and the statement that does so.
const COMPUTED_INDEXES: &str = r#"
    SELECT list.name, 'SELECT 1', format('REINDEX main."%w"', list.name)
    FROM sqlite_schema AS owner, builtin.pragma_index_list(owner.name) AS list
    WHERE owner.type = 'table' AND owner.rootpage AND (list.partial OR EXISTS (
        SELECT 1 FROM builtin.pragma_index_xinfo(list.name) WHERE cid = -2
        OR cid IN (SELECT cid FROM builtin.pragma_table_xinfo(owner.name) WHERE hidden = 2)))"#;

/// The same for search tables that keep their own content, which need it if that has a real.
const SEARCH_TABLES: &str = r#"
    SELECT search.name,
        format('SELECT 1 FROM "%w" WHERE ''real'' IN (%s)', content.name,
            (SELECT group_concat(format('typeof("%w")', name)) FROM builtin.pragma_table_info(content.name))),
        format('INSERT INTO "%w" ("%w") VALUES (''rebuild'')', search.name, search.name)
    FROM sqlite_schema AS search, builtin.pragma_table_list(search.name || '_content') AS content
    WHERE search.type = 'table' AND NOT search.rootpage AND content.type = 'shadow'"#;

/// Returns the names of the indexes and search tables that it has rebuilt.
pub fn rebuild(database: &Path) -> Result<Vec<String>> {
    let (sqlite, mut rebuilt) = (dump::open(database)?, Vec::new());
    for plan in [COMPUTED_INDEXES, SEARCH_TABLES] {
        for (name, is_needed, rebuild) in steps(&sqlite, plan)? {
            if sqlite.prepare(&is_needed)?.exists([])? {
                sqlite.execute(&rebuild, [])?;
                rebuilt.push(name);
            }
        }
    }
    sqlite.close().map_err(|(_, error)| error)?;
    Ok(rebuilt)
}

fn steps(sqlite: &Connection, plan: &str) -> Result<Vec<(String, String, String)>> {
    sqlite.prepare(plan)?.query_map([], |row| row.try_into())?.collect()
}

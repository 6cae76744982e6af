//! Finding the foreign keys of an imported file that can change rows.
//!
//! Stock SQLite starts with foreign keys off, and a stream starts with them on. So such a key may have done
//! nothing in the file, and begin to delete rows here.

use std::path::Path;

use reqwest::Url;
use rusqlite::{Connection, OpenFlags};

const CHILDREN: &str = "
    SELECT DISTINCT child.name FROM sqlite_schema AS child
    CROSS JOIN builtin.pragma_foreign_key_list(child.name) AS key
    WHERE child.type = 'table' AND child.rootpage
    AND (key.on_delete NOT IN ('NO ACTION', 'RESTRICT') OR key.on_update NOT IN ('NO ACTION', 'RESTRICT'))";

/// The tables that have such a key. `None` if SQLite cannot read the file, which a node will refuse.
pub fn children(file: &Path) -> Option<Vec<String>> {
    roost_node::initialize_sqlite();
    // Or SQLite would leave a log beside a file that is in WAL mode.
    let url = format!("{}?immutable=1", Url::from_file_path(file.canonicalize().ok()?).ok()?);
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let sqlite = Connection::open_with_flags(url, flags).ok()?;
    let mut query = sqlite.prepare(CHILDREN).ok()?;
    query.query_map([], |row| row.get(0)).ok()?.collect::<Result<_, _>>().ok()
}

pub fn warning(children: &[String]) -> Option<String> {
    let tables = match children {
        [] => return None,
        [only] => only.clone(),
        [first, rest @ ..] => format!("{first} and {} more", rest.len()),
    };
    Some(format!(
        "Foreign keys are on here, and off by default in SQLite. So deleting, replacing or updating a \
         parent row now cascades to {tables}. If the application never turned them on, change its \
         INSERT OR REPLACE to an upsert, or remove those ON DELETE and ON UPDATE clauses."
    ))
}

//! Removing deleted data from the tables that SQLite derives from a user's rows.
//!
//! - A full-text index records a deletion in a new segment. The deleted words stay until a merge.
//! - An R-tree's node keeps a copy of its last cell when it shrinks.
//! - An imported file may have samples of index keys in `sqlite_stat4`, which Roost never updates.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use roost_format::{Evidence, Page};
use roost_protocol::scheduler::memory::{Holder, OverShare};

use super::btree::{BtreePage, usable_bytes, varint};
use crate::import::{Header, ImportError, rows};
use crate::vfs::{Connection, SqliteError};
use crate::{Engine, Offload, Spool, sql};

const SCHEMA_PAGES_AT_ONCE: usize = 8;

/// For the connection that runs [`PURGE_PLAN`], which must not be defensive. With no journal, a
/// statement that fails while it runs leaves the copy unusable.
pub const PURGE_SETTINGS: [&str; 3] =
    ["PRAGMA importing = ON", "PRAGMA journal_mode = OFF", "PRAGMA foreign_keys = OFF"];

/// The start of a query, which names a database's `plain` tables, its `searches` and its `rtrees`.
///
/// A module is known by its shadow tables, and a search table also by a hidden column of its own name.
/// (`pragma_table_list` would compile every view.) An R-tree's node has a header of four bytes, the
/// last two of which count its cells, and a cell has a rowid and four bytes for each coordinate.
/// `used` is an expression for the bytes that those take.
macro_rules! derived_tables {
    () => {
        r#"
    WITH plain AS MATERIALIZED (SELECT lower(name) AS name FROM sqlite_schema WHERE type LIKE 'table' AND rootpage),
    modules AS MATERIALIZED (SELECT lower(name) AS name, sql FROM sqlite_schema WHERE type LIKE 'table' AND NOT rootpage),
    indexed_by_words AS MATERIALIZED (SELECT name FROM modules
        WHERE name || '_idx' IN plain AND name || '_data' IN plain
        OR name || '_segdir' IN plain AND name || '_segments' IN plain),
    noded AS MATERIALIZED (SELECT name FROM modules WHERE sql LIKE '%using%rtree%'
        AND name || '_node' IN plain AND name || '_parent' IN plain AND name || '_rowid' IN plain),
    searches AS (SELECT name FROM indexed_by_words
        WHERE name IN (SELECT lower(it.name) FROM pragma_table_xinfo(indexed_by_words.name) it WHERE hidden)),
    rtrees AS (SELECT name, format('4 + %d * json_extract(''0x'' || hex(substr(data, 3, 2)), ''$'')',
        8 + 4 * ((SELECT count(*) - 1 FROM pragma_table_info(noded.name))
            - (SELECT count(*) - 2 FROM pragma_table_info(noded.name || '_rowid')))) AS used FROM noded)"#
    };
}

/// A query whose rows are the statements that purge a database.
pub const PURGE_PLAN: &str = concat!(
    derived_tables!(),
    r#"
    SELECT format('INSERT INTO "%w" ("%w") VALUES (''optimize'')', name, name) FROM searches
    UNION ALL
    SELECT format('UPDATE "%w_node" SET data = (SELECT unhex(hex(substr(data, 1, used)) '
        || '|| hex(zeroblob(length(data) - used))) FROM (SELECT %s AS used))', name, used) FROM rtrees
    UNION ALL
    SELECT 'DELETE FROM ' || name FROM plain WHERE name GLOB 'sqlite_stat[234]'"#
);

/// A query whose rows are queries. If none of those gives a row, the database has nothing to purge.
///
/// A deletion always begins a new segment, and a merge drops it once no level is above the merge's own.
/// So an index is clean if it has no segment, or one on its highest level.
/// In FTS3 a lone segment is clean unless an incremental merge wrote it, which may keep deletions. Such a segment
/// ends in a block that is NULL.
/// FTS5 keeps its levels in row 10: four bytes, the counts of levels and of segments, a counter, and then two
/// zeros for each empty level. With `contentless_delete` the fifth byte is 255, and with `secure-delete` the
/// version is 5. Both delete without a new segment, so neither counts as clean.
const SEARCH_FOR_DELETED_DATA: &str = concat!(
    derived_tables!(),
    r#"
    SELECT format('SELECT 1 FROM "%w_config" WHERE k = ''version'' AND v <> 4 UNION ALL SELECT 1 FROM '
        || '(SELECT block, json_extract(''0x'' || hex(substr(block, 5, 1)), ''$'') AS levels, '
        || 'hex(substr(block, 6, 1)) AS segments FROM "%w_data" WHERE id = 10) '
        || 'WHERE levels = 255 OR segments > ''01'' OR segments = ''01'' '
        || 'AND NOT instr(substr(block, 8), unhex(hex(zeroblob(2 * levels - 1)) || ''01''))', name, name)
    FROM searches WHERE name || '_idx' IN plain AND name || '_config' IN plain
    UNION ALL
    SELECT format('SELECT 1 FROM "%w_segdir" GROUP BY level / 1024 HAVING count(*) > 1 UNION ALL '
        || 'SELECT 1 FROM "%w_segdir" CROSS JOIN "%w_segments" ON blockid = CAST(end_block AS INTEGER) '
        || 'WHERE typeof(block) = ''null'' LIMIT 1', name, name, name)
    FROM searches WHERE name || '_segdir' IN plain AND name || '_segments' IN plain
    UNION ALL
    SELECT format('SELECT 1 FROM (SELECT substr(data, 1 + %s) AS spare FROM "%w_node") '
        || 'WHERE spare <> zeroblob(length(spare)) LIMIT 1', used, name) FROM rtrees
    UNION ALL
    SELECT format('SELECT 1 FROM %s LIMIT 1', name) FROM plain WHERE name GLOB 'sqlite_stat[234]'"#
);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PurgeError {
    /// It would fail again, as it does on a damaged index.
    #[error("{0}")]
    Impossible(String),
    /// The database is not to blame.
    #[error("the node could not rewrite the file")]
    Unavailable,
    #[error(transparent)]
    OverShare(OverShare),
}

/// Whether the schema has a table that [`PURGE_PLAN`] may change. It reads only the schema's pages.
pub async fn needs_purge<E, F: Future<Output = Result<Page, E>>>(
    first_page: &Page,
    page_count: u32,
    read: impl Fn(u32) -> F,
) -> Result<bool, E> {
    let usable_bytes = usable_bytes(first_page);
    let examine = |number, page: &Page, children: &mut Vec<u32>| {
        BtreePage::parse(number, page, usable_bytes).is_some_and(|page| {
            children.extend(page.children());
            page.cells().flatten().any(|cell| is_derived(cell.local) == Some(true))
        })
    };
    let (mut unread, mut seen) = (Vec::new(), BTreeSet::new());
    let mut is_found = examine(1, first_page, &mut unread);
    while !is_found && !unread.is_empty() {
        unread.retain(|&number| (2..=page_count).contains(&number) && seen.insert(number));
        let level = std::mem::take(&mut unread);
        let mut pages = stream::iter(level.clone()).map(&read).buffered(SCHEMA_PAGES_AT_ONCE);
        for number in level {
            let page = pages.try_next().await?.expect("one for each number");
            is_found |= examine(number, &page, &mut unread);
        }
    }
    Ok(is_found)
}

/// Judges the start of a row of `sqlite_schema`, whose first columns are a type, two names and a root page.
fn is_derived(record: &[u8]) -> Option<bool> {
    let mut at = 0;
    let mut next = || usize::try_from(u32::try_from(varint(record, &mut at)?).ok()?).ok();
    let (header_bytes, texts, root) = (next()?, [next()?, next()?, next()?], next()?);
    let values = record.get(header_bytes..)?;
    // Without its zeros, ASCII reads the same in UTF-16.
    let letters = values.iter().filter(|&&byte| byte != 0).map(u8::to_ascii_lowercase);
    let start = Vec::from_iter(letters.take("tablesqlite_stat4".len()));
    let name = start.strip_prefix(b"table")?;
    let root_at = texts.iter().map(|serial_type| serial_type.saturating_sub(12) / 2).sum::<usize>();
    let is_virtual = match root {
        8 => true,
        // The oldest format spells a zero out. If that is on an overflow page, it may be one.
        1..=6 => values.iter().skip(root_at).take(root).all(|&byte| byte == 0),
        _ => false,
    };
    Some(is_virtual || name.starts_with(b"sqlite_stat") && name != b"sqlite_stat1")
}

impl Engine {
    /// Runs [`PURGE_PLAN`] on a copy of a database, and returns the copy with its new count of pages.
    /// If it crashes SQLite, that is put down to `evidence`.
    pub async fn purge<S: Spool + 'static>(
        &self,
        holder: &Holder,
        copy: S,
        evidence: Option<Evidence>,
        offload: &dyn Offload,
    ) -> Result<(S, u32), PurgeError> {
        let len_bytes = copy.len_bytes();
        let work = |engine: &Engine, usual: &_, [copy]: &mut [S; 1]| {
            engine.with_file(usual, copy, None, |file, _| Ok(run_plan(file)?))
        };
        let ([mut copy], ()) =
            self.work_on_files(holder, [copy], len_bytes, evidence, offload, work).await?;
        let page_count = Header::settle(&mut copy).await?.page_count;
        Ok((copy, page_count))
    }

    /// Whether [`Self::purge`] may have anything to remove. It only reads, and of a search index only a few pages.
    pub async fn may_have_deleted_data<S: Spool + 'static>(
        &self,
        holder: &Holder,
        file: S,
        evidence: Option<Evidence>,
        offload: &dyn Offload,
    ) -> Result<bool, PurgeError> {
        let len_bytes = file.len_bytes();
        let work = |engine: &Engine, usual: &_, [file]: &mut [S; 1]| {
            engine.with_file(usual, file, None, |file, _| Ok(search_for_deleted_data(file)?))
        };
        Ok(self.work_on_files(holder, [file], len_bytes, evidence, offload, work).await?.1)
    }
}

fn prepare(file: &Connection) -> Result<(), SqliteError> {
    file.allow_writes_to_shadow_tables();
    PURGE_SETTINGS.into_iter().try_for_each(|setting| sql::run_own(file, setting).map(drop))
}

fn search_for_deleted_data(file: &Connection) -> Result<bool, SqliteError> {
    prepare(file)?;
    for [query] in rows(file, SEARCH_FOR_DELETED_DATA)? {
        if !rows::<1>(file, &query)?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn run_plan(file: &Connection) -> Result<(), SqliteError> {
    prepare(file)?;
    rows(file, PURGE_PLAN)?.iter().try_for_each(|[purge]| sql::run_own(file, purge).map(drop))
}

impl From<ImportError> for PurgeError {
    fn from(error: ImportError) -> Self {
        match error {
            ImportError::BadFile(_) | ImportError::TooLarge => Self::Impossible(error.to_string()),
            ImportError::Unavailable => Self::Unavailable,
            ImportError::OverShare(refusal) => Self::OverShare(refusal),
        }
    }
}

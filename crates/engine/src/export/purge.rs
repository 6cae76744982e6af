//! Removing deleted data from the tables that SQLite derives from a user's rows.
//!
//! - A full-text index records a deletion in a new segment. The deleted words stay until a merge.
//! - An R-tree's node keeps a copy of its last cell when it shrinks.
//! - An imported file may have samples of index keys in `sqlite_stat4`, which Roost never updates.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use roost_format::{Evidence, PAGE_BYTES, Page};
use roost_memory::{Holder, OverShare};

use super::btree::{BtreePage, usable_bytes, varint};
use super::shorten::{ROOT_PAGES, ShortenError, shorten};
use crate::engine::Engine;
use crate::import::{Header, ImportError, rows};
use crate::limits::Limits;
use crate::outside::{Offload, Spool};
use crate::sql;
use crate::vfs::{Connection, SqliteError};

const SCHEMA_PAGES_AT_ONCE: usize = 8;

/// For the connection that runs a [plan](PurgeBy::plan), which must not be defensive. With no journal, a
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
        WHERE name IN (SELECT lower(it.name) FROM builtin.pragma_table_xinfo(indexed_by_words.name) it WHERE hidden)),
    rtrees AS (SELECT name, format('4 + %d * json_extract(''0x'' || hex(substr(data, 3, 2)), ''$'')',
        8 + 4 * ((SELECT count(*) - 1 FROM builtin.pragma_table_info(noded.name))
            - (SELECT count(*) - 2 FROM builtin.pragma_table_info(noded.name || '_rowid')))) AS used FROM noded)"#
    };
}
pub(super) use derived_tables;

/// `$command` is an expression for what a search table is told to do.
macro_rules! plan {
    ($command:literal) => {
        concat!(
            derived_tables!(),
            r#"
    SELECT format('INSERT INTO "%w" ("%w") VALUES (%Q)', name, name, "#,
            $command,
            r#") FROM searches JOIN modules USING (name)
    UNION ALL
    SELECT format('UPDATE "%w_node" SET data = (SELECT unhex(hex(substr(data, 1, used)) '
        || '|| hex(zeroblob(length(data) - used))) FROM (SELECT %s AS used))', name, used) FROM rtrees
    UNION ALL
    SELECT 'DELETE FROM ' || name FROM plain WHERE name GLOB 'sqlite_stat[234]'"#
        )
    };
}

/// How a purge gets the deleted words out of a search index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PurgeBy {
    Merging,
    /// From the table's rows, if it has them itself. It is slower, but needs nothing of an index that is
    /// damaged, and never holds all the entries of a word at once, as a merge in FTS3 does.
    Rebuilding,
}

impl PurgeBy {
    /// A query whose rows are the statements that purge a database.
    pub fn plan(self) -> &'static str {
        match self {
            Self::Merging => plan!("'optimize'"),
            Self::Rebuilding => plan!(
                "iif(name || '_content' IN plain AND replace(sql, ' ', '') NOT LIKE '%content=%', \
                 'rebuild', 'optimize')"
            ),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PurgeError {
    /// It would fail again, as it does on a damaged index.
    #[error("{0}")]
    Impossible(String),
    /// It may well succeed on a node that is less busy.
    #[error("it took too long")]
    TooSlow,
    /// The database is not to blame.
    #[error("the node could not rewrite the file")]
    Unavailable,
    #[error(transparent)]
    OverShare(OverShare),
}

/// Whether the schema has a table that a purge may change. It reads only the schema's pages.
pub async fn needs_purge<E, F: Future<Output = Result<Page, E>>>(
    first_page: &Page,
    page_count: u32,
    read: impl Fn(u32) -> F,
) -> Result<bool, E> {
    schema_has(is_derived, first_page, page_count, read).await
}

/// The same for a table whose name begins as that of timers does.
pub async fn may_have_timers<E, F: Future<Output = Result<Page, E>>>(
    first_page: &Page,
    page_count: u32,
    read: impl Fn(u32) -> F,
) -> Result<bool, E> {
    let is_it = |record: &[u8]| {
        let values = record.get(usize::try_from(varint(record, &mut 0)?).ok()?..)?;
        Some(name_of_table(values)?.starts_with(roost_format::TIMERS_TABLE.as_bytes()))
    };
    schema_has(is_it, first_page, page_count, read).await
}

/// `judge` is given the start of each row of `sqlite_schema`.
async fn schema_has<E, F: Future<Output = Result<Page, E>>>(
    judge: fn(&[u8]) -> Option<bool>,
    first_page: &Page,
    page_count: u32,
    read: impl Fn(u32) -> F,
) -> Result<bool, E> {
    let usable_bytes = usable_bytes(first_page);
    let examine = |number, page: &Page, children: &mut Vec<u32>| {
        BtreePage::parse(number, page, usable_bytes).is_some_and(|page| {
            children.extend(page.children());
            page.cells().flatten().any(|cell| judge(cell.local) == Some(true))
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

/// Its first letters, in lower case, if these `values` of a row of `sqlite_schema` are a table's.
fn name_of_table(values: &[u8]) -> Option<Vec<u8>> {
    // Without its zeros, ASCII reads the same in UTF-16.
    let mut letters = values.iter().filter(|&&byte| byte != 0).map(u8::to_ascii_lowercase);
    letters.by_ref().take(5).eq(*b"table").then(|| letters.take("sqlite_stat4".len()).collect())
}

/// Judges the start of a row of `sqlite_schema`, whose first columns are a type, two names and a root page.
fn is_derived(record: &[u8]) -> Option<bool> {
    let mut at = 0;
    let mut next = || usize::try_from(u32::try_from(varint(record, &mut at)?).ok()?).ok();
    let (header_bytes, texts, root) = (next()?, [next()?, next()?, next()?], next()?);
    let values = record.get(header_bytes..)?;
    let name = name_of_table(values)?;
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
    /// Purges a copy of a database, and returns the result with its count of pages. If it crashes SQLite,
    /// that is put down to `evidence`.
    pub async fn purge<S: Spool + 'static>(
        &self,
        holder: &Holder,
        copy: S,
        by: PurgeBy,
        evidence: Option<Evidence>,
        offload: &dyn Offload,
    ) -> Result<(S, u32), PurgeError> {
        let len_bytes = copy.len_bytes();
        let pages_before = (len_bytes / PAGE_BYTES as u64) as u32;
        let work = move |engine: &Engine, usual: &Limits, [copy]: &mut [S; 1]| {
            // For a while the copy holds an index twice.
            let roomy = Limits { database_bytes: 2 * usual.database_bytes, ..usual.clone() };
            engine.with_file(&roomy, copy, None, |file, _| {
                run_plan(file, by, pages_before)?;
                Ok(rows::<1>(file, ROOT_PAGES)?.into_flattened())
            })
        };
        let ([mut copy], roots) =
            self.work_on_files(holder, [copy], len_bytes, evidence, offload, work).await?;
        Box::pin(shorten(&mut copy, pages_before, &roots)).await?;
        let header = Header::settle(&mut copy).await?;
        if header.database_bytes() > self.0.limits.database_bytes {
            return Err(ImportError::TooLarge.into());
        }
        Ok((copy, header.page_count))
    }
}

pub(super) fn prepare(file: &Connection) -> Result<(), SqliteError> {
    file.allow_writes_to_shadow_tables();
    PURGE_SETTINGS.into_iter().try_for_each(|setting| sql::run_own(file, setting).map(drop))
}

fn run_plan(file: &Connection, by: PurgeBy, pages_before: u32) -> Result<(), SqliteError> {
    prepare(file)?;
    rows(file, by.plan())?.iter().try_for_each(|[purge]| sql::run_own(file, purge).map(drop))?;
    let growth = sql::run_own(file, "PRAGMA page_count")?.unwrap_or(0) - i64::from(pages_before);
    if growth > 0 {
        rows::<0>(file, &format!("PRAGMA incremental_vacuum({growth})"))?;
    }
    Ok(())
}

impl From<ShortenError> for PurgeError {
    fn from(error: ShortenError) -> Self {
        match error {
            ShortenError::Damaged => Self::Impossible(error.to_string()),
            ShortenError::Io(_) => Self::Unavailable,
        }
    }
}

impl From<ImportError> for PurgeError {
    fn from(error: ImportError) -> Self {
        match error {
            _ if error == ImportError::too_slow() => Self::TooSlow,
            ImportError::BadFile(_) | ImportError::TooLarge => Self::Impossible(error.to_string()),
            ImportError::Unavailable => Self::Unavailable,
            ImportError::OverShare(refusal) => Self::OverShare(refusal),
        }
    }
}

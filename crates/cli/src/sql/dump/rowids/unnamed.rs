//! Judging a search table that names no content table.
//!
//! Only the application's queries say what its ids stand for. So this goes by what the dump shows: a trigger
//! that fills it with a table's rowids, ids that no table has any longer, and text copied from another row.

use rusqlite::{Connection, Params, Result};

use super::{Renumbered, TABLES, holds, is_rowid, quoted, words};

const COLUMNS: &str = "SELECT name FROM builtin.pragma_table_xinfo(?)";

/// The ids of a search table's rows.
struct Ids {
    /// The quoted name of an inner table, or a subquery, that has them as its `rowid`.
    table: String,
    count: i64,
    lowest: i64,
    highest: i64,
}

impl Ids {
    /// `None` if there is no such inner table, or it is empty.
    fn read(sqlite: &Connection, inner: &str) -> Option<Self> {
        Self::of(sqlite, quoted(inner))
    }

    /// For an FTS5 table that keeps no sizes, and so has its ids only in its index.
    fn read_index(sqlite: &Connection, name: &str) -> Option<Self> {
        let words = format!("temp.{}", quoted(&format!("_roost_words_of_{name}")));
        let create = format!(
            "CREATE VIRTUAL TABLE {words} USING fts5vocab(main, {}, instance)",
            quoted(name)
        );
        sqlite.execute(&create, []).ok()?;
        Self::of(sqlite, format!("(SELECT DISTINCT doc AS rowid FROM {words})"))
    }

    fn of(sqlite: &Connection, table: String) -> Option<Self> {
        let extent = format!("SELECT count(*), min(rowid), max(rowid) FROM {table}");
        let (count, lowest, highest) = sqlite.query_row(&extent, [], |row| row.try_into()).ok()?;
        Some(Self { table, count, lowest, highest })
    }

    fn are_rowids_of(&self, table: &Renumbered) -> bool {
        self.lowest >= 1 && self.highest <= table.rows
    }

    /// Whether the table lacks some of them as rowids, but has enough rows to have had them all.
    fn may_be_lost_by(&self, table: &Renumbered) -> bool {
        (self.count..self.highest).contains(&table.rows)
    }

    /// Whether a renumbered table has just one row for each of them, and no table has even half of them now.
    /// Less shows nothing, since an index may stand alone, or keep the ids of deleted rows.
    fn are_plainly_lost(&self, sqlite: &Connection, renumbered: &[Renumbered]) -> Result<bool> {
        let has_half = |column: &str| format!("2 * count(DISTINCT {column}) >= {}", self.count);
        Ok(renumbered.iter().any(|it| it.rows == self.count && self.may_be_lost_by(it))
            && !self.are_in_a_column(sqlite, renumbered, has_half)?)
    }

    /// Whether some table has each of them once.
    fn are_kept(&self, sqlite: &Connection, renumbered: &[Renumbered]) -> Result<bool> {
        let count = self.count;
        self.are_in_a_column(sqlite, renumbered, |column| {
            format!("count(*) = {count} AND count(DISTINCT {column}) = {count}")
        })
    }

    /// Whether `test` holds for the rows that have them in some column, or as rowids that the dump has kept.
    fn are_in_a_column(
        &self,
        sqlite: &Connection,
        renumbered: &[Renumbered],
        test: impl Fn(&str) -> String,
    ) -> Result<bool> {
        for table in sqlite.prepare(TABLES)?.query_map([], |row| row.try_into())? {
            let (table, is_without_rowid): (String, bool) = table?;
            let mut columns = texts(sqlite, COLUMNS, [&table])?;
            if !is_without_rowid && renumbered.iter().all(|it| it.name != table) {
                columns.push("_rowid_".to_owned());
            }
            let (table, ids) = (quoted(&table), &self.table);
            for column in columns.iter().map(|it| quoted(it)) {
                let test = test(&column);
                let query =
                    format!("{test} FROM {table} WHERE {column} IN (SELECT rowid FROM {ids})");
                // A generated column may need a function that only the application has.
                if holds(sqlite, &query) == Ok(true) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// For a search table with `content=''`.
pub fn is_index_shifted(
    sqlite: &Connection,
    name: &str,
    renumbered: &[Renumbered],
) -> Result<bool> {
    let ids = Ids::read(sqlite, &format!("{name}_docsize"));
    let has_sizes = ids.is_some();
    let Some(ids) = ids.or_else(|| Ids::read_index(sqlite, name)) else { return Ok(false) };
    for table in renumbered {
        if !ids.are_rowids_of(table) && gives_its_rowids(sqlite, table, name)? {
            return Ok(true);
        }
    }
    if !has_sizes {
        return ids.are_plainly_lost(sqlite, renumbered);
    }
    Ok(renumbered.iter().any(|it| ids.may_be_lost_by(it)) && !ids.are_kept(sqlite, renumbered)?)
}

/// For an R-tree or a `vec0` table, whose ids are the rowids of `inner`.
pub fn are_ids_lost(sqlite: &Connection, inner: &str, renumbered: &[Renumbered]) -> Result<bool> {
    Ids::read(sqlite, inner).map_or(Ok(false), |ids| ids.are_plainly_lost(sqlite, renumbered))
}

/// For a search table that keeps its own text. Gaps in its ids show nothing by themselves, since it may
/// stand alone, or be joined by a key in one of its columns.
pub fn is_copy_shifted(sqlite: &Connection, name: &str, renumbered: &[Renumbered]) -> Result<bool> {
    let content = format!("{name}_content");
    let Some(ids) = Ids::read(sqlite, &content) else { return Ok(false) };
    for table in renumbered {
        let is_shifted = if gives_its_rowids(sqlite, table, name)? {
            !ids.are_rowids_of(table) || compare(sqlite, &content, &table.name)?.is_misplaced
        } else if ids.may_be_lost_by(table) {
            let copied = compare(sqlite, &content, &table.name)?;
            copied.is_misplaced && !copied.has_key && !ids.are_kept(sqlite, renumbered)?
        } else {
            false
        };
        if is_shifted {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What the columns that a search table has copied from a table show.
#[derive(Default)]
struct Copied {
    /// One has its values under other rowids than the table does.
    is_misplaced: bool,
    /// One is in a unique key of the table.
    has_key: bool,
}

fn compare(sqlite: &Connection, content: &str, table: &str) -> Result<Copied> {
    const KEYS: &str =
        "SELECT info.name FROM builtin.pragma_index_list(?) AS list, builtin.pragma_index_info(list.name) AS info
        WHERE list.\"unique\" AND info.name NOT NULL";
    let (keys, sources) = (texts(sqlite, KEYS, [table])?, texts(sqlite, COLUMNS, [table])?);
    let columns = texts(sqlite, COLUMNS, [content])?;
    let (content, table, mut copied) = (quoted(content), quoted(table), Copied::default());
    // The first column is the id.
    for column in columns.iter().skip(1).map(|it| format!("{content}.{}", quoted(it))) {
        let values = format!("SELECT {column} FROM {content} WHERE {column} <> ''");
        let (mut is_copy, mut is_in_place) = (false, false);
        for source in &sources {
            let originals = format!("SELECT {} FROM {table}", quoted(source));
            let has_all = format!("EXISTS ({values}) AND NOT EXISTS ({values} EXCEPT {originals})");
            if holds(sqlite, &has_all) == Ok(true) {
                let moved = format!(
                    "{values} AND {column} IS NOT ({originals} WHERE _rowid_ = {content}.rowid)"
                );
                is_copy = true;
                is_in_place |= !sqlite.prepare(&moved)?.exists([])?;
                copied.has_key |= keys.contains(source);
            }
        }
        copied.is_misplaced |= is_copy && !is_in_place;
    }
    Ok(copied)
}

/// Whether a trigger on the table inserts into the search table with `new.rowid` as the id.
fn gives_its_rowids(sqlite: &Connection, table: &Renumbered, search: &str) -> Result<bool> {
    const TRIGGERS: &str =
        "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE";
    let inserts_it = |statement: &[String]| {
        let is_target =
            |it: &[String]| it[0] == "into" && it[1].eq_ignore_ascii_case(search) && it[2] == "(";
        let Some(start) = statement.windows(3).position(is_target) else { return false };
        let mut columns = statement[start..].iter().take_while(|it| *it != ")");
        let is_new_rowid = |it: &[String]| {
            ["(", ",", "select"].contains(&&*it[0])
                && it[1] == "new"
                && it[2] == "."
                && is_rowid(&it[3])
                && [",", ")"].contains(&&*it[4])
        };
        columns.any(|it| is_rowid(it) || it == "docid") && statement.windows(5).any(is_new_rowid)
    };
    let triggers = texts(sqlite, TRIGGERS, [&table.name])?;
    Ok(triggers.iter().any(|sql| Vec::from_iter(words(sql)).split(|it| it == ";").any(inserts_it)))
}

fn texts(sqlite: &Connection, query: &str, params: impl Params) -> Result<Vec<String>> {
    sqlite.prepare(query)?.query_map(params, |row| row.get(0))?.collect()
}

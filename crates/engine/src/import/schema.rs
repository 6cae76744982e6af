//! Holding a file's schema against the sandbox.
//!
//! A file can have anything at all in `sqlite_schema`. Rather than list what is dangerous, we put
//! each of its statements to an empty database, as a client would have to. So an import can bring
//! in nothing that SQL could not, whatever the sandbox comes to forbid.
//!
//! Nor may it refuse what SQL can make, or an export would be no backup. SQL can drop or rename what an
//! object refers to, so there may be no order in which all could be made again. Each table or view is
//! therefore judged alone, with its indexes and triggers. What the body of a view or a trigger does is
//! judged when it runs, as it is for one that a client has made.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use roost_hrana::ValueRef;

use super::{ImportError, rows, texts};
use crate::context::Kind;
use crate::limits::Limits;
use crate::sql;
use crate::vfs::{Connection, SqliteError};

/// A row that a DROP or an ALTER could miss. SQLite has held the names and types against the statements,
/// but only as far as their first NUL, and not for an index that a constraint has made. And it has
/// passed over a second row of one name, if that says `IF NOT EXISTS`.
const MISSPELT: &str = "SELECT name FROM sqlite_schema \
    WHERE (type, name, tbl_name) IS NOT (format('%s', type), format('%s', name), format('%s', tbl_name)) \
    OR typeof(rootpage) != 'integer' \
    OR sql IS NULL AND NOT (type = 'index' \
        AND rtrim(name, '0123456789') = 'sqlite_autoindex_' || tbl_name || '_' \
        AND tbl_name IN (SELECT name FROM sqlite_schema WHERE type = 'table')) \
    UNION ALL SELECT name FROM sqlite_schema GROUP BY lower(name), type = 'trigger' HAVING count(*) > 1 \
    LIMIT 1";
const KIND_AND_OWNER: &str = "format('%s', type), lower(format('%s', tbl_name))";
/// SQLite's own tables and indexes are left to the integrity check, if they are as SQLite makes them.
const IS_JUDGED: &str = "sql IS NOT NULL AND NOT (name GLOB 'sqlite_s*' AND \
    replace(replace(lower(sql), ', ', ','), ' (', '(') IN (\
    'create table sqlite_sequence(name,seq)', \
    'create table sqlite_stat1(tbl,idx,stat)', \
    'create table sqlite_stat2(tbl,idx,sampleno,sample)', \
    'create table sqlite_stat3(tbl,idx,neq,nlt,sample)', \
    'create table sqlite_stat3(tbl,idx,neq,nlt,ndlt,sample)', \
    'create table sqlite_stat4(tbl,idx,neq,nlt,ndlt,sample)'))";

/// The tables that one statement has made, each with whether it is virtual.
const MADE: &str = "SELECT lower(name), iif(rootpage, '', 'virtual') FROM sqlite_schema \
    WHERE type = 'table' AND name != 'sqlite_sequence'";

pub(super) fn replay(
    file: &Connection,
    empty: &Connection,
    limits: &Limits,
) -> Result<(), ImportError> {
    sql::run_own(empty, "PRAGMA importing = ON")?;
    sql::run_own(empty, "BEGIN")?;
    if file.schema_bytes() > limits.schema_bytes() {
        let most = limits.schema_bytes();
        return Err(ImportError::BadFile(format!("its schema takes over {most} bytes")));
    }
    let mut replay = Replay { empty, inner: BTreeSet::new(), irregular: BTreeSet::new() };
    for rowid in in_order(file)? {
        let query =
            format!("SELECT {KIND_AND_OWNER}, name, sql FROM sqlite_schema WHERE rowid = {rowid}");
        // While the statement is at the row, the request pays for a copy of its texts.
        sql::with_own(file, &query, |mut object| {
            object.step()?;
            let [kind, owner, name, text] = texts(&object);
            let verdict = replay.judge(&kind, &owner, &text);
            if !file.context().tick() {
                return Ok(Err(ImportError::too_slow()));
            }
            Ok(verdict.map_err(|why| {
                ImportError::BadFile(format!("its schema is not allowed, at {name:?}: {why}"))
            }))
        })??;
    }
    if let Some([name]) = rows(file, MISSPELT)?.first() {
        let why = format!("its schema's row for {name:?} is not as SQLite would write it");
        return Err(ImportError::BadFile(why));
    }
    Ok(())
}

/// The row of each table or view, and then those of what belongs to it. SQLite could not sort them by
/// name, since each index has its table's, which together may be far larger than the parsed schema.
fn in_order(file: &Connection) -> Result<impl Iterator<Item = i64>, SqliteError> {
    let query = format!("SELECT {KIND_AND_OWNER}, rowid FROM sqlite_schema WHERE {IS_JUDGED}");
    sql::with_own(file, &query, |mut objects| {
        let mut order = Vec::new();
        while objects.step()? {
            let [kind, owner] = texts(&objects);
            // A row ends early only for want of memory, which the next step reports.
            if let Some(ValueRef::Integer(rowid)) = objects.row().nth(2) {
                order.push((hash(&owner), !stands_alone(&kind), rowid));
            }
        }
        order.sort_unstable();
        Ok(order.into_iter().map(|(_, _, rowid)| rowid))
    })
}

fn stands_alone(kind: &str) -> bool {
    !matches!(kind, "index" | "trigger")
}

fn hash(name: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    name.hash(&mut hasher);
    hasher.finish()
}

/// A virtual table keeps its data in plain tables of its own making, and trusts them. So no name may
/// be in both sets. They hold hashes, since a name may be as long as a statement.
struct Replay<'a> {
    empty: &'a Connection,
    /// The tables that modules make.
    inner: BTreeSet<u64>,
    /// Views, virtual tables, and tables that have triggers.
    irregular: BTreeSet<u64>,
}

impl Replay<'_> {
    /// `owner` is the table or view that the object is, or belongs to.
    fn judge(&mut self, kind: &str, owner: &str, text: &str) -> Result<(), String> {
        let (empty, stands_alone) = (self.empty, stands_alone(kind));
        let explain = |failure| sql::explain(empty, failure).message;
        empty.context().begin_statement();
        if stands_alone {
            // A virtual table stays in memory until its transaction ends, so a savepoint would not do.
            for sql in ["ROLLBACK", "BEGIN"] {
                sql::run_own(empty, sql).map_err(|error| error.message)?;
            }
        }
        let statement = sql::compile_afresh(empty, text).map_err(explain)?;
        if statement.kind() != Kind::Schema {
            return Err("it is not a CREATE statement".into());
        }
        // Nothing needs the others to be there, and each would make the next slower.
        if stands_alone {
            sql::run(empty, statement, None).map_err(explain)?;
        }
        if empty.context().sandbox.used_temp() {
            return Err("it is a TEMP object".into());
        }
        if matches!(kind, "view" | "trigger") {
            self.note(owner, false)?;
        } else if stands_alone {
            for [name, is_virtual] in rows(empty, MADE).map_err(|error| error.message)? {
                if name != owner || !is_virtual.is_empty() {
                    self.note(&name, is_virtual.is_empty())?;
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, name: &str, is_inner: bool) -> Result<(), String> {
        let hash = hash(name);
        if is_inner { &mut self.inner } else { &mut self.irregular }.insert(hash);
        if self.inner.contains(&hash) && self.irregular.contains(&hash) {
            return Err(format!("{name} is reserved for a virtual table's own data"));
        }
        Ok(())
    }
}

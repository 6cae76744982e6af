//! Making a stranger's SQLite file fit to be a database, or refusing it.
//!
//! The file is judged by a connection like any other, with the same functions, modules and limits.
//! It passes if its header is sound, a client could have made its schema with SQL, and SQLite's
//! integrity check finds nothing. Only then is it rewritten, if its pages have another size.
//!
//! SQL may have spent a statement's time on each object of the schema, each entry of an index and each
//! document of a search table. So the check has that time for each too, and is stopped only when it
//! is stuck. It is slow SQL like any other: it has its tenant's share, and ends when its client goes.

mod chunks;
mod header;
mod libsql;
mod schema;
mod scratch;

use roost_format::{Evidence, PAGE_BYTES};
use roost_hrana::ValueRef;
use roost_memory::{Holder, OverShare};

pub(crate) use self::header::Header;
use crate::engine::Engine;
use crate::error::ExecuteError;
use crate::fiber;
use crate::limits::Limits;
use crate::outside::{Offload, Spool};
use crate::sql::{self, Settings};
use crate::vfs::{Connection, SqliteError, Statement, codes, spools};

/// As SQLite counts it. With the rounding of each page's block, it costs the importer under 8 MiB.
const CACHE_KIB: usize = 6 << 10;

/// A commit in WAL mode leaves the main file as it was, so its bytes cannot show whether it is whole.
/// A sender who has found no log beside the file says so by sending its header as that of an ordinary one.
const IN_WAL_MODE: &str = "it is in WAL mode, so its latest commits may be in a -wal file that was \
    not sent. Run PRAGMA journal_mode = DELETE on it, or send a copy made with VACUUM INTO, or use \
    this release's `roost import`, which looks for that file";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    #[error("{0}")]
    BadFile(String),
    #[error("the database is too large")]
    TooLarge,
    /// The file is not to blame.
    #[error("the node could not check the file")]
    Unavailable,
    #[error(transparent)]
    OverShare(#[from] OverShare),
}

/// A database that a database can have as it is. It may end before its spool does.
pub struct Imported<S> {
    pub spool: S,
    pub page_count: u32,
}

impl Engine {
    /// `spare` must be empty. If the file crashes SQLite, that is put down to `evidence`.
    pub async fn import<S: Spool + 'static>(
        &self,
        holder: &Holder,
        mut file: S,
        spare: S,
        evidence: Option<Evidence>,
        offload: &dyn Offload,
    ) -> Result<Imported<S>, ImportError> {
        let header = Header::settle(&mut file).await?;
        if header.had_log {
            return Err(ImportError::BadFile(IN_WAL_MODE.into()));
        }
        let len_bytes = header.database_bytes();
        let work = move |engine: &Engine, usual: &Limits, [file, spare]: &mut [S; 2]| {
            let mut check = |by| examine(engine, (&mut *file, &mut *spare), &header, usual, by);
            match check(CheckBy::Table) {
                Err(error) if error == ImportError::too_greedy() && fiber::refusal().is_none() => {
                    check(CheckBy::Index)
                }
                examined => examined,
            }
        };
        let ([file, spare], was_rewritten) =
            self.work_on_files(holder, [file, spare], len_bytes, evidence, offload, work).await?;
        let mut spool = if was_rewritten { spare } else { file };
        let page_count = Header::settle(&mut spool).await?.page_count;
        Ok(Imported { spool, page_count })
    }
}

/// How much one statement of the integrity check takes on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckBy {
    Table,
    /// It is slower, and only for a table whose indexes do not fit in memory together.
    Index,
}

/// Returns whether the database is now in the second spool. `usual` are the limits that it must live within.
fn examine(
    engine: &Engine,
    (input, output): (&mut dyn Spool, &mut dyn Spool),
    header: &Header,
    usual: &Limits,
    by: CheckBy,
) -> Result<bool, ImportError> {
    engine.with_file(usual, input, Some(output), |file, empty| {
        sql::run_own(file, "PRAGMA importing = ON")?;
        // A client too can have rows that break a CHECK, and this way no CHECK is evaluated.
        sql::run_own(file, "PRAGMA ignore_check_constraints = ON")?;
        sql::run_own(file, "PRAGMA cell_size_check = ON")?;
        sql::run_own(file, &format!("PRAGMA cache_size = -{CACHE_KIB}"))?;
        // That has parsed the schema, as every connection will have to in the time of one statement.
        file.context().tick();
        if file.context().pace.statement_spent() > usual.statement_time {
            return Err(ImportError::too_slow());
        }
        // No sound file has more rows than bytes, nor more indexes than pages.
        file.allow_time_for_each_of(header.database_bytes() * u64::from(header.page_count));
        schema::replay(
            file,
            &crate::state::connect(empty, &Settings::default(), false, None)?,
            usual,
        )?;
        #[cfg(feature = "deliberate-crashes")]
        crate::vfs::deliberate::crash_if_table_exists(file, c"roost_crash_on_import");
        libsql::adopt_vector_indexes(file)?;
        if by == CheckBy::Index {
            sql::run_own(file, "PRAGMA check_by_index = ON")?;
        }
        check_integrity(file)?;
        chunks::restore_rowids(file)?;
        let must_rewrite = header.page_bytes as usize != PAGE_BYTES;
        if must_rewrite {
            // Unlike a plain VACUUM, this keeps every rowid.
            sql::run_own(file, &format!("PRAGMA page_size = {PAGE_BYTES}"))?;
            sql::run_own(file, &format!("VACUUM INTO '{}'", spools::OUTPUT.to_string_lossy()))?;
        }
        Ok(must_rewrite)
    })
}

/// While `importing` is on, a finding is an error.
fn check_integrity(file: &Connection) -> Result<(), ImportError> {
    match sql::run_own(file, "PRAGMA integrity_check(1)") {
        Err(error) if error.code() == codes::SQLITE_CORRUPT => {
            Err(ImportError::BadFile(format!("it fails the integrity check: {}", error.message)))
        }
        other => Ok(other.map(drop)?),
    }
}

/// The texts in each row of a query of our own.
pub(crate) fn rows<const COLUMNS: usize>(
    connection: &Connection,
    query: &str,
) -> Result<Vec<[String; COLUMNS]>, SqliteError> {
    sql::with_own(connection, query, |mut statement| {
        let mut rows = Vec::new();
        while statement.step()? {
            rows.push(texts(&statement));
        }
        Ok(rows)
    })
}

/// Those of the row that a statement is at. Any other value gives an empty one.
fn texts<const COLUMNS: usize>(statement: &Statement<'_>) -> [String; COLUMNS] {
    let mut row = statement.row();
    std::array::from_fn(|_| match row.next() {
        Some(ValueRef::Text(text)) => String::from_utf8_lossy(text).into_owned(),
        _ => String::new(),
    })
}

impl ImportError {
    pub(crate) fn too_slow() -> Self {
        Self::BadFile("checking it takes too long".into())
    }

    fn too_greedy() -> Self {
        Self::BadFile("checking it takes too much memory".into())
    }
}

impl From<SqliteError> for ImportError {
    fn from(error: SqliteError) -> Self {
        match error.code() {
            codes::SQLITE_FULL => Self::TooLarge,
            codes::SQLITE_INTERRUPT => Self::too_slow(),
            codes::SQLITE_NOMEM => Self::too_greedy(),
            _ => Self::BadFile(error.message),
        }
    }
}

impl From<ExecuteError> for ImportError {
    fn from(_: ExecuteError) -> Self {
        Self::Unavailable
    }
}

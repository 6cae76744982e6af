//! Making a stranger's SQLite file fit to be a database, or refusing it.
//!
//! The file is judged by a connection like any other, with the same functions, modules and limits.
//! It passes if its header is sound, a client could have made its schema with SQL, and SQLite's
//! integrity check finds nothing. Only then is it rewritten, if its pages have another size.
//!
//! SQL may have spent a statement's time on each object of the schema, each entry of an index and each
//! document of a search table. So the check has that time for each too, and is stopped only when it
//! is stuck. It is slow SQL like any other: it has its tenant's share, and ends when its client goes.

mod header;
mod schema;

use std::sync::Arc;
use std::time::Duration;

use roost_format::{Epoch, Evidence, PAGE_BYTES, Page, PageNo, TxId};
use roost_hrana::ValueRef;
use roost_protocol::scheduler::memory::{Holder, OverShare};
use roost_protocol::scheduler::tuning::memory::SQL_PIECE_BYTES;

use self::header::Header;
use crate::pages::View;
use crate::sql::{self, Context, Settings};
use crate::vfs::{self, Connection, SqliteError, Statement, codes, spools};
use crate::{Database, Engine, ExecuteError, Limits, Offload, PageReader, PageSource, Spool};

/// A step of the check may walk the whole file, and has a statement's time for each so many bytes.
const BYTES_PER_STATEMENT_TIME: u64 = 16 << 20;
/// As SQLite counts it. With the rounding of each page's block, it costs the importer under 8 MiB.
const CACHE_KIB: usize = 6 << 10;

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
        mut spare: S,
        evidence: Option<Evidence>,
        offload: &dyn Offload,
    ) -> Result<Imported<S>, ImportError> {
        let header = Header::settle(&mut file).await?;
        let turns = 1 + (header.database_bytes() / BYTES_PER_STATEMENT_TIME) as u32;
        let usual = self.0.limits.clone();
        let limits = Limits {
            // The half is for a step that SQL did only just in time, perhaps on a faster machine.
            statement_time: usual.statement_time * turns + usual.statement_time / 2,
            // An import has no deadline to keep.
            queued_statement_time: Duration::MAX,
            // A rewrite holds a second copy of the schema, and the check one of its names.
            memory_bytes: usual.memory_bytes + usual.schema_bytes(),
            // SQLite makes an object by a statement that quotes the object's text and its names, and ALTER
            // TABLE may have made those as long as can be parsed. The file itself has the usual limit.
            statement_bytes: usual.statement_bytes * 8,
            ..usual.clone()
        };
        // An engine of its own, for those limits.
        let engine = Engine::new(self.0.env.clone(), &self.0.node, [0; 32], limits);

        let common = engine.0.clone();
        let allowance = self.0.allowances.of_nobody(&self.0.limits);
        let work = move || {
            let _noted = vfs::note(evidence);
            vfs::offload();
            let mut check = |by| examine(&engine, (&mut file, &mut spare), &header, &usual, by);
            let examined = match check(CheckBy::Table) {
                Err(error) if error == ImportError::too_greedy() && vfs::refusal().is_none() => {
                    check(CheckBy::Index)
                }
                examined => examined,
            };
            (vfs::refusal().map_or(examined, |refusal| Err(refusal.into())), file, spare)
        };
        let memory = holder.charge_or_wait(SQL_PIECE_BYTES, |time| common.env.sleep(time)).await?;
        let (examined, file, spare) =
            vfs::run(&common, || allowance.clone(), offload, memory, work)
                .await
                .or(Err(ImportError::Unavailable))?;
        // SQLite reports some failures to read as damage.
        if file.has_failed() || spare.has_failed() {
            return Err(ImportError::Unavailable);
        }
        let was_rewritten = examined?;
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
    files: (&mut dyn Spool, &mut dyn Spool),
    header: &Header,
    usual: &Limits,
    by: CheckBy,
) -> Result<bool, ImportError> {
    let name = "import".parse().expect("a valid name");
    let Database(empty) = &engine.open(name, Epoch(0), TxId(0), TxId(0), 0, Arc::new(NoPages));
    let context = Context::new(View::new(empty.clone(), TxId(0)));
    spools::with_connection(context, usual, files, |file| {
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
        schema::replay(file, &sql::connect(empty, &Settings::default(), false)?, usual)?;
        #[cfg(feature = "deliberate-crashes")]
        vfs::deliberate::crash_if_table_exists(file, c"roost_crash_on_import");
        if by == CheckBy::Index {
            sql::run_own(file, "PRAGMA check_by_index = ON")?;
        }
        check_integrity(file)?;
        let must_rewrite = header.page_bytes as usize != PAGE_BYTES;
        if must_rewrite {
            // Unlike a plain VACUUM, this keeps every rowid.
            sql::run_own(file, &format!("PRAGMA page_size = {PAGE_BYTES}"))?;
            sql::run_own(file, &format!("VACUUM INTO '{}'", spools::OUTPUT.to_string_lossy()))?;
        }
        Ok(must_rewrite)
    })?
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
fn rows<const COLUMNS: usize>(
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
    fn too_slow() -> Self {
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

struct NoPages;

impl PageSource for NoPages {
    fn cached(&self, _: PageNo) -> Option<Page> {
        None
    }

    fn reader(self: Arc<Self>) -> Box<dyn PageReader> {
        unreachable!("a source is asked only for pages that exist")
    }
}

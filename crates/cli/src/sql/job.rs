//! A script that applies at most once to each database, however often it is sent.
//!
//! A script that writes runs in one transaction with a *mark*: a row with the job's name in the table
//! `_roost_jobs`. A second run fails on that row, and changes nothing. So the mark outlasts any
//! idempotency key, and a restore or a fork takes it along with what the script did.

use std::cell::Cell;

use roost_format::DatabaseName;
use serde_json::Value;

use super::controls::{self, BEGIN_READ_ONLY, Ending};
use super::deferral::{self, Step};
use super::rows::Rows;
use super::schema::may_hide_a_write;
use super::stream::{Ran, Stream};
use super::{foreign_keys, guards, split};
use crate::client::Client;
use crate::error::{Error, Exit, Result};

const MARKS: &str = "_roost_jobs";
const BEGIN_WRITING: &str = "BEGIN IMMEDIATE";
/// The length of the name of a job that is named for its words.
const NAME_DIGITS: usize = 16;

pub struct Job<'a> {
    pub name: DatabaseName,
    steps: Vec<Step<'a>>,
    /// The statements that begin each of its requests.
    prelude: Vec<String>,
    args: &'a [String],
    is_dry_run: bool,
    /// False if the script asks for a read-only transaction.
    may_write: bool,
    /// SQLite has said so on some database, or the script [may hide a write](may_hide_a_write).
    writes: Cell<bool>,
}

pub enum Done {
    Read(Vec<Rows>),
    Wrote(Vec<Rows>),
    /// It has the job's mark.
    Before,
    /// It has been deleted since it was listed.
    Gone,
}

impl<'a> Job<'a> {
    pub fn new(
        name: Option<DatabaseName>,
        mut statements: Vec<&'a str>,
        args: &'a [String],
        is_dry_run: bool,
    ) -> Result<Self> {
        if statements.iter().any(|sql| controls::is_rollback(sql)) {
            let advice = "leave out the ROLLBACK; --dry-run shows what a script would do";
            return Err(Error::new(Exit::Usage, advice));
        }
        match controls::rehearse(&statements)? {
            Ending::Whole => {}
            Ending::InsideTransaction => return Err(controls::left_open()),
            Ending::Refused(why) => return Err(Error::failed(why + ". Nothing was run")),
        }
        // The job's transaction takes the place of the script's own.
        let may_write = !statements.iter().any(|sql| controls::begins_read_only(sql));
        let is_kept = |sql: &&str| !controls::is_boundary(sql);
        let as_written = Vec::from_iter(statements.iter().copied().filter(is_kept));
        let name = name.unwrap_or_else(|| name_for(&as_written, args));
        let mut prelude = Vec::from_iter(foreign_keys::hoist(&mut statements)?.map(String::from));
        let mut steps = deferral::steps(&statements, is_dry_run).map_err(Error::failed)?;
        steps.retain(|step| is_kept(&&*step.sql));
        statements.retain(is_kept);
        // A script of nothing else is meant for the databases' other streams.
        if is_dry_run || !statements.iter().all(|sql| foreign_keys::is_pragma(sql)) {
            prelude.insert(0, foreign_keys::SELF_CONTAINED.into());
        }
        prelude.extend(foreign_keys::forget_offs(&statements).map(String::from));
        let problem = match &statements[..] {
            [] => Some("there is nothing in that but BEGIN and COMMIT"),
            [_, _, ..] if statements.iter().any(is_vacuum) => {
                Some("VACUUM cannot share a transaction, so run it by itself")
            }
            _ => None,
        };
        if let Some(problem) = problem {
            return Err(Error::new(Exit::Usage, problem));
        }
        let writes = Cell::new(may_write && may_hide_a_write(&statements));
        Ok(Self { name, steps, prelude, args, is_dry_run, may_write, writes })
    }

    fn prelude(&self) -> impl Iterator<Item = &str> {
        self.prelude.iter().map(String::as_str)
    }

    /// False for a lone `VACUUM`.
    pub fn leaves_marks(&self) -> bool {
        !self.steps.iter().all(|step| is_vacuum(&&*step.sql))
    }

    pub async fn run(&self, client: &Client, database: &DatabaseName) -> Result<Done> {
        if !self.leaves_marks() {
            return self.vacuum(client, database).await;
        }
        if !self.writes.get() {
            match self
                .within(Stream::new(client, database), &[BEGIN_READ_ONLY], &["COMMIT"])
                .await?
            {
                Ran { error: Some(error), .. }
                    if error.code == "SQLITE_READONLY" && self.may_write =>
                {
                    self.writes.set(true);
                }
                Ran { error: Some(_), .. } if !exists(client, database).await? => {
                    return Ok(Done::Gone);
                }
                // A migration may not even compile against the schema that it has made.
                Ran { error: Some(error), .. } => {
                    if !self.has_mark(client, database).await? {
                        return Err(error);
                    }
                    self.writes.set(true);
                    return Ok(Done::Before);
                }
                ran => return self.own_results(ran, 1).map(Done::Read),
            }
        }
        match self.write(Stream::new(client, database)).await? {
            Done::Gone => self.write_if_it_exists(client, database).await,
            done => Ok(done),
        }
    }

    /// For a database with nothing in its schema, which SQL cannot tell from a deleted one.
    ///
    /// The transaction is open before the question is asked. So a deletion either comes in time for the
    /// answer, or ends the transaction, and the write cannot bring the database back.
    async fn write_if_it_exists(&self, client: &Client, database: &DatabaseName) -> Result<Done> {
        let mut stream = Stream::new(client, database);
        let opening = Vec::from_iter(self.prelude().chain([BEGIN_WRITING]));
        stream.run(&opening, &[]).await?.error.map_or(Ok(()), Err)?;
        let found = exists(client, database).await;
        if !matches!(found, Ok(true)) {
            stream.close().await;
            return found.map(|_| Done::Gone);
        }
        match self.write(stream).await {
            Err(error) if error.code == "TRANSACTION_LOST" && !exists(client, database).await? => {
                Ok(Done::Gone)
            }
            done => done,
        }
    }

    /// A VACUUM changes no row, so it needs no mark. It would give a deleted database a first page,
    /// so it follows a statement that fails if there is none.
    async fn vacuum(&self, client: &Client, database: &DatabaseName) -> Result<Done> {
        const HAS_PAGES: &str =
            "SELECT json(iif(page_count, '1', '')) FROM builtin.pragma_page_count";
        let vacuum = self.steps.iter().filter(|_| !self.is_dry_run);
        let steps =
            [(HAS_PAGES, &[][..])].into_iter().chain(vacuum.map(|it| (&*it.sql, self.args)));
        match Stream::new(client, database).run_steps_and_close(steps).await? {
            Ran { results, error: None } => Ok(Done::Wrote(results.into_iter().skip(1).collect())),
            Ran { error: Some(error), .. } if !error.message.contains("malformed JSON") => {
                Err(error)
            }
            _ if exists(client, database).await? => Ok(Done::Wrote(Vec::new())),
            _ => Ok(Done::Gone),
        }
    }

    async fn has_mark(&self, client: &Client, database: &DatabaseName) -> Result<bool> {
        let query = format!("SELECT 1 FROM {MARKS} WHERE name = '{}'", self.name);
        let ran = Stream::new(client, database).run_and_close(&[&query], &[]).await?;
        Ok(ran.results.first().is_some_and(|found| !found.rows.is_empty()))
    }

    /// A write would create a database that has been deleted. So one with nothing in its schema is
    /// taken to be gone, unless `stream` has a transaction open in which it was found to exist.
    async fn write(&self, stream: Stream<'_>) -> Result<Done> {
        let may_be_empty = stream.is_in_transaction();
        let create = format!(
            "CREATE TABLE IF NOT EXISTS {MARKS} (name TEXT PRIMARY KEY, at TEXT NOT NULL) WITHOUT ROWID"
        );
        // A name has no character that needs quoting.
        let mark = |may_be_empty: bool| {
            format!(
                "INSERT INTO {MARKS} SELECT '{}' AS job, (SELECT datetime() FROM sqlite_schema \
                 WHERE name <> '{MARKS}' OR {may_be_empty}) AS time",
                self.name
            )
        };
        // The mark is tried first, and made last. It can then take a page that the script has freed,
        // which a tenant at its quota depends on. The trial inserts only a row that will fail, so that the
        // script's `changes()` and `total_changes()` begin at zero.
        let would_fail = format!("time IS NULL OR job IN (SELECT name FROM {MARKS})");
        let (trial, mark) = (format!("{} WHERE {would_fail}", mark(may_be_empty)), mark(true));
        let all = [
            BEGIN_WRITING,
            "SAVEPOINT _trial",
            &create,
            &trial,
            "ROLLBACK TO _trial",
            "RELEASE _trial",
        ];
        let opening = &all[usize::from(stream.is_in_transaction())..];
        let end = if self.is_dry_run { "ROLLBACK" } else { "COMMIT" };
        let ran = self.within(stream, opening, &[&create, &mark, end]).await?;
        let mark_failed_on = |column| {
            let is_it = |error: &Error| error.message.ends_with(&format!("{MARKS}.{column}"));
            opening.get(ran.results.len()) == Some(&&*trial)
                && ran.error.as_ref().is_some_and(is_it)
        };
        match () {
            () if mark_failed_on("name") => Ok(Done::Before),
            () if mark_failed_on("at") => Ok(Done::Gone),
            () => self.own_results(ran, opening.len()).map(Done::Wrote),
        }
    }

    /// Runs the script between `opening` and `closing`, in one request. After an error the close rolls back.
    async fn within(
        &self,
        mut stream: Stream<'_>,
        opening: &[&str],
        closing: &[&str],
    ) -> Result<Ran> {
        let steps = (self.prelude().chain(opening.iter().copied()).map(|sql| (sql, &[][..])))
            .chain(self.steps.iter().map(|step| (&*step.sql, self.args)))
            .chain(closing.iter().map(|sql| (*sql, &[][..])));
        let mut ran = stream.run_steps_and_close(steps).await?;
        ran.results.drain(..self.prelude.len().min(ran.results.len()));
        ran.error = ran.error.map(guards::explain);
        Ok(ran)
    }

    /// The script's results, which follow those of so many `opening` statements.
    fn own_results(&self, Ran { results, error }: Ran, opening: usize) -> Result<Vec<Rows>> {
        error.map_or(Ok(()), Err)?;
        let results = results.into_iter().skip(opening).zip(&self.steps);
        Ok(results.filter(|(_, step)| step.is_in_script).map(|(rows, _)| rows).collect())
    }
}

fn is_vacuum(sql: &&str) -> bool {
    split::first_word(sql) == "vacuum"
}

/// Spaces and comments do not count, so a script that was only tidied is still the same job.
fn name_for(statements: &[&str], args: &[String]) -> DatabaseName {
    let words: Vec<Vec<_>> = statements.iter().map(|sql| split::words(sql).collect()).collect();
    let hash = blake3::hash(&serde_json::to_vec(&(words, args)).expect("these are strings"));
    format!("{:.NAME_DIGITS$}", hash.to_hex()).parse().expect("hexadecimal digits make a name")
}

async fn exists(client: &Client, database: &DatabaseName) -> Result<bool> {
    match client.get::<Value>(&format!("db/{database}")).await {
        Err(error) if error.exit == Exit::NoSuchDatabase => Ok(false),
        found => found.map(|_| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_named_for_its_words_and_arguments() {
        let name = |script, args: &[String]| name_for(&split::all(script), args).to_string();
        let plain = name("UPDATE t SET a = ?", &[]);
        assert_eq!(plain, name("-- why\r\nUPDATE t /* all */\n  SET a=? ;", &[]));
        assert_ne!(plain, name("UPDATE t SET a = ?", &["x".into()]));
        assert_ne!(name("SELECT 'a b'", &[]), name("SELECT 'ab'", &[]));
    }
}

//! `roost verify`: every object that a record names, and then each database as SQLite sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use futures::{StreamExt, stream};
use indicatif::{HumanBytes, ProgressBar};
use roost_format::keys::Shard;
use roost_format::{DatabaseName, keys};
use roost_node::{Damaged, Inspector, Names, StoredState, TermVerdict, Verdict};
use rusqlite::{Connection, ErrorCode};
use serde::Serialize;
use serde_json::json;

use crate::bucket::{Place, Reading};
use crate::error::{Error, Exit, Result};
use crate::files::export::Draft;
use crate::output::{Output, count, one_line};

/// An object that many databases need is counted once, as long as there are no more of them than this.
const OBJECTS_REMEMBERED: usize = 100_000;

/// A sound verdict is easily taken to mean more than it does.
const CAVEAT: &str =
    "This shows that the objects agree with each other. It cannot show that a copy of the bucket is
complete, unless every node was stopped while the copy was made.";

const EXAMPLES: &str = "It writes nothing to the bucket, and prints a line for each thing that is wrong. Each database is
rebuilt in TMPDIR, with the commits that are still in a log, for SQLite's integrity check.

Examples:
  roost verify --bucket s3://my-bucket/fleet
  roost verify --bucket s3://my-bucket/fleet notes --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Only this database, and what it needs
    db: Option<DatabaseName>,
    #[command(flatten)]
    place: Place,
    // Saves building each database's file, and by docs/bucket.md half of the reading. Off because
    // it leaves out SQLite's `integrity_check`. Turn it on for frequent checks, or where no disk
    // can hold the largest database. No journal entry covers it, and none records a measurement of
    // the gain.
    /// Check the checksums only, which reads half as much and needs no disk
    #[arg(long)]
    quick: bool,
    /// How many databases to check at once
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=1024))]
    jobs: u16,
    // Gains a check that passes again after a known loss; there is no figure to measure. Off
    // because such wakes are the sign of a record that is missing or too old. Turn it on, with the
    // number that `verify` asks for, once you have accepted that loss. See
    // journal/bugs/damaged_cannot_be_deleted.md.
    /// Accept that this many wakes are counted by no database's record, as after one was given up
    #[arg(long, value_name = "N", default_value_t = 0)]
    lost_wakes: u64,
    #[command(flatten)]
    reading: Reading,
}

#[derive(Clone, Serialize)]
struct Finding {
    /// Otherwise it only could not be checked.
    damaged: bool,
    database: Option<DatabaseName>,
    object: Option<String>,
    problem: String,
    #[serde(skip)]
    remedy: Option<&'static str>,
}

#[derive(Default, Serialize)]
struct Totals {
    databases: u64,
    size_bytes: u64,
    /// Acknowledged or not, they are durable, and no checkpoint has taken them yet.
    commits_in_logs: usize,
    terms: u64,
    damaged_objects: u64,
    damaged_databases: u64,
    /// Databases, and objects that are no one database's.
    unchecked: u64,
}

struct Report {
    output: Output,
    progress: ProgressBar,
    layout: keys::Layout,
    totals: Totals,
    /// Each with the first object that needs it.
    remedies: BTreeMap<&'static str, String>,
    objects: BTreeSet<String>,
    /// The databases whose records a term's log has shown to be missing or too old.
    contradicted: BTreeSet<DatabaseName>,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let progress = output.progress("{spinner} {human_pos} checked, {elapsed}");
    let (layout, totals, objects, contradicted) = Default::default();
    let mut report = Report {
        output,
        progress,
        layout,
        totals,
        remedies: BTreeMap::new(),
        objects,
        contradicted,
    };
    args.place
        .inspect(args.reading, async |inspector: &Inspector| {
            check(&args, inspector, &mut report).await
        })
        .await?;
    report.finish()
}

async fn check(args: &Args, inspector: &Inspector, report: &mut Report) -> Result<()> {
    report.layout = inspector.layout().await;
    match inspector.check_fleet().await {
        Ok(false) if inspector.names(None).await.names.is_empty() => {
            return Err(args.place.no_fleet());
        }
        Ok(_) => {}
        Err(damaged) => report.add(&Finding::of(damaged, None))?,
    }
    if let Some(name) = &args.db {
        let verdict = inspector.check_database(name).await;
        let (state, findings) =
            check_database(inspector, name.clone(), verdict, args.quick).await?;
        if findings.is_empty() && !state.as_ref().is_some_and(StoredState::exists) {
            return Err(crate::bucket::no_database(name, state));
        }
        return report.add_database(state, &findings);
    }
    // The terms are read first, so a running fleet can only add to the databases' count.
    let mut uncounted_wakes = 0_u64;
    let mut terms = inspector.terms(None).await;
    while let Some(&last) = terms.last() {
        let mut checks =
            stream::iter(terms).map(|term| inspector.check_term(term)).buffered(args.jobs.into());
        while let Some(TermVerdict { wakes, damaged }) = checks.next().await {
            report.totals.terms += 1;
            uncounted_wakes = uncounted_wakes.saturating_add(wakes);
            damaged.into_iter().try_for_each(|damaged| report.add_from_term(damaged))?;
        }
        terms = inspector.terms(Some(last)).await;
    }
    if let Err(damaged) = inspector.check_copy_of_rules().await
        && !report.objects.contains(&damaged.key)
    {
        report.add(&Finding::of(damaged, None))?;
    }
    if let Err(damaged) = inspector.check_index().await {
        report.add(&Finding::of(damaged, None))?;
    }
    let mut unlisted = BTreeSet::new();
    let parts = stream::iter(Shard::all()).map(|part| inspector.check_catalogue(part));
    for checked in parts.buffered(args.jobs.into()).collect::<Vec<_>>().await {
        match checked {
            Ok(names) => unlisted.extend(names),
            Err(damaged) => report.add(&Finding::of(damaged, None))?,
        }
    }
    let pages = stream::unfold(Some(None), async |after: Option<Option<DatabaseName>>| {
        let Names { names, is_last } = inspector.names(after?.as_ref()).await;
        let next = (!is_last).then(|| names.last().cloned());
        Some((stream::iter(names), next))
    });
    let contradicted = std::mem::take(&mut report.contradicted);
    let listed = pages.flatten().filter(|name| std::future::ready(!unlisted.contains(name)));
    let names = listed
        .chain(stream::iter(unlisted.clone()))
        .filter(|name| std::future::ready(!contradicted.contains(name)));
    let checks = names.map(async |name| {
        let verdict = inspector.check_database(&name).await;
        let wakes = verdict.state.as_ref().map_or(0, |state| state.record.wakes);
        (wakes, check_database(inspector, name, verdict, args.quick).await)
    });
    let mut checks = std::pin::pin!(checks.buffer_unordered(args.jobs.into()));
    while let Some((wakes, checked)) = checks.next().await {
        let (state, findings) = checked?;
        uncounted_wakes = uncounted_wakes.saturating_sub(wakes);
        report.add_database(state, &findings)?;
    }
    // A database whose record cannot be used has not been counted.
    let are_all_counted = report.totals.damaged_databases + report.totals.unchecked == 0;
    if are_all_counted && uncounted_wakes > args.lost_wakes {
        report.add(&Finding::of_lost_wakes(uncounted_wakes))?;
    }
    Ok(())
}

async fn check_database(
    inspector: &Inspector,
    name: DatabaseName,
    Verdict { state, damaged }: Verdict,
    quick: bool,
) -> Result<(Option<StoredState>, Vec<Finding>)> {
    let state = match state {
        Some(state) if state.exists() && damaged.is_empty() && !quick => state,
        state => {
            return Ok((
                state,
                damaged.into_iter().map(|it| Finding::of(it, Some(&name))).collect(),
            ));
        }
    };
    let no_room = Error::io("cannot make a temporary file; set TMPDIR");
    let copy = tempfile::Builder::new().prefix("roost-verify-").tempfile().map_err(no_room)?;
    let draft = Draft { file: copy.as_file(), path: copy.path(), progress: ProgressBar::hidden() };
    let finding = |damaged, problem| Finding {
        damaged,
        database: Some(name.clone()),
        object: None,
        problem,
        remedy: None,
    };
    let state = match draft.fill_from_bucket(inspector, state).await {
        Ok(Ok(state)) => state,
        Ok(Err(damaged)) => return Ok((None, vec![Finding::of(damaged, Some(&name))])),
        Err(deleted) if deleted.exit == Exit::NoSuchDatabase => return Ok((None, Vec::new())),
        Err(busy) if busy.exit == Exit::Unavailable => {
            return Ok((None, vec![finding(false, busy.message)]));
        }
        Err(error) => return Err(error),
    };
    let path = PathBuf::from(copy.path());
    let checked =
        tokio::task::spawn_blocking(move || integrity(&path)).await.map_err(Error::failed)?;
    let findings = match checked {
        Ok(None) => Vec::new(),
        Ok(Some(fault)) => {
            vec![finding(true, format!("it fails SQLite's integrity check: {fault}"))]
        }
        Err(error) => {
            let is_damage = matches!(
                error.sqlite_error_code(),
                Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase)
            );
            vec![finding(is_damage, format!("SQLite cannot check it: {error}"))]
        }
    };
    Ok((Some(state), findings))
}

/// The first fault that SQLite finds.
fn integrity(file: &Path) -> rusqlite::Result<Option<String>> {
    roost_node::initialize_sqlite();
    let sqlite = Connection::open(file)?;
    // A client can have rows that break a CHECK.
    sqlite.execute_batch("PRAGMA ignore_check_constraints = ON; PRAGMA cell_size_check = ON")?;
    // Or an index that is out of step with its external content, or a virtual column that fails.
    sqlite.execute_batch("PRAGMA importing = ON")?;
    // If the first table is a view or a virtual one, only the second check looks at the free pages.
    for scope in ["1", "sqlite_schema"] {
        let verdict: String =
            sqlite.query_row(&format!("PRAGMA integrity_check({scope})"), [], |row| row.get(0))?;
        if verdict != "ok" {
            return Ok(Some(verdict));
        }
    }
    Ok(None)
}

impl Finding {
    fn of(Damaged { key, damage }: Damaged, database: Option<&DatabaseName>) -> Self {
        let damaged = !damage.is_of_version() && damage != roost_format::Damage::Changing;
        Self {
            damaged,
            database: database.cloned(),
            remedy: roost_format::remedy(&key, damage),
            object: Some(key),
            problem: damage.to_string(),
        }
    }

    fn of_lost_wakes(wakes: u64) -> Self {
        let problem = format!(
            "the terms count {} more than the databases do, so some database's record is missing or \
             older than the logs, as in a copy of a running fleet; --lost-wakes {wakes} accepts that",
            count(wakes, "wake")
        );
        Self {
            damaged: true,
            database: None,
            object: Some(keys::DATABASES.into()),
            problem,
            remedy: None,
        }
    }

    fn line(&self) -> String {
        let label = if self.damaged { "DAMAGED" } else { "UNCHECKED" };
        let subject = match (&self.object, &self.database) {
            (Some(object), Some(database)) => format!("{object} (database {database})"),
            (Some(object), None) => object.clone(),
            (None, database) => {
                format!("database {}", database.as_ref().map_or("", DatabaseName::as_str))
            }
        };
        format!("{label} {subject}: {}", one_line(&self.problem))
    }
}

impl Report {
    fn add(&mut self, finding: &Finding) -> Result<()> {
        if let Some(object) =
            finding.object.as_ref().filter(|it| finding.damaged && !self.objects.contains(*it))
        {
            self.totals.damaged_objects += 1;
            if self.objects.len() < OBJECTS_REMEMBERED {
                self.objects.insert(object.clone());
            }
        }
        if let (Some(remedy), Some(key)) = (finding.remedy, &finding.object) {
            self.remedies.entry(remedy).or_insert_with(|| self.layout.respell(key));
        }
        self.totals.unchecked += u64::from(!finding.damaged && finding.database.is_none());
        let object = finding.object.as_ref().map(|key| self.layout.respell(key));
        let finding = Finding { object, ..finding.clone() };
        self.progress.suspend(|| self.output.show(&finding, || finding.line()))
    }

    fn add_from_term(&mut self, damaged: Damaged) -> Result<()> {
        match keys::name_of(&damaged.key) {
            None => self.add(&Finding::of(damaged, None)),
            Some(name) if self.contradicted.insert(name.clone()) => {
                self.add_database(None, &[Finding::of(damaged, Some(&name))])
            }
            Some(_) => Ok(()),
        }
    }

    fn add_database(&mut self, state: Option<StoredState>, findings: &[Finding]) -> Result<()> {
        let (totals, state) = (&mut self.totals, state.filter(StoredState::exists));
        totals.databases += u64::from(state.is_some() || !findings.is_empty());
        totals.size_bytes += state.as_ref().map_or(0, StoredState::file_bytes);
        totals.commits_in_logs += state.map_or(0, |state| state.commits_in_log);
        if findings.iter().any(|finding| finding.damaged) {
            totals.damaged_databases += 1;
        } else if !findings.is_empty() {
            totals.unchecked += 1;
        }
        self.progress.set_position(totals.databases);
        findings.iter().try_for_each(|finding| self.add(finding))
    }

    fn finish(self) -> Result<()> {
        self.progress.finish_and_clear();
        let totals = &self.totals;
        let (databases, size) =
            (count(totals.databases, "database"), HumanBytes(totals.size_bytes));
        let in_logs = count(totals.commits_in_logs, "commit");
        let is_sound = totals.damaged_objects + totals.damaged_databases == 0;
        let verdict =
            if is_sound { format!(" No damage was found.\n{CAVEAT}") } else { String::new() };
        let text =
            || format!("Checked {databases} ({size}), with {in_logs} still in logs.{verdict}");
        self.output.show(&json!({"totals": totals, "caveat": CAVEAT.replace('\n', " ")}), text)?;
        if !is_sound {
            let (objects, databases) = (
                count(totals.damaged_objects, "object"),
                count(totals.damaged_databases, "database"),
            );
            let line = |(remedy, key)| format!(". For {key} and any like it: {remedy}");
            let advice = self.remedies.iter().map(line).collect::<Vec<_>>().concat();
            return Err(Error::new(
                Exit::Damaged,
                format!("found damage to {objects} and {databases}{advice}"),
            ));
        }
        match totals.unchecked {
            0 => Ok(()),
            some => Err(Error::failed(format!("{} could not be checked", count(some, "item")))),
        }
    }
}

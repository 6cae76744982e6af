//! After the run: asking a fresh fleet for everything that the check needs of each touched database.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use rand::seq::IndexedRandom;
use roost_format::DatabaseName;
use tokio::time::{Instant, sleep};

use crate::data::Recipe;
use crate::data::sql::{self, Statement, Value};
use crate::history::{DatabaseHistory, FinalState, History, LedgerEntry, Op, ReadBack};
use crate::threads;
use crate::tokens::Tokens;
use crate::wire::{self, Error, Link, Message, Rows};
use crate::workload::Workload;

/// Each read is a wake of a few round trips, so it takes many at once to fill the bucket's limits.
const AT_ONCE_PER_NODE: usize = 128;
const MAX_AT_ONCE: usize = 2_048;
const MAX_THREADS: usize = 4;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(500);

/// A database is given up after this long, and all are once the fleet has answered nothing for as long.
const PATIENCE: Duration = Duration::from_secs(180);

/// Fills in each database's [`ReadBack`]. One that cannot be read is the check's to report.
pub fn run(
    workload: &Workload,
    history: &mut History,
    nodes: &[SocketAddr],
    tokens: &Tokens,
    bar: &ProgressBar,
) -> Result<()> {
    ensure!(!nodes.is_empty(), "reading back needs a node");
    bar.set_length(history.databases.len() as u64);
    let threads = threads::cores().min(MAX_THREADS);
    let at_once = (nodes.len() * AT_ONCE_PER_NODE).min(MAX_AT_ONCE) / threads;
    let unread = Mutex::new(history.databases.iter_mut());
    let last_answer = Mutex::new(Instant::now());

    threads::on_each(threads, async |_| {
        let links = nodes.iter().copied().map(Link::new).collect();
        let reader = Reader { workload, tokens, links, last_answer: &last_answer };
        let databases = std::iter::from_fn(|| unread.lock().expect("no holder panics").next());
        let read = async |database: &mut DatabaseHistory| {
            let result = reader.read(database).await;
            database.read_back =
                result.unwrap_or_else(|error| ReadBack::Failed(format!("{error:#}")));
            bar.inc(1);
        };
        stream::iter(databases).for_each_concurrent(at_once, &read).await;
        Ok(())
    })?;
    Ok(())
}

struct Reader<'a> {
    workload: &'a Workload,
    tokens: &'a Tokens,
    links: Vec<Link>,
    last_answer: &'a Mutex<Instant>,
}

impl Reader<'_> {
    async fn read(&self, database: &DatabaseHistory) -> Result<ReadBack> {
        let recipe = Recipe::new(self.workload, database.id);
        if !recipe.is_seeded() {
            let tables = [Statement::plain("SELECT count(*) FROM sqlite_schema")];
            if only_value(&self.ask(&database.name, &tables).await?[0])? == &Value::Integer(0) {
                return Ok(ReadBack::Empty);
            }
        }

        let mut statements = sql::statements(&recipe, Op::Recent, 0);
        statements.extend(sql::statements(&recipe, Op::Scan, 0));
        statements.extend(["PRAGMA integrity_check", "PRAGMA page_count"].map(Statement::plain));
        statements.push(sql::ledger_after(0));
        let results = self.ask(&database.name, &statements).await?;
        let [.., integrity, pages, first_writes] = &results[..] else { bail!("too few results") };
        let seen = |op, results| wire::seen(op, results).map_err(anyhow::Error::msg);
        let (recent, scan) = (seen(Op::Recent, &results[..2])?, seen(Op::Scan, &results[2..4])?);
        let &Value::Integer(pages) = only_value(pages)? else { bail!("no count of pages") };

        let mut ledger = parse_ledger(first_writes)?;
        while ledger.len() < recent.counter as usize {
            let more = self.ask(&database.name, &[sql::ledger_after(ledger.len())]).await?;
            let more = parse_ledger(&more[0])?;
            ensure!(!more.is_empty(), "the ledger ends before its head");
            ledger.extend(more);
        }
        let integrity = integrity.iter().flatten().map(|line| match line {
            Value::Text(text) => text.as_str(),
            _ => "?",
        });
        let integrity = integrity.collect::<Vec<_>>().join("; ");
        let size_bytes = pages as u64 * roost_format::PAGE_BYTES as u64;
        Ok(ReadBack::Found(FinalState { ledger, recent, scan, integrity, size_bytes }))
    }

    /// One result for each statement, from one snapshot.
    async fn ask(&self, database: &DatabaseName, statements: &[Statement]) -> Result<Vec<Rows>> {
        let last_answer = || self.last_answer.lock().expect("no holder panics");
        let began = Instant::now();
        let mut last_failure = None;
        while began.min(*last_answer()).elapsed() < PATIENCE {
            let link = self.links.choose(&mut rand::rng()).expect("there is a node");
            let message = Message {
                database,
                token: self.tokens.admin(),
                key: None,
                wants_route: false,
                reads: None,
                body: wire::transaction(false, statements),
            };
            match link.send(message, Instant::now() + ATTEMPT_TIMEOUT).await {
                Ok(reply) => {
                    *last_answer() = Instant::now();
                    ensure!(reply.results.len() == statements.len(), "results are missing");
                    return Ok(reply.results);
                }
                Err(Error::Invalid(text)) => bail!(text),
                Err(Error::Failed(failure)) => last_failure = Some(failure),
            }
            sleep(PAUSE).await;
        }
        match last_failure {
            Some(failure) => bail!("no answer; the last attempt ended as {failure:?}"),
            None => bail!("not asked, for the fleet had stopped answering"),
        }
    }
}

fn only_value(rows: &Rows) -> Result<&Value> {
    rows.first().and_then(|row| row.first()).context("a statement returned no row")
}

fn parse_ledger(rows: &Rows) -> Result<Vec<LedgerEntry>> {
    let Value::Text(text) = only_value(rows)? else { return Ok(Vec::new()) };
    let numbers: Vec<u32> = text.split(' ').map(str::parse).collect::<Result<_, _>>()?;
    let entry = |&[request, epoch]: &[u32; 2]| LedgerEntry { request, epoch };
    Ok(numbers.as_chunks().0.iter().map(entry).collect())
}

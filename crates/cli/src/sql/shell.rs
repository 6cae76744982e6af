//! `roost shell`: one stream, fed by a person or by a script.

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;

use roost_format::DatabaseName;
use rustyline::error::ReadlineError;
use rustyline::{Config, DefaultEditor};
use tokio::time::Instant;

use super::batch::Batch;
use super::input::Input;
use super::rows::{Rows, Value};
use super::stream::Stream;
use super::{controls, split};
use crate::client::Connection;
use crate::error::{Error, Exit, Result};
use crate::output::{Output, count, one_line};

const EXAMPLES: &str =
    "A script stops at its first error, and an open transaction is then rolled back.
To load a dump, use `roost import`, which applies all of it or none.

Examples:
  roost shell notes
  roost shell notes < schema.sql";

const HELP: &str = "\
SQL ends with a semicolon, and may take several lines. Ctrl-C drops what you have typed.
A * in the prompt shows an open transaction. It is lost after 30 idle seconds, or 5 if a writer waits.

.tables [PATTERN]   the tables and views; a pattern is as for LIKE
.schema [PATTERN]   the statements that made them
.help               this
.quit               leave, as does Ctrl-D";

const OURS: &str = r"tbl_name LIKE ? AND name NOT LIKE 'sqlite\_%' ESCAPE '\'";
const HISTORY_ENTRIES: usize = 1000;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The database. Its first use creates it
    db: DatabaseName,
    /// Where what you type is kept [default: ~/.roost_history]
    #[arg(long, env = "ROOST_HISTORY", value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

struct Shell<'a> {
    stream: Stream<'a>,
    output: Output,
    is_typed: bool,
    /// The lines of a statement that has not ended.
    pending: String,
    /// The number of the line that is being handled.
    line: usize,
    /// A script's statements that have not been sent yet.
    batch: Batch,
    has_quit: bool,
    since_begin: Work,
}

/// The most that a script has done since its latest `BEGIN`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    #[default]
    Nothing,
    Queries,
    More,
}

impl Work {
    fn after(self, (sql, result): (&&str, &Rows)) -> Self {
        match () {
            () if controls::is_boundary(sql) => Self::Nothing,
            () if controls::is_control(sql) => self,
            () if only_read(sql, result) => self.max(Self::Queries),
            () => Self::More,
        }
    }
}

/// The result alone cannot tell: a write to a view counts no changes, and has columns if it has `RETURNING`.
fn only_read(sql: &str, result: &Rows) -> bool {
    let may_be_query = match &*split::first_word(sql) {
        "select" | "values" | "explain" | "pragma" => true,
        "with" => !controls::has_word(sql, "returning"),
        _ => false,
    };
    may_be_query && result.is_query() && result.changes == 0
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let client = args.connection.open()?;
    let (stream, is_typed) = (Stream::new(&client, &args.db), stdin().is_terminal());
    let (pending, line, batch, has_quit, since_begin) = Default::default();
    let mut shell = Shell { stream, output, is_typed, pending, line, batch, has_quit, since_begin };
    let ended = if is_typed {
        // So that a wrong address or token shows before anything has been typed.
        match client.get::<serde_json::Value>(&format!("db/{}", args.db)).await {
            Ok(_) => output.note(format!("{} at {}. Try .help", args.db, client.url())),
            Err(error) if error.exit != Exit::NoSuchDatabase => return Err(error),
            Err(_) => output.note(format!(
                "{} at {} does not exist; your first statement creates it. Try .help",
                args.db,
                client.url()
            )),
        }
        let history = args.history.or_else(|| Some(std::env::home_dir()?.join(".roost_history")));
        shell.converse(&args.db, history).await
    } else {
        shell.run_script().await.map_err(|error| match error.exit {
            // Whoever took that for the whole script's outcome would run its start twice.
            Exit::Unavailable if shell.stream.has_run() => stopped_part_way(error),
            _ => error,
        })
    };
    let was_open = shell.stream.is_in_transaction() && shell.since_begin != Work::Queries;
    shell.stream.close().await;
    let left_open = "a transaction was left open, and has been rolled back; end it with COMMIT";
    ended.and(if was_open { Err(Error::failed(left_open)) } else { Ok(()) })
}

fn stopped_part_way(error: Error) -> Error {
    let what = "the script stopped part way, and what it had committed stays";
    Error::failed(format_args!("{what}: {}", error.message))
}

fn at_lines(first: usize, last: usize) -> impl Fn(Error) -> Error {
    let place =
        if first == last { format!("line {last}") } else { format!("lines {first} to {last}") };
    move |error| Error { message: format!("{place}: {}", error.message), ..error }
}

impl Shell<'_> {
    async fn converse(&mut self, db: &DatabaseName, history: Option<PathBuf>) -> Result<()> {
        let unusable =
            |error: ReadlineError| Error::failed(format!("cannot use the terminal: {error}"));
        let config = Config::builder().max_history_size(HISTORY_ENTRIES).map_err(unusable)?.build();
        let mut editor = DefaultEditor::with_config(config).map_err(unusable)?;
        // The shell is of use without its history too.
        history.as_ref().and_then(|path| editor.load_history(path).ok());
        let mut entry = String::new();
        while !self.has_quit {
            let prompt =
                format!("{db}{}> ", if self.stream.is_in_transaction() { "*" } else { "" });
            let continuation = format!("{:>1$}", "...> ", prompt.len());
            let typed = match editor.readline(if self.pending.is_empty() {
                &prompt
            } else {
                &continuation
            }) {
                Ok(typed) => typed,
                Err(ReadlineError::Interrupted) => {
                    (self.pending, entry) = Default::default();
                    continue;
                }
                Err(ReadlineError::Eof) => break,
                Err(error) => return Err(unusable(error)),
            };
            if let Err(error) = self.handle_lines(&typed).await {
                // The stream has moved on without us. A new one might let a transaction's second half commit alone.
                if error.exit == Exit::OutcomeUnknown || error.code.starts_with("BATON_") {
                    return Err(error);
                }
                self.output.error(&error);
                self.pending.clear();
            }
            entry += &typed;
            entry.push('\n');
            if self.pending.is_empty() {
                editor.add_history_entry(std::mem::take(&mut entry).trim()).ok();
                history.as_ref().and_then(|path| editor.append_history(path).ok());
            }
        }
        Ok(())
    }

    async fn run_script(&mut self) -> Result<()> {
        let mut input = Input::open()?;
        while !self.has_quit {
            match input.next().await {
                Ok(Some(lines)) if lines.is_empty() => {}
                Ok(Some(lines)) => self.handle_lines(&lines).await?,
                Ok(None) => break,
                Err(error) if self.stream.has_run() => return Err(stopped_part_way(error)),
                Err(error) => return Err(Error::failed(error.message + ". Nothing was run")),
            }
            self.send_batch().await?;
        }
        if !self.pending.is_empty() {
            self.batch.push(self.line, &self.pending);
        }
        self.send_batch().await
    }

    /// What is pasted comes all at once, and stops at its first error as a script does.
    async fn handle_lines(&mut self, text: &str) -> Result<()> {
        for line in text.strip_suffix('\n').unwrap_or(text).split('\n') {
            if self.has_quit {
                break;
            }
            self.line += 1;
            if let Some(order) = line.trim().strip_prefix('.').filter(|_| self.pending.is_empty()) {
                self.send_batch().await?;
                match self.obey(order.trim_end_matches(';')).await {
                    Err(error) if !self.is_typed => {
                        return Err(at_lines(self.line, self.line)(error));
                    }
                    obeyed => obeyed?,
                }
                continue;
            }
            let is_midway = !self.pending.is_empty() && !line.contains(';') && !line.contains("*/");
            self.pending.extend([line, "\n"]);
            // Or a statement of many lines would be searched anew for each.
            if is_midway {
                continue;
            }
            let text = std::mem::take(&mut self.pending);
            let (statements, rest) = split::whole(&text);
            for statement in statements {
                if self.is_typed {
                    self.execute(statement).await?;
                } else {
                    self.add_to_batch(statement).await?;
                }
            }
            self.pending = rest.into();
        }
        Ok(())
    }

    async fn execute(&mut self, sql: &str) -> Result<()> {
        let began = Instant::now();
        let result = self.query(sql, &[]).await?;
        let took_ms = began.elapsed().as_millis();
        result.show(self.output)?;
        self.output.note(match result.changes {
            _ if result.is_query() => {
                format!("({}, {took_ms} ms)", count(result.rows.len(), "row"))
            }
            0 => format!("(done, {took_ms} ms)"),
            changes => format!("({} changed, {took_ms} ms)", count(changes, "row")),
        });
        Ok(())
    }

    async fn add_to_batch(&mut self, sql: &str) -> Result<()> {
        let goes_alone = self.batch.goes_alone(sql);
        if goes_alone {
            self.send_batch().await?;
        }
        self.batch.push(self.line, sql);
        if goes_alone || self.batch.is_full() { self.send_batch().await } else { Ok(()) }
    }

    async fn send_batch(&mut self) -> Result<()> {
        let (lines, statements): (Vec<usize>, Vec<&str>) =
            self.batch.statements.iter().map(|(line, sql)| (line, sql.as_str())).unzip();
        let (Some(&first), Some(&last)) = (lines.first(), lines.last()) else { return Ok(()) };
        let began = Instant::now();
        let ran = self.stream.run(&statements, &[]).await.map_err(at_lines(first, last))?;
        self.since_begin = statements.iter().zip(&ran.results).fold(self.since_begin, Work::after);
        self.batch.finish(began.elapsed(), ran.results.iter().map(|it| it.changes).sum());
        ran.results.iter().try_for_each(|result| result.show(self.output))?;
        let failed = *lines.get(ran.results.len()).unwrap_or(&last);
        ran.error.map(at_lines(failed, failed)).map_or(Ok(()), Err)
    }

    async fn query(&mut self, sql: &str, args: &[String]) -> Result<Rows> {
        let mut ran = self.stream.run(&[sql], args).await?;
        ran.results
            .pop()
            .ok_or_else(|| ran.error.unwrap_or_else(|| Error::failed("there was no result")))
    }

    async fn obey(&mut self, order: &str) -> Result<()> {
        let (word, pattern) = order.split_once(char::is_whitespace).unwrap_or((order, "%"));
        let sql = match word {
            "tables" => format!(
                "SELECT name FROM sqlite_schema WHERE type IN ('table', 'view') AND {OURS} ORDER BY name"
            ),
            "schema" => {
                format!("SELECT sql || ';' AS sql FROM sqlite_schema WHERE sql NOT NULL AND {OURS}")
            }
            "help" => return self.output.show(&HELP, || HELP.into()),
            "quit" | "exit" => {
                self.has_quit = true;
                return Ok(());
            }
            _ => return Err(Error::failed(format!("there is no command .{word}; try .help"))),
        };
        let result = self.query(&sql, &[pattern.trim().to_owned()]).await?;
        let line = |value: &Value| match value {
            Value::Text(name) if word == "tables" => Some(one_line(name).into_owned()),
            Value::Text(sql) => Some(sql.clone()),
            _ => None,
        };
        self.output.show(&result, || {
            result.rows.iter().flatten().filter_map(line).collect::<Vec<_>>().join("\n")
        })
    }
}

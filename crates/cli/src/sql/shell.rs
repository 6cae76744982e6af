//! `roost shell`: one stream, fed by a person or by a script.

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;

use roost_format::DatabaseName;
use rustyline::error::ReadlineError;
use rustyline::{Config, DefaultEditor};
use tokio::time::Instant;

use super::rows::{Rows, Value};
use super::split;
use super::stream::Stream;
use crate::client::Connection;
use crate::error::{Error, Exit, Result};
use crate::output::{Output, count, one_line};

const EXAMPLES: &str =
    "A script stops at its first error, and an open transaction is then rolled back.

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
    has_quit: bool,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let client = args.connection.open()?;
    let (stream, is_typed) = (Stream::new(&client, &args.db), stdin().is_terminal());
    let mut shell = Shell { stream, output, is_typed, pending: String::new(), has_quit: false };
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
            Exit::Unavailable if shell.stream.has_run() => Error::failed(format_args!(
                "the script stopped part way, and what it had committed stays: {}",
                error.message
            )),
            _ => error,
        })
    };
    let was_open = shell.stream.is_in_transaction();
    shell.stream.close().await;
    let left_open = "a transaction was left open, and has been rolled back; end it with COMMIT";
    ended.and(if was_open { Err(Error::failed(left_open)) } else { Ok(()) })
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
        let at = |line: usize| {
            move |error: Error| Error {
                message: format!("line {line}: {}", error.message),
                ..error
            }
        };
        let (mut line, mut number) = (String::new(), 0);
        while !self.has_quit
            && stdin().read_line(&mut line).map_err(Error::io("cannot read the script"))? > 0
        {
            number += 1;
            self.handle_lines(&std::mem::take(&mut line)).await.map_err(at(number))?;
        }
        match std::mem::take(&mut self.pending) {
            last if last.is_empty() => Ok(()),
            last => self.execute(&last).await.map_err(at(number)),
        }
    }

    /// What is pasted comes all at once, and stops at its first error as a script does.
    async fn handle_lines(&mut self, text: &str) -> Result<()> {
        for line in text.strip_suffix('\n').unwrap_or(text).split('\n') {
            if self.has_quit {
                break;
            }
            if let Some(order) = line.trim().strip_prefix('.').filter(|_| self.pending.is_empty()) {
                self.obey(order.trim_end_matches(';')).await?;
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
                self.execute(statement).await?;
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
        if self.is_typed {
            self.output.note(match result.changes {
                _ if result.is_query() => {
                    format!("({}, {took_ms} ms)", count(result.rows.len(), "row"))
                }
                0 => format!("(done, {took_ms} ms)"),
                changes => format!("({} changed, {took_ms} ms)", count(changes, "row")),
            });
        }
        Ok(())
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

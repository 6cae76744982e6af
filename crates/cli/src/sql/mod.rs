//! `roost sql`, and what it shares with the shell.

mod batch;
mod controls;
mod deferral;
pub mod dump;
mod foreign_keys;
mod guards;
mod input;
mod job;
mod labelled;
mod many;
mod rows;
mod schema;
pub mod shell;
mod split;
mod stream;
mod text;

use std::fmt::Display;
use std::io::{Read, stdin};

use roost_format::DatabaseName;

use self::controls::Ending;
use self::stream::{Ran, Stream};
use crate::client::Connection;
use crate::error::{Error, Exit, Result};
use crate::output::Output;

const EXAMPLES: &str = r#"The statements stop at the first that fails. Those before it stay, unless they are inside BEGIN and COMMIT.
With --prefix they are one transaction in each database. If that writes it leaves a mark there, so you can run it again to finish it.

Examples:
  roost sql notes "CREATE TABLE t (body); INSERT INTO t VALUES ('hi'); SELECT * FROM t"
  roost sql notes "SELECT * FROM t WHERE body = ?" --arg "it's safe" --json
  roost sql --prefix agent- "SELECT count(*) FROM messages" --csv
  roost sql --prefix agent- - < migration.sql"#;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES, override_usage = "roost sql [OPTIONS] <DB> <SQL>
       roost sql [OPTIONS] --prefix <PREFIX> <SQL>")]
pub struct Args {
    /// The database. Its first use creates it
    #[arg(value_name = "DB", allow_hyphen_values = true)]
    first: String,
    /// One statement, or several with semicolons between. - reads them from standard input
    #[arg(allow_hyphen_values = true)]
    sql: Option<String>,
    /// The text for the next ? of a single statement
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    arg: Vec<String>,
    #[command(flatten)]
    many: many::Args,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let usage = |message: &dyn Display| Error::new(Exit::Usage, message);
    let (database, sql) = match (&args.many.prefix, args.sql) {
        // The first argument may begin with a hyphen for the sake of SQL that opens with a comment.
        (None, _) if args.first.starts_with('-') && !std::env::args_os().any(|it| it == "--") => {
            return Err(usage(&format_args!("there is no flag {}; see --help", args.first)));
        }
        (None, Some(sql)) => {
            (Some(args.first.parse::<DatabaseName>().map_err(|bad| usage(&bad))?), sql)
        }
        (Some(_), None) => (None, args.first),
        (None, None) => return Err(usage(&"give a database or --prefix, and then the SQL")),
        (Some(_), Some(_)) => {
            return Err(usage(
                &"give a database or --prefix, not both; see --help for the other flags",
            ));
        }
    };
    let sql = if sql == "-" { read_script()? } else { sql };
    let statements = split::all(&sql);
    if statements.is_empty() {
        return Err(usage(&"there is no statement in that"));
    }
    if statements.len() > 1 && !args.arg.is_empty() {
        return Err(usage(&"--arg goes with a single statement"));
    }
    let client = args.connection.open()?;
    let Some(database) = database else {
        return many::run(&client, (statements, &args.arg), &args.many, output).await;
    };
    let mut stream = Stream::new(&client, &database);
    let ran = match controls::rehearse(&statements)? {
        Ending::InsideTransaction => run_read_only(stream, &statements).await?,
        // The script stops at a control that is refused, as at any other statement that fails.
        Ending::Whole | Ending::Refused(_) => stream.run_and_close(&statements, &args.arg).await?,
    };
    ran.results.iter().try_for_each(|rows| rows.show(output))?;
    ran.error.map_or(Ok(()), Err)
}

/// Runs a script that ends inside a transaction, which is allowed only if all of it reads.
///
/// The check is not left to the database's owner. That would keep what came before the transaction,
/// and one of an earlier release would roll the rest back without a word.
async fn run_read_only(mut stream: Stream<'_>, statements: &[&str]) -> Result<Ran> {
    if statements.last().is_some_and(|sql| controls::is_control(sql)) {
        return Err(controls::left_open());
    }
    // A savepoint stands in for each of its own boundaries, so every statement still has a result.
    let own =
        statements.iter().map(|&sql| if controls::is_boundary(sql) { "SAVEPOINT _" } else { sql });
    let all = Vec::from_iter([controls::BEGIN_READ_ONLY].into_iter().chain(own).chain(["COMMIT"]));
    match stream.run_and_close(&all, &[]).await? {
        Ran { error: Some(error), .. } if error.code == "SQLITE_READONLY" => {
            Err(controls::left_open())
        }
        Ran { results, error } => {
            Ok(Ran { results: results.into_iter().skip(1).take(statements.len()).collect(), error })
        }
    }
}

fn read_script() -> Result<String> {
    let mut bytes = Vec::new();
    stdin().read_to_end(&mut bytes).map_err(Error::io("cannot read the script"))?;
    text::decode(&bytes)
}

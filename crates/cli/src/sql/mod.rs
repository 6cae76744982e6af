//! `roost sql`, and what it shares with the shell.

mod batch;
pub mod dump;
mod input;
mod rows;
pub mod shell;
mod split;
mod stream;
mod text;

use roost_format::DatabaseName;

use self::stream::Stream;
use crate::client::Connection;
use crate::error::{Error, Exit, Result};
use crate::output::Output;

const EXAMPLES: &str = r#"The statements stop at the first that fails. Those before it stay, unless they are inside BEGIN and COMMIT.

Examples:
  roost sql notes "CREATE TABLE t (body); INSERT INTO t VALUES ('hi'); SELECT * FROM t"
  roost sql notes "SELECT * FROM t WHERE body = ?" --arg "it's safe" --json"#;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The database. Its first use creates it
    db: DatabaseName,
    /// One statement, or several with semicolons between
    #[arg(allow_hyphen_values = true)]
    sql: String,
    /// The text for the next ? of a single statement
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    arg: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let statements = split::all(&args.sql);
    if statements.is_empty() {
        return Err(Error::new(Exit::Usage, "there is no statement in that"));
    }
    if statements.len() > 1 && !args.arg.is_empty() {
        return Err(Error::new(Exit::Usage, "--arg goes with a single statement"));
    }
    let client = args.connection.open()?;
    let mut stream = Stream::new(&client, &args.db);
    let ran = stream.run_and_close(&statements, &args.arg).await?;
    ran.results.iter().try_for_each(|rows| rows.show(output))?;
    ran.error.map_or(Ok(()), Err)
}

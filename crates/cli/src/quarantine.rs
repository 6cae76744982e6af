//! `roost quarantine`: what the fleet refuses because it has crashed a node.

use reqwest::Method;
use serde_json::Value;

use crate::client::Connection;
use crate::error::{Error, Result};
use crate::output::{Output, count};
use crate::status::{age, items, word};
use crate::table::{table, text};

const EXAMPLES: &str =
    "Each crash holds some of these: its statement, for its sender; all of that sender's or tenant's SQL;
the same request on the same schema, for everyone in the tenant; or a database that cannot be opened.
`roost token decode` shows which sender a token is. Listing takes an admin token.

Examples:
  roost quarantine list
  roost quarantine lift 5f1c0a9e37b2d648
  roost quarantine lift token-9b04e1c7a55d30f2";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Command {
    /// Show the crashes that SQL has caused, and what is held for each
    List(crate::Args<List>),
    /// Forgive a crash. If its cause is still there, it will end another node
    Lift(crate::Args<Lift>),
}

#[derive(clap::Args)]
pub struct List {
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct Lift {
    /// A crash's id, or a sender for all of its crashes
    #[arg(value_name = "ID", required_unless_present = "all", value_parser = id)]
    which: Option<String>,
    /// Every crash
    #[arg(long, conflicts_with = "which")]
    all: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn list(args: List, output: Output) -> Result<()> {
    let listing: Value = args.connection.open()?.get("quarantine").await?;
    output.show(&listing, || crashes(&listing))
}

pub async fn lift(args: Lift, output: Output) -> Result<()> {
    let path = format!("quarantine/{}", args.which.as_deref().unwrap_or("all"));
    let answer: Value = args.connection.open()?.call(Method::DELETE, &path, String::new()).await?;
    match (items(&answer["lifted"]).len(), args.which) {
        (0, Some(which)) => Err(Error::failed(format!("nothing is in quarantine for {which}"))),
        (lifted, _) => {
            output.show(&answer, || format!("Lifted {}.", count(lifted, "crash report")))
        }
    }
}

/// From the fields `quarantine` and `now_ms`.
pub fn crashes(listing: &Value) -> String {
    let row = |crash: &Value| {
        let mut row = vec![text(word(&crash["id"])), age(listing, &crash["at_ms"])];
        row.extend(["node", "sender", "database", "during"].map(|field| text(word(&crash[field]))));
        let holds: Vec<_> = items(&crash["holds"]).iter().map(word).collect();
        row.push(text(if holds.is_empty() { "nothing".into() } else { holds.join(", ") }));
        row
    };
    match items(&listing["quarantine"]) {
        [] => "Nothing is in quarantine.".into(),
        all => table(
            &["crash", "ago", "of node", "sender", "database", "during", "holds"],
            all.iter().map(row),
        ),
    }
}

/// It becomes part of a path.
fn id(text: &str) -> std::result::Result<String, &'static str> {
    let is_allowed = |c: char| c.is_ascii_alphanumeric() || "-.:".contains(c);
    let is_valid = text.chars().all(is_allowed) && text.chars().any(|c| c != '.');
    is_valid.then(|| text.to_owned()).ok_or("it must be as `roost quarantine list` shows it")
}

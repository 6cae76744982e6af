//! `roost backup list`: a backup's generations.

use roost_format::Timestamp;
use roost_format::backup::Manifest;
use roost_node::Damaged;
use roost_tools::backup::{Stopped, generations};
use serde::Serialize;
use serde_json::json;

use super::explain_reading;
use crate::bucket::{Pace, Place};
use crate::error::Result;
use crate::output::Output;
use crate::table::{number, table, text};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    backup: Place,
    #[command(flatten)]
    pace: Pace,
}

#[derive(Serialize)]
struct Row {
    generation: u64,
    #[serde(flatten)]
    contents: Option<Contents>,
    /// Why its manifest cannot be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    problem: Option<String>,
}

#[derive(Serialize)]
struct Contents {
    began_at: String,
    databases: u64,
    unreadable: u64,
}

pub async fn run(Args { backup, pace }: Args, output: Output) -> Result<()> {
    let bucket = backup.open(false)?;
    let inspector = pace.inspector(bucket.clone());
    let found = bucket.unless_failing(async { Ok(generations(&inspector).await) }).await?;
    if found.is_empty() {
        return Err(explain_reading(Stopped::NoGeneration(None), &backup));
    }
    let rows = Vec::from_iter(found.iter().map(|(generation, it)| Row::new(*generation, it)));
    let cells = |Row { generation, contents, problem }: &Row| match contents {
        Some(it) => vec![
            number(generation),
            text(&it.began_at),
            number(it.databases),
            number(it.unreadable),
        ],
        None => vec![number(generation), text(problem.as_deref().unwrap_or_default())],
    };
    let titles = ["generation", "began", "databases", "not copied"];
    output.show(&json!({"generations": rows}), || table(&titles, rows.iter().map(cells)))?;
    found.into_iter().try_for_each(|(_, manifest)| Ok(manifest.map(drop)?))
}

impl Row {
    fn new(generation: u64, manifest: &std::result::Result<Manifest, Damaged>) -> Self {
        let contents =
            manifest.as_ref().ok().map(|&Manifest { began_at, databases, unreadable, .. }| {
                Contents { began_at: Timestamp::from(began_at).to_string(), databases, unreadable }
            });
        Self {
            generation,
            contents,
            problem: manifest.as_ref().err().map(|it| it.damage.to_string()),
        }
    }
}

//! Commands on a whole database.

mod erase;
pub mod export;
pub mod history;
pub mod import;
mod key_actions;
mod reindex;

use std::path::{Path, PathBuf};
use std::time::Duration;

use reqwest::Method;
use roost_format::DatabaseName;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::client::{Client, Connection};
use crate::error::{Exit, Result};
use crate::output::Output;

const TRANSFER: &str = "[{bar:30}] {bytes} of {total_bytes}, {bytes_per_sec} {msg}";

#[derive(clap::Args)]
#[command(after_help = "The copy is of one moment, and neither sees the other's later writes.
They may share stored pages, and can be deleted in either order.

Example:
  roost fork agent-7 agent-7-retry")]
pub struct Fork {
    /// The database to copy
    from: DatabaseName,
    /// A name that no database has
    to: DatabaseName,
    #[command(flatten)]
    when: history::When,
    #[command(flatten)]
    connection: Connection,
}

pub async fn fork(Fork { from, to, when, connection }: Fork, output: Output) -> Result<()> {
    let (client, progress) = (connection.open()?, output.progress("{spinner} copying, {elapsed}"));
    let body = when.added_to(json!({"to": to}));
    let attempt = async |request: reqwest::RequestBuilder| {
        let began = Instant::now();
        let may_be_under_way = async || {
            // First, since the look at the copy may wake it.
            may_be_held(&client.get(&format!("db/{to}/record")).await)
                && may_be_copying(began.elapsed(), &client.get(&format!("db/{to}")).await)
        };
        let spare_body = || Some(body.clone().into());
        client.send_long(request, body.clone(), spare_body, &progress, may_be_under_way).await
    };
    let reply: Value = client.persist(Method::POST, &format!("db/{from}/fork"), attempt).await?;
    progress.finish_and_clear();
    output.show(&reply, || format!("Copied {from} to {to}."))
}

pub async fn confirm_loss(
    client: &Client,
    db: &DatabaseName,
    verb: &str,
    output: Output,
) -> Result<()> {
    if !Output::is_attended() {
        return Ok(());
    }
    let Some(state) = what_would_be_lost(client.get(&format!("db/{db}")).await)? else {
        return Ok(());
    };
    output.confirm(format!("{verb} {db} ({state}) at {}? It cannot be undone.", client.url()))
}

/// A proxy may have lost the request or its reply, while the nodes are alive and well.
fn may_be_copying(waited: Duration, copy: &Result<Value>) -> bool {
    copy.is_err() && waited < Duration::from_secs(3600)
}

/// A fork keeps its target awake while it copies. So if the target's `record` has no owner, no node has the request.
fn may_be_held(record: &Result<Value>) -> bool {
    match record {
        Ok(record) => !record["owner"].is_null(),
        Err(error) => error.exit != Exit::NoSuchDatabase,
    }
}

fn what_would_be_lost(found: Result<Value>) -> Result<Option<String>> {
    match found {
        Ok(found) => {
            let size = indicatif::HumanBytes(found["size_bytes"].as_u64().unwrap_or_default());
            Ok(Some(size.to_string()))
        }
        Err(error) if error.exit == Exit::NoSuchDatabase => Ok(None),
        Err(error) if error.exit == Exit::Damaged => Ok(Some("damaged".into())),
        Err(error) => Err(error),
    }
}

/// A log that SQLite keeps beside `file`, and counts as part of it.
fn log_beside(file: &Path) -> Option<PathBuf> {
    let beside = |suffix| {
        let mut path = file.as_os_str().to_owned();
        path.push(suffix);
        PathBuf::from(path)
    };
    // SQLite itself ignores one that is empty, or whose start has been cleared.
    let is_in_use = |path: &PathBuf| {
        let first = std::fs::File::open(path).and_then(|mut log| {
            let mut first = [0];
            std::io::Read::read_exact(&mut log, &mut first).map(|()| first)
        });
        // One that this user may not read counts too.
        path.metadata().is_ok_and(|it| it.len() > 0) && !matches!(first, Ok([0]))
    };
    ["-wal", "-journal"].map(beside).into_iter().find(is_in_use)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fork_waits_no_longer_once_its_copy_exists_or_an_hour_has_passed() {
        let none = Err(crate::error::Error::new(Exit::NoSuchDatabase, "none"));
        assert!(may_be_copying(Duration::from_secs(300), &none));
        assert!(!may_be_copying(Duration::from_secs(300), &Ok(Value::Null)));
        assert!(!may_be_copying(Duration::from_secs(3600), &none));
    }

    #[test]
    fn a_fork_waits_no_longer_if_no_node_has_its_target() {
        let failed = |exit| Err(crate::error::Error::new(exit, ""));
        assert!(!may_be_held(&failed(Exit::NoSuchDatabase)));
        assert!(!may_be_held(&Ok(json!({"owner": null}))));
        assert!(may_be_held(&Ok(json!({"owner": {"state": "open"}}))));
        assert!(may_be_held(&failed(Exit::Denied)));
    }

    #[test]
    fn the_operator_is_asked_about_a_damaged_database_too() {
        let damaged = crate::error::Error::new(Exit::Damaged, "its record is missing");
        assert_eq!(what_would_be_lost(Err(damaged)).unwrap().as_deref(), Some("damaged"));
    }
}

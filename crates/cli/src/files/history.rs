//! `roost history` and `roost restore`, and the flags by which any command names an earlier state.

use std::time::{Duration, SystemTime};

use reqwest::Method;
use roost_format::{DatabaseName, Point, Timestamp, TxId};
use roost_node::Inspector;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::bucket::{Direct, no_database, say_unsettled};
use crate::client::Connection;
use crate::error::Result;
use crate::output::Output;

/// A proxy may lose a request while the nodes are well, so one that takes longer is sent again under its key.
const LONGEST_RESTORE: Duration = Duration::from_secs(3600);

#[derive(clap::Args, Clone, Copy)]
#[group(id = "when", multiple = false)]
pub struct When {
    /// The state after this transaction, as a reply's Roost-Txid header names it
    #[arg(long, value_name = "N")]
    txid: Option<u64>,
    /// The state at this time: 2030-01-31T09:30:00Z, or '10m ago'
    #[arg(long, value_name = "TIME", value_parser = time)]
    at: Option<Timestamp>,
}

impl When {
    pub fn point(self) -> Option<Point> {
        self.txid.map(|txid| Point::TxId(TxId(txid))).or(self.at.map(Point::At))
    }

    /// Adds the field that names the state to a request's body.
    pub fn added_to(self, mut body: Value) -> String {
        match self.point() {
            Some(Point::TxId(txid)) => body["txid"] = json!(txid),
            Some(Point::At(at)) => body["at"] = json!(at.to_string()),
            None => {}
        }
        body.to_string()
    }

    /// The same for the end of a URL.
    pub fn query(self) -> String {
        match self.point() {
            Some(Point::TxId(txid)) => format!("?txid={txid}"),
            Some(Point::At(at)) => format!("?at={at}"),
            None => String::new(),
        }
    }
}

fn time(text: &str) -> std::result::Result<Timestamp, String> {
    let Some(ago) = text.strip_suffix("ago") else {
        return text.parse().map_err(|bad| format!("{bad}, or as '10m ago'"));
    };
    let ago = humantime::parse_duration(ago.trim()).map_err(|bad| bad.to_string())?;
    Ok(Timestamp::from(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()) - ago)
}

#[derive(clap::Args)]
#[command(after_help = "Examples:
  roost history agent-7
  roost history agent-7 --bucket s3://my-bucket/fleet")]
pub struct History {
    /// The database
    db: DatabaseName,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    direct: Direct,
}

#[derive(clap::Args)]
#[command(
    mut_group("when", |when| when.required(true)),
    mut_arg("txid", |txid| txid.hide(false)),
    mut_arg("at", |at| at.hide(false)),
    after_help = "It is one more transaction, so it can be undone by another restore. Open transactions are lost.

Examples:
  roost restore agent-7 --at '10m ago'
  roost restore agent-7 --txid 1041"
)]
pub struct Restore {
    /// The database
    db: DatabaseName,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    connection: Connection,
}

pub async fn history(History { db, connection, direct }: History, output: Output) -> Result<()> {
    let extent: Value = match direct.chosen() {
        Some((place, pace)) => {
            let read = async |inspector: &Inspector| {
                place.require_fleet(inspector).await?;
                let state = match inspector.state(&db).await? {
                    Some(state) if state.exists() => state,
                    absent => return Err(no_database(&db, absent)),
                };
                let mut extent = inspector.history(&state).await?.to_json();
                if !state.is_settled() {
                    say_unsettled(&mut extent, output);
                }
                Ok(extent)
            };
            place.inspect(pace, read).await?
        }
        None => connection.open()?.get(&format!("db/{db}/history")).await?,
    };
    let line = |end: &str| {
        let (txid, at) = (&extent[end]["txid"], extent[end]["at"].as_str().unwrap_or_default());
        format!("{end}  {at}  transaction {txid}")
    };
    output.show(&extent, || ["oldest", "newest"].map(line).join("\n"))
}

pub async fn restore(Restore { db, when, connection }: Restore, output: Output) -> Result<()> {
    let (client, progress) =
        (connection.open()?, output.progress("{spinner} restoring, {elapsed}"));
    let (body, point) = (when.added_to(json!({})), when.point().expect("clap requires one"));
    let attempt = async |request: reqwest::RequestBuilder| {
        let began = Instant::now();
        let may_be_under_way = async || began.elapsed() < LONGEST_RESTORE;
        let spare_body = || Some(body.clone().into());
        client.send_long(request, body.clone(), spare_body, &progress, may_be_under_way).await
    };
    let reply: Value = client.persist(Method::POST, &format!("db/{db}/restore"), attempt).await?;
    progress.finish_and_clear();
    let txid = reply["txid"].as_u64().unwrap_or_default();
    output.show(&reply, || {
        let undo = format!("roost restore {db} --txid {}", txid.saturating_sub(1));
        format!("Restored {db} to {point}, as transaction {txid}. To undo that: {undo}")
    })
}

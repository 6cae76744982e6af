//! Making what an earlier run of `dev` has stored fit for this one's nodes.

use std::env;
use std::net::SocketAddr;

use anyhow::{Context, Result, bail, ensure};
use roost_format::{FleetRecord, Format, Stored, keys, v1};
use tokio::process::Command;

use super::http;

const ORIGINAL: &str = "roost";
/// A fleet of format 1 is not upgraded in place, so it moves to this second bucket of the same store.
const CONVERTED: &str = "roost-converted";

/// The flags that lead a node or a command to the fleet.
pub type Place = [String; 2];

/// Finds the fleet, after converting it if it has format 1. A run that is cut short is finished by the next.
pub async fn open(store: SocketAddr, format: Format) -> Result<Place> {
    let place = |name| [format!("--bucket=s3://{name}"), format!("--endpoint=http://{store}")];
    if FleetRecord::decode(&fleet_record(store, CONVERTED).await?).is_err() {
        if v1::fleet_record(&fleet_record(store, ORIGINAL).await?).is_err() {
            return Ok(place(ORIGINAL));
        }
        eprintln!(
            "Converting the data of an earlier release. That release will not see later changes."
        );
        let converted =
            run(&["upgrade", &format!("--to=s3://{CONVERTED}")], &place(ORIGINAL)).await;
        converted.context("cannot convert the data from format 1")?;
    }
    run(&["upgrade", &format!("--test-format={}", format as u8)], &place(CONVERTED)).await?;
    Ok(place(CONVERTED))
}

/// An earlier run may have had keys, and so left a fleet that requires tokens.
pub async fn allow_keyless_nodes(place: &Place) {
    // The command fails in a first run, which has no fleet yet. If it fails otherwise, the nodes say why they stay out.
    run(&["fleet", "set", "--tokens=optional"], place).await.ok();
}

/// The bytes of the object `fleet`, or none if the bucket has no such object.
async fn fleet_record(store: SocketAddr, bucket: &str) -> Result<Vec<u8>> {
    loop {
        match http::get(store, &format!("/{bucket}/{}", keys::FLEET)).await? {
            (200, body) => return Ok(body),
            (404, _) => return Ok(Vec::new()),
            (503, _) => tokio::time::sleep(http::POLL).await,
            (status, _) => bail!("the bucket answers {status} for `{}`", keys::FLEET),
        }
    }
}

/// Runs one of this program's own commands.
async fn run(command: &[&str], place: &Place) -> Result<()> {
    let ran = Command::new(env::current_exe()?)
        .args(command)
        .args(place)
        .env_clear()
        .envs([("AWS_ACCESS_KEY_ID", "operator"), ("AWS_SECRET_ACCESS_KEY", "unused")])
        .kill_on_drop(true)
        .output()
        .await
        .with_context(|| format!("cannot run `roost {}`", command[0]))?;
    let said = [ran.stdout, ran.stderr].concat();
    ensure!(ran.status.success(), "{}", String::from_utf8_lossy(&said).trim());
    Ok(())
}

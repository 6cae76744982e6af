//! Making what an earlier run of `dev` has stored fit for this one's nodes.

use std::env;
use std::net::SocketAddr;

use anyhow::{Context, Result, bail, ensure};
use roost_format::{FleetRecord, Format, SettingsRecord, Stored, keys, v1};
use tokio::process::Command;

use super::http;

const ORIGINAL: &str = "roost";
/// A fleet of format 1 is not upgraded in place, so it moves to this second bucket of the same store.
const CONVERTED: &str = "roost-converted";

/// The flags that lead a node or a command to the fleet.
pub type Place = [String; 2];

/// Finds the fleet, and brings it to `format`. A run that is cut short is finished by the next.
pub async fn open(store: SocketAddr, format: Format) -> Result<Place> {
    let place = |name| [format!("--bucket=s3://{name}"), format!("--endpoint=http://{store}")];
    let mut name = CONVERTED;
    if FleetRecord::decode(&read(store, CONVERTED, keys::FLEET).await?).is_err() {
        if v1::fleet_record(&read(store, ORIGINAL, keys::FLEET).await?).is_ok() {
            eprintln!(
                "Converting the data of an earlier release. That release will not see later changes."
            );
            let converted =
                run(&["upgrade", &format!("--to=s3://{CONVERTED}")], &place(ORIGINAL)).await;
            converted.context("cannot convert the data from format 1")?;
        } else {
            name = ORIGINAL;
        }
    }
    let Ok(fleet) = FleetRecord::decode(&read(store, name, keys::FLEET).await?) else {
        return Ok(place(name));
    };
    if fleet.format < format {
        eprintln!("Upgrading the data of an earlier release. That release will not open it again.");
        let to = format!("--test-format={}", format as u8);
        // Killed nodes of format 4 hold the upgrade up until this run has taken over from them.
        if let Err(error) = run(&["upgrade", &to], &place(name)).await {
            ensure!(fleet.format >= Format::EARLIEST_SERVED, error);
            eprintln!("Its nodes were killed, so the upgrade is left for the next `roost dev`.");
        }
    }
    let settings = read(store, name, keys::SETTINGS).await?;
    if settings.is_empty() || SettingsRecord::decode(&settings).is_ok_and(|it| it.is_provisional) {
        // Every release gave its nodes these defaults, and nodes with keys tighten them.
        let defaults =
            ["fleet", "set", "--retain=24h", "--tokens=optional", "--max-token-life=none"];
        run(&defaults, &place(name)).await?;
    }
    Ok(place(name))
}

/// An earlier run may have had keys, and so left a fleet that requires tokens.
pub async fn allow_keyless_nodes(place: &Place) {
    // The command fails in a first run, which has no fleet yet. If it fails otherwise, the nodes say why they stay out.
    run(&["fleet", "set", "--tokens=optional"], place).await.ok();
}

/// The bytes of an object, or none if the bucket has no such object.
async fn read(store: SocketAddr, bucket: &str, key: &str) -> Result<Vec<u8>> {
    loop {
        match http::get(store, &format!("/{bucket}/{key}")).await? {
            (200, body) => return Ok(body),
            (404, _) => return Ok(Vec::new()),
            (503, _) => tokio::time::sleep(http::POLL).await,
            (status, _) => bail!("the bucket answers {status} for `{key}`"),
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

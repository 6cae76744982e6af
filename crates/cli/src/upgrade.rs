//! `roost upgrade`: the last step of a rolling upgrade.

use std::sync::Arc;

use roost_format::LATEST_VERSION;
use roost_host::Handles;
use roost_node::{Upgrade, upgrade_fleet};
use serde_json::json;

use crate::bucket::Place;
use crate::error::{Error, Result};
use crate::output::Output;

const EXAMPLES: &str =
    "Run it when no process of an earlier build is left, not even one that is frozen or cut off.
It cannot be undone: no earlier build starts on the bucket afterwards.

Examples:
  roost upgrade --bucket s3://my-bucket/fleet";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    place: Place,
}

pub async fn run(Args { place }: Args, output: Output) -> Result<()> {
    let bucket = place.open(true)?;
    let upgrade = async { Ok(upgrade_fleet(Arc::new(Handles::shared()), bucket.clone()).await?) };
    match bucket.unless_failing(upgrade).await? {
        Upgrade::Done => output.show(&json!({"format_version": LATEST_VERSION}), || {
            format!("The fleet has format version {LATEST_VERSION}.")
        }),
        Upgrade::NoFleet => Err(place.no_fleet()),
        Upgrade::HeldUpBy(nodes) => Err(Error::failed(format!(
            "nothing was changed, since these nodes are of an earlier build: {}. Upgrade them first. \
             One that has died counts until a running node has taken over from it",
            nodes.join(", ")
        ))),
    }
}

//! `roost backup restore`: making a fleet of one generation.

use indicatif::HumanBytes;
use roost_tools::backup::{Restore, Restored, Stopped};
use serde_json::json;

use super::{PROGRESS, Target, explain, show, unfinished};
use crate::bucket::{Place, Reading};
use crate::error::{Error, Exit, Result};
use crate::output::{Output, count};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    backup: Place,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    reading: Reading,
}

pub async fn run(Args { backup: from, target, reading }: Args, output: Output) -> Result<()> {
    let to = target.place(&from);
    if to.bucket.to_string() != from.bucket.to_string() {
        from.require_apart_from(&to)?;
    }
    let (backup, (store, bucket)) = (from.open(false)?, target.open(&to).await?);
    let restore = Restore {
        backup: reading.pace.inspector(backup.clone()),
        target: reading.pace.inspector(bucket.clone()),
        generation: reading.generation,
    };
    let progress = output.progress(PROGRESS);
    let tell =
        |event| show(event, &progress, output, "NOT RESTORED", |key| restore.target.respell(key));
    let explain = |why| match why {
        Stopped::TargetInUse(key) => Error::failed(format!(
            "{} holds `{key}`, and is no restore of that generation. Choose an empty prefix",
            to.bucket
        )),
        Stopped::Pruned(number) => Error::failed(format!(
            "a run of `roost backup` has pruned generation {number} meanwhile, so {} cannot be \
             finished. Restore a later one into an empty prefix",
            to.bucket
        )),
        why => explain(why, &from, &to.bucket),
    };
    let work = async { restore.run(tell).await.map_err(explain) };
    let ended = backup.unless_failing(bucket.unless_failing(Box::pin(work))).await;
    progress.finish_and_clear();
    let totals = ended.map_err(|error| unfinished(error, &bucket, "restore"))?;
    target.check_again(&to, &store)?;
    let Restored { generation, databases, stale, damaged, written_bytes } = totals;
    output.show(&json!({"to": to.bucket.to_string(), "totals": totals}), || {
        let (databases, written) = (count(databases, "database"), HumanBytes(written_bytes));
        format!("Restored {databases} of generation {generation} to {} ({written}).", to.bucket)
    })?;
    if stale > 0 {
        output.note(format!("That generation's run could not read {stale} of them, so it has earlier copies of those."));
    }
    match damaged {
        0 => Ok(()),
        some => Err(Error::new(
            Exit::Damaged,
            format!(
                "{} will answer DAMAGED in that fleet; try another generation for each",
                count(some, "database")
            ),
        )),
    }
}

//! `roost backup --to`: adding a generation.

use indicatif::HumanBytes;
use roost_host::Location;
use roost_node::Inspector;
use roost_tools::backup::{Backup, Totals};
use serde_json::json;

use super::{PROGRESS, Target, explain, show, unfinished};
use crate::bucket::{Place, Reading};
use crate::error::{Error, Exit, Result};
use crate::output::{Output, count};

#[derive(clap::Args)]
pub struct Options {
    /// How many generations to keep, in this run and in later ones [default: as before, or 7]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    keep: Option<u32>,
    // Finds and mends damage in what earlier runs wrote. Off because it reads the whole backup. Turn it
    // on now and then, or when `verify` finds damage there. See journal/backup.md.
    /// Also read back what earlier runs wrote, and copy again whatever is damaged
    #[arg(long)]
    check_all: bool,
    #[command(flatten)]
    reading: Reading,
}

pub(super) async fn run(
    from: &Place,
    target: &Target,
    options: Options,
    output: Output,
) -> Result<()> {
    let to = target.place(from);
    from.require_apart_from(&to)?;
    let (store, bucket) = target.open(&to).await?;
    let progress = output.progress(PROGRESS);
    let back_up = async |original: &Inspector| {
        let backup = Backup {
            original,
            address: from.address(),
            target: options.reading.pace.inspector(bucket.clone()),
            checks_all: options.check_all,
            keep: options.keep,
        };
        let tell =
            |event| show(event, &progress, output, "NOT COPIED", |key| original.respell(key));
        let work = async { backup.run(tell).await.map_err(|why| explain(why, from, &to.bucket)) };
        bucket.unless_failing(Box::pin(work)).await
    };
    let ended = from.read(options.reading, back_up).await;
    progress.finish_and_clear();
    let totals = ended.map_err(|error| unfinished(error, &bucket, "backup"))?;
    target.check_again(&to, &store)?;
    let result = json!({"to": to.bucket.to_string(), "totals": totals});
    output.show(&result, || summary(totals, &to.bucket))?;
    if totals.may_lack_a_rename {
        output.note(
            "Databases were replaced all through this run, so it may lack one that was renamed meanwhile. \
             After `roost upgrade`, no run does.",
        );
    }
    match totals.unreadable {
        0 => Ok(()),
        some => Err(Error::new(
            Exit::Damaged,
            format!(
                "{} could not be copied; the backup keeps any earlier copy, and prunes no generation \
                 until each is repaired or deleted",
                count(some, "database")
            ),
        )),
    }
}

fn summary(totals: Totals, to: &Location) -> String {
    let Totals { generation, copied, unchanged, deleted, written_bytes, pruned, .. } = totals;
    format!(
        "Backed up {} to {to}: {copied} copied ({}), {unchanged} unchanged. Deleted since the last backup: {deleted}.\n\
         This is generation {generation}. Earlier generations pruned: {pruned}.",
        count(copied + unchanged, "database"),
        HumanBytes(written_bytes),
    )
}

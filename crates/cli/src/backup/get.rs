//! `roost backup get`: one object of the fleet's, as a generation has it.

use std::path::PathBuf;

use roost_format::keys::{self, Layout};
use roost_format::{Damage, remedy};
use roost_host::probe::persist;
use roost_node::world::{Bucket, Runtime};
use roost_tools::backup::{Generation, View};
use serde_json::json;

use super::explain_reading;
use crate::bucket::{Place, Reading};
use crate::error::{Error, Exit, Result};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A layer's key as `roost verify` names it, or `policy` or `fleet`
    key: String,
    /// Where to save it. It must not exist
    file: PathBuf,
    #[command(flatten)]
    backup: Place,
    #[command(flatten)]
    reading: Reading,
}

pub async fn run(Args { key, file, backup, reading }: Args, output: Output) -> Result<()> {
    let plain = Layout::key_of(&key).0;
    if !plain.starts_with(keys::LAYERS) && ![keys::POLICY, keys::FLEET].contains(&&*plain) {
        let advice = remedy(&plain, Damage::Missing).unwrap_or_default();
        return Err(Error::new(
            Exit::Usage,
            format!("a backup's `{key}` cannot stand in for the fleet's. {advice}"),
        ));
    }
    let bucket = backup.open(false)?;
    let read = async {
        let opened =
            Generation::open(&reading.pace.inspector(bucket.clone()), reading.generation).await;
        let view = View::new(opened.map_err(|why| explain_reading(why, &backup))?, bucket.clone());
        // A part may begin with any bytes, so it is read by a range.
        let whole = || view.get(Runtime::Requests, &key, Some(0..u32::MAX.into()));
        tokio::select! {
            biased;
            why = view.until_stopped() => Err(explain_reading(why, &backup)),
            found = persist(whole) => found.map_err(|why| Error::new(Exit::Unavailable, why.to_string())),
        }
    };
    let lacking = || Error::failed(format!("that generation of {} has no `{key}`", backup.bucket));
    let object = bucket.unless_failing(Box::pin(read)).await?.ok_or_else(lacking)?;
    let save = || std::io::Write::write_all(&mut std::fs::File::create_new(&file)?, &object.bytes);
    save().map_err(Error::io(format!("cannot write {}", file.display())))?;
    let result = json!({"key": key, "size_bytes": object.bytes.len()});
    output.show(&result, || format!("Saved `{key}` as {}.", file.display()))
}

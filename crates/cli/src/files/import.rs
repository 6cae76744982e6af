//! `roost import`.

use std::path::PathBuf;

use futures::TryStreamExt;
use indicatif::HumanBytes;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method, RequestBuilder};
use roost_format::DatabaseName;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::fs::{self, File};
use tokio_util::io::ReaderStream;

use super::{TRANSFER, confirm_loss, log_beside};
use crate::client::{Connection, Miss};
use crate::error::{Error, Result};
use crate::output::Output;

const CHUNK_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
#[command(after_help = "Nothing changes until the node has checked the whole file.

Example:
  roost import notes notes.sqlite")]
pub struct Args {
    /// The database
    db: DatabaseName,
    /// A SQLite file that nothing is writing to
    file: PathBuf,
    // Gains an import that asks nothing. Off because a mistyped name would replace a database for
    // good. Turn it on in a script that runs on a terminal. The gain was not measured, and no
    // journal entry covers it.
    /// Do not ask before replacing a database. It asks only on a terminal
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { db, file, yes, connection }: Args, output: Output) -> Result<()> {
    let unreadable = Error::io(format!("cannot read {}", file.display()));
    let metadata = fs::metadata(&file).await.map_err(&unreadable)?;
    if !metadata.is_file() {
        return Err(Error::failed(format!("{} is not an ordinary file", file.display())));
    }
    if let Some(log) = log_beside(&fs::canonicalize(&file).await.map_err(&unreadable)?) {
        return Err(Error::failed(format!(
            "part of the database is in {}; make a whole copy with `VACUUM INTO`, and import that",
            log.display()
        )));
    }
    let (client, size_bytes) = (connection.open()?, metadata.len());
    if !yes {
        confirm_loss(&client, &db, "Replace", output).await?;
    }
    let progress = output.progress(TRANSFER);
    progress.set_length(size_bytes);
    let attempt = async |request: RequestBuilder| {
        let opened = File::open(&file).await.map_err(|error| Miss::Final(unreadable(error)))?;
        progress.reset();
        progress.set_message("");
        let sent = progress.clone();
        let chunks = ReaderStream::with_capacity(opened, CHUNK_BYTES).inspect_ok(move |chunk| {
            sent.inc(chunk.len() as u64);
            if sent.position() == size_bytes {
                sent.set_message("(the node is checking and storing it)");
            }
        });
        let request = request.header(CONTENT_LENGTH, size_bytes).body(Body::wrap_stream(chunks));
        client.send_long::<IgnoredAny>(request, &progress, async || true).await
    };
    client.persist(Method::PUT, &format!("db/{db}/file"), attempt).await?;
    progress.finish_and_clear();
    let text = || format!("Imported {} ({}) as {db}.", file.display(), HumanBytes(size_bytes));
    output.show(&json!({"name": db, "size_bytes": size_bytes}), text)
}

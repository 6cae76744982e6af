//! `roost export`. The file gets its name only once it is whole and on the disk.

use std::fs::File;
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};

use futures::TryStreamExt;
use indicatif::{HumanBytes, ProgressBar};
use reqwest::{Method, RequestBuilder};
use roost_format::{DatabaseName, Point};
use roost_node::{Damaged, Failure, Inspector, PurgeBy, StoredState};
use serde_json::json;

use super::erase::{erase_unused_bytes, purge};
use super::history::When;
use super::{TRANSFER, log_beside};
use crate::bucket::{Direct, no_database, say_unsettled};
use crate::client::{Client, Connection, Miss};
use crate::error::{Error, Exit, Result};
use crate::output::Output;
use crate::unless_interrupted;

/// A database that is written fast enough can drop a layer during every try.
const TRIES: usize = 5;

#[derive(clap::Args)]
#[command(
    after_help = "The file holds every commit that was acknowledged before the command began. With --bucket
that is so even if all the nodes have been killed, and nothing is written to the bucket.

Examples:
  roost export notes notes.sqlite
  roost export notes notes.sqlite --bucket s3://my-bucket/fleet"
)]
pub struct Args {
    /// The database
    db: DatabaseName,
    /// The file to write or to replace
    file: PathBuf,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    direct: Direct,
    // Gains a file from a database that is otherwise refused; there is no figure to measure. Off
    // because that file may lack acknowledged commits. Turn it on once you know that the lost
    // object cannot be put back. See journal/bugs/needless_segment_removed.md.
    /// With --bucket: if the database's record is known to be an older copy, or its log has lost a segment, export the latest state that is left
    #[arg(long)]
    allow_older: bool,
}

/// A file that is being filled, perhaps more than once.
pub struct Draft<'a> {
    pub file: &'a File,
    pub path: &'a Path,
    pub progress: ProgressBar,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let Args { db, file, when, connection, direct, allow_older } = args;
    if file.exists() && !file.is_file() {
        return Err(Error::failed(format!("{} is not an ordinary file; name one", file.display())));
    }
    if let Some(log) = log_beside(&file) {
        let why = "SQLite would apply it to the new file; remove it, or choose another name";
        return Err(Error::failed(format!("there is a {}, and {why}", log.display())));
    }
    let unwritable = Error::io(format!("cannot write {}", file.display()));
    let directory = file.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref());
    let temporary = tempfile::Builder::new().prefix(".roost-export-").tempfile_in(directory);
    let temporary = temporary.map_err(&unwritable)?;
    let draft =
        Draft { file: temporary.as_file(), path: &file, progress: output.progress(TRANSFER) };
    let (txid, is_settled) = match direct.chosen() {
        Some((place, pace)) => {
            let state = async |inspector: &Inspector| match allow_older {
                true => inspector.state_however_old(&db).await,
                false => inspector.state(&db).await,
            };
            let read = async |inspector: &Inspector| match state(inspector).await? {
                Some(mut state) if state.exists() => {
                    let is_settled = state.is_settled();
                    if let Some(point) = when.point() {
                        state = inspector.state_at(state, point).await?;
                    }
                    let export =
                        draft.export_from_bucket(inspector, state, temporary.path(), output);
                    Ok((export.await?, is_settled))
                }
                absent => {
                    place.require_fleet(inspector).await?;
                    Err(no_database(&db, absent))
                }
            };
            place.inspect(pace, read).await?
        }
        None => {
            (unless_interrupted(draft.fill_from_node(&connection.open()?, &db, when)).await?, true)
        }
    };
    let size_bytes = temporary.as_file().metadata().map_err(&unwritable)?.len();
    drop(draft);
    temporary.as_file().sync_all().map_err(&unwritable)?;
    temporary.persist(&file).map_err(|failure| unwritable(failure.error))?;
    File::open(directory).and_then(|directory| directory.sync_all()).map_err(&unwritable)?;
    let mut json =
        json!({"name": db, "file": file.to_string_lossy(), "size_bytes": size_bytes, "txid": txid});
    if !is_settled {
        say_unsettled(&mut json, output);
    }
    output.show(&json, || {
        format!(
            "Exported {db} at transaction {txid} to {} ({}).",
            file.display(),
            HumanBytes(size_bytes)
        )
    })
}

impl Draft<'_> {
    /// Returns the file's last transaction.
    async fn fill_from_node(&self, client: &Client, db: &DatabaseName, when: When) -> Result<u64> {
        if when.point().is_some() {
            // An older node refuses this, where it would ignore the query and give the latest state.
            match client.get::<serde_json::Value>(&format!("db/{db}/history")).await {
                // The state that is wanted may not need what is damaged.
                Err(error) if error.exit != Exit::Damaged => return Err(error),
                _ => {}
            }
        }
        let size_bytes = async || {
            client.get::<serde_json::Value>(&format!("db/{db}")).await.ok()?["size_bytes"].as_u64()
        };
        let attempt = async |request: RequestBuilder| {
            let mut response = client.send_export(request, size_bytes).await?;
            let txid = response
                .headers()
                .get("roost-txid")
                .and_then(|txid| txid.to_str().ok()?.parse().ok());
            // With a length, a body that ends short is an error.
            let (Some(txid), Some(size_bytes)) = (txid, response.content_length()) else {
                return Err(client.stranger("the reply is not an export of a stated length"));
            };
            self.begin(size_bytes).map_err(Miss::Final)?;
            while let Some(chunk) =
                client.in_time(response.chunk()).await?.map_err(|error| client.broken(&error))?
            {
                self.append(&chunk).map_err(Miss::Final)?;
            }
            Ok(txid)
        };
        client.persist(Method::GET, &format!("db/{db}/file{}", when.query()), attempt).await
    }

    /// Leaves no deleted data in the file, which is at `temporary`. Returns the file's last transaction.
    async fn export_from_bucket(
        &self,
        inspector: &Inspector,
        state: StoredState,
        temporary: &Path,
        output: Output,
    ) -> Result<u64> {
        let unwritable = |error| self.unwritable(error);
        let mut state = self.fill_from_bucket(inspector, state).await??;
        for by in [PurgeBy::Merging, PurgeBy::Rebuilding] {
            let Err(why) = purge(self.file, temporary, by).await.map_err(unwritable)? else {
                break;
            };
            if by == PurgeBy::Rebuilding {
                output.note(format!(
                    "Its search indexes may keep deleted words: SQLite cannot merge them ({why})."
                ));
            }
            state = self.fill_from_bucket(inspector, state).await??;
        }
        erase_unused_bytes(self.file).await.map_err(unwritable)?;
        inspector.until_read_by_all(&state).await;
        Ok(state.record.txid.0)
    }

    /// Copies the pages as they are. Returns the state that the file holds, which is a later one if the first went from under it.
    pub async fn fill_from_bucket(
        &self,
        inspector: &Inspector,
        mut state: StoredState,
    ) -> Result<std::result::Result<StoredState, Damaged>> {
        for _ in 0..TRIES {
            let Err(damaged) = self.copy(inspector, &state).await? else { return Ok(Ok(state)) };
            if !inspector.has_moved_on(&state, &damaged).await {
                return Ok(Err(damaged));
            }
            state = match inspector.state(&state.record.name).await {
                Ok(Some(newer)) if newer.exists() && state.is_chosen() => {
                    inspector.state_at(newer, Point::TxId(state.record.txid)).await?
                }
                Ok(Some(newer)) if newer.exists() => newer,
                Ok(_) => return Err(Failure::no_database(&state.record.name).into()),
                Err(damaged) => return Ok(Err(damaged)),
            };
        }
        let why = "it changes faster than it can be read from the bucket; export it through a node";
        Err(Error::new(Exit::Unavailable, why))
    }

    async fn copy(
        &self,
        inspector: &Inspector,
        state: &StoredState,
    ) -> Result<std::result::Result<(), Damaged>> {
        self.begin(state.file_bytes())?;
        let mut chunks = std::pin::pin!(futures::stream::once(inspector.file(state)).try_flatten());
        loop {
            match chunks.try_next().await {
                Ok(Some(chunk)) => self.append(&chunk)?,
                end => return Ok(end.map(drop)),
            }
        }
    }

    fn begin(&self, size_bytes: u64) -> Result<()> {
        self.progress.reset();
        self.progress.set_length(size_bytes);
        let mut file = self.file;
        file.set_len(0).and_then(|()| file.rewind()).map_err(|error| self.unwritable(error))
    }

    fn append(&self, bytes: &[u8]) -> Result<()> {
        self.progress.inc(bytes.len() as u64);
        let mut file = self.file;
        file.write_all(bytes).map_err(|error| self.unwritable(error))
    }

    fn unwritable(&self, error: std::io::Error) -> Error {
        Error::io(format!("cannot write {}", self.path.display()))(error)
    }
}

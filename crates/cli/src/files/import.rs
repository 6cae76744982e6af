//! `roost import`.

use std::cell::OnceCell;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream;
use indicatif::HumanBytes;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method, RequestBuilder};
use roost_format::DatabaseName;
use rustix::process::{FlockType, fcntl_getlk};
use serde::de::IgnoredAny;
use serde_json::json;
use tempfile::TempDir;
use tokio::fs;
use tokio::time::{Instant, timeout};

use super::{TRANSFER, confirm_loss, key_actions, log_beside, reindex};
use crate::client::{Client, Connection, Miss, longest_silence};
use crate::error::{Error, Result};
use crate::output::Output;
use crate::sql::dump;
use crate::unless_interrupted;

const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
const NO_SCRATCH: &str = "cannot make a temporary file; set TMPDIR";
const CHUNK_BYTES: usize = 256 << 10;
/// A node that accepts a request's head says nothing, so this long a silence counts as that.
const REFUSAL_TIME: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(after_help = "Nothing changes until the node has checked the whole file.
A dump is first run on this machine, into a file in TMPDIR.

Examples:
  roost import notes notes.sqlite
  roost import notes dump.sql")]
pub struct Args {
    /// The database
    db: DatabaseName,
    /// A SQLite file that nothing is writing to, or a SQL dump
    file: PathBuf,
    // Gains an import that asks nothing. Off because a mistyped name would replace a database for
    // good. Turn it on in a script that runs on a terminal. The gain was not measured, and no
    // journal entry covers it.
    /// Do not ask before replacing a database. It asks only on a terminal
    #[arg(long, short)]
    yes: bool,
    // Gains the import of a plain dump whose indexes go by keys. Off because a dump does not show
    // whether they go by rowids instead. See journal/refusing-guesses.md.
    /// Take a dump that renumbers rows although it has a search table, an R-tree or a vec0 table. Only if those do not refer to the rowids of a table with no INTEGER PRIMARY KEY
    #[arg(long)]
    allow_new_rowids: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let Args { db, file, yes, allow_new_rowids, connection } = args;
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
    if metadata.nlink() > 1 && is_in_wal_mode(&file) {
        return Err(Error::failed(format!(
            "{} is in WAL mode and has another hard link, so part of it may be in a log beside that; \
             make a whole copy with `VACUUM INTO`, under the name that its program uses",
            file.display()
        )));
    }
    if is_in_wal_mode(&file) && is_open_under_another_name(&file) {
        return Err(Error::failed(format!(
            "{} is in WAL mode and a program has it open under another name, so part of it may be in a log \
             beside that; make a whole copy with `VACUUM INTO`, under the name that its program uses",
            file.display()
        )));
    }
    if is_locked_against(&file, FlockType::ReadLock) {
        return Err(Error::failed(format!(
            "a program is writing to {}, so it may hold part of a transaction; make a whole copy with \
             `VACUUM INTO`, and import that",
            file.display()
        )));
    }
    let client = connection.open()?;
    if !yes {
        confirm_loss(&client, &db, "Replace", output).await?;
    }
    let (size_bytes, children) =
        unless_interrupted(import(&client, &db, &file, allow_new_rowids, output)).await?;
    key_actions::warning(&children).into_iter().for_each(|warning| output.note(warning));
    if is_in_wal_mode(&file) {
        output.note(format!(
            "{} is in WAL mode, with no commit in a -wal file beside it. That is right if its program \
             closed it. If it was copied alone from a running or crashed program, it lacks the latest commits.",
            file.display()
        ));
    }
    let text = || format!("Imported {} ({}) as {db}.", file.display(), HumanBytes(size_bytes));
    let mut json = json!({"name": db, "size_bytes": size_bytes});
    if !children.is_empty() {
        json["foreign_keys_cascade_to"] = json!(children);
    }
    output.show(&json, text)
}

fn is_in_wal_mode(file: &Path) -> bool {
    let mut header = [0; 20];
    File::open(file).and_then(|it| it.read_exact_at(&mut header, 0)).is_ok()
        && header.starts_with(b"SQLite format 3\0")
        && header[19] == 2
}

/// As when the file alone is mounted in a container. A connection in WAL mode keeps a lock on the file, which
/// any name shows, and a log beside the name that it opened.
fn is_open_under_another_name(file: &Path) -> bool {
    let Ok(mut log) = file.canonicalize().map(PathBuf::into_os_string) else { return false };
    log.push("-wal");
    !Path::new(&log).exists() && is_locked_against(file, FlockType::WriteLock)
}

/// Whether another process has a lock on any part of the file that would keep out one of this kind.
fn is_locked_against(file: &Path, kind: FlockType) -> bool {
    File::open(file).is_ok_and(|file| matches!(fcntl_getlk(file, &kind.into()), Ok(Some(_))))
}

/// Returns the size of the SQLite file that the node has accepted, and its [tables that cascades reach](key_actions).
async fn import(
    client: &Client,
    db: &DatabaseName,
    file: &Path,
    allow_new_rowids: bool,
    output: Output,
) -> Result<(u64, Vec<String>)> {
    let unreadable = Error::io(format!("cannot read {}", file.display()));
    let mut source = File::open(file).map_err(&unreadable)?;
    let mut children_in_dump = None;
    if is_dump(&source).map_err(&unreadable)? {
        let path = file.to_owned();
        let load = move |scratch: &Path| {
            dump::load(&path, scratch, allow_new_rowids).map(|()| key_actions::children(scratch))
        };
        (source, children_in_dump) =
            in_scratch_file(output, load).await.map_err(|error| Error {
                message: format!(
                    "{} was refused, and nothing changed: {}",
                    file.display(),
                    error.message
                ),
                ..error
            })?;
    }
    let size_bytes = match upload(client, db, &source, output).await {
        Err(refusal)
            if refusal.code == "BAD_FILE" && refusal.message.contains("integrity check") =>
        {
            let (mended, rebuilt) = in_scratch_file(output, |it| reindexed(source, it)).await?;
            if rebuilt.is_empty() {
                return Err(refusal);
            }
            let size_bytes = upload(client, db, &mended, output).await?;
            output.note(format!("Reindexed for this version of SQLite: {}.", rebuilt.join(", ")));
            size_bytes
        }
        uploaded => uploaded?,
    };
    Ok((size_bytes, children_in_dump.or_else(|| key_actions::children(file)).unwrap_or_default()))
}

/// An empty file is a SQLite file too.
fn is_dump(file: &File) -> io::Result<bool> {
    let mut start = Vec::new();
    file.take(SQLITE_MAGIC.len() as u64).read_to_end(&mut start)?;
    Ok(!SQLITE_MAGIC.starts_with(&start))
}

/// Copies a file that a node has refused, and returns the names of what it could [rebuild](reindex) there.
fn reindexed(mut source: File, copy: &Path) -> Result<Vec<String>> {
    let copied = source.rewind().and_then(|()| io::copy(&mut source, &mut File::create(copy)?));
    copied.map_err(Error::io(NO_SCRATCH))?;
    // SQLite fails here if the file is damaged, which the node has said better.
    Ok(reindex::rebuild(copy).unwrap_or_default())
}

/// Has `work` make a temporary file. The file that is returned has no name, so nothing can leave it behind.
async fn in_scratch_file<T: Send + 'static>(
    output: Output,
    work: impl FnOnce(&Path) -> Result<T> + Send + 'static,
) -> Result<(File, T)> {
    let _progress = output.progress("{spinner} preparing the file, {elapsed}");
    let directory = TempDir::with_prefix("roost-import-").map_err(Error::io(NO_SCRATCH))?;
    let path = directory.path().join("database");
    let working = tokio::task::spawn_blocking(move || {
        let made = work(&path)?;
        Ok((File::open(&path).map_err(Error::io(NO_SCRATCH))?, made))
    });
    working.await.map_err(Error::failed)?
}

/// A node refuses a file in WAL mode, since it cannot look for the log. We have looked, and found none.
fn leave_wal_mode(header: &mut [u8]) {
    // These bytes are 2 with a write-ahead log, and 1 with a rollback journal.
    if let Some(versions @ [2, 2]) = header.get_mut(18..20) {
        versions.fill(1);
    }
}

/// Returns the file's size.
async fn upload(client: &Client, db: &DatabaseName, file: &File, output: Output) -> Result<u64> {
    let unreadable = Error::io("cannot read the file");
    let size_bytes = file.metadata().map_err(&unreadable)?.len();
    let file = Arc::new(file.try_clone().map_err(unreadable)?);
    let progress = output.progress(TRANSFER);
    progress.set_length(size_bytes);
    let body = |may_be_whole: Arc<OnceLock<bool>>| {
        let (file, sent) = (file.clone(), progress.clone());
        // By offset, since an attempt that was given up may still be reading.
        let read = move |offset: u64| {
            let mut chunk = vec![0; CHUNK_BYTES.min((size_bytes - offset) as usize)];
            tokio::task::block_in_place(|| file.read_exact_at(&mut chunk, offset))?;
            let is_last = offset + chunk.len() as u64 == size_bytes;
            if is_last && !may_be_whole.get_or_init(|| true) {
                return Err(io::Error::other("the attempt was given up"));
            }
            if offset == 0 {
                leave_wal_mode(&mut chunk);
            }
            sent.inc(chunk.len() as u64);
            if sent.position() == size_bytes {
                sent.set_message("(the node is checking and storing it)");
            }
            io::Result::Ok(chunk)
        };
        Body::wrap_stream(stream::iter((0..size_bytes).step_by(CHUNK_BYTES).map(read)))
    };
    let attempt = async |request: RequestBuilder| {
        progress.reset();
        progress.set_message("");
        let first_look = OnceCell::new();
        let may_be_under_way =
            async || first_look.get_or_init(Instant::now).elapsed() < longest_silence(size_bytes);
        let request = request.header(CONTENT_LENGTH, size_bytes);
        // Whichever comes first sets it: the last chunk leaves, or the attempt is given up.
        let (may_be_whole, head) = (Arc::<OnceLock<bool>>::default(), request.try_clone());
        let body = body(may_be_whole.clone());
        // No spare copy: the node would check it beside the first, with the live database's share of memory.
        match client
            .send_long::<IgnoredAny>(request, body, || None, &progress, may_be_under_way)
            .await
        {
            // A node applies only a whole file.
            Err(Miss::InDoubt(why)) if size_bytes > 0 && !may_be_whole.get_or_init(|| false) => {
                Err(refusal_of_head(client, head).await.unwrap_or(Miss::NotExecuted(why)))
            }
            ended => ended,
        }
    };
    client.persist(Method::PUT, &format!("db/{db}/file"), attempt).await?;
    progress.finish_and_clear();
    Ok(size_bytes)
}

/// A node that refuses a large file closes the connection without reading it, and the failed write hides
/// its answer. So this sends the request's `head` with nothing behind it, and listens.
async fn refusal_of_head(client: &Client, head: Option<RequestBuilder>) -> Option<Miss> {
    let nothing = Body::wrap_stream(stream::pending::<io::Result<Vec<u8>>>());
    let miss = timeout(REFUSAL_TIME, client.send(head?.body(nothing))).await.ok()?.err()?;
    (!matches!(miss, Miss::InDoubt(_))).then_some(miss)
}

//! Giving a database other contents: those of a file, or of another database.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roost_engine::{Caller, ImportError, Imported, Spool as _};
use roost_format::{Activity, DatabaseName, Fingerprint, PAGE_BYTES, PackedPage};
use tokio::sync::Mutex;

use super::export::Snapshot;
use super::spool::Spool;
use super::stage::{Stretches, replace};
use super::{in_background, take_turn};
use crate::fleet::admin::{AdminKind, Replacement};
use crate::node::{Node, Shared};
use crate::quarantine::release_database;
use crate::request::Failure;

/// Packing this many pages takes about a millisecond.
const PAGES_PER_TURN: u32 = 64;

impl Node {
    /// The most that a file may have.
    pub fn max_file_bytes(&self) -> u64 {
        self.0.config.limits.database_bytes
    }

    /// Replaces the database, if there is one. Nothing changes until the whole file has been checked.
    pub async fn import<E: From<Failure>>(
        &self,
        name: &DatabaseName,
        caller: Caller,
        key: Option<&str>,
        mut file: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> Result<(), E> {
        let (node, name) = (self.0.clone(), name.clone());
        let turn = take_turn(&node, &node.transfers.imports, &name).await?;
        let (mut spool, mut hash) = (Spool::new(&node), blake3::Hasher::new());
        while let Some(chunk) = file.try_next().await? {
            if spool.len_bytes() + chunk.len() as u64 > self.max_file_bytes() {
                return Err(failure(&node, ImportError::TooLarge).into());
            }
            hash.update(&chunk);
            spool.write(spool.len_bytes(), &chunk).await.map_err(|_| disk_failed())?;
        }
        let hash = hash.finalize();
        let replacement =
            Replacement::new(node.request_key(key), AdminKind::Import, hash.as_bytes());
        let print =
            Fingerprint(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")));
        let evidence = caller.evidence(name.clone(), Activity::Import(print));
        let work = async move {
            // Having come this far it is not refused. Few can be ahead of it, each for a limited time.
            let _turns = (turn, node.transfers.copies.take(&name).await);
            node.quarantine.holds().check(&evidence)?;
            let checked = node.engine.import(spool, Spool::new(&node), Some(evidence)).await;
            let Imported { spool, page_count } = checked.map_err(|error| failure(&node, error))?;
            let spool = Arc::new(Mutex::new(spool));
            let read = || std::future::ready(Ok(pack(&node, &spool, page_count)));
            replace(&node, &name, replacement, read).await?;
            release_database(&node, &name).await;
            Ok(())
        };
        Ok(in_background(&self.0, work).await?)
    }

    /// Copies one state of `from` to `to`, which must not exist. The key belongs to `to`.
    pub async fn fork(
        &self,
        from: &DatabaseName,
        to: &DatabaseName,
        key: Option<&str>,
    ) -> Result<(), Failure> {
        let (node, from, to) = (self.0.clone(), from.clone(), to.clone());
        let turn = take_turn(&node, &node.transfers.copies, &from).await?;
        let replacement =
            Replacement::new(node.request_key(key), AdminKind::Fork, from.as_str().as_bytes());
        let work = async move {
            let _turn = turn;
            replace(&node, &to, replacement, || copy(&node, &from)).await
        };
        in_background(&self.0, work).await
    }
}

/// The pages are copied as they are packed, and no layer is shared, so each database's are its own to delete.
async fn copy(node: &Arc<Shared>, from: &DatabaseName) -> Result<Stretches, Failure> {
    // The copy would crash a node too.
    node.quarantine.holds().check_database(from)?;
    let snapshot = Snapshot::take(node, from).await?;
    let (page_count, pages) = (snapshot.pages.page_count(), snapshot.stretches());
    let staying = async move { snapshot.while_staying(std::future::pending()).await };
    Ok(Stretches { page_count, pages, meanwhile: Box::pin(staying) })
}

fn pack(node: &Arc<Shared>, spool: &Arc<Mutex<Spool>>, page_count: u32) -> Stretches {
    let (node, spool) = (node.clone(), spool.clone());
    let stretch = move |first: u32| {
        let (node, spool) = (node.clone(), spool.clone());
        async move {
            node.tasks.yield_now().await;
            let mut bytes = vec![0; (page_count - first).min(PAGES_PER_TURN) as usize * PAGE_BYTES];
            let offset = u64::from(first) * PAGE_BYTES as u64;
            spool.lock().await.read(offset, &mut bytes).await.map_err(|_| disk_failed())?;
            Ok(bytes.as_chunks().0.iter().map(PackedPage::pack).collect())
        }
    };
    let firsts = (0..page_count).step_by(PAGES_PER_TURN as usize);
    let pages: BoxStream<'static, _> = stream::iter(firsts).then(stretch).boxed();
    Stretches { page_count, pages, meanwhile: Box::pin(std::future::pending()) }
}

fn failure(node: &Shared, error: ImportError) -> Failure {
    match error {
        ImportError::BadFile(why) => Failure::bad_file(&why),
        ImportError::TooLarge => Failure::file_too_large(node.config.limits.database_bytes),
        ImportError::Unavailable => disk_failed(),
    }
}

fn disk_failed() -> Failure {
    Failure::retry("The node's disk is full or failing, so use another node")
}

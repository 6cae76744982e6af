//! Giving a database the contents of a file.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, ready, select};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roost_engine::{Caller, ImportError, Imported, Spool as _};
use roost_format::{Activity, Fingerprint, PAGE_BYTES, PackedPage, PageNo};
use roost_protocol::scheduler::Account;
use tokio::sync::Mutex;

use super::purge::SharedSpool;
use super::spool::{Spool, disk_failed};
use super::stage::{Stretches, replace};
use super::{FIRST_ANSWER_WITHIN, Transfers, confirm, in_background, watch_key};
use crate::cluster::admin::{AdminKind, Answer, Keys, Replacement};
use crate::request::Failure;

/// Packing this many pages takes about a millisecond.
const PAGES_PER_TURN: u32 = 64;
const AUTHORIZED_EVERY: Duration = Duration::from_secs(1);

/// What [`watch_upload`] shares with its import.
#[derive(Default)]
struct Watch {
    /// Why the import must not apply, once its key has been used.
    settled: OnceLock<Failure>,
    /// Whichever came first: [`replace`] began to watch the key itself, or the watch failed.
    ///
    /// A watch that fails ends the import with "outcome unknown", and the client may look next. So it must
    /// not do that once the owner may have been asked to swap, which only the router knows when to give up.
    handover: OnceLock<Result<(), Failure>>,
}

impl Watch {
    fn hand_over(&self) -> Result<(), Failure> {
        match self.settled.get() {
            Some(refusal) => Err(refusal.clone()),
            None => self.handover.get_or_init(|| Ok(())).clone(),
        }
    }
}

impl Transfers {
    /// The most that a file may have.
    pub fn max_file_bytes(&self) -> u64 {
        self.config.limits.database_bytes
    }

    /// Replaces the database, if there is one. Nothing changes until the whole file has been checked.
    pub async fn import<E: From<Failure>>(
        self: &Arc<Self>,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
        file: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> Result<(), E> {
        let (key, watch) = (self.frontend.request_keys(key), Arc::default());
        let watching = watch_upload(self, account, caller, key, &watch);
        let import = self.import_unless_settled(account, caller, key, file, watch.clone());
        match select(pin!(watching), pin!(import)).await {
            Either::Left((unwatched, _)) => Err(unwatched.into()),
            Either::Right((ended, _)) => ended,
        }
    }

    async fn import_unless_settled<E: From<Failure>>(
        self: &Arc<Self>,
        account: &Account,
        caller: Caller,
        key: Keys,
        mut file: impl Stream<Item = Result<Bytes, E>> + Unpin,
        watch: Arc<Watch>,
    ) -> Result<(), E> {
        let (transfers, account, name) = (self.clone(), account.clone(), account.database.clone());
        let turn = self.turns.take(&self.tasks, &account).await?;
        let holder = self.service.memory.holder(&account);
        let (mut spool, mut hash) = (Spool::new(&transfers, &holder).await?, blake3::Hasher::new());
        while let Some(chunk) = file.try_next().await? {
            if spool.len_bytes() + chunk.len() as u64 > self.max_file_bytes() {
                return Err(failure(&transfers, ImportError::TooLarge).into());
            }
            hash.update(&chunk);
            spool.write(spool.len_bytes(), &chunk).await.map_err(|_| disk_failed())?;
        }
        let (hash, arrived) = (hash.finalize(), self.tasks.now());
        let replacement =
            Replacement::new(caller, &account.tenant, key, AdminKind::Import, hash.as_bytes());
        let print =
            Fingerprint(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")));
        let evidence = caller.evidence(&account, Activity::Import(print));
        let (target, seen) = (account.clone(), watch.clone());
        let work = async move {
            let _turn = turn;
            transfers.policy.holds().check(&evidence)?;
            let (spare, offload) = (
                Spool::new(&transfers, &holder).await?,
                transfers.service.scheduler.offload.of(&account),
            );
            let engine = &transfers.service.engine;
            let check = pin!(engine.import(&holder, spool, spare, Some(evidence), &offload));
            let checked =
                match select(check, pin!(until_stopped(&transfers, &account, caller))).await {
                    Either::Left((checked, _)) => checked,
                    Either::Right((stopped, _)) => return Err(stopped),
                };
            let Imported { spool, page_count } =
                checked.map_err(|error| failure(&transfers, error))?;
            let spool: SharedSpool = Arc::new(Mutex::new(spool));
            let read = |_| ready(seen.hand_over().map(|()| pack(&transfers, &spool, page_count)));
            replace(&transfers, &account, replacement, read).await?;
            transfers.policy.release_database(&name).await;
            Ok(None)
        };
        match (in_background(self, work).await, watch.settled.get()) {
            // The probe itself was refused, and has bound the key.
            (Err(_), Some(refusal)) if *refusal != Failure::outlived_key() => {
                Err(refusal.clone().into())
            }
            (ended, _) => {
                Ok(confirm(self, &target, replacement, ended, arrived).await.map(drop)?)
            }
        }
    }
}

/// Watches the key of an import whose file is still being read or checked. Returns only if that fails.
async fn watch_upload(
    transfers: &Arc<Transfers>,
    account: &Account,
    caller: Caller,
    key: Keys,
    watch: &Watch,
) -> Failure {
    // The file's hash is not known yet. No file has this one, so any record is another request's.
    let probe = Replacement::new(caller, &account.tenant, key, AdminKind::Import, b"");
    match watch_key(transfers, account, probe, FIRST_ANSWER_WITHIN).await {
        Ok(Answer::Refused(why)) if why != Failure::key_reused() => _ = watch.settled.set(why),
        Ok(_) => _ = watch.settled.set(Failure::outlived_key()),
        Err(unwatched) => {
            if let Err(unwatched) = watch.handover.get_or_init(|| Err(unwatched)) {
                return unwatched.clone();
            }
        }
    }
    std::future::pending().await
}

/// Returns once an operator has stopped the caller. The check of a file may go on for hours.
async fn until_stopped(transfers: &Transfers, account: &Account, caller: Caller) -> Failure {
    loop {
        transfers.tasks.sleep(AUTHORIZED_EVERY).await;
        if let Err(stopped) = transfers.policy.authorize(caller, Some(&account.tenant)) {
            return stopped;
        }
    }
}

pub(super) fn pack(transfers: &Arc<Transfers>, spool: &SharedSpool, page_count: u32) -> Stretches {
    let (transfers, spool) = (transfers.clone(), spool.clone());
    let stretch = move |first: u32| {
        let (transfers, spool) = (transfers.clone(), spool.clone());
        async move {
            transfers.tasks.yield_now().await;
            let mut bytes = vec![0; (page_count - first).min(PAGES_PER_TURN) as usize * PAGE_BYTES];
            let offset = u64::from(first) * PAGE_BYTES as u64;
            spool.lock().await.read(offset, &mut bytes).await.map_err(|_| disk_failed())?;
            Ok((first + 1..)
                .map(PageNo)
                .zip(bytes.as_chunks().0.iter().map(PackedPage::pack))
                .collect())
        }
    };
    let firsts = (0..page_count).step_by(PAGES_PER_TURN as usize);
    let pages: BoxStream<'static, _> = stream::iter(firsts).then(stretch).boxed();
    Stretches {
        page_count,
        beneath: Vec::new(),
        lender: None,
        most_pages: page_count as usize,
        pages,
        meanwhile: Box::pin(std::future::pending()),
        excused: Duration::ZERO,
    }
}

fn failure(transfers: &Transfers, error: ImportError) -> Failure {
    match error {
        ImportError::BadFile(why) => Failure::bad_file(&why),
        ImportError::TooLarge => Failure::file_too_large(transfers.config.limits.database_bytes),
        ImportError::Unavailable => disk_failed(),
        ImportError::OverShare(refusal) => refusal.into(),
    }
}

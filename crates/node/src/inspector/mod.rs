//! Looking at what the bucket holds, and changing none of it: listings, outlines, checks, and a
//! database's state as its successor would find it. An [`Inspector`] needs no node.
//!
//! A fleet may be running meanwhile. Objects then come and go, but only after a swap of the record
//! that names them. So whatever seems wrong counts only if that record still says the same afterwards.

mod check;
mod history;
mod listing;
mod log;
mod outline;
mod timers;
mod witnesses;

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use quick_cache::UnitWeighter;
use roost_breaks::broken;
use roost_format::keys::Shard;
use roost_format::{
    AtHome, Damage, DatabaseName, DatabaseRecord, LayerId, PAGE_BYTES, PartId, TermId, TermRecord,
    TxId, keys,
};
use roost_protocol::scheduler::Account;

pub use self::check::{TermVerdict, Verdict};
pub(crate) use self::listing::list;
pub use self::listing::{Details, Listing, ListingQuery, Names};
use self::log::Log;
pub(crate) use self::outline::outline;
pub use self::outline::{Holder, LayerOutline, Outline};
use self::witnesses::LoggedEpochs;
use crate::config::Config;
use crate::request::Damaged;
use crate::runtime::metrics::Metrics;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::cache;
use crate::storage::catalogue::look_up;
use crate::storage::catalogue::stand_in::{LastTxIds, last_txids};
use crate::storage::pages::{READ_AHEAD_BYTES, StoredPages, Stretch, unpack_all};
use crate::storage::record::{hold_against, read_record, read_record_however_old, replay};
use crate::storage::store::Store;
use crate::wal::PASSED_OVER_FOR;
use crate::wal::recovery::{Reading, RecoveryLogs};
use crate::world::{Bucket, Condition, Host, Instant, Version};

/// Nothing here is as pressing as a client's request.
const WHY: Purpose<'_> = Purpose::Cleanup;
const LOGS_KEPT: usize = 512;
/// A try is lost if the database moves meanwhile, or its commits do.
const STATE_TRIES: usize = 20;

/// It sees every commit that was acknowledged before it was made, and only durable ones.
/// As a node does, it tries each request until the bucket answers.
pub struct Inspector {
    pub tasks: Tasks,
    pub store: Arc<Store>,
    pub recovery_logs: RecoveryLogs,
    logs: cache::Memory<TermId, Arc<Log>, UnitWeighter>,
    /// It is locked while the logs are read.
    logged_epochs: tokio::sync::Mutex<Option<Arc<LoggedEpochs>>>,
}

/// A database at one transaction.
pub struct StoredState {
    /// With the commits of its owner's log replayed into it. It is never written.
    pub record: DatabaseRecord,
    /// How many those were.
    pub commits_in_log: usize,
    /// The owner's log says that a newer record has been written, and may have dropped commits since.
    pub is_superseded: bool,
    /// Until then its owner may not know that the last commits have landed, and let reads pass over them.
    passed_over_until: Instant,
    /// If it was chosen by a point: the transaction that was the latest then.
    chosen_at: Option<TxId>,
    /// Of the stored record that it was worked out from.
    pub version: Version,
}

impl StoredState {
    pub fn exists(&self) -> bool {
        self.record.exists_with(self.record.page_count)
    }

    /// False if its record names an owner, whose write may land after its request has got a 504.
    pub fn is_settled(&self) -> bool {
        self.record.owner.is_none()
    }

    /// Whether it was [asked for](Inspector::state_at), so that no later state can stand in for it.
    pub fn is_chosen(&self) -> bool {
        self.chosen_at.is_some()
    }

    pub fn file_bytes(&self) -> u64 {
        u64::from(self.record.page_count.max(1)) * PAGE_BYTES as u64
    }
}

impl Inspector {
    pub fn new(host: Arc<dyn Host>, bucket: Arc<dyn Bucket>, requests_per_s: f64) -> Self {
        let config = Config {
            bucket_reads_per_s: requests_per_s,
            bucket_writes_per_s: requests_per_s,
            ..Config::new("", "")
        };
        let tasks = Tasks::new(host);
        let store = Store::new(bucket, tasks.clone(), Arc::new(Metrics::new()), &config);
        store.settle_every_doubtful_key();
        Self {
            store: Arc::new(store),
            tasks,
            recovery_logs: RecoveryLogs::default(),
            logs: cache::new(LOGS_KEPT, LOGS_KEPT as u64, UnitWeighter),
            logged_epochs: Default::default(),
        }
    }

    pub async fn layout(&self) -> keys::Layout {
        self.store.layout().await
    }

    /// The text, with each key in it spelt as it is in this bucket.
    pub fn respell(&self, text: &str) -> String {
        self.store.respell(text)
    }

    /// `None` if the name has never been used.
    pub async fn state(&self, name: &DatabaseName) -> Result<Option<StoredState>, Damaged> {
        self.state_as_of(name, Instant::default(), None).await
    }

    /// The same, with at least the commits that were durable at `time`. A log may have to be read again.
    /// A caller that has what is [`vouched`](Self::vouched) for the name as of that time gives it, and saves the look-up.
    pub async fn state_as_of(
        &self,
        name: &DatabaseName,
        time: Instant,
        vouched: Option<roost_format::catalogue::Entry>,
    ) -> Result<Option<StoredState>, Damaged> {
        let logged = Box::pin(self.logged_epochs(time)).await;
        let testimony = match vouched {
            Some(_) => Ok(vouched),
            None => look_up(&self.store, WHY, name).await,
        };
        let (mut last, mut as_of) = (None, logged.ended);
        if testimony.is_err() {
            let find = |txids: &LastTxIds| txids.get(name).copied();
            (last, as_of) =
                last_txids(&self.store, Shard::of_name(name), as_of, find).boxed().await;
        }
        let state = self.replayed(name, as_of.max(logged.ended), |log| log).await?;
        if state.as_ref().is_some_and(|it| it.is_superseded || Some(it.record.txid) < last) {
            return Err(Damaged::at(&keys::database(name))(Damage::Older));
        }
        for witness in [Ok(logged.of(name)), testimony] {
            hold_against(&self.store, &witness, name, state.as_ref().map(|it| &it.record))?;
        }
        Ok(state)
    }

    /// The same, but if the record is known to be an older copy, or its log may have lost commits, a
    /// state that the database once had.
    pub async fn state_however_old(
        &self,
        name: &DatabaseName,
    ) -> Result<Option<StoredState>, Damaged> {
        self.replayed(name, Instant::default(), |log| Arc::new(log.despite_losses())).await
    }

    async fn replayed(
        &self,
        name: &DatabaseName,
        as_of: Instant,
        as_read: fn(Arc<Log>) -> Arc<Log>,
    ) -> Result<Option<StoredState>, Damaged> {
        // A log drops what a checkpoint has taken, so the record must be the newer of the two.
        let mut older_log: Option<Arc<Log>> = None;
        // The owner that the record names, if its will has heirs.
        let mut testator: Option<(Arc<Log>, Arc<TermRecord>)> = None;
        for _ in 0..STATE_TRIES {
            let (mut record, when) = read_record_however_old(&self.store, WHY, name).await?;
            let Condition::Matches(version) = when else { return Ok(None) };
            if let Some((log, sealed)) = &testator
                && let Some(heir) = sealed.heir_of(&record)
                && !sealed.superseded.includes(&record)
                && !broken!(AnInspectorOverlooksHeirs)
                && let how = Reading::of_a_command(&self.store, WHY)
                && let Err(damaged) =
                    self.recovery_logs.pass_on(how, sealed, heir, &mut record).await
            {
                self.is_stale(log, &damaged).await?.then_some(()).ok_or(damaged)?;
                (testator, older_log) = (None, None);
                continue;
            }
            let Some(owner) = record.owner else {
                return Ok(Some(StoredState {
                    record,
                    commits_in_log: 0,
                    is_superseded: false,
                    passed_over_until: Instant::default(),
                    chosen_at: None,
                    version,
                }));
            };
            if let Some(log) = older_log.filter(|log| log.record.member.term == owner)
                && let Some(commits) = self.commits(&log, &record).await?
            {
                let is_superseded = log.record.superseded.includes(&record);
                let replayed = replay(&self.tasks, &mut record, &commits).await;
                replayed.map_err(Damaged::at(&keys::packs(owner)))?;
                // The owner's clock may be slower than ours by a tenth.
                let is_recent = log.tail.is_some() && !commits.is_empty();
                let wait = PASSED_OVER_FOR * u32::from(is_recent) * 10 / 9;
                return Ok(Some(StoredState {
                    passed_over_until: self.tasks.now() + wait,
                    chosen_at: None,
                    record,
                    commits_in_log: commits.len(),
                    is_superseded,
                    version,
                }));
            }
            let log = as_read(self.log_as_of(owner, as_of).await?);
            if log.record.heir_of(&record).is_some() {
                testator = Some((log.clone(), Arc::new(log.record.clone())));
            }
            older_log = Some(log);
        }
        Err(Damaged::at(&keys::database(name))(Damage::Changing))
    }

    /// Returns once no read through a node can show an older state than this.
    pub async fn until_read_by_all(&self, state: &StoredState) {
        self.tasks.sleep(state.passed_over_until - self.tasks.now()).await;
    }

    /// The state as a SQLite file. After an error, ask whether it [has moved on](Self::has_moved_on).
    pub async fn file(
        &self,
        state: &StoredState,
    ) -> Result<BoxStream<'static, Result<Bytes, Damaged>>, Damaged> {
        let key = keys::database(&state.record.name);
        let unpack = move |pages: Stretch| unpack_all(&pages).map_err(Damaged::at(&key));
        let account = Account::own(&state.record.name);
        let pages = Arc::new(StoredPages::open(&state.record, self.store.clone(), &account).await?);
        Ok(pages
            .stretches(1, READ_AHEAD_BYTES)
            .and_then(move |pages| std::future::ready(unpack(pages)))
            .boxed())
    }

    /// Whether `damaged` is only a layer that the database has dropped since it was in `state`.
    pub async fn has_moved_on(&self, state: &StoredState, damaged: &Damaged) -> bool {
        let name = &state.record.name;
        let on_loan = state.record.layers.iter().find_map(|layer| {
            let (home, object) = layer.at_home(name);
            let part = keys::part_of(&home, &damaged.key).filter(|part| part.layer == object.id)?;
            Some(PartId { layer: layer.id, ..part })
        });
        match on_loan.or_else(|| keys::part_of(name, &damaged.key)) {
            Some(_) if state.chosen_at > Some(state.record.txid) => {
                self.has_expired(&state.record).await
            }
            Some(part) => self.has_dropped(name, part.layer).await,
            None => false,
        }
    }

    pub async fn has_dropped(&self, name: &DatabaseName, layer: LayerId) -> bool {
        read_record(&self.store, WHY, name).await.is_ok_and(|(now, _)| !now.names(layer))
    }
}

//! Reading a database's commits out of the packs that a dead term left.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{OptionFuture, join, try_join, try_join_all};
use futures::stream::FuturesUnordered;
use quick_cache::{UnitWeighter, Weighter};
use roost_format::bundle::{Index, Label, Run};
use roost_format::{
    Borrowed, Damage, DatabaseRecord, LogRecord, Overflow, PackId, PackRef, TermId, TermRecord,
    TxId, keys,
};
use roost_protocol::shares::{Share, Shares};
use tokio::sync::Notify;

use super::mend::Attempts;
use super::pieces::Pieces;
use super::replay_memory::{ReplayLine, ReplayMemory};
use crate::cluster::Cluster;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::{Tasks, unless, until};
use crate::storage::cache;
use crate::storage::store::Store;
use crate::world::Instant;

/// Every claim looks in all of its dead term's indexes, so those of a whole zone must fit: eight busy
/// logs have 700 packs, with three million runs. A run takes about 100 bytes.
const RUNS_KEPT: u64 = 3 << 20;
/// However small they are.
const INDEXES_KEPT: usize = 2048;
const TESTATORS_KEPT: usize = 256;
/// Enough for the largest tail.
const EXPECTED_OF_A_TERM: usize = 16;
/// An older one was drafted for a false alarm, and every claim would look for it in vain.
const EXPECTED_FOR: Duration = Duration::from_secs(10);

pub struct RecoveryLogs {
    /// Of the packs that have been read lately. Each is fetched once however many want it.
    indexes: cache::Memory<PackId, Arc<Shares>, ByRuns>,
    /// The last packs that sealers have told of, and when.
    expected: cache::Memory<TermId, Vec<(PackRef, Instant)>, UnitWeighter>,
    foretold: Notify,
    /// The sealed terms whose wills have lately been followed, so that no database needs a read of their records.
    testators: cache::Memory<TermId, Arc<TermRecord>, UnitWeighter>,
    pub mending: Attempts,
    pub line: ReplayLine,
}

/// How a database's commits are read, and at whose cost.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub store: &'a Store,
    pub why: Purpose<'a>,
    /// With these, neighbours share reads.
    pub pieces: Option<&'a Pieces>,
    /// `None` for a command, which has no ledger.
    pub memory: Option<&'a ReplayMemory>,
}

impl<'a> Reading<'a> {
    pub fn of_a_command(store: &'a Store, why: Purpose<'a>) -> Self {
        Self { store, why, pieces: None, memory: None }
    }

    pub async fn charge(self, bytes: u64) {
        OptionFuture::from(self.memory.map(|memory| memory.add(bytes))).await;
    }
}

#[derive(Clone)]
struct ByRuns;

impl Weighter<PackId, Arc<Shares>> for ByRuns {
    fn weight(&self, _: &PackId, index: &Arc<Shares>) -> u64 {
        (index.runs().len() as u64).max(RUNS_KEPT / INDEXES_KEPT as u64)
    }
}

pub enum Unreadable {
    /// The term's record has changed since it was read, and so may the database's have.
    Stale,
    Damaged(Damaged),
}

impl Default for RecoveryLogs {
    fn default() -> Self {
        Self {
            indexes: cache::new(INDEXES_KEPT, RUNS_KEPT, ByRuns),
            expected: cache::new(INDEXES_KEPT, INDEXES_KEPT as u64, UnitWeighter),
            foretold: Notify::new(),
            testators: cache::new(TESTATORS_KEPT, TESTATORS_KEPT as u64, UnitWeighter),
            mending: Attempts::default(),
            line: ReplayLine::default(),
        }
    }
}

impl RecoveryLogs {
    /// `head` is held against the same checksums and label as one that is read from the bucket.
    pub fn expect(&self, last_pack: PackRef, head: &[u8], now: Instant) {
        if let Ok(Index { label, runs, .. }) = Index::decode(head)
            && label == Label::Pack(last_pack.id)
        {
            self.indexes.insert(last_pack.id, Arc::new(Shares::new(runs)));
        }
        let mut expected = self.expected.get(&last_pack.id.term).unwrap_or_default();
        expected.insert(0, (last_pack, now));
        expected.truncate(EXPECTED_OF_A_TERM);
        self.expected.insert(last_pack.id.term, expected);
        self.foretold.notify_waiters();
    }

    fn expected_of(&self, term: TermId, now: Instant) -> Vec<PackRef> {
        let all = self.expected.get(&term).unwrap_or_default().into_iter();
        all.filter(|&(_, told)| now - told < EXPECTED_FOR).map(|(pack, _)| pack).collect()
    }

    /// Begins a `read` of each last pack of `term` that a sealer has told of, or comes to. It never ends.
    pub async fn read_each_foretold<F: Future>(
        &self,
        tasks: &Tasks,
        term: TermId,
        read: impl Fn(PackRef) -> F,
    ) {
        let (mut begun, mut reads) = (Vec::new(), FuturesUnordered::new());
        loop {
            let new =
                || self.expected_of(term, tasks.now()).into_iter().find(|it| !begun.contains(it));
            let go_on = async {
                while reads.next().await.is_some() {}
                std::future::pending::<()>().await;
            };
            let pack =
                unless(go_on, until(&self.foretold, new)).await.expect("going on never ends");
            begun.push(pack);
            reads.push(read(pack));
        }
    }

    /// Brings into the cache what [`Self::commits`] will want once `sealing` is fenced. It never ends.
    pub async fn read_ahead(
        &self,
        tasks: &Tasks,
        how: Reading<'_>,
        sealing: &TermRecord,
        database: &DatabaseRecord,
    ) {
        let frozen = async { drop(self.packed(how, sealing, database).await) };
        let read = |pack| async move { drop(self.records(how, &pack, database).await) };
        let last = self.read_each_foretold(tasks, sealing.member.term, read);
        let _ = join(frozen, last).await;
    }

    /// What [`Self::commits`] will probably give, once a sealer has told of the last packs. It is only a guess.
    pub async fn likely_commits(
        &self,
        tasks: &Tasks,
        how: Reading<'_>,
        sealing: &TermRecord,
        database: &DatabaseRecord,
    ) -> Option<Vec<LogRecord>> {
        let term = sealing.member.term;
        let told = || Some(self.expected_of(term, tasks.now())).filter(|packs| !packs.is_empty());
        let last = until(&self.foretold, told).await;
        let read = |pack| self.records(how, pack, database);
        let reads = Vec::from_iter(last.iter().chain(&sealing.packs).map(read));
        let records = try_join_all(reads).await.ok()?.concat();
        // No cache holds those, so they would be read twice.
        let takes_reads =
            !database.borrowed.is_empty() || records.iter().any(|it| it.overflow().is_some());
        (!takes_reads).then_some(())?;
        self.run_after(how, term, database.last_txid(), records).await.ok()
    }

    /// The commits that follow `database` in `dead`'s packs.
    pub async fn commits(
        &self,
        cluster: &Cluster,
        how: Reading<'_>,
        dead: &TermRecord,
        database: &DatabaseRecord,
    ) -> Result<Vec<LogRecord>, Unreadable> {
        match self.packed(how, dead, database).await {
            Ok(records) => self.following(how, dead.member.term, database, records).await,
            Err(damaged) if is_dropped(cluster, dead, &damaged).await => Err(Unreadable::Stale),
            Err(damaged) => Err(Unreadable::Damaged(damaged)),
        }
    }

    /// What `database` has borrowed, and then those of `term`'s `records` that follow, in order, with
    /// their overflow read back.
    pub async fn following(
        &self,
        how: Reading<'_>,
        term: TermId,
        database: &DatabaseRecord,
        records: Vec<LogRecord>,
    ) -> Result<Vec<LogRecord>, Unreadable> {
        // Few databases borrow from one log, unless they have all been inherited from it.
        let pieces = how.pieces.filter(|_| database.is_inherited());
        let borrowed = Box::pin(self.borrowed(Reading { pieces, ..how }, database));
        let own = self.run_after(how, term, database.last_txid(), records);
        match try_join(borrowed, own).await {
            Ok((borrowed, own)) => Ok(borrowed.into_iter().chain(own).collect()),
            Err(damaged) => Err(stale_or(how.store, how.why, database, damaged).await),
        }
    }

    /// The first of the commits that follow `database` in `term`'s packs, up to `last`. It reads about
    /// `most_bytes`, and gives no commit only if the next is not there.
    pub async fn first_commits(
        &self,
        how: Reading<'_>,
        term: &TermRecord,
        database: &DatabaseRecord,
        last: TxId,
        most_bytes: usize,
    ) -> Result<Vec<LogRecord>, Damaged> {
        let indexes = term.packs.iter().map(|pack| self.index(how.store, how.why, pack));
        let mut runs = Vec::new();
        for index in try_join_all(indexes).await? {
            let needed = index.of(&database.name).filter(|it| is_needed_by(database, it.run));
            runs.extend(needed.map(|it| (it.run.first, it.place.end - it.place.start)));
        }
        let next = database.txid.next();
        let mut records =
            self.packed_up_to(how, term, database, last_to_fit(runs, next, most_bytes)).await?;
        records.retain(|record| (next..=last).contains(&record.txid));
        let bytes =
            |it: &LogRecord| it.overflow().map_or(it.stored_bytes() as u64, Overflow::bytes);
        let sizes = Vec::from_iter(records.iter().map(|it| (it.txid, bytes(it))));
        let last = last_to_fit(sizes, next, most_bytes);
        records.retain(|record| record.txid <= last);
        self.run_after(how, term.member.term, database.txid, records).await
    }

    /// Makes `database` the claim of the `heir` that the will of its `sealed` owner names.
    pub async fn pass_on(
        &self,
        Reading { store, why, .. }: Reading<'_>,
        sealed: &Arc<TermRecord>,
        heir: TermId,
        database: &mut DatabaseRecord,
    ) -> Result<(), Damaged> {
        let indexes = sealed.packs.iter().map(|pack| self.index(store, why, pack));
        let mut spans = Vec::new();
        for index in try_join_all(indexes).await? {
            let needed = index.of(&database.name).filter(|it| is_needed_by(database, it.run));
            spans.extend(needed.map(|it| (it.run.first, it.run.last)));
        }
        spans.sort_unstable();
        let extend =
            |end: TxId, (first, last)| if first <= end.next() { end.max(last) } else { end };
        database.pass_to(heir, spans.into_iter().fold(database.txid, extend));
        self.testators.insert(sealed.member.term, sealed.clone());
        Ok(())
    }

    /// The record says where each run ends, so one that ends sooner is damage.
    async fn borrowed(
        &self,
        how: Reading<'_>,
        database: &DatabaseRecord,
    ) -> Result<Vec<LogRecord>, Damaged> {
        let (mut commits, mut txid) = (Vec::new(), database.txid);
        for &Borrowed { term, epoch, last } in &database.borrowed {
            let lender = match self.testators.get(&term).filter(|_| database.is_inherited()) {
                Some(testator) => testator,
                None => Arc::new(read_term(how.store, how.why, term).await?),
            };
            let before =
                DatabaseRecord { epoch, txid, ..DatabaseRecord::unused(database.name.clone()) };
            let mut records = self.packed(how, &lender, &before).await?;
            records.retain(|record| record.txid <= last);
            commits.extend(self.run_after(how, term, txid, records).await?);
            if commits.last().is_none_or(|commit| commit.txid != last) {
                return Err(Damaged::at(&keys::packs(term))(Damage::Missing));
            }
            txid = last;
        }
        Ok(commits)
    }

    /// It stops at the first commit that is missing, since nothing after a gap was ever durable.
    async fn run_after(
        &self,
        how: Reading<'_>,
        term: TermId,
        txid: TxId,
        records: Vec<LogRecord>,
    ) -> Result<Vec<LogRecord>, Damaged> {
        let mut by_txid: BTreeMap<_, _> = records.into_iter().map(|r| (r.txid, r)).collect();
        let txids = std::iter::successors(Some(txid.next()), |txid| Some(txid.next()));
        let mut commits: Vec<_> = txids.map_while(|txid| by_txid.remove(&txid)).collect();
        if commits.iter().any(LogRecord::is_blank) {
            return Err(Damaged::at(&keys::packs(term))(Damage::Missing));
        }
        how.charge(commits.iter().filter_map(LogRecord::overflow).map(Overflow::bytes).sum()).await;
        let follow = async |pointer: &mut LogRecord| {
            *pointer = self.follow(how.store, how.why, term, pointer).await?;
            Ok::<_, Damaged>(())
        };
        let pointers = commits.iter_mut().filter(|commit| commit.overflow().is_some());
        let reads: Vec<_> = pointers.map(&follow).collect();
        try_join_all(reads).await?;
        Ok(commits)
    }

    /// The commit that a pointer in `term`'s log points to.
    pub async fn follow(
        &self,
        store: &Store,
        why: Purpose<'_>,
        term: TermId,
        pointer: &LogRecord,
    ) -> Result<LogRecord, Damaged> {
        let read = async |number| {
            let key = keys::overflow_object(term, number);
            store.piece(why, key, 0..Overflow::OBJECT_BYTES as u64).await
        };
        let numbers = pointer.overflow().map_or(0..0, Overflow::objects);
        let first_key = keys::overflow_object(term, numbers.start);
        let mut doubt = store.doubt(why);
        loop {
            let reads: Vec<_> = numbers.clone().map(&read).collect();
            let pieces = try_join_all(reads).await?;
            let objects: Vec<_> = pieces.iter().map(|piece| piece.bytes.clone()).collect();
            let joined = pointer.join(&objects);
            if joined.is_ok() || doubt.are_as_stored(&pieces).await {
                return joined.map_err(Damaged::at(&first_key));
            }
        }
    }

    /// The runs in `term`'s packs that `database` may need.
    pub async fn packed(
        &self,
        how: Reading<'_>,
        term: &TermRecord,
        database: &DatabaseRecord,
    ) -> Result<Vec<LogRecord>, Damaged> {
        self.packed_up_to(how, term, database, TxId(u64::MAX)).await
    }

    /// Those that begin no later than `last`.
    async fn packed_up_to(
        &self,
        how: Reading<'_>,
        term: &TermRecord,
        database: &DatabaseRecord,
        last: TxId,
    ) -> Result<Vec<LogRecord>, Damaged> {
        if let Some(loss) = term.loss_of(&database.name) {
            return Err(Damaged::at(&term.key_of(loss.slot))(Damage::Checksum));
        }
        let reads = term.packs.iter().map(|pack| self.records_up_to(how, pack, database, last));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    pub(crate) async fn index(
        &self,
        store: &Store,
        why: Purpose<'_>,
        pack: &PackRef,
    ) -> Result<Arc<Shares>, Damaged> {
        let fetch = async { Ok(Arc::new(Shares::new(index_of(store, why, pack).await?.runs))) };
        self.indexes.get_or_insert_async(&pack.id, fetch).await
    }

    /// Those of one pack.
    pub async fn records(
        &self,
        how: Reading<'_>,
        pack: &PackRef,
        database: &DatabaseRecord,
    ) -> Result<Vec<LogRecord>, Damaged> {
        self.records_up_to(how, pack, database, TxId(u64::MAX)).await
    }

    async fn records_up_to(
        &self,
        how @ Reading { store, why, pieces, .. }: Reading<'_>,
        pack: &PackRef,
        database: &DatabaseRecord,
        last: TxId,
    ) -> Result<Vec<LogRecord>, Damaged> {
        let index = self.index(store, why, pack).await?;
        let mut records = Vec::new();
        for share @ Share { run, place, .. } in index.of(&database.name) {
            if !is_needed_by(database, run) || run.first > last {
                continue;
            }
            how.charge(place.end - place.start).await;
            let check = |bytes: &Bytes| run.records(bytes.clone());
            let shared = match pieces.zip(why.account()) {
                Some((pieces, account)) => Some(pieces.read(account, pack.id, &share).await?),
                None => None,
            };
            records.extend(match shared.and_then(|bytes| check(&bytes).ok()) {
                Some(intact) => intact,
                None => store.read_range(why, &keys::pack(pack.id), place.clone(), check).await?,
            });
        }
        Ok(records)
    }
}

fn is_needed_by(database: &DatabaseRecord, run: &Run) -> bool {
    run.epoch == database.epoch && run.last > database.txid
}

/// The last transaction, and at least the `first`, up to which the `sizes` add up to `most_bytes` or less.
fn last_to_fit(mut sizes: Vec<(TxId, u64)>, first: TxId, most_bytes: usize) -> TxId {
    sizes.sort_unstable();
    let mut left = most_bytes as u64;
    let fitting = sizes.into_iter().map_while(|(txid, bytes)| {
        left = left.checked_sub(bytes)?;
        Some(txid)
    });
    fitting.fold(first, TxId::max)
}

/// Commits are erased or deleted only after a swap of the database's record, so after one their lack is no damage.
pub(crate) async fn stale_or(
    store: &Store,
    why: Purpose<'_>,
    database: &DatabaseRecord,
    damaged: Damaged,
) -> Unreadable {
    let now = store.read::<DatabaseRecord>(why, &keys::database(&database.name)).await;
    let is_stale = now.ok().flatten().is_some_and(|(now, _)| now.has_replaced(database));
    if is_stale { Unreadable::Stale } else { Unreadable::Damaged(damaged) }
}

/// A term's record is written before anything names the term, and is never deleted.
pub(crate) async fn read_term(
    store: &Store,
    why: Purpose<'_>,
    term: TermId,
) -> Result<TermRecord, Damaged> {
    let key = keys::term(term);
    match store.read::<TermRecord>(why, &key).await? {
        Some((record, _)) if record.member.term == term => Ok(record),
        Some(_) => Err(Damaged::at(&key)(Damage::Misplaced)),
        None => Err(Damaged::at(&key)(Damage::Missing)),
    }
}

/// Whether `damaged` is only a pack that a sweep has deleted since `dead` was read.
pub(crate) async fn is_dropped(cluster: &Cluster, dead: &TermRecord, damaged: &Damaged) -> bool {
    damaged.damage == Damage::Missing
        && cluster.read_term(dead.member.term).await.is_some_and(|(now, _)| now.packs != dead.packs)
}

pub(crate) async fn index_of(
    store: &Store,
    why: Purpose<'_>,
    pack: &PackRef,
) -> Result<Index, Damaged> {
    let key = keys::pack(pack.id);
    let index = store.read_range(why, &key, 0..pack.head_bytes, |head| Index::decode(head)).await?;
    if index.label != Label::Pack(pack.id) {
        return Err(Damaged::at(&key)(Damage::Misplaced));
    }
    Ok(index)
}

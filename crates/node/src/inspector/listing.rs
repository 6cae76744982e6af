//! The databases' names, sizes and ages, from a scan of their records. It wakes none.

use std::future::ready;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use roost_format::keys::{Layout, Shard};
use roost_format::{DatabaseName, PAGE_BYTES, RecordHead, Summary, TermId, TxId, keys};
use serde::{Deserialize, Serialize};

use super::{Inspector, StoredState, WHY};
use crate::request::{Damaged, Failure};
use crate::runtime::tasks::Tasks;
use crate::storage::record::{Creation, read_creation};
use crate::storage::store::{PAGE_KEYS, Store};
use crate::world::{Instant, Listed};

/// A listing returns what it has after this long.
const PAGE_TIME: Duration = Duration::from_secs(5);
const HEADS_AT_ONCE: usize = 64;

#[derive(Clone, Debug)]
pub struct ListingQuery {
    pub prefix: String,
    /// The `next` of the listing before.
    pub after: Option<DatabaseName>,
    pub limit: usize,
    /// With those that are deleted, which saves a read for each name.
    pub deleted: bool,
    /// With the [`Details`] of each.
    pub long: bool,
    /// Only those that have been asleep for this long, with their [`Details`]. It needs a node.
    pub idle: Option<Duration>,
}

impl ListingQuery {
    pub const USUAL_LIMIT: usize = PAGE_KEYS;
    /// What one round of a scan can give.
    pub const MAX_LIMIT: usize = PAGE_KEYS * Shard::COUNT as usize;
    /// Stores date their objects to the second.
    pub const LEAST_IDLE: Duration = Duration::from_secs(1);

    fn begin(&self) -> Listing {
        let details = (self.long || self.idle.is_some()).then(Vec::new);
        Listing { databases: Vec::new(), details, in_doubt: Vec::new(), next: self.after.clone() }
    }
}

impl Default for ListingQuery {
    fn default() -> Self {
        Self {
            prefix: String::new(),
            after: None,
            limit: Self::USUAL_LIMIT,
            deleted: false,
            long: false,
            idle: None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    pub databases: Vec<DatabaseName>,
    /// One for each of those, if the query is `long`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<Vec<Details>>,
    /// The names, listed or not, whose creation or deletion may still land. Only a listing that is
    /// made without a node has any, since it can ask no owner.
    #[serde(skip)]
    pub in_doubt: Vec<DatabaseName>,
    /// The last name that was looked at, unless there are no more.
    pub next: Option<DatabaseName>,
}

/// What a database's record says, which is as of its last checkpoint.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    pub name: DatabaseName,
    /// `None` if the record cannot be read.
    pub size_bytes: Option<u64>,
    /// No write is later than this second, by the store's clock.
    /// `None` while that names an owner, whose log may have later ones.
    pub written_ms: Option<u64>,
    /// Only of an idle database: its last transaction at that time, on which to make a deletion depend.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub txid: Option<TxId>,
}

impl Details {
    fn new(name: DatabaseName, summary: Option<Summary>, date: Option<Duration>) -> Self {
        let size_bytes = summary.map(|it| u64::from(it.page_count) * PAGE_BYTES as u64);
        let written = summary.and_then(|it| it.written_by(date?));
        Self { name, size_bytes, written_ms: written.map(|it| it.as_millis() as u64), txid: None }
    }
}

/// Some of the names that have a record or a creation marker.
pub struct Names {
    pub names: Vec<DatabaseName>,
    pub is_last: bool,
}

impl Names {
    /// Joins two pages that begin at the same place. The result ends where the shorter one does.
    fn union(self, other: Self, layout: Layout) -> Self {
        let order = |name: &DatabaseName| layout.stored(&keys::database(name)).into_owned();
        let end_of = |page: &Self| page.names.last().filter(|_| !page.is_last).map(order);
        let end = [&self, &other].into_iter().filter_map(end_of).min();
        let mut names = [self.names, other.names].concat();
        names.sort_by_cached_key(order);
        names.dedup();
        names.retain(|name| end.as_ref().is_none_or(|end| order(name) <= *end));
        Self { names, is_last: end.is_none() }
    }
}

impl Inspector {
    /// It has no time limit, since one name may need a whole log read, and a second try would be no faster.
    pub async fn list(&self, query: &ListingQuery) -> Result<Listing, Damaged> {
        let settle = |name, doubt| async move {
            if doubt == Doubt::MayBeDeleted {
                return Some(Entry { is_listed: true, is_in_doubt: true });
            }
            let has_pages = |state: StoredState| state.record.page_count > 0;
            let is_listed = self.state(&name).await.map_or(true, |it| it.is_some_and(has_pages));
            Some(Entry { is_listed, is_in_doubt: !is_listed })
        };
        let (mut listing, until) = (query.begin(), self.tasks.now() + PAGE_TIME);
        fill(
            &self.store,
            query,
            None,
            settle,
            |_, _| ready(()),
            &mut listing,
            || self.tasks.now() >= until,
        )
        .await?;
        Ok(listing)
    }

    /// Creation markers are listed too, since one may be all that is left of a record.
    pub async fn names(&self, after: Option<&DatabaseName>) -> Names {
        let (records, marks) = futures::future::join(
            page(&self.store, keys::DATABASES, after.map(keys::database)),
            page(&self.store, keys::CREATION_MARKERS, after.map(keys::creation_marker)),
        )
        .await;
        records.union(marks, self.store.layout().await)
    }

    /// Empty at the end.
    pub async fn terms(&self, after: Option<TermId>) -> Vec<TermId> {
        parsed_page(&self.store, keys::TERMS, after.map(keys::term), keys::term_of).await.0
    }
}

/// A node's listing, which ends by the `deadline`. `ask_owner` says whether a name that is in doubt
/// stands for a database. The page ends before the first name for which it has no answer.
/// The record of the node's own `term` shows the store's time. A listing of idle databases calls
/// `release_if_dead` for each old record that names an owner.
pub(crate) async fn list<F: Future<Output = Option<bool>>, R: Future>(
    store: &Store,
    tasks: &Tasks,
    query: &ListingQuery,
    term: Option<TermId>,
    deadline: Instant,
    ask_owner: impl Fn(DatabaseName) -> F,
    release_if_dead: impl Fn(DatabaseName, TermId) -> R,
) -> Result<Listing, Failure> {
    let (mut listing, until) = (query.begin(), tasks.now() + PAGE_TIME);
    let settle = |name, _| {
        let asked = tasks.within(PAGE_TIME, ask_owner(name));
        asked.map(|exists| exists.flatten().map(Entry::certain))
    };
    let work = async {
        let mut now = None;
        if query.idle.is_some() {
            let read = async { store.get(WHY, &keys::term(term?), Some(0..1)).await?.date };
            let Some(date) = read.await else { return Ok(false) };
            now = Some(date);
        }
        fill(store, query, now, settle, release_if_dead, &mut listing, || tasks.now() >= until)
            .await
    };
    // With the hash first, even one name takes a listing of every shard, and the node's budget may be small.
    let limit = if store.layout().await == Layout::HashFirst { 3 * PAGE_TIME } else { PAGE_TIME };
    let filled = tasks.within(limit.min(deadline - tasks.now()), work).await;
    if filled.transpose()? != Some(true) && listing.next == query.after {
        return Err(Failure::retry(
            "The bucket is too slow or too busy to be listed, or the owner of a database that is \
             being created or deleted has not answered",
        ));
    }
    Ok(listing)
}

/// Why a record does not show whether its name stands for a database. `timeline::existence` explains.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Doubt {
    MayBeCreated,
    MayBeDeleted,
}

/// What a listing says of one name.
struct Entry {
    is_listed: bool,
    is_in_doubt: bool,
}

impl Entry {
    fn certain(is_listed: bool) -> Self {
        Self { is_listed, is_in_doubt: false }
    }
}

/// What the record says of its database, its date, and whether there is a database. A record that cannot be
/// read is better listed than hidden.
async fn look(
    store: &Store,
    name: &DatabaseName,
    listed: &Listed,
) -> (Option<Summary>, Option<Duration>, Result<bool, Doubt>) {
    if let Some(summary) = summary_by_length(store, listed).await {
        return (Some(summary), listed.date, Ok(true));
    }
    let Some((head, date)) = read_head(store, listed).await else { return (None, None, Ok(true)) };
    (Some(head.summary_if_it_exists()), date, Box::pin(exists(store, name, &head)).await)
}

/// `None` unless the database is asleep, and known to have had no write since before the `horizon`, by the store's clock.
///
/// The date and the `txid` come from one reply, and a record is written after its transaction. So that
/// transaction is older than the horizon, however stale the reply, and a deletion that the owner makes
/// only at that `txid` takes nothing newer.
async fn if_idle<R: Future>(
    store: &Store,
    name: DatabaseName,
    listed: &Listed,
    horizon: Duration,
    release_if_dead: impl Fn(DatabaseName, TermId) -> R,
) -> Option<Details> {
    let is_old = |summary: Summary, date| {
        summary.written_by(date).is_some_and(|it| it + ListingQuery::LEAST_IDLE <= horizon)
    };
    let as_listed = summary_by_length(store, listed).await.zip(listed.date);
    let may_be_abandoned =
        |summary: Summary, date| summary.written_by(date).is_none() && date < horizon;
    if as_listed.is_some_and(|(it, date)| !is_old(it, date) && !may_be_abandoned(it, date)) {
        return None;
    }
    let (mut head, mut date) = read_head(store, listed).await?;
    if let Some(owner) = head.owner
        && date? < horizon
    {
        Box::pin(release_if_dead(name.clone(), owner)).await;
        (head, date) = read_head(store, listed).await?;
    }
    let summary = head.summary()?;
    is_old(summary, date?)
        .then(|| Details { txid: Some(head.txid), ..Details::new(name, Some(summary), date) })
}

/// Only a fleet with the hash first has never had a record of an earlier format, whose length says nothing.
async fn summary_by_length(store: &Store, listed: &Listed) -> Option<Summary> {
    (store.layout().await == Layout::HashFirst).then(|| Summary::of_length(listed.size))?
}

/// Boxed, since most names of a long listing never get here.
async fn read_head(store: &Store, listed: &Listed) -> Option<(RecordHead, Option<Duration>)> {
    let found = Box::pin(store.get(WHY, &listed.key, Some(0..RecordHead::BYTES))).await?;
    Some((RecordHead::of(&found.bytes)?, found.date))
}

async fn exists(store: &Store, name: &DatabaseName, head: &RecordHead) -> Result<bool, Doubt> {
    if head.owner.is_none() {
        Ok(!head.is_void())
    } else if head.announces_deletion() {
        Err(Doubt::MayBeDeleted)
    } else if head.is_void()
        || head.rests_on_marker() && read_creation(store, WHY, name).await != Creation::Confirmed
    {
        Err(Doubt::MayBeCreated)
    } else {
        Ok(true)
    }
}

/// False if it stopped at a name that `settle` could not. `is_enough` is asked before each further round of listings.
async fn fill<F: Future<Output = Option<Entry>>, R: Future>(
    store: &Store,
    query: &ListingQuery,
    store_time: Option<Duration>,
    settle: impl Fn(DatabaseName, Doubt) -> F,
    release_if_dead: impl Fn(DatabaseName, TermId) -> R,
    listing: &mut Listing,
    is_enough: impl Fn() -> bool,
) -> Result<bool, Damaged> {
    let (settle, release_if_dead) = (&settle, &release_if_dead);
    let horizon = query.idle.map(|idle| store_time.unwrap_or_default().saturating_sub(idle));
    let judge = |(name, listed): (DatabaseName, Listed)| async move {
        if let Some(horizon) = horizon {
            let details = if_idle(store, name.clone(), &listed, horizon, release_if_dead).await;
            return Some((details, false, name));
        }
        let needs_a_look = query.long || !query.deleted;
        let (summary, date, exists) =
            if needs_a_look { look(store, &name, &listed).await } else { (None, None, Ok(true)) };
        let Entry { is_listed, is_in_doubt } = match exists {
            _ if query.deleted => Entry::certain(true),
            Ok(exists) => Entry::certain(exists),
            Err(doubt) => Box::pin(settle(name.clone(), doubt)).await?,
        };
        Some((is_listed.then(|| Details::new(name.clone(), summary, date)), is_in_doubt, name))
    };
    let (mut scan, mut seen) = (store.scan(WHY, &query.prefix, query.after.as_ref()).await, 0);
    loop {
        let found = listing.databases.len();
        // Most of another round would not fit.
        if scan.must_list() && found >= ListingQuery::MAX_LIMIT / 2 {
            return Ok(true);
        }
        let wanted = query.limit.saturating_sub(found).saturating_mul(seen) / found.max(1);
        // Rounds grow by steps, so that a small budget still ends one in time. If each name takes a read,
        // the time is up after a few thousand.
        let reads_most = (query.long || !query.deleted) && found > seen / 2;
        let Some(mut names) =
            scan.next(wanted.min(if reads_most { seen } else { 8 * seen })).await?
        else {
            listing.next = None;
            return Ok(true);
        };
        seen += names.len();
        let Some((end, _)) = names.last().cloned() else { continue };
        names.retain(|(name, _)| name.as_str().starts_with(&query.prefix) && !name.is_internal());
        let at_once = HEADS_AT_ONCE.min(query.limit);
        let mut judged = stream::iter(names).map(judge).buffered(at_once);
        while let Some(judgement) = judged.next().await {
            let Some((details, is_in_doubt, name)) = judgement else { return Ok(false) };
            listing.in_doubt.extend(is_in_doubt.then(|| name.clone()));
            listing.databases.extend(details.is_some().then(|| name.clone()));
            if let Some(all) = &mut listing.details {
                all.extend(details);
            }
            listing.next = Some(name);
            if listing.databases.len() >= query.limit {
                return Ok(true);
            }
        }
        listing.next = Some(end);
        if scan.must_list() && is_enough() {
            return Ok(true);
        }
    }
}

async fn page(store: &Store, prefix: &str, after: Option<String>) -> Names {
    let (names, is_last) = parsed_page(store, prefix, after, keys::name_of).await;
    Names { names, is_last }
}

/// The next keys that are ours, and whether they are the last. Others are passed over.
async fn parsed_page<T>(
    store: &Store,
    prefix: &str,
    mut after: Option<String>,
    parse: fn(&str) -> Option<T>,
) -> (Vec<T>, bool) {
    loop {
        let mut listed = store.list_page(WHY, prefix, after.as_deref()).await;
        let ours: Vec<_> = listed.iter().filter_map(|key| parse(key)).collect();
        let is_last = listed.len() < PAGE_KEYS;
        if is_last || !ours.is_empty() {
            return (ours, is_last);
        }
        after = listed.pop();
    }
}

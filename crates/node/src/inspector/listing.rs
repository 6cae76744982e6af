//! The names of the databases. Keys begin with a hash, so they come in no useful order. Finding those with a
//! prefix takes a listing of each shard if the hash is first in the layout, and otherwise means going through them all.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use roost_format::keys::Layout;
use roost_format::{DatabaseName, PAGE_BYTES, RecordHead, Summary, TermId, keys};
use serde::{Deserialize, Serialize};

use super::{Inspector, StoredState, WHY};
use crate::request::Failure;
use crate::runtime::tasks::Tasks;
use crate::storage::record::{Creation, read_creation};
use crate::storage::store::{PAGE_KEYS, Store};
use crate::world::Listed;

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
}

impl ListingQuery {
    pub const MAX_LIMIT: usize = 1000;

    fn begin(&self) -> Listing {
        let details = self.long.then(Vec::new);
        Listing { databases: Vec::new(), details, in_doubt: Vec::new(), next: self.after.clone() }
    }
}

impl Default for ListingQuery {
    fn default() -> Self {
        Self {
            prefix: String::new(),
            after: None,
            limit: Self::MAX_LIMIT,
            deleted: false,
            long: false,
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
    /// No write is later than this second, by the store's clock. It is when the record was last written.
    /// `None` while that names an owner, whose log may have later ones.
    pub written_ms: Option<u64>,
}

/// Some of the names that have a record or a creation marker.
pub struct Names {
    pub names: Vec<DatabaseName>,
    pub is_last: bool,
}

impl Inspector {
    /// It has no time limit, since one name may need a whole log read, and a second try would be no faster.
    pub async fn list(&self, query: &ListingQuery) -> Listing {
        let settle = |name, doubt| async move {
            if doubt == Doubt::MayBeDeleted {
                return Some(Entry { is_listed: true, is_in_doubt: true });
            }
            let has_pages = |state: StoredState| state.record.page_count > 0;
            let is_listed = self.state(&name).await.map_or(true, |it| it.is_some_and(has_pages));
            Some(Entry { is_listed, is_in_doubt: !is_listed })
        };
        let (mut listing, until) = (query.begin(), self.tasks.now() + PAGE_TIME);
        fill(&self.store, query, settle, &mut listing, || self.tasks.now() >= until).await;
        listing
    }

    /// Creation markers are listed too, since one may be all that is left of a record.
    pub async fn names(&self, after: Option<&DatabaseName>) -> Names {
        let (records, marks) = futures::future::join(
            page(&self.store, keys::DATABASES, "", after.map(keys::database)),
            page(&self.store, keys::CREATION_MARKERS, "", after.map(keys::creation_marker)),
        )
        .await;
        let names_of = |(page, is_last): Page<DatabaseName>| Names {
            names: page.into_iter().map(|(name, _)| name).collect(),
            is_last,
        };
        let (records, marks) = (names_of(records), names_of(marks));
        let layout = self.store.layout().await;
        let order = |name: &DatabaseName| layout.stored(&keys::database(name)).into_owned();
        let end_of = |page: &Names| page.names.last().filter(|_| !page.is_last).map(order);
        let end = [&records, &marks].into_iter().filter_map(end_of).min();
        let mut names = [records.names, marks.names].concat();
        names.sort_by_cached_key(order);
        names.dedup();
        names.retain(|name| end.as_ref().is_none_or(|end| order(name) <= *end));
        Names { names, is_last: end.is_none() }
    }

    /// Empty at the end.
    pub async fn terms(&self, after: Option<TermId>) -> Vec<TermId> {
        let page = parsed_page(&self.store, keys::TERMS, "", after.map(keys::term), keys::term_of);
        page.await.0.into_iter().map(|(term, _)| term).collect()
    }
}

/// A node's listing, which must be answered in time. `ask_owner` says whether a name that is in doubt
/// stands for a database. The page ends before the first name for which it has no answer.
pub(crate) async fn list<F: Future<Output = Option<bool>>>(
    store: &Store,
    tasks: &Tasks,
    query: &ListingQuery,
    ask_owner: impl Fn(DatabaseName) -> F,
) -> Result<Listing, Failure> {
    let mut listing = query.begin();
    let settle = |name, _| ask_owner(name).map(|exists| exists.map(Entry::certain));
    let filled = tasks.within(PAGE_TIME, fill(store, query, settle, &mut listing, || false)).await;
    if filled.flatten().is_none() && listing.next == query.after {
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
    // Only a fleet in this layout has never had a record of an earlier format, whose length says nothing.
    if store.layout().await == Layout::HashFirst
        && let Some(summary) = Summary::of_length(listed.size)
    {
        return (Some(summary), listed.date, Ok(true));
    }
    let found = store.get(WHY, &listed.key, Some(0..RecordHead::BYTES)).await;
    let Some((head, date)) = found.and_then(|it| Some((RecordHead::of(&it.bytes)?, it.date)))
    else {
        return (None, None, Ok(true));
    };
    let summary = Summary { is_owned: head.owner.is_some(), page_count: head.page_count };
    (Some(summary), date, exists(store, name, &head).await)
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

/// `None` if it stopped at a name that `settle` could not. `is_enough` is asked after each page of keys.
async fn fill<F: Future<Output = Option<Entry>>>(
    store: &Store,
    query: &ListingQuery,
    settle: impl Fn(DatabaseName, Doubt) -> F,
    listing: &mut Listing,
    is_enough: impl Fn() -> bool,
) -> Option<()> {
    let settle = &settle;
    let judge = |(name, listed): (DatabaseName, Listed)| async move {
        let needs_a_look = query.long || !query.deleted;
        let (summary, date, exists) =
            if needs_a_look { look(store, &name, &listed).await } else { (None, None, Ok(true)) };
        let entry = match exists {
            _ if query.deleted => Entry::certain(true),
            Ok(exists) => Entry::certain(exists),
            Err(doubt) => settle(name.clone(), doubt).await?,
        };
        let size_bytes = summary.map(|it| u64::from(it.page_count) * PAGE_BYTES as u64);
        let written = date.filter(|_| summary.is_some_and(|it| !it.is_owned));
        Some((
            Details { name, size_bytes, written_ms: written.map(|it| it.as_millis() as u64) },
            entry,
        ))
    };
    loop {
        let after = listing.next.as_ref().map(keys::database);
        let (mut names, is_last) = page(store, keys::DATABASES, &query.prefix, after).await;
        let end = names.last().filter(|_| !is_last).map(|(name, _)| name.clone());
        names.retain(|(name, _)| name.as_str().starts_with(&query.prefix) && !name.is_internal());
        let at_once = HEADS_AT_ONCE.min(query.limit);
        let mut judged = stream::iter(names).map(judge).buffered(at_once);
        while let Some(judgement) = judged.next().await {
            let (details, Entry { is_listed, is_in_doubt }) = judgement?;
            let name = details.name.clone();
            if let Some(all) = listing.details.as_mut().filter(|_| is_listed) {
                all.push(details);
            }
            listing.in_doubt.extend(is_in_doubt.then(|| name.clone()));
            listing.databases.extend(is_listed.then(|| name.clone()));
            listing.next = Some(name);
            if listing.databases.len() == query.limit {
                return Some(());
            }
        }
        listing.next = end;
        if is_last || is_enough() {
            return Some(());
        }
    }
}

/// It may also have names with another `beginning`.
async fn page(
    store: &Store,
    prefix: &str,
    beginning: &str,
    after: Option<String>,
) -> Page<DatabaseName> {
    parsed_page(store, prefix, beginning, after, keys::name_of).await
}

/// Some keys that are ours, and whether they are the last.
type Page<T> = (Vec<(T, Listed)>, bool);

/// Keys that are not ours are passed over.
async fn parsed_page<T>(
    store: &Store,
    prefix: &str,
    beginning: &str,
    mut after: Option<String>,
    parse: fn(&str) -> Option<T>,
) -> Page<T> {
    loop {
        let mut listed = store.list_page_for(WHY, prefix, beginning, after.as_deref()).await;
        let ours: Vec<_> =
            listed.iter().filter_map(|it| Some((parse(&it.key)?, it.clone()))).collect();
        let is_last = listed.len() < PAGE_KEYS;
        if is_last || !ours.is_empty() {
            return (ours, is_last);
        }
        after = listed.pop().map(|it| it.key);
    }
}

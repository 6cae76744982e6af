//! The names of the databases. Keys begin with a hash, so they come in no useful order, and finding
//! those with a prefix means going through them all.

use std::time::Duration;

use futures::{StreamExt, stream};
use roost_format::{DatabaseName, RecordHead, TermId, keys};
use serde::{Deserialize, Serialize};

use super::{Inspector, WHY};
use crate::request::Failure;
use crate::runtime::tasks::Tasks;
use crate::storage::store::{PAGE_KEYS, Store};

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
}

impl ListingQuery {
    pub const MAX_LIMIT: usize = 1000;

    fn begin(&self) -> Listing {
        Listing { databases: Vec::new(), next: self.after.clone() }
    }
}

impl Default for ListingQuery {
    fn default() -> Self {
        Self { prefix: String::new(), after: None, limit: Self::MAX_LIMIT, deleted: false }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    pub databases: Vec<DatabaseName>,
    /// The last name that was looked at, unless there are no more.
    pub next: Option<DatabaseName>,
}

/// Some of the names that have a record or a creation marker.
pub struct Names {
    pub names: Vec<DatabaseName>,
    pub is_last: bool,
}

impl Inspector {
    /// It has no time limit, since one name may need a whole log read, and a second try would be no faster.
    pub async fn list(&self, query: &ListingQuery) -> Listing {
        let exists = |name| async move {
            self.state(&name).await.map_or(true, |state| state.is_some_and(|state| state.exists()))
        };
        let (mut listing, until) = (query.begin(), self.tasks.now() + PAGE_TIME);
        fill(&self.store, query, exists, &mut listing, || self.tasks.now() >= until).await;
        listing
    }

    /// Creation markers are listed too, since one may be all that is left of a record.
    pub async fn names(&self, after: Option<&DatabaseName>) -> Names {
        let (records, marks) = futures::future::join(
            page(&self.store, keys::DATABASES, after.map(keys::database)),
            page(&self.store, keys::CREATION_MARKERS, after.map(keys::creation_marker)),
        )
        .await;
        let end_of = |page: &Names| page.names.last().filter(|_| !page.is_last).map(keys::database);
        let end = [&records, &marks].into_iter().filter_map(end_of).min();
        let mut names = [records.names, marks.names].concat();
        names.sort_by_cached_key(keys::database);
        names.dedup();
        names.retain(|name| end.as_ref().is_none_or(|end| keys::database(name) <= *end));
        Names { names, is_last: end.is_none() }
    }

    /// Empty at the end.
    pub async fn terms(&self, after: Option<TermId>) -> Vec<TermId> {
        parsed_page(&self.store, keys::TERMS, after.map(keys::term), keys::term_of).await.0
    }
}

/// A node's listing, which must be answered in time.
pub(crate) async fn list<F: Future<Output = bool>>(
    store: &Store,
    tasks: &Tasks,
    query: &ListingQuery,
    exists: impl Fn(DatabaseName) -> F,
) -> Result<Listing, Failure> {
    let mut listing = query.begin();
    let filled = tasks.within(PAGE_TIME, fill(store, query, exists, &mut listing, || false)).await;
    if filled.is_none() && listing.next == query.after {
        return Err(Failure::retry("The bucket is too slow or too busy to be listed"));
    }
    Ok(listing)
}

/// `exists` is asked about a database that was deleted, and may have been made again in its owner's log.
/// `is_enough` is asked after each page of keys.
async fn fill<F: Future<Output = bool>>(
    store: &Store,
    query: &ListingQuery,
    exists: impl Fn(DatabaseName) -> F,
    listing: &mut Listing,
    is_enough: impl Fn() -> bool,
) {
    let exists = &exists;
    let judge = |name: DatabaseName| async move {
        let is_listed = query.deleted || {
            let head = store.get(WHY, &keys::database(&name), Some(0..RecordHead::BYTES)).await;
            match head.and_then(|head| RecordHead::of(&head.bytes)) {
                Some(head) if head.is_void() => head.owner.is_some() && exists(name.clone()).await,
                _ => true,
            }
        };
        (name, is_listed)
    };
    loop {
        let after = listing.next.as_ref().map(keys::database);
        let Names { mut names, is_last } = page(store, keys::DATABASES, after).await;
        let end = names.last().filter(|_| !is_last).cloned();
        names.retain(|name| name.as_str().starts_with(&query.prefix) && !name.is_internal());
        let at_once = HEADS_AT_ONCE.min(query.limit);
        let mut judged = stream::iter(names).map(judge).buffered(at_once);
        while let Some((name, is_listed)) = judged.next().await {
            listing.databases.extend(is_listed.then(|| name.clone()));
            listing.next = Some(name);
            if listing.databases.len() == query.limit {
                return;
            }
        }
        listing.next = end;
        if is_last || is_enough() {
            return;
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

//! The names of the databases. Keys begin with a hash, so they come in no useful order. Finding those with a
//! prefix takes a listing of each shard if the hash is first in the layout, and otherwise means going through them all.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use roost_format::{DatabaseName, RecordHead, TermId, keys};
use serde::{Deserialize, Serialize};

use super::{Inspector, StoredState, WHY};
use crate::request::Failure;
use crate::runtime::tasks::Tasks;
use crate::storage::record::{Creation, read_creation};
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
        Listing { databases: Vec::new(), in_doubt: Vec::new(), next: self.after.clone() }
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
    /// The names, listed or not, whose creation or deletion may still land. Only a listing that is
    /// made without a node has any, since it can ask no owner.
    #[serde(skip)]
    pub in_doubt: Vec<DatabaseName>,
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
        parsed_page(&self.store, keys::TERMS, "", after.map(keys::term), keys::term_of).await.0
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

/// A record that cannot be read is better listed than hidden.
async fn exists_in_bucket(store: &Store, name: &DatabaseName) -> Result<bool, Doubt> {
    let head = store.get(WHY, &keys::database(name), Some(0..RecordHead::BYTES)).await;
    let Some(head) = head.and_then(|head| RecordHead::of(&head.bytes)) else { return Ok(true) };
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
    let judge = |name: DatabaseName| async move {
        let exists = if query.deleted { Ok(true) } else { exists_in_bucket(store, &name).await };
        let entry = match exists {
            Ok(exists) => Entry::certain(exists),
            Err(doubt) => settle(name.clone(), doubt).await?,
        };
        Some((name, entry))
    };
    loop {
        let after = listing.next.as_ref().map(keys::database);
        let Names { mut names, is_last } = page(store, keys::DATABASES, &query.prefix, after).await;
        let end = names.last().filter(|_| !is_last).cloned();
        names.retain(|name| name.as_str().starts_with(&query.prefix) && !name.is_internal());
        let at_once = HEADS_AT_ONCE.min(query.limit);
        let mut judged = stream::iter(names).map(judge).buffered(at_once);
        while let Some(judgement) = judged.next().await {
            let (name, Entry { is_listed, is_in_doubt }) = judgement?;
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
async fn page(store: &Store, prefix: &str, beginning: &str, after: Option<String>) -> Names {
    let (names, is_last) = parsed_page(store, prefix, beginning, after, keys::name_of).await;
    Names { names, is_last }
}

/// The next keys that are ours, and whether they are the last. Others are passed over.
async fn parsed_page<T>(
    store: &Store,
    prefix: &str,
    beginning: &str,
    mut after: Option<String>,
    parse: fn(&str) -> Option<T>,
) -> (Vec<T>, bool) {
    loop {
        let mut listed = store.list_page_for(WHY, prefix, beginning, after.as_deref()).await;
        let ours: Vec<_> = listed.iter().filter_map(|key| parse(key)).collect();
        let is_last = listed.len() < PAGE_KEYS;
        if is_last || !ours.is_empty() {
            return (ours, is_last);
        }
        after = listed.pop();
    }
}

//! Listings, in either [`Layout`] of keys.
//!
//! They come in the order of the *stored* keys. For one database or term that is the order of the keys. For a
//! whole root it need not be, so a caller goes on by passing the last key as `after`, and compares no keys.

mod dots;

use std::ops::ControlFlow;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_format::keys::{Layout, Place, Shard};

use super::Store;
use super::retry::Cost;
use crate::runtime::metrics::{Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::world::{Listed, Progress};

/// What every store gives in one reply to a listing.
pub const PAGE_KEYS: usize = 1000;
/// How often a listing of many pages is looked at for progress.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Query<'a> {
    why: Purpose<'a>,
    layout: Layout,
    prefix: &'a str,
    /// How the names or the terms that are wanted begin.
    beginning: &'a str,
    after: Option<&'a str>,
    limit: usize,
}

impl Store {
    pub async fn list(&self, why: Purpose<'_>, prefix: &str, after: Option<&str>) -> Vec<String> {
        Listed::keys(self.list_objects(why, prefix, after, usize::MAX).await)
    }

    /// At most [`PAGE_KEYS`]; fewer only at the end.
    pub async fn list_page(
        &self,
        why: Purpose<'_>,
        prefix: &str,
        after: Option<&str>,
    ) -> Vec<String> {
        Listed::keys(self.list_page_for(why, prefix, "", after).await)
    }

    /// The same, but it may leave out the keys whose database's name or term's id has another `beginning`.
    pub async fn list_page_for(
        &self,
        why: Purpose<'_>,
        prefix: &str,
        beginning: &str,
        after: Option<&str>,
    ) -> Vec<Listed> {
        let layout = self.layout_under(prefix).await;
        let query = Query { why, layout, prefix, beginning, after, limit: PAGE_KEYS };
        self.answer(query).await
    }

    /// The first `limit` objects, with their sizes, dates and versions; fewer only at the end.
    pub async fn list_objects(
        &self,
        why: Purpose<'_>,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Vec<Listed> {
        let layout = self.layout_under(prefix).await;
        self.answer(Query { why, layout, prefix, beginning: "", after, limit }).await
    }

    /// What one request gives, which may be nothing, and the `after` of the next unless this is the end.
    ///
    /// The request runs on from one shard into the next, through keys of every kind. So a small bucket
    /// takes one step, and not one for each shard. In a store that lists in no order that would go through
    /// the whole bucket each time, so there a step is one whole directory.
    pub async fn list_step(
        &self,
        why: Purpose<'_>,
        prefix: &str,
        after: Option<&str>,
    ) -> (Vec<String>, Option<String>) {
        self.list_step_in(self.layout_under(prefix).await, why, prefix, after).await
    }

    async fn list_step_in(
        &self,
        layout: Layout,
        why: Purpose<'_>,
        prefix: &str,
        after: Option<&str>,
    ) -> (Vec<String>, Option<String>) {
        let query = Query { why, layout, prefix, beginning: "", after, limit: PAGE_KEYS };
        let mut directories = query.directories().into_iter();
        let Some(Directory { stored, place }) = directories.next() else {
            return (Vec::new(), None);
        };
        if !self.bucket.raw.lists_in_order() {
            let whole = Query { limit: usize::MAX, ..query };
            let listed = self.list_directory(whole, &Directory { stored, place }).await;
            return (Listed::keys(listed), directories.next().map(|next| next.stored));
        }
        let under = if layout.scatters(prefix) { "" } else { &stored };
        let after = layout.stored(after.unwrap_or_default()).max(stored.as_str().into());
        let after = Some(&*after).filter(|&after| after != under);
        let page = Listed::keys(self.list_stored(why, place, under, after, PAGE_KEYS).await);
        let keys = page.iter().map(|stored| Layout::key_of(stored));
        let wanted = keys.filter(|(key, found)| *found == layout && key.starts_with(prefix));
        (wanted.map(|(key, _)| key.into_owned()).collect(), page.get(PAGE_KEYS - 1).cloned())
    }

    /// The next page of one shard's keys under a `root` that goes by name. It is short only at the shard's end.
    pub async fn list_page_of_shard(
        &self,
        why: Purpose<'_>,
        root: &str,
        shard: Shard,
        after: Option<&str>,
    ) -> Vec<String> {
        let (layout, start) = (self.layout().await, format!("{root}{}", shard.first_digits()));
        let after = Some(after.unwrap_or(&start));
        let query = Query { why, layout, prefix: root, beginning: "", after, limit: PAGE_KEYS };
        let mut page = Listed::keys(self.list_directory(query, &query.directories()[0]).await);
        page.truncate(page.partition_point(|key| Shard::of(key).is_none_or(|it| it <= shard)));
        page
    }

    /// A second opinion on an object that a read did not find.
    pub async fn is_listed(&self, why: Purpose<'_>, key: &str) -> bool {
        let (prefix, beginning) = key.split_at(key.rfind('/').map_or(0, |slash| slash + 1));
        let layout = self.layout_under(prefix).await;
        let stored = layout.stored(key);
        let stored = stored.strip_suffix(beginning).expect("a layout keeps a key's end").into();
        // A shard's directory may have millions of keys, and then this one is the first that begins so.
        let (beginning, limit) = match layout {
            Layout::KindFirst => ("", usize::MAX),
            Layout::HashFirst => (beginning, PAGE_KEYS),
        };
        let query = Query { why, layout, prefix, beginning, after: None, limit };
        let listed =
            self.list_directory(query, &Directory { stored, place: layout.place(key) }).await;
        listed.iter().any(|listed| listed.key == key)
    }

    /// Whether this layout has a key under `root` that `is_wanted`.
    pub(super) async fn has_any_in(
        &self,
        layout: Layout,
        root: &str,
        is_wanted: fn(&str) -> bool,
    ) -> bool {
        let mut after = None::<String>;
        loop {
            let page;
            (page, after) = self.list_step_in(layout, Purpose::Lease, root, after.as_deref()).await;
            let has_any = page.iter().any(|key| is_wanted(key));
            if has_any || after.is_none() {
                return has_any;
            }
        }
    }

    /// A node lists the members before it knows its layout.
    async fn layout_under(&self, prefix: &str) -> Layout {
        if Layout::matters_under(prefix) { self.layout().await } else { self.bucket.assumed() }
    }

    async fn answer(&self, query: Query<'_>) -> Vec<Listed> {
        let (directories, mut found) = (query.directories(), Vec::new());
        let (mut rest, mut at_once) = (&directories[..], 1);
        while !rest.is_empty() && found.len() < query.limit {
            let some = rest.split_off(..at_once.min(rest.len())).expect("within the slice");
            let pages = join_all(some.iter().map(|it| self.list_directory(query, it))).await;
            found.extend(pages.into_iter().flatten());
            // Shards are about equally full, so this many more should do.
            let in_each = found.len().div_ceil(directories.len() - rest.len()).max(1);
            at_once = query.limit.saturating_sub(found.len()).div_ceil(in_each).max(2 * some.len());
        }
        found.truncate(query.limit);
        found
    }

    async fn list_directory(&self, query: Query<'_>, directory: &Directory) -> Vec<Listed> {
        let Query { why, layout, limit, .. } = query;
        let Directory { stored, place } = directory;
        let beginning = if layout == Layout::HashFirst { query.beginning } else { "" };
        let after = query.after.map(|after| layout.stored(after).into_owned());
        let after = after.max(just_before(beginning).map(|before| format!("{stored}{before}")));
        let after = after.as_deref().filter(|&after| after > stored.as_str());
        let mut page = self.list_stored(why, *place, stored, after, limit).await;
        if layout == Layout::HashFirst {
            let wanted = format!("{stored}{beginning}");
            page.truncate(
                page.partition_point(|it| it.key < wanted || it.key.starts_with(&wanted)),
            );
            page.iter_mut().for_each(|it| it.key = Layout::key_of(&it.key).0.into_owned());
        }
        page
    }

    /// One listing, which takes and gives stored keys.
    pub(super) async fn list_stored(
        &self,
        why: Purpose<'_>,
        place: Place,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Vec<Listed> {
        if self.bucket.raw.may_drop_final_dots() {
            return Box::pin(self.list_with_dots(why, place, prefix, after, limit)).await;
        }
        self.list_raw(why, place, prefix, after, limit).await
    }

    /// The same, with the keys as the store gives them. It goes on for as long as keys keep arriving.
    async fn list_raw(
        &self,
        why: Purpose<'_>,
        place: Place,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Vec<Listed> {
        let cost = Cost::new(Trip::For(why, Verb::List), place, 1, 0);
        let mut unfinished = None;
        loop {
            let resumed = Mutex::new(unfinished);
            // An attempt that has brought keys counts as answered, and the next goes on with its listing.
            let send = |_| {
                let (mut listing, progress) = resumed.lock().take().unwrap_or_else(|| {
                    let (bucket, progress) = (&self.bucket.raw, Progress::default());
                    (
                        bucket.list_objects(why.runtime(), prefix, after, limit, progress.clone()),
                        progress,
                    )
                });
                let before = progress.bytes();
                async move {
                    while progress.bytes() == before {
                        if let Some(listed) = self.tasks.within(LOOK_EVERY, &mut listing).await {
                            return listed.map(ControlFlow::Break);
                        }
                    }
                    Ok(ControlFlow::Continue((listing, progress)))
                }
            };
            match self.persist(why, prefix, cost, send).await {
                ControlFlow::Break(listed) => return listed,
                ControlFlow::Continue(listing) => unfinished = Some(listing),
            }
        }
    }
}

/// A prefix that one request can list.
struct Directory {
    stored: String,
    place: Place,
}

impl Query<'_> {
    /// Those that may hold what is wanted, in order.
    fn directories(self) -> Vec<Directory> {
        let Self { layout, prefix, beginning, .. } = self;
        if !layout.scatters(prefix) {
            let (stored, place) = (layout.stored(prefix).into_owned(), layout.place(prefix));
            return vec![Directory { stored, place }];
        }
        let after = layout.stored(self.after.unwrap_or_default());
        let shards = Shard::all().filter(|shard| shard.may_have(prefix, beginning));
        let all =
            shards.map(|shard| Directory { stored: shard.directory(prefix), place: shard.into() });
        all.filter(|it| *it.stored > *after || after.starts_with(&it.stored)).collect()
    }
}

/// A name that sorts before all that have this `beginning`, and after all other names that do.
pub(super) fn just_before(beginning: &str) -> Option<String> {
    let mut name = beginning.to_owned();
    let earlier = match name.pop()? {
        // A slash would begin a directory.
        '0' => '.',
        last => char::from(last as u8 - 1),
    };
    Some(format!("{name}{earlier}~"))
}

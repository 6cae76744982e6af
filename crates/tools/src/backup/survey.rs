//! Going through all names in order, with what the original and the backup have of each.
//!
//! It joins four sorted streams: the original's listing and its catalogue, the entries of the generation before,
//! and the backup's listing of its objects. So it holds a few pages, and a few parts of the catalogue.

use std::future::ready;
use std::pin::Pin;

use futures::future::{join, join_all};
use futures::stream::{BoxStream, Peekable};
use futures::{StreamExt, stream};
use roost_format::backup::{Entry, parse_data_key, position};
use roost_format::keys::{Layout, Shard};
use roost_format::{DatabaseName, catalogue, keys};
use roost_node::Inspector;
use roost_node::toolkit::{PAGE_KEYS, Store};
use roost_node::world::{Instant, Listed, Version};
use rustc_hash::FxHashMap;

use super::WHY;
use super::database::{Copier, Job};
use super::generation::Index;

const PARTS_AT_ONCE: usize = 4;

type Vouched = (DatabaseName, Option<catalogue::Entry>);

struct Survey<'a> {
    layout: Layout,
    names: Peekable<BoxStream<'a, (DatabaseName, Option<Version>)>>,
    vouched: Peekable<BoxStream<'a, Vouched>>,
    earlier: Peekable<BoxStream<'a, Entry>>,
    held: Peekable<BoxStream<'a, Listed>>,
}

/// A damaged chunk of the `earlier` generation counts as empty, so its databases are copied afresh.
pub(super) fn jobs<'a>(
    &Copier { backup, layout, began, .. }: &Copier<'a>,
    earlier: &'a Index,
) -> BoxStream<'a, Job> {
    let entries = earlier.entries(0..earlier.chunks().len()).filter_map(|it| ready(it.ok()));
    let survey = Survey {
        layout,
        names: names(backup.original).peekable(),
        vouched: vouched(backup.original, layout, began).peekable(),
        earlier: entries.boxed().peekable(),
        held: listing(&backup.target.store, keys::BACKUP_DATA).peekable(),
    };
    stream::unfold(survey, |mut survey| async { Some((survey.next().await?, survey)) }).boxed()
}

impl Survey<'_> {
    async fn next(&mut self) -> Option<Job> {
        let listed = Pin::new(&mut self.names).peek().await.map(|(name, _)| name.clone());
        let earlier = Pin::new(&mut self.earlier).peek().await.map(|entry| entry.name.clone());
        let vouched = Pin::new(&mut self.vouched).peek().await.map(|(name, _)| name.clone());
        let next = [listed, vouched, earlier].into_iter().flatten();
        let name = next.min_by_key(|it| position(self.layout, it))?;
        let vouched = Pin::new(&mut self.vouched).next_if(|(it, _)| *it == name).await;
        let listed = Pin::new(&mut self.names).next_if(|(it, _)| *it == name).await;
        let earlier = Pin::new(&mut self.earlier).next_if(|it| it.name == name).await;
        let (own, mut held) = (position(self.layout, &name), Vec::new());
        let is_due = |it: &Listed| parse_data_key(&it.key).is_none_or(|(at, _)| *at <= *own);
        while let Some(Listed { key, .. }) = Pin::new(&mut self.held).next_if(is_due).await {
            held.extend(parse_data_key(&key).is_some_and(|(at, _)| at == own).then_some(key));
        }
        // With no entry, a version that was copied before may be one that has been put back since.
        let is_in_doubt = matches!(vouched, Some((_, None)));
        Some(Job {
            name,
            earlier: earlier.and_then(|it| it.copy),
            listed: listed.and_then(|it| it.1).filter(|_| !is_in_doubt),
            vouched: vouched.and_then(|it| it.1),
            held,
        })
    }
}

/// Every name of the original's, with the version of its record if the listing has that.
fn names(original: &Inspector) -> BoxStream<'_, (DatabaseName, Option<Version>)> {
    let page = move |after: Option<Option<DatabaseName>>| async move {
        let after = after?;
        let key = after.as_ref().map(keys::database);
        let records = original.store.list_objects(WHY, keys::DATABASES, key.as_deref(), PAGE_KEYS);
        let (page, records) = join(original.names(after.as_ref()), records).await;
        let mut versions = FxHashMap::from_iter(records.into_iter().map(|it| (it.key, it.version)));
        let next = (!page.is_last).then(|| page.names.last().cloned());
        let with_version = move |name| {
            let version = versions.remove(&keys::database(&name)).flatten();
            (name, version)
        };
        Some((stream::iter(page.names).map(with_version), next))
    };
    stream::unfold(Some(None), page).flatten().boxed()
}

/// The names in the original's catalogue and logs, so that a database of which no listing has a trace counts as unreadable.
fn vouched(original: &Inspector, layout: Layout, began: Instant) -> BoxStream<'_, Vouched> {
    let part = move |part| async move {
        let mut names = original.vouched(part, began).await;
        names.sort_by_cached_key(|(name, _)| position(layout, name));
        stream::iter(names)
    };
    // No read is left half done while the copies run. Nothing would poll it, and it could hold a lock that they need.
    let read = stream::iter(Shard::all()).map(part).chunks(PARTS_AT_ONCE).then(join_all);
    // In either layout, the positions of one part's names lie together.
    read.flat_map(stream::iter).flatten().boxed()
}

/// Every object under `prefix`, a page at a time.
pub(super) fn listing<'a>(store: &'a Store, prefix: &'a str) -> BoxStream<'a, Listed> {
    let page = move |after: Option<Option<String>>| async move {
        let page = store.list_objects(WHY, prefix, after?.as_deref(), PAGE_KEYS).await;
        let next = page.get(PAGE_KEYS - 1).map(|last| Some(last.key.clone()));
        Some((stream::iter(page), next))
    };
    stream::unfold(Some(None), page).flatten().boxed()
}

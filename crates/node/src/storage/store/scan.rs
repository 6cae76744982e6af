//! Going through the records of all databases, with many listings at once.
//!
//! A store gives a thousand keys in a round trip, so one listing after another would take seven minutes for
//! three million. A scan has an order in which one name says how far it has come, whatever is in flight:
//!
//! - With the hash first it is the order of the names. Every shard is listed, and the pages are merged.
//! - With the kind first it is that of the keys. Hashes are even, so one page shows where the next ones will begin.
//!
//! Each round of listings is held against the [catalogue], so a record that the store has left out or lost is still named.
//! A scan fails where it needs a part that is damaged, since it could then be short.

use std::collections::BTreeSet;

use futures::future::join_all;
use roost_format::DatabaseName;
use roost_format::keys::{self, DATABASES, Layout, Shard};
use rustc_hash::FxHashSet;

use super::listing::just_before;
use super::{PAGE_KEYS, Store};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::catalogue;
use crate::world::Listed;

const MOST_AT_ONCE: usize = Shard::COUNT as usize;
/// Listings begin this part of a page apart, so that a gap between two is four standard deviations away.
const STRIDE: f64 = 0.83;

pub(crate) struct Scan<'a> {
    store: &'a Store,
    why: Purpose<'a>,
    layout: Layout,
    beginning: &'a str,
    /// What follows `entities/` in the last stored key that has been listed. `None` at the end.
    after: Option<String>,
    /// With stored keys.
    unseen: std::vec::IntoIter<Listed>,
    /// How far the hashes went in the last page, if the kind is first.
    hashes_a_page: u16,
}

impl Store {
    /// It may leave out the names that have another `beginning`.
    pub async fn scan<'a>(
        &'a self,
        why: Purpose<'a>,
        beginning: &'a str,
        after: Option<&DatabaseName>,
    ) -> Scan<'a> {
        let layout = self.layout().await;
        let mut after = after.map(|name| tail(&layout.stored(&keys::database(name))).to_owned());
        let is_possible = Shard::all().any(|shard| shard.may_have(DATABASES, beginning));
        if layout == Layout::HashFirst && is_possible {
            after = after.max(just_before(beginning));
        }
        let (after, unseen) = (is_possible.then(|| after.unwrap_or_default()), Default::default());
        Scan { store: self, why, layout, beginning, after, unseen, hashes_a_page: 0 }
    }
}

impl Scan<'_> {
    /// Up to [`PAGE_KEYS`] records, or `None` at the end. The caller expects to need `wanted` more in all.
    pub async fn next(
        &mut self,
        wanted: usize,
    ) -> Result<Option<Vec<(DatabaseName, Listed)>>, Damaged> {
        if self.unseen.len() > 0 {
            self.store.tasks.yield_now().await;
        } else {
            let Some(after) = self.after.take() else { return Ok(None) };
            let (mut listed, is_last) = match self.layout {
                Layout::HashFirst => self.list_every_shard(&after).await,
                Layout::KindFirst => self.list_ahead(&after, wanted).await,
            };
            self.after = listed.last().filter(|_| !is_last).map(|it| tail(&it.key).to_owned());
            if self.store.catalogue.exists() {
                self.add_unlisted(&after, &mut listed).await?;
            }
            self.unseen = listed.into_iter();
        }
        let parse = |listed: Listed| {
            let key = Layout::key_of(&listed.key).0.into_owned();
            Some((keys::name_of(&key)?, Listed { key, ..listed }))
        };
        Ok(Some(self.unseen.by_ref().take(PAGE_KEYS).filter_map(parse).collect()))
    }

    /// Whether [`Self::next`] would ask the bucket.
    pub fn must_list(&self) -> bool {
        self.unseen.len() == 0 && self.after.is_some()
    }

    /// Adds the names that the catalogue has in the range of a round's keys, which began `after` this.
    /// If they are too many, the round ends sooner.
    async fn add_unlisted(&mut self, after: &str, listed: &mut Vec<Listed>) -> Result<(), Damaged> {
        let Self { store, why, layout, beginning, .. } = *self;
        let (end, known) =
            (self.after.as_deref(), &FxHashSet::from_iter(listed.iter().map(|it| tail(&it.key))));
        let past_all = format!("{beginning}{}", catalogue::ALL_NAMES.1);
        let (names, parts) = match layout {
            Layout::HashFirst => ((after, end.unwrap_or(&past_all)), (None, None)),
            Layout::KindFirst => {
                let part_of = |tail| Shard::of(&format!("{DATABASES}{tail}"));
                ((beginning, past_all.as_str()), (part_of(after), end.and_then(part_of)))
            }
        };
        let unlisted_in = |part| async move {
            let mut unlisted = BTreeSet::new();
            let see = |name: DatabaseName, _| {
                if name.as_str().starts_with(beginning) {
                    let key = layout.stored(&keys::database(&name)).into_owned();
                    let place = tail(&key);
                    if after < place && end.is_none_or(|end| place <= end) && !known.contains(place)
                    {
                        unlisted.insert(key);
                    }
                }
                if unlisted.len() > PAGE_KEYS {
                    unlisted.pop_last();
                }
            };
            catalogue::visit(store, why, part, names, see).await.map(|()| unlisted)
        };
        let is_reached =
            |&part: &Shard| parts.0 <= Some(part) && parts.1.is_none_or(|last| part <= last);
        let unlisted = join_all(Shard::all().filter(is_reached).map(unlisted_in)).await;
        let report =
            |damaged: &Damaged| store.report_damage(damaged, "no listing can be known to be whole");
        let unlisted = unlisted.into_iter().collect::<Result<Vec<_>, _>>().inspect_err(report)?;
        let full =
            unlisted.iter().filter(|keys| keys.len() == PAGE_KEYS).filter_map(BTreeSet::last);
        if let Some(end) = full.map(|key| tail(key)).min() {
            self.after = Some(end.to_owned());
        }
        if unlisted.iter().any(|keys| !keys.is_empty()) {
            // Such a length says nothing, so the record will be read.
            let unread = |key| Listed { key, size: 0, date: None, version: None };
            listed.extend(unlisted.into_iter().flatten().map(unread));
            listed.retain(|it| self.after.as_deref().is_none_or(|end| tail(&it.key) <= end));
            listed.sort_by(|a, b| tail(&a.key).cmp(tail(&b.key)));
        }
        Ok(())
    }

    /// The next keys, and whether they are the last.
    async fn list_every_shard(&self, after: &str) -> (Vec<Listed>, bool) {
        let list = |shard: Shard| async move {
            let directory = shard.directory(DATABASES);
            let after = format!("{directory}{after}");
            let (store, place) = (self.store, shard.into());
            let mut page =
                store.list_stored(self.why, place, &directory, Some(&after), PAGE_KEYS).await;
            let is_not_past =
                |name: &str| name < self.beginning || name.starts_with(self.beginning);
            page.truncate(page.partition_point(|it| is_not_past(tail(&it.key))));
            page
        };
        let pages = join_all(Shard::all().map(list)).await;
        // Beyond the end of a full page, its shard may have names that are not here.
        let ends = pages.iter().filter_map(|page| page.get(PAGE_KEYS - 1));
        let end = ends.map(|it| tail(&it.key).to_owned()).min();
        let mut listed = Vec::from_iter(pages.into_iter().flatten());
        listed.retain(|it| end.as_deref().is_none_or(|end| tail(&it.key) <= end));
        let start = listed.first().map_or(0, |it| it.key.len() - tail(&it.key).len());
        listed.sort_by(|a, b| a.key.get(start..).cmp(&b.key.get(start..)));
        (listed, end.is_none())
    }

    /// The same. What lies beyond a gap is dropped, and listed again.
    async fn list_ahead(&mut self, after: &str, wanted: usize) -> (Vec<Listed>, bool) {
        let mut starts = vec![format!("{DATABASES}{after}")];
        let stride = (f64::from(self.hashes_a_page) * STRIDE) as usize;
        if let Some(hash) = hash_in(after).filter(|_| stride > 0) {
            let later =
                (hash..=u16::MAX).step_by(stride).take(MOST_AT_ONCE.min(wanted / PAGE_KEYS));
            starts.extend(later.skip(1).map(|hash| format!("{DATABASES}{hash:04x}")));
        }
        let pages = starts.iter().map(|start| {
            let after = Some(start.as_str()).filter(|&it| it != DATABASES);
            self.store.list_stored(self.why, self.layout.place(start), DATABASES, after, PAGE_KEYS)
        });
        let mut listed = Vec::<Listed>::new();
        for (mut page, start) in join_all(pages).await.into_iter().zip(&starts) {
            let reached = listed.last().map_or(start, |it| &it.key);
            if reached < start {
                break;
            }
            let is_last = page.len() < PAGE_KEYS;
            let [first, last] = [page.first(), page.last()].map(|it| hash_in(tail(&it?.key)));
            self.hashes_a_page = last.zip(first).map_or(0, |(last, first)| last.abs_diff(first));
            page.retain(|it| it.key > *reached);
            listed.append(&mut page);
            if is_last {
                return (listed, true);
            }
        }
        (listed, false)
    }
}

fn tail(stored: &str) -> &str {
    let in_a_shard = || stored.split_once('/')?.1.strip_prefix(DATABASES);
    stored.strip_prefix(DATABASES).or_else(in_a_shard).unwrap_or_default()
}

fn hash_in(tail: &str) -> Option<u16> {
    u16::from_str_radix(tail.get(..4)?, 16).ok()
}

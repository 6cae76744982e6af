//! Working on a store that may [drop the dots](roost_format::keys::dots) at the end of a key.
//!
//! Keys are sent as they are, because databases are stored so already, and nodes of every release must
//! swap one record. Instead a listing gets its dots back: each record says whose it is. Nothing here
//! assumes that the store does trim, since emulators do not.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use roost_format::keys::dots::{MOST_FINAL_DOTS, is_whole, names_trimmed_to};
use roost_format::keys::{self, Layout, Place};
use roost_format::{Damage, DatabaseName, DatabaseRecord, RecordHead};

use super::Cost;
use super::Store;
use crate::request::Damaged;
use crate::runtime::metrics::{Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::world::{Listed, Object};

/// One key in twenty is right as it stands, and could also be a trimmed one. Only an earlier release can
/// have created such a database. A node's listing has a deadline, so it reads no more of them in a page.
const DOUBTS_PER_PAGE: usize = 4;

impl Store {
    /// For a command, which has no deadline and must pass over no database.
    pub fn settle_every_doubtful_key(&self) {
        self.bucket.settles_every_key.store(true, Relaxed);
    }

    /// The record that was found under the key of `name`, unless it is another database's.
    pub fn expect_record_of(
        &self,
        name: &DatabaseName,
        record: DatabaseRecord,
    ) -> Result<DatabaseRecord, Damage> {
        if record.name == *name {
            Ok(record)
        } else if self.bucket.assumed().confuses(name, &record.name) {
            Err(Damage::FinalDots)
        } else {
            Err(Damage::Misplaced)
        }
    }

    /// Fails if no database may be created under this name.
    pub fn check_new_name(&self, name: &DatabaseName) -> Result<(), Damaged> {
        if self.bucket.raw.may_drop_final_dots() && self.bucket.assumed().needs_final_dots(name) {
            return Err(Damaged::at(&keys::database(name))(Damage::FinalDots));
        }
        Ok(())
    }

    /// What [`Self::list_raw`] would give if the store kept every dot.
    pub(super) async fn list_with_dots(
        &self,
        why: Purpose<'_>,
        place: Place,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Vec<Listed> {
        let mut found = self.trimmed_to_before(why, after.unwrap_or_default()).await;
        let mut reached = after.map(str::to_owned);
        loop {
            let page = self.list_raw(why, place, prefix, reached.as_deref(), limit).await;
            reached = page.last().filter(|_| page.len() == limit).map(|it| it.key.clone());
            found.extend(self.restore_dots(why, page).await);
            found.sort_by(|a, b| a.key.cmp(&b.key));
            // Its dots may have taken a key past some that are still to be listed.
            let is_full = |end: &String| found.partition_point(|it| it.key <= *end) >= limit;
            if reached.as_ref().is_none_or(is_full) {
                break;
            }
        }
        found.truncate(limit);
        if found.is_empty() && prefix.ends_with("./") {
            return self.list_trimmed_directory(why, place, prefix, after, limit).await;
        }
        found
    }

    async fn restore_dots(&self, why: Purpose<'_>, page: Vec<Listed>) -> Vec<Listed> {
        let mut doubts = 0..if self.bucket.settles_every_key.load(Relaxed) {
            usize::MAX
        } else {
            DOUBTS_PER_PAGE
        };
        let restore = |mut listed: Listed| {
            let is_whole = is_whole(&listed.key);
            let most_dots = if is_whole { MOST_FINAL_DOTS } else { DatabaseName::MAX_BYTES };
            let names = names_trimmed_to(&listed.key, most_dots);
            let is_read = !names.is_empty() && (!is_whole || doubts.next().is_some());
            async move {
                if is_read {
                    let holder = self.holder(why, &listed.key).await;
                    // A record that cannot say whose it is must still be listed, so that its damage is found.
                    let likeliest = names.first().filter(|_| !is_whole);
                    let name = names.iter().find(|&it| Some(it) == holder.as_ref()).or(likeliest);
                    listed.key += name.map_or("", final_dots);
                }
                listed
            }
        };
        join_all(page.into_iter().map(restore)).await
    }

    /// The records and markers that sort after `after`, but whose trimmed keys do not. Each of those is a
    /// beginning of `after`, which goes on with a dot or a hyphen if at all.
    async fn trimmed_to_before(&self, why: Purpose<'_>, after: &str) -> Vec<Listed> {
        let look = |end| async move {
            let trimmed: &str = &after[..end];
            let names = names_trimmed_to(trimmed, MOST_FINAL_DOTS);
            names.first()?;
            let holder = self.holder(why, trimmed).await?;
            let key = format!("{trimmed}{}", final_dots(&holder));
            (names.contains(&holder) && key.as_str() > after).then_some(())?;
            let Object { date, version, .. } = self.head_of(why, trimmed).await?;
            Some(Listed { key, size: 0, date, version: Some(version) })
        };
        let ends = after.match_indices(['-', '.']).map(|(end, _)| end).chain([after.len()]);
        join_all(Vec::from_iter(ends).into_iter().map(look)).await.into_iter().flatten().collect()
    }

    /// The name in the record that has this stored key, or that belongs to the marker which has it.
    async fn holder(&self, why: Purpose<'_>, stored: &str) -> Option<DatabaseName> {
        let key = stored.replacen(keys::CREATION_MARKERS, keys::DATABASES, 1);
        let found = self.head_of(why, &key).await?;
        Some(RecordHead::of(&found.bytes)?.name)
    }

    /// It takes a stored key, since the listing may be the one that is finding out the fleet's layout.
    async fn head_of(&self, why: Purpose<'_>, stored: &str) -> Option<Object> {
        let (key, layout) = Layout::key_of(stored);
        let cost = Cost::new(Trip::For(why, Verb::Get), layout.place(&key), 1, RecordHead::BYTES);
        let send = |progress| {
            self.bucket.raw.download(why.runtime(), stored, Some(0..RecordHead::BYTES), progress)
        };
        self.persist(why, stored, cost, send).await
    }

    /// Some accounts also drop the dots that end a directory, but not in the prefix of a listing.
    async fn list_trimmed_directory(
        &self,
        why: Purpose<'_>,
        place: Place,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Vec<Listed> {
        let trimmed = format!("{}/", prefix.trim_end_matches(['.', '/']));
        let after = after.map(|after| after.replacen(prefix, &trimmed, 1));
        let mut found = self.list_raw(why, place, &trimmed, after.as_deref(), limit).await;
        found.iter_mut().for_each(|it| it.key = it.key.replacen(&trimmed, prefix, 1));
        // Otherwise the store keeps those dots, and the directory is another database's.
        match found.first() {
            Some(first) if self.head_of(why, &first.key).await.is_some() => found,
            _ => Vec::new(),
        }
    }
}

fn final_dots(name: &DatabaseName) -> &str {
    &name.as_str()[name.as_str().trim_end_matches('.').len()..]
}

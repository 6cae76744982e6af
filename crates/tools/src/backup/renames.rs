//! Finding contents that have moved between names while a run was reading them.
//!
//! A client renames a database by forking A to B and then deleting A. A run can look for B before the fork,
//! and read A after the deletion, and would then have neither. One rule prevents that:
//!
//! **When a run finds that a name has been replaced since its last copy, it then looks at each of that name's forks.**
//!
//! The fork's note and its swap both landed before the deletion began. So a listing of A's notes that is sent
//! after the run has seen the deletion names B, and a read of B finds the contents. Otherwise it finds that B has
//! been replaced too, and the rule applies again. It also applies when the run's own copy of a name gives way to
//! contents that have moved there. So when nothing is left to look at, no contents are left that every copy lacks.
//!
//! Nodes of the last release leave no notes. So in a fleet of format 4 a run also lists all records again, a few
//! times at most, and looks at those that have changed.

use std::collections::BTreeSet;
use std::future::ready;

use futures::{StreamExt, stream};
use roost_breaks::broken;
use roost_format::backup::DatabaseCopy;
use roost_format::{DatabaseName, TxId, keys};
use roost_node::Inspector;
use roost_node::world::{Listed, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::WHY;
use super::survey::listing;

const LISTINGS_AT_ONCE: usize = 64;
/// In a fleet that deletes databases all the time no listing is quiet, so their number is bounded.
const MOST_RELISTINGS: usize = 3;

#[derive(Default)]
pub(super) struct Trail {
    /// The names that contents may have left, and whose forks have not been looked for since.
    vacated: Vec<DatabaseName>,
    /// Only in a fleet of format 4: a hash of each name and version that a listing has shown.
    listed: Option<Vec<u64>>,
    relistings: usize,
    /// A name skips to this `txid` before its first replacement in the original's incarnation.
    first_txid: TxId,
    /// Contents may have left a name after the last relisting.
    pub is_cut_short: bool,
}

impl Trail {
    pub fn new(has_all_notes: bool, first_txid: TxId) -> Self {
        Self { listed: (!has_all_notes).then(Vec::new), first_txid, ..Self::default() }
    }

    pub fn note_listed(&mut self, name: &DatabaseName, version: Option<&Version>) {
        self.listed.iter_mut().for_each(|listed| listed.extend(version.map(|it| hash(name, it))));
    }

    /// The run has made this `copy` of a name, in place of an `earlier` one.
    pub fn note_copy(
        &mut self,
        name: &DatabaseName,
        earlier: Option<&DatabaseCopy>,
        copy: &DatabaseCopy,
    ) {
        let (txid, replaced, existed) =
            earlier.map_or((TxId(0), TxId(0), false), |it| (it.txid, it.replaced, it.exists));
        // Nothing has left a name that was vacant, and has been filled once. Without this exception a run could
        // follow a growing chain of forks for ever.
        let is_only_filled =
            copy.exists && !existed && copy.replaced == txid.max(self.first_txid).next();
        if copy.replaced != replaced && !is_only_filled && !broken!(ABackupFollowsNoFork) {
            self.vacated.push(name.clone());
        }
    }

    pub fn is_at_its_end(&self) -> bool {
        self.vacated.is_empty()
    }

    /// The names to which contents may have moved from those that have been vacated since the last call.
    pub async fn follow(&mut self, original: &Inspector) -> BTreeSet<DatabaseName> {
        if self.is_at_its_end() {
            return BTreeSet::new();
        }
        let children = |parent| async move {
            let notes = original.store.list(WHY, &keys::fork_notes(&parent), None).await;
            Vec::from_iter(notes.iter().filter_map(|key| Some(keys::fork_note_of(key)?.0)))
        };
        let listings = stream::iter(std::mem::take(&mut self.vacated)).map(children);
        let mut found =
            BTreeSet::from_iter(listings.buffer_unordered(LISTINGS_AT_ONCE).boxed().concat().await);
        match &mut self.listed {
            Some(_) if self.relistings == MOST_RELISTINGS => self.is_cut_short = true,
            Some(listed) => {
                self.relistings += 1;
                found.extend(changed(original, listed).await);
            }
            None => {}
        }
        found
    }
}

/// The names whose records have versions that are not yet among the `listed`.
async fn changed(original: &Inspector, listed: &mut Vec<u64>) -> Vec<DatabaseName> {
    listed.sort_unstable();
    let if_new = |Listed { key, version, .. }| {
        let name = keys::name_of(&key)?;
        let seen = version.map(|it| hash(&name, &it));
        seen.is_none_or(|it| listed.binary_search(&it).is_err()).then_some((name, seen))
    };
    let records = listing(&original.store, keys::DATABASES).filter_map(|it| ready(if_new(it)));
    let (names, seen): (Vec<_>, Vec<_>) = records.boxed().unzip().await;
    listed.extend(seen.into_iter().flatten());
    names
}

fn hash(name: &DatabaseName, Version(version): &Version) -> u64 {
    xxh3_64(format!("{name}/{version}").as_bytes())
}

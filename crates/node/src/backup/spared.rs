//! The copies in a backup that must outlast their databases, because their contents could not be copied under a new name.
//!
//! A database that cannot be read may be a fork of one that has since been deleted or replaced. The target's
//! copy of that source is then the only sound one, so it stays until a run has copied the fork, or found it deleted.
//!
//! To keep the copy of a name that is in use withholds its commits, so that takes proof: a layer in common with the fork.

use futures::{StreamExt, stream};
use roost_format::{DatabaseName, LayerRef, Secret};
use rustc_hash::FxHashSet;

use super::database::Copier;
use super::{Backup, WHY};
use crate::inspector::Inspector;
use crate::request::Damaged;
use crate::storage::record::read_record;

const READS_AT_ONCE: usize = 64;

#[derive(Default)]
pub(super) struct Spared {
    /// Unreadable databases whose sources have not been looked for.
    untraced: Vec<(DatabaseName, Damaged)>,
    sources: FxHashSet<DatabaseName>,
    /// The layers of unreadable forks, each with the damage of its fork.
    layers: Vec<(Secret, Damaged)>,
    has_unknown_source: bool,
}

impl Spared {
    pub fn note_unreadable(&mut self, name: DatabaseName, damaged: Damaged) {
        self.untraced.push((name, damaged));
    }

    /// Must come before the questions below. A fork that has lent on keeps its own loan even when it is
    /// deleted, so loans lead back through any number of renames.
    pub async fn trace(&mut self, backup: &Backup, copier: &Copier<'_>) {
        let mut are_unreadable = true;
        while !self.untraced.is_empty() {
            let find_lenders = move |(name, damaged): (DatabaseName, Damaged)| async move {
                if are_unreadable && !copier.was_replaced(&name).await {
                    return None;
                }
                let found = read_record(&backup.original.store, WHY, &name).await;
                let loans = found.iter().flat_map(|(record, _)| record.loans());
                let lenders = Vec::from_iter(loans.map(|fork| fork.parent));
                let is_fork = are_unreadable && !lenders.is_empty();
                let layers =
                    if is_fork { layers_of(&backup.original, &name).await } else { Vec::new() };
                Some((lenders, layers, damaged))
            };
            let forks = stream::iter(std::mem::take(&mut self.untraced));
            let mut found = forks.map(find_lenders).buffer_unordered(READS_AT_ONCE).boxed();
            while let Some(next) = found.next().await {
                let Some((lenders, layers, damaged)) = next else { continue };
                self.layers.extend(layers.into_iter().map(|it| (it, damaged.clone())));
                self.has_unknown_source |= are_unreadable && lenders.is_empty();
                for lender in lenders {
                    if self.sources.insert(lender.clone()) {
                        self.untraced.push((lender, damaged.clone()));
                    }
                }
            }
            are_unreadable = false;
        }
    }

    /// The damage for whose sake this database's copy must not be replaced, if there is any.
    /// There is none if the database itself still has a layer that its copy shares with the fork.
    pub async fn reason_to_keep(&self, backup: &Backup, name: &DatabaseName) -> Option<Damaged> {
        self.sources.get(name)?;
        let copied = layers_of(&backup.target, name).await;
        let present = layers_of(&backup.original, name).await;
        let mut shared = self.layers.iter().filter(|(layer, _)| copied.contains(layer));
        let (_, damaged) = shared.clone().next()?;
        shared.all(|(layer, _)| !present.contains(layer)).then(|| damaged.clone())
    }

    /// A fork with nothing on loan may have come from any database. All deletions then wait, since that
    /// withholds no commit from the backup.
    pub fn may_delete(&self, name: &DatabaseName) -> bool {
        !self.has_unknown_source && !self.sources.contains(name)
    }
}

/// A layer that can be lent is known by the secret of its pages, which a loan and a backup both keep.
async fn layers_of(side: &Inspector, name: &DatabaseName) -> Vec<Secret> {
    let found = read_record(&side.store, WHY, name).await;
    let layers = found.iter().flat_map(|(record, _)| &record.layers);
    layers.filter_map(LayerRef::secret_of_pages).collect()
}

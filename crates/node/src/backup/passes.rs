//! The order in which a run visits databases, so that contents which move between names are not lost.
//!
//! A client renames a database by forking A to B and then deleting A. One pass over the names can look for B
//! before the fork, and read A after the deletion, and the backup would then have neither. But the fork had
//! landed before that deletion was seen, so a listing that begins afterwards shows it. Hence two rules:
//!
//! - **A pass that found any change is followed by another**, which looks only for replacements: forks, imports,
//!   restores and deletions. Each of those swaps its database's record, so it reads only records that have changed.
//! - **A replacement destroys the target's copy only once the pass after the one that found it has ended.**
//!   Deletions wait for the end of the run, and those that the first pass did not find wait for the next run.
//!
//! In a fleet that replaces databases all the time no pass is quiet, so their number is bounded.

use futures::future::join;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, stream};
use roost_format::{Damage, DatabaseName, Timestamp, keys};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use super::copied::{Copied, Fingerprint, NextCopied};
use super::database::{Copier, Outcome, Replacements};
use super::spared::Spared;
use super::{Backup, Event, Stopped, Totals, WHY};
use crate::inspector::{Inspector, ListingQuery, Names};
use crate::request::Damaged;
use crate::storage::store::PAGE_KEYS;
use crate::world::Version;

const DATABASES_AT_ONCE: usize = 256;
/// A busy log's packs last only seconds, so a read must not wait longer than this for the command's own rate limit.
const QUEUED_FOR_S: f64 = 0.25;
const LATER_PASSES: usize = 3;
/// Replacements are applied in their order, but many of them in only so many steps, or a run would take hours.
const ORDERED_STEPS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    First,
    /// Copies only the databases that have been replaced since the target's copy was made.
    Later,
    /// Applies replacements that an earlier pass held back.
    Applying,
}

struct Entry {
    name: DatabaseName,
    /// `None` if a record is missing, or a store lists no versions.
    fingerprint: Option<Fingerprint>,
    /// A hash of the name, and of the version of the original's record that was listed.
    listed: Option<u64>,
}

struct Refilled {
    name: DatabaseName,
    lenders: Vec<DatabaseName>,
    replaced_by: Timestamp,
}

struct Passes<'a, T> {
    backup: &'a Backup,
    copier: &'a Copier<'a>,
    earlier: Option<&'a Copied>,
    next: NextCopied<'a>,
    tell: T,
    totals: Totals,
    /// Each [`Entry::listed`] so far.
    listed: Vec<u64>,
    /// What the first pass held back, and is still neither applied nor counted, and whether it would then exist.
    owed: FxHashMap<DatabaseName, bool>,
    /// What the latest pass held back, apart from deletions.
    refilled: Vec<Refilled>,
    unreadable: FxHashSet<DatabaseName>,
    spared: Spared,
    needs_another: bool,
}

pub(super) async fn copy_all(backup: &Backup, tell: impl FnMut(Event)) -> Result<Totals, Stopped> {
    let copied = Copied::read(&backup.target).await;
    let earlier = Some(&copied).filter(|_| !backup.checks_all);
    let are_whole = earlier.and_then(|it| it.find(Fingerprint::OBJECTS_ARE_WHOLE)).is_some();
    let mut passes = Passes {
        backup,
        copier: &Copier::new(backup, !are_whole),
        earlier,
        next: copied.begin_next(&backup.target),
        tell,
        totals: Totals::default(),
        listed: Vec::new(),
        owed: FxHashMap::default(),
        refilled: Vec::new(),
        unreadable: FxHashSet::default(),
        spared: Spared::default(),
        needs_another: false,
    };
    passes.visit(Pass::First, on_both_sides(backup).boxed()).await?;
    for _ in 0..LATER_PASSES {
        if !std::mem::take(&mut passes.needs_another) {
            break;
        }
        let refilled = std::mem::take(&mut passes.refilled);
        passes.visit_changed().await?;
        passes.apply(refilled).await?;
    }
    passes.destroy_copies(Vec::from_iter(passes.owed.clone())).await?;

    let Passes { totals, mut next, .. } = passes;
    if totals.unreadable == 0 {
        next.add(Fingerprint::OBJECTS_ARE_WHOLE, true);
    }
    next.finish().await;
    Ok(totals)
}

impl<T: FnMut(Event)> Passes<'_, T> {
    async fn visit_changed(&mut self) -> Result<(), Stopped> {
        let mut listed = std::mem::take(&mut self.listed);
        listed.sort_unstable();
        let is_new = |entry: &Entry| {
            std::future::ready(entry.listed.is_none_or(|it| listed.binary_search(&it).is_err()))
        };
        self.visit(Pass::Later, records(&self.backup.original).filter(is_new).boxed()).await?;
        listed.append(&mut self.listed);
        self.listed = listed;
        Ok(())
    }

    /// A fork goes before its source, whose copy may be the only one of its contents. One with layers on loan
    /// names its source. Any other is only known to have been made before its source was replaced.
    async fn apply(&mut self, mut waiting: Vec<Refilled>) -> Result<(), Stopped> {
        waiting.sort_by_key(|it| it.replaced_by);
        let at_once = waiting.len().div_ceil(ORDERED_STEPS);
        while !waiting.is_empty() {
            let lenders = FxHashSet::from_iter(waiting.iter().flat_map(|it| it.lenders.clone()));
            let is_ring = waiting.iter().all(|it| lenders.contains(&it.name));
            let ready = waiting.extract_if(.., |it| is_ring || !lenders.contains(&it.name));
            let ready = Vec::from_iter(ready.take(at_once).map(|it| (it.name, true)));
            self.destroy_copies(ready).await?;
        }
        Ok(())
    }

    /// Applies the replacements of these databases, unless their copies are [spared](super::spared). Each comes
    /// with whether it still exists.
    async fn destroy_copies(&mut self, replaced: Vec<(DatabaseName, bool)>) -> Result<(), Stopped> {
        if !replaced.is_empty() {
            self.spared.trace(self.backup, self.copier).await;
        }
        let mut names = Vec::new();
        for (name, exists) in replaced {
            if !exists && !self.spared.may_delete(&name) {
                self.totals.deletions_held_back += u64::from(!name.is_internal());
            } else if let Some(damaged) = self.spared.reason_to_keep(self.backup, &name).await {
                self.note_not_copied(name, damaged);
            } else {
                names.push(name);
            }
        }
        self.visit(Pass::Applying, entries(names)).await
    }

    fn note_not_copied(&mut self, name: DatabaseName, damaged: Damaged) {
        if self.unreadable.insert(name.clone()) {
            self.totals.unreadable += 1;
            (self.tell)(Event::Unreadable(name, damaged));
        }
    }

    async fn visit(&mut self, pass: Pass, mut queue: BoxStream<'_, Entry>) -> Result<(), Stopped> {
        let (copier, earlier) = (self.copier, self.earlier);
        let copy = |entry: Entry| async move {
            let Entry { name, fingerprint, .. } = &entry;
            let known = fingerprint.and_then(|print| earlier?.find(print));
            let outcome = match (known, pass) {
                (Some(exists), _) => {
                    Ok(Outcome { exists, fingerprint: *fingerprint, ..Outcome::default() })
                }
                (_, Pass::Later) if !copier.was_replaced(name).await => return (entry, None),
                (_, Pass::Applying) => Box::pin(copier.copy(name, Replacements::Apply)).await,
                _ => Box::pin(copier.copy(name, Replacements::HoldBack)).await,
            };
            (entry, Some(outcome))
        };
        let paced = (self.backup.original.store.reads.share() * QUEUED_FOR_S) as usize;
        let mut at_once = paced.clamp(1, DATABASES_AT_ONCE);
        // Databases that changed faster than they were read are tried again, with fewer sharing the link.
        while at_once > 0 {
            let (mut copies, mut outrun) =
                (queue.map(copy).buffer_unordered(at_once).boxed(), Vec::new());
            at_once /= 2;
            while let Some((Entry { name, listed, .. }, outcome)) = copies.next().await {
                self.listed.extend(listed);
                let Some(outcome) = outcome else { continue };
                match outcome {
                    Ok(outcome) => self.note(pass, name, &outcome),
                    Err(Stopped::Unreadable(it))
                        if it.damage == Damage::Changing && at_once > 0 =>
                    {
                        outrun.push(name);
                    }
                    Err(Stopped::Unreadable(damaged)) => {
                        self.spared.note_unreadable(name.clone(), damaged.clone());
                        self.note_not_copied(name, damaged);
                    }
                    Err(stopped) => return Err(stopped),
                }
                (self.tell)(Event::Progress(self.totals));
            }
            queue = entries(outrun);
        }
        Ok(())
    }

    fn note(&mut self, pass: Pass, name: DatabaseName, outcome: &Outcome) {
        self.needs_another |= outcome.is_held_back || outcome.written_bytes > 0;
        if outcome.is_held_back {
            let (lenders, replaced_by) = (outcome.lenders.clone(), outcome.replaced_by);
            let refilled = || Refilled { name: name.clone(), lenders, replaced_by };
            self.refilled.extend(outcome.exists.then(refilled));
            self.owed.extend((pass == Pass::First).then_some((name, outcome.exists)));
            return;
        }
        self.totals.written_bytes += outcome.written_bytes;
        // A database that a run copies twice counts once.
        if pass == Pass::First || self.owed.remove(&name).is_some() || !outcome.existed {
            self.totals.count(&name, outcome);
        }
        outcome.fingerprint.inspect(|&print| self.next.add(print, outcome.exists));
    }
}

impl Entry {
    fn new(name: DatabaseName, original: Option<&Version>, copy: Option<&Version>) -> Self {
        let listed = original.map(|Version(it)| xxh3_64(format!("{name}/{it}").as_bytes()));
        let versions = original.zip(copy);
        let fingerprint = versions.map(|(original, copy)| Fingerprint::of(&name, original, copy));
        Self { name, fingerprint, listed }
    }
}

fn entries(names: Vec<DatabaseName>) -> BoxStream<'static, Entry> {
    stream::iter(names).map(|name| Entry::new(name, None, None)).boxed()
}

fn on_both_sides(backup: &Backup) -> impl Stream<Item = Entry> + Send {
    let page = move |after: Option<Option<DatabaseName>>| async move {
        let after = after?;
        let [original, target] =
            [&backup.original, &backup.target].map(|it| list(it, after.as_ref()));
        let ((wanted, originals), (held, copies)) = join(original, target).await;
        let page = wanted.union(held, backup.original.layout().await);
        let next = (!page.is_last).then(|| page.names.last().cloned());
        let entry = move |name| {
            let key = keys::database(&name);
            Entry::new(name, originals.get(&key), copies.get(&key))
        };
        Some((stream::iter(Vec::from_iter(page.names.into_iter().map(entry))), next))
    };
    stream::unfold(Some(None), page).flatten()
}

/// The next names of one side, and the versions of their records by key.
async fn list(
    side: &Inspector,
    after: Option<&DatabaseName>,
) -> (Names, FxHashMap<String, Version>) {
    let key = after.map(keys::database);
    let records = side.store.list_objects(WHY, keys::DATABASES, key.as_deref(), PAGE_KEYS);
    let (names, records) = join(side.names(after), records).await;
    (names, records.into_iter().filter_map(|it| Some((it.key, it.version?))).collect())
}

fn records(original: &Inspector) -> impl Stream<Item = Entry> + Send {
    const LIMIT: usize = ListingQuery::MAX_LIMIT;
    let page = move |after: Option<Option<String>>| async move {
        let after = after?;
        let page = original.store.list_objects(WHY, keys::DATABASES, after.as_deref(), LIMIT).await;
        let next = (page.len() >= LIMIT).then(|| page.last().map(|it| it.key.clone()));
        let ours = page
            .into_iter()
            .filter_map(|it| Some(Entry::new(keys::name_of(&it.key)?, it.version.as_ref(), None)));
        Some((stream::iter(Vec::from_iter(ours)), next))
    };
    stream::unfold(Some(None), page).flatten()
}

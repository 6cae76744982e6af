//! One run of `roost backup`: a pass over all names, later looks at a few, the manifest, and pruning.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use roost_breaks::broken;
use roost_format::backup::{ChunkRef, DatabaseCopy, Entry, Manifest, manifest_key, position};
use roost_format::{
    Damage, DatabaseName, EPOCH_LEAD, Epoch, FORK_NOTES_LAST, Format, Stored, TxId, keys,
};
use roost_node::Damaged;
use roost_node::toolkit::{Written, read_record};
use roost_node::world::Condition;

use super::database::{Copied, Copier, Job};
use super::generation::{CHUNK_ENTRIES, Generation, Index, latest_readable, numbers, write_chunk};
use super::layers::Layers;
use super::prune::prune;
use super::renames::Trail;
use super::{Backup, DEFAULT_KEEP, Event, Stopped, Totals, WHY, survey, target};

const DATABASES_AT_ONCE: usize = 256;
/// A busy log's packs last only seconds, so a read must not wait longer than this for the command's own rate limit.
const QUEUED_FOR_S: f64 = 0.25;
/// Following a rename takes fewer round trips than making one, so a run soon catches up with any chain of them.
const MOST_ROUNDS: usize = 100;
/// The rest of a note's life is left for the errors of clocks.
const LONGEST_RUN: Duration = Duration::from_secs(FORK_NOTES_LAST.as_secs() / 2);

/// One attempt at one generation.
struct Draft<'a, T> {
    copier: &'a Copier<'a>,
    /// The generation before.
    base: &'a Index,
    tell: &'a mut T,
    totals: Totals,
    trail: Trail,
    /// The databases that changed faster than they were read. They are tried again, with fewer sharing the link.
    outrun: BTreeSet<DatabaseName>,
    at_once: usize,
    /// Entries that take the place of the first pass's, by their positions.
    later: BTreeMap<String, Entry>,
}

impl Backup<'_> {
    /// Afterwards the latest generation has every commit that was acknowledged before the call. Each request is
    /// tried until its bucket answers.
    pub async fn run(&self, mut tell: impl FnMut(Event) + Send) -> Result<Totals, Stopped> {
        // A second attempt reads again what the first could not.
        let mut told = BTreeSet::new();
        let mut tell = |event| match &event {
            Event::Unreadable(name, _) if !told.insert(name.clone()) => {}
            _ => tell(event),
        };
        for checks_all in [self.checks_all, false] {
            if let Some(totals) = Box::pin(self.attempt(checks_all, &mut tell)).await? {
                return Ok(totals);
            }
        }
        // Other runs have taken two numbers in turn. The second of them began after the first had ended, and
        // so after this one began. Its generation has all that this one would have had.
        let latest = Generation::open(&self.target, None).await?.manifest;
        let Manifest { number, databases, unreadable, .. } = latest;
        Ok(Totals { generation: number, unchanged: databases, unreadable, ..Totals::default() })
    }

    /// `None` if another run has written that generation first.
    async fn attempt(
        &self,
        checks_all: bool,
        tell: &mut (impl FnMut(Event) + Send),
    ) -> Result<Option<Totals>, Stopped> {
        let (store, tasks) = (&self.target.store, &self.original.tasks);
        let fleet = target::claim(self).await?;
        let number = numbers(store).await.last().map_or(1, |last| last + 1);
        let earlier = latest_readable(store).await;
        // Only the generation before may lend its objects. If that is damaged, everything is copied afresh.
        let base = earlier.as_ref().filter(|it| it.manifest.number == number - 1);
        let none = Index::new(store, fleet.layout, 0, Vec::new());
        let (began, began_at) = (tasks.now(), tasks.wall_clock());
        let copier = Copier {
            backup: self,
            layout: fleet.layout,
            generation: number,
            // The original may go on to create names that the backup lacks, and their epochs must not come again.
            first_epoch: Epoch(self.original.store.unused_epoch().await.0 + EPOCH_LEAD),
            began,
            checks_all,
            layers: Layers::new(self.original, &self.target),
        };
        let incarnation = self.original.store.incarnation().await;
        let paced = (self.original.store.reads.share() * QUEUED_FOR_S) as usize;
        let mut draft = Draft {
            copier: &copier,
            base: base.map_or(&none, |it| &it.index),
            tell,
            totals: Totals { generation: number, ..Totals::default() },
            trail: Trail::new(
                fleet.format >= Format::V5,
                incarnation.map_or(TxId(0), |it| it.first_txid),
            ),
            outrun: BTreeSet::new(),
            at_once: paced.clamp(1, DATABASES_AT_ONCE),
            later: BTreeMap::new(),
        };
        let is_latest = async |number| numbers(store).await.last().is_none_or(|&it| it <= number);
        let chunks = match draft.copy_all().await {
            // The other run may have pruned what this one was reading.
            Err(_) if !is_latest(number - 1).await => return Ok(None),
            chunks => chunks?,
        };
        // A machine that is suspended counts that time only on its wall clock.
        let lasted = (tasks.now() - began).max(tasks.wall_clock().saturating_sub(began_at));
        if lasted > LONGEST_RUN {
            return Err(Stopped::TooSlow);
        }

        let (mut totals, earlier) = (draft.totals, earlier.as_ref().map(|it| &it.manifest));
        let keep = self.keep.or(earlier.map(|it| it.keep)).unwrap_or(DEFAULT_KEEP);
        // A database that was unreadable or missed may have its only sound copy in an earlier generation, under
        // another name. And a damaged manifest may have asked for more generations to be kept.
        let is_complete = totals.unreadable == 0 && !totals.may_lack_a_rename;
        let may_prune = (is_complete || broken!(AnIncompleteBackupPrunes)) && base.is_some();
        let due = if may_prune { (number + 1).saturating_sub(keep.into()) } else { 0 };
        let manifest = Manifest {
            number,
            oldest: due.max(earlier.map_or(1, |it| it.oldest)),
            keep,
            began_at,
            first_epoch: copier.first_epoch,
            databases: totals.copied + totals.unchanged,
            unreadable: totals.unreadable,
            chunks,
            ..target::fleets_part(self, earlier).await?
        };
        target::claim(self).await?;
        let written =
            store.write(WHY, &manifest_key(number), manifest.encode(), Condition::Absent).await;
        // The number is also free if later runs have taken it and pruned it. Then nothing will heed this manifest.
        if !matches!(written, Written::Won(_)) || !is_latest(number).await {
            return Ok(None);
        }
        if let Err(damaged) = Generation::read(store, number).await
            && is_latest(number).await
        {
            return Err(Stopped::TargetGarbles(damaged));
        }
        if may_prune && target::leave_to_prune(store, &manifest).await {
            totals.pruned = prune(store, &manifest).await;
        }
        Ok(Some(totals))
    }
}

impl<T: FnMut(Event) + Send> Draft<'_, T> {
    async fn copy_all(&mut self) -> Result<Vec<ChunkRef>, Stopped> {
        let Copier { backup, layout, generation, .. } = *self.copier;
        let first = Index::new(&backup.target.store, layout, generation, self.first_pass().await?);
        for round in 0.. {
            let mut names = self.trail.follow(backup.original).await;
            if !self.outrun.is_empty() {
                self.at_once /= 2;
                names.append(&mut self.outrun);
            }
            if names.is_empty() {
                break;
            }
            self.look_again(&first, names, round >= MOST_ROUNDS).await?;
        }
        self.totals.may_lack_a_rename = self.trail.is_cut_short;
        self.with_later_entries(&first).await
    }

    /// Copies end in any order, and their entries are written in the order of their names.
    async fn first_pass(&mut self) -> Result<Vec<ChunkRef>, Stopped> {
        let (copier, (sender, entries)) = (self.copier, mpsc::unbounded());
        let copy = |(rank, job): (usize, Job)| async move { (rank, copier.copy(&job).await, job) };
        let jobs = survey::jobs(copier, self.base).enumerate();
        let mut copies = jobs.map(copy).buffer_unordered(self.at_once).boxed();
        // Copies hold the link and stand still while their caller waits, so it must not wait for a chunk.
        let collect = async move {
            let (mut ahead, mut next) = (BTreeMap::new(), 0);
            while let Some((rank, copied, job)) = copies.next().await {
                self.trail.note_listed(&job.name, job.listed.as_ref());
                let existed = job.earlier.as_ref().is_some_and(|it| it.exists);
                let entry = self.settle(job, copied)?;
                self.count(existed, None, &entry);
                ahead.insert(rank, entry);
                while let Some(entry) = ahead.remove(&next) {
                    _ = sender.unbounded_send(entry);
                    next += 1;
                }
            }
            Ok(())
        };
        let write = |entries| write_chunk(&copier.backup.target.store, copier.generation, entries);
        let chunks = entries.chunks(CHUNK_ENTRIES).then(write).boxed().try_collect();
        Ok(try_join(collect, chunks).await?.1)
    }

    /// Copies those of the `names` that have been replaced since this run's copy, or that it could not read.
    /// If it `gives_up`, they count as unreadable instead.
    async fn look_again(
        &mut self,
        first: &Index,
        names: BTreeSet<DatabaseName>,
        gives_up: bool,
    ) -> Result<(), Stopped> {
        let (copier, base) = (self.copier, self.base);
        let names = names.into_iter().map(|name| (position(copier.layout, &name), name));
        let with_entry = |(at, name): (String, _)| (self.later.get(&at).cloned(), at, name);
        let names = Vec::from_iter(BTreeMap::from_iter(names).into_iter().map(with_entry));
        let look = |(later, at, name): (Option<Entry>, String, DatabaseName)| async move {
            let old = match later {
                None => first.entry(&name).await.map_err(Stopped::TargetGarbles)?,
                later => later,
            };
            let earlier = old.as_ref().and_then(|it| it.copy.clone());
            let replaced = earlier.as_ref().map_or(TxId(0), |it| it.replaced);
            let found = read_record(&copier.backup.original.store, WHY, &name).await;
            if found.is_ok_and(|(it, _)| it.replaced == replaced)
                && old.as_ref().is_none_or(|it| !it.is_stale)
            {
                return Ok(None);
            }
            let held = earlier.iter().flat_map(|it| it.keys(&at)).collect::<BTreeSet<_>>();
            let job =
                Job { name, earlier, listed: None, vouched: None, held: Vec::from_iter(held) };
            let copied = match gives_up {
                true => Err(Damaged::at(&keys::database(&job.name))(Damage::Changing).into()),
                false => copier.copy(&job).await,
            };
            let in_base = base.entry(&job.name).await.ok().flatten().and_then(|it| it.copy);
            Ok::<_, Stopped>(Some((at, in_base.is_some_and(|it| it.exists), old, job, copied)))
        };
        let mut looks = stream::iter(names).map(look).buffer_unordered(self.at_once.max(1)).boxed();
        if gives_up {
            self.at_once = 0;
        }
        while let Some(found) = looks.try_next().await? {
            let Some((at, existed, old, job, copied)) = found else { continue };
            let entry = self.settle(job, copied)?;
            self.count(existed, old.as_ref(), &entry);
            self.later.insert(at, entry);
        }
        Ok(())
    }

    /// The entry for a database, given how its copy has ended.
    fn settle(&mut self, job: Job, copied: Result<Copied, Stopped>) -> Result<Entry, Stopped> {
        let Job { name, earlier, .. } = job;
        match copied {
            Ok(Copied { copy, written_bytes }) => {
                self.totals.written_bytes += written_bytes;
                self.trail.note_copy(&name, earlier.as_ref(), &copy);
                return Ok(Entry { name, copy: Some(copy), is_stale: false });
            }
            Err(Stopped::Unreadable(it)) if it.damage == Damage::Changing && self.at_once > 1 => {
                self.outrun.insert(name.clone());
            }
            Err(Stopped::Unreadable(it)) => (self.tell)(Event::Unreadable(name.clone(), it)),
            Err(stopped) => return Err(stopped),
        }
        // A copy from when the name was vacant would hide that it may have a database now.
        Ok(Entry { name, copy: earlier.filter(|it| it.exists), is_stale: true })
    }

    /// Counts a `new` entry in place of an `old` one, for a name that `existed` in the generation before or not.
    fn count(&mut self, existed: bool, old: Option<&Entry>, new: &Entry) {
        old.and_then(|old| self.totals.counter_of(existed, old))
            .into_iter()
            .for_each(|it| *it -= 1);
        self.totals.counter_of(existed, new).into_iter().for_each(|it| *it += 1);
        let Totals { copied, unchanged, written_bytes, .. } = self.totals;
        (self.tell)(Event::Progress { databases: copied + unchanged, written_bytes });
    }

    /// The chunks of the `first` pass, with those written anew that have a later entry.
    async fn with_later_entries(&mut self, first: &Index) -> Result<Vec<ChunkRef>, Stopped> {
        let Copier { backup, layout, generation, .. } = *self.copier;
        let mut by_rank = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (at, entry) in std::mem::take(&mut self.later) {
            by_rank.entry(first.rank_of(&at)).or_default().insert(at, entry);
        }
        let mut chunks = Vec::new();
        for rank in 0..first.chunks().len().max(1) {
            let Some(mut entries) = by_rank.remove(&rank) else {
                chunks.extend(first.chunks().get(rank).cloned());
                continue;
            };
            for entry in &first.chunk(rank).await.map_err(Stopped::TargetGarbles)?.0 {
                entries.entry(position(layout, &entry.name)).or_insert_with(|| entry.clone());
            }
            // A full chunk that gains a few entries stays in one piece.
            for some in Vec::from_iter(entries.into_values()).chunks(2 * CHUNK_ENTRIES) {
                chunks.push(write_chunk(&backup.target.store, generation, some.to_vec()).await?);
            }
        }
        Ok(chunks)
    }
}

impl Totals {
    fn counter_of(&mut self, existed: bool, entry: &Entry) -> Option<&mut u64> {
        match &entry.copy {
            _ if entry.is_stale => Some(&mut self.unreadable),
            _ if entry.name.is_internal() => None,
            Some(DatabaseCopy { exists: true, record, .. })
                if record.generation == self.generation =>
            {
                Some(&mut self.copied)
            }
            Some(DatabaseCopy { exists: true, .. }) => Some(&mut self.unchanged),
            _ => existed.then_some(&mut self.deleted),
        }
    }
}

//! Reading the catalogue: one name, the terms, or the names in a range.

use std::sync::Arc;

use futures::future::{join, join_all, try_join_all};
use roost_format::catalogue::{Entries, Entry};
use roost_format::keys::{self, Shard};
use roost_format::table::{Row, Run, raise_in};
use roost_format::{DatabaseName, TermId};
use roost_protocol::scheduler::Account;

use super::{Seen, read_head};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Store;
use crate::world::Instant;

/// What the catalogue says of a name: nothing if the fleet has no catalogue, and an error if the name's part is damaged.
pub(crate) type Testimony = Result<Option<Entry>, Damaged>;

/// A head or a block of a catalogue with a hundred million names.
const READ_BYTES: u64 = 64 << 10;

/// The name's entry, as of some moment after the call. It takes at most three reads, whatever the number of names.
///
/// The runs that were seen last are read beside the head. So it takes one round trip, unless the part has spilled
/// twice since this process last read its head.
pub(crate) async fn look_up(store: &Store, why: Purpose<'_>, name: &DatabaseName) -> Testimony {
    // A tool learns the format with the layout.
    store.layout().await;
    let head = || read_head(store, why, Shard::of_name(name));
    look_up_by(store, name, head, |block: Block| block.entry(store, why, name)).await
}

/// The same for a wake, which waits for the slowest of those reads. So each is [raced](Store::race) by itself.
pub(crate) async fn look_up_for(store: &Arc<Store>, account: &Account) -> Testimony {
    let head = || {
        store.race(account, READ_BYTES, |store, account| async move {
            read_head(&store, Purpose::Client(&account), Shard::of_name(&account.database)).await
        })
    };
    let entry = |block: Block| {
        store.race(account, READ_BYTES, move |store, account| {
            let block = block.clone();
            async move { block.entry(&store, Purpose::Client(&account), &account.database).await }
        })
    };
    look_up_by(store, &account.database, head, entry).await
}

/// The same as of some moment after `since`, for a failover that is short of reads. Its wakes share the heads.
pub(crate) async fn look_up_since(
    store: &Store,
    why: Purpose<'_>,
    name: &DatabaseName,
    since: Instant,
) -> Testimony {
    let part = Shard::of_name(name);
    let head = || async move {
        let mut read_at = store.catalogue.shared_reads[part.index()].lock().await;
        if let Some(seen) = store.catalogue.last_seen(part).filter(|_| *read_at >= Some(since)) {
            return Ok(seen);
        }
        let now = store.tasks.now();
        read_head(store, why, part).await.inspect(|_| *read_at = Some(now))
    };
    look_up_by(store, name, head, |block: Block| block.entry(store, why, name)).await
}

async fn look_up_by<
    H: Future<Output = Result<Arc<Seen>, Damaged>>,
    E: Future<Output = Testimony>,
>(
    store: &Store,
    name: &DatabaseName,
    read_head: impl Fn() -> H,
    read_entry: impl Fn(Block) -> E,
) -> Testimony {
    if !store.catalogue.exists() {
        return Ok(None);
    }
    let part = Shard::of_name(name);
    let note = |_: &Damaged| store.catalogue.stand_in.note_failure(part, store.tasks.now());
    let mut earlier = store.catalogue.last_seen(part);
    loop {
        let runs = earlier.as_ref().map_or(&[][..], |seen| &seen.head.names.runs);
        let blocks = Vec::from_iter(runs.iter().enumerate().filter_map(|(run, it)| {
            Some(Block { seen: earlier.clone()?, run, block: it.block_of(name)? })
        }));
        let in_runs = try_join_all(blocks.into_iter().map(&read_entry));
        let (seen, in_runs) = join(read_head(), in_runs).await;
        let mut seen = seen.inspect_err(note)?;
        match in_runs {
            Ok(found) if seen.head.names.continues(runs) => {
                let entries = found.into_iter().chain([seen.head.names.entry(name)]);
                return Ok(entries.flatten().reduce(Entry::raise));
            }
            Ok(_) => {}
            // A spill may have deleted the run between the two reads, so the head is read once more.
            Err(damaged) => {
                seen = read_head().await.inspect_err(note)?;
                if seen.head.names.runs == runs {
                    note(&damaged);
                    return Err(damaged);
                }
            }
        }
        earlier = Some(seen);
    }
}

/// One block of one of a head's runs.
#[derive(Clone)]
struct Block {
    seen: Arc<Seen>,
    run: usize,
    block: usize,
}

impl Block {
    async fn entry(self, store: &Store, why: Purpose<'_>, name: &DatabaseName) -> Testimony {
        let (run, block) = (&self.seen.head.names.runs[self.run], self.block);
        let key = keys::catalogue_run(self.seen.head.part, run.id);
        let entries = store.read_range(why, &key, run.place(block), |it| run.read(block, it));
        Ok(entries.await?.into_iter().find(|(it, _)| it == name).map(|(_, entry)| entry))
    }
}

/// Reads the heads, so that the first look-up in each part knows its runs. A small catalogue has none.
pub(crate) async fn warm_up(store: &Store) {
    for part in Shard::all() {
        if store.catalogue.last_seen(part).is_none()
            && read_head(store, Purpose::Cleanup, part)
                .await
                .is_ok_and(|it| it.head.names.runs.is_empty())
        {
            return;
        }
    }
}

/// The terms that have joined and are not known to be sealed. A damaged part is reported, and adds none.
pub(crate) async fn terms(store: &Store, why: Purpose<'_>) -> Vec<TermId> {
    let parts = Shard::all().filter(|_| store.catalogue.exists());
    let heads = join_all(parts.map(|part| read_head(store, why, part))).await;
    let report = |damaged: &Damaged| store.report_damage(damaged, "some terms cannot be looked up");
    let heads = heads.into_iter().filter_map(|seen| seen.inspect_err(report).ok());
    heads.flat_map(|seen| seen.head.terms.clone()).collect()
}

/// Every entry of a part, with every byte checked.
pub(crate) async fn read_part(
    store: &Store,
    why: Purpose<'_>,
    part: Shard,
) -> Result<Entries, Damaged> {
    let mut entries = Entries::new();
    visit(store, why, part, ALL_NAMES, |name, entry| raise_in(&mut entries, name, entry)).await?;
    Ok(entries)
}

/// The bounds between which all names sort.
pub(crate) const ALL_NAMES: (&str, &str) = ("", "\x7f");

/// Shows `see` every entry of a part whose name is from `first` to `last`, and some others. Some come twice.
pub(crate) async fn visit(
    store: &Store,
    why: Purpose<'_>,
    part: Shard,
    names: (&str, &str),
    see: impl FnMut(DatabaseName, Entry),
) -> Result<(), Damaged> {
    let pick = |run: &Run<Entry>| run.blocks_between(names, DatabaseName::as_str);
    store.catalogue.part(part).visit(store, why, pick, see).await.map(drop)
}

//! Claiming an entity.
//!
//! A claim from a sealed term first replays that term's commits into the record that it writes.
//! So a record never depends on more than one log, however many owners die in a row.

use std::collections::BTreeMap;

use futures::future::{join, try_join_all};
use roost_format::{
    Changes, Damage, EntityName, EntityRecord, LogRecord, MAX_INLINE_BYTES, Stored, TermId,
    TermState, keys,
};
use roost_protocol::budget::Priority;
use roost_protocol::misses::{self, Urgency};
use roost_protocol::receipts::Receipts;

use super::birth;
use super::checkpoint::{is_new_to, pack_pages};
use super::layer::Layer;
use super::resident::Resident;
use super::table::Absent;
use crate::node::Shared;
use crate::request::Damaged;
use crate::store::{Purpose, Written};
use crate::takeover::Unreadable;
use crate::tasks::until;
use crate::term::Term;
use crate::world::{Condition, Version};

/// Replaying this many commits takes about a millisecond.
const COMMITS_PER_TURN: usize = 128;

/// Three round trips to the first commit: the record, then its swap beside the layers' heads, then the log.
pub(super) async fn wake(
    term: &Term,
    name: &EntityName,
    may_claim: bool,
) -> Result<Resident, Absent> {
    let node = &term.node;
    loop {
        let (mut record, when) = read_record(node, Purpose::Claim, name).await?;
        let previous = record.owner;
        if let Some(owner) = previous.filter(|&owner| owner != term.id)
            && node.peer(owner).await.is_some()
        {
            return Err(Absent::OwnedBy(owner));
        }
        if !may_claim && previous != Some(term.id) {
            return Err(Absent::Unclaimed);
        }
        let age_at_checkpoint = record.age;
        // A record that names this term without our holding it is from a claim that served nothing.
        let commits = match previous.filter(|&owner| owner != term.id) {
            None => 0,
            Some(dead) => match inherit(node, Purpose::Claim, dead, &mut record).await {
                Ok(commits) => commits,
                Err(Unreadable::Stale) => continue,
                Err(Unreadable::Damaged(damaged)) => return Err(damaged.into()),
            },
        };
        record.owner = Some(term.id);
        let (age, references) = (record.age, record.layers.clone());
        let heads = references.into_iter().map(|layer| Layer::open(node, name, layer, age));
        let claim = swap(node, Purpose::Claim, &mut record, when, previous.is_some());
        match join(claim, try_join_all(heads)).await {
            (None, _) => {}
            (Some(version), Ok(layers)) => {
                birth::mark_soon(term, &record);
                let resident = Resident::new(term, record, version, layers);
                if misses::is_busy(commits, age.0.saturating_sub(age_at_checkpoint.0)) {
                    resident.image().prefetch(Urgency::Now);
                }
                return Ok(resident);
            }
            // Unless the record is still ours, the next owner may have merged the layer away.
            (Some(version), Err(damaged)) => {
                if read_record(node, Purpose::Claim, name).await?.1 == Condition::Matches(version) {
                    return Err(damaged.into());
                }
            }
        }
    }
}

/// Makes sure that an entity needs nothing from the packs of `dead`, by a claim that releases it at once.
pub(crate) async fn settle(node: &Shared, name: &EntityName, dead: TermId) -> Result<(), Damaged> {
    loop {
        let (mut record, when) = read_record(node, Purpose::Cleanup, name).await?;
        if record.owner != Some(dead) {
            return Ok(());
        }
        match inherit(node, Purpose::Cleanup, dead, &mut record).await {
            Ok(0) => return Ok(()),
            Ok(_) => {}
            Err(Unreadable::Stale) => continue,
            Err(Unreadable::Damaged(damaged)) => return Err(damaged),
        }
        record.owner = None;
        birth::make_sure(node, &mut record).await;
        node.store.writes.spend(Priority::Checkpoint, 0).await;
        if swap(node, Purpose::Upkeep, &mut record, when, true).await.is_some() {
            return Ok(());
        }
    }
}

pub(super) async fn read_record(
    node: &Shared,
    why: Purpose,
    name: &EntityName,
) -> Result<(EntityRecord, Condition), Damaged> {
    let key = keys::entity(name);
    let mut found = node.store.read::<EntityRecord>(why, &key).await?;
    if found.is_none() && birth::is_marked(node, why, name).await {
        // Someone may have created both since the first read. A record is older than its mark.
        let again = node.store.read(why, &key).await?;
        found = Some(again.ok_or_else(|| Damaged::at(&key)(Damage::Missing))?);
    }
    match found {
        Some((record, _)) if record.name != *name => {
            Err(Damaged { key, damage: Damage::Misplaced })
        }
        Some((record, version)) => Ok((record, Condition::Matches(version))),
        None => Ok((EntityRecord::unused(name.clone()), Condition::Absent)),
    }
}

/// The swap that begins a new epoch. `None` if the record has changed since it was read.
async fn swap(
    node: &Shared,
    why: Purpose,
    record: &mut EntityRecord,
    when: Condition,
    was_held: bool,
) -> Option<Version> {
    (record.epoch, record.revision) = (record.epoch.next(), 0);
    let key = keys::entity(&record.name);
    let Written::Won(version) = node.store.write(why, &key, record.encode(), when).await else {
        return None;
    };
    // Only an entity that has outgrown its record can have had a layer written for it.
    if was_held && (!record.layers.is_empty() || record.inline_bytes() > MAX_INLINE_BYTES) {
        node.janitor.search_for_orphans(record, node.tasks.now());
    }
    Some(version)
}

/// Waits for `dead` to be sealed, and brings `record` up to the end of its log. Returns how many
/// commits that took.
async fn inherit(
    node: &Shared,
    why: Purpose,
    dead: TermId,
    record: &mut EntityRecord,
) -> Result<usize, Unreadable> {
    let Some(known) = node.roster.record(dead) else {
        let missing = || Unreadable::Damaged(Damaged::at(&keys::term(dead))(Damage::Missing));
        return Err(node.read_term(dead).await.map_or_else(missing, |_| Unreadable::Stale));
    };
    let sealed = if known.state == TermState::Sealed {
        known
    } else {
        // All packs but the last are already fixed, so the wait is used to fetch them.
        let _ = node.estates.commits(node, why, &known, record).await;
        let moved_on = || node.roster.record(dead).is_none_or(|r| r.state == TermState::Sealed);
        until(&node.roster.changed, || moved_on().then_some(())).await;
        node.roster
            .record(dead)
            .filter(|r| r.state == TermState::Sealed)
            .ok_or(Unreadable::Stale)?
    };
    let commits = node.estates.commits(node, why, &sealed, record).await?;
    let replayed = replay(node, record, &commits).await;
    replayed.map_err(|damage| Unreadable::Damaged(Damaged { key: keys::packs(dead), damage }))?;
    Ok(commits.len())
}

/// The first change to a page after a checkpoint is logged whole, so this reads no layer.
async fn replay(node: &Shared, record: &mut EntityRecord, log: &[LogRecord]) -> Result<(), Damage> {
    let (mut pages, mut receipts) = (BTreeMap::new(), Receipts::default());
    for (count, logged) in (1..).zip(log) {
        let commit = logged.commit()?;
        let applied = Changes::from_bytes(commit.changes).apply(&mut pages);
        record.page_count = applied.map_err(|_| Damage::Malformed)?;
        (record.txid, record.age) = (logged.txid, commit.age);
        receipts.insert(commit.receipt, commit.age);
        if count % COMMITS_PER_TURN == 0 {
            node.tasks.yield_now().await;
        }
    }
    receipts.close_block();
    record.receipts.extend(receipts.blocks_from(0).map(|(_, block)| block.clone()));
    let mut inline = pack_pages(&node.tasks, pages.into_iter().rev().collect()).await;
    inline.append(&mut record.pages);
    let mut is_new = is_new_to(record.page_count);
    inline.retain(|(number, _)| is_new(*number));
    record.pages = inline;
    Ok(())
}

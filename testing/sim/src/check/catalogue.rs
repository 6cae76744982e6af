//! The rules that tie the catalogue to the records and the logs.

use std::collections::BTreeSet;

use roost_format::catalogue::{Entries, Entry, Head};
use roost_format::keys::{self, Shard};
use roost_format::table::Row;
use roost_format::{DatabaseName, Epoch, Format, TermRecord, TermState};

use super::ledger::{Change, Ledger};
use super::rules::Checker;
use super::{Finding, require};

pub const RULES: [(&str, Checker); 5] = [
    ("a replacement lands only once the catalogue has its epoch", vouches_before_replacing),
    ("the catalogue never leads a record", follows_records),
    ("a head of the catalogue keeps every entry", keeps_entries),
    ("a term leaves the catalogue only once it is sealed", keeps_terms),
    ("a log drops an epoch only once the catalogue has it", vouches_before_dropping),
];

fn follows_records(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::CatalogueHead(head) = change else { return Ok(()) };
    head.names.recent.iter().try_for_each(|(name, entry)| {
        let stored = ledger.bequeathed.get(name).or(ledger.databases.get(name));
        let epoch = stored.map(|record| record.epoch);
        require(epoch >= Some(entry.epoch), || format!("{name} has {entry:?} at {epoch:?}"))
    })
}

/// A repair is left out, since it claims and replaces in one swap.
fn vouches_before_replacing(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Database(new) = change else { return Ok(()) };
    let Some(old) = ledger.databases.get(&new.name) else { return Ok(()) };
    let is_owed =
        old.format() >= Format::V5 && old.epoch == new.epoch && old.replaced < new.replaced;
    let vouched = ledger.vouched.get(&new.name).map(|entry| entry.epoch);
    require(!is_owed || vouched >= Some(new.epoch), || {
        format!("{} was replaced in epoch {}, and has {vouched:?}", new.name, new.epoch)
    })
}

fn keeps_entries(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::CatalogueHead(head) = change else { return Ok(()) };
    let entries = entries_of(ledger, head)?;
    let mut earlier = ledger.vouched.iter().filter(|(name, _)| Shard::of_name(name) == head.part);
    earlier.try_for_each(|(name, &entry)| {
        let now = entries.get(name);
        require(now.is_some_and(|&now| now.raise(entry) == now), || {
            format!("{name} had {entry:?}, and has {now:?}")
        })
    })
}

fn entries_of(ledger: &Ledger, head: &Head) -> Result<Entries, String> {
    let mut entries = head.names.recent.clone();
    for run in &head.names.runs {
        let key = keys::catalogue_run(head.part, run.id);
        let bytes = ledger.catalogue_runs.get(&key).ok_or_else(|| format!("{key} is missing"))?;
        for block in 0..run.block_count() {
            let place = run.place(block);
            let read = run.read(block, &bytes[place.start as usize..place.end as usize]);
            for (name, entry) in read.map_err(|damage| format!("{key}: {damage}"))? {
                let own: &mut Entry = entries.entry(name).or_default();
                *own = own.raise(entry);
            }
        }
    }
    Ok(entries)
}

fn keeps_terms(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::CatalogueHead(new) = change else { return Ok(()) };
    let Some(old) = ledger.catalogue_heads.get(&new.part) else { return Ok(()) };
    let mut removed = old.terms.difference(&new.terms);
    removed.try_for_each(|&term| require(ledger.is_sealed(term), || term.to_string()))
}

/// A seal drops what never became durable, so only renewals and sweeps are judged.
fn vouches_before_dropping(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Term(new) = change else { return Ok(()) };
    let old = ledger.terms.get(&new.member.term).filter(|old| old.state == new.state);
    let Some(old) = old else { return Ok(()) };
    let [before, after] = [old, new].map(|term| epochs_in_log(ledger, term));
    before.difference(&after).try_for_each(|&(name, epoch)| {
        let is_owed = ledger.catalogued_from.get(name).is_some_and(|&first| first <= epoch);
        let vouched = ledger.vouched.get(name).map(|entry| entry.epoch);
        require(!is_owed || vouched >= Some(epoch), || {
            format!("{} dropped epoch {epoch} of {name}, which has {vouched:?}", new.member.term)
        })
    })
}

pub fn epochs_in_log<'a>(
    ledger: &'a Ledger,
    term: &TermRecord,
) -> BTreeSet<(&'a DatabaseName, Epoch)> {
    let packs = term.packs.iter().filter_map(|pack| ledger.packs.get(&keys::pack(pack.id)));
    let tail = ledger.segments_from(term.member.term, term.watermark);
    let tail = tail.filter(|_| term.state < TermState::Fenced).map(|(_, segment)| segment);
    packs.chain(tail).flat_map(|bundle| &bundle.runs).map(|run| (&run.name, run.epoch)).collect()
}

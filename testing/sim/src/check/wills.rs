//! Wills, seen from the bucket. A record that has an heir is held to every rule as the claim that it counts as.

use std::collections::BTreeSet;

use roost_format::{DatabaseRecord, TermState, keys};

use super::ledger::{Change, Ledger};
use super::{Finding, require};
use crate::world::Machine;

/// A will lists only records that are in the bucket, and they stay there until their heirs are named, which is for good.
pub fn are_kept(ledger: &Ledger, change: &Change<'_>) -> Finding {
    match change {
        Change::Database(new) => {
            let Some(old) = ledger.databases.get(&new.name) else { return Ok(()) };
            let owner = old.owner.and_then(|term| ledger.terms.get(&term));
            let is_listed = owner.is_some_and(|it| it.bequeaths(old) && it.will.awaits_heirs());
            require(!is_listed, || format!("{} was swapped while it was listed", new.name))
        }
        Change::Term(new) => {
            let (term, will) = (new.member.term, &new.will);
            let mut sheets = will.sheets.iter().map(|sheet| keys::pack(sheet.pack.id));
            sheets.find(|key| !ledger.sheets.contains(key)).map_or(Ok(()), Err)?;
            let Some(old) = ledger.terms.get(&term) else { return Ok(()) };
            let is_fixed = (old.state == TermState::Open || old.will.bequests == will.bequests)
                && (old.will.heirs.is_none() || old.will.heirs == will.heirs)
                && (will.heirs.is_none() || new.state == TermState::Sealed);
            require(is_fixed, || format!("{:?} became {will:?}", old.will))?;
            if old.will.heirs.is_some() || will.bequests.is_empty() {
                return Ok(());
            }
            let owned = ledger.databases.values().filter(|it| it.owner == Some(term));
            let serials = BTreeSet::from_iter(owned.map(|it| it.serial));
            let stale = will.bequests.keys().find(|serial| !serials.contains(serial));
            require(stale.is_none(), || format!("{term} lists {stale:?}, which no record bears"))
        }
        _ => Ok(()),
    }
}

/// For a swap by `from` of a record that has an heir. Only the heir may stay within the heir's epoch. If it has
/// claimed the stored record like any successor, or a repair has announced a deletion in it, that is what the swap replaces.
pub fn before_a_swap(ledger: &mut Ledger, new: &DatabaseRecord, from: Machine) -> Finding {
    let Some(stored) = ledger.bequeathed.get(&new.name).cloned() else { return Ok(()) };
    let claim = &ledger.databases[&new.name];
    let heir = claim.owner.and_then(|heir| ledger.terms.get(&heir));
    let is_allowed = new.epoch != claim.epoch
        || heir.is_some_and(|heir| Machine::at(&heir.member.address) == from);
    if (new.epoch, new.revision) <= (claim.epoch, 0) {
        ledger.databases.insert(new.name.clone(), stored);
    }
    require(is_allowed, || format!("{from:?} has swapped {}, which is another's", new.name))
}

/// The claims that the stored records have come to count as.
pub fn new_claims(ledger: &mut Ledger) -> Vec<DatabaseRecord> {
    let heir_of = |record: &DatabaseRecord| ledger.terms.get(&record.owner?)?.heir_of(record);
    let passed = ledger.databases.values().filter_map(|it| Some((it.clone(), heir_of(it)?)));
    let passed = Vec::from_iter(passed);
    let pass_on = |(mut record, heir): (DatabaseRecord, _)| {
        ledger.bequeathed.insert(record.name.clone(), record.clone());
        record.pass_to(heir, ledger.recoverable(&record.name));
        record
    };
    passed.into_iter().map(pass_on).collect()
}

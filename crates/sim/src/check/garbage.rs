//! What a fleet that has been left in peace may leave in the bucket.

use std::time::Duration;

use roost_format::TermId;

use super::ledger::{Bundle, Ledger, term_of};
use super::{Finding, require};

/// A sweep waits 30 s by its own clock. What lands later than that may be missed, and is only counted.
const LATE: Duration = Duration::from_secs(28);
/// An idle log writes about one segment a second, and the floor follows within two renewals.
const MAX_UNPACKED: usize = 40;
const MAX_PACKS: usize = 12;

pub fn is_collected(ledger: &Ledger, alive: &[TermId]) -> Finding {
    let listed: Vec<_> = ledger.members.iter().filter(|term| !alive.contains(term)).collect();
    require(listed.is_empty(), || format!("the dead terms {listed:?} are not swept"))?;
    if let Some((term, _)) = remains(ledger).find(|&(_, is_late)| !is_late) {
        return Err(format!("the sweep of {term} left something that had landed in time"));
    }
    alive.iter().try_for_each(|&term| {
        let segments = ledger.segments_from(term, ledger.terms[&term].floor).count();
        let packs = ledger.packs.keys().filter(|key| term_of(key) == Some(term)).count();
        let is_bounded = segments <= MAX_UNPACKED && packs <= MAX_PACKS;
        require(is_bounded, || {
            format!("{term} has {segments} segments above its floor and {packs} packs")
        })
    })
}

/// The term of each segment and pack that a sealed term has left, and whether it landed late.
pub fn remains(ledger: &Ledger) -> impl Iterator<Item = (TermId, bool)> {
    let segments = ledger.segments.iter().map(|((term, _), segment)| (*term, segment));
    let packs = ledger.packs.iter().filter_map(|(key, pack)| Some((term_of(key)?, pack)));
    segments.chain(packs).filter_map(|(term, Bundle { landed, .. })| {
        Some((term, *landed > *ledger.sealed_at.get(&term)? + LATE))
    })
}

pub fn orphan_layers(ledger: &Ledger) -> usize {
    ledger.layers.iter().filter(|key| !ledger.refers_to(key)).count()
}

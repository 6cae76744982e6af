//! What a fleet that has been left in peace may leave in the bucket.

use roost_format::{PinUse, Span, TermId};
use roost_layout as layout;

use super::ledger::Ledger;
use super::{Finding, require};

/// An idle log writes about one segment a second, and the watermark follows within two renewals.
const MAX_UNPACKED: usize = 40;
const MAX_PACKS: usize = 12;

pub fn is_collected(ledger: &Ledger, alive: &[TermId]) -> Finding {
    let listed: Vec<_> = ledger.members.iter().filter(|term| !alive.contains(term)).collect();
    require(listed.is_empty(), || format!("the dead terms {listed:?} are not swept"))?;
    let segments = ledger.segments.keys().map(|&(term, _)| term);
    let segments = segments.chain(ledger.placeholders.iter().map(|&(term, _)| term));
    let others = ledger.packs.keys().chain(&ledger.sheets).chain(ledger.overflow.keys());
    let mut writers = segments.chain(others.filter_map(|key| layout::term_of(key)));
    if let Some(term) = writers.find(|&term| ledger.is_sealed(term)) {
        return Err(format!("the sweep of {term} left a segment, a pack or an overflow object"));
    }
    if let Some(layer) = ledger.layers.keys().find(|key| !ledger.refers_to(key)) {
        return Err(format!("{layer} is an orphan"));
    }
    alive.iter().try_for_each(|&term| {
        let segments = ledger.segments_from(term, ledger.terms[&term].watermark).count();
        let packs = ledger.packs.keys().filter(|key| layout::term_of(key) == Some(term)).count();
        let sheets = ledger.sheets.iter().filter(|key| layout::term_of(key) == Some(term)).count();
        let is_bounded = segments <= MAX_UNPACKED && packs.max(sheets) <= MAX_PACKS;
        require(is_bounded, || {
            format!("{term} has {segments} unpacked segments, {packs} packs and {sheets} sheets")
        })
    })
}

/// For when the retention has passed since the last commit.
pub fn history_is_gone(ledger: &Ledger) -> Finding {
    require(ledger.archives.is_empty(), || format!("{:?} are left", ledger.archives))?;
    ledger.databases.values().try_for_each(|record| {
        // A record may go on naming archives that have expired, if it keeps nothing else.
        let is_void = |span: &Span| {
            let expired = span.archives().filter(|it| ledger.has_expired(it)).count();
            expired > 0
                && expired == span.runs.len()
                && span.tail.stored_bytes() == 0
                && span.layers.iter().all(|layer| record.has_layer(layer.id))
        };
        let history = record.history();
        let void = history.inline_spans().filter(|span| is_void(span)).count();
        let oldest = history.oldest().filter(|_| void <= history.closed.len());
        require(oldest.is_none(), || format!("{} still has {oldest:?}", record.name))
    })
}

pub fn every_pin_is_used(ledger: &Ledger) -> Finding {
    let pins = ledger.databases.values().flat_map(|record| record.pins());
    let unused = Vec::from_iter(
        pins.filter(|fork| ledger.databases[&fork.child].use_of(fork) != PinUse::Used),
    );
    require(unused.is_empty(), || format!("{unused:?}"))
}

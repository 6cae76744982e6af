//! Names for the steps of the protocol that show in the bucket, to count them and to aim faults at them.

use roost_format::{Age, DatabaseRecord, TermState};
use roost_layout as layout;
use roost_protocol::idempotency::has_expired;

use super::ledger::{Change, Ledger};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    TermBegun,
    Renewed,
    CellReused,
    SealBegun,
    SealPlaced,
    CellReusedBySeal,
    /// Between the swap to *sealing* and the end of the seal.
    SegmentRacedSeal,
    SegmentAfterSeal,
    /// The log is whole in its packs, and only the wait for read leases is left.
    Fenced,
    SealFinished,
    /// With the seal's last swap, or by one after it.
    HeirsNamed,
    HeirsNamedLate,
    /// The first swap of a record that has an heir: by that heir, and by another after its death.
    SwappedByHeir,
    TakenFromHeir,
    SheetWritten,
    Swept,
    PackWritten,
    OverflowWritten,
    Claimed,
    /// A claim from a sealed term whose log held commits.
    Inherited,
    /// The same, if it leaves them there.
    Borrowed,
    /// And if its predecessor had done so too, and had made commits of its own.
    BorrowedTwice,
    /// A swap gives a later format to a database that has data.
    Upgraded,
    /// A fork is created with layers on loan, and a pin is dropped.
    Shared,
    Unpinned,
    /// A claim by a sweep.
    Settled,
    /// A claim or a replacement whose record would have been too large, and names a new layer.
    Spilled,
    ClaimedFromOwnTerm,
    /// A write that its sender made before it was sealed, or before it knew.
    ClaimedBySealedTerm,
    CheckpointedBySealedTerm,
    Checkpointed,
    Released,
    /// By a deletion, an import or a fork.
    Replaced,
    LayerWritten,
    /// A record names a new layer that is several objects.
    LayerInParts,
    /// The same for a layer that has a key table, and for one that absorbs such a layer.
    KeyTable,
    KeyTableMerged,
    LayersMerged,
    LayerDeleted,
    /// A record names a run that has left it for an object.
    RunWritten,
    SpanClosed,
    ArchiveWritten,
    /// A record names a run in a new archive.
    ArchiveNamed,
    CutoffRaised,
    /// By the database's owner, and by a visitor.
    SpanExpired,
    Visited,
    Shrunk,
    /// A swap of the record of a database whose first idempotency records have expired.
    Aged,
    /// The homes that are chosen by load have changed.
    Rebalanced,
    /// A head of the catalogue has been swapped.
    Vouched,
    /// A run of the catalogue has been written, and no head names it yet.
    CatalogueSpilled,
    BatchWritten,
    TimersSpilled,
}

/// `ledger` is from before the change.
pub fn of(ledger: &Ledger, change: &Change<'_>) -> Vec<Moment> {
    let moment = match change {
        Change::Database(new) => return of_database(ledger, new),
        Change::Term(new)
            if let Some(old) = ledger.terms.get(&new.member.term)
                && new.state == TermState::Sealed
                && (new.will.heirs != old.will.heirs || new.will.sheets != old.will.sheets) =>
        {
            let is_late = old.state == TermState::Sealed;
            let has_heirs = new.will.heirs.as_ref().is_some_and(|heirs| !heirs.is_empty());
            let are_named = has_heirs && old.will.heirs.is_none();
            let moments = [
                (Moment::SealFinished, !is_late),
                (Moment::HeirsNamed, are_named),
                (Moment::HeirsNamedLate, are_named && is_late),
            ];
            return moments.into_iter().filter_map(|(moment, is)| is.then_some(moment)).collect();
        }
        Change::Term(new) => match (ledger.terms.get(&new.member.term), new.state) {
            (None, _) => Moment::TermBegun,
            (_, TermState::Open) => Moment::Renewed,
            (_, TermState::Sealing) => Moment::SealBegun,
            (_, TermState::Fenced) => Moment::Fenced,
            (Some(old), TermState::Sealed) if old.state == TermState::Sealed => Moment::Swept,
            (_, TermState::Sealed) => Moment::SealFinished,
        },
        Change::Segment(term, cell, ..) => {
            match ledger.terms.get(term).map(|record| record.state) {
                Some(TermState::Sealing) => Moment::SegmentRacedSeal,
                Some(TermState::Fenced | TermState::Sealed) => Moment::SegmentAfterSeal,
                _ if ledger.cells.contains_key(&(*term, *cell)) => Moment::CellReused,
                _ => return Vec::new(),
            }
        }
        Change::Seal(term, cell) if ledger.cells.contains_key(&(*term, *cell)) => {
            return vec![Moment::SealPlaced, Moment::CellReusedBySeal];
        }
        Change::Seal(..) => Moment::SealPlaced,
        Change::Pack(..) => Moment::PackWritten,
        Change::Sheet(_) => Moment::SheetWritten,
        Change::Archive(_) => Moment::ArchiveWritten,
        Change::Cutoff(_) => Moment::CutoffRaised,
        Change::CatalogueHead(head) if head.revision > 0 => Moment::Vouched,
        Change::CatalogueRun(_) => Moment::CatalogueSpilled,
        Change::Batch(..) => Moment::BatchWritten,
        Change::TimerRun(_) => Moment::TimersSpilled,
        Change::Placement => Moment::Rebalanced,
        Change::Layer(_) => Moment::LayerWritten,
        Change::Overflow(_) => Moment::OverflowWritten,
        Change::Deletion(key) if layout::selects(layout::LAYERS, key) => Moment::LayerDeleted,
        Change::Deletion(_)
        | Change::Birth(_)
        | Change::CatalogueHead(_)
        | Change::IndexHead(_)
        | Change::Member(_)
        | Change::Fleet
        | Change::Search
        | Change::Placeholder(..)
        | Change::DoubtedTimes
        | Change::Jump
        | Change::Rules(_) => {
            return Vec::new();
        }
    };
    vec![moment]
}

fn of_database(ledger: &Ledger, new: &DatabaseRecord) -> Vec<Moment> {
    let Some(old) = ledger.databases.get(&new.name) else { return vec![Moment::Claimed] };
    let top = new.layers.first().filter(|layer| !old.names(layer.id));
    if new.replaced != old.replaced {
        let has_spilled = top.is_some_and(|layer| layer.newest_idempotency_record.is_some());
        return [Moment::Replaced]
            .into_iter()
            .chain(has_spilled.then_some(Moment::Spilled))
            .chain(new.layers.iter().any(|it| it.id.is_on_loan()).then_some(Moment::Shared))
            .collect();
    }
    let (is_claim, is_held) = (new.epoch != old.epoch, new.owner.is_some());
    let is_sealed =
        |record: &DatabaseRecord| record.owner.is_some_and(|term| ledger.is_sealed(term));
    let first = |record: &DatabaseRecord| record.history().oldest();
    let has_lost_a_span = first(old).is_some() && first(new) != first(old);
    let newest_archive =
        |it: &DatabaseRecord| it.history().inline_spans().flat_map(|span| span.archives()).max();
    let opens = old.history().open.as_ref().zip(new.history().open.as_ref());
    let moments = [
        (Moment::RunWritten, opens.is_some_and(|(old, new)| new.runs.len() > old.runs.len())),
        (Moment::ArchiveNamed, newest_archive(new) > newest_archive(old)),
        (Moment::SpanClosed, opens.is_some_and(|(old, new)| new.first != old.first)),
        (Moment::SpanExpired, has_lost_a_span && !is_claim),
        (Moment::Visited, has_lost_a_span && is_claim),
        (Moment::SwappedByHeir, old.is_inherited() && new.epoch == old.epoch),
        (Moment::TakenFromHeir, old.is_inherited() && new.epoch > old.epoch),
        (Moment::Claimed, is_claim && is_held),
        (Moment::Inherited, is_claim && is_held && new.last_txid() > old.txid),
        (Moment::Borrowed, is_claim && !new.borrowed.is_empty()),
        (Moment::BorrowedTwice, is_claim && new.borrowed.len() > 1),
        (Moment::Upgraded, old.format() < new.format() && new.last_txid().0 > 0),
        (Moment::Unpinned, new.pins().count() < old.pins().count()),
        (Moment::Settled, is_claim && !is_held),
        (Moment::Spilled, is_claim && top.is_some()),
        (Moment::LayerInParts, top.is_some_and(|layer| layer.parts().count() > 1)),
        (Moment::KeyTable, top.is_some_and(|layer| layer.has_key_table())),
        (
            Moment::KeyTableMerged,
            top.is_some()
                && old.layers.iter().any(|it| it.has_key_table() && !new.has_layer(it.id)),
        ),
        (Moment::ClaimedFromOwnTerm, is_claim && is_held && new.owner == old.owner),
        (Moment::ClaimedBySealedTerm, is_claim && is_sealed(new)),
        (Moment::CheckpointedBySealedTerm, !is_claim && is_sealed(old)),
        (Moment::Checkpointed, !is_claim && is_held),
        (Moment::Released, !is_claim && !is_held),
        (Moment::LayersMerged, old.layers.iter().any(|layer| !new.layers.contains(layer))),
        (Moment::Aged, has_expired(Age::default(), new.age)),
        (Moment::Shrunk, new.page_count < old.page_count),
    ];
    moments.into_iter().filter_map(|(moment, is)| is.then_some(moment)).collect()
}

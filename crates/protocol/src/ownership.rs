//! How a database's record may change, and what follows from the record that is found.
//!
//! ```text
//!                 claim (epoch + 1)
//!    released ─────────────────────────► owned by a term ──┐ checkpoint (revision + 1)
//!       ▲                                   │   │   ▲──────┘
//!       └───────────────────────────────────┘   │ the term is sealed
//!       ▲         release (revision + 1)        ▼
//!       └────────────────────────────────── abandoned ──► owned by a successor
//!                 sweep (epoch + 1)                   claim (epoch + 1)
//! ```
//!
//! Each arrow but the seal is one compare-and-swap, so the pair of epoch and revision only grows,
//! and two swaps from one version cannot both win.

use roost_breaks::broken;
use roost_format::{DatabaseRecord, LayerId, LayerRef, PartId, TermId};

/// Makes `record` the first of a new epoch, for a claim or a sweep.
pub fn begin_epoch(record: &mut DatabaseRecord) {
    record.life.announces_deletion = false;
    (record.epoch, record.revision) =
        if broken!(ReusedEpoch) && record.owner.is_some() && record.revision > 0 {
            (record.epoch, record.revision + 1)
        } else {
            (record.epoch.next(), 0)
        };
}

/// Why an owner's swap did not win.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostSwap {
    /// Someone has put an earlier record back, or a backup's. The owner knows better, and may write over it.
    SetBack,
    /// It was a release, and a later epoch has begun. Either the release landed and was claimed at
    /// once, or the owner has been sealed. Either way the next owner has all that was durable, and
    /// has borrowed none of it. So the owner may delete its overflow objects, sealed or not.
    Overtaken,
    /// Another has changed a record that the owner holds, so the owner must give up its term.
    Contradicted,
}

impl LostSwap {
    /// `sent` is the owner's record, and `found` what was read in its place.
    pub fn of(sent: &DatabaseRecord, found: Option<&DatabaseRecord>) -> Self {
        let is_past = |found: &DatabaseRecord| {
            found.epoch > sent.epoch && found.borrowed.iter().all(|it| it.epoch != sent.epoch)
        };
        // Its epoch leads, but a successor's record would count the owner's wake, or a repair's have a later `txid`.
        let is_a_backups = |found: &DatabaseRecord| {
            let is_covered = sent.owner.is_some() || found.txid == sent.txid;
            found.wakes == 0
                && sent.wakes > 0
                && (found.txid < sent.txid || is_covered && found.is_untouched_copy())
        };
        match found {
            Some(found) if is_a_backups(found) => Self::SetBack,
            Some(found) if (found.epoch, found.revision) < (sent.epoch, sent.revision) => {
                Self::SetBack
            }
            Some(found) if sent.owner.is_none() && is_past(found) => Self::Overtaken,
            _ => Self::Contradicted,
        }
    }
}

/// The term whose log may hold commits that `record` lacks, as `claimant` sees it.
///
/// A record that names the claimant, which does not hold the database, is from an earlier claim of
/// its own that served nothing.
pub fn predecessor(record: &DatabaseRecord, claimant: TermId) -> Option<TermId> {
    record.owner.filter(|&owner| owner != claimant)
}

/// Whether a layer is garbage once the epoch of `record` is over.
///
/// One of a later epoch means that this record is an older copy, which is no reason to lose more.
pub fn is_orphan(layer: LayerId, record: &DatabaseRecord) -> bool {
    layer.epoch <= record.epoch && !record.names(layer)
}

/// Whether `record` can be the latest, to judge by the `listed` parts of its database's layers. If not, it may
/// be an older copy that someone has put back, and a repair would need the layers that it does not name.
pub fn accounts_for(record: &DatabaseRecord, listed: &[PartId]) -> bool {
    let mut named = record.layers.iter().flat_map(LayerRef::parts);
    listed.iter().all(|part| part.layer.epoch <= record.epoch)
        && named.all(|part| listed.contains(&part))
}

/// Whether no record can ever name a layer again, given the last one that its owner has written.
///
/// A checkpoint's layer bears its revision, so one with a higher number may be about to be named.
/// That also spares the random numbers of imports and spills, which are far above any revision.
pub fn is_ruled_out(layer: LayerId, owned: &DatabaseRecord) -> bool {
    assert!(owned.owner.is_some(), "only an owner knows what is about to be named");
    (layer.epoch, layer.number) <= (owned.epoch, owned.revision) && !owned.names(layer)
}

#[cfg(test)]
mod tests {
    use roost_format::Epoch;

    use super::*;

    fn record(epoch: u64, revision: u64, owner: Option<u64>) -> DatabaseRecord {
        let unused = DatabaseRecord::unused("a".parse().unwrap());
        DatabaseRecord { epoch: Epoch(epoch), revision, owner: owner.map(TermId), ..unused }
    }

    #[test]
    fn only_a_release_may_be_followed_by_a_later_epoch() {
        let (checkpoint, release) = (record(3, 5, Some(1)), record(3, 5, None));
        let claimed = record(4, 0, Some(2));
        assert_eq!(LostSwap::of(&release, Some(&claimed)), LostSwap::Overtaken);
        assert_eq!(LostSwap::of(&checkpoint, Some(&claimed)), LostSwap::Contradicted);
        assert_eq!(LostSwap::of(&release, Some(&record(3, 6, Some(2)))), LostSwap::Contradicted);
        assert_eq!(LostSwap::of(&release, None), LostSwap::Contradicted);
        assert_eq!(LostSwap::of(&checkpoint, Some(&record(3, 2, Some(1)))), LostSwap::SetBack);
    }

    #[test]
    fn an_owner_spares_a_layer_that_it_may_be_about_to_name() {
        let (owned, layer) =
            (record(3, 5, Some(1)), |e, number| LayerId { epoch: Epoch(e), number });
        assert!(is_ruled_out(layer(3, 5), &owned) && is_ruled_out(layer(2, 99), &owned));
        assert!(is_orphan(layer(3, 6), &owned) && !is_ruled_out(layer(3, 6), &owned));
        assert!(!is_orphan(layer(4, 1), &owned));
    }
}

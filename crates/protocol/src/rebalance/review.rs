//! Whether an assignment is still of use.

use roost_format::{Assignment, Unit};

use super::Outlook;
use super::choice::{Room, Stock};

pub(super) enum Review {
    Needed,
    /// Dropping it would move no load to speak of.
    Needless,
    /// It is a shard, and the node that it hashes to has room for it.
    CouldGoBack(usize),
    /// That node made no offer.
    Unknown,
}

/// An assignment is reviewed by its node. While that is away, the fleet's first node stands in.
pub(super) fn is_ours(assignment: &Assignment, outlook: Outlook<'_>) -> bool {
    outlook.placement.index_of(&assignment.node).unwrap_or(0) == outlook.us
}

pub(super) fn review(
    Assignment { unit, node, .. }: &Assignment,
    Outlook { placement, us, .. }: Outlook<'_>,
    pools: &[(Stock, Room)],
) -> Review {
    match (placement.index_of(node), unit) {
        (None, _) => Review::Needless,
        (_, Unit::Database(_)) if pools.iter().any(|(stock, _)| stock.cores_of(unit) > 0.0) => {
            Review::Needed
        }
        (_, Unit::Database(_)) => Review::Needless,
        (_, Unit::Shard { of, .. }) => {
            let Some(of) = placement.index_of(of).filter(|&of| of != us) else {
                return Review::Needless;
            };
            let calm =
                pools.iter().map(|(stock, room)| room.would_stay_calm(of, stock.cores_of(unit)));
            match calm.collect::<Option<Vec<bool>>>() {
                None => Review::Unknown,
                Some(calm) if calm.contains(&false) => Review::Needed,
                Some(_) => Review::CouldGoBack(of),
            }
        }
    }
}

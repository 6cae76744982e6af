//! An operator's half of [an upgrade](crate::cluster::upgrade): raising the format that `fleet` bears.

use std::sync::Arc;

use futures::future::{join, join_all};
use roost_format::{FleetRecord, Format, Stored, TermId, TermRecord, TermState, keys};

use super::operator::Operator;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Store;
use crate::storage::{catalogue, index};
use crate::world::{Bucket, Condition, Host};

const WHY: Purpose<'static> = Purpose::InTurn;

/// How an attempt to upgrade a fleet ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Upgrade {
    /// The fleet has this format, by this attempt or an earlier one.
    Done(Format),
    NoFleet,
    /// Nodes of these names are of an earlier build, and have open terms. Nothing was changed.
    HeldUpBy(Vec<String>),
}

/// The catalogue and the index must then be filled.
pub(crate) async fn raise_format(
    host: Arc<dyn Host>,
    bucket: Arc<dyn Bucket>,
    format: Format,
) -> Result<Upgrade, Damaged> {
    let Operator { store, tasks } = Operator::new(host, bucket);
    loop {
        let Some((fleet, version)) = store.read::<FleetRecord>(WHY, keys::FLEET).await? else {
            return Ok(Upgrade::NoFleet);
        };
        if fleet.format >= format {
            return Ok(Upgrade::Done(fleet.format));
        }
        let earlier = match fleet.format < Format::EARLIEST_SERVED {
            true => super::secret::running_nodes(&store, &tasks).await,
            false => earlier_holders(&store, format).await,
        };
        if !earlier.is_empty() {
            return Ok(Upgrade::HeldUpBy(earlier));
        }
        if format >= Format::V5 {
            join(
                catalogue::found(&store, WHY, false),
                index::making::found(&store, WHY, index::making::Past::Format4),
            )
            .await;
        }
        let upgraded = FleetRecord { format, ..fleet };
        store.write(WHY, keys::FLEET, upgraded.encode(), Condition::Matches(version)).await;
    }
}

async fn earlier_holders(store: &Store, format: Format) -> Vec<String> {
    let members = store.list(WHY, keys::MEMBERS, None).await;
    let terms = members.iter().filter_map(|key| keys::term_of_member(key));
    let holders = join_all(terms.map(|term| earlier_holder(store, term, format))).await;
    holders.into_iter().flatten().collect()
}

/// A term whose record is lost holds nothing up, since nothing could ever seal it.
async fn earlier_holder(store: &Store, term: TermId, format: Format) -> Option<String> {
    let mark = store.get(WHY, &keys::member(term), None).await?;
    let (record, _) = store.read::<TermRecord>(WHY, &keys::term(term)).await.ok()??;
    let is_earlier = mark.bytes.first().is_none_or(|&version| version < format as u8);
    (is_earlier && record.state == TermState::Open).then_some(record.member.name)
}

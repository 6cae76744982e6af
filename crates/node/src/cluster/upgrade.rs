//! Raising the format version of a fleet that an earlier build created.
//!
//! A node reads `fleet` as it starts, and refuses a version that it does not know. Nothing else keeps an
//! earlier build out, and nothing stops one that is already running. So nodes write only the version that
//! `fleet` bears, and an operator raises that once the last such node is gone. No node can tell when that
//! is, since a process that is frozen or cut off has no open term, and joins again without starting.
//!
//! Format 4 then comes one database at a time. A node that has [noticed](notice) gives a life to each
//! database that it claims, and ends the epochs of those that it holds without one. A sleeper is not
//! touched. Nodes need not agree on when: each goes on in the format of the record that it has claimed,
//! and a log's bundles are the same in both formats.

use std::sync::Arc;

use futures::future::join_all;
use roost_format::{FleetRecord, Format, Stored, TermId, TermRecord, TermState, keys};

use super::Cluster;
use super::operator::Operator;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Store;
use crate::world::{Bucket, Condition, Host, Instant};

const WHY: Purpose<'static> = Purpose::InTurn;

/// Whether this node may write objects of format 3. Until it may, each call reads `fleet`.
pub(crate) async fn is_upgraded(cluster: &Cluster, why: Purpose<'_>) -> bool {
    has_reached(cluster, why, Format::V3).await
}

/// Reads `fleet`, unless that is known to have the latest format that this node serves.
pub(super) async fn notice(cluster: &Cluster) {
    if cluster.config.format >= Format::V4 {
        has_reached(cluster, Purpose::Lease, cluster.config.format).await;
    }
}

/// Returns once this node knows of any upgrade to format 4 that had finished at `time`, however long
/// that takes. All who are waiting share one read.
pub(crate) async fn notice_as_of(cluster: &Cluster, time: Instant) {
    if cluster.format() >= Format::V4 || cluster.config.format < Format::V4 {
        return;
    }
    let mut last_sent = cluster.format_read.lock().await;
    if *last_sent < Some(time) {
        let sent = cluster.tasks.now();
        Box::pin(notice(cluster)).await;
        *last_sent = Some(sent);
    }
}

/// Until it has, each call reads `fleet`.
pub(crate) async fn has_reached(cluster: &Cluster, why: Purpose<'_>, format: Format) -> bool {
    if cluster.format() < format
        && let Ok(Some((fleet, _))) = cluster.store.read::<FleetRecord>(why, keys::FLEET).await
    {
        cluster.learn_format(fleet.format);
    }
    cluster.format() >= format
}

/// How an attempt to upgrade a fleet ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Upgrade {
    /// The fleet has this format, by this attempt or an earlier one.
    Done(Format),
    NoFleet,
    /// Nodes of these names are of an earlier build, and have open terms. Nothing was changed.
    HeldUpBy(Vec<String>),
}

/// It needs no node, and tries each request until the bucket answers.
pub async fn upgrade_fleet(
    host: Arc<dyn Host>,
    bucket: Arc<dyn Bucket>,
    format: Format,
) -> Result<Upgrade, Damaged> {
    let store = Operator::new(host, bucket).store;
    loop {
        let Some((fleet, version)) = store.read::<FleetRecord>(WHY, keys::FLEET).await? else {
            return Ok(Upgrade::NoFleet);
        };
        if fleet.format >= format {
            return Ok(Upgrade::Done(fleet.format));
        }
        let members = store.list(WHY, keys::MEMBERS, None).await;
        let terms = members.iter().filter_map(|key| keys::term_of_member(key));
        let earlier = join_all(terms.map(|term| earlier_holder(&store, term, format))).await;
        let earlier = Vec::from_iter(earlier.into_iter().flatten());
        if !earlier.is_empty() {
            return Ok(Upgrade::HeldUpBy(earlier));
        }
        let upgraded = FleetRecord { format, ..fleet };
        store.write(WHY, keys::FLEET, upgraded.encode(), Condition::Matches(version)).await;
    }
}

/// A term whose record is lost holds nothing up, since it cannot be fenced until the upgrade.
async fn earlier_holder(store: &Store, term: TermId, format: Format) -> Option<String> {
    let mark = store.get(WHY, &keys::member(term), None).await?;
    let (record, _) = store.read::<TermRecord>(WHY, &keys::term(term)).await.ok()??;
    let is_earlier = mark.bytes.first().is_none_or(|&version| version < format as u8);
    (is_earlier && record.state == TermState::Open).then_some(record.member.name)
}

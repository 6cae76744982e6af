//! Raising the format version of a fleet that an earlier build created.
//!
//! A node reads `fleet` as it starts, and refuses a version that it does not know. Nothing else keeps an
//! earlier build out, and nothing stops one that is already running. So nodes write only the version that
//! `fleet` bears, and an operator raises that once the last such node is gone. No node can tell when that
//! is, since a process that is frozen or cut off has no open term, and joins again without starting.
//!
//! The format then comes one database at a time. A node that has [noticed](notice) gives it to each
//! database that it claims, and ends the epochs of those that it holds in an earlier one. A sleeper is not
//! touched. Nodes need not agree on when: each goes on in the format of the record that it has claimed,
//! and a log's bundles are the same in both formats.
//!
//! No node of this build starts in a fleet from before format 4, so that one is upgraded while it is stopped.
//! Its terms may still be open. The first new node seals them, as after a power cut.

use roost_format::{FleetRecord, Format, keys};

use super::Cluster;
use crate::runtime::purpose::Purpose;
use crate::world::Instant;

/// Reads `fleet`, unless that is known to have the latest format that this node serves.
pub(super) async fn notice(cluster: &Cluster) {
    has_reached(cluster, Purpose::Lease, cluster.config.format).await;
}

/// Returns once this node knows of any upgrade that had finished at `time`, however long
/// that takes. All who are waiting share one read.
pub(crate) async fn notice_as_of(cluster: &Cluster, time: Instant) {
    if cluster.format() >= cluster.config.format {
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
    if cluster.format() < format {
        let sent = cluster.tasks.now();
        if let Ok(Some((fleet, _))) = cluster.store.read::<FleetRecord>(why, keys::FLEET).await {
            cluster.learn_format(fleet.format);
        }
        *cluster.format_as_of.lock() = sent;
    }
    cluster.format() >= format
}

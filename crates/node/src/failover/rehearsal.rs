//! What can be done for a seal while its watcher is still waiting out the silence.
//!
//! It only reads, so a peer that turns out to be well loses nothing by it.

use std::sync::Arc;

use futures::future::join;
use roost_format::{Slot, TermId};

use super::Failover;
use crate::cluster::messages::Message;
use crate::cluster::news::tell_all;
use crate::database::succession;
use crate::wal::look;
use crate::wal::taker::EarlyReads;

/// A log that has gained more than this between two looks was not just landing its last writes.
const LAST_WRITES: u64 = 6;

/// For a peer that a whole probe has failed to reach. Its `first` segment was seen as the probe became late.
pub(super) async fn rehearse(
    failover: &Arc<Failover>,
    term: TermId,
    first: Slot,
    segments: &EarlyReads,
) {
    let Failover { cluster, service, .. } = &**failover;
    let Some(known) = cluster.roster.record(term) else { return };
    let goes_on = look::has_landed(cluster, &known, Slot(first.0.saturating_add(LAST_WRITES)));
    let (false, Some((record, _))) = join(goes_on, cluster.read_term(term)).await else { return };
    segments.begin(cluster, &record, first.next());
    if !record.packs.is_empty() {
        tell_all(cluster, Message::Ending { term, packs: record.packs.clone() }, None);
        succession::handle_ending(service, term, record.packs, false).await;
    }
}

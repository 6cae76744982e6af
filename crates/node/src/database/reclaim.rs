//! Taking memory back from open databases when the node is short of it.

use std::sync::Arc;

use roost_engine::StreamId;
use roost_memory::{Ledger, Reclaimable};
use roost_protocol::maintenance::{Job, MIN_SWAP_GAP, SMALLEST_EARLY_CHECKPOINT_BYTES, Standing};

use super::open::OpenDatabase;

/// A way for a database to give memory back.
#[derive(Clone, Copy)]
enum Way {
    End(StreamId),
    Run(Job),
}

/// Ends the idle streams that the ledger wants back. Returns the jobs that it wants run, each with
/// its index in `databases`.
pub(super) fn reclaim(
    ledger: &Ledger,
    databases: &[Arc<OpenDatabase>],
    standings: &[Standing],
) -> Vec<(usize, Job)> {
    let mut jobs = early_checkpoints(databases, standings);
    if !ledger.is_short() {
        return jobs;
    }
    let (mut ways, mut offers) = (Vec::new(), Vec::new());
    for (index, (database, standing)) in databases.iter().zip(standings).enumerate() {
        let streams = database.engine.idle_streams().into_iter();
        let streams = streams.map(|(id, offer)| (Way::End(id), offer));
        for (way, offer) in streams.chain(best_job(database, standing)) {
            ways.push((index, way));
            offers.push(offer);
        }
    }
    for chosen in ledger.reclaim(&offers) {
        match ways[chosen] {
            (index, Way::End(stream)) => databases[index].engine.reclaim_stream(stream),
            (index, Way::Run(job)) => jobs.push((index, job)),
        }
    }
    jobs
}

/// One database meets the threshold long before its tenant is asked to give anything back. Its
/// commits wait only to save writes, so they are checkpointed before they can get it refused.
fn early_checkpoints(databases: &[Arc<OpenDatabase>], standings: &[Standing]) -> Vec<(usize, Job)> {
    let is_due = |&index: &usize| {
        let Standing { is_in_maintenance, since_swap, uncheckpointed_bytes, .. } = standings[index];
        let is_worthwhile = uncheckpointed_bytes >= SMALLEST_EARLY_CHECKPOINT_BYTES;
        is_worthwhile
            && !is_in_maintenance
            && since_swap >= MIN_SWAP_GAP
            && databases[index].charges().forestall_refusal()
    };
    (0..databases.len()).filter(is_due).map(|index| (index, Job::Checkpoint)).collect()
}

/// Either costs a write, but a sleep may cost a wake too. So a database stays open if its commits
/// are most of what it holds.
fn best_job(database: &OpenDatabase, standing: &Standing) -> Option<(Way, Reclaimable)> {
    let (holder, all_bytes, commit_bytes) = database.holdings();
    let (job, bytes) = match standing.may_sleep && commit_bytes < all_bytes / 2 {
        true => (Job::Sleep, all_bytes),
        false => (Job::Checkpoint, commit_bytes),
    };
    let (idle, is_promised) = (standing.idle, standing.is_in_maintenance);
    let is_possible = bytes > 0 && (is_promised || standing.since_swap >= MIN_SWAP_GAP);
    is_possible.then_some((Way::Run(job), Reclaimable { holder, bytes, idle, is_promised }))
}

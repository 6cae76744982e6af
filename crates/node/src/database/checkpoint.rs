//! Running a timeline's checkpoint for an open database: its turn, its memory, and what its quota asks of it.

use super::Term;
use super::open::{MaintenanceLock, OpenDatabase};
use crate::cluster::messages::Released;
use crate::runtime::purpose::Purpose;
use crate::tenants::hoarding;
use crate::timeline::{Checkpointed, Contradicted, Then};

/// Waits for a turn at the bucket, and takes the memory, that a checkpoint must keep until it has ended.
/// `None` if there is no memory for it.
///
/// While memory is crowded, wakes are refused until checkpoints and sleeps have made room. So clients are
/// waiting for those, and the log and the peers should yield to them as they do to clients.
/// But a checkpoint never holds clients' room on the link, since it waits for commits and reads that need it.
pub(super) async fn room_for(term: &Term, database: &OpenDatabase) -> Option<impl Sized + use<>> {
    let bytes = database.timeline.backlog().uncheckpointed_bytes;
    let why = Purpose::Checkpoint(&database.account);
    let token =
        if term.service.memory.is_crowded() { Purpose::Client(&database.account) } else { why };
    let turn = term.service.store.turn_as(token, why, bytes).await;
    Some((turn, database.memory_to_checkpoint().ok()?))
}

/// Whether the database should be checkpointed while it is still open, and released only afterwards.
pub(super) fn has_large_merge_due(term: &Term, database: &OpenDatabase) -> bool {
    let ((page_count, _), now) = (database.engine.page_count_and_txid(), term.tasks.now());
    database.timeline.has_large_merge_due(
        page_count,
        hoarding::expired_replies(&database.quota),
        now,
    )
}

/// The caller has had its turn. Returns the record of a release, unless someone has claimed it already.
pub(super) async fn checkpoint(
    term: &Term,
    database: &MaintenanceLock,
    then: Then,
) -> Result<Option<Released>, Contradicted> {
    let OpenDatabase { timeline, engine, quota, .. } = &***database;
    term.wal.expect_swap(timeline.name());
    let mut checkpoint = timeline.begin_checkpoint(&term.writer, then, || engine.cut()).await;
    let memory_for = |bytes| database.charges().to_merge(bytes);
    let has_left_replies = checkpoint.compact(hoarding::expired_replies(quota), memory_for).await?;
    if has_left_replies {
        // No other checkpoint need ever come.
        hoarding::look_again_later(quota);
    }
    match checkpoint.finish().await? {
        Checkpointed::Released(released) => return Ok(Some(*released)),
        Checkpointed::Kept(next) => database.rebase(next, term.tasks.now()),
        Checkpointed::Overtaken => {}
    }
    Ok(None)
}

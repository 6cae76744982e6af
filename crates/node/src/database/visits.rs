//! Visiting databases that may be asleep, to [expire](crate::timeline::Expired) their history.
//!
//! Every record that has history outside archives has a note coming for it. Whoever sets `visit_due` leaves one for that
//! time, and if it dies first, its sweep does. So a visitor that finds `visit_due` in the future can
//! leave, which also ends any chain of notes that is one too many. Otherwise it leaves the next note.

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use roost_breaks::broken;
use std::time::Duration;

use roost_format::{DatabaseName, DatabaseRecord, Timestamp};
use roost_protocol::retention::first_end;

use super::Term;
use super::abandoned::{release, wake_to_merge};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::record::read_record;
use crate::timeline::deferred::FIRST_WAIT;
use crate::timeline::{Expired, GcIntent, release_unowned};
use crate::world::Condition;

const VISITS_AT_ONCE: usize = 32;
/// Visits take at most one part in this many of the term's list of GC intents.
const PARTS_OF_LIST: usize = 16;
/// The busiest database closes so many spans in a quarter of a day.
const MAX_SPANS: usize = 4096;

pub(crate) async fn visit_all(term: &Arc<Term>, names: &[DatabaseName]) {
    for batch in names.chunks(term.service.config.max_gc_intents.div_ceil(PARTS_OF_LIST)) {
        // Together, so that one renewal of the lease publishes them all.
        let gc_intents = join_all(batch.iter().map(|name| term.writer.gc.begin(name))).await;
        let visits = batch.iter().zip(gc_intents).map(|(name, gc_intent)| async move {
            if let Err(damaged) = visit(term, name, &gc_intent).await {
                term.service.store.report_damage(&damaged, "its history cannot expire");
                come_back(term, name);
            }
        });
        stream::iter(Vec::from_iter(visits)).buffer_unordered(VISITS_AT_ONCE).count().await;
    }
}

async fn visit(term: &Term, name: &DatabaseName, gc_intent: &GcIntent) -> Result<(), Damaged> {
    let (mut record, when) = read_record(&term.service.store, Purpose::Cleanup, name).await?;
    expire(term, &mut record, when, gc_intent).await?;
    wake_to_merge(&term.service, &record).await;
    Ok(())
}

async fn expire(
    term: &Term,
    record: &mut DatabaseRecord,
    when: Condition,
    gc_intent: &GcIntent,
) -> Result<(), Damaged> {
    let (service, backend, name) = (&term.service, &term.service.backend, &record.name.clone());
    let (retain, now) = (service.cluster.retain(), backend.clock.now());
    let Some(next_visit) = retain.next_visit(record.history(), now) else { return Ok(()) };
    if record.history().visit_due > now || record.history_expires_by_itself() {
        return Ok(());
    }
    let horizon = backend.horizon(Duration::ZERO);
    if record.owner.is_some() || first_end(record.history()) > Some(horizon) {
        // A living owner expires the history itself. A dead one's sweep passes over a database
        // that has no commit in its log.
        if let Some(owner) = record.owner
            && service.cluster.peer(owner).await.is_none()
        {
            Box::pin(release(service, record, when)).await?;
        }
        term.writer.gc.visit_at(name, next_visit);
        return Ok(());
    }
    if !service.is_latest(Purpose::Cleanup, record, &when).await? {
        come_back(term, name);
        return Ok(());
    }
    let expired = Expired::take(backend, Purpose::Cleanup, record, horizon, MAX_SPANS).await;
    if let Some(due) = backend.plan_visit(record) {
        term.writer.gc.visit_at(name, due);
    }
    if release_unowned(backend, record, when).await || broken!(AVisitorDeletesAfterALostSwap) {
        expired.collect(backend, gc_intent, record, |_| false);
    } else {
        // A copy of the swap may have landed all the same.
        gc_intent.search_at(term.tasks.now());
        come_back(term, name);
    }
    Ok(())
}

/// Leaves a note if the record's visitor is a whole retention late.
pub(crate) fn replace_lost_note(term: &Term, record: &DatabaseRecord) {
    let (history, now) = (record.history(), term.service.backend.clock.now());
    let is_late = |ended: Timestamp| {
        term.service.cluster.retain().expiry_of(ended.max(history.visit_due)) < now
    };
    if first_end(history).is_some_and(is_late) && !record.history_expires_by_itself() {
        term.writer.gc.visit_at(&record.name, now);
    }
}

fn come_back(term: &Term, name: &DatabaseName) {
    let backend = &term.service.backend;
    let wait = backend.cluster.retain().step().max(FIRST_WAIT);
    term.writer.gc.visit_at(name, backend.clock.now() + wait);
}

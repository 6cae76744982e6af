//! Expiring history: taking the oldest spans out of a record, and finding the objects that only they named.
//!
//! It is a draft, as a checkpoint is. Nothing is deleted until a swap to that record is known to have won,
//! and a GC intent is published before the swap is sent. An owner does it with a checkpoint. For a
//! sleeper, a *visitor* does, whom a note under `searches/` brings.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::{DatabaseRecord, History, Manifest, ObjectRef, Point, Timestamp};
use roost_protocol::retention::{MOST_STAMP_ERROR, first_end, garbage};

use super::backend::Backend;
use super::gc::GcIntent;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::doubted_times;
use crate::storage::history::HistoryReader;

/// A clock that was wrong by years must not keep deleted rows for years.
const LONGEST_HOLD: Duration = Duration::from_secs(24 * 3600);

/// What a draft has taken out of a history.
#[derive(Default)]
pub(crate) struct Expired {
    /// No span that is left names these, but the record's own layers may.
    objects: Vec<ObjectRef>,
    /// Spans were dropped unread, so only a search for orphans can find their objects.
    pub(super) needs_search: bool,
    damaged: Option<Damaged>,
}

impl Expired {
    /// Takes out of `record` up to `most` spans that ended no later than `horizon`.
    pub async fn take(
        backend: &Backend,
        why: Purpose<'_>,
        record: &mut DatabaseRecord,
        mut horizon: Timestamp,
        most: usize,
    ) -> Self {
        let (name, mut expired) = (record.name.clone(), Self::default());
        if first_end(record.history()).is_some_and(|ended| ended <= horizon) {
            backend.look_for_doubts(why).await;
            horizon = horizon.min(backend.horizon(Duration::ZERO));
        }
        let history = &mut record.life.history;
        let reader = HistoryReader { store: &backend.store, why, name: &name };
        for _ in 0..most {
            if first_end(history).is_none_or(|ended| ended > horizon) {
                break;
            }
            expired.take_first(reader, history, horizon).await;
        }
        expired.spare_what_is_shared(reader, history).await;
        expired
    }

    async fn take_first(
        &mut self,
        reader: HistoryReader<'_>,
        history: &mut History,
        horizon: Timestamp,
    ) {
        if history.closed.is_empty() {
            return self.objects.extend(history.open.take().iter().flat_map(|span| span.objects()));
        }
        let mut first = history.closed.remove(0);
        match reader.manifest(&first).await {
            Ok(Manifest::Span(span)) => self.objects.extend(span.objects()),
            Ok(Manifest::Group(entries)) => drop(history.closed.splice(..0, entries)),
            Err(damaged) => {
                // It may yet be put back, so a group stays until all of it has expired.
                first.first_ended = history.oldest().map_or(horizon, |next| next.at);
                if first.first_ended > horizon {
                    self.damaged = Some(damaged);
                    history.closed.insert(0, first);
                } else {
                    // Nobody needs it, and another visitor may just have deleted it.
                    self.needs_search = true;
                }
            }
        }
    }

    async fn spare_what_is_shared(&mut self, reader: HistoryReader<'_>, history: &History) {
        let named = std::mem::take(&mut self.objects);
        let next = match history.oldest().filter(|_| !named.is_empty()) {
            Some(first) => reader.span_with(history, Point::TxId(first.txid)).await,
            None => Ok(None),
        };
        match next {
            Ok(next) => self.objects = garbage(named, next.as_ref()),
            Err(damaged) => (self.damaged, self.needs_search) = (Some(damaged), true),
        }
    }

    /// Whether the swap to `record` needs a GC intent on its account. It does even if a fork's pin keeps the object.
    pub(super) fn leaves_garbage(&self, record: &DatabaseRecord) -> bool {
        let is_its_own = |it: &ObjectRef| record.has_layer(it.id) || record.history().names(it.id);
        self.needs_search || !self.objects.iter().all(is_its_own)
    }

    pub(super) fn garbage(&self, record: &DatabaseRecord) -> impl Iterator<Item = ObjectRef> {
        self.objects.iter().copied().filter(|object| !record.names(object.id))
    }

    /// The swap to `record` has won. `is_retired` may take over the deletion of an object that is still read.
    pub fn collect(
        &self,
        backend: &Backend,
        gc_intent: &GcIntent,
        record: &DatabaseRecord,
        is_retired: impl Fn(&ObjectRef) -> bool,
    ) {
        self.garbage(record).filter(|it| !is_retired(it)).for_each(|it| gc_intent.delete(it));
        if self.needs_search {
            gc_intent.search_at(backend.tasks.now());
        }
        // Only now is it known that no successor had expired the same span.
        if let Some(damaged) = &self.damaged {
            backend.store.report_damage(damaged, "some of a database's history is lost");
        }
    }
}

impl Backend {
    /// The history that ended up to this time may expire, if that is put off by `held_for`.
    pub fn horizon(&self, held_for: Duration) -> Timestamp {
        self.cluster.horizon(self.date_for_expiry(held_for))
    }

    /// A date that has passed. It stands still while its horizon would be among doubted times, since a
    /// state whose end is stamped there may have lasted until the last of them.
    pub(super) fn date_for_expiry(&self, held_for: Duration) -> Timestamp {
        let date = self.clock.passed() - held_for;
        let (horizon, known) = (self.cluster.horizon(date), self.known_doubts.lock());
        let around = known.iter().flat_map(|(_, all)| all).filter(|it| it.contains(horizon));
        let hold = around.map(|it| horizon.since(it.from) + Timestamp::TICK).max();
        date - hold.filter(|_| !broken!(ExpiryIgnoresDoubts)).unwrap_or_default().min(LONGEST_HOLD)
    }

    /// For one who is about to expire something. A node lists the doubted times no more often than it reads the clock.
    pub(super) async fn look_for_doubts(&self, why: Purpose<'_>) {
        let (now, every) = (self.tasks.now(), self.cluster.retain().look_every());
        if self.known_doubts.lock().as_ref().is_none_or(|(listed, _)| now - *listed >= every) {
            let since = self.cluster.horizon(self.clock.passed()) - LONGEST_HOLD;
            let found = doubted_times::after(&self.store, why, since).await;
            *self.known_doubts.lock() = Some((now, found));
        }
    }

    /// Has a record that is about to be swapped in say how long its database has had no write.
    ///
    /// A deletion may rest on that, and a stamp can be too early by any pause that its node missed. So the stamp
    /// counts only for the time in which this node has watched the store's clock, and the record's date for the rest.
    pub(super) fn note_quiet(&self, record: &mut DatabaseRecord) {
        let txid = record.txid;
        let history = &mut record.life.history;
        // First, so that a reading which shows a jump cannot count here and not below.
        let now = self.clock.at_least();
        let by_stamp = history.written_at.max(self.clock.trusted_since()) + MOST_STAMP_ERROR;
        let by_date = history.written_by.0.filter(|it| it.txid == txid);
        let written_by = by_date.map_or(by_stamp, |it| it.at.min(by_stamp));
        let quiet = now.since(written_by.max(history.written_at));
        history.quiet_until = history.written_at + quiet;
    }

    /// Sets the time of the record's next visit, unless one is coming or none is needed. If it returns
    /// that time, the caller must [leave a note](super::gc::GarbageCollector::visit_at) before its swap.
    pub fn plan_visit(&self, record: &mut DatabaseRecord) -> Option<Timestamp> {
        if record.history_expires_by_itself() {
            return None;
        }
        let history = &mut record.life.history;
        let now = self.clock.now();
        history.visit_due =
            self.cluster.retain().next_visit(history, now).filter(|_| history.visit_due <= now)?;
        Some(history.visit_due)
    }
}

//! Reading a term's log as a sealer would, but writing no seal: a free slot is only taken for one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use roost_format::{
    Damage, DatabaseRecord, DoubtedTimes, LogRecord, Slot, TermId, TermRecord, TermState, bundle,
    keys,
};
use roost_protocol::seal::Tail;

use super::{Inspector, WHY};
use crate::request::Damaged;
use crate::storage::store::Store;
use crate::timeline::copied_record;
use crate::wal::recovery::{Reading, Unreadable, read_term};
use crate::wal::taker::date_before;
use crate::wal::{behind_fence, is_free, seal_for};
use crate::world::{Condition, Instant};

const SLOTS_AT_ONCE: usize = 64;

pub(super) struct Log {
    /// With the losses that a sealer would find.
    pub record: TermRecord,
    /// `None` once a sealer has put it in a pack.
    pub tail: Option<Arc<Tail>>,
    /// It has every commit that was durable at this time.
    as_of: Instant,
}

impl Log {
    /// The same tail, with the packs of a later version of the record.
    ///
    /// The ring may have come round over the start of the tail while that was read. But a cell is
    /// reused only below the watermark, and the packs hold all that is below it. So what was found
    /// there does not count, and a log that outruns its reader need not be read again.
    fn renewed(&self, mut record: TermRecord) -> Self {
        let tail = self.tail.clone().filter(|_| record.state < TermState::Fenced);
        if let Some(tail) = &tail {
            record.losses = tail.losses();
            record.losses.retain(|loss| loss.slot >= record.watermark);
        }
        Self { record, tail, as_of: self.as_of }
    }

    /// A database's commits in it are still followed only up to the first that is missing.
    pub fn despite_losses(&self) -> Self {
        let record = TermRecord { losses: Vec::new(), ..self.record.clone() };
        Self { record, tail: self.tail.clone(), as_of: self.as_of }
    }

    /// What a sealer would publish.
    pub async fn doubted_times(&self, store: &Store) -> Option<DoubtedTimes> {
        let tail = self.tail.as_ref()?;
        tail.doubted_times(date_before(store, WHY, &self.record, tail.watermark()).await)
    }

    /// The segments that are damaged or gone.
    pub fn damage(&self) -> BTreeMap<Slot, Damage> {
        let lost = if self.tail.is_some() { Damage::Missing } else { Damage::Unread };
        let losses = self.record.losses.iter().map(|loss| (loss.slot, lost));
        let in_tail = self.tail.iter().flat_map(|tail| tail.damage());
        losses.chain(in_tail.filter(|(slot, _)| *slot >= self.record.watermark)).collect()
    }
}

impl Inspector {
    /// The commits that follow `database` in its owner's log. `None` if some have moved since.
    pub(super) async fn commits(
        &self,
        log: &Log,
        database: &DatabaseRecord,
    ) -> Result<Option<Vec<LogRecord>>, Damaged> {
        match self
            .recovery_logs
            .packed(Reading::of_a_command(&self.store, WHY), &log.record, database)
            .await
        {
            Ok(mut records) => {
                if let Some(tail) = &log.tail {
                    records.extend(tail.records_of(&database.name, database.epoch).cloned());
                }
                let term = log.record.member.term;
                match self
                    .recovery_logs
                    .following(Reading::of_a_command(&self.store, WHY), term, database, records)
                    .await
                {
                    Ok(commits) => Ok(Some(commits)),
                    Err(Unreadable::Stale) => Ok(None),
                    Err(Unreadable::Damaged(damaged)) => Err(damaged),
                }
            }
            Err(damaged) if self.is_stale(log, &damaged).await? => Ok(None),
            Err(damaged) => {
                // A recovery log knows only that a segment is lost, and the tail knows how.
                let is_it = |(slot, _): &(Slot, _)| log.record.key_of(*slot) == damaged.key;
                let damage = log.damage().into_iter().find(is_it).map(|(_, damage)| damage);
                Err(Damaged { damage: damage.unwrap_or(damaged.damage), ..damaged })
            }
        }
    }

    /// Whether `damaged` is only a pack that the term has dropped since. If so the log is renewed.
    pub(super) async fn is_stale(&self, log: &Log, damaged: &Damaged) -> Result<bool, Damaged> {
        let names_it = |record: &TermRecord| {
            record.packs.iter().any(|pack| keys::pack(pack.id) == damaged.key)
        };
        if damaged.damage != Damage::Missing || !names_it(&log.record) {
            return Ok(false);
        }
        let term = log.record.member.term;
        let now = read_term(&self.store, WHY, term).await?;
        if names_it(&now) {
            return Ok(false);
        }
        // A busy term's packs last a few seconds, which may be less than its tail takes to read.
        self.logs.insert(term, Arc::new(log.renewed(now)));
        Ok(true)
    }

    pub(super) async fn log(&self, term: TermId) -> Result<Arc<Log>, Damaged> {
        self.logs
            .get_or_insert_async(&term, async { self.read_log(term).await.map(Arc::new) })
            .await
    }

    /// The term's log, with at least the commits that were durable at `time`.
    pub(super) async fn log_as_of(&self, term: TermId, time: Instant) -> Result<Arc<Log>, Damaged> {
        let is_too_old = |log: &Arc<Log>| log.as_of < time;
        loop {
            let log = self.log(term).await?;
            if !is_too_old(&log) {
                return Ok(log);
            }
            self.logs.remove_if(&term, is_too_old);
        }
    }

    pub(super) async fn read_log(&self, term: TermId) -> Result<Log, Damaged> {
        let as_of = self.tasks.now();
        let mut record = read_term(&self.store, WHY, term).await?;
        if record.will.heirs.is_none() && self.store.catalogue.exists() {
            record = copied_record(&self.store, WHY, term).await.unwrap_or(record);
        }
        if record.state >= TermState::Fenced {
            return Ok(Log { record, tail: None, as_of });
        }
        let tail = Some(Arc::new(self.read_tail(&record).await));
        Ok(Log { record, tail, as_of }.renewed(read_term(&self.store, WHY, term).await?))
    }

    /// It goes at most once round the ring, which is as far as the log reached when `record` was read.
    async fn read_tail(&self, record: &TermRecord) -> Tail {
        let term = record.member.term;
        // A sealer proves a slot free by writing to it. Here a listing is the second witness: no cell
        // is deleted before its term is sealed, so one that was listed and cannot be read is damage.
        let listed = self.store.list(WHY, &keys::log(term), None).await;
        let read = async |slot| {
            let key = record.key_of(slot);
            let found = self
                .store
                .get_checked(WHY, &key, None, bundle::check)
                .await
                .map(|(object, _)| object);
            if found.is_none() && listed.binary_search(&key).is_ok() {
                return (slot, (Bytes::new(), None));
            }
            match found {
                Some(held) if !is_free(term, slot, Some(&held)) => {
                    let content = behind_fence(&self.store, WHY, record, slot, held).await;
                    (slot, (content.bytes, content.date))
                }
                free => (slot, (seal_for(record, slot, &Condition::of(free)), None)),
            }
        };
        let (mut contents, mut read_twice) = (BTreeMap::new(), BTreeSet::new());
        loop {
            let mut tail = Tail::new(term, record.ring, record.watermark, None);
            for (&slot, (content, date)) in &contents {
                tail.handle_dated_content(slot, content, *date);
            }
            while let open @ [_, ..] = &tail.open_slots()[..] {
                let mut reads =
                    stream::iter(open.to_vec()).map(&read).buffer_unordered(SLOTS_AT_ONCE);
                while let Some((slot, content)) = reads.next().await {
                    tail.handle_dated_content(slot, &content.0, content.1);
                    contents.insert(slot, content);
                }
            }
            // In a living log, a slot that was free may have been filled before the one that names it was read.
            let lost = tail.losses().into_iter().map(|loss| loss.slot);
            let doubted: Vec<_> = lost.filter(|&slot| read_twice.insert(slot)).collect();
            if doubted.is_empty() {
                return tail;
            }
            contents.retain(|slot, _| !doubted.contains(slot));
        }
    }
}

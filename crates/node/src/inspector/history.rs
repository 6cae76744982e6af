//! A database's earlier states, from the bucket alone: reading one, and checking them all.

use std::collections::BTreeSet;
use std::pin::pin;

use futures::TryStreamExt;
use roost_format::{DatabaseName, DatabaseRecord, FleetRecord, Format, LayerRef, Point, keys};

use super::{Inspector, StoredState, WHY};
use crate::request::{Damaged, Extent, Failure};
use crate::storage::history::{HistoryReader, InMemory, Past};
use crate::storage::record::read_record;

impl Inspector {
    /// How far back the database can be restored.
    pub async fn history(&self, latest: &StoredState) -> Result<Extent, Failure> {
        let fleet = self.store.read::<FleetRecord>(WHY, keys::FLEET).await?;
        if latest.record.life_key().is_none() && fleet.is_none_or(|(it, _)| it.format < Format::V4)
        {
            return Err(Failure::no_history());
        }
        let (record, cutoff) = (&latest.record, self.reader(&latest.record).cutoff().await);
        let extent = Extent::of(record, self.tasks.wall_clock().into());
        let have_expired = |archive: &_| Some(*archive) <= cutoff;
        let extent = extent.without(record.history(), have_expired);
        Ok(self.reader(record).narrow(extent, record.history(), have_expired).await)
    }

    /// The state at `point`, given the `latest`.
    pub async fn state_at(
        &self,
        latest: StoredState,
        point: Point,
    ) -> Result<StoredState, Failure> {
        let newest = self.history(&latest).await?.newest;
        let (record, now) = (&latest.record, self.tasks.wall_clock().into());
        let doubted = match (point, record.owner) {
            (Point::At(_), Some(owner)) => self.log(owner).await?.doubted_times(&self.store).await,
            _ => None,
        };
        let past = Past { doubted, ..Past::of(record) };
        let from = (record.clone(), &past);
        let record = self
            .reader(record)
            .state_at(&self.tasks, from, point, now, |_| Ok(InMemory::default()))
            .await?;
        Ok(StoredState { chosen_at: Some(newest.txid), record, ..latest })
    }

    /// Whether the bucket no longer keeps the state of `earlier`.
    pub(super) async fn has_expired(&self, earlier: &DatabaseRecord) -> bool {
        let reread = read_record(&self.store, WHY, &earlier.name).await;
        // A history that is only in a log so far begins at the record's own transaction.
        reread.is_ok_and(|(now, _)| {
            now.history().oldest().map_or(now.txid, |it| it.txid) > earlier.txid
        })
    }

    pub async fn has_sound_history(&self, name: &DatabaseName) -> bool {
        let Ok((record, _)) = read_record(&self.store, WHY, name).await else { return false };
        Box::pin(self.check_history(&record)).await.is_ok()
    }

    /// Reads every base and replays every commit. Of several faults, it finds one.
    pub(super) async fn check_history(&self, record: &DatabaseRecord) -> Result<(), Damaged> {
        let mut record = record.clone();
        while let Err(damaged) = self.check_spans(&record).await {
            let (now, _) = read_record(&self.store, WHY, &record.name).await?;
            if now.history().oldest() == record.history().oldest() {
                return Err(damaged);
            }
            record = now;
        }
        Ok(())
    }

    async fn check_spans(&self, record: &DatabaseRecord) -> Result<(), Damaged> {
        let id = |layer: &LayerRef| (layer.id.epoch, layer.id.number);
        let mut checked = BTreeSet::from_iter(record.layers.iter().map(id));
        let mut spans = pin!(self.reader(record).spans(record.history()));
        while let Some(span) = spans.try_next().await? {
            for layer in &span.layers {
                if checked.insert(id(layer)) {
                    self.check_layer(&record.name, layer).await?;
                }
            }
            let last = Point::TxId(span.last);
            if !span.is_gap()
                && let Err(damaged) =
                    self.reader(record).state(&self.tasks, span, last, InMemory::default()).await
                && self.reader(record).expired_archive(&damaged).await.is_none()
            {
                return Err(damaged);
            }
        }
        Ok(())
    }

    fn reader<'a>(&'a self, record: &'a DatabaseRecord) -> HistoryReader<'a> {
        HistoryReader { store: &self.store, why: WHY, name: &record.name }
    }
}

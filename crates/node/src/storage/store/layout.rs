//! The fleet's [`Layout`] of keys: finding out which it is, and spelling each request's key in it.

use std::borrow::Cow;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future::{Either, join, select};
use roost_format::keys::{self, Layout, Place, Shard};
use roost_format::{Damage, Epoch, FleetRecord, Format, Incarnation};
use tokio::sync::{OnceCell, SetOnce};

use super::Store;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::world::{
    BoxFuture, Bucket, BucketError, Condition, Object, Progress, Put, Runtime, Version,
};

type Answer<T> = BoxFuture<'static, Result<T, BucketError>>;

/// What [`Store::read_fleet`] finds.
pub struct FoundFleet {
    pub record: FleetRecord,
    pub version: Version,
    /// The stored object names a layout that the keys do not have. `record` has the right one.
    pub was_corrected: bool,
}

/// The operations of [`Bucket`] that name keys, for keys as [`roost_format::keys`] gives them.
pub(super) struct LaidOut {
    /// It takes stored keys.
    pub raw: Arc<dyn Bucket>,
    unused_epoch: OnceCell<Epoch>,
    incarnation: OnceCell<Option<Incarnation>>,
    /// See [`Store::settle_every_doubtful_key`].
    pub settles_every_key: AtomicBool,
    was_unused: AtomicBool,
    /// A node is told its layout before it writes anything.
    told: SetOnce<Layout>,
    found: OnceCell<Layout>,
}

impl LaidOut {
    pub fn new(raw: Arc<dyn Bucket>) -> Self {
        Self {
            raw,
            settles_every_key: AtomicBool::new(false),
            unused_epoch: OnceCell::new(),
            incarnation: OnceCell::new(),
            was_unused: AtomicBool::new(false),
            told: SetOnce::new(),
            found: OnceCell::new(),
        }
    }

    pub fn download(
        &self,
        runtime: Runtime,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress,
    ) -> Answer<Option<Object>> {
        self.raw.download(runtime, &self.stored(key), range, progress)
    }

    pub fn put(
        &self,
        runtime: Runtime,
        key: &str,
        bytes: Bytes,
        when: Condition,
    ) -> BoxFuture<'static, Put> {
        self.raw.put(runtime, &self.stored(key), bytes, when)
    }

    pub fn copy(&self, runtime: Runtime, from: &str, version: &Version, to: &str) -> Answer<bool> {
        self.raw.copy(runtime, &self.stored(from), version, &self.stored(to))
    }

    pub fn has_version(&self, runtime: Runtime, key: &str, version: &Version) -> Answer<bool> {
        self.raw.has_version(runtime, &self.stored(key), version)
    }

    pub fn delete(&self, runtime: Runtime, keys: &[String]) -> Answer<()> {
        self.raw.delete(runtime, keys.iter().map(|key| self.stored(key).into_owned()).collect())
    }

    pub fn bypass_caches(&self) {
        self.raw.bypass_caches();
    }

    /// The layout stays unknown only in a prefix that has no record in either, where both spellings find the same.
    pub fn assumed(&self) -> Layout {
        self.known().unwrap_or(Layout::KindFirst)
    }

    fn known(&self) -> Option<Layout> {
        self.told.get().or(self.found.get()).copied()
    }

    fn stored<'a>(&self, key: &'a str) -> Cow<'a, str> {
        self.assumed().stored(key)
    }
}

impl Store {
    /// For one who has read `fleet`, or will write it. Otherwise the first request that needs to know finds out.
    pub fn set_layout(&self, layout: Layout) {
        _ = self.bucket.told.set(layout);
    }

    /// For a node that is about to create a fleet in a prefix with no databases and no terms.
    pub fn note_unused(&self) {
        self.bucket.was_unused.store(true, Ordering::Relaxed);
    }

    pub fn was_unused(&self) -> bool {
        self.bucket.was_unused.load(Ordering::Relaxed)
    }

    pub async fn layout(&self) -> Layout {
        if self.bucket.known().is_none() {
            self.wait_for_layout().await;
        }
        self.bucket.assumed()
    }

    /// The epoch after which a new name begins. It is zero unless the fleet began as a backup. Like the
    /// layout, it is fixed before any node starts.
    pub async fn unused_epoch(&self) -> Epoch {
        let find = async || {
            let listed = self.list(Purpose::Upkeep, keys::FLEET_JUMPS, None).await;
            Epoch(listed.iter().filter_map(|key| keys::number_of(key)).max().unwrap_or(0))
        };
        *self.bucket.unused_epoch.get_or_init(|| Box::pin(find())).await
    }

    /// For a node that knows its fleet never to have been restored or adopted. It saves a read.
    pub fn note_no_incarnation(&self) {
        _ = self.bucket.incarnation.set(None);
    }

    /// It is fixed before any node's settings are, so a node must not ask sooner.
    pub async fn incarnation(&self) -> Option<Incarnation> {
        let find = async || {
            let found = self.read(Purpose::Lease, keys::INCARNATION).await;
            let report =
                |it: &Damaged| self.report_damage(it, "the original's txids may come again");
            Some(found.inspect_err(report).ok()??.0)
        };
        *self.bucket.incarnation.get_or_init(|| Box::pin(find())).await
    }

    /// Returns once `key` can be spelt.
    pub(super) async fn learn_layout_for(&self, key: &str) {
        if self.bucket.known().is_none() && Shard::of(key).is_some() {
            self.wait_for_layout().await;
        }
    }

    /// See [`Layout::respell`]. The layout is known once any such key has been asked for.
    pub fn respell(&self, text: &str) -> String {
        self.bucket.assumed().respell(text)
    }

    pub(super) fn place(&self, key: &str) -> Place {
        self.bucket.assumed().place(key)
    }

    /// Whether a term's record is stored in this layout.
    pub async fn has_terms_in(&self, layout: Layout) -> bool {
        self.has_any_in(layout, keys::TERMS, |key| keys::term_of(key).is_some()).await
    }

    /// Whether a database's record is.
    pub async fn has_databases_in(&self, layout: Layout) -> bool {
        self.has_any_in(layout, keys::DATABASES, |key| keys::name_of(key).is_some()).await
    }

    /// Whether a record of either kind is.
    async fn has_records_in(&self, layout: Layout) -> bool {
        // A store that lists in no order goes through all of the databases for one page.
        match select(pin!(self.has_terms_in(layout)), pin!(self.has_databases_in(layout))).await {
            Either::Left((has_terms, databases)) => has_terms || databases.await,
            Either::Right((has_databases, terms)) => has_databases || terms.await,
        }
    }

    /// The layout that the stored records have, if there are any.
    pub async fn layout_of_records(&self) -> Result<Option<Layout>, Damaged> {
        let (old, new) = (Layout::KindFirst, Layout::HashFirst);
        let mut found = join(self.has_records_in(old), self.has_records_in(new)).await;
        if found == (true, true) {
            // A node of an earlier build, under a foreign `fleet`, may have left only its term in the wrong layout.
            found = join(self.has_databases_in(old), self.has_databases_in(new)).await;
        }
        match found {
            (true, true) => Err(Damaged::at(keys::FLEET)(Damage::TwoLayouts)),
            (true, false) => Ok(Some(old)),
            (false, true) => Ok(Some(new)),
            (false, false) => Ok(None),
        }
    }

    /// Reads `fleet`, and checks its layout against the stored records.
    ///
    /// An operator may have copied the object from another prefix, to replace one that was lost. If that prefix
    /// has the other layout, believing the object would make every database look unused.
    pub async fn read_fleet(&self) -> Result<Option<FoundFleet>, Damaged> {
        let read = self.read::<FleetRecord>(Purpose::Lease, keys::FLEET);
        // A search of the other layout can walk the whole bucket, so it is made only if this one raises a doubt.
        let (found, has_kind_first) = join(read, self.has_records_in(Layout::KindFirst)).await;
        let Some((mut record, version)) = found? else { return Ok(None) };
        let claimed = record.layout;
        if has_kind_first != (claimed == Layout::KindFirst) {
            record.layout = self.layout_of_records().await?.unwrap_or(claimed);
        }
        if record.layout == Layout::HashFirst {
            record.format = record.format.max(Format::V4);
        }
        self.catalogue.note_format(record.format);
        Ok(Some(FoundFleet { was_corrected: record.layout != claimed, record, version }))
    }

    /// Boxed, since it makes requests itself.
    fn wait_for_layout(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let found =
                self.bucket.found.get_or_try_init(|| async { self.find_layout().await.ok_or(()) });
            unless(self.bucket.told.wait(), found).await;
        })
    }

    /// A fleet that has lost its record must still be readable, so the keys themselves are evidence too.
    /// `None` if there is none. A fleet may yet be created in either layout, so that is not remembered.
    async fn find_layout(&self) -> Option<Layout> {
        match self.read_fleet().await {
            Ok(Some(found)) => Some(found.record.layout),
            Err(Damaged { damage: Damage::Obsolete(_), .. }) => Some(Layout::KindFirst),
            // Nodes and commands refuse a prefix that has both layouts, before they look for any database.
            _ => self.layout_of_records().await.ok()?,
        }
    }
}

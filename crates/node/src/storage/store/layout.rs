//! The fleet's [`Layout`] of keys: finding out which it is, and spelling each request's key in it.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use roost_format::keys::{self, Layout, Place, Shard};
use roost_format::{Damage, FleetRecord};
use tokio::sync::{OnceCell, SetOnce};

use super::Store;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::world::{
    BoxFuture, Bucket, BucketError, Condition, Object, Progress, Put, Runtime, Version,
};

type Answer<T> = BoxFuture<'static, Result<T, BucketError>>;

/// The operations of [`Bucket`] that name keys, for keys as [`roost_format::keys`] gives them.
pub(super) struct LaidOut {
    /// It takes stored keys.
    pub raw: Arc<dyn Bucket>,
    /// A node is told its layout before it writes anything.
    told: SetOnce<Layout>,
    found: OnceCell<Layout>,
}

impl LaidOut {
    pub fn new(raw: Arc<dyn Bucket>) -> Self {
        Self { raw, told: SetOnce::new(), found: OnceCell::new() }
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

    pub fn delete(&self, runtime: Runtime, keys: &[String]) -> Answer<()> {
        self.raw.delete(runtime, keys.iter().map(|key| self.stored(key).into_owned()).collect())
    }

    pub fn bypass_caches(&self) {
        self.raw.bypass_caches();
    }

    pub fn assumed(&self) -> Layout {
        self.known().unwrap_or_default()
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

    pub async fn layout(&self) -> Layout {
        if self.bucket.known().is_none() {
            self.wait_for_layout().await;
        }
        self.bucket.assumed()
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
        match self.read::<FleetRecord>(Purpose::Lease, keys::FLEET).await {
            Ok(Some((fleet, _))) => Some(fleet.layout),
            Err(Damaged { damage: Damage::Obsolete(_) | Damage::HalfConverted, .. }) => {
                Some(Layout::KindFirst)
            }
            _ if self.has_terms_in(Layout::KindFirst).await => Some(Layout::KindFirst),
            _ if self.has_databases_in(Layout::KindFirst).await => Some(Layout::KindFirst),
            _ => self.has_terms_in(Layout::HashFirst).await.then_some(Layout::HashFirst),
        }
    }
}

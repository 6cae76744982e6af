//! A bucket that never fails, and takes whatever it is given to start with.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use roost_node::world::{
    self, BoxFuture, BucketError, Condition, Listed, Object, Put, Runtime, Version,
};
use roost_sim::Sim;

const LATENCY: Duration = Duration::from_millis(50);

pub type Objects = BTreeMap<String, Bytes>;

#[derive(Clone)]
pub struct Bucket {
    sim: Sim,
    objects: Arc<Mutex<Objects>>,
    early_reads: Arc<Mutex<Objects>>,
}

impl Bucket {
    pub(super) fn new(sim: &Sim, objects: Objects) -> Self {
        Self {
            sim: sim.clone(),
            objects: Arc::new(Mutex::new(objects)),
            early_reads: Arc::default(),
        }
    }

    /// The next read of `key` gets these bytes, as if it had been served long ago and held up since.
    pub fn answer_next_read(&self, key: &str, bytes: Bytes) {
        self.early_reads.lock().insert(key.to_owned(), bytes);
    }

    pub fn objects(&self) -> Objects {
        self.objects.lock().clone()
    }

    fn answer<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Objects) -> T,
    ) -> BoxFuture<'static, T> {
        let answer = act(&mut self.objects.lock());
        self.sim.sleep(LATENCY).map(|()| answer).boxed()
    }
}

fn object(bytes: &Bytes) -> Object {
    Object::undated(bytes.clone(), Version(xxhash_rust::xxh3::xxh3_64(bytes).to_string()))
}

impl world::Bucket for Bucket {
    fn download(
        &self,
        _: Runtime,
        key: &str,
        range: Option<Range<u64>>,
        _: world::Progress,
    ) -> BoxFuture<'static, Result<Option<Object>, BucketError>> {
        let early = self.early_reads.lock().remove(key);
        self.answer(|objects| {
            Ok(early.as_ref().or(objects.get(key)).map(|whole| object(whole).cut(range)))
        })
    }

    fn put(&self, _: Runtime, key: &str, bytes: Bytes, when: Condition) -> BoxFuture<'static, Put> {
        self.answer(|objects| {
            if !when.holds_for(objects.get(key).map(object).as_ref()) {
                return Put::Lost;
            }
            objects.insert(key.to_owned(), bytes.clone());
            Put::Won(object(&bytes).version, None)
        })
    }

    fn list_objects(
        &self,
        _: Runtime,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        _: roost_node::world::Progress,
    ) -> BoxFuture<'static, Result<Vec<Listed>, BucketError>> {
        let is_listed = |key: &&String| key.starts_with(prefix) && Some(key.as_str()) > after;
        self.answer(|objects| {
            let keys = objects.keys().filter(is_listed).take(limit);
            Ok(keys.map(|key| Listed::of(key, &object(&objects[key]))).collect())
        })
    }

    fn delete(&self, _: Runtime, keys: Vec<String>) -> BoxFuture<'static, Result<(), BucketError>> {
        self.answer(|objects| {
            objects.retain(|key, _| !keys.contains(key));
            Ok(())
        })
    }
}

//! Every object by its path, `bucket/key`, in order and in memory.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::{ETag, Object};
use crate::Stored;
use crate::tally::{bounded_entry, kind_of};

pub(crate) fn path(bucket: &str, key: &str) -> String {
    [bucket, "/", key].concat()
}

fn key_of(path: &str) -> &str {
    path.split_once('/').map_or(path, |(_, key)| key)
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Query {
    pub bucket: String,
    pub prefix: String,
    /// Only keys and common prefixes that sort after this are listed.
    pub after: Option<String>,
    pub delimiter: Option<String>,
    pub limit: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub key: String,
    /// `None` for a common prefix.
    pub object: Option<Listed>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Listed {
    pub size: u64,
    pub etag: ETag,
    pub modified: SystemTime,
}

#[derive(Default)]
pub(super) struct Index {
    objects: BTreeMap<Box<str>, Arc<Object>>,
    pub stored: BTreeMap<String, Stored>,
}

impl Index {
    pub fn get(&self, path: &str) -> Option<Arc<Object>> {
        self.objects.get(path).cloned()
    }

    pub fn insert(&mut self, path: &str, object: Arc<Object>) {
        let stored = bounded_entry(&mut self.stored, kind_of(key_of(path)));
        stored.bytes += object.size;
        match self.objects.insert(path.into(), object) {
            Some(old) => stored.bytes -= old.size,
            None => stored.objects += 1,
        }
    }

    pub fn remove(&mut self, path: &str) {
        let Some(old) = self.objects.remove(path) else { return };
        let stored = bounded_entry(&mut self.stored, kind_of(key_of(path)));
        stored.bytes -= old.size;
        stored.objects -= 1;
    }

    pub fn list(&self, query: &Query) -> Vec<Entry> {
        let (after, delimiter) = (query.after.as_deref(), query.delimiter.as_deref());
        let prefix = path(&query.bucket, &query.prefix);
        let start = path(&query.bucket, after.unwrap_or_default().max(&query.prefix));
        let mut objects = self.objects.range::<str, _>((Included(&*start), Unbounded));
        let mut entries: Vec<Entry> = Vec::new();
        while entries.len() < query.limit
            && let Some((full_path, object)) = objects.next()
            && let Some(rest) = full_path.strip_prefix(&prefix)
        {
            let mut key = key_of(full_path);
            let group = delimiter.and_then(|d| Some(rest.find(d)? + d.len()));
            if let Some(group_bytes) = group {
                key = &key[..query.prefix.len() + group_bytes];
                // A common prefix may stand for millions of keys: leap over them.
                let past = format!("{}{}", path(&query.bucket, key), char::MAX);
                objects = self
                    .objects
                    .range::<str, _>((Excluded(past.as_str().max(full_path)), Unbounded));
            }
            let newest = entries.last().map(|entry| &*entry.key).or(after);
            if Some(key) > newest {
                let Object { size, etag, .. } = **object;
                let object =
                    group.is_none().then(|| Listed { size, etag, modified: object.modified() });
                entries.push(Entry { key: key.into(), object });
            }
        }
        entries
    }
}

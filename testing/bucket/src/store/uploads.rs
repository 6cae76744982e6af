//! Multipart uploads in progress. Their parts are unpublished objects, so a restart forgets them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Error, Object};

/// Beyond this the oldest upload is aborted: callers that die never abort their own.
const UPLOADS_MAX: usize = 10_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct UploadId(pub u64);

struct Upload {
    path: String,
    parts: BTreeMap<i32, Arc<Object>>,
}

pub(crate) struct Uploads(Mutex<Open>);

struct Open {
    uploads: BTreeMap<UploadId, Upload>,
    next: u64,
}

impl Uploads {
    pub(super) fn new() -> Self {
        // A random start keeps an id from before a restart from naming another caller's upload.
        let next = rand::random::<u64>() >> 1;
        Self(Mutex::new(Open { uploads: BTreeMap::new(), next }))
    }

    pub fn begin(&self, path: String) -> UploadId {
        let mut open = self.0.lock();
        if open.uploads.len() == UPLOADS_MAX {
            open.uploads.pop_first();
        }
        let id = UploadId(open.next);
        open.next += 1;
        open.uploads.insert(id, Upload { path, parts: BTreeMap::new() });
        id
    }

    pub fn add(&self, id: UploadId, path: &str, number: i32, part: Object) -> Result<(), Error> {
        self.0.lock().find(id, path)?.parts.insert(number, Arc::new(part));
        Ok(())
    }

    pub fn parts(&self, id: UploadId, path: &str) -> Result<BTreeMap<i32, Arc<Object>>, Error> {
        Ok(self.0.lock().find(id, path)?.parts.clone())
    }

    pub fn end(&self, id: UploadId, path: &str) -> Result<(), Error> {
        let mut open = self.0.lock();
        open.find(id, path)?;
        open.uploads.remove(&id);
        Ok(())
    }
}

impl Open {
    fn find(&mut self, id: UploadId, path: &str) -> Result<&mut Upload, Error> {
        self.uploads.get_mut(&id).filter(|upload| upload.path == path).ok_or(Error::NoSuchUpload)
    }
}

//! Sharing the process's file descriptors among connections.
//!
//! Callers keep idle connections for their next requests, and a large fleet can keep more than the
//! process may have. Closing those would race with a request that is just being sent, and fail it.
//! So while descriptors are scarce each reply says that it is its connection's last, and idle
//! connections never hold more than half of them.

use std::sync::Arc;

use http::header::CONNECTION;
use http::{HeaderValue, Response};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Descriptors that connections may not take, so that the store can always open its files.
const FILES_RESERVED: u64 = 160;
const CONNECTIONS_MAX: u64 = 1 << 20;

pub(crate) struct Room {
    places: usize,
    free: Arc<Semaphore>,
}

impl Room {
    pub fn within_file_limit() -> Self {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(CONNECTIONS_MAX);
        let places = (files - FILES_RESERVED.min(files / 2)) as usize;
        Self { places, free: Arc::new(Semaphore::new(places)) }
    }

    pub fn is_full(&self) -> bool {
        self.free.available_permits() == 0
    }

    /// A connection holds its place for as long as it is open.
    pub async fn place(&self) -> OwnedSemaphorePermit {
        self.free.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub fn close_if_crowded<B>(&self, mut reply: Response<B>) -> Response<B> {
        if self.free.available_permits() < self.places / 2 {
            reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        reply
    }
}

//! What the engine needs from whoever runs it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use roost_format::{Page, PageNo};

/// Time and chance. The engine has no other source of either, so a simulation can replay it.
pub trait Environment: Send + Sync {
    /// A monotonic clock, from any origin.
    fn now(&self) -> Duration;
    /// Since 1970. It is SQL's `'now'`, and decides only when a timer is due.
    fn wall_clock(&self) -> Duration;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// Lets other tasks have the thread.
    fn yield_now(&self) -> BoxFuture<'static, ()>;
    /// Times stretches of computation. It differs from the clock only in a simulation, whose clock
    /// stands still while code runs.
    fn stopwatch(&self) -> Duration {
        self.now()
    }
    fn random(&self) -> u64;
}

/// Runs one request's slow SQL, a slice at a time, where it holds up nothing else.
pub trait Offload: Sync {
    /// The slice may first wait for its turn, and may take any time.
    fn offload(&self, slice: Box<dyn FnOnce() + Send>);

    /// For how long its slices have lost their processor to the request threads' SQL, since this was
    /// last asked. A slice has a low priority, so that may be most of its time.
    fn take_preempted(&self) -> Duration {
        Duration::ZERO
    }

    /// Asked before each slice. If so, the request is undone and refused as that slice begins.
    fn is_crowded_out(&self) -> bool {
        false
    }
}

impl<F: Fn(Box<dyn FnOnce() + Send>) + Sync> Offload for F {
    fn offload(&self, slice: Box<dyn FnOnce() + Send>) {
        self(slice);
    }
}

/// The pages of a database at one transaction. They never change.
///
/// It is asked only for pages that existed at that transaction.
pub trait PageSource: Send + Sync {
    /// The page, if it can be had without waiting.
    fn cached(&self, page: PageNo) -> Option<Page>;
    fn reader(self: Arc<Self>) -> Box<dyn PageReader>;
}

/// Gets one request the pages that are not cached. It is dropped with the request's snapshot, and
/// at the latest when the request ends, so it may hold what a scan needs.
pub trait PageReader: Send {
    /// A cheaper [`PageSource::cached`] for a request that has read many pages, if there is one.
    fn scan(&mut self, _page: PageNo) -> Option<Page> {
        None
    }

    fn fetch(&mut self, page: PageNo) -> BoxFuture<'_, Result<Page, SourceError>>;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SourceError {
    /// Trying again may help.
    #[error("a page is unavailable: {0}")]
    Unavailable(String),
    #[error("the database is damaged: {0}")]
    Damaged(String),
}

/// A scratch file for an import. It gives back exactly what was written, or fails.
pub trait Spool: Send {
    fn len_bytes(&self) -> u64;
    /// Whether any read or write has.
    fn has_failed(&self) -> bool;
    /// What has never been written is zeros.
    fn read<'a>(&'a mut self, offset: u64, out: &'a mut [u8]) -> BoxFuture<'a, io::Result<()>>;
    fn write<'a>(&'a mut self, offset: u64, bytes: &'a [u8]) -> BoxFuture<'a, io::Result<()>>;
}

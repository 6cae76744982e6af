//! What all requests share.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::RwLock;
use tokio::sync::Semaphore;

use crate::inject::Injector;
use crate::room::Room;
use crate::spread::Spread;
use crate::store::Store;
use crate::tally::Tally;
use crate::{BucketConfig, Members, Settings, Stats};

/// A request outlives its connection, so a long stall piles up as many as callers care to send.
const REQUESTS_MAX: usize = 250_000;
/// A body waits in memory until its request takes effect.
const BODY_KIB_MAX: usize = 8 << 20;

pub(crate) struct Bucket {
    pub store: Store,
    pub injector: Injector,
    pub settings: RwLock<Settings>,
    pub tally: Tally,
    pub spread: Spread,
    pub room_for_connections: Room,
    pub room_for_requests: Arc<Semaphore>,
    pub room_for_body_kib: Arc<Semaphore>,
}

impl Bucket {
    pub fn open(data: &Path, config: BucketConfig, members: Members) -> anyhow::Result<Self> {
        Ok(Self {
            injector: Injector::new(config, members.count())?,
            store: Store::open(data).with_context(|| format!("opening {}", data.display()))?,
            settings: RwLock::default(),
            tally: Tally::default(),
            spread: Spread::new(members),
            room_for_connections: Room::within_file_limit(),
            room_for_requests: Arc::new(Semaphore::new(REQUESTS_MAX)),
            room_for_body_kib: Arc::new(Semaphore::new(BODY_KIB_MAX)),
        })
    }

    pub fn own_stats(&self) -> Stats {
        Stats {
            stored: self.store.stored(),
            in_flight: (REQUESTS_MAX - self.room_for_requests.available_permits()) as u64,
            ..self.tally.snapshot()
        }
    }
}

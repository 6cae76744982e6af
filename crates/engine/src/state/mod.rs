//! All of one database's state: its pages, and the connections that it keeps between requests.

mod connect;
mod pool;
pub mod streams;

use std::time::Duration;

pub use self::connect::{connect, is_shareable, reusable};
use self::pool::Pool;
use self::streams::Streams;
use crate::limits::Limits;
use crate::pages::{self, Writers};

pub type Shared = pages::Shared<Kept>;
pub type State = pages::State<Kept>;

#[derive(Default)]
pub struct Kept {
    pub streams: Streams,
    pub pool: Pool,
}

impl Writers for Kept {
    fn may_have_the_turn(&self) -> bool {
        self.streams.may_have_the_turn()
    }

    fn has_idle_writer(&self, now: Duration) -> bool {
        self.streams.has_idle_writer(now)
    }

    fn end_idle_reservation(&mut self, now: Duration) {
        self.streams.end_idle_reservation(now);
    }

    fn evict_idle_writer(&mut self, now: Duration, limits: &Limits) -> Option<Box<dyn Send>> {
        let evicted = self.streams.evict_idle_writer(now, limits);
        (!evicted.is_empty()).then(|| Box::new(evicted) as _)
    }
}

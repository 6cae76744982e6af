//! One database's state, as far as the views of its pages know it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{DatabaseName, Epoch, TxId};
use roost_protocol::timers::Schedule;
use tokio::sync::Semaphore;

use super::habits::Habits;
use super::history::History;
use super::past::Past;
use super::queue::TurnQueue;
use crate::common::Common;
use crate::limits::Limits;

/// What a database's requests and connections share.
pub struct Shared<K: ?Sized = dyn Writers> {
    pub engine: Arc<Common>,
    pub name: DatabaseName,
    pub epoch: Epoch,
    /// The latest transaction that replaced all its contents.
    pub replaced: TxId,
    /// The writer's turn, and who waits for it.
    pub turn: Arc<TurnQueue>,
    /// A permit for each writer that may keep its stack while it waits for a client.
    pub seats: Semaphore,
    /// Whoever logs the commits keeps it up with them. Without it, no table is one of timers.
    pub schedule: OnceLock<Arc<Mutex<Schedule>>>,
    /// Never held while SQL runs or anything is awaited.
    pub state: Mutex<State<K>>,
}

pub struct State<K: ?Sized = dyn Writers> {
    pub history: History,
    pub past: Past,
    pub habits: Habits,
    /// How long the holders of the writer's turn have waited for pages, in all.
    pub page_waits: Duration,
    pub closed: bool,
    /// The connections that are kept between requests. Each has a view, and so refers to all this.
    pub kept: K,
}

/// What a waiter for the writer's turn asks about the streams that may have it.
pub trait Writers: Send {
    fn may_have_the_turn(&self) -> bool;
    fn has_idle_writer(&self, now: Duration) -> bool;
    fn end_idle_reservation(&mut self, now: Duration);
    /// Returns what must be dropped outside the lock.
    fn evict_idle_writer(&mut self, now: Duration, limits: &Limits) -> Option<Box<dyn Send>>;
}

//! Wakes the [distant timers](roost_node::world::Host::distant_timers) that have come near.

use std::sync::{LazyLock, mpsc};
use std::time::Duration;
use std::{io, thread};

use roost_node::world::Waiters;

/// Several looks fall in the time for which a timer is near, so one that is late makes no timer late.
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub static DISTANT: LazyLock<Waiters<Duration>> = LazyLock::new(Waiters::default);

/// It looks until it is dropped, on a thread of its own, so that a runtime which is stuck holds up no other's timers.
pub struct Lookout {
    _stop: mpsc::Sender<()>,
}

impl Lookout {
    pub fn start(clock: fn() -> Duration) -> io::Result<Self> {
        let (_stop, stopped) = mpsc::channel();
        thread::Builder::new().name("timers".to_owned()).spawn(move || {
            while stopped.recv_timeout(LOOK_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                let now = clock();
                DISTANT.wake(|&near| near <= now);
                crate::solo::nudge();
            }
        })?;
        Ok(Self { _stop })
    }
}

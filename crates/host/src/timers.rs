//! Timers that cost little until they are nearly due.
//!
//! A request sets several limits of seconds, and ends in a tenth of one. Each of tokio's timers would take
//! the runtime's one lock twice. So a distant timer only joins a list, and becomes a real one when it is near.

use std::future::poll_fn;
use std::sync::{LazyLock, mpsc};
use std::task::Poll;
use std::time::Duration;
use std::{io, thread};

use roost_node::Waiters;
use tokio::time::Instant;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Several looks, so that one which is late makes no timer late.
const NEAR: Duration = Duration::from_millis(400);

/// With the time at which each is near.
static DISTANT: LazyLock<Waiters<Instant>> = LazyLock::new(Waiters::default);

/// Looks for timers that have come near, until it is dropped. It has a thread of its own, so that a
/// runtime which is stuck holds up no other's timers.
pub struct Lookout {
    _stop: mpsc::Sender<()>,
}

impl Lookout {
    pub fn start() -> io::Result<Self> {
        let (_stop, stopped) = mpsc::channel();
        thread::Builder::new().name("timers".to_owned()).spawn(move || {
            while stopped.recv_timeout(LOOK_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                let now = Instant::now();
                DISTANT.wake(|&near| near <= now);
                crate::solo::nudge();
            }
        })?;
        Ok(Self { _stop })
    }
}

/// Needs a [`Lookout`].
pub async fn until_near(deadline: Instant) {
    let Some(near) = deadline.checked_sub(NEAR) else { return };
    let mut waiting = DISTANT.waiting();
    poll_fn(|context| {
        if near <= Instant::now() {
            return Poll::Ready(());
        }
        // If this just misses a look, the next finds it.
        waiting.join(near, context.waker());
        Poll::Pending
    })
    .await;
}

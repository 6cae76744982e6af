//! Learns by a ping that everything a client had sent has been read.
//!
//! A socket's frames arrive in order. So once a pong has been read, so has every request that the
//! client sent before it saw the ping.

use std::time::Duration;

use roost_hrana::socket::{Frame, MissedPong};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// A slower client has its statement refused. Meanwhile its transaction is like any other idle one.
const PONG_WAIT: Duration = Duration::from_secs(10);

/// Pings are numbered from 1. Each count is the highest number that has reached that state.
#[derive(Clone, Copy, Default)]
struct Pings {
    wanted: u64,
    sent: u64,
    answered: u64,
    given_up: u64,
    /// The socket is no longer read, so no pong will come.
    is_deaf: bool,
}

/// Clones share their state.
#[derive(Clone, Default)]
pub struct Echo(watch::Sender<Pings>);

impl Echo {
    /// It gives up early once `is_needless` is cancelled.
    pub async fn round_trip(&self, is_needless: CancellationToken) -> Result<(), MissedPong> {
        let mut number = 0;
        self.0.send_modify(|pings| {
            pings.wanted += 1;
            number = pings.wanted;
        });
        let is_over = |it: &Pings| it.answered >= number || it.is_deaf;
        let wait = is_needless.run_until_cancelled(self.until(is_over));
        if !matches!(timeout(PONG_WAIT, wait).await, Ok(Some(()))) {
            self.0.send_modify(|pings| pings.given_up = number);
        }
        if self.0.borrow().answered >= number { Ok(()) } else { Err(MissedPong) }
    }

    /// Whether a ping has been sent that is neither answered nor given up.
    pub fn awaits_pong(&self) -> bool {
        let pings = *self.0.borrow();
        pings.sent > pings.answered.max(pings.given_up)
    }

    /// Ends every round trip, now and later.
    pub fn stop_listening(&self) {
        self.0.send_modify(|pings| pings.is_deaf = true);
    }

    /// Returns once a ping should be sent.
    pub async fn next_ping(&self) -> Frame {
        self.until(|pings| pings.wanted > pings.sent).await;
        self.0.send_modify(|pings| pings.sent = pings.wanted);
        Frame::Ping(self.0.borrow().sent.to_string().into())
    }

    pub fn handle_pong(&self, payload: &[u8]) {
        if let Some(number) = str::from_utf8(payload).ok().and_then(|text| text.parse().ok()) {
            self.0.send_modify(|pings| pings.answered = pings.sent.min(number));
        }
    }

    async fn until(&self, condition: impl Fn(&Pings) -> bool) {
        self.0.subscribe().wait_for(condition).await.expect("we hold the sender");
    }
}

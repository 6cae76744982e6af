//! Learns by a ping that everything a client had sent has been read.
//!
//! A socket's frames arrive in order. So once a pong has been read, so has every request that the
//! client sent before it saw the ping.

use std::time::Duration;

use roost_hrana::socket::{Frame, MissedPong};
use tokio::sync::watch;
use tokio::time::timeout;

/// A slower client has its statement refused. Meanwhile its transaction is like any other idle one.
const PONG_WAIT: Duration = Duration::from_secs(10);
/// For a client that has yet to answer a ping, and may ignore them all. Its statement succeeds after this,
/// so the wait must end long before its transaction would be lost as idle.
const FIRST_PONG_WAIT: Duration = Duration::from_millis(500);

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
    /// A client that has never answered is waited for only once.
    pub async fn round_trip(&self) -> Result<(), MissedPong> {
        let mut number = 0;
        self.0.send_modify(|pings| {
            pings.wanted += 1;
            number = pings.wanted;
        });
        let is_over =
            |it: &Pings| it.answered >= number || it.is_deaf || it.answered == 0 && it.given_up > 0;
        let wait = if self.0.borrow().answered == 0 { FIRST_PONG_WAIT } else { PONG_WAIT };
        if timeout(wait, self.until(is_over)).await.is_err() {
            self.0.send_modify(|pings| pings.given_up = number);
        }
        match *self.0.borrow() {
            Pings { answered, .. } if answered >= number => Ok(()),
            Pings { answered: 0, is_deaf: false, .. } => Err(MissedPong::NeverAnswered),
            _ => Err(MissedPong::Late),
        }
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

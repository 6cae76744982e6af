//! Learns by a ping that everything a client had sent has been read.
//!
//! A socket's frames arrive in order. So once a pong has been read, so has every request that the
//! client sent before it saw the ping.

use std::time::Duration;

use roost_hrana::socket::Frame;
use tokio::sync::watch;
use tokio::time::timeout;

/// A transaction may keep other writers waiting meanwhile.
const PONG_WAIT: Duration = Duration::from_millis(500);

/// Pings are numbered from 1. Each field is the highest number that has reached that state.
#[derive(Clone, Copy, Default)]
struct Pings {
    wanted: u64,
    sent: u64,
    answered: u64,
    given_up: u64,
}

/// Clones share their state.
#[derive(Clone, Default)]
pub struct Echo(watch::Sender<Pings>);

impl Echo {
    /// Returns whether the client answered in time. One that ignores pings is waited for only once.
    pub async fn round_trip(&self) -> bool {
        let Pings { answered, given_up, .. } = *self.0.borrow();
        if answered < given_up {
            return false;
        }
        let mut number = 0;
        self.0.send_modify(|pings| {
            pings.wanted += 1;
            number = pings.wanted;
        });
        let pong = timeout(PONG_WAIT, self.until(|pings| pings.answered >= number)).await;
        if pong.is_err() {
            self.0.send_modify(|pings| pings.given_up = number);
        }
        pong.is_ok()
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

//! The calling end of a peer connection: matches replies to calls, and notices silence.

use std::convert::Infallible;
use std::{io, mem};

use bytes::Bytes;
use parking_lot::Mutex;
use roost_node::world::CallError;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::frame::{CallId, Kind, garbage};
use super::inbox::{Inbox, Received};
use super::key::PeerStream;
use super::outbox::Outbox;

const MAX_PENDING_CALLS: usize = 1 << 16;
/// Silence is counted in ticks and not on a clock, so that a pause of this process is not held
/// against its peers.
const TICKS_BEFORE_PING: u32 = 2;
const TICKS_BEFORE_HANGING_UP: u32 = 8;

pub struct Connection {
    outbox: Outbox,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    last_id: CallId,
    pending: FxHashMap<CallId, oneshot::Sender<Result<Bytes, CallError>>>,
    /// Outlives the call, or callers that all give up early would keep a dead connection for ever.
    called_since_heard: bool,
    silent_ticks: u32,
}

impl Connection {
    pub fn new(stream: &PeerStream) -> Self {
        Self { outbox: Outbox::new(stream), calls: Mutex::default() }
    }

    pub async fn call(&self, message: Bytes) -> Result<Bytes, CallError> {
        let (answer, answered) = oneshot::channel();
        let id = {
            let mut calls = self.calls.lock();
            if calls.pending.len() >= MAX_PENDING_CALLS {
                return Err(CallError::NotSent);
            }
            let id = CallId(calls.last_id.0 + 1);
            calls.last_id = id;
            calls.pending.insert(id, answer);
            calls.called_since_heard = true;
            id
        };
        let _pending = Pending { connection: self, id };
        self.outbox.send(id, message).map_err(|_| CallError::NotSent)?;
        answered.await.unwrap_or(Err(CallError::Broken))
    }

    /// Moves the connection's bytes, and returns the reason that it ended.
    pub async fn run(&self, stream: PeerStream) -> io::Error {
        let (reader, writer) = tokio::io::split(stream);
        let Err(reason) = tokio::select! {
            ended = self.receive(Inbox::new(reader)) => ended,
            ended = self.outbox.flush(writer, drop) => ended,
        };
        reason
    }

    async fn receive(&self, mut inbox: Inbox) -> io::Result<Infallible> {
        loop {
            let ending = match inbox.next(drop).await? {
                Received::Message(id, reply) => Some((id, Ok(reply))),
                Received::Declined(id) => Some((id, Err(CallError::NotSent))),
                Received::Abandoned(id) => Some((id, Err(CallError::Broken))),
                Received::Progress | Received::Pong => None,
                Received::Ping | Received::HungUp(_) => return Err(garbage("a callee called")),
            };
            let mut calls = self.calls.lock();
            calls.called_since_heard = false;
            calls.silent_ticks = 0;
            if let Some((id, result)) = ending
                && let Some(answer) = calls.pending.remove(&id)
            {
                drop(calls);
                answer.send(result).ok();
            }
        }
    }

    /// A slow call is fine as long as the peer answers pings. An idle connection sends none.
    pub fn tick(&self) {
        let silent_ticks = {
            let mut calls = self.calls.lock();
            if calls.pending.is_empty() && !calls.called_since_heard {
                calls.silent_ticks = 0;
                return;
            }
            calls.silent_ticks += 1;
            calls.silent_ticks
        };
        if silent_ticks >= TICKS_BEFORE_HANGING_UP {
            self.outbox.hang_up();
        } else if silent_ticks == TICKS_BEFORE_PING {
            self.outbox.signal(Kind::Ping, CallId::default()).ok();
        }
    }

    /// Ends every call. One that comes later finds the outbox closed.
    pub fn close(&self) {
        let unsent = self.outbox.close();
        let mut pending = mem::take(&mut self.calls.lock().pending);
        for answer in unsent.iter().filter_map(|id| pending.remove(id)) {
            answer.send(Err(CallError::NotSent)).ok();
        }
        for answer in pending.into_values() {
            answer.send(Err(CallError::Broken)).ok();
        }
    }
}

/// Forgets a call whose caller has stopped waiting, and tells the peer.
struct Pending<'a> {
    connection: &'a Connection,
    id: CallId,
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let was_unanswered = self.connection.calls.lock().pending.remove(&self.id).is_some();
        if was_unanswered {
            self.connection.outbox.signal(Kind::HungUp, self.id).ok();
        }
    }
}

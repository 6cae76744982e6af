//! The answering end of peer connections.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use roost_node::long_wait;
use roost_node::world::{HangUp, Line};
use rustc_hash::FxHashMap;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};

use super::dial::{End, greet};
use super::frame::{CallId, Kind, garbage};
use super::inbox::{Inbox, Received};
use super::key::PeerKey;
use super::outbox::Outbox;
use crate::{Listener, Port};

const MAX_CONNECTIONS: usize = 4096;
/// A connection is closed if it has not proved itself by the time that this many more have come.
/// Strangers can hold no more sockets than this, and cannot keep a peer waiting for one.
const MAX_UNPROVEN: usize = 512;
/// Room for several of the largest messages, however small the node.
const MIN_BYTES_IN_HAND: u64 = 512 << 20;
/// A message that is being answered counts as its size plus this, for its task.
const TASK_KIB: u32 = 4;
const LOOK_AGAIN: Duration = Duration::from_millis(1);

type Callers = Arc<Mutex<Vec<Weak<Caller>>>>;

/// Answers peers for as long as the runtime lives.
pub struct PeerServer {
    /// A permit for each KiB.
    room: Arc<Semaphore>,
    room_kib: u32,
    callers: Callers,
}

impl PeerServer {
    pub fn listen(port: Port) -> io::Result<Listener> {
        port.listen(MAX_CONNECTIONS)
    }

    /// Runs `answer` for each message in a task of its own, to its end even if the caller hangs up.
    ///
    /// Messages are declined once those in hand take half of the process's `memory_bytes`. The ledger
    /// refuses a tenant's calls well before that, and by shares. So they cannot get a ping declined.
    ///
    /// `count` is told the bytes that cross these connections, either way.
    pub fn start<A, F>(
        listener: Listener,
        key: PeerKey,
        memory_bytes: u64,
        count: impl Fn(usize) + Send + Sync + 'static,
        answer: A,
    ) -> Self
    where
        A: Fn(Bytes, HangUp) -> F + Send + Sync + 'static,
        F: Future<Output = Bytes> + Send + 'static,
    {
        let room_kib =
            u32::try_from(MIN_BYTES_IN_HAND.max(memory_bytes / 2) >> 10).unwrap_or(u32::MAX);
        let room = Arc::new(Semaphore::new(room_kib as usize));
        let callers = Callers::default();
        let answerer = Answerer {
            key,
            answer,
            count: Box::new(count),
            room: room.clone(),
            callers: callers.clone(),
        };
        tokio::spawn(Arc::new(answerer).accept(listener));
        Self { room, room_kib, callers }
    }

    /// Declines all further messages, and waits until the answers to those in hand are written.
    pub async fn finish(self) {
        self.room.acquire_many(self.room_kib).await.expect("it is never closed").forget();
        let callers: Vec<_> = self.callers.lock().iter().filter_map(Weak::upgrade).collect();
        for caller in callers {
            while caller.outbox.is_flushing() {
                tokio::time::sleep(LOOK_AGAIN).await;
            }
        }
    }
}

/// The far end of one connection.
struct Caller {
    outbox: Outbox,
    /// Of the calls that it still waits for.
    lines: Mutex<FxHashMap<CallId, Line>>,
}

struct Answerer<A> {
    key: PeerKey,
    answer: A,
    count: Box<dyn Fn(usize) + Send + Sync>,
    room: Arc<Semaphore>,
    callers: Callers,
}

impl<A, F> Answerer<A>
where
    A: Fn(Bytes, HangUp) -> F + Send + Sync + 'static,
    F: Future<Output = Bytes> + Send + 'static,
{
    async fn accept(self: Arc<Self>, listener: Listener) {
        let mut latest = VecDeque::with_capacity(MAX_UNPROVEN);
        loop {
            let (stream, permit) = listener.accept().await;
            let (place, pushed_out) = oneshot::channel();
            latest.truncate(MAX_UNPROVEN - 1);
            latest.push_front(place);
            let answerer = self.clone();
            tokio::spawn(async move {
                let Err(reason) = answerer.serve(stream, pushed_out).await;
                tracing::debug!(%reason, "a connection from a peer ended");
                drop(permit);
            });
        }
    }

    async fn serve(
        &self,
        socket: TcpStream,
        pushed_out: oneshot::Receiver<Infallible>,
    ) -> io::Result<Infallible> {
        let stream = tokio::select! {
            biased;
            _ = pushed_out => return Err(garbage("it did not prove itself in time")),
            greeted = greet(socket, &self.key, End::Callee) => greeted?,
        };
        let caller = Arc::new(Caller { outbox: Outbox::new(&stream), lines: Mutex::default() });
        let (reader, writer) = tokio::io::split(stream);
        self.enlist(&caller);
        let ended = tokio::select! {
            ended = self.receive(Inbox::new(reader), &caller) => ended,
            ended = caller.outbox.flush(writer, &self.count) => ended,
        };
        caller.outbox.close();
        caller.lines.lock().clear();
        ended
    }

    fn enlist(&self, caller: &Arc<Caller>) {
        let mut callers = self.callers.lock();
        callers.retain(|other| other.strong_count() > 0);
        callers.push(Arc::downgrade(caller));
    }

    async fn receive(&self, mut inbox: Inbox, caller: &Arc<Caller>) -> io::Result<Infallible> {
        loop {
            match inbox.next(&self.count).await? {
                Received::Message(id, message) => self.dispatch(id, message, caller),
                Received::HungUp(id) => drop(caller.lines.lock().remove(&id)),
                Received::Ping => signal(&caller.outbox, Kind::Pong, CallId::default()),
                Received::Progress => {}
                Received::Pong | Received::Declined(_) | Received::Abandoned(_) => {
                    return Err(garbage("a caller sent an answer"));
                }
            }
        }
    }

    fn dispatch(&self, id: CallId, message: Bytes, caller: &Arc<Caller>) {
        let kib = (message.len() >> 10) as u32 + TASK_KIB;
        let Ok(permit) = self.room.clone().try_acquire_many_owned(kib) else {
            return signal(&caller.outbox, Kind::Declined, id);
        };
        let (line, hang_up) = Line::open();
        caller.lines.lock().insert(id, line);
        let (reply, caller) = (long_wait((self.answer)(message, hang_up)), caller.clone());
        tokio::spawn(reply.map(move |reply| {
            caller.lines.lock().remove(&id);
            if caller.outbox.send(id, reply).is_err() {
                signal(&caller.outbox, Kind::Abandoned, id);
            }
            drop(permit);
        }));
    }
}

/// A caller that leaves no room even for this has stopped reading, and must not wait for ever.
fn signal(outbox: &Outbox, kind: Kind, id: CallId) {
    if outbox.signal(kind, id).is_err() {
        outbox.hang_up();
    }
}

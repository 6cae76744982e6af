//! The answering end of peer connections.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use super::dial::greet;
use super::frame::{CallId, Kind, garbage};
use super::inbox::{Inbox, Received};
use super::outbox::Outbox;
use crate::{Listener, Port};

const MAX_CONNECTIONS: usize = 4096;
/// For all messages that are being answered. Each counts as its size plus its task's.
const MAX_BYTES_IN_HAND: u32 = 512 << 20;
const TASK_BYTES: u32 = 4 << 10;

/// Answers peers for as long as the runtime lives.
pub struct PeerServer {
    room: Arc<Semaphore>,
}

impl PeerServer {
    pub fn listen(port: Port) -> io::Result<Listener> {
        port.listen(MAX_CONNECTIONS)
    }

    /// Runs `answer` for each message in a task of its own, to its end even if the caller goes away.
    pub fn start<A, F>(listener: Listener, answer: A) -> Self
    where
        A: Fn(Bytes) -> F + Send + Sync + 'static,
        F: Future<Output = Bytes> + Send + 'static,
    {
        let room = Arc::new(Semaphore::new(MAX_BYTES_IN_HAND as usize));
        tokio::spawn(Arc::new(Answerer { answer, room: room.clone() }).accept(listener));
        Self { room }
    }

    /// Declines all further messages, and waits for the answers to those in hand.
    pub async fn finish(self) {
        self.room.acquire_many(MAX_BYTES_IN_HAND).await.expect("it is never closed").forget();
    }
}

struct Answerer<A> {
    answer: A,
    room: Arc<Semaphore>,
}

impl<A, F> Answerer<A>
where
    A: Fn(Bytes) -> F + Send + Sync + 'static,
    F: Future<Output = Bytes> + Send + 'static,
{
    async fn accept(self: Arc<Self>, listener: Listener) {
        loop {
            let (stream, permit) = listener.accept().await;
            let answerer = self.clone();
            tokio::spawn(async move {
                let Err(reason) = answerer.serve(stream).await;
                tracing::debug!(%reason, "a connection from a peer ended");
                drop(permit);
            });
        }
    }

    async fn serve(&self, mut stream: TcpStream) -> io::Result<Infallible> {
        greet(&mut stream).await?;
        let (reader, writer) = stream.into_split();
        let outbox = Arc::new(Outbox::new(writer));
        let ended = tokio::select! {
            ended = self.receive(Inbox::new(reader), &outbox) => ended,
            ended = outbox.flush() => ended,
        };
        outbox.close();
        ended
    }

    async fn receive(&self, mut inbox: Inbox, outbox: &Arc<Outbox>) -> io::Result<Infallible> {
        loop {
            match inbox.next().await? {
                Received::Message(id, message) => self.dispatch(id, message, outbox),
                Received::Ping => signal(outbox, Kind::Pong, CallId::default()),
                Received::Progress => {}
                Received::Pong | Received::Declined(_) | Received::Abandoned(_) => {
                    return Err(garbage("a caller sent an answer"));
                }
            }
        }
    }

    fn dispatch(&self, id: CallId, message: Bytes, outbox: &Arc<Outbox>) {
        let bytes = message.len() as u32 + TASK_BYTES;
        let Ok(permit) = self.room.clone().try_acquire_many_owned(bytes) else {
            return signal(outbox, Kind::Declined, id);
        };
        let (reply, outbox) = ((self.answer)(message), outbox.clone());
        tokio::spawn(async move {
            if outbox.send(id, reply.await).is_err() {
                signal(&outbox, Kind::Abandoned, id);
            }
            drop(permit);
        });
    }
}

/// A caller that leaves no room even for this has stopped reading, and must not wait for ever.
fn signal(outbox: &Outbox, kind: Kind, id: CallId) {
    if outbox.signal(kind, id).is_err() {
        outbox.hang_up();
    }
}

//! The writing half of a peer connection.
//!
//! Senders only queue. [`Outbox::flush`] writes once its thread has run what else was ready, so the
//! replies that one segment lets through the gate leave in one system call, and wake the peer once.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::{io, mem};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::Notify;

use super::frame::{self, CallId, Kind, MAX_MESSAGE_BYTES, PART_BYTES};
use super::key::PeerStream;

const MAX_QUEUED_SMALL_BYTES: usize = 32 << 20;
const MAX_QUEUED_LARGE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// The queue is full or closed, and none of the message will be sent.
pub struct Rejected;

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    hung_up: Notify,
}

#[derive(Default)]
struct Queue {
    /// Whole frames, of which no byte has been written.
    small: Vec<u8>,
    /// What is left of each large message.
    large: VecDeque<(CallId, Bytes)>,
    large_bytes: usize,
    /// From the first message that is queued until the queue is found empty.
    is_flushing: bool,
    closed: bool,
}

impl Outbox {
    pub fn send(&self, id: CallId, message: Bytes) -> Result<(), Rejected> {
        if message.len() <= PART_BYTES {
            return self.send_frame(Kind::Whole, id, &message);
        }
        let mut queue = self.queue.lock();
        let fits = message.len() <= MAX_MESSAGE_BYTES
            && queue.large_bytes + message.len() <= MAX_QUEUED_LARGE_BYTES;
        if queue.closed || !fits {
            return Err(Rejected);
        }
        queue.large_bytes += message.len();
        queue.large.push_back((id, message));
        self.begin_flush(queue);
        Ok(())
    }

    /// Sends a frame that carries nothing but its kind.
    pub fn signal(&self, kind: Kind, id: CallId) -> Result<(), Rejected> {
        self.send_frame(kind, id, &[])
    }

    fn send_frame(&self, kind: Kind, id: CallId, payload: &[u8]) -> Result<(), Rejected> {
        let mut queue = self.queue.lock();
        if queue.closed || queue.small.len() >= MAX_QUEUED_SMALL_BYTES {
            return Err(Rejected);
        }
        frame::append(&mut queue.small, kind, id, payload);
        self.begin_flush(queue);
        Ok(())
    }

    fn begin_flush(&self, mut queue: MutexGuard<'_, Queue>) {
        if !mem::replace(&mut queue.is_flushing, true) {
            drop(queue);
            self.filled.notify_one();
        }
    }

    /// Writes what is queued, until the socket fails or [`Self::hang_up`] is called.
    pub async fn flush(&self, socket: WriteHalf<PeerStream>) -> io::Result<Infallible> {
        tokio::select! {
            biased;
            () = self.hung_up.notified() => Err(io::ErrorKind::ConnectionAborted.into()),
            failed = self.write_batches(socket) => failed,
        }
    }

    async fn write_batches(&self, mut socket: WriteHalf<PeerStream>) -> io::Result<Infallible> {
        loop {
            self.filled.notified().await;
            // That scheduler runs a task straight after the one that woke it. The other makes it queue.
            if Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
                tokio::task::yield_now().await;
            }
            while let Some(batch) = self.next_batch() {
                socket.write_all(&batch).await?;
                socket.flush().await?;
            }
        }
    }

    pub fn is_flushing(&self) -> bool {
        self.queue.lock().is_flushing
    }

    /// Everything small, and then one part of a large message.
    fn next_batch(&self) -> Option<Vec<u8>> {
        let mut queue = self.queue.lock();
        if queue.small.is_empty() && queue.large.is_empty() {
            queue.is_flushing = false;
            return None;
        }
        let mut batch = mem::take(&mut queue.small);
        if let Some((id, mut rest)) = queue.large.pop_front() {
            let part = rest.split_to(rest.len().min(PART_BYTES));
            queue.large_bytes -= part.len();
            let kind = if rest.is_empty() { Kind::LastPart } else { Kind::Part };
            if kind == Kind::Part {
                queue.large.push_front((id, rest));
            }
            drop(queue);
            frame::append(&mut batch, kind, id, &part);
        }
        Some(batch)
    }

    /// Makes [`Self::flush`], and with it the connection, come to an end.
    pub fn hang_up(&self) {
        self.hung_up.notify_one();
    }

    /// Rejects all further messages, and returns those that certainly never left in full.
    pub fn close(&self) -> Vec<CallId> {
        let closed = Queue { closed: true, ..Queue::default() };
        let queue = mem::replace(&mut *self.queue.lock(), closed);
        let small = frame::headers(&queue.small).filter(|header| header.kind == Kind::Whole);
        small.map(|header| header.id).chain(queue.large.iter().map(|(id, _)| *id)).collect()
    }
}

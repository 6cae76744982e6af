//! The writing half of a peer connection.
//!
//! One party at a time has the turn to write. A sender that finds the turn free takes it and makes
//! one attempt, which is nearly always enough. What others queue meanwhile, and what the socket
//! would not take, passes with the turn to [`Outbox::flush`], which writes it in batches.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::Shutdown;
use std::{io, mem};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use socket2::SockRef;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;

use super::frame::{self, CallId, Kind, MAX_MESSAGE_BYTES, PART_BYTES};

const MAX_QUEUED_SMALL_BYTES: usize = 32 << 20;
const MAX_QUEUED_LARGE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// The queue is full or closed, and none of the message will be sent.
pub struct Rejected;

pub struct Outbox {
    socket: OwnedWriteHalf,
    queue: Mutex<Queue>,
    turn_passed: Notify,
}

#[derive(Default)]
struct Queue {
    /// The end of a sender's batch that the socket would not take. It goes out first.
    remainder: Vec<u8>,
    /// Whole frames, of which no byte has been written.
    small: Vec<u8>,
    /// What is left of each large message.
    large: VecDeque<(CallId, Bytes)>,
    large_bytes: usize,
    turn_taken: bool,
    closed: bool,
}

impl Outbox {
    pub fn new(socket: OwnedWriteHalf) -> Self {
        Self { socket, queue: Mutex::default(), turn_passed: Notify::new() }
    }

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
        if !mem::replace(&mut queue.turn_taken, true) {
            self.turn_passed.notify_one();
        }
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
        if mem::replace(&mut queue.turn_taken, true) {
            return Ok(());
        }
        let batch = mem::take(&mut queue.small);
        // After an error `flush` tries the same bytes, meets it too, and ends the connection.
        let written =
            MutexGuard::unlocked(&mut queue, || self.socket.try_write(&batch).unwrap_or(0));
        queue.remainder.extend_from_slice(&batch[written..]);
        if queue.is_empty() {
            queue.turn_taken = false;
        } else {
            self.turn_passed.notify_one();
        }
        Ok(())
    }

    /// Writes whatever senders leave behind, until the socket fails.
    pub async fn flush(&self) -> io::Result<Infallible> {
        loop {
            self.turn_passed.notified().await;
            while let Some(batch) = self.next_batch() {
                self.write_all(&batch).await?;
            }
        }
    }

    /// Everything small, and then one part of a large message. With nothing left it frees the turn.
    fn next_batch(&self) -> Option<Vec<u8>> {
        let mut queue = self.queue.lock();
        if queue.is_empty() {
            queue.turn_taken = false;
            return None;
        }
        if !queue.remainder.is_empty() {
            return Some(mem::take(&mut queue.remainder));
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

    async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            self.socket.writable().await?;
            match self.socket.try_write(bytes) {
                Ok(written) => bytes = &bytes[written..],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Makes the connection's reader, and with it the connection, come to an end.
    pub fn hang_up(&self) {
        SockRef::from(self.socket.as_ref()).shutdown(Shutdown::Both).ok();
    }

    /// Rejects all further messages, and returns those that certainly never left in full.
    pub fn close(&self) -> Vec<CallId> {
        self.hang_up();
        let closed = Queue { closed: true, ..Queue::default() };
        let queue = mem::replace(&mut *self.queue.lock(), closed);
        let small = frame::headers(&queue.small).filter(|header| header.kind == Kind::Whole);
        small.map(|header| header.id).chain(queue.large.iter().map(|(id, _)| *id)).collect()
    }
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.remainder.is_empty() && self.small.is_empty() && self.large.is_empty()
    }
}

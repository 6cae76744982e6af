//! The writing half of a peer connection.
//!
//! Senders only queue. [`Outbox::flush`] writes once its thread has run what else was ready, so the
//! replies that one segment lets through the gate leave in one system call, and wake the peer once.
//!
//! Compression costs more CPU than a fast network saves, so it is done only in [spare time](crate::spare).
//! A small message is compressed by its sender, since one task writes all that a connection carries.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::mem;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::Notify;

use super::frame::{CallId, Frame, HEADER_BYTES, Header, Kind, MAX_MESSAGE_BYTES, PART_BYTES};
use super::key::PeerStream;
use super::proof::takes_compressed;
use crate::spare;

const MAX_QUEUED_SMALL_BYTES: usize = 32 << 20;
const MAX_QUEUED_LARGE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// The queue is full or closed, and none of the message will be sent.
pub struct Rejected;

pub struct Outbox {
    may_compress: bool,
    queue: Mutex<Queue>,
    filled: Notify,
    hung_up: Notify,
}

#[derive(Default)]
struct Queue {
    /// No byte of these has been written.
    small: VecDeque<Frame>,
    small_bytes: usize,
    /// What is left of each large message.
    large: VecDeque<(CallId, Bytes)>,
    large_bytes: usize,
    /// From the first message that is queued until the queue is found empty.
    is_flushing: bool,
    closed: bool,
}

impl Outbox {
    pub fn new(stream: &PeerStream) -> Self {
        let (queue, filled, hung_up) = Default::default();
        Self { may_compress: takes_compressed(stream), queue, filled, hung_up }
    }

    pub fn send(&self, id: CallId, message: Bytes) -> Result<(), Rejected> {
        if message.len() <= PART_BYTES {
            return self.send_frame(self.frame(Kind::Whole, id, message));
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
        self.send_frame(Frame::new(kind, id, Bytes::new()))
    }

    fn frame(&self, kind: Kind, id: CallId, payload: Bytes) -> Frame {
        match self.may_compress && spare::has_time() {
            true => Frame::compressed(kind, id, payload),
            false => Frame::new(kind, id, payload),
        }
    }

    fn send_frame(&self, frame: Frame) -> Result<(), Rejected> {
        let mut queue = self.queue.lock();
        if queue.closed || queue.small_bytes >= MAX_QUEUED_SMALL_BYTES {
            return Err(Rejected);
        }
        queue.small_bytes += size_of::<Frame>() + frame.payload.len();
        queue.small.push_back(frame);
        self.begin_flush(queue);
        Ok(())
    }

    fn begin_flush(&self, mut queue: MutexGuard<'_, Queue>) {
        if !mem::replace(&mut queue.is_flushing, true) {
            drop(queue);
            self.filled.notify_one();
        }
    }

    /// Writes what is queued, until the socket fails or [`Self::hang_up`] is called. Tells `count` the bytes.
    pub async fn flush(
        &self,
        socket: WriteHalf<PeerStream>,
        count: impl Fn(usize),
    ) -> io::Result<Infallible> {
        tokio::select! {
            biased;
            () = self.hung_up.notified() => Err(io::ErrorKind::ConnectionAborted.into()),
            failed = self.write_batches(socket, count) => failed,
        }
    }

    async fn write_batches(
        &self,
        mut socket: WriteHalf<PeerStream>,
        count: impl Fn(usize),
    ) -> io::Result<Infallible> {
        loop {
            self.filled.notified().await;
            // That scheduler runs a task straight after the one that woke it. The other makes it queue.
            if Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
                tokio::task::yield_now().await;
            }
            while let Some(batch) = self.next_batch() {
                count(batch.iter().map(|it| HEADER_BYTES + it.payload.len()).sum());
                let slices = batch.iter().flat_map(|it| [&it.header[..], &it.payload]);
                let mut rest = &mut Vec::from_iter(slices.map(IoSlice::new))[..];
                while !rest.is_empty() {
                    match socket.write_vectored(rest).await? {
                        0 => return Err(io::ErrorKind::WriteZero.into()),
                        written => IoSlice::advance_slices(&mut rest, written),
                    }
                }
                socket.flush().await?;
                // Compressed parts may never fill the socket, and this task also reads the connection.
                if batch.last().is_some_and(Frame::is_compressed_part) {
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    pub fn is_flushing(&self) -> bool {
        self.queue.lock().is_flushing
    }

    /// Small frames of about as many bytes as a few parts have, and then one part of a large message.
    fn next_batch(&self) -> Option<Vec<Frame>> {
        let mut queue = self.queue.lock();
        if queue.small.is_empty() && queue.large.is_empty() {
            queue.is_flushing = false;
            queue.small.shrink_to(PART_BYTES / size_of::<Frame>());
            return None;
        }
        let (mut batch, left_bytes) =
            (Vec::new(), queue.small_bytes.saturating_sub(4 * PART_BYTES));
        while queue.small_bytes > left_bytes {
            let frame = queue.small.pop_front().expect("its bytes are counted");
            queue.small_bytes -= size_of::<Frame>() + frame.payload.len();
            batch.push(frame);
        }
        if let Some((id, mut rest)) = queue.large.pop_front() {
            let part = rest.split_to(rest.len().min(PART_BYTES));
            queue.large_bytes -= part.len();
            let kind = if rest.is_empty() { Kind::LastPart } else { Kind::Part };
            if kind == Kind::Part {
                queue.large.push_front((id, rest));
            }
            drop(queue);
            batch.push(self.frame(kind, id, part));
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
        let small = queue.small.iter().map(|it| Header::parse(&it.header).expect("we wrote it"));
        let small = small.filter(|header| header.kind == Kind::Whole);
        small.map(|header| header.id).chain(queue.large.iter().map(|(id, _)| *id)).collect()
    }
}

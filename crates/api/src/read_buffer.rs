//! Charging the read buffers of HTTP/1 connections.
//!
//! A buffer grows to hold a request's head, or to take a body in few reads, and never shrinks. Nobody
//! can tell whose a head is until it has ended, and a connection may carry many tenants' requests. So all
//! buffers are charged to one account, for as long as their connections last. When that is full, a
//! connection whose head needs more is closed at once, and one whose body did is closed after its
//! reply. Ordinary requests are too short to count.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use roost_node::Account;
use roost_protocol::scheduler::memory::{Charge, Holder, Ledger, Use};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A connection's buffer begins with this much room.
const UNCHARGED_BYTES: usize = 8 << 10;

pub fn holder(ledger: &Arc<Ledger>) -> Holder {
    ledger.holder(&Account::own(&"read-buffers".parse().expect("a valid name")))
}

/// One connection's read buffer, as far as it can be told from what is read.
#[derive(Clone)]
pub struct ReadBuffer(Arc<Mutex<State>>);

struct State {
    reading: Reading,
    /// The most that it has had to hold.
    largest: usize,
    memory: Charge,
    is_paid_for: bool,
}

enum Reading {
    /// With its bytes so far.
    Head(usize),
    Body,
    /// HTTP/2 or a WebSocket, which are charged elsewhere.
    Other,
}

impl ReadBuffer {
    pub fn new(holder: &Holder) -> Self {
        let (memory, largest) = (holder.charge(Use::Requests, 0), UNCHARGED_BYTES);
        let state = State { reading: Reading::Head(0), largest, memory, is_paid_for: true };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn end_head(&self) {
        self.0.lock().reading = Reading::Body;
    }

    /// The connection is no longer HTTP/1.
    pub fn end(&self) {
        let mut state = self.0.lock();
        state.reading = Reading::Other;
        state.memory.resize(0);
    }

    /// Returns whether the connection may stay open for another request.
    pub fn end_request(&self) -> bool {
        let mut state = self.0.lock();
        state.reading = Reading::Head(0);
        state.is_paid_for
    }

    fn grow(&self, read: usize) -> io::Result<()> {
        let State { reading, largest, memory, is_paid_for } = &mut *self.0.lock();
        let held = match reading {
            Reading::Head(bytes) => {
                *bytes += read;
                *bytes
            }
            Reading::Body => read,
            Reading::Other => 0,
        };
        if held > *largest {
            *largest = held;
            // The buffer doubles as it grows.
            let charged = memory.try_resize(2 * (held - UNCHARGED_BYTES));
            *is_paid_for = charged.is_ok();
            if let Reading::Head(_) = reading {
                charged.map_err(io::Error::other)?;
            }
        }
        Ok(())
    }
}

/// A connection that tells its [`ReadBuffer`] what is read.
pub struct Counted<S>(pub S, pub ReadBuffer);

impl<S: AsyncRead + Unpin> AsyncRead for Counted<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        Poll::Ready(self.1.grow(buffer.filled().len() - before))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Counted<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_that_grew_is_charged_while_idle_and_costs_its_connection_once_there_is_no_room() {
        let holder = holder(&Ledger::new(4 << 20));
        let after_a_large_body = || {
            let buffer = ReadBuffer::new(&holder);
            buffer.grow(200).unwrap();
            buffer.end_head();
            buffer.grow(64 << 10).expect("a body is never cut short for its buffer");
            buffer.end_request().then_some(buffer)
        };
        let kept: Vec<_> = std::iter::from_fn(after_a_large_body).take(100).collect();
        assert!((1..40).contains(&kept.len()), "{}", kept.len());
        assert!(ReadBuffer::new(&holder).grow(UNCHARGED_BYTES).is_ok());
        assert!(ReadBuffer::new(&holder).grow(64 << 10).is_err());
        drop(kept);
        assert!(after_a_large_body().is_some());
    }
}

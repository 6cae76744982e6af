//! Charging the read buffers of HTTP/1 connections.
//!
//! A buffer grows to hold a request's head, or to take a body in few reads, and never shrinks. Nobody
//! can tell whose a head is until it has ended, and a connection may carry many tenants' requests. So a
//! buffer is charged to its [connection](crate::base::connections), for as long as that lasts. While
//! connections hold much, one whose buffer has grown is closed after its reply, which loses nothing.
//! Ordinary requests are too short to count.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::base::connections::{Connection, Held};

/// A connection's buffer begins with this much room.
const UNCHARGED_BYTES: usize = 8 << 10;

/// One connection's read buffer, as far as it can be told from what is read.
#[derive(Clone)]
pub struct ReadBuffer(Arc<Mutex<State>>);

struct State {
    reading: Reading,
    /// The most that it has had to hold.
    largest: usize,
    held: Held,
}

enum Reading {
    /// With its bytes so far.
    Head(usize),
    Body,
    /// A WebSocket, which is charged elsewhere.
    Other,
}

impl ReadBuffer {
    pub fn new(connection: &Arc<Connection>) -> Self {
        let (held, largest) = (connection.hold(0), UNCHARGED_BYTES);
        Self(Arc::new(Mutex::new(State { reading: Reading::Head(0), largest, held })))
    }

    pub fn end_head(&self) {
        self.0.lock().reading = Reading::Body;
    }

    /// The connection is no longer HTTP/1.
    pub fn end(&self) {
        let mut state = self.0.lock();
        state.reading = Reading::Other;
        state.held.resize(0);
    }

    /// Returns whether the connection may stay open for another request.
    pub fn end_request(&self) -> bool {
        let mut state = self.0.lock();
        state.reading = Reading::Head(0);
        state.largest == UNCHARGED_BYTES || state.held.connection().may_keep_memory()
    }

    fn grow(&self, read: usize) {
        let State { reading, largest, held } = &mut *self.0.lock();
        let needed = match reading {
            Reading::Head(bytes) => {
                *bytes += read;
                *bytes
            }
            Reading::Body => read,
            Reading::Other => 0,
        };
        if needed > *largest {
            *largest = needed;
            // The buffer doubles as it grows.
            held.resize(2 * (needed - UNCHARGED_BYTES));
        }
    }
}

/// A connection that tells its [`ReadBuffer`] what is read. It first gives the bytes that have been taken from it already.
pub struct Counted<S>(pub S, pub ReadBuffer, pub Vec<u8>);

impl<S: AsyncRead + Unpin> AsyncRead for Counted<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        match self.2.len().min(buffer.remaining()) {
            0 => ready!(Pin::new(&mut self.0).poll_read(context, buffer))?,
            len => buffer.put_slice(self.2.drain(..len).as_slice()),
        }
        self.1.grow(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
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
    use roost_memory::{Ledger, Use};

    use super::*;
    use crate::base::connections::tests::connections;

    #[test]
    fn a_buffer_that_grew_is_charged_while_idle_and_costs_its_connection_once_there_is_no_room() {
        let ledger = Ledger::new(4 << 20);
        let connect = connections(&ledger, 1000);
        let after_a_large_body = || {
            let connection = connect();
            let buffer = ReadBuffer::new(&connection);
            buffer.grow(200);
            buffer.end_head();
            buffer.grow(64 << 10);
            assert!(!connection.cut().is_cancelled(), "a body was cut short for idle buffers");
            buffer.end_request().then_some(buffer)
        };
        let kept: Vec<_> = std::iter::from_fn(after_a_large_body).take(100).collect();
        assert!((1..40).contains(&kept.len()), "{}", kept.len());
        let small = ReadBuffer::new(&connect());
        small.grow(UNCHARGED_BYTES);
        assert!(small.end_request());

        let strangers = Vec::from_iter((0..100).map(|_| connect()));
        let long_heads = Vec::from_iter(strangers.iter().map(ReadBuffer::new));
        long_heads.iter().for_each(|buffer| buffer.grow(64 << 10));
        assert!(ledger.held_bytes(Use::Requests) > 0);
        assert!(strangers.iter().filter(|it| !it.cut().is_cancelled()).count() < 10);
        drop((kept, long_heads));
        assert!(after_a_large_body().is_some());
    }
}

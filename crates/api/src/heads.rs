//! Charging the heads of requests that have not arrived in full.
//!
//! Nobody can tell whose a head is until it has ended. So all are charged to one account, and a
//! connection that would take that past its share is closed. An ordinary head is too short to count.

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
    ledger.holder(&Account::own(&"unread-heads".parse().expect("a valid name")))
}

/// What a connection has read since its last request.
#[derive(Clone)]
pub struct Head(Arc<Mutex<State>>);

struct State {
    /// `None` while what is read is a body, or is no longer HTTP/1.
    bytes: Option<usize>,
    memory: Charge,
}

impl Head {
    pub fn new(holder: &Holder) -> Self {
        let memory = holder.charge(Use::Requests, 0);
        Self(Arc::new(Mutex::new(State { bytes: Some(0), memory })))
    }

    pub fn end(&self) {
        let mut state = self.0.lock();
        state.bytes = None;
        state.memory.resize(0);
    }

    pub fn expect_another(&self) {
        self.0.lock().bytes = Some(0);
    }

    fn grow(&self, more: usize) -> io::Result<()> {
        let State { bytes: Some(bytes), memory } = &mut *self.0.lock() else { return Ok(()) };
        *bytes += more;
        // The buffer doubles as it grows.
        memory.try_resize(2 * bytes.saturating_sub(UNCHARGED_BYTES)).map_err(io::Error::other)
    }
}

/// A connection that tells its [`Head`] what is read.
pub struct Counted<S>(pub S, pub Head);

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

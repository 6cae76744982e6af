//! Sends the replies that are ready together in one write.
//!
//! HTTP/2's library flushes after each reply, and holds the lock of all the connection's streams
//! while it does. So its writes are only gathered, and are sent once it has nothing more to say.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Beyond this, a copy costs more than the system call that it saves.
const MAX_GATHERED_BYTES: usize = 64 << 10;

/// A stream that is written to as usual, except inside [`Self::poll_corked`]. Clones are the same stream.
pub struct Corked<S>(Arc<Mutex<State<S>>>);

struct State<S> {
    stream: S,
    gathered: BytesMut,
    is_corked: bool,
    has_queued: bool,
}

impl<S> Clone for Corked<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncWrite + Unpin> Corked<S> {
    pub fn new(stream: S) -> Self {
        let state =
            State { stream, gathered: BytesMut::new(), is_corked: false, has_queued: false };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn stream(&self) -> MappedMutexGuard<'_, S> {
        MutexGuard::map(self.0.lock(), |state| &mut state.stream)
    }

    /// Polls the stream's user, which must shut the stream down if its last words matter.
    pub fn poll_corked<T>(
        &self,
        context: &mut Context<'_>,
        user: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        self.0.lock().is_corked = true;
        let polled = user(context);
        let mut state = self.0.lock();
        state.is_corked = false;
        state.has_queued = !state.has_queued && polled.is_pending() && !state.gathered.is_empty();
        if state.has_queued {
            // This task runs straight after the one that woke it, and now goes behind the others.
            context.waker().wake_by_ref();
        } else {
            // The user hears of a broken stream from its next read.
            let _ = state.poll_flush(context);
        }
        polled
    }
}

impl<S: AsyncWrite + Unpin> State<S> {
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.gathered.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.gathered))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => self.gathered.advance(sent),
            }
        }
        // An idle connection keeps no buffer.
        self.gathered = BytesMut::new();
        Poll::Ready(Ok(()))
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        let bytes = slices.iter().map(|slice| slice.len()).sum();
        if !state.is_corked || state.gathered.len() + bytes > MAX_GATHERED_BYTES {
            ready!(state.poll_send(context))?;
            return Pin::new(&mut state.stream).poll_write_vectored(context, slices);
        }
        state.gathered.reserve(bytes);
        slices.iter().for_each(|slice| state.gathered.extend_from_slice(slice));
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        if state.is_corked { Poll::Ready(Ok(())) } else { state.poll_flush(context) }
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        ready!(state.poll_send(context))?;
        Pin::new(&mut state.stream).poll_shutdown(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Corked<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(context, buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, poll_fn};

    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::*;

    /// Writes and flushes each piece, and then stays open.
    fn write_corked(stream: DuplexStream, pieces: Vec<Vec<u8>>, then: fn(&State<DuplexStream>)) {
        let corked = Corked::new(stream);
        let mut writer = corked.clone();
        let user = async move {
            for piece in pieces {
                writer.write_all(&piece).await.unwrap();
                writer.flush().await.unwrap();
            }
            then(&writer.0.lock());
            pending::<()>().await;
        };
        let mut user = Box::pin(user);
        tokio::spawn(poll_fn(move |it| corked.poll_corked(it, |it| user.as_mut().poll(it))));
    }

    #[tokio::test]
    async fn replies_that_are_ready_together_wait_for_each_other_and_for_nothing_else() {
        let (near, mut far) = duplex(1024);
        let pieces = vec![b"one".to_vec(), b"two".to_vec()];
        write_corked(near, pieces, |state| assert_eq!(state.gathered, "onetwo"));
        let mut read = [0; 6];
        far.read_exact(&mut read).await.unwrap();
        assert_eq!(&read, b"onetwo");
    }

    #[tokio::test]
    async fn a_slow_reader_gets_small_and_large_replies_whole_and_in_order() {
        let (near, mut far) = duplex(100);
        let sizes = [10, MAX_GATHERED_BYTES + 1, 5_000, MAX_GATHERED_BYTES - 1, 300];
        let pieces: Vec<_> = (0..).zip(sizes).map(|(byte, size)| vec![byte; size]).collect();
        let expected = pieces.concat();
        write_corked(near, pieces, |state| assert!(state.gathered.len() <= MAX_GATHERED_BYTES));
        let mut read = vec![0; expected.len()];
        far.read_exact(&mut read).await.unwrap();
        assert_eq!(read, expected);
    }
}

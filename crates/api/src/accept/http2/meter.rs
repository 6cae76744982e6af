//! What the library holds for a connection, as far as the frames that pass show that.
//!
//! The library bounds most things for each connection, but a node has thousands, and it tells us of none.
//! It reads all that it can before it hands over one request, so it is also made to stop for breath:
//! a *round* reads only so much.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frames::{
    ACK, CONTINUATION, END_HEADERS, END_STREAM, Frame, Frames, HEADERS, PUSH_PROMISE, SETTINGS,
};

/// A head that begins with this sets the size of the table of headers to nothing.
pub const EMPTY_THE_TABLE: u8 = 0x20;

pub const ROUND_FRAMES: usize = 128;
/// Of all the rounds that follow each other at once.
const HURRIED_FRAMES: usize = 32 * ROUND_FRAMES;
const ROUND_BYTES: usize = 256 << 10;

/// Its buffers for frames and its tables of headers.
pub const CONNECTION_BYTES: usize = 32 << 10;
/// The largest head, decoded, with the frames that it came in. Two kilobytes can stand for it.
pub const HEAD_BYTES: usize = 256 << 10;
/// A stream's place in the library's tables, which never shrink.
pub const STREAM_BYTES: usize = 1 << 10;
/// What it keeps of a frame is a slice of the buffer that this was read into, and keeps all of that.
/// Its table of headers has room for over a hundred such slices.
const PINNED_BY_TABLE_BYTES: usize = 2 << 20;
/// What is gathered for a client that is not reading.
const BLOCKED_BYTES: usize = 64 << 10;
/// While a client reads slowly, an answer is taken to have left with each so many bytes.
const ANSWER_BYTES: usize = 64;

#[derive(Default)]
pub struct Meter {
    incoming: Frames,
    round: Traffic,
    read_bytes: usize,
    table: Table,
    is_in_head: bool,
    last_stream: u32,
    /// The client has sent some. The library keeps those of a stream that nobody reads.
    pub has_trailers: bool,
    is_blocked: bool,
    /// Frames that may each have an answer waiting for the client to read it.
    unanswered: usize,
    /// The frames of earlier rounds that may still be in the library's queue.
    queued: usize,
    most_places: usize,
}

/// The table of headers. The node's settings allow none, but the library keeps one until its client
/// has agreed to those and has then emptied it, as all must. From then on it cannot grow again.
#[derive(Clone, Copy, Default, PartialEq)]
enum Table {
    #[default]
    Allowed,
    Forbidden,
    Gone,
}

#[derive(Default)]
struct Traffic {
    frames: usize,
    read_bytes: usize,
    written_bytes: usize,
}

impl Meter {
    pub fn handle_read(&mut self, bytes: &mut [u8]) {
        self.round.read_bytes += bytes.len();
        self.read_bytes = PINNED_BY_TABLE_BYTES.min(self.read_bytes + bytes.len());
        self.incoming.scan(bytes, |Frame { kind, flags, stream, first_byte }| {
            self.round.frames += 1;
            if kind == HEADERS {
                self.has_trailers |= std::mem::replace(&mut self.last_stream, stream) >= stream;
            }
            if matches!(kind, HEADERS | PUSH_PROMISE | CONTINUATION) {
                self.is_in_head = flags & END_HEADERS == 0;
            }
            // Any other flag would put something else first.
            let is_plain = flags & !(END_STREAM | END_HEADERS) == 0;
            self.table = match (self.table, kind, first_byte) {
                (Table::Allowed, SETTINGS, _) if flags & ACK != 0 => Table::Forbidden,
                (Table::Forbidden, HEADERS, Some(EMPTY_THE_TABLE)) if is_plain => Table::Gone,
                (table, ..) => table,
            };
        });
    }

    pub fn handle_write(&mut self, written: &Poll<io::Result<usize>>) {
        self.is_blocked = written.is_pending();
        if let Poll::Ready(Ok(sent)) = written {
            self.round.written_bytes += sent;
        }
    }

    /// If so, nothing more is read until [`Self::end_round`], and nobody is woken for it.
    pub fn is_round_over(&self) -> bool {
        self.round.frames >= ROUND_FRAMES || self.round.read_bytes >= ROUND_BYTES
    }

    /// `places` are for the streams that the node has taken from the library, and still has.
    ///
    /// Returns whether the next round may follow at once, if it `would`. No task can then take the
    /// frames of this one first, so only some rounds in a row do.
    pub fn end_round(&mut self, places: usize, would: bool) -> bool {
        let round = std::mem::take(&mut self.round);
        let answered = round.written_bytes / ANSWER_BYTES;
        let unanswered = (self.unanswered + round.frames).saturating_sub(answered);
        self.unanswered = if self.is_blocked { unanswered } else { 0 };
        let queued = self.queued + round.frames;
        let follows_at_once = would && queued < HURRIED_FRAMES;
        self.queued = if follows_at_once { queued } else { 0 };
        self.most_places = self.most_places.max(places + self.unanswered.max(queued / 2));
        follows_at_once
    }

    /// Whether so many places are well within those that it is charged for anyway.
    pub fn has_paid_for(&self, places: usize) -> bool {
        places + HURRIED_FRAMES < self.most_places
    }

    pub fn held_bytes(&self) -> usize {
        CONNECTION_BYTES
            + self.most_places * STREAM_BYTES
            + usize::from(self.is_in_head) * HEAD_BYTES
            + usize::from(self.is_blocked) * BLOCKED_BYTES
    }

    /// The most that its table could be keeping.
    pub fn suspected_bytes(&self) -> usize {
        usize::from(self.table != Table::Gone) * self.read_bytes
    }
}

/// A connection that tells its [`Meter`] what passes.
pub struct Metered<S>(pub S, pub Meter);

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self(stream, meter), before) = (&mut *self, buffer.filled().len());
        if meter.is_round_over() {
            return Poll::Pending;
        }
        ready!(Pin::new(stream).poll_read(context, buffer))?;
        meter.handle_read(&mut buffer.filled_mut()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self(stream, meter) = &mut *self;
        let written = Pin::new(stream).poll_write_vectored(context, slices);
        meter.handle_write(&written);
        written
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

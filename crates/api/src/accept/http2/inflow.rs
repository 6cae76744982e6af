//! A request's body, which is taken from the library as it comes, whether or not anyone reads it yet.
//!
//! The library would queue each frame, however tiny, and keep the whole buffer that it was read into.
//! Here a body costs only its bytes, and its stream's window bounds those that are unread.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use h2::RecvStream;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;

use crate::base::body::Broken;

/// Frames are joined into pieces of up to this size, which is also the largest frame.
const PIECE_BYTES: usize = 16 << 10;

pub struct Inflow {
    stream: RecvStream,
    /// What is unread, before `last`.
    earlier: VecDeque<Vec<u8>>,
    last: Vec<u8>,
    ending: Option<Result<(), Broken>>,
    is_wanted: bool,
    reader: Option<Waker>,
}

impl Inflow {
    pub fn new(stream: RecvStream) -> Self {
        let (earlier, last, ending, reader) = Default::default();
        Self { stream, earlier, last, ending, is_wanted: true, reader }
    }

    /// Takes what has come. `waker` is woken when more does.
    pub fn take_in(&mut self, waker: &Waker) {
        if self.ending.is_none()
            && let Poll::Ready(ending) = self.poll_end(&mut Context::from_waker(waker))
        {
            self.ending = Some(ending.or(Err(Broken)));
        }
        let has_news = self.ending.is_some() || !self.last.is_empty();
        if let Some(reader) = self.reader.take_if(|it| has_news && !it.will_wake(waker)) {
            reader.wake();
        }
    }

    fn poll_end(&mut self, context: &mut Context<'_>) -> Poll<Result<(), h2::Error>> {
        while let Some(frame) = ready!(self.stream.poll_data(context)).transpose()? {
            if !self.is_wanted {
                self.make_room(frame.len());
                continue;
            }
            if self.last.len() + frame.len() > PIECE_BYTES {
                self.earlier.push_back(std::mem::take(&mut self.last));
            }
            self.last.extend_from_slice(&frame);
        }
        self.stream.poll_trailers(context).map_ok(drop)
    }

    /// Lets the client send so much more.
    pub fn make_room(&mut self, bytes: usize) {
        // This fails only for a stream that has ended.
        self.stream.flow_control().release_capacity(bytes).ok();
    }

    /// Throws away what has come, and all that will.
    pub fn discard(&mut self) {
        self.make_room(self.earlier.iter().map(Vec::len).sum::<usize>() + self.last.len());
        (self.earlier, self.last, self.is_wanted) = Default::default();
    }

    pub fn ending(&self) -> Option<Result<(), Broken>> {
        self.ending
    }

    /// All that is unread, if that is one piece.
    pub fn short(&mut self) -> Option<&mut Vec<u8>> {
        self.earlier.is_empty().then_some(&mut self.last)
    }

    pub fn held_bytes(&self) -> usize {
        self.earlier.len() * PIECE_BYTES + self.last.capacity()
    }
}

/// The reading end of a body that is still coming.
pub struct Coming {
    pub inflow: Arc<Mutex<Inflow>>,
    /// Of the length that it has announced.
    pub left_bytes: Option<u64>,
}

impl Body for Coming {
    type Data = Bytes;
    type Error = Broken;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Broken>>> {
        let Self { inflow, left_bytes } = &mut *self;
        let inflow = &mut *inflow.lock();
        let piece = inflow.earlier.pop_front().unwrap_or_else(|| std::mem::take(&mut inflow.last));
        if !piece.is_empty() {
            inflow.make_room(piece.len());
            *left_bytes = left_bytes.map(|left| left.saturating_sub(piece.len() as u64));
            return Poll::Ready(Some(Ok(Frame::data(piece.into()))));
        }
        let Some(ending) = inflow.ending else {
            inflow.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready(ending.err().map(Err))
    }

    fn is_end_stream(&self) -> bool {
        let inflow = self.inflow.lock();
        inflow.ending == Some(Ok(())) && inflow.last.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        self.left_bytes.map(SizeHint::with_exact).unwrap_or_default()
    }
}

impl Drop for Coming {
    fn drop(&mut self) {
        self.inflow.lock().discard();
    }
}

//! Holds back the frames by which HTTP/2 refuses requests, so that their clients do not try again at once.
//!
//! Keeping a request for some seconds costs several times what reading it did, since all that belongs to
//! it has left the processor's caches when it is dropped. So the library refuses a
//! [surplus](roost_protocol::scheduler::shedding) request at once and drops it, and only the 13 bytes that say so wait here.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use roost_protocol::scheduler::tuning::cpu::SURPLUS_HELD;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use super::http2::{Frame, Frames, Meter, RST_STREAM};
use crate::base::connections::{Connection, Held};
use crate::base::limits::MAX_STREAMS;

/// RST_STREAM with REFUSED_STREAM, by which a client knows that its request was never begun.
type Refusal = [u8; 13];
/// Those that come due within this time are sent together.
const STEP: Duration = Duration::from_millis(50);

fn refusal_at_start(bytes: &[u8]) -> Option<Refusal> {
    bytes.first_chunk().copied().filter(|it| matches!(it, [0, 0, 4, 3, 0, _, _, _, _, 0, 0, 0, 7]))
}

/// An HTTP/2 connection. Its user must flush it whenever it is woken, and only between two frames.
pub struct SlowToRefuse<S> {
    stream: S,
    frames: Frames,
    /// Each with when it is due.
    waiting: VecDeque<(Instant, Refusal)>,
    /// Of the first. Nothing else may be written until the rest is.
    sent_bytes: usize,
    timer: Option<Pin<Box<Sleep>>>,
    held: Held,
    meter: Meter,
}

impl<S: AsyncWrite + Unpin> SlowToRefuse<S> {
    pub fn new(stream: S, connection: &Arc<Connection>, meter: Meter) -> Self {
        let (frames, waiting, sent_bytes, timer) = Default::default();
        Self { stream, frames, waiting, sent_bytes, timer, held: connection.hold(0), meter }
    }

    fn charge(&mut self) {
        self.held.resize(self.waiting.capacity() * size_of::<(Instant, Refusal)>());
    }

    /// Sends the rest of one that has been begun, and those that `are_due`.
    fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        are_due: impl Fn(Instant) -> bool,
    ) -> Poll<io::Result<()>> {
        while let Some((due, refusal)) = self.waiting.front()
            && (self.sent_bytes > 0 || are_due(*due))
        {
            let rest = &refusal[self.sent_bytes..];
            match ready!(Pin::new(&mut self.stream).poll_write(context, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent if sent < rest.len() => self.sent_bytes += sent,
                _ => (self.sent_bytes, _) = (0, self.waiting.pop_front()),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for SlowToRefuse<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// It takes one refusal, or else only what comes before the next. Those are all in the first slice.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(context, |_| false))?;
        let first = slices.first().map_or(&[][..], |slice| slice);
        let has_room = self.waiting.len() < MAX_STREAMS as usize;
        let next = (self.frames.starts_in(first).take_while(|_| has_room))
            .find_map(|at| Some((at, refusal_at_start(&first[at..])?)));
        let slices = match next {
            Some((0, refusal)) => {
                self.waiting.push_back((Instant::now() + SURPLUS_HELD, refusal));
                self.charge();
                self.meter.count_reset();
                return Poll::Ready(Ok(refusal.len()));
            }
            Some((at, _)) => &[IoSlice::new(&first[..at])],
            None => slices,
        };
        let sent = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        let Self { frames, meter, .. } = &mut *self;
        frames.scan_written(slices, sent, |Frame { kind, .. }| {
            if kind == RST_STREAM {
                meter.count_reset();
            }
        });
        Poll::Ready(Ok(sent))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.waiting.is_empty() {
            let now = Instant::now();
            ready!(self.poll_send(context, |due| due <= now))?;
            let Some(&(due, _)) = self.waiting.front() else {
                (self.waiting, self.timer) = Default::default();
                self.charge();
                break;
            };
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(due + STEP)));
            if timer.as_mut().poll(context).is_pending() {
                break;
            }
            self.timer = None;
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context, |_| true))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for SlowToRefuse<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use h2::Reason;
    use http::{Request, Response};
    use hyper::server::conn::http2::Builder;
    use hyper::service::service_fn;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use roost_protocol::scheduler::memory::{Ledger, Use};
    use tokio::io::{duplex, join};

    use super::*;
    use crate::base::connections::tests::connections;

    #[tokio::test(start_paused = true)]
    async fn only_refusals_wait_however_narrow_the_connection_and_whatever_replies_hold() {
        let lookalike = "\0\0\x04\x03\0\0\0\0\x01\0\0\0\x07";
        for (width, repeats) in [(5, 1), (100, 30), (1 << 20, 1), (1 << 20, 3000)] {
            let (ledger, up, down) = (Ledger::new(1 << 30), duplex(1 << 20), duplex(width));
            let (near, far) = (join(up.0, down.0), join(down.1, up.1));
            let open = connections(&ledger, 10)();
            let near = TokioIo::new(SlowToRefuse::new(near, &open, Meter::new(&open, false)));
            let service = service_fn(move |request: Request<_>| async move {
                match request.uri().path() {
                    "/calm" => Ok(Response::new(lookalike.repeat(repeats))),
                    _ => Err(h2::Error::from(Reason::REFUSED_STREAM)),
                }
            });
            tokio::spawn(Builder::new(TokioExecutor::new()).serve_connection(near, service));
            let (client, connection) = h2::client::handshake(far).await.unwrap();
            tokio::spawn(connection);
            let began = Instant::now();
            let ask = async |path| {
                let request = Request::get(format!("http://node/{path}")).body(()).unwrap();
                let mut client = client.clone().ready().await.unwrap();
                match client.send_request(request, true).unwrap().0.await {
                    Ok(reply) => {
                        let (mut pieces, mut body) = (reply.into_body(), Vec::new());
                        while let Some(piece) = pieces.data().await.transpose().unwrap() {
                            pieces.flow_control().release_capacity(piece.len()).unwrap();
                            body.extend(piece);
                        }
                        assert_eq!(body, lookalike.repeat(repeats).as_bytes());
                        assert_eq!(began.elapsed(), Duration::ZERO);
                    }
                    Err(error) => {
                        assert_eq!((path, error.reason()), ("hot", Some(Reason::REFUSED_STREAM)));
                        assert_eq!(began.elapsed(), SURPLUS_HELD + STEP);
                    }
                }
            };
            join_all(["hot", "hot", "calm"].repeat(20).into_iter().map(ask)).await;
            assert_eq!(ledger.held_bytes(Use::Requests), 0);
        }
    }
}

//! Holds back the frames by which HTTP/2 refuses requests, so that their clients do not try again at once.
//!
//! Keeping a request for some seconds costs several times what reading it did, since all that belongs to
//! it has left the processor's caches when it is dropped. So the library refuses a
//! [surplus](roost_protocol::scheduler::shedding) request at once and drops it, and only the 13 bytes that say so wait here.
//! This also runs the connection's [`Sieve`], which refuses requests that the library never sees.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use roost_protocol::scheduler::tuning::cpu::SURPLUS_HELD;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use super::frames::{ControlFrame, Frames, HEADERS, Header, RST_STREAM, refusal};
use super::http2::Meter;
use super::sieve::{Flood, Sieve};
use crate::base::connections::{Connection, Held};
use crate::base::limits::MAX_STREAMS;

/// What is read at once while a flood is sifted. Otherwise it is what the library has room for.
const READ_BYTES: usize = 64 << 10;
/// Those that come due within this time are sent together.
const STEP: Duration = Duration::from_millis(50);

/// The stream, if `bytes` begin with its refusal.
fn refused_at_start(bytes: &[u8]) -> Option<u32> {
    Header::parse(bytes).map(|it| it.stream).filter(|&stream| bytes.starts_with(&refusal(stream)))
}

/// An HTTP/2 connection. Its user must flush it whenever it is woken, and only between two frames.
pub struct SlowToRefuse<S> {
    stream: S,
    frames: Frames,
    /// The streams that the library has refused, each with when its client is to be told.
    waiting: VecDeque<(Instant, u32)>,
    /// A frame of our own, and how much of it is sent. Nothing else may be written until the rest is.
    sending: Option<(ControlFrame, usize)>,
    sieve: Sieve,
    /// What has been read, and is too little for the sieve.
    unsifted: Vec<u8>,
    /// What has passed it, and was too much for the library.
    sifted: VecDeque<u8>,
    timer: Option<Pin<Box<Sleep>>>,
    held: Held,
    meter: Meter,
}

impl<S> SlowToRefuse<S> {
    pub fn new(stream: S, connection: &Arc<Connection>, meter: Meter, flood: Arc<Flood>) -> Self {
        let (frames, waiting, sending, unsifted, sifted, timer) = Default::default();
        let (sieve, held) = (Sieve::new(flood), connection.hold(0));
        Self { stream, frames, waiting, sending, sieve, unsifted, sifted, timer, held, meter }
    }

    fn charge(&mut self) {
        if self.waiting.is_empty() {
            self.waiting = VecDeque::new();
        }
        if self.sifted.is_empty() {
            self.sifted = VecDeque::new();
        }
        let waiting_bytes = self.waiting.capacity() * size_of::<(Instant, u32)>();
        self.held.resize(waiting_bytes + self.sifted.capacity() + self.sieve.held_bytes());
    }
}

impl<S: AsyncWrite + Unpin> SlowToRefuse<S> {
    fn poll_send_rest(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Some((frame, sent_bytes)) = &mut self.sending {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &frame[*sent_bytes..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent if *sent_bytes + sent < frame.len() => *sent_bytes += sent,
                _ => self.sending = None,
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        is_due: impl Fn(Instant) -> bool,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_send_rest(context))?;
            let refused = self.waiting.pop_front_if(|(due, _)| is_due(*due));
            let next =
                refused.map(|(_, it)| refusal(it)).or_else(|| self.sieve.next_frame(&is_due));
            let Some(frame) = next else { return Poll::Ready(Ok(())) };
            self.sending = Some((frame, 0));
        }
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
        ready!(self.poll_send_rest(context))?;
        let first = slices.first().map_or(&[][..], |slice| slice);
        let has_room = self.waiting.len() < MAX_STREAMS as usize;
        let next = (self.frames.starts_in(first).take_while(|_| has_room))
            .find_map(|at| Some((at, refused_at_start(&first[at..])?)));
        let slices = match next {
            Some((0, stream)) => {
                let now = Instant::now();
                self.waiting.push_back((now + SURPLUS_HELD, stream));
                self.sieve.handle_wasted(stream, now);
                self.charge();
                self.meter.count_reset();
                return Poll::Ready(Ok(size_of::<ControlFrame>()));
            }
            Some((at, _)) => &[IoSlice::new(&first[..at])],
            None => slices,
        };
        let sent = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        let Self { frames, meter, sieve, .. } = &mut *self;
        frames.scan_written(slices, sent, |Header { kind, stream, .. }| match kind {
            RST_STREAM => meter.count_reset(),
            HEADERS => sieve.handle_answered(stream),
            _ => {}
        });
        Poll::Ready(Ok(sent))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_send(context, |due| due <= Instant::now()))?;
            let dues = [self.waiting.front().map(|&(due, _)| due), self.sieve.next_due()];
            let Some(due) = dues.into_iter().flatten().min() else {
                self.timer = None;
                break;
            };
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(due + STEP)));
            if timer.as_mut().poll(context).is_pending() {
                break;
            }
            self.timer = None;
        }
        self.charge();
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
        let (this, before) = (&mut *self, buffer.filled().len());
        let len = this.sifted.len().min(buffer.remaining());
        buffer.put_slice(&this.sifted.make_contiguous()[..len]);
        this.sifted.drain(..len);
        while buffer.filled().len() == before && buffer.remaining() > 0 {
            let (kept, has_table) = (this.unsifted.len(), this.meter.has_table());
            let wanted =
                if this.sieve.is_sifting() { READ_BYTES } else { kept + buffer.remaining() };
            let mut space = [const { MaybeUninit::uninit() }; READ_BYTES];
            let mut read = ReadBuf::uninit(&mut space[..wanted.min(READ_BYTES)]);
            read.put_slice(&this.unsifted);
            ready!(Pin::new(&mut this.stream).poll_read(context, &mut read))?;
            if read.filled().len() == kept {
                break;
            }
            let left = this.sieve.sift(read.filled(), has_table, |part| {
                let (taken, rest) = part.split_at(part.len().min(buffer.remaining()));
                buffer.put_slice(taken);
                this.sifted.extend(rest);
            });
            this.unsifted = left.to_vec();
            this.charge();
        }
        Poll::Ready(Ok(()))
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
            let near = TokioIo::new(SlowToRefuse::new(
                near,
                &open,
                Meter::new(&open, false),
                Flood::new(1),
            ));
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

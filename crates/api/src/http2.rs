//! Charging an HTTP/2 connection for what its library holds, as far as the frames that pass show that.
//!
//! The library bounds most things for each connection, but a node has thousands, and tells us of none.
//! It reads all that it can before it hands over one request, so it is also made to stop for breath:
//! each poll of the connection is a *round*, which reads only so much.
//!
//! A connection is read in order. If it stays behind while its client gives up on requests, those that
//! are read may all have been given up already, and their retries keep it so. It is then
//! [shed](crate::shedding). What has begun is finished, and newer requests come by a new connection.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use crate::connections::{Connection, Held};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const PUSH_PROMISE: u8 = 5;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

const ROUND_FRAMES: usize = 128;
const ROUND_BYTES: usize = 256 << 10;
/// What a [`Sieve`] reads at a time.
const SIEVE_BYTES: usize = 16 << 10;

/// A connection is stale once it has had bytes waiting for this long on end, with so many resets among them.
/// A new connection has none for some seconds, so in a flood its throttled requests count too.
const STALE_AFTER: Duration = Duration::from_secs(1);
const STALE_RESETS: usize = 1024;
/// Or so many heads with no bodies. A client that cannot send all it has may put every new head first,
/// and then neither a body nor a reset ever comes.
const STALE_HEADS: usize = 16 << 10;

/// Its buffers for frames and its tables of headers.
const CONNECTION_BYTES: usize = 32 << 10;
/// The keys of TLS, and its buffer with a record that has not ended.
const TLS_BYTES: usize = 48 << 10;
/// The largest head, decoded, with the frames that it came in. Two kilobytes can stand for it.
pub const HEAD_BYTES: usize = 256 << 10;
/// A stream's place in the library's tables, which never shrink.
const STREAM_BYTES: usize = 1 << 10;
/// It remembers up to so many streams that it has reset, each in half a place.
const REMEMBERED_RESETS: usize = 1024;
/// What it keeps of a frame is a slice of the buffer that this was read into, and keeps all of that.
/// Its table of headers has room for over a hundred such slices. So has a body that is not being
/// read, for thousands.
const PINNED_BY_TABLE_BYTES: usize = 2 << 20;
/// It queues up to so many frames of bodies, each in a quarter of a place.
const QUEUED_FRAMES: usize = 32 << 10;
/// What is gathered for a client that is not reading, by us or by TLS.
const BLOCKED_BYTES: usize = 64 << 10;
/// While a client reads slowly, an answer is taken to have left with each so many bytes.
const ANSWER_BYTES: usize = 64;

/// Clones are the same meter.
#[derive(Clone)]
pub struct Meter(Arc<Mutex<State>>);

struct State {
    held: Held,
    is_encrypted: bool,
    /// What has yet to come of it. `None` once something else has.
    preface: Option<&'static [u8]>,
    incoming: Frames,
    outgoing: Frames,
    round: Traffic,
    read_bytes: usize,
    /// Since a body has been left unread.
    unread: Traffic,
    is_in_head: bool,
    is_blocked: bool,
    /// Frames that may each have an answer waiting for the client to read it.
    unanswered: usize,
    most_places: usize,
    resets: usize,
    behind: Option<Behind>,
    /// Once it is being shed.
    sieve: Option<Sieve>,
}

/// What has been read since a connection last had no bytes waiting.
struct Behind {
    since: Instant,
    resets: usize,
    heads_without_bodies: usize,
}

#[derive(Default)]
struct Traffic {
    frames: usize,
    read_bytes: usize,
    written_bytes: usize,
    sifted_bytes: usize,
    /// The requests that were reset or skipped.
    wasted: usize,
}

impl Meter {
    pub fn new(connection: &Arc<Connection>, is_encrypted: bool) -> Self {
        Self(Arc::new(Mutex::new(State {
            held: connection.hold(0),
            is_encrypted,
            preface: Some(PREFACE),
            incoming: Frames::default(),
            outgoing: Frames::default(),
            round: Traffic::default(),
            read_bytes: 0,
            unread: Traffic::default(),
            is_in_head: false,
            is_blocked: false,
            unanswered: 0,
            most_places: 0,
            resets: 0,
            behind: None,
            sieve: None,
        })))
    }

    /// Runs the user of the [`Metered`] stream.
    pub async fn drive<T>(&self, user: impl Future<Output = T>) -> T {
        let mut user = pin!(user);
        poll_fn(|context| {
            let polled = user.as_mut().poll(context);
            self.0.lock().end_round();
            polled
        })
        .await
    }
}

impl State {
    fn is_http2(&self) -> bool {
        self.preface.is_some_and(<[u8]>::is_empty)
    }

    fn handle_read(&mut self, bytes: &[u8]) {
        let Some(preface) = self.preface else { return };
        let (start, rest) = bytes.split_at(preface.len().min(bytes.len()));
        self.preface = preface.strip_prefix(start);
        if !self.is_http2() {
            return;
        }
        self.round.read_bytes += rest.len();
        let shedder = &self.held.connection().shedder;
        let new = || Behind { since: Instant::now(), resets: 0, heads_without_bodies: 0 };
        let Behind { since, resets, heads_without_bodies: heads } =
            self.behind.get_or_insert_with(new);
        *resets += shedder.take_throttled();
        self.incoming.scan(rest, |kind, flags| {
            self.round.frames += 1;
            if matches!(kind, HEADERS | PUSH_PROMISE | CONTINUATION) {
                self.is_in_head = flags & END_HEADERS == 0;
            }
            match (kind, flags & END_STREAM) {
                (HEADERS, 0) => *heads += 1,
                (DATA, END_STREAM) => *heads = heads.saturating_sub(1),
                (RST_STREAM, _) => {
                    *resets += 1;
                    self.round.wasted += 1;
                }
                _ => {}
            }
        });
        if (*resets >= STALE_RESETS || *heads >= STALE_HEADS) && since.elapsed() >= STALE_AFTER {
            shedder.begin();
        }
    }

    /// Reads from `stream`, through the sieve if there is one, until the round is over.
    fn poll_read(
        &mut self,
        mut stream: Pin<&mut impl AsyncRead>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.sieve.is_none() && self.is_http2() && self.held.connection().shedder.has_begun() {
            self.sieve = Sieve::after(&self.incoming);
        }
        let round = &mut self.round;
        while round.frames < ROUND_FRAMES && round.read_bytes.max(round.sifted_bytes) < ROUND_BYTES
        {
            let Some(sieve) = &mut self.sieve else {
                let read = stream.poll_read(context, buffer);
                self.behind.take_if(|_| read.is_pending());
                return read;
            };
            let room = buffer.remaining();
            round.wasted += sieve.sift(buffer);
            if buffer.remaining() < room {
                return Poll::Ready(Ok(()));
            }
            match ready!(sieve.poll_fill(stream.as_mut(), context))? {
                0 => return Poll::Ready(Ok(())),
                read_bytes => round.sifted_bytes += read_bytes,
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Gives the client back the window that skipped bodies took, or those that have begun could never
    /// end. The library knows nothing of them, so this goes between two of its frames.
    fn poll_update_window(
        &mut self,
        mut stream: Pin<&mut impl AsyncWrite>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        let Some(Sieve { owed_bytes, output, .. }) = &mut self.sieve else {
            return Poll::Ready(Ok(()));
        };
        if *owed_bytes > 0 && output.is_empty() && self.outgoing.may_be_interrupted() {
            output.put_slice(&[0, 0, 4, WINDOW_UPDATE, 0, 0, 0, 0, 0]);
            output.put_u32(std::mem::take(owed_bytes));
        }
        while !output.is_empty() {
            let written = stream.as_mut().poll_write(context, output);
            self.is_blocked = written.is_pending();
            match ready!(written)? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => output.advance(sent),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn handle_write(&mut self, slices: &[IoSlice<'_>], written: &Poll<io::Result<usize>>) {
        self.is_blocked = written.is_pending();
        let (&Poll::Ready(Ok(mut left)), true) = (written, self.is_http2()) else { return };
        self.round.written_bytes += left;
        for slice in slices {
            let sent = &slice[..left.min(slice.len())];
            left -= sent.len();
            self.outgoing.scan(sent, |kind, _| self.resets += usize::from(kind == RST_STREAM));
        }
    }

    fn end_round(&mut self) {
        let round = std::mem::take(&mut self.round);
        if round.wasted > 0 {
            self.held.connection().shedder.note_waste(round.wasted);
        }
        let buffers = usize::from(self.is_http2()) + usize::from(self.is_encrypted);
        let mut bytes = usize::from(self.is_blocked) * buffers * BLOCKED_BYTES;
        let mut suspected_bytes = usize::from(self.is_encrypted) * TLS_BYTES;
        if self.is_http2() {
            suspected_bytes += self.count_pinned(&round);
            bytes += CONNECTION_BYTES + self.count_places(&round) * STREAM_BYTES;
            bytes += usize::from(self.is_in_head) * HEAD_BYTES;
            bytes += usize::from(self.sieve.is_some()) * 2 * SIEVE_BYTES;
        }
        match self.held.connection() {
            _ if suspected_bytes == 0 => {}
            stranger if stranger.is_strangers() => bytes += suspected_bytes,
            known => known.suspect(suspected_bytes),
        }
        self.held.resize(bytes);
    }

    /// The most bytes that slices could be keeping.
    fn count_pinned(&mut self, round: &Traffic) -> usize {
        self.read_bytes = PINNED_BY_TABLE_BYTES.min(self.read_bytes + round.read_bytes);
        self.unread.frames += round.frames;
        self.unread.read_bytes += round.read_bytes;
        if !self.held.connection().has_unread_body() {
            self.unread = Traffic::default();
        }
        self.read_bytes + self.unread.read_bytes
    }

    /// The most places that the library's tables have needed.
    fn count_places(&mut self, round: &Traffic) -> usize {
        let answered = round.written_bytes / ANSWER_BYTES;
        let unanswered = (self.unanswered + round.frames).saturating_sub(answered);
        self.unanswered = if self.is_blocked { unanswered } else { 0 };
        let streams = self.held.connection().requests() + self.unanswered.max(round.frames / 2);
        self.most_places =
            self.most_places.max(streams + self.unread.frames.min(QUEUED_FRAMES) / 4);
        self.most_places + self.resets.min(REMEMBERED_RESETS) / 2
    }
}

#[derive(Clone, Copy, Default)]
struct FrameHeader([u8; FRAME_HEADER_BYTES]);

impl FrameHeader {
    /// With the header itself.
    fn frame_bytes(self) -> usize {
        let [high, middle, low, ..] = self.0;
        FRAME_HEADER_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize
    }

    fn kind(self) -> u8 {
        self.0[3]
    }

    fn flags(self) -> u8 {
        self.0[4]
    }

    fn stream(self) -> u32 {
        let [.., a, b, c, d] = self.0;
        u32::from_be_bytes([a & 0x7f, b, c, d])
    }
}

/// Finds where frames end, in bytes that come in any pieces.
#[derive(Default)]
struct Frames {
    header: FrameHeader,
    /// Of the present frame, with its header.
    seen_bytes: usize,
    /// The latest that has begun.
    last_stream: u32,
}

impl Frames {
    fn may_be_interrupted(&self) -> bool {
        let is_head = matches!(self.header.kind(), HEADERS | CONTINUATION);
        self.seen_bytes == 0 && (!is_head || self.header.flags() & END_HEADERS != 0)
    }

    /// `ended` is given the kind and the flags of each.
    fn scan(&mut self, mut bytes: &[u8], mut ended: impl FnMut(u8, u8)) {
        while !bytes.is_empty() {
            if let Some(header) = self.header.0.get_mut(self.seen_bytes..) {
                let len = header.len().min(bytes.len());
                header[..len].copy_from_slice(&bytes[..len]);
            }
            // Until the header is whole this may be wrong, but is then more than has come.
            let frame_bytes = self.header.frame_bytes();
            let taken = (frame_bytes - self.seen_bytes).min(bytes.len());
            (self.seen_bytes, bytes) = (self.seen_bytes + taken, &bytes[taken..]);
            if self.seen_bytes >= FRAME_HEADER_BYTES && self.header.kind() == HEADERS {
                self.last_stream = self.last_stream.max(self.header.stream());
            }
            if self.seen_bytes == frame_bytes {
                self.seen_bytes = 0;
                ended(self.header.kind(), self.header.flags());
            }
        }
    }
}

/// Keeps all new requests from the library, whose GOAWAY will then say that they were never begun.
///
/// A head may change the table by which later ones are decoded. So once one is skipped all must be,
/// trailers too. An earlier request that has those is left with a body that never ends, and is then
/// refused as too slow.
#[derive(Default)]
struct Sieve {
    last_stream: u32,
    input: BytesMut,
    /// Of the present frame.
    left_bytes: usize,
    is_skipping: bool,
    /// Of the connection's window.
    owed_bytes: u32,
    output: BytesMut,
}

impl Sieve {
    /// `None` in the middle of a frame's header.
    fn after(frames: &Frames) -> Option<Self> {
        let left_bytes = match frames.seen_bytes {
            0 => 0,
            1..FRAME_HEADER_BYTES => return None,
            seen_bytes => frames.header.frame_bytes() - seen_bytes,
        };
        Some(Self { last_stream: frames.last_stream, left_bytes, ..Self::default() })
    }

    fn poll_fill(
        &mut self,
        stream: Pin<&mut impl AsyncRead>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<usize>> {
        let mut bytes = [0; SIEVE_BYTES];
        let mut read = ReadBuf::new(&mut bytes);
        ready!(stream.poll_read(context, &mut read))?;
        self.input.extend_from_slice(read.filled());
        Poll::Ready(Ok(read.filled().len()))
    }

    /// Moves what passes to `output`, as far as that has room. Returns how many requests it skipped.
    fn sift(&mut self, output: &mut ReadBuf<'_>) -> usize {
        let mut skipped = 0;
        loop {
            let mut len = self.left_bytes.min(self.input.len());
            if !self.is_skipping {
                len = len.min(output.remaining());
                output.put_slice(&self.input[..len]);
            }
            self.input.advance(len);
            self.left_bytes -= len;
            let (0, Some(&header)) = (self.left_bytes, self.input.first_chunk()) else {
                return skipped;
            };
            let header = FrameHeader(header);
            self.left_bytes = header.frame_bytes();
            self.is_skipping = match header.kind() {
                HEADERS => true,
                CONTINUATION => self.is_skipping,
                _ => header.stream() > self.last_stream,
            };
            skipped += usize::from(header.kind() == HEADERS);
            if self.is_skipping && header.kind() == DATA {
                let body_bytes = (self.left_bytes - FRAME_HEADER_BYTES) as u32;
                self.owed_bytes = self.owed_bytes.saturating_add(body_bytes);
            }
        }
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
        let Self(stream, meter) = &mut *self;
        let (mut state, before) = (meter.0.lock(), buffer.filled().len());
        ready!(state.poll_read(Pin::new(stream), context, buffer))?;
        state.handle_read(&buffer.filled()[before..]);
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
        ready!(meter.0.lock().poll_update_window(Pin::new(stream), context))?;
        let written = Pin::new(stream).poll_write_vectored(context, slices);
        meter.0.lock().handle_write(slices, &written);
        written
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self(stream, meter) = &mut *self;
        ready!(meter.0.lock().poll_update_window(Pin::new(stream), context))?;
        Pin::new(stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::FutureExt;
    use http::Response;
    use hyper::server::conn::http2::Builder;
    use hyper::service::service_fn;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use roost_protocol::scheduler::memory::{Ledger, Use};
    use roost_protocol::scheduler::tuning::cpu::FLOOD_PER_THREAD_S;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;
    use crate::connections::tests::connections;

    const SETTINGS: u8 = 4;
    const PING: u8 = 6;
    const GOAWAY: u8 = 7;

    fn frame(kind: u8, flags: u8, len: u16) -> Vec<u8> {
        frame_of(1, kind, flags, &vec![HEADERS; len.into()])
    }

    fn frame_of(stream: u8, kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        let [high, low] = (payload.len() as u16).to_be_bytes();
        [&[0, high, low, kind, flags, 0, 0, 0, stream], payload].concat()
    }

    #[tokio::test]
    async fn shedding_skips_exactly_the_new_requests_wherever_it_begins_and_however_it_is_read() {
        let begun = [frame_of(3, HEADERS, 0, &[1; 5]), frame_of(3, CONTINUATION, 4, &[2; 5])];
        let later = [
            (frame_of(5, HEADERS, 0, &[3; 5]), false),
            (frame_of(5, CONTINUATION, END_HEADERS, &[4; 5]), false),
            (frame_of(3, DATA, 0, &[5; 20]), true),
            (frame_of(5, DATA, 0, &[6; 2 * SIEVE_BYTES]), false),
            (frame_of(0, SETTINGS, 1, &[]), true),
            (frame_of(5, RST_STREAM, 0, &[7; 4]), false),
            (frame_of(3, HEADERS, END_HEADERS, &[8; 5]), false),
            (frame_of(1, RST_STREAM, 0, &[9; 4]), true),
        ];
        let bytes = |all: bool| {
            let later = later.iter().filter(|(_, passes)| all || *passes);
            [PREFACE.to_vec(), begun.concat(), later.flat_map(|it| it.0.clone()).collect()].concat()
        };
        for (begins_at, piece) in (1..20).flat_map(|at| [(at, 1), (at, 5)]) {
            let (connection, sent) = (connections(&Ledger::new(1 << 30), 10)(), bytes(true));
            let meter = Meter::new(&connection, false);
            let (mut near, mut buffer) = (Metered(&sent[..], meter.clone()), vec![0; piece]);
            let mut read = vec![0; PREFACE.len() + begins_at];
            near.read_exact(&mut read).await.unwrap();
            connection.shedder.begin();
            while let len @ 1.. = meter.drive(near.read(&mut buffer)).await.unwrap() {
                read.extend(&buffer[..len]);
            }
            assert_eq!(read, bytes(false), "{begins_at} {piece}");
        }
    }

    #[tokio::test]
    async fn the_window_that_skipped_bodies_took_is_given_back_between_two_frames() {
        let reply = [frame(HEADERS, 0, 3), frame(CONTINUATION, END_HEADERS, 3)].concat();
        let update = frame_of(0, WINDOW_UPDATE, 0, &300_u32.to_be_bytes());
        let [begun, skipped] = [1, 3].map(|stream| frame_of(stream, DATA, 0, &[0; 300]));
        for cut in 1..reply.len() {
            let connection = connections(&Ledger::new(1 << 30), 10)();
            let (meter, (narrow, mut far)) = (Meter::new(&connection, false), duplex(5));
            meter.0.lock().handle_read(&[PREFACE, &frame(HEADERS, END_HEADERS, 3)].concat());
            connection.shedder.begin();
            let (sent, mut heard) = ([&begun[..], &skipped].concat(), Vec::new());
            let server = async {
                let mut near = Metered(tokio::io::join(&sent[..], narrow), meter);
                near.write_all(&reply[..cut]).await?;
                near.read_to_end(&mut Vec::new()).await?;
                near.flush().await?;
                near.write_all(&reply[cut..]).await?;
                near.flush().await
            };
            tokio::try_join!(server, far.read_to_end(&mut heard)).unwrap();
            assert_eq!(heard, [&reply[..], &update].concat(), "{cut}");
        }
    }

    #[tokio::test]
    async fn a_client_that_is_shed_is_told_which_requests_never_began() {
        let connection = connections(&Ledger::new(1 << 30), 10)();
        let (meter, (near, mut far)) = (Meter::new(&connection, false), duplex(1 << 20));
        let get = |stream| frame_of(stream, HEADERS, END_HEADERS | 1, b"\x82\x86\x84\x01\x01a");
        let service = service_fn(|_| {
            assert!(!connection.shedder.has_begun(), "a second request was begun");
            connection.shedder.begin();
            async { Ok::<_, Infallible>(Response::new(String::new())) }
        });
        let server = meter.drive(async {
            let (builder, near) =
                (Builder::new(TokioExecutor::new()), Metered(near, meter.clone()));
            let mut http = pin!(builder.serve_connection(TokioIo::new(near), service));
            tokio::select! {
                ended = &mut http => panic!("{ended:?}"),
                () = connection.shedder.until_time_to_close(|| 0) => {}
            }
            http.as_mut().graceful_shutdown();
            http.await.unwrap();
        });
        let client = async {
            let (mut header, mut last_begun) = (FrameHeader::default(), None);
            far.write_all(&[PREFACE, &frame_of(0, SETTINGS, 0, &[]), &get(1)].concat()).await?;
            while far.read_exact(&mut header.0).await.is_ok() {
                let mut payload = vec![0; header.frame_bytes() - FRAME_HEADER_BYTES];
                far.read_exact(&mut payload).await?;
                match header.kind() {
                    PING => {
                        far.write_all(&[get(3), frame_of(0, PING, 1, &payload)].concat()).await?
                    }
                    GOAWAY => last_begun = Some(payload[3]),
                    _ => {}
                }
            }
            io::Result::Ok(last_begun)
        };
        assert_eq!(tokio::join!(server, client).1.unwrap(), Some(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_closed_only_if_it_stays_behind_while_its_client_gives_up() {
        for (kind, catches_up, is_stale) in
            [(RST_STREAM, false, true), (RST_STREAM, true, false), (HEADERS, false, false)]
        {
            let connection = connections(&Ledger::new(1 << 30), 10)();
            let (meter, (near, mut far)) = (Meter::new(&connection, false), duplex(1 << 20));
            let (mut near, mut buffer) = (Metered(near, meter.clone()), vec![0; 1 << 20]);
            far.write_all(PREFACE).await.unwrap();
            for _ in (0..4).take_while(|_| !connection.shedder.has_begun()) {
                far.write_all(&frame(kind, END_HEADERS, 4).repeat(STALE_RESETS)).await.unwrap();
                assert!(meter.drive(near.read(&mut buffer)).await.unwrap() > 0);
                assert!(!catches_up || near.read(&mut buffer).now_or_never().is_none());
                tokio::time::sleep(STALE_AFTER / 2).await;
            }
            assert_eq!(connection.shedder.has_begun(), is_stale);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_flood_a_connection_that_stays_behind_with_throttled_requests_needs_no_resets() {
        for is_throttled in [true, false] {
            let connection = connections(&Ledger::new(1 << 30), 10)();
            let (meter, shedder) = (Meter::new(&connection, false), &connection.shedder);
            shedder.note_waste(FLOOD_PER_THREAD_S);
            meter.0.lock().handle_read(PREFACE);
            for _ in 0..4 {
                meter.0.lock().handle_read(&frame(HEADERS, END_HEADERS, 4).repeat(STALE_RESETS));
                let account = connection.account();
                (0..STALE_RESETS).for_each(|_| shedder.note_request(&account, 0, || is_throttled));
                tokio::time::sleep(STALE_AFTER / 2).await;
            }
            assert_eq!(shedder.has_begun(), is_throttled);
        }
    }

    /// A known issue: nobody knows whose a skipped request is.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the calm tenant's requests are skipped")]
    async fn a_calm_tenant_is_not_shed_with_a_flood_on_the_same_connection() {
        let connection = connections(&Ledger::new(1 << 30), 10)();
        let (meter, shedder) = (Meter::new(&connection, false), &connection.shedder);
        shedder.note_waste(FLOOD_PER_THREAD_S);
        meter.0.lock().handle_read(PREFACE);
        for _ in 0..4 {
            shedder.note_request(&connection.account(), 1, || false);
            meter.0.lock().handle_read(&frame(RST_STREAM, 0, 4).repeat(STALE_RESETS));
            tokio::time::sleep(STALE_AFTER / 2).await;
        }
        assert!(!shedder.has_begun(), "the calm tenant's requests are skipped");
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_stays_behind_with_nothing_but_heads_is_shed() {
        for has_bodies in [true, false] {
            let connection = connections(&Ledger::new(1 << 30), 10)();
            let (meter, mut request) =
                (Meter::new(&connection, false), frame(HEADERS, END_HEADERS, 4));
            request.extend(frame(DATA, has_bodies.into(), 0));
            meter.0.lock().handle_read(PREFACE);
            for _ in 0..4 {
                meter.0.lock().handle_read(&request.repeat(STALE_HEADS / 2));
                tokio::time::sleep(STALE_AFTER / 2).await;
            }
            assert_eq!(connection.shedder.has_begun(), !has_bodies);
        }
    }

    #[test]
    fn a_head_is_charged_until_it_ends_however_its_bytes_are_cut() {
        for piece in [1, 2, 8, 10, 1000] {
            let ledger = Ledger::new(1 << 30);
            let meter = Meter::new(&connections(&ledger, 10)(), false);
            let is_charged_after = |bytes: &[u8]| {
                bytes.chunks(piece).for_each(|piece| meter.0.lock().handle_read(piece));
                meter.0.lock().end_round();
                ledger.held_bytes(Use::Requests) > HEAD_BYTES
            };
            assert!(!is_charged_after(&[PREFACE, &frame(HEADERS, END_HEADERS, 300)].concat()));
            assert!(is_charged_after(&[frame(0, 0, 0), frame(HEADERS, 0, 5)].concat()));
            let last = frame(CONTINUATION, END_HEADERS, 20);
            assert!(is_charged_after(&last[..28]));
            assert!(!is_charged_after(&last[28..]));
        }
    }

    #[test]
    fn frames_are_charged_while_their_answers_cannot_be_written() {
        let held_after = |written: Poll<io::Result<usize>>| {
            let ledger = Ledger::new(1 << 30);
            let meter = Meter::new(&connections(&ledger, 10)(), false);
            let mut state = meter.0.lock();
            state.handle_read(PREFACE);
            for _ in 0..100 {
                state.handle_read(&frame(HEADERS, END_HEADERS, 0).repeat(100));
                state.handle_write(&[], &written);
                state.end_round();
            }
            ledger.held_bytes(Use::Requests)
        };
        assert!(held_after(Poll::Ready(Ok(0))) < 1000 * STREAM_BYTES);
        assert!(held_after(Poll::Pending) > 10_000 * STREAM_BYTES);
    }

    #[test]
    fn an_encrypted_connection_is_charged_for_its_buffers_until_it_shows_a_token() {
        let ledger = Ledger::new(1 << 30);
        let connection = connections(&ledger, 10)();
        let meter = Meter::new(&connection, true);
        meter.0.lock().end_round();
        assert_eq!(ledger.held_bytes(Use::Requests), TLS_BYTES);
        connection.belongs_to(&"tenant".parse().unwrap());
        meter.0.lock().end_round();
        assert_eq!(ledger.held_bytes(Use::Requests), 0);
    }
}

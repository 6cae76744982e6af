//! Charging an HTTP/2 connection for what its library holds, as far as the frames that pass show that.
//!
//! The library bounds most things for each connection, but a node has thousands, and tells us of none.
//! It reads all that it can before it hands over one request, so it is also made to stop for breath:
//! each poll of the connection is a *round*, which reads only so much.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::frames::{
    ACK, CONTINUATION, DATA, END_HEADERS, END_STREAM, Frames, HEADERS, Header, PREFACE,
    PUSH_PROMISE, SETTINGS,
};
use super::tls;
use crate::base::connections::{Connection, Held};
use crate::base::limits::{HEAD_BYTES, MAX_STREAMS};

/// A head that begins with this sets the size of the table of headers to nothing.
const EMPTY_THE_TABLE: u8 = 0x20;

const ROUND_FRAMES: usize = 128;
const ROUND_BYTES: usize = 256 << 10;

/// Its buffers for frames and its tables of headers.
const CONNECTION_BYTES: usize = 32 << 10;
/// The keys of TLS, and its empty buffer.
const IDLE_TLS_BYTES: usize = 10 << 10;
const TLS_BYTES: usize = IDLE_TLS_BYTES + tls::BUFFERS_BYTES;
/// A stream's place in the library's tables, which never shrink.
const STREAM_BYTES: usize = 1 << 10;
/// It remembers up to so many streams that it has reset, each in half a place, and for five seconds.
const REMEMBERED_RESETS: usize = 2 * MAX_STREAMS as usize;
/// What it keeps of a frame is a slice of the buffer that this was read into, and keeps all of that.
/// Its table of headers has room for over a hundred such slices. So has a body that is not being
/// read, for thousands.
const PINNED_BY_TABLE_BYTES: usize = 2 << 20;
/// It queues the frames of a body that is not being read, each in a quarter of a place. That queue never
/// shrinks either.
const QUEUED_FRAMES_PER_PLACE: usize = 4;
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
    round: Traffic,
    read_bytes: usize,
    table: Table,
    /// Since a body has been left unread.
    unread_bytes: usize,
    /// Those from the middle of a body that have come and have not been taken.
    queued_frames: usize,
    is_in_head: bool,
    is_blocked: bool,
    /// Frames that may each have an answer waiting for the client to read it.
    unanswered: usize,
    most_places: usize,
    resets: Resets,
}

/// The streams that the library has reset.
struct Resets {
    /// Of each of the last seconds, the present one first.
    counts: [usize; 6],
    counted_from: Instant,
    most_remembered: usize,
}

impl Resets {
    fn count(&mut self, now: Instant) {
        let seconds = (now - self.counted_from).as_secs();
        self.counted_from += Duration::from_secs(seconds);
        for _ in 0..seconds.min(self.counts.len() as u64) {
            self.counts.rotate_right(1);
            self.counts[0] = 0;
        }
        self.counts[0] += 1;
        let remembered = REMEMBERED_RESETS.min(self.counts.iter().sum());
        self.most_remembered = self.most_remembered.max(remembered);
    }
}

/// The table of headers. The node's settings allow none, but the library keeps one until its client
/// has agreed to those and has then emptied it, as all must. From then on it cannot grow again.
#[derive(Clone, Copy, PartialEq)]
enum Table {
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
    pub fn new(connection: &Arc<Connection>, is_encrypted: bool) -> Self {
        Self(Arc::new(Mutex::new(State {
            held: connection.hold(0),
            is_encrypted,
            preface: Some(PREFACE),
            incoming: Frames::default(),
            round: Traffic::default(),
            read_bytes: 0,
            table: Table::Allowed,
            unread_bytes: 0,
            queued_frames: 0,
            is_in_head: false,
            is_blocked: false,
            unanswered: 0,
            most_places: 0,
            resets: Resets { counts: [0; 6], counted_from: Instant::now(), most_remembered: 0 },
        })))
    }

    /// The library has reset a stream, whether or not its client is told yet.
    pub fn count_reset(&self) {
        self.0.lock().resets.count(Instant::now());
    }

    /// Whether a head may yet change what later ones mean.
    pub fn has_table(&self) -> bool {
        self.0.lock().table != Table::Gone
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
        self.incoming.scan(rest, |Header { kind, flags, .. }, first_byte| {
            self.round.frames += 1;
            let is_mid_body = kind == DATA && flags & END_STREAM == 0 && first_byte.is_some();
            self.queued_frames += usize::from(is_mid_body);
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

    fn handle_write(&mut self, written: &Poll<io::Result<usize>>) {
        self.is_blocked = written.is_pending();
        let (&Poll::Ready(Ok(sent)), true) = (written, self.is_http2()) else { return };
        self.round.written_bytes += sent;
    }

    fn end_round(&mut self) {
        let round = std::mem::take(&mut self.round);
        let buffers = usize::from(self.is_http2()) + usize::from(self.is_encrypted);
        let mut bytes = usize::from(self.is_blocked) * buffers * BLOCKED_BYTES;
        let mut suspected_bytes = match self.held.connection() {
            _ if !self.is_encrypted => 0,
            stranger if stranger.is_strangers() => TLS_BYTES,
            known => IDLE_TLS_BYTES + known.tls_buffer_bytes(),
        };
        if self.is_http2() {
            suspected_bytes += self.count_pinned(&round);
            // They are certain, but a proxy that passes on a flood should be cut only if it must be.
            suspected_bytes += self.resets.most_remembered * STREAM_BYTES / 2;
            bytes += CONNECTION_BYTES + self.count_places(&round) * STREAM_BYTES;
            bytes += usize::from(self.is_in_head) * HEAD_BYTES;
        }
        match self.held.connection() {
            stranger if stranger.is_strangers() => bytes += suspected_bytes,
            known => known.suspect(suspected_bytes),
        }
        self.held.resize(bytes);
    }

    /// The most bytes that slices could be keeping.
    fn count_pinned(&mut self, round: &Traffic) -> usize {
        self.read_bytes = PINNED_BY_TABLE_BYTES.min(self.read_bytes + round.read_bytes);
        let has_unread_body = self.held.connection().has_unread_body();
        self.unread_bytes = if has_unread_body { self.unread_bytes + round.read_bytes } else { 0 };
        usize::from(self.table != Table::Gone) * self.read_bytes + self.unread_bytes
    }

    /// The frames of a body that has been dropped are never taken. So the count begins again whenever
    /// all bodies are being read as they come, which an import's may not be.
    fn count_queued_frames(&mut self) -> usize {
        let connection = self.held.connection();
        let queued = self.queued_frames.saturating_sub(connection.collect_taken_frames());
        let may_lag = connection.has_unread_body() || connection.has_transfer();
        self.queued_frames = if may_lag { queued } else { 0 };
        self.queued_frames
    }

    /// The most places that the library's tables have needed.
    fn count_places(&mut self, round: &Traffic) -> usize {
        let answered = round.written_bytes / ANSWER_BYTES;
        let unanswered = (self.unanswered + round.frames).saturating_sub(answered);
        self.unanswered = if self.is_blocked { unanswered } else { 0 };
        let streams = self.held.connection().requests() + self.unanswered.max(round.frames / 2);
        let places = streams + self.count_queued_frames() / QUEUED_FRAMES_PER_PLACE;
        self.most_places = self.most_places.max(places);
        self.most_places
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
        if state.round.frames >= ROUND_FRAMES || state.round.read_bytes >= ROUND_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(stream).poll_read(context, buffer))?;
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
        let written = Pin::new(stream).poll_write_vectored(context, slices);
        meter.0.lock().handle_write(&written);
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

#[cfg(test)]
mod tests {
    use roost_protocol::scheduler::memory::{Ledger, Use};

    use super::*;
    use crate::accept::frames::RST_STREAM;
    use crate::base::connections::tests::connections;

    fn frame(kind: u8, flags: u8, len: u16) -> Vec<u8> {
        let [high, low] = len.to_be_bytes();
        [vec![0, high, low, kind, flags, 0, 0, 0, 1], vec![HEADERS; len.into()]].concat()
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

    /// How many of a calm tenant's connections are cut near the limit, if each has sent `start` and 2 MB.
    fn cut_near_the_limit(count: usize, is_encrypted: bool, start: &[&[u8]]) -> usize {
        let ledger = Ledger::new(256 << 20);
        ledger.handle_resident(500 << 20, 512 << 20);
        let (connect, body) = (connections(&ledger, 10_000), frame(0, 0, 16 << 10));
        let meters = Vec::from_iter((0..count).map(|_| {
            let connection = connect();
            connection.belongs_to(&"calm".parse().unwrap());
            let meter = Meter::new(&connection, is_encrypted);
            for bytes in [PREFACE].iter().chain(start).chain(&[&body[..]; 128]) {
                meter.0.lock().handle_read(bytes);
                meter.0.lock().end_round();
            }
            (connection, meter)
        }));
        meters.iter().filter(|(connection, _)| connection.cut().is_cancelled()).count()
    }

    const AGREE: &[u8] = &[0, 0, 0, SETTINGS, ACK, 0, 0, 0, 0];
    const EMPTY: &[u8] = &[0, 0, 1, HEADERS, END_HEADERS, 0, 0, 0, 1, EMPTY_THE_TABLE];

    #[test]
    fn a_long_lived_connection_is_not_suspected_once_it_has_given_up_its_table_of_headers() {
        assert_eq!(cut_near_the_limit(100, false, &[AGREE, EMPTY]), 0);
        let padded = [0, 0, 1, HEADERS, END_HEADERS | 8, 0, 0, 0, 1, EMPTY_THE_TABLE];
        for start in [[EMPTY, AGREE], [AGREE, &padded]] {
            assert!(cut_near_the_limit(100, false, &start) > 50);
        }
    }

    #[test]
    fn nor_are_very_many_encrypted_ones() {
        assert!(cut_near_the_limit(1500, true, &[AGREE, EMPTY]) == 0, "idle connections are cut");
    }

    #[test]
    fn a_body_that_waits_in_tiny_frames_costs_its_connection_near_the_limit() {
        let ledger = Ledger::new(256 << 20);
        ledger.handle_resident(500 << 20, 512 << 20);
        let connection = connections(&ledger, 10)();
        connection.belongs_to(&"greedy".parse().unwrap());
        let (meter, _unread) = (Meter::new(&connection, false), connection.leave_body_unread());
        let (mut state, frames) = (meter.0.lock(), frame(DATA, 0, 1).repeat(100));
        state.handle_read(PREFACE);
        for _ in 0..4000 {
            state.handle_read(&frames);
            state.end_round();
        }
        assert!(connection.cut().is_cancelled());
    }

    #[test]
    fn the_frames_of_a_body_that_waits_are_charged_for_good_and_those_that_are_taken_are_not() {
        let held_after = |payload_bytes, taken_of_100| {
            let ledger = Ledger::new(1 << 30);
            let connection = connections(&ledger, 10)();
            connection.belongs_to(&"greedy".parse().unwrap());
            let (meter, unread) = (Meter::new(&connection, false), connection.leave_body_unread());
            let (mut state, frames) = (meter.0.lock(), frame(DATA, 0, payload_bytes).repeat(100));
            state.handle_read(PREFACE);
            for _ in 0..2000 {
                state.handle_read(&frames);
                (0..taken_of_100).for_each(|_| connection.note_taken_frame());
                state.end_round();
            }
            drop(unread);
            state.end_round();
            ledger.held_bytes(Use::Requests)
        };
        // Padding makes a frame long, and takes nothing from a window.
        assert!(held_after(1, 0) > 50_000_000 && held_after(257, 0) > 50_000_000);
        assert!(held_after(1, 100) < 1 << 20);
    }

    #[test]
    #[should_panic(expected = "charged for frames that are not kept")]
    fn nor_are_those_of_a_stream_that_was_reset_while_another_body_waits() {
        let ledger = Ledger::new(1 << 30);
        let connection = connections(&ledger, 10)();
        connection.belongs_to(&"proxied".parse().unwrap());
        let (meter, _another) = (Meter::new(&connection, false), connection.leave_body_unread());
        let mut state = meter.0.lock();
        state.handle_read(PREFACE);
        state.handle_read(&frame(RST_STREAM, 0, 4));
        for _ in 0..2000 {
            state.handle_read(&frame(DATA, 0, 1).repeat(100));
            state.end_round();
        }
        assert!(ledger.held_bytes(Use::Requests) < 1 << 20, "charged for frames that are not kept");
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
                state.handle_write(&written);
                state.end_round();
            }
            ledger.held_bytes(Use::Requests)
        };
        assert!(held_after(Poll::Ready(Ok(0))) < 1000 * STREAM_BYTES);
        assert!(held_after(Poll::Pending) > 10_000 * STREAM_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn streams_that_were_reset_are_charged_while_the_library_remembers_them() {
        let ledger = Ledger::new(1 << 30);
        let meter = Meter::new(&connections(&ledger, 10)(), false);
        meter.0.lock().handle_read(PREFACE);
        for _ in 0..20 {
            (0..2000).for_each(|_| meter.count_reset());
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        meter.0.lock().end_round();
        assert_eq!(ledger.held_bytes(Use::Requests), CONNECTION_BYTES + 6000 * STREAM_BYTES);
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

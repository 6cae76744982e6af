//! Honest clients are played by the `h2` library, and others by frames that are written here.

use std::future::pending;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::future::join_all;
use futures::{StreamExt, stream};
use h2::Reason;
use http::request::Parts;
use http::{Request, Response};
use http_body_util::{BodyExt, Either, Full, StreamBody};
use roost_memory::tuning::{LOOK_AT_CLIENTS_EVERY, connections_bytes};
use roost_memory::{Ledger, Use};
use roost_node::Ruling;
use roost_protocol::scheduler::tuning::cpu::SURPLUS_HELD;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::{JoinHandle, yield_now};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use super::frames::{ACK, CONTINUATION, DATA, END_HEADERS, END_STREAM, HEADERS, SETTINGS};
use super::meter::{EMPTY_THE_TABLE, HEAD_BYTES, STREAM_BYTES};
use super::*;
use crate::accept::turns::Turns;
use crate::base::body::RequestBody;
use crate::base::connections::tests::connections;
use crate::base::connections::{Connection, OpenRequest};
use crate::base::limits::STREAM_WINDOW_BYTES;
use crate::base::reply::Reply;

const RESET: u8 = 3;
const FULL_FRAME_BYTES: usize = 16 << 10;

/// It sends back a request's headers and body. There is a flood at `/`, where a body of `surplus` is refused,
/// and one of `held` waits for `room`.
struct Echo {
    room: CancellationToken,
    /// It finds them surplus without their bodies.
    knows_heads: AtomicBool,
    connection: Arc<Connection>,
    tasks_begun: AtomicUsize,
}

struct Asked {
    head: Parts,
    open: OpenRequest,
}

impl Service for Echo {
    type Candidate = Option<Pin<Box<WaitForCancellationFutureOwned>>>;
    type Request = Asked;

    fn screen(&self, head: &Parts) -> Option<Self::Candidate> {
        (head.uri.path() == "/").then_some(None)
    }

    fn weigh(&self, place: &mut Self::Candidate, body: Option<&[u8]>, _: Duration) -> Ruling {
        match body {
            None if self.knows_heads.load(Relaxed) => Ruling::Surplus,
            None => Ruling::Wait,
            Some(b"surplus") => Ruling::Surplus,
            Some(b"held") => {
                *place = Some(Box::pin(self.room.clone().cancelled_owned()));
                Ruling::Wait
            }
            Some(_) => Ruling::Begin,
        }
    }

    fn hold(_: &mut Self::Candidate, _: usize) {}

    fn poll_call(place: &mut Self::Candidate, context: &mut Context<'_>) -> Poll<()> {
        place.as_mut().map_or(Poll::Ready(()), |place| place.as_mut().poll(context))
    }

    fn receive(&self, head: Parts, _: Option<Self::Candidate>) -> Asked {
        Asked { head, open: self.connection.begin_request() }
    }

    async fn answer(&self, request: Asked, body: RequestBody) -> Option<Reply> {
        self.tasks_begun.fetch_add(1, Relaxed);
        let path = request.head.uri.path();
        match path {
            "/never" => pending().await,
            "/refused" => return None,
            _ => {}
        }
        let body = body.collect().await.unwrap().to_bytes();
        let pieces = body.chunks(50_000).map(|it| Ok(hyper::body::Frame::data(body.slice_ref(it))));
        let mut reply = Response::new(match path {
            "/pieces" => {
                Either::Right(StreamBody::new(stream::iter(Vec::from_iter(pieces)).boxed()))
            }
            _ => Either::Left(Full::new(body)),
        });
        *reply.headers_mut() = request.head.headers;
        Some(request.open.until_sent(reply))
    }
}

struct Served {
    echo: Arc<Echo>,
    ledger: Arc<Ledger>,
    closing: CancellationToken,
    task: JoinHandle<()>,
}

fn serve(turns: &Arc<Turns>, tenant: &str, socket_bytes: usize) -> (DuplexStream, Served) {
    let (ledger, closing) = (Ledger::new(1 << 30), CancellationToken::new());
    let ((client, mut socket), connection) = (duplex(socket_bytes), connections(&ledger, 10)());
    connection.belongs_to(&tenant.parse().unwrap());
    let (room, knows_heads, tasks_begun) = Default::default();
    let echo = Arc::new(Echo { room, knows_heads, connection: connection.clone(), tasks_begun });
    let (service, turns, stop) = (echo.clone(), turns.clone(), closing.clone());
    let task = tokio::spawn(async move {
        socket.read_exact(&mut [0; PREFACE.len()]).await.unwrap();
        let mut http = Http2::open(socket, service, Executor(turns, connection)).await.unwrap();
        if stop.run_until_cancelled(http.run()).await.is_none() {
            http.begin_closing();
            http.run().await;
        }
    });
    (client, Served { echo, ledger, closing, task })
}

type Honest = h2::client::SendRequest<Bytes>;

async fn honest(turns: &Arc<Turns>, builder: &h2::client::Builder, socket_bytes: usize) -> Honest {
    let (client, connection) =
        builder.handshake(serve(turns, "calm", socket_bytes).0).await.unwrap();
    tokio::spawn(connection);
    client
}

async fn assert_echoed(client: &Honest, request: Request<()>, body: Bytes) {
    let (headers, mut client) = (request.headers().clone(), client.clone().ready().await.unwrap());
    let (reply, mut sending) = client.send_request(request, false).unwrap();
    sending.send_data(body.clone(), true).unwrap();
    let (mut reply, mut echoed) = (reply.await.unwrap(), Vec::new());
    assert!(reply.status().is_success() && reply.headers().contains_key("date"));
    assert!(headers.iter().all(|(name, value)| reply.headers()[name] == value));
    while let Some(piece) = reply.body_mut().data().await.transpose().unwrap() {
        reply.body_mut().flow_control().release_capacity(piece.len()).unwrap();
        echoed.extend(piece);
    }
    assert!(echoed == body);
}

fn post(path: &str) -> Request<()> {
    Request::post(format!("http://node{path}?a=b"))
        .header("empty", "")
        .header("odd", &b"a:\t\xff"[..])
        .body(())
        .unwrap()
}

fn noise(seed: usize, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

#[tokio::test]
async fn bodies_of_any_size_come_back_whole_through_any_window_and_socket() {
    for (window_bytes, socket_bytes) in [(1000, 1 << 20), (65_535, 333), (1 << 30, 1 << 20)] {
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(window_bytes).header_table_size(0);
        builder.initial_connection_window_size(window_bytes.max(65_535));
        let client = honest(&Turns::new(1), &builder, socket_bytes).await;
        let sizes = [0, 1, 3000, 16_384, 16_385, 65_535, 65_536, 3 * STREAM_WINDOW_BYTES];
        let echo = |(path, len)| assert_echoed(&client, post(path), noise(len, len).into());
        join_all(["/", "/pieces"].iter().flat_map(|&path| sizes.map(|len| (path, len))).map(echo))
            .await;
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let len = (payload.len() as u32).to_be_bytes();
    [&len[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// POST and http from the static table, and then the path in full.
fn block(path: &str) -> Vec<u8> {
    [&[0x83, 0x86, 0x04, path.len() as u8], path.as_bytes()].concat()
}

fn head(stream: u32, path: &str) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, stream, &block(path))
}

fn request(stream: u32, path: &str, body: &[u8]) -> Vec<u8> {
    [head(stream, path), frame(DATA, END_STREAM, stream, body)].concat()
}

fn streams(count: u32) -> impl Iterator<Item = u32> {
    (0..count).map(|number| 2 * number + 1)
}

#[derive(Debug, PartialEq)]
enum Heard {
    Body(u32, Vec<u8>),
    Reset(u32, Reason),
}

fn echoed(stream: u32, body: &[u8]) -> [Heard; 1] {
    [Heard::Body(stream, body.into())]
}

fn refused(stream: u32) -> Heard {
    Heard::Reset(stream, Reason::REFUSED_STREAM)
}

struct Raw(DuplexStream, Served);

impl Raw {
    async fn on(turns: &Arc<Turns>, socket_bytes: usize) -> Self {
        let (socket, served) = serve(turns, "greedy", socket_bytes);
        let mut raw = Self(socket, served);
        raw.send([PREFACE.into(), frame(SETTINGS, 0, 0, &[])]).await;
        raw
    }

    async fn new() -> Self {
        let mut raw = Self::on(&Turns::new(1), 64 << 20).await;
        raw.hear().await;
        raw.ask([frame(SETTINGS, ACK, 0, &[])]).await;
        raw
    }

    async fn send(&mut self, frames: impl IntoIterator<Item = Vec<u8>>) {
        self.0.write_all(&Vec::from_iter(frames).concat()).await.unwrap();
    }

    /// All that the node says until it has nothing to do. The clock must be paused.
    async fn hear(&mut self) -> Vec<Heard> {
        let mut bytes = Vec::new();
        timeout(Duration::from_millis(1), self.0.read_to_end(&mut bytes)).await.ok();
        let (mut rest, mut heard) = (&bytes[..], Vec::new());
        while rest.has_remaining() {
            let (len, kind, _, stream) =
                (rest.get_uint(3), rest.get_u8(), rest.get_u8(), rest.get_u32());
            let mut payload = rest.copy_to_bytes(len as usize);
            match kind {
                DATA => heard.push(Heard::Body(stream, payload.into())),
                RESET => heard.push(Heard::Reset(stream, payload.get_u32().into())),
                _ => {}
            }
        }
        heard
    }

    async fn ask(&mut self, frames: impl IntoIterator<Item = Vec<u8>>) -> Vec<Heard> {
        self.send(frames).await;
        self.hear().await
    }

    fn held_bytes(&self) -> usize {
        self.1.ledger.held_bytes(Use::Requests)
    }

    fn tasks_begun(&self) -> usize {
        self.1.echo.tasks_begun.load(Relaxed)
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_may_come_padded_continued_and_with_trailers_a_byte_at_a_time() {
    let (mut raw, block, padded, dressed) = (Raw::new().await, block("/"), 8, 8 | 32);
    let frames = [
        frame(HEADERS, dressed, 1, &[&[2, 0, 0, 0, 0, 9], &block[..5], &[0, 0]].concat()),
        frame(CONTINUATION, END_HEADERS, 1, &block[5..]),
        frame(DATA, padded, 1, b"\x01a\0"),
        frame(0xee, 0xff, 1, b"ignored"),
        frame(DATA, 0, 1, b"b"),
        frame(HEADERS, END_STREAM | END_HEADERS, 1, b"\0\x01a\x01b"),
    ];
    let mut heard = Vec::new();
    for byte in frames.concat() {
        heard.extend(raw.ask([vec![byte]]).await);
    }
    assert_eq!(heard, echoed(1, b"ab"));
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_reset_never_seems_whole() {
    let mut raw = Raw::new().await;
    assert_eq!(raw.ask([head(1, "/calm"), frame(DATA, 0, 1, &[0; 9000])]).await, []);
    assert_eq!(raw.tasks_begun(), 1);
    assert_eq!(raw.ask([frame(RESET, 0, 1, &[0; 4])]).await, []);
    assert_eq!(raw.1.echo.connection.requests(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_flood_gets_no_tasks_and_is_refused_late_and_a_body_far_behind_its_head_is_still_seen() {
    let mut raw = Raw::new().await;
    assert_eq!(raw.ask(streams(10_000).map(|stream| head(stream, "/"))).await, []);
    raw.send(streams(10_000).skip(1).map(|stream| frame(DATA, END_STREAM, stream, b"surplus")))
        .await;
    assert_eq!(raw.ask([frame(DATA, END_STREAM, 1, b"step")]).await, echoed(1, b"step"));
    assert!(raw.tasks_begun() == 1 && raw.held_bytes() > 10_000 * STREAM_BYTES / 2);
    sleep(SURPLUS_HELD / 2).await;
    assert_eq!(raw.ask(streams(1000).map(|stream| frame(RESET, 0, stream, &[0; 4]))).await, []);
    sleep(SURPLUS_HELD).await;
    assert!(raw.hear().await.into_iter().eq(streams(10_000).skip(1000).map(refused)));
}

#[tokio::test(start_paused = true)]
async fn held_requests_get_no_tasks_until_there_is_room_and_none_if_their_clients_have_left() {
    let mut raw = Raw::new().await;
    assert_eq!(raw.ask(streams(1000).map(|stream| request(stream, "/", b"held"))).await, []);
    assert_eq!(raw.ask([request(2001, "/", b"calm")]).await, echoed(2001, b"calm"));
    assert_eq!(raw.ask(streams(999).map(|stream| frame(RESET, 0, stream, &[0; 4]))).await, []);
    raw.1.echo.room.cancel();
    assert!(raw.hear().await == echoed(1999, b"held") && raw.tasks_begun() == 2);
}

#[tokio::test(start_paused = true)]
async fn held_requests_whose_clients_stay_all_get_tasks_in_time() {
    let mut raw = Raw::new().await;
    raw.ask(streams(10_000).map(|stream| request(stream, "/", b"held"))).await;
    sleep(SURPLUS_HELD + 2 * LOOK_AT_CLIENTS_EVERY).await;
    assert_eq!(raw.tasks_begun(), 10_000);
}

#[tokio::test(start_paused = true)]
async fn held_requests_get_no_tasks_while_their_resets_may_lie_unread() {
    let mut raw = Raw::new().await;
    raw.ask(streams(10).map(|stream| request(stream, "/", b"held"))).await;
    raw.send([frame(0xee, 0, 0, b"").repeat(1_000_000)]).await;
    raw.send(streams(9).map(|stream| frame(RESET, 0, stream, &[0; 4]))).await;
    yield_now().await;
    tokio::time::advance(SURPLUS_HELD + LOOK_AT_CLIENTS_EVERY).await;
    raw.hear().await;
    assert_eq!(raw.tasks_begun(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_head_is_refused_late_without_its_body_unless_the_library_could_be_left_with_trailers() {
    let mut raw = Raw::new().await;
    raw.1.echo.knows_heads.store(true, Relaxed);
    assert_eq!(raw.ask([head(1, "/"), head(3, "/")]).await, []);
    assert_eq!(raw.ask([frame(DATA, END_STREAM, 1, b"unread")]).await, []);
    let trailers = frame(HEADERS, END_STREAM | END_HEADERS, 3, b"\0\x01a\x01b");
    assert_eq!(raw.ask([trailers]).await, [refused(1), refused(3)]);
    assert_eq!(raw.ask([head(5, "/"), request(7, "/", b"surplus")]).await, [refused(5)]);
    assert_eq!(raw.tasks_begun(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_by_its_own_task_is_as_late_whether_or_not_the_body_ever_ends() {
    let mut raw = Raw::new().await;
    assert_eq!(
        raw.ask([request(1, "/refused", b""), head(3, "/refused"), head(5, "/refused")]).await,
        []
    );
    assert_eq!(raw.ask([frame(DATA, END_STREAM, 3, b"late")]).await, []);
    sleep(SURPLUS_HELD / 2).await;
    assert_eq!(raw.hear().await, []);
    sleep(SURPLUS_HELD).await;
    let heard = raw.hear().await;
    assert!(streams(3).all(|stream| heard.contains(&refused(stream))), "{heard:?}");
}

#[tokio::test(start_paused = true)]
async fn heads_whose_bodies_are_late_are_begun_by_and_by() {
    let mut raw = Raw::new().await;
    raw.ask(streams(1000).map(|stream| head(stream, "/"))).await;
    assert!(raw.tasks_begun() == 0 && raw.held_bytes() > 400_000);
    sleep(SURPLUS_HELD + 2 * LOOK_AT_CLIENTS_EVERY).await;
    assert!((1..500).contains(&raw.tasks_begun()));
    sleep(40 * LOOK_AT_CLIENTS_EVERY).await;
    assert_eq!(raw.tasks_begun(), 1000);
    assert_eq!(raw.ask([frame(DATA, END_STREAM, 1, b"late")]).await, echoed(1, b"late"));
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_wait_at_their_connections_cost_once_that_could_get_it_cut() {
    let mut raw = Raw::new().await;
    let _others = raw.1.echo.connection.hold(connections_bytes(1 << 30) - 6_000_000);
    let heard = raw.ask(streams(20_000).map(|stream| request(stream, "/", b"surplus"))).await;
    assert!(heard.len() > 15_000, "{} at {} bytes", heard.len(), raw.held_bytes());
    let before = raw.tasks_begun();
    raw.ask(streams(21_000).skip(20_000).map(|stream| head(stream, "/"))).await;
    assert!(raw.tasks_begun() == before + 1000 && !raw.1.echo.connection.cut().is_cancelled());
}

#[tokio::test(start_paused = true)]
async fn when_memory_is_short_a_slow_body_gives_its_place_to_a_newcomer() {
    let mut raw = Raw::new().await;
    raw.ask([head(1, "/"), head(3, "/")]).await;
    let _others = raw.1.echo.connection.hold(connections_bytes(1 << 30) - 6_000_000);
    sleep(2 * LOOK_AT_CLIENTS_EVERY).await;
    assert!(raw.ask([head(5, "/")]).await == [refused(1)] && raw.tasks_begun() == 0);
}

#[tokio::test(start_paused = true)]
async fn tiny_frames_and_resets_cost_a_shared_connection_little_even_near_the_limit() {
    let mut raw = Raw::new().await;
    raw.1.ledger.handle_resident(500 << 20, 512 << 20);
    raw.send([head(1, "/never"), head(3, "/never"), frame(RESET, 0, 3, &[0; 4])]).await;
    raw.send(
        [(1, "a"), (3, "a")].map(|(id, it)| frame(DATA, 0, id, it.as_bytes()).repeat(1_000_000)),
    )
    .await;
    raw.send(streams(100_000).skip(2).flat_map(|id| [head(id, "/"), frame(RESET, 0, id, &[0; 4])]))
        .await;
    assert!(raw.ask([request(300_001, "/", b"calm")]).await.ends_with(&echoed(300_001, b"calm")));
    assert!(raw.held_bytes() < 16 << 20 && !raw.1.echo.connection.cut().is_cancelled());
}

#[tokio::test(start_paused = true)]
async fn unread_bodies_cost_their_connection_near_the_limit() {
    let mut raw = Raw::new().await;
    raw.1.ledger.handle_resident(500 << 20, 512 << 20);
    for stream in streams(130) {
        let full = frame(DATA, 0, stream, &[0; FULL_FRAME_BYTES]);
        raw.ask([head(stream, "/never"), full.repeat(STREAM_WINDOW_BYTES / FULL_FRAME_BYTES)])
            .await;
    }
    assert!(raw.1.echo.connection.cut().is_cancelled());
}

#[tokio::test(start_paused = true)]
async fn closing_answers_each_request_that_has_been_sent() {
    let mut raw = Raw::new().await;
    assert_eq!(raw.ask([request(1, "/", b"surplus"), head(3, "/")]).await, []);
    raw.1.closing.cancel();
    // A GOAWAY, and the ping by which the library learns that it has arrived.
    let mut warning = [0; 34];
    raw.0.read_exact(&mut warning).await.unwrap();
    let frames = [frame(6, ACK, 0, &warning[26..]), frame(DATA, END_STREAM, 3, b"crossed")];
    assert_eq!(raw.ask(frames).await, echoed(3, b"crossed"));
    sleep(2 * SURPLUS_HELD).await;
    assert!(raw.hear().await == [refused(1)] && raw.1.task.is_finished());
}

#[tokio::test(start_paused = true)]
async fn streams_that_the_node_has_reset_are_soon_forgotten() {
    let mut raw = Raw::new().await;
    raw.ask(streams(100).map(|stream| head(stream, "/refused"))).await;
    sleep(2 * SURPLUS_HELD).await;
    assert_eq!(raw.hear().await.len(), 100);
    // The library ignores a frame of a stream that it remembers.
    let late = [199, 1].map(|stream| frame(DATA, 0, stream, b"late"));
    assert_eq!(raw.ask(late).await, [Heard::Reset(1, Reason::STREAM_CLOSED)]);
}

#[test]
fn a_head_is_charged_until_it_ends_however_its_bytes_are_cut() {
    for piece in [1, 2, 8, 10, 1000] {
        let mut meter = Meter::default();
        let mut is_charged_after = |bytes: &mut [u8]| {
            bytes.chunks_mut(piece).for_each(|piece| meter.handle_read(piece));
            meter.held_bytes() > HEAD_BYTES
        };
        assert!(!is_charged_after(&mut frame(HEADERS, END_HEADERS, 1, &[HEADERS; 300])));
        assert!(is_charged_after(
            &mut [frame(DATA, 0, 1, &[]), frame(HEADERS, 0, 1, &[1; 5])].concat()
        ));
        let mut last = frame(CONTINUATION, END_HEADERS, 1, &[HEADERS; 20]);
        assert!(is_charged_after(&mut last[..28]));
        assert!(!is_charged_after(&mut last[28..]));
    }
}

#[test]
fn a_long_lived_connection_is_not_suspected_once_it_has_given_up_its_table_of_headers() {
    let suspected_bytes = |start: [&[u8]; 2]| {
        let mut meter = Meter::default();
        meter.handle_read(&mut start.concat());
        meter.handle_read(&mut frame(DATA, 0, 1, &[0; FULL_FRAME_BYTES]).repeat(128));
        meter.suspected_bytes()
    };
    let agree = frame(SETTINGS, ACK, 0, &[]);
    let [empty, padded] =
        [0, 8].map(|flag| frame(HEADERS, END_HEADERS | flag, 1, &[EMPTY_THE_TABLE]));
    assert_eq!(suspected_bytes([&agree, &empty]), 0);
    assert_eq!(suspected_bytes([&empty, &agree]), 2 << 20);
    assert_eq!(suspected_bytes([&agree, &padded]), 2 << 20);
}

#[tokio::test(start_paused = true)]
async fn frames_are_charged_while_their_answers_cannot_be_written() {
    let held_bytes = async |socket_bytes| {
        let mut raw = Raw::on(&Turns::new(1), socket_bytes).await;
        for stream in streams(20_000) {
            let malformed = frame(HEADERS, END_STREAM | END_HEADERS, stream, &[0x83]);
            if timeout(SURPLUS_HELD, raw.send([malformed])).await.is_err() {
                return (raw.held_bytes(), stream as usize / 2);
            }
        }
        sleep(SURPLUS_HELD).await;
        (raw.held_bytes(), 20_000)
    };
    assert!(held_bytes(64 << 20).await.0 < 1000 * STREAM_BYTES);
    // The answers to some thousands fit in the buffers.
    let (held_bytes, taken) = held_bytes(1000).await;
    assert!(held_bytes > taken / 2 * STREAM_BYTES, "{held_bytes} for {taken}");
}

#[tokio::test]
async fn another_tenant_waits_neither_for_a_flood_to_begin_nor_for_it_to_be_dropped() {
    const FLOOD: usize = 50_000;
    let turns = Turns::new(1);
    let calm = honest(&turns, &h2::client::Builder::new(), 1 << 20).await;
    let mut greedy = Raw::on(&turns, 64 << 20).await;
    greedy.send(streams(FLOOD as u32).map(|stream| request(stream, "/never", b""))).await;
    assert_echoed(&calm, post("/"), "calm".into()).await;
    assert!(greedy.tasks_begun() < FLOOD / 10);
    while greedy.tasks_begun() < FLOOD {
        yield_now().await;
    }
    drop(greedy.0);
    assert_echoed(&calm, post("/"), "calm".into()).await;
    assert!(greedy.1.echo.connection.requests() > FLOOD - FLOOD / 10);
    while greedy.1.echo.connection.requests() > 0 {
        yield_now().await;
    }
}

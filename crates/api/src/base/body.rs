//! Reading request bodies, and charging them and replies to the node's memory.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use http::StatusCode;
use http::header::CONTENT_LENGTH;
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::body::{Body, Frame};
use roost_memory::tuning::{LOOK_AT_CLIENTS_EVERY, REQUEST_BYTES};
use roost_memory::{Cause, Charge, Holder, OverShare, Use};
use roost_node::{Course, Failure};
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connections::Connection;
use super::limits::{MAX_BODY_BYTES, STREAM_WINDOW_BYTES};
use super::problem::Problem;
use super::reply::Reply;

const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_JSON_BYTES: usize = 64 << 10;
/// Well within what a connection is charged for any request that has no tenant.
pub const MAX_TINY_BYTES: u64 = 1 << 10;
const MAX_DISCARDED_BYTES: usize = 4 * MAX_BODY_BYTES;

/// A connection's buffer grows to twice its largest read while a body comes.
const READ_BUFFER_BYTES: usize = 128 << 10;
/// When more wait for memory on one connection, each must have room in its tenant's share for what it
/// takes in meanwhile. So one tenant cannot have a proxy's connection suspected of any amount.
const UNCHARGED_WAITING_BODIES: usize = 8;
/// A longer reply is handed to its connection in pieces of this size, so that the rest can be dropped.
const PIECE_BYTES: usize = 64 << 10;

/// Returns once the memory that a client is keeping the node waiting with is wanted back.
pub async fn until_hoarding(holder: &Holder) {
    sleep(LOOK_AT_CLIENTS_EVERY).await;
    while !holder.is_hoarding() {
        sleep(LOOK_AT_CLIENTS_EVERY).await;
    }
}

/// The same for a body. A client that is ahead of the node may send thousands of heads before any of their
/// bodies, and a timer for each would leave no time to read those. So one of them looks out for all.
///
/// It must be dropped whenever it is not being polled, or the others would sleep on.
async fn until_hoarding_body(holder: &Holder, connection: &Connection, next_look: &mut Instant) {
    loop {
        let lookout = connection.lookout.lock().await;
        while !holder.may_anyone_be_hoarding() {
            sleep(LOOK_AT_CLIENTS_EVERY).await;
        }
        drop(lookout);
        sleep_until(*next_look).await;
        if holder.is_hoarding() {
            return;
        }
        *next_look = Instant::now() + LOOK_AT_CLIENTS_EVERY;
    }
}

/// A body is charged as it arrives, not as it is announced, so promising one reserves next to nothing.
pub async fn read(
    holder: &Holder,
    connection: &Connection,
    body: &mut impl Chunks,
) -> Result<(Bytes, Charge), Problem> {
    if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
        return Err(Problem::TooLarge);
    }
    let mut charge = holder.charge(Use::Requests, 0);
    // Boxed, or the request's task would have room for it to the end.
    let collected = Box::pin(timeout(BODY_TIMEOUT, collect(connection, body, &mut charge)));
    let bytes = collected.await.or(Err(Problem::BodyTooSlow))??;
    charge.resize(bytes.len());
    Ok((bytes, charge))
}

/// For the small bodies that are parsed here. An error can quote a whole body, at seven times its size.
pub async fn read_json<T: DeserializeOwned>(
    holder: &Holder,
    connection: &Connection,
    body: &mut impl Chunks,
) -> Result<Result<T, String>, Problem> {
    let (json, _charge) = read(holder, connection, body).await?;
    Ok(parse_json(&json))
}

/// The same for one that must be [tiny](MAX_TINY_BYTES). It is never refused for want of memory.
pub async fn read_tiny_json<T: DeserializeOwned>(
    body: &mut impl Chunks,
) -> Result<Result<T, String>, Problem> {
    let read = async {
        let mut json = Vec::new();
        while let Some(frame) = body.frame().await.transpose().or(Err(Problem::BodyBroken))? {
            json.extend(frame.data_ref().into_iter().flatten());
            if json.len() as u64 > MAX_TINY_BYTES {
                return Ok(Err(format!("it is over {MAX_TINY_BYTES} bytes")));
            }
        }
        Ok(parse_json(&json))
    };
    timeout(BODY_TIMEOUT, read).await.or(Err(Problem::BodyTooSlow))?
}

/// For a route that takes no body. An empty object will do, since some libraries must send something.
pub async fn read_nothing(body: &mut impl Chunks) -> Result<(), Problem> {
    let is_blank = body.size_hint().lower() <= MAX_TINY_BYTES
        && read_tiny_json(body).await? == Ok(serde_json::Map::new());
    if is_blank { Ok(()) } else { Err(Problem::UnheededBody) }
}

fn parse_json<T: DeserializeOwned>(json: &[u8]) -> Result<T, String> {
    if json.len() > MAX_JSON_BYTES {
        return Err(format!("it is over {MAX_JSON_BYTES} bytes"));
    }
    // No body is the same as an empty object.
    let json = if json.is_empty() { b"{}" } else { json };
    serde_json::from_slice(json).map_err(|why| why.to_string())
}

/// Charges a reply until its client has taken it, so clients that read slowly hold back later
/// requests. The size of those already admitted was not known, so a reply with no room is dropped.
pub fn hold(holder: &Holder, reply: Bytes, is_step: bool) -> Result<Bytes, Failure> {
    // It takes no more than its request was charged, and is not worth a doubt.
    if reply.len() <= REQUEST_BYTES {
        return Ok(holder.charge(Use::Requests, reply.len()).attach_to(reply));
    }
    let mut charge = holder.charge(Use::Requests, 0);
    charge.allow_overdraft(is_step);
    match charge.try_resize(reply.len()) {
        Ok(()) => {}
        // It is in memory already, so a wait would spare nothing.
        Err(OverShare { cause: Cause::Owed(_), .. }) => charge.resize(reply.len()),
        Err(refusal) => return Err(dropped(refusal)),
    }
    Ok(charge.attach_to(reply))
}

fn dropped(why: impl Display) -> Failure {
    Failure::OutcomeUnknown(format!(
        "{why}, so its reply was dropped. The request may have committed: send it again with the \
         same Idempotency-Key, or look."
    ))
}

/// Makes a long reply one that breaks off if its tenant is hoarding. That ends only its own stream,
/// on a connection that a proxy may share among many tenants.
pub fn in_pieces(holder: Holder, reply: Reply) -> Reply {
    let (mut head, body) = reply.into_parts();
    let whole = match body {
        Either::Left(whole) if whole.size_hint().lower() > PIECE_BYTES as u64 => whole,
        short => return Reply::from_parts(head, short),
    };
    let whole = whole.into_inner().unwrap_or_default();
    let (len, (sender, receiver)) = (whole.len(), mpsc::channel(1));
    tokio::spawn(async move {
        let send = async {
            for piece in whole.chunks(PIECE_BYTES) {
                let Ok(room) = sender.reserve().await else { return };
                // A copy, or what the connection has buffered would keep all of it.
                let charge = holder.charge(Use::Requests, piece.len());
                room.send(charge.attach_to(Bytes::copy_from_slice(piece)));
            }
        };
        tokio::select! {
            () = send => {}
            () = until_hoarding(&holder) => {}
        }
    });
    let frames = stream::try_unfold((receiver, len), async |(mut receiver, left)| {
        if left == 0 {
            return Ok(None);
        }
        let piece: Bytes =
            receiver.recv().await.ok_or_else(|| dropped("It was read too slowly"))?;
        let left = left - piece.len();
        Ok(Some((Frame::data(piece), (receiver, left))))
    });
    head.headers.insert(CONTENT_LENGTH, len.into());
    Reply::from_parts(head, Either::Right(StreamBody::new(Box::pin(frames))))
}

/// A body that is still on its connection, or else one that has been read or dropped.
pub type RequestBody = Either<BoxBody<Bytes, Broken>, Full<Bytes>>;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("the body broke off")]
pub struct Broken;

pub trait Chunks: Body<Data = Bytes> + Unpin {}

impl<B: Body<Data = Bytes> + Unpin> Chunks for B {}

pub async fn collect(
    connection: &Connection,
    body: &mut impl Chunks,
    charge: &mut Charge,
) -> Result<Bytes, Problem> {
    let (mut bytes, mut unread) = (Vec::new(), None);
    let holder = charge.holder().clone();
    let mut next_look = Instant::now() + LOOK_AT_CLIENTS_EVERY;
    // Only a wait for its client is held against it, and not one for memory.
    while let Some(frame) = tokio::select! {
        biased;
        frame = body.frame() => frame.transpose().map_err(|_| Problem::BodyBroken)?,
        () = until_hoarding_body(&holder, connection, &mut next_look) => return Err(Problem::Hoarding),
    } {
        let Ok(chunk) = frame.into_data() else { continue };
        if bytes.len() + chunk.len() > MAX_BODY_BYTES {
            return Err(Problem::TooLarge);
        }
        if bytes.is_empty() && body.is_end_stream() {
            charge.allow_overdraft(Course::of(&chunk) == Course::Step);
            charge.resize_or_wait(chunk.len(), sleep).await.map_err(Failure::from)?;
            // HTTP/1's is copied, or it would keep all of the buffer that it was read into.
            return Ok(if connection.is_multiplexed() {
                chunk
            } else {
                Bytes::copy_from_slice(&chunk)
            });
        }
        let capacity = bytes.capacity();
        bytes.extend_from_slice(&chunk);
        // Only as the buffer doubles, so that many small chunks cost no more to search than a few large ones.
        if bytes.capacity() > capacity {
            charge.allow_overdraft(charge.may_overdraw() || Course::of(&bytes) == Course::Step);
        }
        // Or unfinished bodies would be a backlog for which each finished one is refused.
        if !charge.may_overdraw() {
            holder.check_backlog(chunk.len(), charge.bytes()).map_err(Failure::from)?;
        }
        let held = bytes.capacity().min(MAX_BODY_BYTES) + READ_BUFFER_BYTES.min(2 * bytes.len());
        if charge.try_resize(held).is_err() {
            // HTTP/2 takes in more meanwhile, and has it until the body has been read.
            unread.get_or_insert_with(|| connection.leave_body_unread());
            let is_in_a_crowd = connection.unread_bodies() > UNCHARGED_WAITING_BODIES;
            let coming = if is_in_a_crowd { unread_bytes(connection, body) } else { 0 };
            charge.resize_or_wait(held + coming, sleep).await.map_err(|refusal| {
                match refusal.cause {
                    Cause::TooLarge { .. } if coming == 0 => Problem::TooLargeForNode,
                    _ => Failure::from(refusal).into(),
                }
            })?;
        }
    }
    Ok(bytes.into())
}

/// What HTTP/2 takes in of a body that is not being read: at most a stream's window.
pub fn unread_bytes(connection: &Connection, body: &impl Chunks) -> usize {
    if !connection.is_multiplexed() {
        return 0;
    }
    let window = STREAM_WINDOW_BYTES as u64;
    body.size_hint().upper().unwrap_or(window).min(window) as usize
}

/// Many clients read no reply until they have sent everything. Closing on them would show as a
/// broken connection, which hides both our advice and the fact that nothing was executed.
///
/// One that was refused for want of memory is not given long, since its connection holds some too.
pub async fn discard(body: &mut impl Chunks, refusal: StatusCode) {
    let limit = if refusal == StatusCode::TOO_MANY_REQUESTS {
        Duration::from_secs(2)
    } else {
        BODY_TIMEOUT
    };
    let discard_all = async {
        let mut discarded = 0;
        while discarded + body.size_hint().lower().min(u32::MAX.into()) as usize
            <= MAX_DISCARDED_BYTES
            && let Some(Ok(frame)) = body.frame().await
        {
            discarded += frame.data_ref().map_or(0, Bytes::len);
        }
    };
    timeout(limit, discard_all).await.ok();
}

/// For a refusal that is not sent at once. HTTP/2 would take in more of its body meanwhile.
pub async fn drop_rest(body: &mut RequestBody, refusal: StatusCode) {
    let mut rest = std::mem::replace(body, Either::Right(Full::default()));
    discard(&mut rest, refusal).await;
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::task::Poll;

    use futures::{FutureExt, Stream, StreamExt};
    use http_body_util::Full;
    use roost_format::DatabaseName;
    use roost_memory::Ledger;
    use roost_node::Account;

    use super::*;
    use crate::base::connections::tests::connections;

    async fn read(holder: &Holder, body: &mut impl Chunks) -> Result<(Bytes, Charge), Problem> {
        super::read(holder, &connections(&ledger(), 10)(), body).await
    }

    fn streamed(chunks: impl Stream<Item = Bytes> + Unpin) -> impl Chunks {
        StreamBody::new(chunks.map(|c| Ok::<_, Infallible>(Frame::data(c))))
    }

    fn holder(ledger: &Arc<Ledger>, number: usize) -> Holder {
        ledger.holder(&Account::own(&format!("db{number}").parse().unwrap()))
    }

    fn ledger() -> Arc<Ledger> {
        Ledger::new(1 << 30)
    }

    fn is_refused<T>(read: Result<T, Problem>) -> bool {
        matches!(read, Err(Problem::Node(Failure::Overloaded(_))))
    }

    #[tokio::test]
    async fn large_bodies_leave_room_for_small_ones_and_give_their_room_back() {
        let (ledger, mut held) = (ledger(), Vec::new());
        let large = Full::new(Bytes::from(vec![0; MAX_BODY_BYTES]));
        while let Ok(body) = read(&holder(&ledger, held.len()), &mut large.clone()).await {
            held.push(body);
        }
        assert!(is_refused(read(&holder(&ledger, 0), &mut large.clone()).await));
        assert!(read(&holder(&ledger, 0), &mut Full::new(Bytes::from("{}"))).await.is_ok());
        held.clear();
        assert_eq!(ledger.held_bytes(Use::Requests), 0);
    }

    #[tokio::test]
    async fn replies_that_nobody_takes_hold_back_their_own_database_alone() {
        let (ledger, reply) = (ledger(), Bytes::from(vec![0; MAX_BODY_BYTES]));
        let [greedy, neighbour] = [0, 1].map(|number| holder(&ledger, number));
        let held = Vec::from_iter(std::iter::from_fn(|| hold(&greedy, reply.clone(), false).ok()));
        let large = Full::new(reply);
        assert!(is_refused(read(&greedy, &mut large.clone()).await));
        assert!(read(&neighbour, &mut large.clone()).await.is_ok());
        drop(held);
        assert!(read(&greedy, &mut large.clone()).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn tenants_that_hoard_one_after_another_give_way_to_those_that_come_later() {
        let (ledger, mut unread) = (Ledger::new(64 << 20), Vec::new());
        let chunk = Bytes::from(vec![0; 100_000]);
        for (tenant, database) in (0..6).flat_map(|t| (0..400).map(move |d| (t, d))) {
            let [tenant, database] = [tenant, database].map(|n| format!("n{n}").parse().unwrap());
            let holder = ledger.holder(&Account { tenant: DatabaseName::into(tenant), database });
            if holder.account().tenant.as_str() >= "n3" {
                let mut stalled = streamed(stream::iter([chunk.clone()]).chain(stream::pending()));
                tokio::spawn(async move { read(&holder, &mut stalled).await.is_ok() });
            } else if let Ok(held) = hold(&holder, vec![0; 300_000].into(), false) {
                unread.push(in_pieces(holder, crate::base::reply::reply("text/plain", held)));
            }
            sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(holder(&ledger, 0).check(Use::Requests, 100_000), Ok(()));
        let bodies = unread.into_iter().map(|reply| reply.into_body().collect());
        let whole = futures::future::join_all(bodies).await;
        assert!(whole.iter().any(Result::is_err));
        assert!(whole.into_iter().flatten().all(|body| body.to_bytes().len() == 300_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_answers_for_a_body_that_waits_for_memory() {
        let ledger = ledger();
        let (connection, calm) = (connections(&ledger, 10)(), holder(&ledger, 0));
        let hoard = holder(&ledger, 1).charge(Use::Requests, 1 << 30);
        let mut body = streamed(stream::iter([Bytes::from("{"), Bytes::from("}")]));
        let give_back = async {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(connection.unread_bodies(), 1);
            drop(hoard);
        };
        let (read, ()) = tokio::join!(super::read(&calm, &connection, &mut body), give_back);
        assert!(read.is_ok() && connection.unread_bodies() == 0);
    }

    #[tokio::test(start_paused = true)]
    async fn the_bodies_that_wait_on_a_connection_can_take_in_little_more_than_their_share() {
        let ledger = ledger();
        let (connection, greedy) = (connections(&ledger, 10)(), holder(&ledger, 0));
        connection.note_multiplexing();
        let _hoard = holder(&ledger, 1).charge(Use::Requests, 1 << 30);
        let send = async |_| {
            let mut body = streamed(stream::repeat(Bytes::from("{")));
            super::read(&greedy, &connection, &mut body).await
        };
        let look = async {
            sleep(Duration::from_secs(1)).await;
            connection.unread_bodies()
        };
        let (_, waiting) = tokio::join!(futures::future::join_all((0..500).map(send)), look);
        assert!((20..40).contains(&waiting), "{waiting}");
    }

    #[tokio::test(start_paused = true)]
    async fn more_bodies_than_fit_leave_room_to_run_those_that_have_come() {
        let (ledger, piece) = (Ledger::new(256 << 20), Bytes::from(vec![0; 50_000]));
        let send = async |number: u64| {
            let [tenant, database] = [0, number].map(|n| format!("n{n}").parse().unwrap());
            let holder = ledger.holder(&Account { tenant: DatabaseName::into(tenant), database });
            sleep(Duration::from_millis(number)).await;
            let pieces = stream::repeat(piece.clone()).take(4);
            let pace = Duration::from_millis(160 + number * 37 % 80);
            let pieces = pieces.then(|it| sleep(pace).map(|()| it));
            let (body, _charge) = read(&holder, &mut streamed(Box::pin(pieces))).await.ok()?;
            holder.try_charge_arrival(body.len(), body.len()).ok().map(drop)
        };
        let ends = futures::future::join_all((0..3000).map(send)).await;
        let ran = ends[500..2000].iter().flatten().count();
        assert!(ran > 300, "{ran}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_request_waits_while_the_process_is_at_its_limit() {
        let ledger = ledger();
        let (connection, calm) = (connections(&ledger, 10)(), holder(&ledger, 0));
        let _held = calm.charge(Use::Requests, REQUEST_BYTES);
        let _hoard = holder(&ledger, 1).charge(Use::Requests, 400 << 20);
        ledger.handle_resident(2 << 30, 2 << 30);
        connection.begin_request().charge_to(&calm).expect("its head is refused");
        let shrink = async {
            sleep(Duration::from_secs(1)).await;
            ledger.handle_resident(1 << 30, 2 << 30);
        };
        let mut body = Full::new(Bytes::from("{}"));
        assert!(tokio::join!(read(&calm, &mut body), shrink).0.is_ok(), "its body is refused");
    }

    #[tokio::test(start_paused = true)]
    async fn bodies_that_have_yet_to_come_cost_no_time_while_memory_is_plentiful() {
        let (ledger, polls) = (ledger(), Arc::new(AtomicUsize::new(0)));
        let connection = connections(&ledger, 10)();
        let wait = |number| {
            let (holder, connection) = (holder(&ledger, number), connection.clone());
            let polls = polls.clone();
            let mut late = streamed(stream::poll_fn(move |_| {
                polls.fetch_add(1, Relaxed);
                Poll::Pending
            }));
            tokio::spawn(async move { super::read(&holder, &connection, &mut late).await.err() })
        };
        let readers = Vec::from_iter((0..1_000).map(wait));
        sleep(BODY_TIMEOUT / 2).await;
        assert!(polls.load(Relaxed) < 2_000, "{polls:?}");

        let _hoard = holder(&ledger, 500).charge(Use::Requests, 1 << 30);
        sleep(2 * LOOK_AT_CLIENTS_EVERY).await;
        let ended = readers.iter().enumerate().filter(|(_, reader)| reader.is_finished());
        assert_eq!(Vec::from_iter(ended.map(|(number, _)| number)), [500]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_waits_for_memory_gets_it_from_a_stalled_one_on_its_connection() {
        let ledger = ledger();
        let [calm, greedy] = [0, 1].map(|number| holder(&ledger, number));
        let connection = connections(&ledger, 10)();
        let late = stream::once(Box::pin(sleep(LOOK_AT_CLIENTS_EVERY * 5 / 2)));
        let mut late = streamed(late.map(|()| Bytes::from("{}")));
        let hoard = async {
            sleep(LOOK_AT_CLIENTS_EVERY / 4).await;
            let mut stalled = streamed(stream::pending());
            let grow = async {
                sleep(LOOK_AT_CLIENTS_EVERY * 2).await;
                greedy.charge(Use::Requests, 1 << 30)
            };
            drop(tokio::join!(super::read(&greedy, &connection, &mut stalled), grow));
        };
        let (read, ()) = tokio::join!(super::read(&calm, &connection, &mut late), hoard);
        assert!(read.is_ok(), "its body is refused");
    }

    #[tokio::test]
    async fn an_endless_body_is_cut_off() {
        let mut endless = streamed(stream::repeat(Bytes::from(vec![0; 1 << 20])));
        assert!(matches!(read(&holder(&ledger(), 0), &mut endless).await, Err(Problem::TooLarge)));
        discard(&mut endless, StatusCode::PAYLOAD_TOO_LARGE).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_stops_coming_is_given_up() {
        let mut stalled = streamed(stream::pending());
        assert!(matches!(
            read(&holder(&ledger(), 0), &mut stalled).await,
            Err(Problem::BodyTooSlow)
        ));
    }
}

//! The task of one request: its body comes in, and its reply goes out.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::SystemTime;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{Reason, SendStream};
use http::header::{CONTENT_LENGTH, DATE};
use http::request::Parts;
use http::{HeaderValue, Method, Response};
use http_body_util::{BodyExt, Either, Full};
use httpdate::HttpDate;
use hyper::body::Body;
use parking_lot::Mutex;

use super::inflow::{Coming, Inflow};
use crate::base::body::RequestBody;
use crate::base::connections::{Connection, Held};
use crate::base::reply::{Reply, holding};

pub type Responder = SendResponse<Bytes>;

pub struct Exchange {
    responder: Responder,
    unread: Unread,
    /// The reply to a HEAD request has none.
    wants_body: bool,
}

/// A body that had not all come with its head, and what its connection answers for meanwhile.
struct Unread(Option<(Arc<Mutex<Inflow>>, Held)>);

impl Unread {
    /// Takes the body in while `work` runs.
    fn beside<T>(
        &mut self,
        mut work: impl FnMut(&mut Context<'_>) -> Poll<T>,
    ) -> impl Future<Output = T> {
        poll_fn(move |context| {
            let Some((inflow, suspected)) = &mut self.0 else { return work(context) };
            inflow.lock().take_in(context.waker());
            let polled = work(context);
            suspected.resize(inflow.lock().held_bytes());
            polled
        })
    }
}

impl Exchange {
    pub fn new(
        head: &Parts,
        mut inflow: Inflow,
        responder: Responder,
        connection: &Arc<Connection>,
    ) -> (Self, RequestBody) {
        let (unread, body) = match (inflow.ending(), inflow.short()) {
            (Some(Ok(())), Some(whole)) => {
                let whole = std::mem::take(whole);
                inflow.make_room(whole.len());
                (None, Either::Right(Full::new(whole.into())))
            }
            _ => {
                let announced = head.headers.get(CONTENT_LENGTH);
                let left_bytes = announced.and_then(|it| it.to_str().ok()?.parse().ok());
                let inflow = Arc::new(Mutex::new(inflow));
                let body = Coming { inflow: inflow.clone(), left_bytes }.boxed();
                (Some((inflow, connection.suspect(0))), Either::Left(body))
            }
        };
        (Self { responder, unread: Unread(unread), wants_body: head.method != Method::HEAD }, body)
    }

    /// Sends the reply that `answer` gives, and returns true if it gave none. It stops if the client leaves.
    pub async fn run(&mut self, mut answer: Pin<&mut impl Future<Output = Option<Reply>>>) -> bool {
        let Self { responder, unread, wants_body } = self;
        let answered = unread.beside(|context| match responder.poll_reset(context) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending => answer.as_mut().poll(context).map(Some),
        });
        let rest = match answered.await {
            Some(Some(reply)) => begin_reply(responder, reply, *wants_body),
            Some(None) => return true,
            None => None,
        };
        if let Some((stream, pieces)) = rest {
            let mut send = pin!(send_pieces(stream, pieces));
            unread.beside(|context| send.as_mut().poll(context)).await;
        }
        false
    }

    pub fn into_responder(self) -> Responder {
        self.responder
    }
}

/// Returns what is left to send, of a reply that comes in pieces.
fn begin_reply(
    responder: &mut Responder,
    reply: Reply,
    wants_body: bool,
) -> Option<(SendStream<Bytes>, impl Body<Data = Bytes> + Unpin + Send + 'static)> {
    let (mut head, body) = reply.into_parts();
    head.headers.insert(DATE, date());
    if let Some(len) = body.size_hint().exact() {
        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| len.into());
    }
    let mut stream = responder.send_response(Response::from_parts(head, ()), false).ok()?;
    // A reply holds its request's charge, so it is kept until the last frame has left.
    let last = match body {
        _ if !wants_body => holding(Bytes::new(), body),
        Either::Left(whole) => whole.into_inner().unwrap_or_default(),
        Either::Right(pieces) => return Some((stream, pieces)),
    };
    stream.send_data(last, true).ok();
    None
}

/// Each piece is fetched while the one before it is sent.
async fn send_pieces(
    mut stream: SendStream<Bytes>,
    mut pieces: impl Body<Data = Bytes> + Unpin + Send + 'static,
) -> Option<()> {
    loop {
        let next = poll_fn(|context| match stream.poll_reset(context) {
            Poll::Ready(_) => Poll::Ready(Some(Err(()))),
            Poll::Pending => Pin::new(&mut pieces).poll_frame(context).map_err(drop),
        });
        let piece = match next.await {
            Some(Ok(frame)) => frame.into_data().unwrap_or_default(),
            Some(Err(())) => break,
            None => return stream.send_data(holding(Bytes::new(), pieces), true).ok(),
        };
        stream.reserve_capacity(1);
        while stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
        }
        stream.send_data(piece, false).ok()?;
    }
    stream.send_reset(Reason::INTERNAL_ERROR);
    None
}

fn date() -> HeaderValue {
    thread_local!(static LATEST: RefCell<Option<(HttpDate, HeaderValue)>> = const { RefCell::new(None) });
    let now = HttpDate::from(SystemTime::now());
    LATEST.with_borrow_mut(|latest| {
        latest.take_if(|(second, _)| *second != now);
        let write = || {
            let mut date = HeaderValue::try_from(now.to_string()).expect("a date is printable");
            // Or the table of headers would fill with old dates, and each reply would search them all.
            date.set_sensitive(true);
            (now, date)
        };
        latest.get_or_insert_with(write).1.clone()
    })
}

//! HTTP/2, which the `h2` library speaks. One task runs a connection, in [rounds](meter).
//!
//! - **In an overload a request gets no task until its owner has room for it.** Its path and token say
//!   whose it is, and its body whether it is a step of a transaction. One that must wait is kept as bytes.
//!   Of a surplus request only the library's stream is kept, until its client gives up or is told.
//! - **The library is left holding no frames.** Heads and bodies are copied out as they come.
//! - **All that is held is charged,** to the request's tenant or else to the connection.

mod cork;
mod exchange;
mod frames;
mod inflow;
mod lobby;
mod meter;
mod requests;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::io::{AsyncReadExt, Chain, Join};

use self::cork::Corked;
use self::meter::{CONNECTION_BYTES, Meter, Metered, ROUND_FRAMES};
pub use self::requests::Service;
use self::requests::{Requests, Round};
use super::tls::Stream;
use super::turns::{Executor, as_the_client};
use crate::base::connections::Held;
use crate::base::limits::{MAX_HEAD_BYTES, MAX_STREAMS, STREAM_WINDOW_BYTES};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

type Socket<T> = Corked<Metered<T>>;
type Library<T> = h2::server::Connection<Join<Chain<&'static [u8], Socket<T>>, Socket<T>>, Bytes>;

pub struct Http2<T, S: Service> {
    /// Present until this is dropped.
    library: Option<Library<T>>,
    socket: Socket<T>,
    requests: Requests<S>,
    executor: Executor,
    held: Held,
    suspected: Held,
}

fn builder() -> h2::server::Builder {
    let mut builder = h2::server::Builder::new();
    builder
        // Each of its entries could keep a whole read buffer in memory.
        .header_table_size(0)
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .max_concurrent_streams(MAX_STREAMS as u32)
        .initial_window_size(STREAM_WINDOW_BYTES as u32)
        // The largest that there is, so that bodies which have to wait hold up no others.
        .initial_connection_window_size(u32::MAX / 2)
        // No frame stays in its queue, so tiny ones are no reason to end a connection that many share.
        .data_frame_budget(usize::MAX)
        // Those that it remembers having reset. So many fit in what any connection is charged.
        .max_concurrent_reset_streams(16)
        // Clients that time out together reset their streams together. That is no attack, and
        // closing the connection would fail all the others too. The second count is for a
        // connection's whole life. What either kind of reset holds is charged by the `Meter`.
        .max_pending_accept_reset_streams(MAX_STREAMS)
        .max_local_error_reset_streams(Some(MAX_STREAMS));
    builder
}

impl<T: Stream, S: Service> Http2<T, S> {
    /// The preface has been read from `stream`. `None` if that is broken.
    pub async fn open(stream: T, service: Arc<S>, executor: Executor) -> Option<Self> {
        let Executor(_, connection) = &executor;
        connection.note_multiplexing();
        let (held, suspected) = (connection.hold(CONNECTION_BYTES), connection.suspect(0));
        let socket = Corked::new(Metered(stream, Meter::default()));
        let both_ways = tokio::io::join(PREFACE.chain(socket.clone()), socket.clone());
        let library = Some(builder().handshake(both_ways).await.ok()?);
        let requests = Requests::new(service, executor.clone());
        Some(Self { library, socket, requests, executor, held, suspected })
    }

    /// Serves until the connection is over. It may be dropped, and called again.
    pub async fn run(&mut self) {
        let (Executor(turns, connection), socket) = (self.executor.clone(), self.socket.clone());
        let rounds = poll_fn(|context| socket.poll_corked(context, |it| self.poll_round(it)));
        // Rounds have their own bounds.
        let mut rounds = tokio::task::unconstrained(rounds);
        while turns.read(&connection, Box::pin(&mut rounds)).await.is_continue() {}
    }

    /// The connection will be over once the requests that its client has sent are answered.
    pub fn begin_closing(&mut self) {
        self.library.iter_mut().for_each(Library::graceful_shutdown);
    }

    /// `Continue` asks for another round as soon as there is a turn, ahead of the runtime's other tasks.
    fn poll_round(&mut self, context: &mut Context<'_>) -> Poll<ControlFlow<()>> {
        let Self { library, socket, requests, executor: Executor(_, connection), .. } = self;
        let library = library.as_mut().expect("it is present");
        let places = |requests: &Requests<S>| connection.requests() + requests.places();
        let is_paid = || socket.stream().1.has_paid_for(places(requests));
        requests.round = Round::new(connection.may_keep_memory() || is_paid());
        while let Poll::Ready(next) = library.poll_accept(context) {
            match next {
                Some(Ok((request, responder))) => requests.handle_request(request, responder),
                Some(Err(error)) => {
                    tracing::debug!(%error, "a client's connection failed");
                    return Poll::Ready(ControlFlow::Break(()));
                }
                None => return Poll::Ready(ControlFlow::Break(())),
            }
        }
        let has_more = socket.stream().1.is_round_over();
        if socket.stream().1.has_trailers {
            requests.beware_of_trailers();
        }
        requests.end_round(has_more, context);

        let Metered(_, meter) = &mut *socket.stream();
        // A flood that is left in its socket grows stale there, and holds up the requests behind it.
        let is_hurried = requests.is_flooded() && requests.round.tasks < ROUND_FRAMES / 4;
        let goes_on = meter.end_round(places(requests), has_more && is_hurried);
        let suspected_bytes = if connection.is_strangers() { 0 } else { meter.suspected_bytes() };
        let all_bytes = meter.held_bytes() + meter.suspected_bytes() + requests.held_bytes();
        self.held.resize(all_bytes - suspected_bytes);
        self.suspected.resize(suspected_bytes);
        if goes_on {
            return Poll::Ready(ControlFlow::Continue(()));
        }
        if has_more {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }
}

impl<T, S: Service> Drop for Http2<T, S> {
    fn drop(&mut self) {
        as_the_client(true, || self.library = None);
    }
}
